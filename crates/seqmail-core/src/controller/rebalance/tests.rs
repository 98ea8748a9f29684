//! The planner on tables alone: every takeover and fill succeeds in the change after its start.

mod tolerance;

use std::collections::BTreeMap;

use super::*;
use crate::controller::eviction::EvictionDecision;
use crate::controller::plan::plan_table;
use crate::format::speed::SpeedReport;
use crate::id::Incarnation;
use crate::metrics::{NodeSpeed, SlowResource, Slowness};
use crate::placement::{Member, Separation, Witnesses, build_genesis_table};
use crate::speed::{PathCost, RoundTimes, SlowNodes, is_worth_reporting};
use crate::types::NodeHello;

const TICK: Duration = Duration::from_millis(250);
const ROUND: RoundTimes =
    RoundTimes { path_time: Duration::from_millis(100), turn_time: Duration::from_millis(60) };

struct Cluster {
    table: Table,
    rebalancer: Rebalancer,
    now: Instant,
    resource: SlowResource,
    /// The factor of each slow node, by its machine number.
    factor_percents: BTreeMap<u64, u32>,
    /// By machine number, for the machines without such a factor.
    reports: BTreeMap<u64, SpeedReport>,
    round: RoundTimes,
    step_time: Duration,
    /// The table changes that have moved a shard.
    phase_count: usize,
    plan_count: usize,
    /// Otherwise pairs may share a rack, until the planner has separated them.
    is_separated: bool,
    /// Otherwise no standby gets its copy.
    is_filling: bool,
}

/// The node of machine `number` has the id `number + 1`.
fn build_hello(number: u64, rack_count: Option<u64>) -> NodeHello {
    NodeHello {
        node_id: get_node_id(number),
        incarnation: Incarnation(0),
        address: format!("host{number}:1"),
        machine: format!("machine{number}"),
        rack: rack_count.map(|count| format!("rack{}", number % count)),
        table_version: 0,
    }
}

fn get_node_id(number: u64) -> NodeId {
    NodeId(number + 1)
}

fn list_roles(table: &Table) -> Vec<[Option<NodeId>; 3]> {
    table.assignments.iter().map(|entry| [entry.primary, entry.backup, entry.standby]).collect()
}

/// A round takes 100 ms, and has four writes and five round trips. Their first 5 ms do not count.
fn build_report(resource: SlowResource, factor_percent: u32) -> SpeedReport {
    let added_time = Duration::from_millis(u64::from(factor_percent) - 100);
    let (added_delay, duration) = Default::default();
    let slowness = Slowness { resource, factor_percent, added_delay, duration };
    let mut speed =
        NodeSpeed { slowness: (factor_percent >= 150).then_some(slowness), ..Default::default() };
    match resource {
        SlowResource::Cpu => speed.cpu_wait_percent = (100 - 10_000 / factor_percent) as u8,
        SlowResource::Disk => speed.write_latency = added_time / 4 + Duration::from_millis(5),
        SlowResource::Network => speed.round_trip = added_time / 5 + Duration::from_millis(5),
    }
    SpeedReport { speed, ..Default::default() }
}

impl Cluster {
    fn new(machine_count: u64, rack_count: Option<u64>) -> Self {
        let hellos: Vec<_> = (0..machine_count).map(|it| build_hello(it, rack_count)).collect();
        let table = build_genesis_table(&hellos).unwrap();
        let (rebalancer, now, factor_percents, reports, phase_count, plan_count) =
            Default::default();
        let (resource, round) = (SlowResource::Cpu, ROUND);
        let mut cluster = Self {
            table,
            rebalancer,
            now,
            resource,
            factor_percents,
            reports,
            round,
            step_time: round.path_time,
            phase_count,
            plan_count,
            is_separated: true,
            is_filling: true,
        };
        cluster.update_table(|_| {});
        cluster
    }

    /// Finishes all takeovers, fills and changes of witnesses too.
    fn update_table(&mut self, update: impl FnOnce(&mut Table)) {
        update(&mut self.table);
        self.table.version += 1;
        for entry in &mut self.table.assignments {
            entry.complete = entry.get_current_replicas().unwrap();
            (entry.complete_epoch, entry.is_standby_ready) = (entry.epoch, self.is_filling);
            entry.witnesses = Witnesses::new(entry.witnesses.current);
        }
        self.rebalancer.handle_table(self.now, &self.table, &Timeouts::default());
    }

    fn run_for(&mut self, seconds: u64) {
        self.run_ticks(4 * seconds);
    }

