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

const OTHER_RECIPIENT: ActorId = ActorId { group: 1, key: 1 };

#[test]
fn message_of_an_abandoned_launch_ends_no_wait_of_the_main_thread() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    for is_abandoned in [true, false] {
        let mut log = open_log(directory, 0, false).unwrap();
        let wait = log.start_wait(&CallDescription::default()).unwrap();
        if is_abandoned {
            log.record_wait(&wait);
        }
        thread::scope(|scope| _ = scope.spawn(|| log.record_message(RECIPIENT, "a").unwrap()));
        log.sync_file().unwrap();
    }
    let mut log = open_log(directory, 1, false).unwrap();
    assert!(log.start_wait(&CallDescription::default()).is_some());
}

#[test]
fn only_a_repeated_message_of_its_thread_confirms_a_provisional_skip() {
    for next_recipient in [Some(RECIPIENT), Some(OTHER_RECIPIENT), None] {
        let directory = tempdir().unwrap();
        let mut log = open_log(directory.path(), 0, false).unwrap();
        start_worker_wait(&mut log, "open");
        let wait = start_worker_wait(&mut log, "ended").unwrap();
        log.record_wait(&wait);
        log.record_message(RECIPIENT, "a").unwrap();
        log.sync_file().unwrap();

        let mut log = open_log(directory.path(), 1, false).unwrap();
        let wait = start_worker_wait(&mut log, "unknown").unwrap();
        let skip_and_send = || {
            assert!(log.skip_wait(&wait, Some(Duration::MAX), Duration::ZERO));
            next_recipient.map(|recipient| log.verify_message(recipient, "a"))
        };
        let result = thread::scope(|scope| scope.spawn(skip_and_send).join().unwrap());
        let result = result.unwrap_or_else(|| log.verify_message(RECIPIENT, "a"));
        assert_eq!(result.is_ok(), next_recipient == Some(RECIPIENT));
        assert!(result.err().is_none_or(|error| error.to_string().contains("run.wait_until")));
    }
}

#[test]
fn repeated_message_to_the_last_recipient_confirms_a_provisional_skip() {
    let directory = tempdir().unwrap();
    let mut log = open_log(directory.path(), 0, false).unwrap();
    log.record_message(RECIPIENT, "a").unwrap();
    let wait = start_worker_wait(&mut log, "ended").unwrap();
    log.record_wait(&wait);
    log.record_message(RECIPIENT, "b").unwrap();
    start_worker_wait(&mut log, "open");
    log.sync_file().unwrap();

    let mut log = open_log(directory.path(), 2, false).unwrap();
    let wait = start_worker_wait(&mut log, "unknown").unwrap();
    let run_worker = || {
        log.verify_message(RECIPIENT, "a").unwrap();
        assert!(log.skip_wait(&wait, Some(Duration::MAX), Duration::ZERO));
        let run_later_worker = || {
            log.verify_message(RECIPIENT, "b").unwrap();
            log.record_message(RECIPIENT, "c").unwrap();
        };
        thread::scope(|scope| _ = scope.spawn(run_later_worker));
        for _ in 0..2 {
            let error = log.record_message(OTHER_RECIPIENT, "a").unwrap_err();
            assert!(error.to_string().contains("run.wait_until"), "{error}");
        }
    };
    thread::scope(|scope| _ = scope.spawn(run_worker));
}

/// Runs `steps`, in which `.` is a wait and a letter is a call from the site and function of that
/// name, and then sends a message. A call that runs returns its index. The stack of a lowercase
/// letter changes with `code`.
fn run_calls(
    directory: &Path,
    (kind, has_stack): (CallKind, bool),
    code: u64,
    steps: &str,
) -> Result<Vec<u8>> {
    let is_resumed = InputLog::has_messages(directory)?;
    let counts = [(RECIPIENT, u64::from(is_resumed))].into();
    let hook = Hook { version: HookVersion { code, parameters: 0 }, ..Hook::default() };
    let mut log = InputLog::open(directory, &Writer::default(), &counts, false, hook)?;
    let mut values = Vec::new();
    for step in steps.chars() {
        if step == '.' {
            log.count_wait();
            continue;
        }
        let description = CallDescription {
            site: if has_stack && step.is_lowercase() {
                format!("{step}:{code}")
            } else {
                step.to_string()
            },
            function: step.to_string(),
            features: has_stack.then(Default::default),
            ..Default::default()
        };
        let index = values.len() as u8;
        match log.start_call(kind, b"", &description)? {
            Ok(result) => values.extend(result.unwrap()),
            Err(call) => {
                assert!(!is_resumed);
                log.record_result(call, Ok(&[index]));
                values.push(index);
            }
        }
    }
    match is_resumed {
        true => log.verify_message(RECIPIENT, "a")?,
        false => log.record_message(RECIPIENT, "a")?,
    }
    log.sync_file().map(|()| values)
}

