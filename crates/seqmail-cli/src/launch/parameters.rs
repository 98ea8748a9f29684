//! Records a run's parameters and seed, and refuses a change of either.
//!
//! Input is skipped by its count, and actors keep their random streams, so a change would combine
//! two different runs and label the result with the second one's values. The files in `results/`
//! are only labels, because the user and the hooks may change them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::driver::results_directory::find_results;
use super::history::find_latest_launch;
use super::input_log::{RunHistory, has_messages_of_earlier_release};
use super::origin::{find_origin_config, read_origin};
use super::records::{LaunchDirectory, RUN_RECORD_DIRECTORY_NAME};
use super::shared_file::{create_directory, publish_text, read_record, read_text, replace_text};
use crate::Config;

/// Every run has one once a driver has started, except those of release `606d2c2` and earlier.
#[derive(Serialize, Deserialize)]
struct SeedRecord {
    seed: Option<u64>,
}

/// Call it before a node starts. An actor that runs with another seed would keep its stream.
pub fn check_seed(run_directory: &Path, seed: Option<u64>) -> Result<()> {
    if let (Some(seed), Some(expected)) = (seed, read_seed(run_directory)?) {
        ensure!(seed == expected, "seed {seed} differs from {expected}, {ADVICE}");
    }
    Ok(())
}

pub fn read_seed(run_directory: &Path) -> Result<Option<u64>> {
    if let Some(SeedRecord { seed }) = read_record(&get_seed_path(run_directory))? {
        return Ok(seed);
    } else if let Some(seed) = read_origin(run_directory)?.and_then(|origin| origin.seed) {
        return Ok(Some(seed));
    } else if !run_directory.exists() || find_latest_launch(run_directory)?.is_none() {
        return Ok(None);
    }
    let path = find_results(run_directory)?.join(SEED_LABEL_NAME);
    let seed = read_text(&path)?.map(|text| text.trim().parse()).transpose();
    seed.with_context(|| format!("invalid {}", path.display()))
}

/// Fails if the run has accepted input with another `[application]` section.
pub fn check_parameters(run_directory: &Path, config: &Config) -> Result<()> {
    find_input_config(run_directory)?.map_or(Ok(()), |path| compare_parameters(&path, config))
}

/// Fails if the file at `path` exists, and has another `[application]` section.
pub fn compare_parameters(path: &Path, config: &Config) -> Result<()> {
    if read_text(path)?.is_some()
        && let Some(key) = find_changed_parameter(&Config::load(path)?, config)
    {
        bail!(
            "application.{key} differs from {}, {ADVICE}. `--config` with that file restores it",
            path.display()
        );
    }
    Ok(())
}

pub fn find_changed_parameter(earlier_config: &Config, config: &Config) -> Option<String> {
    let tables = [earlier_config.get_parameter_table(), config.get_parameter_table()];
    // Compared as text, because NaN differs from itself.
    let is_changed = |key: &&String| {
        let [earlier, current] = tables.map(|table| Some(table.get(*key)?.to_string()));
        earlier != current
    };
    tables.iter().flat_map(|table| table.keys()).find(is_changed).cloned()
}

/// Returns the configuration file with which the run has accepted input, if it has.
pub fn find_input_config(run_directory: &Path) -> Result<Option<PathBuf>> {
    let path = get_config_path(run_directory);
    // The seed is read first, since a driver writes it last.
    let is_recorded = has_run_record(run_directory)?;
    if read_text(&path)?.is_some() {
        return Ok(Some(path));
    } else if is_recorded || !run_directory.exists() {
        return Ok(None);
    }
    // A run of an earlier release has only the label, and the copies of its launches.
    let latest_number = find_latest_launch(run_directory)?.map_or(0, |(launch, _)| launch.number);
    let launches = (1..=latest_number).map(|number| LaunchDirectory::new(run_directory, number));
    let mut paths = vec![find_results(run_directory)?.join(CONFIG_FILE_NAME)];
    match read_origin(run_directory)? {
        Some(origin) if origin.code_history.is_some() => return Ok(None),
        Some(_) => {}
        None => paths.extend(launches.rev().map(|launch| launch.get_config_path())),
    }
    let Some(path) = paths.into_iter().find(|path| latest_number > 0 && path.exists()) else {
        return Ok(None);
    };
    let input_directory = LaunchDirectory::new(run_directory, 1).get_input_directory();
    let has_input = Config::load(&path)?.get_launch_settings().has_stored_no_digests()
        || has_messages_of_earlier_release(&input_directory)?;
    Ok(has_input.then_some(path))
}

