//! Deliberate bugs, which show that the tests would catch real ones.
//!
//! Each breaks one rule of the protocol where `planted_bug!` names it. Only the feature
//! `planted-bugs` can enable one. `seqmail-sim/tests/scenarios/planted_bugs.rs` lists what catches each.

/// Whether this thread runs with the named [`PlantedBug`]. Without the feature, it is `false`.
macro_rules! planted_bug {
    ($name:ident) => {
        $crate::planted_bugs::PlantedBug::$name.is_enabled()
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// The queues of an actor that has yet to set its voters do not grow.
    AbsentActorBlocksCreator,
    /// A section is acknowledged when its receipts are recorded, before they commit.
    AcknowledgeBeforeCommit,
    /// A duplicate is acknowledged while its original is still in the mailbox.
    AcknowledgeDuplicateEarly,
    /// An acknowledgement counts for a later opening of its lane.
    AcknowledgementOfOldLane,
    /// An acknowledgement that waits for a frame survives the reset of its link.
    AcknowledgementOutlastsLink,
    /// An acknowledgement covers an earlier section that has not committed.
    AcknowledgementSkipsSection,
    /// A follower reports a record as durable before its own write is.
    BackupAcknowledgesBeforeFsync,
    /// A shard withholds its output for a client whose machine has lost power.
    CheckpointHoldNeverExpires,
    /// An import is answered before it commits.
    CheckpointImportBeforeCommit,
    /// A primary imports a repeated batch again.
    CheckpointImportRepeatsItems,
    /// A shard confirms a hold that has expired, or that an earlier primary had.
    CheckpointLostHoldConfirmed,
    /// A shard releases its output between its snapshot and those of the others.
    CheckpointOutputNotWithheld,
    /// The cluster stays paused for a client that has died.
    CheckpointPauseNeverExpires,
    /// Clients keep receiving and acknowledging after the final cut.
    CheckpointSessionsSurvivePause,
    /// A turn that began before the pause is recorded after the final cut.
    CheckpointTurnSurvivesPause,
    /// A record commits once the backup alone has it on disk.
    CommitBeforeOwnFsync,
    /// A record commits once the primary alone has it on disk.
    CommitOnPrimaryAlone,
    /// With three copies, a record commits without the second backup.
    CommitOnTwoOfThree,
    /// A restarted replica is confirmed although its witness is away.
    ConfirmationWithoutWitness,
    /// The controller records a pair as complete on a report from an earlier epoch.
    ControllerIgnoresEpoch,
    /// Every creation of a cluster has the same id.
    CreationsShareIdentity,
    /// The client that has created a cluster may change to another creation.
    CreatorIsNotBound,
    /// One lane's acknowledgement releases a part for all its lanes.
    FirstAckReleasesPart,
    /// The controller confirms a replica that a floor report contradicts.
    FloorReportsIgnored,
    /// A record is journaled without the floors on which it depends.
    FloorsNotJournaled,
    /// A receiver takes a run of a route that it has forgotten, as one without targets.
    ForgottenRouteCountsAsEmpty,
    /// Messages beyond the parking quota stay in their lane.
    FullInboxBlocksLane,
    /// Messages held for ordinary actors are exempt only up to the limit of their outbox.
    HeldInputDeadlock,
    /// A joiner's explicit first votes do not count toward its lead.
    JoinerVoteShift,
    /// The votes of step 0 are only counted, so no step can ignore them.
    LayerStep0Counted,
    /// A source's new route keeps the targets of its old one.
    NewRouteKeepsTargets,
    /// A replica takes updates of any epoch from any node.
    NoEpochCheck,
    /// A new primary continues from its own copy, whatever the other replicas hold.
    NoPositionComparison,
    /// A receiver takes data from a replaced primary after it has forgotten the pair.
    NoReclamationFence,
    /// Sends and responses leave a shard when their record is sealed.
    OutputBeforeCommit,
    /// A turn that has waited for room can still run out of it.
    PacedTurnIsRefused,
    /// A pair's parked messages are not renumbered for its next life.
    ParkedMessagesKeepOldNumbers,
    /// A part is sent before the deliveries in its lane's queue.
    PartOvertakesQueue,
    /// A backlog pauses light senders too.
    PauseIgnoresAllowance,
    /// An actor without voters discards its oldest votes by default.
    PausedActorLosesVotes,
    /// The queues of an actor that has removed its voters do not grow.
    PrunedActorBlocksVoters,
    /// A read is answered without a new commit, so a replaced primary can serve it.
    ReadWithoutCommit,
    /// A readmitted voter counts as lost until the next tick.
    ReadmittedVoterStaysLost,
    /// A sender forgets a pair that still has a message in its outbox.
    ReclaimUnacknowledgedPair,
    /// A cycle of waits through a relay's mailbox is not found.
    RelayFeedbackDeadlock,
    /// A new pair of replicas commits before the controller has recorded it.
    ReleaseBeforeCompareAndSwap,
    /// A record commits, and its output leaves, before the witness has its position.
    ResponseBeforeWitness,
    /// A primary that has restarted continues its old epoch.
    RestartKeepsEpoch,
    /// A node that has restarted acts on its stored table before it is admitted again.
    RestartWithoutAdmission,
    /// A restarted replica continues without its peer and without confirmation.
    RestartedReplicaContinuesAlone,
    /// A pair that is used again repeats the numbers of its earlier life.
    ReusedPairStartsAtOne,
    /// A linked vote takes a position that has the same vote from another lane.
    DuplicateReplacesVote,
    /// A link stays valid when its planes have been spilled and opened again.
    LinkOutlastsSpill,
    /// A link takes a vote that skips or repeats a step.
    LinkTakesAnyStep,
    /// A link takes a vote, although an earlier one of its pair is deferred.
    LinkedVoteOvertakesDeferred,
    /// An actor's planes stay open when a pair takes another's index.
    PlanesOutlastPairMove,
    /// A spill puts a step actor's later votes before its earlier ones.
    SpillReversesPlanes,
    /// A complete round counts as a repeat, although a pair has had a listed delivery since the last.
    RepeatIgnoresSequences,
    /// A link repeats its last runs, although it has not written the round before.
    RepeatSkipsRound,
    /// A target is taken to expect the next delivery, although its pair has had listed ones.
    RouteIgnoresListedDelivery,
    /// A delivery takes its send's next pair, whatever its recipient.
    RouteIgnoresRecipient,
    /// A run does not name a target that lacks the delivery of a present message.
    RouteOmitsAbsence,
    /// A route keeps the lanes that its shards had before a move.
    RouteOutlastsMove,
    /// A pair's delivery is routed after a listed one of the same round.
    RoutedDeliveryOvertakesListed,
    /// A receiver does not compare the checksum of a routed run.
    RunChecksumIgnored,
    /// A vote that arrives after its step is not discarded.
    StaleVoteTaken,
    /// A standby gets a delta before its end has committed.
    StandbyAheadOfCommit,
    /// A step that began before a step limit is recorded after the cut that follows it.
    StepSurvivesFreeze,
    /// With three copies, two restarted replicas continue without the third.
    TakeoverFromTwoOfThree,
    /// A standby's delta or a journal checkpoint omits an outbox chunk that is not released.
    TransferOmitsUnreleasedChunk,
    /// A vote without a position goes to the mailbox, before its pair's votes in the planes.
    VoteOvertakesPlanes,
    /// No cycle of waits makes a queue of votes grow.
    VotesAheadDeadlock,
    /// A step's votes are in the order of set_voters.
    VotesUnsorted,
}

#[cfg(not(feature = "planted-bugs"))]
impl PlantedBug {
    #[inline(always)]
    pub(crate) const fn is_enabled(self) -> bool {
        false
    }
}

#[cfg(feature = "planted-bugs")]
mod selection {
    use std::cell::Cell;
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::thread;

    use super::PlantedBug;

    thread_local! {
        static ENABLED_BUG: Cell<Option<PlantedBug>> = const { Cell::new(None) };
    }

    impl PlantedBug {
        /// Calls `run` with this bug enabled on the calling thread, and catches its panic.
        pub fn run_enabled<T>(self, run: impl FnOnce() -> T) -> thread::Result<T> {
            ENABLED_BUG.set(Some(self));
            let result = catch_unwind(AssertUnwindSafe(run));
            ENABLED_BUG.set(None);
            result
        }

        /// Asserts that `test` passes without this bug and fails with it.
        pub fn assert_caught_by(self, test: fn()) {
            test();
            assert!(self.run_enabled(test).is_err(), "the test passes with {self:?}");
        }

        pub(crate) fn is_enabled(self) -> bool {
            ENABLED_BUG.get() == Some(self)
        }
    }
}
