//! The graph, resolved once. Both ends know which payload is where in a frame, so a vote needs no
//! address, sequence number or mailbox entry.

use std::ops::Range;

use seqmail_bench::mesh::graph::compute_neighbors;
use seqmail_bench::mesh::lock_step::compute_voters;
use seqmail_bench::mesh::workload::{Profile, Workload};

use crate::frame::MAX_BODY_BYTES;

pub struct Routes {
    /// This node's actors. Consecutive keys keep the neighbors of `sheet` together.
    pub keys: Range<u32>,
    /// By actor.
    pub recipients: Vec<Vec<u32>>,
    /// A tick's frames, starting with the next node's, so that no node gets all of its own at once.
    pub outgoing: Vec<OutgoingRoute>,
    /// By peer: the indexes of the routes from it, in the order of its frames.
    pub incoming: Vec<Range<usize>>,
    /// By incoming route.
    pub vote_counts: Vec<u32>,
    /// Sorted by recipient, then by sender.
    pub inputs: Vec<Input>,
    /// By actor: the end of its `inputs`.
    pub input_ends: Vec<u32>,
}

pub struct OutgoingRoute {
    pub peer: usize,
    /// Locations in the tick's payload column.
    pub payloads: Vec<Location>,
}

#[derive(Clone, Copy)]
pub struct Input {
    pub sender: u32,
    /// Its frame is an incoming route.
    pub payload: Location,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Location {
    pub frame: u16,
    /// In payloads.
    pub slot: u16,
}

impl Routes {
    pub fn compile(workload: &Workload, index: usize, node_count: usize) -> Self {
        let actor_count = workload.actor_count as usize;
        let find_node = |key: u32| key as usize * node_count / actor_count;
        let find_first_key = |node: usize| (node * actor_count).div_ceil(node_count) as u32;
        let keys = find_first_key(index)..find_first_key(index + 1);
        let frame_capacity = MAX_BODY_BYTES / workload.payload_bytes as usize;
        let locate = |first_frame: usize, index: usize| Location {
            frame: u16::try_from(first_frame + index / frame_capacity)
                .expect("a tick is under 16 GB"),
            slot: (index % frame_capacity) as u16,
        };
        // Each node learns from every other's frames whether a step is the last.
        let min_frame_count = usize::from(!workload.is_ticking());
        let voters = (!workload.is_ticking()).then(|| compute_voters(workload));

        let mut outputs = vec![Vec::new(); node_count];
        let mut inputs = vec![Vec::new(); keys.len()];
        let (mut own_recipients, mut incoming, mut vote_counts) = (vec![], vec![], vec![]);
        for source in 0..node_count {
            let (first_route, mut payload_count, mut received_count) = (vote_counts.len(), 0, 0);
            vote_counts.resize(first_route + min_frame_count, 0);
            for sender in find_first_key(source)..find_first_key(source + 1) {
                let mut recipients = compute_neighbors(workload, sender);
                let is_own_voter =
                    voters.as_ref().is_some_and(|it| it[sender as usize] == [sender]);
                recipients.extend(is_own_voter.then_some(sender));
                let is_distinct = workload.profile == Profile::Distinct;
                for group in recipients.chunks(if is_distinct { 1 } else { recipients.len() }) {
                    let mut local_keys = group.iter().filter(|it| keys.contains(it)).peekable();
                    let payload = locate(first_route, received_count);
                    received_count += usize::from(local_keys.peek().is_some());
                    for key in local_keys {
                        inputs[(key - keys.start) as usize].push(Input { sender, payload });
                        vote_counts.resize(usize::from(payload.frame) + 1, 0);
                        vote_counts[usize::from(payload.frame)] += 1;
                    }
                    for key in group.iter().filter(|_| source == index) {
                        outputs[find_node(*key)].push(locate(0, payload_count));
                    }
                    payload_count += 1;
                }
                own_recipients.extend((source == index).then_some(recipients));
            }
            incoming.push(first_route..vote_counts.len());
        }

        let mut outgoing = Vec::new();
        for peer in (1..=node_count).map(|offset| (index + offset) % node_count) {
            outputs[peer].dedup();
            let mut frames: Vec<_> = outputs[peer].chunks(frame_capacity).map(Vec::from).collect();
            frames.resize(frames.len().max(min_frame_count), Vec::new());
            outgoing.extend(frames.into_iter().map(|payloads| OutgoingRoute { peer, payloads }));
        }
        let input_ends = inputs.iter().scan(0, |end, inputs| {
            *end += inputs.len() as u32;
            Some(*end)
        });
        let (input_ends, inputs) = (input_ends.collect(), inputs.concat());
        Self {
            keys,
            recipients: own_recipients,
            outgoing,
            incoming,
            vote_counts,
            inputs,
            input_ends,
        }
    }
}
