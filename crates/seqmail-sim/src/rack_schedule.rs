//! Seeds in which a rack, or a fifth of the machines by name, fails at once and no operator helps.

use std::collections::BTreeSet;

use seqmail_core::status::find_missing_redundancy;

use crate::checker::{Violation, violation};
use crate::config::WorldConfig;
use crate::fault_schedule::run_random_faults;
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::world::{Fault, Slowdown, World};

/// How the machines of one failure domain fail.
#[derive(Clone, Copy, Debug)]
pub enum RackFault {
    Kill,
    Pause,
    PowerLoss,
    /// The machines reach only each other.
    Partition,
    /// The machines and their disks never return.
    Destruction,
}

impl RackFault {
    pub const ALL: [Self; 5] =
        [Self::Kill, Self::Pause, Self::PowerLoss, Self::Partition, Self::Destruction];

    pub fn inject(self, world: &mut World, machines: &[usize]) -> Result<(), Violation> {
        let (inside, outside): (Vec<_>, Vec<_>) = (world.iter_surviving_nodes())
            .partition(|node| machines.contains(&world.get_machine(*node)));
        match self {
            Self::Kill => world.inject_all(inside.into_iter().map(Fault::Kill)),
            Self::Pause => world.inject_all(inside.into_iter().map(Fault::Pause)),
            Self::PowerLoss => world.inject_all(machines.iter().copied().map(Fault::PowerLoss)),
            Self::Destruction => machines.iter().try_for_each(|it| world.destroy_machine(*it)),
            Self::Partition => {
                let [inside, mut outside] = [inside, outside].map(|nodes| {
                    Vec::from_iter(nodes.into_iter().map(|node| world.get_node_host(node)))
                });
                let clients = 0..world.get_config().client_count;
                outside.extend(clients.map(|client| world.get_client_host(client)));
                outside.push(world.get_administrator_host());
                world.inject_all([
                    Fault::Block { sources: inside.clone(), destinations: outside.clone() },
                    Fault::Block { sources: outside, destinations: inside },
                ])
            }
        }
    }
}

/// Runs the faults of an ordinary seed on 6 to 22 machines, and then fails one domain under load.
/// In some seeds the labels change in between, in a rolling restart. In half of them, the domain fails
/// as soon as `wait_until_redundant` would return after a further disturbance, or in the moves after that.
pub fn run_rack_seed(seed: u64) -> SeedReport {
    let mut rng = Rng::with_seed(seed.rotate_left(16));
    let mut config = WorldConfig::draw(seed);
    let machine_count = rng.draw_scaled(6, 22);
    config.node_counts.resize(machine_count, 1);
    config.racks = draw_racks(&mut rng, machine_count);
    let script = |world: &mut World| {
        run_random_faults(world)?;
        if rng.draw_bool(0.3) {
            let racks = draw_racks(&mut rng, machine_count);
            change_labels(world, racks, &mut rng)?;
        }
        world.set_load(true);
        world.run_for(rng.draw_duration(millis(100), millis(2000)))?;
        let mut repair_rng = Rng::with_seed(seed.rotate_left(32));
        let is_disturbed = repair_rng.bool();
        if is_disturbed {
            disturb_placement(world, &mut repair_rng)?;
            wait_until_reported_redundant(world)?;
        }
        // Until here, restarted members may wait for a machine that was destroyed earlier.
        world.set_operator(false);
        let machines = draw_domain(world, &mut rng);
        if is_disturbed && repair_rng.bool() {
            world.run_for(repair_rng.draw_duration(millis(1), millis(3000)))?;
        }
        RackFault::ALL[rng.usize(..RackFault::ALL.len())].inject(world, &machines)?;
        world.run_for(rng.draw_duration(millis(100), millis(3000)))?;
        world.wait_until_delivered()?;
        world.check_convergence()?;
        if rng.draw_bool(0.3) { restore_old_rack(world, &mut rng) } else { Ok(()) }
    };
    SeedReport { seed, ..run_scenario(config, script) }
}

/// Runs until every node listens, and a client's `wait_until_redundant` would return.
pub fn wait_until_reported_redundant(world: &mut World) -> Result<(), Violation> {
    let mut cause = None;
    for _ in 0..30_000 {
        let statuses: Option<Vec<_>> =
            world.iter_surviving_nodes().map(|node| world.get_status(node)).collect();
        if let Some(statuses) = statuses {
            cause = find_missing_redundancy(world.get_table(), statuses.iter());
            if cause.is_none() {
                return Ok(());
            }
        }
        world.run_for(millis(3))?;
    }
    Err(violation!(Liveness, "wait_until_redundant does not return: {cause:?}"))
}