    fn run_ticks(&mut self, tick_count: u64) {
        for _ in 0..tick_count {
            self.now = self.now + TICK;
            let Self { table, rebalancer, now, .. } = self;
            let mut slow_nodes = SlowNodes::default();
            for (number, report) in &self.reports {
                slow_nodes.record_report(*now, get_node_id(*number), Some(*report));
            }
            for (number, factor_percent) in &self.factor_percents {
                let report = build_report(self.resource, *factor_percent);
                slow_nodes.record_report(*now, get_node_id(*number), Some(report));
            }
            let step_count = Some(now.0 / self.step_time.as_micros() as u64);
            let input = SpeedInput {
                is_starved: false,
                slow_nodes: &slow_nodes,
                round: self.round,
                step_count,
            };
            rebalancer.handle_tick(*now, table, input, &Timeouts::default());
            let moves = rebalancer.decide_moves(*now, table, &Timeouts::default());
            self.plan_count += usize::from(moves.speed_plan.is_some());
            let (next, moved_shards) = plan_table(
                table,
                &[],
                &EvictionDecision::default(),
                &[],
                &table.controllers,
                &moves,
            );
            if next != *table {
                self.phase_count += usize::from(!moved_shards.is_empty());
                self.assert_pairs_stay_separated(&next);
                self.update_table(|table| *table = next);
            }
        }
    }

    fn assert_pairs_stay_separated(&self, next: &Table) {
        let ring = Ring::new(next);
        let has_racks = self.is_separated && next.members.values().all(|it| it.rack.is_some());
        let expected = if has_racks { Separation::Independent } else { Separation::SameDomain };
        for entry in &next.assignments {
            let separation =
                ring.get_domains().get_separation(entry.primary.unwrap(), entry.backup);
            assert!(separation >= expected, "{entry:?}");
        }
    }

    fn list_relieved(&self) -> Vec<u64> {
        let relieved = self.table.members.iter().filter(|(_, member)| member.relief.is_some());
        relieved.map(|(node_id, _)| node_id.0 - 1).collect()
    }

    /// Returns how many shards have the machine as their primary, backup and standby.
    fn count_roles(&self, number: u64) -> [usize; 3] {
        let roles = list_roles(&self.table);
        [0, 1, 2]
            .map(|role| roles.iter().filter(|it| it[role] == Some(get_node_id(number))).count())
    }

    fn count_max_primaries(&self) -> usize {
        (0..self.table.members.len() as u64).map(|it| self.count_roles(it)[0]).max().unwrap()
    }
}

#[test]
fn slow_machine_loses_every_role_in_one_change_and_returns_through_probation() {
    let mut cluster = Cluster::new(20, None);
    let initial_roles = list_roles(&cluster.table);
    let controller = cluster.table.controllers[1].0 - 1;
    cluster.factor_percents.insert(controller, 300);
    cluster.run_for(60);
    assert_eq!((cluster.count_roles(controller), cluster.phase_count), ([0; 3], 1));
    assert_eq!(cluster.count_max_primaries(), 9);
    assert!(!cluster.table.controllers.contains(&get_node_id(controller)));
    cluster.factor_percents.clear();
    cluster.run_for(12);
    assert_eq!(cluster.count_roles(controller), [2, 0, 0]);
    cluster.run_for(10);
    assert_eq!(list_roles(&cluster.table), initial_roles);
}

#[test]
fn large_cluster_with_costly_moves_returns_shards_later() {
    let mut cluster = Cluster::new(520, None);
    // A batch costs at least one round.
    cluster.round.path_time = Duration::from_secs(3);
    cluster.factor_percents.insert(1, 300);
    cluster.run_for(10);
    assert_eq!(cluster.count_roles(1), [0; 3]);
    cluster.factor_percents.clear();
    cluster.run_for(30);
    assert_eq!(cluster.count_roles(1), [0; 3]);
    cluster.run_for(60);
    assert_eq!(cluster.count_roles(1)[0], 8);
}

/// Returns the second in which each try starts, and the number of seconds under load.
fn run_machine_that_is_slow_only_under_load() -> (Vec<u64>, usize) {
    let mut cluster = Cluster::new(12, None);
    cluster.run_for(1);
    let (mut try_seconds, mut was_loaded, mut loaded_count) = (Vec::new(), false, 0);
    for second in 0..200 {
        let is_loaded = cluster.count_roles(5)[0] > 4;
        cluster.factor_percents = is_loaded.then_some((5, 300)).into_iter().collect();
        try_seconds.extend((is_loaded && !was_loaded).then_some(second));
        was_loaded = is_loaded;
        loaded_count += usize::from(is_loaded);
        cluster.run_for(1);
    }
    (try_seconds, loaded_count)
}

