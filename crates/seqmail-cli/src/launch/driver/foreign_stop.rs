//! Tells a driver's own stop of the cluster from an operator's `checkpoint --stop`, which only
//! `continue` may end.

use std::path::PathBuf;

use anyhow::Result;
use seqmail::RunPhase;

use super::Driver;
use crate::launch::parameters::has_run_record;
use crate::launch::records::StopRequest;
use crate::launch::run::poll_until;
use crate::launch::shared_file::{read_text, sync_parent};

impl Driver {
    /// Returns false if the launch is asked to end meanwhile.
    pub(super) fn wait_for_foreign_stop(&self) -> Result<bool> {
        let (mut has_warned, mut is_stopped) = (false, false);
        poll_until(|| {
            let Some(is_foreign) = self.has_foreign_stop()? else { return Ok(false) };
            is_stopped = is_foreign;
            if is_stopped && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("`checkpoint --stop` has stopped the run; waiting for `continue`");
            }
            Ok(!is_stopped || matches!(self.launch.directory.read(), Ok(Some(StopRequest { .. }))))
        })?;
        Ok(!is_stopped)
    }

    /// Call it before this driver stops the cluster.
    pub(super) fn record_own_stop(&self) -> Result<()> {
        if self.has_foreign_stop()? != Some(true) {
            self.launch.directory.writer.replace_bytes(&self.get_stop_marker(), b"")?;
        }
        Ok(())
    }

    /// Call it once the cluster runs again.
    pub(super) fn clear_own_stop(&self) -> Result<()> {
        let marker = self.get_stop_marker();
        if read_text(&marker)?.is_some() {
            self.launch.directory.writer.remove_entry(&marker)?;
            sync_parent(&marker)?;
        }
        Ok(())
    }

    /// Returns `None` if no node answers.
    fn has_foreign_stop(&self) -> Result<Option<bool>> {
        let Some(table) = self.client.get_status()?.table else { return Ok(None) };
        let is_stopped = matches!(table.run.phase, RunPhase::Stopped | RunPhase::Paused { .. });
        // Releases up to `606d2c2` write neither the run's record nor the marker.
        let is_foreign = is_stopped
            && has_run_record(&self.launch.directory.run_directory)?
            && read_text(&self.get_stop_marker())?.is_none();
        Ok(Some(is_foreign))
    }

    fn get_stop_marker(&self) -> PathBuf {
        self.launch.get_cluster_launch().get_path().join("stopping")
    }
}