/// Causes a repair, and returns before it has ended.
fn disturb_placement(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    let nodes = Vec::from_iter(world.iter_surviving_nodes());
    let node = nodes[rng.usize(..nodes.len())];
    let kind = rng.u8(..6);
    if kind == 0 || rng.bool() {
        // With two or three racks, a standby or a further controller member shares one.
        let machines = BTreeSet::from_iter(nodes.iter().map(|node| world.get_machine(*node)));
        let mut racks = vec![0; machines.last().map_or(0, |machine| machine + 1)];
        let (rack_count, mut machines) = (rng.usize(2..=3), Vec::from_iter(machines));
        rng.shuffle(&mut machines);
        (0..).zip(machines).for_each(|(index, machine)| racks[machine] = index % rack_count);
        restart_with_labels(world, racks, rng)?;
        if kind == 0 {
            return Ok(());
        }
        wait_until_reported_redundant(world)?;
    }
    let faults = match kind {
        1 => vec![Fault::Kill(node)],
        2 => vec![Fault::Drain(node)],
        3 => vec![Fault::SlowMachine(world.get_machine(node), Slowdown::Disk(millis(50)))],
        _ => draw_domain(world, rng).into_iter().map(Fault::PowerLoss).collect(),
    };
    world.inject_all(faults.iter().cloned())?;
    world.run_for(rng.draw_duration(millis(10), millis(6000)))?;
    faults.iter().try_for_each(|fault| world.lift(fault))
}

fn change_labels(world: &mut World, racks: Vec<usize>, rng: &mut Rng) -> Result<(), Violation> {
    restart_with_labels(world, racks, rng)?;
    world.check_convergence()
}

fn restart_with_labels(
    world: &mut World,
    racks: Vec<usize>,
    rng: &mut Rng,
) -> Result<(), Violation> {
    world.set_load(true);
    world.set_racks(racks);
    for node in Vec::from_iter(world.iter_surviving_nodes()) {
        world.restart_with_timeouts(node, None)?;
        world.run_for(rng.draw_duration(millis(10), millis(500)))?;
    }
    Ok(())
}

/// Brings a rack that the table lists as survived back on old disks, after a total power loss. One
/// other machine stays away, and the members or the labels change meanwhile.
fn restore_old_rack(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    // A restarted rack with the controller's majority waits for the destroyed machines of other racks.
    world.set_operator(true);
    if world.get_config().racks.is_empty() || rng.bool() {
        // One large rack, beside one or two that are barely large enough to count.
        let mut racks = vec![0; world.get_node_count()];
        for _ in 0..rng.usize(2..=5) {
            racks[rng.usize(..world.get_node_count())] = 1 + usize::from(rng.draw_bool(0.2));
        }
        change_labels(world, racks, rng)?;
    }
    let nodes = Vec::from_iter(world.iter_surviving_nodes());
    let get_rack = |world: &World, node| world.get_config().get_rack(world.get_machine(node));
    let is_survived = |world: &World, node| {
        let critical_racks = world.get_table().compute_failure_tolerance().critical_racks;
        get_rack(world, node).is_some_and(|rack| !critical_racks.contains(&rack))
    };
    let targets = Vec::from_iter(nodes.iter().copied().filter(|node| is_survived(world, *node)));
    let Some(target) = rng.choice(targets) else { return Ok(()) };
    let (inside, outside): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| get_rack(world, **node) == get_rack(world, target));
    let absent_machine = world.get_machine(outside[rng.usize(..outside.len())]);
    let copies = Vec::from_iter(inside.iter().map(|node| (*node, world.copy_disk(*node))));
    // The fewer nodes hear of the last commits, the more depends on the witnesses.
    let pause_probability = [0.0, 0.7, 1.0][rng.usize(..3)];
    for &node in &outside {
        if world.get_machine(node) != absent_machine && rng.draw_bool(pause_probability) {
            world.inject(Fault::Pause(node))?;
        }
    }
    world.set_load(true);
    world.run_for(rng.draw_duration(millis(100), millis(2000)))?;
    if is_survived(world, target) {
        let machines = BTreeSet::from_iter(nodes.iter().map(|node| world.get_machine(*node)));
        world.inject_all(machines.iter().copied().map(Fault::PowerLoss))?;
        copies.into_iter().for_each(|(node, copy)| world.restore_disk(node, copy));
        outside.iter().try_for_each(|node| world.lift(&Fault::Pause(*node)))?;
        let mut present = machines.into_iter().filter(|machine| *machine != absent_machine);
        present.try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(rng.draw_duration(millis(10), millis(5000)))?;
        match rng.u8(..3) {
            0 => (0..3).try_for_each(|_| world.add_node(world.get_node_count()).map(drop))?,
            1 => world.inject(Fault::Drain(target))?,
            _ => {
                world.set_racks(Vec::new());
                inside.iter().try_for_each(|node| world.restart_with_timeouts(*node, None))?;
            }
        }
        world.run_for(rng.draw_duration(millis(2000), millis(10_000)))?;
    }
    world.check_convergence()
}

