//! The encoding of tables and deltas in the journal and in the Raft log, in every format version.
//!
//! The structs of the submodules are the layouts of released versions, and must never change. Each
//! is named after the last version that wrote it, and converts to the next.

mod assignments;
mod members;
mod recovery;
mod run_state;
mod tables;
mod version_4;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Table, TableDelta};
use crate::encoding::{DecodeError, FORMAT_VERSION, append_value, decode_value};

/// A zero, then the format version. Version 1 starts with a table version, which is never zero.
const PREFIX: [u8; 2] = [0, FORMAT_VERSION as u8];

pub(crate) trait Stored: Serialize + DeserializeOwned {
    type Version1: DeserializeOwned + Into<Self::Version2>;
    type Version2: DeserializeOwned + Into<Self::Version3>;
    type Version3: DeserializeOwned + Into<Self::Version4>;
    type Version4: DeserializeOwned + Into<Self>;

    fn encode_stored(&self) -> Vec<u8> {
        let mut buffer = PREFIX.to_vec();
        append_value(&mut buffer, self);
        buffer
    }

    fn decode_stored(bytes: &[u8]) -> Result<Self, DecodeError> {
        let version_4: Self::Version4 = match bytes.split_first_chunk() {
            Some((&PREFIX, bytes)) => return decode_value(bytes),
            Some(([0, 4], bytes)) => decode_value(bytes)?,
            Some(([0, 3], bytes)) => decode_value::<Self::Version3>(bytes)?.into(),
            Some(([0, 2], bytes)) => decode_value::<Self::Version2>(bytes)?.into().into(),
            _ => decode_value::<Self::Version1>(bytes)?.into().into().into(),
        };
        Ok(version_4.into())
    }
}

impl Stored for Table {
    type Version1 = tables::TableVersion1;
    type Version2 = tables::TableVersion2;
    type Version3 = tables::TableVersion3;
    type Version4 = version_4::TableVersion4;
}

impl Stored for TableDelta {
    type Version1 = tables::DeltaVersion1;
    type Version2 = tables::DeltaVersion2;
    type Version3 = tables::DeltaVersion3;
    type Version4 = version_4::DeltaVersion4;
}
