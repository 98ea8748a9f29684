//! Supplies the elements of large buffers while the runtime loads a state.

use std::cell::Cell;

use bytemuck::Pod;
use scoped_tls_hkt::scoped_thread_local;

use super::collector::Origin;
use super::elements::Elements;
use super::layout::LayoutId;
use crate::{CodecError, State};

#[derive(Clone, Copy)]
pub(super) enum Content<'a> {
    Bytes(&'a [u8]),
    /// Stands in for this many bytes while a save is verified, at no cost for their number.
    Omitted(usize),
}

#[derive(Clone, Copy)]
struct Source<'a> {
    layout: Option<LayoutId>,
    contents: &'a [Content<'a>],
}

scoped_thread_local!(static SOURCE: for<'a> Source<'a>);

thread_local! {
    /// `postcard` drops the text of a deserializer's error.
    static FAILURE: Cell<Option<CodecError>> = const { Cell::new(None) };
}

/// Loads `encoding`, whose buffer indexes refer to `contents`.
#[inline]
pub(super) fn load_with_buffers<S: State>(
    encoding: &[u8],
    layout: Option<LayoutId>,
    contents: &[Content<'_>],
) -> Result<S, CodecError> {
    SOURCE
        .set(Source { layout, contents }, || S::load(encoding))
        .map_err(|error| FAILURE.take().unwrap_or(error))
}

/// Makes `error` that of the load in progress, which must fail.
pub(super) fn report_failure(error: &CodecError) {
    FAILURE.set(Some(error.clone()));
}

pub(super) fn is_loading() -> bool {
    SOURCE.is_set()
}

/// Returns the elements of the buffer `index` of the state that is being loaded.
pub(super) fn load_buffer<T: Pod>(
    index: usize,
) -> Result<(Elements<T>, Option<Origin>), CodecError> {
    if !is_loading() {
        return Err(CodecError::new(format!("buffer {index} is read outside its actor's load")));
    }
    SOURCE.with(|source| {
        let elements = match source.contents.get(index) {
            Some(Content::Bytes(bytes)) => Elements::Present(copy_elements(bytes)?),
            Some(Content::Omitted(length)) => Elements::Omitted(count_elements::<T>(*length)?),
            None => return Err(CodecError::new(format!("the state has no buffer {index}"))),
        };
        Ok((elements, source.layout.map(|layout| Origin { layout, index })))
    })
}

pub(super) fn copy_elements<T: Pod>(bytes: &[u8]) -> Result<Vec<T>, CodecError> {
    count_elements::<T>(bytes.len())?;
    Ok(bytemuck::pod_collect_to_vec(bytes))
}

pub(super) fn count_elements<T>(byte_count: usize) -> Result<usize, CodecError> {
    let element_bytes = size_of::<T>();
    (byte_count.checked_div(element_bytes).filter(|count| count * element_bytes == byte_count))
        .ok_or_else(|| {
            CodecError::new(format!("{byte_count} bytes are not elements of {element_bytes} bytes"))
        })
}
