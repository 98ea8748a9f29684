//! A directed graph of actor keys, from code or from an edge list.

mod columns;
mod comments;
mod direction;
mod edge_list;
mod fields;
mod header;
mod ids;
mod layout;
mod lines;
mod numbers;
mod options;
mod shape;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

pub use self::options::{EdgeColumn, EdgeListOptions, RowOptions};
use crate::GraphError;
use crate::client::{MAX_EDGE_COUNT, MAX_KEY};

/// Who sends to whom. Repeated edges count once, and a key exists if an edge names it.
///
/// Pass [`Topology::iter_edges`] to `Client::place_graph`.
#[derive(Clone, PartialEq, Eq)]
pub struct Topology {
    targets: Neighbors,
    sources: Neighbors,
}

/// Takes the rows of an edge list.
pub trait EdgeSink {
    /// `edge` is the source and the target. A missing weight is NaN.
    fn add_row(&mut self, edge: [u64; 2], weight: Option<f64>) -> Result<(), GraphError>;

    /// Takes the source of a row of an adjacency list, which may have no edge.
    fn add_node(&mut self, _id: u64) {}

    /// Takes the next row's dictionary, in a file from `networkx.write_edgelist`.
    fn add_attributes(&mut self, _attributes: &[u8]) {}

    /// Called after the last row if the ids are text. The rows' edges are indexes into `ids`.
    fn set_text_ids(&mut self, _ids: Vec<String>) {}
}

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum TopologyError {
    #[error("edge list {path}: {error}")]
    File { path: PathBuf, error: Box<TopologyError> },
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error("line {line_number}: {reason}")]
    Line { line_number: u64, reason: String },
    #[error("the file has no edges; if its rows start with a comment marker, set `has_comments`")]
    NoEdges,
    #[error("{0}")]
    Format(String),
    #[error("there are {source_count} sources and {target_count} targets")]
    LengthMismatch { source_count: usize, target_count: usize },
    #[error(transparent)]
    Graph(#[from] GraphError),
}

impl Topology {
    pub const MAX_KEY: u64 = MAX_KEY;

    /// Takes `(source, target)` pairs.
    pub fn from_edges(edges: impl IntoIterator<Item = (u64, u64)>) -> Result<Self, TopologyError> {
        let mut builder = Builder::default();
        edges.into_iter().try_for_each(|(source, target)| builder.add_edge(source, target))?;
        Ok(builder.build())
    }

    pub fn from_arrays(sources: &[u64], targets: &[u64]) -> Result<Self, TopologyError> {
        let (source_count, target_count) = (sources.len(), targets.len());
        if source_count != target_count {
            return Err(TopologyError::LengthMismatch { source_count, target_count });
        }
        Self::from_edges(sources.iter().copied().zip(targets.iter().copied()))
    }

    /// Reads a text file with one edge on each line. `docs/topologies.md` lists the accepted forms.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, TopologyError> {
        Self::load_with_options(path, &EdgeListOptions::default())
    }

    pub fn load_with_options(
        path: impl AsRef<Path>,
        options: &EdgeListOptions,
    ) -> Result<Self, TopologyError> {
        let path = path.as_ref();
        (File::open(path).map_err(Into::into).and_then(|file| Self::read(file, options)))
            .map_err(|error| TopologyError::File { path: path.into(), error: Box::new(error) })
    }

    /// Like [`Topology::load_with_options`], for any stream, such as a decompressor.
    pub fn read(reader: impl Read, options: &EdgeListOptions) -> Result<Self, TopologyError> {
        let mut builder = Builder::default();
        Self::read_rows(reader, &options.into(), &mut builder).map(|()| builder.build())
    }

    /// Like [`Topology::read`], for the rows as they are: with their weights and 64-bit or text ids.
    pub fn read_rows(
        reader: impl Read,
        options: &RowOptions,
        sink: &mut impl EdgeSink,
    ) -> Result<(), TopologyError> {
        edge_list::read_edges(reader, options, sink)
    }

    /// Returns the indexes of the source and the target among the columns of a table, by the rule
    /// for an edge list's header. `None` if `names` leave them or the direction uncertain.
    pub fn find_columns(names: &[impl AsRef<str>]) -> Option<[usize; 2]> {
        match names {
            [first, second] => direction::find_direction([first.as_ref(), second.as_ref()]),
            _ => direction::find_named_columns(names),
        }
    }

    /// Returns the graph with each edge in both directions.
    pub fn to_symmetric(&self) -> Result<Self, TopologyError> {
        let edges = self.iter_edges();
        Self::from_edges(edges.flat_map(|(source, target)| [(source, target), (target, source)]))
    }

    /// Returns the keys that send to `key`, ascending.
    pub fn iter_in_neighbors(&self, key: u64) -> impl ExactSizeIterator<Item = u64> + Clone {
        self.sources.iter_row(key)
    }

    /// Returns the keys to which `key` sends, ascending.
    pub fn iter_out_neighbors(&self, key: u64) -> impl ExactSizeIterator<Item = u64> + Clone {
        self.targets.iter_row(key)
    }

    /// Returns the keys that have an edge, ascending.
    pub fn iter_keys(&self) -> impl Iterator<Item = u64> + Clone {
        (0..self.targets.get_row_count() as u64).filter(|&key| {
            self.iter_in_neighbors(key).len() + self.iter_out_neighbors(key).len() > 0
        })
    }

    /// Returns the `(source, target)` pairs, ascending.
    pub fn iter_edges(&self) -> impl Iterator<Item = (u64, u64)> + Clone {
        self.targets.iter_pairs().map(|(source, target)| (source.into(), target.into()))
    }

    pub fn get_edge_count(&self) -> usize {
        self.targets.keys.len()
    }
}

