//! Takes the arrays out of a pickle while it is being written.

use std::collections::hash_map::Entry;
use std::ops::Range;

use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::buffer::PyUntypedBuffer;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyFloat, PyFrozenSet, PyList, PySet};
use rustc_hash::{FxHashMap, FxHashSet};
use seqmail_core::config::MAX_STATE_BYTES;
use smallvec::SmallVec;

use super::bases::{convert_bases, describe_bases};
use super::event_sourced::{EventSourced, ValueSlot};
use super::segments::{SegmentPlan, match_segments};
use super::snapshot::{ALIGNMENT_BYTES, Dtype, Layout, Record, Snapshot};
use super::type_filter::is_global_container;
use crate::address::Address;
use crate::array::{self, Array};
use crate::errors::StateError;
use crate::format::Format;
use crate::interpreter::import_cached;

/// A shorter `bytes` object stays in the pickle, where a change of length before it rewrites it.
const MIN_SEGMENT_BYTES: usize = 1024;

/// What the checks of a save need to know.
pub struct Contents {
    /// The addresses of the classes of the objects that `pickle` handles.
    pub types: SmallVec<[usize; 8]>,
    /// The sets with several elements.
    pub sets: Vec<Py<PyAny>>,
}

/// The pickler's output file and its `persistent_id` function.
#[pyclass(module = "seqmail._native")]
#[derive(Default)]
pub struct Collector {
    /// The actor, its generator, and the bit generators of that and of its `numpy.random` stream.
    /// Their persistent ids are -1 to -4.
    pub roots: [usize; 4],
    pickle: Vec<u8>,
    /// The arrays and `bytes` objects. Holding them keeps temporary ones and their addresses alive.
    objects: Vec<Py<PyAny>>,
    event_sourced: Vec<Py<EventSourced>>,
    /// In `objects` or `event_sourced`, by address.
    indexes: FxHashMap<usize, usize>,
    /// Each set and sentinel by its address, which it keeps unique, with its persistent id.
    shared_ids: FxHashMap<usize, [Py<PyAny>; 2]>,
    /// Pickled objects with memory that an array could share, such as a `bytearray`.
    exporters: Vec<Py<PyAny>>,
    has_borrowed_memory: bool,
    types: FxHashSet<usize>,
    sets: Vec<Py<PyAny>>,
    plan: SegmentPlan,
}

#[pymethods]
impl Collector {
    /// Returns an index for an array, a root or an `EventSourced`, bytes for a NumPy scalar, a pair for an address,
    /// the id of `_sets.py`, `_sentinels.py` or `_global_containers.py`, and `None` for an object
    /// that `pickle` is to handle.
    fn identify<'py>(&mut self, object: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let (py, pointer) = (object.py(), object.as_ptr().addr());
        if let Some(index) = self.roots.iter().position(|root| *root == pointer) {
            return Ok(Some((-1 - index as isize).into_pyobject(py)?.into_any()));
        }
        if !array::has_buffer(object) {
            if is_global_container(pointer) {
                if object.is_instance_of::<PySet>() || object.is_instance_of::<PyFrozenSet>() {
                    self.add_set(object)?;
                }
                let create =
                    import_cached!(py, "seqmail._global_containers", "ContainerReference")?;
                return self.share_id(object, |_| create.call1((object,)));
            }
            if object.is_exact_instance_of::<PySet>()
                || object.is_exact_instance_of::<PyFrozenSet>()
            {
                self.add_set(object)?;
                return self.share_id(object, |_| {
                    import_cached!(py, "seqmail._sets", "SetReference")?.call1((object,))
                });
            }
            // The type filter has declined every float except a NaN.
            if object.is_exact_instance_of::<PyFloat>() || object.is_exact_instance_of::<PyAny>() {
                return self.identify_sentinel(object);
            }
            if let Ok(value) = object.cast_exact::<EventSourced>() {
                let index = *self.indexes.entry(pointer).or_insert_with(|| {
                    self.event_sourced.push(value.clone().unbind());
                    self.event_sourced.len() - 1
                });
                let id = -1 - (self.roots.len() + index) as isize;
                return Ok(Some(id.into_pyobject(py)?.into_any()));
            }
            let Ok(address) = object.cast_exact::<Address>() else {
                if object.is_instance_of::<PySet>() || object.is_instance_of::<PyFrozenSet>() {
                    self.add_set(object)?;
                }
                self.types.insert(object.get_type_ptr().addr());
                return Ok(None);
            };
            let actor = address.get().0;
            return Ok(Some((actor.group, actor.key).into_pyobject(py)?.into_any()));
        }
        if let Some(array) = array::cast_plain_array(object) {
            let root = array::find_root(array);
            if array.dtype().has_object() || root.dtype().has_object() {
                return Ok(None);
            }
            self.has_borrowed_memory |= !array::owns_memory(&root);
        } else if let Ok(bytes) = object.cast_exact::<PyBytes>() {
            if bytes.as_bytes().len() < MIN_SEGMENT_BYTES {
                return Ok(None);
            }
        } else {
            let scalar = array::encode_scalar(object);
            if scalar.is_some() && object.ne(object)? {
                return self.identify_sentinel(object);
            } else if scalar.is_none() && !object.is_instance_of::<PyUntypedArray>() {
                self.exporters.push(object.clone().unbind());
            }
            if scalar.is_none() {
                self.types.insert(object.get_type_ptr().addr());
            }
            return Ok(scalar.map(Bound::into_any));
        }
        let index = *self.indexes.entry(pointer).or_insert_with(|| {
            self.objects.push(object.clone().unbind());
            self.objects.len() - 1
        });
        Ok(Some(index.into_pyobject(py)?.into_any()))
    }

    fn write(&mut self, data: &Bound<'_, PyAny>) -> PyResult<()> {
        // A large payload arrives as the object that holds it.
        let bytes = match data.cast_exact::<PyBytes>() {
            Ok(bytes) => bytes.clone(),
            Err(_) => data.py().get_type::<PyBytes>().call1((data,))?.cast_into()?,
        };
        self.pickle.extend_from_slice(bytes.as_bytes());
        Ok(())
    }
}

