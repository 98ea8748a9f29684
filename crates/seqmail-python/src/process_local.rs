//! Keeps a forked process away from the clients that it has inherited.

use std::{mem, process};

use pyo3::prelude::*;

use crate::errors::ClientException;

/// A value that only its creating process uses or drops. A forked process lacks the client's
/// thread, and may have inherited its mutex while that was locked.
pub struct ProcessLocal<T> {
    /// `None` only during `drop`.
    value: Option<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process_id: process::id() }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process_id == process::id()).ok_or_else(|| {
            ClientException::new_err(format!(
                "the client belongs to process {}: connect a new client after a fork",
                self.process_id
            ))
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != process::id() {
            mem::forget(self.value.take());
        }
    }
}
