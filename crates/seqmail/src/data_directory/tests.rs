use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use seqmail_core::journal::{BLOCK_BYTES, Damage, SegmentSource};
use tempfile::tempdir;

use super::*;

const CLUSTER_ID: u64 = 0xc1;

fn read_segments(directory: &DataDirectory) -> Vec<Bytes> {
    let reader = directory.open_segments().unwrap();
    let read_segment = |(index, length)| match length {
        0 => Bytes::new(),
        _ => reader.read_range(index, 0..length).unwrap(),
    };
    (0..).zip(reader.list_segment_lengths()).map(read_segment).collect()
}

#[test]
fn a_missing_directory_is_formatted_and_keeps_its_node_id() {
    let root = tempdir().unwrap();
    let path = root.path().join("parent/data");
    let directory = DataDirectory::open(&path, CLUSTER_ID).unwrap();
    let node_id = directory.get_node_id();
    assert!(read_segments(&directory).is_empty());
    drop(directory);
    assert_eq!(DataDirectory::open(&path, CLUSTER_ID).unwrap().get_node_id(), node_id);

    fs::remove_dir_all(&path).unwrap();
    assert_ne!(DataDirectory::open(&path, CLUSTER_ID).unwrap().get_node_id(), node_id);
}

#[test]
fn lost_and_found_and_an_interrupted_format_count_as_empty() {
    let root = tempdir().unwrap();
    fs::create_dir(root.path().join("lost+found")).unwrap();
    fs::write(root.path().join("identity.tmp"), "SQ").unwrap();
    drop(DataDirectory::open(root.path(), CLUSTER_ID).unwrap());
    assert_eq!(verify_journal(root.path()).unwrap(), JournalSummary::default());
}

#[test]
fn a_directory_in_use_is_refused() {
    let root = tempdir().unwrap();
    let _directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    assert!(matches!(expect_refusal(root.path()), DataDirectoryError::Locked { .. }));
    assert!(matches!(verify_journal(root.path()), Err(DataDirectoryError::Locked { .. })));
}

#[test]
fn a_directory_of_another_cluster_is_refused() {
    let root = tempdir().unwrap();
    drop(DataDirectory::open(root.path(), 0xc2).unwrap());
    let message = expect_refusal(root.path()).to_string();
    assert!(message.ends_with("to cluster 00000000000000c2, not to 00000000000000c1"), "{message}");
}

#[test]
fn a_directory_with_other_files_or_a_file_is_refused() {
    let root = tempdir().unwrap();
    let file_path = root.path().join("notes.txt");
    fs::write(&file_path, "notes").unwrap();
    assert!(expect_refusal(root.path()).to_string().contains("contains notes.txt"));
    assert!(matches!(verify_journal(root.path()), Err(DataDirectoryError::MissingIdentity { .. })));
    let message = DataDirectory::open(&file_path, CLUSTER_ID).err().unwrap().to_string();
    assert!(message.contains(file_path.to_str().unwrap()), "{message}");
}

#[test]
fn a_corrupt_identity_is_refused() {
    let root = tempdir().unwrap();
    let content = Identity::generate(CLUSTER_ID).unwrap().encode(FORMAT_VERSION);
    for index in 0..content.len() {
        let mut flipped_content = content.clone();
        flipped_content[index] ^= 1;
        for corrupt_content in [&flipped_content, &content[..index]] {
            fs::write(root.path().join(IDENTITY_FILE), corrupt_content).unwrap();
            let error = expect_refusal(root.path());
            assert!(matches!(error, DataDirectoryError::CorruptIdentity { .. }), "{error}");
        }
    }
}

#[test]
fn another_format_version_is_refused() {
    let root = tempdir().unwrap();
    let content = Identity::generate(CLUSTER_ID).unwrap().encode(99);
    fs::write(root.path().join(IDENTITY_FILE), content).unwrap();
    let error = expect_refusal(root.path());
    assert!(matches!(error, DataDirectoryError::UnsupportedVersion { version: 99, .. }));
}

