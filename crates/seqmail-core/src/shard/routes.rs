//! The receiving end of routes: runs of deliveries that senders repeat, resolved to slots and pairs.
//!
//! A route only saves their transmission and lookup. Each delivery is still checked against its
//! pair's sequence number.

use std::mem;

use rustc_hash::FxHashMap;

use crate::format::data::RouteName;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{NodeId, SequenceNumber, Slot};

const NO_PAIR_HINT: u32 = u16::MAX as u32;
/// The reclamation of a pair moves another, so a route's hints are renewed after this many uses.
const HINT_USE_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct InstalledRoutes {
    /// By sender and `RouteName::key`.
    routes: FxHashMap<(NodeId, u32), InstalledRoute>,
}

struct InstalledRoute {
    id: u64,
    targets: Vec<Target>,
    use_count: u32,
    was_used: bool,
}

/// One delivery of a run.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Target {
    pub slot: Slot,
    pub message_index: u32,
    /// The sequence number, 16 bits of pair hint, then two bits of kind.
    fields: u64,
}

impl Target {
    #[inline(always)]
    pub fn new(slot: Slot, message_index: u32, tag: DeliveryTag) -> Self {
        let fields =
            tag.get_sequence().0 << 18 | u64::from(NO_PAIR_HINT) << 2 | tag.get_kind() as u64;
        Self { slot, message_index, fields }
    }

    /// Returns the delivery of one use of the run.
    #[inline(always)]
    pub fn resolve(self, offset: u32, shift: u64) -> Self {
        Self { message_index: offset, fields: self.fields.wrapping_add(shift << 18), ..self }
    }

    #[inline(always)]
    pub fn get_sequence(self) -> (SequenceNumber, DeliveryKind) {
        (SequenceNumber(self.fields >> 18), DeliveryKind::from_bits(self.fields))
    }

    #[inline(always)]
    pub fn get_pair_hint(self) -> u32 {
        u32::from((self.fields >> 2) as u16)
    }

    fn set_pair_hint(&mut self, index: Option<usize>) {
        let hint = index.and_then(|index| u16::try_from(index).ok()).unwrap_or(u16::MAX);
        self.fields = self.fields & !(u64::from(u16::MAX) << 2) | u64::from(hint) << 2;
    }
}

impl InstalledRoutes {
    pub fn install_route(&mut self, peer: NodeId, name: RouteName, mut targets: Vec<Target>) {
        targets.shrink_to_fit();
        let route = InstalledRoute { id: name.id, targets, use_count: 0, was_used: true };
        self.routes.insert((peer, name.key), route);
    }

    /// `find_pair` returns the index of a target's pair.
    #[inline]
    pub fn use_route(
        &mut self,
        peer: NodeId,
        name: RouteName,
        find_pair: impl Fn(Target) -> Option<usize>,
    ) -> Option<&[Target]> {
        let route = self.routes.get_mut(&(peer, name.key)).filter(|route| route.id == name.id)?;
        // The first use may be the only one.
        if route.use_count % HINT_USE_COUNT == 1 {
            route.targets.iter_mut().for_each(|target| target.set_pair_hint(find_pair(*target)));
        }
        (route.use_count, route.was_used) = (route.use_count.wrapping_add(1), true);
        Some(&route.targets)
    }

    /// Forgets the routes that have not been used since the last call. A sender that names one is
    /// rewound, and installs it again.
    pub fn remove_unused(&mut self) {
        self.routes.retain(|_, route| mem::take(&mut route.was_used));
        self.routes.shrink_to(4 * self.routes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn route_is_unknown_once_another_has_its_key() {
        let (mut routes, peer) = (InstalledRoutes::default(), NodeId(1));
        let names = [1, 2].map(|id| RouteName { key: 7, id });
        names.into_iter().for_each(|name| routes.install_route(peer, name, Vec::new()));
        assert_eq!(
            names.map(|name| routes.use_route(peer, name, |_| None).is_some()),
            [false, true]
        );
    }
}
