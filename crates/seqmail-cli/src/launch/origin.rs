//! Starts a run from the newest checkpoint or a snapshot of another, with that run's input and outputs so far.

use std::fs;
use std::path::{self, Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use seqmail::Checkpoint;
use serde::{Deserialize, Serialize};

use super::code::{CodePeriod, read_code_history};
use super::driver::snapshot_files::SnapshotFiles;
use super::history::{check_unused, find_latest_launch};
use super::latest_checkpoint::{find_latest_checkpoint, get_checkpoint_name};
use super::parameters::{find_changed_parameter, find_input_config, read_seed};
use super::records::{LaunchDirectory, Outcome, Status};
use super::run::Run;
use super::saved_code::get_code_directory;
use super::shared_file::{
    create_directory, create_private_directory, link_file, list_names, publish_record, read_record,
};
use super::snapshots::{get_snapshot_path, list_snapshots};
use crate::{Config, Program};

const FILE_NAME: &str = "origin.json";
const FIRST_CHECKPOINT_NAME: &str = "checkpoint-000001.seqmail";
/// For a source that replaces its periodic checkpoint between the choice and the link.
const MAX_IMPORT_ATTEMPTS: u32 = 10;

pub const MISSING_CHECKPOINT_ADVICE: &str =
    "Restore the run's checkpoints directory, or pass another --run-dir";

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
    /// With `--from-step`. The run then replaces its origin's last hook call, and adds none.
    pub fork_step: Option<u64>,
    /// Of this run and the earlier ones, oldest first.
    #[serde(default)]
    forks: Vec<Fork>,
    /// Tells the checkpoint from a later file with its path. `None` up to release `0bea083a`.
    pub checkpoint_time: Option<SystemTime>,
}

#[derive(Serialize, Deserialize)]
struct Fork {
    /// The index of the fork's configuration, in `configs` followed by the run's own.
    config_index: usize,
    previous_config: String,
}

impl Origin {
    fn get_checkpoint_path(&self) -> PathBuf {
        let directory = LaunchDirectory::new(&self.run_directory, 1).get_checkpoint_directory();
        let get_path = |step| get_snapshot_path(&self.run_directory, step);
        self.fork_step.map_or_else(|| directory.join(&self.checkpoint), get_path)
    }

    /// For `--abandon`: returns the checkpoint from which the run has started, if its origin still has it.
    pub fn reopen_checkpoint(&self) -> Result<Checkpoint> {
        let path = self.get_checkpoint_path();
        let checkpoint = path.try_exists()?.then(|| Checkpoint::open(&path)).transpose()?;
        checkpoint.filter(|it| Some(it.get_time()) == self.checkpoint_time).with_context(|| {
            let problem = match self.checkpoint_time {
                Some(_) => "has been removed or replaced",
                None => "may have been replaced since an earlier release imported it",
            };
            format!(
                "--abandon finds no checkpoint or snapshot of the run, and {}, from which the run \
                 has started, {problem}. {MISSING_CHECKPOINT_ADVICE}",
                path.display()
            )
        })
    }
}

pub fn read_origin(run_directory: &Path) -> Result<Option<Origin>> {
    read_record(&run_directory.join(FILE_NAME))
}

/// Returns the configuration of the run that this one has started from.
pub fn find_origin_config(origin: Origin) -> Option<String> {
    let Origin { mut configs, mut forks, fork_step, .. } = origin;
    if fork_step.is_some() { forks.pop().map(|fork| fork.previous_config) } else { configs.pop() }
}

/// Whether the run has neither an origin nor a launch, so that `--from` would import one.
pub fn is_new_run(run_directory: &Path) -> Result<bool> {
    Ok(read_origin(run_directory)?.is_none() && !is_started(run_directory)?)
}

