//! Tests of whole groups under virtual time.

mod cluster;
mod failover;
mod malformed;
mod membership;
mod randomized;
mod restart;
