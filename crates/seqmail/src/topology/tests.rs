use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const EDGES: [(u64, u64); 4] = [(0, 2), (0, 3), (2, 1), (100_000, 0)];

fn parse(bytes: impl AsRef<[u8]>) -> Result<Vec<(u64, u64)>, String> {
    parse_with_options(bytes, &EdgeListOptions::default())
}

fn parse_with_options(
    bytes: impl AsRef<[u8]>,
    options: &EdgeListOptions,
) -> Result<Vec<(u64, u64)>, String> {
    let topology = Topology::read(bytes.as_ref(), options).map_err(|error| error.to_string())?;
    Ok(topology.iter_edges().collect())
}

/// Writes `EDGES` with `{s}`, `{t}` and the row's index `{i}` replaced in `row`.
fn format_file(preamble: &str, row: &str) -> String {
    let rows = EDGES.iter().enumerate().map(|(index, (source, target))| {
        let row = row.replace("{s}", &source.to_string()).replace("{t}", &target.to_string());
        row.replace("{i}", &index.to_string()) + "\n"
    });
    preamble.to_owned() + &rows.collect::<String>()
}

#[test]
fn every_form_gives_the_same_edges_in_every_encoding() {
    for (preamble, row) in [
        ("", "{s},{t}"),
        ("", "{s}\t{t}"),
        ("", "  {s} \t {t} "),
        ("", "{s}\t\t{t}"),
        ("", "{s} | {t}"),
        ("", "{s}, {t}, 0.5"),
        ("", "{s};{t};0,5"),
        ("", "{s} {t} 7"),
        ("", "{s}.0,{t}.0"),
        ("", "\"{s}\", \"{t}\""),
        ("", "{s},{t} # a note, with a comma"),
        ("", "{s} {t} {'weight': 3, 'name': 'a'}"),
        ("", "{s},{t}\n\n,,\n# note"),
        ("Source,Target\n", "{s},{t}"),
        ("a,b\n", "{s},{t}"),
        ("node1 node2 weight\n", "{s} {t} 3"),
        ("Receiver ID;Sender ID\n", "{t};{s}"),
        ("label,weight,to,from\n", "\"a, \"\"b\"\"\n# c\",1,{t},{s}"),
        ("source,target\n", "{s},{t}\nsource,target"),
        ("sep=;\nVotes of run 7;;\n;;\nsource;target;weight\n", "{s};{t};1"),
        ("2027 results\nAuthor,Zoë\nsource,target\n", "{s},{t}"),
        ("Edges from layer 1 to layer 2\n\n", "{s} {t}"),
        (",,\n,My graph,\n,,\n,a,b\n", ",{s},{t}"),
        ("", ",{s},{t},,"),
        ("% asym unweighted\n% 4 3 3\n", "{s} {t} 1 1700000000"),
        ("# Directed graph\n# Nodes: 4 Edges: 4\n# FromNodeId\tToNodeId\n", "{s}\t{t}"),
        ("# target,source\n", "{t},{s}"),
        ("# post,pre\n", "{t} {s}"),
        ("# post pre\n# seed 3\n", "{t},{s}"),
        ("# Converted to CSV from MATLAB\n# Nodes: 5\n", "{s} {t}"),
        ("# Converted to CSV, from MATLAB\n", "{s},{t}"),
        ("% asym unweighted\n", "{s} {t}"),
        (&"# note\n".repeat(2000), "{s},{t}"),
        ("source,neighbor\n", "{s},{t}"),
        // pandas
        (",source,target\n", "{i},{s},{t}"),
        (",a,b\n", "{i},{s},{t}"),
        (",0,1\n", "{i},{s},{t}"),
        (",Unnamed: 0,a,b,weight\n", "{i},{i},{s},{t},2"),
        (" target source\n", "{i} {t} {s}"),
        ("Target neuron #,Source neuron #\n", "{t},{s}"),
        ("# columns: post,pre,weight\n", "{t},{s},0.5"),
        ("label,source,target\n", "contact #{i},{s},{t}"),
        ("source,target,delay\n", "{i},{s},{t},0.5"),
        // R
        ("from to weight\n", "{i} {s} {t} 0.5"),
        ("\"\",\"from\",\"to\"\n", "\"{i}\",{s},{t}"),
        ("\"V1\" \"V2\"\n", "\"{i}\" {s} {t}"),
    ] {
        for ending in ["\n", "\r\n", "\r"] {
            let text = format_file(preamble, row).replace('\n', ending);
            let marked = format!("\u{feff}{text}");
            for bytes in [
                text.trim_end().as_bytes().to_vec(),
                marked.as_bytes().to_vec(),
                marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            ] {
                assert_eq!(parse(bytes), Ok(EDGES.to_vec()), "{text:?}");
            }
        }
    }
}

