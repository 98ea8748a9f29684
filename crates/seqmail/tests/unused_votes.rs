//! A step actor without voters keeps its votes within a bound, unless a timeout discards them.

use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Activity, Actor, ActorFault, ActorId, Address, App, Client, Context, Limits, Reduction,
    ReductionPlan, StepActor, Timeouts, Votes,
};
use seqmail_core::metrics::DelayCause;
use serde::{Deserialize, Serialize};

const STEP_COUNT: u64 = 100;
const SOURCE: Address<Source> = Address::new(0);
const SOURCE_OF_LARGE_VOTES: Address<Source> = Address::new(1);
const LARGE_VOTE_BYTES: usize = 200 << 10;
const READER: Address<Reader> = Address::new(0);

/// A step number, and padding.
type Value = (u64, Vec<u8>);

/// Its message adds `STEP_COUNT` steps, and says whether they contribute or vote for the reader.
#[derive(Default, Serialize, Deserialize)]
struct Source {
    step_count: u64,
    should_contribute: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Reader {
    steps: Vec<u64>,
    has_set_voters: bool,
}

struct Broadcast;

impl Reduction for Broadcast {
    const GROUP: u16 = 3;
    type Contributor = Source;
    type Recipient = Reader;
    type Value = Value;
}

impl Actor for Source {
    const GROUP: u16 = 1;
    type Message = bool;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, should_contribute: &bool) {
        self.should_contribute = *should_contribute;
        context.set_voters([Address::<Self>::new(context.get_key())]);
        context.send_empty_vote([Address::<Self>::new(context.get_key())]).unwrap();
    }
}

impl StepActor for Source {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        let is_large = context.get_key() == SOURCE_OF_LARGE_VOTES.get_key();
        let value = (self.step_count, vec![0; if is_large { LARGE_VOTE_BYTES } else { 1000 }]);
        match self.should_contribute {
            true => context.contribute::<Broadcast>(Some(&value)).unwrap(),
            false => context.send_vote([READER], &value).unwrap(),
        }
        self.step_count += 1;
        if !self.step_count.is_multiple_of(STEP_COUNT) {
            context.send_empty_vote([Address::<Self>::new(context.get_key())]).unwrap();
        }
    }
}

impl Actor for Reader {
    const GROUP: u16 = 2;
    /// The step to skip to, and the voter. The reader's own address leaves the voters unset.
    type Message = (Option<u64>, Option<ActorId>);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &(step, voter): &Self::Message) {
        step.into_iter().for_each(|step| context.skip_to_step(step));
        if voter != Some(READER.into()) {
            context.set_voters(voter);
            self.has_set_voters = true;
        }
    }
}

impl StepActor for Reader {
    const VOTER_GROUPS: &[u16] = &[Source::GROUP];
    type Vote = Value;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, Value>) {
        let value = votes.next().map_or_else(|| context.get_result::<Broadcast>(), |vote| vote.1);
        self.steps.push(value.unwrap().0);
        assert_eq!(self.steps.last().copied(), context.get_step());
    }
}

fn start_cluster() -> (TestCluster, Client) {
    start_cluster_with_timeout(Duration::from_millis(100))
}

fn start_cluster_with_timeout(unused_votes: Duration) -> (TestCluster, Client) {
    let app = App::new("unused-votes", 1).register_step_actor::<Source>();
    let app = app.register_step_actor::<Reader>().register_reduction::<Broadcast>();
    let limits = Limits {
        actor_backlog_bytes: 4 << 10,
        shard_inbox_bytes: 16 << 10,
        lane_queue_bytes: 1 << 20,
        ..Limits::default()
    };
    let mut cluster = TestCluster::start_with_limits(app, limits);
    cluster.stop_all();
    cluster.timeouts.park_delay = Duration::from_millis(1);
    cluster.timeouts.unused_votes = unused_votes;
    cluster.start_all();
    let client = cluster.connect("driver");
    (cluster, client)
}

