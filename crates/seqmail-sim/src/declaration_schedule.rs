//! Seeds in which a wrong declaration splits the cluster's history.
//!
//! Clients use only one history, so the checkers still require every accepted message.

use std::time::Duration;

use seqmail_core::format::client::Administration;
use seqmail_core::id::{ActorId, ShardId};

use crate::checker::{Violation, ensure};
use crate::config::WorldConfig;
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::world::{Fault, World};

/// What a controller member has last seen of the third machine, before it is cut off.
#[derive(Clone, Copy, Debug)]
pub enum LastObservation {
    Absence,
    EmptyDisk,
    /// A right declaration, for which there is no quorum.
    Declaration,
}

pub(crate) fn run_declaration_seed(seed: u64, mut rng: Rng) -> SeedReport {
    use LastObservation::*;
    let is_member_cut_off = rng.bool();
    let mut config = WorldConfig::draw(seed);
    let has_stopped_shards = !is_member_cut_off && rng.u8(..3) == 0;
    let machine_count = if has_stopped_shards { 5 } else { 2 + usize::from(is_member_cut_off) };
    config.node_counts = vec![1; machine_count];
    config.workload.amplification_probability = 0.0;
    let script = |world: &mut World| {
        world.set_operator(true);
        world.create_cluster()?;
        world.start_steps();
        for _ in 0..rng.usize(..3) {
            world.set_load(true);
            let machine = rng.usize(..world.get_node_count());
            restart_machine(world, machine, rng.bool())?;
        }
        world.wait_until_delivered()?;
        if is_member_cut_off {
            let observation = [Absence, EmptyDisk, Declaration][rng.usize(..3)];
            let delay = rng.draw_duration(millis(300), millis(8000));
            return run_cut_off_member(world, observation, delay);
        } else if has_stopped_shards {
            let shard = ShardId(rng.u16(..world.get_table().shard_map.shard_count));
            return run_branch_with_stopped_shard(world, shard);
        }
        let replacement_count = [0, 0, 1, 9, 32][rng.usize(..5)];
        run_old_disk_branch(world, rng.bool(), replacement_count)
    };
    SeedReport { seed, ..run_scenario(config, script) }
}

/// Of three machines, 1 is cut off and wrongly declared lost, while 0 continues with a new disk of 2.
/// Machine 1 then meets an empty disk of 0, and must wait for 2, which returns after `delay`.
pub fn run_cut_off_member(
    world: &mut World,
    observation: LastObservation,
    delay: Duration,
) -> Result<(), Violation> {
    world.inject(Fault::PowerLoss(2))?;
    let lost_id = world.get_node_id(2);
    world.wipe_disk(2);
    world.run_until("two voters remain", |world| {
        (0..2).all(|node| world.get_status(node).is_some_and(|it| it.controller_voters.len() == 2))
    })?;
    world.run_for(millis(3000))?;
    world.inject(Fault::PowerLoss(0))?;
    match observation {
        LastObservation::Absence => {}
        LastObservation::EmptyDisk => world.lift(&Fault::PowerLoss(2))?,
        LastObservation::Declaration => world.declare_lost(lost_id),
    }
    world.run_for(millis(2000))?;
    world.cancel_declarations();
    let mut hosts: Vec<_> = [0, 2].map(|node| world.get_node_host(node)).into();
    hosts.extend((0..world.get_config().client_count).map(|it| world.get_client_host(it)));
    hosts.push(world.get_administrator_host());
    let member = vec![world.get_node_host(1)];
    let blocks = [(hosts.clone(), member.clone()), (member, hosts)]
        .map(|(sources, destinations)| Fault::Block { sources, destinations });
    world.inject_all(blocks.clone())?;
    world.lift(&Fault::PowerLoss(0))?;
    if !matches!(observation, LastObservation::EmptyDisk) {
        world.lift(&Fault::PowerLoss(2))?;
    }
    world.declare_lost(world.get_node_id(1));
    wait_for_pair(world, [0, 2])?;
    world.cancel_declarations();
    commit_to_every_shard(world)?;
    world.inject_all([0, 2].map(Fault::PowerLoss))?;
    world.wipe_disk(0);
    // Frames in flight would show the newer table.
    world.run_for(millis(5000))?;
    blocks.iter().try_for_each(|block| world.lift(block))?;
    world.lift(&Fault::PowerLoss(0))?;
    world.run_for(delay)?;
    world.check_convergence()
}

