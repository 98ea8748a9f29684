//! The TCP options of every connection.

use std::io;

use mio::net::TcpStream;

/// The kernel accepts no more bytes while this many are unsent, which bounds a new frame's wait.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// From `linux/tcp.h`, since Linux 6.15. The `libc` crate lacks it.
#[cfg(target_os = "linux")]
const TCP_RTO_MIN_US: libc::c_int = 45;
/// A link carries one short burst for each round, so a lost packet is often the last and waits for
/// the retransmission timeout, by default at least 200 ms. The kernel keeps its delayed ACKs below
/// this minimum. It refuses less than two of its ticks, so 100 Hz kernels need the second value.
#[cfg(target_os = "linux")]
const MIN_RETRANSMISSION_TIMEOUTS_US: [libc::c_int; 2] = [5_000, 20_000];

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    // Older and sandboxed kernels lack these options, which affect only latency.
    #[cfg(target_os = "linux")]
    {
        let _ = socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let mut timeouts = MIN_RETRANSMISSION_TIMEOUTS_US.into_iter();
        timeouts.any(|timeout| set_tcp_option(socket, TCP_RTO_MIN_US, timeout));
    }
    socket.set_nodelay(true)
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
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        configure_socket(&socket).unwrap();
        match get_tcp_option(&socket, TCP_RTO_MIN_US) {
            Ok(timeout_us) => assert!((5_000..=20_000).contains(&timeout_us), "{timeout_us} us"),
            Err(error) => assert_eq!(error.raw_os_error(), Some(libc::ENOPROTOOPT)),
        }
    }
}
