//! What a node says about itself in its handshakes.

use super::Links;
use crate::format::code::NodeCode;
use crate::types::{NodeHello, TypeFormats, VoterGroups};

impl Links {
    pub fn set_code(&mut self, code: NodeCode) {
        self.hello.code = Some(code);
    }

    /// Makes the node reject peers that conflict with `formats`, for the keys that it lacked.
    pub fn add_formats(&mut self, formats: &TypeFormats) {
        self.hello.formats.add_missing_keys(formats);
    }

    /// During a rolling upgrade, peers may store values that this node's formats cannot read.
    pub fn build_newest_formats(&self) -> TypeFormats {
        let mut formats = self.hello.formats.clone();
        formats.add_newer_schemas(&self.peer_formats);
        formats
    }

    pub fn get_own_code(&self) -> Option<&NodeCode> {
        self.hello.code.as_ref()
    }

    /// Makes the node reject peers that disagree with `voter_groups`.
    pub fn add_voter_groups(&mut self, voter_groups: &VoterGroups) {
        self.hello.code.iter_mut().for_each(|it| it.voter_groups.add_missing_types(voter_groups));
    }

    /// Pass 0 while the node is not admitted.
    pub fn set_join_version(&mut self, join_version: u64) {
        self.join_version = join_version;
        self.hello.last_join_version = self.hello.last_join_version.max(join_version);
    }

    pub fn clear_seed_addresses(&mut self) {
        self.hello.seed_addresses.clear();
    }

    pub fn get_last_join_version(&self) -> u64 {
        self.hello.last_join_version
    }

    pub fn get_node_hello(&mut self) -> &mut NodeHello {
        self.hello.node.as_mut().expect("a node's hello names the node")
    }
}
