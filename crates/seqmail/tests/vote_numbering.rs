//! A vote's step follows from the documented rules, also in actors that were stored without steps.

use std::collections::BTreeSet;
use std::fs::File;

use bytes::Bytes;
use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Context, StepActor, Votes,
};
use seqmail_core::checkpoint::{CheckpointReader, CheckpointWriter, Delivery, Record};
use seqmail_core::format::encode_value;
use seqmail_core::turn::Vote;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use self::Action::*;

/// Each vote's value is the step that it is meant for.
#[derive(Clone, Serialize, Deserialize)]
enum Action {
    /// The recipients' keys, and the value.
    Inferred(Vec<u64>, u64),
    Explicit(Vec<u64>, u64),
    SetVoters(Vec<u64>),
    Skip(u64),
    SetDelay(u64),
    /// Appends the actions of later steps.
    Plan(Vec<Vec<Action>>),
    /// An ordinary message, which only an actor without steps can send.
    Greet(u64),
}

#[derive(Default, Serialize, Deserialize)]
struct Module {
    plan: Vec<Vec<Action>>,
    message_count: usize,
    /// Each step's number and votes.
    steps: Vec<(Option<u64>, Vec<u64>)>,
}

impl Module {
    fn run_actions(&mut self, context: &mut Context, actions: &[Action]) {
        let list_addresses =
            |keys: &[u64]| keys.iter().copied().map(Address::<Self>::new).collect::<Vec<_>>();
        for action in actions {
            match action {
                Inferred(keys, step) => context.send_vote(list_addresses(keys), step).unwrap(),
                Explicit(keys, step) => {
                    context.send_vote_for_step(*step, list_addresses(keys), step).unwrap();
                }
                SetVoters(keys) => context.set_voters(list_addresses(keys)),
                Skip(step) => context.skip_to_step(*step),
                SetDelay(delay) => context.set_vote_delay::<Self>(*delay),
                Plan(steps) => self.plan.extend_from_slice(steps),
                Greet(key) => context.send(Address::<Self>::new(*key), &vec![]).unwrap(),
            }
        }
    }
}

impl Actor for Module {
    const GROUP: u16 = 1;
    type Message = Vec<Action>;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, actions: &Vec<Action>) {
        self.message_count += 1;
        self.run_actions(context, actions);
    }
}

impl StepActor for Module {
    type Vote = u64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        let actions = self.plan.get(self.steps.len()).cloned().unwrap_or_default();
        self.steps.push((context.get_step(), votes.map(|(_, vote)| vote.unwrap()).collect()));
        self.run_actions(context, &actions);
    }
}

fn build_app() -> App {
    App::new("vote-numbering", 1).register_step_actor::<Module>()
}

fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("driver");
    (cluster, client)
}

/// Returns once the turn is recorded.
fn run_turn(client: &Client, key: u64, actions: Vec<Action>) {
    let address = Address::<Module>::new(key);
    let read_count = || client.read(address).unwrap().map_or(0, |module| module.message_count);
    let count = read_count();
    client.send(address, &actions).unwrap();
    wait_until("the turn is recorded", || (read_count() > count).then_some(()));
}

fn build_plan(steps: std::ops::Range<u64>, list_actions: impl Fn(u64) -> Vec<Action>) -> Action {
    Plan(steps.map(list_actions).collect())
}

/// Waits until the actor has run the steps from `first_step`, each with its count of own votes.
#[track_caller]
fn check_steps(client: &Client, key: u64, first_step: u64, vote_counts: &[usize]) {
    let module = wait_until("the steps have run", || {
        assert_eq!(read_faults(client).next(), None);
        let module = client.read(Address::<Module>::new(key)).unwrap()?;
        (module.steps.len() >= vote_counts.len()).then_some(module)
    });
    let build_step = |(step, count): (u64, &usize)| (Some(step), vec![step; *count]);
    assert_eq!(module.steps, (first_step..).zip(vote_counts).map(build_step).collect::<Vec<_>>());
}

