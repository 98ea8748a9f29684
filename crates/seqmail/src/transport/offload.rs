//! Lends busy connections to other threads while the polling thread is saturated, and for `bursts.rs`.
//!
//! A connection is lent whole, for a bounded number of reads and writes, so its frames keep their
//! order. What happens to it meanwhile is applied when it returns.

use std::mem;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use seqmail_core::io::{CloseReason, Frame};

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
    pub index: usize,
    stream: Box<Stream>,
    outgoing: FrameQueue,
    incoming: Vec<Bytes>,
    has_bulk_write: bool,
    spent_frames: Vec<Frame>,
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
        self.spent_frames.append(&mut scratch.spent_frames);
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

    /// Starts the pool at saturation, and ends it once neither that nor a burst can need it.
    pub(super) fn update_pool(&mut self, now: Instant) {
        self.saturation.update(now, read_cpu_time);
        if self.saturation.should_offload {
            self.saturation.should_offload = self.try_start_pool();
        } else if !self.has_spare_cores {
            self.pool.take_if(|pool| !pool.has_outstanding_job());
        }
    }

    /// Returns whether the pool exists.
    pub(super) fn try_start_pool(&mut self) -> bool {
        if self.pool.is_none() {
            let thread_count = (self.saturation.get_core_count() - 1).clamp(1, MAX_THREAD_COUNT);
            let waker = self.waker.clone();
            // If the wake-up fails, the connection returns at the core's next deadline.
            self.pool = JobPool::start(thread_count, move || drop(waker.wake()))
                .inspect_err(report_thread_failure)
                .ok();
        }
        self.pool.is_some()
    }

    /// Passes the connection to the pool at saturation, if it has enough bytes to move.
    pub(super) fn try_lend_connection(&mut self, index: usize) {
        if !self.saturation.should_offload || self.pool.is_none() {
            return;
        }
        let connection = &self.connections[index];
        let State::Connected(stream) = &connection.state else { return };
        let is_worthwhile = connection.is_lendable()
            && ((stream.can_write(&connection.outgoing)
                && stream.get_unsent_bytes(&connection.outgoing) >= MIN_LENT_BYTES)
                || (stream.can_read() && stream.get_unread_bytes() >= MIN_LENT_BYTES));
        if is_worthwhile {
            let exchange = self.start_exchange(index);
            self.pool.as_mut().expect("it has started").submit(exchange);
        }
    }

    /// Connection `index` is lendable.
    pub(super) fn start_exchange(&mut self, index: usize) -> Exchange {
        let connection = &mut self.connections[index];
        let has_bulk_write = connection.outgoing.is_bulk();
        self.lent_bulk_write_count += usize::from(has_bulk_write);
        let lent = State::Lent { readiness: Readiness::default(), is_closed: false };
        let State::Connected(stream) = mem::replace(&mut connection.state, lent) else {
            unreachable!("the connection has a stream")
        };
        Exchange {
            index,
            stream,
            outgoing: mem::take(&mut connection.outgoing),
            incoming: mem::take(&mut connection.incoming),
            has_bulk_write,
            spent_frames: Vec::new(),
            bytes_sent: 0,
            result: None,
            duration: Duration::ZERO,
        }
    }

    pub(super) fn take_back_connections(&mut self, now: Instant, events: &mut impl EventSink) {
        for mut exchange in self.pool.as_mut().map(JobPool::take_finished).into_iter().flatten() {
            exchange.spent_frames.drain(..).for_each(|frame| events.recycle_frame(frame));
            let result = exchange.result.take();
            let Some(index) = self.restore_connection(exchange) else { continue };
            self.connections[index].report_drained(events);
            match result {
                Some(result) => self.finish_read(index, result, now, events),
                None => self.schedule_connection(index),
            }
        }
    }

    /// Returns the connection's index, unless it has been closed during the loan.
    pub(super) fn restore_connection(&mut self, exchange: Exchange) -> Option<usize> {
        let Exchange { index, mut stream, outgoing, incoming, .. } = exchange;
        self.bytes_sent += exchange.bytes_sent as u64;
        self.saturation.offloaded_time += exchange.duration;
        self.lent_bulk_write_count -= usize::from(exchange.has_bulk_write);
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
        }
        (!is_closed).then_some(index)
    }
}
