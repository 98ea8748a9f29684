//! Node addresses as users type them.

use std::net::Ipv6Addr;

/// The port of an address that has none.
pub(crate) const DEFAULT_PORT: u16 = 7640;

/// `ClusterFile` validates the result.
pub(crate) fn parse_address_list(arguments: &[String]) -> Vec<String> {
    split_list(arguments).map(add_default_port).collect()
}

/// Splits at commas, semicolons and whitespace. `$(cat FILE)` may bring a byte order mark.
pub(crate) fn split_list(arguments: &[String]) -> impl Iterator<Item = &str> {
    let is_separator =
        |character: char| ",;\u{feff}".contains(character) || character.is_whitespace();
    let entries = arguments.iter().flat_map(move |argument| argument.split(is_separator));
    entries.filter(|entry| !entry.is_empty())
}

pub(crate) fn join_host_and_port(host: &str, port: u16) -> String {
    match host.parse::<Ipv6Addr>() {
        Ok(_) => format!("[{host}]:{port}"),
        Err(_) => format!("{host}:{port}"),
    }
}

pub(crate) fn add_default_port(address: &str) -> String {
    let address = address.trim();
    if address.parse::<Ipv6Addr>().is_ok() || address.ends_with(']') || !address.contains(':') {
        join_host_and_port(address, DEFAULT_PORT)
    } else {
        address.to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_separator_gives_the_same_list() {
        let spellings: [&[&str]; 4] =
            [&["a,b:1,c"], &["a, b:1, c,"], &["a,", "b:1", "c"], &["a\r\nb:1;\tc\n"]];
        for spelling in spellings {
            let arguments: Vec<_> = spelling.iter().map(|text| text.to_string()).collect();
            assert_eq!(parse_address_list(&arguments), ["a:7640", "b:1", "c:7640"]);
        }
    }

    #[test]
    fn ipv6_addresses_get_brackets_and_a_port() {
        assert_eq!(add_default_port("::1"), "[::1]:7640");
        assert_eq!(add_default_port("[::1]"), "[::1]:7640");
        assert_eq!(add_default_port("[::1]:9"), "[::1]:9");
    }
}
