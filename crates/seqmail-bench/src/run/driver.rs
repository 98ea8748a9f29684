//! Starts the mesh on a cluster, watches it run, waits for it to drain, and verifies it.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use seqmail::{Actor, ActorId, Client, ClusterFile, SendFailure, load_state};

use super::monitor::Monitor;
use super::prober::Prober;
use super::progress::{build_eviction_printer, build_progress_printer};
use super::report::format_count;
use super::{Run, commanded};
use crate::mesh::actor::{Control, VoterActor, build_app};
use crate::mesh::churn::ChurnActor;
use crate::mesh::command::Command;
use crate::mesh::graph::compute_neighbors;
use crate::mesh::handler::{Batched, Handler};
use crate::mesh::lock_step::{Cell, StepSettings};
use crate::mesh::voter::{Header, Voter};
use crate::mesh::workload::{Profile, Workload, read_clock};
use crate::verify::{LedgerAudit, Totals, Violations};

pub struct Outcome {
    pub workload: Workload,
    /// The group of the workload's actors.
    pub group: u16,
    pub node_count: usize,
    pub totals: Totals,
    pub violations: Violations,
    pub probe_reply_count: u64,
}

/// The client's handle to the actors of one run.
pub struct Mesh {
    pub client: Client,
    pub handler: Handler,
    pub workload: Workload,
    pub step_settings: StepSettings,
}

pub fn drive_run(run: &Run, cluster_file: &ClusterFile) -> Result<Outcome> {
    let (mesh, node_count) = prepare_mesh(run, cluster_file)?;
    let mesh = run.mesh.get_or_init(|| mesh);
    let (monitor, workload) = (&run.monitor, mesh.workload);
    let window = workload.get_measured_window();
    std::thread::scope(|scope| {
        let _stop_guard = StopGuard(monitor);
        scope.spawn(|| {
            let expects_faults = !run.options.faults.is_empty() || run.options.connect.is_some();
            let print_evictions = build_eviction_printer(run, &window);
            monitor.watch_status(&mesh.client, &window, expects_faults, print_evictions)
        });
        scope.spawn(|| {
            monitor.watch_latency(&mesh.client, &window, build_progress_printer(run, &window))
        });
        let (totals, violations, probe_reply_count) = if workload.is_commanded() {
            drive_commanded_actors(run, mesh)
        } else {
            drive_voters(run, mesh)
        }?;
        wait_until(REPAIR_TIMEOUT, || monitor.lock_metrics().redundancy.is_redundant());
        let group = mesh.get_actor_id(workload.first_key).group;
        Ok(Outcome { workload, group, node_count, totals, violations, probe_reply_count })
    })
}

impl Mesh {
    pub fn get_actor_id(&self, key: u32) -> ActorId {
        let group = match self.workload.profile {
            Profile::Random | Profile::Distinct | Profile::Skewed => {
                self.handler.get_group::<HashVoter>()
            }
            Profile::Sheet => self.handler.get_group::<GraphVoter>(),
            Profile::LockStep => self.handler.get_group::<Cell>(),
            Profile::Churn => self.handler.get_group::<ChurnActor>(),
        };
        ActorId { group, key: key.into() }
    }

    pub fn read_voters(&self, keys: impl IntoIterator<Item = u32>) -> Result<Vec<Option<Voter>>> {
        match self.workload.profile {
            Profile::Sheet => read_voters::<true>(&self.client, self.handler, keys),
            _ => read_voters::<false>(&self.client, self.handler, keys),
        }
    }

    /// Reads every actor in key order, a bounded number of bytes at a time.
    pub fn visit_actors<A: Actor>(&self, mut visit: impl FnMut(u32, Option<A>)) -> Result<()> {
        let workload = self.workload;
        let actor_bytes = workload.state_bytes + 20 * workload.fan_out + size_of::<Header>() as u32;
        let keys_per_read = READ_BYTES.div_ceil(actor_bytes) as usize;
        for first_key in workload.get_keys().step_by(keys_per_read) {
            let keys = (first_key..workload.get_keys().end).take(keys_per_read);
            let actors = read_actors(&self.client, self.handler, keys.clone())?;
            keys.zip(actors).for_each(|(key, actor)| visit(key, actor));
        }
        Ok(())
    }

    /// Stops the ticks of an unfinished run, so that it does not keep loading the cluster.
    pub fn cancel(&self) -> Result<()> {
        self.client.set_timeout(CANCEL_TIMEOUT);
        if self.workload.is_commanded() {
            return commanded::send_commands(self, |_| Command::Cancel);
        }
        self.send_workload(Workload { is_cancelled: 1, ..self.workload })
    }

