//! Connects and starts the step actors of a [`Topology`].

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::format::encode_value;
use seqmail_core::id::GroupId;
use seqmail_core::reduction::get_distributor_key;
use serde::{Deserialize, Serialize};

use crate::context::expect_encoded;
use crate::{
    Actor, ActorId, Address, Client, ClientError, Context, GroupInfo, MAX_VOTE_DELAY, Payload,
    PendingSend, Placement, Reduction, Refusals, SendError, SendFailure, StepActor, Topology,
};

/// One actor's edges and settings. Its handler passes it to [`Context::start_steps`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The keys of the actor's in-neighbors, ascending.
    pub voter_keys: Vec<u64>,
    /// The keys of its out-neighbors, ascending. The actor keeps them, and votes for them in each step.
    pub recipient_keys: Vec<u64>,
    other_voters: Vec<ActorId>,
    vote_delay: u64,
    step_period: Duration,
}

/// The argument of `start_model`. Each actor of the topology votes for its out-neighbors.
pub struct StartPlan<'a> {
    info: GroupInfo,
    topology: &'a Topology,
    /// Keys that need not have an edge.
    further_keys: Vec<u64>,
    other_voters: Vec<(GroupId, &'a Topology)>,
    reductions: Vec<GroupId>,
    vote_delay: u64,
    step_period: Duration,
}

/// The pipelined sends of `start_model` or `start_reduction`, which have no effect when repeated.
#[doc(hidden)]
pub struct StartSends<'a> {
    client: &'a Client,
    sends: Vec<(ActorId, PendingSend)>,
}

#[doc(hidden)]
pub struct StartFailure {
    pub recipient: ActorId,
    pub failure: SendFailure,
}

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    #[error("the topology has no actor")]
    Empty,
    #[error(
        "actor {name}/{key} has no voter, so it would run no step: add an edge to it, such as one \
         from itself"
    )]
    NoVoter { name: String, key: u64 },
    #[error("group {group} cannot vote for {name}: it is none of its voter groups or reductions")]
    NotAVoter { name: String, group: GroupId },
    #[error("vote_delay must be from 1 to {MAX_VOTE_DELAY}, not {0}")]
    VoteDelay(u64),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Send(#[from] SendFailure),
}

impl Start {
    pub fn iter_recipients<A: Actor>(&self) -> impl Iterator<Item = Address<A>> + Clone {
        self.recipient_keys.iter().copied().map(Address::new)
    }
}

impl<'a> StartPlan<'a> {
    pub fn new<A: StepActor>(topology: &'a Topology) -> Self {
        Self::for_group(GroupInfo::of::<A>(), topology)
    }

    /// Like [`StartPlan::new`], for a type that is defined at run time.
    pub fn for_group(info: GroupInfo, topology: &'a Topology) -> Self {
        let (further_keys, other_voters, reductions, step_period) = Default::default();
        Self { info, topology, further_keys, other_voters, reductions, vote_delay: 1, step_period }
    }

    /// Also starts these actors, which need not have an edge in the topology.
    #[must_use]
    pub fn add_keys(mut self, keys: impl IntoIterator<Item = u64>) -> Self {
        self.further_keys.extend(keys);
        self
    }

    /// Adds voters of the type `group`, such as sensors. Each edge leads from the key of one to that
    /// of an actor to start. The plan does not start those voters.
    #[must_use]
    pub fn add_voters(mut self, group: GroupId, edges: &'a Topology) -> Self {
        self.other_voters.push((group, edges));
        self
    }

    /// Makes each step wait for the result of `R`. The plan does not start `R`.
    #[must_use]
    pub fn add_reduction<R: Reduction>(self) -> Self {
        self.add_reduction_group(R::GROUP)
    }

    #[must_use]
    pub fn add_reduction_group(mut self, group: GroupId) -> Self {
        self.reductions.push(group);
        self
    }

    /// See [`Context::set_vote_delay`].
    #[must_use]
    pub fn set_vote_delay(self, vote_delay: u64) -> Self {
        Self { vote_delay, ..self }
    }

    /// See [`Context::set_step_period`].
    #[must_use]
    pub fn set_step_period(self, step_period: Duration) -> Self {
        Self { step_period, ..self }
    }

    /// Checks the plan and places the graph if the type needs one. Each actor must then get its `Start`.
    pub fn prepare_starts(
        &self,
        client: &Client,
    ) -> Result<impl Iterator<Item = (ActorId, Start)> + use<'_, 'a>, StartError> {
        let keys = self.list_keys();
        self.check_plan(&keys)?;
        if self.info.placement == Placement::Graph {
            client.place_group_graph(&self.info, self.topology.iter_edges())?;
        }
        let build_entry = |key| (ActorId { group: self.info.id, key }, self.build_start(key));
        Ok(keys.into_iter().map(build_entry))
    }

    fn list_keys(&self) -> BTreeSet<u64> {
        let edges = self.other_voters.iter().flat_map(|(_, edges)| edges.iter_edges());
        let keys = self.topology.iter_keys().chain(self.further_keys.iter().copied());
        keys.chain(edges.map(|(_, target)| target)).collect()
    }

