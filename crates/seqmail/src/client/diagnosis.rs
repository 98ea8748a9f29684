//! The causes that timeouts report.

use seqmail_core::client::ClientCore;

use crate::{RunPhase, ShardHealth, ShardId, Table};

const MAX_LISTED_COUNT: usize = 8;

/// Describes why `shards` do not answer, the stopped ones first, or why there is no table.
pub(super) fn describe_shards(
    core: &ClientCore,
    shards: &[ShardId],
    seed_addresses: &[String],
) -> String {
    let Some(table) = core.get_table() else { return describe_missing_table(core, seed_addresses) };
    let mut shards = shards.to_vec();
    shards.sort_by_key(|shard| {
        table.assignments[shard.to_index()].get_health() != ShardHealth::Stopped
    });
    let shards = join_limited(shards.iter().map(|shard| describe_shard(core, table, *shard)));
    format!("{}{shards}", describe_phase(table))
}

pub(super) fn describe_missing_table(core: &ClientCore, seed_addresses: &[String]) -> String {
    let failures = describe_node_failures(core, seed_addresses);
    if seed_addresses.iter().all(|address| core.get_node_failure(address).is_some()) {
        format!("no node is reachable: {failures}")
    } else if failures.is_empty() {
        "no node has a placement table, so the cluster has not been created".to_owned()
    } else {
        format!("no reachable node has a placement table; unreachable: {failures}")
    }
}

/// Lists the unreachable nodes among `addresses`.
pub(super) fn describe_node_failures(core: &ClientCore, addresses: &[String]) -> String {
    join_limited(addresses.iter().filter_map(|address| {
        core.get_node_failure(address).map(|failure| format!("{address} ({failure})"))
    }))
}

/// Describes why the controller has not made a change.
pub(super) fn describe_controller(core: &ClientCore, seed_addresses: &[String]) -> String {
    let Some(table) = core.get_table() else { return describe_missing_table(core, seed_addresses) };
    let members = table.controllers.iter().filter_map(|node_id| table.members.get(node_id));
    let addresses: Vec<_> = members.map(|member| member.address.clone()).collect();
    let mut cause = format!("{}the controller has not made the change", describe_phase(table));
    let failures = describe_node_failures(core, &addresses);
    if !failures.is_empty() {
        cause += &format!("; unreachable of its {} members: {failures}", addresses.len());
    }
    cause
}

pub(super) fn join_limited(mut items: impl Iterator<Item = String>) -> String {
    let listed = items.by_ref().take(MAX_LISTED_COUNT).collect::<Vec<_>>().join(", ");
    match items.count() {
        0 => listed,
        omitted_count => format!("{listed}, and {omitted_count} more"),
    }
}

fn describe_phase(table: &Table) -> &'static str {
    if !table.recovery.conflicting_generations.is_empty() {
        return "two histories of the run conflict, so sends are refused (see `status`); ";
    }
    match table.run.phase {
        RunPhase::Running if table.limits.is_unlimited() => "",
        RunPhase::Running => "the run has a limit on its steps or timers; ",
        RunPhase::Paused { .. } => "the run is paused for its final checkpoint; ",
        RunPhase::Stopped => "the run was stopped after its final checkpoint; ",
        RunPhase::Restoring { .. } => "the restore of a checkpoint has not finished; ",
    }
}

fn describe_shard(core: &ClientCore, table: &Table, shard: ShardId) -> String {
    let assignment = &table.assignments[shard.to_index()];
    let primary = assignment.primary.and_then(|node_id| table.members.get(&node_id));
    match (table.get_shard_health(assignment), primary) {
        (ShardHealth::Stopped, _) | (_, None) => {
            format!("shard {shard} is stopped (no reachable replica has all of its committed data)")
        }
        (health, Some(primary)) => {
            let address = &primary.address;
            match core.get_node_failure(address) {
                Some(failure) => format!("shard {shard} has its primary at {address} ({failure})"),
                None if health == ShardHealth::Recovering => {
                    format!("shard {shard} is recovering at {address}")
                }
                None => format!("shard {shard} has its primary at {address}"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use seqmail_core::client::ClientConfig;
    use seqmail_core::format::handshake::NodeHello;
    use seqmail_core::id::Incarnation;
    use seqmail_core::placement::build_genesis_table;

    use super::*;
    use crate::NodeId;

    #[test]
    fn a_stopped_shard_is_named() {
        let nodes = [1, 2].map(|index| NodeHello {
            node_id: NodeId(index),
            incarnation: Incarnation(1),
            address: format!("host{index}:1"),
            machine: index.to_string(),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&nodes).unwrap();
        table.assignments[3].is_halted = true;
        table.assignments[4].primary = None;
        let config = ClientConfig {
            cluster_id: 1,
            application: None,
            name: None,
            instance: 1,
            seed_addresses: Vec::new(),
        };
        let core = ClientCore::new(config, Default::default());
        let describe = |shard| describe_shard(&core, &table, ShardId(shard));
        assert_eq!(describe(2), "shard 2 is recovering at host1:1");
        assert!(describe(3).starts_with("shard 3 is stopped"));
        assert!(describe(4).starts_with("shard 4 is stopped"));
    }
}
