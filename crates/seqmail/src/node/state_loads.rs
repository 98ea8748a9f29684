//! The thread that loads saved states outside any turn, which runs their event functions.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use seqmail_core::format::client::RequestId;
use seqmail_core::format::encode_value;
use seqmail_core::id::ConnectionId;
use seqmail_core::node::{ConversionJob, convert_state};

use super::replay_checks::Replayer;
use super::runtime::{Runtime, Stopped};
use crate::query::StateQuery;

/// A query can hold a whole state, and is repeated after a timeout.
const MAX_QUEUED_QUERY_COUNT: usize = 32;

pub(super) struct StateQueue {
    sender: Sender<StateWork>,
    /// Each queued query has a clone.
    query_counter: Arc<()>,
}

pub(super) enum StateWork {
    Conversion(Box<ConversionJob>),
    Query { connection: ConnectionId, request_id: RequestId, query: StateQuery, _counter: Arc<()> },
}

pub(super) fn create_state_queue() -> (StateQueue, Receiver<StateWork>) {
    let (sender, receiver) = channel();
    (StateQueue { sender, query_counter: Arc::default() }, receiver)
}

impl StateQueue {
    /// It needs no bound: a checkpoint has at most one job for each shard, and fails without it.
    pub fn submit_conversion(&self, job: Box<ConversionJob>) {
        // The thread ends only when the node stops.
        drop(self.sender.send(StateWork::Conversion(job)));
    }

    /// Returns false if the queue is full.
    pub fn try_submit_query(
        &self,
        connection: ConnectionId,
        request_id: RequestId,
        query: StateQuery,
    ) -> bool {
        let _counter = self.query_counter.clone();
        Arc::strong_count(&_counter) <= MAX_QUEUED_QUERY_COUNT + 1
            && self
                .sender
                .send(StateWork::Query { connection, request_id, query, _counter })
                .is_ok()
    }
}

/// Returns when the node stops.
pub(super) fn serve_state_loads(
    runtime: &Runtime,
    queue: Receiver<StateWork>,
    replayer: &Replayer,
) -> Result<(), Stopped> {
    for work in queue {
        let mut state = match work {
            StateWork::Conversion(mut job) => {
                replayer.convert_states(&mut job);
                let mut state = runtime.lock_state()?;
                state.core.handle_finished_conversion(*job);
                state
            }
            StateWork::Query { connection, request_id, query, .. } => {
                let answer = match query {
                    StateQuery::CheckReplay(sample) => {
                        encode_value(&replayer.load_sample(runtime, &sample))
                    }
                    StateQuery::ConvertStates(states) => {
                        let results = states.into_iter().map(|(actor, state)| {
                            convert_state(&replayer.application, actor, &state).ok()
                        });
                        encode_value(&results.collect::<Vec<_>>())
                    }
                    StateQuery::CheckEvents => {
                        let states = runtime.lock_state()?.core.collect_filtered_states();
                        encode_value(&replayer.check_live_states(&states))
                    }
                };
                let mut state = runtime.lock_state()?;
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
        };
        runtime.interrupt_poll(&mut state);
    }
    Ok(())
}
