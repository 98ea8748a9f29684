use std::fs;

use tempfile::tempdir;

use super::*;

const RECIPIENT: ActorId = ActorId { group: u16::MAX, key: u64::MAX };

fn open_log(directory: &Path, accepted_count: usize, may_lack_digests: bool) -> Result<InputLog> {
    let counts = [(RECIPIENT, accepted_count as u64)].into();
    InputLog::open(directory, &Writer::default(), &counts, may_lack_digests, Hook::default())
}

/// Runs a hook that sends `payloads`, of which `accepted_count` are skipped.
fn run_hook(directory: &Path, accepted_count: usize, payloads: &[&str]) -> Result<()> {
    let mut log = open_log(directory, accepted_count, false)?;
    let (skipped, sent) = payloads.split_at(accepted_count);
    skipped.iter().try_for_each(|text| log.verify_message(RECIPIENT, text.as_bytes()))?;
    sent.iter().try_for_each(|text| log.record_message(RECIPIENT, text.as_bytes()))?;
    log.sync_file()
}

/// Runs a hook that sends what it reads, and returns those values.
fn run_closed_loop(directory: &Path, accepted_count: usize, live: &[u8]) -> Result<Vec<u8>> {
    let (mut log, mut values) = (open_log(directory, accepted_count, false)?, Vec::new());
    for (index, &live_value) in live.iter().enumerate() {
        let value = log
            .start_call(CallKind::Read, b"read", &CallDescription::default())?
            .map(Result::unwrap);
        let value = value.unwrap_or_else(|call| {
            log.record_result(call, Ok(&[live_value]));
            vec![live_value]
        });
        match index < accepted_count {
            true => log.verify_message(RECIPIENT, &value)?,
            false => log.record_message(RECIPIENT, &value)?,
        }
        values.extend(value);
    }
    log.sync_file().map(|()| values)
}

/// Damages the last entry but one.
fn flip_middle_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() - 30;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn only_accepted_messages_must_be_repeated() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    run_hook(directory, 0, &["ab", "c", "d"]).unwrap();
    for (changed, count) in [(["xb", "c"], 1), (["c", "ab"], 1), (["a", "bc"], 1), (["ab", "x"], 2)]
    {
        let error = run_hook(directory, 2, &changed).unwrap_err().to_string();
        assert!(error.starts_with(&format!("the first {count} input messages")), "{error}");
    }
    run_hook(directory, 2, &["ab", "c", "e"]).unwrap();
    run_hook(directory, 3, &["ab", "c", "e"]).unwrap();
    assert!(run_hook(directory, 3, &["ab", "c", "d"]).is_err());
    // An older checkpoint.
    assert!(run_hook(directory, 1, &["x"]).is_err());
}

#[test]
fn invalid_record_is_an_error_only_if_an_accepted_message_needs_it() {
    let directory = tempdir().unwrap();
    let (directory, path) = (directory.path(), directory.path().join("1.digests"));
    run_hook(directory, 0, &["a", "b", "c"]).unwrap();
    flip_middle_bit(&path);
    run_hook(directory, 1, &["a"]).unwrap();
    assert!(run_hook(directory, 1, &["x"]).is_err());
    for payloads in [&["a", "x"][..], &["a", "b", "x"]] {
        let error = run_hook(directory, payloads.len(), payloads).unwrap_err().to_string();
        assert!(error.contains(&format!("no digest of the {} input", payloads.len())), "{error}");
    }
    fs::remove_file(path).unwrap();
    assert!(run_hook(directory, 1, &["a"]).is_err());
}

#[test]
fn value_is_replayed_only_if_accepted_input_follows_it() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    assert_eq!(run_closed_loop(directory, 0, &[1, 2, 3, 4]).unwrap(), [1, 2, 3, 4]);
    assert_eq!(run_closed_loop(directory, 2, &[5, 6, 7, 8]).unwrap(), [1, 2, 7, 8]);
    assert_eq!(run_closed_loop(directory, 3, &[9; 4]).unwrap(), [1, 2, 7, 9]);
    // The last digest is intact, and values that it depends on are not.
    flip_middle_bit(&directory.join("1.digests"));
    let error = run_closed_loop(directory, 4, &[0; 4]).unwrap_err().to_string();
    assert!(error.contains("1.digests is damaged or missing"), "{error}");
}

#[test]
fn values_beyond_the_limit_fail_only_the_next_message() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), 0, false).unwrap();
    let call =
        log.start_call(CallKind::Read, b"read", &CallDescription::default()).unwrap().unwrap_err();
    log.record_result(call, Ok(&vec![0; MAX_VALUE_BYTES]));
    assert_eq!(log.get_unsynced_bytes(), 0);
    let error = log.record_message(RECIPIENT, b"").unwrap_err().to_string();
    assert!(error.contains("run.record"), "{error}");
}

#[test]
fn file_of_version_1_is_verified() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("1.digests"), include_bytes!("version-1.digests")).unwrap();
    assert!(run_hook(directory, 2, &["ab", "x"]).is_err());
    run_hook(directory, 3, &["ab", "c", "d", "e"]).unwrap();
    run_hook(directory, 4, &["ab", "c", "d", "e"]).unwrap();
}

#[test]
fn run_without_digests_is_adopted_once_and_replays_no_read() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    let mut log = open_log(directory, 2, true).unwrap();
    let error = log.start_call(CallKind::Read, b"read", &CallDescription::default()).unwrap_err();
    assert!(error.to_string().contains("cannot be repeated"));
    assert!(open_log(directory, 3, true).is_err());
    run_hook(directory, 2, &["a", "b", "c"]).unwrap();
    assert!(run_hook(directory, 3, &["a", "x", "c"]).is_err());
}

/// Starts a wait of `task` in a worker thread.
fn start_worker_wait(log: &mut InputLog, task: &str) -> Option<LiveWait> {
    let description = CallDescription { task: task.to_owned(), ..Default::default() };
    let wait = thread::scope(|scope| scope.spawn(|| log.start_wait(&description)).join().unwrap());
    log.sync_file().unwrap();
    wait
}

/// Writes a log with an ended wait between two messages.
fn record_ended_wait(directory: &Path, task: &str) {
    let mut log = open_log(directory, 0, false).unwrap();
    log.record_message(RECIPIENT, "a").unwrap();
    let wait = start_worker_wait(&mut log, task).unwrap();
    log.record_wait(&wait);
    log.record_message(RECIPIENT, "b").unwrap();
    log.sync_file().unwrap();
}

#[test]
fn unknown_wait_stays_unknown_after_an_interruption() {
    let directory = tempdir().unwrap();
    record_ended_wait(directory.path(), "original");
    for _ in 0..2 {
        let mut log = open_log(directory.path(), 2, false).unwrap();
        let wait = start_worker_wait(&mut log, "edited").unwrap();
        assert!(matches!(wait.status, WaitStatus::Unknown(_)));
    }
}

#[test]
fn wait_that_has_ended_only_in_an_abandoned_launch_is_open() {
    let directory = tempdir().unwrap();
    record_ended_wait(directory.path(), "task");
    let mut log = open_log(directory.path(), 1, false).unwrap();
    log.verify_message(RECIPIENT, "a").unwrap();
    start_worker_wait(&mut log, "task");
    log.record_message(RECIPIENT, "b").unwrap();
    log.sync_file().unwrap();
    let mut log = open_log(directory.path(), 2, false).unwrap();
    assert!(
        start_worker_wait(&mut log, "task").is_some_and(|wait| wait.status == WaitStatus::Open)
    );
}
