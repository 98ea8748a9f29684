//! Ports that stay free while their node is down.

use std::net::{IpAddr, Ipv4Addr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Result, ensure};

/// A TCP and UDP port outside the ephemeral range, so no outgoing connection takes it.
///
/// An abstract Unix socket is the lock between launchers: like the port it belongs to a network
/// namespace, and the kernel releases it however its owner ends.
pub struct PortReservation {
    port: u16,
    _lock: UnixDatagram,
}

impl PortReservation {
    /// Ignores the sockets on the port, which may be of a killed node that has not ended yet.
    pub fn try_lock(port: u16) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("seqmail-port-{port}")).ok()?;
        UnixDatagram::bind_addr(&name).ok().map(|lock| Self { port, _lock: lock })
    }

    pub fn get_port(&self) -> u16 {
        self.port
    }

    fn try_reserve(host: &str, port: u16) -> Option<Self> {
        // A node that has a host name for its address listens on every interface.
        let address = host.parse::<IpAddr>().unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        Self::try_lock(port).filter(|_| {
            TcpListener::bind((address, port)).is_ok() && UdpSocket::bind((address, port)).is_ok()
        })
    }
}

/// `host` is a name or an IP address of this host.
pub fn reserve_ports(
    host: &str,
    range: Option<RangeInclusive<u16>>,
    count: usize,
) -> Result<Vec<PortReservation>> {
    let ephemeral = read_ephemeral_range().unwrap_or(DEFAULT_EPHEMERAL_RANGE);
    let range = range.unwrap_or(FIRST_PORT..=u16::MAX);
    let mut ports: Vec<_> = range.clone().collect();
    // A random order avoids the ports of a cluster that has just ended, whose clients still dial.
    fastrand::shuffle(&mut ports);
    // Ephemeral ports come last, for a host on which that range covers everything.
    ports.sort_by_key(|port| ephemeral.contains(port));
    let reservations =
        ports.into_iter().filter_map(|port| PortReservation::try_reserve(host, port));
    let reservations: Vec<_> = reservations.take(count).collect();
    ensure!(
        reservations.len() == count,
        "only {} of {count} ports could be reserved on {host} in {range:?}: the others are in use, \
         or `ulimit -n` is too low",
        reservations.len()
    );
    Ok(reservations)
}

/// Most services listen on lower ports.
const FIRST_PORT: u16 = 12_000;
const DEFAULT_EPHEMERAL_RANGE: RangeInclusive<u16> = 32_768..=u16::MAX;

fn read_ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse);
    Some(bounds.next()?.ok()?..=bounds.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: &str = "127.0.0.1";

    #[test]
    fn reserved_port_accepts_a_listener_but_no_second_reservation() {
        let reservation = reserve_ports(HOST, None, 1).unwrap().remove(0);
        assert!(PortReservation::try_reserve(HOST, reservation.port).is_none());
        let _listener = TcpListener::bind((HOST, reservation.port)).unwrap();
        let _ping_socket = UdpSocket::bind((HOST, reservation.port)).unwrap();
        let port = reservation.port;
        drop(reservation);
        assert!(
            PortReservation::try_reserve(HOST, port).is_none(),
            "the listener still has the port"
        );
    }
}
