//! The seqmail subcommands, for any application binary.
