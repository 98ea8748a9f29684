//! The votes of several steps, which become one `seqmail.StackedVotes`.

use std::ops::Range;

use numpy::{PyArray1, PyArrayMethods};
use pyo3::prelude::*;
use seqmail::ActorId;

use crate::format::Format;
use crate::interpreter::import_cached;

/// References to the received bytes, with one row for each step.
#[derive(Default)]
pub struct VoteRows<'a> {
    rows: Vec<Row>,
    senders: Vec<ActorId>,
    values: Vec<&'a [u8]>,
    empty_senders: Vec<ActorId>,
}

struct Row {
    /// In `senders` and `values`.
    votes: Range<usize>,
    empty_votes: Range<usize>,
    byte_count: usize,
}

impl<'a> VoteRows<'a> {
    #[inline]
    pub fn collect<R: Iterator<Item = (ActorId, Option<&'a [u8]>)>>(
        rows: impl ExactSizeIterator<Item = R>,
    ) -> Self {
        let (mut result, row_count) = (Self::default(), rows.len());
        result.rows.reserve(row_count);
        for row in rows {
            let (start, empty_start) = (result.values.len(), result.empty_senders.len());
            if start == 0 {
                let capacity = row.size_hint().1.unwrap_or_default() * row_count;
                result.senders.reserve(capacity);
                result.values.reserve(capacity);
            }
            let mut byte_count = 0;
            row.for_each(|(sender, value)| match value {
                Some(value) => {
                    byte_count += value.len();
                    result.senders.push(sender);
                    result.values.push(value);
                }
                None => result.empty_senders.push(sender),
            });
            let votes = start..result.values.len();
            let empty_votes = empty_start..result.empty_senders.len();
            result.rows.push(Row { votes, empty_votes, byte_count });
        }
        result
    }

    /// Returns the number and the bytes of the row's votes that are not empty.
    #[inline]
    pub fn get_size(&self, row_index: usize) -> (usize, usize) {
        let row = &self.rows[row_index];
        (row.votes.len(), row.byte_count)
    }

    /// `row_indexes` names at least one row, and all have the same size.
    pub fn build_stack<'py>(
        &self,
        py: Python<'py>,
        format: &Format,
        row_indexes: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> PyResult<Bound<'py, PyAny>> {
        let rows = row_indexes.map(|index| &self.rows[index]);
        let (row_count, first) = (rows.len(), rows.clone().next().expect("a stack has a member"));
        let shape = [row_count, first.votes.len()];
        let value_rows = rows.clone().map(|row| &self.values[row.votes.clone()]);
        let values = format.decode_stack(py, value_rows.clone())?;
        let (mut keys, mut groups) = (Vec::with_capacity(shape[0] * shape[1]), Vec::new());
        groups.reserve(keys.capacity());
        let (mut offsets, mut empty_senders) = (Vec::new(), Vec::new());
        for (row_index, (row, parts)) in rows.zip(value_rows).enumerate() {
            let senders = &self.senders[row.votes.clone()];
            keys.extend(senders.iter().map(|sender| sender.key));
            groups.extend(senders.iter().map(|sender| sender.group));
            if let Some(ends) = format.find_row_ends(parts) {
                offsets.extend(std::iter::once(0).chain(ends).map(|offset| offset as i64));
            }
            for sender in &self.empty_senders[row.empty_votes.clone()] {
                empty_senders.extend([row_index as u64, sender.group.into(), sender.key]);
            }
        }
        let offsets = (!offsets.is_empty())
            .then(|| PyArray1::from_vec(py, offsets).reshape([shape[0], shape[1] + 1]));
        let empty_shape = [empty_senders.len() / 3, 3];
        import_cached!(py, "seqmail._stacks", "StackedVotes")?.call1((
            values,
            PyArray1::from_vec(py, keys).reshape(shape)?,
            PyArray1::from_vec(py, groups).reshape(shape)?,
            offsets.transpose()?,
            PyArray1::from_vec(py, empty_senders).reshape(empty_shape)?,
        ))
    }
}
