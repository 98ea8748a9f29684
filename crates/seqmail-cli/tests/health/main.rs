//! The verdict and the event history on real processes, in `status`, a browser and the metrics. This
//! program is also the application, so it has its own `main`.

mod application;
#[expect(dead_code, reason = "the dashboard's unit tests use the rest")]
#[path = "../../src/dashboard/tests/browser.rs"]
mod browser;
mod harness;
mod partition;
mod recovery;
#[path = "../trials/mod.rs"]
mod trials;
mod verdicts;

use std::process::ExitCode;

use seqmail_cli::local_cluster::reserve_ports;

fn main() -> ExitCode {
    if std::env::var_os(harness::APPLICATION_VARIABLE).is_some() {
        return seqmail_cli::run(application::build_program());
    }
    trials::run_tests![
        verdicts::overdue_timers_and_old_messages_are_behind,
        verdicts::stall_names_its_actor_and_machine,
        verdicts::history_outlasts_restarts_without_a_monitor,
        verdicts::drained_node_may_stop_and_a_failed_one_degrades,
        verdicts::machine_that_keeps_stopping_is_slow,
        verdicts::partition_is_degraded_or_unknown,
        verdicts::launches_are_stopped_failed_and_finished_with_their_history,
        recovery::awaited_machine_is_named_and_can_be_declared_lost,
        recovery::returned_machine_with_lost_commits_fails_the_cluster,
        recovery::launch_declares_a_host_lost_only_on_request_and_fails_if_it_had_commits,
        recovery::no_declaration_is_advised_while_an_awaited_node_runs,
        recovery::declaration_needs_every_silent_address_of_the_cluster_file,
        recovery::previous_address_of_a_running_node_can_be_declared_lost,
        recovery::failure_of_a_launch_names_the_awaited_host,
        recovery::declaration_of_a_launch_ends_when_its_host_returns,
        recovery::one_node_of_a_running_machine_can_be_declared_lost,
        recovery::copy_of_a_data_directory_joins_only_after_its_original_stops,
        recovery::three_copies_survive_two_lost_disks_and_status_counts_them,
        recovery::old_disk_is_reported_and_repaired,
    ]
}
