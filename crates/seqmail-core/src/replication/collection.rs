//! Rebuilds the chunks of which a new primary has only manifests.
//!
//! Each needs all of its holders' shares, or the whole chunk from a replica that has it. One lost
//! machine is either a holder or the old primary, so one of the two always remains.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{Environment, LocalCopy};
use crate::format::peer::{PeerMessage, StagingMessage};
use crate::id::{NodeId, Position};
use crate::image::ChunkId;
use crate::staging::Manifest;
use crate::time::Instant;

const FETCH_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Collection {
    /// By the chunk's position and its holder.
    shares: BTreeMap<(Position, NodeId), Bytes>,
    whole_chunks: BTreeMap<Position, Bytes>,
    next_fetch_at: Instant,
}

impl Collection {
    pub fn insert_share(&mut self, position: Position, holder: NodeId, bytes: Bytes) {
        self.shares.insert((position, holder), bytes);
    }

    pub fn insert_chunk(&mut self, position: Position, bytes: Bytes) {
        self.whole_chunks.insert(position, bytes);
    }

    /// Returns true once the image has no manifest that can be decoded.
    pub(super) fn advance(
        &mut self,
        witnesses: impl Iterator<Item = NodeId> + Clone,
        copy: &mut LocalCopy,
        environment: &mut Environment,
    ) -> bool {
        let chunks = copy.log.image.iter_chunks(0);
        let chunks = chunks.filter(|(id, bytes)| id.is_outbox() && Manifest::is_manifest(bytes));
        let manifests: Vec<(ChunkId, _)> =
            chunks.filter_map(|(id, bytes)| Some((id, Manifest::decode(bytes).ok()?))).collect();
        let should_fetch = environment.now >= self.next_fetch_at;
        let mut is_complete = true;
        for (id, Manifest { position, holders, inline }) in manifests {
            let get_share = |holder: &NodeId| self.shares.get(&(position, *holder));
            let chunk = self.whole_chunks.get(&position).cloned().or_else(|| {
                let shares = holders.iter().map(|holder| get_share(holder).map(|share| &share[..]));
                let parts: Option<Vec<_>> = [Some(&inline[..])].into_iter().chain(shares).collect();
                Some(parts?.concat().into())
            });
            if let Some(chunk) = chunk {
                copy.log.image.replace_manifest(id, chunk);
                continue;
            }
            is_complete = false;
            if should_fetch {
                self.next_fetch_at = environment.now + FETCH_INTERVAL;
                let missing = holders.iter().copied().filter(|holder| get_share(holder).is_none());
                for peer in missing.chain(witnesses.clone()) {
                    let fetch = StagingMessage::Fetch { shard: copy.shard, position };
                    environment.links.send(peer, PeerMessage::Staging(fetch), vec![]);
                }
            }
        }
        is_complete
    }
}
