//! The disks that one controller member knows to be gone, and when a quorum may rely on that.
//!
//! A quorum without a lost voter assumes that its disk is the one disk fault. But a member that has
//! restarted may run on an old copy, which shows a voter that was replaced or retired long ago. The
//! cluster has then moved to other machines, of which at least one has a newer table. So a loss counts
//! only after a [`VersionSurvey`] has found no such machine.
//!
//! A member that has kept running may have been declared lost or copied while it was cut off. So no
//! loss is exempt, and the survey includes the cluster file of the new disk or the operator that reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::version_survey::{VersionSurvey, compute_survey_coverage, list_surveyed_addresses};
use crate::config::NodeConfig;
use crate::consensus::Consensus;
use crate::consensus::quorum::{Quorum, Support, SurveyCoverage};
use crate::format::client::Administration;
use crate::format::handshake::NodeHello;
use crate::gossip::TableCopy;
use crate::id::{Incarnation, NodeId};
use crate::link::Links;
use crate::placement::{Member, Table, get_generation};
use crate::time::Instant;

/// Every address is silent when a survey begins, which is no wait for an operator to end.
const SURVEY_REPORT_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LostNodes {
    /// Declared or replaced, until the table shows them as lost or they return. A new disk's link
    /// may come and go before it is admitted.
    declared: BTreeSet<NodeId>,
    /// The processes that have replaced a member and are not admitted. One address can have several,
    /// because a link outlives a process that has lost power.
    replacing_processes: BTreeSet<(NodeId, Incarnation)>,
    /// For each replaced member, the addresses in the cluster file of its new disk.
    seed_addresses: BTreeMap<NodeId, Vec<String>>,
    /// For each declared member, the addresses in the cluster file of the operator.
    operator_addresses: BTreeMap<NodeId, Vec<String>>,
    /// The lost voters for whose addresses the survey does not wait.
    settled_voters: Vec<NodeId>,
    /// The processes that were running when the survey began.
    restarted_voters: BTreeMap<NodeId, Incarnation>,
    survey_needed_since: Option<Instant>,
    /// An election has lacked only the survey for `SURVEY_REPORT_DELAY`.
    pub is_survey_overdue: bool,
    pub survey: VersionSurvey,
}

impl LostNodes {
    pub fn declare(&mut self, node_id: NodeId, member: Option<&Member>, seed_addresses: &[String]) {
        // Declarations without the member's address are those of an earlier command.
        let addresses = self.survey.get_declared_addresses();
        if self.declared.insert(node_id)
            && member.is_some_and(|it| !addresses.contains(&it.address))
        {
            self.survey.restart();
        }
        self.operator_addresses.insert(node_id, seed_addresses.to_vec());
    }

    /// Iterates over the operator's declarations that the table lacks. The command may have ended
    /// before there was a leader.
    pub fn iter_declarations(&self) -> impl Iterator<Item = Administration> {
        let build_request =
            |&node_id| Administration::DeclareLost { node_id, seed_addresses: Vec::new() };
        self.operator_addresses.keys().map(build_request)
    }

    /// Declares the members that the node of `hello` replaces. That shows that their disks are gone,
    /// and not that the address has no newer table, so the survey still asks it.
    pub fn declare_replaced(&mut self, table: &Table, hello: &NodeHello) {
        for node_id in iter_replaced_members(table, hello) {
            self.declared.insert(node_id);
            if self.replacing_processes.insert((hello.node_id, hello.incarnation)) {
                self.survey.restart();
            }
        }
    }

    /// Undoes `declare_replaced` for `address`, whose node now belongs to another creation. Otherwise
    /// an obsolete creation could elect itself once the current one has replaced each disk in turn.
    pub fn revoke_replacement(&mut self, table: &Table, address: &str) {
        let previous_count = self.declared.len();
        self.declared.retain(|node_id| {
            self.operator_addresses.contains_key(node_id)
                || table.members.get(node_id).is_none_or(|member| member.address != address)
        });
        if self.declared.len() < previous_count {
            self.survey.restart();
        }
    }

    pub fn record_seed_addresses(
        &mut self,
        table: &Table,
        hello: &NodeHello,
        addresses: &[String],
    ) {
        let replaced = iter_replaced_members(table, hello);
        self.seed_addresses.extend(replaced.map(|node_id| (node_id, addresses.to_vec())));
    }

    /// Whether an operator has nothing left to do about the voter.
    pub fn is_settled(&self, voter: NodeId) -> bool {
        self.settled_voters.contains(&voter)
    }

