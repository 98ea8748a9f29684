//! A step takes only the votes for that step, or its actor is suspended with the cause.

use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Context, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const STEP_COUNT: u64 = 30;
/// The steps in which a script deviates.
const FIRST_STEP: u64 = 10;
const END_STEP: u64 = 20;
const CLOCK: Address<Clock> = Address::new(9);
/// The module that joins in `Script::LateActor`.
const LATE_KEY: u64 = 3;

/// How three modules deviate from each voting for the two others in every step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Script {
    #[default]
    DuplicateNeighbor,
    /// Module 0 does not name module 2 in the deviating steps, and module 2 votes as always.
    PruneVoter,
    /// Module 2 also stops voting for it.
    RemoveEdge,
    /// Module 0 names module 2 only from `END_STEP`.
    LateVoter,
    /// Another module exchanges votes with module 0 from `END_STEP`.
    LateActor,
    /// Module 0 names the clock, except in the deviating steps.
    PruneClock,
    /// Module 2 sends module 0 no vote for the given step.
    SkipVote(u64),
    /// Module 2 repeats its vote for `FIRST_STEP`, in the same turn or in a timer's.
    RepeatVote,
    RepeatVoteInTimer,
}

impl Script {
    fn has_edge(self, voter: u64, recipient: u64, step: u64) -> bool {
        match (voter.min(recipient), voter.max(recipient)) {
            (0, LATE_KEY) => self == Self::LateActor && step >= END_STEP,
            (_, LATE_KEY) => false,
            _ if (voter, recipient, self) == (2, 0, Self::RemoveEdge) => !is_deviating(step),
            _ => voter != recipient,
        }
    }

    fn list_voters(self, key: u64, step: u64) -> Vec<ActorId> {
        let is_pruned = |voter| match self {
            Self::PruneVoter => (voter, key) == (2, 0) && is_deviating(step),
            Self::LateVoter => (voter, key) == (2, 0) && step < END_STEP,
            _ => false,
        };
        let keys =
            (0..=LATE_KEY).filter(|voter| self.has_edge(*voter, key, step) && !is_pruned(*voter));
        let has_clock = (self, key) == (Self::PruneClock, 0) && !is_deviating(step);
        let modules = keys.map(|voter| Address::<Module>::new(voter).into());
        modules.chain(has_clock.then_some(CLOCK.into())).collect()
    }
}

fn is_deviating(step: u64) -> bool {
    (FIRST_STEP..END_STEP).contains(&step)
}

/// Each vote's value is the step that it is meant for.
#[derive(Default, Serialize, Deserialize)]
struct Module {
    script: Script,
    /// Each step's number, voters and votes.
    steps: Vec<(u64, Vec<(ActorId, u64)>)>,
}

impl Module {
    fn prepare_step(&self, context: &mut Context, step: u64) {
        let (key, script) = (context.get_key(), self.script);
        context.set_voters(script.list_voters(key, step));
        let mut keys: Vec<_> =
            (0..=LATE_KEY).filter(|other| script.has_edge(key, *other, step)).collect();
        match (script, key, step) {
            (_, _, STEP_COUNT) => return,
            (Script::DuplicateNeighbor, ..) => keys.push(keys[0]),
            (Script::SkipVote(skipped), 2, _) if step == skipped => keys.retain(|key| *key != 0),
            (Script::RepeatVote, 2, FIRST_STEP) => send_vote(context, &[0], step),
            (Script::RepeatVoteInTimer, 2, FIRST_STEP) => context.set_timer(1, Duration::ZERO),
            _ => {}
        }
        send_vote(context, &keys, step);
    }
}

fn send_vote(context: &mut Context, keys: &[u64], step: u64) {
    context.send_vote(keys.iter().copied().map(Address::<Module>::new), &step).unwrap();
}

impl Actor for Module {
    const GROUP: u16 = 1;
    type Message = Script;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, script: &Script) {
        self.script = *script;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        if timer.id == 1 {
            return context.send_vote_for_step(FIRST_STEP, [Address::<Self>::new(0)], &0).unwrap();
        } else if context.get_key() == LATE_KEY {
            context.skip_to_step(END_STEP);
        }
        self.prepare_step(context, context.get_step().unwrap());
    }
}

impl StepActor for Module {
    type Vote = u64;
    const VOTER_GROUPS: &[u16] = &[Self::GROUP, Clock::GROUP];

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        let step = context.get_step().unwrap();
        self.steps.push((step, votes.map(|(voter, vote)| (voter, vote.unwrap())).collect()));
        self.prepare_step(context, step + 1);
    }
}

/// Votes for module 0.
#[derive(Serialize, Deserialize)]
struct Clock;

