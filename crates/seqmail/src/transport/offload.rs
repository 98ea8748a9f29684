//! Lends busy connections to other threads while the polling thread is saturated.
//!
//! A connection is lent whole, for a bounded number of reads and writes, so its frames keep their
//! order. What happens to it meanwhile is applied when it returns.

use std::mem;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use seqmail_core::io::CloseReason;

use super::framing::FrameQueue;
use super::job_pool::{Job, JobPool};
use super::stream::{Readiness, Scratch, Stream};
use super::{EventSink, State, Transport};
use crate::thread_failure::report_thread_failure;

/// Fewer bytes take less time than a hand-off.
const MIN_LENT_BYTES: usize = 32 << 10;
/// Bounds how long a connection's frames wait to be reported.
const MAX_BATCH_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 8;

/// A lent connection, and the outcome of its reads and writes.
pub struct Exchange {
    index: usize,
    stream: Box<Stream>,
    outgoing: FrameQueue,
    incoming: Vec<Bytes>,
    bytes_sent: usize,
    /// As from `Stream::read_batch`. `None` without a read or an error.
    result: Option<Result<bool, CloseReason>>,
    duration: Duration,
}

impl Job for Exchange {
    type Scratch = Scratch;

    fn run(&mut self, scratch: &mut Scratch) {
        let start = Instant::now();
        if let Err(reason) = self.run_batches(scratch) {
            self.result = Some(Err(reason));
        }
        scratch.spent_frames.clear();
        self.duration = start.elapsed();
    }
}

impl Exchange {
    fn run_batches(&mut self, scratch: &mut Scratch) -> Result<(), CloseReason> {
        for _ in 0..MAX_BATCH_COUNT {
            if self.stream.can_write(&self.outgoing) {
                self.bytes_sent += self.stream.write_batch(&mut self.outgoing, scratch)?;
            }
            if self.stream.can_read() {
                let result = self.stream.read_batch(scratch);
                scratch.received_frames.move_frames(&mut self.incoming);
                self.result = Some(Ok(result? || self.result == Some(Ok(true))));
            }
        }
        Ok(())
    }
}

pub fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl Transport {
    /// Returns whether the polling thread is saturated, or would be without other threads.
    /// `other_time` is how long they have done other work of it since the last call.
    pub fn poll_saturation(&mut self, other_time: Duration) -> bool {
        self.saturation.offloaded_time += other_time;
        self.saturation.should_offload
    }

    /// Starts the pool at saturation, and ends it afterwards.
    pub(super) fn update_pool(&mut self, now: Instant) {
        self.saturation.update(now, read_cpu_time);
        if !self.saturation.should_offload {
            self.pool.take_if(|pool| !pool.has_outstanding_job());
        } else if self.pool.is_none() {
            let thread_count = (self.saturation.get_core_count() - 1).min(MAX_THREAD_COUNT);
            let waker = self.waker.clone();
            // If the wake-up fails, the connection returns at the core's next deadline.
            self.pool = JobPool::start(thread_count, move || drop(waker.wake()))
                .inspect_err(report_thread_failure)
                .ok();
            self.saturation.should_offload = self.pool.is_some();
        }
    }

    /// Passes the connection to the pool, if that runs and the connection has enough bytes to move.
    pub(super) fn try_lend_connection(&mut self, index: usize) {
        let Some(pool) = self.pool.as_mut().filter(|_| self.saturation.should_offload) else {
            return;
        };
        let connection = &mut self.connections[index];
        let State::Connected(stream) = &connection.state else { return };
        let is_worthwhile = connection.id.is_some()
            && connection.deadline.is_none()
            && ((stream.can_write(&connection.outgoing)
                && stream.get_unsent_bytes(&connection.outgoing) >= MIN_LENT_BYTES)
                || (stream.can_read() && stream.get_unread_bytes() >= MIN_LENT_BYTES));
        if !is_worthwhile {
            return;
        }
        let lent = State::Lent { readiness: Readiness::default(), is_closed: false };
        let State::Connected(stream) = mem::replace(&mut connection.state, lent) else {
            unreachable!("the connection has a stream")
        };
        pool.submit(Exchange {
            index,
            stream,
            outgoing: mem::take(&mut connection.outgoing),
            incoming: mem::take(&mut connection.incoming),
            bytes_sent: 0,
            result: None,
            duration: Duration::ZERO,
        });
    }

    pub(super) fn take_back_connections(&mut self, now: Instant, events: &mut impl EventSink) {
        for exchange in self.pool.as_mut().map(JobPool::take_finished).into_iter().flatten() {
            let Exchange { index, mut stream, outgoing, incoming, result, .. } = exchange;
            self.bytes_sent += exchange.bytes_sent as u64;
            self.saturation.offloaded_time += exchange.duration;
            let connection = &mut self.connections[index];
            let State::Lent { readiness, is_closed } = connection.state else {
                unreachable!("a lent connection keeps its index")
            };
            stream.add_readiness(readiness);
            (connection.state, connection.incoming) = (State::Connected(stream), incoming);
            let newer_frames = mem::replace(&mut connection.outgoing, outgoing);
            connection.outgoing.append(newer_frames);
            if is_closed {
                self.close_connection(index);
                continue;
            }
            connection.report_drained(events);
            match result {
                Some(result) => self.finish_read(index, result, now, events),
                None => self.schedule_connection(index),
            }
        }
    }
}
