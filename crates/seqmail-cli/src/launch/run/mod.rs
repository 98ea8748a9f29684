//! What the application's hooks get: a client, the configuration, and exactly-once input.

mod calls;
mod deferred;
mod failure;
mod fork_points;
mod held_steps;
mod inbox;
mod input;
mod late_starts;
mod recorder;
mod start_phase;
mod step_limits;
mod step_waits;

use std::borrow::Borrow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::{Actor, ActorId, Address, App, Client, ClusterFile, Payload, Received, ReplyTo};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::calls::{RecordFunction, RecordedCall};
use self::failure::decode_failure;
use self::fork_points::ForkPoint;
use self::held_steps::{HeldSteps, HeldWait};
pub(super) use self::held_steps::{SendWait, StepGate};
use self::inbox::Inbox;
use self::input::Input;
use self::late_starts::LateStarts;
use self::recorder::{LiveGuard, Recorder, check_not_skippable, is_rayon_thread};
use self::step_limits::HookLimit;
pub(super) use self::step_limits::RepeatedPause;
use self::step_waits::WATCH_INTERVAL;
use super::hook_gate::{extend_timeout, run_call};
use super::input_log::{CallKind, InputLog, MessageContent, RunHistory, ValueType, compute_digest};
use super::outage::retry_storage_errors;
use super::output_log::OutputStore;
use super::parameters::{read_run_history, record_input_config};
use super::records::LaunchDirectory;
use super::shared_file::Writer;
use super::stalls::HookActivity;
use crate::Config;

/// A connection to a launched run. Clones share it.
#[derive(Clone)]
pub struct Run {
    shared: Arc<Shared>,
    config: Arc<Config>,
    previous_config: Option<Arc<Config>>,
    /// The configuration before each fork of the run's history.
    earlier_configs: Arc<[Config]>,
}

/// A request that has been supplied as input. It keeps its reply for a wait that is repeated.
#[doc(hidden)]
#[derive(Default)]
pub struct PendingReply {
    number: u64,
    /// Whether an earlier driver has sent the request.
    is_skipped: bool,
    reply: OnceLock<Received>,
}

impl Run {
    /// The name of [`Run::get_client`], for `Context::emit`.
    pub const CLIENT_NAME: &str = "launch";
    /// The client name, for `Context::emit`, whose outputs `launch` stores and exports in any amount.
    pub const RESULTS_NAME: &str = "launch-results";
    /// The sender of the input, and the client name, for `Context::emit`, of [`Run::receive`].
    pub const INPUT_NAME: &str = "launch-input";

    /// Fences any earlier `Run` of the cluster. `launch` calls it, and so can a test of the hooks.
    pub fn connect(
        cluster: &ClusterFile,
        app: &App,
        config: Config,
        results_directory: PathBuf,
    ) -> Result<Self> {
        Self::connect_with_name(cluster, app, config, results_directory, Self::INPUT_NAME)
    }

    /// For `on_fork`, whose messages have their own sender and log, and so no position among the input hook's.
    pub(super) fn connect_fork(
        cluster: &ClusterFile,
        app: &App,
        config: &Config,
        results_directory: PathBuf,
        fork_number: usize,
        launch: &LaunchDirectory,
        activity: Arc<HookActivity>,
    ) -> Result<Self> {
        let name = format!("launch-fork-{fork_number}");
        let run = Self::connect_with_name(cluster, app, config.clone(), results_directory, &name)?;
        run.record_fork_point(launch, fork_number)?;
        let directory = launch.get_input_directory().join(name);
        run.open_log(launch, &directory, RunHistory::default(), activity).map(|()| run)
    }