impl std::fmt::Debug for Topology {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let edge_count = self.get_edge_count();
        formatter.debug_struct("Topology").field("edge_count", &edge_count).finish_non_exhaustive()
    }
}

#[derive(Default)]
struct Builder {
    edges: Vec<(u32, u32)>,
    /// One more than the largest key.
    row_count: usize,
}

impl EdgeSink for Builder {
    #[inline]
    fn add_row(&mut self, [source, target]: [u64; 2], _: Option<f64>) -> Result<(), GraphError> {
        self.add_edge(source, target)
    }
}

impl Builder {
    fn add_edge(&mut self, source: u64, target: u64) -> Result<(), GraphError> {
        let larger = source.max(target);
        if larger > MAX_KEY {
            return Err(GraphError::KeyTooLarge(larger));
        } else if self.edges.len() == MAX_EDGE_COUNT {
            return Err(GraphError::TooManyEdges);
        }
        self.row_count = self.row_count.max(larger as usize + 1);
        self.edges.push((source as u32, target as u32));
        Ok(())
    }

    fn build(self) -> Topology {
        let mut targets = Neighbors::from_pairs(self.row_count, self.edges.iter().copied());
        drop(self.edges);
        targets.normalize_rows();
        let reversed = targets.iter_pairs().map(|(source, target)| (target, source));
        Topology { sources: Neighbors::from_pairs(self.row_count, reversed), targets }
    }
}

/// Compressed sparse rows.
#[derive(Clone, PartialEq, Eq)]
struct Neighbors {
    offsets: Vec<u32>,
    keys: Vec<u32>,
}

impl Neighbors {
    /// A stable counting sort of `(row, key)` pairs.
    fn from_pairs(row_count: usize, pairs: impl Iterator<Item = (u32, u32)> + Clone) -> Self {
        let mut offsets = vec![0; row_count + 1];
        pairs.clone().for_each(|(row, _)| offsets[row as usize + 1] += 1);
        (0..row_count).for_each(|row| offsets[row + 1] += offsets[row]);
        let (mut keys, mut cursors) = (vec![0; offsets[row_count] as usize], offsets.clone());
        pairs.for_each(|(row, key)| {
            keys[cursors[row as usize] as usize] = key;
            cursors[row as usize] += 1;
        });
        Self { offsets, keys }
    }

    /// Sorts each row and removes its duplicates.
    fn normalize_rows(&mut self) {
        let (mut start, mut length) = (0, 0);
        for offset in &mut self.offsets[1..] {
            let (end, row_start) = (*offset as usize, length);
            self.keys[start..end].sort_unstable();
            for index in start..end {
                if length == row_start || self.keys[length - 1] != self.keys[index] {
                    self.keys[length] = self.keys[index];
                    length += 1;
                }
            }
            (start, *offset) = (end, length as u32);
        }
        self.keys.truncate(length);
    }

    fn get_row_count(&self) -> usize {
        self.offsets.len() - 1
    }

    fn iter_row(&self, row: u64) -> impl ExactSizeIterator<Item = u64> + Clone {
        let get_offset = |row: u64| self.offsets[row.min(self.get_row_count() as u64) as usize];
        let range = get_offset(row) as usize..get_offset(row.saturating_add(1)) as usize;
        self.keys[range].iter().map(|key| u64::from(*key))
    }

    fn iter_pairs(&self) -> impl Iterator<Item = (u32, u32)> + Clone {
        (0..self.get_row_count() as u32)
            .flat_map(|row| self.iter_row(row.into()).map(move |key| (row, key as u32)))
    }
}