fn wait_for_source(client: &Client, step_count: u64) {
    wait_until("the source has run its steps", || {
        client.read(SOURCE).unwrap().filter(|source| source.step_count == step_count)
    });
}

fn wait_for_discards(client: &Client) {
    wait_until("most votes are discarded", || {
        (client.audit().unwrap().queued_count < 10).then_some(())
    });
}

#[track_caller]
fn check_reader(client: &Client, first_step: u64) {
    let reader = wait_until("the reader has run its steps", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(READER).unwrap().filter(|reader| reader.steps.len() as u64 >= STEP_COUNT)
    });
    assert_eq!(reader.steps, Vec::from_iter(first_step..first_step + STEP_COUNT));
}

#[test]
fn pruned_actor_does_not_stop_its_voters_and_never_takes_another_vote() {
    let (mut cluster, client) = start_cluster();
    client.send(READER, &(None, None)).unwrap();
    for round in 1..=2 {
        client.send(SOURCE, &false).unwrap();
        wait_for_source(&client, round * STEP_COUNT);
        wait_for_discards(&client);
        // The decision to discard is durable.
        cluster.stop_all();
        cluster.timeouts.unused_votes = Duration::from_secs(3600);
        cluster.start_all();
    }
    assert!(client.measure_backlog(&cluster.app).unwrap().is_drained());
    client.send(READER, &(None, Some(SOURCE.into()))).unwrap();
    let fault = wait_until("the reader is suspended", || read_faults(&client).next());
    let ActorFault::Suspended { error, .. } = fault else { panic!("{fault:?}") };
    assert!(error.contains("the next step is 0") && error.contains("unused_votes"), "{error}");
}

#[test]
fn absent_recipient_does_not_stop_a_reduction_and_can_join_it() {
    let (cluster, client) = start_cluster();
    check_late_recipient(&cluster, client);
}

#[test]
fn configured_recipient_does_not_stop_a_reduction_and_can_join_it() {
    let (cluster, client) = start_cluster();
    client.send(READER, &(None, Some(READER.into()))).unwrap();
    wait_until("the reader exists", || client.read(READER).unwrap());
    check_late_recipient(&cluster, client);
}

fn check_late_recipient(cluster: &TestCluster, client: Client) {
    client.start_reduction(&ReductionPlan::new::<Broadcast>([0], [0], 0).unwrap()).unwrap();
    client.send(SOURCE, &true).unwrap();
    wait_for_source(&client, STEP_COUNT);
    wait_for_discards(&client);
    wait_until("the remaining results do not prevent a finish", || {
        client.measure_backlog(&cluster.app).unwrap().is_drained().then_some(())
    });
    client.send(READER, &(Some(STEP_COUNT), Some(Broadcast::get_voter(0)))).unwrap();
    wait_until("the reader has joined", || {
        client.read(READER).unwrap().filter(|it| it.has_set_voters)
    });
    client.send(SOURCE, &true).unwrap();
    check_reader(&client, STEP_COUNT);
}

#[test]
fn actor_that_is_not_set_up_or_has_skipped_keeps_its_votes() {
    let (_cluster, client) = start_cluster();
    for first_step in [0, 2 * STEP_COUNT] {
        client.send(SOURCE, &false).unwrap();
        wait_until("the source has sent what it can", || {
            let is_finished = client.read(SOURCE).unwrap()?.step_count == first_step + STEP_COUNT;
            let activity = client.inspect(SOURCE).unwrap()?.activity;
            (is_finished || activity == Activity::WaitingForRoom).then_some(())
        });
        std::thread::sleep(Duration::from_millis(500));
        client.send(READER, &(None, Some(SOURCE.into()))).unwrap();
        wait_until("the reader has taken every vote", || {
            let last_step = *client.read(READER).unwrap()?.steps.last()?;
            (last_step + 1 == first_step + STEP_COUNT).then_some(())
        });
        client.send(READER, &(Some(first_step + 2 * STEP_COUNT), None)).unwrap();
        client.send(SOURCE, &false).unwrap();
        wait_for_source(&client, first_step + 2 * STEP_COUNT);
    }
}

