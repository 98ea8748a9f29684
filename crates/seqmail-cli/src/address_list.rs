//! Node addresses as users type them.

use std::net::Ipv6Addr;

/// The port of an address that has none.
pub(crate) const DEFAULT_PORT: u16 = 7640;

/// Splits at commas, semicolons and whitespace. `ClusterFile` validates the result.
pub(crate) fn parse_address_list(arguments: &[String]) -> Vec<String> {
    let is_separator = |character: char| ",;".contains(character) || character.is_whitespace();
    (arguments.iter().flat_map(|argument| argument.split(is_separator)))
        .filter(|address| !address.is_empty())
        .map(add_default_port)
        .collect()
}

pub(crate) fn add_default_port(address: &str) -> String {
    let address = address.trim();
    if address.parse::<Ipv6Addr>().is_ok() {
        format!("[{address}]:{DEFAULT_PORT}")
    } else if address.ends_with(']') || !address.contains(':') {
        format!("{address}:{DEFAULT_PORT}")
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
