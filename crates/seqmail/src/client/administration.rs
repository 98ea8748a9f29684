//! Creating a cluster, resuming actors and draining nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use seqmail_core::format::client::Administration;
use seqmail_core::placement::DISCARD_REQUEST_LIFETIME;

use super::diagnosis::{describe_controller, describe_node_failures, join_limited};
use super::driver::{Deadline, Operation};
use super::status::{Answer, POLL_INTERVAL, append_pins, is_controller_settled};
use super::{Client, ClientError, ClusterStatus, NodeReport};
use crate::{ActorId, ClusterFile, CopyCount, Member, NodeFailure, NodeId, NodeStatus, Table};

impl ClusterStatus {
    /// Returns the members of the table, and of each conflicting generation.
    pub fn list_members(&self) -> BTreeMap<NodeId, &Member> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let members = statuses.flat_map(|status| &status.conflict_members);
        let members = members.chain(self.table.iter().flat_map(|table| &table.members));
        members.map(|(node_id, member)| (*node_id, member)).collect()
    }

    /// Returns the nodes that a shard or the controller waits for. Each must return, or be passed to
    /// [`Client::declare_lost`].
    pub fn list_awaited_nodes(&self) -> BTreeSet<NodeId> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let voters = statuses.flat_map(|status| status.awaited_voters.iter().copied());
        let awaited = self.table.iter().flat_map(Table::list_awaited_nodes).chain(voters.clone());
        let addresses = self.list_awaited_addresses();
        let is_surveying = !addresses.is_empty() || voters.clone().next().is_some();
        let surveyed = self.list_members().into_iter().filter(|(node_id, member)| {
            addresses.contains(&member.address)
                || (is_surveying && self.is_displaced(*node_id, member))
        });
        (awaited.chain(surveyed.map(|(node_id, _)| node_id)))
            .filter(|node_id| !self.has_answer_from(*node_id))
            .collect()
    }

    /// Whether another member answers at the address of `member`. A survey then does not wait
    /// for `member`, but its shards may wait as soon as there is a leader.
    fn is_displaced(&self, node_id: NodeId, member: &Member) -> bool {
        let mut nodes = self.nodes.iter().filter(|node| node.address == member.address);
        let status = nodes.find_map(|node| node.status.as_ref());
        let is_member = |status: &NodeStatus| {
            status.node_id != node_id
                && self.table.as_ref().is_some_and(|table| !table.is_lost(status.node_id))
        };
        member.is_up && !member.is_draining && status.is_some_and(is_member)
    }

    /// Returns the addresses of processes that run and have not answered, if any of them may be an
    /// awaited node. Declare no loss until this is empty. A listener counts at any address, because a
    /// node may have restarted at another.
    pub fn list_unresponsive_addresses(&self) -> BTreeSet<String> {
        let (awaited, members) = (self.list_awaited_nodes(), self.list_members());
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let peers = statuses.flat_map(|status| &status.reachable_peers);
        let reachable = peers.filter(|id| awaited.contains(id)).filter_map(|id| members.get(id));
        let listeners = self.nodes.iter().filter(|it| it.status.is_none() && it.has_sign_of_life);
        let addresses = listeners.map(|node| &node.address);
        addresses.chain(reachable.map(|member| &member.address)).cloned().collect()
    }

    pub fn has_answer_from(&self, node_id: NodeId) -> bool {
        self.nodes.iter().flat_map(|node| &node.status).any(|status| status.node_id == node_id)
    }

    /// Whether `address` stands for a member, which it does not if that one has restarted elsewhere.
    pub fn is_member_address(&self, address: &str) -> bool {
        let has_moved = |node_id, member: &Member| {
            let nodes = self.nodes.iter().filter(|node| node.address != address);
            (nodes.flat_map(|node| &node.status))
                .any(|status| status.node_id == node_id && status.incarnation != member.incarnation)
        };
        (self.list_members().into_iter())
            .any(|(node_id, member)| member.address == address && !has_moved(node_id, member))
    }

    /// Returns the silent addresses that may have a newer table, while the controller waits for a
    /// voter. Each must answer or be declared lost before it continues without that voter. One that
    /// belongs to no member is passed to [`Client::declare_addresses_lost`].
    pub fn list_awaited_addresses(&self) -> BTreeSet<String> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let mut addresses: BTreeSet<_> =
            statuses.flat_map(|status| status.awaited_addresses.iter().cloned()).collect();
        let is_waiting = !addresses.is_empty();
        let members = self.list_members().into_values();
        let member_addresses: BTreeSet<_> = members.map(|member| &member.address).collect();
        for node in &self.nodes {
            if node.status.is_some() {
                addresses.remove(&node.address);
            } else if is_waiting && !member_addresses.contains(&node.address) {
                // The nodes may have started with an older cluster file than this client.
                addresses.insert(node.address.clone());
            }
        }
        addresses
    }

    /// Returns the addresses that an earlier call has declared lost during the controller's current
    /// wait. A further declaration replaces that one, and so must repeat them.
    pub fn list_declared_addresses(&self) -> BTreeSet<String> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let mut addresses: BTreeSet<_> =
            statuses.flat_map(|status| status.declared_addresses.iter().cloned()).collect();
        for node in self.nodes.iter().filter(|node| node.status.is_some()) {
            addresses.remove(&node.address);
        }
        addresses
    }

    /// Returns each pair of generations that [conflict](Client::discard_generation), the lower first.
    pub fn list_conflicts(&self) -> BTreeSet<[u64; 2]> {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let pairs = statuses.flat_map(|status| {
            let own = status.get_generation();
            status
                .conflicting_generations
                .iter()
                .map(move |&other| [own.min(other), own.max(other)])
        });
        let discarded = self.table.as_ref().map(|table| &table.recovery.discarded_generations);
        let is_discarded = |generation| discarded.is_some_and(|it| it.contains(&generation));
        pairs.filter(|pair| !pair.iter().copied().any(is_discarded)).collect()
    }

    /// Returns the number of shards of which no answering node of `generation` has a complete copy.
    /// A generation can be kept in a conflict only if that is 0.
    pub fn count_missing_shards(&self, generation: u64) -> usize {
        let statuses = self.nodes.iter().chain(&self.duplicate_nodes).flat_map(|node| &node.status);
        let shard_count = self.table.as_ref().map_or(0, |table| table.assignments.len());
        seqmail_core::status::count_missing_shards(statuses, generation, shard_count)
    }

    /// Returns the addresses at which a node may still accept sends in `generation`: the silent ones,
    /// and those whose node has not stored its conflict.
    fn list_unstopped_addresses(&self, generation: u64) -> BTreeSet<String> {
        let table = self.table.as_ref();
        let members = self.list_members().into_iter().filter(|(node_id, member)| {
            let is_excluded = table.is_some_and(|table| table.is_excluded(*node_id));
            member.is_up && !is_excluded && !self.has_answer_from(*node_id)
        });
        let is_answering = |address: &&String| {
            self.nodes.iter().any(|it| it.address == **address && it.status.is_some())
        };
        let members = members.map(|(_, member)| &member.address).filter(|it| !is_answering(it));
        let nodes =
            self.nodes.iter().chain(&self.duplicate_nodes).filter(|node| match &node.status {
                Some(status) => {
                    status.table_version != 0
                        && status.get_generation() == generation
                        && !status.has_durable_conflict
                }
                None => node.is_listed,
            });
        nodes.map(|node| &node.address).chain(members).cloned().collect()
    }

    /// Whether the node holds no replica and no controller vote, so that it can be stopped.
    pub fn is_drained(&self, node_id: NodeId) -> bool {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        self.table.as_ref().is_some_and(|table| list_roles(table, statuses, node_id).is_empty())
    }

    /// Whether the node was drained and has stopped since, and nothing waits for it. Unlike
    /// [`ClusterStatus::is_drained`], that lasts while the controller's members change.
    pub fn is_retired(&self, node_id: NodeId) -> bool {
        let Some(table) = &self.table else { return false };
        let Some(member) = table.members.get(&node_id) else { return false };
        let is_refused = |node: &NodeReport| {
            node.address == member.address && node.failure == Some(NodeFailure::Refused)
        };
        let mut statuses = self.nodes.iter().flat_map(|node| &node.status);
        let mut replicas = table.assignments.iter().flat_map(|entry| entry.iter_replicas());
        member.is_draining
            && (!member.is_up || self.nodes.iter().any(is_refused))
            && !table.controllers.contains(&node_id)
            && !statuses.any(|it| it.node_id == node_id || it.controller_voters.contains(&node_id))
            && !replicas.any(|replica| replica == node_id)
            && !self.list_awaited_nodes().contains(&node_id)
    }

    /// Returns the addresses of the cluster file and of the other nodes that answer. A member that
    /// answers or is in `declared_ids` has the table's spelling, because the nodes compare addresses as text.
    fn list_known_addresses(&self, declared_ids: &[NodeId]) -> Vec<String> {
        let resolve_address = |address: &str| address.to_socket_addrs().into_iter().flatten();
        let members = self.list_members();
        let declared = declared_ids.iter().filter_map(|id| members.get(id).copied());
        let declared: BTreeMap<_, _> = declared
            .flat_map(|member| resolve_address(&member.address).map(move |socket| (socket, member)))
            .collect();
        let find_member = |status: &NodeStatus| members.get(&status.node_id).copied();
        let nodes = self.nodes.iter().filter(|node| node.is_listed || node.status.is_some());
        let addresses = nodes.map(|node| {
            let member =
                match &node.status {
                    Some(status) => find_member(status)
                        .filter(|member| member.incarnation == status.incarnation),
                    None => resolve_address(&node.address)
                        .find_map(|socket| declared.get(&socket).copied()),
                };
            member.map_or(&node.address, |member| &member.address).clone()
        });
        addresses.collect()
    }
}

