//! Moves the outputs for `Run::RESULTS_NAME` and the rows of recorders to the run directory, so that any amount reaches the
//! export. The cluster holds only `client_backlog_bytes` of them.
//!
//! A file is named by the number of its first output, and is durable before its outputs are
//! acknowledged. A new driver therefore starts at a file's boundary. It first removes the later
//! files, which are unacknowledged or from after an abandoned checkpoint.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use crc_fast::crc32_iscsi;
use seqmail::{ActorId, App, Client, Received, Recorder, StoredOutputs};

use super::outage::retry_storage_errors;
use super::run::Run;
use super::shared_file::{Writer, create_directory, list_names};
use crate::Config;

/// Outputs that do not fill a file stay in the cluster.
pub struct OutputStore {
    directory: PathBuf,
    writer: Writer,
    file_bytes: usize,
    outputs: Vec<Received>,
    byte_count: usize,
}

/// A client whose outputs are stored.
pub struct OutputStream {
    pub client_name: String,
    /// `None` if the code does not declare it.
    pub recorder_name: Option<String>,
    pub directory: PathBuf,
}

/// What an export does about a file that is missing or damaged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gaps {
    Refused,
    Skipped,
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

    /// Otherwise an export that skips a gap could take such a file for the next one.
    pub fn remove_files_after(&self, acknowledged_count: u64) -> Result<()> {
        let mut numbers = list_first_numbers(&self.directory)?
            .into_iter()
            .filter(|number| *number > acknowledged_count);
        numbers
            .try_for_each(|number| self.writer.remove_entry(&build_path(&self.directory, number)))
    }

    /// Receives, stores and acknowledges outputs until an error. `observe` gets each one.
    pub fn store_outputs(mut self, client: &Client, observe: impl Fn(&Received)) -> Result<()> {
        loop {
            if let Some(output) = client.receive_timeout(Duration::from_secs(60))? {
                observe(&output);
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

/// Returns the streams of `app`, and those of any recorder that earlier code has declared.
pub fn list_streams(app: &App, output_directory: &Path) -> Result<Vec<OutputStream>> {
    let names = output_directory.try_exists()?.then(|| list_names(output_directory)).transpose()?;
    let mut names = names.unwrap_or_default();
    names.extend(list_stream_names(app));
    let build_stream = |client_name: String| {
        let recorder = app.get_recorders().find(|it| it.get_client_name() == client_name);
        let recorder_name = recorder.map(|recorder| recorder.get_name().to_owned());
        let directory = find_stream_directory(output_directory, &client_name)?;
        Some(OutputStream { client_name, recorder_name, directory })
    };
    Ok(names.into_iter().filter_map(build_stream).collect())
}

/// Returns the client names of the streams that `app` declares.
pub fn list_stream_names(app: &App) -> Vec<String> {
    let recorders = app.get_recorders().map(Recorder::get_client_name);
    [Run::RESULTS_NAME.to_owned()].into_iter().chain(recorders).collect()
}

pub fn find_stream_directory(output_directory: &Path, client_name: &str) -> Option<PathBuf> {
    if client_name == Run::RESULTS_NAME {
        return Some(output_directory.to_owned());
    }
    Recorder::parse_client_name(client_name).map(|_| output_directory.join(client_name))
}

pub fn open_streams(app: &App, output_directory: &Path, gaps: Gaps) -> Result<Vec<StoredOutputs>> {
    let open_stream = |OutputStream { client_name, directory, .. }| StoredOutputs {
        client_name,
        outputs: read_for_export(&directory, gaps),
    };
    Ok(list_streams(app, output_directory)?.into_iter().map(open_stream).collect())
}

/// Iterates from output 1, and ends with an error at the first file that is missing.
pub fn read_outputs(directory: &Path) -> impl Iterator<Item = io::Result<Received>> + use<> {
    let (directory, mut outputs, mut number) = (directory.to_owned(), Vec::new().into_iter(), 0);
    std::iter::from_fn(move || {
        number += 1;
        if outputs.len() == 0 {
            match read_file(&directory, number) {
                Ok(file_outputs) => outputs = file_outputs.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        let (sender, payload) = outputs.next()?;
        Some(Ok(Received { number, sender, payload: payload.into() }))
    })
}

/// Like `read_outputs`, with `Received::mark_lost` for each number in a gap that is skipped.
fn read_for_export(directory: &Path, gaps: Gaps) -> Box<dyn Iterator<Item = io::Result<Received>>> {
    if gaps == Gaps::Refused {
        let add_advice = |error: io::Error| match is_lost(&error) {
            true => io::Error::new(
                error.kind(),
                format!("{error}; `export --skip-lost-outputs` exports the rest"),
            ),
            false => error,
        };
        return Box::new(read_outputs(directory).map(move |result| result.map_err(add_advice)));
    }
    let (directory, mut first_numbers) = (directory.to_owned(), BTreeSet::new());
    let (mut outputs, mut is_after_gap) = (Vec::new().into_iter(), false);
    Box::new((1..).map(move |number| {
        // A running launch adds files until the export's cut, which precedes the first read.
        if number == 1 {
            first_numbers = list_first_numbers(&directory).map_err(io::Error::other)?;
        }
        if first_numbers.contains(&number) {
            if outputs.len() == 0 {
                outputs = match read_file(&directory, number) {
                    Err(error) if is_lost(&error) => Vec::new().into_iter(),
                    result => result?.into_iter(),
                };
            } else if is_after_gap {
                // Releases up to `b49ea67` keep the files from after an abandoned checkpoint.
                let path = build_path(&directory, number);
                return Err(io::Error::other(format!(
                    "{} overlaps the file before it; delete the older one, which is from an abandoned launch",
                    path.display()
                )));
            }
        }
        is_after_gap |= outputs.len() == 0;
        let Some((sender, payload)) = outputs.next() else { return Received::mark_lost() };
        Ok(Received { number, sender, payload: payload.into() })
    }))
}

/// Returns the error of the first file that is missing or damaged, among those of `output_count` outputs.
pub fn find_gap(directory: &Path, output_count: u64) -> io::Result<Option<io::Error>> {
    match read_outputs(directory).take(output_count as usize).find_map(Result::err) {
        Some(error) if !is_lost(&error) => Err(error),
        gap => Ok(gap),
    }
}

pub fn encode_file(outputs: &[Received]) -> Result<Vec<u8>> {
    let rows: Vec<_> = outputs.iter().map(|output| (output.sender, &output.payload)).collect();
    let body = postcard::to_stdvec(&rows)?;
    Ok([HEADER, &crc32_iscsi(&body).to_le_bytes(), &body].concat())
}

pub fn decode_file(bytes: &[u8]) -> io::Result<Vec<(ActorId, Vec<u8>)>> {
    let copy_payload = |(sender, payload): (_, &[u8])| (sender, payload.to_vec());
    (bytes.strip_prefix(HEADER).and_then(<[u8]>::split_first_chunk))
        .filter(|(checksum, body)| **checksum == crc32_iscsi(body).to_le_bytes())
        .and_then(|(_, body)| postcard::from_bytes::<Vec<_>>(body).ok())
        .map(|rows| rows.into_iter().map(copy_payload).collect())
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "invalid header or checksum"))
}

const HEADER: &[u8] = b"seqmail outputs, version 1\n";
/// Delivery to a client pauses while several MiB are unacknowledged.
const MAX_FILE_BYTES: usize = 1 << 20;
/// At least what flow control counts for a message beyond its payload.
const OUTPUT_OVERHEAD_BYTES: usize = 64;

fn read_file(directory: &Path, first_number: u64) -> io::Result<Vec<(ActorId, Vec<u8>)>> {
    let path = build_path(directory, first_number);
    fs::read(&path).and_then(|bytes| decode_file(&bytes)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}

fn is_lost(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}

fn list_first_numbers(directory: &Path) -> Result<BTreeSet<u64>> {
    let names = directory.try_exists()?.then(|| list_names(directory)).transpose()?;
    let parse = |name: String| name.strip_suffix(".outputs")?.parse().ok();
    Ok(names.into_iter().flatten().filter_map(parse).collect())
}

fn build_path(directory: &Path, first_number: u64) -> PathBuf {
    directory.join(format!("{first_number:012}.outputs"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_that_is_stored_before_the_cut_is_not_skipped() {
        let directory = tempfile::tempdir().unwrap();
        let mut outputs = read_for_export(directory.path(), Gaps::Skipped);
        let output = Received { number: 1, sender: ActorId::default(), payload: vec![7].into() };
        fs::write(build_path(directory.path(), 1), encode_file(&[output]).unwrap()).unwrap();
        assert_eq!(outputs.next().unwrap().unwrap().payload, [7][..]);
    }
}
