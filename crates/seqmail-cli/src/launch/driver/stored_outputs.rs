//! The driver's check of the stored outputs, and its threads that store and plot more.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use seqmail::{ActorId, Backlog, Client, Received};

use super::Driver;
use crate::launch::Launch;
use crate::launch::monitor::spawn_final_task;
use crate::launch::output_log::{
    OutputStore, OutputStream, find_gap, list_stream_names, list_streams, read_outputs,
};
use crate::launch::output_sessions::start_storing;
use crate::launch::plots::Plots;
use crate::launch::records::{OutputsChecked, Status, StopRequest};
use crate::launch::run::poll_until;

impl Driver {
    /// Returns a request to stop if the final export would fail. Each launch reads the files once.
    pub(super) fn check_stored_outputs(&self) -> Result<Option<StopRequest>> {
        let Launch { directory, config, .. } = &self.launch;
        if !config.get_launch_settings().should_export
            || directory.read::<OutputsChecked>()?.is_some()
        {
            return Ok(None);
        }
        let find_stream_gap = |stream: OutputStream| {
            let output_count = count_stored_outputs(&self.client, &stream.client_name)?;
            anyhow::Ok(find_gap(&stream.directory, output_count)?)
        };
        let mut streams = list_streams(&self.app, &directory.get_output_directory())?.into_iter();
        let Some(error) = streams.find_map(|it| find_stream_gap(it).transpose()).transpose()?
        else {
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
        let streams = list_streams(&self.app, &self.launch.directory.get_output_directory())?;
        let declared_names = list_stream_names(&self.app);
        for stream in streams {
            // Any other directory may be the user's copy of a stream, whose files must stay.
            if declared_names.contains(&stream.client_name)
                || count_stored_outputs(&self.client, &stream.client_name)? > 0
            {
                self.start_storing_stream(stream)?;
            }
        }
        if self.app.get_recorders().next().is_none() {
            return Ok(());
        }
        spawn_final_task("seqmail-plots", self.clone(), |driver| {
            loop {
                thread::sleep(PLOT_INTERVAL);
                driver.save_plots(false);
            }
        })
    }

    /// Lets the rows of the final cut reach the plots, since a stopped cluster delivers nothing.
    pub(super) fn wait_for_plots(&self, backlog: &Backlog) -> Result<()> {
        let clients = self.app.get_recorders().map(|it| ActorId::for_client(&it.get_client_name()));
        let row_count = clients.filter_map(|client| backlog.output_counts.get(&client)).sum();
        let start = Instant::now();
        poll_until(|| {
            Ok(self.plots.get_row_count() >= row_count || start.elapsed() > PLOT_TIMEOUT)
        })?;
        self.save_plots(self.plots.get_row_count() >= row_count);
        Ok(())
    }

    /// No result depends on the plots, and the next call tries again.
    pub(super) fn save_plots(&self, is_complete: bool) {
        if let Err(error) = self.plots.save_curves(&self.launch.directory, is_complete) {
            tracing::debug!("cannot save the plots: {error:#}");
        }
    }

    fn start_storing_stream(self: &Arc<Self>, stream: OutputStream) -> Result<()> {
        let (Launch { directory, config, .. }, name) = (&self.launch, &stream.client_name);
        let timeout = config.get_launch_settings().client_timeout.0;
        let client = Client::connect_with_timeout(&self.cluster, &self.app, name, timeout)?;
        let store = OutputStore::new(stream.directory.clone(), directory.writer.clone(), config)?;
        // The connection has fenced the earlier drivers, so the count is final.
        let stored_count = count_stored_outputs(&client, name)?;
        start_storing(&stream.directory, &directory.writer, stored_count)?;
        store.remove_files_after(stored_count)?;
        if let Some(recorder) = stream.recorder_name.clone().filter(|_| stored_count > 0) {
            let driver = self.clone();
            thread::Builder::new().name("seqmail-replot".to_owned()).spawn(move || {
                plot_stored_rows(&driver.plots, &recorder, &stream.directory, stored_count);
            })?;
        }
        spawn_final_task("seqmail-outputs", self.clone(), move |driver| {
            let plot_row = |output: &Received| {
                stream
                    .recorder_name
                    .iter()
                    .for_each(|it| _ = driver.plots.add_row(it, &output.payload));
            };
            store.store_outputs(&client, plot_row).context("cannot store the outputs")
        })
    }
}

const PLOT_TIMEOUT: Duration = Duration::from_secs(10);
const PLOT_INTERVAL: Duration = Duration::from_millis(500);
/// A recorder whose first rows have no scalar is not read further for the plots.
const MAX_ROWS_WITHOUT_SCALAR: u64 = 100_000;

fn plot_stored_rows(plots: &Plots, recorder: &str, directory: &Path, row_count: u64) {
    let (mut has_scalar, mut read_count) = (false, 0);
    for row in read_outputs(directory).take(row_count as usize).map_while(Result::ok) {
        has_scalar |= plots.add_row(recorder, &row.payload);
        read_count += 1;
        if !has_scalar && read_count == MAX_ROWS_WITHOUT_SCALAR {
            break;
        }
    }
    plots.skip_rows(row_count - read_count);
}

fn count_stored_outputs(client: &Client, client_name: &str) -> Result<u64> {
    Ok(client.get_handled_total(ActorId::for_client(client_name))?)
}
