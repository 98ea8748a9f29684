//! Asks every known node for its table version, before a quorum relies on a lost voter or on restarted ones.
//!
//! Each must answer this run of the member, or be declared lost to it. A node of the table may answer
//! from any address, and an address of a cluster file through any node. What the member's own
//! disk says about an address never counts. An answer with a newer version stops the member's
//! campaigns, like any version that it observes.
//!
//! An answer or a declaration settles one wait. The member may be cut off while a new disk at that
//! address joins another history, so each further loss starts the survey again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::config::NodeConfig;
use crate::consensus::quorum::SurveyCoverage;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{FailureDomains, Separation, Table};
use crate::time::Instant;

/// The interval between two contacts of one silent address, unless there are too many.
const CONTACT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONTACTS_PER_INTERVAL: usize = 128;

#[derive(Default)]
pub(super) struct VersionSurvey {
    /// An earlier sign of life on a link is no answer.
    started_at: Option<Instant>,
    answered_addresses: BTreeSet<String>,
    answered_nodes: BTreeSet<NodeId>,
    declared_addresses: BTreeSet<String>,
    silent_addresses: Vec<String>,
    contact_count: usize,
    next_contact_at: Instant,
}

/// Returns the addresses of the cluster file, of `voters`, and of all members that are neither lost
/// nor retired. The table's address of one of `answered_nodes` is omitted, because it may have changed.
pub fn list_surveyed_addresses<'a>(
    table: &'a Table,
    voters: &BTreeSet<NodeId>,
    answered_nodes: &BTreeSet<NodeId>,
    seed_addresses: &'a [String],
) -> BTreeSet<&'a String> {
    // A drained member stays up in the table if it stops together with the controller.
    let has_role = |node_id: &NodeId| {
        let mut replicas = table.assignments.iter().flat_map(|entry| entry.iter_replicas());
        table.controllers.contains(node_id) || replicas.any(|replica| replica == *node_id)
    };
    let members = table.members.iter().filter(|(node_id, member)| {
        voters.contains(node_id)
            || (member.is_up && (!member.is_draining || has_role(node_id)))
            || !member.is_removed()
    });
    let members = members.filter(|(node_id, _)| !answered_nodes.contains(node_id));
    members.map(|(_, member)| &member.address).chain(seed_addresses).collect()
}

/// `majority_labels` are those of the voters that share a rack with a majority. One machine of that rack
/// may stay silent. Two may have changed their labels since `table`, and be the controller's new majority.
///
/// `table` may be old, and any two silent machines may have become that majority since, whatever their
/// names, labels or states in it.
pub fn compute_survey_coverage(
    table: &Table,
    majority_labels: &BTreeSet<Option<&str>>,
    silent_addresses: &[String],
    seed_addresses: &[String],
) -> SurveyCoverage {
    let mut members = Vec::from_iter(&table.members);
    members.sort_by_key(|(_, member)| !member.is_lost);
    let node_ids: BTreeMap<_, _> = members.into_iter().map(|(id, it)| (&it.address, *id)).collect();
    // An address without a member is a machine of its own, in an unknown domain.
    let list_ids = |addresses: &[&String]| {
        Vec::from_iter(addresses.iter().map(|it| node_ids.get(*it).copied()))
    };
    let mut silent_addresses = Vec::from_iter(silent_addresses);
    let silent_ids = list_ids(&silent_addresses);
    let domains = FailureDomains::new(table);
    let share_machine = |node_ids: &[Option<NodeId>]| {
        let is_same =
            |(left, right)| domains.get_separation(left, [right]) == Separation::SameMachine;
        node_ids.windows(2).all(|pair| pair[0].zip(pair[1]).is_some_and(is_same))
    };
    let is_in_majority_rack = |node_id| majority_labels.iter().eq([&table.get_rack(node_id)]);
    if share_machine(&silent_ids)
        && silent_ids.iter().all(|node_id| node_id.is_some_and(is_in_majority_rack))
    {
        return SurveyCoverage::Complete;
    }
    // A lost member's address that is still listed may have a new node.
    silent_addresses.retain(|address| {
        seed_addresses.contains(address)
            || node_ids.get(*address).is_none_or(|id| !table.is_lost(*id))
    });
    // The cluster file may have changed or respelled one node's address. If it has instead
    // replaced that machine by another, still only one machine that may have a newer table is silent.
    let (known, unknown): (Vec<&String>, Vec<&String>) =
        silent_addresses.iter().partition(|it| node_ids.contains_key(**it));
    let may_be_alias = unknown.len() == 1
        && known.iter().all(|address| !seed_addresses.contains(address))
        && share_machine(&list_ids(&known));
    match may_be_alias || share_machine(&list_ids(&silent_addresses)) {
        true => SurveyCoverage::AllButOneMachine,
        false => SurveyCoverage::None,
    }
}

