//! Questions to every node. They need no quorum and no table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::client::{NodeFailure, Reply};
use seqmail_core::format::client::ReadKind;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::metrics::{Slowness, resolve_conditional_delays};
use seqmail_core::placement::get_generation;
pub(super) use seqmail_core::status::is_controller_settled;
use seqmail_core::status::{
    MissingRedundancy, ShardStatus, describe_pins, find_missing_redundancy,
};

use super::diagnosis::{
    describe_controller, describe_missing_table, describe_shards, join_limited,
};
use super::driver::{Deadline, Operation, State};
use super::{Client, ClientError};
use crate::events::EventHistory;
use crate::query::Query;
use crate::{
    ActorFault, ActorId, ActorInspection, BlockedFile, CodecError, Member, NodeId, NodeStatus,
    Table, Usage,
};

/// How long `get_status` waits for a silent node.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a node that the table lists as down, and for a query, whose answer may be lost.
const DOWN_NODE_TIMEOUT: Duration = Duration::from_millis(500);
pub(super) const QUERIED_NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// Added to each of these durations for each node of the cluster file, because all requests and
/// answers pass through one machine.
const TIME_PER_NODE: Duration = Duration::from_millis(1);
const MAX_OUTAGE_RECIPIENT_COUNT: usize = 5;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub struct ClusterStatus {
    /// The newest table that a node has shown. `None` if none that answered has one.
    pub table: Option<Table>,
    /// The addresses of the cluster file in its order, then those of other members.
    pub nodes: Vec<NodeReport>,
    /// The processes that answer beside the one that `table` lists for their node id.
    pub duplicate_nodes: Vec<NodeReport>,
}

#[derive(Clone, Debug)]
pub struct NodeReport {
    pub address: String,
    /// Whether this client's cluster file has `address`.
    pub is_listed: bool,
    pub status: Option<NodeStatus>,
    pub usage: Option<Usage>,
    pub blocked_file: Option<BlockedFile>,
    /// From [`Client::report_storage_outage`]. Only [`Client::get_status_with_history`] reads it.
    pub storage_outage: Option<String>,
    /// Why `status` is `None`.
    pub failure: Option<NodeFailure>,
    /// A process at `address` has accepted a connection or answered in the last seconds. A node does
    /// the former also while it is overloaded, stopped, or reading its journal.
    pub has_sign_of_life: bool,
}

impl ClusterStatus {
    /// Whether the table of the node with `status` is of another generation than the newest one.
    pub fn has_other_generation(&self, status: &NodeStatus) -> bool {
        let generation = get_generation(status.table_version);
        self.table.as_ref().is_some_and(|table| table.get_generation() != generation)
    }

    /// Returns the members that are up and slower than the others. For a node that has not answered,
    /// perhaps because of its slow link, the controller's last report counts. A relieved member that
    /// no longer seems slow is listed without a delay or a duration.
    pub fn list_slow_nodes(&self) -> BTreeMap<NodeId, Slowness> {
        let statuses = self.nodes.iter().filter_map(|node| node.status.as_ref());
        let reports = statuses.clone().flat_map(|status| &status.metrics.slow_nodes);
        let reports = reports.map(|(node_id, slowness)| (*node_id, Some(*slowness)));
        let answers = statuses.map(|status| (status.node_id, status.metrics.speed.slowness));
        let mut latest = BTreeMap::new();
        latest.extend(reports.chain(answers));
        let members = self.table.iter().flat_map(|table| &table.members);
        let find_slowness = |(node_id, member): (&NodeId, &Member)| {
            let earlier = member.relief.map(|relief| Slowness {
                resource: relief.resource,
                factor_percent: relief.slowdown_percent,
                added_delay: Duration::ZERO,
                duration: Duration::ZERO,
            });
            Some((*node_id, latest.get(node_id).copied().flatten().or(earlier)?))
        };
        members.filter(|(_, member)| member.is_up).filter_map(find_slowness).collect()
    }

    /// Describes each running turn that keeps its shard from moving.
    pub fn describe_pins(&self) -> Vec<String> {
        describe_pins(self.nodes.iter().filter_map(|node| node.status.as_ref()))
    }

