//! A shard that runs on this node: its actors, their mailboxes and its connected clients.
//!
//! Everything here is volatile and is rebuilt from the shard's image. Output commit is enforced in
//! one place: [`ShardHost::publish_committed_output`] is the only way out for a send, an ack or a response.

mod arrivals;
mod batch_budget;
mod blockers;
mod cohorts;
mod cut;
mod delays;
mod delivery;
mod direct_delivery;
mod discarded_turns;
mod drain_rate;
mod failures;
mod flow;
mod group_summaries;
mod inbound_lane;
mod inbox;
mod inputs;
mod inspection;
mod long_turns;
mod mailbox;
mod outbox_excess;
mod overdue_votes;
mod pacing;
mod parking;
mod prompt_saves;
mod recipients;
mod reclamation;
mod replies;
mod requests;
mod resaves;
mod routes;
mod scheduler;
mod sections;
mod slow_batches;
mod stale_votes;
mod step_lag;
mod step_rate;
mod steps;
mod suspension;
mod timer_queue;
mod turn_inputs;
mod turns;
mod unused_votes;
mod vote_link;
mod vote_source;
mod vote_windows;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::blockers::Blockers;
pub(crate) use self::cohorts::{CohortId, CohortState, Rank};
pub(crate) use self::delays::DelayContext;
pub(crate) use self::discarded_turns::DiscardedTurn;
pub(crate) use self::group_summaries::{may_have_consumer, summarize_groups};
pub(crate) use self::inspection::VoteWaiter;
pub(crate) use self::pacing::SendCredit;
pub(crate) use self::prompt_saves::PromptSaves;
#[cfg(feature = "fuzzing")]
pub(crate) use self::routes::{DeliverySink, InstalledRoutes, TargetIndex};
pub(crate) use self::window::WindowBudget;
use crate::replication::CommitIndex;

