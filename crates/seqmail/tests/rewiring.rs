//! Random changes of edges and members, compared with a single-threaded reference.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand_core::Rng;
use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Context, Random, Reduction,
    ReductionPlan, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

/// The second block loses its only member, and the third and fourth start without any.
const FIRST_KEYS: [u64; 5] = [0, 1, 2, 255, 300];
const LATER_KEYS: [u64; 3] = [3, 600, 1000];
const REMOVED_KEYS: [u64; 2] = [300, 600];
const KEY_LIMIT: u64 = 1001;
const STEP_COUNT: u64 = 60;
const BALLAST_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Change {
    Edge { voter: u64, recipient: u64 },
    Member(u64),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Request {
    request_step: u64,
    requester: u64,
    change: Change,
    is_added: bool,
    step: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Script {
    vote_delay: u64,
    /// The steps of each cell.
    lifetimes: BTreeMap<u64, (u64, u64)>,
    requests: Vec<Request>,
    should_skip_update: bool,
}

#[derive(Serialize, Deserialize)]
struct Cell {
    value: u64,
    recipients: Vec<Address<Cell>>,
    script: Script,
    ballast: Vec<u8>,
}

struct Sum;

impl Reduction for Sum {
    const GROUP: u16 = 2;
    type Contributor = Cell;
    type Recipient = Cell;
    type Value = u64;

    fn combine(left: u64, right: u64) -> u64 {
        left.wrapping_add(right)
    }
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = Script;

    fn create(key: u64) -> Self {
        Self {
            value: key,
            recipients: vec![],
            script: Script::default(),
            ballast: vec![1; BALLAST_BYTES],
        }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, script: &Script) {
        self.script = script.clone();
        context.skip_to_step(script.lifetimes[&context.get_key()].0);
        context.set_vote_delay::<Self>(script.vote_delay);
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.set_voters([Sum::get_voter(context.get_key())]);
    }
}

impl StepActor for Cell {
    type Vote = u64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        let (key, step) = (context.get_key(), context.get_step().unwrap());
        let inputs = votes.map(|(_, vote)| vote.unwrap()).chain(context.get_result::<Sum>());
        self.value = mix_inputs(self.value, inputs);
        let is_due = |request: &&Request| (request.requester, request.request_step) == (key, step);
        for &Request { change, is_added, step, .. } in self.script.requests.iter().filter(is_due) {
            let address = Address::<Self>::new;
            match (change, is_added) {
                (Change::Edge { voter, recipient }, true) => {
                    context.connect::<Sum>(address(voter), address(recipient), step);
                }
                (Change::Edge { voter, recipient }, false) => {
                    context.disconnect::<Sum>(address(voter), address(recipient), step);
                }
                (Change::Member(key), true) => context.join::<Sum>(address(key), step),
                (Change::Member(key), false) => context.leave::<Sum>(address(key), step),
            }
        }
        context.contribute::<Sum>(Some(&self.value)).unwrap();
        if !self.script.should_skip_update {
            context.update_edges::<Sum>(&mut self.recipients);
        }
        context.send_vote(self.recipients.iter().copied(), &self.value).unwrap();
        if step + 1 == self.script.lifetimes[&key].1 {
            context.remove_actor();
        }
    }
}

fn build_app() -> App {
    App::new("rewiring", 1).register_step_actor::<Cell>().register_reduction::<Sum>()
}

fn mix_inputs(value: u64, inputs: impl Iterator<Item = u64>) -> u64 {
    inputs.fold(value ^ 1, |value, input| value.rotate_left(7).wrapping_mul(31).wrapping_add(input))
}

fn draw_number(random: &mut Random, range: Range<u64>) -> u64 {
    range.start + random.next_u64() % (range.end - range.start)
}

/// Most requests have the shortest notice that is allowed. All cells end after `STEP_COUNT + 1` steps.
fn draw_script(seed: u64, delay: u64, vote_delay: u64) -> Script {
    let (mut random, mut script) =
        (Random::new(seed, Address::<Cell>::new(0)), Script { vote_delay, ..Script::default() });
    let mut add_request = |random: &mut Random, change, is_added, step: u64| {
        let request_step =
            (step - delay - vote_delay).saturating_sub(draw_number(random, 0..6) / 4);
        let requester = FIRST_KEYS[draw_number(random, 0..4) as usize];
        script.requests.push(Request { request_step, requester, change, is_added, step });
    };
    let mut lifetimes = BTreeMap::new();
    for key in FIRST_KEYS.into_iter().chain(LATER_KEYS) {
        let start = if LATER_KEYS.contains(&key) { draw_number(&mut random, 10..25) } else { 0 };
        let end = if REMOVED_KEYS.contains(&key) {
            draw_number(&mut random, 35..45)
        } else {
            STEP_COUNT + 1
        };
        if start > 0 {
            add_request(&mut random, Change::Member(key), true, start);
        }
        add_request(&mut random, Change::Member(key), false, end);
        lifetimes.insert(key, (start, end));
    }
    for (&voter, voter_steps) in &lifetimes {
        for (&recipient, recipient_steps) in &lifetimes {
            let mut step = voter_steps.0.max(recipient_steps.0).max(delay) + vote_delay;
            let (end, change) =
                (voter_steps.1.min(recipient_steps.1), Change::Edge { voter, recipient });
            step += draw_number(&mut random, 0..3);
            while step < end {
                add_request(&mut random, change, true, step);
                step = end.min(step + draw_number(&mut random, 1..15));
                add_request(&mut random, change, false, step);
                step += draw_number(&mut random, 1..30);
            }
        }
    }
    Script { lifetimes, ..script }
}

/// Returns the values of the living cells after each step.
fn compute_values(script: &Script, delay: u64) -> Vec<BTreeMap<u64, u64>> {
    let (mut history, mut edges) = (Vec::<BTreeMap<u64, u64>>::new(), BTreeSet::new());
    for step in 0..STEP_COUNT {
        for request in script.requests.iter().filter(|request| request.step == step) {
            if let Change::Edge { voter, recipient } = request.change {
                edges.remove(&(recipient, voter));
                edges.extend(request.is_added.then_some((recipient, voter)));
            }
        }
        let find_values = |age| step.checked_sub(age).map(|step| &history[step as usize]);
        let sum =
            find_values(delay).and_then(|values| values.values().copied().reduce(Sum::combine));
        let compute_value = |key: u64| {
            let old_value = history.last().and_then(|values| values.get(&key)).unwrap_or(&key);
            let voters = edges.range((key, 0)..(key + 1, 0));
            let votes = voters.map(|(_, voter)| find_values(script.vote_delay).unwrap()[voter]);
            (key, mix_inputs(*old_value, votes.chain(sum)))
        };
        let living =
            script.lifetimes.iter().filter(|(_, (start, end))| (*start..*end).contains(&step));
        let values = living.map(|(key, _)| compute_value(*key)).collect();
        history.push(values);
    }
    history
}

fn start_model(client: &Client, script: &Script, plan: &ReductionPlan) {
    client.start_reduction(plan).unwrap();
    for key in script.lifetimes.keys() {
        client.send(Address::<Cell>::new(*key), script).unwrap();
    }
}

fn build_plan(delay: u64) -> ReductionPlan {
    ReductionPlan::with_key_limit::<Sum>(FIRST_KEYS, FIRST_KEYS, delay, KEY_LIMIT).unwrap()
}

#[test]
fn changes_apply_at_their_steps_through_crashes_and_a_restore() {
    for (seed, delay, vote_delay) in [(1, 1, 1), (2, 4, 3)] {
        let (script, app) = (draw_script(seed, delay, vote_delay), build_app());
        let mut cluster = TestCluster::start(app.clone());
        let (client, directory) = (cluster.connect("driver"), TempDir::new().unwrap());
        let expected = compute_values(&script, delay).pop().unwrap();
        client.control_steps(&app).set_step_limit(STEP_COUNT).unwrap();
        cluster.run_with_crashes(seed, || {
            start_model(&client, &script, &build_plan(delay));
            client.control_steps(&app).run_to_step(STEP_COUNT).unwrap();
        });
        let checkpoint = client.write_checkpoint(directory.path()).unwrap();
        let cells = checkpoint.read_all::<Cell>(&app).unwrap().into_iter();
        assert_eq!(BTreeMap::from_iter(cells.map(|(key, cell)| (key, cell.value))), expected);

        // In the last step all cells leave, and the reducers end too.
        let cluster = TestCluster::restore(app.clone(), &checkpoint, 2);
        let client = cluster.connect("driver");
        client.start_reduction(&build_plan(delay)).unwrap();
        client.send(Address::<Cell>::new(REMOVED_KEYS[0]), &script).unwrap();
        wait_until("the run may finish", || {
            let backlog = client.measure_backlog(&app).unwrap();
            (backlog.is_drained() && backlog.stray_contributions.is_empty()).then_some(())
        });
        assert_eq!(read_faults(&client).count(), 0);
        for key in script.lifetimes.keys() {
            assert!(client.read(Address::<Cell>::new(*key)).unwrap().is_none());
        }
        let checkpoint = client.write_checkpoint(directory.path()).unwrap();
        assert!(checkpoint.audit().unwrap().is_balanced());
        assert!(
            Checkpoint::open(directory.path()).unwrap().read_all::<Cell>(&app).unwrap().is_empty()
        );
        assert!(checkpoint.get_path().metadata().unwrap().len() < BALLAST_BYTES as u64);
    }
}

#[test]
fn each_invalid_change_suspends_an_actor_with_its_cause() {
    let connect = |recipient| Change::Edge { voter: 0, recipient };
    let fixed_plan = ReductionPlan::new::<Sum>(FIRST_KEYS, FIRST_KEYS, 2).unwrap();
    let cases = [
        (connect(1), 2, build_plan(2), "The earliest is 3"),
        (Change::Member(KEY_LIMIT), 3, build_plan(2), "not below key_limit (1001)"),
        (connect(7), 3, build_plan(2), "key 7 is no member of the reduction in step 2"),
        (connect(1), 3, fixed_plan, "needs a key_limit"),
        (connect(1), 3, build_plan(2), "has not called update_edges"),
    ];
    for (change, step, plan, expected) in cases {
        let script = Script {
            vote_delay: 1,
            lifetimes: FIRST_KEYS.map(|key| (key, (0, STEP_COUNT))).into(),
            requests: vec![Request { request_step: 0, requester: 0, change, is_added: true, step }],
            should_skip_update: expected.contains("update_edges"),
        };
        let cluster = TestCluster::start(build_app());
        let client = cluster.connect("driver");
        start_model(&client, &script, &plan);
        wait_until(expected, || {
            read_faults(&client).find(|fault| matches!(fault, ActorFault::Suspended { error, .. } if error.contains(expected)))
        });
    }
}
