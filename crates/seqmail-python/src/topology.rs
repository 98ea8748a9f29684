//! The native half of `seqmail/_topology.py`: a graph of keys, and the reader of edge lists.

use std::io::{self, Read};

use numpy::{PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray1};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use seqmail::{EdgeColumn, EdgeSink, GraphError, RowOptions, Topology, TopologyError};

#[pyclass(module = "seqmail._native", frozen)]
pub struct Graph(pub Topology);

#[pymethods]
impl Graph {
    #[new]
    fn new(sources: PyReadonlyArray1<i64>, targets: PyReadonlyArray1<i64>) -> PyResult<Self> {
        let (source_count, target_count) = (sources.as_slice()?.len(), targets.as_slice()?.len());
        if source_count != target_count {
            return Err(convert_error(TopologyError::LengthMismatch {
                source_count,
                target_count,
            }));
        }
        let edges = sources.as_slice()?.iter().zip(targets.as_slice()?);
        let edges = edges.map(|(source, target)| (*source as u64, *target as u64));
        sources.py().detach(|| Topology::from_edges(edges)).map(Self).map_err(convert_error)
    }

    #[getter]
    fn keys<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_keys())
    }

    #[getter]
    fn edges<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray2<i64>>> {
        let keys = self.0.iter_edges().flat_map(|(source, target)| [source, target]);
        build_key_array(py, keys).reshape([self.0.get_edge_count(), 2])
    }

    fn get_in_neighbors<'py>(&self, py: Python<'py>, key: u64) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_in_neighbors(key))
    }

    fn get_out_neighbors<'py>(&self, py: Python<'py>, key: u64) -> Bound<'py, PyArray1<i64>> {
        build_key_array(py, self.0.iter_out_neighbors(key))
    }
}

/// Returns the indexes of the source and the target, if `names` tell them.
#[pyfunction]
pub fn find_edge_columns(names: Vec<String>) -> Option<[usize; 2]> {
    Topology::find_columns(&names)
}

/// Returns the index of the column `column` among `names`.
#[pyfunction]
pub fn find_column_index(names: Vec<String>, column: Column) -> PyResult<usize> {
    EdgeColumn::from(column).find_index(&names).map_err(PyValueError::new_err)
}

/// Like `find_column_index`, by default for the column `weight`, if there is one.
#[pyfunction]
pub fn find_weight_index(names: Vec<String>, column: Option<Column>) -> PyResult<Option<usize>> {
    EdgeColumn::find_weight_index(column.map(Into::into).as_ref(), &names)
        .map_err(PyValueError::new_err)
}

/// One `(source, target)` row for each edge, the weights, the sources of an adjacency list, the text
/// ids that the rows index, and the attribute dictionary of each row.
#[derive(IntoPyObject)]
pub struct EdgeList<'py>(
    Bound<'py, PyArray2<u64>>,
    Option<Bound<'py, PyArray1<f64>>>,
    Bound<'py, PyArray1<u64>>,
    Vec<String>,
    Vec<String>,
);

#[derive(FromPyObject)]
pub enum Column {
    Index(usize),
    Name(String),
}

impl From<Column> for EdgeColumn {
    fn from(column: Column) -> Self {
        match column {
            Column::Index(index) => Self::Index(index),
            Column::Name(name) => Self::Name(name),
        }
    }
}

/// A `LoadOptions` of `seqmail/_edge_files.py`.
#[derive(FromPyObject)]
pub struct LoadOptions {
    columns: Option<[Column; 2]>,
    weight: Option<Column>,
    skipped_line_count: Option<u64>,
    has_header: Option<bool>,
    has_repeated_header: Option<bool>,
    has_index: Option<bool>,
    has_comments: Option<bool>,
    has_text_ids: Option<bool>,
    delimiter: Option<char>,
    decimal_mark: Option<char>,
    is_adjacency_list: Option<bool>,
}

#[pyfunction]
pub fn read_edge_list(stream: Bound<'_, PyAny>, options: LoadOptions) -> PyResult<EdgeList<'_>> {
    let py = stream.py();
    let options = RowOptions {
        columns: options.columns.map(|columns| columns.map(Into::into)),
        skipped_line_count: options.skipped_line_count.unwrap_or(0),
        has_header: options.has_header,
        has_repeated_header: options.has_repeated_header,
        has_index: options.has_index,
        has_comments: options.has_comments,
        delimiter: options.delimiter.map(|delimiter| u8::try_from(delimiter).unwrap_or(u8::MAX)),
        decimal_mark: options.decimal_mark,
        is_adjacency_list: options.is_adjacency_list.unwrap_or(false),
        reads_weights: true,
        weight: options.weight.map(Into::into),
        has_text_ids: options.has_text_ids,
    };
    let mut rows = Rows::default();
    Topology::read_rows(Stream(stream), &options, &mut rows).map_err(convert_error)?;
    let shape = [rows.ids.len() / 2, 2];
    let edges = PyArray1::from_vec(py, rows.ids).reshape(shape)?;
    let weights = (!rows.weights.is_empty()).then(|| PyArray1::from_vec(py, rows.weights));
    let nodes = PyArray1::from_vec(py, rows.nodes);
    Ok(EdgeList(edges, weights, nodes, rows.text_ids, rows.attributes))
}

#[derive(Default)]
struct Rows {
    ids: Vec<u64>,
    weights: Vec<f64>,
    nodes: Vec<u64>,
    text_ids: Vec<String>,
    attributes: Vec<String>,
}

impl EdgeSink for Rows {
    #[inline]
    fn add_row(&mut self, edge: [u64; 2], weight: Option<f64>) -> Result<(), GraphError> {
        self.ids.extend(edge);
        self.weights.extend(weight);
        Ok(())
    }

    fn add_node(&mut self, id: u64) {
        self.nodes.push(id);
    }

    fn add_attributes(&mut self, attributes: &[u8]) {
        self.attributes.push(String::from_utf8_lossy(attributes).into_owned());
    }

    fn set_text_ids(&mut self, ids: Vec<String>) {
        self.text_ids = ids;
    }
}

/// A binary file object.
struct Stream<'py>(Bound<'py, PyAny>);

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.call_method1("read", (buffer.len(),))?;
        bytes.extract::<PyBackedBytes>().map_err(PyErr::from)?.as_ref().read(buffer)
    }
}

/// A graph's keys are small, and NumPy turns arithmetic on mixed signedness into floats.
fn build_key_array(py: Python<'_>, keys: impl Iterator<Item = u64>) -> Bound<'_, PyArray1<i64>> {
    PyArray1::from_iter(py, keys.map(|key| key as i64))
}

fn convert_error(error: TopologyError) -> PyErr {
    match error {
        // This restores an exception of the stream.
        TopologyError::Read(cause) => cause.into(),
        _ => PyValueError::new_err(error.to_string()),
    }
}