#[test]
fn machine_that_is_slow_only_under_load_gets_ever_fewer_tries_and_returns_within_a_minute() {
    let (try_seconds, _) = run_machine_that_is_slow_only_under_load();
    let intervals: Vec<_> = try_seconds.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert_eq!(intervals, [22, 32, 42, 42, 42]);
}

#[test]
fn machine_that_is_slow_only_under_load_is_relieved_within_a_second_of_each_try() {
    let (try_seconds, loaded_count) = run_machine_that_is_slow_only_under_load();
    assert_eq!(loaded_count, try_seconds.len(), "a try lasts over a second");
}

#[test]
fn nodes_are_relieved_only_if_the_longest_path_gets_shorter() {
    use SlowResource::{Cpu, Disk};
    for (resource, factor_percents, expected) in [
        (Cpu, &[400, 300, 300][..], &[0, 4, 8][..]),
        (Disk, &[300; 4], &[0, 1, 4, 8]),
        (Disk, &[300; 5], &[0, 1, 2, 4, 8]),
        (Disk, &[300; 7], &[]),
        (Disk, &[900, 300, 300, 300, 300, 300, 300], &[0]),
        (Cpu, &[300; 12], &[]),
        (Cpu, &[115], &[]),
    ] {
        let mut cluster = Cluster::new(12, None);
        cluster.resource = resource;
        // Three adjacent machines are a failure domain.
        let numbers = [0, 4, 8, 1, 2, 3, 5, 6, 7, 9, 10, 11];
        cluster.factor_percents =
            numbers.into_iter().zip(factor_percents.iter().copied()).collect();
        cluster.run_for(30);
        assert_eq!(cluster.list_relieved(), expected, "{factor_percents:?}");
        assert_eq!(cluster.phase_count == 0, expected.is_empty(), "{factor_percents:?}");
        assert_eq!(cluster.plan_count, usize::from(!expected.is_empty()), "{factor_percents:?}");
    }
}

#[test]
fn slow_minority_stays_if_its_relief_would_leave_most_nodes_in_one_rack() {
    // Even machines are in one rack, and odd ones in the other.
    for (numbers, expected) in [([0, 1, 2, 3, 4], &[0, 1, 2, 3, 4][..]), ([0, 2, 4, 6, 8], &[])] {
        let mut cluster = Cluster::new(12, Some(2));
        cluster.resource = SlowResource::Disk;
        cluster.factor_percents = numbers.into_iter().map(|number| (number, 300)).collect();
        cluster.run_for(30);
        assert_eq!(cluster.list_relieved(), expected, "the slow machines are {numbers:?}");
    }
}

#[test]
fn shares_follow_the_speeds_and_only_the_fast_nodes_receive() {
    let mut cluster = Cluster::new(10, None);
    cluster.factor_percents = [(0, 160), (2, 180), (4, 400), (6, 120)].into();
    cluster.run_for(60);
    let counts = [0, 2, 4].map(|number| cluster.count_roles(number));
    assert_eq!(counts, [[4, 0, 0], [3, 0, 0], [0; 3]]);
    assert_eq!((cluster.count_roles(6)[0], cluster.count_max_primaries()), (8, 11));
    assert_eq!(cluster.plan_count, 1);
}

#[test]
fn with_short_turns_a_machine_runs_most_of_its_shards_or_has_no_role() {
    let mut cluster = Cluster::new(20, None);
    let initial_roles = list_roles(&cluster.table);
    cluster.round.turn_time = Duration::from_millis(20);
    cluster.factor_percents = [(0, 160), (5, 180), (10, 400), (15, 112)].into();
    cluster.run_for(60);
    assert_eq!([0, 5, 10].map(|number| cluster.count_roles(number)), [[0; 3]; 3]);
    assert_eq!((cluster.count_roles(15)[0], cluster.plan_count), (8, 1));
    cluster.factor_percents.clear();
    cluster.run_for(35);
    assert_eq!(list_roles(&cluster.table), initial_roles);
}

#[test]
fn another_slow_machine_moves_only_its_own_shards() {
    let mut cluster = Cluster::new(100, None);
    cluster.factor_percents = (0..100).step_by(7).map(|number| (number, 300)).collect();
    cluster.run_for(20);
    let previous = cluster.table.clone();
    cluster.factor_percents.insert(50, 300);
    cluster.run_for(5);
    assert_eq!((cluster.count_roles(50), cluster.plan_count), ([0; 3], 2));
    for (old, new) in previous.assignments.iter().zip(&cluster.table.assignments) {
        assert!(old.primary == new.primary || old.primary == Some(get_node_id(50)), "{old:?}");
    }
}

#[test]
fn much_slower_machine_replaces_a_relieved_one() {
    assert_only_much_slower_machine_replaces_relieved_one(210);
}

