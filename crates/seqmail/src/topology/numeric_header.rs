//! Decides whether a first row of two integers is an edge, or a header that looks like one.
//!
//! pandas names unnamed columns `0,1`, and some formats start with the numbers of keys and edges.
//! No property of the graph proves that such a row is an edge, so it is refused.
//! `journal/edge-lists.md` has the other rules that were considered.

use super::{Builder, Topology};

/// Builds the graph, or returns why its first edge may be a header. `fields` are that edge's row.
pub(super) fn build_checked_topology(
    builder: Builder,
    fields: &[String],
) -> Result<Topology, &'static str> {
    let Some((&first, others)) = builder.edges.split_first() else { return Ok(builder.build()) };
    // Both readings give the same graph. A later repeat may be a concatenated file's header.
    if others.first() == Some(&first) {
        return Ok(builder.build());
    }
    if fields.iter().enumerate().all(|(index, field)| *field == index.to_string()) {
        return Err("the header that pandas writes for unnamed columns");
    }
    let (key_count, edge_count) = first;
    if edge_count as usize == others.len()
        && edge_count > 1
        && others.iter().all(|&(source, target)| source.max(target) <= key_count)
        && !others.contains(&first)
    {
        return Err("the numbers of keys and edges");
    }
    Ok(builder.build())
}
