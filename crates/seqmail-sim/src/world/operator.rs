//! What an operator does about the machines that `status` names, and the check that it names only
//! what a fault explains.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seqmail_core::client::OperationId;
use seqmail_core::format::client::Administration;
use seqmail_core::id::NodeId;
use seqmail_core::time::Instant;

use super::{Fault, World};
use crate::checker::{Violation, ensure};
use crate::disk::DiskImage;

/// How long a destroyed machine is awaited before it is declared lost.
const REACTION_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Operator {
    is_enabled: bool,
    awaited_since: BTreeMap<NodeId, Instant>,
    declarations: BTreeMap<NodeId, OperationId>,
    addresses_awaited_since: BTreeMap<String, Instant>,
    /// The addresses that are declared without their nodes, until none is left to declare.
    declared_addresses: BTreeSet<String>,
    /// Declares those and the addresses of the outstanding `declarations`, as one command does.
    address_declaration: Option<OperationId>,
}

impl World {
    /// With an operator, each destroyed machine that the cluster waits for is declared lost, and
    /// each excluded node is restarted.
    pub fn set_operator(&mut self, is_enabled: bool) {
        self.operator.is_enabled = is_enabled;
    }

    /// Runs until the administrator's table shows the request.
    pub fn apply_administration(&mut self, request: Administration) -> Result<(), Violation> {
        let operation = (self.administrator)
            .start_operation(&mut self.environment, |core| core.administer(request));
        self.run_until("a request is applied", |world| {
            !world.administrator.is_outstanding(operation)
        })
    }

    /// Starts to declare the disk lost, rightly or not.
    pub fn declare_lost(&mut self, node_id: NodeId) {
        let previous = self.operator.declarations.get(&node_id);
        if previous.is_none_or(|operation| !self.administrator.is_outstanding(*operation)) {
            tracing::info!(us = self.get_time().0, "declares {node_id} lost");
            let seed_addresses = self.environment.seed_addresses.clone();
            let request = Administration::DeclareLost { node_id, seed_addresses };
            let has_conflict = self.has_conflict();
            let operation =
                self.administrator.start_operation(
                    &mut self.environment,
                    |core| match has_conflict {
                        true => core.repeat_administration(request),
                        false => core.administer(request),
                    },
                );
            self.operator.declarations.insert(node_id, operation);
            self.restart_address_declaration();
        }
    }

