use std::fs;
use std::sync::mpsc;

use tempfile::tempdir;

use super::*;

pub const RECIPIENT: ActorId = ActorId { group: u16::MAX, key: u64::MAX };

pub fn open_log(directory: &Path, accepted_count: usize) -> Result<InputLog> {
    let counts = [(RECIPIENT, accepted_count as u64)].into();
    InputLog::open(directory, &Writer::default(), &counts, RunHistory::default())
}

/// Runs a hook that sends `payloads`, of which `accepted_count` are skipped.
pub fn run_hook(directory: &Path, accepted_count: usize, payloads: &[&str]) -> Result<()> {
    let mut log = open_log(directory, accepted_count)?;
    payloads.iter().try_for_each(|text| log.add_message(RECIPIENT, text.as_bytes()))?;
    log.sync_file()
}

/// Returns the recorded value of a call, or else records `live_value`.
pub fn make_call(
    log: &mut InputLog,
    (kind, key, arguments): (CallKind, Option<&str>, &[u8]),
    live_value: u8,
) -> Result<u8> {
    match log.start_call(kind, key, arguments)? {
        Ok(result) => Ok(result.unwrap()[0]),
        Err(call) => {
            log.record_result(call, Ok(&[live_value]));
            Ok(live_value)
        }
    }
}

/// Runs a hook that sends what it reads, and returns those values.
fn run_closed_loop(directory: &Path, accepted_count: usize, live: &[u8]) -> Result<Vec<u8>> {
    let (mut log, mut values) = (open_log(directory, accepted_count)?, Vec::new());
    for &live_value in live {
        let value = make_call(&mut log, (CallKind::Read, None, b"read"), live_value)?;
        log.add_message(RECIPIENT, &[value])?;
        values.push(value);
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
    let (directory, path) = (directory.path(), directory.path().join("1.input"));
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
    flip_middle_bit(&directory.join("1.input"));
    let error = run_closed_loop(directory, 4, &[0; 4]).unwrap_err().to_string();
    assert!(error.contains("1.input is damaged or missing"), "{error}");
}

#[test]
fn values_beyond_the_limit_fail_only_the_next_message() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), 0).unwrap();
    let call = log.start_call(CallKind::Read, None, b"read").unwrap().unwrap_err();
    log.record_result(call, Ok(&vec![0; MAX_VALUE_BYTES]));
    assert_eq!(log.get_unsynced_bytes(), 0);
    let error = log.add_message(RECIPIENT, b"").unwrap_err().to_string();
    assert!(error.contains("run.record"), "{error}");
}

/// Runs `script` as one driver, after actors 0 and 1 have accepted `accepted_counts`.
///
/// A step is a message to actor `0` or `1`, a read of actor `a` or `b`, a record `r`, a wait `w`,
/// or a wait that stays open `o`, fails `f` or is interrupted `i`. `s` asks whether the next message to
/// actor 0 is `allowed` or `blocked`.
/// `:KEY` adds a key, and `+` runs the step in a worker thread.
/// Returns each call's outcome: a read's or record's value, which is `base` plus the step's index if
/// it runs, and `skipped`, `failed`, `polled` or `blocked` for a wait.
pub fn run_script(
    directory: &Path,
    (accepted_counts, continuation_count): ([u64; 2], u32),
    base: u8,
    script: &str,
) -> Result<String> {
    let counts = (0..).map(get_actor).zip(accepted_counts).collect();
    let history = RunHistory { continuation_count, may_lack_digests: false };
    let mut log = InputLog::open(directory, &Writer::default(), &counts, history)?;
    let (worker, mut outcomes) = (Worker::start(), Vec::new());
    for (value, step) in (base..).zip(script.split_whitespace()) {
        let own_step = step.trim_start_matches('+').to_owned();
        let run = move |mut log: InputLog| (run_step(&mut log, &own_step, value), log);
        let outcome;
        (outcome, log) =
            if step.starts_with('+') { worker.run(move || run(log)) } else { run(log) };
        outcomes.extend(outcome?);
    }
    log.sync_file()?;
    log.check_entries_used().map(|()| outcomes.join(" "))
}

