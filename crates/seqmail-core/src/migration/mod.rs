//! One-time conversions of the shards of format versions 1 to 3. `placement/stored/` has those of
//! tables, and `checkpoint/migration/` those of checkpoints.

mod step_numbers;

pub(crate) use step_numbers::migrate_step_actors;
