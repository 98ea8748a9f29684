//! Spreads a *burst* over the spare cores: the bulk writes or reads that are queued at one time.
//!
//! Its connections enter the pool together, so a thread is woken once for all of them. The polling thread
//! recalls them one by one, and so never waits for a thread that has not started.
//! `journal/design/socket-bursts.md` has the measurements.

use seqmail_core::experiment;

use super::work_queue::Priority::{Bulk, Urgent};
use super::{State, Transport};

/// A read or write costs as much as this many bytes, whatever its length.
const SYSTEM_CALL_BYTES: usize = 20 << 10;
/// A thread repays its wake-up with this many bytes and connections.
const MIN_BYTES_PER_THREAD: usize = 512 << 10;
const MIN_CONNECTIONS_PER_THREAD: usize = 2;

impl Transport {
    /// Lends the connections with bulk work, if that is enough for several threads.
    pub(super) fn lend_burst(&mut self) {
        let queues = [&self.write_queue, &self.read_queue];
        let counts = queues.map(|queue| queue.get_length(Bulk));
        let max_thread_count = (counts[0] + counts[1]) / MIN_CONNECTIONS_PER_THREAD;
        if !self.has_spare_cores
            || self.sweep_rate.is_some()
            || max_thread_count < 2
            || queues.iter().any(|queue| queue.get_length(Urgent) > 0)
        {
            return;
        }
        let may_read = experiment::get_value(9) != 1;
        let thread_count =
            (self.estimate_burst_bytes(may_read) / MIN_BYTES_PER_THREAD).min(max_thread_count);
        let thread_count = match experiment::get_value(12) {
            0 => thread_count,
            limit => thread_count.min(limit as usize),
        };
        if thread_count < 2 || !self.try_start_pool() {
            return;
        }
        let mut exchanges = Vec::with_capacity(counts[0] + counts[1]);
        for (is_write, count) in [(true, counts[0]), (false, counts[1] * usize::from(may_read))] {
            for _ in 0..count {
                let queue = if is_write { &mut self.write_queue } else { &mut self.read_queue };
                let index = queue.pop(Bulk).expect("the queue has `count` connections");
                if self.connections[index].is_lendable() {
                    exchanges.push(self.start_exchange(index));
                } else if !matches!(self.connections[index].state, State::Lent { .. }) {
                    queue.push(index, Bulk);
                }
            }
        }
        self.pool.as_mut().expect("it has started").submit_all(exchanges, thread_count - 1);
    }

    /// Whether the polling thread should recall a connection, for which no other thread has started.
    pub(super) fn can_recall_connection(&self) -> bool {
        !self.saturation.should_offload && self.pool.as_ref().is_some_and(|it| it.has_waiting_job())
    }

    /// Queues connection `index` again, or the next one, unless another thread has started on it.
    pub(super) fn try_recall_connection(&mut self, index: Option<usize>) -> bool {
        let pool = self.pool.as_mut().filter(|_| !self.saturation.should_offload);
        let exchange =
            pool.and_then(|it| it.take_waiting(|job| index.is_none_or(|it| it == job.index)));
        let Some(exchange) = exchange else { return false };
        if let Some(index) = self.restore_connection(exchange) {
            self.schedule_connection(index);
        }
        true
    }

    /// Assumes that each read is as long as its connection's last.
    fn estimate_burst_bytes(&self, may_read: bool) -> usize {
        let find_stream = |index: usize| match &self.connections[index].state {
            State::Connected(stream) => Some((stream, &self.connections[index].outgoing)),
            _ => None,
        };
        let writes = self.write_queue.iter_indexes(Bulk).filter_map(find_stream);
        let reads = self.read_queue.iter_indexes(Bulk).filter_map(find_stream).filter(|_| may_read);
        (writes.map(|(stream, outgoing)| stream.get_unsent_bytes(outgoing)))
            .chain(reads.map(|(stream, _)| stream.get_last_read_bytes()))
            .map(|byte_count| SYSTEM_CALL_BYTES + byte_count)
            .sum()
    }
}