pub fn get_actor(key: u64) -> ActorId {
    ActorId { group: 1, key }
}

fn run_step(log: &mut InputLog, step: &str, value: u8) -> Result<Option<String>> {
    let (name, key) = step.split_once(':').map_or((step, None), |(name, key)| (name, Some(key)));
    Ok(Some(match name {
        "0" | "1" => return log.add_message(get_actor(name.parse()?), "").map(|()| None),
        "s" => match log.check_send(get_actor(0), Duration::ZERO, Duration::MAX)? {
            true => "allowed".to_owned(),
            false => "blocked".to_owned(),
        },
        "r" => make_call(log, (CallKind::Record, key, b""), value)?.to_string(),
        "a" | "b" => make_call(log, (CallKind::Read, key, name.as_bytes()), value)?.to_string(),
        _ => match log.start_wait(key)? {
            Ok(Ok(_)) => "skipped",
            Ok(Err(_)) => "failed",
            Err(_) if !log.check_wait("run.wait_until", true)? => "blocked",
            Err(wait) => {
                match name {
                    "w" => log.record_result(wait, Ok(&[])),
                    "f" => log.record_result(wait, Err(&[])),
                    "i" => log.discard_call(wait),
                    _ => {}
                }
                "polled"
            }
        }
        .to_owned(),
    }))
}

/// A thread that runs one function at a time, so that a test chooses the schedule.
pub struct Worker(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl Worker {
    pub fn start() -> Self {
        let (sender, tasks) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::spawn(move || tasks.into_iter().for_each(|task| task()));
        Self(sender)
    }

    pub fn run<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = mpsc::channel();
        self.0.send(Box::new(move || sender.send(function()).unwrap())).unwrap();
        result.recv().unwrap()
    }
}

/// Returns the outcomes of `script`, after all messages of `earlier_script` have been accepted.
fn resume_script(earlier_script: &str, continuation_count: u32, script: &str) -> Result<String> {
    let directory = tempdir().unwrap();
    run_script(directory.path(), ([0, 0], 0), 0, earlier_script).unwrap();
    let counts = ['0', '1'].map(|digit| earlier_script.matches(digit).count() as u64);
    run_script(directory.path(), (counts, continuation_count), 100, script)
}

