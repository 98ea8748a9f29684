//! Moves the run to a new cluster through a checkpoint. The histories continue, so the checker
//! judges the two clusters as one.

use std::fs;

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::damage::wipe_machine;
use super::faults::cut_power;
use super::testbed::{SPARE_MACHINE_COUNT, Testbed};
use crate::load::{Role, draw_duration, tolerate_faults};

/// `machine` loses power during the restore, unless it is a spare. The spares stay stopped.
pub fn restore_run(testbed: &mut Testbed, random: &mut Rng, machine: usize) -> Result<()> {
    // It would end the stop with `continue_run`.
    testbed.load.suspend_clients(|role| role == Role::Checkpointer);
    let (directory, mut checkpoint) = (testbed.directory.join("restore"), None);
    testbed.wait_until(|testbed| {
        checkpoint = tolerate_faults(testbed.client.write_checkpoint_and_stop(&directory))?;
        Ok(checkpoint.is_none().then(|| "the checkpoint times out".to_owned()))
    })?;
    // The clients keep trying meanwhile, and nothing that they do may take effect.
    testbed.sleep(draw_duration(random, 10, 2000))?;
    testbed.load.suspend_clients(|_| true);

    let machines = testbed.list_running_machines(None);
    let mut listed_machines = 0..testbed.cluster.get_machine_count() - SPARE_MACHINE_COUNT;
    testbed.faulty_machines.extend(&machines);
    machines.into_iter().try_for_each(|machine| wipe_machine(testbed, machine))?;
    testbed.cluster.replace_cluster_file()?;
    testbed.connect_again()?;
    let is_listed = listed_machines.contains(&machine);
    listed_machines.try_for_each(|machine| testbed.cluster.restart(machine))?;
    let mut process = testbed.load.start_restore(&directory, testbed.table.copy_count)?;
    if is_listed {
        testbed.sleep(draw_duration(random, 50, 1000))?;
        cut_power(testbed, &[machine])?;
        testbed.cluster.restart(machine)?;
    }
    testbed.wait_until(|_| {
        let status = process.poll_exit()?;
        ensure!(status.is_none_or(|status| status.success()), "restore failed: see restore.log");
        Ok(status.is_none().then(|| "restore does not end".to_owned()))
    })?;
    testbed.load.resume_clients();
    Ok(fs::remove_dir_all(directory)?)
}
