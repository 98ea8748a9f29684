//! Actors never wait for each other's room in a cycle, and a stalled one stops only its senders.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, read_faults, wait_until};
use seqmail::{
    Activity, Actor, ActorId, Address, App, Client, Context, Limits, Node, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};

const STEP_COUNT: u64 = 60;
const PADDING_BYTES: usize = 500;
const ABSENT_CLIENT: &str = "absent";
const IDLE_PAIR_TIMEOUT: Duration = Duration::from_millis(500);

/// A recipient of a cell's votes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Edge {
    recipient: u64,
    /// The votes that are sent before the first step.
    lead: u64,
    /// Later votes are sent this many at a time.
    burst_length: u64,
    relay: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Cell {
    voters: Vec<ActorId>,
    edges: Vec<Edge>,
    /// A relay that gets a message in each step.
    feedback_relay: Option<u64>,
    step_count: u64,
    query_count: u64,
}

#[derive(Serialize, Deserialize)]
enum CellMessage {
    /// Sends the initial votes.
    Configure(Cell),
    /// Circulates between the cell and an `Echo`.
    Query,
}

impl Edge {
    fn new(recipient: u64, lead: u64) -> Self {
        Self { recipient, lead, burst_length: 1, relay: None }
    }

    fn count_votes(self, step_count: u64) -> u64 {
        match step_count {
            STEP_COUNT => STEP_COUNT,
            _ => (self.lead + step_count - step_count % self.burst_length).min(STEP_COUNT),
        }
    }
}

impl Cell {
    fn send_due_votes(&self, context: &mut Context) {
        for edge in &self.edges {
            let start = self.step_count.checked_sub(1).map_or(0, |count| edge.count_votes(count));
            for step in start..edge.count_votes(self.step_count) {
                match edge.relay.map(Address::<Relay>::new) {
                    Some(relay) => context.send(relay, &build_frame(edge.recipient, step)).unwrap(),
                    None => send_vote(context, edge.recipient, step),
                }
            }
        }
    }
}

fn send_vote(context: &mut Context, key: u64, step: u64) {
    let vote = (step, vec![0; PADDING_BYTES]);
    context.send_vote_for_step(step, [Address::<Cell>::new(key)], &vote).unwrap();
}

fn build_frame(key: u64, step: u64) -> RelayMessage {
    RelayMessage::Frame(key, step, vec![0; PADDING_BYTES])
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = CellMessage;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &CellMessage) {
        match message {
            CellMessage::Configure(cell) => {
                *self = cell.clone();
                context.set_paced_timer(0, Duration::ZERO);
            }
            CellMessage::Query => {
                self.query_count += 1;
                std::thread::sleep(Duration::from_millis(10));
                context.send(Address::<Echo>::new(0), &()).unwrap();
            }
        }
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.set_voters(self.voters.iter().copied().chain([STARTER.into()]));
        self.send_due_votes(context);
    }
}

