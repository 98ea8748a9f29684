//! Writes a checkpoint of the running cluster, with the result files that agree with its cut.
//!
//! The files are read before the cut, so they have nothing of later steps. The hooks are held from
//! before that until the cut, so the files have all that preceded an acknowledgement or a send.

use std::mem;
use std::path::Path;

use anyhow::Result;
use seqmail::{Checkpoint, CheckpointError, Client};

use super::Driver;
use super::result_capture::{capture_files, read_tree_version};
use super::snapshot_files::StoredTree;
use crate::launch::hook_gate::HookHold;
use crate::launch::latest_checkpoint::get_checkpoint_name;
use crate::launch::records::StopRequest;
use crate::launch::shared_file::read_text;

impl Driver {
    /// Replaces the launch's previous periodic checkpoint, whichever driver wrote it. Hold `lock_ending`.
    /// `earlier_files` shorten the hold, since their unchanged content is not read again.
    pub fn replace_checkpoint(&self, earlier_files: Option<&StoredTree>) -> Result<Checkpoint> {
        let checkpoint = self.write_checkpoint(|client, path| {
            let write =
                |should_release| self.write_with_files(client, path, earlier_files, should_release);
            write(true)?.map_or_else(|| Ok(write(false)?.expect("the hold lasts")), Ok)
        })?;
        let (directory, name) = (&self.launch.directory, get_checkpoint_name(&checkpoint));
        let record_path = directory.get_periodic_record_path();
        let older_name = read_text(&record_path)?.filter(|older_name| name != *older_name);
        directory.writer.replace_bytes(&record_path, name.as_os_str().as_encoded_bytes())?;
        if let Some(name) = older_name {
            directory.writer.remove_entry(&directory.get_checkpoint_directory().join(name))?;
        }
        self.results.remove_earlier_files(&checkpoint);
        Ok(checkpoint)
    }

    /// With `should_release`, the hooks continue once the cut is taken. It then returns `None` if that
    /// cut is lost, and they have changed a file before the next one.
    fn write_with_files(
        &self,
        client: &Client,
        path: &Path,
        earlier_files: Option<&StoredTree>,
        should_release: bool,
    ) -> Result<Option<Checkpoint>> {
        let hold = HookHold::start();
        let (files, version) =
            capture_files(&self.results.path, &self.launch.directory.writer, &hold, || {
                self.results.store_checkpoint_files(earlier_files)
            })?;
        if let Ok(Some(StopRequest { .. })) = self.launch.directory.read() {
            // The stop continues this hold, so that it does not wait for the same writer again.
            mem::forget(HookHold::start());
        }
        let (mut hold, mut is_outdated) = (Some(hold), false);
        let result = client.write_checkpoint_with_check(path, || {
            if should_release && hold.take().is_none() {
                is_outdated = read_tree_version(&self.results.path).ok() != Some(version);
            }
            !is_outdated
        });
        drop(hold);
        let checkpoint = match result {
            Err(CheckpointError::Unstable(_)) if is_outdated => return Ok(None),
            result => result?,
        };
        self.results.publish_checkpoint_files(&files, &checkpoint).map(|()| Some(checkpoint))
    }
}
