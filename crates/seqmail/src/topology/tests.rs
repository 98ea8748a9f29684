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
        ("", "{s} {t} 7.0"),
        ("", "{s},{t},gap"),
        ("Edges from layer 1 to layer 2\nfrom to\n", "{s} {t}"),
        ("# post pre\n# seed 3\n", "{t},{s}"),
        ("# post pre weight\n# exported by lab\n", "{t} {s} 0.5"),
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
        (",,\n,My graph,\n,,\n,from,to\n", ",{s},{t}"),
        ("", ",{s},{t},,"),
        ("# Directed graph\n# Nodes: 4 Edges: 4\n# FromNodeId\tToNodeId\n", "{s}\t{t}"),
        ("# target,source\n", "{t},{s}"),
        ("# post,pre\n", "{t} {s}"),
        ("# seed 3\n# post pre\n", "{t},{s}"),
        ("# Converted to CSV from MATLAB\n# Nodes: 5\n", "{s} {t}"),
        ("# Converted to CSV, from MATLAB\n", "{s},{t}"),
        ("% asym unweighted\n", "{s} {t}"),
        ("# Source: FlyWire\n# Data source: release 3 of the lab\n", "{s} {t}"),
        ("# source -> target\n", "{s} {t}"),
        ("# source target\n", "{s} {t} 0.5"),
        ("# Wikipedia voting on promotion to administratorship\n# SrcNId\tDstNId\n", "{s}\t{t}"),
        ("% asym positive\n% 4 4 4\n", "{s} {t} 0.5"),
        ("", "# source target\n{s} {t}"),
        ("", "# Links from 2002 to 2004\n# FromNodeId\tToNodeId\n{s}\t{t}"),
        ("", "# post pre\n{t} {s}"),
        ("# (post, pre, weight)\n", "{t} {s} 0.5"),
        (&"# note\n".repeat(2000), "{s},{t}"),
        ("source,neighbor\n", "{s},{t}"),
        // pandas
        (",source,target\n", "{i},{s},{t}"),
        (",a,b\n", "{i},{s},{t}"),
        (",0,1\n", "{i},{s},{t}"),
        ("\t0\t1\n", "{i}\t{s}\t{t}"),
        (",Unnamed: 0,a,b,weight\n", "{i},{i},{s},{t},2"),
        (" target source\n", "{i} {t} {s}"),
        ("Target neuron #,Source neuron #\n", "{t},{s}"),
        ("# columns: post,pre,weight\n", "{t},{s},0.5"),
        ("label,source,target\n", "contact #{i},{s},{t}"),
        // R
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
        ("{1}\t{0}\n", "{t}\t{s}"),
        ("# {1} {0}\n", "{t} {s}"),
        ("# Run 7\n# {1},{0}\n", "{t},{s}"),
        ("# {1},{0},weight\n# exported by the lab\n", "{t},{s},0.5"),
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
    let text = "0.000000000000000000e+00 1.234567000000000000e+06\n1e+05 2.0\n0 1234567\n";
    assert_eq!(parse(text), Ok(vec![(0, 1_234_567), (100_000, 2)]));
    assert_eq!(parse(b"R\xe9seau\nfrom,to\n0,2\n"), Ok(vec![(0, 2)]), "a title in Latin-1");
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let long_line = "1 ".repeat(40_000);
    for (text, expected) in [
        ("", "no edges"),
        ("# only a comment\n\n", "no edges"),
        ("source,target\n", "no edges"),
        ("source,target\nv1,v2\nv2,v3\n", "line 2: the source \"v1\" is not a number"),
        ("source,target\nv1,v2\n2,3\n", "line 2: the source \"v1\" is not a number"),
        ("a,b\nc,d\n2,3\n", "line 1: \"a,b\" may be an edge or a header"),
        ("O,1\n1,2\n", "line 1: \"O,1\" may be an edge or a header"),
        ("4\n0 1\n", "line 1: expected 2 or 3 columns"),
        (",1\n1,2\n", "line 1: expected 2 or 3 columns"),
        (",5,7\n1,2,3\n", "line 2: the first row leaves one of these fields empty"),
        ("0,2\r\n\r\n2,x\r\n", "line 3: the target \"x\" is not a number"),
        ("0,2\n2,\n", "line 2: the target is missing"),
        ("0\t2\n\t2\n", "line 2: the source is missing"),
        ("0,2\n-2,1\n", "line 2: the source \"-2\" is negative"),
        ("0.5,1\n", "line 1: the source \"0.5\" is not a 64-bit integer"),
        ("0,2\n0,nan\n", "line 2: the target \"nan\" is not a number"),
        ("0,2\n#N/A,2\n", "line 2: the source \"#N/A\" is not a number"),
        ("0,1.23457e+06\n", "has lost its last digits"),
        ("0,2\n4194304,1\n", "line 2: graph key 4194304 exceeds the limit"),
        ("0,2\n1;2\n", "line 2: expected 2 fields like the first row, not 1"),
        ("0,2\n1,000,2\n", "line 2: expected 2 fields like the first row, not 3"),
        ("1 2 0\n1 3\n2 1 2\n2 0 1\n", "line 2: expected 3 fields"),
        ("0,1,a\n1,2,\"b\n2,3,c\"\n", "line 2: a quote is not closed"),
        ("0,5,6\n1,5,7\n2,6,7\n3,6,8\n", "line 1: three columns may hold ids"),
        ("source,target\n0,5,6\n1,5,7\n", "line 1: the header has 2 names for 3 fields"),
        ("0,5,6\n1,5,x\n2,6,7\n3,6,8\n", "line 1: three columns may hold ids"),
        ("source,target,w\n,5,7\n1,2,0.5\n", "line 2: the source is missing"),
        ("1,2\nsource,target\n3,4\n", "line 1: \"1,2\" is above the header"),
        ("a,b,c\n1,2,3\nsource,target\n3,4\n", "line 2: \"1,2,3\" is above the header"),
        ("a,b,start,end\n1,2,3,4\n1,3,3,4\n", "not 4 columns"),
        ("# post pre, seed 3\n# x\n1,2\n", "line 1: the comment may"),
        ("# pre,post\n# post, then pre, seed 3\n1,2\n", "line 2: the comment may"),
        ("# post pre\n# now the source precedes the target\n1 2\n", "line 2: the comment may"),
        ("post,pre\n# columns are now from, to\n1,2\n", "line 2: the comment may"),
        ("# post, then pre, seed 3\n# a b\n1 2\n", "line 1: the comment may"),
        ("# post pre\n# pre post\n1 2\n", "line 1: both it and \"# pre post\" may be the header"),
        ("# post pre\n# u v\n1 2\n", "may be the header"),
        ("# Data source: lab; columns: target source\n5 7\n", "line 1: the comment may"),
        (
            "# Source: FlyWire\n# column 1: target\n# column 2: source\n5 7\n",
            "line 2: the comment may",
        ),
        ("# column 1: to\n# column 2: from\n5 7\n", "line 1: the comment may"),
        ("# post pre\n# the target precedes the source\n5 7\n", "line 2: the comment may"),
        ("# source: 2\n5 7\n", "line 1: the comment may"),
        ("# source: the second field\n5 7\n", "line 1: the comment may"),
        ("# the listener is in column 1\n5 7\n", "line 1: the comment may"),
        ("# targets, sources\n5 7\n", "line 1: the comment may"),
        ("# targets sources\n5\t7\n", "line 1: the comment may"),
        ("# postsyn presyn\n5,7\n", "line 1: the comment may"),
        ("# targets sources\n# -----\n5 7\n", "line 1: the comment may"),
        ("# first column: target, second: source\na,b\n5,7\n", "line 1: the comment may"),
        (
            "# source target weight\n1 2 0.5\n# target source weight\n5 7 0.5\n",
            "line 3: the comment may",
        ),
        ("# FromNodeId ToNodeId\n1 2\n# ToNodeId FromNodeId\n5 7\n", "line 3: the comment may"),
        ("5 7 # target, source\n", "line 1: the comment may"),
        ("# sources targets weights\n5,7,0.5\n", "set `columns`"),
        ("Receiver ID Sender ID\n1 2\n", "line 2: expected 4 fields"),
        ("layer,a,b\n1,5,6\n1,5,7\n", "cannot tell the source and the target"),
        ("target,node\n1,5\n", "cannot tell the source and the target"),
        ("row,col,data\n1,5,2\n1,5,3\n", "cannot tell the source and the target"),
        ("to_layer,from_layer,kind,a,b\n1,5,x,2,3\n1,5,x,2,4\n", "not 5 columns"),
        ("0,1,1\n1,0,0\n1,1,0\n", "may be a matrix"),
        ("0 5\n3 0\n", "may be a matrix"),
        ("0 0 1 2 2\n1 2 2 0 1\n", "not 5 columns"),
        (&long_line, "line 1: it exceeds 65536 bytes"),
        ("PK\x03\x04", ".xlsx"),
        ("0\0,\x001\0", "UTF-16 without a byte order mark"),
        (" %MatrixMarket matrix\n3 3 1\n1 2 0.5\n", "Matrix Market"),
        ("0 0 0.5\n0 0 0.25\n0 0 0\n", "may be a matrix"),
        (
            "color,from,to\nred,1,5\n#00ff00,2,5\n",
            "line 3: the comment marker may be part of a field",
        ),
        ("from,to,weight\n0,1,3\n1,2,3,note\n2,0,3\n", "line 3: expected 3 fields"),
        ("%%MatrixMarket matrix\n3 3 1\n1 2 1\n", "Matrix Market"),
    ] {
        let error = parse(text).expect_err(text);
        assert!(error.contains(expected), "{text:.60?}: {error}");
    }
    let error = parse("0,2\n".repeat(5000) + "1,x\n").unwrap_err();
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
fn ambiguous_file_loads_with_the_option_that_its_error_names() {
    type Setter = fn(&mut EdgeListOptions);
    let cases: [(&str, &str, &str, Setter); 10] = [
        ("", "{s} {t} 7", "columns", |options| options.columns = Some([0, 1])),
        ("", "7,{s},{t}", "columns", |options| options.columns = Some([1, 2])),
        ("% asym\n", "{s} {t} 1 1700000000", "columns", |options| options.columns = Some([0, 1])),
        ("Run 7 of 9\n", "{s} {t}", "skipped_line_count", |options| options.skipped_line_count = 1),
        ("from to weight\n", "{i} {s} {t} 0.5", "has_index", |options| {
            options.has_index = Some(true)
        }),
        ("from,to\n", "{s},{t},", "has_index", |options| options.has_index = Some(false)),
        ("kind,from,to\n", "# {i},{s},{t}", "has_comments", |options| {
            options.has_comments = Some(false)
        }),
        ("kind,from,to\n# a,8,9\n", "a,{s},{t}", "has_comments", |options| {
            options.has_comments = Some(true)
        }),
        ("from note to\n", "{s}  {t}", "delimiter", |options| options.delimiter = Some(b' ')),
        ("0,2,3\n7\n", "{s},{t}", "is_adjacency_list", |options| options.is_adjacency_list = true),
    ];
    for (preamble, row, name, set_option) in cases {
        let (text, mut options) = (format_file(preamble, row), EdgeListOptions::default());
        let error = parse(&text).expect_err(&text);
        assert!(error.contains(&format!("`{name}`")), "{text:?}: {error}");
        set_option(&mut options);
        assert_eq!(parse_with_options(&text, &options), Ok(EDGES.to_vec()), "{text:?}");
    }
}

