//! Finds the chain of batches in the segment files and reassembles its entries.

use bytes::Bytes;

use super::batch::{Header, ReleaseMark};
use super::body::Fragment;
use super::segments::Segment;
use super::{BLOCK_BYTES, Damage, JournalError, Lsn};
use crate::format::READABLE_FORMAT_VERSIONS;
use crate::id::NodeId;

/// The result of a read-only check of a journal that is not damaged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JournalSummary {
    pub segment_count: usize,
    /// The total size of the segment files.
    pub file_bytes: u64,
    /// The batches from the release mark onward, all with valid checksums.
    pub batch_count: usize,
    /// The entries that recovery would return, and their total length.
    pub entry_count: usize,
    pub entry_bytes: u64,
    /// Whether recovery would drop a last batch with a bad checksum or an unfinished last entry.
    /// That is normal after a crash.
    pub has_torn_tail: bool,
}

/// Checks the content of the segment files exactly as [`Journal::recover`](super::Journal::recover)
/// does, without copying entries.
pub fn summarize_journal(
    node_id: NodeId,
    files: Vec<Bytes>,
) -> Result<JournalSummary, JournalError> {
    let mut summary = JournalSummary {
        segment_count: files.len(),
        file_bytes: files.iter().map(|file| file.len() as u64).sum(),
        ..JournalSummary::default()
    };
    let scan = Scan::run(node_id, files, |_, fragments| {
        summary.entry_count += 1;
        summary.entry_bytes += fragments.iter().map(|fragment| fragment.len() as u64).sum::<u64>();
    })?;
    summary.batch_count = scan.chain.len();
    summary.has_torn_tail = scan.has_torn_tail;
    Ok(summary)
}

/// The state of the files.
pub(super) struct Scan {
    pub segments: Vec<Segment>,
    /// The segment with the newest batch, complete or torn.
    pub current_segment: Option<usize>,
    /// The complete batches from the release mark onward.
    pub chain: Vec<Header>,
    pub release: ReleaseMark,
    pub next_lsn: Lsn,
    pub has_torn_tail: bool,
}

impl Scan {
    /// Calls `handle_entry` with the fragments of each entry from the release mark onward.
    pub fn run(
        node_id: NodeId,
        files: Vec<Bytes>,
        handle_entry: impl FnMut(Lsn, &[Bytes]),
    ) -> Result<Self, JournalError> {
        let headers = list_headers(node_id, &files)?;

        // Torn batches keep their space. If a later write reused it, a second crash could supply
        // the missing blocks and bring back entries that this recovery has dropped.
        let mut segments: Vec<_> =
            files.iter().map(|file| Segment::new((file.len() / BLOCK_BYTES) as u32)).collect();
        for header in &headers {
            segments[header.segment as usize].record_batch(header);
        }
        let newest_number = headers.last().map(|header| header.number);
        let current_segment = segments.iter().position(|segment| {
            segment.last_batch_number == newest_number && segment.end_block < segment.block_count
        });

        let batches = read_chain(&headers, &files)?;
        // Each file is now freed as soon as no batch or entry refers to it.
        drop(files);
        let chain: Vec<_> = batches.iter().map(|batch| batch.header).collect();
        let release = chain.last().map(|head| head.release).unwrap_or_default();
        let (next_lsn, has_unfinished_entry) = read_entries(batches, release.lsn, handle_entry)?;
        let has_torn_batch = chain.last().map(|head| head.number) != newest_number;
        let has_torn_tail = has_torn_batch || has_unfinished_entry;
        Ok(Self { segments, current_segment, chain, release, next_lsn, has_torn_tail })
    }
}

/// A batch with valid checksums.
pub(super) struct Batch {
    header: Header,
    body: Bytes,
}

/// Returns the valid headers, sorted by number.
pub(super) fn list_headers(node_id: NodeId, files: &[Bytes]) -> Result<Vec<Header>, JournalError> {
    check_versions(node_id, files)?;
    let mut headers = Vec::new();
    for (index, file) in files.iter().enumerate() {
        find_headers(node_id, index as u32, file, &mut headers)?;
    }
    headers.sort_by_key(|header| (header.number, header.segment, header.block));
    Ok(headers)
}

/// Precedes every other check, because valid files of another version can look damaged.
fn check_versions(node_id: NodeId, files: &[Bytes]) -> Result<(), JournalError> {
    for (segment, file) in (0..).zip(files) {
        for header in file.chunks(BLOCK_BYTES).filter_map(Header::decode) {
            if header.node_id == node_id && !READABLE_FORMAT_VERSIONS.contains(&header.version) {
                return Err(JournalError::UnsupportedVersion { segment, version: header.version });
            }
        }
    }
    Ok(())
}

