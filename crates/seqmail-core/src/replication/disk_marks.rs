//! Detects a disk that has lost synced writes, from what other nodes have seen of it.
//!
//! Each node tells its partners how far its journal is durable. They remember it in memory only.
//! A restarted node that has recovered less than one of them remembers is on an old or damaged
//! disk, even if the other replica of its shards is unreachable.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;

use crate::format::peer::{DiskMark, DiskMessage, PeerMessage};
use crate::id::{Incarnation, NodeId};
use crate::link::Links;
use crate::placement::Table;
use crate::storage::Storage;

#[derive(Default)]
pub(crate) struct DiskMarks {
    /// An earlier run of this node had synced more than this run recovered.
    pub is_disk_old: bool,
    /// A takeover is about to trust this disk alone.
    pub is_query_due: bool,
    recovered: DiskMark,
    announced: DiskMark,
    /// For each peer, the two runs with the highest marks, so that one is not its current run.
    observed: BTreeMap<NodeId, Vec<(Incarnation, DiskMark)>>,
}

impl DiskMarks {
    /// `storage` and `table` are as recovery returned them.
    pub fn new(storage: &Storage, table: Option<&Table>) -> Self {
        let table_version = table.map_or(0, |table| table.version);
        let recovered = DiskMark { table_version, durable_end: storage.get_durable_end() };
        Self { recovered, announced: recovered, ..Self::default() }
    }

    pub fn handle_tick(&mut self, table: &Table, storage: &Storage, links: &mut Links) {
        let table_version =
            if storage.is_table_durable() { table.version } else { self.announced.table_version };
        let mark = DiskMark { table_version, durable_end: storage.get_durable_end() };
        let is_changed = mem::replace(&mut self.announced, mark) != mark;
        let is_query_due = mem::take(&mut self.is_query_due);
        if !is_changed && !is_query_due {
            return;
        }
        let connected = links.iter_links().filter(|(_, link)| link.get_hello().is_some());
        for peer in connected.map(|(peer, _)| peer).collect::<Vec<_>>() {
            if is_changed && links.is_partner(peer) {
                let message = PeerMessage::Disk(DiskMessage::Synced(mark));
                links.send_with_next_frame(peer, message, vec![]);
            }
            if is_query_due {
                links.send_with_next_frame(peer, PeerMessage::Disk(DiskMessage::Query), vec![]);
            }
        }
        self.observed.retain(|peer, _| table.members.contains_key(peer));
    }

    pub fn handle_message(&mut self, peer: NodeId, message: DiskMessage, links: &mut Links) {
        let Some(hello) = links.get_link(peer).and_then(|link| link.get_hello()) else { return };
        let incarnation = hello.incarnation;
        match message {
            DiskMessage::Synced(mark) => {
                let runs = self.observed.entry(peer).or_default();
                runs.retain(|(other, _)| *other != incarnation);
                runs.push((incarnation, mark));
                runs.sort_by_key(|(_, mark)| Reverse(*mark));
                runs.truncate(2);
            }
            DiskMessage::Query => {
                let mut runs = self.observed.get(&peer).into_iter().flatten();
                if let Some(&(_, mark)) = runs.find(|(other, _)| *other != incarnation) {
                    let reply = PeerMessage::Disk(DiskMessage::Observed(mark));
                    links.send_with_next_frame(peer, reply, vec![]);
                }
            }
            DiskMessage::Observed(mark) => {
                if mark > self.recovered && !mem::replace(&mut self.is_disk_old, true) {
                    tracing::error!(%peer, ?mark, recovered = ?self.recovered, "the disk has lost synced writes");
                }
            }
        }
    }
}
