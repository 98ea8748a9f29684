//! Asks every known address for its table version, before a quorum relies on a lost voter.
//!
//! Each address must answer this run of the member, or be declared lost to it. What the member's own
//! disk says about an address never counts. An answer with a newer version stops the member's
//! campaigns, like any version that it observes.
//!
//! An answer or a declaration settles one wait. The member may be cut off while a new disk at that
//! address joins another history, so each further loss starts the survey again.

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
    /// An earlier sign of life on a link is no answer.
    started_at: Option<Instant>,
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

    pub fn get_declared_addresses(&self) -> &BTreeSet<String> {
        &self.declared_addresses
    }

    /// The caller has observed the version of the node that has answered a dial of `address`.
    pub fn record_answer(&mut self, address: String) {
        if self.silent_addresses.contains(&address) {
            self.answered_addresses.insert(address);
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
        self.started_at = None;
        self.answered_addresses.clear();
        self.declared_addresses.clear();
    }

    /// Keeps the declarations, which can arrive ahead of the loss that starts the survey.
    pub fn pause(&mut self) {
        self.started_at = None;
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
        if self.started_at.is_none() {
            (self.started_at, self.next_contact_at) = (Some(now), now);
        }
        let alive = links.iter_links().filter(|(_, link)| link.last_alive_at >= self.started_at);
        let hellos = alive.filter_map(|(_, link)| link.get_hello());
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