    /// Whether the controller's Raft group has caught up with the table's members. Until it has, the
    /// loss of one more disk can cost the quorum for good.
    pub fn is_controller_settled(&self) -> bool {
        let statuses = self.nodes.iter().filter_map(|node| node.status.as_ref());
        self.table.as_ref().is_some_and(|table| is_controller_settled(table, statuses))
    }
}

impl Client {
    /// Asks all nodes in parallel, and waits about a second for silent ones. An unreachable node is
    /// not an error; a mismatch of key or handshake is one if no node accepts this client.
    pub fn get_status(&self) -> Result<ClusterStatus, ClientError> {
        self.fetch_reports(|_| Query::Usage, |_, body| Some((decode_value(body).ok()?, None)))
    }

    /// Like [`Client::get_status`], and adds the events of the nodes that answer to `history`. Only
    /// those that it lacks are transferred.
    pub fn get_status_with_history(
        &self,
        history: &mut EventHistory,
    ) -> Result<ClusterStatus, ClientError> {
        let mut updates = Vec::new();
        let status = self.fetch_reports(
            |address| Query::UsageAndEvents(history.get_cursor(address)),
            |address, body| {
                let (usage, update, storage_outage) = decode_value(body).ok()?;
                updates.push((address.to_owned(), update));
                Some((usage, storage_outage))
            },
        )?;
        history.apply_updates(updates);
        Ok(status)
    }

    /// Makes a few nodes show `message` to monitors for the next 5 s. It is for a supervisor that
    /// waits for its own storage, and so cannot write the cause there. A node may miss it.
    pub fn report_storage_outage(&self, message: &str) {
        let (addresses, query) =
            (&self.shared.seed_addresses, Query::StorageOutage(message.into()));
        let body = Bytes::from(encode_value(&query));
        let calls: Vec<_> = (addresses.iter())
            .step_by(addresses.len().div_ceil(MAX_OUTAGE_RECIPIENT_COUNT))
            .map(|address| self.start_call(address, false, Some(body.clone()), NODE_TIMEOUT))
            .collect();
        calls.into_iter().for_each(|call| drop(call.wait()));
    }

    /// Returns the answer of each of `addresses`, if it has arrived within the client's timeout.
    pub(crate) fn query_addresses(
        &self,
        addresses: &[String],
        query: &Query,
    ) -> Vec<Option<Bytes>> {
        let (body, timeout) = (Bytes::from(encode_value(query)), self.shared.lock().timeout);
        let start_call =
            |address: &String| self.start_call(address, false, Some(body.clone()), timeout);
        let calls: Vec<_> = addresses.iter().map(start_call).collect();
        calls.into_iter().map(|call| call.wait().ok()?.body).collect()
    }

    /// Like `query_addresses`, with a query and a timeout for each address. An entry of `None` gets no answer.
    pub(super) fn send_queries<'a>(
        &self,
        queries: impl Iterator<Item = Option<(&'a str, Query, Duration)>>,
    ) -> Vec<Option<Bytes>> {
        let start_call = |(address, query, timeout)| {
            self.start_call(address, false, Some(encode_value(&query).into()), timeout)
        };
        let calls: Vec<_> = queries.map(|query| query.map(start_call)).collect();
        calls.into_iter().map(|call| call?.wait().ok()?.body).collect()
    }

    /// Passes `body` to the `App::on_query` function of every node, and returns the answers of the
    /// reachable ones. A node that is silent for a few seconds is left out.
    pub fn query_nodes(&self, body: &[u8]) -> Result<Vec<(NodeId, Vec<u8>)>, ClientError> {
        let timeout = self.shared.lock().timeout;
        let (_, answers) = self.ask_nodes(|_| Some(Query::Application(body.to_vec())), timeout)?;
        let answers = answers.into_iter();
        Ok(answers
            .filter_map(|answer| Some((answer.get_node_id()?, answer.body?.into())))
            .collect())
    }

    /// Describes `actor` as its primary sees it, or returns `None` if it has never had a message.
    /// Like a read, it waits until the actor's shard commits.
    pub fn inspect(
        &self,
        actor: impl Into<ActorId>,
    ) -> Result<Option<ActorInspection>, ClientError> {
        let actor = actor.into();
        let value = self.read_values(vec![actor], ReadKind::Inspection)?.pop().flatten();
        (value.map(|bytes| decode_value(&bytes)).transpose()).map_err(|error| ClientError::Decode {
            actor,
            error: CodecError::new(error.to_string()),
        })
    }

