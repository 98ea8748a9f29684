//! The simulated application: one nondeterministic actor type that reports to the history checker.

pub(crate) mod pacing;
pub(crate) mod reduction;
mod replies;
pub(crate) mod steps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::format::patch::PatchWriter;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::placement::ShardMap;
use seqmail_core::time::{Instant, WallTime};
use seqmail_core::turn::{
    Application, BatchHandler, Behavior, Call, Group, Messages, Pacing, Placement, SaveFormat,
    Timer, TimerId, TurnContext,
};
use serde::{Deserialize, Serialize};

use self::reduction::REDUCER_GROUP;
use self::steps::{SOURCE_GROUP, STEP_GROUP, VertexState, is_vertex};
use crate::checker::history::{History, TurnId};
use crate::checker::{Violation, ensure, violation};
use crate::config::WorkloadConfig;
use crate::payload::{MIN_PAYLOAD_BYTES, MessageId};
use crate::random::{Draw, Rng, millis};
use crate::step_model::ModelRun;

pub(crate) const HASH_GROUP: GroupId = 1;
pub(crate) const GRAPH_GROUP: GroupId = 2;
pub(crate) const MAX_MULTICAST_RECIPIENTS: usize = 6;
const MAX_HOP_COUNT: u8 = 5;
const MAX_BURST_LENGTH: usize = 64;

/// What an actor does when it handles a message.
#[derive(Clone, Debug)]
pub enum Reaction {
    /// Anything. Its own sends get one hop less, so that every chain of sends ends.
    Random { hop_count: u8 },
    /// Sends to the first actor of the route, which forwards to the rest.
    Forward(Vec<ActorId>),
    /// Makes one multicast to each list, and retries each refusal when there is room.
    Multicast(Vec<Vec<ActorId>>),
    /// Sends to the next two actors of the cycle, which do the same with one hop less. It retries
    /// like `Multicast`, so the message causes exactly `2^(hop_count + 1) - 2` others.
    Amplify { cycle: Arc<[ActorId]>, hop_count: u8 },
    /// Sends to each of `recipients` on every tick of an unpaced timer, and skips no late tick.
    Tick { recipients: Vec<ActorId>, period: Duration, tick_count: u32 },
    /// Sends to `recipient` from a relative timer.
    SendLater { recipient: ActorId, delay: Duration },
    /// Replaces the state's data, and replies so that the turn is recorded at once.
    Store(Vec<u8>),
    /// Starts a vertex of the step graph, unless it has started. Another actor starts its reduction,
    /// or the step model.
    StartVertex,
    /// An input of the recipient's step `step`.
    Vote { step: usize, value: u64 },
}

/// The state that the handlers share with the simulator.
pub(crate) struct Workload {
    pub config: WorkloadConfig,
    pub history: History,
    pub rng: Rng,
    /// Every actor that the run may have touched.
    pub actors: Vec<ActorId>,
    pub clients: Vec<ActorId>,
    /// From the newest table.
    pub shard_map: ShardMap,
    /// Whether clients and handlers start new work by themselves.
    pub is_generating: bool,
    /// Whether an actor can reach its parking quota, beyond which all its senders are refused.
    pub is_inbox_small: bool,
    /// A reply mailbox with this many bytes may be discarded while its client is away.
    pub full_mailbox_bytes: usize,
    pub slow_actors: BTreeMap<ActorId, Duration>,
    pub failing_actors: BTreeSet<ActorId>,
    /// The most that each actor has sent in one retry after a wait for room.
    pub max_retry_bytes: BTreeMap<ActorId, usize>,
    pub turn: TurnEnvironment,
    pub model_run: Option<ModelRun>,
    reactions: BTreeMap<MessageId, Reaction>,
    tickers: BTreeMap<ActorId, pacing::Ticker>,
    /// The value of each vertex after each step.
    reference: Vec<Vec<u64>>,
    /// The most steps that a read of each vertex has returned.
    observed_steps: BTreeMap<ActorId, usize>,
}

/// Set before a turn runs, and read after it.
#[derive(Default)]
pub(crate) struct TurnEnvironment {
    pub node_index: usize,
    pub time: Instant,
    pub wall: WallTime,
    /// The highest wall time that the node has been given.
    pub max_wall: WallTime,
    /// Set by the handler if the turn is slow.
    pub duration: Option<Duration>,
    pub violation: Option<Violation>,
}

