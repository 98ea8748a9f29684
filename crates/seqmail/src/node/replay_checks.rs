//! Has the other replicas of this node's shards load samples of its event-sourced values.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Weak;
use std::sync::mpsc::{Receiver, sync_channel};

use bytes::Bytes;
use seqmail_core::format::decode_value;
use seqmail_core::id::{ActorId, GroupId, NodeId};
use seqmail_core::node::ConversionJob;
use seqmail_core::placement::Table;
use seqmail_core::status::summarize_error;
use seqmail_core::turn::{Application, get_panic_message};

use super::runtime::Runtime;
use crate::query::{Query, SampleQuery, StateQuery};
use crate::{App, Client, ClusterFile, ReplayChecks, ReplaySample};

/// Each sample is a whole state.
const MAX_QUEUED_SAMPLE_COUNT: usize = 8;

/// Loads states outside any turn.
pub(super) struct Replayer {
    /// It has no checks, so it saves plain values.
    pub application: Application,
    pub checks: ReplayChecks,
}

impl Replayer {
    pub fn new(app: &App) -> (Self, Receiver<ReplaySample>) {
        let (sample_feed, samples) = sync_channel(MAX_QUEUED_SAMPLE_COUNT);
        (
            Self { application: app.build_application(), checks: ReplayChecks::new(sample_feed) },
            samples,
        )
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
        SampleQuery { group, function_name, state }: &SampleQuery,
    ) -> Result<(), String> {
        let checks = self.checks.select_group(*group);
        if checks.has_failed(function_name) {
            return Err("that node knows of an earlier mismatch".to_owned());
        }
        let result = self.load_state(*group, 0, state);
        if let Err(error) = &result
            && checks.reject_function(function_name)
        {
            report_mismatch(function_name, "another node's sample", error);
            replace_events(runtime, *group);
        }
        result
    }

    /// Fails if the value of a live actor exists only in memory.
    pub fn check_live_states(&self, states: &[(ActorId, Bytes)]) -> Result<(), String> {
        states.iter().try_for_each(|(actor, state)| {
            self.load_state(actor.group, actor.key, state).map_err(|error| {
                format!(
                    "a stop would lose the event-sourced value of actor {actor}, whose recorded \
                     events do not load. Try again when its turn has ended: {}",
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
    samples: &Receiver<ReplaySample>,
) {
    while let Ok(first_sample) = samples.recv() {
        let addresses = runtime.upgrade().and_then(|runtime| {
            Some(list_replica_addresses(runtime.lock_state().ok()?.core.get_table()?, node_id))
        });
        let Some((addresses, client)) = addresses.zip(Client::connect_anonymous(cluster).ok())
        else {
            continue;
        };
        let queued_samples = samples.try_iter().take(MAX_QUEUED_SAMPLE_COUNT);
        for sample in [first_sample].into_iter().chain(queued_samples) {
            check_sample(runtime, &client, &addresses, sample);
        }
    }
}

/// A sample that some replica has not answered decides nothing.
fn check_sample(
    runtime: &Weak<Runtime>,
    client: &Client,
    addresses: &[String],
    mut sample: ReplaySample,
) {
    let state = Bytes::from(std::mem::take(&mut sample.state));
    let (group, name) = sample.get_function();
    let query = SampleQuery { group, function_name: name.to_owned(), state };
    let query = Query::State(StateQuery::CheckReplay(query));
    let mut passed_count = 0;
    for (address, answer) in addresses.iter().zip(client.query_addresses(addresses, &query)) {
        match answer.and_then(|body| decode_value::<Result<(), String>>(&body).ok()) {
            Some(Ok(())) => passed_count += 1,
            Some(Err(error)) if sample.reject() => {
                report_mismatch(name, &format!("a sample on {address}"), &error);
                runtime.upgrade().inspect(|runtime| replace_events(runtime, group));
            }
            _ => {}
        }
    }
    if passed_count == addresses.len() && passed_count > 0 {
        sample.confirm();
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
fn list_replica_addresses(table: &Table, node_id: NodeId) -> Vec<String> {
    let assignments = table.assignments.iter().filter(|it| it.primary == Some(node_id));
    let mut replicas: BTreeSet<_> =
        assignments.flat_map(|it| [it.backup, it.second_backup, it.standby]).flatten().collect();
    if replicas.is_empty() {
        replicas.insert(node_id);
    }
    let members = replicas.iter().filter_map(|replica| table.members.get(replica));
    members.filter(|member| member.is_up).map(|member| member.address.clone()).collect()
}