use self::arrivals::Arrivals;
pub(crate) use self::arrivals::SectionOrigin;
use self::cohorts::Cohorts;
use self::cut::OutputHold;
use self::delivery::DeferredDeliveries;
use self::failures::Failures;
use self::flow::FlowControl;
use self::inbox::{Inbox, LaneSection};
use self::inputs::ActorInputs;
use self::long_turns::LongTurns;
use self::outbox_excess::OutboxExcess;
use self::pacing::RoomWaiters;
use self::recipients::Recipients;
use self::reclamation::Reclamation;
use self::replies::ReplyMailboxes;
use self::requests::{QueuedResponse, Session};
use self::resaves::Resaves;
use self::scheduler::{Schedule, Scheduler, TurnState};
use self::slow_batches::RunningBatch;
use self::stale_votes::VoteScan;
use self::step_rate::RateWaiters;
use self::steps::StepState;
use self::unused_votes::VoterlessActors;
use crate::format::client::Response;
use crate::format::encode_value;
use crate::format::peer::PeerMessage;
use crate::id::{ActorId, CLIENT_GROUP, Epoch, NodeId, RecordIndex, ShardId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::link::Sender;
use crate::metrics::WorkCounts;
use crate::migration::migrate_step_actors;
use crate::outbox::Outbox;
use crate::placement::ShardMap;
use crate::prefetch::PointeePrefetcher;
use crate::status::{ActorFault, ShardStatus};
use crate::time::{Instant, WallTime};
use crate::turn::{Application, Behavior};

pub(crate) struct ShardHost {
    pub shard: ShardId,
    pub primary_epoch: Epoch,
    started_at: Instant,
    /// When the wall clock last jumped, by the clock since then.
    clock_stepped_at: WallTime,
    slots: FxHashMap<ActorId, Slot>,
    /// Indexed by slot, like the image's actors.
    runtimes: Vec<ActorRuntime>,
    scheduler: Scheduler,
    pointee_prefetcher: PointeePrefetcher,
    running_batches: Vec<RunningBatch>,
    /// The start of each turn that this node still runs for an earlier primary.
    discarded_turns: BTreeMap<ActorId, WallTime>,
    pub prompt_saves: PromptSaves,
    pub cohorts: Cohorts,
    rate_waiters: RateWaiters,
    voterless_actors: VoterlessActors,
    inbox: Inbox,
    arrivals: Arrivals,
    deferred: DeferredDeliveries,
    recipients: Recipients,
    /// Since the node last took them.
    pub work_counts: WorkCounts,
    /// Each with the record index that it waits for, in order.
    acks: VecDeque<(RecordIndex, LaneSection)>,
    responses: VecDeque<QueuedResponse>,
    /// Outbox chunks before this record index are in the node's outbox.
    next_routed_index: RecordIndex,
    holds: Vec<OutputHold>,
    resaves: Resaves,
    sessions: BTreeMap<Slot, Session>,
    reply_mailboxes: ReplyMailboxes,
    /// Clients with messages that are not parked yet.
    unparked_clients: BTreeSet<Slot>,
    flow: FlowControl,
    vote_parking_at: Option<Instant>,
    /// When a lane's sender last had to stop.
    sender_blocked_at: Option<Instant>,
    /// The highest `VoteEstimate::max_running_cost` so far.
    max_running_vote_cost: usize,
    /// What overload has added to the node's failure timeout.
    pub overload_time: Duration,
    /// When votes were last parked for their age alone.
    votes_parked_at: Option<Instant>,
    /// Bounds the share of the time that goes to the search for overdue messages.
    parking_scanned_at: Instant,
    room_waiters: RoomWaiters,
    outbox_excess: OutboxExcess,
    reclamation: Reclamation,
    long_turns: LongTurns,
    application: Arc<Application>,
    scratch_indexes: Vec<u32>,
    /// By (sender, recipient).
    gaps: BTreeMap<(ActorId, ActorId), ActorFault>,
}

/// The volatile part of one actor. A regular delivery uses one cache line of `inputs`.
#[derive(Default)]
#[repr(C, align(64))]
struct ActorRuntime {
    inputs: ActorInputs,
    /// Present on a step actor.
    step: Option<Box<StepState>>,
    schedule: Schedule,
    behavior: Option<Box<dyn Behavior>>,
    failures: Option<Box<Failures>>,
    blockers: Blockers,
}

impl ActorRuntime {
    #[inline(always)]
    fn has_runnable_message(&mut self, actor: &ActorImage) -> bool {
        match &mut self.step {
            _ if self.schedule.has_blocked_messages => false,
            None => self.inputs.get_counts().get_unhandled_count() > 0,
            Some(step) => {
                step.has_ordinary_message()
                    || step.scan.is_due
                    || (!step.is_waiting_for_room && step.has_all_votes(&self.inputs, actor))
            }
        }
    }

    /// Whether the actor's messages wait for the actor itself, and not just for their turn.
    fn is_slow(&self) -> bool {
        self.schedule.is_behind
            || self.schedule.has_blocked_messages
            || (self.step.is_some() && self.schedule.state != TurnState::Queued)
            || matches!(self.schedule.state, TurnState::Running | TurnState::Suspended)
    }
}

impl ShardHost {
    pub fn new(
        shard: ShardId,
        primary_epoch: Epoch,
        table_version: u64,
        application: Arc<Application>,
        now: Instant,
        log: &mut ShardLog,
    ) -> Self {
        migrate_step_actors(log, &application);
        let mut host = Self {
            shard,
            primary_epoch,
            started_at: now,
            clock_stepped_at: 0,
            slots: FxHashMap::default(),
            runtimes: Vec::new(),
            scheduler: Scheduler::default(),
            pointee_prefetcher: PointeePrefetcher::default(),
            running_batches: Vec::new(),
            discarded_turns: BTreeMap::new(),
            prompt_saves: PromptSaves::default(),
            cohorts: Cohorts::default(),
            rate_waiters: RateWaiters::new(),
            voterless_actors: VoterlessActors::new(),
            inbox: Inbox::default(),
            arrivals: Arrivals::default(),
            deferred: DeferredDeliveries::default(),
            recipients: Recipients::default(),
            work_counts: WorkCounts::default(),
            acks: VecDeque::new(),
            responses: VecDeque::new(),
            next_routed_index: RecordIndex::default(),
            holds: Vec::new(),
            resaves: Resaves::default(),
            sessions: BTreeMap::new(),
            reply_mailboxes: ReplyMailboxes::default(),
            unparked_clients: BTreeSet::new(),
            flow: FlowControl::default(),
            vote_parking_at: None,
            sender_blocked_at: None,
            max_running_vote_cost: 0,
            overload_time: Duration::ZERO,
            votes_parked_at: None,
            parking_scanned_at: Instant(0),
            long_turns: LongTurns::default(),
            room_waiters: RoomWaiters::default(),
            outbox_excess: OutboxExcess::default(),
            reclamation: Reclamation::new(now, table_version),
            application,
            scratch_indexes: Vec::new(),
            gaps: BTreeMap::new(),
        };
        for slot in Slot::iter_range(0..log.image.get_actor_count()) {
            let mut actor = log.image.get_actor_mut(slot);
            host.add_runtime(actor.id);
            let runtime = &mut host.runtimes[slot];
            runtime.step.iter_mut().for_each(|step| step.scan = VoteScan::new(&actor));
            actor.get_inbound_mut().update_hash_index();
            actor.get_outbound_mut().update_hash_index();
            actor.get_inbound_mut().clear_pending_counts();
            host.scheduler.watch_timers(slot, &mut runtime.schedule, &actor.timers);
            host.update_cohort(slot, false, log);
        }
        host.load_parked_messages(now, log);
        host
    }

    /// Publishes the sends, acks and responses of the records that `commit_index` covers.
    pub fn publish_committed_output(
        &mut self,
        now: Instant,
        commit_index: CommitIndex,
        log: &ShardLog,
        shard_map: &ShardMap,
        outbox: &mut Outbox,
        sender: &mut Sender,
    ) {
        let sealed_index = log.image.position.get_record_index();
        let committed_index = if planted_bug!(OutputBeforeCommit) {
            sealed_index
        } else {
            commit_index.get_record_index()
        };
        let last_index = committed_index.min(self.get_publishable_index(now));
        if self.next_routed_index <= last_index {
            let chunks = log.image.iter_chunks_from(self.next_routed_index);
            let chunks = chunks
                .take_while(|(id, _)| id.index <= last_index)
                .filter(|(id, _)| id.is_outbox());
            for (id, bytes) in chunks {
                outbox.add_chunk(now, (self.shard, id), bytes, shard_map);
            }
            self.next_routed_index = last_index.get_next();
        }
        assert!(
            self.next_routed_index <= committed_index.get_next() && committed_index <= sealed_index,
            "shard {} has published the records before {:?}, committed {committed_index:?} and \
             sealed {sealed_index:?}",
            self.shard,
            self.next_routed_index,
        );
        let committed_count = self.acks.partition_point(|(index, _)| *index <= last_index);
        self.acks.range(..committed_count).for_each(|(_, it)| self.inbox.prefetch_lane(*it));
        self.acks.drain(..committed_count).for_each(|(_, it)| self.inbox.mark_committed(it));
        let acks = outbox.get_pending_acks();
        while let Some((peer, ack, is_urgent)) =
            self.inbox.poll_ack(now, self.shard, |peer, time| {
                let taken_at = acks.get_taken_at(peer);
                taken_at >= time && sender.has_sent_since(peer, taken_at)
            })
        {
            acks.add_ack(now, peer, ack);
            if is_urgent {
                acks.mark_urgent(peer);
            }
        }
        // A sender ignores the acks that follow a rewind.
        for peer in self.flow.iter_recipients() {
            acks.take_acks(now, peer)
                .into_iter()
                .for_each(|it| sender.send(peer, PeerMessage::Lane(it)));
        }
        self.flow.send_messages(sender);
        while let Some(next) = self.responses.front_mut()
            && next.index <= last_index
        {
            // A generation's fork excludes an epoch that was never recorded, even if its records commit later.
            if let Response::Messages { position, .. }
            | Response::Replies { position, .. }
            | Response::Read { position, .. } = &mut next.response
            {
                *position = commit_index.get_position();
            }
            sender.send_to_client(next.connection, encode_value(&next.response));
            self.responses.pop_front();
        }
    }

    /// Returns a peer that has sent a malformed section, and whose link must close.
    pub fn poll_rejected_peer(&mut self) -> Option<NodeId> {
        self.flow.poll_rejected_peer()
    }

    /// Whether `publish_committed_output` has a message for a sender, apart from acks.
    pub fn has_flow_message(&self) -> bool {
        self.flow.iter_recipients().next().is_some()
    }

    /// Whether a commit that is under way will acknowledge a section.
    pub fn has_uncommitted_acks(&self) -> bool {
        !self.acks.is_empty()
    }

    /// Whether the shard has nothing to do before an input, a commit, a timer or a step period's end.
    pub fn has_no_work(&self) -> bool {
        !self.has_ready_turn()
            && !self.has_late_timers()
            && !self.has_ordinary_arrival()
            && !self.is_congested()
            && self.room_waiters.get_slots().is_empty()
            && self.vote_parking_at.is_none()
    }

    /// Tells waiting clients to look for the new primary. What did not commit left no trace.
    pub fn stop(self, sender: &mut Sender) {
        for QueuedResponse { connection, response, .. } in self.responses {
            let redirect = match response {
                Response::Read { request_id, .. } => Response::NotPrimary { request_id },
                Response::SessionHeld { attempt, .. } => Response::SessionMoved { attempt },
                _ => continue,
            };
            sender.send_to_client(connection, encode_value(&redirect));
        }
        for session in self.sessions.into_values() {
            let response = Response::SessionMoved { attempt: session.attempt };
            sender.send_to_client(session.connection, encode_value(&response));
        }
    }

    pub fn get_status(
        &self,
        log: &ShardLog,
        commit_index: CommitIndex,
        standby_lag: Duration,
    ) -> ShardStatus {
        let (mut groups, mut step_actor_count, mut pair_count) = (BTreeSet::new(), 0, 0);
        for actor in log.image.iter_actors() {
            groups.insert(actor.id.group);
            step_actor_count += u64::from(!actor.voters.is_empty());
            pair_count += (actor.inbound.get_length() + actor.outbound.get_length()) as u64;
        }
        ShardStatus {
            shard: self.shard,
            actor_count: self.runtimes.len() as u64,
            groups,
            step_actor_count,
            pair_count,
            mailbox_count: self.count_arrivals() as u64
                + self
                    .runtimes
                    .iter()
                    .map(|runtime| runtime.inputs.get_counts().message_count as u64)
                    .sum::<u64>(),
            outbox_bytes: log.get_outbox_bytes() as u64,
            parked_bytes: log.image.get_inbox_bytes() as u64,
            uncommitted_records: log.get_covering_index().0 - commit_index.get_record_index().0,
            standby_lag,
            pinning_actors: self.list_pinning_actors(),
            faults: (self.iter_suspensions().chain(self.iter_unknown_steps(log)))
                .chain(self.gaps.values().cloned())
                .collect(),
        }
    }

    /// Actors activate on their first message.
    #[inline(always)]
    fn find_or_create_actor(&mut self, id: ActorId, log: &mut ShardLog) -> Slot {
        match self.slots.get(&id) {
            Some(slot) => *slot,
            None => {
                log.create_actor(id);
                self.add_runtime(id)
            }
        }
    }

    #[cold]
    fn add_runtime(&mut self, id: ActorId) -> Slot {
        let slot = Slot::from_index(self.runtimes.len());
        let group =
            self.application.groups.get(&id.group).filter(|group| !group.voter_groups.is_empty());
        let step = group.map(|group| Box::new(StepState::new(group, id.key)));
        self.recipients.add_actor(id.group, step.is_some());
        self.runtimes.push(ActorRuntime {
            schedule: Schedule::new(id),
            step,
            ..ActorRuntime::default()
        });
        self.slots.insert(id, slot);
        if id.group == CLIENT_GROUP {
            self.reply_mailboxes.add_client(id.key, slot);
        }
        slot
    }
}