    fn connect_with_name(
        cluster: &ClusterFile,
        app: &App,
        config: Config,
        results_directory: PathBuf,
        input_name: &str,
    ) -> Result<Self> {
        let timeout = config.get_launch_settings().client_timeout.0.min(INPUT_TIMEOUT);
        let connect = |name| Client::connect_with_timeout(cluster, app, name, timeout);
        let (mut client, input_client) = (connect(Self::CLIENT_NAME)?, connect(input_name)?);
        client.disable_sends("a hook can run again and would repeat the message; use run.send");
        let counts = input_client.get_pair_counts(input_client.get_id().expect("it is named"))?;
        input_client.set_timeout(INPUT_TIMEOUT);
        input_client.set_backpressure_timeout(INPUT_TIMEOUT);
        let (input_client, recorder) = (Arc::new(input_client), Arc::<Recorder>::default());
        let mut live_client = client.share_connection();
        live_client.set_guard(Arc::new(LiveGuard(recorder.clone())));
        client.set_guard(recorder.clone());
        // A test of the hooks has no run directory.
        let store =
            OutputStore::new(results_directory.join(".received"), Writer::default(), &config)?;
        let input = Input::new(input_client.clone(), recorder.clone(), counts.accepted);
        let shared = Arc::new(Shared {
            cluster: cluster.clone(),
            app: app.clone(),
            input_name: input_name.to_owned(),
            launch: OnceLock::new(),
            limit: HookLimit::default(),
            send_wait: input.send_wait.clone(),
            client: Arc::new(client),
            live_client: Arc::new(live_client),
            results_directory,
            input: Mutex::new(input),
            input_client: input_client.clone(),
            inbox: Mutex::new(Inbox::new(input_client, counts.handled_total, store)),
            recorder,
            request_count: AtomicU64::new(0),
            held_steps: Mutex::default(),
            fork_points: Mutex::default(),
            late_starts: LateStarts::default(),
        });
        Ok(Self {
            shared,
            earlier_configs: Arc::default(),
            config: Arc::new(config),
            previous_config: None,
        })
    }

    /// Returns a client for `place_graph`, reads, queries and outputs. It refuses sends, which would
    /// be repeated when a hook runs again.
    ///
    /// In the input hook, it refuses reads and requests outside `record` and `wait_until`: use
    /// [`Run::read`], [`Run::request`] or [`Run::get_live_client`].
    pub fn get_client(&self) -> &Arc<Client> {
        &self.shared.client
    }

    /// Like [`Run::get_client`], for the input hook's progress reports. Its calls are never
    /// recorded, so no input or result may depend on them, and its requests must change nothing.
    pub fn get_live_client(&self) -> &Arc<Client> {
        &self.shared.live_client
    }

    /// Like `Client::start_reduction`, as input.
    pub fn start_reduction(&self, plan: &seqmail::ReductionPlan) -> Result<()> {
        plan.iter_messages().try_for_each(|(recipient, payload)| self.send_to(recipient, payload))
    }

    /// Like `Client::start_model`, as input.
    pub fn start_model<A: seqmail::StepActor, M: Borrow<A::Message>>(
        &self,
        plan: &seqmail::StartPlan,
        build_message: impl Fn(u64, seqmail::Start) -> M,
    ) -> Result<()> {
        plan.prepare_starts(self.get_client())?.try_for_each(|(actor, start)| {
            self.check_start(actor)?;
            self.send_to::<A::Message>(actor, build_message(actor.key, start).borrow())
        })
    }

    pub fn get_app(&self) -> &App {
        &self.shared.app
    }

    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// In `on_continue` and `on_fork`, returns the configuration of the run that this one starts from.
    pub fn get_previous_config(&self) -> Option<&Config> {
        self.previous_config.as_deref()
    }

    /// Returns this driver's directory, which starts with the files of the previous driver and
    /// becomes `results` in the run directory. Its path differs for each driver.
    pub fn get_results_directory(&self) -> &Path {
        &self.shared.results_directory
    }

    /// Supplies one input message, exactly once in the life of the run.
    ///
    /// The input hook runs again from its start after a failure or a checkpoint. It must send each
    /// recipient the same sequence every time, and those that were accepted before are skipped.
    /// The order across recipients may vary only between two waits, reads, records or requests.
    /// Sends are pipelined and wait for room, so an error may concern an earlier message.
    pub fn send<A: Actor>(&self, recipient: Address<A>, message: &A::Message) -> Result<()> {
        self.send_to(recipient.into(), message)
    }

    /// Like [`Run::send`]. The message type is not checked.
    pub fn send_to<M: Payload + ?Sized>(&self, recipient: ActorId, message: &M) -> Result<()> {
        self.send_with_fingerprint(recipient, message, None)
    }

    /// Like [`Run::send_to`], for a message whose encoding varies. The next driver compares
    /// `fingerprint`, a hash of its value, instead of its bytes.
    pub fn send_with_fingerprint<M: Payload + ?Sized>(
        &self,
        recipient: ActorId,
        message: &M,
        fingerprint: Option<u64>,
    ) -> Result<()> {
        run_call(|| {
            check_not_skippable()?;
            self.wait_for_stored_calls(recipient)?;
            self.track_starts(recipient)?;
            self.advance_fork_points(recipient);
            message.encode_with(|payload| {
                self.send_content(recipient, MessageContent { payload, fingerprint })
            })?
        })
    }