#[test]
fn header_gives_the_direction_or_an_error_that_names_the_setting() {
    let directed = [
        ["pre_root_id", "post_root_id"],
        ["sending_lm", "receiving_lm"],
        ["bodyId_pre", "bodyId_post"],
        ["SourceNeuron", "TargetNeuron"],
        ["NODE_FROM", "NODE_TO"],
        ["src", "target"],
    ];
    let uncertain = [
        ["speaker", "listener"],
        ["parent", "child"],
        ["i", "j"],
        ["node2", "node1"],
        ["pre_cell", "post_root_id"],
        ["target1", "target2"],
    ];
    let options = EdgeListOptions { columns: Some([1, 0]), ..Default::default() };
    for (preamble, row) in [
        ("{1},{0}\n", "{t},{s}"),
        ("{1},{0},weight\n", "{t},{s},3"),
        ("Run 7\n{1}\t{0}\n", "{t}\t{s}"),
        ("# {1} {0}\n", "{t} {s}"),
        ("# Run 7\n# {1},{0}\n", "{t},{s}"),
    ] {
        let format = |[source, target]: [&str; 2]| {
            format_file(&preamble.replace("{0}", source).replace("{1}", target), row)
        };
        for text in directed.map(format) {
            assert_eq!(parse(&text), Ok(EDGES.to_vec()), "{text:?}");
        }
        for text in uncertain.map(|[first, second]| format([second, first])) {
            assert!(parse(&text).expect_err(&text).contains("set `columns`"), "{text:?}");
            assert_eq!(parse_with_options(&text, &options), Ok(EDGES.to_vec()), "{text:?}");
        }
    }
    for [source, target] in directed {
        assert_eq!(Topology::find_columns(&[source, target]), Some([0, 1]));
        assert_eq!(Topology::find_columns(&[target, source]), Some([1, 0]));
    }
    assert_eq!(uncertain.map(|names| Topology::find_columns(&names)), [None; 6]);
}

