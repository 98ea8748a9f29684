//! Ties a stream of stored outputs to the checkpoints that it belongs to.
//!
//! A checkpoint has the random id of the last client of each name, and how many outputs that name has
//! acknowledged. A driver adds each id to the stream's `sessions.json` before its client can get any.
//! That covers the checkpoints of other clients too, and copies under any name.

use std::path::Path;

use anyhow::{Result, ensure};
use seqmail::{Checkpoint, ClientSession};
use serde::{Deserialize, Serialize};

use super::output_log::find_stream_directory;
use super::shared_file::{Writer, create_directory, read_record};

/// Oldest first, with those of the run's origin. Releases up to `0bea083a` have recorded none.
#[derive(Default, Serialize, Deserialize)]
struct Sessions {
    sessions: Vec<Session>,
}

#[derive(Serialize, Deserialize)]
struct Session {
    instance: u64,
    /// If it has stored outputs: how many it has kept of the earlier sessions.
    kept_count: Option<u64>,
}

const FILE_NAME: &str = "sessions.json";

pub fn add_session(directory: &Path, writer: &Writer, instance: u64) -> Result<()> {
    create_directory(directory)?;
    update_sessions(directory, writer, |it| it.push(Session { instance, kept_count: None }))
}

/// Call it before the latest session replaces the outputs after `kept_count`.
pub fn start_storing(directory: &Path, writer: &Writer, kept_count: u64) -> Result<()> {
    update_sessions(directory, writer, |sessions| {
        sessions.last_mut().into_iter().for_each(|it| it.kept_count = Some(kept_count));
    })
}

/// Fails if any output that `checkpoint` has acknowledged is another run's in `output_directory`.
pub fn check_checkpoint(output_directory: &Path, checkpoint: &Checkpoint) -> Result<()> {
    if !output_directory.try_exists()? {
        return Ok(());
    }
    for ClientSession { name, instance, acknowledged_count } in checkpoint.list_sessions()? {
        let Some(directory) = find_stream_directory(output_directory, &name) else { continue };
        let path = directory.join(FILE_NAME);
        let Sessions { sessions } = read_record(&path)?.unwrap_or_default();
        let later_sessions = sessions.iter().rev().take_while(|it| it.instance != instance);
        ensure!(
            later_sessions.filter_map(|it| it.kept_count).all(|count| count >= acknowledged_count),
            "{} does not belong to the stored outputs, according to {}. It is from another run, \
             from this run's origin after the fork, or from an abandoned launch",
            checkpoint.get_path().display(),
            path.display()
        );
    }
    Ok(())
}

fn update_sessions(
    directory: &Path,
    writer: &Writer,
    update: impl FnOnce(&mut Vec<Session>),
) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let mut record: Sessions = read_record(&path)?.unwrap_or_default();
    update(&mut record.sessions);
    writer.replace_record(&path, &record)
}