impl StepActor for Cell {
    const VOTER_GROUPS: &[u16] = &[Cell::GROUP, Relay::GROUP];
    type Vote = (u64, Vec<u8>);

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, Self::Vote>) {
        votes.for_each(|(_, vote)| assert_eq!(vote.unwrap().0, self.step_count));
        self.step_count += 1;
        context.set_voters(self.voters.iter().copied());
        self.send_due_votes(context);
        if let Some(key) = self.feedback_relay {
            context.send(Address::<Relay>::new(key), &RelayMessage::Feedback).unwrap();
            // The relay must stay blocked for long enough to restrict this cell.
            std::thread::sleep(Duration::from_millis(if self.step_count < 10 { 300 } else { 0 }));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Relay;

/// Each cell's first step also needs its vote.
const STARTER: Address<Relay> = Address::new(1000);

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    /// Becomes a vote for the given cell and step.
    Frame(u64, u64, Vec<u8>),
    Feedback,
    /// The relay works for a while, and sends it to itself again.
    Spin,
}

impl Actor for Relay {
    const GROUP: u16 = 2;
    type Message = RelayMessage;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &RelayMessage) {
        match *message {
            RelayMessage::Frame(key, step, _) => send_vote(context, key, step),
            RelayMessage::Feedback => {}
            RelayMessage::Spin => {
                std::thread::sleep(Duration::from_millis(20));
                context.send(Address::<Self>::new(context.get_key()), message).unwrap();
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Echo;

impl Actor for Echo {
    const GROUP: u16 = 4;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, _: &()) {
        context.send_to(sender, &CellMessage::Query).unwrap();
    }
}

/// Sends itself two votes in each step, so that no buffer is large enough.
#[derive(Serialize, Deserialize)]
struct Amplifier {
    vote_count: u64,
}

impl Actor for Amplifier {
    const GROUP: u16 = 5;
    type Message = ();

    fn create(_: u64) -> Self {
        Self { vote_count: 0 }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        let address = Address::<Self>::new(context.get_key());
        context.set_voters([address]);
        for _ in 0..2 {
            context.send_vote_for_step(self.vote_count, [address], &vec![0; 1 << 20]).unwrap();
            self.vote_count += 1;
        }
    }
}

impl StepActor for Amplifier {
    type Vote = [u8];

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, [u8]>) {
        self.handle(context, context.get_actor(), &());
    }
}

/// Sends outputs without retry code.
#[derive(Default, Serialize, Deserialize)]
struct Emitter {
    job: Job,
    tick_count: u64,
    output_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Job {
    client: String,
    outputs_per_message: u64,
    outputs_per_tick: u64,
    max_tick_count: u64,
    is_paced: bool,
}

/// By key, for the first emitters.
static REFUSAL_COUNTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

impl Emitter {
    fn emit_outputs(&mut self, context: &mut Context, count: u64) {
        for _ in 0..count {
            let result =
                context.emit(&self.job.client, &(self.output_count, vec![0_u8; PADDING_BYTES]));
            if let Some(refusal_count) = REFUSAL_COUNTS.get(context.get_key() as usize) {
                refusal_count.fetch_add(result.is_err().into(), Relaxed);
            }
            result.unwrap();
            self.output_count += 1;
        }
        match self.job.is_paced {
            _ if self.tick_count == self.job.max_tick_count => {}
            true => context.set_paced_timer(0, Duration::from_millis(5)),
            false => context.set_timer(0, Duration::from_millis(5)),
        }
    }
}

impl Actor for Emitter {
    const GROUP: u16 = 3;
    type Message = Job;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, job: &Job) {
        self.job = job.clone();
        self.emit_outputs(context, job.outputs_per_message);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.tick_count += 1;
        self.emit_outputs(context, self.job.outputs_per_tick);
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let limits = Limits {
        shard_outbox_bytes: 4000,
        lane_queue_bytes: 4000,
        receive_window_bytes: 64_000,
        actor_backlog_bytes: 1,
        client_backlog_bytes: 1000,
        shard_inbox_bytes: 1000,
        ..Limits::default()
    };
    let app = App::new("progress", 1).register_step_actor::<Cell>();
    let mut cluster = TestCluster::prepare(app.register::<Relay>().register::<Emitter>(), limits);
    for index in 0..cluster.nodes.len() {
        let mut options = cluster.build_options(index);
        options.timeouts.park_delay = Duration::from_millis(50);
        options.timeouts.idle_pair = IDLE_PAIR_TIMEOUT;
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.set_backpressure_timeout(TIMEOUT);
    client.wait_until_redundant().unwrap();
    (cluster, client)
}

/// Configures a cell for each list of edges, with keys from 0.
fn configure_cells(client: &Client, edges: Vec<Vec<Edge>>) -> Vec<Address<Cell>> {
    let mut cells = vec![Cell::default(); edges.len()];
    for (key, edges) in (0..).zip(edges) {
        for edge in &edges {
            let relay = edge.relay.map(|key| Address::<Relay>::new(key).into());
            let voter = relay.unwrap_or(Address::<Cell>::new(key).into());
            cells[edge.recipient as usize].voters.push(voter);
        }
        cells[key as usize].edges = edges;
    }
    let addresses: Vec<_> = (0..cells.len() as u64).map(Address::new).collect();
    for (address, cell) in addresses.iter().zip(cells) {
        client.send(*address, &CellMessage::Configure(cell)).unwrap();
    }
    addresses
}

fn start_cells(client: &Client, cells: &[Address<Cell>]) {
    for key in 0..cells.len() as u64 {
        client.send(STARTER, &build_frame(key, 0)).unwrap();
    }
}

/// The timeout starts again after each step.
#[track_caller]
fn wait_until_finished(client: &Client, cells: &[Address<Cell>]) {
    let mut total = 0;
    while total < STEP_COUNT * cells.len() as u64 {
        total = wait_until(&format!("the cells have run over {total} steps"), || {
            let cells = client.read_many(cells).unwrap().into_iter().flatten();
            Some(cells.map(|cell| cell.step_count).sum()).filter(|count| *count > total)
        });
    }
}

#[track_caller]
fn wait_until_out_of_room(client: &Client, actor: impl Into<ActorId> + Copy) {
    wait_until("the actor waits for room", || {
        client.inspect(actor).unwrap().filter(|it| it.activity == Activity::WaitingForRoom)
    });
}

#[track_caller]
fn wait_until_parked(client: &Client, actor: impl Into<ActorId> + Copy) {
    wait_until("the actor has parked messages", || {
        client.inspect(actor).unwrap().filter(|inspection| inspection.parked_count > 0)
    });
}

#[test]
fn ring_that_votes_many_steps_ahead_finishes_through_a_failover() {
    let (mut cluster, client) = start_cluster();
    let list_edges = |key: u64| [1, 5].map(|offset| Edge::new((key + offset) % 6, 30)).to_vec();
    let cells = configure_cells(&client, (0..6).map(list_edges).collect());
    cells.iter().for_each(|cell| wait_until_parked(&client, *cell));
    start_cells(&client, &cells);
    wait_until("a step has run", || client.read(cells[0]).unwrap().filter(|it| it.step_count > 0));
    cluster.stop_node(cluster.find_primary(&client, cells[0].into()));
    wait_until_finished(&client, &cells);
}

/// Cell 0 runs by itself, and votes for cell 2 both directly and through cell 1, which needs many
/// votes before it sends any.
fn run_diamond((_cluster, client): (TestCluster, Client), relay: Option<u64>) {
    let source_edges = vec![Edge::new(0, 1), Edge::new(1, 0), Edge::new(2, 10)];
    let burst_edge = Edge { burst_length: 40, relay, ..Edge::new(2, 0) };
    let cells = configure_cells(&client, vec![source_edges, vec![burst_edge], vec![]]);
    wait_until_parked(&client, cells[2]);
    start_cells(&client, &cells);
    wait_until_finished(&client, &cells);
}

#[test]
fn paths_of_unequal_latency_finish() {
    run_diamond(start_cluster(), None);
}

#[test]
fn path_through_a_relay_that_has_had_no_message_finishes() {
    run_diamond(start_cluster(), Some(0));
}

#[test]
fn path_through_a_busy_relay_finishes() {
    let app = App::new("progress", 1).register_step_actor::<Cell>().register::<Relay>();
    let limits = Limits {
        actor_backlog_bytes: 4000,
        shard_inbox_bytes: 16_000,
        lane_queue_bytes: 8000,
        ..Limits::default()
    };
    let cluster = TestCluster::start_with_limits(app, limits);
    let (client, relay) = (cluster.connect("driver"), Address::<Relay>::new(0));
    client.set_backpressure_timeout(TIMEOUT);
    let sends: Vec<_> = (0..50).map(|_| client.start_send(relay, &RelayMessage::Spin)).collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    run_diamond((cluster, client), Some(0));
}

#[test]
fn random_graphs_with_leads_bursts_and_shared_relays_finish() {
    const CELL_COUNT: u64 = 6;
    for seed in 0..2 {
        let mut random = fastrand::Rng::with_seed(seed);
        // With unlimited buffers, each cell could run this many steps late.
        let lags: Vec<_> = (0..CELL_COUNT).map(|_| random.u64(..20)).collect();
        let mut draw_edge = |key: u64, offset: u64| {
            let (recipient, burst_length) = ((key + offset) % CELL_COUNT, random.u64(1..12));
            let lead = (burst_length + lags[key as usize]).saturating_sub(lags[recipient as usize]);
            Edge { recipient, lead, burst_length, relay: random.bool().then_some(offset) }
        };
        let edges =
            (0..CELL_COUNT).map(|key| (1..4).map(|offset| draw_edge(key, offset)).collect());
        let (_cluster, client) = start_cluster();
        let cells = configure_cells(&client, edges.collect());
        start_cells(&client, &cells);
        wait_until_finished(&client, &cells);
    }
}

#[test]
fn relay_that_gets_feedback_from_its_recipient_finishes() {
    let (_cluster, client) = start_cluster();
    let (cells, sensor) = ([Address::<Cell>::new(0)], Address::<Relay>::new(0));
    let cell = Cell { voters: vec![sensor.into()], feedback_relay: Some(0), ..Cell::default() };
    client.send(cells[0], &CellMessage::Configure(cell)).unwrap();
    let sends: Vec<_> =
        (0..STEP_COUNT).map(|step| client.start_send(sensor, &build_frame(0, step))).collect();
    wait_until_out_of_room(&client, sensor);
    start_cells(&client, &cells);
    sends.iter().for_each(|send| send.wait().unwrap());
    wait_until_finished(&client, &cells);
}

#[test]
fn circulating_messages_do_not_starve_a_step() {
    let app = App::new("progress", 1).register_step_actor::<Cell>().register::<Relay>();
    let cluster = TestCluster::start(app.register::<Echo>());
    let client = cluster.connect("driver");
    let cells = configure_cells(&client, vec![vec![Edge::new(0, 1)]]);
    let sends: Vec<_> =
        (0..100).map(|_| client.start_send(cells[0], &CellMessage::Query)).collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    wait_until("the queries circulate", || {
        client.read(cells[0]).unwrap().filter(|it| it.query_count > 100)
    });
    start_cells(&client, &cells);
    // The first step changes the voters, so the second also needs a scan for stale votes.
    wait_until("two steps have run", || {
        client.read(cells[0]).unwrap().filter(|it| it.step_count > 1)
    });
}

#[test]
fn cycle_that_outgrows_its_bound_suspends_an_actor_with_the_cause() {
    let cluster = TestCluster::start(App::new("progress", 1).register_step_actor::<Amplifier>());
    let (client, amplifier) = (cluster.connect("driver"), Address::<Amplifier>::new(0));
    client.send(amplifier, &()).unwrap();
    let (mut vote_count, mut fault) = (0, None);
    while fault.is_none() {
        (vote_count, fault) = wait_until("the actor votes or is suspended", || {
            let (count, fault) =
                (client.read(amplifier).unwrap()?.vote_count, read_faults(&client).next());
            (count > vote_count || fault.is_some()).then_some((count, fault))
        });
        assert!(vote_count / 2 < 400, "{} MiB of votes are stored", vote_count / 2);
    }
    assert!(format!("{fault:?}").contains("raise limits.shard_inbox_bytes"), "{fault:?}");
}

fn build_flood(client: &str) -> Job {
    let (client, max_tick_count) = (client.into(), u64::MAX);
    Job { client, outputs_per_message: 0, outputs_per_tick: 20, max_tick_count, is_paced: true }
}

/// Returns emitters that share a shard.
fn find_adjacent_emitters<const COUNT: usize>(client: &Client) -> [Address<Emitter>; COUNT] {
    let table = client.get_status().unwrap().table.unwrap();
    let mut emitters = (REFUSAL_COUNTS.len() as u64..)
        .map(Address::<Emitter>::new)
        .filter(|emitter| table.shard_map.get_shard((*emitter).into()).0 == 0);
    std::array::from_fn(|_| emitters.next().unwrap())
}

fn read_tick_count(client: &Client, emitter: Address<Emitter>) -> u64 {
    client.read(emitter).unwrap().map_or(0, |emitter| emitter.tick_count)
}

#[track_caller]
fn wait_for_ticks(client: &Client, emitter: Address<Emitter>, count: u64) {
    let end = read_tick_count(client, emitter) + count;
    wait_until("the emitter has ticked", || {
        (read_tick_count(client, emitter) >= end).then_some(())
    });
}

#[test]
fn old_output_to_a_full_client_stops_no_paced_timer_but_waiting_outputs_do() {
    let (_cluster, client) = start_cluster();
    let [ticker, flooder] = find_adjacent_emitters(&client);
    let flood = build_flood(ABSENT_CLIENT);
    let job = Job { outputs_per_message: 1, outputs_per_tick: 0, ..flood.clone() };
    client.send(ticker, &job).unwrap();
    wait_for_ticks(&client, ticker, 1);
    client.send(flooder, &flood).unwrap();
    wait_until_out_of_room(&client, flooder);
    // Each round takes several sweeps for idle pairs.
    let round_tick_count = 3 * IDLE_PAIR_TIMEOUT.as_millis() as u64 / 5;
    wait_until("the flooder has stopped", || {
        let tick_count = read_tick_count(&client, flooder);
        wait_for_ticks(&client, ticker, round_tick_count);
        (read_tick_count(&client, flooder) == tick_count).then_some(())
    });
}

#[test]
fn held_messages_beyond_the_outbox_limit_refuse_no_other_send() {
    let (_cluster, client) = start_cluster();
    let [healthy, flooders @ ..] = find_adjacent_emitters::<4>(&client);
    for (index, flooder) in flooders.into_iter().enumerate() {
        client.send(flooder, &build_flood(&format!("absent-{index}"))).unwrap();
        wait_until("the flood has started", || {
            (read_tick_count(&client, flooder) > 0).then_some(())
        });
    }
    client.send(healthy, &Job { outputs_per_tick: 1, ..build_flood("driver") }).unwrap();
    receive_outputs(&client, 20);
}

#[track_caller]
fn receive_outputs(client: &Client, count: u64) {
    for expected in 0..count {
        let output = client.receive().unwrap();
        assert_eq!(output.decode::<(u64, Vec<u8>)>().unwrap().0, expected);
        client.start_acknowledge(output.number).unwrap();
    }
}

/// Checks that emitter `key` is refused, and that `jobs` still make `output_count` outputs.
fn run_refused_jobs(key: u64, jobs: Vec<Job>, output_count: u64) {
    let (cluster, client) = start_cluster();
    let emitter = Address::<Emitter>::new(key);
    let sends: Vec<_> = jobs.iter().map(|job| client.start_send(emitter, job)).collect();
    wait_until("an output is refused", || {
        (REFUSAL_COUNTS[key as usize].load(Relaxed) > 0).then_some(())
    });
    receive_outputs(&cluster.connect(ABSENT_CLIENT), output_count);
    sends.iter().for_each(|send| send.wait().unwrap());
    assert_eq!(read_faults(&client).count(), 0);
}

#[test]
fn message_handler_that_fails_on_a_refusal_waits_for_room() {
    let job = Job { client: ABSENT_CLIENT.into(), outputs_per_message: 10, ..Job::default() };
    run_refused_jobs(0, vec![job; 6], 60);
}

#[test]
fn timer_handler_that_fails_on_a_refusal_waits_for_room() {
    let job = Job { max_tick_count: 3, is_paced: false, ..build_flood(ABSENT_CLIENT) };
    run_refused_jobs(1, vec![job], 60);
}