#[test]
fn grouped_key_needs_the_decimal_mark() {
    let text = "from;to\n2;1.000\n";
    assert!(parse(text).unwrap_err().contains("`decimal_mark`"));
    for (mark, target) in [('.', 1), (',', 1000)] {
        let options = EdgeListOptions { decimal_mark: Some(mark), ..Default::default() };
        assert_eq!(parse_with_options(text, &options), Ok(vec![(2, target)]));
    }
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
        ("0 1\n", "0 2\n1 2\n", "pandas"),
        ("0,1\n", "0,2\n1,2\n", "pandas"),
        ("4 3\n", "0 1\n1 2\n2 3\n", "the numbers of keys and edges"),
    ] {
        let text = format!("{header}{rows}");
        let error = parse(&text).expect_err(&text);
        assert!(error.starts_with("line 1: ") && error.contains(cause), "{error}");
        assert!(error.contains("has_header"), "{error}");
        let count_edges = |has_header| {
            let options = EdgeListOptions {
                has_header: Some(has_header),
                columns: Some([0, 1]),
                ..Default::default()
            };
            parse_with_options(&text, &options).unwrap().len()
        };
        let row_count = rows.lines().count();
        assert_eq!([count_edges(true), count_edges(false)], [row_count, row_count + 1]);
    }
}

#[test]
fn pandas_header_of_an_empty_or_concatenated_file_is_not_an_edge() {
    for text in ["0,1\n", "0,1\n2,3\n0,1\n3,4\n", "0,1\n0,1\n1,2\n", "# run 7\n0,1\n2,3\n"] {
        assert!(parse(text).expect_err(text).contains("pandas"));
    }
}

#[test]
fn first_row_is_an_edge_if_it_cannot_be_a_header() {
    for text in [
        "0 1 {}\n1 2 {}\n",
        "0.0,1.0\n1,2\n2,3\n",
        "0,1,0.5\n1,2,0.5\n",
        "# source,target\n0,1\n1,2\n",
    ] {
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