/// Of two machines, 0 starts on an old disk, and 1 is wrongly declared lost. Machine 0 continues with
/// a new one, whose disk is replaced `replacement_count` times, and then machine 1 returns. An early
/// copy also lacks epochs. The operator discards the branch.
pub fn run_old_disk_branch(
    world: &mut World,
    is_copy_early: bool,
    replacement_count: usize,
) -> Result<(), Violation> {
    commit_to_every_shard(world)?;
    // The old disk must have no work left, whose turns the checkers would see twice.
    world.check_convergence()?;
    let copy = world.copy_disk(0);
    if is_copy_early {
        restart_machine(world, 1, false)?;
    }
    commit_to_every_shard(world)?;
    world.run_for(millis(1000))?;
    let clients: Vec<_> = (0..world.get_config().client_count).map(Fault::KillClient).collect();
    world.inject_all(clients.into_iter().chain([0, 1].map(Fault::PowerLoss)))?;
    world.restore_disk(0, copy);
    world.allow_branches();
    world.add_node(2)?;
    world.lift(&Fault::PowerLoss(0))?;
    world.declare_lost(world.get_node_id(1));
    wait_for_pair(world, [0, 2])?;
    world.unlist_node(1);
    replace_disk_repeatedly(world, [0, 2], replacement_count)?;
    world.list_node(1);
    let node_id = world.get_node_id(1);
    world.lift(&Fault::PowerLoss(1))?;
    world.check_conflict()?;
    world.discard_generation(world.get_generation(0))?;
    world.set_operator(true);
    world.wait_until_redundant()?;
    assert_eq!(world.get_node_id(1), node_id, "the disk with the accepted sends is set aside");
    world.check_convergence()
}

/// Of five machines, the two replicas of `shard` are wrongly declared lost, and the other three continue
/// from old disks. The replicas then return. Their copies depend on commits that the branch lacks, so
/// the command refuses to discard their generation, and `shard` stays stopped if that happens anyway.
pub fn run_branch_with_stopped_shard(world: &mut World, shard: ShardId) -> Result<(), Violation> {
    commit_to_every_shard(world)?;
    // The old disks must have no work left, whose turns the checkers would see twice.
    world.check_convergence()?;
    let replica_ids = world.get_assignment(shard).complete;
    let (replicas, others): (Vec<_>, Vec<_>) =
        (0..5).partition(|node| replica_ids.contains(&world.get_node_id(*node)));
    let copies: Vec<_> = others.iter().map(|node| (*node, world.copy_disk(*node))).collect();
    commit_to_every_shard(world)?;
    world.run_for(millis(1000))?;
    let clients: Vec<_> = (0..world.get_config().client_count).map(Fault::KillClient).collect();
    world.inject_all(clients.into_iter().chain((0..5).map(Fault::PowerLoss)))?;
    world.allow_branches();
    for (node, copy) in copies {
        world.restore_disk(node, copy);
        world.lift(&Fault::PowerLoss(node))?;
    }
    replica_ids.into_iter().for_each(|node_id| world.declare_lost(node_id));
    world.run_until("the other shards continue", |world| {
        let table = world.get_table();
        let mut assignments = table.assignments.iter();
        table.get_generation() > 0 && assignments.all(|it| it.is_active() || it.primary.is_none())
    })?;
    replicas.iter().try_for_each(|node| world.lift(&Fault::PowerLoss(*node)))?;
    world.check_conflict()?;
    let missing_count = world.count_missing_shards(world.get_generation(others[0]));
    ensure!(missing_count > 0, Recovery, "the branch claims a copy of shard {shard}");
    world.apply_administration(Administration::DiscardGeneration { generation: 0, clock: None })?;
    world.run_for(millis(10_000))?;
    let primary = world.get_assignment(shard).primary;
    ensure!(primary.is_none(), Recovery, "shard {shard} continues from a discarded copy");
    Ok(())
}

/// Restarts two voters, the second with an empty disk. Each time adds two forks to every shard.
pub fn replace_disk_repeatedly(
    world: &mut World,
    voters: [usize; 2],
    count: usize,
) -> Result<(), Violation> {
    for _ in 0..count {
        world.inject_all(voters.map(Fault::PowerLoss))?;
        world.wipe_disk(voters[1]);
        voters.into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
        wait_for_pair(world, voters)?;
    }
    Ok(())
}

/// Has a client see a commit in every shard, so that the checkers notice any rollback.
pub fn commit_to_every_shard(world: &mut World) -> Result<(), Violation> {
    let shards = (0..world.get_table().shard_map.shard_count).map(ShardId);
    let mut route: Vec<ActorId> = shards.map(|shard| world.add_actor(shard)).collect();
    route.push(world.get_client_actor(0));
    let message = world.send(0, &route);
    world.run_until("the first actor commits", |world| {
        world.list_attempts(message).iter().any(|attempt| attempt.is_confirmed)
    })?;
    world.wait_until_delivered()
}

fn restart_machine(world: &mut World, node: usize, is_wiped: bool) -> Result<(), Violation> {
    world.inject(Fault::PowerLoss(node))?;
    if is_wiped {
        world.wipe_disk(node);
    }
    world.lift(&Fault::PowerLoss(node))?;
    world.wait_until_redundant()
}

/// Runs until `nodes` are the voters, and the complete replicas of every shard.
fn wait_for_pair(world: &mut World, nodes: [usize; 2]) -> Result<(), Violation> {
    let node_ids = nodes.map(|node| world.get_node_id(node));
    let is_pair = |ids: &[_]| ids.len() == 2 && node_ids.iter().all(|id| ids.contains(id));
    world.wait_until_none(|world| {
        let mut assignments = world.get_table().assignments.iter();
        let is_done = assignments.all(|entry| entry.is_active() && is_pair(&entry.complete))
            && (nodes.iter()).all(|node| {
                world.get_status(*node).is_some_and(|it| is_pair(&it.controller_voters))
            });
        (!is_done).then(|| format!("nodes {nodes:?} have not continued together"))
    })
}
