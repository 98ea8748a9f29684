//! Finds the checkpoint with a run's latest saved state, and never another in its place.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use seqmail::Checkpoint;

use super::records::{LaunchDirectory, Outcome, Plan, Status};
use super::shared_file::read_text;

/// Returns the newest checkpoint. Fails with `advice` unless the records of `launch`, the latest
/// one, expect that file.
pub fn find_latest_checkpoint(
    launch: &LaunchDirectory,
    plan: &Plan,
    advice: &str,
) -> Result<Option<Checkpoint>> {
    let (directory, outcome) = (launch.get_checkpoint_directory(), launch.read::<Outcome>()?);
    let checkpoint = Checkpoint::find_newest(&directory)?;
    let (newest, initial) = (checkpoint.as_ref().map(get_checkpoint_name), &plan.checkpoint);
    let describe = |name: &Option<PathBuf>| {
        name.as_ref().map_or("no checkpoint".to_owned(), |name| name.display().to_string())
    };
    let final_name = outcome.as_ref().and_then(get_final_name);
    let (is_expected, expectation) = match outcome {
        _ if final_name.is_some() => {
            (newest == final_name, format!("ended with {}", describe(&final_name)))
        }
        Some(Outcome { status: Status::Finished, .. }) => {
            (newest > *initial, "ended with a newer checkpoint".to_owned())
        }
        Some(Outcome { is_cluster_needed: false, .. }) => {
            (newest == *initial, format!("started from {}", describe(initial)))
        }
        _ => (newest >= *initial, format!("started from {}", describe(initial))),
    };
    if !is_expected {
        let found = match &newest {
            Some(name) => {
                format!("the newest file in {} is {}", directory.display(), name.display())
            }
            None => format!("{} has no checkpoint", directory.display()),
        };
        bail!(
            "launch {} {expectation}, but {found}.\nRestore that directory{advice}",
            launch.number
        );
    }
    Ok(checkpoint)
}

pub fn get_checkpoint_name(checkpoint: &Checkpoint) -> PathBuf {
    checkpoint.get_path().file_name().unwrap_or_default().into()
}

/// Returns the highest number of a checkpoint that the records up to `latest` name, or 0.
pub fn find_last_checkpoint_number(latest: &LaunchDirectory) -> Result<u64> {
    let mut names = Vec::new();
    for number in 1..=latest.number {
        let launch = LaunchDirectory::new(&latest.run_directory, number);
        if launch.get_path().is_dir() {
            names.extend(launch.read::<Plan>()?.and_then(|plan| plan.checkpoint));
            names.extend(launch.read()?.as_ref().and_then(get_final_name));
            names.extend(read_text(&launch.get_periodic_record_path())?.map(PathBuf::from));
        }
    }
    Ok(names.iter().filter_map(|name| parse_checkpoint_number(name)).max().unwrap_or(0))
}

pub fn parse_checkpoint_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.strip_prefix("checkpoint-")?.parse().ok()
}

/// Releases up to `606d2c2` name the checkpoint only in the message.
fn get_final_name(outcome: &Outcome) -> Option<PathBuf> {
    outcome.checkpoint.clone().or_else(|| {
        let (_, path) = outcome.message.strip_suffix(", on any hosts.")?.rsplit_once('\n')?;
        Path::new(path).file_name().map(PathBuf::from)
    })
}
