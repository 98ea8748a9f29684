//! Polls the cluster that a cluster file currently describes.

use anyhow::Result;
use seqmail::{Client, ClusterStatus};

use crate::arguments::ClusterPath;

/// Follows a run from one launch to the next, which has a new key and new addresses.
pub(crate) struct Poller {
    path: ClusterPath,
    cluster_id: u64,
    client: Client,
}

impl Poller {
    pub fn new(path: ClusterPath) -> Result<Self> {
        let file = path.load()?;
        let client = Client::connect_anonymous(&file)?;
        Ok(Self { path, cluster_id: file.get_cluster_id(), client })
    }

    pub fn fetch_status(&mut self) -> Result<ClusterStatus> {
        let result = self.client.get_status();
        let mut nodes = result.iter().flat_map(|cluster| &cluster.nodes);
        if !nodes.any(|node| node.status.is_some())
            && let Ok(file) = self.path.load()
            && file.get_cluster_id() != self.cluster_id
        {
            self.client = Client::connect_anonymous(&file)?;
            self.cluster_id = file.get_cluster_id();
            return Ok(self.client.get_status()?);
        }
        Ok(result?)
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
        assert!(poller.fetch_status().unwrap().table.is_none());

        let second = TestCluster::start(first.app.clone());
        second.file.save_new(&path).unwrap();
        wait_until("the second cluster answers", || poller.fetch_status().unwrap().table);
        assert_eq!(poller.cluster_id, second.file.get_cluster_id());
    }
}
