//! Decides which code a launch runs. A run changes its code only by a deliberate step.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use seqmail::{App, CodeVersion};
use serde::{Deserialize, Serialize};

use super::Launch;
use super::history::find_latest_launch;
use super::origin::read_origin;
use super::parameters::{find_changed_parameter, find_input_config};
use super::records::{LaunchDirectory, Outcome, Plan, Record, Status};
use super::saved_code::RunCode;
use super::shared_file::{
    FORMAT_VERSION, MAX_FORMAT_VERSION, read_record, read_text, replace_text,
};
use super::startup_caches::is_reading_own_caches;
use crate::{Config, Program};

#[derive(Debug, clap::Args)]
pub struct CodeArguments {
    /// If the program has changed, run the copy that the run directory has
    #[arg(long = "keep-code")]
    should_keep_code: bool,
    /// Continue with this program, if the run has the code with that id
    #[arg(long = "upgrade-from", value_name = "CODE", conflicts_with = "should_keep_code")]
    replaced_id: Option<String>,
}

/// The code of every node and driver of a launch.
#[derive(Serialize, Deserialize)]
struct CodeRecord {
    /// The first host to propose it.
    host: String,
    #[serde(flatten)]
    version: CodeVersion,
}

/// The code that has run from one launch on.
#[derive(Serialize, Deserialize)]
pub struct CodePeriod {
    /// Such as `launch 2`, or `launch 2 of DIRECTORY` for a run that this one continues.
    launch_name: String,
    pub version: CodeVersion,
    /// Whether the launch ended with a failure and a checkpoint, as after a suspended actor or a
    /// failed hook. The run then waits for a fix, so the next launch is the deliberate step.
    has_application_failed: bool,
}

impl Record for CodeRecord {
    const FILE_NAME: &str = "code.json";
}

impl CodeArguments {
    /// Ends a launch that `--upgrade-from` names and that is running or was killed. The next one
    /// continues on its disks, so no two versions ever run side by side.
    pub fn end_replaced_launch(&self, run_directory: &Path, own: &CodeVersion) -> Result<()> {
        if self.replaces_latest_launch(run_directory, own)?
            && let Some((launch, plan, _)) = find_latest_code(run_directory)?
        {
            let message = format!("a launch with code {} has replaced it", own.id);
            launch.abort(&plan, Status::Failed, message)?;
        }
        Ok(())
    }

    /// Whether the launch will run the run directory's copy and not this program.
    pub fn keeps_other_code(&self, run_directory: &Path, own: &CodeVersion) -> Result<bool> {
        let Some((launch, _, latest)) = find_latest_code(run_directory)? else { return Ok(false) };
        let is_kept = self.is_keeping_code() || launch.read::<Outcome>()?.is_none();
        Ok(is_kept && latest.id != own.id && !self.replaces(&latest))
    }

    /// Whether `--upgrade-from` names the code of the latest launch, which then ends.
    pub fn replaces_latest_launch(&self, run_directory: &Path, own: &CodeVersion) -> Result<bool> {
        let latest = find_latest_code(run_directory)?;
        Ok(latest.is_some_and(|(_, _, latest)| latest.id != own.id && self.replaces(&latest)))
    }

    /// Returns the earlier launch's configuration instead of `config` if the run keeps its code and
    /// `[application]` has changed.
    pub fn choose_config(
        &self,
        launch: &LaunchDirectory,
        plan: &Plan,
        config: Config,
    ) -> Result<Config> {
        let earlier = list_earlier_code(launch, plan)?.into_iter().next();
        let Some((earlier_launch, _)) = earlier.filter(|_| self.is_keeping_code()) else {
            return Ok(config);
        };
        let path = find_input_config(&launch.run_directory)?;
        let path = path.unwrap_or_else(|| earlier_launch.get_config_path());
        let earlier_config = Config::load(&path)?;
        if find_changed_parameter(&earlier_config, &config).is_none() {
            return Ok(config);
        }
        tracing::warn!("[application] has changed, but the run keeps using {}", path.display());
        Ok(earlier_config)
    }