#[test]
fn floats_are_keys_only_if_exact() {
    let text = "0.000000000000000000e+00 1.234567000000000000e+06\n1e+05 2.0\n";
    assert_eq!(parse(text), Ok(vec![(0, 1_234_567), (100_000, 2)]));
    assert_eq!(parse(b"R\xe9seau\n0,2\n"), Ok(vec![(0, 2)]), "a title in Latin-1");
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let long_line = "1 ".repeat(40_000);
    for (text, expected) in [
        ("", "no edges"),
        ("# only a comment\n\n", "no edges"),
        ("source,target\n", "line 1: expected a source and a target"),
        ("source,target\nv1,v2\nv2,v3\n", "line 2: expected a source and a target"),
        ("source,target\nv1,v2\n2,3\n", "line 2: the source \"v1\" is not a number"),
        ("a,b\nc,d\n2,3\n", "line 1: \"a,b\" is not an edge"),
        ("O,1\n1,2\n", "line 1: \"O,1\" is not an edge"),
        ("4\n0 1\n", "line 1: \"4\" is not an edge"),
        (",1\n1,2\n", "line 1: \",1\" is not an edge"),
        ("0,1\r\n\r\n2,x\r\n", "line 3: the target \"x\" is not a number"),
        ("0,1\n2\n", "line 2: the target is missing"),
        ("0\t1\n\t2\n", "line 2: the source is missing"),
        ("0,1\n-2,1\n", "line 2: the source \"-2\" is negative"),
        ("0.5,1\n", "line 1: the source \"0.5\" is not a 64-bit integer"),
        ("0,1\n0,nan\n", "line 2: the target \"nan\" is not a number"),
        ("0,1\n#N/A,2\n", "line 2: the source \"#N/A\" is not a number"),
        ("0,1.23457e+06\n", "has lost its last digits"),
        ("0,1\n4194304,1\n", "line 2: graph key 4194304 exceeds the limit"),
        ("0,1\n1;2\n", "line 2: expected the delimiter ','"),
        ("0,1\n1,000,2\n", "line 2: expected 2 fields like the first edge, not 3"),
        ("1 2 0\n1 3\n2 1 2\n2 0 1\n", "line 2: expected 3 fields"),
        ("0,1,a\n1,2,\"b\n2,3,c\"\n", "line 2: a quote is not closed"),
        ("0,5,6\n1,5,7\n2,6,7\n", "line 1: no value repeats"),
        ("source,target\n0,5,6\n1,5,7\n", "line 1: no value repeats"),
        ("0,5,6\n1,5,x\n2,6,7\n", "line 1: no value repeats"),
        ("a,b,w\n,5,7\n1,2,0.5\n", "line 2: the source is missing"),
        ("a,b,start,end\n1,2,3,4\n1,3,3,4\n", "cannot tell the source and the target"),
        ("Receiver ID Sender ID\n1 2\n", "line 1: it names the target before the source"),
        ("2,5,6\n0,5,7\n1,6,7\n", "line 1: no value repeats"),
        ("layer,a,b\n1,5,6\n1,5,7\n", "cannot tell the source and the target"),
        ("target,node\n1,5\n", "cannot tell the source and the target"),
        ("row,col,data\n1,5,2\n1,5,3\n", "cannot tell the source and the target"),
        ("to_layer,from_layer,kind,a,b\n1,5,x,2,3\n1,5,x,2,4\n", "cannot tell the source"),
        ("0,1,1\n1,0,0\n1,1,0\n", "may be a matrix"),
        ("0 0 1 2 2\n1 2 2 0 1\n", "transposed edge list"),
        (&long_line, "line 1: it exceeds 65536 bytes"),
        ("PK\x03\x04", ".xlsx"),
        ("0\0,\x001\0", "UTF-16 without a byte order mark"),
        (" %MatrixMarket matrix\n3 3 1\n1 2 0.5\n", "Matrix Market"),
        ("0 0 0.5\n0 0 0.25\n0 0 0\n", "may be a matrix"),
        ("color,from,to\nred,1,5\n#00ff00,2,5\n", "may be an edge or a comment"),
        ("from,to,weight\n0,1,3\n1,2,3,note\n2,0,3\n", "3 names for 4 fields"),
        ("%%MatrixMarket matrix\n3 3 1\n1 2 1\n", "Matrix Market"),
    ] {
        let error = parse(text).expect_err(text);
        assert!(error.contains(expected), "{text:.60?}: {error}");
    }
    let error = parse("0,1\n".repeat(5000) + "1,x\n").unwrap_err();
    assert!(error.starts_with("line 5001: "), "{error}");
    let error = Topology::load("missing.csv").unwrap_err().to_string();
    assert!(error.starts_with("edge list missing.csv: "), "{error}");
}

#[test]
fn options_settle_an_ambiguous_file() {
    let options =
        EdgeListOptions { columns: Some([2, 1]), skipped_line_count: 1, ..Default::default() };
    let text = format_file("0,1,2\n", "{i},{t},{s}");
    assert_eq!(parse_with_options(text, &options), Ok(EDGES.to_vec()));
}

