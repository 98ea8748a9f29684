//! The voter groups that a node knows: those of its code, its data directory and its table.

use super::Node;
use crate::migration::StoredKinds;
use crate::turn::VoterGroups;

impl Node {
    /// Returns the voter groups of the code that has stored this node's shards under an earlier format
    /// version. They are those of the running code, unless an actor's record shows otherwise.
    pub fn derive_stored_voter_groups(&self) -> VoterGroups {
        let mut kinds = StoredKinds::default();
        for actor in self.shards.iter().flat_map(|shard| shard.replica.copy.log.image.iter_actors())
        {
            kinds.add_sender(actor.id, actor.get_vote_history());
        }
        kinds.derive_voter_groups(&self.application)
    }

    /// Includes the types that the running code no longer registers.
    pub(super) fn collect_voter_groups(&self) -> VoterGroups {
        let mut voter_groups = VoterGroups::new(&self.application);
        let recorded = self.links.get_own_code().map(|code| &code.voter_groups);
        for other in recorded.into_iter().chain(self.get_table().map(|it| &it.voter_groups)) {
            voter_groups.add_missing_types(other);
        }
        voter_groups
    }
}