impl VersionSurvey {
    pub fn get_silent_addresses(&self) -> &[String] {
        &self.silent_addresses
    }

    pub fn get_declared_addresses(&self) -> &BTreeSet<String> {
        &self.declared_addresses
    }

    /// The caller has observed the version of the node that has answered a dial of `address`.
    pub fn record_answer(&mut self, address: String, node_id: NodeId) {
        if self.silent_addresses.contains(&address) {
            self.answered_addresses.insert(address);
            self.answered_nodes.insert(node_id);
        }
    }

    /// Replaces the earlier declarations. The cluster may have moved from one of `addresses` to one
    /// that has answered earlier, so those are asked again.
    pub fn declare_addresses(&mut self, addresses: &BTreeSet<String>) {
        if self.declared_addresses != *addresses {
            self.restart();
            self.declared_addresses.clone_from(addresses);
        }
    }

    /// Forgets all answers and declarations. A command that still runs repeats its own.
    pub fn restart(&mut self) {
        self.discard_answers();
        self.declared_addresses.clear();
    }

    pub fn discard_answers(&mut self) {
        self.started_at = None;
        self.answered_addresses.clear();
        self.answered_nodes.clear();
    }

    /// Keeps the declarations, which can arrive ahead of the loss that starts the survey.
    pub fn pause(&mut self) {
        self.discard_answers();
        self.silent_addresses.clear();
    }

    /// Finds the silent addresses among those that `list_addresses` returns for the nodes that have
    /// answered, and contacts them. The caller has observed the version of every link.
    pub fn advance<'a>(
        &mut self,
        now: Instant,
        list_addresses: impl FnOnce(&BTreeSet<NodeId>) -> BTreeSet<&'a String>,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        if self.started_at.is_none() {
            (self.started_at, self.next_contact_at) = (Some(now), now);
        }
        let alive = links.iter_links().filter(|(_, link)| link.last_alive_at >= self.started_at);
        let hellos = alive.filter_map(|(_, link)| link.get_hello());
        let answers = hellos.map(|hello| (hello.node_id, &hello.address));
        for (node_id, address) in answers.chain([(config.node_id, &config.address)]) {
            self.answered_nodes.insert(node_id);
            self.answered_addresses.insert(address.clone());
        }
        let mut addresses = list_addresses(&self.answered_nodes);
        addresses.retain(|address| {
            !self.answered_addresses.contains(*address)
                && !self.declared_addresses.contains(*address)
        });
        self.silent_addresses = addresses.into_iter().cloned().collect();
        if now < self.next_contact_at {
            return;
        }
        self.next_contact_at = now + CONTACT_INTERVAL;
        for _ in 0..self.silent_addresses.len().min(MAX_CONTACTS_PER_INTERVAL) {
            self.contact_count += 1;
            let index = self.contact_count % self.silent_addresses.len();
            links.contact_address(now, &self.silent_addresses[index]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::id::Incarnation;
    use crate::placement::{Member, build_genesis_table};

    /// Of ten machines, `change` applies to 5 and 6. All but `unlisted` are in the cluster file.
    fn is_covered(
        has_racks: bool,
        change: fn(&mut Member),
        silent: &[u64],
        unlisted: &[u64],
    ) -> bool {
        let format_address = |id: &u64| format!("host{id}:1");
        let hellos = (1..=10).map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format_address(&id),
            machine: format!("machine{id}"),
            rack: has_racks.then(|| (id % 5).to_string()),
            table_version: 0,
        });
        let mut table = build_genesis_table(&Vec::from_iter(hellos)).unwrap();
        [5, 6].iter().for_each(|id| change(table.members.get_mut(&NodeId(*id)).unwrap()));
        let listed = (1..=10).filter(|id| !unlisted.contains(id));
        let listed = Vec::from_iter(listed.map(|id| format_address(&id)));
        let silent = Vec::from_iter(silent.iter().map(format_address));
        compute_survey_coverage(&table, &BTreeSet::new(), &silent, &listed) > SurveyCoverage::None
    }

    #[test]
    fn every_silent_machine_without_a_label_counts() {
        let lose: fn(&mut Member) = |it| (it.is_up, it.is_lost) = (false, true);
        let changes = [lose, |_| {}, |it| it.is_up = false, |it| it.is_draining = true];
        for change in changes {
            assert!(is_covered(false, change, &[5], &[]));
            assert!(!is_covered(false, change, &[5, 6], &[]));
        }
        assert!(is_covered(false, lose, &[5, 6, 7], &[5, 6]));
    }

    #[test]
    fn silent_machines_of_one_rack_count_separately() {
        assert!(is_covered(true, |_| {}, &[2], &[]));
        assert!(!is_covered(true, |_| {}, &[2, 7], &[]));
    }
}