impl Collector {
    /// Moves what the pickler has produced into `snapshot`.
    pub fn update_snapshot(
        &mut self,
        py: Python<'_>,
        snapshot: &mut Snapshot,
    ) -> PyResult<Contents> {
        // It can run Python code, which may move an array's memory, so it comes first.
        let exported_extents = self.find_exported_extents(py);
        self.plan.rebuild(self.objects.iter().map(|object| get_extent(object.bind(py))));
        self.check_plan(&exported_extents)?;
        snapshot.header.event_sourced.clear();
        snapshot.header.event_sourced.extend(self.event_sourced.drain(..).map(ValueSlot::Live));
        self.write_records(py, snapshot);
        let mut dtypes = self.list_dtypes(py);
        let bases = describe_bases(py, &self.objects, &self.plan);
        match_segments(&self.plan.extents, &mut snapshot.segments);
        for (segment, extent) in snapshot.segments.iter_mut().zip(&self.plan.extents) {
            #[allow(unsafe_code)]
            // SAFETY: the extent is the union of overlapping ones of `objects`, which are alive,
            // and no Python code has run since they were measured.
            let memory = unsafe { array::get_memory(extent.clone()) };
            segment.update_copy(memory);
            segment.misalignment = (extent.start % ALIGNMENT_BYTES) as u8;
        }
        if !bases.is_empty() {
            dtypes.push(convert_bases(py, bases)?);
        }
        snapshot.dtypes = match dtypes.is_empty() {
            true => Vec::new(),
            false => Format::Pickle.encode(PyList::new(py, dtypes)?.as_any())?.read(<[u8]>::to_vec),
        };
        snapshot.pickle.assign(&self.pickle);
        self.pickle.clear();
        self.objects.clear();
        self.indexes.clear();
        self.shared_ids.clear();
        self.exporters.clear();
        self.has_borrowed_memory = false;
        Ok(Contents { types: self.types.drain().collect(), sets: std::mem::take(&mut self.sets) })
    }

    /// Returns the memory of each array, `bytes` object and `EventSourced` that the pickler has found.
    pub fn list_extents(&self, py: Python<'_>) -> Vec<Range<usize>> {
        let extents = self.objects.iter().map(|object| get_extent(object.bind(py)).0);
        extents.chain(self.event_sourced.iter().map(|value| value.get().get_extent())).collect()
    }

    fn add_set(&mut self, set: &Bound<'_, PyAny>) -> PyResult<()> {
        if set.len()? > 1 && !self.shared_ids.contains_key(&set.as_ptr().addr()) {
            self.sets.push(set.clone().unbind());
        }
        Ok(())
    }

