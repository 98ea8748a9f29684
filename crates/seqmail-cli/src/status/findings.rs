//! The problems that decide the verdict. A new kind of problem is one more function in `CHECKS`.

use std::collections::{BTreeMap, BTreeSet};

use seqmail::metrics::Severity;
use seqmail::{ClusterStatus, CopyCount, FailureTolerance, NodeFailure, summarize_error};

use super::report::{
    NodeRow, NodeState, Replica, Report, ShardState, SuspendedActor, UnavailableShard,
    describe_unknown_step,
};
use super::step_limits::check_step_limits;
use super::verdict::{Finding, Health, Verdict, format_names};
use crate::format::format_variant;
use crate::launch::LaunchState;

/// A machine that is slow for less time is only a note, since a busy host has such moments.
const MIN_SLOW_SECONDS: f64 = 2.0;

/// A cause precedes its effects.
const CHECKS: [fn(&Report, &ClusterStatus) -> Vec<Finding>; 20] = [
    check_run_phase,
    check_step_limits,
    check_conflicts,
    check_diverged_nodes,
    check_other_histories,
    check_sequence_gaps,
    check_awaited_nodes,
    check_unavailable_shards,
    check_suspended_actors,
    check_unknown_steps,
    check_pins,
    check_slow_machines,
    check_delays,
    check_nodes,
    check_blocked_files,
    check_controller,
    check_redundancy,
    check_separation,
    check_three_copies,
    check_old_disks,
];

/// `launch` is the latest of the run directory, if the cluster file is in one.
pub(super) fn assess_cluster(
    report: &Report,
    cluster: &ClusterStatus,
    launch: Option<&LaunchState>,
) -> Verdict {
    let ending =
        launch.and_then(check_outcome).or_else(|| check_existence(report, cluster, launch));
    Verdict::new(match ending {
        Some(finding) => vec![finding],
        None => {
            let findings = CHECKS.iter().flat_map(|check| check(report, cluster));
            check_storage(cluster, launch).into_iter().chain(findings).collect()
        }
    })
}

/// Idle actors would show no delay while the driver waits.
fn check_storage(cluster: &ClusterStatus, launch: Option<&LaunchState>) -> Option<Finding> {
    let cause = if launch.is_some_and(|launch| launch.is_run_directory_full) {
        "the run directory's file system is full".to_owned()
    } else {
        let error = cluster.nodes.iter().find_map(|node| node.storage_outage.as_ref())?;
        // A summary would cut off the cause after a long path.
        format!("the driver waits after a storage error: {}", seqmail::find_cause_line(error)?)
    };
    let detail = "input, stored outputs, checkpoints and the end of the run wait for it".to_owned();
    Some(Finding::new(Health::Stalled, cause).with_details([detail].into_iter()))
}

/// After an outcome the nodes are meant to be gone.
fn check_outcome(launch: &LaunchState) -> Option<Finding> {
    let state = launch.outcome.as_ref()?.status.get_health();
    let text = launch.describe_outcome()?;
    let lines: Vec<_> = text.lines().map(str::to_owned).collect();
    let (first_line, details) = lines.split_first()?;
    Some(Finding::new(state, first_line).with_details(details.iter().cloned()))
}

fn check_existence(
    report: &Report,
    cluster: &ClusterStatus,
    launch: Option<&LaunchState>,
) -> Option<Finding> {
    if let Some(LaunchState { number, is_cluster_created: false, .. }) = launch {
        return Some(Finding::new(
            Health::Stopped,
            format!("launch {number} has not started, or uses another cluster file"),
        ));
    } else if report.has_answers() {
        let text = "no reachable node belongs to a cluster; for a new cluster, run `create`";
        return report.table_version.is_none().then(|| Finding::new(Health::Stopped, text));
    }
    let finding = match launch {
        _ if may_be_running_unseen(cluster) => {
            Finding::new(Health::Unknown, "no node is reachable")
        }
        None => Finding::new(Health::Stopped, "no node is reachable: each refuses connections"),
        Some(LaunchState { number, .. }) => Finding::new(
            Health::Failed,
            format!(
                "no node is reachable, and launch {number} has no outcome: its hosts were killed. \
                 The same `launch` command continues it"
            ),
        ),
    };
    Some(finding.with_details(describe_nodes(report.nodes.iter())))
}

fn check_pins(_: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    cluster.describe_pins().into_iter().map(|text| Finding::new(Health::Degraded, text)).collect()
}

