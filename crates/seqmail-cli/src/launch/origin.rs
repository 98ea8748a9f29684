//! Starts a run from the newest checkpoint of another, with that run's input and outputs so far.

use std::fs;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::code::{CodePeriod, read_code_history};
use super::history::{check_unused, find_latest_launch};
use super::latest_checkpoint::{find_latest_checkpoint, get_checkpoint_name};
use super::parameters::{find_input_config, read_seed};
use super::records::LaunchDirectory;
use super::run::Run;
use super::saved_code::get_code_directory;
use super::shared_file::{
    create_directory, create_private_directory, link_file, list_names, publish_record, read_record,
};
use crate::{Config, Program};

const FILE_NAME: &str = "origin.json";
/// For a source that replaces its periodic checkpoint between the choice and the link.
const MAX_IMPORT_ATTEMPTS: u32 = 10;

/// Release `606d2c2` has only the first three fields.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub run_directory: PathBuf,
    checkpoint: PathBuf,
    /// The configuration of each earlier run, oldest first.
    pub configs: Vec<String>,
    pub seed: Option<u64>,
    /// Oldest first.
    pub code_history: Option<Vec<CodePeriod>>,
}

pub fn read_origin(run_directory: &Path) -> Result<Option<Origin>> {
    read_record(&run_directory.join(FILE_NAME))
}

/// Whether the run has neither an origin nor a launch, so that `--from` would import one.
pub fn is_new_run(run_directory: &Path) -> Result<bool> {
    Ok(read_origin(run_directory)?.is_none() && !is_started(run_directory)?)
}

/// Does nothing once the run has a launch. Every host does the same, and may repeat it.
pub fn import_origin(run_directory: &Path, source: Option<&Path>) -> Result<()> {
    let mut own_link = None;
    if let Some(source) = source {
        let source = path::absolute(source).context("invalid --from")?;
        if is_new_run(run_directory)? {
            let origin = link_source_checkpoint(&source, run_directory)?;
            own_link = Some(get_link_path(run_directory, &origin));
            publish_record(&run_directory.join(FILE_NAME), &origin)?;
        }
        ensure!(
            read_origin(run_directory)?.is_some_and(|origin| origin.run_directory == source),
            "the run in {} has not started from {}; leave out --from to resume it, or pass \
             another --run-dir",
            run_directory.display(),
            source.display()
        );
    }
    let Some(origin) = read_origin(run_directory)? else { return Ok(()) };
    let link = get_link_path(run_directory, &origin);
    if !is_started(run_directory)? {
        if let Some(CodePeriod { version, .. }) = origin.code_history.iter().flatten().last() {
            let [source, target] = [&origin.run_directory, run_directory]
                .map(|directory| get_code_directory(directory, &version.id));
            link_tree(&source, &target)?;
        }
        let [source, target] = [&origin.run_directory, run_directory]
            .map(|directory| LaunchDirectory::new(directory, 1));
        link_tree(&source.get_input_directory(), &target.get_input_directory())?;
        link_tree(&source.get_output_directory(), &target.get_output_directory())?;
        create_directory(&target.get_checkpoint_directory())?;
        let [source, target] = [source, target]
            .map(|launch| launch.get_checkpoint_directory().join(&origin.checkpoint));
        link_file(&link, &target).or_else(|_| link_file(&source, &target))?;
    }
    for path in own_link.into_iter().chain([link]) {
        // Another host may have removed it.
        let _ = fs::remove_file(path);
    }
    Ok(())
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
        if index > 0 {
            run.start_held_part(index, index + 1 == configs.len())?;
        }
        if let Some(hook) = hook {
            hook(&run.with_configs(config, previous_config)).context("the input hook failed")?;
        }
        run.release_steps()?;
    }
    Ok(())
}

fn read_earlier_configs(run_directory: &Path) -> Result<Vec<String>> {
    Ok(read_origin(run_directory)?.map(|origin| origin.configs).unwrap_or_default())
}

fn is_started(run_directory: &Path) -> Result<bool> {
    Ok(run_directory.exists() && find_latest_launch(run_directory)?.is_some())
}

/// The link keeps the file while the other files are imported.
fn link_source_checkpoint(source: &Path, run_directory: &Path) -> Result<Origin> {
    let link_checkpoint = || {
        let origin = read_source(source)?;
        create_private_directory(run_directory)?;
        check_unused(run_directory)?;
        let directory = LaunchDirectory::new(source, 1).get_checkpoint_directory();
        link_file(&directory.join(&origin.checkpoint), &get_link_path(run_directory, &origin))?;
        anyhow::Ok(origin)
    };
    (1..MAX_IMPORT_ATTEMPTS)
        .fold(link_checkpoint(), |result, _| result.or_else(|_| link_checkpoint()))
}

fn get_link_path(run_directory: &Path, origin: &Origin) -> PathBuf {
    run_directory.join(format!(".origin-{}", origin.checkpoint.display()))
}

fn read_source(source: &Path) -> Result<Origin> {
    let describe =
        || format!("--from {} is not a run directory with a checkpoint", source.display());
    let latest = source.exists().then(|| find_latest_launch(source)).transpose()?;
    let (launch, plan) = latest.flatten().with_context(describe)?;
    let checkpoint = find_latest_checkpoint(&launch, &plan, "")?.with_context(describe)?;
    let mut configs = read_earlier_configs(source)?;
    let config_path = find_input_config(source)?.unwrap_or_else(|| launch.get_config_path());
    configs.push(Config::load(&config_path)?.get_text().to_owned());
    Ok(Origin {
        run_directory: source.to_owned(),
        checkpoint: get_checkpoint_name(&checkpoint),
        configs,
        seed: read_seed(source)?,
        code_history: Some(read_code_history(&launch, &plan)?),
    })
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
