//! Has the other replicas of this node's shards load samples of its event-sourced values.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Weak;
use std::sync::mpsc::{Receiver, sync_channel};

use bytes::Bytes;
use seqmail_core::format::decode_value;
use seqmail_core::id::{ActorId, GroupId, Incarnation, NodeId};
use seqmail_core::node::ConversionJob;
use seqmail_core::placement::{Member, Table};
use seqmail_core::status::summarize_error;
use seqmail_core::turn::{Application, get_panic_message};

use super::numeric_environment::NumericEnvironment;
use super::runtime::Runtime;
use crate::query::{Query, SampleQuery, SampleResult, StateQuery};
use crate::{App, Client, ClusterFile, ReplayChecks, ReplaySample};

/// Each sample is a whole state.
const MAX_QUEUED_SAMPLE_COUNT: usize = 8;

/// Loads states outside any turn.
pub(super) struct Replayer {
    /// It has no checks, so it saves plain values.
    pub application: Application,
    pub checks: ReplayChecks,
    pub environment: NumericEnvironment,
    incarnation: Incarnation,
}

impl Replayer {
    pub fn new(app: &App, incarnation: Incarnation) -> (Self, Receiver<ReplaySample>) {
        let (sample_feed, samples) = sync_channel(MAX_QUEUED_SAMPLE_COUNT);
        let (application, checks) = (app.build_application(), ReplayChecks::new(sample_feed));
        let environment = NumericEnvironment::read(&app.library_versions);
        (Self { application, checks, environment, incarnation }, samples)
    }

    pub fn build_table_observer(&self, node_id: NodeId) -> impl Fn(&Table) + use<> {
        let (checks, own_incarnation) = (self.checks.clone(), self.incarnation);
        move |table| {
            let replicas = list_replicas(table, node_id).map(|member| member.incarnation);
            let mut replicas = BTreeSet::from_iter(replicas);
            replicas.extend(replicas.is_empty().then_some(own_incarnation));
            checks.set_replicas(replicas);
        }
    }

    /// A state that does not load rejects every function of its group.
    pub fn convert_states(&self, job: &mut ConversionJob) {
        job.run(&self.application);
        for group in job.collect_failed_groups() {
            if self.checks.select_group(group).reject_group() {
                tracing::warn!(
                    group,
                    "a saved state with events does not load, so this node records the bytes of the \
                     group's event-sourced values, which is slower"
                );
            }
        }
    }

    /// Also fails after any earlier mismatch of the function. That spreads it through the cluster,
    /// in which a shard can move to any node.
    pub fn load_sample(
        &self,
        runtime: &Runtime,
        SampleQuery { group, function_name, state, environment }: &SampleQuery,
    ) -> (Incarnation, SampleResult) {
        let checks = self.checks.select_group(*group);
        let result = if let Some(difference) = self.environment.find_difference(environment) {
            SampleResult::OtherEnvironment(difference)
        } else if checks.has_failed(function_name) {
            SampleResult::Failed("that node knows of an earlier mismatch".to_owned())
        } else if let Err(error) = self.load_state(*group, 0, state) {
            if checks.reject_function(function_name) {
                report_mismatch(function_name, "another node's sample", &error);
                replace_events(runtime, *group);
            }
            SampleResult::Failed(error)
        } else {
            SampleResult::Passed
        };
        (self.incarnation, result)
    }

    /// Fails if the value of a live actor exists only in memory.
    pub fn check_live_states(&self, states: &[(ActorId, Bytes)]) -> Result<(), String> {
        states.iter().try_for_each(|(actor, state)| {
            self.load_state(actor.group, actor.key, state).map_err(|error| {
                format!(
                    "a stop would lose the event-sourced value of actor {actor}, whose recorded \
                     events do not load. Try again once its turn has ended: {}",
                    summarize_error(&error)
                )
            })
        })
    }