#[test]
fn a_missing_last_segment_or_journal_is_damage() {
    let root = tempdir().unwrap();
    let mut directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    directory.prepare_segment(0, BLOCK_BYTES).unwrap();
    let last_path = directory.prepare_segment(1, BLOCK_BYTES).unwrap();
    drop(directory);
    let assert_missing = |segment| {
        let expected = JournalError::from(Damage::MissingSegment { segment });
        let result = verify_journal(root.path());
        assert!(
            matches!(result, Err(DataDirectoryError::Journal { error, .. }) if error == expected)
        );
        let files = read_segments(&DataDirectory::open(root.path(), CLUSTER_ID).unwrap());
        assert!(files[segment as usize].is_empty());
    };
    fs::remove_file(&last_path).unwrap();
    assert_missing(1);
    fs::remove_dir_all(last_path.parent().unwrap()).unwrap();
    assert_missing(0);
}

#[test]
fn reading_stops_at_the_first_missing_segment() {
    let root = tempdir().unwrap();
    let identity = Identity { segment_count: 1000, ..Identity::generate(CLUSTER_ID).unwrap() };
    identity.save(root.path()).unwrap();
    let directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    assert_eq!(read_segments(&directory), [Bytes::new()]);
}

#[test]
fn a_segment_created_just_before_a_crash_keeps_its_size_and_is_counted_on_first_use() {
    let root = tempdir().unwrap();
    let mut directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    let old_identity = directory.identity.clone();
    directory.prepare_segment(0, 2 * BLOCK_BYTES).unwrap();
    old_identity.save(root.path()).unwrap();
    drop(directory);

    let mut directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    assert_eq!(read_segments(&directory), [vec![0; 2 * BLOCK_BYTES]]);
    let path = directory.prepare_segment(0, BLOCK_BYTES).unwrap();
    assert_eq!(fs::metadata(path).unwrap().len(), 2 * BLOCK_BYTES as u64);
    assert_eq!(Identity::load(root.path()).unwrap().unwrap().segment_count, 1);
}

#[test]
fn quarantine_keeps_the_journal_and_takes_a_new_node_id() {
    let root = tempdir().unwrap();
    let mut directory = DataDirectory::open(root.path(), CLUSTER_ID).unwrap();
    let old_node_id = directory.get_node_id();
    fs::write(directory.prepare_segment(0, BLOCK_BYTES).unwrap(), "damaged").unwrap();
    let quarantine_path = directory.quarantine().unwrap();
    let new_node_id = directory.get_node_id();
    assert_ne!(new_node_id, old_node_id);
    assert!(read_segments(&directory).is_empty());

    directory.prepare_segment(0, BLOCK_BYTES).unwrap();
    drop(directory);
    assert_eq!(fs::read(quarantine_path.join("segment-000000")).unwrap(), b"damaged");
    assert_eq!(DataDirectory::open(root.path(), CLUSTER_ID).unwrap().get_node_id(), new_node_id);
}

#[test]
fn a_failed_replacement_keeps_the_old_content_and_no_temporary_file() {
    let root = tempdir().unwrap();
    let path = root.path().join("file");
    fs::write(&path, "old").unwrap();
    let files = list_files(root.path());
    let error = write_atomically(&path, |_| Err(ErrorKind::StorageFull.into())).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert_eq!(list_files(root.path()), files);
}

/// Returns the error from opening `path`, after checking that the attempt changed nothing.
fn expect_refusal(path: &Path) -> DataDirectoryError {
    let files = list_files(path);
    let error = DataDirectory::open(path, CLUSTER_ID).err().unwrap();
    assert_eq!(list_files(path), files);
    error
}

/// Returns the path, inode number and content of each file in `directory`.
fn list_files(directory: &Path) -> Vec<(PathBuf, u64, Vec<u8>)> {
    let mut files: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .map(|path| (path.clone(), fs::metadata(&path).unwrap().ino(), fs::read(path).unwrap()))
        .collect();
    files.sort();
    files
}
