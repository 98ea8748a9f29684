//! Waits for the readiness of sockets, and lets the frames of a round share their wake-ups.
//!
//! A wake-up costs both ends about as much as a frame. So the *deferrable* sockets, which no commit
//! and no client waits for, are in a second epoll set, nested in the first. While their events come in
//! a burst and the caller allows it, that set wakes nobody and is read once in each `deferral_time`.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::event::{Event, Source};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

const EVENT_CAPACITY: usize = 1024;

pub const SOCKET_INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);
const DEFERRABLE_TOKEN: Token = Token(usize::MAX - 3);

pub struct Poller {
    main: Poll,
    deferrable: Poll,
    main_events: Events,
    deferrable_events: Events,
    /// How long the deferrable sockets' events may wait.
    pub deferral_time: Duration,
    /// They do not wake `main`.
    is_deferring: bool,
    /// The last poll that had such events, and whether it has continued a burst.
    last_batch: Option<(Instant, bool)>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (main, deferrable) = (Poll::new()?, Poll::new()?);
        let source = &mut SourceFd(&deferrable.as_raw_fd());
        main.registry().register(source, DEFERRABLE_TOKEN, Interest::READABLE)?;
        Ok(Self {
            main,
            deferrable,
            main_events: Events::with_capacity(EVENT_CAPACITY),
            deferrable_events: Events::with_capacity(EVENT_CAPACITY),
            deferral_time: Duration::ZERO,
            is_deferring: false,
            last_batch: None,
        })
    }

    /// Its sources are not deferrable.
    pub fn get_registry(&self) -> &Registry {
        self.main.registry()
    }

    /// Moves `socket` from the other set. Its current readiness is reported again.
    pub fn move_socket(
        &self,
        socket: &mut impl Source,
        token: Token,
        is_deferrable: bool,
    ) -> io::Result<()> {
        let sets = [&self.main, &self.deferrable];
        sets[usize::from(!is_deferrable)].registry().deregister(socket)?;
        sets[usize::from(is_deferrable)].registry().register(socket, token, SOCKET_INTEREST)
    }

    /// Waits from `now` for up to `timeout`, and returns the time at which that ended.
    pub fn wait(&mut self, now: Instant, mut timeout: Option<Duration>) -> io::Result<Instant> {
        let is_in_burst = self
            .last_batch
            .is_some_and(|(time, is_burst)| is_burst && now - time < self.deferral_time);
        self.set_deferring(is_in_burst)?;
        // An edge-triggered set does not report again what a full list has left out.
        let has_unread_events = self.deferrable_events.iter().nth(EVENT_CAPACITY - 1).is_some();
        if has_unread_events {
            timeout = Some(Duration::ZERO);
        } else if self.is_deferring {
            timeout = timeout.into_iter().chain([self.deferral_time]).min();
        }
        poll_events(&mut self.main, &mut self.main_events, timeout)?;
        let now = Instant::now();
        self.deferrable_events.clear();
        if has_unread_events
            || self.is_deferring
            || self.main_events.iter().any(|event| event.token() == DEFERRABLE_TOKEN)
        {
            poll_events(&mut self.deferrable, &mut self.deferrable_events, Some(Duration::ZERO))?;
        }
        if !self.deferrable_events.is_empty() {
            let is_recent =
                self.last_batch.is_some_and(|(time, _)| now - time < self.deferral_time);
            self.last_batch = Some((now, self.is_deferring || is_recent));
        }
        Ok(now)
    }

    /// Returns the events of the last `wait`, those that commits may wait for first.
    pub fn iter_events(&self) -> impl Iterator<Item = &Event> {
        let main_events = self.main_events.iter().filter(|it| it.token() != DEFERRABLE_TOKEN);
        main_events.chain(&self.deferrable_events)
    }

    fn set_deferring(&mut self, is_deferring: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_deferring, is_deferring) == is_deferring {
            return Ok(());
        }
        // An epoll descriptor is never writable. Registering it again reports pending events.
        let interest = if is_deferring { Interest::WRITABLE } else { Interest::READABLE };
        let source = &mut SourceFd(&self.deferrable.as_raw_fd());
        self.main.registry().reregister(source, DEFERRABLE_TOKEN, interest)
    }
}