fn check_run_phase(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let text = match report.run_phase {
        "paused" => "the run is paused while its final checkpoint is written",
        "stopped" => "the run was stopped after its final checkpoint; see `continue`",
        "restoring" => "a restore has not finished; if it was interrupted, repeat it",
        _ => return Vec::new(),
    };
    vec![Finding::new(Health::Stopped, text)]
}

fn check_conflicts(_: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let describe_generation = |generation| {
        let nodes = cluster.nodes.iter().chain(&cluster.duplicate_nodes).filter(|node| {
            node.status.as_ref().is_some_and(|status| status.get_generation() == generation)
        });
        let addresses: Vec<_> = nodes.map(|node| node.address.clone()).collect();
        let location = if addresses.is_empty() {
            "no node that answers".into()
        } else {
            format_names(&addresses)
        };
        match cluster.count_missing_shards(generation) {
            0 => format!("generation {generation} is at {location}"),
            count => format!(
                "generation {generation} is at {location}, and cannot be kept while it has no copy of \
                 {count} shards there"
            ),
        }
    };
    let findings = cluster.list_conflicts().into_iter().map(|pair @ [earlier, later]| {
        let text = format!(
            "generations {earlier} and {later} each have commits that the other lacks, and refuse \
             sends: give up one with `discard-generation N`"
        );
        Finding::new(Health::Failed, text).with_details(pair.into_iter().map(describe_generation))
    });
    findings.collect()
}

fn check_diverged_nodes(_: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let Some(table) = &cluster.table else { return Vec::new() };
    let findings = table.recovery.diverged_nodes.iter().map(|(node_id, divergence)| {
        let journal = format!("journal-{node_id} of its data directory");
        let (state, detail) = match divergence.generation {
            Some(generation) if !divergence.is_discarded => {
                (Health::Failed, format!("they belong to generation {generation}, and stay in {journal}"))
            }
            _ if !table.is_excluded(*node_id) && divergence.has_lost_commit() => {
                (Health::Failed, "restore a checkpoint from before the loss".into())
            }
            _ if !table.is_excluded(*node_id) => {
                (Health::Healthy, "the node drops them when it rejoins, and keeps its other data".into())
            }
            _ if cluster.has_answer_from(*node_id) => {
                (Health::Degraded, format!("they stay in {journal}; restart the node, which then joins with an empty journal"))
            }
            _ => (Health::Healthy, format!("they stay in {journal}")),
        };
        let (state, text) = match divergence.generation {
            Some(_) => (state, divergence.to_string()),
            None if divergence.is_failure() => (Health::Failed, format!("data is lost: {divergence}")),
            None => (Health::Degraded, divergence.to_string()),
        };
        let may_be_too_old = state == Health::Failed
            && table.assignments.iter().any(|entry| entry.has_dropped_forks);
        let caveat = may_be_too_old.then(|| {
            "an earlier release has dropped forks, so a disk from before them may have no such commit".to_owned()
        });
        Finding::new(state, text)
            .with_location(None, [divergence.machine.clone()])
            .with_details([detail].into_iter().chain(caveat).collect::<Vec<_>>().into_iter())
    });
    findings.collect()
}

/// Finds the forks that the table has not recorded, as while the two histories cannot communicate.
fn check_other_histories(_: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let Some(table) = &cluster.table else { return Vec::new() };
    let (mut diverged_addresses, mut uncompared_addresses) = (Vec::new(), Vec::new());
    for node in cluster.nodes.iter().chain(&cluster.duplicate_nodes) {
        let Some(status) = &node.status else { continue };
        let divergence = table.recovery.diverged_nodes.get(&status.node_id);
        if status.has_lost_commit && divergence.is_none_or(|entry| !entry.has_lost_commit()) {
            diverged_addresses.push(node.address.clone());
        } else if status.is_joined
            && status.conflicting_generations.is_empty()
            && cluster.has_other_generation(status)
        {
            uncompared_addresses.push(node.address.clone());
        }
    }
    let mut findings = Vec::new();
    if !diverged_addresses.is_empty() {
        let names = format_names(&diverged_addresses);
        let text =
            format!("data is lost: the run's history lacks commits that are known at {names}");
        findings.push(Finding::new(Health::Failed, text));
    }
    if !uncompared_addresses.is_empty() {
        let text = format!(
            "a table of another generation is in use at {}, so the history may have forked",
            format_names(&uncompared_addresses)
        );
        let detail =
            "connect those nodes to the others or restart them, which compares their commits";
        findings.push(
            Finding::new(Health::Degraded, text).with_details([detail.to_owned()].into_iter()),
        );
    }
    findings
}

