//! Starts a run from the newest checkpoint of another, with that run's input and outputs so far.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seqmail::Checkpoint;
use serde::{Deserialize, Serialize};

use super::driver::results_directory::find_results;
use super::history::find_latest_launch;
use super::parameters::check_seed;
use super::records::LaunchDirectory;
use super::run::Run;
use super::shared_file::{
    create_directory, create_private_directory, link_file, list_names, publish_record, read_record,
    read_text,
};
use crate::{Config, Program};

const FILE_NAME: &str = "origin.json";

#[derive(Serialize, Deserialize)]
struct Origin {
    run_directory: PathBuf,
    checkpoint: PathBuf,
    /// The configuration of each earlier run, oldest first.
    configs: Vec<String>,
}

/// Does nothing once the run has a launch. Every host does the same, and may repeat it.
pub fn import_origin(run_directory: &Path, source: Option<&Path>, seed: Option<u64>) -> Result<()> {
    let is_started =
        || anyhow::Ok(run_directory.exists() && find_latest_launch(run_directory)?.is_some());
    let path = run_directory.join(FILE_NAME);
    if let Some(source) = source {
        let source = path::absolute(source).context("invalid --from")?;
        if !path.exists() && !is_started()? {
            let origin = read_source(&source, seed)?;
            create_private_directory(run_directory)?;
            publish_record(&path, &origin)?;
        }
        let is_source = |origin: Origin| origin.run_directory == source;
        ensure!(
            read_record(&path)?.is_some_and(is_source),
            "the run in {} has not started from {}; pass another --run-dir",
            run_directory.display(),
            source.display()
        );
    }
    let Some(origin) = read_record::<Origin>(&path)? else { return Ok(()) };
    if is_started()? {
        return Ok(());
    }
    let [source, target] =
        [&origin.run_directory, run_directory].map(|directory| LaunchDirectory::new(directory, 1));
    link_tree(&source.get_input_directory(), &target.get_input_directory())?;
    link_tree(&source.get_output_directory(), &target.get_output_directory())?;
    create_directory(&target.get_checkpoint_directory())?;
    let [source, target] =
        [source, target].map(|launch| launch.get_checkpoint_directory().join(&origin.checkpoint));
    link_file(&source, &target)
}

/// Repeats the input of the earlier runs, which `run` skips, and then supplies this run's.
pub fn supply_input(run_directory: &Path, program: &Program, run: &Run) -> Result<()> {
    let mut configs = Vec::new();
    if program.continuation_hook.is_some() {
        let texts = read_earlier_configs(run_directory)?;
        configs = texts.iter().map(|text| Config::parse(text)).collect::<Result<_, _>>()?;
    }
    configs.push(run.get_config().clone());
    for (index, config) in configs.iter().enumerate() {
        let previous_config = configs[..index].last();
        let hook = if index == 0 { &program.input_hook } else { &program.continuation_hook };
        if let Some(hook) = hook {
            hook(&run.with_configs(config, previous_config)).context("the input hook failed")?;
        }
    }
    Ok(())
}

fn read_earlier_configs(run_directory: &Path) -> Result<Vec<String>> {
    let origin = read_record::<Origin>(&run_directory.join(FILE_NAME))?;
    Ok(origin.map(|origin| origin.configs).unwrap_or_default())
}

fn read_source(source: &Path, seed: Option<u64>) -> Result<Origin> {
    let describe =
        || format!("--from {} is not a run directory with a checkpoint", source.display());
    let directory = LaunchDirectory::new(source, 1).get_checkpoint_directory();
    let checkpoint = Checkpoint::find_newest(directory)?.with_context(describe)?;
    check_seed(source, seed)?;
    let mut configs = read_earlier_configs(source)?;
    configs.push(read_text(&find_results(source)?.join("config.toml"))?.with_context(describe)?);
    let checkpoint = checkpoint.get_path().file_name().with_context(describe)?.into();
    Ok(Origin { run_directory: source.to_owned(), checkpoint, configs })
}

/// No run changes a file of these directories that another driver has written, so both can share it.
fn link_tree(source: &Path, target: &Path) -> Result<()> {
    if !source.exists() {
        return Ok(());
    }
    create_directory(target)?;
    list_names(source)?.into_iter().try_for_each(|name| {
        let (source, target) = (source.join(&name), target.join(name));
        if source.is_dir() { link_tree(&source, &target) } else { link_file(&source, &target) }
    })
}
