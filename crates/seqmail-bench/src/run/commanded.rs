//! Drives the `lock-step` and `churn` profiles, whose actors each get their commands from the client.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use seqmail::{Address, Client, REDUCTION_BLOCK_LENGTH, ReductionPlan, SendFailure};

use super::driver::{Mesh, POLL_INTERVAL, REFUSAL_TIMEOUT, read_actors};
use crate::mesh::churn::ChurnActor;
use crate::mesh::command::Command;
use crate::mesh::handler::Handler;
use crate::mesh::lock_step::{Cell, ValueSum, compute_voters};
use crate::mesh::workload::{Profile, Workload, read_clock};
use crate::verify::{ReferenceRun, SumAudit, Totals, Violations};

/// Returns the first key after the profile's earlier runs. Fails if one of them is still running.
pub fn find_unused_key(client: &Client, handler: Handler, profile: Profile) -> Result<u32> {
    let read_workload = |key: u32| -> Result<Option<Workload>> {
        Ok(match profile {
            Profile::LockStep => {
                read_actors::<Cell>(client, handler, [key])?.remove(0).map(|it| it.workload)
            }
            _ => client.read(Address::<ChurnActor>::new(key.into()))?.map(|it| it.workload),
        })
    };
    let mut key = 0;
    while let Some(workload) = read_workload(key)?.filter(Workload::is_started) {
        ensure!(
            workload.is_cancelled != 0 || workload.get_measured_window().end <= read_clock(),
            "another run is active on this cluster"
        );
        // Two runs must not share a reducer.
        key = workload.get_keys().end.next_multiple_of(REDUCTION_BLOCK_LENGTH as u32);
    }
    Ok(key)
}

pub fn start_actors(mesh: &Mesh) -> Result<()> {
    let workload = mesh.workload;
    if let Some(delay) = mesh.step_settings.reduction_delay {
        let keys = workload.get_keys().map(u64::from);
        let plan = ReductionPlan::new::<ValueSum>(keys.clone(), keys, delay.into())?;
        mesh.client.start_reduction(&plan).context("cannot start the reduction")?;
    }
    let voters =
        if workload.profile == Profile::LockStep { compute_voters(&workload) } else { vec![] };
    send_commands(mesh, |key| {
        let voters = voters.get((key - workload.first_key) as usize).cloned().unwrap_or_default();
        Command::Start { workload, voters, settings: mesh.step_settings }
    })
}

/// Sends each actor one command, with many sends in flight.
pub fn send_commands(mesh: &Mesh, build_command: impl Fn(u32) -> Command) -> Result<()> {
    /// More than the client's own queue holds, as with `Client::start_model`.
    const MAX_PENDING_COUNT: usize = 1 << 18;
    let start_send = |key| mesh.client.start_send_to(mesh.get_actor_id(key), &build_command(key));
    let (mut keys, mut pending) = (mesh.workload.get_keys(), VecDeque::new());
    let mut progress_time = Instant::now();
    loop {
        let free_count = MAX_PENDING_COUNT - pending.len();
        pending.extend(keys.by_ref().take(free_count).map(|key| (key, start_send(key))));
        let Some((key, send)) = pending.pop_front() else { return Ok(()) };
        match send.wait() {
            Ok(()) => progress_time = Instant::now(),
            Err(SendFailure::Refused(_)) if progress_time.elapsed() < REFUSAL_TIMEOUT => {
                pending.push_back((key, start_send(key)));
                std::thread::sleep(POLL_INTERVAL / pending.len() as u32);
            }
            Err(failure) => return Err(failure).context(format!("cannot command actor {key}")),
        }
    }
}

/// Reads the cells, has them all continue to the furthest one's step, and compares them with the
/// reference. Until they have, there are violations.
pub fn build_cell_audit(mesh: &Mesh) -> impl FnMut() -> Result<(Totals, Violations)> {
    let (mut reference, mut final_step_count) =
        (ReferenceRun::new(mesh.workload, mesh.step_settings), 0);
    move || {
        let (mut totals, mut violations) = (Totals::default(), Violations::default());
        let mut step_count = final_step_count;
        mesh.visit_actors(|key, cell: Option<Cell>| {
            let cell = cell.unwrap_or_default();
            step_count = step_count.max(cell.vote_count);
            reference.check_cell(key, &cell, &mut totals, &mut violations);
        })?;
        if step_count > final_step_count {
            final_step_count = step_count;
            send_commands(mesh, |_| Command::Finish { step_count })?;
            reference.advance_to(step_count);
        }
        Ok((totals, violations))
    }
}

pub fn audit_sums(mesh: &Mesh) -> Result<(Totals, Violations)> {
    let mut audit = SumAudit::default();
    mesh.visit_actors(|key, actor: Option<ChurnActor>| {
        audit.add_actor(&mesh.workload, key, &actor.unwrap_or_default());
    })?;
    Ok(audit.finish())
}