impl Client {
    /// Creates the cluster once every node of the cluster file answers, or finishes a creation that
    /// was interrupted. Fails with `CreationError::AlreadyExists` if there is a cluster, and with
    /// `CreationError::ClusterFileUsed` if the file has served one that is gone.
    pub fn create_cluster(cluster: &ClusterFile, timeout: Duration) -> Result<(), ClientError> {
        Self::create_cluster_with_copies(cluster, CopyCount::default(), timeout)
    }

    /// Like [`Client::create_cluster`], with each commit on `copy_count` machines.
    pub fn create_cluster_with_copies(
        cluster: &ClusterFile,
        copy_count: CopyCount,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let client = Self::connect_anonymous(cluster)?;
        let creation = client.shared.start_operation(|core| core.create_cluster(copy_count));
        client.wait_for_creation(creation, Deadline::new("create_cluster", timeout))?;
        let creation_id = client.shared.lock().core.get_creation_id();
        Ok(cluster.get_creation_record().save_id(creation_id.expect("a creation has an id"))?)
    }

    /// Lets a suspended actor run again, starting with the message on which it failed.
    pub fn resume(&self, actor: impl Into<ActorId>) -> Result<(), ClientError> {
        self.check_fence()?;
        let deadline = self.shared.start_deadline("resume");
        self.shared.start_operation(|core| core.resume(actor.into())).wait(deadline)?;
        Ok(())
    }

