//! Step actors on in-process nodes.

use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Client, Context, SendError, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};

const CELL_COUNT: u64 = 30;
const OFFSETS: [u64; 3] = [1, 7, 18];

/// Folds its votes in the order in which it gets them, up to the step that the client names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Cell {
    key: u64,
    value: f64,
    step_count: u32,
    final_step_count: u32,
}

impl Cell {
    fn get_vote(&self) -> Option<f64> {
        (!(self.key + u64::from(self.step_count)).is_multiple_of(5)).then_some(self.value)
    }

    fn list_voters(&self) -> Vec<u64> {
        let mut voters = OFFSETS.map(|offset| (self.key + CELL_COUNT - offset) % CELL_COUNT);
        voters.sort_unstable();
        voters.into()
    }

    fn run_step(&mut self, votes: impl Iterator<Item = (u64, Option<f64>)>) {
        for (voter, vote) in votes {
            self.value = (self.value * 3.7 + vote.unwrap_or(voter as f64)).fract();
        }
        self.step_count += 1;
    }

    fn send_votes(&self, context: &mut Context) {
        let recipients =
            OFFSETS.map(|offset| Address::<Self>::new((self.key + offset) % CELL_COUNT));
        match self.get_vote() {
            _ if self.step_count == self.final_step_count => {}
            Some(vote) => context.send_vote(recipients, &vote).unwrap(),
            None => context.send_empty_vote(recipients).unwrap(),
        }
    }
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = u32;

    fn create(key: u64) -> Self {
        Self { key, value: 0.1 / (1 + key) as f64, ..Self::default() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, final_step_count: &u32) {
        self.final_step_count = *final_step_count;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.set_voters(self.list_voters().into_iter().map(Address::<Self>::new));
        self.send_votes(context);
    }
}

impl StepActor for Cell {
    type Vote = f64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, f64>) {
        self.run_step(votes.map(|(voter, vote)| (voter.key, vote)));
        self.send_votes(context);
    }
}

/// Sends what the client tells it to, and reports the outcome.
#[derive(Serialize, Deserialize)]
struct Sensor<const GROUP: u16>;

#[derive(Serialize, Deserialize)]
enum Instruction {
    Vote(Vec<u8>),
    VoteForStep(u64, Vec<u8>),
    EmptyVote,
    Send,
    Multicast,
}

impl<const GROUP: u16> Actor for Sensor<GROUP> {
    const GROUP: u16 = GROUP;
    type Message = Instruction;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, instruction: &Instruction) {
        let result = match instruction {
            Instruction::Vote(bytes) => context.send_vote([RECORDER], &bytes[..]),
            Instruction::VoteForStep(step, bytes) => {
                context.send_vote_for_step(*step, [RECORDER], &bytes[..])
            }
            Instruction::EmptyVote => context.send_empty_vote([RECORDER]),
            Instruction::Multicast => context.multicast([RECORDER], &Vec::new()),
            Instruction::Send => {
                let error = context.send(RECORDER, &vec![Address::<Voter>::new(1).into()]).err();
                return context.send_to(sender, &error).unwrap();
            }
        };
        context.send_to(sender, &result.err().map(|refusals| refusals.0[0].1)).unwrap();
    }
}

type Voter = Sensor<2>;
type Outsider = Sensor<3>;
type Step = Vec<(u64, Option<Vec<u8>>)>;

/// Takes its voters from each ordinary message, and keeps the votes of each step.
#[derive(Serialize, Deserialize)]
struct Recorder {
    steps: Vec<Step>,
}

const RECORDER: Address<Recorder> = Address::new(0);

impl Actor for Recorder {
    const GROUP: u16 = 4;
    type Message = Vec<ActorId>;

