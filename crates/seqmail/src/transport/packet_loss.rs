//! Counts the segments that this process's connections have lost. The machine's counters would not do:
//! they include other nodes, and a tunnel's own segments can outnumber a node's twenty times.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use super::close_on_fork::lock_descriptors;

/// Each takes a system call. The lowest descriptors include the first partners' connections.
const MAX_CONNECTION_COUNT: usize = 48;

/// The totals of each sampled connection at one time.
#[derive(Default)]
pub struct SegmentTotals(BTreeMap<RawFd, SegmentCounts>);

#[derive(Clone, Copy)]
struct SegmentCounts {
    /// Data segments, with their retransmissions.
    sent_count: i64,
    /// The retransmissions that the peer has not reported as duplicates.
    lost_count: i64,
}

impl SegmentTotals {
    pub fn read() -> Self {
        let descriptors = lock_descriptors();
        let counts = descriptors.iter().filter_map(|it| Some((*it, read_segment_counts(*it)?)));
        Self(counts.take(MAX_CONNECTION_COUNT).collect())
    }

    /// Returns the segments since `earlier` that were sent for the first time, and again after a loss.
    /// The connection with the most losses does not count, because those may be the peer's fault.
    pub fn count_since(&self, earlier: &Self) -> [u64; 2] {
        let differences = self.0.iter().filter_map(|(descriptor, counts)| {
            let earlier =
                earlier.0.get(descriptor).filter(|it| it.sent_count <= counts.sent_count)?;
            Some((counts.lost_count - earlier.lost_count, counts.sent_count - earlier.sent_count))
        });
        let worst = differences.clone().max().filter(|(lost_count, _)| *lost_count > 0);
        let (worst_lost_count, worst_sent_count) = worst.unwrap_or_default();
        let lost_count = differences.clone().map(|it| it.0).sum::<i64>() - worst_lost_count;
        let sent_count = differences.map(|it| it.1).sum::<i64>() - worst_sent_count;
        [sent_count - lost_count, lost_count].map(|count| count.max(0) as u64)
    }
}

/// Returns `None` unless `descriptor` is a TCP socket whose peer still answers.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn read_segment_counts(descriptor: RawFd) -> Option<SegmentCounts> {
    /// A connection with this many timeouts in a row is more likely cut than lossy.
    const MAX_TIMEOUT_COUNT: u8 = 2;
    // SAFETY: the structure has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    let result = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
    };
    let has_counts = length as usize > std::mem::offset_of!(libc::tcp_info, tcpi_dsack_dups);
    (result == 0 && has_counts && info.tcpi_retransmits < MAX_TIMEOUT_COUNT).then(|| {
        SegmentCounts {
            sent_count: info.tcpi_data_segs_out.into(),
            lost_count: i64::from(info.tcpi_total_retrans) - i64::from(info.tcpi_dsack_dups),
        }
    })
}

#[cfg(not(target_os = "linux"))]
fn read_segment_counts(_descriptor: RawFd) -> Option<SegmentCounts> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_totals(counts: &[(i64, i64)]) -> SegmentTotals {
        let counts =
            counts.iter().map(|&(sent_count, lost_count)| SegmentCounts { sent_count, lost_count });
        SegmentTotals((0..).zip(counts).collect())
    }

    #[test]
    fn losses_count_only_beyond_the_worst_connection() {
        let earlier = build_totals(&[(100, 10); 4]);
        let count_segments = |counts| build_totals(counts).count_since(&earlier);
        assert_eq!(count_segments(&[(200, 40), (200, 10), (200, 10), (200, 10)]), [300, 0]);
        // The last descriptor belongs to a new connection.
        assert_eq!(count_segments(&[(200, 40), (200, 30), (200, 25), (50, 20)]), [165, 35]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn kernel_counts_the_data_segments_of_a_connection() {
        use std::io::{Read, Write};
        use std::net::{TcpListener, TcpStream, UdpSocket};
        use std::os::fd::AsRawFd;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"x").unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0]).unwrap();
        assert!(read_segment_counts(client.as_raw_fd()).unwrap().sent_count >= 1);
        assert!(read_segment_counts(UdpSocket::bind("127.0.0.1:0").unwrap().as_raw_fd()).is_none());
    }
}
