//! Distributions on top of the seeded generator.

use std::time::Duration;

pub(crate) use fastrand::Rng;

pub(crate) trait Draw {
    /// Returns true with `probability`.
    fn draw_bool(&mut self, probability: f64) -> bool;
    /// Returns a value in `low..=high`, with each power of two about equally likely.
    fn draw_scaled(&mut self, low: usize, high: usize) -> usize;
    /// Like `draw_scaled`, in microseconds.
    fn draw_duration(&mut self, low: Duration, high: Duration) -> Duration;
}

impl Draw for Rng {
    fn draw_bool(&mut self, probability: f64) -> bool {
        self.f64() < probability
    }

    // Integer arithmetic only: `powf` differs between platforms, and would break replay.
    fn draw_scaled(&mut self, low: usize, high: usize) -> usize {
        let exponent = self.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        let start = if exponent == 0 { low } else { low.max(1 << exponent) };
        self.usize(start..=high.min((2 << exponent) - 1))
    }

    fn draw_duration(&mut self, low: Duration, high: Duration) -> Duration {
        let micros = self.draw_scaled(low.as_micros() as usize, high.as_micros() as usize);
        Duration::from_micros(micros as u64)
    }
}

pub(crate) const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
