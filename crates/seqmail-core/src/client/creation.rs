//! Explicit creation of a cluster. A second table must never be built while a first may exist.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::links::Links;
use super::routing::Routing;
use super::{CreationError, OperationError, OperationId};
use crate::format::client::Request;
use crate::format::code::check_code;
use crate::format::handshake::NodeHello;
use crate::id::{ConnectionId, NodeId};
use crate::placement::{CopyCount, RunPhase, ShardMap, Table, build_genesis_table_with_copies};
use crate::status::NodeStatus;
use crate::time::Instant;
use crate::turn::{TypeFormats, VoterGroups};

/// Longer than the probe interval, so that a node which got the table from a peer has shown it.
const REPEAT_DELAY: Duration = Duration::from_millis(400);
/// The nodes that get the table in one round, as many as the controller has members. They pass it
/// on, so most nodes never need a turn.
const MAX_RECIPIENTS_PER_ROUND: usize = 5;
/// A step reads the state of every seed, so with many seeds the steps are spaced.
const SEEDS_PER_STEP_MILLISECOND: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Creation {
    pub operation_id: OperationId,
    /// Chosen once, and then sent to the nodes that have no table.
    genesis: Option<Table>,
    copy_count: CopyCount,
    restore: Option<Restore>,
    recipients: BTreeSet<ConnectionId>,
    step_time: Instant,
    repeat_time: Instant,
    poll_time: Instant,
    /// The durable Raft voters that each controller member last reported.
    voters: BTreeMap<NodeId, Vec<NodeId>>,
}

/// What the table of a cluster has that starts in the phase `Restoring`.
pub(super) struct Restore {
    pub checkpoint_id: u64,
    pub shard_map: ShardMap,
    pub voter_groups: VoterGroups,
    pub inherited_formats: TypeFormats,
}

/// A seed node that has completed its handshake.
struct Seed<'a> {
    address: &'a str,
    connection: ConnectionId,
    node: NodeHello,
}

impl Creation {
    pub fn new(operation_id: OperationId, copy_count: CopyCount, restore: Option<Restore>) -> Self {
        Self {
            operation_id,
            genesis: None,
            copy_count,
            restore,
            recipients: BTreeSet::new(),
            step_time: Instant::default(),
            repeat_time: Instant::default(),
            poll_time: Instant::default(),
            voters: BTreeMap::new(),
        }
    }

    /// Returns the result once there is one.
    pub fn advance(
        &mut self,
        links: &mut Links,
        routing: &Routing,
    ) -> Option<Result<(), OperationError>> {
        if links.now < self.step_time {
            return None;
        }
        let millis = routing.get_seed_addresses().len() / SEEDS_PER_STEP_MILLISECOND;
        self.step_time = links.now + Duration::from_millis(millis as u64);
        let mut seeds = Vec::new();
        for address in routing.get_seed_addresses() {
            if let Some(failure) = links.get_failure(address).filter(|f| f.is_mismatch()) {
                return Some(Err(OperationError::Node { address: address.clone(), failure }));
            }
            if let Some(connection) = links.connect_shared(address) {
                links.probe_if_quiet(connection);
                let node = links.get_node(connection).cloned();
                seeds.extend(node.map(|node| Seed { address, connection, node }));
            }
        }
        // A node may restart with another program before it gets the table.
        let voter_groups = match merge_voter_groups(&seeds, self.restore.as_ref(), links) {
            Ok(voter_groups) => voter_groups,
            Err(error) => return Some(Err(error.into())),
        };
        if self.genesis.is_none() {
            if let Err(error) = check_seed_code(&seeds, links) {
                return Some(Err(error.into()));
            }
            match choose_genesis(
                &seeds,
                self.copy_count,
                self.restore.as_ref(),
                voter_groups,
                links,
                routing,
            ) {
                Ok(genesis) => self.genesis = Some(genesis?),
                Err(error) => return Some(Err(error.into())),
            }
        }
        let genesis_id = self.genesis.as_ref()?.creation_id;
        // The cluster file belongs to a concurrent creation, or to an earlier one.
        if let Some(creation_id) = links.get_creation_id().filter(|id| *id != genesis_id) {
            let error = match seeds.iter().find(|seed| seed.node.table_version > 0) {
                Some(Seed { address, node: NodeHello { table_version, .. }, .. }) => {
                    let address = (*address).to_owned();
                    CreationError::AlreadyExists { address, table_version: *table_version }
                }
                None => CreationError::ClusterFileUsed { creation_id },
            };
            return Some(Err(error.into()));
        }
        let created_count = seeds.iter().filter(|seed| seed.node.table_version > 0).count();
        if created_count == routing.get_seed_addresses().len() {
            if self.is_controller_durable(&seeds) {
                if !planted_bug!(CreatorIsNotBound) {
                    links.set_recorded_creation(genesis_id);
                }
                return Some(Ok(()));
            }
            if links.now >= self.poll_time {
                self.poll_time = links.now + POLL_INTERVAL;
                self.request_statuses(&seeds, links);
            }
        }
        if links.now >= self.repeat_time {
            self.repeat_time = links.now + REPEAT_DELAY;
            self.send_genesis(&seeds, links);
        }
        None
    }

    pub fn handle_status(&mut self, status: &NodeStatus) {
        if !status.controller_voters.is_empty() {
            self.voters.insert(status.node_id, status.controller_voters.clone());
        }
    }

