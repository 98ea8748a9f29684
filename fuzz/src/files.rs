//! The cluster file, the identity file and the event history, through the calls that read them.

use std::fs;
use std::sync::LazyLock;

use crc_fast::crc32_iscsi;
use seqmail::events::EventHistory;
use seqmail::{ClusterFile, verify_journal};
use seqmail_core::format::{FORMAT_VERSION, encode_value};
use tempfile::tempdir;

use crate::edit::apply_edits;
use crate::parse_input;

/// Edits a valid file. No address in it is ever dialed.
pub fn fuzz_cluster_file(input: &[u8]) {
    static VALID_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let directory = tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        let addresses = ["localhost:1", "127.0.0.1:2", "[::1]:3"].map(str::to_owned);
        ClusterFile::generate(addresses.to_vec()).unwrap().save_new(&path).unwrap();
        fs::read(path).unwrap()
    });
    let directory = tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    fs::write(&path, apply_edits(&parse_input(input), VALID_FILE.clone())).unwrap();
    if let Ok(cluster) = ClusterFile::load(&path) {
        assert!(cluster.get_addresses().len() >= 2);
    }
}

/// Edits a file of format version 1, which must stay readable.
pub fn fuzz_events_file(input: &[u8]) {
    let directory = tempdir().unwrap();
    let load = |content: &[u8]| {
        fs::write(directory.path().join(EventHistory::FILE_NAME), content).unwrap();
        EventHistory::load(directory.path())
    };
    let valid_file = include_bytes!("events-version-1.json");
    assert_eq!(load(valid_file).unwrap().get_events().len(), 4);
    if let Ok(mut history) = load(&apply_edits(&parse_input(input), valid_file.to_vec())) {
        history.merge(history.clone());
        let copy = load(&history.encode_file().unwrap()).unwrap();
        assert_eq!(copy.get_events(), history.get_events());
    }
}

/// Takes the input as the whole file, and as the fields between a valid start and checksum.
pub fn fuzz_identity_file(input: &[u8]) {
    let mut wrapped = [b"SQMI", &encode_value(&FORMAT_VERSION)[..], input].concat();
    wrapped.extend(crc32_iscsi(&wrapped).to_le_bytes());
    let directory = tempdir().unwrap();
    for content in [input, &wrapped] {
        fs::write(directory.path().join("identity"), content).unwrap();
        if let Ok(summary) = verify_journal(directory.path()) {
            assert_eq!(summary.segment_count, 0);
        }
    }
}
