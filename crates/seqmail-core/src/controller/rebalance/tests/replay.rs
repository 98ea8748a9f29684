//! Temporary: replays recorded speed figures, and prints each node's roles in each tick.
use std::fmt::Write;

use super::*;

#[test]
#[ignore]
fn replay() {
    let get =
        |name: &str, default: f64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    // One line for each tick: wait, stop, wake, write and round trip of each node.
    let text = std::fs::read_to_string(std::env::var("TRACE").unwrap()).unwrap();
    let ticks: Vec<Vec<f64>> =
        text.lines().map(|it| it.split(' ').map(|it| it.parse().unwrap()).collect()).collect();
    let node_count = ticks[0].len() / 6;
    let Cluster { mut table, mut rebalancer, mut now, .. } = Cluster::new(node_count as u64, None);
    let (bias, timeouts) = (get("BIAS", 0.0), Timeouts::default());
    let path_time = Duration::from_millis(get("ROUND", 80.0) as u64);
    let round = RoundTimes { path_time, turn_time: path_time / 4 };
    let (mut output, mut random) = (String::new(), fastrand::Rng::with_seed(1));
    let mut pause_end: Option<Instant> = None;
    let mut ages = vec![(0, 0); node_count];
    for values in &ticks {
        now = now + TICK;
        if let Some(time) = pause_end.take_if(|time| now >= *time) {
            // A batch has one pause.
            loop {
                for entry in &mut table.assignments {
                    entry.complete = entry.get_current_replicas().unwrap();
                    (entry.complete_epoch, entry.is_standby_ready) = (entry.epoch, true);
                    entry.witnesses = Witnesses::new(entry.witnesses.current);
                }
                let moves = MoveDecision {
                    may_move: true,
                    is_membership_stable: true,
                    ..Default::default()
                };
                let decision = EvictionDecision::default();
                let (next, _) = plan_table(&table, &[], &decision, &[], &table.controllers, &moves);
                if next == table {
                    break;
                }
                table = next;
            }
            table.version += 1;
            rebalancer.handle_table(time, &table, &timeouts);
        }
        let mut counts = vec![[0; 2]; node_count];
        for entry in &table.assignments {
            counts[entry.primary.unwrap().0 as usize - 1][0] += 1;
            counts[entry.backup.unwrap().0 as usize - 1][1] += 1;
        }
        for (age, count) in ages.iter_mut().zip(&counts) {
            *age = (count[0], if age.0 == count[0] { age.1 + 1 } else { 0 });
        }
        let speeds: Vec<_> = (values.chunks(6).zip(&counts))
            .map(|(it, count)| NodeSpeed {
                cpu_wait_percent: it[0].max(bias * (f64::from(count[0]) / 8.0).sqrt()) as u8,
                stop_percent: it[1] as u8,
                wake_delay: Duration::from_micros(it[2] as u64),
                write_latency: Duration::from_micros(it[3] as u64),
                round_trip: Duration::from_micros(it[4] as u64),
                ..NodeSpeed::default()
            })
            .collect();
        let mut slow_nodes = SlowNodes::default();
        for (index, speed) in speeds.iter().enumerate() {
            random.seed(index as u64);
            let peers: Vec<_> = (0..11).map(|_| speeds[random.usize(..node_count)]).collect();
            let baseline = crate::metrics::compute_quantile_speed(&peers, 4);
            let slowness = build_report(SlowResource::Cpu, 200).speed.slowness;
            let slowness = slowness.filter(|_| speed.stop_percent > 38);
            let report = SpeedReport {
                speed: NodeSpeed { slowness, ..*speed },
                baseline,
                work_time: Some(Duration::from_micros(values[6 * index + 5] as u64))
                    .filter(|_| counts[index][0] >= 2 && ages[index].1 >= 6),
            };
            if is_worth_reporting(&report) {
                slow_nodes.record_report(now, get_node_id(index as u64), Some(report));
            }
        }
        let has_steps = !path_time.is_zero();
        let step_count = Some(now.0 / 200_000).filter(|_| has_steps);
        let input = SpeedInput { is_starved: false, slow_nodes: &slow_nodes, round, step_count };
        rebalancer.handle_tick(now, &table, input, &timeouts);
        let moves = rebalancer.decide_moves(now, &table, &timeouts);
        let decision = EvictionDecision::default();
        let is_plan = moves.speed_plan.is_some() && pause_end.is_none();
        let next = if is_plan {
            plan_table(&table, &[], &decision, &[], &table.controllers, &moves).0
        } else {
            table.clone()
        };
        let paused_count = next.assignments.iter().filter(|it| !it.is_active()).count();
        write!(output, "{} {paused_count}", u8::from(next != table)).unwrap();
        counts.iter().for_each(|it| write!(output, " {} {}", it[0], it[1]).unwrap());
        for entry in &table.assignments {
            write!(output, " {} {}", entry.primary.unwrap().0 - 1, entry.backup.unwrap().0 - 1)
                .unwrap();
        }
        output.push('\n');
        if next != table {
            table = Table { version: table.version + 1, ..next };
            rebalancer.handle_table(now, &table, &timeouts);
            pause_end = Some(now + Duration::from_secs_f64(get("PAUSE", 0.2)));
        }
    }
    std::fs::write(std::env::var("OUTPUT").unwrap(), output).unwrap();
}
