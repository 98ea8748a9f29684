//! Entry points for `fuzz/` into decoders that are private to this crate.

use bytes::Bytes;

use crate::id::{Epoch, Position};
use crate::image::{ShardImage, ShardLog, StagedCopy};

/// Applies each update as a backup would. What is accepted must also transfer to another replica,
/// as a delta and as a full copy, with the same result.
pub fn apply_updates(updates: impl Iterator<Item = Bytes>) {
    let mut log = ShardLog::new(ShardImage::default());
    let mut standby = ShardLog::new(ShardImage::default());
    for (index, operations) in (1..).zip(updates) {
        let (base, end) = (log.image.position, Position { epoch: Epoch(1), index });
        let _ = StagedCopy::new(end).push(&operations);
        if log.image.apply_update(Some(base), end, &operations).is_err() {
            return;
        }
        let _ = log.image.validate_chunks();
        let (base, delta) = build_transfer(&mut log, standby.image.position);
        standby.image.apply_update(base, end, &delta).expect("a delta applies");
    }
    let mut staged = StagedCopy::new(log.image.position);
    staged.push(&build_transfer(&mut log, Position::default()).1).expect("a full copy applies");
    let copy = staged.finish().expect("a full copy is whole");
    let list_states = |image: ShardImage| -> Vec<_> {
        let states = image.actors.into_iter().map(|actor| (actor.id, actor.state));
        states.map(|(id, state)| (id, state.map(|mut state| state.get_bytes().clone()))).collect()
    };
    let expected = list_states(log.image);
    assert_eq!(list_states(standby.image), expected);
    assert_eq!(list_states(copy), expected);
}

fn build_transfer(log: &mut ShardLog, position: Position) -> (Option<Position>, Bytes) {
    let (header, body) = log.build_transfer(position).take_fragment(usize::MAX);
    (header.base, body.concat().into())
}
