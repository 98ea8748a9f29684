//! The verdict and the event history on real processes, in `status`, a browser and the metrics. This
//! program is also the application, so it has its own `main`.

mod application;
#[expect(dead_code, reason = "the dashboard's unit tests use the rest")]
#[path = "../../src/dashboard/tests/browser.rs"]
mod browser;
mod harness;
mod partition;
mod verdicts;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use seqmail_cli::local_cluster::reserve_ports;

macro_rules! list_tests {
    ($($name:ident),* $(,)?) => {
        vec![$(Trial::test(stringify!($name), || {
            verdicts::$name();
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::var_os(harness::APPLICATION_VARIABLE).is_some() {
        return seqmail_cli::run(application::build_program());
    }
    let tests = list_tests![
        overdue_timers_and_old_messages_are_behind,
        stall_names_its_actor_and_machine,
        history_outlasts_restarts_without_a_monitor,
        drained_node_may_stop_and_a_failed_one_degrades,
        partition_is_degraded_or_unknown,
        launches_are_stopped_failed_and_finished_with_their_history,
    ];
    libtest_mimic::run(&Arguments::from_args(), tests).exit_code()
}
