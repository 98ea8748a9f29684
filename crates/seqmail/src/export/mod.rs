//! Exports a run's states and outputs as Parquet files. `docs/results.md` describes them.

mod collector;
mod column;
mod key_types;
mod outputs;
mod recorded_type;
mod recording;
mod shape;
mod source;
mod spool;
mod table;

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use seqmail_core::checkpoint::{FormatChanges, Manifest, Record};
use seqmail_core::format::client::SnapshotContent;
use serde::Serialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use self::collector::Collector;
pub(crate) use self::outputs::OutputTypes;
use crate::data_directory::{PathContext, create_directory, sync_path};
use crate::render::claim_name;
use crate::{App, Checkpoint, CheckpointError, Client, Received};

/// The version of the files' layout and columns.
const EXPORT_VERSION: u32 = 3;
const SUMMARY_FILE: &str = "run.json";
/// In the order of publication: the summary marks an export as complete.
const ENTRY_NAMES: [&str; 4] = ["states", "outputs", "recordings", SUMMARY_FILE];
const MAX_FILE_STEM_LENGTH: usize = 48;

/// One Parquet file of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExportedTable {
    pub kind: TableKind,
    /// The name of the actor type, the client or the recorder.
    pub name: String,
    /// Relative to the output directory.
    pub path: PathBuf,
    pub row_count: u64,
    /// The messages that the client has acknowledged, and that the table therefore lacks.
    pub acknowledged_count: u64,
    /// Why some rows have only `encoded_hex` in place of their fields.
    pub render_error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum TableKind {
    States,
    Outputs,
    Recording,
}

/// The outputs that one client has acknowledged, in order from number 1. Any later ones are not read,
/// and none is read before the cut.
/// Each [`Received::mark_lost`] counts in [`ExportedTable::acknowledged_count`].
pub struct StoredOutputs {
    pub client_name: String,
    pub outputs: Box<dyn Iterator<Item = io::Result<Received>>>,
}

#[derive(Debug, thiserror::Error)]
#[error("the output is lost")]
struct LostOutput;

impl Received {
    /// Returns the item of `stored_outputs` that leaves one output out of an export.
    pub fn mark_lost() -> io::Result<Self> {
        Err(io::Error::other(LostOutput))
    }
}

/// An export that is being written. Dropping it removes its files.
struct PendingExport<'a> {
    output_directory: &'a Path,
    staging_directory: TempDir,
    /// What every file says about the run.
    attributes: Value,
    collector: Collector<'a>,
    format_changes: FormatChanges,
}

impl Client {
    /// Writes the states and the unacknowledged outputs of one consistent cut of the running
    /// cluster to `output_directory`. It never replaces an earlier export.
    pub fn export_results(
        &self,
        app: &App,
        output_directory: impl AsRef<Path>,
    ) -> Result<Vec<ExportedTable>, CheckpointError> {
        self.export_results_with_outputs(app, output_directory, Vec::new())
    }

    /// Like [`Checkpoint::export_results_with_outputs`], for a cut of the running cluster.
    pub fn export_results_with_outputs(
        &self,
        app: &App,
        output_directory: impl AsRef<Path>,
        stored_outputs: Vec<StoredOutputs>,
    ) -> Result<Vec<ExportedTable>, CheckpointError> {
        Ok(self.collect_rows(app, output_directory.as_ref())?.publish(stored_outputs)?)
    }

    fn collect_rows<'a>(
        &self,
        app: &'a App,
        directory: &'a Path,
    ) -> Result<PendingExport<'a>, CheckpointError> {
        check_unused(directory)?;
        let start = |manifest: &Manifest| PendingExport::create(app, manifest, directory);
        let content = SnapshotContent::Everything;
        self.fold_snapshot("export_results", content, start, PendingExport::add_record)
    }
}

impl Checkpoint {
    /// Like [`Client::export_results`], for the cut in this file.
    pub fn export_results(
        &self,
        app: &App,
        output_directory: impl AsRef<Path>,
    ) -> Result<Vec<ExportedTable>, CheckpointError> {
        self.export_results_with_outputs(app, output_directory, Vec::new())
    }