    /// Whether every voter has the group on disk. A node shows a table before that, and a voter
    /// without state cannot vote, so until then the loss of one machine could take the quorum.
    fn is_controller_durable(&self, seeds: &[Seed]) -> bool {
        // An added node that is not listed is never asked. It was promoted with the log on its disk.
        let must_report = |voter: &&NodeId| {
            self.genesis.iter().any(|genesis| genesis.members.contains_key(voter))
                || seeds.iter().any(|seed| seed.node.node_id == **voter)
        };
        let is_agreed = |voters: &Vec<NodeId>| {
            voters.iter().filter(must_report).all(|voter| self.voters.get(voter) == Some(voters))
        };
        self.voters.values().any(is_agreed)
    }

    /// The founders of the controller come first. A node that the table does not list has had its
    /// disk replaced meanwhile, and joins like any new node.
    fn send_genesis(&mut self, seeds: &[Seed], links: &mut Links) {
        let Some(genesis) = &self.genesis else { return };
        let mut recipients: Vec<_> = (seeds.iter())
            .filter(|seed| seed.node.table_version == 0)
            .filter(|seed| genesis.members.contains_key(&seed.node.node_id))
            .filter(|seed| !self.recipients.contains(&seed.connection))
            .collect();
        recipients.sort_by_key(|seed| !genesis.controllers.contains(&seed.node.node_id));
        for seed in recipients.into_iter().take(MAX_RECIPIENTS_PER_ROUND) {
            self.recipients.insert(seed.connection);
            links.send(seed.connection, &Request::Create(Box::new(genesis.clone())));
        }
    }

    fn request_statuses(&self, seeds: &[Seed], links: &mut Links) {
        let founders = self.genesis.iter().flat_map(|genesis| &genesis.controllers);
        let candidates: BTreeSet<_> = founders.chain(self.voters.values().flatten()).collect();
        for seed in seeds.iter().filter(|seed| candidates.contains(&seed.node.node_id)) {
            let request_id = links.allocate_request_id();
            links.send(seed.connection, &Request::GetStatus { request_id });
        }
    }
}

/// Nodes that reject each other could not start the controller.
fn check_seed_code(seeds: &[Seed], links: &Links) -> Result<(), CreationError> {
    let [first, others @ ..] = seeds else { return Ok(()) };
    others.iter().try_for_each(|seed| {
        let result = check_code(links.get_code(first.connection), links.get_code(seed.connection));
        let addresses = || Box::new([first, seed].map(|seed| seed.address.to_owned()));
        result.map_err(|error| CreationError::OtherCode { addresses: addresses(), error })
    })
}

/// Returns the voter groups of all types of the nodes and of the checkpoint, if they agree.
fn merge_voter_groups(
    seeds: &[Seed],
    restore: Option<&Restore>,
    links: &Links,
) -> Result<VoterGroups, CreationError> {
    let mut expected = restore.map(|restore| restore.voter_groups.clone()).unwrap_or_default();
    for seed in seeds {
        let Some(code) = links.get_code(seed.connection) else { continue };
        expected.check_agreement(&code.voter_groups).map_err(|mismatch| {
            let (address, mismatch) = (seed.address.to_owned(), mismatch.into());
            CreationError::OtherVoterGroups { address, mismatch }
        })?;
        expected.add_missing_types(&code.voter_groups);
    }
    Ok(expected)
}

/// Returns the table to send, or `None` while more answers are needed.
fn choose_genesis(
    seeds: &[Seed],
    copy_count: CopyCount,
    restore: Option<&Restore>,
    voter_groups: VoterGroups,
    links: &mut Links,
    routing: &Routing,
) -> Result<Option<Table>, CreationError> {
    let has_all_seeds = seeds.len() == routing.get_seed_addresses().len();
    let newest = seeds.iter().max_by_key(|seed| seed.node.table_version);
    let Some(newest) = newest.filter(|seed| seed.node.table_version > 0) else {
        let nodes: Vec<_> = seeds.iter().map(|seed| seed.node.clone()).collect();
        let mut genesis = has_all_seeds
            .then(|| build_genesis_table_with_copies(&nodes, copy_count))
            .transpose()?;
        if let Some(table) = &mut genesis {
            if let Some(restore) = restore {
                table.run.phase = RunPhase::Restoring { checkpoint_id: restore.checkpoint_id };
                table.shard_map.graphs.clone_from(&restore.shard_map.graphs);
                table.inherited_formats.clone_from(&restore.inherited_formats);
            }
            table.voter_groups = voter_groups;
            table.assign_creation_id();
        }
        return Ok(genesis);
    };
    let table_version = newest.node.table_version.max(routing.get_version());
    // Past version 1 the controller runs, and admits the remaining nodes by itself.
    if table_version == 1 {
        let Some(table) = routing.get_table() else {
            links.request_table(newest.connection, 0);
            return Ok(None);
        };
        if table.copy_count != copy_count {
            return Err(CreationError::OtherCopyCount {
                expected: copy_count,
                actual: table.copy_count,
            });
        }
        let is_interrupted = seeds.iter().any(|Seed { node, .. }| {
            node.table_version == 0 && table.members.contains_key(&node.node_id)
        });
        if is_interrupted || !has_all_seeds {
            return Ok(has_all_seeds.then(|| Table::clone(table)));
        }
    }
    Err(CreationError::AlreadyExists { address: newest.address.to_owned(), table_version })
}