/// Examines every block, so that a destroyed header cannot hide the batches after it.
fn find_headers(
    node_id: NodeId,
    segment: u32,
    file: &[u8],
    headers: &mut Vec<Header>,
) -> Result<(), JournalError> {
    let truncation = Damage::TruncatedSegment { segment, length: file.len() as u64 };
    if file.is_empty() {
        return Err(Damage::MissingSegment { segment }.into());
    }
    if !file.len().is_multiple_of(BLOCK_BYTES) {
        return Err(truncation.into());
    }
    for (block, content) in file.chunks_exact(BLOCK_BYTES).enumerate() {
        let Some(header) = Header::decode(content) else { continue };
        if (header.node_id, header.segment, header.block as usize) != (node_id, segment, block) {
            // An entry can contain anything, but the first block never holds the middle of one.
            if block == 0 {
                return Err(Damage::ForeignSegment { segment }.into());
            }
        } else if header.segment_blocks as usize > file.len() / BLOCK_BYTES {
            return Err(truncation.into());
        } else if header.is_consistent() {
            headers.push(header);
        } else {
            return Err(report_corrupt_batch(&header).into());
        }
    }
    Ok(())
}

/// Returns the batches from the release mark of the newest complete batch up to that batch.
/// `headers` is sorted by number.
fn read_chain(headers: &[Header], files: &[Bytes]) -> Result<Vec<Batch>, Damage> {
    let Some(newest) = headers.last() else { return Ok(Vec::new()) };
    // A write starts only after the previous one is durable, so only the newest can be torn.
    let head = match read_batch(headers, files, newest.number) {
        Err(Damage::CorruptBatch { .. }) if newest.number == 0 => return Ok(Vec::new()),
        Err(Damage::CorruptBatch { .. }) => read_batch(headers, files, newest.number - 1)?,
        result => result?,
    };
    let mut batches = (head.header.release.batch_number..head.header.number)
        .map(|number| read_batch(headers, files, number))
        .collect::<Result<Vec<_>, _>>()?;
    batches.push(head);
    Ok(batches)
}

/// Returns the complete batch `number`. Torn writes before earlier crashes can share its number.
pub(super) fn read_batch(
    headers: &[Header],
    files: &[Bytes],
    number: u64,
) -> Result<Batch, Damage> {
    let start = headers.partition_point(|header| header.number < number);
    let end = headers.partition_point(|header| header.number <= number);
    let mut batches = headers[start..end].iter().filter_map(|&header| {
        Some(Batch { header, body: header.read_body(&files[header.segment as usize])? })
    });
    match (batches.next(), batches.next()) {
        (Some(batch), None) => Ok(batch),
        (Some(_), Some(_)) => Err(Damage::DuplicateBatch { number }),
        (None, _) if start < end => Err(report_corrupt_batch(&headers[end - 1])),
        (None, _) => {
            let next = &headers[end];
            Err(Damage::MissingBatch { number, segment: next.segment, offset: next.get_offset() })
        }
    }
}

/// Returns the entry after the last complete one, and whether that entry has fragments.
fn read_entries(
    batches: Vec<Batch>,
    release_lsn: Lsn,
    mut handle_entry: impl FnMut(Lsn, &[Bytes]),
) -> Result<(Lsn, bool), Damage> {
    let Some(first) = batches.first().map(|batch| batch.header) else {
        return Ok((Lsn::default(), false));
    };
    let mut lsn = first.first_lsn;
    let mut is_unfinished = first.is_continuation;
    let mut fragments = Vec::new();
    for Batch { header, mut body } in batches {
        if header.first_lsn != lsn || (header.is_continuation && !is_unfinished) {
            return Err(report_corrupt_batch(&header));
        }
        if !header.is_continuation {
            // An earlier recovery dropped the unfinished entry and reassigned its number.
            fragments.clear();
        }
        while !body.is_empty() {
            let (fragment, content) =
                Fragment::read(&mut body).ok_or_else(|| report_corrupt_batch(&header))?;
            fragments.push(content);
            is_unfinished = !fragment.is_last;
            if fragment.is_last {
                if lsn >= release_lsn {
                    handle_entry(lsn, &fragments);
                }
                fragments.clear();
                lsn.0 += 1;
            }
        }
    }
    if !(first.get_start_lsn()..=lsn).contains(&release_lsn) {
        return Err(report_corrupt_batch(&first));
    }
    Ok((lsn, is_unfinished))
}

fn report_corrupt_batch(header: &Header) -> Damage {
    Damage::CorruptBatch {
        number: header.number,
        segment: header.segment,
        offset: header.get_offset(),
    }
}
