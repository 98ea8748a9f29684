//! The `journal` subcommands, which work on a stopped node's data directory.

use std::path::PathBuf;

use anyhow::Result;
use seqmail::verify_journal;

use crate::write_output;

#[derive(Debug, clap::Subcommand)]
pub enum JournalCommand {
    /// Check the journal's checksums as a starting node would, and change nothing
    Verify {
        /// The data directory of a stopped node
        #[arg(long = "data-dir", value_name = "DIRECTORY")]
        data_directory: PathBuf,
    },
}

impl JournalCommand {
    pub(crate) fn run(self) -> Result<()> {
        let Self::Verify { data_directory } = self;
        let summary = verify_journal(&data_directory)?;
        let extent = if summary.has_torn_tail { " except for its last write" } else { "" };
        write_output(format_args!(
            "The journal is intact{extent}: {} entries of {} bytes in total, in {} segment files of \
             {} bytes in total.\n",
            summary.entry_count, summary.entry_bytes, summary.segment_count, summary.file_bytes
        ))?;
        if summary.has_torn_tail {
            write_output(
                "Its last write is incomplete, which is normal after a crash. After a power loss, a \
                 corrupt last write looks the same.\n",
            )?;
        }
        Ok(())
    }
}
