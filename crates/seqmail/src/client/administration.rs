//! Creating a cluster, resuming actors and draining nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::format::client::Administration;

use super::diagnosis::{describe_controller, describe_node_failures, join_limited};
use super::driver::Deadline;
use super::{Client, ClientError};
use crate::{ActorId, ClusterFile, NodeId, Table};

impl Client {
    /// Creates the cluster once every node of the cluster file answers, or finishes a creation that
    /// was interrupted. Fails with `CreationError::AlreadyExists` if there is a cluster.
    pub fn create_cluster(cluster: &ClusterFile, timeout: Duration) -> Result<(), ClientError> {
        let client = Self::connect_anonymous(cluster)?;
        let creation = client.shared.start_operation(|core| core.create_cluster());
        creation.wait_with(Deadline::new("create_cluster", timeout), |core| {
            match describe_node_failures(core, cluster.get_addresses()) {
                failures if failures.is_empty() => {
                    "a node has not taken the table, or the controller has not started".to_owned()
                }
                failures => format!("these nodes did not answer: {failures}"),
            }
        })?;
        Ok(())
    }

    /// Lets a suspended actor run again, starting with the message on which it failed.
    pub fn resume(&self, actor: impl Into<ActorId>) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("resume");
        self.shared.start_operation(|core| core.resume(actor.into())).wait(deadline)?;
        Ok(())
    }

    /// Moves every replica and controller seat off the node, and waits until it has none. After a
    /// timeout the moves continue, and another call waits again.
    pub fn drain(&self, node_id: NodeId) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("drain");
        check_drain(&*self.fetch_newest_table(deadline)?, node_id)?;
        self.administer(Administration::SetDraining { node_id, is_draining: true }, deadline)?;
        let _watch = self.shared.start_operation(|core| core.watch_table());
        self.shared.wait_until(
            deadline,
            |state| iter_duties(state.core.get_table()?, node_id).next().is_none().then_some(()),
            |core| {
                let duties = core.get_table().into_iter().flat_map(|t| iter_duties(t, node_id));
                format!("node {node_id} still has {}", join_limited(duties))
            },
        )
    }

    /// Lets a drained node take replicas again.
    pub fn undrain(&self, node_id: NodeId) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("undrain");
        if !self.fetch_newest_table(deadline)?.members.contains_key(&node_id) {
            return Err(ClientError::UnknownNode(node_id));
        }
        self.administer(Administration::SetDraining { node_id, is_draining: false }, deadline)
    }

    /// Waits until the table shows the change.
    pub(super) fn administer(
        &self,
        administration: Administration,
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        let operation = self.shared.start_operation(|core| core.administer(administration));
        operation
            .wait_with(deadline, |core| describe_controller(core, &self.shared.seed_addresses))?;
        Ok(())
    }
}

fn check_drain(table: &Table, node_id: NodeId) -> Result<(), ClientError> {
    if !table.members.contains_key(&node_id) {
        return Err(ClientError::UnknownNode(node_id));
    }
    let remaining = (table.members.iter())
        .filter(|(other, member)| **other != node_id && member.is_up && !member.is_draining);
    let remaining_count =
        remaining.map(|(_, member)| &member.machine).collect::<BTreeSet<_>>().len();
    // The controller group never shrinks, and has at most one member on each machine.
    let (required_count, purpose) = if table.controllers.contains(&node_id) {
        (table.controllers.len().max(2), "the controller needs")
    } else {
        (2, "each shard needs")
    };
    if remaining_count < required_count {
        return Err(ClientError::TooFewMachines {
            node_id,
            remaining_count,
            required_count,
            purpose,
        });
    }
    Ok(())
}

/// Iterates over what keeps the node from being removed.
fn iter_duties(table: &Table, node_id: NodeId) -> impl Iterator<Item = String> {
    let seat = table.controllers.contains(&node_id).then(|| "a controller seat".to_owned());
    let shards = (table.iter_assignments())
        .filter(move |(_, assignment)| assignment.iter_replicas().any(|other| other == node_id));
    seat.into_iter().chain(shards.map(|(shard, _)| format!("shard {shard}")))
}
