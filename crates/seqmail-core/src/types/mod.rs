//! Plain values that several layers share. The modules that give them meaning re-export them.

mod node_hello;
mod pacing;
mod reducer_keys;
mod schema;
mod send_error;
mod type_formats;
mod voter_groups;

pub use node_hello::NodeHello;
pub use pacing::Pacing;
pub(crate) use reducer_keys::is_combiner_key;
pub use reducer_keys::{BLOCK_LENGTH, get_combiner_key, get_distributor_key};
pub use schema::{Schema, SchemaKind, SchemaMember, SchemaNode};
pub use send_error::SendError;
pub use type_formats::{FormatChange, FormatKey, TypeFormats};
pub use voter_groups::{VoterGroupMismatch, VoterGroups};
