//! A node's reads and writes of a checkpoint file, which its driver runs outside the event loop.

use std::io::{self, Read, Seek, SeekFrom, Write};

use super::snapshots::SnapshotKey;
use super::{Node, Output};
use crate::checkpoint::{
    Extent, ExtentContent, FileError, ImportBatch, Record, SharedFile, has_checkpoint_id,
    read_extent,
};
use crate::format::client::{RequestId, SnapshotContent};
use crate::id::ConnectionId;
use crate::placement::ShardMap;

#[derive(Debug)]
pub struct FileJob {
    connection: ConnectionId,
    file: SharedFile,
    task: FileTask,
}

#[derive(Debug)]
pub(super) enum FileTask {
    /// Only checks that the node can open the file for writing.
    Probe(SnapshotKey),
    Write(SnapshotKey, Extent, ExtentContent),
    Import {
        request_id: RequestId,
        batch: ImportBatch,
        extent: Extent,
        shard_map: ShardMap,
    },
}

pub struct FinishedFileJob {
    job: FileJob,
    /// `None` after an error.
    output: Option<FileOutput>,
}

#[derive(Default)]
struct FileOutput {
    checksum: u64,
    records: Vec<Record>,
}

impl FileJob {
    pub fn get_path(&self) -> &[u8] {
        &self.file.path
    }

    /// Whether the job only checks that the node can write the file.
    pub fn is_probe(&self) -> bool {
        matches!(self.task, FileTask::Probe(_))
    }

    pub fn needs_write_access(&self) -> bool {
        !matches!(self.task, FileTask::Import { .. })
    }

    /// `file` is the result of opening the path without creating it. Its `flush` must make the
    /// written bytes durable.
    pub fn run(self, file: io::Result<impl Read + Write + Seek>) -> FinishedFileJob {
        let output = file.map_err(FileError::from).and_then(|file| self.run_task(file));
        if let Err(error) = &output {
            let path = String::from_utf8_lossy(self.get_path());
            tracing::info!("cannot use checkpoint {path}, so its client does the I/O: {error}");
        }
        FinishedFileJob { job: self, output: output.ok() }
    }

    fn run_task(&self, mut file: impl Read + Write + Seek) -> Result<FileOutput, FileError> {
        let (checkpoint_id, mut output) = (self.file.checkpoint_id, FileOutput::default());
        if !has_checkpoint_id(&mut file, checkpoint_id)? {
            return Err(io::Error::other("this node has another file at that path").into());
        }
        match &self.task {
            FileTask::Probe(_) => {}
            FileTask::Write(_, extent, content) => {
                file.seek(SeekFrom::Start(extent.offset))?;
                output.checksum = content.write(checkpoint_id, *extent, &mut file)?;
                file.flush()?;
            }
            FileTask::Import { batch, extent, shard_map, .. } => {
                file.seek(SeekFrom::Start(extent.offset))?;
                let records =
                    read_extent(checkpoint_id, *extent, SnapshotContent::Everything, &mut file)?;
                let select_shard = |record: Record| record.select_shard(shard_map, batch.shard);
                output.records = records.into_iter().filter_map(select_shard).collect();
            }
        }
        Ok(output)
    }
}

impl Node {
    pub fn handle_finished_file_job(&mut self, FinishedFileJob { job, output }: FinishedFileJob) {
        match job.task {
            FileTask::Probe(key) => self.finish_probe(job.connection, key, output.is_some()),
            FileTask::Write(key, ..) => {
                self.finish_write(job.connection, key, output.map(|output| output.checksum));
            }
            FileTask::Import { request_id, batch, .. } => {
                let records = output.map(|output| output.records);
                self.finish_extent_import(job.connection, request_id, &batch, records);
            }
        }
    }

    pub(super) fn start_file_job(
        &mut self,
        connection: ConnectionId,
        file: SharedFile,
        task: FileTask,
    ) {
        self.outputs.push_back(Output::File(Box::new(FileJob { connection, file, task })));
    }
}
