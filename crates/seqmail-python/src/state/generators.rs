//! Copies the state of an actor's random generators from their memory, which takes a fraction of
//! the time of their own methods. `seqmail/_generator_state.py` is the other half.

use std::cell::Cell;
use std::ops::Range;
use std::ptr;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use seqmail::TrackedBuffer;
use seqmail_core::turn::{prefetch, prefetch_range};
use smallvec::SmallVec;

use crate::array;
use crate::errors::StateError;
use crate::interpreter::import_cached;

/// Where the generators that an actor has now keep their state.
pub struct GeneratorLayout {
    revision: Revision,
    header: Vec<u8>,
    fields: Vec<Field>,
    /// The address and the length of each object that a draw reads.
    objects: SmallVec<[(usize, usize); 6]>,
}

/// Whether the actor has `Context.random`, and the `revision` of its `Streams`.
type Revision = (bool, Option<usize>);

enum Field {
    Memory { addresses: Range<usize>, _owner: Py<PyAny> },
    Function(Py<PyAny>),
}

impl GeneratorLayout {
    /// Replaces the content of `output`, and also `layout` if a generator is new.
    #[inline]
    pub fn save_generators(
        py: Python<'_>,
        layout: &mut Option<Self>,
        [generator, streams]: [Option<&Bound<'_, PyAny>>; 2],
        output: &mut TrackedBuffer,
    ) -> PyResult<()> {
        thread_local!(static CONTENT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let streams_revision =
            streams.map(|streams| streams.getattr(intern!(py, "revision"))?.extract());
        let revision = (generator.is_some(), streams_revision.transpose()?);
        let layout = match layout {
            Some(layout) if layout.revision == revision => layout,
            _ => layout.insert(Self::new(py, revision, generator, streams)?),
        };
        let mut content = CONTENT.take();
        content.clone_from(&layout.header);
        for field in &layout.fields {
            match field {
                #[allow(unsafe_code)]
                Field::Memory { addresses, .. } => {
                    // SAFETY: the addresses are inside the live owner, and the thread is attached.
                    content.extend_from_slice(unsafe { array::get_memory(addresses.clone()) });
                }
                Field::Function(read) => {
                    content.extend_from_slice(read.bind(py).call0()?.cast::<PyBytes>()?.as_bytes());
                }
            }
        }
        output.assign(&content);
        CONTENT.set(content);
        Ok(())
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.header.as_slice());
        prefetch(self.fields.as_slice());
        for (address, length) in &self.objects {
            prefetch_range(ptr::without_provenance(*address), *length);
        }
    }

    #[cold]
    fn new(
        py: Python<'_>,
        revision: Revision,
        generator: Option<&Bound<'_, PyAny>>,
        streams: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let describe = import_cached!(py, "seqmail._generator_state", "describe_generators")?;
        let (header, fields, objects): (PyBackedBytes, Vec<Bound<'_, PyAny>>, Vec<_>) =
            describe.call1((generator, streams))?.extract()?;
        let fields = fields.into_iter().map(Field::new).collect::<PyResult<_>>()?;
        Ok(Self { revision, header: header.to_vec(), fields, objects: objects.into() })
    }
}

impl Field {
    fn new(field: Bound<'_, PyAny>) -> PyResult<Self> {
        if field.is_callable() {
            return Ok(Self::Function(field.unbind()));
        }
        let (owner, offset, length): (Bound<'_, PyAny>, usize, usize) = field.extract()?;
        if offset + length > owner.get_type().getattr("__basicsize__")?.extract()? {
            return Err(StateError::new_err(format!("{owner} has no field at offset {offset}")));
        }
        let start = owner.as_ptr().expose_provenance() + offset;
        Ok(Self::Memory { addresses: start..start + length, _owner: owner.unbind() })
    }
}
