//! The released layouts of [`Member`].

use serde::Deserialize;

use crate::id::Incarnation;
use crate::placement::Member;

#[derive(Deserialize)]
pub(super) struct MemberVersion3 {
    address: String,
    machine: String,
    incarnation: Incarnation,
    is_up: bool,
    is_draining: bool,
    is_lost: bool,
    join_version: u64,
    drain_sequence: u64,
}

#[derive(Deserialize)]
pub(super) struct MemberVersion2 {
    address: String,
    machine: String,
    incarnation: Incarnation,
    is_up: bool,
    is_draining: bool,
    is_lost: bool,
    join_version: u64,
}

#[derive(Deserialize)]
pub(super) struct MemberVersion1 {
    address: String,
    machine: String,
    incarnation: Incarnation,
    is_up: bool,
    is_draining: bool,
    join_version: u64,
}

impl From<MemberVersion3> for Member {
    fn from(member: MemberVersion3) -> Self {
        Self {
            address: member.address,
            machine: member.machine,
            rack: None,
            incarnation: member.incarnation,
            is_up: member.is_up,
            is_draining: member.is_draining,
            is_lost: member.is_lost,
            join_version: member.join_version,
            drain_sequence: member.drain_sequence,
            relief: None,
        }
    }
}

impl From<MemberVersion2> for MemberVersion3 {
    fn from(member: MemberVersion2) -> Self {
        Self {
            address: member.address,
            machine: member.machine,
            incarnation: member.incarnation,
            is_up: member.is_up,
            is_draining: member.is_draining,
            is_lost: member.is_lost,
            join_version: member.join_version,
            drain_sequence: 0,
        }
    }
}

impl From<MemberVersion1> for MemberVersion2 {
    fn from(member: MemberVersion1) -> Self {
        Self {
            address: member.address,
            machine: member.machine,
            incarnation: member.incarnation,
            is_up: member.is_up,
            is_draining: member.is_draining,
            is_lost: false,
            join_version: member.join_version,
        }
    }
}