    /// Like `Client::request`, as input: the actor handles the request exactly once, in order with
    /// [`Run::send`], and a hook that runs again gets the same reply. It has no timeout.
    pub fn request<A: Actor, R: Serialize + DeserializeOwned, M: Borrow<A::Message>>(
        &self,
        recipient: Address<A>,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> Result<R> {
        let reply_type = Some(ValueType::of::<R>()?);
        let pending = self.start_typed_request::<A::Message, R, M>(
            recipient.into(),
            build_message,
            None,
            reply_type,
        )?;
        Ok(self.wait_for_reply(&pending)?.decode::<R>()?)
    }

    /// Like [`Run::request`], but returns the encoded reply. The types `P` and `R` are not checked.
    pub fn request_to<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> Result<Received> {
        self.request_with_fingerprint(recipient, build_message, None)
    }

    /// Like [`Run::request_to`], with the `fingerprint` of [`Run::send_with_fingerprint`].
    pub fn request_with_fingerprint<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
        fingerprint: Option<u64>,
    ) -> Result<Received> {
        self.wait_for_reply(&self.start_request(recipient, build_message, fingerprint)?)
    }

    /// For an interpreter: the send of [`Run::request_with_fingerprint`].
    #[doc(hidden)]
    pub fn start_request<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
        fingerprint: Option<u64>,
    ) -> Result<PendingReply> {
        self.start_typed_request(recipient, build_message, fingerprint, None)
    }

    fn start_typed_request<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
        fingerprint: Option<u64>,
        reply_type: Option<Arc<ValueType>>,
    ) -> Result<PendingReply> {
        run_call(|| {
            check_not_skippable()?;
            self.wait_for_replay("run.request", false)?;
            let number = match self.shared.recorder.update_log(|log| log.start_request(recipient)) {
                Some(Ok(number)) => number,
                Some(Err(key)) => {
                    let reply =
                        self.repeat_version_1_request(&key, recipient, build_message)?.into();
                    return Ok(PendingReply { reply, ..PendingReply::default() });
                }
                None => self.shared.request_count.fetch_add(1, Ordering::Relaxed),
            };
            let reply_to =
                ReplyTo::with_number(ActorId::for_client(&self.shared.input_name), number);
            let is_skipped = self.lock_input().skip_counts.contains_key(&recipient);
            if let Some(reply_type) = &reply_type {
                let set_type =
                    |log: &mut InputLog| log.set_reply_type(number, reply_type, is_skipped);
                self.shared.recorder.update_log(set_type).transpose()?;
            }
            let fingerprint = fingerprint
                .map(|hash| compute_digest([hash, number].map(u64::to_le_bytes).as_flattened()));
            self.send_with_fingerprint(recipient, build_message(reply_to).borrow(), fingerprint)?;
            Ok(PendingReply { number, is_skipped, reply: OnceLock::new() })
        })
    }

    /// For an interpreter: the wait of [`Run::request_with_fingerprint`]. It can be repeated.
    #[doc(hidden)]
    pub fn wait_for_reply(&self, pending: &PendingReply) -> Result<Received> {
        run_call(|| {
            if let Some(reply) = pending.reply.get() {
                return Ok(reply.clone());
            }
            self.wait_for_replay("run.request", !pending.is_skipped)?;
            self.wait_for_message("run.request", |inbox| {
                match inbox.replies.remove(&pending.number) {
                    Some(reply) => Some(pending.reply.get_or_init(|| reply).clone()),
                    None => pending.reply.get().cloned(),
                }
            })
        })
    }

    /// For the input hook: waits for the next output to [`Run::INPUT_NAME`]. A hook that runs again
    /// gets the same outputs in the same order, so its input may depend on them. Only the hook's
    /// own thread can call it.
    pub fn receive(&self) -> Result<Received> {
        run_call(|| {
            check_not_skippable()?;
            self.shared.recorder.update_log(|log| log.check_receive()).transpose()?;
            self.wait_for_replay("run.receive", false)?;
            self.wait_for_message("run.receive", |inbox| inbox.outputs.pop_front())
        })
    }

    /// Waits until all input is accepted. No more can be sent.
    pub fn close_input(&self) -> Result<()> {
        self.shared.recorder.is_closed.store(true, Ordering::Relaxed);
        self.lock_input().close()
    }

    /// Has the hook's calls recorded, and the skipped messages verified. Call it before the hook.
    pub(super) fn open_input_log(
        &self,
        launch: &LaunchDirectory,
        activity: Arc<HookActivity>,
    ) -> Result<()> {
        let (own_launch, own_config) = (launch.clone(), self.get_config().clone());
        self.lock_input().on_first_input = Some(Box::new(move || {
            retry_storage_errors(|| record_input_config(&own_launch, &own_config))
        }));
        self.open_log(launch, &launch.get_input_directory(), read_run_history(launch)?, activity)
    }

    fn open_log(
        &self,
        launch: &LaunchDirectory,
        directory: &Path,
        history: RunHistory,
        activity: Arc<HookActivity>,
    ) -> Result<()> {
        let (mut input, config) = (self.lock_input(), self.get_config());
        let log = InputLog::open(directory, &launch.writer, &input.skip_counts, history)?;
        input.deferred.directory = launch.writer.staging_directory.clone().unwrap_or_default();
        self.shared.launch.get_or_init(|| launch.clone());
        *self.shared.recorder.lock_log() = Some(log);
        let store = OutputStore::new(directory.join("received"), launch.writer.clone(), config)?;
        self.lock_inbox().set_store(store, activity.clone());
        activity.record_progress();
        input.activity = activity;
        let (notifier, notifications) = mpsc::channel();
        input.hold_notifier = Some(notifier);
        // The hook may not call again for a long time.
        let shared = Arc::downgrade(&self.shared);
        thread::Builder::new().name("seqmail-input".to_owned()).spawn(move || {
            while notifications.recv().is_ok() {
                let mut has_messages = true;
                while has_messages {
                    thread::sleep(MAX_HOLD_TIME);
                    notifications.try_iter().for_each(drop);
                    has_messages =
                        shared.upgrade().is_some_and(|it| it.lock_input().send_held_messages());
                }
            }
        })?;
        Ok(())
    }

    pub(super) fn with_configs(
        &self,
        config: Config,
        previous_config: Option<Config>,
        earlier_configs: Vec<Config>,
    ) -> Self {
        Self {
            shared: self.shared.clone(),
            config: Arc::new(config),
            previous_config: previous_config.map(Arc::new),
            earlier_configs: earlier_configs.into(),
        }
    }

    /// Whether accepted input remains that the hook has not repeated.
    pub(super) fn has_earlier_input(&self) -> bool {
        !self.lock_input().skip_counts.is_empty()
    }

    /// Sends the request as that release did, which repeated it in each driver, and records the reply.
    fn repeat_version_1_request<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        key: &str,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> Result<Received> {
        let request = || {
            let reply =
                self.get_client().start_request_to(recipient, build_message).wait_for_message()?;
            anyhow::Ok(postcard::to_stdvec(&(reply.number, reply.sender, &reply.payload))?)
        };
        let arguments = format!("request to {recipient}");
        let call = (CallKind::Read, Some(key), arguments.as_bytes());
        let bytes =
            self.shared.recorder.record_call(call, None, request, |_| None, decode_failure)??;
        let (number, sender, payload): (_, _, Vec<u8>) = postcard::from_bytes(&bytes)?;
        Ok(Received { number, sender, payload: payload.into() })
    }

    /// Waits while the call `name` follows new input, which is deferred until other threads have
    /// repeated the accepted input.
    fn wait_for_replay(&self, name: &str, is_live: bool) -> Result<()> {
        let mut stall = ReplayStall::default();
        let check = |log: &mut InputLog| log.check_wait(name, is_live);
        while self.shared.recorder.update_log(check).transpose()? == Some(false) {
            thread::sleep(RECEIVE_INTERVAL);
            self.check_stall(name, &mut stall)?;
            self.unblock_pool(&stall)?;
        }
        Ok(())
    }

    /// Waits while the next message to `recipient` is new, and must follow another thread's stored call.
    fn wait_for_stored_calls(&self, recipient: ActorId) -> Result<()> {
        let mut stall = ReplayStall::default();
        loop {
            let check = |log: &mut InputLog| {
                let idle_time = stall.measure_idle_time(log.get_replay_progress());
                log.check_send(recipient, idle_time, self.get_stall_timeout())
            };
            if self.shared.recorder.update_log(check).transpose()? != Some(false) {
                return Ok(());
            }
            thread::sleep(RECEIVE_INTERVAL);
            self.unblock_pool(&stall)?;
        }
    }

    /// Rayon and tokio start tasks in any order, so one with accepted input can be queued behind those
    /// that wait for it. If the replay stalls like that, new input no longer waits for its end.
    fn unblock_pool(&self, stall: &ReplayStall) -> Result<()> {
        let timeout = self.config.get_launch_settings().client_timeout.0;
        let timeout = extend_timeout(MAX_POOL_STALL_TIME.min(timeout / 2));
        let update = |log: &mut InputLog| log.allow_any_task_order(stall.idle_time, timeout);
        let is_tokio_thread =
            tokio::runtime::Handle::try_current().is_ok() && !self.shared.recorder.is_hook_thread();
        if (is_rayon_thread() || is_tokio_thread)
            && self.shared.recorder.update_log(update) == Some(true)
        {
            self.lock_input().release_deferred()?;
        }
        Ok(())
    }

    fn wait_for_message(
        &self,
        name: &str,
        mut take: impl FnMut(&mut Inbox) -> Option<Received>,
    ) -> Result<Received> {
        self.end_held_part()?;
        let (mut stall, mut held_wait) = (ReplayStall::default(), HeldWait::default());
        let (start_time, mut pause_wait) = (Instant::now(), None);
        loop {
            // The message may depend on input that is held, or that has been refused.
            self.lock_input().poll_sends()?;
            let mut inbox = self.lock_inbox();
            if let Some(message) = take(&mut inbox) {
                return Ok(message);
            } else if !inbox.poll_message(RECEIVE_INTERVAL)? {
                let received_count = inbox.received_count;
                drop(inbox);
                self.release_for_output(received_count)?;
                self.check_stall(name, &mut stall)?;
                self.check_held_wait(name, &mut held_wait)?;
                if start_time.elapsed() >= WATCH_INTERVAL {
                    self.check_held_recipients(&mut pause_wait)?;
                }
            }
        }
    }

    /// An earlier driver has passed every point of the replay, so a hook that waits there has changed.
    fn check_stall(&self, name: &str, stall: &mut ReplayStall) -> Result<()> {
        let timeout = self.get_stall_timeout();
        let check = |log: &mut InputLog| {
            let idle_time = stall.measure_idle_time(log.get_replay_progress());
            log.check_progress(name, idle_time, timeout)
        };
        self.shared.recorder.update_log(check).unwrap_or(Ok(()))
    }

    /// For a wait that depends on another thread of the hook.
    fn get_stall_timeout(&self) -> Duration {
        extend_timeout(self.config.get_launch_settings().client_timeout.0)
    }

    fn lock_inbox(&self) -> MutexGuard<'_, Inbox> {
        self.shared.inbox.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_input(&self) -> MutexGuard<'_, Input> {
        self.shared.lock_input()
    }
}

