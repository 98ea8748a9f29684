//! The measurements of a `lock-step` or `churn` actor.

use serde::{Deserialize, Serialize};

use super::latency::{Bucket, Recorder, SampleKey};
use super::workload::Workload;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Meter {
    /// Votes that were handled during the measured window.
    pub measured_count: u64,
    pub max_latency: u64,
}

impl Meter {
    /// Notes that `count` votes, awaited since `start_time`, were handled at `now`.
    #[inline]
    pub fn record_votes(&mut self, workload: &Workload, start_time: u64, now: u64, count: u32) {
        thread_local! {
            static RECORDER: Recorder = Recorder::register();
        }
        let window = workload.get_measured_window();
        if window.contains(&now) {
            self.measured_count += u64::from(count);
        }
        if window.contains(&start_time) && (workload.is_ticking() || now < window.end) {
            let latency = now.saturating_sub(start_time);
            self.max_latency = self.max_latency.max(latency);
            let second = ((start_time - window.start) / 1_000_000) as u32;
            let key = SampleKey::Latency { second, bucket: Bucket::from_micros(latency) };
            RECORDER.with(|recorder| recorder.record(key, count));
        }
    }
}
