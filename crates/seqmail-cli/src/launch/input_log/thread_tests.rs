//! Replays in which the hook's own thread must not pass its workers.

use tempfile::tempdir;

use super::upgrade_tests::{AGENTS, open_log, run_in_worker, skip_training_wait};
use super::*;

#[test]
fn main_thread_waits_for_a_new_message_of_a_joined_pool_beside_a_concurrent_worker() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), [0, 0]);
    log.record_message(AGENTS[0], "").unwrap();
    log.sync_file().unwrap();

    let mut log = open_log(directory.path(), [1, 0]);
    run_in_worker(|| log.record_message(AGENTS[1], "").unwrap());
    run_in_worker(|| {
        log.record_message(ActorId { group: 1, key: 2 }, "").unwrap();
        assert!(!log.check_wait("", true).unwrap());
    });
    assert!(!log.check_wait("", true).unwrap());
}

/// The thread's last recipient has input left, but is another task's.
#[test]
fn unreached_wait_is_polled_after_the_message_of_another_task() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), [0, 0]);
    run_in_worker(|| {
        for _ in 0..2 {
            log.record_message(AGENTS[0], "").unwrap();
            let wait = log.start_wait(&CallDescription::default()).unwrap();
            log.record_wait(&wait);
        }
        log.record_message(AGENTS[1], "").unwrap();
    });
    log.sync_file().unwrap();

    let mut log = open_log(directory.path(), [2, 1]);
    let is_skipped = run_in_worker(|| {
        log.verify_message(AGENTS[0], "").unwrap();
        skip_training_wait(&mut log)
    });
    assert!(!is_skipped, "the open wait is skipped");
}

/// Two drivers run `steps`, in which `r` is a read of the hook's own thread, and a digit is a
/// worker's message to that agent. Each message depends on the end of the preceding read.
fn resume_reads(steps: [&str; 2]) -> Result<()> {
    let directory = tempdir().unwrap();
    let count_messages = |digit| steps[0].matches(digit).count() as u64;
    for (steps, counts) in steps.into_iter().zip([[0, 0], ['0', '1'].map(count_messages)]) {
        let mut log = open_log(directory.path(), counts);
        for step in steps.chars() {
            if let Some(agent) = step.to_digit(10).map(|index| AGENTS[index as usize]) {
                run_in_worker(|| match counts {
                    [0, 0] => log.record_message(agent, ""),
                    _ => log.verify_message(agent, ""),
                })?;
            } else if let Err(call) = log.start_call(CallKind::Read, b"", &Default::default())? {
                log.record_result(call, Ok(b""));
            }
        }
        log.sync_file()?;
    }
    Ok(())
}

#[test]
fn read_between_reordered_pools_is_refused() {
    let error = resume_reads(["0r1", "1r0"]).unwrap_err().to_string();
    assert!(error.contains("after other messages"), "{error}");
}

#[test]
fn timed_read_between_pools_runs() {
    resume_reads(["0101", "10r10"]).unwrap();
}

#[test]
fn read_after_a_new_message_of_a_worker_is_refused() {
    let error = resume_reads(["00", "01r0"]).unwrap_err().to_string();
    assert!(error.contains("after the new message"), "{error}");
}
