//! Checkpoint files in a directory. `docs/internals/checkpoint-format.md` has their format.

mod directory;
mod error;
mod states;

use std::fs::File;
use std::io::{self, BufReader};
use std::os::unix::ffi::OsStringExt;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, SystemTime};

use seqmail_core::checkpoint::{
    CheckpointReader, Conversion, ConversionBuilder, Entry, Extent, FileError, FormatChanges,
    Inventory, Manifest, Record, RunDescription, SharedFile, ValidationError,
};
use seqmail_core::format::client::SnapshotContent;
use seqmail_core::turn::{Application, TypeFormats, VoterGroups};
use serde_json::{Value, json};

pub use self::directory::accept_own_link;
pub(crate) use self::directory::{PendingCheckpoint, prepare_directory};
pub use self::error::CheckpointError;
pub use self::states::ClientSession;
use crate::data_directory::{CodeEntry, PathContext};
use crate::render::{convert_to_plain_json, render_value};
use crate::{App, NodeOptions};

/// A checkpoint file. It needs no cluster, and is never modified.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    path: PathBuf,
    pub(crate) manifest: Manifest,
}

/// Reads a checkpoint's entries, and as much of each extent as the caller needs.
pub(crate) struct EntryReader<'a> {
    path: &'a Path,
    reader: CheckpointReader<BufReader<File>>,
}

impl EntryReader<'_> {
    pub fn read_entry(&mut self) -> Result<Option<Entry>, CheckpointError> {
        self.reader.skip_to_entry().map_err(|error| describe_file_error(self.path, error))
    }

    pub fn read_extent(
        &mut self,
        extent: Extent,
        content: SnapshotContent,
    ) -> Result<Vec<Record>, CheckpointError> {
        self.reader
            .read_extent(extent, content)
            .map_err(|error| describe_file_error(self.path, error))
    }

    /// Verifies all checksums of `extents`.
    pub fn check_extents(&mut self, extents: &[Extent]) -> Result<(), CheckpointError> {
        let content = SnapshotContent::Everything;
        extents.iter().try_for_each(|extent| self.read_extent(*extent, content).map(drop))
    }
}

impl Checkpoint {
    /// Opens a checkpoint file, or the newest one in a directory. It reads only the manifest.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, CheckpointError> {
        let path = path.as_ref();
        if path.is_dir() {
            return Self::find_newest(path)?.ok_or_else(|| CheckpointError::NotFound(path.into()));
        }
        Ok(Self { path: path.into(), manifest: open_reader(path)?.1 })
    }

    /// Returns `None` if `directory` has no checkpoint or does not exist. A damaged checkpoint is
    /// an error, and is never passed over for an older one.
    pub fn find_newest(directory: impl AsRef<Path>) -> Result<Option<Self>, CheckpointError> {
        directory::find_newest_file(directory.as_ref())?.map(Self::open).transpose()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the time of the cut, by the clock of the machine that wrote the file.
    pub fn get_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.manifest.created_at)
    }

    pub fn get_description(&self) -> &RunDescription {
        &self.manifest.description
    }

    /// Returns the senders that waited for room, if the steps were paused.
    #[doc(hidden)]
    pub fn get_held_senders(&self) -> Option<std::sync::Arc<crate::HeldSenders>> {
        self.manifest.held_senders.clone()
    }

    /// Reads the whole file, and checks that `app` can resume it. Any version of `app` can,
    /// unless it changes a voter group whose messages are queued, or the format of a stored value.
    pub fn validate(&self, app: &App) -> Result<(), CheckpointError> {
        let (_, _, extents) = self.prepare_restore(app, &app.build_application(), |_| {})?;
        self.open_entries()?.check_extents(&extents)
    }

    /// `application` is that of `app`. It calls `visit` with each record, and returns the extents,
    /// whose large states it has not read.
    pub(crate) fn prepare_restore<'a>(
        &'a self,
        app: &App,
        application: &'a Application,
        mut visit: impl FnMut(&Record),
    ) -> Result<(Inventory, Conversion<'a>, Vec<Extent>), CheckpointError> {
        check_application_name(app, self.get_description())?;
        let describe = |error| CheckpointError::Invalid { path: self.path.clone(), error };
        let mut inventory = Inventory::default();
        let mut builder = ConversionBuilder::new(application, &self.manifest);
        let changes = FormatChanges::new(&self.get_description().formats, &app.formats);
        let describe_change = |change| describe(ValidationError::OtherFormat(change));
        let mut format_check = changes.start_queue_check(application);
        let extents = self.visit_entries(SnapshotContent::Counters, |record| {
            visit(&record);
            changes.check_record(&record).map_err(describe_change)?;
            format_check.iter_mut().for_each(|check| check.add_record(&record));
            builder.add_record(&record);
            inventory.add_record(&record).map_err(describe)
        })?;
        let unknown_groups =
            inventory.check_application(application, &self.manifest.shard_map).map_err(describe)?;
        let conversion = builder.finish();
        if let Some(mut queue_check) = conversion.start_queue_check() {
            self.visit_entries(SnapshotContent::Counters, |record| {
                queue_check.add_record(&record);
                Ok(())
            })?;
            queue_check.finish().map_err(describe)?;
        }
        format_check.map_or(Ok(()), |check| check.finish()).map_err(describe_change)?;
        for group in unknown_groups {
            tracing::warn!(
                "the application does not register group {group} of {}. Its actors are kept, and \
                 any that has a message or a timer is suspended",
                self.path.display()
            );
        }
        Ok((inventory, conversion, extents))
    }

    /// Calls `visit` with each record, in order. Only `Ok` means that the file is intact.
    pub(crate) fn visit_records(
        &self,
        visit: impl FnMut(Record) -> Result<(), CheckpointError>,
    ) -> Result<(), CheckpointError> {
        self.visit_entries(SnapshotContent::Everything, visit).map(drop)
    }

    /// Like `visit_records`, with only `content` of the extents, which it returns.
    pub(crate) fn visit_entries(
        &self,
        content: SnapshotContent,
        mut visit: impl FnMut(Record) -> Result<(), CheckpointError>,
    ) -> Result<Vec<Extent>, CheckpointError> {
        let (mut reader, mut extents) = (self.open_entries()?, Vec::new());
        while let Some(entry) = reader.read_entry()? {
            match entry {
                Entry::Record(record) => visit(record)?,
                Entry::Extent(extent) => {
                    extents.push(extent);
                    reader.read_extent(extent, content)?.into_iter().try_for_each(&mut visit)?;
                }
            }
        }
        Ok(extents)
    }

    pub(crate) fn open_entries(&self) -> Result<EntryReader<'_>, CheckpointError> {
        let (reader, manifest) = open_reader(&self.path)?;
        if manifest != self.manifest {
            return Err(CheckpointError::Replaced(self.path.clone()));
        }
        Ok(EntryReader { path: &self.path, reader })
    }
}

