//! Drives one production `ClientCore`, generates its load, and checks what it reports.

use std::collections::BTreeMap;

use bytes::Bytes;
use seqmail_core::client::{
    self, ClientConfig, ClientCore, Event, IncomingMessage, OperationId, Output, Reply, SendId,
    SnapshotStep,
};
use seqmail_core::format::client::{PairCounts, ReadKind};
use seqmail_core::format::decode_value;
use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::format::reply::split_reply;
use seqmail_core::id::ActorId;
use seqmail_core::time::Instant;

use crate::checker::history::SendOutcome;
use crate::checker::{Violation, ensure, violation};
use crate::network::{HostId, HostState, Input};
use crate::payload::MessageId;
use crate::random::{Draw, micros, millis};
use crate::workload::{Reaction, Workload};
use crate::world::{CLUSTER_ID, Environment};

/// A client starts nothing new while it has this many sends or operations outstanding.
const MAX_OUTSTANDING_COUNT: usize = 40;

pub(crate) struct ClientProcess {
    pub host: HostId,
    name: Option<String>,
    pub is_paused: bool,
    /// The bounds on the name's accepted sends, from all that its clients were told.
    accepted_count: u64,
    unresolved_count: u64,
    /// The bounds on the name's removed incoming messages.
    pub consumed_count: u64,
    requested_consumed_count: u64,
    /// The actors that had a timer set when this client last read them.
    pub timer_actor_count: usize,
    run: Option<Run>,
}

struct Run {
    core: ClientCore,
    sends: BTreeMap<SendId, MessageId>,
    operations: BTreeMap<OperationId, Operation>,
    /// The number of the last incoming message. `None` until the session is open.
    received_count: Option<u64>,
    /// The cost of the messages that were received after the last acknowledged batch.
    batch_bytes: usize,
    next_action_time: Instant,
    /// The result of the last read that `start_operation` has started.
    read_values: Vec<Option<Bytes>>,
}

enum Operation {
    /// Each actor, with its number of confirmed turns when the read began.
    ReadStates(Vec<(ActorId, usize)>),
    /// Valid only in an idle cluster whose states have all been read.
    ReadPairCounts(Vec<ActorId>),
    Other,
}

impl ClientProcess {
    pub fn new(name: Option<String>, environment: &mut Environment) -> Self {
        environment.workload.lock().clients.extend(name.as_deref().map(ActorId::for_client));
        Self {
            host: environment.network.add_host(None),
            name,
            is_paused: false,
            accepted_count: 0,
            unresolved_count: 0,
            consumed_count: 0,
            requested_consumed_count: 0,
            timer_actor_count: 0,
            run: None,
        }
    }

    pub fn get_actor(&self) -> ActorId {
        ActorId::for_client(self.name.as_deref().expect("the administrator has no address"))
    }

    /// Continues the name of `previous`, a client of another cluster.
    pub fn inherit_counts(&mut self, previous: &Self) {
        *self = Self { host: self.host, name: self.name.take(), run: None, ..*previous };
    }

    /// Starts or crashes the client, unless it is in `state` already.
    pub fn set_state(&mut self, state: HostState, environment: &mut Environment) {
        let Environment { network, scheduler, rng, .. } = environment;
        if network.get_host_state(self.host) == state {
            return;
        }
        network.set_host_state(scheduler, self.host, state);
        self.run = None;
        if state == HostState::Running {
            let config = ClientConfig {
                cluster_id: CLUSTER_ID,
                application: Some(environment.application.version.clone()),
                name: self.name.clone(),
                instance: rng.u64(..),
                seed_addresses: environment.seed_addresses.clone(),
            };
            // Half of the clients hold refused sends and try them again.
            let backpressure_timeout = millis(config.instance % 2 * 200);
            let creation_id = environment.creation_record.read_id(config.instance);
            let mut core = ClientCore::new(config, scheduler.get_time());
            creation_id.into_iter().for_each(|id| core.set_recorded_creation(id));
            core.set_backpressure_timeout(backpressure_timeout);
            self.run = Some(Run {
                core,
                sends: BTreeMap::new(),
                operations: BTreeMap::new(),
                received_count: None,
                batch_bytes: 0,
                next_action_time: scheduler.get_time(),
                read_values: Vec::new(),
            });
            scheduler.wake(self.host, scheduler.get_time());
        }
    }

