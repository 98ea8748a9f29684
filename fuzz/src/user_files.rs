//! The files that users write: edge lists and the configuration.

use seqmail::{EdgeColumn, EdgeListOptions, EdgeSink, GraphError, RowOptions, Topology};
use seqmail_cli::Config;

use crate::edit::apply_edits;
use crate::parse_input;

/// Takes the input as the file, and each of its bytes as a token of one.
pub fn fuzz_edge_list(input: &[u8]) {
    const TOKENS: [&str; 22] = [
        "0", "1", "2", "7", ",", ",", ";", "\t", " ", "\n", "\n", "\r", "\"", "#", ".0", "e",
        "source", "target", "weight", "a", "{'", "}",
    ];
    let text: String = input.iter().map(|byte| TOKENS[usize::from(*byte) % TOKENS.len()]).collect();
    for (bytes, columns) in
        [(input, None), (text.as_bytes(), None), (text.as_bytes(), Some([2, 0]))]
    {
        let options = EdgeListOptions { columns, ..EdgeListOptions::default() };
        if let Ok(topology) = Topology::read(bytes, &options) {
            let rows = topology.iter_edges().map(|(source, target)| format!("{source},{target}\n"));
            let options = EdgeListOptions {
                columns: Some([0, 1]),
                has_header: Some(false),
                ..Default::default()
            };
            let saved = Topology::read(rows.collect::<String>().as_bytes(), &options);
            assert_eq!(saved.unwrap(), topology);
        }
    }
    let names = [EdgeColumn::Name("a".to_owned()), EdgeColumn::Index(1)];
    for options in [
        RowOptions::default(),
        RowOptions { has_header: Some(false), has_comments: Some(false), ..Default::default() },
        RowOptions { has_header: Some(true), has_text_ids: Some(true), ..Default::default() },
        RowOptions { has_index: Some(true), delimiter: Some(b' '), ..Default::default() },
        RowOptions { columns: Some(names), decimal_mark: Some(','), ..Default::default() },
        RowOptions { is_adjacency_list: true, ..Default::default() },
    ] {
        let options = RowOptions { reads_weights: true, ..options };
        let mut rows = Rows::default();
        if Topology::read_rows(text.as_bytes(), &options, &mut rows).is_ok() {
            assert!(!rows.0.is_empty());
        }
    }
}

/// Takes weights and text ids, as the Python package does.
#[derive(Default)]
struct Rows(Vec<u64>);

impl EdgeSink for Rows {
    fn add_node(&mut self, id: u64) {
        self.0.push(id);
    }

    fn add_row(&mut self, edge: [u64; 2], _weight: Option<f64>) -> Result<(), GraphError> {
        self.0.extend(edge);
        Ok(())
    }

    fn set_text_ids(&mut self, ids: Vec<String>) {
        assert!(self.0.iter().all(|index| !ids[*index as usize].is_empty()));
    }
}

/// Edits a valid file.
pub fn fuzz_config_file(input: &[u8]) {
    let valid = "[limits]\npart_bytes = '4KiB'\n[timeouts]\nfailure = 1.5\nidle_pair = '2min'\n\
                 [launch]\nports = '7000-7009'\nstart_timeout = 'never'\n[application]\nrate = 1\n";
    let bytes = apply_edits(&parse_input(input), valid.into());
    if let Ok(config) = Config::parse(&String::from_utf8_lossy(&bytes)) {
        config.build_node_options("data".into()).unwrap();
    }
}