/// Does nothing once the run has a launch. Every host does the same, and may repeat it.
pub fn import_origin(
    run_directory: &Path,
    source: Option<&Path>,
    fork_step: Option<u64>,
) -> Result<()> {
    let mut own_link = None;
    if let Some(source) = source {
        let source = path::absolute(source).context("invalid --from")?;
        if is_new_run(run_directory)? {
            let origin = link_source_checkpoint(&source, fork_step, run_directory)?;
            own_link = Some(get_link_path(run_directory, &origin));
            publish_record(&run_directory.join(FILE_NAME), &origin)?;
        }
        ensure!(
            read_origin(run_directory)?
                .is_some_and(
                    |origin| (&origin.run_directory, origin.fork_step) == (&source, fork_step)
                ),
            "the run in {} has not started from {}{}; leave out --from to resume it, or pass \
             another --run-dir",
            run_directory.display(),
            source.display(),
            fork_step.map_or(" without --from-step".to_owned(), |step| format!(" at step {step}"))
        );
    }
    let Some(origin) = read_origin(run_directory)? else { return Ok(()) };
    let link = get_link_path(run_directory, &origin);
    if !is_started(run_directory)? {
        if let Some(step) = origin.fork_step {
            let (source, path) =
                (SnapshotFiles::of_run(&origin.run_directory), origin.get_checkpoint_path());
            // A snapshot is removed before its record, and one of an earlier release has none.
            ensure!(
                SnapshotFiles::of_fork(run_directory).import_files(&source, step)?
                    || path.try_exists()?,
                "{} has been removed before the fork had its result files",
                path.display()
            );
        }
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
        let source = origin.get_checkpoint_path();
        let target = target.get_checkpoint_directory().join(&origin.checkpoint);
        link_file(&link, &target).or_else(|_| link_file(&source, &target))?;
    }
    for path in own_link.into_iter().chain([link]) {
        // Another host may have removed it.
        let _ = fs::remove_file(path);
    }
    Ok(())
}

/// Returns the configuration of `source`, as of the start of the run in `run_directory`.
pub fn read_previous_config(
    run_directory: &Path,
    source: &Path,
    fork_step: Option<u64>,
) -> Result<Config> {
    let origin = read_origin(run_directory)?.map_or_else(|| read_source(source, fork_step), Ok)?;
    Config::parse(&find_origin_config(origin).context("the run's origin has no configuration")?)
}

/// Repeats the input of the earlier runs, which `run` skips, and then supplies this run's.
pub fn supply_input(launch: &LaunchDirectory, program: &Program, run: &Run) -> Result<()> {
    let (configs, forks) = read_configs(&launch.run_directory, run.get_config())?;
    run.load_fork_points(launch, forks.len())?;
    // Without `on_continue`, `on_start` gets the last one.
    let first_index = if program.continuation_hook.is_some() { 0 } else { configs.len() - 1 };
    for index in 0..configs.len() - first_index {
        let hook = if index == 0 { &program.input_hook } else { &program.continuation_hook };
        if index > 0 {
            run.start_held_part(index, index + 1 == configs.len())?;
        }
        if let Some(hook) = hook {
            let mut versions = revert_forks(program, &configs, &forks, first_index + index)?;
            let config = versions.pop().expect("it has the newest version");
            // A key that the continuation has not changed stays equal in both.
            let original = versions.first().unwrap_or(&config);
            let previous = (configs[..index].last())
                .map(|previous| previous.revert_changes(&program.fork_keys, &config, original));
            let config = config.with_fork_keys(&program.fork_keys);
            let run = run.with_configs(config, previous.transpose()?, versions);
            hook(&run).context("the input hook failed")?;
        }
        run.end_held_part()?;
    }
    Ok(())
}

/// Call before `on_fork`. Describes a change of one of its keys that no hook would send.
pub fn find_unsent_change(
    launch: &LaunchDirectory,
    program: &Program,
    config: &Config,
) -> Result<Option<String>> {
    let (configs, forks) = read_configs(&launch.run_directory, config)?;
    if let Some(fork) = forks.last() {
        let (directory, config) = (launch.get_input_directory(), &configs[fork.config_index]);
        let path = directory.join(format!("forks/{}.toml", forks.len()));
        create_directory(path.parent().expect("it is in `directory`"))?;
        launch.writer.publish_bytes(&path, config.get_text().as_bytes())?;
        if let Some(key) = iter_changed_keys(program, &Config::load(&path)?, config).next() {
            return Ok(Some(format!(
                "on_fork has run with the application.{key} of {}, and runs only once. Restore that \
                 value, or pass another --run-dir",
                path.display()
            )));
        }
    }
    let is_fork = forks.last().is_some_and(|fork| fork.config_index + 1 == configs.len());
    let previous = configs.iter().nth_back(1);
    let previous = previous.filter(|_| !is_fork && program.continuation_hook.is_none());
    let key = previous.and_then(|previous| iter_changed_keys(program, previous, config).next());
    Ok(key.map(|key| {
        format!(
            "application.{key} differs from that of --from, and no hook sends the change: on_fork \
             needs --from-step, and the program has no on_continue"
        )
    }))
}