    pub fn send(
        &mut self,
        recipient: ActorId,
        reaction: Reaction,
        environment: &mut Environment,
    ) -> MessageId {
        let sender = self.get_actor();
        let (id, payload) =
            environment.workload.lock().create_message(sender, None, vec![recipient], reaction);
        tracing::debug!("{sender} sends {id:?} to {recipient}");
        self.unresolved_count += 1;
        let run = self.wake(environment);
        run.sends.insert(run.core.send(recipient, payload), id);
        id
    }

    pub fn read_states(&mut self, actors: Vec<ActorId>, environment: &mut Environment) {
        let workload = environment.workload.lock();
        let get_bound =
            |actor: &ActorId| (*actor, workload.history.get_confirmed_turn_count(*actor));
        let operation = Operation::ReadStates(actors.iter().map(get_bound).collect());
        drop(workload);
        let run = self.wake(environment);
        run.operations.insert(run.core.read(actors, ReadKind::State), operation);
    }

    pub fn read_pair_counts(&mut self, actors: Vec<ActorId>, environment: &mut Environment) {
        let run = self.wake(environment);
        let operation_id = run.core.read(actors.clone(), ReadKind::PairCounts);
        run.operations.insert(operation_id, Operation::ReadPairCounts(actors));
    }

    /// Starts an operation whose result is not checked, unless it is an error.
    pub fn start_operation(
        &mut self,
        environment: &mut Environment,
        start: impl FnOnce(&mut ClientCore) -> OperationId,
    ) -> OperationId {
        let run = self.wake(environment);
        let operation_id = start(&mut run.core);
        run.operations.insert(operation_id, Operation::Other);
        operation_id
    }

    pub fn take_read_values(&mut self) -> Vec<Option<Bytes>> {
        std::mem::take(&mut self.get_run().read_values)
    }

    pub fn poll_snapshot(
        &mut self,
        operation_id: OperationId,
        environment: &mut Environment,
    ) -> Option<SnapshotStep> {
        self.wake(environment).core.poll_snapshot(operation_id)
    }

    pub fn cancel_operation(&mut self, operation_id: OperationId) {
        if let Some(run) = &mut self.run {
            run.operations.remove(&operation_id);
            run.core.cancel(operation_id);
        }
    }

    pub fn is_running(&self) -> bool {
        self.run.is_some()
    }

    pub fn is_sending(&self, id: MessageId) -> bool {
        self.run.as_ref().is_some_and(|run| run.sends.values().any(|other| *other == id))
    }

    pub fn is_outstanding(&self, operation_id: OperationId) -> bool {
        self.run.as_ref().is_some_and(|run| run.operations.contains_key(&operation_id))
    }

    /// Returns what the client still waits for, if anything.
    pub fn find_pending_work(&self) -> Option<String> {
        let run = self.run.as_ref()?;
        let (send_count, operation_count) = (run.sends.len(), run.operations.len());
        let is_session_idle =
            self.name.is_none() || run.received_count == Some(self.consumed_count);
        let is_session_idle = is_session_idle && !run.core.has_unconsumed_replies();
        (send_count + operation_count > 0 || !is_session_idle).then(|| {
            format!(
                "client {:?} has {send_count} sends and {operation_count} operations outstanding, \
                 and has consumed {} of {:?} messages",
                self.name, self.consumed_count, run.received_count
            )
        })
    }

    /// Checks, once everything is handled, that the name's sends were handled as often as the
    /// cluster said that it accepted them. This covers sends whose client crashed.
    pub fn check_accepted_count(&self, workload: &Workload) -> Result<(), Violation> {
        let (actor, accepted_count) = (self.get_actor(), self.accepted_count);
        let handled_count = workload.history.get_handled_send_count(actor);
        ensure!(
            handled_count == accepted_count,
            ExactlyOnce,
            "{actor} had {accepted_count} sends accepted, and {handled_count} were handled"
        );
        Ok(())
    }

