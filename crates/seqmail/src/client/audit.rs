//! Reconciles accepted and handled messages.

use seqmail_core::checkpoint::{Auditor, Backlog, BacklogCounter, Record};
use seqmail_core::format::client::SnapshotContent;
use seqmail_core::placement::{Divergence, StepCounts};

use super::Client;
use crate::{App, AuditReport, Checkpoint, CheckpointError};

impl Client {
    /// Checks, in a consistent cut of the running cluster, that each pair's accepted messages are
    /// exactly its handled and its queued ones. A mismatch is in the report, and is not an error.
    pub fn audit(&self) -> Result<AuditReport, CheckpointError> {
        let start = |_: &_| Ok(Auditor::default());
        let mut report =
            self.fold_snapshot("audit", SnapshotContent::Counters, start, add_record)?.finish();
        self.list_divergences().into_iter().for_each(|entry| report.add_divergence(entry));
        if report.is_balanced() {
            self.check_conflicts()?;
        }
        Ok(report)
    }

    /// Finds what remains to be done in a consistent cut of the running cluster.
    pub fn measure_backlog(&self, app: &App) -> Result<Backlog, CheckpointError> {
        self.measure_lag(app, None)
    }

    /// Like `measure_backlog`, with the `Backlog::lagging_actor` of `step_limits`.
    pub(super) fn measure_lag(
        &self,
        app: &App,
        step_limits: Option<&StepCounts>,
    ) -> Result<Backlog, CheckpointError> {
        let (name, application) = ("measure_backlog", app.build_application());
        let start = |_: &_| Ok(BacklogCounter::new(&application).with_step_limits(step_limits));
        let counter = self.fold_snapshot(name, SnapshotContent::Counters, start, count_record)?;
        Ok(counter.finish())
    }

    /// Only the later of two conflicting generations lists the other's nodes as diverged.
    pub(super) fn check_conflicts(&self) -> Result<(), CheckpointError> {
        let table = self.shared.lock().core.get_table().cloned();
        let generation = table.and_then(|it| it.recovery.conflicting_generations.first().copied());
        generation.map_or(Ok(()), |generation| Err(CheckpointError::Conflict(generation)))
    }

    /// Call after a cut, which brings the client's table up to that of every primary.
    pub(super) fn list_divergences(&self) -> Vec<Divergence> {
        let table = self.shared.lock().core.get_table().cloned();
        table.iter().flat_map(|table| table.recovery.diverged_nodes.values().cloned()).collect()
    }
}

impl Checkpoint {
    /// Like [`Client::audit`], for the cut in this file. It also verifies every checksum.
    pub fn audit(&self) -> Result<AuditReport, CheckpointError> {
        let mut auditor = Auditor::default();
        self.visit_records(|record| add_record(&mut auditor, &record))?;
        Ok(auditor.finish())
    }

    /// Like [`Client::measure_backlog`], for the cut in this file.
    pub fn measure_backlog(&self, app: &App) -> Result<Backlog, CheckpointError> {
        let application = app.build_application();
        let mut counter = BacklogCounter::new(&application);
        self.visit_entries(SnapshotContent::Counters, |record| {
            count_record(&mut counter, &record)
        })?;
        Ok(counter.finish())
    }
}

fn add_record(auditor: &mut Auditor, record: &Record) -> Result<(), CheckpointError> {
    auditor.add_record(record);
    Ok(())
}

fn count_record(counter: &mut BacklogCounter, record: &Record) -> Result<(), CheckpointError> {
    counter.add_record(record);
    Ok(())
}