#[test]
fn machine_that_is_a_quarter_slower_does_not_replace_a_relieved_one() {
    assert_only_much_slower_machine_replaces_relieved_one(250);
}

/// The relieved machine has a factor of 200%, which `similar_percent` exceeds only slightly.
fn assert_only_much_slower_machine_replaces_relieved_one(similar_percent: u32) {
    let mut cluster = Cluster::new(5, None);
    cluster.resource = SlowResource::Disk;
    for (number, factor_percent, expected) in [(1, 200, 1), (2, similar_percent, 1), (3, 900, 3)] {
        cluster.factor_percents.insert(number, factor_percent);
        cluster.run_for(10);
        let relieved = cluster.list_relieved();
        assert_eq!(relieved, [expected], "relieved machines at factor_percent {factor_percent}");
        assert_eq!(cluster.count_roles(expected), [0; 3]);
    }
}

#[test]
fn shard_that_fills_every_link_moves_once_and_then_stays_at_home() {
    let mut cluster = Cluster::new(6, None);
    cluster.resource = SlowResource::Network;
    let mut primaries = Vec::new();
    for _ in 0..800 {
        let entry = &cluster.table.assignments[7];
        primaries.push(entry.get_planned_primary());
        cluster.factor_percents = [(entry.primary.unwrap().0 - 1, 300)].into();
        cluster.run_ticks(1);
    }
    primaries.dedup();
    let home = cluster.table.assignments[7].home;
    assert!(primaries.len() == 3 && primaries[2] == home, "{primaries:?}");
}

#[test]
fn shard_that_fills_every_link_does_not_circle() {
    let mut cluster = Cluster::new(6, None);
    cluster.resource = SlowResource::Network;
    let mut primaries = Vec::new();
    for second in 0..9 {
        let primary = cluster.table.assignments[7].primary.unwrap().0 - 1;
        primaries.push(primary);
        // Its queue keeps growing.
        cluster.factor_percents = [(primary, 200 << second)].into();
        cluster.run_for(1);
    }
    primaries.dedup();
    assert_eq!(primaries.len(), 2, "the shard had the primaries {primaries:?}");
}

#[test]
fn short_network_verdicts_stop_rotating_reliefs_and_a_long_one_still_counts() {
    let mut cluster = Cluster::new(6, None);
    cluster.resource = SlowResource::Network;
    let mut relieved = Vec::new();
    for number in 0..6 {
        cluster.factor_percents = [(number, 300)].into();
        cluster.run_for(3);
        relieved.extend(cluster.list_relieved());
        cluster.factor_percents.clear();
        cluster.run_for(20);
    }
    cluster.factor_percents = [(5, 300)].into();
    cluster.run_for(11);
    assert_eq!(cluster.list_relieved(), [5]);
    assert!(relieved.len() <= 3, "short verdicts relieved the machines {relieved:?}");
}

#[test]
fn changing_slow_sets_keep_racks_separated_and_primaries_balanced() {
    let mut random = fastrand::Rng::with_seed(1);
    for (machine_count, rack_count) in
        [(5, None), (7, None), (10, Some(2)), (15, Some(3)), (20, None), (40, Some(5)), (100, None)]
    {
        let mut cluster = Cluster::new(machine_count, rack_count);
        let initial_roles = list_roles(&cluster.table);
        for _ in 0..4 {
            let numbers = random.choose_multiple(0..machine_count, machine_count as usize / 5);
            cluster.factor_percents = numbers.iter().map(|number| (*number, 300)).collect();
            cluster.run_for(55);
            let context = format!("{numbers:?} of {machine_count} in {rack_count:?} racks");
            assert!(
                numbers.iter().all(|number| cluster.count_roles(*number) == [0; 3]),
                "{context}"
            );
            assert!(cluster.count_max_primaries() <= 11, "{context}");
            let phase_count = cluster.phase_count;
            cluster.run_for(2);
            assert_eq!(cluster.phase_count, phase_count, "{context}");
        }
        cluster.factor_percents.clear();
        cluster.run_for(55);
        assert_eq!(list_roles(&cluster.table), initial_roles);
    }
}

