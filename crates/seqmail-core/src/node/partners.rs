//! Connects the failure detector to the driver's pings and to the controller.

use super::{Node, Output};
use crate::failure_detector::{Action, Pong};

impl Node {
    /// Reports the answer to an [`Output::Ping`].
    pub fn handle_pong(&mut self, pong: Pong) {
        if let Some(table) = &self.tables.table {
            self.detector.handle_pong(self.now, pong, table);
        }
    }

    pub(super) fn check_partners(&mut self) {
        let Some(table) = &self.tables.table else { return };
        if self.now >= self.detector.get_deadline() {
            for action in self.detector.check_partners(self.now, table, &self.links) {
                match action {
                    Action::Ping { address, incarnation } => {
                        self.outputs.push_back(Output::Ping { address, incarnation })
                    }
                    // If it is the leader, the election then starts with the report.
                    Action::ReportSilence(peer) => {
                        self.controller.handle_peer_failure(self.now, peer);
                        self.reporter.expire_suspects();
                        self.is_report_due = true;
                    }
                }
            }
        }
        self.deadline = self.deadline.min(self.detector.get_deadline());
    }
}
