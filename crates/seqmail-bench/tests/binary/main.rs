//! Runs the `seqmail` binary with real node processes.

mod arguments;
mod cleanup;
mod connect;
mod harness;
mod runs;
mod subcommands;
