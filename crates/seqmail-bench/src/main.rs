//! The `seqmail` binary.

use std::process::ExitCode;

use anyhow::{Context, Result};
use seqmail_cli::CommandLine;

fn main() -> Result<ExitCode> {
    let command_line =
        CommandLine::from_current_executable().context("cannot find this program's executable")?;
    Ok(seqmail_bench::run_with_arguments(command_line, std::env::args_os().collect()).into())
}