    fn send_workload(&self, workload: Workload) -> Result<()> {
        let root = self.get_actor_id(workload.first_key);
        let message = Control::SetWorkload(workload).encode();
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        loop {
            match self.client.start_send_to(root, message.as_slice()).wait() {
                // The client's node may not have the table with the graph yet.
                Err(SendFailure::Refused(_)) if Instant::now() < deadline => {
                    std::thread::sleep(POLL_INTERVAL);
                }
                result => return result.map_err(|failure| anyhow!("{failure}")),
            }
        }
    }
}

type HashVoter = VoterActor<false>;
type GraphVoter = VoterActor<true>;

/// The time for the start message to spread: a constant, and microseconds for each actor.
const START_DELAY: u64 = 300_000;
const START_DELAY_PER_ACTOR: u64 = 5;
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The first status request dials every node, which in a large cluster can outlast its timeout.
const STATUS_ATTEMPT_COUNT: usize = 5;
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How many rounds of polls to wait for an idle cluster before each reading of the actors.
const IDLE_POLL_COUNT: u32 = 2;
/// An idle cluster whose ledgers have not changed for this long has nothing more to deliver.
const IDLE_CONFIRMATION: Duration = Duration::from_secs(10);
/// How long to wait for full redundancy after the verification.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// The state that one read asks for.
const READ_BYTES: u32 = 64 << 20;

/// Stops the monitor's threads on every path out of their scope.
struct StopGuard<'a>(&'a Monitor);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}

/// Returns the totals, the violations and the number of probe replies.
fn drive_voters(run: &Run, mesh: &Mesh) -> Result<(Totals, Violations, u64)> {
    let workload = mesh.workload;
    mesh.send_workload(workload).context("cannot start the actors")?;
    run.print_progress(format!(
        "{} actors each send {} votes, {:.0} times a second",
        format_count(workload.actor_count.into()),
        workload.fan_out,
        run.options.rate
    ));
    let mut prober = Prober::new(mesh);
    prober.probe_until(workload.get_measured_window().end)?;
    run.print_progress("Draining, then comparing both ends of every pair");
    let (totals, mut violations) = audit_drained_mesh(run, || match workload.profile {
        Profile::Sheet => audit_voters::<true>(mesh),
        _ => audit_voters::<false>(mesh),
    })?;
    let (probe_reply_count, probe_violations) = prober.finish()?;
    violations.append(probe_violations);
    Ok((totals, violations, probe_reply_count))
}

fn drive_commanded_actors(run: &Run, mesh: &Mesh) -> Result<(Totals, Violations, u64)> {
    commanded::start_actors(mesh)?;
    let end_time = mesh.workload.get_measured_window().end;
    std::thread::sleep(Duration::from_micros(end_time.saturating_sub(read_clock())));
    run.print_progress("Draining, then verifying");
    let (totals, violations) = match mesh.workload.profile {
        Profile::LockStep => audit_drained_mesh(run, commanded::build_cell_audit(mesh)),
        _ => audit_drained_mesh(run, || commanded::audit_sums(mesh)),
    }?;
    Ok((totals, violations, 0))
}

/// Returns a mesh whose first tick is imminent, and the number of nodes.
fn prepare_mesh(run: &Run, cluster_file: &ClusterFile) -> Result<(Mesh, usize)> {
    let timeout = run.options.get_timeout();
    if run.options.connect.is_none() {
        Client::create_cluster_with_copies(cluster_file, run.options.copies, timeout)
            .context("cannot create the cluster")?;
    }
    let inspector = Client::connect_anonymous(cluster_file)?;
    inspector.set_timeout(timeout);
    let mut tables = (0..STATUS_ATTEMPT_COUNT).map(|_| inspector.get_status().map(|it| it.table));
    let table = tables.find_map(Result::transpose).transpose()?.context(
        "no node of the cluster file answers with a placement table: start `seqmail node` on \
         each machine, then run `seqmail create`",
    )?;
    inspector.wait_until_redundant()?;
    let node_count = table.members.values().filter(|member| member.is_up).count();
    let mut workload = run.options.build_workload(node_count)?;

    let handler = run.options.handler;
    let unused_hash_key = find_unused_key::<false>(&inspector, handler)?;
    let has_graph = table.shard_map.graphs.contains_key(&handler.get_group::<GraphVoter>());
    let has_run_sheet = has_graph && find_unused_key::<true>(&inspector, handler)? > 0;
    let client_name = if workload.profile == Profile::Sheet {
        ensure!(
            !has_run_sheet,
            "this cluster has already run --profile sheet, and a graph placement is permanent: \
             create a new cluster"
        );
        let edges = workload.get_keys().flat_map(|key| {
            let neighbors = compute_neighbors(&workload, key).into_iter();
            neighbors.map(move |neighbor| (u64::from(key), u64::from(neighbor)))
        });
        match handler {
            Handler::Actor => inspector.place_graph::<GraphVoter>(edges),
            Handler::Batch => inspector.place_graph::<Batched<GraphVoter>>(edges),
        }?;
        "bench-sheet".to_owned()
    } else if workload.is_commanded() {
        workload.first_key = commanded::find_unused_key(&inspector, handler, workload.profile)?;
        ensure!(
            workload.is_valid_for(workload.first_key),
            "earlier runs have used up the actor keys"
        );
        format!("bench-{}-{}", workload.profile, workload.first_key)
    } else {
        workload.first_key = unused_hash_key;
        ensure!(workload.is_valid_for(unused_hash_key), "earlier runs have used up the actor keys");
        format!("bench-{unused_hash_key}")
    };
    drop(inspector);
    let client_name = client_name + if handler == Handler::Batch { "-batch" } else { "" };

    let client = Client::connect_with_timeout(cluster_file, &build_app(), &client_name, timeout)?;
    // Discards the latency samples that an interrupted run has left.
    client.query_nodes(&[])?;
    let start_delay = START_DELAY + START_DELAY_PER_ACTOR * u64::from(workload.actor_count);
    workload.start_time = read_clock() + start_delay;
    Ok((
        Mesh { client, handler, workload, step_settings: run.options.build_step_settings() },
        node_count,
    ))
}

