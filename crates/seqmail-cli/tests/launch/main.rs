//! `launch` on real processes. This program is also the application, so it has its own `main`.

mod application;
mod code_versions;
#[path = "../../examples/diffusion.rs"]
mod diffusion;
mod failures;
mod file_systems;
mod harness;
mod recorded_reads;
mod refusals;
mod slurm;
mod thread_pools;
#[path = "../trials/mod.rs"]
mod trials;
mod tutorial;
mod value_types;

use std::process::ExitCode;

fn main() -> ExitCode {
    match std::env::var(harness::APPLICATION_VARIABLE).as_deref() {
        Ok("diffusion") => return diffusion::main(),
        Ok(recorded_reads::APPLICATION_NAME) => {
            return seqmail_cli::run(recorded_reads::build_program());
        }
        Ok(thread_pools::APPLICATION_NAME) => {
            return seqmail_cli::run(thread_pools::build_program());
        }
        Ok(value_types::APPLICATION_NAME) => return seqmail_cli::run(value_types::build_program()),
        Ok(_) => return seqmail_cli::run(application::build_program()),
        Err(_) => {}
    }
    trials::run_tests![
        code_versions::rebuilt_executable_reaches_no_node_driver_or_host_of_a_running_launch,
        code_versions::interrupted_run_refuses_other_code_and_keeps_its_own_when_requeued,
        code_versions::killed_run_is_upgraded_on_its_own_disks,
        code_versions::fix_after_a_failed_handler_is_recorded,
        code_versions::hosts_with_different_executables_are_named,
        failures::input_is_exactly_once_when_the_driver_host_dies,
        failures::run_with_three_copies_survives_two_lost_hosts,
        failures::paused_driver_is_replaced_and_does_no_harm,
        failures::killed_node_and_killed_launcher_return,
        failures::signal_writes_a_checkpoint_that_resumes_on_other_hosts,
        failures::killed_run_continues_only_on_its_own_disks,
        failures::abandoned_launch_does_not_keep_its_host_list,
        failures::failed_checkpoint_keeps_the_disks_for_the_next_launch,
        failures::failing_handler_ends_the_launch_and_resumes_after_a_fix,
        failures::run_with_a_suspended_actor_does_not_finish,
        failures::failing_hook_ends_every_launcher_with_its_message,
        file_systems::launch_refuses_a_shared_file_system_unless_it_is_allowed,
        file_systems::node_refuses_a_shared_file_system_unless_it_is_allowed,
        file_systems::node_delays_its_start_while_no_segment_fits,
        file_systems::node_rejoins_on_a_completely_full_disk,
        refusals::local_run_finishes_and_is_never_repeated,
        refusals::error_of_one_host_reaches_hosts_that_start_later,
        refusals::missing_host_is_named,
        refusals::changed_input_is_refused,
        refusals::bad_arguments_are_named,
        slurm::hosts_come_from_the_step,
        slurm::racks_come_from_the_host_list_or_else_the_topology,
        recorded_reads::recorded_reads_keep_their_values_beside_timed_reports,
        thread_pools::rayon_tasks_resume_in_another_order,
        thread_pools::tokio_tasks_resume_in_another_order,
        thread_pools::task_that_rayon_runs_within_a_record_has_its_own_record,
        thread_pools::recorded_error_is_equal_in_every_driver,
        tutorial::commands_of_the_tutorial_give_its_results,
        value_types::edit_that_would_misread_a_stored_value_is_refused,
    ]
}
