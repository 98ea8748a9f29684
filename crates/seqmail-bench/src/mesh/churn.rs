//! The `churn` profile: every vote goes to a new random recipient.
//!
//! An actor's state has a fixed size, so whatever grows during a run belongs to the runtime.

use bytemuck::{Pod, Zeroable};
use fastrand::Rng;
use seqmail::{Actor, ActorId, Address, Context, Payload, Timer};
use serde::{Deserialize, Serialize};

use super::command::Command;
use super::meter::Meter;
use super::vote::VoteHeader;
use super::workload::{Workload, read_clock, to_system_time};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChurnActor {
    pub workload: Workload,
    pub tick_count: u32,
    pub refused_count: u64,
    /// Votes with a wrong checksum or sender, or that are known to be out of order.
    pub error_count: u32,
    pub sent: VoteSum,
    pub handled: VoteSum,
    pub meter: Meter,
    recent_votes: RecentVotes,
}

/// The sender and the tick of recent votes, indexed by the sender's low bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct RecentVotes([[u32; 2]; 16]);

impl RecentVotes {
    /// Returns false if `vote` is known to be older than its sender's previous one.
    #[inline]
    pub fn record_vote(&mut self, vote: VoteHeader) -> bool {
        let recent = &mut self.0[vote.sender as usize % self.0.len()];
        let [sender, tick] = std::mem::replace(recent, [vote.sender, vote.tick]);
        sender != vote.sender || tick <= vote.tick
    }
}

/// An order-independent digest of votes and their recipients. Over all actors, the sums of the sent
/// and of the handled votes are equal once the mesh has drained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct VoteSum {
    pub count: u64,
    pub digest: u64,
}

impl VoteSum {
    pub fn add_sum(&mut self, other: Self) {
        self.count += other.count;
        self.digest = self.digest.wrapping_add(other.digest);
    }

    pub fn add_vote(&mut self, recipient: u32, checksum: u32) {
        let digest = rapidhash::v3::rapidhash_v3(bytemuck::bytes_of(&[recipient, checksum]));
        self.add_sum(Self { count: 1, digest });
    }
}

impl ChurnActor {
    /// Returns the vote's tick, unless it is damaged or older than its sender's previous one.
    pub fn receive_vote(&mut self, key: u32, sender: u64, message: &[u8]) -> Option<u32> {
        let tick = VoteHeader::read_vote(message).and_then(|(vote, checksum)| {
            self.handled.add_vote(key, checksum);
            let is_ordered = self.recent_votes.record_vote(vote);
            (is_ordered && u64::from(vote.sender) == sender).then_some(vote.tick)
        });
        self.error_count += u32::from(tick.is_none());
        tick
    }

    fn schedule_tick(&self, context: &mut Context) {
        if self.tick_count < self.workload.tick_count && self.workload.is_cancelled == 0 {
            context.set_timer_at(0, to_system_time(self.workload.get_due_time(self.tick_count)));
        }
    }
}

impl Actor for ChurnActor {
    const GROUP: u16 = 4;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &[u8]) {
        if sender.group == Self::GROUP {
            if let Some(tick) = self.receive_vote(context.get_key() as u32, sender.key, message) {
                let due_time = self.workload.get_due_time(tick);
                self.meter.record_votes(&self.workload, due_time, read_clock(), 1);
            }
            return;
        }
        match Command::decode(message) {
            Ok(Command::Start { workload, .. }) => self.workload = workload,
            Ok(Command::Cancel) => self.workload.is_cancelled = 1,
            _ => self.error_count += 1,
        }
        self.schedule_tick(context);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        // A turn that runs again draws other recipients and nonces.
        let mut rng = Rng::with_seed(read_clock() ^ context.get_key() << 40);
        let sender = context.get_key() as u32;
        let header = VoteHeader { sender, tick: self.tick_count, witness_tag: 0 };
        let mut vote = vec![0; self.workload.payload_bytes as usize];
        for _ in 0..self.workload.fan_out {
            let recipient = rng.u32(self.workload.get_keys());
            let checksum = header.write_vote(&mut vote, &mut rng, self.workload.is_exact());
            match context.send(Address::<Self>::new(recipient.into()), &vote) {
                Ok(()) => self.sent.add_vote(recipient, checksum),
                Err(_) => self.refused_count += 1,
            }
        }
        self.tick_count += 1;
        self.schedule_tick(context);
    }
}