/// Returns how nodes find the checkpoint at `path`.
pub(crate) fn build_shared_file(path: &Path, manifest: &Manifest) -> io::Result<SharedFile> {
    let path = path::absolute(path).with_path("resolve", path)?.into_os_string().into_vec();
    Ok(SharedFile { path: path.into(), checkpoint_id: manifest.checkpoint_id })
}

pub(crate) fn check_application_name(
    app: &App,
    description: &RunDescription,
) -> Result<(), CheckpointError> {
    let (found, expected) = (description.application_name.clone(), app.name.clone());
    if found == expected {
        Ok(())
    } else {
        Err(CheckpointError::OtherApplication { found, expected })
    }
}

/// Returns what a node's checkpoints say about its run.
pub(crate) fn describe_run(
    app: &App,
    options: &NodeOptions,
    code: &[CodeEntry],
    formats: TypeFormats,
) -> RunDescription {
    let mut timeouts = json!(options.timeouts);
    for timeout in timeouts.as_object_mut().into_iter().flat_map(|fields| fields.values_mut()) {
        if let Ok(duration) = serde_json::from_value::<Duration>(timeout.clone()) {
            *timeout = Value::from(duration.as_secs_f64());
        }
    }
    let parameters = render_value(&options.parameters).map(convert_to_plain_json).ok();
    let configuration = json!({"application": parameters, "code": code, "limits": options.limits, "timeouts": timeouts});
    RunDescription {
        application_name: app.name.clone(),
        application_version: app.get_identity()[app.name.len() + 1..].to_owned(),
        configuration: configuration.to_string(),
        // Each snapshot adds those that its node then knows.
        voter_groups: VoterGroups::default(),
        formats,
    }
}

fn open_reader(
    path: &Path,
) -> Result<(CheckpointReader<BufReader<File>>, Manifest), CheckpointError> {
    let file = File::open(path).map_err(FileError::from);
    (file.and_then(|file| CheckpointReader::new(BufReader::new(file))))
        .map_err(|error| describe_file_error(path, error))
}

fn describe_file_error(path: &Path, error: FileError) -> CheckpointError {
    CheckpointError::File { path: path.into(), error }
}