#[test]
fn other_waits_never_permute_the_values_of_one_thread() {
    let cases = [("aaa.a", 0, "aa.aa"), ("aa.aa", 0, "aaa.a"), ("a.b.c.d", 1, ".a.b.c.d")];
    for (earlier_steps, code, steps) in cases {
        for kind in [CallKind::Record, CallKind::Read] {
            for has_stack in [false, true] {
                let directory = tempdir().unwrap();
                let run = |code, steps| run_calls(directory.path(), (kind, has_stack), code, steps);
                let expected = run(0, earlier_steps).unwrap();
                // Without a stack, a timed read through the same helper looks the same.
                let is_ambiguous = kind == CallKind::Read && !has_stack;
                assert_eq!(run(code, steps).ok(), (!is_ambiguous).then(|| expected.clone()));
                assert_eq!(run(0, earlier_steps).unwrap(), expected);
            }
        }
    }
}

/// Returns the values of `steps`, after a driver with code 0 has run `earlier_steps`.
fn resume_calls(
    style: (CallKind, bool),
    earlier_steps: &str,
    code: u64,
    steps: &str,
) -> Result<Vec<u8>> {
    let directory = tempdir().unwrap();
    run_calls(directory.path(), style, 0, earlier_steps).unwrap();
    run_calls(directory.path(), style, code, steps)
}

#[test]
fn call_never_gets_the_value_of_an_omitted_progress_report() {
    for (earlier_steps, code, steps) in [("a.b", 1, ".b"), (".a.a", 0, "..a")] {
        for kind in [CallKind::Record, CallKind::Read] {
            match resume_calls((kind, code == 1), earlier_steps, code, steps) {
                Ok(values) => assert_eq!(values, [1]),
                Err(error) => assert!(error.to_string().contains("fewer reads"), "{error}"),
            }
        }
    }
}

#[test]
fn records_of_one_stack_keep_their_order_after_an_edit_elsewhere() {
    for (earlier_steps, steps) in [("AAA.A", "AA.AA"), ("AA.AA", "AAA.A")] {
        let values = resume_calls((CallKind::Record, true), earlier_steps, 1, steps).unwrap();
        assert_eq!(values, [0, 1, 2, 3]);
    }
}

/// Expected failure: at the read, a removed read cannot be told from an added wait.
#[test]
#[should_panic(expected = "fewer reads")]
fn edit_that_removes_a_progress_read_resumes() {
    assert_eq!(resume_calls((CallKind::Read, true), "a.b", 1, ".b").unwrap(), [1]);
}

/// Expected failure: at the record, an omitted timed record cannot be told from a timed wait.
#[test]
#[should_panic(expected = "fewer reads")]
fn timed_record_without_a_stack_resumes() {
    assert_eq!(resume_calls((CallKind::Record, false), ".a.a", 0, "..a").unwrap(), [1]);
}

/// Expected failure: equally many timed reads cannot be told from reads around a timed wait.
#[test]
#[should_panic(expected = "fewer reads")]
fn equally_many_timed_reads_without_a_stack_resume() {
    assert_eq!(resume_calls((CallKind::Read, false), "..a..a", 0, ".a.a..").unwrap().len(), 2);
}

/// Runs `steps` through one site: `.` is a wait, `|` a message, and a letter a read from the machine
/// stack of that name. Returns the values, which are indices, and whether any wait was delayed.
fn run_helper_reads(directory: &Path, parameters: u64, steps: &str) -> Result<(Vec<u8>, bool)> {
    let is_resumed = InputLog::has_messages(directory)?;
    let counts = [(RECIPIENT, if is_resumed { steps.matches('|').count() as u64 } else { 0 })];
    let hook = Hook { version: HookVersion { code: 0, parameters }, ..Hook::default() };
    let mut log = InputLog::open(directory, &Writer::default(), &counts.into(), false, hook)?;
    let (mut values, mut is_delayed) = (Vec::new(), false);
    for step in steps.chars() {
        let description = CallDescription { stack_digest: Some(step.into()), ..Default::default() };
        match step {
            '.' => {
                // Any time must pass, for the delay to be a multiple of it.
                thread::sleep(Duration::from_micros(1));
                is_delayed |= !log.take_wait_delay().is_zero();
                log.count_wait();
            }
            '|' if is_resumed => log.verify_message(RECIPIENT, "a")?,
            '|' => log.record_message(RECIPIENT, "a")?,
            _ => match log.start_call(CallKind::Read, b"", &description)? {
                Ok(result) => values.extend(result.unwrap()),
                Err(call) => {
                    let value = if is_resumed { u8::MAX } else { values.len() as u8 };
                    log.record_result(call, Ok(&[value]));
                    values.push(value);
                }
            },
        }
    }
    log.sync_file().map(|()| (values, is_delayed))
}

fn resume_helper_reads(earlier_steps: &str, parameters: u64, steps: &str) -> Result<Vec<u8>> {
    let directory = tempdir().unwrap();
    run_helper_reads(directory.path(), 0, earlier_steps).unwrap();
    run_helper_reads(directory.path(), parameters, steps).map(|(values, _)| values)
}

