//! Moves a running model to other machines, with code that has other voter groups.

use seqmail_core::checkpoint::{ActorRecord, Record};
use seqmail_core::id::GroupId;

use super::program::{CELL_GROUPS, MESSENGER_GROUP, RELAY_GROUP};
use crate::checker::{Violation, ensure};
use crate::random::{Draw, Rng, millis};
use crate::world::World;

/// It has no actors. A type with this voter group has step numbers, and never runs a step.
const UNUSED_GROUP: GroupId = 99;

/// Runs the model for a while, and stops it. The next creation restores it, with the step handlers of
/// the relays and the messengers added or removed. Every vote must keep its step.
pub(super) fn restore_with_other_voter_groups(
    world: &mut World,
    rng: &mut Rng,
) -> Result<(), Violation> {
    let mut draw_voter_groups = |world: &mut World| {
        for group in [RELAY_GROUP, MESSENGER_GROUP] {
            world.set_voter_groups(group, Vec::from_iter(rng.bool().then_some(UNUSED_GROUP)));
        }
        rng.draw_duration(millis(10), millis(3000))
    };
    let duration = draw_voter_groups(world);
    world.start_checkpoints();
    world.create_cluster()?;
    world.set_load(true);
    world.start_steps();
    world.run_for(duration)?;
    world.request_stop();
    world.run_until("the cluster has stopped", World::is_stopped)?;
    world.move_to_new_machines(world.get_config().node_counts.clone());
    check_refusal(world)?;
    draw_voter_groups(world);
    let result = world.convert_checkpoint();
    ensure!(result.is_ok(), Checkpoint, "a change without messages is refused: {result:?}");
    Ok(())
}

/// Code in which the relays do not vote for the cells must be refused if such a vote is queued.
fn check_refusal(world: &mut World) -> Result<(), Violation> {
    let (group, records) = (CELL_GROUPS[0], world.get_checkpoint_records());
    let actors: Vec<&ActorRecord> = (records.iter())
        .filter_map(|record| if let Record::Actor(actor) = record { Some(actor) } else { None })
        .collect();
    let has_queued_vote = actors.iter().filter(|it| it.id.group == RELAY_GROUP).any(|relay| {
        relay.outbound.iter().filter(|pair| pair.0.group == group).any(|&(cell, sequence)| {
            !actors.iter().any(|it| it.id == cell && it.inbound.contains(&(relay.id, sequence)))
        })
    });
    if !has_queued_vote {
        return Ok(());
    }
    let original = world.set_voter_groups(group, CELL_GROUPS.into());
    let other_groups = original.iter().copied().filter(|group| *group != RELAY_GROUP);
    world.set_voter_groups(group, other_groups.collect());
    ensure!(world.convert_checkpoint().is_err(), Checkpoint, "a queued vote became a message");
    world.set_voter_groups(group, original);
    Ok(())
}
