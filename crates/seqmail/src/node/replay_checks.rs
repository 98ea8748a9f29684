//! Has the other replicas of this node's shards load samples of its event-sourced values.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Weak;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use bytes::Bytes;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::{GroupId, NodeId};
use seqmail_core::placement::Table;
use seqmail_core::status::summarize_error;
use seqmail_core::turn::{Application, get_panic_message};

use super::runtime::Runtime;
use crate::query::Query;
use crate::{Client, ClusterFile, ReplaySample};

/// Each sample is a whole state.
const MAX_QUEUED_SAMPLE_COUNT: usize = 8;

pub(super) fn create_sample_queue() -> (SyncSender<ReplaySample>, Receiver<ReplaySample>) {
    sync_channel(MAX_QUEUED_SAMPLE_COUNT)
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
            check_sample(&client, &addresses, sample);
        }
    }
}

/// Answers a `Query::CheckReplay`.
pub(super) fn load_sample(application: &Application, group: GroupId, state: &[u8]) -> Vec<u8> {
    let load = || {
        let group = application.groups.get(&group).ok_or("the node has no such actor type")?;
        (group.load)(0, Some(state)).map(drop)
    };
    let result = catch_unwind(AssertUnwindSafe(load))
        .unwrap_or_else(|panic| Err(format!("the load panicked: {}", get_panic_message(&*panic))));
    encode_value(&result)
}

/// A sample that some replica has not answered decides nothing.
fn check_sample(client: &Client, addresses: &[String], mut sample: ReplaySample) {
    let query = Query::CheckReplay(sample.group, Bytes::from(std::mem::take(&mut sample.state)));
    let mut passed_count = 0;
    for (address, answer) in addresses.iter().zip(client.query_addresses(addresses, &query)) {
        match answer.and_then(|body| decode_value::<Result<(), String>>(&body).ok()) {
            Some(Ok(())) => passed_count += 1,
            Some(Err(error)) => {
                for function in sample.reject() {
                    tracing::warn!(
                        error = summarize_error(&error),
                        "the node at {address} does not reproduce the events of {function}, so \
                         this node records the bytes of its values, which is slower. Make the \
                         function depend only on its arguments, and use the same libraries and \
                         kind of CPU on every machine"
                    );
                }
                return;
            }
            None => {}
        }
    }
    if passed_count == addresses.len() && passed_count > 0 {
        sample.confirm();
    }
}

/// Lists the nodes that can take over from `node_id`, or that node itself if there are none.
fn list_replica_addresses(table: &Table, node_id: NodeId) -> Vec<String> {
    let assignments = table.assignments.iter().filter(|it| it.primary == Some(node_id));
    let mut replicas: BTreeSet<_> =
        assignments.flat_map(|it| [it.backup, it.standby]).flatten().collect();
    if replicas.is_empty() {
        replicas.insert(node_id);
    }
    let members = replicas.iter().filter_map(|replica| table.members.get(replica));
    members.filter(|member| member.is_up).map(|member| member.address.clone()).collect()
}
