//! The life of a large cluster, with what each phase costs the control plane.

use std::time::Duration;

use seqmail_core::id::ShardId;

use crate::network::Traffic;
use crate::random::millis;
use crate::{Fault, Violation, World, WorldConfig};

#[derive(Clone, Copy, Debug)]
pub struct ScaleConfig {
    pub seed: u64,
    pub machine_count: usize,
    pub nodes_per_machine: usize,
    /// The length of the graph map. Few of its keys get messages.
    pub graph_key_count: usize,
    /// After the loss of all power, the machines start evenly over this time.
    pub boot_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Creation,
    GraphPlacement,
    LightLoad,
    MachineLoss,
    MachineReturn,
    LeaderLoss,
    LeaderReturn,
    RestartAll,
}

/// A phase lasts until the cluster is redundant and its table has stopped changing.
#[derive(Clone, Copy, Debug)]
pub struct PhaseCost {
    pub phase: Phase,
    /// Until every shard was active in a table without the lost nodes, or with the returned ones.
    pub active_after: Duration,
    pub last_change_after: Duration,
    pub table_change_count: u64,
    /// Each count is the median or the maximum over the nodes, by itself.
    pub median_node: Traffic,
    pub busiest_node: Traffic,
    /// All clients together.
    pub clients: Traffic,
}

/// Runs every phase under all checkers. `on_event` is called after each simulated event.
pub fn run_scale_scenario(
    config: ScaleConfig,
    on_event: impl FnMut(),
    mut on_phase: impl FnMut(PhaseCost),
) -> Result<(), Violation> {
    let mut scenario = Scenario::new(config, on_event);
    scenario.world.start_creation()?;
    scenario.run_until(|world| world.is_administrator_idle())?;
    on_phase(scenario.finish_phase(Phase::Creation, None)?);

    let shard_count = usize::from(scenario.world.get_table().shard_map.shard_count);
    let get_shard = |key| ShardId((key / GRAPH_RUN_LENGTH % shard_count) as u16);
    scenario.world.place_graph_by((0..config.graph_key_count).map(get_shard).collect());
    scenario.run_until(|world| world.is_administrator_idle())?;
    on_phase(scenario.finish_phase(Phase::GraphPlacement, None)?);

    scenario.world.set_load(true);
    on_phase(scenario.finish_phase(Phase::LightLoad, None)?);

    for phases in
        [[Phase::MachineLoss, Phase::MachineReturn], [Phase::LeaderLoss, Phase::LeaderReturn]]
    {
        let world = &mut scenario.world;
        let machine = match phases[0] {
            Phase::LeaderLoss => world.get_machine(world.find_leader().expect("there is a leader")),
            _ => config.machine_count / 2 + 1,
        };
        world.inject(Fault::PowerLoss(machine))?;
        on_phase(scenario.finish_phase(phases[0], Some(machine))?);
        scenario.world.lift(&Fault::PowerLoss(machine))?;
        on_phase(scenario.finish_phase(phases[1], None)?);
    }

    let faults: Vec<_> = (0..config.machine_count).map(Fault::PowerLoss).collect();
    scenario.world.inject_all(faults.iter().cloned())?;
    for index in 0..faults.len() {
        // A prime stride, so that neighbors on the ring do not start one after the other.
        scenario.world.lift(&faults[index * 7919 % faults.len()])?;
        scenario.run_for(config.boot_time / faults.len() as u32)?;
    }
    on_phase(scenario.finish_phase(Phase::RestartAll, None)?);
    scenario.world.wait_until_delivered()
}

/// As in a sheet whose shards are 10 cells wide.
const GRAPH_RUN_LENGTH: usize = 10;
const SAMPLE_INTERVAL: Duration = millis(50);
const PHASE_TIMEOUT: Duration = Duration::from_secs(90);

struct Scenario<F> {
    world: World,
    on_event: F,
    /// The simulated time and the table version at the start of the phase.
    start: (Duration, u64),
}

impl<F: FnMut()> Scenario<F> {
    fn new(config: ScaleConfig, on_event: F) -> Self {
        let mut world_config = WorldConfig::new(config.seed, config.machine_count);
        world_config.node_counts.fill(config.nodes_per_machine);
        world_config.workload.actor_count = 200;
        world_config.network.max_delay = millis(5);
        world_config.network.max_wake_delay = millis(2);
        // A journal of the default size is far larger than the table, and so must this one be.
        world_config.limits.journal_target_bytes = 64 << 20;
        Self { world: World::new(world_config), on_event, start: (Duration::ZERO, 1) }
    }

    fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let condition = |_: &World| {
            (self.on_event)();
            false
        };
        self.world.run_for_at_most(duration, condition).map(drop)
    }

    /// Returns the time since the start of the phase.
    fn run_until(
        &mut self,
        mut condition: impl FnMut(&World) -> bool,
    ) -> Result<Duration, Violation> {
        loop {
            let elapsed = self.world.get_totals().simulated_time - self.start.0;
            if condition(&self.world) {
                return Ok(elapsed);
            }
            crate::checker::ensure!(elapsed < PHASE_TIMEOUT, Liveness, "a phase takes {elapsed:?}");
            self.run_for(SAMPLE_INTERVAL)?;
        }
    }

    fn finish_phase(
        &mut self,
        phase: Phase,
        lost_machine: Option<usize>,
    ) -> Result<PhaseCost, Violation> {
        let active_after = self.run_until(|world| {
            let table = world.get_table();
            let has_expected_state = |index| match world.get_status(index) {
                Some(status) => status.is_joined,
                None => {
                    Some(world.get_machine(index)) == lost_machine
                        && !table.is_up(world.get_node_id(index))
                }
            };
            table.assignments.iter().all(|entry| entry.is_active() && entry.primary.is_some())
                && (0..world.get_node_count()).all(has_expected_state)
        })?;
        let (start_time, start_version) = self.start;
        let quiet_time = self.world.get_config().timeouts.rebalance_delay + millis(500);
        let mut last_change = (start_time + active_after, self.world.get_table().version);
        self.run_until(|world| {
            let (time, table) = (world.get_totals().simulated_time, world.get_table());
            if table.version > last_change.1 {
                last_change = (time, table.version);
            }
            time - last_change.0 > quiet_time
                && table.assignments.iter().all(|entry| entry.is_standby_ready)
        })?;
        self.start = (self.world.get_totals().simulated_time, last_change.1);
        let (nodes, clients) = self.world.take_traffic();
        Ok(PhaseCost {
            phase,
            active_after,
            last_change_after: last_change.0 - start_time,
            table_change_count: last_change.1 - start_version,
            median_node: select_counts(&nodes, nodes.len() / 2),
            busiest_node: select_counts(&nodes, nodes.len() - 1),
            clients,
        })
    }
}

/// Returns each count's value of `rank`, in ascending order.
fn select_counts(nodes: &[Traffic], rank: usize) -> Traffic {
    let select = |get_count: fn(&Traffic) -> u64| {
        *nodes.iter().map(get_count).collect::<Vec<_>>().select_nth_unstable(rank).1
    };
    Traffic {
        frame_count: select(|traffic| traffic.frame_count),
        byte_count: select(|traffic| traffic.byte_count),
        connection_count: select(|traffic| traffic.connection_count),
    }
}
