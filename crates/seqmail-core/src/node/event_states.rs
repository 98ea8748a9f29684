//! Keeps a pause or a move from stranding a state that the [`StateFilter`](super::StateFilter) selects.
//!
//! Such a state has events, which may load only on some nodes, or on none. So a pause drops no such
//! actor's object, and a shard keeps its primary until it has saved them all for its current replicas.

use std::mem;

use bytes::Bytes;

use super::shards::LocalShard;
use super::state_conversions::{ConversionJob, ConversionPurpose, build_actor_filter};
use super::{Node, Output};
use crate::checkpoint::ActorRecord;
use crate::format::peer::ShardReport;
use crate::id::{ActorId, Epoch, ShardId};
use crate::placement::Table;
use crate::status::summarize_error;
use crate::turn::TurnBatch;

pub(super) type TableObserver = Box<dyn Fn(&Table) + Send>;

impl Node {
    /// `observer` gets each table before any turn starts under it. The saves of those turns must then
    /// load on every replica of this node's shards.
    pub fn set_table_observer(&mut self, observer: impl Fn(&Table) + Send + 'static) {
        self.tables.table.iter().for_each(&observer);
        self.table_observer = Some(Box::new(observer));
    }

    /// Takes `batch`, which has ended while the run is paused, if a rollback would have to replay events.
    #[cold]
    pub(super) fn try_pause_batch(&mut self, batch: &mut TurnBatch) -> bool {
        let is_selected = build_actor_filter(&self.application, self.state_filter);
        let turns = batch.get_turns();
        let has_events = self.shards.get_owner(turns[0].owner).is_some_and(|(_, log)| {
            turns.iter().any(|turn| is_selected(log.image.get_actor_mut(turn.owner.slot)))
        });
        if has_events {
            self.paused_batches.push(mem::take(batch));
        }
        has_events
    }

    /// Call once the node has applied a table.
    pub(super) fn update_event_states(&mut self) {
        let Some(table) = &self.tables.table else { return };
        let is_selected = build_actor_filter(&self.application, self.state_filter);
        self.table_observer.iter().for_each(|observer| observer(table));
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            host.start_resaves(table, log, &is_selected);
        }
        if self.run.is_running() {
            for mut batch in mem::take(&mut self.paused_batches) {
                self.meter.running_batch_count += 1;
                self.finish_turns(&mut batch);
            }
        }
    }

    /// Call once for each tick.
    pub(super) fn start_resave_conversions(&mut self) {
        if !self.run.is_running() {
            return;
        }
        for (host, log) in self.shards.iter_hosts_mut() {
            let is_load_fatal = |actor| self.crashes.has_crashed_in_resave(actor);
            for (id, original) in host.start_conversions(self.wall_time, log, is_load_fatal) {
                let record =
                    ActorRecord { id, state: Some(original.clone()), ..Default::default() };
                let (shard, primary_epoch) = (host.shard, host.primary_epoch);
                let purpose = ConversionPurpose::Resave { shard, primary_epoch, original };
                let job = ConversionJob { purpose, records: vec![record], failures: Vec::new() };
                self.outputs.push_back(Output::Convert(Box::new(job)));
            }
        }
    }

    pub(super) fn finish_resave_conversion(
        &mut self,
        shard: ShardId,
        primary_epoch: Epoch,
        original: Bytes,
        result: Result<&ActorRecord, &(ActorId, String)>,
    ) {
        let host = self.shards.get_host(shard);
        let Some((host, log)) = host.filter(|it| it.0.primary_epoch == primary_epoch) else {
            return;
        };
        let (actor, converted) = match result {
            Ok(record) => (record.id, record.state.clone()),
            Err((actor, error)) => {
                tracing::warn!(
                    %actor,
                    %shard,
                    error = summarize_error(error),
                    "the actor's recorded events do not load. If it is in a turn, its shard neither \
                     moves nor counts as redundant until that ends"
                );
                (*actor, None)
            }
        };
        host.finish_conversion(actor, original, converted, self.run.is_running(), log);
        self.pending_inputs.needs_full_flush = true;
    }

    /// Returns the replica's report, with what the controller must know about the shard's resaves
    /// and portability.
    pub(super) fn list_shard_reports(
        &self,
        local: &LocalShard,
    ) -> impl Iterator<Item = (ShardId, Epoch, ShardReport)> + use<> {
        let mut report = local.replica.get_report();
        let pin = local.host.as_ref().and_then(|host| {
            let assignment = local.replica.copy.get_assignment();
            let pin = match (host.has_resaves(), report) {
                (true, Some((.., ShardReport::Complete { .. }))) => ShardReport::Pinned,
                // A paused run has no saves, and the pin then suffices to delay a move.
                (true, Some((.., ShardReport::StandbyReady { .. }))) if self.run.is_running() => {
                    report = None;
                    return None;
                }
                (false, _) if assignment.is_pinned() && assignment.is_active() => {
                    ShardReport::Unpinned
                }
                _ => return None,
            };
            Some((local.id, assignment.epoch, pin))
        });
        let portability = local.replica.get_primary_epoch().and_then(|_| {
            let assignment = local.replica.copy.get_assignment();
            let is_portable = local.is_portable();
            let is_refused = local.host.is_none() && assignment.has_incoming_primary();
            if is_refused && self.clocks.waiting_shards.contains(&local.id) {
                report = None;
                return None;
            }
            // By itself, the report would cancel a move that is about to end.
            let is_due = is_refused || assignment.is_active() || report.is_some();
            report.take_if(|_| is_refused);
            let report = (local.id, assignment.epoch, ShardReport::Portable(is_portable));
            (is_due && is_portable != assignment.is_portable()).then_some(report)
        });
        pin.into_iter().chain(report).chain(portability)
    }
}