    fn create(_: u64) -> Self {
        Self { steps: Vec::new() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, voters: &Vec<ActorId>) {
        context.set_voters(voters.iter().copied());
    }
}

impl StepActor for Recorder {
    type Vote = [u8];
    const VOTER_GROUPS: &[u16] = &[Voter::GROUP];

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, [u8]>) {
        self.steps.push(votes.map(|(voter, vote)| (voter.key, vote.map(Vec::from))).collect());
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let app = App::new("steps", 1).register::<Voter>().register::<Outsider>();
    let cluster =
        TestCluster::start(app.register_step_actor::<Cell>().register_step_actor::<Recorder>());
    let client = cluster.connect("driver");
    (cluster, client)
}

fn instruct<const GROUP: u16>(client: &Client, key: u64, what: Instruction) -> Option<SendError> {
    client.send(Address::<Sensor<GROUP>>::new(key), &what).unwrap();
    client.receive().unwrap().decode::<Option<SendError>>().unwrap()
}

fn set_voters(client: &Client, keys: &[u64]) {
    let voters = keys.iter().map(|key| Address::<Voter>::new(*key).into()).collect();
    client.send(RECORDER, &voters).unwrap();
}

#[track_caller]
fn wait_for_steps(client: &Client, count: usize) -> Vec<Step> {
    let read_steps = || Some(client.read(RECORDER).unwrap()?.steps);
    wait_until("the steps have run", || read_steps().filter(|steps| steps.len() >= count))
}

#[test]
fn result_is_bit_identical_to_a_serial_run_through_failures() {
    const STEP_COUNT: u32 = 400;
    let create_cell = |key| Cell { final_step_count: STEP_COUNT, ..Cell::create(key) };
    let mut expected: Vec<_> = (0..CELL_COUNT).map(create_cell).collect();
    for _ in 0..STEP_COUNT {
        let votes: Vec<_> = expected.iter().map(Cell::get_vote).collect();
        for cell in &mut expected {
            cell.run_step(cell.list_voters().into_iter().map(|key| (key, votes[key as usize])));
        }
    }

    let (mut cluster, client) = start_cluster();
    let addresses: Vec<_> = (0..CELL_COUNT).map(Address::<Cell>::new).collect();
    addresses.iter().for_each(|address| client.send(*address, &STEP_COUNT).unwrap());
    let wait_for_step = |step_count| {
        wait_until("every cell has reached the step", || {
            let cells = client.read_many(&addresses).unwrap().into_iter();
            let advanced = cells.map(|cell| cell.filter(|cell| cell.step_count >= step_count));
            advanced.collect::<Option<Vec<_>>>()
        })
    };
    wait_for_step(20);
    cluster.stop_node(0);
    wait_for_step(150);
    cluster.start_node(0);
    cluster.stop_all();
    cluster.start_all();
    assert_eq!(wait_for_step(STEP_COUNT), expected);
}

#[test]
fn early_votes_wait_and_come_sorted_by_voter() {
    let (_cluster, client) = start_cluster();
    let votes = [(9, Some(vec![1])), (9, None), (9, Some(vec![3])), (2, Some(vec![])), (2, None)];
    for (key, vote) in votes {
        let instruction = vote.map_or(Instruction::EmptyVote, Instruction::Vote);
        assert_eq!(instruct::<2>(&client, key, instruction), None);
    }
    set_voters(&client, &[9, 2]);
    let expected = [vec![(2, Some(vec![])), (9, Some(vec![1]))], vec![(2, None), (9, None)]];
    assert_eq!(wait_for_steps(&client, 2), expected);

    assert_eq!(instruct::<2>(&client, 5, Instruction::VoteForStep(2, vec![7])), None);
    set_voters(&client, &[5, 9]);
    assert_eq!(wait_for_steps(&client, 3)[2..], [[(5, Some(vec![7])), (9, Some(vec![3]))]]);
}

#[test]
fn votes_and_ordinary_messages_are_never_confused() {
    let (_cluster, client) = start_cluster();
    for instruction in [Instruction::Send, Instruction::Multicast] {
        assert_eq!(instruct::<2>(&client, 1, instruction), Some(SendError::VoteExpected(4)));
    }
    assert_eq!(instruct::<3>(&client, 1, Instruction::EmptyVote), Some(SendError::NotAVoter(4)));

    // The outsider's ordinary message makes actor 1 the only voter.
    assert_eq!(instruct::<3>(&client, 1, Instruction::Send), None);
    assert_eq!(instruct::<2>(&client, 1, Instruction::Vote(vec![8])), None);
    assert_eq!(wait_for_steps(&client, 1), [[(1, Some(vec![8]))]]);
}

#[test]
fn voter_outside_the_voter_groups_suspends_the_actor() {
    let (_cluster, client) = start_cluster();
    client.send(RECORDER, &vec![Address::<Outsider>::new(1).into()]).unwrap();
    let fault = wait_until("the actor is suspended", || {
        let nodes = client.get_status().unwrap().nodes.into_iter();
        nodes
            .flat_map(|node| node.status)
            .flat_map(|node| node.shards)
            .find_map(|mut shard| shard.faults.pop())
    });
    let error = "voter 3/1 is not in the voter groups [2]".to_owned();
    assert_eq!(fault, ActorFault::Suspended { actor: RECORDER.into(), error });
}
