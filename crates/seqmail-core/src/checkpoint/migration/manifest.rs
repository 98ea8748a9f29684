//! The checkpoint manifest of versions 1 to 3, which has no voter groups.

use serde::Deserialize;

use crate::checkpoint::{Manifest, RunDescription};
use crate::placement::ShardMap;
use crate::time::WallTime;

#[derive(Deserialize)]
pub(crate) struct ManifestVersion3 {
    checkpoint_id: u64,
    created_at: WallTime,
    application_name: String,
    application_version: String,
    configuration: String,
    shard_map: ShardMap,
}

impl From<ManifestVersion3> for Manifest {
    fn from(manifest: ManifestVersion3) -> Self {
        Self {
            checkpoint_id: manifest.checkpoint_id,
            created_at: manifest.created_at,
            description: RunDescription {
                application_name: manifest.application_name,
                application_version: manifest.application_version,
                configuration: manifest.configuration,
                voter_groups: Default::default(),
            },
            shard_map: manifest.shard_map,
        }
    }
}
