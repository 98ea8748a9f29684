//! Temporary: logs the TCP state of a connection whose data makes no progress.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use super::{State, Transport};

#[derive(Default)]
pub struct StallTrace {
    /// The acknowledged bytes, and since when they have not changed with data waiting.
    sending: Option<(u64, Instant)>,
    unread: Option<(u64, Instant)>,
}

#[allow(unsafe_code)]
fn read_tcp_info(socket: &TcpStream) -> [u32; 64] {
    let (mut info, mut length) = ([0_u32; 64], 256);
    let (descriptor, pointer) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `info`.
    unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
    };
    info
}

fn update_wait(wait: &mut Option<(u64, Instant)>, total: Option<u64>, now: Instant) -> u128 {
    *wait = total.map(|total| wait.filter(|it| it.0 == total).unwrap_or((total, now)));
    wait.map_or(0, |it| (now - it.1).as_millis())
}

impl Transport {
    pub(super) fn trace_stalls(&mut self, now: Instant) {
        if now < self.next_trace_at
            || !seqmail_core::experiment::is_enabled()
            || self.connections.len() > 300
        {
            return;
        }
        self.next_trace_at = now + Duration::from_millis(45);
        let mut line_count = 0;
        for (_, connection) in &mut self.connections {
            let State::Connected(stream) = &connection.state else { continue };
            let info = read_tcp_info(stream.get_socket());
            let (queued, unread) =
                (stream.get_unsent_bytes(&connection.outgoing), stream.get_unread_bytes());
            let is_sending = queued > 0 || info[6] > 0 || info[36] > 0;
            let trace = &mut connection.stall_trace;
            let send_ms =
                update_wait(&mut trace.sending, is_sending.then_some(info[30].into()), now);
            let read_total = u64::from(info[32].wrapping_sub(unread as u32));
            let read_ms = update_wait(&mut trace.unread, (unread > 0).then_some(read_total), now);
            if (130..500).contains(&send_ms.max(read_ms)) && line_count < 2 {
                line_count += 1;
                let [_, ca_state, retransmits, probes] = info[0].to_ne_bytes();
                tracing::info!(
                    peer = ?stream.get_socket().peer_addr().ok(),
                    send_ms, read_ms, queued, unread,
                    can_write = stream.can_write(&connection.outgoing),
                    ca_state, retransmits, probes,
                    backoff = info[1] & 255, rto = info[2], mss = info[4], unacked = info[6], notsent = info[36],
                    last_sent = info[11], last_received = info[13], last_ack = info[14], cwnd = info[20],
                    pacing = info[26], snd_wnd = info[57], rcv_wnd = info[58],
                    "stalled connection"
                );
            }
        }
    }
}