    /// Waits until every shard has all of its replicas and each of their nodes answers, so that a
    /// failure that the controller has not noticed yet does not pass, and until the controller's
    /// membership is settled and no planned move separates more racks. The cluster then tolerates each fault
    /// of [`Table::compute_failure_tolerance`]. With three copies, it also waits until five machines are up.
    pub fn wait_until_redundant(&self) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("wait_until_redundant");
        self.poll_nodes(deadline, |table, answers| self.find_missing_redundancy(table, answers))
    }

    /// Returns the suspended actors with their errors. Waits until every shard's primary answers.
    pub fn list_suspended_actors(&self) -> Result<Vec<(ActorId, String)>, ClientError> {
        let deadline = self.shared.start_deadline("listing the suspended actors");
        let faults = self.fetch_shard_statuses(deadline)?.into_iter().flat_map(|it| it.faults);
        let select_suspended = |fault| match fault {
            ActorFault::Suspended { actor, error } => Some((actor, error)),
            ActorFault::SequenceGap { .. } | ActorFault::UnknownStep { .. } => None,
        };
        Ok(faults.filter_map(select_suspended).collect())
    }

    /// Waits until every shard's primary answers.
    pub(super) fn fetch_shard_statuses(
        &self,
        deadline: Deadline,
    ) -> Result<Vec<ShardStatus>, ClientError> {
        let mut statuses = Vec::new();
        self.poll_nodes(deadline, |table, answers| {
            let (state, seed_addresses) = (self.shared.lock(), &self.shared.seed_addresses);
            let Some(table) = table else {
                return Some(describe_missing_table(&state.core, seed_addresses));
            };
            let mut missing: BTreeSet<_> =
                table.iter_assignments().map(|(shard, entry)| (shard, entry.primary)).collect();
            statuses.clear();
            for status in answers.iter().filter_map(|answer| answer.status.as_ref().ok()) {
                let shards = (status.shards.iter())
                    .filter(|shard| missing.remove(&(shard.shard, Some(status.node_id))));
                statuses.extend(shards.cloned());
            }
            let missing: Vec<_> = missing.into_iter().map(|(shard, _)| shard).collect();
            (!missing.is_empty()).then(|| describe_shards(&state.core, &missing, seed_addresses))
        })?;
        Ok(statuses)
    }

    /// Waits until a node that is up answers, and each such node has a table of at least `version`.
    pub(super) fn wait_until_spread(
        &self,
        version: u64,
        deadline: Deadline,
    ) -> Result<(), ClientError> {
        self.poll_nodes(deadline, |table, answers| {
            let is_up = |answer: &&Answer| {
                table.zip(answer.get_node_id()).is_some_and(|(table, node_id)| table.is_up(node_id))
            };
            let mut answers = answers.iter().filter(is_up).peekable();
            if answers.peek().is_none() {
                return Some("no node that is up has answered".to_owned());
            }
            let stale = answers.find(|answer| {
                answer.status.as_ref().is_ok_and(|status| status.table_version < version)
            })?;
            Some(format!("node {} does not have table version {version}", stale.address))
        })
    }

    /// Returns the newest table of the reachable nodes, waiting until one of them has any.
    pub(super) fn fetch_newest_table(&self, deadline: Deadline) -> Result<Arc<Table>, ClientError> {
        self.poll_nodes(deadline, |_, answers| {
            let mut statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
            (!statuses.any(|status| status.table_version > 0)).then(|| {
                describe_missing_table(&self.shared.lock().core, &self.shared.seed_addresses)
            })
        })?;
        self.wait_for_table(deadline, 1)
    }

    /// Returns the newest table. A command reports success without a request if that `has_change`, so
    /// the controller's leader and a majority of its members must then have confirmed it as their newest.
    pub(super) fn fetch_table_for_change(
        &self,
        deadline: Deadline,
        has_change: impl Fn(&Table) -> bool,
    ) -> Result<Arc<Table>, ClientError> {
        self.poll_nodes(deadline, |table, answers| {
            (!table.is_some_and(|table| !has_change(table) || is_table_current(table, answers)))
                .then(|| describe_controller(&self.shared.lock().core, &self.shared.seed_addresses))
        })?;
        self.wait_for_table(deadline, 1)
    }

    pub(super) fn wait_for_table(
        &self,
        deadline: Deadline,
        min_version: u64,
    ) -> Result<Arc<Table>, ClientError> {
        let get_table = |state: &mut State| {
            state.core.get_table().filter(|table| table.version >= min_version).cloned()
        };
        if let Some(table) = get_table(&mut self.shared.lock()) {
            return Ok(table);
        }
        let _watch = self.shared.start_operation(|core| core.watch_table());
        self.shared.wait_until(deadline, get_table, |core| {
            describe_missing_table(core, &self.shared.seed_addresses)
        })
    }

    /// Asks the nodes for their status until `find_unmet_condition` returns none.
    pub(super) fn poll_nodes(
        &self,
        deadline: Deadline,
        mut find_unmet_condition: impl FnMut(Option<&Table>, &[Answer]) -> Option<String>,
    ) -> Result<(), ClientError> {
        let min_timeout = self.scale_by_nodes(NODE_TIMEOUT);
        let mut timeout = min_timeout;
        loop {
            let (table, answers) = self.ask_nodes(|_| None, timeout)?;
            let Some(cause) = find_unmet_condition(table.as_deref(), &answers) else {
                return Ok(());
            };
            if deadline.get_remaining().is_zero() {
                return Err(deadline.build_error(cause));
            }
            self.sleep(self.scale_by_nodes(POLL_INTERVAL).min(deadline.get_remaining()))?;
            // Every answer may take longer than the timeout. A dead machine must not slow the polls.
            if answers.iter().all(|answer| answer.status.is_err()) {
                timeout = (timeout + min_timeout).min(min_timeout * 4);
            }
            timeout = timeout.min(deadline.get_remaining()).max(min_timeout);
        }
    }

    /// Both functions take a node's address.
    fn fetch_reports(
        &self,
        build_query: impl Fn(&str) -> Query,
        mut decode_body: impl FnMut(
            &str,
            &Bytes,
        ) -> Option<((Usage, Option<BlockedFile>), Option<String>)>,
    ) -> Result<ClusterStatus, ClientError> {
        let timeout = self.scale_by_nodes(NODE_TIMEOUT).min(self.shared.lock().timeout);
        let ask_processes = |timeout| self.ask_processes(|it| Some(build_query(it)), timeout);
        let (mut table, [mut answers, mut duplicates]) = ask_processes(timeout)?;
        // No round trip is known before the first handshake ends, so a distant cluster seems silent.
        let is_silent = |answer: &Answer| matches!(answer.status, Err(NodeFailure::Silent));
        if table.is_none() && answers.iter().all(is_silent) {
            let timeout = QUERIED_NODE_TIMEOUT.min(self.shared.lock().timeout);
            (table, [answers, duplicates]) = ask_processes(timeout)?;
        }
        let listed_addresses: BTreeSet<_> = self.shared.seed_addresses.iter().collect();
        let mut build_report = |answer: Answer| {
            let body = answer.body.and_then(|body| decode_body(&answer.address, &body));
            let (usage, storage_outage) = body.unzip();
            let (usage, blocked_file) = usage.unzip();
            NodeReport {
                usage,
                blocked_file: blocked_file.flatten(),
                storage_outage: storage_outage.flatten(),
                is_listed: listed_addresses.contains(&answer.address),
                has_sign_of_life: self.shared.lock().core.has_sign_of_life(&answer.address),
                address: answer.address,
                failure: answer.status.as_ref().err().cloned(),
                status: answer.status.ok(),
            }
        };
        let mut nodes: Vec<_> = answers.into_iter().map(&mut build_report).collect();
        let statuses = nodes.iter_mut().filter_map(|node| node.status.as_mut());
        // An evicted node still reports the actors that others have taken over.
        let members =
            statuses.filter(|it| table.as_ref().is_some_and(|table| table.is_up(it.node_id)));
        resolve_conditional_delays(&mut Vec::from_iter(members.map(|status| &mut *status.metrics)));
        Ok(ClusterStatus {
            table: table.as_deref().cloned(),
            nodes,
            duplicate_nodes: duplicates.into_iter().map(build_report).collect(),
        })
    }

    /// Asks each listed node and each member for its status, and the query for its address if any.
    pub(super) fn ask_nodes(
        &self,
        build_query: impl Fn(&str) -> Option<Query>,
        timeout: Duration,
    ) -> Result<(Option<Arc<Table>>, Vec<Answer>), ClientError> {
        self.ask_processes(build_query, timeout).map(|(table, [answers, _])| (table, answers))
    }

    /// Returns the answers of [`Client::ask_nodes`], and then those of [`ClusterStatus::duplicate_nodes`].
    fn ask_processes(
        &self,
        build_query: impl Fn(&str) -> Option<Query>,
        timeout: Duration,
    ) -> Result<(Option<Arc<Table>>, [Answers; 2]), ClientError> {
        let mut asked = BTreeSet::new();
        let mut answers: Vec<Answer> = Vec::new();
        // Each round may bring a table that names more nodes.
        let table = loop {
            let table = self.shared.lock().core.get_table().cloned();
            let members = table.iter().flat_map(|table| &table.members);
            // A member can be listed in the cluster file under another spelling of its address.
            let answered: BTreeSet<_> = answers
                .iter()
                .filter(|answer| !is_other_run(table.as_deref(), answer))
                .filter_map(Answer::get_node_id)
                .collect();
            let members = members.filter(|(node_id, _)| !answered.contains(node_id));
            let addresses = self.shared.seed_addresses.iter();
            let down = table.as_deref().map(find_down_addresses).unwrap_or_default();
            let calls: Vec<_> = (addresses.chain(members.map(|(_, member)| &member.address)))
                .filter(|address| asked.insert(String::clone(address)))
                .map(|address| {
                    let body = build_query(address).map(|query| encode_value(&query).into());
                    self.start_call(address, down.contains(address), body, timeout)
                })
                .collect();
            if calls.is_empty() {
                break table;
            }
            for call in calls {
                answers.push(call.wait()?);
            }
            let statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
            let version = statuses.map(|status| status.table_version).max().unwrap_or_default();
            if version > 0 {
                // If the node with that table fails now, an older table has to do.
                let _ = self.wait_for_table(Deadline::new("get_status", timeout), version);
            }
        };
        if let Some(conflict) = self.shared.lock().core.get_creation_conflict() {
            return Err(conflict.clone().into());
        }
        // A rejected process on a copy of a data directory must not answer for the admitted one.
        let is_other_run = |answer: &Answer| is_other_run(table.as_deref(), answer);
        let admitted: BTreeSet<_> = answers
            .iter()
            .filter(|answer| !is_other_run(answer))
            .map(Answer::get_node_id)
            .collect();
        let (duplicates, mut answers): (Answers, Answers) = answers
            .into_iter()
            .partition(|answer| is_other_run(answer) && admitted.contains(&answer.get_node_id()));
        let mut node_ids = BTreeSet::new();
        answers.retain(|answer| answer.get_node_id().is_none_or(|id| node_ids.insert(id)));
        let mismatch = answers.iter().find_map(|answer| {
            let failure = answer
                .status
                .as_ref()
                .err()
                .filter(|failure| self.shared.lock().core.is_rejected(failure))?;
            Some(ClientError::Node { address: answer.address.clone(), failure: failure.clone() })
        });
        match mismatch {
            Some(error) if node_ids.is_empty() => Err(error),
            _ => Ok((table, [answers, duplicates])),
        }
    }

    fn scale_by_nodes(&self, duration: Duration) -> Duration {
        duration + TIME_PER_NODE * self.shared.seed_addresses.len() as u32
    }

    /// A query may take all of `timeout`, but only on a node that reports its status in time.
    fn start_call(
        &self,
        address: &str,
        is_down: bool,
        body: Option<Bytes>,
        timeout: Duration,
    ) -> Call<'_> {
        let shared = &self.shared;
        let max_timeout = if is_down { DOWN_NODE_TIMEOUT } else { QUERIED_NODE_TIMEOUT };
        let status_timeout = timeout.min(self.scale_by_nodes(max_timeout));
        Call {
            address: address.to_owned(),
            status: shared.start_operation(|core| core.request_status(address, status_timeout)),
            query: body
                .map(|body| shared.start_operation(|core| core.query(address, body, timeout))),
        }
    }

    /// Returns the reason why the cluster is not fully redundant, if there is one.
    fn find_missing_redundancy(&self, table: Option<&Table>, answers: &[Answer]) -> Option<String> {
        let state = self.shared.lock();
        let seed_addresses = &self.shared.seed_addresses;
        let Some(table) = table else {
            return Some(describe_missing_table(&state.core, seed_addresses));
        };
        let statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
        let description = match find_missing_redundancy(table, statuses.clone())? {
            MissingRedundancy::Replicas(shards) => {
                let description = describe_shards(&state.core, &shards, seed_addresses);
                format!("{} shards lack a replica: {description}", shards.len())
            }
            MissingRedundancy::Nodes(node_ids) => {
                let names = node_ids.iter().map(|node_id| match table.members.get(node_id) {
                    Some(member) => member.address.clone(),
                    None => node_id.to_string(),
                });
                format!("required nodes are unreachable or not joined: {}", join_limited(names))
            }
            MissingRedundancy::Tolerance(description) => description,
        };
        Some(append_pins(description, statuses))
    }
}

