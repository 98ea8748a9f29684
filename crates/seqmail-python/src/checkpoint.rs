//! Reads a checkpoint's actors without a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::types::PyType;
use seqmail::ActorId;

use crate::address::{Address, extract_group, extract_keys};
use crate::application::Application;
use crate::errors::convert_error;
use crate::interpreter::run_blocking;
use crate::state::ActorState;

/// A checkpoint or snapshot file, or the newest checkpoint of a directory. Each call reads the whole file.
#[pyclass(module = "seqmail", frozen)]
pub struct Checkpoint {
    checkpoint: seqmail::Checkpoint,
    application: Py<Application>,
}

#[pymethods]
impl Checkpoint {
    #[new]
    fn open(path: PathBuf, app: &Bound<'_, PyAny>) -> PyResult<Self> {
        let checkpoint = seqmail::Checkpoint::open(path).map_err(convert_error)?;
        Ok(Self { checkpoint, application: Application::freeze(app)?.unbind() })
    }

    /// Returns the actor, or `None` if it had committed nothing.
    fn read(&self, py: Python<'_>, address: Address) -> PyResult<Option<Py<PyAny>>> {
        let Address(ActorId { group, key }) = address;
        Ok(self.read_actors(py, group, |other| other == key)?.remove(&key))
    }

    /// Like `read`, for all `keys`.
    fn read_many(
        &self,
        actor_type: &Bound<'_, PyType>,
        keys: &Bound<'_, PyAny>,
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        let (py, keys) = (keys.py(), extract_keys(keys)?);
        let selected: BTreeSet<_> = keys.iter().collect();
        let actors =
            self.read_actors(py, extract_group(actor_type)?, |key| selected.contains(&key))?;
        Ok(keys.iter().map(|key| actors.get(key).map(|actor| actor.clone_ref(py))).collect())
    }

    /// Returns every actor of `actor_type`, by key in ascending order.
    fn read_all(&self, actor_type: &Bound<'_, PyType>) -> PyResult<BTreeMap<u64, Py<PyAny>>> {
        self.read_actors(actor_type.py(), extract_group(actor_type)?, |_| true)
    }
}

impl Checkpoint {
    fn read_actors(
        &self,
        py: Python<'_>,
        group: u16,
        is_selected: impl Fn(u64) -> bool + Sync,
    ) -> PyResult<BTreeMap<u64, Py<PyAny>>> {
        let Application { app, registry } = self.application.get();
        let actor_type = registry.get_type(group)?;
        let is_selected = |actor: ActorId| actor.group == group && is_selected(actor.key);
        let states = run_blocking(py, || self.checkpoint.read_saved_states(app, is_selected))?;
        let states = states.map_err(convert_error)?.into_iter();
        states
            .map(|(id, bytes)| Ok((id.key, ActorState::load(py, actor_type, &bytes)?.object)))
            .collect()
    }
}
