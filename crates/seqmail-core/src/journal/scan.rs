//! Finds the chain of batches in the segment files and reassembles its entries.

use bytes::Bytes;

use super::batch::{Header, ReleaseMark};
use super::body::Fragment;
use super::high_water_mark::decode_mark;
use super::segments::Segment;
use super::{BLOCK_BYTES, Damage, JournalError, Lsn, SegmentSource};
use crate::format::READABLE_FORMAT_VERSIONS;
use crate::id::NodeId;

/// How much of a file the search for headers reads at a time.
const SEARCH_BYTES: usize = 256 * BLOCK_BYTES;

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

/// Checks the segment files exactly as [`Journal::recover`](super::Journal::recover) does.
pub fn summarize_journal(
    node_id: NodeId,
    source: impl SegmentSource,
) -> Result<JournalSummary, JournalError> {
    let lengths = source.list_segment_lengths();
    let mut summary = JournalSummary {
        segment_count: lengths.len(),
        file_bytes: lengths.iter().sum::<usize>() as u64,
        ..JournalSummary::default()
    };
    let scan = Scan::run(node_id, &source, |_, entry| {
        summary.entry_count += 1;
        summary.entry_bytes += entry.len() as u64;
        Ok::<_, JournalError>(())
    })?;
    summary.batch_count = scan.chain.headers.len();
    summary.has_torn_tail = scan.has_torn_tail;
    Ok(summary)
}

/// The state of the files.
pub(super) struct Scan {
    pub segments: Vec<Segment>,
    /// The segment with the newest batch, complete or torn.
    pub current_segment: Option<usize>,
    pub chain: BatchChain,
    pub next_lsn: Lsn,
    pub has_torn_tail: bool,
}

/// The complete batches from the release mark onward.
pub struct BatchChain {
    pub(super) headers: Vec<Header>,
    pub(super) release: ReleaseMark,
}

/// A batch with valid checksums.
struct Batch {
    header: Header,
    body: Bytes,
}

impl Scan {
    /// Calls `handle_entry` with each entry from the release mark onward.
    pub fn run<E: From<JournalError>>(
        node_id: NodeId,
        source: &impl SegmentSource,
        handle_entry: impl FnMut(Lsn, Bytes) -> Result<(), E>,
    ) -> Result<Self, E> {
        let headers = list_headers(node_id, source)?;
        check_high_water_mark(node_id, &headers, source)?;

        // Torn batches keep their space. If a later write reused it, a second crash could supply
        // the missing blocks and bring back entries that this recovery has dropped.
        let lengths = source.list_segment_lengths().into_iter();
        let mut segments: Vec<_> =
            lengths.map(|length| Segment::new((length / BLOCK_BYTES) as u32)).collect();
        for header in &headers {
            segments[header.segment as usize].record_batch(header);
        }
        let newest_number = headers.last().map(|header| header.number);
        let current_segment = segments.iter().position(|segment| {
            segment.last_batch_number == newest_number && segment.end_block < segment.block_count
        });

        let head = find_head(&headers, source)?;
        let release = head.map(|head| head.release).unwrap_or_default();
        let mut chain = BatchChain { headers: Vec::new(), release };
        let numbers = head.iter().flat_map(|head| head.release.batch_number..=head.number);
        let batches = numbers.map(|number| {
            read_batch(&headers, source, number).inspect(|batch| chain.headers.push(batch.header))
        });
        let (next_lsn, has_unfinished_entry) = read_entries(batches, release.lsn, handle_entry)?;
        let has_torn_tail = head.map(|head| head.number) != newest_number || has_unfinished_entry;
        Ok(Self { segments, current_segment, chain, next_lsn, has_torn_tail })
    }
}

impl BatchChain {
    /// Reads the recovered entries again, and verifies their checksums again.
    pub fn visit_entries<E: From<JournalError>>(
        &self,
        source: &impl SegmentSource,
        handle_entry: impl FnMut(Lsn, Bytes) -> Result<(), E>,
    ) -> Result<(), E> {
        let batches =
            self.headers.iter().map(|header| read_batch(&self.headers, source, header.number));
        read_entries(batches, self.release.lsn, handle_entry).map(drop)
    }
}

/// Returns the valid headers, sorted by number. It examines every block, so that a destroyed header
/// cannot hide the batches after it.
fn list_headers(node_id: NodeId, source: &impl SegmentSource) -> Result<Vec<Header>, JournalError> {
    // Valid files of another version can look damaged, so damage is reported only at the end.
    let (mut headers, mut first_damage) = (Vec::new(), None);
    for (segment, length) in (0..).zip(source.list_segment_lengths()) {
        let truncation = Damage::TruncatedSegment { segment, length: length as u64 };
        if length == 0 {
            first_damage.get_or_insert(Damage::MissingSegment { segment });
        } else if !length.is_multiple_of(BLOCK_BYTES) {
            first_damage.get_or_insert(truncation);
        }
        for start in (0..length).step_by(SEARCH_BYTES) {
            let bytes = source.read_range(segment, start..length.min(start + SEARCH_BYTES))?;
            for (block, content) in (start / BLOCK_BYTES..).zip(bytes.chunks(BLOCK_BYTES)) {
                let Some(header) = Header::decode(content) else { continue };
                let Header { version, .. } = header;
                if header.node_id == node_id && !READABLE_FORMAT_VERSIONS.contains(&version) {
                    return Err(JournalError::UnsupportedVersion { segment, version });
                }
                let location = (header.node_id, header.segment, header.block as usize);
                if location != (node_id, segment, block) {
                    // An entry can contain anything, but the first block never holds the middle of one.
                    if block == 0 {
                        first_damage.get_or_insert(Damage::ForeignSegment { segment });
                    }
                } else if header.segment_blocks as usize > length / BLOCK_BYTES {
                    first_damage.get_or_insert(truncation);
                } else if header.is_consistent() {
                    headers.push(header);
                } else {
                    first_damage.get_or_insert(report_corrupt_batch(&header));
                }
            }
        }
    }
    headers.sort_by_key(|header| (header.number, header.segment, header.block));
    first_damage.map_or(Ok(headers), |damage| Err(damage.into()))
}

