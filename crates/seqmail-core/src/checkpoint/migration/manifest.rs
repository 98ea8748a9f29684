//! The checkpoint manifests of versions 1 to 3, which has no voter groups, and of version 4.

use serde::Deserialize;

use crate::checkpoint::{Manifest, RunDescription};
use crate::placement::ShardMap;
use crate::time::WallTime;
use crate::types::VoterGroups;

#[derive(Deserialize)]
pub(crate) struct ManifestVersion4 {
    checkpoint_id: u64,
    created_at: WallTime,
    application_name: String,
    application_version: String,
    configuration: String,
    voter_groups: VoterGroups,
    shard_map: ShardMap,
}

#[derive(Deserialize)]
pub(crate) struct ManifestVersion3 {
    checkpoint_id: u64,
    created_at: WallTime,
    application_name: String,
    application_version: String,
    configuration: String,
    shard_map: ShardMap,
}

impl From<ManifestVersion4> for Manifest {
    fn from(manifest: ManifestVersion4) -> Self {
        Self {
            checkpoint_id: manifest.checkpoint_id,
            created_at: manifest.created_at,
            description: RunDescription {
                application_name: manifest.application_name,
                application_version: manifest.application_version,
                configuration: manifest.configuration,
                voter_groups: manifest.voter_groups,
                formats: Default::default(),
            },
            shard_map: manifest.shard_map,
            held_senders: None,
        }
    }
}

impl From<ManifestVersion3> for Manifest {
    fn from(manifest: ManifestVersion3) -> Self {
        Self::from(ManifestVersion4 {
            checkpoint_id: manifest.checkpoint_id,
            created_at: manifest.created_at,
            application_name: manifest.application_name,
            application_version: manifest.application_version,
            configuration: manifest.configuration,
            voter_groups: VoterGroups::default(),
            shard_map: manifest.shard_map,
        })
    }
}
