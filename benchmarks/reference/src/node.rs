//! One node's loop, on one thread. The next node is its backup, and the one after that its standby.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use seqmail_bench::mesh::workload::{Workload, read_clock};

use crate::frame::{Column, Frame, Kind};
use crate::gather::{PREFETCH_DISTANCE, PayloadTable, prefetch};
use crate::journal::Journal;
use crate::model::MeshActor;
use crate::network::Network;
use crate::report::{NodeMeter, NodeReport};
use crate::routes::Routes;

/// Microseconds.
const STANDBY_INTERVAL: u64 = 1_000_000;
/// Bounds the memory of a node whose disk or backup is behind.
const MAX_UNCOMMITTED_TICKS: usize = 8;

pub struct Node<'a, A> {
    workload: Workload,
    routes: &'a Routes,
    network: &'a mut Network,
    journal: Journal,
    actors: Vec<A>,
    rng: Rng,
    vote_buffer: Vec<u8>,
    meter: NodeMeter,
    /// For `lock-step`, unknown until a node's window has ended.
    final_tick_count: u32,
    /// `None` while a step waits for its votes.
    next_due_time: Option<u64>,
    next_standby_time: u64,
    /// The ticks that have run, that the own disk has, that the backup has, and whose votes have left.
    run_count: u32,
    synced_count: u32,
    acked_count: u32,
    released_count: u32,
    /// The payload column of each tick from `released_count` to `run_count`.
    unreleased_payloads: VecDeque<Vec<Frame>>,
    /// The previous node's ticks whose records have arrived, and that this node has acked.
    backup_received_count: u32,
    backup_synced_count: u32,
    /// Apart from `unreleased_payloads`.
    unsynced_frames: Vec<Frame>,
    /// By incoming route.
    vote_queues: Vec<VecDeque<Frame>>,
    /// By peer: the vote frames that have arrived.
    arrival_counts: Vec<usize>,
    handled_frame_count: usize,
    /// When to stop waiting for the routes that have no frame.
    handler_deadline: Option<u64>,
}

impl<'a, A: MeshActor> Node<'a, A> {
    pub fn new(
        workload: Workload,
        routes: &'a Routes,
        network: &'a mut Network,
        journal: Journal,
    ) -> Self {
        let mut rng = Rng::new();
        let actors = (routes.keys.clone().zip(&routes.recipients))
            .map(|(key, recipients)| A::create(workload, key, recipients, &mut rng))
            .collect();
        let (index, node_count) = (network.index as u64, network.get_node_count());
        Self {
            workload,
            routes,
            network,
            journal,
            actors,
            rng,
            vote_buffer: Vec::new(),
            meter: NodeMeter::new(workload),
            final_tick_count: if workload.is_ticking() { workload.tick_count } else { u32::MAX },
            next_due_time: Some(workload.start_time),
            next_standby_time: workload.start_time + STANDBY_INTERVAL * index / node_count as u64,
            run_count: 0,
            synced_count: 0,
            acked_count: 0,
            released_count: 0,
            unreleased_payloads: VecDeque::new(),
            backup_received_count: 0,
            backup_synced_count: 0,
            unsynced_frames: Vec::new(),
            vote_queues: routes.vote_counts.iter().map(|_| VecDeque::new()).collect(),
            arrival_counts: vec![0; node_count],
            handled_frame_count: 0,
            handler_deadline: None,
        }
    }

    /// Returns once every tick has run and every vote for this node has been handled.
    pub fn run_mesh(mut self) -> Result<NodeReport> {
        loop {
            let now = read_clock();
            self.meter.sample_usage(now, self.network.sent_bytes, self.journal.written_bytes);
            if self.is_finished() && self.meter.get_next_sample_time().is_none() {
                let states = self.actors.iter().map(A::save_state).collect::<Result<_>>()?;
                return self.meter.finish(states);
            }
            if self.get_tick_deadline().is_some_and(|deadline| deadline <= now) {
                self.run_tick(now)?;
            }
            self.receive_frames()?;
            self.sync_journal()?;
            self.release_votes()?;
            self.receive_frames()?;
            while self.should_handle_votes() {
                self.handle_votes();
            }
            let deadlines = [
                self.get_tick_deadline(),
                self.handler_deadline,
                self.meter.get_next_sample_time(),
            ];
            let deadline = deadlines.into_iter().flatten().min();
            let timeout = deadline.map(|it| Duration::from_micros(it.saturating_sub(read_clock())));
            self.network.poll_sockets(timeout.or(self.is_finished().then_some(Duration::ZERO)))?;
        }
    }

