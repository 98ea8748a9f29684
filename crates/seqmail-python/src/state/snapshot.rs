//! The stored form of a Python actor.

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple, PyType};
use seqmail::{CodecError, State, StateSaver, TrackedBuffer, load_state};
use seqmail_core::turn::{prefetch, prefetch_range};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::event_sourced::ValueSlot;
use super::rewrite_detector::RewriteDetector;
use super::write_tracker::WriteTracker;
use crate::errors::StateError;
use crate::interpreter::import_cached;

/// A restored segment keeps its address modulo this, which selects code paths in vector libraries.
pub const ALIGNMENT_BYTES: usize = 64;

/// An actor, its generator and its streams.
pub type RestoredActor = (Py<PyAny>, Option<Py<PyAny>>, Option<Py<PyAny>>);

/// The parts that seldom change their length come first, so that the others do not shift them.
#[derive(Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub header: Header,
    /// Little-endian. A variable-length integer would shift everything after it as it grows.
    pub step_count: [u8; 8],
    /// Indexed by the persistent ids in `pickle`.
    pub records: Vec<Record>,
    /// A pickled list, or nothing. From version 2 it can end with the result of `describe_bases`.
    #[serde(with = "serde_bytes")]
    pub dtypes: Vec<u8>,
    pub segments: Vec<Segment>,
    /// Only in `Version::First`: a pickle of `Context.random`, once it is used.
    #[serde(with = "serde_bytes")]
    pickled_generator: Vec<u8>,
    /// The result of the object's `__getstate__`.
    pub pickle: TrackedBuffer,
}

/// Without event-sourced values, it is encoded as its `Version`.
#[derive(Default)]
pub struct Header {
    version: Version,
    /// The persistent id of the first is -5, and those of the others descend.
    pub event_sourced: Vec<ValueSlot>,
}

#[derive(Default, Serialize, Deserialize)]
enum Version {
    First,
    /// The last segment has the actor's random generators.
    WithGenerators,
    /// These two add the bases of views, and further functions that the pickle may name.
    #[default]
    WithBases,
    WithBasesAndGenerators,
}

const EVENT_SOURCED_VERSION: u32 = 4;

impl Serialize for Header {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.event_sourced.is_empty() {
            return self.version.serialize(serializer);
        }
        (EVENT_SOURCED_VERSION, &self.version, &self.event_sourced).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        enum StoredHeader {
            First,
            WithGenerators,
            WithBases,
            WithBasesAndGenerators,
            WithEventSourced(Version, Vec<ValueSlot>),
        }
        let (version, event_sourced) = match StoredHeader::deserialize(deserializer)? {
            StoredHeader::First => (Version::First, Vec::new()),
            StoredHeader::WithGenerators => (Version::WithGenerators, Vec::new()),
            StoredHeader::WithBases => (Version::WithBases, Vec::new()),
            StoredHeader::WithBasesAndGenerators => (Version::WithBasesAndGenerators, Vec::new()),
            StoredHeader::WithEventSourced(version, values) => (version, values),
        };
        Ok(Self { version, event_sourced })
    }
}

/// The encoded `Version` of a snapshot whose other fields may have any layout.
struct VersionByte(Option<u8>);

impl State for VersionByte {
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        buffer.extend(self.0);
        Ok(())
    }

    fn load(bytes: &[u8]) -> Result<Self, CodecError> {
        Ok(Self(bytes.first().copied()))
    }
}

/// The memory of one large `bytes` object, or of arrays that overlap.
#[derive(Default, Serialize, Deserialize)]
pub struct Segment {
    /// Where the memory was at the last save, or 0 after a load.
    #[serde(skip)]
    pub address: usize,
    /// The address modulo `ALIGNMENT_BYTES`. NumPy allocates an owner, always aligned.
    pub misalignment: u8,
    pub bytes: TrackedBuffer,
    #[serde(skip)]
    write_tracker: Option<Box<WriteTracker>>,
    #[serde(skip)]
    rewrite_detector: RewriteDetector,
}

impl Segment {
    #[inline]
    pub fn update_copy(&mut self, memory: &[u8]) {
        self.rewrite_detector.compare_memory(&self.bytes, memory);
        WriteTracker::update_copy(&mut self.write_tracker, &mut self.bytes, memory);
    }

