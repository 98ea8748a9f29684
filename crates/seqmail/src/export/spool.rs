//! Holds the rows of all tables in an unnamed file, and returns each table's in the order of their
//! keys. It is an external merge sort, so its memory does not follow the number of rows.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

/// For the rows that are not yet sorted, and again for the buffers of a merge.
const MEMORY_BYTES: usize = 32 << 20;
const MAX_READ_BUFFER_BYTES: usize = 256 << 10;

pub(super) type SortKey = [u64; 3];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TableId(usize);

pub(super) struct Spool {
    writer: BufWriter<Arc<File>>,
    length: u64,
    memory_bytes: usize,
    buffer: Vec<u8>,
    /// Each row of `buffer`, with its start and its end.
    buffered_rows: Vec<(TableId, SortKey, [u32; 2])>,
    /// For each table, the ranges of the file that are sorted.
    runs: Vec<Vec<Range<u64>>>,
}

/// The rows that one table had when this value was created.
pub(super) struct SpooledRows {
    file: Arc<File>,
    runs: Vec<Range<u64>>,
}

struct RunReader<'a> {
    file: &'a File,
    range: Range<u64>,
}

impl Spool {
    pub fn create(directory: &Path) -> io::Result<Self> {
        let writer = BufWriter::new(Arc::new(tempfile::tempfile_in(directory)?));
        let (buffer, buffered_rows, runs) = Default::default();
        Ok(Self { writer, length: 0, memory_bytes: MEMORY_BYTES, buffer, buffered_rows, runs })
    }

    pub fn add_table(&mut self) -> TableId {
        self.runs.push(Vec::new());
        TableId(self.runs.len() - 1)
    }

    pub fn add_row(&mut self, table: TableId, key: SortKey, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.memory_bytes / 2 {
            return self.write_run(table, [(key, bytes)].into_iter());
        }
        let start = self.buffer.len() as u32;
        self.buffer.extend_from_slice(bytes);
        self.buffered_rows.push((table, key, [start, self.buffer.len() as u32]));
        if self.buffer.len() + size_of_val(&self.buffered_rows[..]) >= self.memory_bytes {
            self.write_buffered_rows()?;
        }
        Ok(())
    }

    pub fn open_rows(&mut self, table: TableId) -> io::Result<SpooledRows> {
        self.write_buffered_rows()?;
        self.writer.flush()?;
        Ok(SpooledRows { file: self.writer.get_ref().clone(), runs: self.runs[table.0].clone() })
    }

    fn write_buffered_rows(&mut self) -> io::Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        let mut rows = std::mem::take(&mut self.buffered_rows);
        rows.sort_unstable();
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            let get_row = |&(_, key, [start, end]): &(_, _, [u32; 2])| {
                (key, &buffer[start as usize..end as usize])
            };
            self.write_run(rows[0].0, rows.iter().map(get_row))?;
        }
        Ok(())
    }

    fn write_run<'a>(
        &mut self,
        table: TableId,
        rows: impl Iterator<Item = (SortKey, &'a [u8])>,
    ) -> io::Result<()> {
        let (start, mut header) = (self.length, [0; 40]);
        for (key, bytes) in rows {
            let header = postcard::to_slice(&(key, bytes.len()), &mut header);
            let header = header.expect("each of four integers has at most 10 bytes");
            self.writer.write_all(header)?;
            self.writer.write_all(bytes)?;
            self.length += (header.len() + bytes.len()) as u64;
        }
        self.runs[table.0].push(start..self.length);
        Ok(())
    }
}

impl SpooledRows {
    /// Rows with equal keys keep their order, unless one exceeds half of `MEMORY_BYTES`.
    pub fn visit_rows(
        &self,
        mut visit: impl FnMut(SortKey, Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let capacity = (MEMORY_BYTES / self.runs.len().max(1)).clamp(1, MAX_READ_BUFFER_BYTES);
        let (mut readers, mut headers) = (Vec::new(), BinaryHeap::new());
        for (index, range) in self.runs.iter().cloned().enumerate() {
            let reader = RunReader { file: &self.file, range };
            readers.push(BufReader::with_capacity(capacity, reader));
            headers.extend(read_header(&mut readers[index], index)?);
        }
        while let Some(Reverse((key, index, length))) = headers.pop() {
            let mut bytes = vec![0; length];
            readers[index].read_exact(&mut bytes)?;
            headers.extend(read_header(&mut readers[index], index)?);
            visit(key, bytes)?;
        }
        Ok(())
    }
}

/// Returns the key of a run's next row, `run_index`, and the row's length.
fn read_header(
    reader: &mut impl BufRead,
    run_index: usize,
) -> io::Result<Option<Reverse<(SortKey, usize, usize)>>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let ((key, length), _) = postcard::from_io((reader, &mut [])).map_err(io::Error::other)?;
    Ok(Some(Reverse((key, run_index, length))))
}

impl Read for RunReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.range.end - self.range.start) as usize);
        let length = self.file.read_at(&mut buffer[..length], self.range.start)?;
        self.range.start += length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_table_is_sorted_across_runs_within_the_memory_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut spool = Spool { memory_bytes: 4096, ..Spool::create(directory.path()).unwrap() };
        let mut tables = [(); 3].map(|()| (spool.add_table(), Vec::new()));
        let mut random = fastrand::Rng::with_seed(1);
        for number in 0..5000 {
            let (table, expected) = &mut tables[random.usize(..2)];
            let length = if number % 500 == 0 { 5000 } else { random.usize(..50) };
            let (key, bytes) =
                ([random.u64(..9), random.u64(..), number], vec![number as u8; length]);
            spool.add_row(*table, key, &bytes).unwrap();
            assert!(spool.buffer.len() + size_of_val(&spool.buffered_rows[..]) < 4096);
            expected.push((key, bytes));
        }
        for (table, mut expected) in tables {
            let mut rows = Vec::new();
            let add_row = |key, bytes| {
                rows.push((key, bytes));
                Ok(())
            };
            spool.open_rows(table).unwrap().visit_rows(add_row).unwrap();
            expected.sort();
            assert!(rows == expected);
        }
    }
}
