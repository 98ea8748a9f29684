use super::*;
use crate::format::handshake::NodeHello;
use crate::id::{Epoch, Incarnation};
use crate::placement::{Witnesses, build_genesis_table};

const FIRST: NodeId = NodeId(3);
const SECOND: NodeId = NodeId(4);
const MILLISECOND: Duration = Duration::from_millis(1);

struct Fixture {
    requests: WitnessRequests,
    table: Table,
    now: Instant,
    position: Position,
}

impl Fixture {
    fn new() -> Self {
        let hellos = [1, 2, 3, 4].map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: format!("machine{id}"),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&hellos).unwrap();
        for entry in &mut table.assignments {
            entry.witnesses = Witnesses::new([Some(FIRST), Some(SECOND)]);
        }
        let position = Position { epoch: Epoch(1), index: 0 };
        Self { requests: WitnessRequests::default(), table, now: Instant(0), position }
    }

    /// Returns the seal time.
    fn start_round(&mut self) -> Instant {
        self.position.index += 1;
        self.now = self.now + MILLISECOND * 100;
        self.now
    }

    fn replicate(&mut self, shard: u16, sealed_at: Instant, wait: Duration) {
        self.now = sealed_at + wait;
        self.requests.add_position(self.now, ShardId(shard), self.position, wait);
    }

    /// Returns each witness that is asked, with its number of shards.
    fn poll(&mut self, unreplicated: &[(ShardId, Instant)]) -> Vec<(NodeId, usize)> {
        self.requests.release_positions(self.now, None, unreplicated.iter().copied());
        let requests = self.requests.poll_requests(self.now, &self.table);
        requests.into_iter().map(|(node_id, floors)| (node_id, floors.len())).collect()
    }

    fn answer(&mut self, node_id: NodeId) {
        self.requests.handle_answer(self.now, node_id, &vec![(ShardId(0), self.position)]);
        (0..2).for_each(|shard| self.requests.handle_commit(ShardId(shard), self.position));
    }

    /// Returns the number of witnesses that are asked at once. All of them answer at once.
    fn run_round(&mut self) -> usize {
        let sealed_at = self.start_round();
        (0..2).for_each(|shard| self.replicate(shard, sealed_at, MILLISECOND));
        let requests = self.poll(&[]);
        requests.iter().for_each(|(node_id, _)| self.answer(*node_id));
        assert!(self.requests.is_idle());
        requests.len()
    }
}

#[test]
fn round_takes_one_request() {
    let mut fixture = Fixture::new();
    fixture.run_round();
    let sealed_at = fixture.start_round();
    fixture.replicate(0, sealed_at, MILLISECOND);
    assert_eq!(fixture.poll(&[(ShardId(1), sealed_at)]), []);
    fixture.replicate(1, sealed_at, MILLISECOND * 2);
    assert_eq!(fixture.poll(&[]), [(FIRST, 2)]);
    assert_eq!(fixture.poll(&[]), []);
}

#[test]
fn early_record_shares_the_request_of_the_rest_of_its_round() {
    let mut fixture = Fixture::new();
    fixture.run_round();
    let start = fixture.start_round();
    let [end, timeout] = [5, 50].map(|count| start + MILLISECOND * count);
    fixture.replicate(0, start, MILLISECOND);
    let mut release = |now, end, unreplicated: Option<_>| {
        fixture.requests.release_positions(now, Some(start..=end), unreplicated.into_iter())
    };
    assert_eq!(release(start + MILLISECOND, timeout, None), timeout);
    assert!((end..timeout).contains(&release(end, end, Some((ShardId(1), end)))));
    fixture.replicate(1, end, MILLISECOND);
    assert_eq!(fixture.poll(&[]), [(FIRST, 2)]);
}

#[test]
fn slow_backup_delays_other_shards_once() {
    let mut fixture = Fixture::new();
    fixture.run_round();
    for is_awaited in [true, false] {
        let sealed_at = fixture.start_round();
        let unreplicated = [(ShardId(1), sealed_at)];
        fixture.replicate(0, sealed_at, MILLISECOND);
        if is_awaited {
            fixture.now =
                fixture.requests.release_positions(fixture.now, None, unreplicated.into_iter());
            assert!(fixture.now - sealed_at < MILLISECOND * 3);
        }
        assert_eq!(fixture.poll(&unreplicated), [(FIRST, 1)]);
        fixture.answer(FIRST);
        fixture.replicate(1, sealed_at, MILLISECOND * 50);
        assert_eq!(fixture.poll(&[]), [(FIRST, 1)]);
        fixture.answer(FIRST);
    }
}

#[test]
fn late_witness_is_hedged_until_it_has_answered_in_time_again() {
    let mut fixture = Fixture::new();
    let sealed_at = fixture.start_round();
    fixture.replicate(0, sealed_at, MILLISECOND);
    assert_eq!(fixture.poll(&[]), [(FIRST, 1)]);
    fixture.now = fixture.requests.get_deadline(fixture.now);
    assert_eq!(fixture.poll(&[]), [(SECOND, 1)]);
    [SECOND, FIRST].into_iter().for_each(|node_id| fixture.answer(node_id));
    (0..HEDGED_REQUEST_COUNT).for_each(|_| assert_eq!(fixture.run_round(), 2));
    assert_eq!(fixture.run_round(), 1);
}

#[test]
fn request_is_repeated_after_a_link_reset_and_for_a_witness_that_is_named_again() {
    let mut fixture = Fixture::new();
    let primary = fixture.table.assignments[0].primary.unwrap();
    fixture.replicate(0, Instant(0), MILLISECOND);
    assert_eq!(fixture.poll(&[]), [(FIRST, 1)]);
    fixture.requests.handle_link_reset(FIRST);
    assert_eq!(fixture.poll(&[]), [(FIRST, 1)]);
    for node_id in [SECOND, FIRST] {
        fixture.table.assignments[0].witnesses = Witnesses::new([Some(node_id), None]);
        fixture.requests.handle_table(primary, &fixture.table);
        assert_eq!(fixture.poll(&[]), [(node_id, 1)]);
    }
}