#[test]
fn first_row_that_may_be_a_header_needs_a_setting() {
    for (header, rows, cause) in [
        ("0,1\n", "0,5\n5,2\n2,1\n", "pandas"),
        ("0\t1\r\n", "1\t2\r\n2\t3\r\n3\t1\r\n", "pandas"),
        ("0,1\n", "1,2\n2,1\n", "pandas"),
        ("0,1\n", "0,2\n2,0\n1,2\n2,1\n", "pandas"),
        ("0,1\n", "1,0\n2,0\n3,1\n", "pandas"),
        // As an edge, the header would make these graphs balanced or regular.
        ("0,1\n", "1,2\n2,0\n", "pandas"),
        ("0,1\n", "1,0\n1,2\n2,1\n", "pandas"),
        ("0;1\n", "0;2\n0;3\n1;2\n1;3\n2;3\n", "pandas"),
        ("0,1\n", "0,2\n1,0\n1,2\n2,0\n2,1\n3,0\n3,1\n", "pandas"),
        ("0,1,2\n", "4,5,0.5\n4,6,0.5\n", "pandas"),
        ("4 3\n", "0 1\n1 2\n2 3\n", "the numbers of keys and edges"),
    ] {
        let text = format!("{header}{rows}");
        let error = parse(&text).expect_err(&text);
        assert!(error.starts_with("line 1: ") && error.contains(cause), "{error}");
        assert!(error.contains("has_numeric_header"), "{error}");
        let count_edges = |has_header| {
            let options =
                EdgeListOptions { has_numeric_header: Some(has_header), ..Default::default() };
            parse_with_options(&text, &options).unwrap().len()
        };
        let row_count = rows.lines().count();
        assert_eq!([count_edges(true), count_edges(false)], [row_count, row_count + 1]);
    }
}

#[test]
fn first_row_of_a_networkx_edge_list_is_an_edge() {
    assert_eq!(parse("0 1\n0 2\n1 2\n"), Ok(vec![(0, 1), (0, 2), (1, 2)]));
}

#[test]
fn pandas_header_of_an_empty_or_concatenated_file_is_not_an_edge() {
    for text in ["0,1\n", "0,1\n2,3\n0,1\n3,4\n"] {
        assert!(parse(text).expect_err(text).contains("pandas"));
    }
}

#[test]
fn first_row_is_an_edge_if_no_header_would_give_another_graph() {
    for text in
        ["0,1\n0,1\n1,2\n", "0.0,1.0\n1,2\n", "0,1,0.5\n1,2,0.5\n", "# source,target\n0,1\n1,2\n"]
    {
        assert_eq!(parse(text).map(|edges| edges[0]), Ok((0, 1)), "{text:?}");
    }
}

#[test]
fn arrays_must_have_one_length() {
    let topology = Topology::from_arrays(&[0, 5], &[1, 0]).unwrap();
    assert_eq!(topology.iter_keys().collect::<Vec<_>>(), [0, 1, 5]);
    let symmetric = topology.to_symmetric().unwrap();
    assert_eq!(symmetric.iter_edges().collect::<Vec<_>>(), [(0, 1), (0, 5), (1, 0), (5, 0)]);
    let error = Topology::from_arrays(&[0, 5], &[1]).unwrap_err();
    assert_eq!(error.to_string(), "there are 2 sources and 1 targets");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn neighbors_match_a_set_of_edges(edges in prop::collection::vec((0..20_u64, 0..20_u64), 0..200)) {
        let topology = Topology::from_edges(edges.iter().copied()).unwrap();
        let expected: BTreeSet<_> = edges.into_iter().collect();
        prop_assert!(topology.iter_edges().eq(expected.iter().copied()));
        prop_assert_eq!(topology.get_edge_count(), expected.len());
        for key in (0..22).chain([u64::MAX]) {
            let targets = expected.iter().filter(|edge| edge.0 == key).map(|edge| edge.1);
            let sources = expected.iter().filter(|edge| edge.1 == key).map(|edge| edge.0);
            prop_assert!(topology.iter_out_neighbors(key).eq(targets));
            prop_assert!(topology.iter_in_neighbors(key).eq(sources));
        }
    }
}