#[track_caller]
pub fn assert_refused(result: Result<String>, expected: &str) {
    let error = result.unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn calls_of_the_hook_thread_match_by_position_whatever_its_waits() {
    for (earlier_script, script, expected) in [
        ("r r r w r 0", "r r w r r 0", "0 1 skipped 2 4"),
        ("w w a w w a 0", "w a w a 0", "skipped 2 skipped 5"),
        ("w a 0", "w w w a 0 a", "skipped skipped skipped 1 105"),
        ("0 1 a b 0", "1 0 a b 0", "2 3"),
    ] {
        assert_eq!(resume_script(earlier_script, 0, script).unwrap(), expected);
    }
}

#[test]
fn other_kind_argument_count_or_order_is_refused() {
    for (earlier_script, script, expected) in [
        ("r 0", "a 0", "which was run.record"),
        ("a b 0", "b a 0", "run.read of other actors"),
        ("w a w a 0", "w w w a 0", "fewer calls"),
        ("a 0", "a a 0", "(call 2 after 0 messages) has no recorded result"),
        ("0 a 1", "1 a 0", "the order of the recipients"),
        ("0 w 1", "1 w 0", "the order of the recipients"),
        ("0 w 1", "0 0 w 1", "after the new message 2 to actor 1/0"),
        ("0 w:x 1", "0 0 w:x 1", "after the new message 2 to actor 1/0"),
        ("0 a:x 1", "0 0 a:x 1", "after the new message 2 to actor 1/0"),
        ("0 r:x 1", "0 0 r:x 1", "after the new message 2 to actor 1/0"),
        ("r +0", "+0", "has ended after fewer calls"),
        ("r:x 0", "w:x 0", "with the key x differs"),
    ] {
        assert_refused(resume_script(earlier_script, 0, script), expected);
    }
}

#[test]
fn calls_with_keys_match_in_any_order_and_thread() {
    let outcomes = resume_script("+r:x +r:y a:z +w:v 0 +r:u", 0, "+a:z r:y r:t w:v 0 +r:x +r:u");
    assert_eq!(outcomes.unwrap(), "2 1 102 skipped 0 106");
}

#[test]
fn missing_repeated_or_unused_key_is_an_error() {
    for step in ["+a", "+r", "+w"] {
        assert_refused(resume_script("", 0, step), "needs a key");
    }
    assert_refused(resume_script("", 0, "r:x 0 +w:x"), "the key x twice");
    assert_refused(resume_script("+r:x 0", 0, "+r:y 0"), "has not used the key x");
}

#[test]
fn new_key_retries_a_recorded_failure() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), 0).unwrap();
    let call = log.start_call(CallKind::Record, Some("x"), b"").unwrap().unwrap_err();
    log.record_result(call, Err(b"failure"));
    log.add_message(get_actor(0), "").unwrap();
    log.sync_file().unwrap();
    assert_eq!(run_script(directory.path(), ([1, 0], 0), 7, "r:y 0").unwrap(), "7");
}

#[test]
fn failure_of_a_wait_is_repeated_and_an_interrupted_one_can_be_retried() {
    for (earlier_script, script, expected) in [
        ("w f w 0", "w w w 0", "skipped failed skipped"),
        ("+f:x 0", "+w:x 0", "failed"),
        ("f +0", "w:x +0", "polled"),
        ("i w o +0", "w w +0", "skipped polled"),
        ("+i:x +w:x 0", "+w:x 0", "skipped"),
    ] {
        assert_eq!(resume_script(earlier_script, 0, script).unwrap(), expected);
    }
}

#[test]
fn only_a_wait_that_has_ended_before_accepted_input_is_skipped() {
    for (earlier_script, script, expected) in [
        ("w o +0", "w o +0", "skipped polled"),
        ("+0 w +1 w", "+0 w +1 w", "skipped polled"),
        ("+0 +w:x +0", "+0 +w:y +w:x +0", "polled skipped"),
        ("+0 +o:x 1", "+0 +w:x 1", "polled"),
    ] {
        assert_eq!(resume_script(earlier_script, 0, script).unwrap(), expected);
    }
}

#[test]
fn wait_that_has_ended_only_in_an_abandoned_launch_is_polled() {
    for (ended, open) in [("w +0", "o +0"), ("+w:x +0", "+o:x +0")] {
        let directory = tempdir().unwrap();
        let run = |count, script| run_script(directory.path(), ([count, 0], 0), 0, script).unwrap();
        assert_eq!([run(0, ended), run(0, open), run(1, ended)], ["polled"; 3]);
    }
}

#[test]
fn live_wait_is_blocked_until_the_deferred_messages_are_sent() {
    assert_eq!(resume_script("0", 0, "+1 +w:x 0 +w:y").unwrap(), "blocked polled");
    assert_eq!(resume_script("+0", 0, "+1 w +0").unwrap(), "blocked");
}

#[test]
fn messages_of_other_threads_do_not_affect_the_hook_thread() {
    assert_eq!(resume_script("+0 a +1", 0, "+1 a +0").unwrap(), "1");
    assert_eq!(resume_script("+1 0 w r 0", 0, "+1 +1 0 w r 0").unwrap(), "skipped 3");
}