/// Adds the turns that keep shards from moving to the `description` of a wait.
pub(super) fn append_pins<'a>(
    description: String,
    statuses: impl Iterator<Item = &'a NodeStatus>,
) -> String {
    match describe_pins(statuses) {
        pins if pins.is_empty() => description,
        pins => format!("{description}; {}", join_limited(pins.into_iter())),
    }
}

/// Whether the table lists another process of the answering node as up.
fn is_other_run(table: Option<&Table>, answer: &Answer) -> bool {
    table.zip(answer.status.as_ref().ok()).is_some_and(|(table, status)| {
        let member = table.members.get(&status.node_id);
        member.is_some_and(|member| member.is_up && member.incarnation != status.incarnation)
    })
}

fn is_table_current(table: &Table, answers: &[Answer]) -> bool {
    let mut statuses = answers.iter().filter_map(|answer| answer.status.as_ref().ok());
    let member_count = table.controllers.iter().filter(|id| table.is_up(**id)).count();
    let members = statuses.clone().filter(|status| table.controllers.contains(&status.node_id));
    statuses.clone().all(|status| status.table_version <= table.version)
        && members.filter(|status| status.is_joined).count() > member_count / 2
        && statuses.any(|status| status.is_controller_leader)
}

/// Returns the addresses at which no member is up. A replaced disk shares its successor's.
fn find_down_addresses(table: &Table) -> BTreeSet<&String> {
    let list_addresses = |is_up: bool| -> BTreeSet<_> {
        let members = table.members.values().filter(|member| member.is_up == is_up);
        members.map(|member| &member.address).collect()
    };
    &list_addresses(false) - &list_addresses(true)
}

struct Call<'a> {
    address: String,
    status: Operation<'a>,
    query: Option<Operation<'a>>,
}

type Answers = Vec<Answer>;

pub(super) struct Answer {
    pub address: String,
    pub status: Result<NodeStatus, NodeFailure>,
    pub body: Option<Bytes>,
}

impl Call<'_> {
    fn wait(self) -> Result<Answer, ClientError> {
        // The core applies the timeout of each node.
        let deadline = Deadline::new("get_status", Duration::MAX);
        let status = match self.status.wait(deadline) {
            Ok(Reply::Status(status)) => Ok(*status),
            Ok(_) => Err(NodeFailure::Disconnected("unexpected response".to_owned())),
            Err(ClientError::Node { address, failure }) if address == self.address => Err(failure),
            Err(error) => return Err(error),
        };
        let body = match self.query.filter(|_| status.is_ok()).map(|query| query.wait(deadline)) {
            Some(Ok(Reply::Query(body))) => Some(body),
            _ => None,
        };
        Ok(Answer { address: self.address, status, body })
    }
}

impl Answer {
    pub fn get_node_id(&self) -> Option<NodeId> {
        self.status.as_ref().ok().map(|status| status.node_id)
    }
}