/// Completes the latest `on_fork` of the run's history. `connect` gets the number of that fork.
pub fn supply_fork_input(
    run_directory: &Path,
    program: &Program,
    config: &Config,
    connect: impl FnOnce(usize) -> Result<Run>,
) -> Result<()> {
    let (configs, forks) = read_configs(run_directory, config)?;
    let Some(fork) = forks.last() else { return Ok(()) };
    let run = connect(forks.len())?.with_configs(
        configs[fork.config_index].clone().with_fork_keys(&program.fork_keys),
        Some(Config::parse(&fork.previous_config)?),
        Vec::new(),
    );
    run.supply_fork_input(|| {
        program.fork_hook.iter().try_for_each(|hook| hook(&run)).context("on_fork failed")
    })
}

/// Returns the earlier configurations followed by `config`, and the forks.
fn read_configs(run_directory: &Path, config: &Config) -> Result<(Vec<Config>, Vec<Fork>)> {
    let origin = read_origin(run_directory)?;
    let (texts, forks) = origin.map(|origin| (origin.configs, origin.forks)).unwrap_or_default();
    let configs = texts.iter().map(|text| Config::parse(text)).chain([Ok(config.clone())]);
    Ok((configs.collect::<Result<_>>()?, forks))
}

/// Returns `configs[index]` as it was before each fork and after the last: without the changes that
/// `on_fork` sends later in its hook. Any other change stays, so that it shows in the hook's input
/// and is never ignored. A fork of a later run may interrupt this hook too, so its changes are added.
fn revert_forks(
    program: &Program,
    configs: &[Config],
    forks: &[Fork],
    index: usize,
) -> Result<Vec<Config>> {
    let parse_fork_configs = |fork_index: usize| {
        let fork = &forks[fork_index];
        let next = forks.get(fork_index + 1).filter(|it| it.config_index == fork.config_index);
        let next = next.map(|next| Config::parse(&next.previous_config)).transpose()?;
        let changed = next.unwrap_or_else(|| configs[fork.config_index].clone());
        anyhow::Ok((Config::parse(&fork.previous_config)?, changed))
    };
    let earlier_count = forks.partition_point(|fork| fork.config_index <= index);
    let mut config = configs[index].clone();
    let mut versions = vec![config.clone()];
    for (fork_index, fork) in forks[..earlier_count].iter().enumerate().rev() {
        // Without `on_continue`, the whole history has one hook.
        if fork.config_index == index || program.continuation_hook.is_none() {
            let (previous, changed) = parse_fork_configs(fork_index)?;
            config = config.revert_changes(&program.fork_keys, &previous, &changed)?;
        }
        versions.insert(0, config.clone());
    }
    config = configs[index].clone();
    for fork_index in earlier_count..forks.len() {
        let (previous, changed) = parse_fork_configs(fork_index)?;
        let changed_keys = Vec::from_iter(iter_changed_keys(program, &previous, &changed).cloned());
        // Every key matches `config` itself, so each gets its value of `changed`.
        config = config.revert_changes(&changed_keys, &changed, &config)?;
        versions.push(config.clone());
    }
    Ok(versions)
}

/// Iterates over the keys of `on_fork` that differ.
fn iter_changed_keys<'a>(
    program: &'a Program,
    old: &Config,
    new: &Config,
) -> impl Iterator<Item = &'a String> {
    // Compared as text, because NaN differs from itself.
    let format_value = |it: &Config, key| Some(it.get_parameter_table().get(key)?.to_string());
    program.fork_keys.iter().filter(move |key| format_value(old, *key) != format_value(new, *key))
}

