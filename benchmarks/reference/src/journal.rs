//! A preallocated file that is overwritten in a cycle, with direct I/O and `fdatasync`.

use std::fs::File;
use std::io::{self, IoSlice};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{OFlags, fcntl_setfl};
use seqmail_cli::local_cluster::RunDirectory;

use crate::frame::{Frame, Header, Kind, MAX_BODY_BYTES};

const FILE_BYTES: u64 = 64 << 20;

pub struct Journal {
    file: File,
    offset: u64,
    pub written_bytes: u64,
}

impl Journal {
    /// The file has no name, so no run leaves one behind.
    pub fn create(parent_directory: Option<&Path>) -> Result<Self> {
        let directory = RunDirectory::create(parent_directory)?;
        Self::create_file(directory.get_path())
            .with_context(|| format!("cannot write with O_DIRECT in {:?}", directory.get_path()))
    }

    /// Returns once `frames` are on the disk.
    pub fn sync_frames<'a>(
        &mut self,
        frames: impl Iterator<Item = &'a mut Frame>,
    ) -> io::Result<()> {
        let mut slices: Vec<_> = frames.map(|frame| IoSlice::new(frame.get_disk_bytes())).collect();
        if self.offset + slices.iter().map(|it| it.len() as u64).sum::<u64>() > FILE_BYTES {
            self.offset = 0;
        }
        self.write_slices(&mut slices)
    }

    fn create_file(directory: &Path) -> io::Result<Self> {
        let mut journal =
            Self { file: tempfile::tempfile_in(directory)?, offset: 0, written_bytes: 0 };
        fcntl_setfl(&journal.file, OFlags::DIRECT)?;
        let header = Frame::new(Kind::Record, 0).header;
        let mut filler = Frame::with_header(Header { body_bytes: MAX_BODY_BYTES as u32, ..header });
        let slice = IoSlice::new(filler.get_disk_bytes());
        journal.write_slices(&mut vec![slice; (FILE_BYTES as usize).div_ceil(slice.len())])?;
        Ok(journal)
    }

    fn write_slices(&mut self, mut slices: &mut [IoSlice]) -> io::Result<()> {
        while !slices.is_empty() {
            let byte_count = rustix::io::pwritev(&self.file, slices, self.offset)?;
            IoSlice::advance_slices(&mut slices, byte_count);
            self.offset += byte_count as u64;
            self.written_bytes += byte_count as u64;
        }
        self.file.sync_data()
    }
}