fn check_awaited_nodes(report: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    if cluster.table.is_none() {
        return Vec::new();
    }
    let all_members = cluster.list_members();
    let members = || all_members.iter();
    let answering = members().filter(|(node_id, _)| cluster.has_answer_from(**node_id));
    let running_machines: BTreeSet<_> = answering.map(|(_, member)| &member.machine).collect();
    // `declare-lost` refuses the name of a machine on which another node answers.
    let get_name = |node_id| {
        let machine = &all_members.get(&node_id)?.machine;
        Some(if running_machines.contains(machine) {
            format!("{node_id}")
        } else {
            machine.clone()
        })
    };
    let mut names = cluster.list_awaited_addresses();
    names.retain(|address| !cluster.is_member_address(address));
    let mut machines = names.clone();
    for node_id in cluster.list_awaited_nodes() {
        names.extend(get_name(node_id));
        machines.extend(all_members.get(&node_id).map(|member| member.machine.clone()));
    }
    // The command replaces the earlier declaration.
    let named: BTreeSet<_> = cluster.list_awaited_nodes();
    names.extend(cluster.list_declared_addresses().into_iter().filter(|address| {
        !members().any(|(node_id, member)| named.contains(node_id) && member.address == *address)
    }));
    let machines = Vec::from_iter(machines);
    let advice = match machines.len() {
        0 => return Vec::new(),
        1 => "start it, or if it is gone for good",
        _ => "start them, or if they are gone for good",
    };
    let (state, subject) = match report.is_serving {
        true => (Health::Degraded, "controller"),
        false => (Health::Stalled, "cluster"),
    };
    let unresponsive = Vec::from_iter(cluster.list_unresponsive_addresses());
    let (advice, check) = if unresponsive.is_empty() {
        let names = Vec::from_iter(names.iter().map(|name| quote_argument(name)));
        (
            format!("{advice}, run `declare-lost {}`", names.join(" ")),
            "first check on site that those disks are gone: a machine that is booting or cut off is \
             silent too",
        )
    } else {
        (
            format!("declare no loss while a node runs at {}", format_names(&unresponsive)),
            "such a node has not answered, and may be overloaded, reading its journal, or cut off from \
             this machine: check its log and load, stop it if it hangs, and repeat `status`",
        )
    };
    let text = format!("the {subject} waits for {}: {advice}", format_names(&machines));
    let finding = Finding::new(state, text).with_location(None, machines);
    vec![finding.with_details([check.to_owned()].into_iter())]
}

/// A note that does not change the verdict, since the other replicas repair such a disk.
fn check_old_disks(report: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let nodes = report.nodes.iter().zip(&cluster.nodes);
    let nodes = nodes.filter(|(_, node)| node.status.as_ref().is_some_and(|it| it.has_lost_writes));
    let machines = list_machines(nodes.map(|(row, _)| row));
    if machines.is_empty() {
        return Vec::new();
    }
    let names = format_names(&machines);
    let text =
        format!("machine {names} started on a disk that had lost synced writes; others repair it");
    vec![Finding::new(Health::Healthy, text).with_location(None, machines)]
}

fn check_sequence_gaps(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let Some((first, others)) = report.sequence_gaps.split_first() else { return Vec::new() };
    let finding = Finding::new(Health::Failed, format!("data is lost: {first}"));
    let finding = finding.with_location(Some(first.recipient.clone()), []);
    vec![finding.with_details(others.iter().map(ToString::to_string))]
}

