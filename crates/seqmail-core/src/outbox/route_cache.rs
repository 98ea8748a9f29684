//! The routes that chunks refer to, and each source shard's recent ones, which later chunks reuse.

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;

use super::route::{PeerIndex, Route, RouteCompiler};
use crate::format::chunk::ChunkView;
use crate::format::data::RouteName;
use crate::id::ShardId;
use crate::placement::ShardMap;
use crate::time::Instant;

/// A round of a shard's turns can fill several records, and other sends come in between.
const MAX_SOURCE_ROUTE_COUNT: u32 = 16;
/// A route with more deliveries would keep too much memory.
const MAX_CACHED_LENGTH: usize = 1 << 17;

pub(super) type RouteKey = u32;

#[derive(Default)]
pub(super) struct RouteCache {
    /// Each with the number of chunks and cache entries that refer to it.
    routes: Slab<(Route, usize)>,
    /// The most recently used is last.
    recent: BTreeMap<ShardId, Vec<CacheEntry>>,
    compiler: RouteCompiler,
    named_count: u64,
    min_route_length: usize,
}

struct CacheEntry {
    route: RouteKey,
    /// Distinct among the entries of one source, and below `MAX_SOURCE_ROUTE_COUNT`.
    number: u32,
    /// Of the chunk that the route was compiled from.
    directory: Box<[u8]>,
    used_at: Instant,
}

impl RouteCache {
    pub fn new(min_route_length: usize) -> Self {
        Self { min_route_length, ..Self::default() }
    }

    #[inline]
    pub fn get_route(&self, key: RouteKey) -> &Route {
        &self.routes[key as usize].0
    }

    #[inline]
    pub fn get_route_mut(&mut self, key: RouteKey) -> &mut Route {
        &mut self.routes[key as usize].0
    }

    /// No later chunk gets a route that was compiled for the shard's previous peer.
    pub fn set_peer(&mut self, shard: ShardId, peer: PeerIndex) {
        self.compiler.set_peer(shard, peer);
        self.remove_entries(|_, _| true);
    }

    /// Returns the chunk's route, which the caller must release, and what to add to the route's
    /// sequence numbers. Appends the end of each of the chunk's messages to `message_ends`.
    pub fn acquire_route(
        &mut self,
        now: Instant,
        source: ShardId,
        chunk: ChunkView<'_>,
        shard_map: &ShardMap,
        message_ends: &mut Vec<u32>,
    ) -> (RouteKey, u64) {
        let entries = self.recent.entry(source).or_default();
        let mut candidates = entries.iter().enumerate().rev();
        let found = candidates.find_map(|(index, entry)| {
            Some((index, chunk.find_sequence_shift(&entry.directory, message_ends)?))
        });
        if let Some((index, shift)) = found {
            let entry = CacheEntry { used_at: now, ..entries.remove(index) };
            let (route, reference_count) = &mut self.routes[entry.route as usize];
            *reference_count += 1;
            route.min_installed_length = self.min_route_length as u32;
            route.name.get_or_insert_with(|| {
                self.named_count += 1;
                let key = u32::from(source.0) * MAX_SOURCE_ROUTE_COUNT + entry.number;
                RouteName { key, id: self.named_count }
            });
            let key = entry.route;
            entries.push(entry);
            return (key, shift);
        }
        let route = self.compiler.compile(chunk, shard_map, message_ends);
        // A receiver must read each close in the frame, and a pair is opened only once.
        if route.has_pair_change
            || !(self.min_route_length..=MAX_CACHED_LENGTH).contains(&route.delivery_count)
        {
            return (self.routes.insert((route, 1)) as RouteKey, 0);
        }
        let evicted =
            (entries.len() == MAX_SOURCE_ROUTE_COUNT as usize).then(|| entries.remove(0).route);
        let is_free = |number: &u32| entries.iter().all(|entry| entry.number != *number);
        let number = (0..MAX_SOURCE_ROUTE_COUNT).find(is_free).expect("an entry is free");
        let key = self.routes.insert((route, 2)) as RouteKey;
        let directory = chunk.get_directory().into();
        entries.push(CacheEntry { route: key, number, directory, used_at: now });
        evicted.into_iter().for_each(|route| self.release_route(route));
        (key, 0)
    }

    pub fn release_route(&mut self, key: RouteKey) {
        let (_, reference_count) = &mut self.routes[key as usize];
        *reference_count -= 1;
        if *reference_count == 0 {
            self.routes.remove(key as usize);
        }
    }

    pub fn remove_source(&mut self, source: ShardId) {
        self.remove_entries(|other, _| other == source);
    }

    pub fn remove_unused(&mut self, now: Instant, max_idle_time: Duration) {
        self.remove_entries(|_, entry| now - entry.used_at > max_idle_time);
    }

    fn remove_entries(&mut self, is_removed: impl Fn(ShardId, &CacheEntry) -> bool) {
        let mut removed = Vec::new();
        self.recent.retain(|source, entries| {
            removed.extend(entries.extract_if(.., |entry| is_removed(*source, entry)));
            !entries.is_empty()
        });
        removed.into_iter().for_each(|entry| self.release_route(entry.route));
    }
}
