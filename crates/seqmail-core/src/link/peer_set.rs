//! Dense indexes for the peers of a node, and sets of them that need no allocation or search.

/// Valid while the peer has a link. Another peer may get it afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PeerIndex(pub u32);

#[derive(Default)]
pub(super) struct PeerSet {
    members: Vec<PeerIndex>,
    /// For each peer, its index in `members`.
    positions: Vec<Option<u32>>,
}

impl PeerIndex {
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

impl PeerSet {
    pub fn get_members(&self) -> &[PeerIndex] {
        &self.members
    }

    pub fn contains(&self, peer: PeerIndex) -> bool {
        self.positions.get(peer.to_index()).is_some_and(Option::is_some)
    }

    pub fn insert(&mut self, peer: PeerIndex) {
        if self.positions.len() <= peer.to_index() {
            self.positions.resize(peer.to_index() + 1, None);
        }
        self.positions[peer.to_index()].get_or_insert_with(|| {
            self.members.push(peer);
            self.members.len() as u32 - 1
        });
    }

    pub fn remove(&mut self, peer: PeerIndex) {
        if let Some(position) = self.positions.get_mut(peer.to_index()).and_then(Option::take) {
            self.members.swap_remove(position as usize);
            if let Some(moved) = self.members.get(position as usize) {
                self.positions[moved.to_index()] = Some(position);
            }
        }
    }

    pub fn clear(&mut self) {
        self.members.drain(..).for_each(|peer| self.positions[peer.to_index()] = None);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn set_agrees_with_an_ordered_set() {
        let (mut actual, mut expected) = (PeerSet::default(), BTreeSet::new());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let peer = PeerIndex(random.u32(..12));
            match random.u8(..40) {
                0 => (actual.clear(), expected.clear()),
                1..20 => (actual.remove(peer), _ = expected.remove(&peer.0)),
                _ => (actual.insert(peer), _ = expected.insert(peer.0)),
            };
            let mut members: Vec<_> = actual.get_members().iter().map(|peer| peer.0).collect();
            members.sort_unstable();
            assert_eq!(members, Vec::from_iter(expected.iter().copied()));
            assert!((0..12).all(|it| actual.contains(PeerIndex(it)) == expected.contains(&it)));
        }
    }
}