fn poll_events(poll: &mut Poll, events: &mut Events, timeout: Option<Duration>) -> io::Result<()> {
    match poll.poll(events, timeout) {
        Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use mio::net::UnixStream;

    use super::*;

    const DEFERRAL_TIME: Duration = Duration::from_millis(2);
    /// Only ends a test that would otherwise hang.
    const TIMEOUT: Option<Duration> = Some(Duration::from_secs(120));

    /// Returns the ends of a new socket pair. The first is registered, and has been reported.
    fn add_socket(poller: &mut Poller, index: usize, is_deferrable: bool) -> [UnixStream; 2] {
        let (mut socket, peer) = UnixStream::pair().unwrap();
        poller.get_registry().register(&mut socket, Token(index), SOCKET_INTEREST).unwrap();
        if is_deferrable {
            poller.move_socket(&mut socket, Token(index), true).unwrap();
        }
        assert_eq!(wait_for_tokens(poller, Instant::now()), [index]);
        [socket, peer]
    }

    fn wait_for_tokens(poller: &mut Poller, now: Instant) -> Vec<usize> {
        poller.wait(now, TIMEOUT).unwrap();
        poller.iter_events().map(|event| event.token().0).collect()
    }

    /// Returns the tokens that would end a blocked `wait`.
    fn list_waking_tokens(poller: &mut Poller) -> Vec<Token> {
        let mut events = Events::with_capacity(8);
        poller.main.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().map(Event::token).collect()
    }

    #[test]
    fn only_a_deferrable_socket_in_an_allowed_burst_wakes_nobody() {
        for (is_allowed, is_burst) in [(true, true), (true, false), (false, true)] {
            let mut poller = Poller::new().unwrap();
            let mut sockets = [add_socket(&mut poller, 0, false), add_socket(&mut poller, 1, true)];
            let now = Instant::now();
            (poller.deferral_time, poller.last_batch) =
                (DEFERRAL_TIME * is_allowed.into(), Some((now, is_burst)));
            poller.wait(now, Some(Duration::ZERO)).unwrap();
            sockets.iter_mut().for_each(|[_, peer]| peer.write_all(b"x").unwrap());
            let expected =
                &[Token(0), DEFERRABLE_TOKEN][..if is_allowed && is_burst { 1 } else { 2 }];
            assert_eq!(list_waking_tokens(&mut poller), expected);
        }
    }

    #[test]
    fn deferred_event_is_reported_during_and_after_the_burst() {
        let mut poller = Poller::new().unwrap();
        let [_socket, mut peer] = add_socket(&mut poller, 1, true);
        poller.deferral_time = DEFERRAL_TIME;
        for delay in [Duration::ZERO, DEFERRAL_TIME] {
            let now = Instant::now();
            poller.last_batch = Some((now, true));
            poller.wait(now, Some(Duration::ZERO)).unwrap();
            peer.write_all(b"x").unwrap();
            assert_eq!(wait_for_tokens(&mut poller, now + delay), [1]);
            assert_eq!(poller.is_deferring, delay.is_zero());
        }
    }

    #[test]
    fn events_beyond_one_list_are_reported() {
        let mut poller = Poller::new().unwrap();
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let indexes = 0..EVENT_CAPACITY + 1;
        let mut sockets: Vec<_> = indexes.map(|it| add_socket(&mut poller, it, true)).collect();
        sockets.iter_mut().for_each(|[_, peer]| peer.write_all(b"x").unwrap());
        let counts = [(); 2].map(|()| wait_for_tokens(&mut poller, Instant::now()).len());
        assert_eq!(counts, [EVENT_CAPACITY, 1]);
    }
}
