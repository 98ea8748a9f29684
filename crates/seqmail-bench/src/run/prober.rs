//! Probes a sample of the actors during the run.

use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{PendingSend, Received, SendFailure};

use super::driver::Mesh;
use crate::mesh::actor::Control;
use crate::mesh::ledger::Tally;
use crate::mesh::workload::read_clock;
use crate::verify::{ProbeHistory, Violations};

pub struct Prober<'a> {
    mesh: &'a Mesh,
    keys: Vec<u32>,
    history: ProbeHistory,
}

impl<'a> Prober<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        let workload = &mesh.workload;
        let healthy_keys = workload.get_keys().filter(|key| !workload.is_slow(*key));
        let keys =
            fastrand::Rng::with_seed(workload.seed).choose_multiple(healthy_keys, SAMPLE_SIZE);
        Self { mesh, keys, history: ProbeHistory::default() }
    }

    /// Probes the sample in turn, one actor in each interval, and checks the replies.
    pub fn probe_until(&mut self, end_time: u64) -> Result<()> {
        let (client, probe) = (&self.mesh.client, Control::Probe.encode());
        for key in self.keys.clone().into_iter().cycle() {
            if read_clock() >= end_time {
                break;
            }
            wait_for_outcome(client.start_send_to(self.mesh.get_actor_id(key), probe.as_slice()))?;
            std::thread::sleep(PROBE_INTERVAL);
            while let Some(reply) = client.receive_timeout(Duration::ZERO)? {
                self.check_reply(&reply)?;
            }
        }
        Ok(())
    }

    /// Checks the probed actors' final states, and returns the reply count and the violations.
    pub fn finish(mut self) -> Result<(u64, Violations)> {
        for key in self.keys.clone() {
            let mut probes = self.read_probe_tally(key)?;
            // A reply that arrives meanwhile can be newer than the state, which is read again.
            while self.history.is_reply_outstanding(key, probes) {
                let reply = self.mesh.client.receive().context("a probe reply is missing")?;
                self.check_reply(&reply)?;
                probes = self.read_probe_tally(key)?;
            }
            self.history.check_state(key, probes);
        }
        Ok(self.history.finish())
    }

    fn read_probe_tally(&self, key: u32) -> Result<Tally> {
        let voter = self.mesh.read_voters([key])?.pop().flatten();
        Ok(voter.map(|voter| voter.header.probes).unwrap_or_default())
    }

    fn check_reply(&mut self, reply: &Received) -> Result<()> {
        self.history.check_reply(&reply.payload);
        // An acknowledgement costs a commit, and the inbox holds many more replies than this.
        if reply.number.is_multiple_of(REPLIES_PER_ACKNOWLEDGEMENT) {
            self.mesh.client.start_acknowledge(reply.number)?;
        }
        Ok(())
    }
}

const SAMPLE_SIZE: usize = 32;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const REPLIES_PER_ACKNOWLEDGEMENT: u64 = 100;

/// A refused probe is not an error: the actor then has nothing to answer.
fn wait_for_outcome(send: PendingSend) -> Result<()> {
    match send.wait() {
        Ok(()) | Err(SendFailure::Refused(_)) => Ok(()),
        Err(SendFailure::Unknown(_, error) | SendFailure::NotSent(error)) => {
            Err(error).context("cannot send a probe")
        }
    }
}
