//! What the application's hooks get: a client, the configuration, and exactly-once input.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use seqmail::{Actor, ActorId, Address, App, Client, ClusterFile, Payload, PendingSend};

use super::input_log::InputLog;
use crate::Config;

/// A connection to a launched run. Clones share it.
#[derive(Clone)]
pub struct Run(Arc<Shared>);

impl Run {
    /// The name of [`Run::get_client`], for `Context::emit`.
    pub const CLIENT_NAME: &str = "launch";
    /// The client name, for `Context::emit`, whose outputs `launch` stores and exports in any amount.
    pub const RESULTS_NAME: &str = "launch-results";

    /// Fences any earlier `Run` of the cluster. `launch` calls it, and so can a test of the hooks.
    pub fn connect(
        cluster: &ClusterFile,
        app: &App,
        config: Config,
        results_directory: PathBuf,
    ) -> Result<Self> {
        let timeout = config.get_launch_settings().client_timeout.0.min(INPUT_TIMEOUT);
        let connect = |name| Client::connect_with_timeout(cluster, app, name, timeout);
        let (mut client, input_client) = (connect(Self::CLIENT_NAME)?, connect(INPUT_CLIENT_NAME)?);
        client.disable_sends("a hook can run again and would repeat the message; use run.send");
        let counts = input_client.get_pair_counts(input_client.get_id().expect("it is named"))?;
        input_client.set_timeout(INPUT_TIMEOUT);
        input_client.set_backpressure_timeout(INPUT_TIMEOUT);
        let input = Input {
            client: input_client,
            skip_counts: counts.accepted.into_iter().filter(|(_, count)| *count > 0).collect(),
            pending_sends: VecDeque::new(),
            log: None,
            held_messages: Vec::new(),
            held_bytes: 0,
            hold_notifier: None,
            error: None,
        };
        let (client, input) = (Arc::new(client), Mutex::new(input));
        Ok(Self(Arc::new(Shared { client, config, results_directory, input })))
    }

    /// Returns a client for `place_graph`, reads, requests and outputs. It refuses sends, which
    /// would be repeated when a hook runs again, as requests are. Supply input with [`Run::send`].
    pub fn get_client(&self) -> &Arc<Client> {
        &self.0.client
    }

    pub fn get_config(&self) -> &Config {
        &self.0.config
    }

    pub fn get_results_directory(&self) -> &Path {
        &self.0.results_directory
    }

    /// Supplies one input message, exactly once in the life of the run.
    ///
    /// The input hook runs again from its start after a failure or a checkpoint. It must send each
    /// recipient the same sequence every time, and those that were accepted before are skipped.
    /// Sends are pipelined and wait for room, so an error may concern an earlier message.
    pub fn send<A: Actor>(&self, recipient: Address<A>, message: &A::Message) -> Result<()> {
        self.send_to(recipient.into(), message)
    }

    /// Like [`Run::send`]. The message type is not checked.
    pub fn send_to<M: Payload + ?Sized>(&self, recipient: ActorId, message: &M) -> Result<()> {
        let mut input = self.lock_input();
        input.settle_sends(PendingSend::is_resolved)?;
        let result = message.encode_with(|payload| input.send_payload(recipient, payload))?;
        result.inspect_err(|error| input.error = Some(format!("{error:#}")))
    }

    /// For the input hook: waits until the input so far is accepted, and then until `condition`
    /// holds. Returns at once if an earlier run of the hook has sent input after this point.
    pub fn wait_until(&self, condition: impl FnMut() -> Result<bool>) -> Result<()> {
        let mut input = self.lock_input();
        input.flush_sends()?;
        let has_passed = !input.skip_counts.is_empty();
        drop(input);
        if has_passed { Ok(()) } else { poll_until(condition) }
    }

    /// Waits until all input is accepted. No more can be sent.
    pub fn close_input(&self) -> Result<()> {
        let mut input = self.lock_input();
        input.flush_sends()?;
        input.error = Some("only the input hook can send input".to_owned());
        match input.skip_counts.iter().min() {
            Some((recipient, count)) => bail!(
                "the input hook sent actor {recipient} {count} fewer messages than it did before; \
                 it must send the same sequence each time that it runs"
            ),
            None => Ok(()),
        }
    }