#[track_caller]
fn check_suspended(client: &Client, expected: &str) {
    let (_, error) =
        wait_until("an actor is suspended", || client.list_suspended_actors().unwrap().pop());
    assert!(error.contains(expected), "{error}");
}

fn wait_for_unknown_steps(client: &Client, keys: &[u64]) {
    let build_fault =
        |key: &u64| ActorFault::UnknownStep { actor: Address::<Module>::new(*key).into() };
    wait_until("the nodes report the unknown steps", || {
        let faults: Vec<_> = read_faults(client).collect();
        let has_all = keys.iter().all(|key| faults.contains(&build_fault(key)));
        (has_all && faults.len() == keys.len()).then_some(())
    });
}

fn write_checkpoint(client: &Client, directory: &TempDir) -> Checkpoint {
    client.write_checkpoint_and_stop(directory.path()).unwrap()
}

fn restore_cluster(checkpoint: &Checkpoint) -> (TestCluster, Client) {
    let cluster = TestCluster::restore(build_app(), checkpoint, 2);
    let client = cluster.connect("driver");
    (cluster, client)
}

/// Removes what format version 1 does not store: step numbers, in actors and in votes.
fn convert_to_version_1(checkpoint: &Checkpoint, directory: &TempDir) -> Checkpoint {
    let (reader, mut manifest) =
        CheckpointReader::new(File::open(checkpoint.get_path()).unwrap()).unwrap();
    manifest.description.voter_groups = Default::default();
    let path = directory.path().join("version-1");
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    let records: Vec<Record> = reader.map(Result::unwrap).collect();
    // Each pair that carries votes starts at number 1 in that version, and a reclaimable one at 2 now.
    let mut reclaimable_pairs = BTreeSet::new();
    for record in &records {
        if let Record::Actor(actor) = record {
            let recipients = actor.edge_history.iter().flat_map(|it| &it.reclaimable_recipients);
            reclaimable_pairs.extend(recipients.map(|recipient| (actor.id, *recipient)));
        }
    }
    let convert_sequence = |pair: (ActorId, ActorId), sequence: &mut u64| {
        *sequence = sequence.saturating_sub(reclaimable_pairs.contains(&pair).into());
    };
    // A handled vote stays in its sender's outbox until it is confirmed.
    let convert_message = |sender: ActorId, payload: &mut Bytes, deliveries: &mut [Delivery]| {
        if sender.group == Module::GROUP {
            *payload = [&[1], Vote::decode(payload).unwrap().value.unwrap()].concat().into();
        }
        for delivery in deliveries {
            convert_sequence((sender, delivery.recipient), &mut delivery.sequence);
        }
    };
    for mut record in records {
        match &mut record {
            Record::Actor(actor) => {
                for (sender, sequence) in &mut actor.inbound {
                    convert_sequence((*sender, actor.id), sequence);
                }
                for (recipient, sequence) in &mut actor.outbound {
                    convert_sequence((actor.id, *recipient), sequence);
                }
                (actor.vote_history, actor.edge_history, actor.step_progress) = (None, None, None);
            }
            Record::Sent { sender, payload, deliveries }
            | Record::Parked { sender, payload, deliveries } => {
                convert_message(*sender, payload, deliveries);
            }
        }
        writer.write_records(&encode_value(&record)).unwrap();
    }
    writer.finish().unwrap();
    Checkpoint::open(path).unwrap()
}

#[test]
fn explicit_first_vote_of_a_joiner_sets_its_lead() {
    let (_cluster, client) = start_cluster();
    let plan = build_plan(5..8, |step| vec![Inferred(vec![0], step + 1)]);
    run_turn(&client, 0, vec![Skip(5), Explicit(vec![0], 5), SetVoters(vec![0]), plan]);
    check_steps(&client, 0, 5, &[1; 4]);
}

