//! The attributes that a class declares with `stacked`, which `handle_steps` gets as one array each.
//!
//! That handler reaches nothing else in the actor. So its rows are written both to the actor's arrays
//! and to their segments in the snapshot, and the save needs no pickle.

use std::ops::Range;
use std::sync::Arc;

use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::{PyAttributeError, PyTypeError};
use pyo3::prelude::*;
use seqmail_core::turn::prefetch_range;
use smallvec::SmallVec;

use super::event_sourced::ValueSlot;
use super::pickler::Pickler;
use super::{ActorState, EventSourced, EventSourcedStack};
use crate::application::ActorType;
use crate::array::{self, Array};
use crate::errors::StateError;
use crate::interpreter::import_cached;
use crate::stack::StackDeclaration;

/// The values of the stacked attributes. It is dropped before any other handler runs.
pub struct StackedValues {
    layouts: Arc<[RowLayout]>,
    values: SmallVec<[StackedValue; 4]>,
    /// Whether the snapshot describes the actor as it is, and each value has its segment.
    is_captured: bool,
    has_lent_generator: bool,
}

/// The arrays that copies have replaced since the last check, with their attributes' indexes. The next
/// handler call or save fails if the state still refers to their memory.
#[derive(Default)]
pub struct ReplacedArrays(Vec<(usize, Py<PyUntypedArray>)>);

struct StackedValue {
    /// An `EventSourced`, or a writeable C-contiguous array that only the attribute and unsaved parts
    /// of the actor refer to. `None` until the attribute is set.
    object: Option<Py<PyAny>>,
    extent: Range<usize>,
    /// Only for an array.
    segment_index: usize,
}

/// Actors share a stack only if all of these are equal.
enum RowLayout {
    Array(ArrayLayout),
    /// The value of any one of the actors.
    EventSourced(Py<EventSourced>),
}

struct ArrayLayout {
    dtype: Py<PyArrayDescr>,
    shape: Vec<usize>,
}

impl ActorState {
    /// Call it before a handler gets the object.
    #[inline]
    pub fn unbind_stacked(&mut self) {
        self.stacked = None;
    }

    /// Whether a save can skip `capture`.
    #[inline]
    pub fn is_captured(&self) -> bool {
        self.stacked.as_ref().is_some_and(|stacked| stacked.is_captured)
    }

    /// Call it when a step changes an attribute that is not stacked.
    pub fn require_capture(&mut self) {
        self.get_stacked_mut().is_captured = false;
    }

    /// Takes back `Context.random`, from which the handler may have drawn.
    pub fn return_generator(&mut self, generator: Py<PyAny>) {
        self.generator = Some(generator);
        self.get_stacked_mut().has_lent_generator = true;
    }

    /// Call it after `scatter_stack`.
    #[inline]
    pub fn finish_stacked_step(&mut self, py: Python<'_>) -> PyResult<()> {
        self.count_step();
        if std::mem::take(&mut self.get_stacked_mut().has_lent_generator) && self.is_captured() {
            let content = self.snapshot.take_generators();
            self.save_generators(py, content)?;
        }
        Ok(())
    }

    /// Prepares the actor for a stack, and returns the bytes of its rows.
    #[inline]
    pub fn prepare_rows(&mut self, py: Python<'_>, stack: &StackDeclaration) -> PyResult<usize> {
        let values = &self.bind_stacked(py, stack)?.values;
        match values.iter().position(|value| value.object.is_none()) {
            Some(index) => Err(PyAttributeError::new_err(format!(
                "the stacked attribute {} must be set before the first step",
                stack.names[index]
            ))),
            None => Ok(values.iter().map(|value| value.extent.len()).sum()),
        }
    }

    /// Whether the rows of both actors have equal dtypes and shapes. They then share the layouts,
    /// so that the next comparison is one of pointers.
    #[inline]
    pub fn unify_layouts(&mut self, py: Python<'_>, other: &Self) -> bool {
        let (layouts, other) = (&mut self.get_stacked_mut().layouts, &other.get_stacked().layouts);
        if Arc::ptr_eq(layouts, other) {
            return true;
        }
        let is_equal = layouts.iter().zip(other.iter()).all(|pair| match pair {
            (RowLayout::Array(layout), RowLayout::Array(other)) => {
                layout.shape == other.shape
                    && layout.dtype.bind(py).is_equiv_to(other.dtype.bind(py))
            }
            (RowLayout::EventSourced(value), RowLayout::EventSourced(other)) => {
                value.get().is_stackable_with(other.get())
            }
            _ => false,
        });
        if is_equal {
            *layouts = other.clone();
        }
        is_equal
    }

