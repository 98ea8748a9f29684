//! The messages or votes of one turn, decoded together.

use numpy::PyArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyList, PySlice};
use seqmail::ActorId;
use smallvec::SmallVec;

use crate::address::Address;
use crate::format::Format;

/// The messages of one turn, in send order for each sender, or one step's votes, sorted by voter.
/// Iterating gives `(sender, value)` pairs. Empty votes are only in `empty_senders`.
#[pyclass(module = "seqmail", frozen, sequence)]
pub struct Batch {
    /// For an `Array` format, one new array: the values stacked, or concatenated if their length
    /// varies. Otherwise a list.
    #[pyo3(get)]
    values: Py<PyAny>,
    senders: Vec<ActorId>,
    empty_senders: Vec<ActorId>,
    /// `None` if each value is one element of `values`.
    row_ends: Option<Vec<usize>>,
}

#[pymethods]
impl Batch {
    /// For `pickle`.
    #[new]
    fn new(
        values: Py<PyAny>,
        senders: [Vec<Address>; 2],
        row_ends: Option<Vec<usize>>,
    ) -> PyResult<Self> {
        let [senders, empty_senders] =
            senders.map(|addresses| addresses.iter().map(|address| address.0).collect::<Vec<_>>());
        if row_ends.as_ref().is_some_and(|row_ends| row_ends.len() != senders.len()) {
            return Err(PyValueError::new_err("row_ends must have one element for each sender"));
        }
        Ok(Self { values, senders, empty_senders, row_ends })
    }

    fn __getnewargs__(&self) -> (&Py<PyAny>, [Vec<Address>; 2], Option<Vec<usize>>) {
        (&self.values, [self.senders(), self.empty_senders()], self.row_ends.clone())
    }

    /// The sender of each value.
    #[getter]
    fn senders(&self) -> Vec<Address> {
        self.senders.iter().copied().map(Address).collect()
    }

    /// The key of each value's sender.
    #[getter]
    fn keys<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<u64>> {
        PyArray1::from_iter(py, self.senders.iter().map(|sender| sender.key))
    }

    /// The group of each value's sender.
    #[getter]
    fn groups<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<u16>> {
        PyArray1::from_iter(py, self.senders.iter().map(|sender| sender.group))
    }

    /// Value `i` is in `values[offsets[i]:offsets[i + 1]]`.
    #[getter]
    fn offsets<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        PyArray1::from_iter(py, (0..=self.senders.len()).map(|index| self.get_offset(index) as i64))
    }

    /// The voters that sent an empty vote.
    #[getter]
    fn empty_senders(&self) -> Vec<Address> {
        self.empty_senders.iter().copied().map(Address).collect()
    }

    fn __len__(&self) -> usize {
        self.senders.len()
    }

    fn __iter__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyIterator>> {
        let values = self.values.bind(py);
        let get_pair = |(index, sender): (usize, &ActorId)| {
            let [start, end] = [index, index + 1].map(|index| self.get_offset(index) as isize);
            let value = match self.row_ends {
                Some(_) => values.get_item(PySlice::new(py, start, end, 1)),
                None => values.get_item(index),
            };
            Ok((Address(*sender), value?))
        };
        let pairs = self.senders.iter().enumerate().map(get_pair);
        PyList::new(py, pairs.collect::<PyResult<Vec<_>>>()?)?.try_iter()
    }
}

impl Batch {
    fn get_offset(&self, index: usize) -> usize {
        match &self.row_ends {
            Some(row_ends) if index > 0 => row_ends[index - 1],
            _ => index,
        }
    }
}

/// Collects references to the received bytes, without the interpreter.
#[derive(Default)]
pub struct BatchBuilder<'a> {
    senders: Vec<ActorId>,
    parts: SmallVec<[&'a [u8]; 32]>,
    empty_senders: Vec<ActorId>,
}

impl<'a> BatchBuilder<'a> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { senders: Vec::with_capacity(capacity), ..Self::default() }
    }

    #[inline]
    pub fn push(&mut self, sender: ActorId, bytes: Option<&'a [u8]>) {
        match bytes {
            Some(bytes) => {
                self.senders.push(sender);
                self.parts.push(bytes);
            }
            None => self.empty_senders.push(sender),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Leaves the builder empty. An error comes with the sender of the value that does not decode.
    #[inline]
    pub fn take_batch<'py>(
        &mut self,
        py: Python<'py>,
        format: &Format,
    ) -> Result<Bound<'py, Batch>, (Option<ActorId>, PyErr)> {
        let values = format.decode_all(py, &self.parts).map_err(|error| {
            let index = self.parts.iter().position(|part| format.decode(py, part).is_err());
            (index.map(|index| self.senders[index]), error)
        })?;
        let batch = Batch {
            values: values.unbind(),
            senders: std::mem::take(&mut self.senders),
            empty_senders: std::mem::take(&mut self.empty_senders),
            row_ends: format.find_row_ends(&self.parts),
        };
        self.parts.clear();
        Bound::new(py, batch).map_err(|error| (None, error))
    }
}
