//! The host lists of `init` and `launch`.

use seqmail_cli::fuzzing::{Host, parse_host_list};

/// Takes the input as the list, and each of its bytes as a token of one. A result must be read back
/// unchanged from its plainest spelling.
pub fn fuzz_host_list(input: &[u8]) {
    const TOKENS: [&str; 21] = [
        "a", "B", "0", "1", "7640", "[", "]", "-", ",", ":", "::", " ", "\n", "#", "=", " slots=4",
        "tcp://", "[1-3]", ".", "\0", " rack=",
    ];
    let text: String = input.iter().map(|byte| TOKENS[usize::from(*byte) % TOKENS.len()]).collect();
    for text in [String::from_utf8_lossy(input).into_owned(), text] {
        let arguments: Vec<_> = text.split('\0').map(str::to_owned).collect();
        if let Ok(hosts) = parse_host_list(&arguments) {
            let entries: Vec<_> = hosts.iter().map(format_host).collect();
            assert_eq!(parse_host_list(&entries).unwrap(), hosts);
        }
    }
}

fn format_host(Host { name, port, rack }: &Host) -> String {
    let rack = rack.as_ref().map_or(String::new(), |rack| format!(" rack={rack}"));
    match port {
        Some(port) if name.contains(':') => format!("[{name}]:{port}{rack}"),
        Some(port) => format!("tcp://{name}:{port}{rack}"),
        None => format!("{name}{rack}"),
    }
}
