//! Shows that the checkers catch each planted bug, in a scenario or in a random seed.

use rayon::prelude::*;
use seqmail_core::planted_bugs::PlantedBug;
use seqmail_sim::{
    SeedReport, run_checkpoint_seed, run_history_seed, run_seed, run_step_model_seed,
    run_three_copy_seed,
};

/// A bug that needs more seeds than this should get a scenario.
const MAX_SEED_COUNT: u64 = 5000;

trait SeedSearch {
    /// Asserts that some seed fails with the bug and passes without it, and prints its report.
    fn assert_caught_by_seeds(self, run: fn(u64) -> SeedReport);
}

impl SeedSearch for PlantedBug {
    fn assert_caught_by_seeds(self, run: fn(u64) -> SeedReport) {
        let run_with_bug = |seed| self.run_enabled(|| run(seed)).expect("a seed catches panics");
        let failure = (0..MAX_SEED_COUNT)
            .par_bridge()
            .map(run_with_bug)
            .find_any(|report| report.result.is_err() && run(report.seed).result.is_ok());
        let report = failure.unwrap_or_else(|| panic!("{MAX_SEED_COUNT} seeds miss {self:?}"));
        println!("{self:?}: {report}");
    }
}

macro_rules! define_tests {
    ($($test:ident: $bug:ident => $method:ident($catcher:path),)*) => {
        $(
            #[test]
            fn $test() {
                PlantedBug::$bug.$method($catcher);
            }
        )*

        // The match is exhaustive, so a new bug does not compile without a test.
        const _: fn(PlantedBug) = |bug| match bug {
            $(PlantedBug::$bug)|* => {}
            // The core's tests named `planted_bugs_are_caught` have these.
            PlantedBug::AcknowledgementOfOldLane => {}
            PlantedBug::AcknowledgementOutlastsLink => {}
            PlantedBug::AcknowledgementSkipsSection => {}
            PlantedBug::ConfirmationWithoutWitness => {}
            PlantedBug::DuplicateReplacesVote => {}
            PlantedBug::FirstAckReleasesPart => {}
            PlantedBug::ForgottenRouteCountsAsEmpty => {}
            PlantedBug::LinkOutlastsSpill => {}
            PlantedBug::LinkTakesAnyStep => {}
            PlantedBug::LinkedVoteOvertakesDeferred => {}
            PlantedBug::NewRouteKeepsTargets => {}
            PlantedBug::PartOvertakesQueue => {}
            PlantedBug::PlanesOutlastPairMove => {}
            PlantedBug::RepeatIgnoresSequences => {}
            PlantedBug::RepeatSkipsRound => {}
            PlantedBug::RouteIgnoresListedDelivery => {}
            PlantedBug::RouteIgnoresRecipient => {}
            PlantedBug::RouteOmitsAbsence => {}
            PlantedBug::RouteOutlastsMove => {}
            PlantedBug::RoutedDeliveryOvertakesListed => {}
            PlantedBug::RunChecksumIgnored => {}
            PlantedBug::FloorReportsIgnored => {}
            PlantedBug::NoEpochCheck => {}
            PlantedBug::StandbyAheadOfCommit => {}
        };
    };
}