    /// Moves every replica and the controller role off the node, and waits until it has none. After a
    /// timeout the moves continue, and another call waits again.
    pub fn drain(&self, node_id: NodeId) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("drain");
        let table = self.fetch_newest_table(deadline)?;
        let min_machine_count = check_drain(&table, &table, node_id)?;
        let later_table = self.set_draining(&table, node_id, true, min_machine_count, deadline)?;
        if !is_draining(&later_table, node_id) {
            check_drain(&table, &later_table, node_id)?;
        }
        let (member, mut is_cancelled) = (&table.members[&node_id], false);
        self.poll_nodes(deadline, |table, answers| {
            let statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
            let Some(table) = table else { return Some("no node has a table".to_owned()) };
            is_cancelled = is_drain_cancelled(table, node_id, &member.address);
            let roles = list_roles(table, statuses.clone(), node_id);
            (!roles.is_empty() && !is_cancelled).then(|| {
                let roles = join_limited(roles.into_iter());
                append_pins(format!("node {node_id} still has {roles}"), statuses)
            })
        })?;
        if is_cancelled { Err(ClientError::DrainConflict(node_id)) } else { Ok(()) }
    }

    /// Says that the node's disk is gone for good, so that no shard and no election waits for it.
    /// Returns once the table has recorded that, which it does only while the node is down. An election
    /// also waits for each of [`ClusterStatus::list_awaited_addresses`]. If one is silent, the call returns
    /// once a controller member that has kept running holds the declaration, which a restart forgets.
    ///
    /// If that is wrong and another disk is old, the run can continue without some commits. When the
    /// node returns with them, the run stops until [`Client::discard_generation`].
    pub fn declare_lost(&self, node_ids: &[NodeId]) -> Result<(), ClientError> {
        self.declare_lost_with_addresses(node_ids, &[])
    }

    /// Combines [`Client::declare_lost`] and [`Client::declare_addresses_lost`], and repeats both
    /// declarations until the table has recorded `node_ids`.
    pub fn declare_lost_with_addresses(
        &self,
        node_ids: &[NodeId],
        addresses: &[String],
    ) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("declare_lost");
        self.fetch_newest_table(deadline)?;
        let status = self.get_status()?;
        let members = status.list_members();
        if let Some(node_id) = node_ids.iter().find(|id| !members.contains_key(id)) {
            return Err(ClientError::UnknownNode(*node_id));
        }
        // A restarted controller member does not rely on a loss that its own disk records.
        // Another member that has taken such an address must still answer its survey.
        let vacated = node_ids.iter().filter(|id| !status.is_displaced(**id, members[id]));
        let member_addresses = vacated.map(|node_id| &members[node_id].address);
        let earlier = mem::take(&mut self.shared.lock().declared_addresses);
        let addresses: Vec<_> = member_addresses.chain(addresses).cloned().chain(earlier).collect();
        self.declare_losses(&status, node_ids, &addresses, deadline)
    }

    /// Says that no intact disk is at these of [`ClusterStatus::list_awaited_addresses`]. Returns once
    /// no controller member waits for them. Call it before [`Client::declare_lost`], which may need it.
    pub fn declare_addresses_lost(&self, addresses: &[String]) -> Result<(), ClientError> {
        let mut all_addresses = mem::take(&mut self.shared.lock().declared_addresses);
        all_addresses.extend_from_slice(addresses);
        let deadline = self.shared.start_deadline("declare_addresses_lost");
        self.declare_losses(&self.get_status()?, &[], &all_addresses, deadline)?;
        self.shared.lock().declared_addresses = all_addresses;
        Ok(())
    }

    /// Ends a conflict of [`ClusterStatus::list_conflicts`]: gives up the commits that only `generation`
    /// has, and lets the other history continue. That one needs a controller quorum of its own nodes,
    /// and a [copy of every shard](ClusterStatus::count_missing_shards) on them.
    ///
    /// A node of `generation` that has missed the conflict could accept more sends. So every known
    /// address must answer, or be in `lost_addresses`, which says that its disk will never start again.
    pub fn discard_generation(
        &self,
        generation: u64,
        lost_addresses: &[String],
    ) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("discard_generation");
        let table = self.fetch_newest_table(deadline)?;
        if table.recovery.discarded_generations.contains(&generation) {
            return self.wait_until_excluded(generation, deadline);
        }
        let status = self.get_status()?;
        let pairs = status.list_conflicts().into_iter().filter(|pair| pair.contains(&generation));
        let others = pairs.flatten().filter(|other| *other != generation);
        match others.map(|other| (status.count_missing_shards(other), other)).min() {
            None => return Err(ClientError::NoConflict(generation)),
            Some((0, _)) => {}
            Some((shard_count, generation)) => {
                return Err(ClientError::IncompleteGeneration { generation, shard_count });
            }
        }
        self.wait_until_stopped(generation, lost_addresses, deadline)?;
        self.check_fence()?;
        let request = Administration::DiscardGeneration { generation, clock: None };
        let operation = self.shared.start_operation(|core| core.administer(request));
        let wait_for_discard = |deadline| {
            self.poll_nodes(deadline, |table, _| {
                let discarded = table.map(|table| &table.recovery.discarded_generations);
                (!discarded.is_some_and(|it| it.contains(&generation))).then(|| {
                    "the other generation has no controller quorum: start its machines, or declare \
                     them lost, and repeat the command"
                        .to_owned()
                })
            })
        };
        wait_for_discard(deadline).or_else(|error| {
            // The last request can take effect until it has expired.
            drop(operation);
            let expiry = Deadline::new("discard_generation", 2 * DISCARD_REQUEST_LIFETIME);
            wait_for_discard(expiry).map_err(|_| error)
        })?;
        self.wait_until_excluded(generation, self.shared.start_deadline("discard_generation"))
    }

    /// A node sets its journal aside only if it starts with a table that excludes it.
    fn wait_until_excluded(&self, generation: u64, deadline: Deadline) -> Result<(), ClientError> {
        self.poll_nodes(deadline, |table, answers| {
            let lacks_table = |status: &NodeStatus| {
                // The table excludes a node only once that has reported its commits.
                (status.table_version > 0 && status.get_generation() == generation)
                    || (!status.is_table_durable
                        && table.is_some_and(|it| it.is_excluded(status.node_id)))
            };
            let answer = answers.iter().find(|it| it.status.as_ref().is_ok_and(lacks_table))?;
            let address = &answer.address;
            Some(format!("the generation is discarded, but node {address} has not stored that"))
        })
    }

    /// Waits for the conflict to reach the running nodes of `generation`, but not for a silent address.
    fn wait_until_stopped(
        &self,
        generation: u64,
        lost_addresses: &[String],
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        loop {
            let status = self.get_status()?;
            let is_answering = |address: &String| {
                status.nodes.iter().any(|node| node.address == *address && node.status.is_some())
            };
            let mut addresses = status.list_unstopped_addresses(generation);
            addresses.retain(|address| {
                is_answering(address)
                    || !lost_addresses.iter().any(|it| it.eq_ignore_ascii_case(address))
            });
            if addresses.is_empty() {
                return Ok(());
            }
            if !addresses.iter().any(is_answering) || deadline.get_remaining().is_zero() {
                return Err(ClientError::UnstoppedGeneration { generation, addresses });
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Lets a drained node take replicas again.
    pub fn undrain(&self, node_id: NodeId) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("undrain");
        let table = self.fetch_newest_table(deadline)?;
        let later_table = self.set_draining(&table, node_id, false, 0, deadline)?;
        if is_draining(&later_table, node_id) {
            return Err(ClientError::DrainConflict(node_id));
        }
        Ok(())
    }

    /// Returns a table in which this request, or another that follows `table`, is decided. It is
    /// sent even if it changes nothing, because it voids the earlier requests that are still in flight.
    fn set_draining(
        &self,
        table: &Table,
        node_id: NodeId,
        is_draining: bool,
        min_machine_count: usize,
        deadline: Deadline,
    ) -> Result<Arc<Table>, ClientError> {
        let member = table.members.get(&node_id).ok_or(ClientError::UnknownNode(node_id))?;
        let sequence = member.drain_sequence.saturating_add(1);
        self.administer(
            Administration::SetDraining { node_id, is_draining, min_machine_count, sequence },
            deadline,
        )?;
        self.wait_for_table(deadline, 1)
    }

    pub(super) fn wait_for_creation(
        &self,
        creation: Operation,
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        creation.wait_with(deadline, |core| {
            match describe_node_failures(core, &self.shared.seed_addresses) {
                failures if failures.is_empty() => {
                    "a node has not taken the table, or the controller has not started".to_owned()
                }
                failures => format!("these nodes did not answer: {failures}"),
            }
        })?;
        Ok(())
    }

    fn declare_losses(
        &self,
        status: &ClusterStatus,
        node_ids: &[NodeId],
        addresses: &[String],
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        let seed_addresses = status.list_known_addresses(node_ids);
        let has_conflict = !status.list_conflicts().is_empty();
        // An election may need any one of them, so none waits for another.
        let start = |request| {
            self.shared.start_operation(|core| match has_conflict {
                true => core.repeat_administration(request),
                false => core.administer(request),
            })
        };
        let _address_operation = start(Administration::DeclareAddressesLost {
            addresses: addresses.iter().cloned().collect(),
        });
        let _node_operations: Vec<_> = node_ids
            .iter()
            .map(|&node_id| {
                start(Administration::DeclareLost {
                    node_id,
                    seed_addresses: seed_addresses.clone(),
                })
            })
            .collect();
        self.poll_nodes(deadline, |table, answers| {
            let is_recorded = |node_id: &NodeId| table.is_some_and(|table| table.is_lost(*node_id));
            let statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
            // A generation in a conflict elects without a lost voter only for a discard.
            let mut awaited = statuses.clone().flat_map(|status| &status.awaited_voters);
            let generation = table.map(Table::get_generation);
            let has_leader = (statuses.clone())
                .any(|it| it.is_controller_leader && Some(it.get_generation()) == generation);
            let is_done = match has_conflict {
                true => {
                    !awaited.any(|voter| node_ids.contains(voter))
                        && (node_ids.iter().all(is_recorded) || !has_leader)
                }
                false => {
                    node_ids.iter().all(is_recorded)
                        || is_declaration_pending(node_ids, addresses, answers)
                }
            };
            if !is_done {
                return Some(describe_controller(
                    &self.shared.lock().core,
                    &self.shared.seed_addresses,
                ));
            }
            // In a conflict only the member's survey holds the declaration. The first answer of the
            // other generation can restart that survey, so the call repeats until it has arrived.
            let is_answering = |address: &String| {
                answers.iter().any(|answer| answer.address == *address && answer.status.is_ok())
            };
            let mut awaited = statuses.flat_map(|status| &status.awaited_addresses);
            let address =
                awaited.find(|it| addresses.contains(it) || (has_conflict && is_answering(it)))?;
            Some(format!("a controller member still waits for {address}"))
        })
    }

    /// Waits until the table shows the change.
    pub(super) fn administer(
        &self,
        administration: Administration,
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        self.check_fence()?;
        let operation = self.shared.start_operation(|core| core.administer(administration));
        operation
            .wait_with(deadline, |core| describe_controller(core, &self.shared.seed_addresses))?;
        Ok(())
    }
}

/// Whether a controller member that has kept running has the declaration of `node_ids` and
/// `addresses`, and will record it once another address answers, such as that of a replacement.
fn is_declaration_pending(node_ids: &[NodeId], addresses: &[String], answers: &[Answer]) -> bool {
    let mut statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
    let mut silent_addresses: BTreeSet<_> = answers
        .iter()
        .filter(|answer| answer.status.is_err())
        .map(|answer| &answer.address)
        .collect();
    silent_addresses.retain(|address| !addresses.contains(address));
    !statuses.clone().any(|status| status.is_controller_leader)
        && statuses.any(|status| {
            status.is_joined
                && !status.awaited_voters.iter().any(|voter| node_ids.contains(voter))
                && status.awaited_addresses.iter().any(|address| silent_addresses.contains(address))
        })
}

fn is_draining(table: &Table, node_id: NodeId) -> bool {
    table.members.get(&node_id).is_some_and(|member| member.is_draining)
}

/// Returns the number of machines that must remain according to `table`, if `later_table` has them.
fn check_drain(table: &Table, later_table: &Table, node_id: NodeId) -> Result<usize, ClientError> {
    if !table.members.contains_key(&node_id) {
        return Err(ClientError::UnknownNode(node_id));
    }
    let remaining_count = later_table.count_machines_without(node_id);
    // A drain must not take away the controller's tolerance of lost machines.
    let (required_count, purpose) = if table.copy_count == CopyCount::Three {
        (table.copy_count.get_min_machine_count(), "a cluster with 3 copies needs")
    } else if table.controllers.contains(&node_id) {
        (table.controllers.len().clamp(2, 3), "the controller needs")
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
    Ok(required_count)
}

/// A new disk at `address` is another node, which is not draining and takes over the node's shards.
fn is_drain_cancelled(table: &Table, node_id: NodeId, address: &str) -> bool {
    table.members.iter().any(|(id, member)| {
        !member.is_draining && (*id == node_id || (member.is_up && member.address == address))
    })
}

/// Lists what keeps the node from being removed.
fn list_roles<'a>(
    table: &Table,
    statuses: impl Iterator<Item = &'a NodeStatus> + Clone,
    node_id: NodeId,
) -> Vec<String> {
    let mut roles = Vec::new();
    if table.controllers.contains(&node_id) {
        roles.push("the controller role".to_owned());
    } else if !is_controller_settled(table, statuses.clone())
        || (statuses.filter(|status| table.controllers.contains(&status.node_id)))
            .any(|status| status.controller_voters.contains(&node_id))
    {
        // The table names the members before Raft has moved the votes.
        roles.push("to wait until the controller's members agree on its voters".to_owned());
    }
    let shards = (table.iter_assignments())
        .filter(|(_, assignment)| assignment.iter_replicas().any(|other| other == node_id));
    roles.extend(shards.map(|(shard, _)| format!("shard {shard}")));
    roles
}

#[cfg(test)]
mod tests {
    use seqmail_core::format::handshake::NodeHello;
    use seqmail_core::id::Incarnation;
    use seqmail_core::placement::build_genesis_table;

    use super::*;

    #[test]
    fn new_disk_at_the_address_cancels_a_drain() {
        let hellos = [1, 2, 3].map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: format!("machine{id}"),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&hellos).unwrap();
        let member = table.members[&NodeId(1)].clone();
        table.members.get_mut(&NodeId(1)).unwrap().is_draining = true;
        assert!(!is_drain_cancelled(&table, NodeId(1), "host1:1"));
        table.members.remove(&NodeId(1));
        table.members.insert(NodeId(4), member);
        assert!(is_drain_cancelled(&table, NodeId(1), "host1:1"));
    }
}