fn is_started(run_directory: &Path) -> Result<bool> {
    Ok(run_directory.exists() && find_latest_launch(run_directory)?.is_some())
}

/// The link keeps the file while the other files are imported.
fn link_source_checkpoint(
    source: &Path,
    fork_step: Option<u64>,
    run_directory: &Path,
) -> Result<Origin> {
    let link_checkpoint = || {
        let mut origin = read_source(source, fork_step)?;
        create_private_directory(run_directory)?;
        check_unused(run_directory)?;
        let path = origin.get_checkpoint_path();
        origin.checkpoint_time = Some(Checkpoint::open(&path)?.get_time());
        link_file(&path, &get_link_path(run_directory, &origin))?;
        anyhow::Ok(origin)
    };
    (1..MAX_IMPORT_ATTEMPTS)
        .fold(link_checkpoint(), |result, _| result.or_else(|_| link_checkpoint()))
}

fn get_link_path(run_directory: &Path, origin: &Origin) -> PathBuf {
    run_directory.join(format!(".origin-{}", origin.checkpoint.display()))
}

fn read_source(source: &Path, fork_step: Option<u64>) -> Result<Origin> {
    let describe =
        || format!("--from {} is not a run directory with a checkpoint", source.display());
    let latest = source.exists().then(|| find_latest_launch(source)).transpose()?;
    let (launch, plan) = latest.flatten().with_context(describe)?;
    let earlier = read_origin(source)?.map(|origin| (origin.configs, origin.forks));
    let (mut configs, mut forks) = earlier.unwrap_or_default();
    let config_path =
        find_input_config(source)?.map_or_else(|| select_launch_config(&launch), Ok)?;
    let config = Config::load(&config_path)?.get_text().to_owned();
    let checkpoint = if let Some(step) = fork_step {
        let steps = list_snapshots(source)?;
        ensure!(
            steps.contains(&step),
            "--from {} has no snapshot of step {step}, only of the steps {steps:?}; see \
             --snapshot-every and --stop-at-step",
            source.display()
        );
        forks.push(Fork { config_index: configs.len(), previous_config: config });
        FIRST_CHECKPOINT_NAME.into()
    } else {
        configs.push(config);
        get_checkpoint_name(&find_latest_checkpoint(&launch, &plan, "")?.with_context(describe)?)
    };
    Ok(Origin {
        run_directory: source.to_owned(),
        checkpoint,
        checkpoint_time: None,
        fork_step,
        forks,
        configs,
        seed: read_seed(source)?,
        code_history: Some(read_code_history(&launch, &plan)?),
    })
}

/// For a run without recorded input. Fails if its state may still have its origin's parameters.
fn select_launch_config(launch: &LaunchDirectory) -> Result<PathBuf> {
    let path = launch.get_config_path();
    // Release `606d2c2` records no input configuration.
    let origin = read_origin(&launch.run_directory)?.filter(|it| it.code_history.is_some());
    if let Some(previous) = origin.and_then(find_origin_config)
        && !matches!(launch.read()?, Some(Outcome { status: Status::Finished, .. }))
        && let Some(key) = find_changed_parameter(&Config::parse(&previous)?, &Config::load(&path)?)
    {
        bail!(
            "--from {} has not accepted its change of application.{key}. Resume that run first, \
             or pass its origin to --from",
            launch.run_directory.display()
        );
    }
    Ok(path)
}

/// No run changes a file of these directories that another driver has written, so both can share it.
fn link_tree(source: &Path, target: &Path) -> Result<()> {
    if !source.exists() {
        return Ok(());
    }
    create_directory(target)?;
    let is_file_of_run =
        |name: &String| !name.starts_with(".tmp") && !name.starts_with(".staging-");
    list_names(source)?.into_iter().filter(is_file_of_run).try_for_each(|name| {
        let (source, target) = (source.join(&name), target.join(name));
        if source.is_dir() { link_tree(&source, &target) } else { link_file(&source, &target) }
    })
}