    /// All hosts of a launch get the same code, or an error.
    pub fn choose_code(
        &self,
        program: &Program,
        own: &CodeVersion,
        Launch { directory: launch, plan, .. }: &Launch,
        host: &str,
    ) -> Result<RunCode> {
        let is_equivalent = |other: &CodeVersion| {
            is_reading_own_caches(program.app.get_code(), own, other, &launch.run_directory)
        };
        let record = match launch.read::<CodeRecord>()? {
            Some(record) => record,
            None => {
                let version = self.propose_code(launch, plan, own, is_equivalent)?;
                // An earlier launcher reads it before it changes anything. Kept code must read it too.
                let format_version =
                    if version.id == own.id { MAX_FORMAT_VERSION } else { FORMAT_VERSION };
                let record = CodeRecord { host: host.to_owned(), version };
                launch.publish_with_version(&record, format_version)?
            }
        };
        let (CodeRecord { host: first_host, version }, is_created) =
            (record, launch.is_cluster_created(plan)?);
        let code = RunCode::new(program, &launch.run_directory, &version.id, version.id == own.id)?;
        if version.id != own.id && is_equivalent(&version) && code.can_start_saved_code() {
            tracing::info!(
                "the script has read its own caches, so the run keeps its code {}",
                version.id
            );
        } else if version.id != own.id {
            let (id, differences) = (&version.id, own.format_differences(&version));
            ensure!(
                is_created || self.is_keeping_code(),
                "this program (code {}) differs in {differences} from that of host {first_host} \
                 (code {id}). Give every host the same program, or pass --keep-code to run the \
                 first host's on all",
                own.id
            );
            ensure!(
                code.can_start_saved_code(),
                "this program differs in {differences} from the run's code {id}, of which there \
                 is no copy that it can start. Restore it, or pass `--upgrade-from {id}`"
            );
            tracing::warn!(
                "this program differs in {differences}, but the run keeps its code {id}. To \
                 change it, pass `--upgrade-from {id}`"
            );
        } else if first_host == host || is_created {
            code.save(program.app.get_code())?;
        }
        Ok(code)
    }

    /// Nobody decides on a requeue, so it must not take up an edit.
    pub fn is_keeping_code(&self) -> bool {
        let is_requeued = std::env::var("SLURM_RESTART_COUNT").is_ok_and(|count| count != "0");
        self.should_keep_code || is_requeued
    }

    fn replaces(&self, version: &CodeVersion) -> bool {
        self.replaced_id.as_ref() == Some(&version.id)
    }

    fn propose_code(
        &self,
        launch: &LaunchDirectory,
        plan: &Plan,
        own: &CodeVersion,
        is_equivalent: impl Fn(&CodeVersion) -> bool,
    ) -> Result<CodeVersion> {
        let earlier = list_earlier_periods(launch, plan)?.pop();
        let Some(CodePeriod { launch_name, version: earlier, has_application_failed }) =
            earlier.filter(|period| period.version.id != own.id)
        else {
            return Ok(own.clone());
        };
        let (id, differences) = (earlier.id.clone(), own.format_differences(&earlier));
        if !self.replaces(&earlier) {
            if self.is_keeping_code() || is_equivalent(&earlier) {
                return Ok(earlier);
            } else if !has_application_failed {
                bail!(
                    "this program differs in {differences} from code {id}, which {launch_name} ran. \
                     Pass --keep-code to continue with that code, `--upgrade-from {id}` to \
                     continue with this program, or another --run-dir to start a new run"
                );
            }
        }
        tracing::warn!("the run changes from code {id} to {}, in {differences}", own.id);
        Ok(own.clone())
    }
}

pub fn get_code_record_path(launch: &LaunchDirectory) -> PathBuf {
    launch.get_path().join(CodeRecord::FILE_NAME)
}

/// Fails unless this process has the code that a launch has recorded in `record_path`.
pub fn check_own_code(app: &App, record_path: &Path) -> Result<()> {
    let record = read_record::<CodeRecord>(record_path)?;
    let expected = record.with_context(|| format!("{} is missing", record_path.display()))?.version;
    let own = app.get_code().compute_version()?;
    ensure!(
        own.id == expected.id,
        "this program differs in {} from code {}, which the launch runs",
        own.format_differences(&expected),
        expected.id
    );
    Ok(())
}

