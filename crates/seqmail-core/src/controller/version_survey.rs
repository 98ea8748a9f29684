//! Asks every known address for its table version, before a quorum relies on a lost voter.
//!
//! Each address must answer this run of the member, or be declared lost to it. What the member's own
//! disk says about an address never counts. An answer with a newer version stops the member's
//! campaigns, like any version that it observes.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::config::NodeConfig;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::Table;
use crate::time::Instant;

/// The interval between two contacts of one silent address, unless there are too many.
const CONTACT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONTACTS_PER_INTERVAL: usize = 128;

#[derive(Default)]
pub(super) struct VersionSurvey {
    answered_addresses: BTreeSet<String>,
    declared_addresses: BTreeSet<String>,
    silent_addresses: Vec<String>,
    contact_count: usize,
    next_contact_at: Instant,
}

/// Returns the addresses of the cluster file, of `voters`, and of all members that are neither lost
/// nor retired.
pub fn list_surveyed_addresses<'a>(
    table: &'a Table,
    voters: &BTreeSet<NodeId>,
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
            || !(member.is_lost || member.is_draining)
    });
    members.map(|(_, member)| &member.address).chain(seed_addresses).collect()
}

impl VersionSurvey {
    pub fn get_silent_addresses(&self) -> &[String] {
        &self.silent_addresses
    }

    /// The caller has observed the version of the node that has answered a dial of `address`.
    pub fn record_answer(&mut self, address: String) {
        if self.silent_addresses.contains(&address) {
            self.answered_addresses.insert(address);
        }
    }

    /// The cluster may have moved from this address to one that has answered earlier, so those are
    /// asked again.
    pub fn declare_address(&mut self, address: &str) {
        if self.declared_addresses.insert(address.to_owned()) {
            self.answered_addresses.clear();
        }
    }

    /// Makes the survey wait for `address` again.
    pub fn revoke_address(&mut self, address: &str) {
        self.declared_addresses.remove(address);
        self.answered_addresses.remove(address);
    }

    /// Keeps the declarations, which an operator may give one by one.
    pub fn pause(&mut self) {
        self.answered_addresses.clear();
        self.silent_addresses.clear();
    }

    /// Finds the silent ones of `addresses`, and contacts them. The caller has observed the version
    /// of every link.
    pub fn advance(
        &mut self,
        now: Instant,
        mut addresses: BTreeSet<&String>,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        let hellos = links.iter_links().filter_map(|(_, link)| link.get_hello());
        let linked = hellos.map(|hello| &hello.address).chain([&config.address]);
        self.answered_addresses.extend(linked.cloned());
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
