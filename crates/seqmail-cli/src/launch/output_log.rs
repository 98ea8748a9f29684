//! Moves the outputs for `Run::RESULTS_NAME` to the run directory, so that any amount reaches the
//! export. The cluster holds only `client_backlog_bytes` of them.
//!
//! A file is named by the number of its first output, and is durable before its outputs are
//! acknowledged. A new driver therefore starts at a file's boundary, and replaces the file that is
//! there. Files from after an abandoned checkpoint are replaced too, or are never reached.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use crc_fast::crc32_iscsi;
use seqmail::{ActorId, Client, Received};

use super::outage::retry_storage_errors;
use super::shared_file::{Writer, create_directory};
use crate::Config;

/// Outputs that do not fill a file stay in the cluster.
pub struct OutputStore {
    directory: PathBuf,
    writer: Writer,
    file_bytes: usize,
    outputs: Vec<Received>,
    byte_count: usize,
}

impl OutputStore {
    pub fn new(directory: PathBuf, writer: Writer, config: &Config) -> Result<Self> {
        let backlog_bytes = config.build_node_options(PathBuf::new())?.limits.client_backlog_bytes;
        let file_bytes = (backlog_bytes / 16).clamp(1, MAX_FILE_BYTES);
        Ok(Self { directory, writer, file_bytes, outputs: Vec::new(), byte_count: 0 })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Receives, stores and acknowledges outputs until an error.
    pub fn store_outputs(mut self, client: &Client) -> Result<()> {
        loop {
            if let Some(output) = client.receive_timeout(Duration::from_secs(60))? {
                self.add_output(client, output)?;
            }
        }
    }

    /// `output` must be the next one of `client`.
    pub fn add_output(&mut self, client: &Client, output: Received) -> Result<()> {
        let last_number = output.number;
        self.byte_count += output.payload.len() + OUTPUT_OVERHEAD_BYTES;
        self.outputs.push(output);
        if self.byte_count >= self.file_bytes {
            let path = build_path(&self.directory, self.outputs[0].number);
            let bytes = encode_file(&self.outputs)?;
            retry_storage_errors(|| {
                create_directory(&self.directory)?;
                self.writer.replace_bytes(&path, &bytes)
            })?;
            (self.outputs, self.byte_count) = (Vec::new(), 0);
            client.start_acknowledge(last_number)?;
        }
        Ok(())
    }
}

/// Iterates from output 1, and ends with an error at the first file that is missing.
pub fn read_outputs(directory: &Path) -> impl Iterator<Item = io::Result<Received>> + use<> {
    let (directory, mut outputs, mut number) = (directory.to_owned(), Vec::new().into_iter(), 0);
    std::iter::from_fn(move || {
        number += 1;
        if outputs.len() == 0 {
            let path = build_path(&directory, number);
            match fs::read(&path).and_then(|bytes| decode_file(&bytes)) {
                Ok(file_outputs) => outputs = file_outputs.into_iter(),
                Err(error) => {
                    let message = format!("cannot read {}: {error}", path.display());
                    return Some(Err(io::Error::new(error.kind(), message)));
                }
            }
        }
        let (sender, payload) = outputs.next()?;
        Some(Ok(Received { number, sender, payload: payload.into() }))
    })
}

pub fn encode_file(outputs: &[Received]) -> Result<Vec<u8>> {
    let rows: Vec<_> = outputs.iter().map(|output| (output.sender, &output.payload)).collect();
    let body = postcard::to_stdvec(&rows)?;
    Ok([HEADER, &crc32_iscsi(&body).to_le_bytes(), &body].concat())
}

pub fn decode_file(bytes: &[u8]) -> io::Result<Vec<(ActorId, Vec<u8>)>> {
    (bytes.strip_prefix(HEADER).and_then(<[u8]>::split_first_chunk))
        .filter(|(checksum, body)| **checksum == crc32_iscsi(body).to_le_bytes())
        .and_then(|(_, body)| postcard::from_bytes(body).ok())
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "invalid header or checksum"))
}

const HEADER: &[u8] = b"seqmail outputs, version 1\n";
/// Delivery to a client pauses while several MiB are unacknowledged.
const MAX_FILE_BYTES: usize = 1 << 20;
/// At least what flow control counts for a message beyond its payload.
const OUTPUT_OVERHEAD_BYTES: usize = 64;

fn build_path(directory: &Path, first_number: u64) -> PathBuf {
    directory.join(format!("{first_number:012}.outputs"))
}
