//! The rounds that parts refer to, and the routes that rounds refer to.

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;

use super::chunks::ChunkKey;
use super::lane_set::{LaneKey, PeerIndex};
use super::round::{ChunkCursor, Part, Round, RoundBuilder, RoundKey};
use super::source_route::SourceRoute;
use crate::format::data::RouteId;
use crate::format::tag::DeliveryTag;
use crate::id::ShardId;
use crate::prefetch::prefetch;
use crate::time::Instant;

/// Finished rounds whose buffers are kept until the next tick.
const MAX_SPARE_ROUND_COUNT: usize = 16;

type RouteKey = u32;

#[derive(Default)]
pub(super) struct RoundSet {
    rounds: Slab<RoundEntry>,
    spare_rounds: Vec<Round>,
    /// Each with its number of rounds, plus 1 while it is current.
    routes: Slab<(SourceRoute, usize)>,
    current_routes: BTreeMap<ShardId, RouteKey>,
    last_route_id: RouteId,
    builder: RoundBuilder,
}

struct RoundEntry {
    round: Round,
    route: RouteKey,
    part_count: usize,
}

impl RoundSet {
    pub fn set_peer_count(&mut self, peer_count: usize) {
        self.builder.set_peer_count(peer_count);
    }

    /// Reads the whole chunk of `cursor`, and calls `add_part` with each part in order.
    /// `release_part` must follow for each.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        (source, chunk): (ShardId, ChunkKey),
        cursor: &mut ChunkCursor<'_>,
        mut add_part: impl FnMut(PeerIndex, Part),
    ) {
        let route_key = *(self.current_routes.entry(source))
            .or_insert_with(|| self.routes.insert((SourceRoute::new(now, source), 1)) as RouteKey);
        let (route, reference_count) = &mut self.routes[route_key as usize];
        while !cursor.is_finished() {
            let mut round = Round { chunk, ..self.spare_rounds.pop().unwrap_or_default() };
            self.builder.read_round(cursor, route, &mut round, &mut self.last_route_id);
            let (key, mut part_count) = (self.rounds.vacant_key() as RoundKey, 0);
            self.builder.drain_parts((key, &mut round), |peer, part| {
                part_count += 1;
                add_part(peer, part);
            });
            if part_count > 0 {
                *reference_count += 1;
                self.rounds.insert(RoundEntry { round, route: route_key, part_count });
            }
        }
    }

    #[inline]
    pub fn get_chunk(&self, part: &Part) -> ChunkKey {
        self.rounds[part.round as usize].round.chunk
    }

    #[inline]
    pub fn get_round_mut(&mut self, part: &Part) -> (&Round, &mut SourceRoute) {
        let RoundEntry { round, route, .. } = &self.rounds[part.round as usize];
        (round, &mut self.routes[*route as usize].0)
    }

    /// Iterates over the lane, the tag and the message of each of the part's deliveries, each pair's in
    /// order. Only those of the part's `lane_set` are valid.
    pub fn iter_deliveries(&self, part: &Part) -> impl Iterator<Item = (usize, DeliveryTag, u32)> {
        let RoundEntry { round, route, .. } = &self.rounds[part.round as usize];
        let route = &self.routes[*route as usize].0;
        let routed = (part.link.into_iter())
            .flat_map(|link| route.links[link as usize].iter_deliveries(&route.pairs, round));
        let listed = &round.listed[part.listed.start as usize..part.listed.end as usize];
        routed.chain(listed.iter().map(|it| (it.lane.get_lane(), it.tag, it.message)))
    }

    /// Loads the part's link, or with `is_link_loaded` its targets.
    #[inline]
    pub fn prefetch_part(&self, part: &Part, is_link_loaded: bool) {
        if let Some(link) = part.link {
            let route = &self.routes[self.rounds[part.round as usize].route as usize].0;
            let link = &route.links[link as usize];
            if is_link_loaded { link.prefetch_run_input() } else { prefetch(link) }
        }
    }

    #[inline]
    pub fn release_part(&mut self, part: &Part) {
        let entry = &mut self.rounds[part.round as usize];
        entry.part_count -= 1;
        if entry.part_count == 0 {
            self.remove_round(part.round);
        }
    }

    /// Call after lanes have moved between `peers`, which are sorted.
    pub fn relink_peers(&mut self, peers: &[PeerIndex], lane_keys: &[LaneKey]) {
        for key in self.current_routes.values() {
            self.routes[*key as usize].0.relink_peers(peers, lane_keys, &mut self.last_route_id);
        }
    }

    /// The source's next chunk starts a new route.
    pub fn remove_route(&mut self, source: ShardId) {
        self.current_routes.remove(&source).into_iter().for_each(|key| self.release_route(key));
    }

    pub fn iter_sources(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.current_routes.keys().copied()
    }

    /// Removes one obsolete route at most, so that the sources do not list all their pairs at once.
    pub fn remove_obsolete_route(&mut self, now: Instant, period: Duration) {
        self.spare_rounds.clear();
        let mut routes = self.current_routes.iter();
        let obsolete =
            routes.find(|(_, key)| self.routes[**key as usize].0.poll_obsolescence(now, period));
        if let Some((&source, _)) = obsolete {
            self.remove_route(source);
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty() && self.routes.len() == self.current_routes.len()
    }

    fn remove_round(&mut self, key: RoundKey) {
        let RoundEntry { mut round, route, .. } = self.rounds.remove(key as usize);
        self.release_route(route);
        if self.spare_rounds.len() < MAX_SPARE_ROUND_COUNT {
            round.sequences.clear();
            round.send_messages.clear();
            round.listed.clear();
            self.spare_rounds.push(round);
        }
    }

    fn release_route(&mut self, key: RouteKey) {
        let (_, reference_count) = &mut self.routes[key as usize];
        *reference_count -= 1;
        if *reference_count == 0 {
            self.routes.remove(key as usize);
        }
    }
}
