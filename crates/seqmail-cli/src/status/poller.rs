//! Polls the cluster that a cluster file currently describes, and the run directory around it.

use std::time::SystemTime;

use anyhow::Result;
use seqmail::events::EventHistory;
use seqmail::{Client, ClusterStatus};

use crate::arguments::ClusterPath;
use crate::launch::RunRecord;

/// Follows a run from one launch to the next, which has a new key and new addresses.
pub(crate) struct Poller {
    path: ClusterPath,
    cluster_id: u64,
    client: Client,
    history: EventHistory,
    run: Option<RunRecord>,
}

/// Everything that a report is built from.
pub(crate) struct Poll {
    pub time: SystemTime,
    pub cluster: ClusterStatus,
    pub history: EventHistory,
    /// `None` unless the cluster file belongs to a launch.
    pub run: Option<RunRecord>,
}

impl Poller {
    pub fn new(path: ClusterPath) -> Result<Self> {
        let file = path.load()?;
        let (client, history) = (Client::connect_anonymous(&file)?, EventHistory::default());
        Ok(Self { path, cluster_id: file.get_cluster_id(), client, history, run: None })
    }

    pub fn poll_cluster(&mut self) -> Result<Poll> {
        let mut result = self.client.get_status_with_history(&mut self.history);
        let mut nodes = result.iter().flat_map(|cluster| &cluster.nodes);
        if !nodes.any(|node| node.status.is_some())
            && self.path.load().is_ok_and(|file| file.get_cluster_id() != self.cluster_id)
        {
            *self = Self::new(self.path.clone())?;
            result = self.client.get_status_with_history(&mut self.history);
        }
        let time = SystemTime::now();
        // After the nodes, since they stop only once the outcome exists.
        match RunRecord::read(&self.path.path, self.run.as_ref()) {
            Ok(None) => {}
            Ok(Some(mut run)) => {
                run.take_current_history().into_iter().for_each(|saved| self.history.merge(saved));
                self.run = Some(run);
            }
            Err(error) => tracing::warn!("cannot read the run directory: {error:#}"),
        }
        // The ports of a launch that has ended may belong to another cluster by now.
        let has_ended = self.run.as_ref().is_some_and(|run| run.launch.outcome.is_some());
        let cluster = match result {
            Err(_) if has_ended => ClusterStatus::default(),
            result => result?,
        };
        Ok(Poll { time, cluster, history: self.history.clone(), run: self.run.clone() })
    }
}

#[cfg(test)]
mod tests {
    use seqmail::App;
    use seqmail::testing::{TestCluster, wait_until};

    use super::*;

    #[test]
    fn replaced_cluster_file_is_followed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        let first = TestCluster::prepare(App::new("idle", 1), Default::default());
        first.file.save_new(&path).unwrap();
        let mut poller = Poller::new(ClusterPath { path: path.clone() }).unwrap();
        std::fs::remove_file(&path).unwrap();
        assert!(poller.poll_cluster().unwrap().cluster.table.is_none());

        let second = TestCluster::start(first.app.clone());
        second.file.save_new(&path).unwrap();
        wait_until("the second cluster answers", || poller.poll_cluster().unwrap().cluster.table);
        assert_eq!(poller.cluster_id, second.file.get_cluster_id());
    }
}
