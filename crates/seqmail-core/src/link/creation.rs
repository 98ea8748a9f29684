//! Which creation's peers a node accepts.

use std::collections::BTreeSet;

use super::Links;
use crate::creation_check::{CreationCheck, CreationConflict};
use crate::format::handshake::Hello;
use crate::id::CreationId;
use crate::time::Instant;

/// One round of probes by a node that has neither a table nor a recorded creation.
pub(super) struct ProbeRound {
    check: CreationCheck,
    /// An address whose node has been admitted since it started, which takes a working controller.
    admitted_address: Option<String>,
}

impl Links {
    pub fn get_creation_id(&self) -> Option<CreationId> {
        self.hello.creation_id
    }

    pub fn accepts_creation(&self, creation_id: CreationId) -> bool {
        self.hello.creation_id.is_none_or(|own_id| own_id == creation_id)
    }

    /// Until the first call handshakes admit any creation, so that call closes every connection whose
    /// peer has not named this one.
    pub fn set_creation_id(&mut self, creation_id: CreationId) {
        if let Some(own_id) = self.hello.creation_id.replace(creation_id) {
            return assert_eq!(own_id, creation_id, "a node never changes its creation");
        }
        self.probe_round = None;
        let mut connections: BTreeSet<_> = self.connections.keys().copied().collect();
        for link in self.links.iter().filter_map(|link| link.established.as_ref()) {
            if link.creation_id == Some(creation_id) {
                connections.remove(&link.connection);
            }
        }
        connections.into_iter().for_each(|connection| self.close_connection(connection));
    }

    pub fn get_creation_conflict(&self) -> Option<&CreationConflict> {
        self.probe_round.as_ref()?.check.conflict.as_ref()
    }

    /// Asks the listed addresses for their creation, unless a round is in progress.
    pub fn start_creation_check(&mut self, now: Instant) {
        if self.probe_round.is_some() {
            return;
        }
        self.probe_round =
            Some(ProbeRound { check: CreationCheck::new(now), admitted_address: None });
        self.probe_round_count += 1;
        let own_address = self.get_node_hello().address.clone();
        let addresses = self.hello.seed_addresses.clone();
        for address in CreationCheck::select_addresses(&addresses, self.probe_round_count) {
            if *address != own_address {
                self.probe_generation(now, address);
            }
        }
    }

    pub(super) fn record_creation_answer(&mut self, address: &str, hello: &Hello) {
        if let Some((round, creation_id)) = self.probe_round.as_mut().zip(hello.creation_id) {
            round.check.record_answer(address, creation_id);
            if hello.is_joined {
                round.admitted_address = Some(address.to_owned());
            }
        }
    }

    /// The choice is permanent, so it waits for a creation that can admit this node.
    pub(super) fn advance_creation_check(&mut self, now: Instant) {
        let Some(ProbeRound { check, admitted_address }) = &self.probe_round else { return };
        let is_probing = self.connections.values().any(|connection| connection.is_probing());
        if let Some(creation_id) = check.find_agreed_id(now, is_probing)
            && let Some(address) = admitted_address.clone()
        {
            self.set_creation_id(creation_id);
            self.contact_address(now, &address);
        } else if check.is_expired(now) && check.conflict.is_none() && !is_probing {
            self.probe_round = None;
        }
    }
}
