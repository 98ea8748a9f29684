//! Private network and mount namespaces. They end with the harness, however it ends, and take
//! their packet filters and mounts with them.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};

/// Returns false, and says why, if this user or machine cannot inject network and disk faults. Call
/// it before any thread starts.
pub fn try_enter_namespaces() -> Result<bool> {
    let is_missing = |tool: &&str| Command::new(tool).arg("-V").output().is_err();
    if let Some(tool) = ["ip", "nft", "mkfs.ext4", "mount", "fsfreeze"].into_iter().find(is_missing)
    {
        println!("Network and disk faults are off: {tool} is not installed.");
        return Ok(false);
    }
    if let Err(error) = unshare(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWNS) {
        println!("Network and disk faults are off: cannot create namespaces ({error}).");
        return Ok(false);
    }
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)
        .context("cannot make the mounts private")?;
    run_tool(Command::new("ip").args(["link", "set", "lo", "up"]), "")?;
    Ok(true)
}

pub fn run_tool(command: &mut Command, input: &str) -> Result<()> {
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot start {command:?}"))?;
    child.stdin.take().expect("standard input is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {message}", output.status);
    Ok(())
}