/// Returns the code that has produced the state of `launch`, oldest first, for a run that continues it.
pub fn read_code_history(launch: &LaunchDirectory, plan: &Plan) -> Result<Vec<CodePeriod>> {
    let mut periods = list_earlier_periods(launch, plan)?;
    if let Some(record) = launch.read::<CodeRecord>()?
        && launch.is_cluster_created(plan)?
    {
        periods.push(build_period(launch, record.version)?);
    }
    for period in periods.iter_mut().filter(|period| !period.launch_name.contains(" of ")) {
        period.launch_name += &format!(" of {}", launch.run_directory.display());
    }
    Ok(periods)
}

fn build_period(launch: &LaunchDirectory, version: CodeVersion) -> Result<CodePeriod> {
    let has_application_failed = (launch.read::<Outcome>()?)
        .is_some_and(|outcome| outcome.status == Status::Failed && !outcome.is_cluster_needed);
    let launch_name = format!("launch {}", launch.number);
    Ok(CodePeriod { launch_name, version, has_application_failed })
}

/// Returns the newest launch that has chosen its code.
fn find_latest_code(run_directory: &Path) -> Result<Option<(LaunchDirectory, Plan, CodeVersion)>> {
    let latest = run_directory.exists().then(|| find_latest_launch(run_directory));
    let latest_number = latest.transpose()?.flatten().map_or(0, |(launch, _)| launch.number);
    for number in (1..=latest_number).rev() {
        let launch = LaunchDirectory::new(run_directory, number);
        if let (Some(plan), Some(record)) = (launch.read()?, launch.read::<CodeRecord>()?) {
            return Ok(Some((launch, plan, record.version)));
        }
    }
    Ok(None)
}

/// Returns the code that produced the state from which `launch` continues, oldest first.
fn list_earlier_periods(launch: &LaunchDirectory, plan: &Plan) -> Result<Vec<CodePeriod>> {
    let origin = read_origin(&launch.run_directory)?;
    let mut periods = origin.and_then(|origin| origin.code_history).unwrap_or_default();
    for (earlier, version) in list_earlier_code(launch, plan)?.into_iter().rev() {
        periods.push(build_period(&earlier, version)?);
    }
    Ok(periods)
}

/// Returns the earlier launches that have run actors, newest first, back to the start of the state.
fn list_earlier_code(
    launch: &LaunchDirectory,
    plan: &Plan,
) -> Result<Vec<(LaunchDirectory, CodeVersion)>> {
    let is_fresh = |number, plan: &Plan| plan.cluster_launch == number && plan.checkpoint.is_none();
    let mut launches = Vec::new();
    for number in (1..launch.number).rev().take_while(|_| !is_fresh(launch.number, plan)) {
        let earlier = LaunchDirectory::new(&launch.run_directory, number);
        if let (Some(plan), Some(record)) = (earlier.read()?, earlier.read::<CodeRecord>()?)
            && earlier.is_cluster_created(&plan)?
        {
            launches.push((earlier, record.version));
            if is_fresh(number, &plan) {
                break;
            }
        }
    }
    Ok(launches)
}

/// Keeps with the results which code has produced them, unless a hook has its own `code.txt`.
pub fn write_code_history(launch: &LaunchDirectory, plan: &Plan, directory: &Path) -> Result<()> {
    const PREFIX: &str = "From launch ";
    let path = directory.join("code.txt");
    let is_own = |text: String| text.lines().all(|line| line.starts_with(PREFIX));
    if path.exists() && !read_text(&path).is_ok_and(|text| text.is_some_and(is_own)) {
        return Ok(());
    }
    let mut periods = list_earlier_periods(launch, plan)?;
    if let Some(record) = launch.read::<CodeRecord>()? {
        periods.push(build_period(launch, record.version)?);
    }
    periods.dedup_by(|later, earlier| later.version.id == earlier.version.id);
    let mut text = String::new();
    for (index, CodePeriod { launch_name, version, .. }) in periods.iter().enumerate() {
        text += &format!("From {launch_name}: code {}", version.id);
        if let Some(earlier) = periods[..index].last() {
            text += &format!(", changed in {}", version.format_differences(&earlier.version));
        }
        text += "\n";
    }
    replace_text(&path, &text)
}
