//! Replays of files of version 2, which record neither waits, threads nor the end of a replay.

use std::fs;

use tempfile::{TempDir, tempdir};

use super::file::ValueKey;
use super::*;

pub const AGENTS: [ActorId; 2] = [ActorId { group: 1, key: 0 }, ActorId { group: 1, key: 1 }];

/// Writes file `number`, in which each of `recipients` gets one message, after `values`.
fn write_version_2_file(
    directory: &Path,
    number: u32,
    values: &[(ValueKey, u8)],
    recipients: &[ActorId],
) {
    let mut content = b"seqmail input digests, version 2\n".to_vec();
    Entry::Predecessor { number: number - 1, byte_count: 0 }.append_to(&mut content);
    for (key, value) in values {
        Entry::Value(*key, &[*value]).append_to(&mut content);
    }
    let empty_directory = tempdir().unwrap();
    let mut log = open_log(empty_directory.path(), [0, 0]);
    for &recipient in recipients {
        let prefix = log.extend_prefix(recipient, b"").unwrap();
        Entry::Digest(recipient, prefix).append_to(&mut content);
    }
    fs::write(build_path(directory, number), content).unwrap();
}

/// Returns a directory in which each agent has two messages.
fn create_version_2_directory() -> TempDir {
    let directory = tempdir().unwrap();
    write_version_2_file(directory.path(), 1, &[], &AGENTS.repeat(2));
    directory
}

pub fn open_log(directory: &Path, accepted_counts: [u64; 2]) -> InputLog {
    let counts = AGENTS.into_iter().zip(accepted_counts).collect();
    InputLog::open(directory, &Writer::default(), &counts, false, Hook::default()).unwrap()
}

pub fn run_in_worker<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(function).join().unwrap())
}

/// Repeats a message, and returns whether the next wait is skipped before any stall.
fn repeat_episode(log: &mut InputLog, agent: ActorId) -> bool {
    log.verify_message(agent, "").unwrap();
    let wait = log.start_wait(&CallDescription::default());
    wait.is_none_or(|wait| log.skip_wait(&wait, Some(Duration::ZERO), Duration::MAX))
}

fn repeat_episodes(log: &mut InputLog, agent: ActorId) -> [bool; 2] {
    [(); 2].map(|()| repeat_episode(log, agent))
}

/// Returns the skips of each agent's worker in two drivers. The second has the first one's entries.
fn repeat_episodes_in_two_drivers() -> [[[bool; 2]; 2]; 2] {
    let directory = create_version_2_directory();
    [(); 2].map(|()| {
        let mut log = open_log(directory.path(), [2, 2]);
        let skips = AGENTS.map(|agent| run_in_worker(|| repeat_episodes(&mut log, agent)));
        log.sync_file().unwrap();
        skips
    })
}

#[test]
fn wait_after_the_last_message_of_a_worker_is_polled() {
    let [first_skips, second_skips] = repeat_episodes_in_two_drivers();
    assert_eq!(first_skips, [[true, false]; 2]);
    assert_eq!(second_skips.map(|[_, is_skipped]| is_skipped), [false; 2]);
}

/// Expected failure: each wait of a task with a recorded open wait is polled.
#[test]
#[should_panic(expected = "an ended wait is polled")]
fn ended_wait_of_a_task_with_an_open_wait_is_skipped() {
    let [_, second_skips] = repeat_episodes_in_two_drivers();
    assert_eq!(second_skips, [[true, false]; 2], "an ended wait is polled");
}

#[test]
fn wait_that_has_stayed_open_since_the_upgrade_is_polled() {
    let directory = create_version_2_directory();
    let mut log = open_log(directory.path(), [2, 2]);
    run_in_worker(|| repeat_episodes(&mut log, AGENTS[1]));
    assert_eq!(repeat_episodes(&mut log, AGENTS[0]), [true, false]);
    run_in_worker(|| log.record_message(AGENTS[1], "").unwrap());
    log.sync_file().unwrap();

    let mut log = open_log(directory.path(), [2, 3]);
    run_in_worker(|| repeat_episodes(&mut log, AGENTS[1]));
    assert_eq!(repeat_episodes(&mut log, AGENTS[0]), [true, false]);
}

/// Returns whether a task that only waits is skipped, after its thread has run another task's
/// episode within input of version 2.
fn skip_wait_of_next_task(directory: &Path) -> bool {
    let mut log = open_log(directory, [2, 2]);
    run_in_worker(|| {
        assert!(repeat_episode(&mut log, AGENTS[0]));
        skip_training_wait(&mut log)
    })
}

