//! Loads and saves states before they leave in a snapshot, where their saved form depends on more
//! than the data: that of an event-sourced value depends on its function. The driver runs the
//! application's code outside the event loop.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;

use super::snapshots::SnapshotKey;
use crate::checkpoint::ActorRecord;
use crate::format::client::SnapshotRequest;
use crate::format::codec::Reader;
use crate::format::patch::apply_patches;
use crate::id::{ActorId, ConnectionId, Epoch, GroupId, ShardId};
use crate::image::ActorMut;
use crate::turn::{Application, SaveFormat, get_panic_message};

/// Selects the saved states that a snapshot converts.
pub type StateFilter = fn(&[u8]) -> bool;

#[derive(Debug)]
pub struct ConversionJob {
    pub(super) purpose: ConversionPurpose,
    pub(super) records: Vec<ActorRecord>,
    /// The actors whose states do not load, with the errors.
    pub(super) failures: Vec<(ActorId, String)>,
}

#[derive(Debug)]
pub(super) enum ConversionPurpose {
    /// `request` is handled after the job.
    Snapshot { connection: ConnectionId, key: SnapshotKey, request: SnapshotRequest },
    /// The result replaces `original`, the recorded state of the job's only actor.
    Resave { shard: ShardId, primary_epoch: Epoch, original: Bytes },
}

impl ConversionJob {
    /// A state that does not load stays as it is, so the snapshot loses nothing.
    pub fn run(&mut self, application: &Application) {
        for ActorRecord { id, state, .. } in &mut self.records {
            let Some(state) = state else { continue };
            match convert_state(application, *id, state) {
                Ok(converted) => *state = converted,
                Err(error) => self.failures.push((*id, error)),
            }
        }
    }

    /// Before the job returns to the node, the driver must make the next saves of these groups'
    /// actors ones that the [`StateFilter`] does not select.
    pub fn collect_failed_groups(&self) -> BTreeSet<GroupId> {
        self.failures.iter().map(|(actor, _)| actor.group).collect()
    }
}

pub(super) fn build_actor_filter(
    application: &Arc<Application>,
    filter: StateFilter,
) -> impl Fn(ActorMut<'_>) -> bool + use<> {
    let application = application.clone();
    move |mut actor| {
        // The states of named clients and of reducers have formats of their own.
        application.groups.get(&actor.id.group).is_some_and(|group| !group.is_reduction)
            && actor.load_state().is_some_and(filter)
    }
}

/// Loads `state`, and saves it again.
pub fn convert_state(
    application: &Application,
    actor: ActorId,
    state: &[u8],
) -> Result<Bytes, String> {
    catch_unwind(AssertUnwindSafe(|| reload_state(application, actor, state)))
        .unwrap_or_else(|panic| Err(get_panic_message(&*panic).to_owned()))
}

fn reload_state(application: &Application, actor: ActorId, state: &[u8]) -> Result<Bytes, String> {
    let group = application.groups.get(&actor.group).ok_or("the application has no such group")?;
    let mut output = Vec::new();
    if (group.load)(actor.key, Some(state))?.save_state(&mut output)? == SaveFormat::Whole {
        return Ok(output.into());
    }
    let mut converted = state.to_vec();
    apply_patches(&mut converted, &mut Reader::new(&output)).map_err(|error| error.to_string())?;
    Ok(converted.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::CLIENT_GROUP;
    use crate::image::ShardLog;

    #[test]
    fn the_filter_does_not_see_the_state_of_a_named_client() {
        let application = Application { version: String::new(), groups: Default::default() };
        let mut log = ShardLog::default();
        let slot = log.create_actor(ActorId { group: CLIENT_GROUP, key: 1 });
        log.record_state(slot, &[2]);
        assert!(!build_actor_filter(&application.into(), |_| true)(log.image.get_actor_mut(slot)));
    }
}
