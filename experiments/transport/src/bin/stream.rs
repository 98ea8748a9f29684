//! CPU cost of the production transport between two threads.
//!
//! Usage: stream FRAME_BYTES CONNECTIONS RETAINED_MIB [PART_BYTES]. Each round sends one frame on
//! each connection and waits for a reply to the last. The receiver retains the latest frames.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{Frame, NetworkCommand, NetworkEvent};
use transport_experiments::cluster_file::ClusterFile;
use transport_experiments::get_cpu_ns;
use transport_experiments::transport::{Transport, bind_listener};

fn get_rss_kib() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    4 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap()
}

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|text| text.parse().unwrap()).collect();
    let (size, connection_count, retained_bytes) = (arguments[0], arguments[1], arguments[2] << 20);
    let part_bytes = arguments.get(3).copied().unwrap_or(size);
    let cluster = ClusterFile::generate(vec!["127.0.0.1:1".into(), "127.0.0.1:2".into()]).unwrap();
    let listener = bind_listener("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut server = Transport::new(&cluster, Some(listener)).unwrap();
    let mut client = Transport::new(&cluster, None).unwrap();
    std::thread::spawn(move || {
        let (mut events, mut retained, mut next_id, mut count) = (Vec::new(), VecDeque::new(), 0, 0);
        loop {
            server.poll(None, &mut events).unwrap();
            server.adopt_connections(|| { next_id += 1; ConnectionId(next_id) });
            for event in events.drain(..) {
                if let NetworkEvent::Received { connection, frame } = event {
                    assert_eq!(frame.len(), size);
                    retained.push_back(frame);
                    if retained.len() * size > retained_bytes { retained.pop_front(); }
                    count += 1;
                    if count % connection_count == 0 {
                        server.execute(NetworkCommand::Send { connection, frame: vec![1].into() });
                    }
                }
            }
            server.flush(&mut events);
        }
    });
    let source = Bytes::from(vec![7; (8 << 20).max(2 * size)]);
    let (start_rss, start_cpu) = (get_rss_kib(), get_cpu_ns());
    for id in 0..connection_count as u64 {
        client.execute(NetworkCommand::Connect { connection: ConnectionId(id), address: address.clone() });
    }
    let (mut events, mut offset, mut call_times) = (Vec::new(), 0, Vec::new());
    let mut run_round = |call_times: &mut Vec<u128>| {
        for id in 0..connection_count as u64 {
            offset = (offset + size) % (source.len() - size);
            let parts = (0..size).step_by(part_bytes).map(|start| source.slice(offset + start..offset + size.min(start + part_bytes))).collect();
            client.execute(NetworkCommand::Send { connection: ConnectionId(id), frame: Frame { parts } });
        }
        let start = Instant::now();
        client.flush(&mut events);
        call_times.push(start.elapsed().as_micros());
        loop {
            client.poll(None, &mut events).unwrap();
            let mut is_done = false;
            for event in events.drain(..) {
                assert!(!matches!(event, NetworkEvent::Closed { .. }), "{event:?}");
                is_done |= matches!(event, NetworkEvent::Received { .. });
            }
            if is_done { break; }
        }
    };
    run_round(&mut Vec::new());
    let setup_us = (get_cpu_ns() - start_cpu) / 1e3 / connection_count as f64;
    let kib_per_end = (get_rss_kib() - start_rss) as f64 / 2.0 / connection_count as f64;
    let round_count = ((1_000_000_000 / size).min(50_000) / connection_count).max(3);
    (0..round_count / 3).for_each(|_| run_round(&mut Vec::new()));
    let start = get_cpu_ns();
    (0..round_count).for_each(|_| run_round(&mut call_times));
    let frame_ns = (get_cpu_ns() - start) / (round_count * connection_count) as f64;
    call_times.sort();
    println!("{:.3} ns/B {frame_ns:.0} ns/frame; median flush {} us; setup {setup_us:.0} us {kib_per_end:.1} KiB/end", frame_ns / size as f64, call_times[call_times.len() / 2]);
}