pub fn skip_training_wait(log: &mut InputLog) -> bool {
    let wait = log.start_wait(&describe_training_task());
    wait.is_none_or(|wait| log.skip_wait(&wait, Some(Duration::ZERO), Duration::MAX))
}

fn describe_training_task() -> CallDescription {
    CallDescription { task: "training".into(), function: "training".into(), ..Default::default() }
}

#[test]
fn recorded_open_wait_is_polled_after_the_message_of_another_task() {
    let directory = create_version_2_directory();
    let mut log = open_log(directory.path(), [2, 2]);
    run_in_worker(|| {
        AGENTS.repeat(2).into_iter().for_each(|agent| log.verify_message(agent, "").unwrap());
        assert!(log.start_wait(&describe_training_task()).is_some());
    });
    log.sync_file().unwrap();
    assert!(!skip_wait_of_next_task(directory.path()));
}

/// Expected failure: version 2 does not record which task has sent the thread's last message.
#[test]
#[should_panic(expected = "the open wait is skipped")]
fn unrecorded_open_wait_is_polled_after_the_message_of_another_task() {
    let directory = create_version_2_directory();
    assert!(!skip_wait_of_next_task(directory.path()), "the open wait is skipped");
}

#[test]
fn main_thread_skips_a_wait_that_its_next_message_confirms() {
    let directory = create_version_2_directory();
    for _ in 0..2 {
        let mut log = open_log(directory.path(), [2, 2]);
        assert_eq!(repeat_episodes(&mut log, AGENTS[0]), [true, true]);
        assert_eq!(repeat_episodes(&mut log, AGENTS[1]), [true, false]);
    }
}

#[test]
fn unconfirmed_skip_of_the_main_thread_is_refused_and_then_polled() {
    let directory = create_version_2_directory();
    for is_skipped in [true, false, false] {
        let mut log = open_log(directory.path(), [2, 2]);
        assert_eq!(repeat_episodes(&mut log, AGENTS[0]), [true, is_skipped]);
        let result = run_in_worker(|| (0..2).try_for_each(|_| log.verify_message(AGENTS[1], "")));
        assert_eq!(result.is_err(), is_skipped);
    }
}

/// Expected failure: nothing shows whether the workers have started before or after the wait.
#[test]
#[should_panic(expected = "conditions that stay true")]
fn ended_wait_before_a_pool_needs_no_true_condition() {
    let directory = create_version_2_directory();
    let run_hook = || {
        let mut log = open_log(directory.path(), [2, 2]);
        (0..2).try_for_each(|_| log.verify_message(AGENTS[0], ""))?;
        if let Some(wait) = log.start_wait(&CallDescription::default()) {
            assert!(log.skip_wait(&wait, Some(Duration::MAX), Duration::ZERO));
        }
        run_in_worker(|| (0..2).try_for_each(|_| log.verify_message(AGENTS[1], "")))
    };
    run_hook().or_else(|_| run_hook()).unwrap();
}

/// Returns the values of `read_count` reads before the only message. Each file has a value, which
/// is its index plus 10 times the file's number, for each of its repeat counts.
fn repeat_reads(repeat_counts: [&[u64]; 2], read_count: usize) -> Vec<u8> {
    let directory = tempdir().unwrap();
    for (number, counts) in (1..).zip(repeat_counts) {
        let argument_digest = compute_digest(b"");
        let build_key =
            |&repeat_count| ValueKey { message_count: 0, argument_digest, repeat_count };
        let values: Vec<_> = counts.iter().map(build_key).zip(10 * number..).collect();
        write_version_2_file(directory.path(), number.into(), &values, &AGENTS[..1]);
    }
    let mut log = open_log(directory.path(), [1, 0]);
    let read_value = |_| log.start_call(CallKind::Read, b"", &CallDescription::default());
    let values = (0..read_count).map(read_value).map(|call| call.unwrap().unwrap().unwrap()[0]);
    let values = values.collect();
    log.verify_message(AGENTS[0], "").unwrap();
    values
}

#[test]
fn polls_before_an_unaccepted_message_are_replaced_by_the_next_file() {
    assert_eq!(repeat_reads([&[0, 1, 2], &[0]], 1), [20]);
}

#[test]
fn value_that_fills_a_gap_replaces_no_other() {
    assert_eq!(repeat_reads([&[1, 2], &[0]], 3), [20, 10, 11]);
}
