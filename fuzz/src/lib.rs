//! The bodies of the fuzz targets. `docs/internals/fuzzing.md` says what each one covers.
//!
//! Most targets do not take the input as the bytes to decode. They take it as edits to what a
//! running cluster really sends and stores, so they pass the outer encodings in any format version.

mod checkpoint;
mod cluster;
mod edit;
mod files;
mod host_list;
mod interceptor;
mod journal;
mod launch_files;
mod state;
mod tls;
mod user_files;
mod workload;

use arbitrary::{Arbitrary, Unstructured};
use bytes::Bytes;
use seqmail::fuzzing::FrameDecoder;
use seqmail_core::fuzzing::{apply_updates, build_data_messages, read_data_messages};
use seqmail_core::turn::Vote;

pub use crate::checkpoint::fuzz_checkpoint_file;
use crate::cluster::run_cluster;
use crate::edit::Edit;
pub use crate::files::{fuzz_cluster_file, fuzz_events_file, fuzz_identity_file};
pub use crate::host_list::fuzz_host_list;
use crate::interceptor::Traffic;
pub use crate::journal::fuzz_journal_files;
pub use crate::launch_files::{fuzz_input_digests, fuzz_stored_outputs};
pub use crate::state::fuzz_saved_state;
pub use crate::tls::fuzz_tls_records;
pub use crate::user_files::{fuzz_config_file, fuzz_edge_list};

pub fn fuzz_hello(input: &[u8]) {
    run_cluster(Traffic::Hello, parse_input(input));
}

pub fn fuzz_peer_frames(input: &[u8]) {
    run_cluster(Traffic::Peer, parse_input(input));
}

pub fn fuzz_consensus_messages(input: &[u8]) {
    run_cluster(Traffic::Consensus, parse_input(input));
}

pub fn fuzz_client_requests(input: &[u8]) {
    run_cluster(Traffic::Request, parse_input(input));
}

pub fn fuzz_client_responses(input: &[u8]) {
    run_cluster(Traffic::Response, parse_input(input));
}

pub fn fuzz_journal_entries(input: &[u8]) {
    run_cluster(Traffic::JournalEntry, parse_input(input));
}

/// The input is a series of updates, separated by the byte 0xfe.
pub fn fuzz_updates(input: &[u8]) {
    apply_updates(input.split(|byte| *byte == 0xfe).map(Bytes::copy_from_slice));
}

/// Each step of the input is one of the valid messages and its edits, or a sweep for unused routes.
pub fn fuzz_data_messages(input: &[u8]) {
    let valid = build_data_messages();
    assert_eq!(read_data_messages(valid.iter().map(Vec::as_slice)), 18);
    let steps: Vec<(u8, Vec<Edit>)> = parse_input(input);
    let build_body = |(index, edits): &(u8, Vec<Edit>)| {
        let mut body =
            valid.get(usize::from(*index) % (valid.len() + 1)).cloned().unwrap_or_default();
        edits.iter().for_each(|edit| edit.apply(&mut body));
        body
    };
    let bodies: Vec<_> = steps.iter().map(build_body).collect();
    read_data_messages(bodies.iter().map(Vec::as_slice));
}

/// The value must be what follows the varint header, whose lowest bit says whether there is one.
pub fn fuzz_vote(input: &[u8]) {
    let Ok(vote) = Vote::decode(input) else { return };
    let header_length = input.iter().position(|byte| byte & 0x80 == 0).map_or(0, |index| index + 1);
    let has_value = input.first().is_some_and(|byte| byte & 1 == 1);
    assert_eq!(vote.value, has_value.then_some(&input[header_length..]));
}

/// The first byte is the size of each read. The frames must be exactly those in the stream.
pub fn fuzz_framing(input: &[u8]) {
    let Some((&read_bytes, stream)) = input.split_first() else { return };
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    let mut reads = stream.chunks(usize::from(read_bytes) + 1);
    let result = reads.try_for_each(|bytes| decoder.decode_read(bytes.chunks(7), &mut frames));
    let mut remainder = stream;
    for frame in frames {
        let encoded = [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat();
        remainder = remainder.strip_prefix(&encoded[..]).expect("the frame is in the stream");
    }
    if let Some((header, body)) = remainder.split_first_chunk() {
        let length = u32::from_le_bytes(*header) as usize;
        assert!(length > body.len(), "a complete frame of {length} bytes was not returned");
        assert_eq!(result.is_err(), length > seqmail_core::io::MAX_FRAME_BYTES);
    }
}

/// Reads values until the input ends.
fn parse_input<'a, T: Arbitrary<'a>>(input: &'a [u8]) -> Vec<T> {
    /// Keeps one run short.
    const MAX_COUNT: usize = 24;
    let mut input = Unstructured::new(input);
    let values = std::iter::from_fn(|| (!input.is_empty()).then(|| input.arbitrary().ok())?);
    values.take(MAX_COUNT).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without coverage guidance this is shallow. It keeps the targets running.
    #[test]
    fn every_target_survives_seeded_random_input() {
        let targets = [
            fuzz_checkpoint_file,
            fuzz_client_requests,
            fuzz_client_responses,
            fuzz_cluster_file,
            fuzz_config_file,
            fuzz_consensus_messages,
            fuzz_data_messages,
            fuzz_edge_list,
            fuzz_events_file,
            fuzz_framing,
            fuzz_hello,
            fuzz_host_list,
            fuzz_identity_file,
            fuzz_input_digests,
            fuzz_journal_entries,
            fuzz_journal_files,
            fuzz_peer_frames,
            fuzz_saved_state,
            fuzz_stored_outputs,
            fuzz_tls_records,
            fuzz_updates,
            fuzz_vote,
        ];
        for (index, target) in targets.into_iter().enumerate() {
            for seed in 0..100 {
                println!("target {index}, seed {seed}");
                let mut random = fastrand::Rng::with_seed(seed);
                let mut input = vec![0; random.usize(..300)];
                random.fill(&mut input);
                target(&input);
            }
        }
    }
}
