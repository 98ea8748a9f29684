//! Chooses and checks the disk of a host's nodes, before any of them starts.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;

use super::shared_file::create_directory;
use crate::Config;
use crate::local_cluster::directory::{is_in_memory, is_on_local_disk};

/// Returns the first of `$TMPDIR` and `/var/tmp` that is on a local disk.
pub fn choose_default_directory() -> Result<PathBuf> {
    let candidates = [std::env::temp_dir(), "/var/tmp".into()];
    let path = candidates.iter().find(|path| is_on_local_disk(path));
    path.cloned()
        .with_context(|| format!("none of {candidates:?} is on a local disk: pass --data-dir"))
}

pub fn check_disk(path: &Path, node_count: usize, config: &Config) -> Result<()> {
    create_directory(path)?;
    let describe_failure = || format!("cannot use data directory {}", path.display());
    tempfile::tempfile_in(path).with_context(describe_failure)?;
    let status = statvfs(path).with_context(describe_failure)?;
    let free_bytes = u128::from(status.blocks_available()) * u128::from(status.fragment_size());
    let required_bytes = get_required_bytes(config)? as u128 * node_count as u128;
    ensure!(
        free_bytes >= required_bytes,
        "data directory {} has {} MiB free, and {node_count} nodes need {} MiB; pass another \
         --data-dir, or lower launch.disk_bytes_per_node",
        path.display(),
        free_bytes >> 20,
        required_bytes >> 20
    );
    if is_in_memory(path) {
        tracing::warn!(path = %path.display(), "the data directory is in memory, not on a disk");
    }
    Ok(())
}

/// The default leaves room for a journal that is truncated late.
fn get_required_bytes(config: &Config) -> Result<usize> {
    let limits = config.build_node_options(PathBuf::new())?.limits;
    let default_bytes = 2 * (limits.journal_target_bytes + limits.journal_segment_bytes);
    Ok(config.get_launch_settings().disk_bytes_per_node.map_or(default_bytes, |size| size.0))
}
