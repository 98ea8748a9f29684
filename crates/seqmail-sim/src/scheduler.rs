//! Simulated time, the queue of future events, and the digest of everything that happened.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use seqmail_core::time::Instant;

use crate::network::{HostId, Socket};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Event {
    /// Run the host's event loop once.
    Poll(HostId),
    /// Packets that the socket sent reach its peer.
    Deliver(Socket),
    ConnectTimeout(Socket),
}

#[derive(Default)]
pub(crate) struct Scheduler {
    now: Instant,
    events: BinaryHeap<Reverse<(Instant, Event)>>,
    /// For each host, the time of its one valid `Poll`. Its other `Poll` events are superseded.
    poll_times: Vec<Instant>,
    digest: FxHasher,
}

impl Scheduler {
    pub fn get_time(&self) -> Instant {
        self.now
    }

    pub fn schedule(&mut self, time: Instant, event: Event) {
        self.events.push(Reverse((time.max(self.now), event)));
    }

    /// Makes the host poll at `time` or earlier.
    pub fn wake(&mut self, host: HostId, time: Instant) {
        if self.poll_times.len() <= host.0 {
            self.poll_times.resize(host.0 + 1, Instant::NEVER);
        }
        let time = time.max(self.now);
        if time < self.poll_times[host.0] {
            self.poll_times[host.0] = time;
            self.schedule(time, Event::Poll(host));
        }
    }

    /// Advances to the next event and returns it, or advances to `end` if there is none by then.
    pub fn pop_event(&mut self, end: Instant) -> Option<Event> {
        while let Some(&Reverse((time, event))) = self.events.peek()
            && time <= end
        {
            self.events.pop();
            if let Event::Poll(host) = event {
                if self.poll_times[host.0] != time {
                    continue;
                }
                self.poll_times[host.0] = Instant::NEVER;
            }
            self.now = time;
            self.add_to_digest((time.0, event));
            return Some(event);
        }
        self.now = self.now.max(end);
        None
    }

    pub fn add_to_digest(&mut self, value: impl Hash) {
        value.hash(&mut self.digest);
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }
}
