//! Temporary switches, which alternate variants on all nodes within one run.
//!
//! `SEQMAIL_EXPERIMENT` names a file such as `3000 - 0=1,8=2`: a period in milliseconds, and variants that each
//! apply for one period of the wall clock in turn. A variant lists `slot=value`, and other slots are 0.

use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

const SLOT_COUNT: usize = 64;
static VALUES: [AtomicU64; SLOT_COUNT] = [const { AtomicU64::new(0) }; SLOT_COUNT];

pub fn get_value(slot: usize) -> u64 {
    static START: Once = Once::new();
    START.call_once(|| {
        let Ok(path) = std::env::var("SEQMAIL_EXPERIMENT") else { return };
        load_variant(&path);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(load_variant(&path));
            }
        });
    });
    VALUES[slot].load(Relaxed)
}

/// Returns the time until the next second of the wall clock.
fn load_variant(path: &str) -> Duration {
    let millis = UNIX_EPOCH.elapsed().unwrap().as_millis() as usize;
    let text = std::fs::read_to_string(path).unwrap_or_default();
    if let [period, variants @ ..] = &text.split_whitespace().collect::<Vec<_>>()[..] {
        let variant = variants[millis / period.parse::<usize>().unwrap() % variants.len()];
        let mut values = [0; SLOT_COUNT];
        for (slot, value) in variant.split(',').filter_map(|pair| pair.split_once('=')) {
            values[slot.parse::<usize>().unwrap()] = value.parse().unwrap();
        }
        VALUES.iter().zip(values).for_each(|(slot, value)| slot.store(value, Relaxed));
    }
    Duration::from_millis(1001 - millis as u64 % 1000)
}