/// Returns no labels, or racks of nearly equal size that are unrelated to the names.
fn draw_racks(rng: &mut Rng, machine_count: usize) -> Vec<usize> {
    if rng.bool() {
        return Vec::new();
    }
    let rack_count = rng.usize(4..=6);
    let mut racks: Vec<_> = (0..machine_count).map(|machine| machine % rack_count).collect();
    rng.shuffle(&mut racks);
    racks
}

/// Returns the machines of a rack or of a fifth, in half of the seeds with the controller leader.
fn draw_domain(world: &World, rng: &mut Rng) -> Vec<usize> {
    let nodes: Vec<_> = world.iter_surviving_nodes().collect();
    let node = world.find_leader().filter(|_| rng.bool());
    let target = world.get_machine(node.unwrap_or_else(|| nodes[rng.usize(..nodes.len())]));
    let machines: BTreeSet<_> = nodes.iter().map(|node| world.get_machine(*node)).collect();
    let config = world.get_config();
    let tolerance = world.get_table().compute_failure_tolerance();
    if config.racks.is_empty() {
        let all_machines = &world.list_named_machines() | &machines;
        let mut fifths = list_fifths(&all_machines, &machines, tolerance.adjacent_machine_count);
        fifths.retain(|fifth| fifth.contains(&target));
        return rng.choice(fifths).unwrap_or_default();
    }
    let mut racks: BTreeSet<_> = machines.iter().filter_map(|it| config.get_rack(*it)).collect();
    let mut rack = config.get_rack(target);
    // Of two racks, one has at least half of the controller.
    if racks.len() < 3 {
        racks.retain(|rack| !tolerance.critical_racks.contains(rack));
        rack = rng.choice(racks);
    }
    machines.into_iter().filter(|machine| config.get_rack(*machine) == rack).collect()
}

/// Returns the surviving machines of each adjacent fifth, rounded up.
///
/// Destroyed machines are part of a fifth until they exceed one, or are declared lost. The
/// rounding takes half of the survivors only up to `promised_count`, which `status` shows: two of four
/// can be half of the controller.
fn list_fifths(
    all_machines: &BTreeSet<usize>,
    survivors: &BTreeSet<usize>,
    promised_count: usize,
) -> Vec<Vec<usize>> {
    let destroyed_count = all_machines.len() - survivors.len();
    let are_destroyed_counted = destroyed_count <= all_machines.len().div_ceil(5);
    let machines = Vec::from_iter(if are_destroyed_counted { all_machines } else { survivors });
    let size = machines.len().div_ceil(5).min(promised_count.max((survivors.len() - 1) / 2));
    if size == 0 {
        return Vec::new();
    }
    let list_survivors = |window: &[&usize]| {
        window.iter().map(|machine| **machine).filter(|it| survivors.contains(it)).collect()
    };
    machines.windows(size).map(list_survivors).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_max_size(all_machines: &[usize], destroyed: &[usize], promised_count: usize) -> usize {
        let all_machines = BTreeSet::from_iter(all_machines.iter().copied());
        let survivors = all_machines.iter().copied().filter(|it| !destroyed.contains(it)).collect();
        list_fifths(&all_machines, &survivors, promised_count)
            .iter()
            .map(Vec::len)
            .max()
            .unwrap_or(0)
    }

    #[test]
    fn unused_machine_indexes_do_not_enlarge_a_fifth() {
        assert_eq!(find_max_size(&[0, 1, 2, 3, 4, 5, 6, 9, 10], &[], 0), 2);
    }

    #[test]
    fn fifth_counts_destroyed_machines_and_is_a_minority_of_the_survivors_or_promised() {
        assert_eq!(find_max_size(&[0, 1, 2, 3, 4, 5], &[0], 0), 2);
        assert_eq!(find_max_size(&[0, 1, 2, 3, 4, 5], &[0, 3], 0), 1);
        assert_eq!(find_max_size(&[0, 1, 2, 3, 4, 5], &[0, 3], 3), 2);
        assert_eq!(find_max_size(&[0, 1, 2], &[0], 0), 0);
        assert_eq!(find_max_size(&Vec::from_iter(0..11), &[0, 3, 6], 0), 3);
    }
}