/// Returns the first key after the group's earlier runs. Fails if one of them is still ticking.
fn find_unused_key<const IS_GRAPH_PLACED: bool>(client: &Client, handler: Handler) -> Result<u32> {
    let mut key = 0;
    while let Some(Some(root)) = read_voters::<IS_GRAPH_PLACED>(client, handler, [key])?.pop()
        && root.header.workload.is_started()
    {
        let Header { workload, tick_count, .. } = root.header;
        if root.get_next_due_time().is_some() {
            bail!(
                "another run is active on this cluster, at tick {tick_count} of {}",
                workload.tick_count
            );
        }
        key = workload.get_keys().end;
    }
    Ok(key)
}

pub fn read_actors<A: Actor>(
    client: &Client,
    handler: Handler,
    keys: impl IntoIterator<Item = u32>,
) -> Result<Vec<Option<A>>> {
    let group = handler.get_group::<A>();
    let actors = keys.into_iter().map(|key| ActorId { group, key: key.into() });
    let states = client.read_saved_states(actors).context("cannot read the actors")?;
    let load = |state: &[u8]| Ok(load_state(state)?.0);
    states.iter().map(|state| state.as_deref().map(load).transpose()).collect()
}

fn read_voters<const IS_GRAPH_PLACED: bool>(
    client: &Client,
    handler: Handler,
    keys: impl IntoIterator<Item = u32>,
) -> Result<Vec<Option<Voter>>> {
    let actors = read_actors::<VoterActor<IS_GRAPH_PLACED>>(client, handler, keys)?;
    Ok(actors.into_iter().map(|actor| Some(actor?.0)).collect())
}

/// Reads all actors until a reading has no violation, or until they stop making progress.
fn audit_drained_mesh(
    run: &Run,
    mut audit_mesh: impl FnMut() -> Result<(Totals, Violations)>,
) -> Result<(Totals, Violations)> {
    // A fault that has had to wait must still precede the verification.
    wait_until(run.options.get_timeout(), || !run.has_pending_fault.load(Ordering::Relaxed));
    let (mut previous_totals, mut progress_time) = (Totals::default(), Instant::now());
    let mut busy_time = progress_time;
    loop {
        // This saves futile readings, and lets a late duplicate arrive. It never passes a run.
        let poll_count = run.monitor.lock_metrics().poll_count;
        let poll_interval = Duration::from_micros(run.monitor.get_round_interval());
        let is_idle = wait_until(poll_interval * IDLE_POLL_COUNT, || {
            let metrics = run.monitor.lock_metrics();
            metrics.poll_count > poll_count && metrics.cluster.is_idle
        });
        let (totals, violations) = audit_mesh()?;
        if totals != previous_totals {
            (previous_totals, progress_time) = (totals, Instant::now());
        }
        if !is_idle {
            busy_time = Instant::now();
        }
        if violations.count == 0
            || progress_time.max(busy_time).elapsed() > IDLE_CONFIRMATION
            || progress_time.elapsed() > run.options.get_timeout()
        {
            return Ok((totals, violations));
        }
    }
}

fn audit_voters<const IS_GRAPH_PLACED: bool>(mesh: &Mesh) -> Result<(Totals, Violations)> {
    let mut audit = LedgerAudit::new(mesh.workload);
    mesh.visit_actors::<VoterActor<IS_GRAPH_PLACED>>(|_, actor| {
        audit.add_actor(actor.map(|actor| actor.0))
    })?;
    Ok(audit.finish())
}

/// Returns whether `condition` held within `timeout`.
fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}
