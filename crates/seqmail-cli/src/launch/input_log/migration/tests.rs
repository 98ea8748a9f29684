use std::fs;

use tempfile::{TempDir, tempdir};

use super::*;
use crate::launch::input_log::file::{Position, Prefix, build_header, hash_message};
use crate::launch::input_log::tests::{
    RECIPIENT, assert_refused, get_actor, open_log, run_hook, run_script,
};
use crate::launch::input_log::{InputLog, RunHistory};

/// Adds a file of `version` 2 or 3 with the steps of `script`, as in `run_script`. Its hook has
/// repeated no input. A call's value is `base` plus its index, or the number after `=`.
fn write_old_file(directory: &Path, version: u8, base: u8, script: &str) {
    let number = list_numbers(directory, "", old_file::SUFFIX).unwrap().len() as u32 + 1;
    let digest_directory = tempdir().unwrap();
    let mut log = open_log(digest_directory.path(), 0).unwrap();
    let (mut content, mut position) = (build_header(version), Position::default());
    let mut append = |entry: OldEntry| append_frame(&mut content, &entry);
    append(OldEntry::Predecessor { number: number - 1, byte_count: 0 });
    if version == 3 {
        append(OldEntry::ReplayEnd(0));
    }
    let (mut repeat_counts, mut was_worker) = (HashMap::<_, u64>::new(), false);
    for (index, step) in (0..).zip(script.split_whitespace()) {
        let (step, value_text) = step.split_once('=').unwrap_or((step, ""));
        let value = &[value_text.parse().unwrap_or(base + index)];
        let (name, is_worker) = (step.trim_start_matches('+'), step.starts_with('+'));
        let argument_digest = compute_digest(if name == "r" { b"" } else { name.as_bytes() });
        let message_count = position.message_count;
        if let Ok(recipient) = name.parse().map(get_actor) {
            if std::mem::replace(&mut was_worker, is_worker) != is_worker && version == 3 {
                append(OldEntry::Sender { is_worker });
            }
            let prefix = log.extend_prefix(recipient, "".into());
            position.add_message(recipient, prefix.count);
            append(OldEntry::Digest(recipient, prefix));
        } else if name == "w" {
            let key = if is_worker { u64::MAX } else { message_count };
            let (started_count, ended_count, has_several_threads) = (1, 1, false);
            append(OldEntry::WaitCounts { key, started_count, ended_count, has_several_threads });
            append(OldEntry::Wait(position, Vec::new()));
        } else if version == 2 {
            let count = repeat_counts.entry((message_count, argument_digest)).or_default();
            append(OldEntry::Value { message_count, argument_digest, repeat_count: *count, value });
            *count += 1;
        } else {
            append(OldEntry::Call {
                position,
                argument_digest,
                site: [0; 3],
                thread_digest: compute_digest(if is_worker { b"worker" } else { b"" }),
                task_digest: 0,
                start_index: index.into(),
                is_failure: false,
                value,
            });
        }
    }
    fs::write(old_file::build_path(directory, number), content).unwrap();
}

fn create_old_log(version: u8, script: &str) -> TempDir {
    let directory = tempdir().unwrap();
    write_old_file(directory.path(), version, 0, script);
    directory
}

/// Returns the outcomes of `script`, which must be equal in the driver that converts and the next.
fn resume_script(version: u8, old_script: &str, script: &str) -> Result<String> {
    let directory = create_old_log(version, old_script);
    let count =
        |name| old_script.split_whitespace().filter(|it| it.replace('+', "") == name).count();
    let counts = ["0", "1"].map(|name| count(name) as u64);
    let [first, second] = [(); 2].map(|()| run_script(directory.path(), (counts, 0), 100, script));
    assert_eq!(first.as_ref().ok(), second.as_ref().ok());
    first
}

#[test]
fn file_of_version_1_is_verified() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("1.digests"), include_bytes!("version-1.digests")).unwrap();
    assert!(run_hook(directory, 2, &["ab", "x"]).is_err());
    run_hook(directory, 3, &["ab", "c", "d", "e"]).unwrap();
    run_hook(directory, 4, &["ab", "c", "d", "e"]).unwrap();
    assert!(run_hook(directory, 4, &["ab", "c", "d", "x"]).is_err());
}

#[test]
fn run_without_digests_is_adopted_once_and_replays_no_read() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    let history = RunHistory { may_lack_digests: true, ..RunHistory::default() };
    let open = |count| {
        let counts = [(get_actor(0), count)].into();
        InputLog::open(directory, &Writer::default(), &counts, history).map(drop)
    };
    open(2).unwrap();
    assert!(open(3).is_err());
    assert_refused(run_script(directory, ([2, 0], 0), 0, "a 0 0"), "release 1e97fc6");
    assert_eq!(run_script(directory, ([2, 0], 0), 0, "0 w 0 a 0").unwrap(), "skipped 3");
    assert_eq!(run_script(directory, ([3, 0], 0), 9, "0 w 0 a 0").unwrap(), "skipped 3");
}

