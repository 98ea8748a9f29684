//! Reads actors from a checkpoint file.

use std::collections::BTreeMap;

use bytes::Bytes;
use seqmail_core::checkpoint::{FormatChanges, Record};
use seqmail_core::format::client::SnapshotContent;

use super::{Checkpoint, CheckpointError, check_application_name};
use crate::state::load_state;
use crate::{Actor, ActorId, App, ClientError, FormatKey};

/// The last client that had a name before a checkpoint's cut.
#[doc(hidden)]
pub struct ClientSession {
    pub name: String,
    /// The id that [`Client::set_process_fence`](crate::Client::set_process_fence) passes.
    pub instance: u64,
    /// By all clients of the name.
    pub acknowledged_count: u64,
}

impl Checkpoint {
    #[doc(hidden)]
    pub fn list_sessions(&self) -> Result<Vec<ClientSession>, CheckpointError> {
        let mut sessions = Vec::new();
        self.visit_entries(SnapshotContent::Counters, |record| {
            if let Record::Actor(actor) = record
                && let Some((name, instance)) = actor.find_session()
            {
                let (name, acknowledged_count) = (name.to_owned(), actor.handled_total);
                sessions.push(ClientSession { name, instance, acknowledged_count });
            }
            Ok(())
        })?;
        Ok(sessions)
    }

    /// Returns every actor of type `A` that has a state, by key. It reads the whole file.
    pub fn read_all<A: Actor>(&self, app: &App) -> Result<BTreeMap<u64, A>, CheckpointError> {
        let load = |(actor, bytes): (ActorId, Bytes)| match load_state(&bytes) {
            Ok((state, _)) => Ok((actor.key, state)),
            Err(error) => Err(ClientError::Decode { actor, error }.into()),
        };
        self.read_saved_states(app, |actor| actor.group == A::GROUP)?
            .into_iter()
            .map(load)
            .collect()
    }

    /// Like [`Checkpoint::read_all`], for the actors of any type that `is_selected`.
    pub fn read_saved_states(
        &self,
        app: &App,
        is_selected: impl Fn(ActorId) -> bool,
    ) -> Result<BTreeMap<ActorId, Bytes>, CheckpointError> {
        check_application_name(app, self.get_description())?;
        let changes = FormatChanges::new(&self.get_description().formats, &app.formats);
        let mut states = BTreeMap::new();
        self.visit_records(|record| {
            if let Record::Actor(actor) = record
                && let Some(state) = actor.state.filter(|_| is_selected(actor.id))
            {
                changes.check_key(FormatKey::State(actor.id.group))?;
                // The state may share the buffer of its whole extent.
                states.insert(actor.id, Bytes::copy_from_slice(&state));
            }
            Ok(())
        })?;
        Ok(states)
    }
}
