//! Starts the binary, and checks that it leaves nothing behind.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_seqmail");

/// A running `seqmail` whose `$TMPDIR` and working directory are a new directory.
pub struct Launcher {
    child: Child,
    stderr: BufReader<ChildStderr>,
    stderr_text: String,
    directory: TempDir,
}

pub struct Finished {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Launcher {
    pub fn start(arguments: &str) -> Self {
        let directory = create_directory();
        let mut child = Command::new(PROGRAM)
            .args(arguments.split_whitespace())
            .env("TMPDIR", directory.path())
            .current_dir(&directory)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let stderr = BufReader::new(child.stderr.take().unwrap());
        Self { child, stderr, stderr_text: String::new(), directory }
    }

    /// Reads standard error up to a line that contains `text`.
    pub fn wait_for_line(&mut self, text: &str) {
        loop {
            let line_start = self.stderr_text.len();
            let byte_count = self.stderr.read_line(&mut self.stderr_text).unwrap();
            assert!(byte_count > 0, "no line contains {text:?}:\n{}", self.stderr_text);
            if self.stderr_text[line_start..].contains(text) {
                return;
            }
        }
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    /// Returns the running processes whose command line names this launcher's directory.
    pub fn list_nodes(&self) -> Vec<Pid> {
        let directory = self.directory.path().to_str().unwrap();
        let find_node = |path: &Path| {
            let pid = path.file_name()?.to_str()?.parse().ok()?;
            let command_line = fs::read_to_string(path.join("cmdline")).ok()?;
            command_line.contains(directory).then(|| Pid::from_raw(pid))
        };
        fs::read_dir("/proc").unwrap().filter_map(|entry| find_node(&entry.ok()?.path())).collect()
    }

    /// Waits for the exit, and checks that no node and no file remains.
    pub fn finish(mut self) -> Finished {
        self.stderr.read_to_string(&mut self.stderr_text).unwrap();
        let stdout = std::io::read_to_string(self.child.stdout.take().unwrap()).unwrap();
        let status = self.child.wait().unwrap();
        assert_eq!(self.list_nodes(), []);
        assert_eq!(fs::read_dir(&self.directory).unwrap().count(), 0, "files remain");
        Finished { status, stdout, stderr: std::mem::take(&mut self.stderr_text) }
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Finished {
    /// Returns the JSON report of a run that must have been verified.
    pub fn parse_verified_report(&self) -> Value {
        assert!(self.status.success(), "{}\n{}\n{}", self.status, self.stdout, self.stderr);
        let report: Value = serde_json::from_str(&self.stdout).unwrap();
        assert_eq!(report["verified"], true);
        assert_eq!(report["sent"], report["handled"]);
        report
    }

    #[track_caller]
    pub fn assert_error(&self, expected: &str) {
        assert!(matches!(self.status.code(), Some(1 | 2)), "{}\n{}", self.status, self.stderr);
        assert!(self.stderr.contains(expected), "expected {expected:?} in:\n{}", self.stderr);
    }
}

/// Under `target`, because the system's temporary directory may be tmpfs, which the binary avoids.
pub fn create_directory() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

pub fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
