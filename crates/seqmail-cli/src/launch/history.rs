//! Decides from the run directory whether a launcher joins the latest launch or starts the next.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use seqmail::{Checkpoint, CopyCount, GenesisError};

use super::driver::fence::{DriverId, revoke_earlier_drivers};
use super::latest_checkpoint::{find_latest_checkpoint, get_checkpoint_name};
use super::origin::{MISSING_CHECKPOINT_ADVICE, read_origin};
use super::records::{
    CLUSTER_FILE_NAME, LaunchDirectory, Outcome, Plan, RESULTS_DIRECTORY_NAME,
    RUN_RECORD_DIRECTORY_NAME, Status, Stopped,
};
use super::shared_file::{create_directory, create_private_directory, list_names, list_numbers};
use super::snapshots::get_snapshot_directory;

pub struct Request<'a> {
    pub run_directory: &'a Path,
    /// Sorted.
    pub hosts: &'a [String],
    /// A local launch has several on its one host.
    pub machine_count: usize,
    /// The launch whose disks the user has given up.
    pub abandoned_launch: Option<u32>,
    /// `None` keeps that of the previous launch, or of the run in `origin_directory`.
    pub copy_count: Option<CopyCount>,
    pub origin_directory: Option<&'a Path>,
}

/// Machines that make the same request get the same launch, in any interleaving.
pub fn choose_launch(request: &Request) -> Result<(LaunchDirectory, Plan)> {
    create_private_directory(request.run_directory)?;
    loop {
        let Some((launch, plan)) = find_latest_launch(request.run_directory)? else {
            check_unused(request.run_directory)?;
            let origin = request.origin_directory.filter(|directory| directory.exists());
            let previous = origin.map(find_latest_launch).transpose()?.flatten();
            publish_plan(request, 1, 1, previous.map(|(_, plan)| plan.copies).unwrap_or_default())?;
            continue;
        };
        let is_abandoned = request.abandoned_launch == Some(launch.number);
        let Some(outcome) = launch.read::<Outcome>()? else {
            let reason = if is_abandoned {
                "it was abandoned with --abandon"
            } else if plan.hosts == request.hosts {
                check_copy_count(request, &launch, &plan)?;
                return Ok((launch, plan));
            } else if launch.is_cluster_created(&plan)? {
                check_hosts(request, &launch, &plan)?;
                check_copy_count(request, &launch, &plan)?;
                return Ok((launch, plan));
            } else {
                "another launch with different hosts has replaced it"
            };
            launch.abort(&plan, Status::Failed, reason.to_owned())?;
            continue;
        };
        ensure!(
            outcome.status != Status::Finished,
            "the run in {0} has finished; pass another --run-dir to start a new one, and \
             `--from {0}` to continue this one there",
            request.run_directory.display()
        );
        let number = launch.number + 1;
        if outcome.is_cluster_needed && !is_abandoned {
            check_hosts(request, &launch, &plan)?;
            check_copy_count(request, &launch, &plan)?;
            publish_plan(request, number, plan.cluster_launch, plan.copies)?;
        } else {
            if !is_abandoned {
                let advice = format!(
                    ", or add `--abandon {}` to go on from its newest checkpoint or snapshot, or \
                     from the start if there is none",
                    launch.number
                );
                find_latest_checkpoint(&launch, &plan, &advice)?;
            }
            publish_plan(request, number, number, plan.copies)?;
        }
    }
}

/// Publishes the outcome of a launch that has not got past its final checkpoint. The next driver
/// takes over its results.
pub fn complete_stopped_launch(run_directory: &Path) -> Result<()> {
    if run_directory.exists()
        && let Some((launch, _)) = find_latest_launch(run_directory)?
        && launch.read::<Outcome>()?.is_none()
        && let Some(Stopped(outcome)) = launch.read()?
    {
        launch.publish(&outcome)?;
    }
    Ok(())
}

pub fn find_latest_launch(run_directory: &Path) -> Result<Option<(LaunchDirectory, Plan)>> {
    // The newest directory has no plan while its first machine is writing one.
    for number in list_numbers(run_directory, LaunchDirectory::PREFIX, "")?.into_iter().rev() {
        let launch = LaunchDirectory::new(run_directory, number);
        if !launch.get_path().is_file()
            && let Some(plan) = launch.read()?
        {
            return Ok(Some((launch, plan)));
        }
    }
    Ok(None)
}