    /// Loads the start of each row and of its copy.
    #[inline]
    pub fn prefetch_rows(&self) {
        const MAX_ROW_BYTES: usize = 256;
        for value in self.stacked.iter().flat_map(|stacked| &stacked.values) {
            let length = value.extent.len().min(MAX_ROW_BYTES);
            prefetch_range(std::ptr::without_provenance(value.extent.start), length);
        }
    }

    /// Returns a new stack with the attribute `index` of each of `states`, whose layouts are equal.
    pub fn gather_stack<'py>(
        py: Python<'py>,
        states: &[&mut Self],
        index: usize,
    ) -> PyResult<Bound<'py, PyAny>> {
        let RowLayout::Array(layout) = &states[0].get_stacked().layouts[index] else {
            let values = states.iter().flat_map(|state| &state.get_stacked().values[index].object);
            let values = values.map(|value| Ok(value.bind(py).cast_exact()?.clone().unbind()));
            return Ok(EventSourcedStack::gather(py, values.collect::<PyResult<_>>()?)?.into_any());
        };
        #[allow(unsafe_code)]
        // SAFETY: each value holds its array, and the copy runs no Python code.
        let rows = states.iter().map(|state| unsafe {
            array::get_memory(state.get_stacked().values[index].extent.clone())
        });
        let shape = layout.get_stack_shape(states.len());
        Ok(array::concatenate_bytes(layout.dtype.bind(py), &shape, rows)?.into_any())
    }

    /// Copies each row of `stack`, which the handler has left in the attribute `name`, to its actor.
    /// `gathered` is the result of `gather_stack`.
    pub fn scatter_stack(
        states: &mut [&mut Self],
        index: usize,
        name: &Bound<'_, PyAny>,
        [gathered, stack]: [&Bound<'_, PyAny>; 2],
    ) -> PyResult<()> {
        let RowLayout::Array(layout) = &states[0].get_stacked().layouts[index] else {
            if !stack.is(gathered) {
                return Err(PyTypeError::new_err(format!(
                    "state.{name} is event-sourced, so change it with apply, and do not assign it"
                )));
            }
            return gathered.cast_exact::<EventSourcedStack>()?.get().finish(gathered.py());
        };
        let (dtype, shape) = (layout.dtype.bind(stack.py()), layout.get_stack_shape(states.len()));
        let is_valid = |array: &&Array<'_>| {
            array.shape() == &shape[..]
                && array.is_c_contiguous()
                && array.dtype().is_equiv_to(dtype)
        };
        let stack = match array::cast_plain_array(stack).filter(is_valid) {
            Some(array) => array.clone(),
            None => import_cached!(stack.py(), "seqmail._stacks", "convert_state_stack")?
                .call1((name, stack, dtype, shape.to_vec()))?
                .cast_into()?,
        };
        array::read_contiguous(&stack, |bytes| {
            let row_length = bytes.len() / states.len();
            for (row_index, state) in states.iter_mut().enumerate() {
                state.write_row(index, &bytes[row_index * row_length..][..row_length]);
            }
        });
        Ok(())
    }

    /// Finds the segment of each value in the snapshot, which must be up to date.
    pub(super) fn locate_stacked(
        &mut self,
        py: Python<'_>,
        actor_type: &ActorType,
    ) -> PyResult<()> {
        let (Some(stacked), Some(stack)) = (&mut self.stacked, &actor_type.stack) else {
            return Ok(());
        };
        let find_segment = |extent: &Range<usize>| {
            self.snapshot.segments.iter().position(|segment| {
                overlaps(&(segment.address..segment.address + segment.bytes.len()), extent)
            })
        };
        let is_event_sourced = |extent: &Range<usize>| {
            self.snapshot.header.event_sourced.iter().any(|slot| {
                matches!(slot, ValueSlot::Live(value) if overlaps(&value.get().get_extent(), extent))
            })
        };
        for (index, replaced) in std::mem::take(&mut self.replaced_arrays.0) {
            let extent = array::get_extent(replaced.bind(py));
            if find_segment(&extent).is_some() || is_event_sourced(&extent) {
                return Err(build_sharing_error(stack, index));
            }
        }
        stacked.is_captured = !stack.has_own_getstate;
        let is_array = |value: &&mut StackedValue| {
            value.object.as_ref().is_some_and(|it| array::cast_plain_array(it.bind(py)).is_some())
        };
        for value in stacked.values.iter_mut().filter(is_array).filter(|it| !it.extent.is_empty()) {
            match find_segment(&value.extent) {
                Some(index) => value.segment_index = index,
                None => stacked.is_captured = false,
            }
        }
        Ok(())
    }

    #[inline]
    pub(super) fn bind_stacked(
        &mut self,
        py: Python<'_>,
        stack: &StackDeclaration,
    ) -> PyResult<&StackedValues> {
        if self.stacked.is_none() {
            self.replaced_arrays.copy_attributes(self.object.bind(py), stack)?;
            self.stacked = Some(Box::new(StackedValues::bind(self.object.bind(py), stack)?));
        }
        Ok(self.get_stacked())
    }

    #[inline]
    fn write_row(&mut self, index: usize, row: &[u8]) {
        let stacked = self.stacked.as_ref().expect("`prepare_rows` has run");
        let value = &stacked.values[index];
        #[allow(unsafe_code)]
        // SAFETY: the value holds its array, which is writeable.
        // The thread is attached, and runs no Python code.
        let memory = unsafe { array::get_memory_mut(value.extent.clone()) };
        if memory == row {
            return;
        }
        memory.copy_from_slice(row);
        if stacked.is_captured {
            let segment = &mut self.snapshot.segments[value.segment_index];
            segment.bytes.assign_range(value.extent.start - segment.address, row);
        }
    }

    #[inline]
    fn get_stacked(&self) -> &StackedValues {
        self.stacked.as_ref().expect("`prepare_rows` has run")
    }

    #[inline]
    fn get_stacked_mut(&mut self) -> &mut StackedValues {
        self.stacked.as_mut().expect("`prepare_rows` has run")
    }
}