define_tests! {
    absent_actor_blocks_creator: AbsentActorBlocksCreator => assert_caught_by_seeds(run_step_model_seed),
    acknowledge_before_commit: AcknowledgeBeforeCommit => assert_caught_by(super::disks::receiver_crashes_before_it_replicates_while_the_sender_truncates),
    acknowledge_duplicate_early: AcknowledgeDuplicateEarly => assert_caught_by(super::interleavings::duplicate_is_not_acknowledged_before_its_original_commits),
    backup_acknowledges_before_fsync: BackupAcknowledgesBeforeFsync => assert_caught_by_seeds(run_seed),
    checkpoint_hold_never_expires: CheckpointHoldNeverExpires => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_import_before_commit: CheckpointImportBeforeCommit => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_import_repeats_items: CheckpointImportRepeatsItems => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_lost_hold_confirmed: CheckpointLostHoldConfirmed => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_output_not_withheld: CheckpointOutputNotWithheld => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_pause_never_expires: CheckpointPauseNeverExpires => assert_caught_by(super::administration::expired_pause_keeps_the_step_limit),
    checkpoint_sessions_survive_pause: CheckpointSessionsSurvivePause => assert_caught_by_seeds(run_checkpoint_seed),
    checkpoint_turn_survives_pause: CheckpointTurnSurvivesPause => assert_caught_by_seeds(run_checkpoint_seed),
    commit_before_own_fsync: CommitBeforeOwnFsync => assert_caught_by_seeds(run_seed),
    commit_on_primary_alone: CommitOnPrimaryAlone => assert_caught_by_seeds(run_seed),
    commit_on_two_of_three: CommitOnTwoOfThree => assert_caught_by_seeds(run_three_copy_seed),
    controller_ignores_epoch: ControllerIgnoresEpoch => assert_caught_by_seeds(run_seed),
    creations_share_identity: CreationsShareIdentity => assert_caught_by_seeds(run_history_seed),
    creator_is_not_bound: CreatorIsNotBound => assert_caught_by(super::creations::administrator_keeps_the_creation_that_it_has_made),
    floors_not_journaled: FloorsNotJournaled => assert_caught_by(super::absent_machines::commit_that_only_another_shard_depends_on_is_not_lost),
    full_inbox_blocks_lane: FullInboxBlocksLane => assert_caught_by_seeds(run_seed),
    held_input_deadlock: HeldInputDeadlock => assert_caught_by_seeds(run_step_model_seed),
    joiner_vote_shift: JoinerVoteShift => assert_caught_by_seeds(run_step_model_seed),
    layer_step0_counted: LayerStep0Counted => assert_caught_by_seeds(run_step_model_seed),
    no_position_comparison: NoPositionComparison => assert_caught_by_seeds(run_seed),
    no_reclamation_fence: NoReclamationFence => assert_caught_by(super::reclamation::frame_of_a_moved_primary_arrives_after_its_pair_is_reclaimed),
    output_before_commit: OutputBeforeCommit => assert_caught_by_seeds(run_seed),
    paced_turn_is_refused: PacedTurnIsRefused => assert_caught_by(super::steps::cyclic_graph_with_the_smallest_buffers_matches_its_reference_through_faults),
    parked_messages_keep_old_numbers: ParkedMessagesKeepOldNumbers => assert_caught_by(super::isolation::pairs_that_restart_together_rewrite_a_parked_multicast_once),
    pause_ignores_allowance: PauseIgnoresAllowance => assert_caught_by_seeds(run_seed),
    paused_actor_loses_votes: PausedActorLosesVotes => assert_caught_by_seeds(run_step_model_seed),
    pruned_actor_blocks_voters: PrunedActorBlocksVoters => assert_caught_by_seeds(run_step_model_seed),
    read_without_commit: ReadWithoutCommit => assert_caught_by(super::ownership::replaced_primary_serves_no_read),
    readmitted_voter_stays_lost: ReadmittedVoterStaysLost => assert_caught_by(super::replaced_disks::readmitted_voter_is_not_excluded_repeatedly),
    reclaim_unacknowledged_pair: ReclaimUnacknowledgedPair => assert_caught_by_seeds(run_seed),
    relay_feedback_deadlock: RelayFeedbackDeadlock => assert_caught_by_seeds(run_step_model_seed),
    release_before_compare_and_swap: ReleaseBeforeCompareAndSwap => assert_caught_by_seeds(run_seed),
    response_before_witness: ResponseBeforeWitness => assert_caught_by(super::absent_machines::corrupt_last_write_beside_a_paused_peer_loses_no_accepted_send),
    restart_keeps_epoch: RestartKeepsEpoch => assert_caught_by_seeds(run_seed),
    restart_without_admission: RestartWithoutAdmission => assert_caught_by_seeds(run_seed),
    restarted_replica_continues_alone: RestartedReplicaContinuesAlone => assert_caught_by(super::absent_machines::old_disk_whose_partners_all_boot_late_waits_for_them),
    reused_pair_starts_at_one: ReusedPairStartsAtOne => assert_caught_by_seeds(run_seed),
    spill_reverses_planes: SpillReversesPlanes => assert_caught_by_seeds(run_step_model_seed),
    stale_vote_taken: StaleVoteTaken => assert_caught_by_seeds(run_seed),
    step_survives_freeze: StepSurvivesFreeze => assert_caught_by(super::steps::actors_stop_at_their_highest_step_through_failovers),
    takeover_from_two_of_three: TakeoverFromTwoOfThree => assert_caught_by(super::three_copies::two_old_disks_wait_for_the_third_replica),
    transfer_omits_unreleased_chunk: TransferOmitsUnreleasedChunk => assert_caught_by_seeds(run_seed),
    vote_overtakes_planes: VoteOvertakesPlanes => assert_caught_by_seeds(run_step_model_seed),
    votes_ahead_deadlock: VotesAheadDeadlock => assert_caught_by_seeds(run_step_model_seed),
    votes_unsorted: VotesUnsorted => assert_caught_by_seeds(run_seed),
}