    fn check_plan(&self, keys: &BTreeSet<u64>) -> Result<(), StartError> {
        let GroupInfo { id, name, voter_groups, .. } = self.info.clone();
        let own_group = (self.topology.get_edge_count() > 0).then_some(id);
        let other_groups = self.other_voters.iter().map(|(group, _)| *group);
        let mut groups = other_groups.chain(own_group).chain(self.reductions.iter().copied());
        let has_no_voter = |key: &&u64| {
            let mut graphs = self.other_voters.iter().map(|entry| entry.1).chain([self.topology]);
            self.reductions.is_empty() && graphs.all(|it| it.iter_in_neighbors(**key).len() == 0)
        };
        if keys.is_empty() {
            Err(StartError::Empty)
        } else if !(1..=MAX_VOTE_DELAY).contains(&self.vote_delay) {
            Err(StartError::VoteDelay(self.vote_delay))
        } else if let Some(&key) = keys.iter().find(has_no_voter) {
            Err(StartError::NoVoter { name, key })
        // Only an application knows all voter groups of a static type, whose turns check them.
        } else if let Some(group) = groups.find(|group| !voter_groups.contains(group))
            && !voter_groups.is_empty()
        {
            Err(StartError::NotAVoter { name, group })
        } else {
            Ok(())
        }
    }

    fn build_start(&self, key: u64) -> Start {
        let voters = self.other_voters.iter().flat_map(|&(group, edges)| {
            edges.iter_in_neighbors(key).map(move |key| ActorId { group, key })
        });
        let reducers = self.reductions.iter();
        let reducers = reducers.map(|&group| ActorId { group, key: get_distributor_key(key) });
        Start {
            voter_keys: self.topology.iter_in_neighbors(key).collect(),
            recipient_keys: self.topology.iter_out_neighbors(key).collect(),
            other_voters: voters.chain(reducers).collect(),
            vote_delay: self.vote_delay,
            step_period: self.step_period,
        }
    }
}

impl Client {
    /// Sends each actor of `plan` the message that `build_message` makes of its key and its [`Start`],
    /// and waits until all are accepted. After any failure, repeat the call: an actor discards a
    /// message equal to the one that has started it.
    pub fn start_model<A: StepActor, M: Borrow<A::Message>>(
        &self,
        plan: &StartPlan,
        build_message: impl Fn(u64, Start) -> M,
    ) -> Result<(), StartError> {
        let mut sends = StartSends::new(self);
        for (actor, start) in plan.prepare_starts(self)? {
            // An actor recognizes a repeated start by its bytes.
            let payload = build_message(actor.key, start).borrow().encode_canonically();
            sends.start_send(actor, &expect_encoded(payload)[..])?;
        }
        Ok(sends.wait_for_all()?)
    }
}

impl<'a> StartSends<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, sends: Vec::new() }
    }

    /// Fails if the client has had no room for its timeout, which each further send would take again.
    pub fn start_send<M: Payload + ?Sized>(
        &mut self,
        recipient: ActorId,
        message: &M,
    ) -> Result<(), StartFailure> {
        let send = self.client.start_send_to(recipient, message);
        self.sends.push((recipient, send.clone()));
        match send.is_resolved().then(|| send.wait()) {
            Some(Err(
                failure @ (SendFailure::Refused(SendError::OutboxFull) | SendFailure::NotSent(_)),
            )) => Err(StartFailure { recipient, failure }),
            _ => Ok(()),
        }
    }

    /// Returns the first failure. It waits for the sends after a refusal too, and stops at a timeout.
    pub fn wait_for_all(&self) -> Result<(), StartFailure> {
        let mut result = Ok(());
        for &(recipient, ref send) in &self.sends {
            let Err(failure) = send.wait() else { continue };
            let is_refusal = matches!(failure, SendFailure::Refused(_));
            result = result.and(Err(StartFailure { recipient, failure }));
            if !is_refusal {
                break;
            }
        }
        result
    }
}

/// The caller has seen one failure for all sends. An unseen refusal would refuse the repetition.
impl Drop for StartSends<'_> {
    fn drop(&mut self) {
        self.sends.iter().for_each(|(_, send)| send.acknowledge_refusal());
    }
}

/// One send's unknown outcome says nothing about the others, so it becomes its cause.
impl From<StartFailure> for StartError {
    fn from(StartFailure { failure, .. }: StartFailure) -> Self {
        match failure {
            SendFailure::Unknown(_, cause) => Self::Client(cause),
            failure => Self::Send(failure),
        }
    }
}

impl Context<'_> {
    /// Sets the running actor's voters, vote delay and step period, and sends its recipients
    /// `first_vote`, or an empty vote. No backlog refuses it. A second start fails the turn, but no
    /// handler gets a later copy of the message that contains `start`.
    pub fn start_steps<A: StepActor>(
        &mut self,
        start: &Start,
        first_vote: Option<&A::Vote>,
    ) -> Result<(), Refusals> {
        let Some(vote) = first_vote else { return self.start_steps_with_bytes(start, None) };
        expect_encoded(vote.encode_with(|bytes| self.start_steps_with_bytes(start, Some(bytes))))
    }

    /// Like [`Context::start_steps`], with an encoded vote.
    pub fn start_steps_with_bytes(
        &mut self,
        start: &Start,
        first_vote: Option<&[u8]>,
    ) -> Result<(), Refusals> {
        let group = self.get_actor().group;
        let voters = start.voter_keys.iter().map(|&key| ActorId { group, key });
        self.turn.begin_start(encode_value(start));
        self.set_voters(voters.chain(start.other_voters.iter().copied()));
        self.set_step_period(start.step_period);
        // Also without recipients, since `connect` may add some.
        self.set_vote_delay_to(group, start.vote_delay);
        if start.recipient_keys.is_empty() {
            return Ok(());
        }
        // Each actor sends this vote once, so it need not wait for room.
        self.turn.reserve_room();
        self.send_vote_to(group, start.recipient_keys.iter().copied(), first_vote)
    }
}
