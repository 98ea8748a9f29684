//! A child process that never outlives its launcher.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::Context;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, setsid};

use super::lifeline::GroupLifeline;

/// Dropping it kills the process and its process group, and waits for the process's exit.
pub struct ChildProcess {
    child: Child,
    /// Until the process has ended or is killed.
    lifeline: Option<GroupLifeline>,
    is_paused: bool,
}

impl ChildProcess {
    pub fn spawn(mut command: Command, log: File) -> io::Result<Self> {
        command.stdout(log.try_clone()?).stderr(log);
        Self::spawn_with_own_output(command)
    }

    /// Appends the process's output to `log_path`. An error names the log or the executable.
    pub fn spawn_with_log(command: Command, log_path: &Path) -> anyhow::Result<Self> {
        let log = (File::options().create(true).append(true).open(log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let executable = PathBuf::from(command.get_program());
        Self::spawn(command, log).with_context(|| format!("cannot start {}", executable.display()))
    }

    /// The process inherits standard output and error, unless `command` redirects them.
    pub fn spawn_with_own_output(mut command: Command) -> io::Result<Self> {
        command.stdin(Stdio::piped());
        #[allow(unsafe_code)]
        // SAFETY: each closure makes one system call, and neither allocates nor takes a lock.
        unsafe {
            // Without a controlling terminal, it gets no Ctrl-C before the launcher does, and is not
            // stopped as a background job for using the terminal.
            command.pre_exec(|| Ok(setsid().map(drop)?));
            // A stopped process does not see its standard input close, but SIGKILL ends it.
            command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?));
        }
        let (reply_sender, reply) = mpsc::channel();
        SPAWNER.send((command, reply_sender)).expect("the spawner thread never exits");
        let child = reply.recv().expect("the spawner thread answers every request")?;
        let mut process = Self { child, lifeline: None, is_paused: false };
        process.lifeline = Some(GroupLifeline::new(process.get_id())?);
        Ok(process)
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn set_paused(&mut self, is_paused: bool) -> io::Result<()> {
        // The id of a reaped process may belong to another process by now.
        if self.poll_exit()?.is_none() {
            let signal = if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT };
            kill(Pid::from_raw(self.child.id() as i32), signal)?;
        }
        self.is_paused = is_paused;
        Ok(())
    }

    pub fn close_stdin(&mut self) {
        self.child.stdin = None;
    }

    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.child.try_wait()?;
        self.lifeline.take_if(|_| status.is_some());
        Ok(status)
    }

    pub fn kill(&mut self) {
        // Signalling one's own child does not fail, also after it has exited.
        let _ = self.child.kill();
        self.lifeline = None;
    }

    /// Sends every signal before it waits for the first exit.
    pub(crate) fn kill_all(processes: impl Iterator<Item = Self>) {
        let mut processes: Vec<_> = processes.collect();
        processes.iter_mut().for_each(Self::kill);
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.kill();
        let _ = self.child.wait();
    }
}

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* exits, so every child is spawned
/// by one thread that lives as long as the process.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});
