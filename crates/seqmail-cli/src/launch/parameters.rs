//! Keeps a run's parameters and seed with its results, and refuses a change of either.
//!
//! Input is skipped by its count, and actors keep their random streams, so a change would combine
//! two different runs and label the result with the second one's values.

use std::path::Path;

use anyhow::{Result, bail};

use super::driver::results_directory::find_results;
use super::run::Run;
use super::shared_file::{publish_text, read_text, replace_text};
use crate::Config;

/// Call it before the first send.
pub fn record_parameters(run: &Run, seed: Option<u64>) -> Result<()> {
    record_config(run)?;
    let path = run.get_results_directory().join(SEED_FILE_NAME);
    seed.map_or(Ok(()), |seed| publish_text(&path, &format!("{seed}\n")).map(drop))
}

/// Call it before a node starts. An actor that runs with another seed would keep its stream.
pub fn check_seed(run_directory: &Path, seed: Option<u64>) -> Result<()> {
    let path = find_results(run_directory)?.join(SEED_FILE_NAME);
    if let Some(seed) = seed
        && read_text(&path)?.is_some_and(|text| text.trim() != seed.to_string())
    {
        bail!("seed {seed} differs from {}, {ADVICE}", path.display());
    }
    Ok(())
}

const SEED_FILE_NAME: &str = "seed.txt";
const ADVICE: &str = "with which the run has started; restore it, or pass another --run-dir";

fn record_config(run: &Run) -> Result<()> {
    let (path, config) = (run.get_results_directory().join("config.toml"), run.get_config());
    if let Some(text) = read_text(&path)?.filter(|_| run.has_earlier_input()) {
        let earlier_config = Config::parse(&text)?;
        let tables = [earlier_config.get_parameter_table(), config.get_parameter_table()];
        // Compared as text, because NaN differs from itself.
        let is_changed = |key: &&String| {
            let [earlier, current] = tables.map(|table| Some(table.get(*key)?.to_string()));
            earlier != current
        };
        if let Some(key) = tables.iter().flat_map(|table| table.keys()).find(is_changed) {
            bail!("application.{key} differs from {}, {ADVICE}", path.display());
        }
    }
    replace_text(&path, config.get_text())
}