impl Actor for Clock {
    const GROUP: u16 = 2;
    /// A range of steps, and whether the votes have step numbers.
    type Message = (u64, u64, bool);

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(
        &mut self,
        context: &mut Context,
        _: ActorId,
        &(first, end, has_steps): &Self::Message,
    ) {
        for step in first..end {
            match has_steps {
                true => {
                    context.send_vote_for_step(step, [Address::<Module>::new(0)], &step).unwrap()
                }
                false => send_vote(context, &[0], step),
            }
        }
    }
}

fn build_app() -> App {
    App::new("vote-steps", 1).register_step_actor::<Module>().register::<Clock>()
}

fn list_modules(script: Script) -> Vec<Address<Module>> {
    (0..LATE_KEY + u64::from(script == Script::LateActor)).map(Address::new).collect()
}

fn start_script(script: Script) -> (TestCluster, Client) {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("driver");
    list_modules(script).into_iter().for_each(|module| client.send(module, &script).unwrap());
    (cluster, client)
}

#[track_caller]
fn wait_for_step(client: &Client, address: Address<Module>, step: u64) -> Module {
    wait_until("the module has run the step", || {
        let module = client.read(address).unwrap()?;
        (module.steps.last()?.0 >= step).then_some(module)
    })
}

#[track_caller]
fn check_steps(address: Address<Module>, module: &Module) {
    let first_step = if address.get_key() == LATE_KEY { END_STEP } else { 0 };
    for (step, actual) in (first_step..).zip(&module.steps) {
        let voters = module.script.list_voters(address.get_key(), step);
        assert_eq!(*actual, (step, voters.into_iter().map(|voter| (voter, step)).collect()));
    }
}

#[track_caller]
fn check_finished(client: &Client, script: Script) {
    for address in list_modules(script) {
        check_steps(address, &wait_for_step(client, address, STEP_COUNT - 1));
    }
    wait_until("no vote is queued", || (client.audit().unwrap().queued_count == 0).then_some(()));
}

#[track_caller]
fn check_suspended(client: &Client, expected_key: u64, expected_error: &str) {
    let fault = wait_until("an actor is suspended", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        nodes.flat_map(|node| node.shards).find_map(|mut shard| shard.faults.pop())
    });
    let ActorFault::Suspended { actor, error } = fault else { panic!("{fault:?}") };
    assert_eq!(actor.key, expected_key, "{error}");
    assert!(error.contains(expected_error), "{error}");
    let address = Address::new(0);
    check_steps(address, &client.read(address).unwrap().unwrap());
}

#[test]
fn duplicate_neighbor_gets_one_vote() {
    let (_cluster, client) = start_script(Script::DuplicateNeighbor);
    check_finished(&client, Script::DuplicateNeighbor);
}

#[test]
fn rewired_modules_take_the_votes_of_each_step() {
    for script in [Script::PruneVoter, Script::RemoveEdge, Script::LateVoter, Script::LateActor] {
        let (_cluster, client) = start_script(script);
        check_finished(&client, script);
    }
}

#[test]
fn pruned_clock_with_step_numbers_continues_through_a_restart_and_a_checkpoint() {
    let (mut cluster, client) = start_script(Script::PruneClock);
    client.send(CLOCK, &(0, FIRST_STEP + 3, true)).unwrap();
    wait_for_step(&client, Address::new(0), END_STEP - 1);
    cluster.stop_all();
    cluster.start_all();
    client.send(CLOCK, &(FIRST_STEP + 3, FIRST_STEP + 6, true)).unwrap();
    let directory = TempDir::new().unwrap();
    client.write_checkpoint_and_stop(directory.path()).unwrap();

    let checkpoint = Checkpoint::open(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app(), &checkpoint, 2);
    let client = cluster.connect("driver");
    client.send(CLOCK, &(FIRST_STEP + 6, STEP_COUNT, true)).unwrap();
    check_finished(&client, Script::PruneClock);
}

#[test]
fn pruned_clock_without_step_numbers_suspends_its_recipient() {
    let (_cluster, client) = start_script(Script::PruneClock);
    client.send(CLOCK, &(0, STEP_COUNT, false)).unwrap();
    check_suspended(&client, 0, "vote 11 of voter 2/9 has no step number");
}

#[test]
fn skipped_vote_suspends_its_recipient() {
    for step in [1, FIRST_STEP] {
        let (_cluster, client) = start_script(Script::SkipVote(step));
        check_suspended(&client, 0, &format!("voter 1/2 has sent no vote for step {step},"));
    }
}

#[test]
fn vote_that_is_repeated_in_one_turn_suspends_its_sender() {
    let (_cluster, client) = start_script(Script::RepeatVote);
    check_suspended(&client, 2, "sent actor 1/0 two votes for step 10");
}

#[test]
fn vote_that_is_repeated_in_a_later_turn_suspends_its_recipient() {
    let (_cluster, client) = start_script(Script::RepeatVoteInTimer);
    check_suspended(&client, 0, "voter 1/2 has sent two votes for step 10");
}