    pub fn poll(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let time = environment.scheduler.get_time();
        let _span = tracing::info_span!("client", us = time.0, name = self.name).entered();
        let Some(run) = self.run.as_mut().filter(|_| !self.is_paused) else { return Ok(()) };
        run.core.set_time(time);
        while let Some(input) =
            environment.network.poll_input(&mut environment.scheduler, self.host)
        {
            let Input::Event(event) = input else { unreachable!("a client does not listen") };
            run.core.handle_network_event(event);
        }
        if let Some(conflict) = run.core.get_creation_conflict() {
            return Err(violation!(Liveness, "a client has stopped: {conflict}"));
        }
        if self.name.is_some() && run.next_action_time <= time {
            self.act(environment);
        }
        self.get_run().core.flush();
        while let Some(output) = self.get_run().core.poll_output() {
            match output {
                Output::Network(command) => {
                    environment.network.execute(&mut environment.scheduler, self.host, command);
                }
                Output::Event(event) => self.handle_event(event, environment)?,
            }
        }
        let has_name = self.name.is_some();
        let run = self.get_run();
        let action_time = if has_name { run.next_action_time } else { Instant::NEVER };
        let deadline = run.core.get_deadline().min(action_time).max(time + micros(10));
        environment.scheduler.wake(self.host, deadline);
        Ok(())
    }

    fn get_run(&mut self) -> &mut Run {
        self.run.as_mut().expect("the client is running")
    }

    fn wake(&mut self, environment: &mut Environment) -> &mut Run {
        let time = environment.scheduler.get_time();
        environment.scheduler.wake(self.host, time);
        self.get_run().core.set_time(time);
        self.get_run()
    }

    /// Consumes incoming messages, and starts a read or a burst of sends.
    fn act(&mut self, environment: &mut Environment) {
        let shared = environment.workload.clone();
        let (actor, is_generating) = (self.get_actor(), shared.lock().is_generating);
        let Environment { config, scheduler, rng, .. } = environment;
        let run = self.run.as_mut().expect("the client is running");
        let max_interval = config.workload.max_client_interval;
        run.next_action_time =
            scheduler.get_time() + rng.draw_duration(millis(8).min(max_interval), max_interval);
        // Until then, a client that acknowledges in batches relies on the next batch to fill.
        let is_stream_complete = || {
            let history = &shared.lock().history;
            !is_generating && history.iter_unhandled().all(|(.., recipient)| recipient != actor)
        };
        if let Some(count) = run.received_count.filter(|count| *count > self.consumed_count)
            && (config.workload.acknowledgement_batch_bytes.is_none() || is_stream_complete())
        {
            run.batch_bytes = 0;
            let count = if is_generating { rng.u64(self.consumed_count..=count) } else { count };
            self.requested_consumed_count = self.requested_consumed_count.max(count);
            run.core.consume(count);
        }
        if !is_generating || run.sends.len().max(run.operations.len()) >= MAX_OUTSTANDING_COUNT {
            return;
        }
        if rng.draw_bool(0.3) {
            let actors = (0..rng.usize(1..=3)).map(|_| shared.lock().draw_actor()).collect();
            return self.read_states(actors, environment);
        }
        let mut recipient = shared.lock().draw_recipient();
        for _ in 0..rng.draw_scaled(1, 12) {
            let reaction = shared.lock().draw_reaction();
            self.send(recipient, reaction, environment);
            if environment.rng.bool() {
                recipient = shared.lock().draw_recipient();
            }
        }
    }