/// `Behavior` is `Send`, hence the mutex. Only one thread ever takes it.
#[derive(Clone)]
pub(crate) struct SharedWorkload(Arc<Mutex<Workload>>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ActorState {
    /// Bytes that are mostly 0 or 1, so that they often change back to an earlier value.
    data: Vec<u8>,
    pub timers: BTreeMap<TimerId, Timer>,
    /// The sends to repeat when there is room.
    refused_sends: VecDeque<(ActorId, MessageId)>,
    vertex: Option<VertexState>,
    /// The turn that produced this state.
    pub turn: Option<TurnId>,
}

struct Actor {
    state: ActorState,
    /// What this object was loaded from or last saved, which is the base of its patches.
    saved_bytes: Vec<u8>,
    workload: SharedWorkload,
}

impl SharedWorkload {
    pub fn new(config: WorkloadConfig, rng: Rng) -> Self {
        let actors = (0..config.actor_count).map(|key| match key % 4 {
            3 => ActorId { group: GRAPH_GROUP, key },
            _ => ActorId { group: HASH_GROUP, key: key.wrapping_mul(config.key_multiplier) },
        });
        let mut actors: Vec<_> = actors.collect();
        // Near the front, so that the vertices also get many ordinary messages.
        let index = actors.len().min(3);
        actors.splice(index..index, config.step_graph.iter_actors());
        Self(Arc::new(Mutex::new(Workload {
            actors,
            reference: config.step_graph.compute_reference(),
            observed_steps: BTreeMap::new(),
            config,
            history: History::default(),
            rng,
            clients: Vec::new(),
            shard_map: ShardMap { shard_count: 1, graphs: BTreeMap::new() },
            is_generating: false,
            is_inbox_small: false,
            full_mailbox_bytes: 0,
            slow_actors: BTreeMap::new(),
            failing_actors: BTreeSet::new(),
            max_retry_bytes: BTreeMap::new(),
            turn: TurnEnvironment::default(),
            model_run: None,
            reactions: BTreeMap::new(),
            tickers: BTreeMap::new(),
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Workload> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn build_application(&self) -> Application {
        let build_group = |(group, placement)| {
            let workload = self.clone();
            let load = move |key, bytes: Option<&[u8]>| -> Result<Box<dyn Behavior>, String> {
                let state =
                    workload.report(|inner| inner.load_state(ActorId { group, key }, bytes))?;
                let saved_bytes = bytes.unwrap_or_default().to_vec();
                Ok(Box::new(Actor { state, saved_bytes, workload: workload.clone() }))
            };
            let (voter_groups, typed_voter_groups) = match group {
                STEP_GROUP => (vec![STEP_GROUP, SOURCE_GROUP, REDUCER_GROUP], vec![REDUCER_GROUP]),
                _ => (vec![], vec![]),
            };
            let batch_handler = self.build_batch_handler();
            (
                group,
                Group {
                    placement,
                    voter_groups,
                    typed_voter_groups,
                    is_reduction: false,
                    read_step_count: None,
                    load: Box::new(load),
                    batch_handler,
                },
            )
        };
        let groups = [
            (HASH_GROUP, Placement::Hash),
            (GRAPH_GROUP, Placement::Graph),
            (STEP_GROUP, Placement::Hash),
            (SOURCE_GROUP, Placement::Hash),
        ];
        let mut groups = BTreeMap::from(groups.map(build_group));
        groups.insert(REDUCER_GROUP, reduction::build_group());
        Application { version: "simulator".into(), groups }
    }

    pub fn build_batch_handler(&self) -> Option<BatchHandler> {
        self.lock().config.max_batch_length.map(|max_length| BatchHandler {
            max_length,
            handle: Box::new(|calls| calls.iter_mut().try_for_each(Call::run)),
        })
    }

    /// Runs `check` inside a turn. A violation fails the turn and is left for the simulator.
    fn report<T>(
        &self,
        check: impl FnOnce(&mut Workload) -> Result<T, Violation>,
    ) -> Result<T, String> {
        let mut workload = self.lock();
        check(&mut workload).map_err(|error| workload.turn.violation.insert(error).to_string())
    }
}

impl Workload {
    /// Decodes and verifies a state that a handler loads or a client has read.
    pub fn load_state(
        &self,
        actor: ActorId,
        bytes: Option<&[u8]>,
    ) -> Result<ActorState, Violation> {
        let Some(bytes) = bytes else { return Ok(ActorState::default()) };
        let state: ActorState = decode_value(bytes)
            .map_err(|error| violation!(Integrity, "the state of {actor} has {error}"))?;
        match state.turn {
            Some(turn) => self.history.check_state(actor, turn, FxBuildHasher.hash_one(bytes))?,
            None => ensure!(state.data.is_empty(), Integrity, "{actor} has data and no turn"),
        }
        state.vertex.map_or(Ok(()), |vertex| vertex.check(actor, &self.reference))?;
        Ok(state)
    }

    pub fn record_observed_state(&mut self, actor: ActorId, state: &ActorState) {
        if let Some(vertex) = state.vertex {
            let step = self.observed_steps.entry(actor).or_default();
            *step = vertex.step.max(*step);
        }
    }

    /// Checks that a read of each vertex has returned its last step.
    pub fn check_steps_finished(&self) -> Result<(), Violation> {
        let graph = &self.config.step_graph;
        graph.iter_actors().try_for_each(|actor| {
            let (step, count) = (self.observed_steps.get(&actor), graph.step_count);
            ensure!(step == Some(&count), Step, "{actor} has made {step:?} of {count} steps");
            Ok(())
        })
    }

    /// Returns an actor or a client. The first few actors get most of the traffic.
    pub fn draw_recipient(&mut self) -> ActorId {
        if self.rng.draw_bool(0.1) && !self.clients.is_empty() {
            return self.clients[self.rng.usize(..self.clients.len())];
        }
        self.draw_actor()
    }

    pub fn draw_actor(&mut self) -> ActorId {
        self.actors[self.rng.draw_scaled(0, self.actors.len() - 1)]
    }

    pub fn draw_reaction(&mut self) -> Reaction {
        if self.config.burst_probability > 0.0 && self.rng.draw_bool(self.config.burst_probability)
        {
            let client = self.clients[self.rng.usize(..self.clients.len())];
            return Reaction::Multicast(vec![vec![client]; self.rng.usize(1..=MAX_BURST_LENGTH)]);
        }
        if self.config.tick_probability > 0.0 && self.rng.draw_bool(self.config.tick_probability) {
            let recipient_count = self.rng.usize(1..=MAX_MULTICAST_RECIPIENTS);
            let recipients = (0..recipient_count).map(|_| self.draw_recipient()).collect();
            let period = self.rng.draw_duration(millis(30), millis(300));
            return Reaction::Tick { recipients, period, tick_count: self.rng.u32(3..30) };
        }
        let hop_count = self.rng.u8(..=MAX_HOP_COUNT);
        if !self.rng.draw_bool(self.config.amplification_probability) {
            return Reaction::Random { hop_count };
        }
        let hashed = self.actors.iter().copied().filter(|actor| actor.group == HASH_GROUP);
        Reaction::Amplify { cycle: hashed.take(self.rng.usize(1..=4)).collect(), hop_count }
    }

    /// Records a send by the turn `source`, or else by a client, and returns its payload.
    pub fn create_message(
        &mut self,
        sender: ActorId,
        source: Option<TurnId>,
        recipients: Vec<ActorId>,
        reaction: Reaction,
    ) -> (MessageId, Vec<u8>) {
        let max_bytes = self.config.max_payload_bytes;
        let max_bytes = if self.rng.draw_bool(0.1) { max_bytes } else { max_bytes.min(300) };
        let length = self.rng.draw_scaled(MIN_PAYLOAD_BYTES, max_bytes);
        let (id, payload) = self.history.record_send(sender, source, recipients, length);
        self.reactions.insert(id, reaction);
        (id, payload)
    }
}

impl Behavior for Actor {
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        self.run_turn(context, |handler| {
            for message in messages {
                handler.handle_message(message.actor, message.payload)?;
                if handler.workload.rng.draw_bool(0.1) {
                    break;
                }
            }
            Ok(())
        })
    }

    fn handle_timer(&mut self, context: &mut TurnContext, timer: Timer) -> Result<(), String> {
        self.run_turn(context, |handler| handler.handle_timer(timer))
    }

    fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        self.run_turn(context, |handler| handler.handle_step(votes))
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        let previous = std::mem::replace(&mut self.saved_bytes, encode_value(&self.state));
        if self.workload.lock().rng.bool() {
            buffer.extend_from_slice(&self.saved_bytes);
            return Ok(SaveFormat::Whole);
        }
        let mut patches = PatchWriter::new(buffer, self.saved_bytes.len());
        patches.write_differences(0, &previous, &self.saved_bytes);
        patches.finish();
        Ok(SaveFormat::Patches)
    }
}

impl Actor {
    fn run_turn(
        &mut self,
        context: &mut TurnContext,
        handle: impl FnOnce(&mut Handler) -> Result<(), Violation>,
    ) -> Result<(), String> {
        let has_succeeded = self.workload.report(|workload| {
            let TurnEnvironment { node_index, time, .. } = workload.turn;
            let (actor, state) = (context.get_actor(), &mut self.state);
            let turn = workload.history.start_turn(actor, state.turn, node_index, time);
            tracing::debug!("{turn:?} of {actor} follows {:?}", state.turn);
            state.turn = Some(turn);
            let mut handler = Handler {
                workload,
                state,
                context,
                turn,
                pacing: Pacing::None,
                has_sent: false,
                sent_bytes: 0,
                has_stored: false,
            };
            handle(&mut handler)?;
            Ok(handler.finish())
        })?;
        if !has_succeeded {
            // Unlike `panic!`, this skips the panic hook, which would print.
            std::panic::resume_unwind(Box::new("the workload fails this turn"));
        }
        Ok(())
    }
}

/// One turn in progress.
struct Handler<'a> {
    workload: &'a mut Workload,
    state: &'a mut ActorState,
    context: &'a mut TurnContext,
    turn: TurnId,
    /// The room that the turn has waited for.
    pacing: Pacing,
    has_sent: bool,
    sent_bytes: usize,
    /// A `Reaction::Store` has set the data, so it gets no random changes.
    has_stored: bool,
}

impl Handler<'_> {
    fn handle_message(&mut self, sender: ActorId, payload: &[u8]) -> Result<(), Violation> {
        let actor = self.context.get_actor();
        match self.take_message(sender, payload)? {
            Reaction::Random { hop_count } => {
                self.reply_randomly(sender);
                self.react_randomly(sender, hop_count);
            }
            Reaction::Forward(route) => {
                if let Some((next, rest)) = route.split_first() {
                    self.send(vec![*next], Reaction::Forward(rest.to_vec()));
                }
            }
            Reaction::Multicast(lists) => {
                for recipients in lists {
                    self.send_with_retry(recipients, Reaction::Forward(vec![]));
                }
            }
            Reaction::Amplify { hop_count: 0, .. } => {}
            Reaction::Amplify { cycle, hop_count } => {
                let index = cycle.iter().position(|other| *other == actor).unwrap_or(0);
                let recipients = [1, 2].map(|distance| cycle[(index + distance) % cycle.len()]);
                let reaction = Reaction::Amplify { cycle, hop_count: hop_count - 1 };
                self.send_with_retry(recipients.into(), reaction);
            }
            Reaction::Tick { recipients, period, tick_count } => {
                self.start_ticks(recipients, period, tick_count)
            }
            Reaction::SendLater { recipient, delay } => self.send_later(recipient, delay),
            Reaction::Store(data) => {
                (self.state.data, self.has_stored) = (data, true);
                self.send(vec![sender], Reaction::Forward(vec![]));
            }
            Reaction::StartVertex => self.start_vertex(),
            vote @ Reaction::Vote { .. } => {
                return Err(violation!(Step, "{actor} got {vote:?} from {sender} outside a step"));
            }
        }
        Ok(())
    }

    fn take_message(&mut self, sender: ActorId, payload: &[u8]) -> Result<Reaction, Violation> {
        let Workload { history, shard_map, reactions, .. } = &mut *self.workload;
        let id = history.record_input(self.turn, sender, payload, shard_map)?;
        tracing::debug!("handles {id:?} from {sender}");
        Ok(reactions[&id].clone())
    }

    fn react_randomly(&mut self, sender: ActorId, hop_count: u8) {
        let Some(hop_count) = hop_count.checked_sub(1).filter(|_| self.workload.is_generating)
        else {
            return;
        };
        let reaction = Reaction::Random { hop_count };
        let rng = &mut self.workload.rng;
        let (send_count, recipient_count) = match rng.u8(..20) {
            0..=4 => return,
            5..=7 => return drop(self.send(vec![sender], reaction)),
            8..=10 => return self.change_timer(),
            11..=16 => (1, 1),
            17 => (rng.usize(2..=4), 1),
            _ => (1, rng.usize(2..=MAX_MULTICAST_RECIPIENTS)),
        };
        for _ in 0..send_count {
            let recipients = (0..recipient_count).map(|_| self.workload.draw_recipient()).collect();
            self.send(recipients, reaction.clone());
        }
    }

    /// Returns the message, and the recipients for which it is refused.
    fn send(&mut self, recipients: Vec<ActorId>, reaction: Reaction) -> (MessageId, Vec<ActorId>) {
        self.send_with_header(recipients, reaction, &[])
    }

    fn send_with_header(
        &mut self,
        mut recipients: Vec<ActorId>,
        reaction: Reaction,
        header: &[u8],
    ) -> (MessageId, Vec<ActorId>) {
        let (sender, source) = (self.context.get_actor(), Some(self.turn));
        // The runtime takes every message from a vertex to a step actor for a vote.
        if is_vertex(sender) && !matches!(reaction, Reaction::Vote { .. }) {
            recipients.retain(|recipient| recipient.group != STEP_GROUP);
        }
        let (id, payload) =
            self.workload.create_message(sender, source, recipients.clone(), reaction);
        tracing::debug!("sends {id:?} to {recipients:?}");
        let is_first = !std::mem::replace(&mut self.has_sent, true) && recipients.len() == 1;
        let payload = if header.is_empty() { payload } else { [header, &payload].concat() };
        let (prefix, payload) = payload.split_at(self.workload.rng.usize(..MIN_PAYLOAD_BYTES));
        let (recipient_count, mut refusals) = (recipients.len(), Vec::new());
        self.context.multicast_with_prefix(recipients, prefix, payload, |recipient, error| {
            refusals.push((recipient, error));
        });
        let message_bytes = prefix.len() + payload.len() + DELIVERY_OVERHEAD_BYTES;
        self.sent_bytes += (recipient_count - refusals.len()) * message_bytes;
        if self.context.has_outbox_reservation() {
            let max_bytes = self.workload.max_retry_bytes.entry(sender).or_default();
            *max_bytes = self.sent_bytes.max(*max_bytes);
        }
        for &(recipient, error) in &refusals {
            tracing::debug!("{id:?} is refused for {recipient}: {error}");
            self.workload.history.record_refusal(id, recipient);
            self.check_refusal(recipient, error, is_first);
        }
        (id, refusals.into_iter().map(|(recipient, _)| recipient).collect())
    }

    /// Changes the state, chooses the turn's duration, and returns whether the turn succeeds.
    fn finish(self) -> bool {
        let Workload { config, rng, is_generating, turn, .. } = &mut *self.workload;
        let data = &mut self.state.data;
        if !self.has_stored {
            change_data(data, config.max_state_bytes, rng);
        }
        let is_slow = *is_generating && rng.draw_bool(config.slow_turn_probability);
        let duration = is_slow.then(|| rng.draw_duration(millis(20), millis(4000)));
        let duration = duration.or(turn.duration);
        let should_panic = *is_generating && rng.draw_bool(config.panic_probability);
        let actor = self.context.get_actor();
        self.workload.turn.duration = self.workload.slow_actors.get(&actor).copied().or(duration);
        if should_panic || self.workload.failing_actors.contains(&actor) {
            tracing::debug!("panics");
            return false;
        }
        let digest = FxBuildHasher.hash_one(encode_value(&self.state).as_slice());
        self.workload.history.finish_turn(self.turn, digest);
        true
    }
}

/// Mostly changes a few bytes. Half of the new lengths are near `max_bytes`, since the runtime logs
/// the patches of large states only, and a long change makes it trim that log.
fn change_data(data: &mut Vec<u8>, max_bytes: usize, rng: &mut Rng) {
    if rng.draw_bool(0.1) {
        let min_bytes = if rng.bool() { max_bytes / 2 } else { 0 };
        data.resize(rng.draw_scaled(min_bytes, max_bytes), rng.u8(..));
    }
    for _ in 0..rng.usize(..4).min(data.len()) {
        let start = rng.draw_scaled(0, data.len() - 1);
        let length = if rng.draw_bool(0.1) { rng.draw_scaled(1, data.len() - start) } else { 1 };
        data[start..][..length].fill(rng.u8(..2));
    }
}