fn check_unavailable_shards(report: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let shards = &report.unavailable_shards;
    if shards.is_empty() {
        return Vec::new();
    }
    let mut groups: BTreeMap<(ShardState, String), Vec<String>> = BTreeMap::new();
    for entry in shards {
        let replicas = Vec::from_iter(entry.replicas.iter().map(format_replica)).join(" and ");
        groups.entry((entry.state, replicas)).or_default().push(entry.shard.to_string());
    }
    let details = groups.into_iter().map(|((state, replicas), shards)| {
        let (state, shards) = (format_variant(&state), shards.join(", "));
        format!("{state} shards {shards}: committed data is on {replicas}")
    });
    let replicas = shards.iter().flat_map(|entry| &entry.replicas);
    let addresses: BTreeSet<_> = replicas.filter_map(|replica| replica.address.as_ref()).collect();
    let machines = list_machines(
        report.nodes.iter().filter(|node| is_missing(node) && addresses.contains(&node.address)),
    );
    let counts = format!("{} of {}", shards.len(), report.shard_counts.values().sum::<usize>());
    let is_unconfirmed = shards.iter().all(|entry| entry.state == ShardState::Unreachable);
    let finding = if report.controller_leader.is_some()
        && shards.iter().all(|it| is_moving(it, cluster))
    {
        Finding::new(Health::Degraded, format!("{counts} shards are moving"))
    } else if is_unconfirmed && may_be_running_unseen(cluster) {
        let names = format_names(&machines);
        Finding::new(Health::Unknown, format!("{counts} shards cannot be checked without {names}"))
    } else {
        Finding::new(Health::Stalled, format!("{counts} shards are not serving"))
    };
    vec![finding.with_location(None, machines).with_details(details)]
}

/// Whether a shard only waits for nodes that are up and answer. If that lasts, its work's delays show it.
fn is_moving(shard: &UnavailableShard, cluster: &ClusterStatus) -> bool {
    let Some(table) = &cluster.table else { return false };
    let entry = &table.assignments[shard.shard.to_index()];
    let find_status = |node_id| {
        let mut statuses = cluster.nodes.iter().flat_map(|node| &node.status);
        statuses
            .find(|status| status.node_id == node_id && status.is_joined && table.is_up(node_id))
    };
    // The primary may have answered just before the move's last table.
    let is_primary_behind =
        || entry.primary.and_then(find_status).is_some_and(|it| it.table_version < table.version);
    (shard.state == ShardState::Recovering
        || (shard.state == ShardState::Unreachable && is_primary_behind()))
        && entry.unconfirmed_position.is_none()
        && entry.get_current_replicas().is_some()
        && entry.iter_replicas().all(|node_id| find_status(node_id).is_some())
}

fn check_suspended_actors(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let Some((first, others)) = report.suspended_actors.split_first() else { return Vec::new() };
    let describe = |SuspendedActor { actor, error, .. }: &SuspendedActor| {
        format!("suspended actor {actor}: {}", summarize_error(error))
    };
    let finding = Finding::new(Health::Stalled, describe(first));
    let finding = finding.with_location(Some(first.actor.clone()), first.machine.clone());
    vec![finding.with_details(others.iter().map(describe))]
}

fn check_unknown_steps(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let Some((first, others)) = report.unknown_steps.split_first() else { return Vec::new() };
    let finding = Finding::new(Health::Stalled, describe_unknown_step(first));
    let details = others.iter().map(|actor| format!("actor {actor} has an unknown step"));
    vec![finding.with_location(Some(first.clone()), None).with_details(details)]
}

/// While shards wait for a slow machine, it explains every delay that is no stall.
fn check_slow_machines(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let Some((first, others)) = report.slow_machines.split_first() else { return Vec::new() };
    let delay = report.delays.iter().find(|delay| delay.severity == Severity::Behind);
    let finding = match delay {
        _ if first.shard_count == 0 || first.seconds < MIN_SLOW_SECONDS => {
            Finding::new(Health::Healthy, &first.text)
        }
        Some(delay) => Finding::new(Health::Behind, &first.text).with_seconds(delay.seconds),
        None => Finding::new(Health::Degraded, &first.text),
    };
    let machines = report.slow_machines.iter().map(|entry| entry.machine.clone());
    let details = others.iter().map(|entry| entry.text.clone());
    vec![finding.with_location(None, machines).with_details(details)]
}

fn check_delays(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let findings = report.delays.iter().filter_map(|delay| {
        let state = match delay.severity {
            Severity::Normal => return None,
            Severity::Behind => Health::Behind,
            Severity::Stalled => Health::Stalled,
        };
        let finding = Finding::new(state, &delay.text).with_seconds(delay.seconds);
        Some(finding.with_location(delay.actor.clone(), delay.machine.clone()))
    });
    findings.collect()
}

fn check_nodes(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let missing = report.nodes.iter().filter(|node| is_missing(node));
    let (count, machines) = (missing.clone().count(), list_machines(missing.clone()));
    if count == 0 {
        return Vec::new();
    }
    let expected_count = report.count_expected_nodes();
    let verb = if count == 1 { "is" } else { "are" };
    let text =
        format!("{count} of {expected_count} nodes {verb} missing: {}", format_names(&machines));
    let finding = Finding::new(Health::Degraded, text).with_location(None, machines);
    vec![finding.with_details(describe_nodes(missing))]
}

