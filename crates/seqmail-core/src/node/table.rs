//! How a node acts on a new placement table.

use std::mem;
use std::sync::Arc;

use super::Node;
use crate::id::CLIENT_GROUP;
use crate::placement::{Assignment, Member};
use crate::shard::WindowBudget;
use crate::turn::{Admission, Backlogs, GroupRule, Placement};

impl Node {
    /// Must run before any message that follows a table change is handled, since the table fences.
    pub(super) fn apply_table(&mut self) {
        if !mem::take(&mut self.tables.is_changed) {
            return;
        }
        self.apply_membership();
        self.apply_assignments();
        let Some(table) = &self.tables.table else { return };
        let (node_id, is_joined) = (self.config.node_id, self.is_joined);
        tracing::debug!(version = table.version, "applying a table");
        if is_joined {
            self.evidence.handle_table(table, &mut self.storage);
        }
        let primary_count =
            table.assignments.iter().filter(|entry| entry.primary == Some(node_id)).count();
        self.window_budget =
            WindowBudget::new(&self.config.limits, table.members.len(), primary_count);
        self.outbox.handle_table(table);
        self.early_lanes.handle_table(table);
        self.witness_requests.handle_table(node_id, table);
        self.controller.handle_table(self.now, table, is_joined, &self.config);
        self.tables.push_to_children(node_id, &mut self.links);
        self.is_report_due = true;
        self.measure_load();
        self.count_failovers();
        self.apply_run_state();
        self.compare_voter_groups();
        self.update_admission();
        self.update_event_states();
    }

    fn apply_membership(&mut self) {
        let Some(table) = &self.tables.table else { return };
        let node_id = self.config.node_id;
        let member = table.members.get(&node_id).filter(|member| {
            member.incarnation == self.config.incarnation || planted_bug!(RestartWithoutAdmission)
        });
        let is_joined = member.is_some_and(|member| member.is_up);
        if is_joined != self.is_joined {
            tracing::info!(table_version = table.version, is_joined, "membership changed");
            if !is_joined {
                self.reporter.handle_eviction();
            }
        }
        self.is_joined = is_joined;
        self.links
            .set_join_version(member.filter(|_| is_joined).map_or(0, |member| member.join_version));
        self.links.get_node_hello().table_version = table.version;
        let is_local = |member: &&Member| member.is_up && member.machine == self.config.machine;
        self.links.machine_node_count = table.members.values().filter(is_local).count().max(1);
        self.links.add_voter_groups(&table.voter_groups);
        self.links.add_formats(&table.inherited_formats);
        self.links.set_creation_id(table.creation_id);
        // Until then, the table of a peer may list another disk at this address.
        if is_joined {
            self.links.clear_seed_addresses();
        }
        self.detector.handle_table(self.now, table, is_joined.then_some(node_id), &mut self.links);
        self.reporter.handle_table(table, is_joined);
        let join_versions = table.members.iter().map(|(id, member)| (*id, member.join_version));
        if !join_versions.clone().eq(self.join_versions.iter().copied()) {
            for entry in join_versions
                .clone()
                .filter(|entry| self.join_versions.binary_search(entry).is_err())
            {
                let incarnation = table.members[&entry.0].incarnation;
                self.detector.handle_admission(entry.0, incarnation, &mut self.links);
            }
            self.join_versions = join_versions.collect();
        }
    }

    /// Adds and removes replicas, gives each its role, and stops the hosts of former primaries.
    fn apply_assignments(&mut self) {
        let (now, node_id, is_joined) = (self.now, self.config.node_id, self.is_joined);
        let is_replica = |entry: &Assignment| entry.iter_replicas().any(|id| id == node_id);
        if let Some(table) = self.tables.table.as_ref().filter(|_| is_joined) {
            for (shard, _) in table.iter_assignments().filter(|(_, entry)| is_replica(entry)) {
                self.shards.add_if_missing(shard, &self.config);
            }
        }
        for shard in self.shards.iter_ids().collect::<Vec<_>>() {
            let local = &mut self.shards[shard];
            local.replica.handle_table(now, self.tables.table.as_ref().filter(|_| is_joined));
            local.is_committing = local.replica.is_committing(now);
            let primary_epoch = local.replica.get_primary_epoch();
            if let Some(host) = local.host.take_if(|host| Some(host.primary_epoch) != primary_epoch)
            {
                let turns =
                    host.iter_unfinished_turns().map(|(actor, turn)| ((shard, actor), turn));
                self.discarded_turns.extend(turns);
                host.stop(&mut self.links.sender);
                self.outbox.remove_source(shard);
            }
            if let Some(entry) = self.tables.table.as_ref().and_then(|it| it.get_assignment(shard))
                && (!is_joined || entry.primary != Some(node_id) || local.host.is_some())
            {
                self.clocks.update_previous_replicas(shard, entry);
            }
            self.execute_effects(shard);
        }
        // A node that is not admitted may have an old table, so it deletes nothing.
        let Some(table) = self.tables.table.as_ref().filter(|_| is_joined) else { return };
        self.shards.retain(|local| {
            let is_retained = table.get_assignment(local.id).is_some_and(is_replica);
            if !is_retained {
                self.storage.remove_shard(local.id);
            }
            is_retained
        });
    }

    /// While a peer has a graph map that this node lacks, a message may arrive from an actor that
    /// has used it. No turn runs until the map is here, or a reply would be refused wrongly.
    pub(super) fn update_admission(&mut self) {
        self.outbox.clear_admission_change();
        let table = self.tables.table.as_ref().filter(|table| table.run.is_running());
        let table = table.filter(|_| !self.tables.has_conflict());
        let table = table.filter(|_| !self.voter_group_registration.is_blocking_turns);
        let table = table.filter(|table| table.shard_map.graphs.len() >= self.known_graph_count);
        self.admission_count += 1;
        self.admission = table.map(|table| {
            let groups = self.application.groups.iter().map(|(&id, group)| GroupRule {
                id,
                is_placed: group.placement == Placement::Hash
                    || table.shard_map.graphs.contains_key(&id),
                voter_groups: group.voter_groups.clone(),
                typed_voter_groups: group.typed_voter_groups.clone(),
                max_batch_length: group.batch_handler.as_ref().map(|handler| handler.max_length),
            });
            let clients = GroupRule {
                id: CLIENT_GROUP,
                is_placed: true,
                voter_groups: Vec::new(),
                typed_voter_groups: Vec::new(),
                max_batch_length: None,
            };
            Arc::new(Admission {
                version: self.admission_count,
                shard_map: table.shard_map.clone(),
                run_limits: table.limits.combine_limits(),
                groups: groups.chain([clients]).collect(),
                backlogs: Some(self.outbox.get_backlogs())
                    .filter(|backlogs| *backlogs != Backlogs::default()),
            })
        });
    }
}