#[test]
fn shifted_reads_resume_if_a_stack_has_another_number_of_them() {
    for (earlier_steps, steps) in [
        ("..p..p.s|.p.p|", ".p.p...s|..p|"),
        (".p.p|..p..p.s|", "..|.p.p...s|"),
        ("..p..p...s|", "....p.p.p.s|"),
        // `p` and `q` are copies of one call in an unrolled loop.
        (".p..s|", "..q.s|"),
    ] {
        let find_score = |steps: &str| steps.replace(['.', '|'], "").find('s').unwrap();
        let values = resume_helper_reads(earlier_steps, 0, steps).unwrap();
        assert_eq!(usize::from(values[find_score(steps)]), find_score(earlier_steps));
    }
}

#[test]
fn shifted_reads_are_refused_unless_the_clock_has_changed_their_number() {
    for (earlier_steps, parameters, steps) in [
        // Only another stack is timed.
        ("s.ss|.p.p|", 0, "ss.s|..|"),
        ("s.ss.p|", 0, "ss.s.|"),
        // A progress read takes the value of a score read.
        (".p.s|", 0, "..ps|"),
        (".s|", 0, ".ps|"),
        (".ps.|", 0, ".s.p|"),
        // `s` and `t` are copies of one call.
        ("s.ss|.p.s|", 0, "ss.s|..t|"),
        (".ps|", 0, ".t|"),
        // Other parameters can change the number too.
        ("..p..p|.p.p|", 1, ".p.p..|..|"),
        (".p.p.s|", 1, "...ps|"),
    ] {
        let error = resume_helper_reads(earlier_steps, parameters, steps).unwrap_err();
        assert!(error.to_string().contains("cannot be assigned"), "{steps}: {error}");
    }
}

#[test]
fn next_driver_matches_the_reads_of_one_helper_by_their_stacks() {
    for (earlier_steps, steps, expected) in [
        (".p.s|", "..ps|", Some(1)),
        (".s|", ".ps|", Some(0)),
        (".ps|", ".s|", Some(1)),
        // `s` and `t` are copies of one call.
        (".pst|", ".ts|", None),
    ] {
        let directory = tempdir().unwrap();
        let run = |steps| run_helper_reads(directory.path(), 0, steps).map(|(values, _)| values);
        run(earlier_steps).unwrap();
        assert!(run(steps).is_err());
        let score_index = steps.replace('.', "").find('s').unwrap();
        assert_eq!(run(steps).ok().map(|values| values[score_index]), expected);
    }
}

/// Expected failure: the progress read has moved behind the score's, and no number has changed.
#[test]
#[should_panic(expected = "cannot be assigned")]
fn next_driver_resumes_helper_reads_in_another_order() {
    let directory = tempdir().unwrap();
    let run = |steps| run_helper_reads(directory.path(), 0, steps).map(|(values, _)| values);
    run(".ps.|").unwrap();
    assert_eq!(run(".s.p|").or_else(|_| run(".s.p|")).unwrap()[0], 1);
}

#[test]
fn only_a_shifted_read_after_a_failed_replay_delays_waits() {
    let directory = tempdir().unwrap();
    let run =
        |steps| run_helper_reads(directory.path(), 0, steps).map(|(_, is_delayed)| is_delayed);
    assert!(!run("..p..p|").unwrap());
    for (steps, expected) in [("..p..p|", false), (".p.p.p.p|", true)] {
        assert!(run(".p.p..|").is_err());
        assert_eq!(run(steps).unwrap(), expected);
    }
    assert!(!run(".p...|").unwrap());
}

/// Expected failure: a timed wait changes the number of no reads, so nothing shows what is timed.
#[test]
#[should_panic(expected = "cannot be assigned")]
fn reads_around_a_timed_wait_resume() {
    assert_eq!(resume_helper_reads("..s..s|", 0, ".s.s..|").unwrap(), [0, 1]);
}

/// Expected failure: `s` and `t` are copies of one call, which look like two timed reads.
#[test]
#[should_panic(expected = "the score has the progress read's value")]
fn duplicated_helper_read_after_a_timed_wait_gets_its_own_value() {
    let values = resume_helper_reads(".p.s|", 0, "...t|").unwrap();
    assert_eq!(values, [1], "the score has the progress read's value");
}

#[test]
fn edit_that_reorders_two_records_is_refused() {
    let directory = tempdir().unwrap();
    let run = |code, steps| run_calls(directory.path(), (CallKind::Record, true), code, steps);
    run(0, "ab").unwrap();
    assert!(run(1, "ba").unwrap_err().to_string().contains("in another order"));
    assert_eq!(run(1, "cb").unwrap(), [0, 1]);
}

#[test]
fn request_after_the_input_of_version_2_is_numbered_by_its_recipient() {
    let directory = tempdir().unwrap();
    let mut content = b"seqmail input digests, version 2\n".to_vec();
    Entry::Predecessor { number: 0, byte_count: 0 }.append_to(&mut content);
    Entry::Digest(RECIPIENT, Prefix { count: 1, digest: 1 }).append_to(&mut content);
    fs::write(directory.path().join("1.digests"), content).unwrap();
    let mut log = open_log(directory.path(), 1, false).unwrap();
    assert_eq!(log.start_request(RECIPIENT), Some(0));
    assert_eq!(log.start_request(OTHER_RECIPIENT), Some(hash_message(OTHER_RECIPIENT, 1)));
}