/// Polls less often as the wait goes on, so that a long run does not pay for a short one's latency.
pub(super) fn poll_until(condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let sleep = |delay| {
        thread::sleep(delay);
        Ok(())
    };
    poll_with_sleep(sleep, condition)
}

/// Like `poll_until`, and lets a simulated cluster run between the polls.
pub(super) fn poll_with_client(
    client: &Client,
    condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    poll_with_sleep(|delay| Ok(client.sleep(delay)?), condition)
}

fn poll_with_sleep(
    sleep: impl Fn(Duration) -> Result<()>,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let mut delay = Duration::from_millis(1);
    while !condition()? {
        sleep(delay)?;
        delay = delay.mul_f32(1.25).min(MAX_POLL_INTERVAL);
    }
    Ok(())
}

/// Input waits for as long as the actors need. The driver's monitor detects a lost cluster.
const INPUT_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
/// The messages of this long share one sync of their digests.
const MAX_HOLD_TIME: Duration = Duration::from_millis(10);
const MAX_POOL_STALL_TIME: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RECEIVE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct ReplayStall {
    progress: Option<u64>,
    poll_time: Option<Instant>,
    /// It omits most of a pause of the process.
    idle_time: Duration,
}

impl ReplayStall {
    /// Returns for how long `progress` has not changed.
    fn measure_idle_time(&mut self, progress: Option<u64>) -> Duration {
        let poll_time = self.poll_time.replace(Instant::now());
        let interval = poll_time.map_or(Duration::ZERO, |time| time.elapsed());
        self.idle_time = match std::mem::replace(&mut self.progress, progress) == progress {
            true => self.idle_time + interval.min(MAX_POLL_INTERVAL),
            false => Duration::ZERO,
        };
        self.idle_time
    }
}

struct Shared {
    cluster: ClusterFile,
    app: App,
    /// The sender of the input.
    input_name: String,
    /// Unset in a test of the hooks.
    launch: OnceLock<LaunchDirectory>,
    limit: HookLimit,
    send_wait: Arc<SendWait>,
    client: Arc<Client>,
    live_client: Arc<Client>,
    results_directory: PathBuf,
    input: Mutex<Input>,
    input_client: Arc<Client>,
    inbox: Mutex<Inbox>,
    recorder: Arc<Recorder>,
    request_count: AtomicU64,
    held_steps: Mutex<Option<HeldSteps>>,
    fork_points: Mutex<Vec<ForkPoint>>,
    late_starts: LateStarts,
}

impl Shared {
    fn lock_input(&self) -> MutexGuard<'_, Input> {
        self.input.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
