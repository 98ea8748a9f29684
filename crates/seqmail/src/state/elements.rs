//! The storage of a `TrackedBuffer`, which the verification of a save omits until a load reads it.

use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

pub(super) enum Elements<T> {
    Present(Vec<T>),
    /// Only their count. An access unwinds to `run_until_omitted_access`.
    Omitted(usize),
}

/// Returns `None` if `run` may need omitted elements. That includes every panic, since an access on
/// another thread arrives as one.
pub(super) fn run_until_omitted_access<R>(run: impl FnOnce() -> R) -> Option<R> {
    cfg!(panic = "unwind").then(|| catch_unwind(AssertUnwindSafe(run)))?.ok()
}

impl<T> Elements<T> {
    #[inline]
    pub fn get_count(&self) -> usize {
        match self {
            Self::Present(elements) => elements.len(),
            Self::Omitted(count) => *count,
        }
    }
}

impl<T> Deref for Elements<T> {
    type Target = Vec<T>;

    #[inline]
    fn deref(&self) -> &Vec<T> {
        let Self::Present(elements) = self else { interrupt_load() };
        elements
    }
}

impl<T> DerefMut for Elements<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<T> {
        let Self::Present(elements) = self else { interrupt_load() };
        elements
    }
}

/// Unlike `panic!`, it does not call the panic hook.
#[cold]
fn interrupt_load() -> ! {
    resume_unwind(Box::new("a TrackedBuffer from the verification of a save has no elements"))
}
