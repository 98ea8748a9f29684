//! Private network and mount namespaces. They end with the harness, however it ends, and take
//! their packet filters and mounts with them.

use std::process::Command;

use anyhow::{Context, Result};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use seqmail_cli::local_cluster::network::enable_loopback;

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
    enable_loopback(None)?;
    Ok(true)
}