    /// Call after a save. The next one then needs `update_copy`, and records the whole segment.
    #[inline]
    pub fn drop_useless_copy(&mut self) {
        if self.rewrite_detector.replace_copy(&self.bytes) {
            (self.bytes, self.write_tracker) = Default::default();
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub segment: usize,
    /// `None` for a `bytes` object.
    pub layout: Option<Layout>,
}

#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// Of the first element, in the segment.
    pub offset: usize,
    pub dtype: Dtype,
    pub shape: SmallVec<[usize; 2]>,
    pub strides: SmallVec<[isize; 2]>,
    pub is_writeable: bool,
    /// Whether the array allocated the whole segment.
    pub is_owner: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize, IntoPyObject)]
pub enum Dtype {
    TypeCode(char),
    /// An index into `Snapshot::dtypes`.
    Pickled(usize),
}

impl Snapshot {
    /// Like `load_state`, with an error that names an unknown version.
    pub fn load_saved(bytes: &[u8]) -> PyResult<(Self, StateSaver)> {
        load_state(bytes).map_err(|error| {
            let reason = match load_state(bytes) {
                Ok((VersionByte(Some(version @ 5..)), _)) => format!(
                    "it has Python format version {version}, but this program reads versions 0 to 4"
                ),
                _ => error.to_string(),
            };
            StateError::new_err(format!("invalid saved state: {reason}"))
        })
    }

    /// Loads the start of the arrays, which the handler is likely to read, and of what a save compares.
    #[inline]
    pub fn prefetch(&self) {
        const MAX_SEGMENT_COUNT: usize = 8;
        const MAX_SEGMENT_BYTES: usize = 256;
        prefetch(self.records.as_slice());
        prefetch(&*self.pickle);
        for segment in self.segments.iter().rev().take(MAX_SEGMENT_COUNT) {
            let length = segment.bytes.len().min(MAX_SEGMENT_BYTES);
            prefetch_range(segment.bytes.as_ptr(), length);
            if segment.address != 0 {
                prefetch_range(std::ptr::without_provenance(segment.address), length);
            }
        }
    }

    /// Leaves only the segments of the object, and returns the generators' content.
    #[inline]
    pub fn take_generators(&mut self) -> TrackedBuffer {
        self.pickled_generator.clear();
        match std::mem::take(&mut self.header.version) {
            Version::First | Version::WithBases => TrackedBuffer::new(),
            Version::WithGenerators | Version::WithBasesAndGenerators => {
                self.segments.pop().unwrap_or_default().bytes
            }
        }
    }

    #[inline]
    pub fn set_generators(&mut self, bytes: TrackedBuffer) {
        self.segments.push(Segment { bytes, ..Segment::default() });
        self.header.version = Version::WithBasesAndGenerators;
    }

    /// NumPy checks each layout against its segment. The copy must equal `original`, which is the
    /// saved actor and the result of its `__getstate__`.
    pub fn restore(
        &mut self,
        class: &Bound<'_, PyType>,
        original: Option<[&Bound<'_, PyAny>; 2]>,
    ) -> PyResult<RestoredActor> {
        let py = class.py();
        let event_sourced = self.header.event_sourced.iter_mut().map(|slot| slot.restore_value(py));
        let event_sourced = event_sourced.collect::<PyResult<Vec<_>>>()?;
        let convert_layout = |layout: &Layout| -> PyResult<_> {
            let Layout { offset, dtype, is_writeable, is_owner, .. } = *layout;
            let shape = PyTuple::new(py, &layout.shape)?;
            Ok((offset, dtype, shape, PyTuple::new(py, &layout.strides)?, is_writeable, is_owner))
        };
        let records = self.records.iter().map(|record| {
            Ok((record.segment, record.layout.as_ref().map(convert_layout).transpose()?))
        });
        let segments = self
            .segments
            .iter()
            .map(|segment| (PyBytes::new(py, &segment.bytes), segment.misalignment));
        let arguments = (
            class,
            PyBytes::new(py, &self.pickle),
            records.collect::<PyResult<Vec<_>>>()?,
            segments.collect::<Vec<_>>(),
            PyBytes::new(py, &self.dtypes),
            PyBytes::new(py, &self.pickled_generator),
            matches!(
                self.header.version,
                Version::WithGenerators | Version::WithBasesAndGenerators
            ),
            original.map(|[actor, state]| (actor.as_unbound(), state.as_unbound())),
            event_sourced,
        );
        import_cached!(py, "seqmail._state", "restore_actor")?.call1(arguments)?.extract()
    }
}