/// Each machine loses up to two thirds of its time, by a random walk. Most lose little.
#[test]
fn noisy_machines_get_few_plans_that_shorten_the_longest_path() {
    const MACHINE_COUNT: u64 = 60;
    const SECOND_COUNT: usize = 120;
    let mut random = fastrand::Rng::with_seed(1);
    let mut cluster = Cluster::new(MACHINE_COUNT, None);
    let mut levels: Vec<f64> = (0..MACHINE_COUNT).map(|_| random.f64()).collect();
    let (mut static_time, mut planned_time) = (0.0, 0.0);
    for _ in 0..SECOND_COUNT {
        levels.iter_mut().for_each(|it| *it = (*it + (random.f64() - 0.5) / 12.0).clamp(0.0, 1.0));
        let factors = levels.iter().map(|level| 1.0 + 2.0 * level.powi(6));
        let costs: Vec<_> =
            factors.map(|cpu_factor| PathCost { cpu_factor, ..PathCost::FAST }).collect();
        cluster.factor_percents =
            (0..).zip(&costs).map(|(id, it)| (id, (100.0 * it.cpu_factor) as u32)).collect();
        static_time += costs.iter().map(|cost| cost.cpu_factor).fold(0.0, f64::max);
        let loads = (0..MACHINE_COUNT).map(|number| cluster.count_roles(number)[0] as f64 / 8.0);
        planned_time += costs
            .iter()
            .zip(loads)
            .map(|(it, load)| it.predict_path(load, 0.45))
            .fold(0.0, f64::max);
        cluster.run_for(1);
    }
    assert!(planned_time < 0.55 * static_time, "{planned_time} against {static_time}");
    let Cluster { plan_count, phase_count, .. } = cluster;
    assert!(
        plan_count <= SECOND_COUNT / 8 && phase_count <= 4 * plan_count,
        "{plan_count}, {phase_count}"
    );
}

/// Draws a slowdown in percent from the stolen time of 200 virtual machines on busy hosts.
fn draw_factor_percent(random: &mut fastrand::Rng) -> u32 {
    let stolen_percent = (78.0 * random.f64().powf(1.7)) as u32;
    10_000 / (100 - stolen_percent)
}

#[test]
fn machines_that_slow_down_among_many_slow_ones_keep_no_more_than_they_can_run() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut cluster = Cluster::new(100, None);
    cluster.round = RoundTimes::default();
    cluster.factor_percents = (0..100).map(|it| (it, draw_factor_percent(&mut random))).collect();
    for _ in 0..8 {
        cluster.run_for(3);
        for (number, factor_percent) in &cluster.factor_percents {
            // A fast machine with its own shards is busy for half of the time.
            let primary_count = cluster.count_roles(*number)[0] as u32;
            let busy_percent = factor_percent * (10 + 5 * primary_count) / 100;
            assert!(
                busy_percent < 100,
                "{primary_count} primaries at factor_percent {factor_percent}"
            );
        }
        cluster.run_for(3);
        // On those hosts, the correlation over 6 s was 0.89.
        for number in random.choose_multiple(0..100, 11) {
            cluster.factor_percents.insert(number, draw_factor_percent(&mut random));
        }
    }
}

#[test]
fn machine_whose_partners_are_all_slow_is_compared_with_the_whole_cluster() {
    let mut cluster = Cluster::new(20, None);
    cluster.factor_percents = (1..9).map(|number| (number, 115)).chain([(9, 300)]).collect();
    let report = build_report(SlowResource::Cpu, 300);
    let report = SpeedReport { baseline: report.speed, ..report };
    assert!(is_worth_reporting(&report));
    cluster.reports.insert(0, report);
    cluster.run_for(5);
    assert_eq!(cluster.list_relieved(), [0, 9]);
}

#[test]
fn packet_loss_and_a_slow_disk_are_relieved_during_the_batch_of_another_plan() {
    let speed = NodeSpeed { retransmission_percent: 15, ..NodeSpeed::default() };
    let lossy = SpeedReport { speed, ..Default::default() };
    for report in [lossy, build_report(SlowResource::Disk, 400)] {
        let mut cluster = Cluster::new(20, None);
        cluster.factor_percents.insert(3, 300);
        cluster.run_ticks(5);
        assert_eq!(cluster.list_relieved(), [3]);
        cluster.reports.insert(11, report);
        cluster.run_ticks(6);
        assert_eq!(cluster.count_roles(11), [0; 3], "{report:?}");
    }
}

/// Other changes of a backup wait for the next plan while a node is relieved.
#[test]
fn standby_on_the_machine_of_its_backup_replaces_that_at_once() {
    let mut cluster = Cluster::new(12, None);
    cluster.update_table(|table| {
        for (node_id, member) in &mut table.members {
            member.machine = format!("machine{}", (node_id.0 - 1) / 2);
        }
    });
    cluster.factor_percents.insert(0, 1000);
    cluster.run_for(20);
    assert_eq!(cluster.list_relieved(), [0]);
    let is_beside_slow_node = |entry: &Assignment| entry.backup == Some(get_node_id(1));
    let index = cluster.table.assignments.iter().position(|it| !is_beside_slow_node(it)).unwrap();
    let planned_backup = cluster.table.assignments[index].backup.unwrap();
    cluster.update_table(|table| {
        let entry = &mut table.assignments[index];
        entry.backup = Some(get_node_id((planned_backup.0 - 1) ^ 1));
        entry.standby = Some(planned_backup);
    });
    cluster.run_for(1);
    assert_eq!(cluster.table.assignments[index].backup, Some(planned_backup));
}