#[test]
fn joiner_that_votes_in_several_turns_before_its_first_step_has_that_lead() {
    let (mut cluster, client) = start_cluster();
    run_turn(&client, 0, vec![Skip(5), Inferred(vec![0], 5), Inferred(vec![0], 6)]);
    cluster.stop_all();
    cluster.start_all();
    let plan = build_plan(5..8, |step| vec![Inferred(vec![0], step + 3)]);
    run_turn(&client, 0, vec![Inferred(vec![0], 7), SetVoters(vec![0]), plan]);
    check_steps(&client, 0, 5, &[1; 6]);
}

#[test]
fn recipient_that_is_new_in_step_1_gets_the_vote_of_step_0_after_an_explicit_first_vote() {
    let (_cluster, client) = start_cluster();
    let plan = build_plan(0..2, |step| vec![Inferred(vec![0, 1], step + 1)]);
    run_turn(&client, 1, vec![Skip(1), SetVoters(vec![0])]);
    run_turn(&client, 0, vec![Explicit(vec![0], 0), SetVoters(vec![0]), plan]);
    check_steps(&client, 1, 1, &[1; 2]);
}

#[test]
fn explicit_votes_for_one_neighbor_do_not_shift_the_votes_for_another() {
    let (_cluster, client) = start_cluster();
    run_turn(&client, 1, vec![SetVoters(vec![0])]);
    let plan =
        build_plan(0..3, |step| vec![Inferred(vec![0], step + 1), Explicit(vec![1], step + 3)]);
    let mut actions = vec![Inferred(vec![0], 0), SetVoters(vec![0]), plan];
    actions.extend((0..3).map(|step| Explicit(vec![1], step)));
    run_turn(&client, 0, actions);
    check_steps(&client, 0, 0, &[1; 4]);
    check_steps(&client, 1, 0, &[1; 6]);
}

#[test]
fn votes_of_a_first_step_and_second_initial_votes_can_be_ignored() {
    let (_cluster, client) = start_cluster();
    // Actor 1 is a layer between actors 0 and 2, and actor 3 skips the first two steps.
    run_turn(
        &client,
        1,
        vec![SetVoters(vec![0]), build_plan(0..3, |n| vec![Inferred(vec![2, 3], n)])],
    );
    let plan = Plan(vec![vec![SetVoters(vec![1])], vec![SetVoters(vec![0, 1])]]);
    run_turn(&client, 2, vec![SetVoters(vec![0]), plan]);
    run_turn(&client, 3, vec![Skip(2), SetVoters(vec![0, 1])]);
    run_turn(&client, 0, (0..3).map(|step| Inferred(vec![1, 2, 3], step)).collect());
    check_steps(&client, 2, 0, &[1, 1, 2]);
    check_steps(&client, 3, 2, &[2]);
}

#[test]
fn repeated_vote_is_reported_after_any_change_of_the_voters_and_a_restore() {
    for voters in [vec![1, 2], vec![2], vec![]] {
        let (_cluster, client) = start_cluster();
        run_turn(&client, 0, vec![SetVoters(vec![1]), Plan(vec![vec![SetVoters(voters)]])]);
        run_turn(&client, 1, vec![Explicit(vec![0], 0)]);
        check_steps(&client, 0, 0, &[1]);
        let directory = TempDir::new().unwrap();
        let (_cluster, client) = restore_cluster(&write_checkpoint(&client, &directory));
        run_turn(&client, 1, vec![Explicit(vec![0], 0)]);
        check_suspended(&client, "voter 1/1 has sent two votes for step 0");
    }
}

/// Actors 0 and 1 vote for both. Actor 0 ignores actor 1 in `ignored_step`.
fn plan_pair(key: u64, steps: std::ops::Range<u64>, ignored_step: u64) -> Action {
    build_plan(steps, |step| {
        let is_ignored = (key, step + 1) == (0, ignored_step);
        let voters = if is_ignored { vec![0] } else { vec![0, 1] };
        vec![SetVoters(voters), Inferred(vec![0, 1], step + 1)]
    })
}