pub fn read_run_history(launch: &LaunchDirectory) -> Result<RunHistory> {
    let mut texts = read_origin(&launch.run_directory)?.map_or(Vec::new(), |origin| origin.configs);
    let continuation_count = texts.len() as u32;
    for number in 1..launch.number {
        let path = LaunchDirectory::new(&launch.run_directory, number).get_config_path();
        texts.extend(read_text(&path)?);
    }
    let may_lack_digests = (texts.iter().flat_map(|text| Config::parse(text)))
        .any(|config| config.get_launch_settings().has_stored_no_digests());
    Ok(RunHistory { continuation_count, may_lack_digests })
}

/// Whether a driver has prepared the run for its hooks.
pub fn has_run_record(run_directory: &Path) -> Result<bool> {
    Ok(read_text(&get_seed_path(run_directory))?.is_some())
}

/// Call it before the input hook. `has_input` is false for a new run, and after `--abandon` has
/// gone back to before the first input.
pub fn record_parameters(
    launch: &LaunchDirectory,
    config: &Config,
    seed: Option<u64>,
    has_input: bool,
) -> Result<()> {
    let LaunchDirectory { run_directory, writer, .. } = launch;
    check_seed(run_directory, seed)?;
    let input_config = find_input_config(run_directory)?.filter(|_| has_input);
    create_directory(&run_directory.join(RUN_RECORD_DIRECTORY_NAME))?;
    if input_config.is_some() {
        check_parameters(run_directory, config)?;
        record_input_config(launch, config)?;
    } else {
        writer.remove_entry(&get_config_path(run_directory))?;
    }
    let record = SeedRecord { seed: read_seed(run_directory)?.or(seed) };
    writer.replace_record(&get_seed_path(run_directory), &record)
}

/// Call it once the earlier input is verified, before new input is sent.
pub fn record_input_config(launch: &LaunchDirectory, config: &Config) -> Result<()> {
    let path = get_config_path(&launch.run_directory);
    launch.writer.publish_bytes(&path, config.get_text().as_bytes()).map(drop)
}

/// Writes the labels to `directory`, except over a file of the same name that a hook has written.
pub fn write_labels(
    launch: &LaunchDirectory,
    config: &Config,
    seed: Option<u64>,
    directory: &Path,
) -> Result<()> {
    let path = directory.join(CONFIG_FILE_NAME);
    if !path.exists() || is_config_label(launch, &path)? {
        replace_text(&path, config.get_text())?;
    }
    let path = directory.join(SEED_LABEL_NAME);
    seed.map_or(Ok(()), |seed| publish_text(&path, &format!("{seed}\n")).map(drop))
}

/// Whether `path` has the configuration of one of this run's launches, or of the run that it continues.
fn is_config_label(launch: &LaunchDirectory, path: &Path) -> Result<bool> {
    let Ok(label) = Config::load(path) else { return Ok(false) };
    for number in 1..=launch.number {
        let path = LaunchDirectory::new(&launch.run_directory, number).get_config_path();
        if read_text(&path)?.is_some_and(|text| text == label.get_text()) {
            return Ok(true);
        }
    }
    let text = read_origin(&launch.run_directory)?.and_then(find_origin_config);
    let earlier = text.as_deref().map(Config::parse).transpose()?;
    Ok(earlier.is_some_and(|earlier| find_changed_parameter(&earlier, &label).is_none()))
}

const CONFIG_FILE_NAME: &str = "config.toml";
const SEED_LABEL_NAME: &str = "seed.txt";
const ADVICE: &str = "with which the run has started; restore it, or pass another --run-dir";

fn get_seed_path(run_directory: &Path) -> PathBuf {
    run_directory.join(RUN_RECORD_DIRECTORY_NAME).join("seed.json")
}

fn get_config_path(run_directory: &Path) -> PathBuf {
    run_directory.join(RUN_RECORD_DIRECTORY_NAME).join(CONFIG_FILE_NAME)
}
