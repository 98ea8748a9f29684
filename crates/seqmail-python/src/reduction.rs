//! Reductions and broadcasts whose values are combined by a Python function.

use std::sync::Arc;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use seqmail::{App, ReductionGroups, ReductionPlan};

use crate::address::extract_keys;
use crate::application::Registry;
use crate::errors::convert_error;
use crate::format::Format;
use crate::globals::check_globals_now;
use crate::interpreter::attach_worker;
use crate::settings::run_with_settings;
use crate::sum::NativeSum;

pub struct ReductionType {
    /// A `seqmail.Reduction`.
    declaration: Py<PyAny>,
    name: String,
    pub groups: ReductionGroups,
    pub format: Format,
    sum: Option<NativeSum>,
}

impl ReductionType {
    pub fn new(declaration: &Bound<'_, PyAny>) -> PyResult<Self> {
        let get_group = |name: &str| declaration.getattr(name)?.extract();
        Ok(Self {
            declaration: declaration.clone().unbind(),
            name: declaration.getattr("name")?.extract()?,
            groups: ReductionGroups {
                reducers: get_group("group")?,
                contributors: get_group("contributor_group")?,
                recipients: get_group("recipient_group")?,
            },
            format: Format::new(&declaration.getattr("value")?)?,
            sum: NativeSum::new(declaration)?,
        })
    }

    /// Without `recipients`, they have the keys of the contributors.
    pub fn build_plan(
        &self,
        contributors: &Bound<'_, PyAny>,
        recipients: Option<&Bound<'_, PyAny>>,
        delay: u64,
        key_limit: Option<u64>,
    ) -> PyResult<ReductionPlan> {
        let contributors = extract_keys(contributors)?;
        let recipients = recipients.map_or_else(|| Ok(contributors.clone()), extract_keys)?;
        ReductionPlan::for_groups(self.groups, contributors, recipients, delay, key_limit)
            .map_err(|error| PyValueError::new_err(error.to_string()))
    }

    fn combine_values(&self, py: Python<'_>, values: &[&[u8]]) -> PyResult<Vec<u8>> {
        let values = self.format.decode_all(py, values)?;
        let result =
            self.declaration.bind(py).call_method1(intern!(py, "_combine_all"), (values,))?;
        Ok(self.format.encode(&result)?.read(<[u8]>::to_vec))
    }
}

impl Registry {
    #[inline]
    pub fn get_reduction(&self, declaration: &Bound<'_, PyAny>) -> PyResult<&ReductionType> {
        self.reductions.iter().find(|other| declaration.is(&other.declaration)).ok_or_else(|| {
            PyTypeError::new_err(format!("{declaration:?} is not a reduction of this application"))
        })
    }

    pub fn register_reductions(self: &Arc<Self>, mut app: App) -> PyResult<App> {
        for (index, ReductionType { name, groups, format, .. }) in
            self.reductions.iter().enumerate()
        {
            let registry = self.clone();
            let combine = move |values: &[&[u8]]| {
                let reduction = &registry.reductions[index];
                if let Some(sum) = reduction.sum.and_then(|sum| sum.try_add(values)) {
                    return Ok(sum);
                }
                attach_worker(|py| {
                    let result =
                        run_with_settings(py, false, || reduction.combine_values(py, values));
                    check_globals_now(py)?;
                    result.map_err(|error| {
                        let description = format!("cannot combine a step's values: {error}");
                        crate::simulation::retain_exception(py, &description, &error);
                        description
                    })
                })
            };
            app = (app.register_dynamic_reduction(name.clone(), *groups, Arc::new(combine)))
                .map_err(convert_error)?
                .set_reduction_format(*groups, format.build_schema(format!("the value of {name}")));
        }
        Ok(app)
    }
}

/// Returns `recipients` itself if there is no change, and otherwise a new `int64` array.
pub fn update_recipients(
    recipients: Bound<'_, PyAny>,
    changes: Vec<(u64, bool)>,
) -> PyResult<Bound<'_, PyAny>> {
    if changes.is_empty() {
        return Ok(recipients);
    }
    let mut keys = extract_keys(&recipients)?.into_vec();
    seqmail::apply_recipient_changes(&mut keys, changes);
    let keys = keys.into_iter().map(i64::try_from).collect::<Result<_, _>>()?;
    // An array of NumPy's own is saved faster than one whose memory Rust holds.
    numpy::PyArray1::from_vec(recipients.py(), keys).call_method0("copy")
}
