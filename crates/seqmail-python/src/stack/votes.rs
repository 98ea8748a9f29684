//! The votes of several steps, which become one `seqmail.StackedVotes`.

use std::ops::Range;
use std::sync::Arc;

use numpy::{PyArray1, PyArray2, PyArrayMethods};
use pyo3::exceptions::PyIndexError;
use pyo3::prelude::*;
use seqmail::ActorId;

use super::StackDeclaration;
use crate::format::Format;

/// One step's votes for each actor of a stack. Row `i` of each array is that of actor `i`, as in its
/// `Batch`: sorted by voter, and without the empty votes.
#[pyclass(module = "seqmail", frozen)]
pub struct StackedVotes {
    /// Of shape `(actors, votes, *shape)`. An actor's votes of varying length are concatenated.
    #[pyo3(get)]
    values: Py<PyAny>,
    /// `None` unless the votes vary in length. Vote `j` is then
    /// `values[i, offsets[i, j]:offsets[i, j + 1]]`.
    #[pyo3(get)]
    offsets: Option<Py<PyAny>>,
    senders: Arc<Senders>,
    /// In `senders.rows`.
    row_indexes: Vec<usize>,
    /// The number of votes in each row, with its padding.
    width: usize,
}

/// References to the received bytes, with one row for each step.
pub struct VoteRows<'a> {
    senders: Arc<Senders>,
    values: Vec<&'a [u8]>,
}

#[derive(Default)]
struct Senders {
    rows: Vec<Row>,
    actors: Vec<ActorId>,
    empty_actors: Vec<ActorId>,
}

struct Row {
    /// In `actors` and `values`.
    votes: Range<usize>,
    empty_votes: Range<usize>,
    byte_count: usize,
}

#[pymethods]
impl StackedVotes {
    /// The number of each actor's votes, without the padding.
    #[getter]
    fn counts<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        PyArray1::from_iter(py, self.iter_rows().map(|row| row.votes.len() as i64))
    }

    /// The key of each vote's sender, and 0 for padding.
    #[getter]
    fn keys<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray2<u64>>> {
        self.map_senders(py, |sender| sender.key)
    }

    /// The group of each vote's sender, and 0 for padding.
    #[getter]
    fn groups<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray2<u16>>> {
        self.map_senders(py, |sender| sender.group)
    }

    /// One row for each empty vote: the actor's row index, and the voter's group and key.
    #[getter]
    fn empty_senders<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray2<u64>>> {
        let mut fields = Vec::new();
        for (index, row) in self.iter_rows().enumerate() {
            for sender in &self.senders.empty_actors[row.empty_votes.clone()] {
                fields.extend([index as u64, sender.group.into(), sender.key]);
            }
        }
        PyArray1::from_slice(py, &fields).reshape([fields.len() / 3, 3])
    }

    /// Returns copies of the rows `indexes`.
    fn _select_rows(&self, py: Python<'_>, indexes: Vec<usize>) -> PyResult<Self> {
        let row_indexes = indexes.iter().map(|index| self.row_indexes.get(*index).copied());
        let row_indexes = row_indexes.collect::<Option<_>>().filter(|_| !indexes.is_empty());
        let select = |array: &Py<PyAny>| array.bind(py).get_item(&indexes).map(Bound::unbind);
        Ok(Self {
            row_indexes: row_indexes.ok_or_else(|| PyIndexError::new_err("invalid row indexes"))?,
            values: select(&self.values)?,
            offsets: self.offsets.as_ref().map(select).transpose()?,
            senders: self.senders.clone(),
            width: self.width,
        })
    }
}

impl StackedVotes {
    fn iter_rows(&self) -> impl Iterator<Item = &Row> {
        self.row_indexes.iter().map(|index| &self.senders.rows[*index])
    }

    fn map_senders<'py, T: numpy::Element + Copy + Default>(
        &self,
        py: Python<'py>,
        get_field: fn(&ActorId) -> T,
    ) -> PyResult<Bound<'py, PyArray2<T>>> {
        let mut fields = Vec::with_capacity(self.row_indexes.len() * self.width);
        for (index, row) in self.iter_rows().enumerate() {
            fields.extend(self.senders.actors[row.votes.clone()].iter().map(get_field));
            fields.resize((index + 1) * self.width, T::default());
        }
        PyArray1::from_vec(py, fields).reshape([self.row_indexes.len(), self.width])
    }
}

impl<'a> VoteRows<'a> {
    #[inline]
    pub fn collect<R: Iterator<Item = (ActorId, Option<&'a [u8]>)>>(
        rows: impl ExactSizeIterator<Item = R>,
    ) -> Self {
        let (mut senders, mut values, row_count) = (Senders::default(), Vec::new(), rows.len());
        senders.rows.reserve(row_count);
        for row in rows {
            let (start, empty_start) = (values.len(), senders.empty_actors.len());
            if start == 0 {
                let capacity = row.size_hint().1.unwrap_or_default() * row_count;
                senders.actors.reserve(capacity);
                values.reserve(capacity);
            }
            let mut byte_count = 0;
            for (sender, value) in row {
                match value {
                    Some(value) => {
                        byte_count += value.len();
                        senders.actors.push(sender);
                        values.push(value);
                    }
                    None => senders.empty_actors.push(sender),
                }
            }
            let empty_votes = empty_start..senders.empty_actors.len();
            senders.rows.push(Row { votes: start..values.len(), empty_votes, byte_count });
        }
        Self { senders: Arc::new(senders), values }
    }

    /// Returns the number and the bytes of the row's votes that are not empty.
    #[inline]
    pub fn get_size(&self, row_index: usize) -> (usize, usize) {
        let row = &self.senders.rows[row_index];
        (row.votes.len(), row.byte_count)
    }

    /// `row_indexes` names at least one row, and all have the same padded size.
    pub fn build_stack<'py>(
        &self,
        py: Python<'py>,
        stack: &StackDeclaration,
        format: &Format,
        row_indexes: Vec<usize>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let rows =
            row_indexes.iter().map(|index| &self.values[self.senders.rows[*index].votes.clone()]);
        let (width, _) = stack.pad_vote_size(format, self.get_size(row_indexes[0]));
        let values = format.decode_stack(py, rows.clone(), width)?.into_any().unbind();
        let mut offsets = Vec::new();
        for ends in rows.map_while(|parts| format.find_row_ends(parts)) {
            offsets.extend(std::iter::once(0).chain(ends).map(|offset| offset as i64));
        }
        let shape = [row_indexes.len(), offsets.len() / row_indexes.len()];
        let offsets = (!offsets.is_empty()).then(|| PyArray1::from_vec(py, offsets).reshape(shape));
        let offsets = offsets.transpose()?.map(|offsets| offsets.into_any().unbind());
        let votes =
            StackedVotes { values, offsets, senders: self.senders.clone(), row_indexes, width };
        Ok(Bound::new(py, votes)?.into_any())
    }
}