/// Pauses the reader, and returns the source's step count a while after it has sent 4 MiB.
fn fill_reader(client: &Client) -> u64 {
    client.send(READER, &(None, None)).unwrap();
    client.send(SOURCE_OF_LARGE_VOTES, &false).unwrap();
    wait_until("the reader's queue has reached its bound", || {
        let step_count = client.read(SOURCE_OF_LARGE_VOTES).unwrap()?.step_count;
        (step_count * LARGE_VOTE_BYTES as u64 >= 4 << 20).then_some(())
    });
    std::thread::sleep(Duration::from_secs(2));
    client.read(SOURCE_OF_LARGE_VOTES).unwrap().unwrap().step_count
}

#[test]
fn actor_that_resumes_after_a_long_pause_without_voters_takes_every_vote() {
    let (_cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    client.send(READER, &(None, None)).unwrap();
    client.send(SOURCE, &false).unwrap();
    wait_for_source(&client, STEP_COUNT);
    client.send(READER, &(None, Some(SOURCE.into()))).unwrap();
    check_reader(&client, 0);
}

#[test]
fn recipient_that_is_created_late_takes_every_result() {
    let (_cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    check_results_are_kept(&client);
}

#[test]
fn recipient_that_starts_late_takes_every_result() {
    let (_cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    client.send(READER, &(Some(0), Some(READER.into()))).unwrap();
    check_results_are_kept(&client);
}

/// Runs all steps of a reduction before the reader sets its voters.
fn check_results_are_kept(client: &Client) {
    client.start_reduction(&ReductionPlan::new::<Broadcast>([0], [0], 0).unwrap()).unwrap();
    client.send(SOURCE, &true).unwrap();
    wait_for_source(client, STEP_COUNT);
    client.send(READER, &(None, Some(Broadcast::get_voter(0)))).unwrap();
    check_reader(client, 0);
}

/// The message that creates the reader could come from the source's last step.
#[test]
fn actor_that_does_not_exist_yet_does_not_stop_its_voter_for_good() {
    let (_cluster, client) = start_cluster();
    client.send(SOURCE, &false).unwrap();
    wait_for_source(&client, STEP_COUNT);
    client.send(READER, &(None, Some(SOURCE.into()))).unwrap();
    check_reader(&client, 0);
}

#[test]
fn paused_actor_has_a_bounded_queue_and_takes_every_vote() {
    let (_cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    let step_count = fill_reader(&client);
    assert!(step_count as usize * LARGE_VOTE_BYTES < 16 << 20, "{step_count} votes are queued");
    client.send(READER, &(None, Some(SOURCE_OF_LARGE_VOTES.into()))).unwrap();
    check_reader(&client, 0);
}

#[test]
fn full_actor_that_skips_all_steps_releases_its_voters() {
    let (cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    fill_reader(&client);
    wait_for_full_reader(&client);
    client.send(READER, &(Some(1 << 60), None)).unwrap();
    wait_until("the source has run its steps", || {
        client.read(SOURCE_OF_LARGE_VOTES).unwrap().filter(|it| it.step_count == STEP_COUNT)
    });
    wait_until("nothing prevents a finish", || {
        client.measure_backlog(&cluster.app).unwrap().is_drained().then_some(())
    });
}

/// Nothing distinguishes this removal from the pause above.
#[test]
fn actor_that_only_removes_its_voters_stops_them_at_the_bound() {
    let (_cluster, client) = start_cluster_with_timeout(Timeouts::default().unused_votes);
    fill_reader(&client);
    wait_for_full_reader(&client);
    assert!(client.read(SOURCE_OF_LARGE_VOTES).unwrap().unwrap().step_count < STEP_COUNT);
}

fn wait_for_full_reader(client: &Client) {
    wait_until("a node reports the reader", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        let mut delays = nodes.flat_map(|node| node.metrics.delays);
        delays.find(|delay| delay.cause == DelayCause::Voterless { actor: READER.into() })
    });
}