fn start_pair(client: &Client, step_count: u64, ignored_step: u64) {
    for key in 0..2 {
        let plan = plan_pair(key, 0..step_count - 1, ignored_step);
        run_turn(client, key, vec![SetVoters(vec![0, 1]), Inferred(vec![0, 1], 0), plan]);
    }
}

#[test]
fn actors_whose_type_gains_steps_start_at_step_0_whatever_they_have_sent() {
    let cluster = TestCluster::start(App::new("vote-numbering", 1).register::<Module>());
    let client = cluster.connect("driver");
    run_turn(&client, 0, vec![Greet(1), Greet(1)]);
    wait_until("the greetings are handled", || {
        client.read(Address::<Module>::new(1)).unwrap().filter(|module| module.message_count == 2)
    });
    let directory = TempDir::new().unwrap();
    let (_cluster, client) = restore_cluster(&write_checkpoint(&client, &directory));
    start_pair(&client, 5, 2);
    check_steps(&client, 0, 0, &[2, 2, 1, 2, 2]);
}

#[test]
fn actors_of_version_1_that_have_not_voted_start_at_step_0() {
    let (_cluster, client) = start_cluster();
    (0..2).for_each(|key| run_turn(&client, key, vec![]));
    let directory = TempDir::new().unwrap();
    let checkpoint = convert_to_version_1(&write_checkpoint(&client, &directory), &directory);
    let (_cluster, client) = restore_cluster(&checkpoint);
    start_pair(&client, 5, 2);
    check_steps(&client, 0, 0, &[2, 2, 1, 2, 2]);
}

#[test]
fn actors_of_version_1_continue_at_their_step_and_discard_an_ignored_vote_of_that_version() {
    let (_cluster, client) = start_cluster();
    let plan = Plan(vec![vec![], vec![], vec![SetVoters(vec![1])], vec![SetVoters(vec![1, 2])]]);
    run_turn(&client, 0, vec![SetVoters(vec![1, 2]), plan]);
    run_turn(&client, 1, (0..2).map(|step| Inferred(vec![0], step)).collect());
    run_turn(&client, 2, (0..4).map(|step| Inferred(vec![0], step)).collect());
    check_steps(&client, 0, 0, &[2, 2]);
    let directory = TempDir::new().unwrap();
    let checkpoint = convert_to_version_1(&write_checkpoint(&client, &directory), &directory);
    let (_cluster, client) = restore_cluster(&checkpoint);
    run_turn(&client, 1, (2..5).map(|step| Inferred(vec![0], step)).collect());
    run_turn(&client, 2, vec![Inferred(vec![0], 4)]);
    check_steps(&client, 0, 0, &[2, 2, 2, 1, 2]);
}

#[test]
fn paused_layer_of_version_1_votes_for_the_next_step_of_its_recipient() {
    let (_cluster, client) = start_cluster();
    let plan = vec![vec![Inferred(vec![0], 0)], vec![Inferred(vec![0], 1), SetVoters(vec![])]];
    run_turn(&client, 0, vec![SetVoters(vec![1])]);
    run_turn(&client, 1, vec![SetVoters(vec![2]), Plan(plan)]);
    run_turn(&client, 2, (0..2).map(|step| Inferred(vec![1], step)).collect());
    check_steps(&client, 0, 0, &[1, 1]);
    let directory = TempDir::new().unwrap();
    let checkpoint = convert_to_version_1(&write_checkpoint(&client, &directory), &directory);
    let (_cluster, client) = restore_cluster(&checkpoint);
    let plan = build_plan(2..5, |step| vec![Explicit(vec![0], step)]);
    run_turn(&client, 1, vec![Skip(2), SetVoters(vec![2]), plan]);
    run_turn(&client, 2, (2..5).map(|step| Inferred(vec![1], step)).collect());
    check_steps(&client, 0, 0, &[1; 5]);
}

