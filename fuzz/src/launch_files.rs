//! The binary files in a launch's run directory: input digests and stored outputs.

use std::collections::HashMap;
use std::fs;
use std::sync::LazyLock;

use crc_fast::crc32_iscsi;
use seqmail::{ActorId, Received};
use seqmail_cli::fuzzing::{CallKind, InputLog, decode_file, encode_file};
use tempfile::tempdir;

use crate::edit::apply_edits;
use crate::parse_input;

/// Edits a valid file, and takes the input as the records after a valid header.
pub fn fuzz_input_digests(input: &[u8]) {
    const FILE_NAME: &str = "1.input";
    static VALID_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let directory = tempdir().unwrap();
        let mut log = InputLog::open(
            directory.path(),
            &Default::default(),
            &HashMap::new(),
            Default::default(),
        )
        .unwrap();
        for (recipient, payload) in list_messages() {
            let call = log.start_call(CallKind::Read, None, &payload).unwrap().unwrap_err();
            log.record_result(call, Ok(&payload));
            log.add_message(recipient, &payload).unwrap();
        }
        log.sync_file().unwrap();
        fs::read(directory.path().join(FILE_NAME)).unwrap()
    });
    let header = get_header(&VALID_FILE);
    let accepted_counts = ACTORS.map(|actor| (actor, PAYLOADS.len() as u64)).into();
    let edited_file = apply_edits(&parse_input(input), VALID_FILE.clone());
    let old_files = [1, 2, 3].map(|version| {
        let header = format!("seqmail input digests, version {version}\n");
        ("1.digests", [header.as_bytes(), input].concat())
    });
    let files = [(FILE_NAME, edited_file), (FILE_NAME, [header, input].concat())];
    for (name, content) in files.into_iter().chain(old_files) {
        let directory = tempdir().unwrap();
        fs::write(directory.path().join(name), &content).unwrap();
        let result = InputLog::open(
            directory.path(),
            &Default::default(),
            &accepted_counts,
            Default::default(),
        );
        assert!(result.is_ok() || !content.starts_with(&VALID_FILE), "intact records were refused");
        let Ok(mut log) = result else { continue };
        let mut repeat_message = |(recipient, payload): (ActorId, Vec<u8>), is_changed| {
            let recorded = log.start_call(CallKind::Read, None, &payload).ok()?.ok();
            assert!(recorded.is_none_or(|result| result.as_ref() == Ok(&payload)));
            log.add_message(recipient, if is_changed { b"x" } else { &payload[..] }).ok()
        };
        let mut messages = list_messages();
        let last_message = messages.pop().unwrap();
        let result = messages.into_iter().try_for_each(|message| repeat_message(message, false));
        assert!(result.is_some() || !content.starts_with(&VALID_FILE), "equal input was refused");
        assert!(repeat_message(last_message, true).is_none(), "other input was accepted");
    }
}

/// Edits a valid file, and takes its edited body and the input as bodies under a valid checksum.
/// The input is also a recorder's row.
pub fn fuzz_stored_outputs(input: &[u8]) {
    let (valid_file, edits) = (encode_outputs(list_messages()), parse_input(input));
    let edited_file = apply_edits(&edits, valid_file.clone());
    assert_eq!(decode_file(&edited_file).ok(), (edited_file == valid_file).then(list_messages));

    for array in seqmail::RecordedRow::decode(input).iter().flat_map(|row| &row.arrays) {
        assert_eq!(array.iter_numbers().count(), array.shape.iter().product::<usize>());
    }

    let header = get_header(&valid_file);
    let valid_body = &valid_file[header.len() + size_of::<u32>()..];
    for body in [input, &apply_edits(&edits, valid_body.to_vec())] {
        match decode_file(&[header, &crc32_iscsi(body).to_le_bytes(), body].concat()) {
            Ok(rows) => assert_eq!(decode_file(&encode_outputs(rows.clone())).unwrap(), rows),
            Err(error) => assert_ne!(body, valid_body, "{error}"),
        }
    }
}

const ACTORS: [ActorId; 2] =
    [ActorId { group: 1, key: 0 }, ActorId { group: u16::MAX, key: u64::MAX }];
const PAYLOADS: [&[u8]; 3] = [b"first", b"", &[0xff; 130]];

fn list_messages() -> Vec<(ActorId, Vec<u8>)> {
    PAYLOADS.iter().flat_map(|payload| ACTORS.map(|actor| (actor, payload.to_vec()))).collect()
}

fn encode_outputs(rows: Vec<(ActorId, Vec<u8>)>) -> Vec<u8> {
    let build_output =
        |(number, (sender, payload))| Received { number, sender, payload: Vec::into(payload) };
    encode_file(&(1..).zip(rows).map(build_output).collect::<Vec<_>>()).unwrap()
}

/// Both formats start with one line of text.
fn get_header(file: &[u8]) -> &[u8] {
    file.split_inclusive(|byte| *byte == b'\n').next().unwrap()
}
