//! The proof that records have committed. Only `replication` can construct one.

use crate::id::{Epoch, Position, RecordIndex};

/// The last committed record of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommitIndex(Position);

impl CommitIndex {
    /// That of a primary before its first commit.
    pub(super) const INITIAL: Self = Self(Position { epoch: Epoch(0), index: 0 });

    /// `position` must satisfy the commit rule.
    pub(super) fn advance_to(&mut self, position: Position) {
        assert!(position.index >= self.0.index, "{self:?} must not fall to {position:?}");
        self.0 = position;
    }

    /// Its epoch is recorded in the table, unlike that of some of the records that it covers.
    pub fn get_position(self) -> Position {
        self.0
    }

    pub fn get_record_index(self) -> RecordIndex {
        self.0.get_record_index()
    }

    pub fn covers(self, index: RecordIndex) -> bool {
        index <= self.get_record_index()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "must not fall")]
    fn commit_index_does_not_fall() {
        let mut commit_index = CommitIndex::INITIAL;
        [2, 2, 1]
            .into_iter()
            .for_each(|index| commit_index.advance_to(Position { epoch: Epoch(1), index }));
    }
}