    fn is_finished(&self) -> bool {
        let tick_count = self.final_tick_count;
        (self.released_count, self.backup_synced_count) == (tick_count, tick_count)
            && self.handled_frame_count == tick_count as usize * self.vote_queues.len()
    }

    fn get_tick_deadline(&self) -> Option<u64> {
        let has_room = self.unreleased_payloads.len() < MAX_UNCOMMITTED_TICKS;
        self.next_due_time.filter(|_| has_room && self.run_count < self.final_tick_count)
    }

    fn find_peer(&self, offset: usize) -> usize {
        (self.network.index + offset) % self.network.get_node_count()
    }

    /// Runs every actor's tick. Each frame of the record leaves as soon as it is full, from the cache.
    #[inline(never)]
    fn run_tick(&mut self, now: u64) -> Result<()> {
        let (backup, standby) = (self.find_peer(1), self.find_peer(2));
        let has_standby_copy = now >= self.next_standby_time && standby != self.network.index;
        self.next_standby_time += u64::from(has_standby_copy) * STANDBY_INTERVAL;
        let [mut payloads, mut states] =
            [(); 2].map(|()| Column::new(Kind::Record, self.run_count));
        let mut payload_frames = Vec::new();
        for (index, key) in self.routes.keys.clone().enumerate() {
            self.actors.get(index + 1).into_iter().for_each(prefetch);
            let actor = &mut self.actors[index];
            actor.send_votes(key, &mut payloads, &mut self.rng, &mut self.vote_buffer);
            actor.save_changes(&mut states);
            if key + 1 == self.routes.keys.end {
                states.open_frame.header.is_last = 1;
                payloads.close_frame();
                states.close_frame();
            }
            for mut frame in payloads.full_frames.drain(..) {
                frame.header.checksum = frame.compute_checksum();
                self.network.send_frame(backup, frame.clone())?;
                payload_frames.push(frame);
            }
            for mut frame in states.full_frames.drain(..) {
                frame.header.checksum = frame.compute_checksum();
                self.network.send_frame(backup, frame.clone())?;
                if has_standby_copy {
                    let mut copy = frame.clone();
                    copy.header.kind = Kind::StandbyCopy;
                    self.network.send_frame(standby, copy)?;
                }
                self.unsynced_frames.push(frame);
            }
        }
        self.unreleased_payloads.push_back(payload_frames);
        self.run_count += 1;
        self.next_due_time =
            self.workload.is_ticking().then(|| self.workload.get_due_time(self.run_count));
        Ok(())
    }

    fn receive_frames(&mut self) -> Result<()> {
        while let Some((peer, frame)) = self.network.received_frames.pop_front() {
            let header = frame.header;
            match header.kind {
                Kind::Votes => {
                    let routes = &self.routes.incoming[peer];
                    let route = routes.start + self.arrival_counts[peer] % routes.len();
                    self.arrival_counts[peer] += 1;
                    self.vote_queues[route].push_back(frame);
                    if header.is_last != 0 {
                        self.final_tick_count = header.tick + 1;
                    }
                    self.start_handler_timer();
                }
                Kind::Record | Kind::StandbyCopy => {
                    let is_intact = frame.compute_checksum() == header.checksum;
                    ensure!(is_intact, "a record of node {peer} has a wrong checksum");
                    self.unsynced_frames.push(frame);
                    self.backup_received_count +=
                        u32::from(header.kind == Kind::Record && header.is_last != 0);
                }
                Kind::Ack => self.acked_count = header.tick,
                Kind::Message => unreachable!("the network assembles messages"),
            }
        }
        Ok(())
    }