    /// Advances the survey, and returns the nodes on whose loss a quorum may rely.
    /// `is_awaiting_voters` starts the survey early, so that an operator learns of every silent address.
    /// A running member of two has no addresses to ask before a loss is reported.
    pub fn update(
        &mut self,
        now: Instant,
        tables: &TableCopy,
        consensus: &mut Consensus<Table>,
        is_awaiting_voters: bool,
        config: &NodeConfig,
        links: &mut Links,
    ) -> Vec<NodeId> {
        let Some(table) = &tables.table else { return Vec::new() };
        let hellos = links.iter_links().filter_map(|(_, link)| link.get_hello());
        hellos.for_each(|hello| self.declare_replaced(table, hello));
        // A node of a superseded generation takes no part in this one.
        let superseded = tables.conflicts.list_superseded_generations(table);
        let is_foreign = |version| {
            get_generation(version) > table.get_generation()
                && superseded.contains(&get_generation(version))
        };
        for (node_id, _) in links.iter_links().filter(|(_, link)| is_foreign(link.table_version)) {
            if !table.is_lost(node_id) && self.declared.insert(node_id) {
                self.survey.restart();
            }
        }
        // A declaration of this member would keep its survey, and so old answers, for good.
        self.declared.remove(&config.node_id);
        self.declared.retain(|node_id| {
            let link = links.get_link(*node_id).filter(|link| link.get_hello().is_some());
            !table.is_lost(*node_id) && link.is_none_or(|link| is_foreign(link.table_version))
        });
        let quorum = consensus.build_quorum_without_losses();
        let voters = quorum.list_voters();
        // This includes a replaced disk that the table has forgotten before Raft has removed it.
        let is_lost = |voter: &NodeId| self.declared.contains(voter) || table.is_lost(*voter);
        let lost_voters: Vec<_> = voters.iter().copied().filter(is_lost).collect();
        let is_follower = consensus.get_leader().is_some() && !consensus.is_leader();
        // Only the leader knows that no other member has applied a pending promotion.
        let may_lack_voter = !consensus.is_leader() && voters.len() > consensus.get_voters().len();
        let may_be_outdated = may_lack_voter
            || consensus.is_recovering()
            || can_commit_without(config.node_id, &quorum);
        self.replacing_processes.retain(|(node_id, _)| table.is_lost(*node_id));
        self.seed_addresses.retain(|node_id, _| !table.is_lost(*node_id));
        // The leader decides on the others, and a follower must not apply them much later.
        self.operator_addresses.retain(|node_id, _| {
            self.declared.contains(node_id) && (!is_follower || voters.contains(node_id))
        });
        let announced = self.seed_addresses.iter().chain(&self.operator_addresses);
        let announced = announced.filter(|(node_id, _)| lost_voters.contains(node_id));
        let announced_addresses = announced.flat_map(|(_, addresses)| addresses);
        let restarted_voters = consensus.list_restarted_voters();
        if self.restarted_voters != restarted_voters {
            self.restarted_voters = restarted_voters;
            self.survey.discard_answers();
        }
        let needs_survey = consensus.needs_survey();
        self.survey_needed_since = needs_survey.then(|| self.survey_needed_since.unwrap_or(now));
        self.is_survey_overdue =
            self.survey_needed_since.is_some_and(|since| now - since >= SURVEY_REPORT_DELAY);
        let is_surveying = needs_survey
            || (!is_follower
                && ((may_be_outdated && is_awaiting_voters) || !lost_voters.is_empty()));
        if is_surveying {
            // The file of a member that has kept running may list machines that were retired since.
            let has_own_addresses = may_be_outdated || needs_survey;
            let own_addresses = if has_own_addresses { &config.seed_addresses[..] } else { &[] };
            let list_addresses = |answered_nodes: &_| {
                let mut addresses =
                    list_surveyed_addresses(table, &voters, answered_nodes, own_addresses);
                addresses.extend(announced_addresses);
                addresses
            };
            self.survey.advance(now, list_addresses, config, links);
        } else if consensus.get_leader().is_some() && !consensus.is_recovering() {
            self.survey = VersionSurvey::default();
        } else {
            // Until this member is confirmed, a further election may need the declarations.
            self.survey.pause();
        }
        let silent_addresses = self.survey.get_silent_addresses();
        if is_follower {
            consensus.set_survey_coverage(SurveyCoverage::None);
        } else if needs_survey {
            let labels = consensus.list_majority_rack_labels();
            consensus.set_survey_coverage(compute_survey_coverage(
                table,
                &labels,
                silent_addresses,
                &config.seed_addresses,
            ));
        } else if !lost_voters.is_empty() && silent_addresses.is_empty() {
            // The rules for restarted members apply again as soon as a leader has removed the lost voters.
            consensus.set_survey_coverage(SurveyCoverage::Complete);
        }
        let is_silent = |voter: &NodeId| {
            table
                .members
                .get(voter)
                .is_some_and(|member| silent_addresses.contains(&member.address))
        };
        self.settled_voters = lost_voters.iter().copied().filter(|id| !is_silent(id)).collect();
        if !is_follower && silent_addresses.is_empty() { lost_voters } else { Vec::new() }
    }
}

fn can_commit_without(node_id: NodeId, quorum: &Quorum) -> bool {
    quorum.is_reached(|voter| if voter == node_id { Support::Absent } else { Support::Confirmed })
}

fn iter_replaced_members(table: &Table, hello: &NodeHello) -> impl Iterator<Item = NodeId> {
    let members = table.is_lost(hello.node_id).then_some(&table.members).into_iter().flatten();
    members.filter(|(_, member)| is_replaced_by(member, hello)).map(|(node_id, _)| *node_id)
}

/// Whether a node that the table does not list, or lists as lost, runs where `member` did, whose disk
/// was then wiped, exchanged or found damaged.
pub(super) fn is_replaced_by(member: &Member, new_disk: &NodeHello) -> bool {
    member.address == new_disk.address && member.machine == new_disk.machine
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::build_genesis_table;

    fn build_hello(id: u64, machine: &str) -> NodeHello {
        NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("{machine}:1"),
            machine: machine.to_owned(),
            rack: None,
            table_version: 0,
        }
    }

    /// A link to an empty disk can outlive its process, beside the link to the next disk.
    #[test]
    fn each_new_disk_at_an_address_restarts_the_survey_once() {
        let table = build_genesis_table(&[build_hello(1, "a"), build_hello(2, "b")]).unwrap();
        let (mut lost_nodes, addresses) = (LostNodes::default(), ["c:1".to_owned()].into());
        for (id, is_restarted) in [(3, true), (4, true), (3, false), (4, false)] {
            lost_nodes.survey.declare_addresses(&addresses);
            lost_nodes.declare_replaced(&table, &build_hello(id, "b"));
            assert_eq!(lost_nodes.survey.get_declared_addresses().is_empty(), is_restarted);
        }
    }
}