    /// Has the skipped messages compared with the accepted ones. Call it before the first send.
    pub(super) fn open_input_log(&self, directory: &Path) -> Result<()> {
        let mut input = self.lock_input();
        input.log = Some(InputLog::open(directory, &input.skip_counts)?);
        let (notifier, notifications) = mpsc::channel();
        input.hold_notifier = Some(notifier);
        // The hook may not call again for a long time.
        let shared = Arc::downgrade(&self.0);
        thread::Builder::new().name("input-sync".to_owned()).spawn(move || {
            while notifications.recv().is_ok() {
                thread::sleep(MAX_HOLD_TIME);
                notifications.try_iter().for_each(drop);
                if let Some(run) = shared.upgrade().map(Self) {
                    run.lock_input().send_held_messages();
                }
            }
        })?;
        Ok(())
    }

    /// Meaningful before the first send.
    pub(super) fn has_earlier_input(&self) -> bool {
        !self.lock_input().skip_counts.is_empty()
    }

    fn lock_input(&self) -> MutexGuard<'_, Input> {
        // A message whose encoder panics does so before anything has changed.
        self.0.input.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Polls less often as the wait goes on, so that a long run does not pay for a short one's latency.
pub(super) fn poll_until(mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let mut delay = Duration::from_millis(1);
    while !condition()? {
        thread::sleep(delay);
        delay = delay.mul_f32(1.25).min(Duration::from_secs(1));
    }
    Ok(())
}

const INPUT_CLIENT_NAME: &str = "launch-input";
/// Input waits for as long as the actors need. The driver's monitor detects a lost cluster.
const INPUT_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
/// Messages share one sync of their digests, up to these limits.
const MAX_HOLD_TIME: Duration = Duration::from_millis(10);
const MAX_HELD_BYTES: usize = 4 << 20;

struct Shared {
    client: Arc<Client>,
    config: Config,
    results_directory: PathBuf,
    input: Mutex<Input>,
}

struct Input {
    client: Client,
    /// For each recipient, the accepted messages that the hook has not repeated yet. Never 0.
    skip_counts: HashMap<ActorId, u64>,
    pending_sends: VecDeque<(ActorId, PendingSend)>,
    log: Option<InputLog>,
    /// They wait for the sync of their digests, so that every accepted message has one.
    held_messages: Vec<(ActorId, Vec<u8>)>,
    held_bytes: usize,
    /// Wakes the thread that sends `held_messages`.
    hold_notifier: Option<mpsc::Sender<()>>,
    /// Fails every later send, because one after a refusal would take the refused one's number.
    error: Option<String>,
}

impl Input {
    fn send_payload(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let Some(skip_count) = self.skip_counts.get_mut(&recipient) else {
            return self.send_new_payload(recipient, payload);
        };
        *skip_count -= 1;
        if *skip_count == 0 {
            self.skip_counts.remove(&recipient);
        }
        self.log.as_mut().map_or(Ok(()), |log| log.verify_message(recipient, payload))
    }

    fn send_new_payload(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let Some((log, notifier)) = self.log.as_mut().zip(self.hold_notifier.as_ref()) else {
            self.start_send(recipient, payload);
            return Ok(());
        };
        log.record_message(recipient, payload)?;
        if self.held_messages.is_empty() {
            notifier.send(())?;
        }
        self.held_messages.push((recipient, payload.to_vec()));
        self.held_bytes += payload.len();
        if self.held_bytes >= MAX_HELD_BYTES {
            self.send_held_messages();
        }
        Ok(())
    }

    fn send_held_messages(&mut self) {
        self.held_bytes = 0;
        let messages = mem::take(&mut self.held_messages);
        let should_send = !messages.is_empty() && self.error.is_none();
        let Some(log) = self.log.as_mut().filter(|_| should_send) else { return };
        match log.sync_file() {
            Ok(()) => messages
                .iter()
                .for_each(|(recipient, payload)| self.start_send(*recipient, payload)),
            Err(error) => self.error = Some(format!("{error:#}")),
        }
    }

    fn start_send(&mut self, recipient: ActorId, payload: &[u8]) {
        self.pending_sends.push_back((recipient, self.client.start_send_to(recipient, payload)));
    }

    fn flush_sends(&mut self) -> Result<()> {
        self.send_held_messages();
        self.settle_sends(|_| true)
    }

    fn settle_sends(&mut self, should_wait: fn(&PendingSend) -> bool) -> Result<()> {
        while self.error.is_none()
            && let Some((recipient, send)) = self.pending_sends.front()
            && should_wait(send)
        {
            let describe = |failure| format!("cannot send input to actor {recipient}: {failure}");
            self.error = send.wait().err().map(describe);
            self.pending_sends.pop_front();
        }
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error}")))
    }
}