    /// One write and one sync cover a tick of this node and a tick of the previous one.
    fn sync_journal(&mut self) -> Result<()> {
        let complete_count = self.run_count.min(self.backup_received_count);
        if complete_count == self.synced_count.min(self.backup_synced_count) {
            return Ok(());
        }
        let synced_column_count = (self.synced_count - self.released_count) as usize;
        let payloads = self.unreleased_payloads.range_mut(synced_column_count..).flatten();
        self.journal.sync_frames(payloads.chain(&mut self.unsynced_frames))?;
        self.unsynced_frames.clear();
        self.synced_count = self.run_count;
        if self.backup_synced_count < self.backup_received_count {
            self.backup_synced_count = self.backup_received_count;
            let primary = self.find_peer(self.network.get_node_count() - 1);
            self.network.send_frame(primary, Frame::new(Kind::Ack, self.backup_synced_count))?;
        }
        Ok(())
    }

    /// Sends the votes of each tick that both disks have.
    #[inline(never)]
    fn release_votes(&mut self) -> Result<()> {
        while self.released_count < self.synced_count.min(self.acked_count) {
            let frames = self.unreleased_payloads.pop_front().expect("the tick has run");
            let column = PayloadTable::new(&self.workload, frames.iter().map(Some));
            let now = read_clock();
            let is_last =
                !self.workload.is_ticking() && now >= self.workload.get_measured_window().end;
            for route in &self.routes.outgoing {
                let mut frame = Frame::new(Kind::Votes, self.released_count);
                frame.header.is_last = is_last.into();
                for (index, location) in route.payloads.iter().enumerate() {
                    column.prefetch_payload(route.payloads.get(index + PREFETCH_DISTANCE).copied());
                    frame.append_bytes(column.get_payload(*location).expect("the tick wrote it"));
                }
                self.network.send_frame(route.peer, frame)?;
            }
            self.released_count += 1;
            self.meter.record_commit(now);
        }
        Ok(())
    }

    /// A step needs every vote. Ticks wait for a slow peer for half a period.
    fn start_handler_timer(&mut self) {
        if self.workload.is_ticking() && self.handler_deadline.is_none() {
            self.handler_deadline = Some(read_clock() + self.workload.tick_period / 2);
        }
    }

    fn should_handle_votes(&self) -> bool {
        (!self.vote_queues.is_empty() && self.vote_queues.iter().all(|queue| !queue.is_empty()))
            || self.handler_deadline.is_some_and(|deadline| deadline <= read_clock())
    }

    /// Runs each actor on the first frame of each route that has one.
    #[inline(never)]
    fn handle_votes(&mut self) {
        let frames: Vec<_> = self.vote_queues.iter_mut().map(VecDeque::pop_front).collect();
        let table = PayloadTable::new(&self.workload, frames.iter().map(Option::as_ref));
        let (inputs, mut start) = (&self.routes.inputs[..], 0);
        for (index, end) in self.routes.input_ends.iter().enumerate() {
            self.actors.get(index + 1).into_iter().for_each(prefetch);
            self.actors[index].handle_votes((start..*end as usize).filter_map(|index| {
                table.prefetch_payload(inputs.get(index + PREFETCH_DISTANCE).map(|it| it.payload));
                Some((inputs[index].sender, table.get_payload(inputs[index].payload)?))
            }));
            start = *end as usize;
        }

        let now = read_clock();
        if !self.workload.is_ticking() {
            self.meter.record_step(now, inputs.len() as u32, self.actors.len());
            self.next_due_time = Some(now);
        }
        for (frame, vote_count) in frames.iter().zip(&self.routes.vote_counts) {
            let Some(frame) = frame else { continue };
            self.handled_frame_count += 1;
            if self.workload.is_ticking() {
                self.meter.record_votes(
                    self.workload.get_due_time(frame.header.tick),
                    now,
                    *vote_count,
                );
            }
        }
        self.handler_deadline = None;
        if self.vote_queues.iter().any(|queue| !queue.is_empty()) {
            self.start_handler_timer();
        }
    }
}
