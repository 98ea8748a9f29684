//! Decides which code a launch runs. A run changes its code only by a deliberate step.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use seqmail::{App, CodeVersion};
use serde::{Deserialize, Serialize};

use super::Launch;
use super::history::find_latest_launch;
use super::records::{LaunchDirectory, Outcome, Plan, Record, Status};
use super::saved_code::RunCode;
use super::shared_file::{read_record, replace_text};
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

impl Record for CodeRecord {
    const FILE_NAME: &str = "code.json";
}

impl CodeArguments {
    /// Ends a launch that `--upgrade-from` names and that is running or was killed. The next one
    /// continues on its disks, so no two versions ever run side by side.
    pub fn end_replaced_launch(&self, run_directory: &Path, own: &CodeVersion) -> Result<()> {
        if let Some((launch, plan, latest)) = find_latest_code(run_directory)?
            && latest.id != own.id
            && self.replaces(&latest)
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

    /// Returns the earlier launch's configuration instead of `config` if the run keeps its code and
    /// `[application]` has changed.
    pub fn choose_config(
        &self,
        launch: &LaunchDirectory,
        plan: &Plan,
        config: Config,
    ) -> Result<Config> {
        let earlier = find_earlier_code(launch, plan)?.filter(|_| self.is_keeping_code());
        let Some((earlier_launch, _)) = earlier else { return Ok(config) };
        let path = earlier_launch.get_config_path();
        let earlier_config = Config::load(&path)?;
        // Compared as text, because NaN differs from itself.
        let format_parameters = |config: &Config| config.get_parameter_table().to_string();
        if format_parameters(&earlier_config) == format_parameters(&config) {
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
        let record = match launch.read::<CodeRecord>()? {
            Some(record) => record,
            None => {
                let version = self.propose_code(launch, plan, own)?;
                launch.publish(&CodeRecord { host: host.to_owned(), version })?
            }
        };
        let (CodeRecord { host: first_host, version }, is_created) =
            (record, launch.is_cluster_created(plan)?);
        let code = RunCode::new(program, &launch.run_directory, &version.id, version.id == own.id)?;
        if version.id != own.id {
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
    fn is_keeping_code(&self) -> bool {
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
    ) -> Result<CodeVersion> {
        let earlier = find_earlier_code(launch, plan)?.filter(|(_, version)| version.id != own.id);
        let Some((earlier_launch, earlier)) = earlier else { return Ok(own.clone()) };
        let (id, differences) = (earlier.id.clone(), own.format_differences(&earlier));
        if !self.replaces(&earlier) {
            if self.is_keeping_code() {
                return Ok(earlier);
            } else if !has_application_failed(&earlier_launch)? {
                bail!(
                    "this program differs in {differences} from code {id}, which launch {} ran. \
                     Pass --keep-code to continue with that code, `--upgrade-from {id}` to \
                     continue with this program, or another --run-dir to start a new run",
                    earlier_launch.number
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

/// Whether the launch ended with a failure and a checkpoint, as after a suspended actor or a failed
/// hook. The run then waits for a fix, so the next launch is the deliberate step.
fn has_application_failed(launch: &LaunchDirectory) -> Result<bool> {
    let outcome = launch.read::<Outcome>()?;
    Ok(outcome
        .is_some_and(|outcome| outcome.status == Status::Failed && !outcome.is_cluster_needed))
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

/// Returns the code that produced the state from which `launch` continues.
fn find_earlier_code(
    launch: &LaunchDirectory,
    plan: &Plan,
) -> Result<Option<(LaunchDirectory, CodeVersion)>> {
    Ok(list_earlier_code(launch, plan)?.into_iter().next())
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

/// Keeps with the results which code has produced them.
pub fn write_code_history(launch: &LaunchDirectory, plan: &Plan, directory: &Path) -> Result<()> {
    let mut launches = list_earlier_code(launch, plan)?;
    launches.reverse();
    launches.extend(launch.read::<CodeRecord>()?.map(|record| (launch.clone(), record.version)));
    launches.dedup_by(|(_, later), (_, earlier)| later.id == earlier.id);
    let mut text = String::new();
    for (index, (launch, version)) in launches.iter().enumerate() {
        text += &format!("From launch {}: code {}", launch.number, version.id);
        if let Some((_, earlier)) = launches[..index].last() {
            text += &format!(", changed in {}", version.format_differences(earlier));
        }
        text += "\n";
    }
    replace_text(&directory.join("code.txt"), &text)
}