    fn identify_sentinel<'py>(
        &mut self,
        object: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let identify = import_cached!(object.py(), "seqmail._sentinels", "identify_sentinel")?;
        self.share_id(object, |index| identify.call1((object, index)))
    }

    /// Gives all references to `object` one id, which `build_id` makes of a unique index.
    fn share_id<'py>(
        &mut self,
        object: &Bound<'py, PyAny>,
        build_id: impl FnOnce(usize) -> PyResult<Bound<'py, PyAny>>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let index = self.shared_ids.len();
        let [_, id] = match self.shared_ids.entry(object.as_ptr().addr()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert([object.clone().unbind(), build_id(index)?.unbind()])
            }
        };
        Ok(Some(id.bind(object.py()).clone()))
    }

    /// Returns the dtype of each array that has no type code.
    fn list_dtypes<'py>(&self, py: Python<'py>) -> Vec<Bound<'py, PyAny>> {
        let arrays =
            self.objects.iter().filter_map(|object| array::cast_plain_array(object.bind(py)));
        let dtypes = arrays.map(Array::dtype).filter(|dtype| array::get_type_code(dtype).is_none());
        dtypes.map(Bound::into_any).collect()
    }

    fn find_exported_extents(&self, py: Python<'_>) -> Vec<(String, Range<usize>)> {
        let exporters = self.exporters.iter().filter(|_| self.has_borrowed_memory);
        let get_extent = |exporter: &Py<PyAny>| {
            let exporter = exporter.bind(py);
            let buffer = PyUntypedBuffer::get(exporter).ok().filter(|buffer| !buffer.readonly())?;
            let start = buffer.buf_ptr().addr();
            Some((exporter.get_type().to_string(), start..start + buffer.len_bytes()))
        };
        exporters.filter_map(get_extent).collect()
    }

    fn check_plan(&self, exported_extents: &[(String, Range<usize>)]) -> PyResult<()> {
        let byte_count: usize = self.plan.extents.iter().map(Range::len).sum();
        if byte_count > MAX_STATE_BYTES {
            return Err(StateError::new_err(format!(
                "the state's arrays span {byte_count} bytes; the limit is {MAX_STATE_BYTES}. A view \
                 counts with the gaps between its elements, so copy a slice of a large array"
            )));
        }
        for value in self.event_sourced.iter().map(Py::get) {
            if self.plan.overlaps(&value.get_extent()) {
                return Err(StateError::new_err(
                    "an array or a tensor in the state shares memory with an EventSourced value, \
                     and would not after a load. Keep a copy, or read its value in each turn",
                ));
            }
            value.check_value()?;
        }
        match exported_extents.iter().find(|(_, extent)| self.plan.overlaps(extent)) {
            Some((type_name, _)) => Err(StateError::new_err(format!(
                "an array shares memory with a {type_name} in the state, and would not after a \
                 load; keep only one of them"
            ))),
            None => Ok(()),
        }
    }

    fn write_records(&self, py: Python<'_>, snapshot: &mut Snapshot) {
        let mut dtype_count = 0;
        let build_record = |(object, &segment): (&Py<PyAny>, &usize)| {
            let extent = &self.plan.extents[segment];
            let layout = array::cast_plain_array(object.bind(py)).map(|array| Layout {
                offset: array::get_address(array) - extent.start,
                dtype: array::get_type_code(&array.dtype()).map_or_else(
                    || {
                        dtype_count += 1;
                        Dtype::Pickled(dtype_count - 1)
                    },
                    |code| Dtype::TypeCode(code.into()),
                ),
                shape: array.shape().into(),
                strides: array.strides().into(),
                is_writeable: array::is_writeable(array),
                is_owner: array::owns_memory(array)
                    && array.len() * array.dtype().itemsize() == extent.len(),
            });
            Record { segment, layout }
        };
        snapshot.records.clear();
        snapshot.records.extend(self.objects.iter().zip(&self.plan.segments).map(build_record));
    }
}

/// Returns the object's addresses, and whether it may share a segment. `bytes` are immutable, so
/// an array that reads them loses nothing by getting a copy.
#[inline]
fn get_extent(object: &Bound<'_, PyAny>) -> (Range<usize>, bool) {
    match array::cast_plain_array(object) {
        Some(array) => (array::get_extent(array), true),
        None => {
            let bytes = object.cast::<PyBytes>().map_or(&[][..], |bytes| bytes.as_bytes());
            let start = bytes.as_ptr().expose_provenance();
            (start..start + bytes.len(), false)
        }
    }
}
