//! The run directory's copy of a program, from which nodes and drivers start whatever happens to
//! the original.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use seqmail::Code;

use super::shared_file::{create_directory, is_same_file};
use crate::{CommandLine, Program};

/// Starts processes that have the code of a launch.
#[derive(Clone)]
pub struct RunCode {
    directory: PathBuf,
    original: CommandLine,
    /// `None` if the program cannot start from a copy.
    saved: Option<CommandLine>,
    /// Whether the launcher's own executable has the launch's code.
    is_own_executable: bool,
}

const EXECUTABLE_NAME: &str = "program";

impl RunCode {
    pub fn new(program: &Program, run_directory: &Path, id: &str, is_own: bool) -> Result<Self> {
        let (directory, original) =
            (get_code_directory(run_directory, id), program.get_command_line()?);
        let code = program.app.get_code();
        let saved = match code {
            // Otherwise a wrapper starts the program.
            Code::Executable if original.executable == std::env::current_exe()? => {
                Some(CommandLine {
                    executable: directory.join(EXECUTABLE_NAME),
                    arguments: original.arguments.clone(),
                })
            }
            Code::Files(_) => program.saved_code_command_line.clone().map(|mut command_line| {
                command_line.arguments.push(directory.clone().into());
                command_line
            }),
            _ => None,
        };
        let is_own_executable = is_own && matches!(code, Code::Executable);
        Ok(Self { directory, original, saved, is_own_executable })
    }

    pub fn can_start_saved_code(&self) -> bool {
        self.saved.is_some()
    }

    /// Call it for each process. An unchanged executable starts from its own path, since it may
    /// find libraries and data relative to that.
    pub fn get_command_line(&self) -> &CommandLine {
        let is_unchanged =
            self.is_own_executable && is_running_executable(&self.original.executable);
        self.saved.as_ref().filter(|_| !is_unchanged).unwrap_or(&self.original)
    }

    /// The directory appears complete, and the first host to write it wins.
    pub fn save(&self, code: &Code) -> Result<()> {
        if self.saved.is_none() || self.directory.exists() {
            return Ok(());
        }
        let parent = self.directory.parent().expect("the path ends with the code's id");
        create_directory(parent)?;
        let save = || {
            let temporary = tempfile::tempdir_in(parent)?;
            write_files(code, temporary.path())?;
            fs::rename(temporary.path(), &self.directory)
                .or_else(|error| if self.directory.exists() { Ok(()) } else { Err(error) })?;
            File::open(parent)?.sync_all()
        };
        save().with_context(|| format!("cannot copy the program to {}", self.directory.display()))
    }
}

pub fn get_code_directory(run_directory: &Path, id: &str) -> PathBuf {
    run_directory.join("code").join(id)
}

fn is_running_executable(path: &Path) -> bool {
    let files = path.metadata().ok().zip(fs::metadata(Code::EXECUTABLE_PATH).ok());
    files.is_some_and(|(file, running_file)| is_same_file(&file, &running_file))
}

fn write_files(code: &Code, directory: &Path) -> io::Result<()> {
    if let Code::Files(files) = code {
        for (name, bytes) in files.iter() {
            let path = directory.join(name);
            let parent = path.parent().unwrap_or(directory);
            fs::create_dir_all(parent)?;
            let mut file = File::create(&path)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            File::open(parent)?.sync_all()?;
        }
    } else {
        let path = directory.join(EXECUTABLE_NAME);
        fs::copy(Code::EXECUTABLE_PATH, &path)?;
        File::open(path)?.sync_all()?;
    }
    File::open(directory)?.sync_all()
}
