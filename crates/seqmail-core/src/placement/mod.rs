//! Where each actor lives: the versioned placement table, and how it is planned and spread.

mod genesis;
pub(crate) mod gossip;
mod graph_map;
pub(crate) mod ring;
mod table;

pub use genesis::{GenesisError, SHARDS_PER_NODE, build_genesis_table};
pub use graph_map::GraphMap;
pub use table::{Assignment, Member, ShardHealth, ShardMap, Table, TableDelta};
