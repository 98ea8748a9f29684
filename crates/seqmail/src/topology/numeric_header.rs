//! Decides whether a first row of two integers is an edge, or a header that looks like one.
//!
//! pandas names unnamed columns `0,1`, and some formats start with the numbers of keys and edges.
//! The bytes cannot tell those from an edge, so the row counts as one only if the rest of the graph
//! confirms it. `journal/edge-lists.md` has the other rules that were considered.

use super::{Builder, Topology};

/// Builds the graph, or returns why its first edge may be a header. `fields` are that edge's row.
pub(super) fn build_checked_topology(
    builder: Builder,
    fields: &[String],
) -> Result<Topology, &'static str> {
    let Some((&first, others)) = builder.edges.split_first() else { return Ok(builder.build()) };
    // Both readings give the same graph, or one gives none.
    if others.is_empty() || others.contains(&first) {
        return Ok(builder.build());
    }
    let (key_count, edge_count) = first;
    if edge_count as usize == others.len()
        && edge_count > 1
        && others.iter().all(|&(source, target)| source.max(target) <= key_count)
    {
        return Err("the numbers of keys and edges");
    }
    let topology = builder.build();
    let has_column_numbers =
        fields.iter().enumerate().all(|(index, field)| *field == index.to_string());
    if has_column_numbers && !has_exact_degrees(&topology, first.0.into()) {
        return Err("the header that pandas writes for unnamed columns");
    }
    Ok(topology)
}

/// Whether the degrees follow a pattern that the removal of the first edge would break: a balanced
/// graph, such as a symmetric one, or a regular one, such as that of the k nearest neighbors.
fn has_exact_degrees(topology: &Topology, first_source: u64) -> bool {
    let count_degrees = |key| {
        let in_degree = topology.iter_in_neighbors(key).len();
        let out_degree = topology.iter_out_neighbors(key).len();
        [in_degree, out_degree, in_degree + out_degree]
    };
    let expected = count_degrees(first_source);
    let degrees = topology.iter_keys().map(count_degrees);
    // As an edge, the header would make a tree or a path regular, with a lower degree than these.
    const MIN_DEGREES: [usize; 3] = [2, 2, 3];
    let is_regular = |kind: usize| {
        expected[kind] >= MIN_DEGREES[kind]
            && degrees.clone().all(|degree| degree[kind] == expected[kind])
    };
    degrees.clone().all(|[in_degree, out_degree, _]| in_degree == out_degree)
        || (0..3).any(is_regular)
}
