//! Ends the process of a node whose event loop has hung, so that its supervisor restarts it.
//!
//! Such a node may never release its locks, its port or its data directory, so it cannot be stopped in
//! any other way. Time counts in this thread's samples, so a pause of the process is at most one.

use std::backtrace::Backtrace;
use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, process, thread};

use super::runtime::Runtime;

/// An idle loop makes a pass every second.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The samples without a pass that cause a warning.
const WARNING_SAMPLE_COUNT: u32 = 5;
/// The same for the abort. The node's partners have evicted it long before.
const ABORT_SAMPLE_COUNT: u32 = 60;
/// A node can have thousands of workers.
const MAX_STACK_COUNT: usize = 64;
/// For printing the stacks, whose symbols are loaded on first use.
const STACK_TIMEOUT: Duration = Duration::from_secs(5);

/// The body of the monitor's thread. Returns when the node stops.
pub(super) fn run_hang_monitor(runtime: &Weak<Runtime>, interval: Duration) {
    let (mut pass_count, mut sample_count) = (0, 0);
    loop {
        thread::sleep(interval);
        let Some(runtime) = runtime.upgrade().filter(|it| !it.is_stopping()) else { return };
        let previous_count = std::mem::replace(&mut pass_count, runtime.pass_count.load(Relaxed));
        sample_count = if pass_count == previous_count { sample_count + 1 } else { 0 };
        let duration = interval * sample_count;
        match sample_count {
            // A loop that waits for the reader of the log blocks this call too, and so is not aborted.
            WARNING_SAMPLE_COUNT => {
                tracing::warn!("the event loop has made no pass for {duration:?}")
            }
            ABORT_SAMPLE_COUNT => abort_process(&runtime, duration),
            _ => {}
        }
    }
}

fn abort_process(runtime: &Runtime, duration: Duration) -> ! {
    // No handler is to blame.
    runtime.markers.end_all_turns();
    eprintln!("error: aborting, because the node's event loop has made no pass for {duration:?}");
    request_stacks();
    thread::sleep(STACK_TIMEOUT);
    process::abort()
}

/// Makes the oldest threads of seqmail print their stacks. The process must end afterwards.
#[allow(unsafe_code)]
fn request_stacks() {
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let thread_ids = tasks.filter_map(|task| {
        fs::read(task.path().join("comm")).ok().filter(|name| name.starts_with(b"seqmail-"))?;
        task.file_name().to_str()?.parse::<libc::pid_t>().ok()
    });
    // SAFETY: `print_stack` has a handler's signature. It allocates, which can only block its thread.
    unsafe { libc::signal(libc::SIGRTMAX(), print_stack as *const () as libc::sighandler_t) };
    for thread_id in Vec::from_iter(thread_ids.take(MAX_STACK_COUNT)) {
        // SAFETY: the call takes no pointer, and reaches only threads of this process.
        unsafe { libc::syscall(libc::SYS_tgkill, process::id(), thread_id, libc::SIGRTMAX()) };
    }
}

extern "C" fn print_stack(_: libc::c_int) {
    let stack = Backtrace::force_capture().to_string();
    eprintln!("stack of thread {}:\n{stack}", thread::current().name().unwrap_or_default());
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::os::unix::process::ExitStatusExt;
    use std::sync::Arc;

    use super::*;
    use crate::testing::allocate_address;
    use crate::{App, ClusterFile, Node, NodeOptions};

    const DIRECTORY_VARIABLE: &str = "SEQMAIL_HUNG_NODE_DIRECTORY";

    #[test]
    fn hung_node_prints_its_stacks_and_aborts() {
        if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
            let cluster =
                ClusterFile::generate(vec![allocate_address(), allocate_address()]).unwrap();
            let listen = Some("127.0.0.1:0".parse().unwrap());
            let options = NodeOptions { listen, ..NodeOptions::new(directory) };
            let node = Node::start(&App::new("hang", 1), &cluster, options).unwrap();
            let _state = node.runtime.lock_state();
            return run_hang_monitor(&Arc::downgrade(&node.runtime), Duration::from_millis(5));
        }
        let directory = tempfile::tempdir().unwrap();
        let output = process::Command::new(env::current_exe().unwrap())
            .args(["--exact", "--nocapture", thread::current().name().unwrap()])
            .env(DIRECTORY_VARIABLE, "data")
            .current_dir(&directory)
            .output()
            .unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{log}");
        assert!(log.contains("stack of thread seqmail-worker"), "{log}");
    }
}
