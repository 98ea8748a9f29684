use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seqmail_core::id::Incarnation;
use serde::{Deserialize, Serialize};

use super::*;

const LENGTH: usize = 4096;
const VALUE_BYTES: usize = 4 * LENGTH;

thread_local! {
    /// Stands for a difference between machines.
    static BIAS: Cell<u32> = const { Cell::new(0) };
}

/// Changes every element. An empty event panics after it has changed the first.
struct Mix;

impl EventFunction for Mix {
    type Element = u32;
    type Event = [u8];

    fn apply_event(value: &mut [u32], event: &[u8]) {
        for element in value {
            *element = element.wrapping_mul(31).wrapping_add(256 + BIAS.get());
            *element ^= u32::from(*event.first().unwrap_or_else(|| resume_unwind(Box::new(()))));
        }
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Model {
    values: Vec<EventSourced<Mix>>,
    buffer: TrackedBuffer,
}

/// An actor, the saved form that a node would hold for it, and that node's checks.
struct Host {
    actor: Model,
    saver: StateSaver,
    saved: Vec<u8>,
    checks: ReplayChecks,
    samples: Receiver<ReplaySample>,
}

impl Host {
    fn new(lengths: &[usize]) -> Self {
        let values = lengths.iter().map(|length| EventSourced::new(vec![0; *length])).collect();
        let (sample_feed, samples) = sync_channel(16);
        let (saver, checks) = (StateSaver::default(), ReplayChecks::new(sample_feed));
        Self { actor: Model { values, ..Model::default() }, saver, saved: vec![], checks, samples }
    }

    /// Returns a host whose values have room for events like `event`.
    fn start_logging(lengths: &[usize], event: &[u8]) -> Self {
        let mut host = Self::new(lengths);
        while !has_event_log(&host.saved) {
            host.apply_and_save(event);
            host.check_samples();
        }
        host
    }

    /// Returns the size of the save's output.
    fn save(&mut self) -> usize {
        let mut output = Vec::new();
        let save = || self.saver.save_state(&self.actor, true, &mut output);
        match ReplayChecks::run_save(Some(&self.checks), save).unwrap() {
            SaveFormat::Whole => self.saved.clone_from(&output),
            SaveFormat::Patches => {
                apply_patches(&mut self.saved, &mut Reader::new(&output)).unwrap()
            }
        }
        output.len()
    }

    fn apply_and_save(&mut self, event: &[u8]) -> usize {
        self.actor.values.iter_mut().for_each(|value| value.apply(event));
        self.save()
    }

    /// Returns the number of samples.
    fn check_samples(&self) -> usize {
        let check_sample = |sample: ReplaySample| match load_state::<Model>(&sample.state) {
            Ok(_) => sample.confirm(),
            Err(_) => _ = sample.reject(),
        };
        self.samples.try_iter().map(check_sample).count()
    }

    #[track_caller]
    fn reload(&mut self) {
        let (actor, saver) = load_state(&self.saved).unwrap();
        assert!(actor == self.actor, "the loaded state differs");
        (self.actor, self.saver) = (actor, saver);
    }
}

fn apply_operation(hosts: &mut [Host; 2], (kind, first, second): (u8, usize, usize)) {
    let [host, other] = hosts;
    let values = &mut host.actor.values;
    let (index, length) = (first % values.len().max(1), second % [3, 3000, 30_000][second % 3]);
    match kind {
        0..=7 => {
            host.save();
            host.check_samples();
            assert!(load_state::<Model>(&host.saved).unwrap().0 == host.actor);
        }
        8 => hosts.swap(0, 1),
        9 => {
            host.save();
            host.reload();
        }
        10 => host.actor.buffer.resize(length, 7),
        11 => values.insert(index, EventSourced::new(vec![1; length])),
        _ if values.is_empty() => {}
        12 => other.actor.values.push(values.remove(index)),
        13 => values.push(values[index].clone()),
        14 => values.reverse(),
        15 => drop(catch_unwind(AssertUnwindSafe(|| values[index].apply(&[])))),
        16 => values[index].apply(&vec![second as u8; 1 + length]),
        _ => values[index].apply(&vec![second as u8; 1 + second % 900]),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn the_saved_form_follows_any_events(
        operations in prop::collection::vec((0..30_u8, any::<usize>(), any::<usize>()), 0..200),
    ) {
        let mut hosts = [(); 2].map(|()| Host::start_logging(&[LENGTH, 500], &[1; 100]));
        operations.into_iter().for_each(|operation| apply_operation(&mut hosts, operation));
        for host in &mut hosts {
            host.save();
            host.reload();
        }
    }
}

#[test]
fn bytes_are_recorded_until_three_samples_have_passed() {
    let mut host = Host::new(&[LENGTH]);
    for _ in 0..10 {
        assert!(host.apply_and_save(&[1; 100]) > VALUE_BYTES);
    }
    assert!(!has_event_log(&host.saved));
    assert!(host.check_samples() >= 3);
    let smallest_save = (0..20).map(|_| host.apply_and_save(&[1; 100])).min().unwrap();
    assert!(smallest_save < 160, "{smallest_save} bytes");
    host.reload();
}

#[test]
fn an_event_that_changes_nothing_is_no_sample() {
    struct Add;
    impl EventFunction for Add {
        type Element = u32;
        type Event = u32;

        fn apply_event(value: &mut [u32], event: &u32) {
            value.iter_mut().for_each(|element| *element += event);
        }
    }
    let (mut value, host) = (EventSourced::<Add>::new(vec![0; LENGTH]), Host::new(&[]));
    let mut saver = StateSaver::default();
    for (event, expected_count) in [(0, 0), (1, 1)] {
        for _ in 0..10 {
            value.apply(&event);
            let save = || saver.save_state(&value, false, &mut Vec::new());
            ReplayChecks::run_save(Some(&host.checks), save).unwrap();
        }
        assert_eq!(host.samples.try_iter().take(1).count(), expected_count);
    }
}

#[test]
fn a_new_replica_replaces_the_logged_events_with_bytes_until_it_has_passed_samples() {
    let mut host = Host::start_logging(&[LENGTH], &[1; 100]);
    while host.apply_and_save(&[2; 100]) > VALUE_BYTES {}
    host.checks.set_replicas([Incarnation(0), Incarnation(1)].into());
    assert!(host.save() > VALUE_BYTES);
    let mut samples = Vec::new();
    for _ in 0..10 {
        assert!(host.apply_and_save(&[3; 100]) > VALUE_BYTES);
        samples.extend(host.samples.try_iter().inspect(|it| it.confirm_replica(Incarnation(0))));
    }
    samples.iter().for_each(|sample| sample.confirm_replica(Incarnation(1)));
    assert!((0..20).any(|_| host.apply_and_save(&[4; 100]) < 160));
}

#[test]
fn a_suspension_of_events_covers_a_function_that_is_first_used_later() {
    let mut host = Host::new(&[LENGTH]);
    host.checks.suspend_events();
    for _ in 0..10 {
        host.apply_and_save(&[1; 100]);
        host.check_samples();
    }
    assert!(!has_event_log(&host.saved));
}

#[test]
fn a_failed_sample_replaces_the_logged_events_with_bytes() {
    let mut host = Host::start_logging(&[LENGTH], &[1; 100]);
    let sample = crate::testing::wait_until("a later event is sampled", || {
        host.apply_and_save(&[2; 100]);
        host.samples.try_recv().ok()
    });
    assert!(sample.reject());
    assert!(host.save() > VALUE_BYTES);
    assert!(host.apply_and_save(&[3; 100]) > VALUE_BYTES);
    assert!(!has_event_log(&host.saved));
    BIAS.set(1);
    host.reload();
}

#[test]
fn a_load_with_another_result_fails_and_names_the_remedy() {
    let mut host = Host::start_logging(&[LENGTH], &[1; 100]);
    while host.apply_and_save(&[2; 100]) > VALUE_BYTES {}
    BIAS.set(1);
    let error = load_state::<Model>(&host.saved).err().unwrap().to_string();
    assert!(error.contains("Mix do not reproduce the saved value: its checksum is"), "{error}");
    assert!(error.contains("restore a checkpoint"), "{error}");
    BIAS.set(0);
    host.reload();
}

#[test]
fn a_save_without_checks_has_plain_values_and_no_gaps() {
    let mut host = Host::start_logging(&[LENGTH, LENGTH], &[1; 100]);
    while host.apply_and_save(&[2; 100]) > VALUE_BYTES {}
    let mut output = Vec::new();
    host.saver.save_state(&host.actor, true, &mut output).unwrap();
    apply_patches(&mut host.saved, &mut Reader::new(&output)).unwrap();
    assert!(host.saved.len() < 2 * VALUE_BYTES + 100);
    BIAS.set(1);
    host.reload();
}

#[test]
fn values_that_change_in_lock_step_write_snapshots_in_different_steps() {
    let mut hosts: Vec<_> = (0..64).map(|_| Host::start_logging(&[LENGTH], &[1; 1000])).collect();
    let find_snapshot_step = |host: &mut Host| {
        (0..33).find(|_| host.apply_and_save(&[2; 1000]) > VALUE_BYTES).expect("the log is bounded")
    };
    let steps: BTreeSet<_> = hosts.iter_mut().map(find_snapshot_step).collect();
    assert!(steps.len() >= 16, "{steps:?}");
}

#[test]
fn a_slow_function_gets_a_snapshot_before_its_log_is_full() {
    struct SlowValue(RefCell<EventLog>, Vec<u8>);
    impl<'de> Deserialize<'de> for SlowValue {
        fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            SavedValue::deserialize(deserializer).map(|_| Self(RefCell::default(), Vec::new()))
        }
    }
    impl Serialize for SlowValue {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            self.0.borrow_mut().serialize_value("slow", &self.1, serializer)
        }
    }
    let (mut value, host) = (SlowValue(Default::default(), vec![0; 1 << 20]), Host::new(&[]));
    let mut saver = StateSaver::default();
    let mut count_snapshots = |event_count: usize, duration: Duration| {
        let is_snapshot = |_: &usize| {
            let start = value.0.borrow_mut().begin_event(&value.1, Instant::now());
            value.1[0] = value.1[0].wrapping_add(1);
            value.0.borrow_mut().end_event(start, &[1], value.1.len(), duration);
            let mut output = Vec::new();
            let save = || saver.save_state(&value, false, &mut output);
            ReplayChecks::run_save(Some(&host.checks), save).unwrap();
            host.samples.try_iter().for_each(ReplaySample::confirm);
            output.len() > value.1.len()
        };
        (0..event_count).filter(is_snapshot).count()
    };
    count_snapshots(10, Duration::from_secs(1));
    assert_eq!(count_snapshots(70, Duration::from_millis(10)), 10);
    assert_eq!(count_snapshots(200, Duration::ZERO), 0);
}

#[test]
fn state_near_its_limit_records_events() {
    let mut host = Host::new(&[4 << 20]);
    host.actor.buffer.resize(MAX_STATE_BYTES - (24 << 20), 0);
    let mut apply_event = || {
        let output_bytes = host.apply_and_save(&[1]);
        host.check_samples();
        output_bytes
    };
    assert!((0..8).any(|_| apply_event() < 1000), "each save has the whole value");
    host.reload();
}

#[test]
fn room_for_events_does_not_take_a_state_over_its_limit() {
    let mut host = Host::start_logging(&[1 << 20], &[1; 100_000]);
    host.actor.buffer.resize(MAX_STATE_BYTES - (5 << 20), 0);
    host.apply_and_save(&[2; 100]);
    assert!(host.apply_and_save(&[2; 100]) < 5 << 20);
    host.reload();
}