    /// Like [`Checkpoint::export_results`], with the outputs that clients have acknowledged.
    pub fn export_results_with_outputs(
        &self,
        app: &App,
        output_directory: impl AsRef<Path>,
        stored_outputs: Vec<StoredOutputs>,
    ) -> Result<Vec<ExportedTable>, CheckpointError> {
        Ok(self.collect_rows(app, output_directory.as_ref())?.publish(stored_outputs)?)
    }

    fn collect_rows<'a>(
        &self,
        app: &'a App,
        output_directory: &'a Path,
    ) -> Result<PendingExport<'a>, CheckpointError> {
        check_unused(output_directory)?;
        let mut export = PendingExport::create(app, &self.manifest, output_directory)?;
        self.visit_records(|record| export.add_record(&record))?;
        Ok(export)
    }
}

impl<'a> PendingExport<'a> {
    fn create(
        app: &'a App,
        manifest: &Manifest,
        output_directory: &'a Path,
    ) -> Result<Self, CheckpointError> {
        let description = &manifest.description;
        crate::checkpoint::check_application_name(app, description)?;
        create_directory(output_directory)?;
        let staging = tempfile::Builder::new().prefix(".partial-").tempdir_in(output_directory);
        let staging_directory = staging.with_path("write to directory", output_directory)?;
        let collector = Collector::new(app, staging_directory.path());
        let attributes = json!({
            "export_version": EXPORT_VERSION,
            "application": description.application_name,
            "version": description.application_version,
            "configuration": serde_json::from_str::<Value>(&description.configuration).ok(),
            "unix_time": manifest.created_at as f64 / 1e6,
        });
        let collector = collector.with_path("write to directory", output_directory)?;
        let format_changes = FormatChanges::new(&description.formats, &app.formats);
        Ok(Self { output_directory, staging_directory, attributes, collector, format_changes })
    }

    fn add_record(&mut self, record: &Record) -> Result<(), CheckpointError> {
        self.format_changes.check_record(record)?;
        Ok(self
            .collector
            .add_record(record)
            .with_path("write to directory", self.output_directory)?)
    }

    fn publish(self, stored_outputs: Vec<StoredOutputs>) -> io::Result<Vec<ExportedTable>> {
        let Self { output_directory, staging_directory, mut attributes, collector, .. } = self;
        let staging = staging_directory.path();
        let tables = collector.finish(stored_outputs)?;
        let has_recording = tables.iter().any(|(builder, _)| builder.is_recording());
        let directory_names = &ENTRY_NAMES[..2 + usize::from(has_recording)];
        for name in directory_names {
            fs::create_dir(staging.join(name)).with_path("write to directory", output_directory)?;
        }
        let (mut stems, mut summaries) = (BTreeSet::new(), Vec::new());
        for (table, rows) in tables {
            let summary = &table.summary;
            let stem = format!(
                "{}/{}",
                ENTRY_NAMES[summary.kind as usize],
                build_file_stem(&summary.name)
            );
            let path = PathBuf::from(claim_name(stem, &mut stems) + ".parquet");
            let result = table.write_file(&staging.join(&path), &rows, &attributes);
            result.with_path("write", &output_directory.join(&path))?;
            summaries.push(ExportedTable { path, ..table.summary });
        }
        attributes["tables"] = json!(summaries);
        let result = fs::write(staging.join(SUMMARY_FILE), format!("{attributes:#}\n"));
        result.with_path("write", &output_directory.join(SUMMARY_FILE))?;
        check_unused(output_directory)?;
        for name in directory_names.iter().chain([&SUMMARY_FILE]) {
            let (source, target) = (staging.join(name), output_directory.join(name));
            sync_path(&source)?;
            fs::rename(source, &target).with_path("write", &target)?;
            sync_path(output_directory)?;
        }
        Ok(summaries)
    }
}

fn check_unused(output_directory: &Path) -> io::Result<()> {
    match ENTRY_NAMES
        .iter()
        .rev()
        .map(|name| output_directory.join(name))
        .find(|path| path.exists())
    {
        Some(path) => {
            let message = format!("{} exists, and an export never replaces it", path.display());
            Err(io::Error::new(ErrorKind::AlreadyExists, message))
        }
        None => Ok(()),
    }
}

/// A name is users' text, so it must not choose the directory.
fn build_file_stem(name: &str) -> String {
    let replace = |character: char| {
        if character.is_alphanumeric() || character == '_' { character } else { '-' }
    };
    name.chars().take(MAX_FILE_STEM_LENGTH).map(replace).collect()
}