#[test]
fn slow_link_is_compared_with_a_short_round() {
    let mut cluster = Cluster::new(12, None);
    cluster.round = RoundTimes { path_time: Duration::from_millis(20), turn_time: Duration::ZERO };
    cluster.resource = SlowResource::Network;
    cluster.factor_percents.insert(3, 170);
    cluster.run_ticks(5);
    assert_eq!(cluster.count_roles(3), [0; 3]);
}

#[test]
fn full_link_with_a_mean_queue_of_four_milliseconds_is_relieved() {
    let mut cluster = Cluster::new(12, None);
    cluster.round = RoundTimes { path_time: Duration::from_millis(5), turn_time: Duration::ZERO };
    let mut report = build_report(SlowResource::Network, 800);
    report.speed.round_trip = Duration::from_millis(4);
    cluster.reports.insert(3, report);
    cluster.run_for(2);
    assert_eq!(cluster.count_roles(3), [0; 3]);
}

#[test]
fn drain_takes_one_phase_and_its_end_takes_three() {
    let mut cluster = Cluster::new(20, None);
    let initial_roles = list_roles(&cluster.table);
    for (is_draining, expected_count) in [(true, 1), (false, 4)] {
        cluster.update_table(|table| {
            table.members.get_mut(&get_node_id(3)).unwrap().is_draining = is_draining;
        });
        cluster.run_for(5);
        assert_eq!(cluster.phase_count, expected_count);
        assert_eq!(cluster.count_roles(3) == [0; 3], is_draining);
    }
    assert_eq!(list_roles(&cluster.table), initial_roles);
}

#[test]
fn new_nodes_get_an_equal_share() {
    let mut cluster = Cluster::new(9, None);
    for number in 9..12 {
        let member = Member::new(&build_hello(number, None), cluster.table.version + 1);
        cluster.update_table(|table| _ = table.members.insert(get_node_id(number), member));
        cluster.run_for(1);
    }
    cluster.run_for(20);
    assert!((0..12).all(|number| cluster.count_roles(number)[0] == 6));
}

/// Every node waits for a core for most of the time. The round trips are noise, with a verdict above 1 s.
fn draw_overload_reports(
    random: &mut fastrand::Rng,
    node_count: u64,
) -> BTreeMap<u64, SpeedReport> {
    let round_trip = Duration::from_millis(150);
    let baseline = NodeSpeed { cpu_wait_percent: 95, round_trip, ..NodeSpeed::default() };
    let draw_report = |number| {
        let round_trip = Duration::from_millis(random.u64(100..1100));
        let slowness = build_report(SlowResource::Network, 300).speed.slowness;
        let slowness = slowness.filter(|_| round_trip.as_secs() >= 1);
        let speed = NodeSpeed { round_trip, slowness, ..baseline };
        (number, SpeedReport { speed, baseline, work_time: None })
    };
    (0..node_count).map(draw_report).collect()
}

#[test]
fn overloaded_cluster_moves_only_the_shards_of_a_node_that_stays_slower() {
    let (mut cluster, mut random) = (Cluster::new(30, None), fastrand::Rng::with_seed(1));
    cluster.step_time = Duration::from_secs(1);
    let mut run_overload = |cluster: &mut Cluster| {
        for _ in 0..30 {
            cluster.reports = draw_overload_reports(&mut random, 30);
            cluster.run_for(2);
        }
    };
    run_overload(&mut cluster);
    assert_eq!(cluster.plan_count, 0);
    cluster.resource = SlowResource::Disk;
    cluster.factor_percents.insert(7, 10_000);
    run_overload(&mut cluster);
    assert_eq!((cluster.list_relieved(), cluster.phase_count), (vec![7], 1));
}

#[test]
fn machine_that_is_slow_for_less_than_three_steps_keeps_its_shards() {
    let mut cluster = Cluster::new(20, None);
    cluster.step_time = Duration::from_millis(1500);
    for number in 0..10 {
        cluster.factor_percents = [(number, 400)].into();
        cluster.run_for(2);
    }
    assert_eq!(cluster.plan_count, 0);
    cluster.run_for(5);
    assert_eq!(cluster.list_relieved(), [9]);
}

