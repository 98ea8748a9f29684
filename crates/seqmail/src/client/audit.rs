//! Reconciles accepted and handled messages.

use seqmail_core::checkpoint::{Auditor, decode_records};
use seqmail_core::client::{SnapshotKind, SnapshotStep};
use seqmail_core::format::client::SnapshotContent;

use super::Client;
use crate::{AuditReport, Checkpoint, CheckpointError};

impl Client {
    /// Checks, in a consistent cut of the running cluster, that each pair's accepted messages are
    /// exactly its handled and its queued ones. A mismatch is in the report, and is not an error.
    pub fn audit(&self) -> Result<AuditReport, CheckpointError> {
        let mut reader =
            self.start_snapshot("audit", SnapshotKind::Live(SnapshotContent::Counters));
        let mut auditor = Auditor::default();
        loop {
            match reader.read_step()? {
                SnapshotStep::Started { .. } => auditor = Auditor::default(),
                SnapshotStep::Records(records) => {
                    for record in decode_records(&records) {
                        auditor.add_record(&record.map_err(CheckpointError::MalformedSnapshot)?);
                    }
                }
                SnapshotStep::Complete | SnapshotStep::Stopped => return Ok(auditor.finish()),
            }
        }
    }
}

impl Checkpoint {
    /// Like [`Client::audit`], for the cut in this file. It also verifies every checksum.
    pub fn audit(&self) -> Result<AuditReport, CheckpointError> {
        let mut auditor = Auditor::default();
        self.visit_records(|record| {
            auditor.add_record(&record);
            Ok(())
        })?;
        Ok(auditor.finish())
    }
}
