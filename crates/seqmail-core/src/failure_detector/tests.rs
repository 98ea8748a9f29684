use super::*;
use crate::format::peer::FrameHeader;
use crate::link::tests::{build_hello, build_links, build_table};

const TICK_MILLIS: usize = 50;
const LOCAL: NodeId = NodeId(2);
const PEER: NodeId = NodeId(1);

struct Monitor {
    detector: FailureDetector,
    links: Links,
    table: Table,
}

fn to_instant(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1000)
}

impl Monitor {
    fn new(node_count: u64) -> Self {
        let (links, config) = build_links();
        let table = build_table(&Vec::from_iter((1..=node_count).map(NodeId)));
        Self { detector: FailureDetector::new(config.timeouts.failure), links, table }
    }

    fn start_monitoring(&mut self, time: u64) {
        self.detector.handle_table(to_instant(time), &self.table, Some(LOCAL), &mut self.links);
        self.links.flush(to_instant(time), Some(&self.table), false, |_| Vec::new());
    }

    fn accept_link(&mut self, time: u64, peer: NodeId) {
        let connection = self.links.accept_connection(to_instant(time));
        let frame = build_hello(peer, Some(LOCAL)).encode();
        self.links.identify_frame(to_instant(time), connection, &frame, Some(&self.table));
    }

    /// Returns the first tick from `start` on in which `PEER` is a suspect. `has_pong` tells whether a
    /// partner answers pings.
    fn find_suspicion_time(&mut self, start: u64, has_pong: impl Fn(NodeId) -> bool) -> u64 {
        let Self { detector, links, table } = self;
        let is_suspected = |time: &u64| {
            let now = to_instant(*time);
            for (_, partner) in detector.partners.iter_mut().filter(|(peer, _)| has_pong(**peer)) {
                partner.handle_pong(now);
            }
            detector.handle_tick(now, Duration::ZERO, None, links);
            detector.check_partners(now, table, links);
            detector.find_suspects(now, links, table).iter().any(|(peer, _)| *peer == PEER)
        };
        (start..).step_by(TICK_MILLIS).find(is_suspected).unwrap()
    }
}

#[test]
fn timeout_of_a_new_partner_starts_with_its_role() {
    let mut monitor = Monitor::new(3);
    monitor.accept_link(0, PEER);
    monitor.links.request_echo(to_instant(0), PEER);
    monitor.start_monitoring(1000);
    assert_eq!(monitor.find_suspicion_time(1000, |_| false), 1850);
}

#[test]
fn only_the_first_handshake_restarts_the_timeout() {
    let mut monitor = Monitor::new(3);
    monitor.start_monitoring(0);
    monitor.accept_link(500, PEER);
    monitor.accept_link(700, PEER);
    assert_eq!(monitor.find_suspicion_time(700, |_| false), 1350);
}

#[test]
fn timeout_follows_the_load_factor_of_the_partner() {
    let times = [1, 4].map(|load_factor| {
        let mut monitor = Monitor::new(3);
        monitor.start_monitoring(0);
        monitor.accept_link(0, PEER);
        let header = FrameHeader { load_factor, ..Default::default() };
        monitor.links.handle_header(to_instant(0), PEER, &header);
        monitor.find_suspicion_time(0, |_| false)
    });
    assert_eq!(times, [850, 3250]);
}

#[test]
fn timeout_grows_only_while_most_partners_are_late_and_answer_pings() {
    let times = [0, 2, 4].map(|answering_count| {
        let mut monitor = Monitor::new(5);
        monitor.start_monitoring(0);
        let peers = [1, 3, 4, 5].map(NodeId);
        peers.iter().for_each(|peer| monitor.accept_link(0, *peer));
        monitor.find_suspicion_time(0, |peer| peers[..answering_count].contains(&peer))
    });
    assert_eq!(times, [850, 850, 25_650]);
}

#[test]
fn timeout_returns_to_its_setting_soon_after_one_long_delay() {
    let mut monitor = Monitor::new(3);
    monitor.start_monitoring(0);
    let Monitor { detector, links, .. } = &mut monitor;
    for partner in detector.partners.values_mut() {
        partner.last_progress_at = Some(to_instant(0));
        partner.handle_pong(to_instant(30_000));
    }
    let has_usual_timeout = |time: &u64| {
        detector.handle_tick(to_instant(*time), Duration::ZERO, None, links);
        links.get_failure_timeout() == detector.failure_timeout
    };
    let time = (30_000..).step_by(TICK_MILLIS).find(has_usual_timeout).unwrap();
    assert!((32_000..35_500).contains(&time), "{time}");
}