#[test]
fn node_that_keeps_being_evicted_waits_longer_each_time() {
    let mut cluster = Cluster::new(5, None);
    let mut waits = Vec::new();
    for _ in 0..6 {
        cluster.update_table(|table| {
            table.members.get_mut(&get_node_id(0)).unwrap().join_version = table.version + 1;
        });
        let is_delayed = |seconds: &u64| {
            let now = cluster.now + Duration::from_secs(*seconds);
            let Cluster { rebalancer, table, .. } = &cluster;
            let moves = rebalancer.decide_moves(now, table, &Timeouts::default());
            moves.is_delayed(get_node_id(0))
        };
        waits.push((0..).take_while(is_delayed).count());
    }
    assert_eq!(waits, [2, 4, 8, 16, 32, 32]);
}

#[test]
fn recovery_of_many_nodes_hides_latencies_for_a_limited_time_and_stops_never() {
    use SlowResource::{Cpu, Network};
    for (resource, admitted_count, repeat_seconds, expected_seconds) in
        [(Network, 2, 0, 1), (Network, 8, 0, 6), (Network, 8, 60, 16), (Cpu, 8, 0, 1)]
    {
        let mut cluster = Cluster::new(40, None);
        cluster.run_for(1);
        let mut report = build_report(resource, 300);
        report.speed.stop_percent = report.speed.cpu_wait_percent;
        cluster.reports.insert(39, report);
        let mut seconds = 0;
        while cluster.plan_count == 0 {
            if seconds <= repeat_seconds {
                cluster.update_table(|table| {
                    let admitted = table.members.values_mut().take(admitted_count);
                    admitted.for_each(|member| member.join_version = table.version + 1);
                });
            }
            cluster.run_for(1);
            seconds += 1;
        }
        assert_eq!(
            seconds, expected_seconds,
            "{resource:?}, {admitted_count} nodes for {repeat_seconds} s"
        );
    }
}

#[test]
fn backups_of_relieved_machines_spread_over_the_others() {
    let mut cluster = Cluster::new(200, None);
    let numbers = fastrand::Rng::with_seed(1).choose_multiple(0..200, 60);
    cluster.factor_percents = numbers.into_iter().map(|number| (number, 400)).collect();
    cluster.run_for(5);
    assert_eq!(cluster.list_relieved().len(), 60);
    let max_count = (0..200).map(|number| cluster.count_roles(number)[1]).max().unwrap();
    assert!(max_count <= 22, "a node has {max_count} backups, and the mean is 11.4");
}

/// Every machine loses some time, and machine 0 works for `work_millis` where the others need 20 ms.
fn run_with_measured_work(stop_percent: u8, work_millis: u64) -> Cluster {
    let mut cluster = Cluster::new(20, None);
    cluster.round.turn_time = Duration::from_millis(20);
    let speed = NodeSpeed { cpu_wait_percent: 15, ..NodeSpeed::default() };
    let report = SpeedReport { speed, baseline: speed, work_time: Some(Duration::from_millis(20)) };
    cluster.reports = (1..20).map(|number| (number, report)).collect();
    let (speed, work_time) =
        (NodeSpeed { stop_percent, ..speed }, Duration::from_millis(work_millis));
    cluster.reports.insert(0, SpeedReport { speed, work_time: Some(work_time), ..report });
    cluster.factor_percents.insert(10, 400);
    cluster.run_for(30);
    cluster
}

#[test]
fn long_work_moves_shards_only_off_a_machine_that_is_also_stopped_at_times() {
    for (stop_percent, work_millis, expected) in
        [(13, 20, [10].as_slice()), (13, 40, &[0, 10]), (1, 200, &[10])]
    {
        let cluster = run_with_measured_work(stop_percent, work_millis);
        assert_eq!(cluster.list_relieved(), expected, "{stop_percent}% stops, {work_millis} ms");
    }
}

/// Among many machines whose paths vary, one that is a little slower is rarely the last.
#[test]
fn mildly_slow_machine_is_worth_a_plan_only_among_steady_ones() {
    for (other_percent, expected_count) in [(100, 1), (125, 0)] {
        let mut cluster = Cluster::new(100, None);
        cluster.factor_percents = (1..100).map(|number| (number, other_percent)).collect();
        cluster.factor_percents.insert(0, 165);
        cluster.run_for(30);
        assert_eq!(cluster.plan_count, expected_count, "the others have {other_percent}%");
    }
}