    fn load_state(&self, group: GroupId, key: u64, state: &[u8]) -> Result<(), String> {
        let load =
            &self.application.groups.get(&group).ok_or("the node has no such actor type")?.load;
        catch_unwind(AssertUnwindSafe(|| load(key, Some(state)).map(drop))).unwrap_or_else(
            |panic| Err(format!("the load panicked: {}", get_panic_message(&*panic))),
        )
    }
}

/// Returns when the runtime is dropped, which holds the senders of `samples`.
pub(super) fn send_samples(
    runtime: &Weak<Runtime>,
    cluster: &ClusterFile,
    node_id: NodeId,
    environment: &NumericEnvironment,
    samples: &Receiver<ReplaySample>,
) {
    while let Ok(first_sample) = samples.recv() {
        let addresses = runtime.upgrade().and_then(|runtime| {
            let state = runtime.lock_state().ok()?;
            let replicas = list_replicas(state.core.get_table()?, node_id);
            Some(Vec::from_iter(replicas.map(|member| member.address.clone())))
        });
        let Some((addresses, client)) = addresses.zip(Client::connect_anonymous(cluster).ok())
        else {
            continue;
        };
        let queued_samples = samples.try_iter().take(MAX_QUEUED_SAMPLE_COUNT);
        for sample in [first_sample].into_iter().chain(queued_samples) {
            check_sample(runtime, &client, &addresses, environment, sample);
        }
    }
}

fn check_sample(
    runtime: &Weak<Runtime>,
    client: &Client,
    addresses: &[String],
    environment: &NumericEnvironment,
    mut sample: ReplaySample,
) {
    let (state, environment) =
        (Bytes::from(std::mem::take(&mut sample.state)), environment.clone());
    let (group, name) = sample.get_function();
    let query = SampleQuery { group, function_name: name.to_owned(), state, environment };
    let answers = client.query_addresses(addresses, &Query::State(StateQuery::CheckReplay(query)));
    let mut passed_count = 0;
    for (address, answer) in addresses.iter().zip(answers) {
        match answer.and_then(|body| decode_value(&body).ok()) {
            Some((replica, SampleResult::Passed)) => {
                sample.confirm_replica(replica);
                passed_count += 1;
            }
            Some((_, SampleResult::Failed(error))) if sample.reject() => {
                report_mismatch(name, &format!("a sample on {address}"), &error);
                runtime.upgrade().inspect(|runtime| replace_events(runtime, group));
            }
            Some((replica, SampleResult::OtherEnvironment(difference)))
                if sample.exclude_replica(replica) =>
            {
                tracing::warn!(
                    difference,
                    "the replica {address} has another CPU or other libraries, so this node records \
                     the bytes of the values of {name}, which is slower"
                );
            }
            _ => {}
        }
    }
    if passed_count == addresses.len() && passed_count > 0 {
        sample.finish_round();
    }
}

/// The events that live actors have recorded may not reproduce either, and an idle one keeps them.
fn replace_events(runtime: &Runtime, group: GroupId) {
    if let Ok(mut state) = runtime.lock_state() {
        state.core.save_live_actors(group);
        runtime.interrupt_poll(&mut state);
    }
}

fn report_mismatch(function_name: &str, sample_name: &str, error: &str) {
    tracing::warn!(
        error = summarize_error(error),
        "the replay of {sample_name} does not reproduce the events of {function_name}, so this node \
         records the bytes of its values, which is slower. Make the function depend only on its \
         arguments, and use the same libraries and kind of CPU on every machine"
    );
}

/// Lists the nodes that can take over from `node_id`, or that node itself if there are none.
fn list_replicas(table: &Table, node_id: NodeId) -> impl Iterator<Item = &Member> {
    let assignments = table.assignments.iter().filter(|it| it.primary == Some(node_id));
    let mut replicas: BTreeSet<_> =
        assignments.flat_map(|it| [it.backup, it.second_backup, it.standby]).flatten().collect();
    if replicas.is_empty() {
        replicas.insert(node_id);
    }
    let members = replicas.into_iter().filter_map(|replica| table.members.get(&replica));
    members.filter(|member| member.is_up)
}
