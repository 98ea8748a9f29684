//! Stops a client that another has fenced, and the clients of a process that another has replaced.
//!
//! Taking a name and changing the run's phase are compare-and-swap operations. The check runs
//! between the read and the swap, so a process that is paused after its check cannot undo what its
//! successor has done since.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use seqmail_core::client::Reply;
use seqmail_core::format::client::ReadKind;

use super::driver::Deadline;
use super::{Client, ClientError};
use crate::ClusterFile;

/// Fails once the process has been replaced. It gets the name that a client is about to take from
/// another, and that client's random id.
type FenceCheck = dyn Fn(Option<(&str, u64)>) -> Result<(), String> + Send + Sync;

#[derive(Clone)]
pub(super) struct Fence(Arc<FenceCheck>);

/// By cluster id. It is process-wide, because the application's code can connect its own clients.
static FENCES: Mutex<BTreeMap<u64, Fence>> = Mutex::new(BTreeMap::new());

impl Client {
    /// Makes each later client of `cluster` in this process call `check` before it takes a name,
    /// administers the cluster or writes a checkpoint. An error of `check` fails that call with
    /// [`ClientError::Replaced`]. `launch` sets it in its driver.
    pub fn set_process_fence(
        cluster: &ClusterFile,
        check: impl Fn(Option<(&str, u64)>) -> Result<(), String> + Send + Sync + 'static,
    ) {
        let mut fences = FENCES.lock().unwrap_or_else(PoisonError::into_inner);
        fences.insert(cluster.get_cluster_id(), Fence(Arc::new(check)));
    }

    pub(super) fn check_fence(&self) -> Result<(), ClientError> {
        self.shared.lock().check_session()?;
        check_fence(self.shared.fence.as_ref(), None)
    }

    /// Like `check_fence`, also for a client that has not been told yet. It needs the name's shard.
    pub(super) fn confirm_session(&self, deadline: Deadline) -> Result<(), ClientError> {
        self.check_fence()?;
        let Some(actor) = self.get_id() else { return Ok(()) };
        let read = self.shared.start_operation(|core| core.read(vec![actor], ReadKind::State));
        match read.wait(deadline)? {
            Reply::Values(states) => {
                Ok(self.shared.lock().core.check_name_owner(states[0].as_deref())?)
            }
            reply => unreachable!("a read completed with {reply:?}"),
        }
    }

    pub(super) fn wait_for_session(&self, deadline: Deadline) -> Result<(), ClientError> {
        while !self.shared.wait_on_session(deadline, |state| {
            (state.is_open || state.core.is_takeover_pending()).then_some(state.is_open)
        })? {
            self.check_fence()?;
            self.shared.update(self.shared.lock(), |state| state.core.approve_takeover());
        }
        Ok(())
    }
}

pub(super) fn check_fence(
    fence: Option<&Fence>,
    session: Option<(&str, u64)>,
) -> Result<(), ClientError> {
    fence.map_or(Ok(()), |Fence(check)| check(session).map_err(ClientError::Replaced))
}

pub(super) fn find_fence(cluster: &ClusterFile) -> Option<Fence> {
    FENCES.lock().unwrap_or_else(PoisonError::into_inner).get(&cluster.get_cluster_id()).cloned()
}