/// The advice for disks that are out of reach.
pub fn describe_abandoning(launch: &LaunchDirectory) -> String {
    format!(
        "If that data is lost, add `--abandon {}` to go back to the latest checkpoint, or to the \
         start if there is none",
        launch.number
    )
}

fn publish_plan(
    request: &Request,
    number: u32,
    cluster_launch: u32,
    previous_copies: CopyCount,
) -> Result<Plan> {
    let copies = request.copy_count.unwrap_or(previous_copies);
    if cluster_launch == number {
        GenesisError::check_machine_count(request.machine_count, copies)
            .context("launch on more hosts, or pass --copies 2")?;
    }
    let launch = LaunchDirectory::new(request.run_directory, number);
    // No driver of an earlier launch may add or remove a checkpoint after the choice.
    revoke_earlier_drivers(request.run_directory, DriverId { launch: number, term: 0 })?;
    let checkpoint = Checkpoint::find_newest(launch.get_checkpoint_directory())?;
    let checkpoint = checkpoint.as_ref().map(get_checkpoint_name);
    ensure!(
        checkpoint.is_some()
            || cluster_launch != number
            || read_origin(request.run_directory)?.is_none(),
        "the run in {} has started from another run, and has no checkpoint. {MISSING_CHECKPOINT_ADVICE}",
        request.run_directory.display()
    );
    create_directory(&launch.get_path())?;
    let has_abandoned = number > 1 && request.abandoned_launch == Some(number - 1);
    let hosts = request.hosts.to_vec();
    launch.publish(&Plan { hosts, cluster_launch, checkpoint, copies, has_abandoned })
}

fn check_copy_count(request: &Request, launch: &LaunchDirectory, plan: &Plan) -> Result<()> {
    ensure!(
        request.copy_count.is_none_or(|count| count == plan.copies),
        "launch {} of {} has {} copies, and is still running or ended without a checkpoint. Continue \
         it without --copies; the launch after its final checkpoint can change the number",
        launch.number,
        request.run_directory.display(),
        plan.copies
    );
    Ok(())
}

fn check_hosts(request: &Request, launch: &LaunchDirectory, plan: &Plan) -> Result<()> {
    let cluster_launch = launch.get_cluster_launch(plan);
    let Plan { hosts, .. } = (cluster_launch.read()?)
        .with_context(|| format!("{} has been removed", cluster_launch.get_path().display()))?;
    let foreign_host = request.hosts.iter().find(|host| !hosts.contains(host));
    ensure!(
        foreign_host.is_none(),
        "launch {} of {} is still running, or ended without a checkpoint. Its data is on the disks \
         of {}, and host {} is not one of them. Launch on those hosts to continue. {}",
        launch.number,
        request.run_directory.display(),
        hosts.join(","),
        foreign_host.map_or("", String::as_str),
        describe_abandoning(launch)
    );
    Ok(())
}

/// A new run must not overwrite or adopt files of the user or of another run.
pub fn check_unused(run_directory: &Path) -> Result<()> {
    let launch = LaunchDirectory::new(run_directory, 1);
    let find_entry = |directory: &Path, is_match: fn(&str) -> bool| {
        let names = directory.is_dir().then(|| list_names(directory)).transpose()?;
        let name = names.into_iter().flatten().find(|name| is_match(name));
        anyhow::Ok(name.map(|name| directory.join(name)))
    };
    let foreign_path = (find_entry(run_directory, |name| {
        [CLUSTER_FILE_NAME, RESULTS_DIRECTORY_NAME, RUN_RECORD_DIRECTORY_NAME].contains(&name)
    })?)
    .or(find_entry(&launch.get_path(), |name| name.ends_with(".toml") || name.ends_with(".json"))?)
    .or(find_entry(&get_snapshot_directory(run_directory), |name| name.ends_with(".seqmail"))?);
    let imported_path = (find_entry(&launch.get_input_directory(), |_| true)?)
        .or(find_entry(&launch.get_output_directory(), |name| name.ends_with(".outputs"))?)
        .or(find_entry(&launch.get_checkpoint_directory(), |name| name.ends_with(".seqmail"))?);
    // Read last: another host publishes each record before the files that it explains.
    let has_origin = read_origin(run_directory)?.is_some();
    let Some(path) = foreign_path.or(imported_path.filter(|_| !has_origin)) else { return Ok(()) };
    ensure!(
        find_latest_launch(run_directory)?.is_some(),
        "run directory {} already contains {}, and no launch; pass another --run-dir",
        run_directory.display(),
        path.strip_prefix(run_directory)?.display()
    );
    Ok(())
}
