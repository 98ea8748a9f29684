//! How a program starts another process of itself.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The command that starts a program, up to its subcommand: `./model`, or `python model.py`.
#[derive(Clone, Debug)]
pub struct CommandLine {
    pub executable: PathBuf,
    /// The arguments that precede the subcommand.
    pub arguments: Vec<OsString>,
}

impl CommandLine {
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self { executable: executable.into(), arguments: Vec::new() }
    }

    pub fn from_current_executable() -> io::Result<Self> {
        std::env::current_exe().map(Self::new)
    }

    pub fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(&self.arguments).arg(subcommand);
        command
    }

    pub(crate) fn build_node_command(
        &self,
        cluster_path: &Path,
        data_directory: &Path,
        address: &str,
        machine: &str,
    ) -> Command {
        let mut command = self.build_command("node");
        command.arg("--cluster").arg(cluster_path).arg("--data-dir").arg(data_directory);
        command.args([
            "--exit-with-stdin",
            "--supervised",
            "--address",
            address,
            "--machine",
            machine,
        ]);
        command
    }
}