#[test]
fn old_values_convert_to_positions() {
    for version in [2, 3] {
        for (old_script, script, expected) in [
            ("a r 0 a a 1 r", "a r 0 a a 1 r", "0 1 3 4 106"),
            ("b a b 0", "a 0", "1"),
            ("a=7 a=7 0", "a 0", "7"),
            ("+0 +r +a +1", "+0 +r:x +a:y +1", "1 2"),
        ] {
            assert_eq!(resume_script(version, old_script, script).unwrap(), expected);
        }
    }
    assert_eq!(resume_script(3, "+a a +a 0", "a 0").unwrap(), "1");
}

#[test]
fn call_that_no_or_several_old_values_fit_is_refused_with_the_release() {
    for (version, release) in [(2, "606d2c2"), (3, "b49ea67")] {
        for (old_script, script, expected) in [
            ("a a 0", "a 0", "several different values"),
            ("+r +r 0", "+r:x", "several different values"),
            ("a 0", "a a 0", "has no result"),
            ("0 +r 0", "+r:x", "has no result"),
            ("r 0", "0", "fewer calls of run.record"),
        ] {
            assert_refused(resume_script(version, old_script, script), expected);
            let remedy = format!("finish the run with release {release}");
            assert_refused(resume_script(version, old_script, script), &remedy);
        }
    }
}

#[test]
fn every_wait_of_an_old_thread_is_polled() {
    for (version, old_script) in [(2, "+0 +0 +1"), (3, "+0 +w +0 +1")] {
        let outcomes = resume_script(version, old_script, "+0 +w:x +w:y +0 +1");
        assert_eq!(outcomes.unwrap(), "polled polled");
    }
}

#[test]
fn hook_thread_skips_its_ended_waits_of_version_3() {
    assert_eq!(resume_script(3, "w +0 w +1", "w +0 +1 w").unwrap(), "skipped polled");
    assert_refused(resume_script(3, "0 w 1", "1 w 0"), "the order of the recipients");
}

#[test]
fn hook_thread_skips_a_wait_of_version_2_only_if_its_next_message_confirms_that() {
    assert_eq!(resume_script(2, "0 1", "0 w 1 w").unwrap(), "skipped polled");
    assert_eq!(resume_script(2, "0 1", "+0 w +1").unwrap(), "polled");
    assert_refused(resume_script(2, "0 1", "0 w +1"), "Give that wait a key");
    assert_eq!(resume_script(2, "0 1", "0 w:x +1").unwrap(), "polled");
}

#[test]
fn later_old_file_replaces_the_values_before_an_unaccepted_message() {
    for version in [2, 3] {
        let directory = create_old_log(version, "a a a 0");
        write_old_file(directory.path(), version, 20, "a 0");
        assert_eq!(run_script(directory.path(), ([1, 0], 0), 100, "a 0").unwrap(), "20");
    }
}

#[test]
fn conversion_is_repeated_after_an_interruption_and_after_the_old_release() {
    let directory = create_old_log(3, "a 0");
    let directory = directory.path();
    let run = || run_script(directory, ([1, 0], 0), 100, "a 0").unwrap();
    assert_eq!(run(), "0");
    for number in [2, 3] {
        fs::remove_file(build_path(&directory.join("converted-1"), number)).unwrap();
    }
    assert_eq!(run(), "0");
    write_old_file(directory, 3, 20, "a 0");
    assert_eq!(run(), "20");
}

#[test]
fn damaged_old_file_is_an_error_if_a_later_one_depends_on_it() {
    let directory = create_old_log(2, "0");
    let mut content = build_header(2);
    append_frame(&mut content, &OldEntry::Predecessor { number: 1, byte_count: 1000 });
    fs::write(old_file::build_path(directory.path(), 2), content).unwrap();
    assert_refused(run_script(directory.path(), ([1, 0], 0), 0, "0"), "1.digests is damaged");
}

#[test]
fn request_after_the_input_of_version_2_is_numbered_by_its_recipient() {
    let directory = tempdir().unwrap();
    let mut content = build_header(2);
    append_frame(&mut content, &OldEntry::Digest(RECIPIENT, Prefix { count: 1, digest: 1 }));
    fs::write(old_file::build_path(directory.path(), 1), content).unwrap();
    let mut log = open_log(directory.path(), 1).unwrap();
    assert_eq!(log.start_request(RECIPIENT), Ok(0));
    assert_eq!(log.start_request(get_actor(1)), Ok(hash_message(get_actor(1), 1)));
}
