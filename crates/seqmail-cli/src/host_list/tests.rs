use fastrand::Rng;

use super::*;
use crate::address_list::join_host_and_port;

fn parse_arguments(arguments: &[&str]) -> Result<Vec<String>, String> {
    let arguments: Vec<_> = arguments.iter().map(|text| text.to_string()).collect();
    let format_host = |host: Host| match host.port {
        Some(port) => join_host_and_port(&host.name, port),
        None => host.name,
    };
    let hosts = parse_host_list(&arguments).map_err(|error| format!("{error:#}"))?;
    Ok(hosts.into_iter().map(format_host).collect())
}

#[test]
fn ordinary_lists_are_read() {
    let cases: [(&[&str], &str); 12] = [
        (&["a,b:7000,c"], "a b:7000 c"),
        (&["a, b:7000, c,"], "a b:7000 c"),
        (&["a,", "b:7000", "c"], "a b:7000 c"),
        (&["\u{feff}a\r\n\r\nb:7000;\tc\n"], "a b:7000 c"),
        (&["# rack 1\na slots=4 max_slots=8 # new\r\n#b slots=4\nc SLOTS = 2"], "a c"),
        (&["a", "slots=4", "b", "slots", "=", "4", "#end"], "a b"),
        (&["b\nb\nA\na\nb"], "b A"),
        (&["a:7000 a:7001 a:7000"], "a:7000 a:7001 a:7000"),
        (
            &["node[08-10,3],gpu[9-10].lab:7000"],
            "node08 node09 node10 node3 gpu9.lab:7000 gpu10.lab:7000",
        ),
        (&["r[1-2]n[1,5] 10.0.0.[1-2]"], "r1n1 r1n5 r2n1 r2n5 10.0.0.1 10.0.0.2"),
        (&["::1,[::2],[::3]:9,[fe80::1%2]:7000"], "::1 ::2 [::3]:9 [fe80::1%2]:7000"),
        (&["tcp://a:443 a:1024"], "a:443 a:1024"),
    ];
    for (arguments, expected) in cases {
        assert_eq!(parse_arguments(arguments).unwrap().join(" "), expected);
    }
}

#[test]
fn ambiguous_or_invalid_lists_name_the_cause() {
    let long_entry = "a".repeat(MAX_ENTRY_BYTES + 1);
    let cases: [(&[&str], &str); 15] = [
        (&["a:4\nb:4"], "\"a:4\": 4 may be a port, or a process count"),
        (&["a:1023"], "as tcp://a:1023"),
        (&["#", "spare", "a", "b"], "\"$(cat FILE)\" with the quotes"),
        (&["a port=22"], "unexpected \"port=22\""),
        (&["slots=4 a"], "may follow a host"),
        (&["a slots=\nb"], "unexpected \"slots=b\""),
        (&["a:4:ifhn"], "expected a port"),
        (&["a:0"], "expected a port"),
        (&["user@a"], "\"user@a\": not a host name"),
        (&["../a"], "not a host name"),
        (&["a[3-1]"], "ascending range, not \"3-1\""),
        (&["a[1, 2]"], "closing bracket"),
        (&["a[0-18446744073709551615]"], "more than 100000 hosts"),
        (&["a[1-1000]b[1-1000]"], "more than 100000 hosts"),
        (&[&long_entry], "exceeds the limit"),
    ];
    for (arguments, expected) in cases {
        let error = parse_arguments(arguments).unwrap_err();
        assert!(error.contains(expected), "{expected}: {error}");
    }
}

#[test]
fn rack_applies_to_the_preceding_host_or_range() {
    let hosts =
        parse_host_list(&["a[1-2] slots=2 rack=R1\nb Rack = r2, B rack=r2".into()]).unwrap();
    let racks: Vec<_> = hosts.iter().map(|host| host.rack.as_deref().unwrap()).collect();
    assert_eq!(racks, ["r1", "r1", "r2"]);
    for (text, expected) in [
        ("a,b rack=1", "a has no rack"),
        ("a rack=1\nb", "b has no rack"),
        ("rack=1 a", "may follow each host"),
        ("a rack=", "may follow each host"),
        ("a rack=\nb rack=1", "may follow each host"),
        ("a rack=1 a rack=2", "a is in both rack 1 and rack 2"),
    ] {
        let error = parse_arguments(&[text]).unwrap_err();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

/// Returns a line of a host file, and its hosts.
fn draw_line(rng: &mut Rng, prefix: &str) -> (String, Vec<String>) {
    let (start, count, width) = (rng.usize(..120), rng.usize(1..12), rng.usize(..5));
    let port = if rng.bool() { format!(":{}", rng.u16(MIN_PLAIN_PORT..)) } else { String::new() };
    let numbers: Vec<_> =
        (start..start + count).map(|number| format!("{number:0width$}")).collect();
    let hosts: Vec<_> = numbers.iter().map(|number| format!("{prefix}{number}{port}")).collect();
    let mut line = match rng.u8(..3) {
        0 => format!("{prefix}[{}-{}]{port}", numbers[0], numbers[count - 1]),
        1 => format!("{prefix}[{}]{port}", numbers.join(",")),
        _ => hosts.join(rng.choice([",", ", ", ";", " ", "\t", "\n"]).unwrap()),
    };
    if port.is_empty() && rng.bool() {
        line += &format!(" {}", hosts[rng.usize(..count)].to_uppercase());
    }
    line += rng.choice(["", " slots=4", "\tslots = 2 max_slots=64"]).unwrap();
    line += rng.choice(["", " ", " # spare:4, x=y [", "#"]).unwrap();
    (line, hosts)
}

#[test]
fn every_spelling_gives_the_same_hosts() {
    for seed in 0..2000 {
        let mut rng = Rng::with_seed(seed);
        let (mut text, mut expected) =
            (rng.choice(["", "\u{feff}"]).unwrap().to_owned(), Vec::new());
        for index in 0..rng.usize(1..6) {
            let (line, hosts) = draw_line(&mut rng, &format!("rack{index}-n"));
            text += &(line + rng.choice(["\n", "\r\n", "\r", "\n\n", "\n# old\n"]).unwrap());
            expected.extend(hosts);
        }
        assert_eq!(parse_arguments(&[&text]).as_ref(), Ok(&expected), "seed {seed}: {text:?}");
        // The shell's splitting may hide the end of a comment, but never changes the result.
        match parse_arguments(&text.split_ascii_whitespace().collect::<Vec<_>>()) {
            Ok(hosts) => assert_eq!(hosts, expected, "seed {seed}: {text:?}"),
            Err(error) => assert!(error.contains("the comment"), "seed {seed}: {error}"),
        }
    }
}