/// Actors 0 and 1 vote for each other and for actor 2. Those in `paused_keys` remove their voters in
/// step 2, in which neither votes. After an upgrade, a message resumes them.
fn check_paused_actors(paused_keys: &[u64]) {
    let run_steps = |client: &Client, steps: std::ops::Range<u64>| {
        for key in 0..2 {
            let vote = |step| Inferred(vec![1 - key, 2], step);
            let plan = build_plan(steps.clone(), |step| match step + 1 < steps.end {
                true => vec![vote(step + 1)],
                false => Vec::from_iter(paused_keys.contains(&key).then_some(SetVoters(vec![]))),
            });
            run_turn(client, key, vec![SetVoters(vec![1 - key]), vote(steps.start), plan]);
        }
        for (key, vote_count) in [(0, 1), (1, 1), (2, 2)] {
            let module = wait_until("the steps have run", || {
                assert_eq!(read_faults(client).next(), None);
                let module = client.read(Address::<Module>::new(key)).unwrap()?;
                (module.steps.len() as u64 >= steps.end.min(4)).then_some(module)
            });
            for (step, (_, votes)) in (0..).zip(module.steps) {
                assert_eq!(votes, vec![step; vote_count]);
            }
        }
    };
    let (_cluster, client) = start_cluster();
    run_turn(&client, 2, vec![SetVoters(vec![0, 1])]);
    run_steps(&client, 0..3);
    let directory = TempDir::new().unwrap();
    let checkpoint = convert_to_version_1(&write_checkpoint(&client, &directory), &directory);
    let (_cluster, client) = restore_cluster(&checkpoint);
    wait_for_unknown_steps(&client, paused_keys);
    paused_keys.iter().for_each(|key| run_turn(&client, *key, vec![Skip(3), SetDelay(1)]));
    run_steps(&client, 3..8);
    check_steps(&client, 2, 0, &[2; 8]);
}

#[test]
fn paused_actors_of_version_1_do_not_restart_at_step_0() {
    check_paused_actors(&[0, 1]);
}

#[test]
fn paused_actor_in_a_checkpoint_of_version_1_takes_the_votes_of_one_with_voters() {
    check_paused_actors(&[1]);
}

#[test]
fn receiver_whose_type_gains_steps_starts_at_step_0() {
    let cluster = TestCluster::start(App::new("vote-numbering", 1).register::<Module>());
    let client = cluster.connect("driver");
    run_turn(&client, 1, vec![Greet(0)]);
    wait_until("the greeting is handled", || client.read(Address::<Module>::new(0)).unwrap());
    let directory = TempDir::new().unwrap();
    let (_cluster, client) = restore_cluster(&write_checkpoint(&client, &directory));
    start_pair(&client, 5, 2);
    check_steps(&client, 0, 0, &[2, 2, 1, 2, 2]);
}

/// Actor 0 has run two steps, and has had voter 2 only in the second.
fn restore_rewired_actor() -> (TestCluster, Client) {
    let (_cluster, client) = start_cluster();
    run_turn(&client, 0, vec![SetVoters(vec![1]), Plan(vec![vec![SetVoters(vec![1, 2])]])]);
    run_turn(&client, 1, (0..2).map(|step| Inferred(vec![0], step)).collect());
    run_turn(&client, 2, vec![Explicit(vec![0], 1)]);
    check_steps(&client, 0, 0, &[1, 2]);
    let directory = TempDir::new().unwrap();
    let checkpoint = convert_to_version_1(&write_checkpoint(&client, &directory), &directory);
    restore_cluster(&checkpoint)
}

