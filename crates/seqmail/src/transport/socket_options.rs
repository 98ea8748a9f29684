//! The TCP options of every connection.

use std::io;

use mio::net::TcpStream;

/// The kernel accepts no more bytes while this many are unsent, which bounds a new frame's wait.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// From `linux/tcp.h`, since Linux 6.15. The `libc` crate lacks it.
#[cfg(target_os = "linux")]
const TCP_RTO_MIN_US: libc::c_int = 45;
/// That of an Ethernet jumbo frame.
#[cfg(target_os = "linux")]
const MAX_SMALL_SEGMENT_BYTES: u32 = 9000;

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    // Older and sandboxed kernels lack these options, which affect only latency.
    #[cfg(target_os = "linux")]
    {
        let options = socket2::SockRef::from(socket);
        let _ = options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let timeouts = list_min_timeouts_us(options.tcp_mss().unwrap_or(0));
        timeouts.iter().any(|timeout| set_tcp_option(socket, TCP_RTO_MIN_US, *timeout));
    }
    socket.set_nodelay(true)
}

/// Returns the minimum retransmission timeouts to try. A link carries one short burst for each round,
/// so a lost packet is often the last and waits for that timeout, by default at least 200 ms.
#[cfg(target_os = "linux")]
fn list_min_timeouts_us(segment_bytes: u32) -> &'static [libc::c_int] {
    if segment_bytes <= MAX_SMALL_SEGMENT_BYTES {
        // The kernel refuses less than two of its ticks, so one with 100 Hz needs the second value.
        &[5_000, 20_000]
    } else {
        // A frame is one packet, whose ACK can wait 40 ms for the peer's frame. A shorter timeout
        // would end that wait, and add a quarter to the node's packets.
        &[48_000]
    }
}

/// Returns whether the kernel has accepted `value`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_tcp_option(socket: &TcpStream, option: libc::c_int, value: libc::c_int) -> bool {
    use std::os::fd::AsRawFd;
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads `length` bytes of `value` during the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, pointer, length) == 0 }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[allow(unsafe_code)]
    fn get_tcp_option(socket: &TcpStream, option: libc::c_int) -> io::Result<libc::c_int> {
        let (mut value, mut length) = (0, size_of::<libc::c_int>() as libc::socklen_t);
        let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut value).cast());
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `value`.
        match unsafe {
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, option, pointer, &mut length)
        } {
            0 => Ok(value),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[test]
    fn retransmission_timeout_is_lowered_unless_the_kernel_lacks_the_option() {
        use socket2::{Domain, Socket, Type};
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for (segment_bytes, expected_us) in [(1460, 5_000..=20_000), (30_000, 48_000..=50_000)] {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.set_tcp_mss(segment_bytes).unwrap();
            socket.connect(&listener.local_addr().unwrap().into()).unwrap();
            let socket = TcpStream::from_std(socket.into());
            configure_socket(&socket).unwrap();
            match get_tcp_option(&socket, TCP_RTO_MIN_US) {
                Ok(timeout_us) => assert!(expected_us.contains(&timeout_us), "{timeout_us} us"),
                Err(error) => assert_eq!(error.raw_os_error(), Some(libc::ENOPROTOOPT)),
            }
        }
    }
}
