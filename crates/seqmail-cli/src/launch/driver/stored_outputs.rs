//! The driver's check of the stored outputs, and its thread that stores more.

use std::sync::Arc;

use anyhow::{Context, Result};
use seqmail::{ActorId, Client};

use super::Driver;
use crate::launch::Launch;
use crate::launch::monitor::spawn_final_task;
use crate::launch::output_log::{OutputStore, find_gap};
use crate::launch::records::{OutputsChecked, Status, StopRequest};
use crate::launch::run::Run;

impl Driver {
    /// Returns a request to stop if the final export would fail. Each launch reads the files once.
    pub(super) fn check_stored_outputs(&self) -> Result<Option<StopRequest>> {
        let Launch { directory, config, .. } = &self.launch;
        if !config.get_launch_settings().should_export
            || directory.read::<OutputsChecked>()?.is_some()
        {
            return Ok(None);
        }
        let output_count = count_stored_outputs(&self.client)?;
        let Some(error) = find_gap(&directory.get_output_directory(), output_count)? else {
            return directory.publish(&OutputsChecked {}).map(|_| None);
        };
        // During an outage, a file can seem to be missing.
        directory.check_storage()?;
        let reason = format!(
            "the final export would fail: {error}. Restore that file. If it is lost, set \
             launch.export = false, and afterwards run `export --run-dir {} --skip-lost-outputs \
             DIRECTORY`",
            directory.run_directory.display()
        );
        Ok(Some(StopRequest { status: Status::Failed, reason }))
    }

    pub(super) fn start_storing_outputs(self: &Arc<Self>) -> Result<()> {
        let Launch { directory, config, .. } = &self.launch;
        let timeout = config.get_launch_settings().client_timeout.0;
        let client =
            Client::connect_with_timeout(&self.cluster, &self.app, Run::RESULTS_NAME, timeout)?;
        let store =
            OutputStore::new(directory.get_output_directory(), directory.writer.clone(), config)?;
        // The connection has fenced the earlier drivers, so the count is final.
        store.remove_files_after(count_stored_outputs(&client)?)?;
        spawn_final_task("seqmail-outputs", self.clone(), move |_| {
            store.store_outputs(&client).context("cannot store the outputs")
        })
    }
}

fn count_stored_outputs(client: &Client) -> Result<u64> {
    Ok(client.get_pair_counts(ActorId::for_client(Run::RESULTS_NAME))?.handled_total)
}