#[test]
fn fault_just_after_a_plan_is_relieved_as_soon_as_the_first() {
    let mut cluster = Cluster::new(40, None);
    cluster.run_for(1);
    let tick_counts = [(3, 170), (23, 200)].map(|(number, factor_percent)| {
        cluster.factor_percents.insert(number, factor_percent);
        let is_waiting = |_: &usize| {
            cluster.run_ticks(1);
            !cluster.list_relieved().contains(&number)
        };
        (0..100).take_while(is_waiting).count()
    });
    assert!(tick_counts[1] <= tick_counts[0], "{tick_counts:?}");
}

#[test]
fn machine_stays_empty_although_only_its_measured_work_showed_how_slow_it_is() {
    let mut cluster = run_with_measured_work(30, 70);
    assert_eq!(cluster.count_roles(0), [0; 3]);
    cluster.reports.get_mut(&0).unwrap().work_time = None;
    for second in 0..30 {
        cluster.run_for(1);
        assert_eq!(cluster.count_roles(0), [0; 3], "after {second} s");
    }
}

#[test]
fn slow_machine_among_nodes_that_share_their_cores_waits_for_many_steps_or_two_periods() {
    for (step_millis, expected_seconds) in [(50, 2), (1000, 11)] {
        let mut cluster = Cluster::new(12, None);
        cluster.step_time = Duration::from_millis(step_millis);
        let baseline = NodeSpeed { cpu_wait_percent: 65, ..NodeSpeed::default() };
        let report = SpeedReport { speed: baseline, baseline, work_time: None };
        cluster.reports = (0..12).map(|number| (number, report)).collect();
        cluster.run_for(5);
        let speed = build_report(SlowResource::Cpu, 400).speed;
        let speed = NodeSpeed { stop_percent: speed.cpu_wait_percent, ..speed };
        cluster.reports.insert(7, SpeedReport { speed, ..report });
        let is_relieved = |_: &u64| {
            cluster.run_for(1);
            cluster.list_relieved() == [7]
        };
        assert_eq!((1..30).find(is_relieved), Some(expected_seconds), "{step_millis} ms a step");
    }
}

#[test]
fn no_node_counts_while_the_median_is_slowing_down() {
    let mut cluster = Cluster::new(12, None);
    cluster.run_for(1);
    cluster.factor_percents =
        (0..12).map(|number| (number, if number < 3 { 2000 } else { 150 })).collect();
    cluster.run_ticks(5);
    cluster.factor_percents = (0..12).map(|number| (number, 2000)).collect();
    cluster.run_for(20);
    assert_eq!(cluster.plan_count, 0);
}

#[test]
fn plans_become_rarer_while_the_copies_of_earlier_ones_have_not_ended() {
    let plan_counts = [true, false].map(|is_filling| {
        let mut cluster = Cluster::new(40, None);
        cluster.is_filling = is_filling;
        for number in 0..15 {
            cluster.factor_percents.insert(2 * number, 1000);
            cluster.run_for(3);
        }
        cluster.plan_count
    });
    assert_eq!(plan_counts, [15, 7]);
}

#[test]
fn without_steps_a_slow_machine_among_noisy_ones_loses_its_backups_too() {
    let mut cluster = Cluster::new(40, None);
    cluster.round = RoundTimes::default();
    cluster.factor_percents = (0..40).map(|it| (it, if it < 10 { 100 } else { 150 })).collect();
    cluster.factor_percents.insert(20, 300);
    cluster.run_for(10);
    assert_eq!(cluster.count_roles(20)[1..], [0, 0]);
}

/// Returns the ticks with a plan in a minute with a stopped shard, in which a relieved machine looks fast.
fn count_plans_beside_stopped_shard(steps_per_tick: u64) -> usize {
    let mut cluster = Cluster::new(20, None);
    cluster.factor_percents.insert(3, 300);
    cluster.run_for(10);
    assert_eq!(cluster.list_relieved(), [3]);
    let Cluster { mut table, mut rebalancer, mut now, .. } = cluster;
    let (timeouts, slow_nodes) = (Timeouts::default(), SlowNodes::default());
    table.assignments[0].primary = None;
    rebalancer.handle_table(now, &table, &timeouts);
    let has_plan = |tick: &u64| {
        now = now + TICK;
        let step_count = Some(tick * steps_per_tick);
        let input =
            SpeedInput { is_starved: false, slow_nodes: &slow_nodes, round: ROUND, step_count };
        rebalancer.handle_tick(now, &table, input, &timeouts);
        rebalancer.decide_moves(now, &table, &timeouts).speed_plan.is_some()
    };
    (0..240).filter(has_plan).count()
}

#[test]
fn relieved_machine_gets_no_shards_back_while_a_stopped_shard_holds_the_steps() {
    assert_eq!(count_plans_beside_stopped_shard(0), 0);
    assert_ne!(count_plans_beside_stopped_shard(1), 0);
}
