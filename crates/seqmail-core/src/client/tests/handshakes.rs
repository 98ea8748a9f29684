//! Handshakes over a network with long round trips.

use super::*;

#[test]
fn handshake_timeout_grows_until_a_slow_handshake_fits() {
    let mut script = Script::with_cluster(Some(NAME));
    script.nodes.iter_mut().for_each(|node| node.mode = Mode::Silent);
    let (mut dial_times, mut max_age) = (BTreeMap::new(), Duration::ZERO);
    for _ in 0..400 {
        script.advance(100);
        for connection in script.connections.keys() {
            max_age =
                max_age.max(script.now - *dial_times.entry(*connection).or_insert(script.now));
        }
    }
    assert!((7..=8).contains(&max_age.as_secs()), "{max_age:?}");
}