    /// Runs until the table lists every member on a destroyed machine as lost. Removes their
    /// addresses from the cluster file, as the manual says.
    pub(crate) fn declare_destroyed_machines(&mut self) -> Result<(), Violation> {
        for index in 0..self.nodes.len() {
            if self.destroyed_machines.contains(&self.get_machine(index)) {
                let members = self.get_table().members.keys().copied();
                let members =
                    Vec::from_iter(members.filter(|id| DiskImage::get_node_index(*id) == index));
                self.unlist_node(index);
                for node_id in members {
                    let seed_addresses = self.environment.seed_addresses.clone();
                    self.apply_administration(Administration::DeclareLost {
                        node_id,
                        seed_addresses,
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Declares the node's address lost, rightly or not, for as long as a controller member waits for it.
    pub fn declare_address_lost(&mut self, node_index: usize) {
        let address = self.nodes[node_index].address.clone();
        if self.operator.declared_addresses.insert(address.clone()) {
            tracing::info!(us = self.get_time().0, "declares {address} lost");
            self.restart_address_declaration();
        }
    }

    /// Returns the indexes of the nodes whose address a controller member waits for.
    pub fn list_awaited_addresses(&self) -> BTreeSet<usize> {
        let statuses = (0..self.nodes.len()).filter_map(|index| self.get_status(index));
        let addresses: BTreeSet<_> = statuses.flat_map(|status| status.awaited_addresses).collect();
        let nodes = self.nodes.iter().filter(|node| addresses.contains(&node.address));
        nodes.map(|node| node.index).collect()
    }

    /// Processes that start later no longer have the node in their cluster file.
    pub fn unlist_node(&mut self, node_index: usize) {
        let address = &self.nodes[node_index].address;
        self.environment.seed_addresses.retain(|other| other != address);
    }

    /// Undoes `unlist_node`.
    pub fn list_node(&mut self, node_index: usize) {
        self.environment.seed_addresses.push(self.nodes[node_index].address.clone());
    }

    /// Call before a declaration of every machine that has the newest table.
    pub fn allow_branches(&mut self) {
        self.environment.tables.may_branch = true;
    }

    /// Stops repeating the declarations that the table does not show yet.
    pub fn cancel_declarations(&mut self) {
        for operation in self.operator.declarations.values() {
            self.administrator.cancel_operation(*operation);
        }
        self.update_address_declarations();
    }

    /// Returns the nodes for which a shard or the controller says that it waits.
    pub fn list_awaited_nodes(&self) -> BTreeSet<NodeId> {
        let statuses = (0..self.nodes.len()).filter_map(|index| self.get_status(index));
        let mut awaited: BTreeSet<_> = statuses.flat_map(|status| status.awaited_voters).collect();
        awaited.extend(
            self.environment
                .tables
                .get_newest()
                .iter()
                .flat_map(|table| table.list_awaited_nodes()),
        );
        awaited
    }

    pub(super) fn run_operator(&mut self) -> Result<(), Violation> {
        self.check_disk_reports()?;
        self.update_address_declarations();
        if !self.operator.is_enabled || self.environment.tables.get_newest().is_none() {
            return Ok(());
        }
        let now = self.get_time();
        let is_destroyed = |node_id: &NodeId| {
            let machine = self.environment.get_machine(*node_id);
            self.destroyed_machines.contains(&machine)
        };
        let mut awaited: Vec<_> =
            self.list_awaited_nodes().into_iter().filter(is_destroyed).collect();
        // A member that is cut off keeps naming a voter whose loss the others have recorded.
        awaited
            .retain(|node_id| !self.get_table().is_lost(*node_id) || self.find_leader().is_none());
        self.operator.awaited_since.retain(|node_id, _| awaited.contains(node_id));
        for node_id in awaited {
            if now - *self.operator.awaited_since.entry(node_id).or_insert(now) >= REACTION_TIME {
                self.declare_lost(node_id);
            }
        }
        let table = self.get_table();
        let excluded = table.recovery.diverged_nodes.keys().filter(|id| table.is_excluded(**id));
        for node in excluded.filter_map(|node_id| self.find_node(*node_id)).collect::<Vec<_>>() {
            self.inject(Fault::Kill(node))?;
            self.lift(&Fault::Kill(node))?;
        }
        Ok(())
    }

    fn list_declared_nodes(&self) -> Vec<NodeId> {
        let declarations = self.operator.declarations.iter();
        let outstanding = declarations.filter(|(_, it)| self.administrator.is_outstanding(**it));
        outstanding.map(|(node_id, _)| *node_id).collect()
    }

    fn restart_address_declaration(&mut self) {
        let nodes = self.list_declared_nodes().into_iter().map(DiskImage::get_node_index);
        let mut addresses = self.operator.declared_addresses.clone();
        addresses.extend(nodes.map(|node| self.nodes[node].address.clone()));
        let request = Administration::DeclareAddressesLost { addresses };
        let operation = (self.administrator)
            .start_operation(&mut self.environment, |core| core.administer(request));
        if let Some(previous) = self.operator.address_declaration.replace(operation) {
            self.administrator.cancel_operation(previous);
        }
    }

    fn update_address_declarations(&mut self) {
        if self.destroyed_machines.is_empty() && self.operator.address_declaration.is_none() {
            return;
        }
        let (now, awaited) = (self.get_time(), self.list_awaited_addresses());
        let is_awaited =
            |address: &String| awaited.iter().any(|node| self.nodes[*node].address == *address);
        self.operator.addresses_awaited_since.retain(|address, _| is_awaited(address));
        // A member that is cut off also waits for running nodes, which no declaration settles.
        let declared = &self.operator.declared_addresses;
        let needs_declaration = |node: &usize| {
            declared.contains(&self.nodes[*node].address)
                || self.destroyed_machines.contains(&self.get_machine(*node))
        };
        let is_pending = !self.list_declared_nodes().is_empty()
            || (!declared.is_empty() && awaited.iter().any(needs_declaration));
        if let Some(operation) = self.operator.address_declaration.take_if(|_| !is_pending) {
            self.administrator.cancel_operation(operation);
            self.operator.declared_addresses.clear();
        }
        for node in awaited {
            let address = self.nodes[node].address.clone();
            if self.operator.is_enabled
                && self.destroyed_machines.contains(&self.get_machine(node))
                && now - *self.operator.addresses_awaited_since.entry(address).or_insert(now)
                    >= REACTION_TIME
            {
                self.declare_address_lost(node);
            }
        }
    }

    /// Only a disk that has lost synced writes may be reported, and one alone costs no commit.
    fn check_disk_reports(&self) -> Result<(), Violation> {
        for node in &self.nodes {
            let is_reported =
                self.get_status(node.index).is_some_and(|status| status.has_lost_writes);
            let is_valid = !is_reported || node.disk.was_changed;
            ensure!(
                is_valid,
                Recovery,
                "the intact disk of node {} is reported as old",
                node.index
            );
        }
        let table = self.environment.tables.get_newest();
        let changed_count = self.nodes.iter().filter(|node| node.disk.was_changed).count();
        let declarations = &self.operator.declarations;
        for (node_id, divergence) in table.iter().flat_map(|table| &table.recovery.diverged_nodes) {
            let is_valid = match divergence.has_lost_commit() {
                true => {
                    changed_count + usize::from(!declarations.is_empty())
                        >= table.map_or(2, |it| it.copy_count.into())
                }
                // A disk that was replaced counts as lost, and an old copy of it may return.
                false => {
                    declarations.contains_key(node_id)
                        || self.nodes[DiskImage::get_node_index(*node_id)].disk.was_changed
                }
            };
            ensure!(is_valid, Recovery, "no fault explains that {divergence}");
        }
        Ok(())
    }
}