#[test]
fn rewired_actor_of_version_1_runs_messages_and_no_step_until_it_skips() {
    let (_cluster, client) = restore_rewired_actor();
    wait_for_unknown_steps(&client, &[0]);
    (1..=2).for_each(|key| run_turn(&client, key, vec![Explicit(vec![0], 2)]));
    let address = Address::<Module>::new(0);
    wait_until("both votes have arrived", || {
        client.inspect(address).unwrap()?.step.filter(|step| step.missing_voters.is_empty())
    });
    // A ready step would run before the second of these messages.
    (0..2).for_each(|_| run_turn(&client, 0, vec![]));
    assert_eq!(client.read(address).unwrap().unwrap().steps.len(), 2);
    run_turn(&client, 0, vec![Skip(2)]);
    check_steps(&client, 0, 0, &[1, 2, 2]);
}

#[test]
fn rewired_actor_of_version_1_cannot_vote_until_it_skips() {
    let (_cluster, client) = restore_rewired_actor();
    client.send(Address::<Module>::new(0), &vec![Explicit(vec![1], 2)]).unwrap();
    let (_, error) =
        wait_until("an actor is suspended", || client.list_suspended_actors().unwrap().pop());
    assert!(error.contains("Call skip_to_step"), "{error}");
}

#[test]
fn votes_that_arrive_while_the_step_is_unknown_are_checked_after_a_skip_to_step_0() {
    let (_cluster, client) = restore_rewired_actor();
    (1..=2).for_each(|key| run_turn(&client, key, vec![Explicit(vec![0], 2)]));
    wait_until("both votes have arrived", || {
        let step = client.inspect(Address::<Module>::new(0)).unwrap()?.step;
        step.filter(|step| step.missing_voters.is_empty())
    });
    run_turn(&client, 0, vec![Skip(0)]);
    check_suspended(&client, "has sent no vote for step 0");
}

fn upgrade_from_version_1(client: &Client) -> (TestCluster, Client) {
    let directory = TempDir::new().unwrap();
    restore_cluster(&convert_to_version_1(&write_checkpoint(client, &directory), &directory))
}

/// Actor 0 has run two steps, and has sent actor 3 one vote, for step 2.
fn restore_actor_with_late_edge() -> (TestCluster, Client) {
    let (_cluster, client) = start_cluster();
    let plan =
        build_plan(0..4, |step| Vec::from_iter((step > 0).then(|| Inferred(vec![3], step + 1))));
    run_turn(&client, 0, vec![SetVoters(vec![1]), plan]);
    run_turn(&client, 1, (0..2).map(|step| Inferred(vec![0], step)).collect());
    check_steps(&client, 0, 0, &[1, 1]);
    let (cluster, client) = upgrade_from_version_1(&client);
    wait_for_unknown_steps(&client, &[0]);
    run_turn(&client, 1, (2..4).map(|step| Inferred(vec![0], step)).collect());
    (cluster, client)
}

#[test]
fn lead_is_not_inferred_after_an_unknown_step() {
    let (_cluster, client) = restore_actor_with_late_edge();
    run_turn(&client, 0, vec![Skip(2)]);
    check_suspended(&client, "Pass the step of each vote, or call set_vote_delay");
}

#[test]
fn declared_lead_applies_after_an_unknown_step() {
    let (_cluster, client) = restore_actor_with_late_edge();
    run_turn(&client, 0, vec![Skip(2), SetDelay(1)]);
    check_steps(&client, 0, 0, &[1; 4]);
    run_turn(&client, 3, vec![Skip(2), SetVoters(vec![0])]);
    check_steps(&client, 3, 2, &[1; 3]);
}

#[test]
fn vote_for_a_step_before_a_declared_one_suspends_its_recipient() {
    let (_cluster, client) = restore_rewired_actor();
    run_turn(&client, 0, vec![Skip(2)]);
    run_turn(&client, 2, vec![Explicit(vec![0], 1)]);
    check_suspended(&client, "voter 1/2 has sent a vote for step 1, which ran under a release");
}

