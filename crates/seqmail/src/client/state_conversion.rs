//! Has the nodes replay the events of saved states, which another process may not reproduce.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::format::decode_value;

use super::status::POLL_INTERVAL;
use super::{Client, ClientError};
use crate::query::{Query, StateQuery};
use crate::state::{REPLAY_NANOSECONDS_PER_BYTE, has_event_log};
use crate::{ActorId, Table};

/// A query has one state, or several with up to this many bytes.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Half of what a node queues.
const MAX_PARALLEL_QUERY_COUNT: usize = 16;
/// A replica's replay can wait for any turn that holds its interpreter, so the next one is soon asked.
/// The timeout also has the replays' budget, and doubles once each replica has been asked.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(250);

/// States of one shard, by their indexes.
#[derive(Default)]
struct Batch {
    indexes: Vec<usize>,
    byte_count: usize,
    /// It selects the replica.
    attempt_count: usize,
    failure_count: usize,
}

impl Client {
    /// Returns `saved_state` with plain values in place of its events, or `None` if it has no events
    /// or no replica of `actor` loads them.
    ///
    /// Call it if a result of [`Client::read_saved_states`] does not load. This process may have
    /// another CPU, other libraries or another hash seed than the nodes.
    pub fn convert_saved_state(&self, actor: ActorId, saved_state: &[u8]) -> Option<Bytes> {
        has_event_log(saved_state).then_some(())?;
        let mut states = [Some(Bytes::copy_from_slice(saved_state))];
        self.convert_states(&[actor], &mut states, false).ok()?;
        states[0].take().filter(|state| !has_event_log(state))
    }

    /// Like [`Client::read_saved_states`], for results that are stored. They have plain values, and
    /// so load with any CPU and event function, unless no replica reproduces their events.
    #[doc(hidden)]
    pub fn read_plain_states(&self, actors: &[ActorId]) -> Result<Vec<Option<Bytes>>, ClientError> {
        let mut states = self.read_saved_states(actors.iter().copied())?;
        if states.iter().flatten().any(|state| has_event_log(state)) {
            self.convert_states(actors, &mut states, true)?;
        }
        Ok(states)
    }

    /// Without `should_wait`, a silent replica counts as one that cannot load the states.
    fn convert_states(
        &self,
        actors: &[ActorId],
        states: &mut [Option<Bytes>],
        should_wait: bool,
    ) -> Result<(), ClientError> {
        let mut deadline = self.start_read_deadline();
        let mut batches = build_batches(&*self.wait_for_table(deadline, 1)?, actors, states);
        while !batches.is_empty() {
            let table = self.wait_for_table(deadline, 1)?;
            let window: Vec<_> =
                batches.drain(..batches.len().min(MAX_PARALLEL_QUERY_COUNT)).collect();
            let list_replicas = |batch: &Batch| list_addresses(&table, actors[batch.indexes[0]]);
            // One node may have to replay them all.
            let byte_count: u64 = window.iter().map(|batch| batch.byte_count as u64).sum();
            let first_timeout = FIRST_ATTEMPT_TIMEOUT
                + Duration::from_nanos(byte_count * REPLAY_NANOSECONDS_PER_BYTE);
            let answers = self.send_queries(window.iter().map(|batch| {
                let addresses = list_replicas(batch);
                let address = addresses.iter().cycle().nth(batch.attempt_count)?;
                let entries =
                    batch.indexes.iter().map(|it| Some((actors[*it], states[*it].clone()?)));
                let query = Query::State(StateQuery::ConvertStates(entries.flatten().collect()));
                let round_count = (batch.attempt_count / addresses.len()).min(20);
                let timeout = match should_wait {
                    true => (first_timeout * (1 << round_count)).min(deadline.get_remaining()),
                    false => deadline.get_remaining(),
                };
                Some((*address, query, timeout))
            }));
            let has_answer = answers.iter().any(Option::is_some);
            for (mut batch, answer) in window.into_iter().zip(answers) {
                let replica_count = list_replicas(&batch).len();
                batch.attempt_count += 1;
                batch.failure_count += usize::from(answer.is_some() || !should_wait);
                let results =
                    answer.and_then(|body| decode_value::<Vec<Option<Bytes>>>(&body).ok());
                let mut results = results.into_iter().flatten();
                batch.indexes.retain(|index| {
                    results.next().flatten().map(|state| states[*index] = Some(state)).is_none()
                });
                if !batch.indexes.is_empty() && batch.failure_count < replica_count.max(1) {
                    batches.push_back(batch);
                }
            }
            if has_answer {
                deadline = self.start_read_deadline();
            } else if deadline.get_remaining().is_zero() {
                return Err(deadline.build_error("no replica has replayed a state's events".into()));
            } else {
                self.sleep(POLL_INTERVAL)?;
            }
        }
        Ok(())
    }
}

fn build_batches(table: &Table, actors: &[ActorId], states: &[Option<Bytes>]) -> VecDeque<Batch> {
    let (mut batches, mut open_batches) = (VecDeque::new(), BTreeMap::<_, Batch>::new());
    for (index, state) in states.iter().enumerate() {
        let Some(state) = state.as_ref().filter(|state| has_event_log(state)) else { continue };
        let batch = open_batches.entry(table.shard_map.get_shard(actors[index])).or_default();
        if !batch.indexes.is_empty() && batch.byte_count + state.len() > MAX_BATCH_BYTES {
            batches.push_back(std::mem::take(batch));
        }
        batch.indexes.push(index);
        batch.byte_count += state.len();
    }
    batches.extend(open_batches.into_values());
    batches
}

/// Lists the replicas that are up, and have verified the events of `actor`.
fn list_addresses(table: &Table, actor: ActorId) -> Vec<&str> {
    let assignment = table.get_assignment(table.shard_map.get_shard(actor));
    let node_ids = assignment.into_iter().flat_map(|it| it.list_roles()).flatten();
    let members = node_ids.filter_map(|id| table.members.get(&id)).filter(|member| member.is_up);
    members.map(|member| member.address.as_str()).collect()
}
