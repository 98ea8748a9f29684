//! Node addresses as users type them.

use std::net::Ipv6Addr;

/// The port of an address that has none.
pub(crate) const DEFAULT_PORT: u16 = 7640;

pub(crate) fn join_host_and_port(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

pub(crate) fn add_default_port(address: &str) -> String {
    let address = address.trim();
    if address.parse::<Ipv6Addr>().is_ok() || address.ends_with(']') || !address.contains(':') {
        join_host_and_port(address.trim_matches(['[', ']']), DEFAULT_PORT)
    } else {
        address.to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ipv6_addresses_get_brackets_and_a_port() {
        assert_eq!(add_default_port("::1"), "[::1]:7640");
        assert_eq!(add_default_port("[::1]"), "[::1]:7640");
        assert_eq!(add_default_port("[::1]:9"), "[::1]:9");
    }
}
