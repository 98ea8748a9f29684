//! Finds out from `/proc` whether the driver or its children may be writing a result file.
//!
//! It skips the processes, threads and descriptors that it cannot list, since they come and go.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::libc::SYS_futex;

use crate::launch::hook_gate::HookHold;

const OWN_PROCESS: &str = "/proc/self";
/// Of the names of the driver's own threads.
const THREAD_NAME_PREFIX: &str = "seqmail-";

/// Whether a file in `directory` is open for writing.
pub fn has_open_file(directory: &Path) -> bool {
    let Ok(directory) = directory.canonicalize() else { return false };
    list_processes().into_iter().flat_map(|process| list_paths(process.join("fd"))).any(|link| {
        // The link's permissions show the descriptor's access mode.
        fs::read_link(&link).is_ok_and(|target| target.starts_with(&directory))
            && link.symlink_metadata().is_ok_and(|it| it.mode() & 0o200 != 0)
    })
}

/// Whether no code of the user can run before the end of `hold`: each of its threads is in a call,
/// or waits without a timeout for another thread, as one of an idle pool does.
pub fn is_user_code_blocked(hold: &HookHold) -> bool {
    // One thread may wake another and block between the two reads of a single pass.
    list_blocked_threads(hold).is_some_and(|threads| Some(threads) == list_blocked_threads(hold))
}

/// Returns the user's threads outside calls with their counts of context switches, if all are blocked.
fn list_blocked_threads(hold: &HookHold) -> Option<Vec<(PathBuf, String)>> {
    let read_name = |path: &Path| fs::read_to_string(path.join("comm")).unwrap_or_default();
    let (held_ids, main_name) = (hold.list_held_threads(), read_name(OWN_PROCESS.as_ref()));
    let is_exempt = |thread: &PathBuf| {
        // The hooks' threads inherit the name of the program, which may have the prefix too.
        let name = read_name(thread);
        thread.starts_with(OWN_PROCESS) && name.starts_with(THREAD_NAME_PREFIX) && name != main_name
            || held_ids.iter().any(|id| thread.ends_with(id.to_string()))
    };
    let threads = list_processes().into_iter().flat_map(|process| list_paths(process.join("task")));
    let check_thread = |thread: PathBuf| {
        let call = fs::read_to_string(thread.join("syscall")).ok()?;
        let status = fs::read_to_string(thread.join("status")).ok()?;
        let counts = status.lines().filter(|line| line.contains("ctxt_switches")).collect();
        // The number of the system call precedes its arguments, of which the fourth is the timeout.
        let words = Vec::from_iter(call.split_whitespace());
        let is_blocked =
            matches!(words[..], [number, _, _, _, "0x0", ..] if number.parse() == Ok(SYS_futex));
        is_blocked.then_some((thread, counts))
    };
    threads.filter(|thread| !is_exempt(thread)).map(check_thread).collect()
}

/// Returns the directories of this process and its descendants.
fn list_processes() -> Vec<PathBuf> {
    let (mut processes, mut index) = (vec![PathBuf::from(OWN_PROCESS)], 0);
    while let Some(process) = processes.get(index) {
        for thread in list_paths(process.join("task")) {
            let children = fs::read_to_string(thread.join("children")).unwrap_or_default();
            processes.extend(children.split_whitespace().map(|id| Path::new("/proc").join(id)));
        }
        index += 1;
    }
    processes
}

fn list_paths(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}