impl ReplacedArrays {
    /// Copies and checks the attributes as a save does, so that no handler sees whether one has
    /// preceded it. The handler could otherwise update a view of a replaced array and delete it.
    pub fn prepare_handler_call(
        &mut self,
        actor: &Bound<'_, PyAny>,
        stack: &StackDeclaration,
    ) -> PyResult<()> {
        self.copy_attributes(actor, stack)?;
        if self.0.is_empty() {
            return Ok(());
        }
        // The save reports a state that cannot be pickled, and names the attribute.
        let Ok(extents) = Pickler::list_extents(actor) else { return Ok(()) };
        for (index, replaced) in std::mem::take(&mut self.0) {
            let extent = array::get_extent(replaced.bind(actor.py()));
            if extents.iter().any(|other| overlaps(other, &extent)) {
                return Err(build_sharing_error(stack, index));
            }
        }
        Ok(())
    }

    /// Gives each stacked attribute an array of its own. A step could otherwise change another
    /// attribute, another actor or a global.
    fn copy_attributes(
        &mut self,
        actor: &Bound<'_, PyAny>,
        stack: &StackDeclaration,
    ) -> PyResult<()> {
        let (py, old_count) = (actor.py(), self.0.len());
        let mut extents = SmallVec::<[Range<usize>; 4]>::new();
        for (index, name) in stack.names.iter().map(|name| name.bind(py)).enumerate() {
            let Some(object) = actor.getattr_opt(name)?.filter(|it| !is_private_array(it)) else {
                continue;
            };
            let extent = match object.cast_exact::<EventSourced>() {
                Ok(value) => value.get().get_extent(),
                Err(_) => {
                    import_cached!(py, "seqmail._stacks", "copy_attribute")?
                        .call1((actor, name, &object))?;
                    let Some(array) = array::cast_plain_array(&object) else { continue };
                    self.0.push((index, array.clone().unbind()));
                    array::get_extent(array)
                }
            };
            if extents.iter().any(|other| overlaps(other, &extent)) {
                return Err(build_sharing_error(stack, index));
            }
            extents.push(extent);
        }
        // Many messages can precede a save, so unreachable memory is freed at once.
        let new_arrays = self.0.split_off(old_count);
        for (index, array) in new_arrays.into_iter().filter(|it| is_reachable(it.1.bind(py))) {
            if !keep_viewed_array(actor, stack, index, array.bind(py))? {
                self.0.push((index, array));
            }
        }
        Ok(())
    }
}

