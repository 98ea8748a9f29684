//! An export's memory does not follow its number of rows.

mod support;

use seqmail_core::format::encode_value;

use self::support::{Counts, check_recording, export_outputs};

/// One test, because the limit is for the whole process.
#[test]
fn long_recording_and_keys_that_differ_between_rows_fit_a_fixed_limit() {
    check_recording(3_000_000);
    let build_counts = |index| {
        let mut random = fastrand::Rng::with_seed(index);
        let mut counts = Counts::new();
        for _ in 0..100 {
            let trie = counts.entry(random.u8(..10).to_string()).or_default();
            let leaf = trie.entry(random.u8(..)).or_default().entry(random.u8(..)).or_default();
            leaf.insert(random.u8(..), index);
        }
        encode_value(&counts)
    };
    assert_eq!(export_outputs("counts", 3000, build_counts, 1).len(), 1);
}
