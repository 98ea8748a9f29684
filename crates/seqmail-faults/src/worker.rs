//! The test application, and its nondeterministic actor type that logs everything it does.
//!
//! Each handled message or timer is an [`Event`] with a fresh random nonce, so no two executions
//! look alike. Events leave through `emit`, and the state keeps a fingerprint of all of them. The
//! final state therefore proves which events committed.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};
use std::{panic, thread};

use bytes::Bytes;
use seqmail::{Actor, ActorId, Address, App, Context, ReplyTo, Timer, TimerId};
use serde::{Deserialize, Serialize};

use crate::cell::Cell;

/// Keys below it are ordinary workers. The rest sleep in their handlers, which causes refusals.
pub const FAST_WORKER_COUNT: u64 = 512;
pub const WORKER_COUNT: u64 = FAST_WORKER_COUNT + 3;
/// The client that receives the events.
pub const AUDITOR_NAME: &str = "auditor";

pub fn build_app() -> App {
    App::new("seqmail-faults", 1).register::<Worker>().register_step_actor::<Cell>()
}

pub fn get_worker_id(key: u64) -> ActorId {
    Address::<Worker>::new(key).into()
}

/// Draws a fast worker. The first 1% of the keys get a fifth of the draws.
pub fn choose_worker() -> u64 {
    (fastrand::f64().powi(3) * FAST_WORKER_COUNT as f64) as u64
}

