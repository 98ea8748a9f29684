//! The simulated application: one nondeterministic actor type that reports to the history checker.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use seqmail_core::format::{append_value, decode_value, encode_value};
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::placement::ShardMap;
use seqmail_core::time::{Instant, WallTime};
use seqmail_core::turn::{
    Application, Behavior, Group, Messages, Placement, SaveFormat, Timer, TimerId, TurnContext,
};
use serde::{Deserialize, Serialize};

use crate::checker::history::{History, TurnId};
use crate::checker::{Violation, ensure, violation};
use crate::config::WorkloadConfig;
use crate::payload::{MIN_PAYLOAD_BYTES, MessageId};
use crate::random::{Draw, Rng, millis};

pub(crate) const HASH_GROUP: GroupId = 1;
pub(crate) const GRAPH_GROUP: GroupId = 2;
pub(crate) const MAX_MULTICAST_RECIPIENTS: usize = 6;
const MAX_HOP_COUNT: u8 = 5;

/// What an actor does when it handles a message.
#[derive(Clone, Debug)]
pub(crate) enum Reaction {
    /// Anything. Its own sends get one hop less, so that every chain of sends ends.
    Random { hop_count: u8 },
    /// Sends to the first actor of the route, which forwards to the rest.
    Forward(Vec<ActorId>),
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
    pub slow_actors: BTreeMap<ActorId, Duration>,
    pub failing_actors: BTreeSet<ActorId>,
    pub turn: TurnEnvironment,
    reactions: BTreeMap<MessageId, Reaction>,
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
    pub timers: BTreeMap<TimerId, WallTime>,
    /// The turn that produced this state.
    pub turn: Option<TurnId>,
}

struct Actor {
    state: ActorState,
    workload: SharedWorkload,
}

impl SharedWorkload {
    pub fn new(config: WorkloadConfig, rng: Rng) -> Self {
        let get_group = |key| if key % 4 == 3 { GRAPH_GROUP } else { HASH_GROUP };
        let actors = (0..config.actor_count).map(|key| ActorId { group: get_group(key), key });
        Self(Arc::new(Mutex::new(Workload {
            actors: actors.collect(),
            config,
            history: History::default(),
            rng,
            clients: Vec::new(),
            shard_map: ShardMap { shard_count: 1, graphs: BTreeMap::new() },
            is_generating: false,
            slow_actors: BTreeMap::new(),
            failing_actors: BTreeSet::new(),
            turn: TurnEnvironment::default(),
            reactions: BTreeMap::new(),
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
                Ok(Box::new(Actor { state, workload: workload.clone() }))
            };
            (group, Group { placement, voter_groups: vec![], load: Box::new(load) })
        };
        let groups = [(HASH_GROUP, Placement::Hash), (GRAPH_GROUP, Placement::Graph)];
        Application { version: "simulator".into(), groups: groups.map(build_group).into() }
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
        Ok(state)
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
        Reaction::Random { hop_count: self.rng.u8(..=MAX_HOP_COUNT) }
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

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        append_value(buffer, &self.state);
        Ok(SaveFormat::Whole)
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
            let mut handler = Handler { workload, state, context, turn };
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
}

impl Handler<'_> {
    fn handle_message(&mut self, sender: ActorId, payload: &[u8]) -> Result<(), Violation> {
        let Workload { history, shard_map, reactions, .. } = &mut *self.workload;
        let id = history.record_input(self.turn, sender, payload, shard_map)?;
        tracing::debug!("handles {id:?} from {sender}");
        match reactions[&id].clone() {
            Reaction::Random { hop_count } => self.react_randomly(sender, hop_count),
            Reaction::Forward(route) => {
                if let Some((next, rest)) = route.split_first() {
                    self.send(vec![*next], Reaction::Forward(rest.to_vec()));
                }
            }
        }
        Ok(())
    }

    fn handle_timer(&mut self, timer: Timer) -> Result<(), Violation> {
        let actor = self.context.get_actor();
        let due = self.state.timers.remove(&timer.id);
        ensure!(due == Some(timer.due), Timer, "{actor} got {timer:?}, and has it due at {due:?}");
        let max_wall = self.workload.turn.max_wall;
        ensure!(timer.due <= max_wall, Timer, "{actor} got {timer:?} at wall time {max_wall}");
        self.react_randomly(actor, 2);
        Ok(())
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
            5..=7 => return self.send(vec![sender], reaction),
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

    fn change_timer(&mut self) {
        let rng = &mut self.workload.rng;
        let id = rng.u32(..3);
        if rng.draw_bool(0.2) {
            self.state.timers.remove(&id);
            return self.context.cancel_timer(id);
        }
        let due = self.workload.turn.wall + rng.draw_scaled(500, 2_000_000) as u64 - 1000;
        self.state.timers.insert(id, due);
        self.context.set_timer(id, due);
    }

    fn send(&mut self, recipients: Vec<ActorId>, reaction: Reaction) {
        let (sender, source) = (self.context.get_actor(), Some(self.turn));
        let (id, payload) =
            self.workload.create_message(sender, source, recipients.clone(), reaction);
        tracing::debug!("sends {id:?} to {recipients:?}");
        self.context.multicast(recipients, &payload, |recipient, error| {
            tracing::debug!("{id:?} is refused for {recipient}: {error}");
            self.workload.history.record_refusal(id, recipient);
        });
    }

    /// Changes the state, chooses the turn's duration, and returns whether the turn succeeds.
    fn finish(self) -> bool {
        let Workload { config, rng, is_generating, .. } = &mut *self.workload;
        let data = &mut self.state.data;
        if rng.draw_bool(0.1) {
            data.resize(rng.draw_scaled(0, config.max_state_bytes), rng.u8(..));
        }
        for _ in 0..rng.usize(..4).min(data.len()) {
            let index = rng.draw_scaled(0, data.len() - 1);
            data[index] = rng.u8(..2);
        }
        let is_slow = *is_generating && rng.draw_bool(config.slow_turn_probability);
        let duration = is_slow.then(|| rng.draw_duration(millis(20), millis(4000)));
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
