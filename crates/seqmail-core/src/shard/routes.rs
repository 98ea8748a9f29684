//! The receiving end of routes: runs of deliveries that senders repeat, resolved to slots.
//!
//! A route only saves their transmission and lookup. Each delivery is still checked against its
//! pair's sequence number.

use std::mem;

use rustc_hash::FxHashMap;

use crate::format::data::RouteName;
use crate::format::tag::DeliveryTag;
use crate::id::{NodeId, Slot};

#[derive(Default)]
pub(super) struct InstalledRoutes {
    /// By sender and `RouteName::key`.
    routes: FxHashMap<(NodeId, u32), InstalledRoute>,
}

struct InstalledRoute {
    id: u64,
    targets: Vec<Target>,
    was_used: bool,
}

/// One delivery of a run.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub slot: Slot,
    pub message_index: u32,
    pub tag: DeliveryTag,
}

impl InstalledRoutes {
    pub fn install_route(&mut self, peer: NodeId, name: RouteName, mut targets: Vec<Target>) {
        targets.shrink_to_fit();
        let route = InstalledRoute { id: name.id, targets, was_used: true };
        self.routes.insert((peer, name.key), route);
    }

    #[inline]
    pub fn use_route(&mut self, peer: NodeId, name: RouteName) -> Option<&[Target]> {
        let route = self.routes.get_mut(&(peer, name.key)).filter(|route| route.id == name.id)?;
        route.was_used = true;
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
        assert_eq!(names.map(|name| routes.use_route(peer, name).is_some()), [false, true]);
    }
}