#[test]
fn second_skip_after_an_unknown_step_discards_earlier_votes() {
    let (_cluster, client) = restore_rewired_actor();
    run_turn(&client, 0, vec![Skip(2), Skip(4)]);
    (1..=2).for_each(|key| run_turn(&client, key, (1..5).map(|n| Explicit(vec![0], n)).collect()));
    let module = wait_until("the step has run", || {
        assert_eq!(read_faults(&client).next(), None);
        client.read(Address::<Module>::new(0)).unwrap().filter(|it| it.steps.len() == 3)
    });
    assert_eq!(module.steps[2], (Some(4), vec![4, 4]));
}

/// Actors 0 and 2 have run two steps with voter 1. In step 2, actor 0 first votes for actor 2.
fn restore_regular_actors() -> (TestCluster, Client) {
    let (_cluster, client) = start_cluster();
    let plan = build_plan(0..3, |step| Vec::from_iter((step == 2).then(|| Inferred(vec![2], 3))));
    run_turn(&client, 0, vec![SetVoters(vec![1]), plan]);
    let plan = Plan(vec![vec![], vec![], vec![SetVoters(vec![0, 1])]]);
    run_turn(&client, 2, vec![SetVoters(vec![1]), plan]);
    run_turn(&client, 1, (0..2).map(|step| Inferred(vec![0, 2], step)).collect());
    [0, 2].into_iter().for_each(|key| check_steps(&client, key, 0, &[1, 1]));
    upgrade_from_version_1(&client)
}

#[test]
fn first_step_after_an_upgrade_does_not_make_an_actor_a_layer() {
    let (_cluster, client) = restore_regular_actors();
    run_turn(&client, 1, (2..4).map(|step| Inferred(vec![0, 2], step)).collect());
    check_steps(&client, 2, 0, &[1, 1, 1, 2]);
}

#[test]
fn vote_for_a_step_before_a_derived_one_suspends_its_recipient() {
    let (_cluster, client) = restore_regular_actors();
    run_turn(&client, 3, vec![Inferred(vec![2], 0)]);
    check_suspended(&client, "voter 1/3 has sent a vote for step 0, which ran under a release");
}

#[test]
fn type_that_lost_its_steps_in_version_2_starts_at_step_0_when_it_regains_them() {
    let (_cluster, client) = start_cluster();
    run_turn(&client, 0, vec![SetVoters(vec![1])]);
    run_turn(&client, 1, (0..2).map(|step| Explicit(vec![0], step)).collect());
    check_steps(&client, 0, 0, &[1, 1]);
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let checkpoint = write_checkpoint(&client, &directories[0]);
    // Version 2 has no voter groups, so the program without steps leaves the step numbers as they are.
    let (reader, mut manifest) =
        CheckpointReader::new(File::open(checkpoint.get_path()).unwrap()).unwrap();
    manifest.description.voter_groups = Default::default();
    let path = directories[0].path().join("version-2");
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    reader.for_each(|record| writer.write_records(&encode_value(&record.unwrap())).unwrap());
    writer.finish().unwrap();
    let app = App::new("vote-numbering", 1).register::<Module>();
    let cluster = TestCluster::restore(app, &Checkpoint::open(path).unwrap(), 2);
    let checkpoint = write_checkpoint(&cluster.connect("driver"), &directories[1]);
    let (_cluster, client) = restore_cluster(&checkpoint);
    run_turn(&client, 0, vec![SetVoters(vec![1])]);
    run_turn(&client, 1, (0..3).map(|step| Explicit(vec![0], step)).collect());
    let steps = wait_until("step 2 has run", || {
        let steps = client.read(Address::<Module>::new(0)).unwrap()?.steps;
        (steps.last()?.0 == Some(2)).then_some(steps)
    });
    assert_eq!(steps, [0, 1, 0, 1, 2].map(|step| (Some(step), vec![step])));
}
