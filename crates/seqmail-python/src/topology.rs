//! Directed graphs of actor keys.

use std::path::PathBuf;

use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray2};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seqmail::{EdgeListOptions, TopologyError};

use crate::interpreter::import_cached;

/// Who sends to whom. Repeated edges count once, and a key exists if an edge names it.
///
/// `edges` holds `(source, target)` pairs: an array or a data frame of two columns, or an iterable.
/// A data frame's column names give the direction, unless `columns` gives the indexes of the source
/// and the target.
#[pyclass(module = "seqmail", frozen)]
pub struct Topology(pub seqmail::Topology);

#[pymethods]
impl Topology {
    #[new]
    #[pyo3(signature = (edges, *, columns = None))]
    pub fn new(edges: &Bound<'_, PyAny>, columns: Option<[usize; 2]>) -> PyResult<Self> {
        let py = edges.py();
        let (keys, names): (PyReadonlyArray2<'_, u64>, Option<[String; 2]>) =
            import_cached!(py, "seqmail._edges", "convert_edges")?.call1((edges,))?.extract()?;
        let [source, target] = choose_columns(columns, names)?;
        let keys = keys.to_vec()?;
        let pairs = keys.as_chunks::<2>().0.iter().map(|row| (row[source], row[target]));
        convert_result(py.detach(|| seqmail::Topology::from_edges(pairs)))
    }

    /// Reads a text file with one edge on each line. `columns` are the indexes of the source and
    /// the target, if the file leaves them ambiguous. `has_numeric_header` says whether a first row
    /// of numbers is a header, such as pandas' `0,1`.
    #[staticmethod]
    #[pyo3(signature = (path, *, columns = None, skipped_line_count = 0, has_numeric_header = None))]
    fn load(
        py: Python<'_>,
        path: PathBuf,
        columns: Option<[usize; 2]>,
        skipped_line_count: u64,
        has_numeric_header: Option<bool>,
    ) -> PyResult<Self> {
        let options = EdgeListOptions { columns, skipped_line_count, has_numeric_header };
        convert_result(py.detach(|| seqmail::Topology::load_with_options(path, &options)))
    }

    /// The keys that have an edge, ascending.
    #[getter]
    fn keys<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_keys())
    }

    /// One `(source, target)` row for each edge, ascending.
    #[getter]
    fn edges<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray2<i64>>> {
        let keys = self.0.iter_edges().flat_map(|(source, target)| [source, target]);
        build_key_array(py, keys).reshape([self.0.get_edge_count(), 2])
    }

    /// Returns the keys that send to `key`, ascending.
    fn get_in_neighbors<'py>(&self, py: Python<'py>, key: u64) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_in_neighbors(key))
    }

    /// Returns the keys to which `key` sends, ascending.
    fn get_out_neighbors<'py>(&self, py: Python<'py>, key: u64) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_out_neighbors(key))
    }

    /// Returns the graph with each edge in both directions.
    fn to_symmetric(&self, py: Python<'_>) -> PyResult<Self> {
        convert_result(py.detach(|| self.0.to_symmetric()))
    }
}

fn choose_columns(columns: Option<[usize; 2]>, names: Option<[String; 2]>) -> PyResult<[usize; 2]> {
    let columns = match (columns, names) {
        (None, None) => Ok([0, 1]),
        (Some(columns @ ([0, 1] | [1, 0])), _) => Ok(columns),
        (Some(columns), _) => Err(format!("columns must be (0, 1) or (1, 0), not {columns:?}")),
        (None, Some([first, second])) => seqmail::Topology::find_direction([&first, &second])
            .ok_or_else(|| {
                format!(
                    "cannot tell the source and the target among the columns {first:?} and \
                 {second:?}; pass columns=(0, 1) if {first:?} is the source, or columns=(1, 0)"
                )
            }),
    };
    columns.map_err(PyValueError::new_err)
}

/// A graph's keys are small, and NumPy turns arithmetic on mixed signedness into floats.
fn build_key_array(py: Python<'_>, keys: impl Iterator<Item = u64>) -> Bound<'_, PyArray1<i64>> {
    PyArray1::from_iter(py, keys.map(|key| key as i64))
}

fn convert_result(result: Result<seqmail::Topology, TopologyError>) -> PyResult<Topology> {
    result.map(Topology).map_err(|error| {
        let cause = if let TopologyError::File { error, .. } = &error { error } else { &error };
        match cause {
            TopologyError::Read(cause) => {
                std::io::Error::new(cause.kind(), error.to_string()).into()
            }
            _ => PyValueError::new_err(error.to_string()),
        }
    })
}