#[test]
fn new_message_waits_for_the_stored_calls_of_other_threads() {
    for (call, outcome) in
        [("w", "skipped"), ("w:x", "skipped"), ("a", "1"), ("r:x", "1"), ("+w:x", "skipped")]
    {
        let script = format!("+s +0 +s {call} +s 1");
        let outcomes = resume_script(&format!("+0 {call} 1"), 0, &script).unwrap();
        assert_eq!(outcomes, format!("allowed blocked {outcome} allowed"), "{call}");
    }
    assert_eq!(resume_script("0 +w:x +1", 0, "0 s +w:x s +1").unwrap(), "blocked skipped allowed");
    // A pool may start the task of a record last, and a continued run may add input before a wait.
    assert_eq!(resume_script("+0 +r:x 1", 0, "+0 +s +r:x 1").unwrap(), "allowed 1");
    assert_eq!(resume_script("+0 +w:x 1", 1, "+0 +s +w:x 1").unwrap(), "allowed skipped");
}

#[test]
fn records_of_different_functions_with_one_description_need_a_key() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), 0).unwrap();
    for (description, identity, call_site) in
        [(b"f", "a", "line 1"), (b"f", "b", "line 1"), (b"f", "a", "line 2"), (b"g", "c", "line 2")]
    {
        log.check_record_site(description, identity, call_site).unwrap();
    }
    let error = log.check_record_site(b"f", "b", "line 3").unwrap_err().to_string();
    assert!(error.contains("line 1 and line 3") && error.contains("key"), "{error}");
    log.add_message(RECIPIENT, "").unwrap();
    log.check_record_site(b"f", "b", "line 3").unwrap();
}

#[test]
fn continued_run_replays_no_call_after_its_own_input() {
    assert_refused(resume_script("+0 a 1", 1, "+0 +0 a 1"), "on_continue");
    assert_refused(resume_script("+0 +a:x 1", 1, "+0 1 +0 +a:x"), "on_continue");
    assert_refused(resume_script("+0 w 1", 1, "+0 +0 w 1"), "on_continue");
    assert_eq!(resume_script("+0 w +1", 1, "+0 +0 w +1").unwrap(), "blocked");
    assert_eq!(resume_script("0 +w:x +1", 1, "0 0 +w:x +1").unwrap(), "skipped");
}

#[test]
fn wait_after_the_input_of_a_continued_run_is_polled_by_each_driver() {
    let directory = tempdir().unwrap();
    run_script(directory.path(), ([0, 0], 0), 0, "+0 +w:end 1").unwrap();
    for counts in [[1, 1], [2, 1]] {
        let outcomes = run_script(directory.path(), (counts, 1), 0, "1 +0 +0 +o:end");
        assert_eq!(outcomes.unwrap(), "polled");
    }
}

#[test]
fn stalled_replay_fails_only_after_twice_the_time_of_the_slowest_worker() {
    let (directory, seconds) = (tempdir().unwrap(), Duration::from_secs);
    let mut log = open_log(directory.path(), 0).unwrap();
    log.start_time -= seconds(14);
    thread::scope(|scope| _ = scope.spawn(|| log.add_message(RECIPIENT, "").unwrap()));
    log.sync_file().unwrap();
    let mut log = open_log(directory.path(), 1).unwrap();
    log.check_progress("a wait", seconds(37), seconds(10)).unwrap();
    let error = log.check_progress("a wait", seconds(3600), seconds(10)).unwrap_err();
    assert!(error.to_string().contains("the number of threads"), "{error}");
}

#[test]
fn file_of_version_4_is_replayed() {
    const SCRIPT: &str = "a w 0 r f +r:x +w:y +1 0";
    const CONTENT: &[u8] = include_bytes!("version-4.input");
    let directory = tempdir().unwrap();
    let (directory, path) = (directory.path(), directory.path().join("1.input"));
    fs::write(&path, CONTENT).unwrap();
    let outcomes = run_script(directory, ([2, 1], 0), 100, SCRIPT).unwrap();
    assert_eq!(outcomes, "0 skipped 3 failed 5 skipped");
}