pub fn choose_slow_worker() -> u64 {
    fastrand::u64(FAST_WORKER_COUNT..WORKER_COUNT)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Worker {
    pub event_count: u64,
    /// The newest events, which have not been emitted.
    pub unemitted_events: Vec<Event>,
    /// Due times in microseconds since the epoch.
    pub timers: BTreeMap<TimerId, u64>,
    pub handled_count: u64,
    pub worker_send_count: u64,
    /// By the key of the client's address. Replies to `request` are not in its stream.
    pub client_send_counts: BTreeMap<u64, u64>,
    chain: u64,
    /// Each event changes one word, so that a lost or misapplied state change stays visible.
    memory: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// Random if a client sends it, and otherwise the nonce of the sending event.
    pub nonce: u64,
    /// How many more times it is relayed.
    pub hop_count: u8,
    pub needs_reply: bool,
    /// Without it, a reply is an ordinary message to the sender.
    pub reply_to: Option<ReplyTo<Output>>,
    /// A function of `nonce`.
    padding: Bytes,
}

/// A message to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    Reply { nonce: u64, request_nonce: u64 },
    Events { first_index: u64, events: Vec<Event> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub nonce: u64,
    pub input: Input,
    pub effects: Vec<Effect>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Input {
    Message { sender: ActorId, nonce: u64, is_intact: bool },
    Timer { id: TimerId, due_us: u64, fired_us: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// An event sends at most one message to each recipient.
    Send {
        recipient: ActorId,
        is_refused: bool,
    },
    SetTimer {
        id: TimerId,
        due_us: u64,
    },
    CancelTimer {
        id: TimerId,
    },
}

/// Recomputes [`Worker::compute_fingerprint`] from the nonces of a worker's events.
#[derive(Default)]
pub struct Fingerprint {
    chain: u64,
    memory: u64,
}

impl Fingerprint {
    pub fn add_event(&mut self, nonce: u64) {
        self.chain = extend_chain(self.chain, nonce);
        self.memory ^= nonce.rotate_left((nonce % 64) as u32);
    }

    pub fn get_value(&self) -> u64 {
        self.chain ^ self.memory
    }
}

impl Message {
    pub fn new(nonce: u64, hop_count: u8, needs_reply: bool, padding_bytes: usize) -> Self {
        let padding = generate_padding(nonce, padding_bytes).into();
        Self { nonce, hop_count, needs_reply, reply_to: None, padding }
    }
}

impl Actor for Worker {
    const GROUP: u16 = 1;

    type Message = Message;

    fn create(key: u64) -> Self {
        Self {
            event_count: 0,
            unemitted_events: Vec::new(),
            timers: BTreeMap::new(),
            handled_count: 0,
            worker_send_count: 0,
            client_send_counts: BTreeMap::new(),
            chain: 0,
            // `Fingerprint` needs a multiple of 64 words.
            memory: vec![0; if key % 64 == 63 { 4096 } else { 64 }],
        }
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &Message) {
        let is_intact = message.padding == generate_padding(message.nonce, message.padding.len());
        let mut event = start_event(Input::Message { sender, nonce: message.nonce, is_intact });
        self.handled_count += 1;
        if context.get_key() >= FAST_WORKER_COUNT {
            thread::sleep(SLOW_HANDLER_DELAY);
        }
        if message.needs_reply {
            let reply = Output::Reply { nonce: event.nonce, request_nonce: message.nonce };
            let is_refused = match message.reply_to {
                Some(reply_to) => context.reply(reply_to, &reply).is_err(),
                None => context.send_to(sender, &reply).is_err(),
            };
            let is_output = !is_refused && message.reply_to.is_none();
            *self.client_send_counts.entry(sender.key).or_default() += u64::from(is_output);
            event.effects.push(Effect::Send { recipient: sender, is_refused });
        }
        if let Some(hop_count) = message.hop_count.checked_sub(1) {
            self.relay_message(context, &mut event, hop_count);
            self.change_timer(context, &mut event);
        }
        self.finish_event(context, event);
    }

    fn handle_timer(&mut self, context: &mut Context, Timer { id, due }: Timer) {
        let (due_us, fired_us) = (to_microseconds(due), to_microseconds(SystemTime::now()));
        let mut event = start_event(Input::Timer { id, due_us, fired_us });
        self.timers.remove(&id);
        if fastrand::bool() {
            self.relay_message(context, &mut event, 0);
        }
        self.finish_event(context, event);
    }
}

const SLOW_HANDLER_DELAY: Duration = Duration::from_millis(10);
const MAX_EMITTED_EVENTS: usize = 256;
/// Keeps one actor from failing three times in a row, which would suspend it.
const MIN_PANIC_INTERVAL: Duration = Duration::from_secs(5);

impl Worker {
    pub fn compute_fingerprint(&self) -> u64 {
        let words = self.memory.iter().enumerate();
        words.fold(self.chain, |sum, (index, word)| sum ^ word.rotate_left((index % 64) as u32))
    }

    pub fn append_event(&mut self, event: Event) {
        let index = (event.nonce % self.memory.len() as u64) as usize;
        self.memory[index] ^= event.nonce;
        self.chain = extend_chain(self.chain, event.nonce);
        self.event_count += 1;
        self.unemitted_events.push(event);
    }

    fn relay_message(&mut self, context: &mut Context, event: &mut Event, hop_count: u8) {
        let mut keys: Vec<_> = (0..fastrand::usize(1..=3)).map(|_| choose_worker()).collect();
        // Fixed neighbors give long runs of messages in one pair.
        keys[0] = (context.get_key() + fastrand::u64(0..3)) % FAST_WORKER_COUNT;
        if hop_count == 0 && fastrand::u32(..200) == 0 {
            keys.push(choose_slow_worker());
        }
        keys.sort_unstable();
        keys.dedup();
        let message = Message::new(event.nonce, hop_count, false, fastrand::usize(..400));
        let refused_ids: Vec<_> = if let [key] = keys[..] {
            let error = context.send(Address::<Self>::new(key), &message).err();
            error.map(|_| get_worker_id(key)).into_iter().collect()
        } else {
            let recipients = keys.iter().copied().map(Address::<Self>::new);
            let refusals = context.multicast(recipients, &message).err();
            refusals.into_iter().flat_map(|refusals| refusals.0).map(|(id, _)| id).collect()
        };
        for recipient in keys.into_iter().map(get_worker_id) {
            let is_refused = refused_ids.contains(&recipient);
            self.worker_send_count += u64::from(!is_refused);
            event.effects.push(Effect::Send { recipient, is_refused });
        }
    }

    fn change_timer(&mut self, context: &mut Context, event: &mut Event) {
        let id = fastrand::u32(..4);
        match fastrand::u32(..16) {
            0..3 => {
                let due = SystemTime::now() + Duration::from_millis(fastrand::u64(..700));
                let due_us = to_microseconds(due);
                context.set_timer_at(id, due);
                self.timers.insert(id, due_us);
                event.effects.push(Effect::SetTimer { id, due_us });
            }
            3 => {
                context.cancel_timer(id);
                self.timers.remove(&id);
                event.effects.push(Effect::CancelTimer { id });
            }
            _ => {}
        }
    }

    /// Most events emit nothing, so that many turns have no send and are recorded late.
    fn finish_event(&mut self, context: &mut Context, event: Event) {
        self.append_event(event);
        if self.unemitted_events.len() >= 16 || fastrand::u32(..16) == 0 {
            let first_index = self.event_count - self.unemitted_events.len() as u64;
            let count = self.unemitted_events.len().min(MAX_EMITTED_EVENTS);
            let events = self.unemitted_events[..count].to_vec();
            if context.emit(AUDITOR_NAME, &Output::Events { first_index, events }).is_ok() {
                *self
                    .client_send_counts
                    .entry(ActorId::for_client(AUDITOR_NAME).key)
                    .or_default() += 1;
                self.unemitted_events.drain(..count);
            }
        }
        if fastrand::u32(..10_000) == 0 && is_panic_allowed() {
            // Unlike `panic!`, this prints nothing, so a panic in a node's log is always a bug.
            panic::resume_unwind(Box::new("injected handler failure"));
        }
    }
}

fn start_event(input: Input) -> Event {
    Event { nonce: generate_nonce(), input, effects: Vec::new() }
}

/// `fastrand` seeds itself from the clock and the thread number, which processes can share.
pub fn generate_nonce() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)
}

fn is_panic_allowed() -> bool {
    static LAST_PANIC: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_panic = LAST_PANIC.lock().expect("nothing panics under this lock");
    let is_allowed = last_panic.is_none_or(|time| time.elapsed() >= MIN_PANIC_INTERVAL);
    if is_allowed {
        *last_panic = Some(Instant::now());
    }
    is_allowed
}

pub fn extend_chain(chain: u64, nonce: u64) -> u64 {
    (chain ^ nonce).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

fn generate_padding(nonce: u64, length: usize) -> Vec<u8> {
    let mut padding = vec![0; length];
    fastrand::Rng::with_seed(nonce).fill(&mut padding);
    padding
}

fn to_microseconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