    fn handle_event(
        &mut self,
        event: Event,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let shared = environment.workload.clone();
        match event {
            Event::SendResolved { send_id, recipient, outcome } => {
                let run = self.get_run();
                let id = (run.sends.remove(&send_id))
                    .ok_or_else(|| violation!(ExactlyOnce, "{send_id:?} is resolved twice"))?;
                tracing::debug!("{id:?} is {outcome:?}");
                let outcome = match outcome {
                    client::SendOutcome::Accepted => SendOutcome::Accepted,
                    client::SendOutcome::Refused(_) => {
                        run.core.acknowledge_refusal(recipient, send_id);
                        SendOutcome::Refused
                    }
                    client::SendOutcome::Unknown => return Ok(()),
                };
                self.unresolved_count -= 1;
                self.accepted_count += u64::from(outcome == SendOutcome::Accepted);
                shared.lock().history.record_outcome(id, outcome)?;
            }
            Event::Completed { operation_id, result } => {
                let reply =
                    result.map_err(|error| violation!(Liveness, "{operation_id:?}: {error}"))?;
                let operation = self.get_run().operations.remove(&operation_id);
                if let (Some(operation), Reply::Values(values)) = (operation, reply) {
                    self.check_values(operation, &values, &mut shared.lock())?;
                }
            }
            Event::Message(message) => {
                let (actor, number) = (self.get_actor(), message.number);
                let previous = self.get_run().received_count.replace(number);
                ensure!(
                    previous == number.checked_sub(1),
                    ClientStream,
                    "{actor}: {number} follows {previous:?}"
                );
                let history = &mut shared.lock().history;
                history.record_stream_message(actor, number, message.sender, &message.payload)?;
                let run = self.get_run();
                run.batch_bytes += message.payload.len() + DELIVERY_OVERHEAD_BYTES;
                let batch_bytes = environment.config.workload.acknowledgement_batch_bytes;
                if batch_bytes.is_some_and(|batch_bytes| run.batch_bytes >= batch_bytes) {
                    run.batch_bytes = 0;
                    self.requested_consumed_count = self.requested_consumed_count.max(number);
                    self.wake(environment).core.consume(number);
                }
            }
            Event::Consumed { count } => self.record_consumed(count)?,
            Event::SessionOpened { accepted_count, consumed_count } => {
                let current_count = self.get_run().sends.len() as u64;
                let expected = self.accepted_count
                    ..=self.accepted_count + self.unresolved_count - current_count;
                ensure!(
                    expected.contains(&accepted_count),
                    ExactlyOnce,
                    "a session opened with {accepted_count} accepted sends, not {expected:?}"
                );
                (self.accepted_count, self.unresolved_count) = (accepted_count, current_count);
                self.record_consumed(consumed_count)?;
                self.get_run().received_count = Some(consumed_count);
            }
            Event::SessionFailed(error) => return Err(violation!(ClientStream, "{error}")),
            Event::Reply(IncomingMessage { number, sender, payload }) => {
                let mailbox =
                    self.get_run().core.get_reply_mailbox().expect("a session has a table");
                let (_, body) = split_reply(&payload).ok_or_else(|| {
                    violation!(Integrity, "{mailbox} got a reply without a header")
                })?;
                shared.lock().history.record_reply(mailbox, number, sender, body)?;
            }
            Event::TableChanged | Event::SnapshotAdvanced | Event::RepliesConsumed => {}
        }
        Ok(())
    }

    fn record_consumed(&mut self, count: u64) -> Result<(), Violation> {
        let expected = self.consumed_count..=self.requested_consumed_count;
        ensure!(expected.contains(&count), ClientStream, "{count} are consumed, not {expected:?}");
        self.consumed_count = count;
        Ok(())
    }

    fn check_values(
        &mut self,
        operation: Operation,
        values: &[Option<Bytes>],
        workload: &mut Workload,
    ) -> Result<(), Violation> {
        match operation {
            Operation::ReadStates(actors) => {
                ensure!(
                    actors.len() == values.len(),
                    Integrity,
                    "a read has the wrong value count"
                );
                self.timer_actor_count = 0;
                for ((actor, min_turn_count), value) in actors.into_iter().zip(values) {
                    let state = workload.load_state(actor, value.as_deref())?;
                    tracing::debug!("read {:?} of {actor}", state.turn);
                    workload.history.record_read(actor, state.turn, min_turn_count)?;
                    workload.record_observed_state(actor, &state);
                    self.timer_actor_count += usize::from(!state.timers.is_empty());
                }
            }
            Operation::ReadPairCounts(actors) => {
                for (actor, value) in actors.into_iter().zip(values) {
                    let mut counts: PairCounts = (value.as_deref().map(decode_value).transpose())
                        .map_err(|error| violation!(Integrity, "pair counts of {actor}: {error}"))?
                        .unwrap_or_default();
                    for list in [&mut counts.accepted, &mut counts.handled] {
                        list.retain(|(_, count)| *count > 0);
                        list.sort();
                    }
                    let expected = workload.history.get_pair_counts(actor);
                    ensure!(
                        counts == expected,
                        ExactlyOnce,
                        "{actor} has {counts:?}, not {expected:?}"
                    );
                }
            }
            Operation::Other => self.get_run().read_values = values.to_vec(),
        }
        Ok(())
    }
}
