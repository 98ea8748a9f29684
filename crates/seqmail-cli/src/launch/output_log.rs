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

use super::shared_file::{create_directory, replace_bytes};

/// Receives, stores and acknowledges outputs until an error. Those that do not fill a file stay in
/// the cluster.
pub fn store_outputs(client: &Client, directory: &Path, backlog_bytes: usize) -> Result<()> {
    let file_bytes = (backlog_bytes / 16).clamp(1, MAX_FILE_BYTES);
    loop {
        let (mut outputs, mut byte_count) = (Vec::new(), 0);
        while byte_count < file_bytes {
            if let Some(output) = client.receive_timeout(Duration::from_secs(60))? {
                byte_count += output.payload.len() + OUTPUT_OVERHEAD_BYTES;
                outputs.push(output);
            }
        }
        create_directory(directory)?;
        replace_bytes(&build_path(directory, outputs[0].number), &encode_file(&outputs)?)?;
        client.start_acknowledge(outputs[outputs.len() - 1].number)?;
    }
}

/// Iterates from output 1, and ends with an error at the first file that is missing.
pub fn read_outputs(directory: &Path) -> impl Iterator<Item = io::Result<Received>> {
    let (mut outputs, mut number) = (Vec::new().into_iter(), 0);
    std::iter::from_fn(move || {
        number += 1;
        if outputs.len() == 0 {
            let path = build_path(directory, number);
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
