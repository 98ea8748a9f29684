//! Balanced two-level graph partitioning with METIS.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::metis::{Idx, bisect_recursively};

/// The excess that is enforced at each level.
const MAX_IMBALANCE: usize = 20;
/// With fewer vertices for each part, METIS leaves parts empty and says so on standard output.
const MIN_VERTICES_PER_PART: usize = 4;
/// A graph without locality takes METIS 10 to 20 times as long and gains little. Above this size, a
/// sample of the edges is partitioned first, and that result stands if it shows no locality.
/// `journal/design/graph-partitioning.md` has the measurements.
const MIN_SAMPLED_EDGE_COUNT: usize = 1 << 20;
/// The mean degree of the sample.
const SAMPLE_DEGREE: u64 = 5;

/// An undirected graph without self-loops, as compressed sparse rows.
pub(super) struct Adjacency {
    offsets: Vec<Idx>,
    neighbors: Vec<Idx>,
}

/// Splits `graph` into `group_count` groups and each of those into `parts_per_group` parts, and
/// returns the part of each vertex. A group's parts are numbered consecutively.
pub(super) fn partition_graph(
    graph: &Adjacency,
    group_count: usize,
    parts_per_group: usize,
) -> Vec<usize> {
    if graph.neighbors.len() / 2 > MIN_SAMPLED_EDGE_COUNT {
        let sample = graph.sample_edges();
        let groups = sample.split(group_count);
        if graph.lacks_locality(&groups) {
            return split_groups(&sample, &groups, group_count, parts_per_group);
        }
    }
    split_groups(graph, &graph.split(group_count), group_count, parts_per_group)
}

fn split_groups(
    graph: &Adjacency,
    groups: &[usize],
    group_count: usize,
    parts_per_group: usize,
) -> Vec<usize> {
    let mut members = vec![Vec::new(); group_count];
    let mut local_indexes = Vec::with_capacity(groups.len());
    for (vertex, group) in groups.iter().enumerate() {
        local_indexes.push(members[*group].len() as Idx);
        members[*group].push(vertex);
    }
    let mut parts = vec![0; groups.len()];
    for (group, vertices) in members.iter().enumerate() {
        let mut subgraph = Adjacency { offsets: vec![0], neighbors: Vec::new() };
        for vertex in vertices {
            let internal = graph.iter_neighbors(*vertex).filter(|other| groups[*other] == group);
            subgraph.push_vertex(internal.map(|other| local_indexes[other]));
        }
        for (vertex, part) in vertices.iter().zip(subgraph.split(parts_per_group)) {
            parts[*vertex] = group * parts_per_group + part;
        }
    }
    parts
}

impl Adjacency {
    /// `edges` are distinct and have one direction each. Self-loops are left out.
    pub fn from_edges(
        vertex_count: usize,
        edges: impl Iterator<Item = (usize, usize)> + Clone,
    ) -> Self {
        let edges = edges.filter(|(left, right)| left != right);
        let mut offsets = vec![0; vertex_count + 1];
        for (left, right) in edges.clone() {
            offsets[left + 1] += 1;
            offsets[right + 1] += 1;
        }
        for vertex in 0..vertex_count {
            offsets[vertex + 1] += offsets[vertex];
        }
        let mut neighbors = vec![0; offsets[vertex_count] as usize];
        let mut cursors = offsets.clone();
        for (vertex, other) in edges.flat_map(|(left, right)| [(left, right), (right, left)]) {
            neighbors[cursors[vertex] as usize] = other as Idx;
            cursors[vertex] += 1;
        }
        Self { offsets, neighbors }
    }

    fn get_vertex_count(&self) -> usize {
        self.offsets.len() - 1
    }

    fn iter_neighbors(&self, vertex: usize) -> impl Iterator<Item = usize> {
        let range = self.offsets[vertex] as usize..self.offsets[vertex + 1] as usize;
        self.neighbors[range].iter().map(|other| *other as usize)
    }

    /// Returns a pseudorandom subgraph in which vertices of low degree keep all their edges.
    fn sample_edges(&self) -> Self {
        let get_degree = |vertex: usize| (self.offsets[vertex + 1] - self.offsets[vertex]) as u64;
        let mut sample = Self { offsets: vec![0], neighbors: Vec::new() };
        for vertex in 0..self.get_vertex_count() {
            let kept = self.iter_neighbors(vertex).filter(|&other| {
                let hash = FxBuildHasher.hash_one((vertex.min(other), vertex.max(other)));
                hash % get_degree(vertex).min(get_degree(other)) < SAMPLE_DEGREE
            });
            sample.push_vertex(kept.map(|other| other as Idx));
        }
        sample
    }

    fn push_vertex(&mut self, neighbors: impl Iterator<Item = Idx>) {
        self.neighbors.extend(neighbors);
        self.offsets.push(self.neighbors.len() as Idx);
    }

    /// Whether over 40% of the edges are cut. Bisecting a sample of a random graph cuts nearly 50%.
    fn lacks_locality(&self, parts: &[usize]) -> bool {
        let cut_counts = parts.iter().enumerate().map(|(vertex, part)| {
            self.iter_neighbors(vertex).filter(|other| parts[*other] != *part).count()
        });
        cut_counts.sum::<usize>() > self.neighbors.len() * 2 / 5
    }

    /// Returns the part of each vertex.
    fn split(&self, part_count: usize) -> Vec<usize> {
        let vertex_count = self.get_vertex_count();
        if self.neighbors.is_empty() || vertex_count < MIN_VERTICES_PER_PART * part_count {
            return (0..vertex_count).map(|vertex| vertex * part_count / vertex_count).collect();
        }
        #[allow(unsafe_code)]
        // SAFETY: `from_edges` lists each edge at both ends and leaves out self-loops, and samples
        // and subgraphs keep or drop both entries of an edge.
        let parts = unsafe { bisect_recursively(&self.offsets, &self.neighbors, part_count) };
        let mut parts: Vec<_> = parts.into_iter().map(|part| part as usize).collect();
        enforce_balance(&mut parts, part_count);
        parts
    }
}

/// Moves vertices out of oversized parts. METIS misses its target on small and star-like graphs.
fn enforce_balance(parts: &mut [usize], part_count: usize) {
    let mean_size = parts.len().div_ceil(part_count);
    let max_size = mean_size + mean_size * MAX_IMBALANCE / 1000;
    let mut sizes = vec![0; part_count];
    for part in parts.iter() {
        sizes[*part] += 1;
    }
    for part in parts {
        if sizes[*part] > max_size {
            sizes[*part] -= 1;
            *part = (0..part_count).min_by_key(|other| sizes[*other]).expect("there is a part");
            sizes[*part] += 1;
        }
    }
}