fn check_blocked_files(report: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let files =
        cluster.nodes.iter().filter_map(|it| Some((&it.address, it.blocked_file.as_ref()?)));
    let is_blocked = |row: &&NodeRow| files.clone().any(|(address, _)| *address == row.address);
    let machines = list_machines(report.nodes.iter().filter(is_blocked));
    if machines.is_empty() {
        return Vec::new();
    }
    let text =
        format!("the storage of checkpoints does not respond on {}", format_names(&machines));
    let details = files.map(|(address, file)| {
        format!("{address} has waited {} s for {}", file.duration.as_secs(), file.path)
    });
    let finding = Finding::new(Health::Degraded, text).with_location(None, machines);
    vec![finding.with_details(Vec::from_iter(details).into_iter())]
}

fn check_controller(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let text = if report.controller_leader.is_none() {
        "the controller has no leader, so no failover is possible"
    } else if !report.is_controller_settled {
        "a controller member is unreachable, or its membership is changing"
    } else {
        return Vec::new();
    };
    vec![Finding::new(Health::Degraded, text)]
}

fn check_redundancy(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let states =
        [(ShardState::Repairing, "being filled"), (ShardState::Lagging, "over 2 s behind")];
    let findings = states.into_iter().filter_map(|(state, condition)| {
        let count = report.shard_counts.get(&state)?;
        let total_count: usize = report.shard_counts.values().sum();
        let text = format!("the standby is {condition} for {count} of {total_count} shards");
        Some(Finding::new(Health::Degraded, text))
    });
    findings.collect()
}

fn check_separation(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let text = report.survives.as_ref().and_then(FailureTolerance::describe_missing_separation);
    Vec::from_iter(text.map(|text| Finding::new(Health::Degraded, text)))
}

/// Such a cluster was created to survive two losses, so it is degraded while it would not.
fn check_three_copies(report: &Report, cluster: &ClusterStatus) -> Vec<Finding> {
    let is_required = cluster.table.as_ref().is_some_and(|it| it.copy_count == CopyCount::Three);
    let tolerance = report.survives.as_ref().filter(|it| is_required && it.machine_count < 2);
    let describe = |tolerance: &FailureTolerance| {
        format!(
            "the cluster survives {} further lost machines instead of 2, until 5 machines are up \
             and every shard has 3 copies on them",
            tolerance.machine_count
        )
    };
    Vec::from_iter(tolerance.map(|tolerance| Finding::new(Health::Degraded, describe(tolerance))))
}

/// Whether a member may be cut off from this machine alone. One that refuses connections is not.
fn may_be_running_unseen(cluster: &ClusterStatus) -> bool {
    let members = cluster.table.iter().flat_map(|table| table.members.values());
    let up: BTreeSet<_> = members.filter(|member| member.is_up).map(|it| &it.address).collect();
    cluster.nodes.iter().any(|node| {
        node.failure.as_ref().is_some_and(|failure| *failure != NodeFailure::Refused)
            && (cluster.table.is_none() || up.contains(&node.address))
    })
}

fn is_missing(node: &NodeRow) -> bool {
    matches!(node.state, NodeState::Joining | NodeState::Unreachable | NodeState::Down)
}

/// A node that no table lists is named by its address.
fn list_machines<'a>(nodes: impl Iterator<Item = &'a NodeRow>) -> Vec<String> {
    let names = nodes.map(|node| node.machine.as_ref().unwrap_or(&node.address).clone());
    names.collect::<BTreeSet<_>>().into_iter().collect()
}

fn describe_nodes<'a>(nodes: impl Iterator<Item = &'a NodeRow>) -> std::vec::IntoIter<String> {
    let describe = |NodeRow { address, failure, .. }: &NodeRow| match failure {
        Some(failure) => format!("no answer from {address}: {failure}"),
        None => format!("{address} answers, and the controller has not admitted it"),
    };
    nodes.map(describe).collect::<Vec<_>>().into_iter()
}

/// For a command that the reader may paste into a shell.
fn quote_argument(text: &str) -> String {
    if text.chars().all(|character| character.is_ascii_alphanumeric() || "-_.:".contains(character))
    {
        return text.to_owned();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}

fn format_replica(Replica { node_id, address }: &Replica) -> String {
    format!("{node_id} ({})", address.as_deref().unwrap_or("removed"))
}