/// Reports damage if the files have lost the batch that the high-water mark names.
fn check_high_water_mark(
    node_id: NodeId,
    headers: &[Header],
    source: &impl SegmentSource,
) -> Result<(), JournalError> {
    let Some(last_number) = decode_mark(node_id, source.get_high_water_mark()) else {
        return Ok(());
    };
    let first_number = headers.last().map_or(0, |newest| newest.number + 1);
    if first_number <= last_number {
        return Err(Damage::LostBatches { first_number, last_number }.into());
    }
    // `find_head` would take a corrupt newest batch for a torn write.
    if first_number - 1 == last_number {
        read_batch(headers, source, last_number)?;
    }
    Ok(())
}

/// Returns the header of the newest complete batch. `headers` is sorted by number.
fn find_head(
    headers: &[Header],
    source: &impl SegmentSource,
) -> Result<Option<Header>, JournalError> {
    let Some(newest) = headers.last() else { return Ok(None) };
    // A write starts only after the previous one is durable, so only the newest can be torn.
    let head = match read_batch(headers, source, newest.number) {
        Err(JournalError::Damaged(Damage::CorruptBatch { .. })) => {
            let previous = newest.number.checked_sub(1);
            previous.map(|number| read_batch(headers, source, number)).transpose()?
        }
        result => Some(result?),
    };
    Ok(head.map(|batch| batch.header))
}

/// Returns the complete batch `number`. Torn writes before earlier crashes can share its number.
fn read_batch(
    headers: &[Header],
    source: &impl SegmentSource,
    number: u64,
) -> Result<Batch, JournalError> {
    let start = headers.partition_point(|header| header.number < number);
    let end = headers.partition_point(|header| header.number <= number);
    let mut batch = None;
    for &header in &headers[start..end] {
        let body = source.read_range(header.segment, header.get_body_range())?;
        if header.is_valid_body(&body) && batch.replace(Batch { header, body }).is_some() {
            return Err(Damage::DuplicateBatch { number }.into());
        }
    }
    batch.ok_or_else(|| match start < end {
        true => report_corrupt_batch(&headers[end - 1]).into(),
        false => {
            let (segment, offset) = (headers[end].segment, headers[end].get_offset());
            Damage::MissingBatch { number, segment, offset }.into()
        }
    })
}

/// Returns the entry after the last complete one, and whether that entry has fragments.
fn read_entries<E: From<JournalError>>(
    batches: impl Iterator<Item = Result<Batch, JournalError>>,
    release_lsn: Lsn,
    mut handle_entry: impl FnMut(Lsn, Bytes) -> Result<(), E>,
) -> Result<(Lsn, bool), E> {
    let build_error = |header| E::from(report_corrupt_batch(&header).into());
    let (mut first, mut lsn, mut is_unfinished) = (None, Lsn::default(), false);
    let mut fragments = Vec::new();
    for batch in batches {
        let Batch { header, mut body } = batch?;
        if first.is_none() {
            (first, lsn, is_unfinished) = (Some(header), header.first_lsn, header.is_continuation);
            if release_lsn < header.get_start_lsn() {
                return Err(build_error(header));
            }
        }
        if header.first_lsn != lsn || (header.is_continuation && !is_unfinished) {
            return Err(build_error(header));
        }
        if !header.is_continuation {
            // An earlier recovery dropped the unfinished entry and reassigned its number.
            fragments.clear();
        }
        while !body.is_empty() {
            let (fragment, content) =
                Fragment::read(&mut body).ok_or_else(|| build_error(header))?;
            fragments.push(content);
            is_unfinished = !fragment.is_last;
            if fragment.is_last {
                if lsn >= release_lsn {
                    let entry = match &fragments[..] {
                        [entry] => entry.clone(),
                        _ => fragments.concat().into(),
                    };
                    handle_entry(lsn, entry)?;
                }
                fragments.clear();
                lsn.0 += 1;
            }
        }
    }
    match first {
        Some(first) if lsn < release_lsn => Err(build_error(first)),
        _ => Ok((lsn, is_unfinished)),
    }
}

fn report_corrupt_batch(header: &Header) -> Damage {
    Damage::CorruptBatch {
        number: header.number,
        segment: header.segment,
        offset: header.get_offset(),
    }
}
