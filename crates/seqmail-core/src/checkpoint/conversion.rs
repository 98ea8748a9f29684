//! What a restore changes in a checkpoint's records, for the code that continues it.

use super::migration::{BaseCounts, InvalidVotes, StoredKinds};
use super::voter_group_change::VoterGroupChange;
use super::{Manifest, QueuedMessageCheck, Record};
use crate::turn::{Application, VoterGroups};

/// Takes all records of a checkpoint, in order, and then yields their [`Conversion`].
pub struct ConversionBuilder<'a> {
    application: &'a Application,
    recorded_groups: &'a VoterGroups,
    stored_kinds: StoredKinds,
    invalid_votes: InvalidVotes,
    base_counts: BaseCounts<'a>,
}

pub struct Conversion<'a> {
    /// Of the restored cluster. It includes the types that the code no longer registers.
    pub voter_groups: VoterGroups,
    change: VoterGroupChange<'a>,
    invalid_votes: InvalidVotes,
    /// Only for format versions 1 to 3.
    base_counts: Option<BaseCounts<'a>>,
}

impl<'a> ConversionBuilder<'a> {
    pub fn new(application: &'a Application, manifest: &'a Manifest) -> Self {
        Self {
            application,
            recorded_groups: &manifest.description.voter_groups,
            stored_kinds: StoredKinds::default(),
            invalid_votes: InvalidVotes::default(),
            base_counts: BaseCounts::new(application),
        }
    }

    pub fn add_record(&mut self, record: &Record) {
        if self.is_before_version_4() {
            self.stored_kinds.add_record(record);
            self.invalid_votes.add_record(record, self.application);
            self.base_counts.add_record(record);
        }
    }

    pub fn finish(self) -> Conversion<'a> {
        let mut voter_groups = self.application.list_voter_groups();
        voter_groups.add_missing_types(self.recorded_groups);
        // `convert_record` erases this evidence, which a program that registers the type again needs.
        voter_groups.add_missing_types(&self.stored_kinds.list_observed_voter_groups());
        let (previous, base_counts) = match self.is_before_version_4() {
            true => {
                (self.stored_kinds.derive_voter_groups(self.application), Some(self.base_counts))
            }
            false => (self.recorded_groups.clone(), None),
        };
        let change = VoterGroupChange::new(previous, base_counts.is_none(), self.application);
        Conversion { voter_groups, change, invalid_votes: self.invalid_votes, base_counts }
    }

    fn is_before_version_4(&self) -> bool {
        self.recorded_groups.is_empty()
    }
}

impl Conversion<'_> {
    /// Returns the check that the records must pass before any is converted, if one is needed.
    pub fn start_queue_check(&self) -> Option<QueuedMessageCheck<'_>> {
        (!self.change.is_empty() || !self.invalid_votes.is_empty())
            .then(|| QueuedMessageCheck::new(&self.change, &self.invalid_votes))
    }

    pub fn convert_record(&self, record: &mut Record) {
        let Record::Actor(actor) = record else { return };
        if let Some(base_counts) = &self.base_counts {
            base_counts.complete_actor(actor);
        }
        self.change.convert_actor(actor);
        // The table's voter groups supersede them.
        actor.vote_history.iter_mut().for_each(|history| history.send_sources.clear());
    }
}