/// Puts the replaced `array` back if a part of the actor that is not saved refers to its memory, such
/// as a view that `__setstate__` creates. The steps must change that part too.
#[cold]
fn keep_viewed_array(
    actor: &Bound<'_, PyAny>,
    stack: &StackDeclaration,
    index: usize,
    array: &Array<'_>,
) -> PyResult<bool> {
    let py = actor.py();
    let has_view = import_cached!(py, "seqmail._stacked_views", "has_view")?;
    if !has_view.call1((actor, array))?.is_truthy()? {
        return Ok(false);
    }
    // The save reports a state that cannot be pickled, and names the attribute.
    let Ok(extents) = Pickler::list_extents(actor) else { return Ok(false) };
    if extents.iter().any(|other| overlaps(other, &array::get_extent(array))) {
        return Err(build_sharing_error(stack, index));
    }
    let restore = import_cached!(py, "seqmail._stacked_views", "restore_attribute")?;
    restore.call1((actor, &stack.names[index], array)).map(|_| true)
}

impl StackedValues {
    fn bind(actor: &Bound<'_, PyAny>, stack: &StackDeclaration) -> PyResult<Self> {
        let py = actor.py();
        let (mut layouts, mut values) = (vec![], SmallVec::new());
        for name in stack.names.iter().map(|name| name.bind(py)) {
            let Some(object) = actor.getattr_opt(name)? else {
                values.push(StackedValue { object: None, extent: 0..0, segment_index: 0 });
                continue;
            };
            if let Ok(value) = object.cast_exact::<EventSourced>() {
                let extent = value.get().get_extent();
                layouts.push(RowLayout::EventSourced(value.clone().unbind()));
                values.push(StackedValue {
                    object: Some(object.unbind()),
                    extent,
                    segment_index: 0,
                });
                continue;
            }
            let array: &Array<'_> = object.cast()?;
            let layout = ArrayLayout { dtype: array.dtype().unbind(), shape: array.shape().into() };
            layouts.push(RowLayout::Array(layout));
            let extent = array::get_extent(array);
            values.push(StackedValue { object: Some(object.unbind()), extent, segment_index: 0 });
        }
        Ok(Self { layouts: layouts.into(), values, is_captured: false, has_lent_generator: false })
    }
}

impl ArrayLayout {
    fn get_stack_shape(&self, row_count: usize) -> SmallVec<[usize; 4]> {
        std::iter::once(row_count).chain(self.shape.iter().copied()).collect()
    }
}

/// `object` and the attribute are the two references.
fn is_private_array(object: &Bound<'_, PyAny>) -> bool {
    count_references(object) == 2
        && array::cast_plain_array(object).is_some_and(|array| {
            array::owns_memory(array)
                && array::is_writeable(array)
                && array.is_c_contiguous()
                && !array.dtype().has_object()
        })
}

/// Whether anything but `array` may refer to its memory.
fn is_reachable(array: &Array<'_>) -> bool {
    let root = array::find_root(array);
    // `root` is one more reference, and a view holds another.
    count_references(&root) > 2
        || !array::owns_memory(&root)
        || (!root.is(array) && count_references(array) > 1)
}

fn count_references(object: &Bound<'_, PyAny>) -> isize {
    #[allow(unsafe_code)]
    // SAFETY: the object is alive, and the thread is attached.
    unsafe {
        pyo3::ffi::Py_REFCNT(object.as_ptr())
    }
}

fn overlaps(extent: &Range<usize>, other: &Range<usize>) -> bool {
    extent.start.max(other.start) < extent.end.min(other.end)
}

fn build_sharing_error(stack: &StackDeclaration, index: usize) -> PyErr {
    StateError::new_err(format!(
        "the stacked attribute {} shares memory with another part of the state; give one of them a \
         copy()",
        stack.names[index]
    ))
}
