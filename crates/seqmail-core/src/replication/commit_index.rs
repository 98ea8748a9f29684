//! The proof that records have committed. Only `replication` can construct one.

use crate::id::RecordIndex;

/// The last committed record of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommitIndex(RecordIndex);

impl CommitIndex {
    /// That of a primary before its first commit.
    pub(super) const INITIAL: Self = Self(RecordIndex(0));

    /// `index` must satisfy the commit rule.
    pub(super) fn advance_to(&mut self, index: RecordIndex) {
        assert!(index >= self.0, "{self:?} must not fall to {index:?}");
        self.0 = index;
    }

    pub fn get_record_index(self) -> RecordIndex {
        self.0
    }

    pub fn covers(self, index: RecordIndex) -> bool {
        index <= self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "must not fall")]
    fn commit_index_does_not_fall() {
        let mut commit_index = CommitIndex::INITIAL;
        [2, 2, 1].into_iter().for_each(|index| commit_index.advance_to(RecordIndex(index)));
    }
}
