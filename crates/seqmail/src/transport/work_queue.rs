//! The connections that can make progress in one direction, in the order of their turns.

use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A round's messages.
    Bulk,
    /// Anything that a commit, a client or the controller may wait for.
    Urgent,
}

#[derive(Default)]
pub struct WorkQueue {
    /// Indexed by priority.
    queues: [VecDeque<usize>; 2],
    /// Indexed by connection.
    priorities: Vec<Option<Priority>>,
}

impl WorkQueue {
    pub fn get_length(&self, priority: Priority) -> usize {
        self.queues[priority as usize].len()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Does nothing if connection `index` is queued with at least `priority`.
    pub fn push(&mut self, index: usize, priority: Priority) {
        if self.priorities.len() <= index {
            self.priorities.resize(index + 1, None);
        }
        if self.priorities[index] < Some(priority) {
            self.remove(index);
            self.priorities[index] = Some(priority);
            self.queues[priority as usize].push_back(index);
        }
    }

    pub fn pop(&mut self, priority: Priority) -> Option<usize> {
        self.queues[priority as usize].pop_front().inspect(|index| self.priorities[*index] = None)
    }

    pub fn remove(&mut self, index: usize) {
        if let Some(priority) = self.priorities.get_mut(index).and_then(Option::take) {
            self.queues[priority as usize].retain(|other| *other != index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::Priority::{Bulk, Urgent};
    use super::*;

    #[test]
    fn connection_is_queued_once_with_its_highest_priority() {
        let mut queue = WorkQueue::default();
        for (index, priority) in [(3, Bulk), (1, Bulk), (2, Urgent), (3, Bulk), (1, Urgent)] {
            queue.push(index, priority);
        }
        [2, 7, 8].into_iter().for_each(|index| queue.push(index, Bulk));
        queue.remove(7);
        let orders = [Urgent, Bulk].map(|it| Vec::from_iter(iter::from_fn(|| queue.pop(it))));
        assert_eq!(orders, [[2, 1], [3, 8]]);
        assert!(queue.is_empty());
    }
}
