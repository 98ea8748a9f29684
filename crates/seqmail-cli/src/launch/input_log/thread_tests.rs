//! Replays in which the hook's own thread must not pass its workers.

use tempfile::tempdir;

use super::upgrade_tests::{AGENTS, open_log, run_in_worker};
use super::*;

/// Returns whether the hook's own thread may pass its wait after a worker's new message.
fn pass_new_message(is_worker_blocked: bool) -> bool {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), [0, 0]);
    log.record_message(AGENTS[0], "").unwrap();
    log.sync_file().unwrap();

    let mut log = open_log(directory.path(), [1, 0]);
    run_in_worker(|| {
        log.record_message(AGENTS[1], "").unwrap();
        assert!(!is_worker_blocked || !log.check_wait("", true).unwrap());
    });
    log.check_wait("", true).unwrap()
}

#[test]
fn main_thread_passes_a_new_message_only_of_a_worker_that_is_not_joined() {
    assert_eq!([true, false].map(pass_new_message), [true, false]);
}

/// Expected failure: the worker cannot be told from a joined pool with other input.
#[test]
#[should_panic(expected = "the replay stalls")]
fn main_thread_passes_the_last_message_of_a_concurrent_worker() {
    assert!(pass_new_message(false), "the replay stalls");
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
            } else if let Err(mut call) =
                log.start_call(CallKind::Read, b"", &Default::default())?
            {
                while log.poll_delayed_read(&mut call)? {
                    thread::sleep(Duration::from_millis(50));
                }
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
fn timed_read_between_pools_runs_after_its_delay() {
    resume_reads(["0101", "10r10"]).unwrap();
}

/// Expected failure: the second pool may depend on the value of the first one's progress read.
#[test]
#[should_panic(expected = "after other messages")]
fn progress_reads_beside_two_successive_pools_resume() {
    resume_reads(["0r101", "10r10"]).unwrap();
}
