//! The dashboard's plots of the recorded scalars. The driver keeps them in a file of its launch, so
//! that no viewer is part of the run. A new driver rebuilds them from the stored rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use seqmail::RecordedRow;
use serde::{Deserialize, Serialize};

use super::history::find_latest_launch;
use super::records::LaunchDirectory;
use super::shared_file::read_record;

/// Beyond it, each point covers twice as many steps.
const MAX_POINT_COUNT: usize = 1024;
/// Actors are at different steps, so this many of the last points may still lack rows.
const MAX_LAG_POINTS: usize = 8;

/// The last step of some rows, and their mean, minimum and maximum. A single step has none if any value
/// is not finite. A point of several steps omits those values.
type Point = (u64, Option<[f64; 3]>);

/// One scalar attribute of one recorder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    pub recorder: String,
    pub attribute: String,
    /// The last is that of a single step.
    pub points: Vec<Point>,
    /// The most steps that one point covers. Zero in a file of an earlier release.
    #[serde(default)]
    pub steps_per_point: u64,
    /// The steps of the points whose rows have a value that is not finite.
    #[serde(default)]
    pub non_finite_steps: Vec<u64>,
}

#[derive(Default)]
pub struct Plots {
    state: Mutex<State>,
    /// Held while the file is written, so that an older content cannot replace a newer one.
    saved_scalar_count: Mutex<u64>,
}

#[derive(Default)]
struct State {
    /// By recorder and attribute.
    series: BTreeMap<String, BTreeMap<String, Series>>,
    scalar_count: u64,
    /// Of all recorders, also those without a scalar.
    row_count: u64,
}

#[derive(Default)]
struct Series {
    /// By `step >> shift`.
    buckets: BTreeMap<u64, Bucket>,
    shift: u32,
    /// A bucket for each of the last `MAX_POINT_COUNT` steps.
    recent_steps: BTreeMap<u64, Bucket>,
}

#[derive(Clone, Copy)]
struct Bucket {
    first_step: u64,
    last_step: u64,
    count: u64,
    /// The values that the following fields cover.
    finite_count: u64,
    sum: f64,
    min: f64,
    max: f64,
}

#[derive(Serialize, Deserialize)]
struct PlotFile {
    curves: Vec<Curve>,
}

impl Plots {
    /// Rows may come in any order. Returns whether this one has a scalar.
    pub fn add_row(&self, recorder: &str, payload: &[u8]) -> bool {
        let (mut state, mut has_scalar) = (lock_mutex(&self.state), false);
        state.row_count += 1;
        // The export reports an invalid row.
        let Ok(RecordedRow { step, arrays }) = RecordedRow::decode(payload) else { return false };
        for array in arrays.iter().filter(|array| array.shape.is_empty()) {
            let series = get_or_insert(get_or_insert(&mut state.series, recorder), array.name);
            array.iter_numbers().for_each(|number| series.add_value(step, number.to_float()));
            (state.scalar_count, has_scalar) = (state.scalar_count + 1, true);
        }
        has_scalar
    }

    pub fn skip_rows(&self, count: u64) {
        lock_mutex(&self.state).row_count += count;
    }

    /// Returns how many rows have been added or skipped.
    pub fn get_row_count(&self) -> u64 {
        lock_mutex(&self.state).row_count
    }

    /// Unless the run `is_complete`, it leaves out the last points while they lack rows, and does
    /// nothing if no scalar has been added since the last call.
    pub fn save_curves(&self, launch: &LaunchDirectory, is_complete: bool) -> Result<()> {
        let mut saved_scalar_count = lock_mutex(&self.saved_scalar_count);
        let scalar_count = lock_mutex(&self.state).scalar_count;
        if scalar_count != *saved_scalar_count || (is_complete && scalar_count > 0) {
            let file = PlotFile { curves: self.list_curves(is_complete) };
            launch.writer.replace_record(&get_file_path(launch), &file)?;
            *saved_scalar_count = scalar_count;
        }
        Ok(())
    }

    fn list_curves(&self, is_complete: bool) -> Vec<Curve> {
        let state = lock_mutex(&self.state);
        let curves = state.series.iter().flat_map(|(recorder, attributes)| {
            attributes.iter().map(|(attribute, series)| {
                let buckets = series.list_buckets(is_complete);
                let non_finite = buckets.iter().filter(|it| it.finite_count < it.count);
                Curve {
                    recorder: recorder.clone(),
                    attribute: attribute.clone(),
                    points: buckets.iter().map(Bucket::build_point).collect(),
                    steps_per_point: 1 << series.shift,
                    non_finite_steps: non_finite.map(|bucket| bucket.last_step).collect(),
                }
            })
        });
        curves.collect()
    }
}

/// Returns the curves of the latest launch, or none if the run has no launch yet.
pub fn read_run_curves(run_directory: &Path) -> Result<Vec<Curve>> {
    let latest = run_directory.exists().then(|| find_latest_launch(run_directory)).transpose()?;
    let Some((launch, _)) = latest.flatten() else { return Ok(Vec::new()) };
    Ok(read_record(&get_file_path(&launch))?.map_or(Vec::new(), |file: PlotFile| file.curves))
}

impl Series {
    /// Ends with single steps, up to the last that has all its rows.
    fn list_buckets(&self, is_complete: bool) -> Vec<Bucket> {
        let lagging = self.buckets.values().rev().take(MAX_LAG_POINTS).next_back();
        let first_step = lagging.map_or(0, |bucket| bucket.first_step);
        let recent = self.recent_steps.range(first_step..).map(|(_, bucket)| bucket).rev();
        // Of equal counts, this is the latest step.
        let recent = recent.take(if is_complete { 1 } else { usize::MAX });
        let Some(last) = recent.min_by_key(|it| Reverse(it.count)) else { return Vec::new() };
        let merged = self.buckets.values().take_while(|it| it.last_step < last.last_step);
        let start = merged.clone().last().map_or(0, |bucket| bucket.last_step + 1);
        merged
            .chain(self.recent_steps.range(start..=last.last_step).map(|it| it.1))
            .copied()
            .collect()
    }

    fn add_value(&mut self, step: u64, value: f64) {
        let bucket = Bucket::new(step, value);
        bucket.add_to(&mut self.buckets, self.shift);
        while self.buckets.len() > MAX_POINT_COUNT {
            self.shift += 1;
            for bucket in std::mem::take(&mut self.buckets).into_values() {
                bucket.add_to(&mut self.buckets, self.shift);
            }
        }
        bucket.add_to(&mut self.recent_steps, 0);
        if self.recent_steps.len() > MAX_POINT_COUNT {
            self.recent_steps.pop_first();
        }
    }
}

impl Bucket {
    fn new(step: u64, value: f64) -> Self {
        let (finite_count, [sum, min, max]) = match value.is_finite() {
            true => (1, [value; 3]),
            false => (0, [0.0, f64::INFINITY, f64::NEG_INFINITY]),
        };
        Self { first_step: step, last_step: step, count: 1, finite_count, sum, min, max }
    }

    fn add_to(self, buckets: &mut BTreeMap<u64, Self>, shift: u32) {
        let merge = |bucket: &mut Self| {
            bucket.first_step = bucket.first_step.min(self.first_step);
            bucket.last_step = bucket.last_step.max(self.last_step);
            bucket.count += self.count;
            bucket.finite_count += self.finite_count;
            bucket.sum += self.sum;
            (bucket.min, bucket.max) = (bucket.min.min(self.min), bucket.max.max(self.max));
        };
        buckets.entry(self.last_step >> shift).and_modify(merge).or_insert(self);
    }

    fn build_point(&self) -> Point {
        let mean = self.sum / self.finite_count as f64;
        let is_gap = self.first_step == self.last_step && self.finite_count < self.count;
        (self.last_step, (mean.is_finite() && !is_gap).then_some([mean, self.min, self.max]))
    }
}

fn get_file_path(launch: &LaunchDirectory) -> PathBuf {
    launch.get_path().join("plots.json")
}

/// Unlike `entry`, it allocates only for a new key.
fn get_or_insert<'a, V: Default>(map: &'a mut BTreeMap<String, V>, key: &str) -> &'a mut V {
    if !map.contains_key(key) {
        map.insert(key.to_owned(), V::default());
    }
    map.get_mut(key).expect("the map has the key")
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_points(series: &Series, is_complete: bool) -> Vec<Point> {
        series.list_buckets(is_complete).iter().map(Bucket::build_point).collect()
    }

    #[test]
    fn long_series_keeps_its_means_and_extremes_in_few_points() {
        let mut series = Series::default();
        for step in (0..4 * MAX_POINT_COUNT as u64).rev() {
            series.add_value(step, step as f64);
            series.add_value(step, if step == 5 { f64::NAN } else { step as f64 + 1.0 });
        }
        let points = list_points(&series, false);
        assert_eq!(points.len(), MAX_POINT_COUNT + 3);
        let expected = [(3, [2.0, 0.0, 4.0]), (7, [6.0, 4.0, 8.0]), (11, [10.0, 8.0, 12.0])];
        assert_eq!(points[..3], expected.map(|(step, values)| (step, Some(values))));
    }

    #[test]
    fn recurring_nan_leaves_the_curve_and_is_a_gap_only_in_its_own_step() {
        let mut series = Series::default();
        for step in 0..=20_000 {
            series.add_value(step, 1.0);
            series.add_value(step, if step % 20 == 0 { f64::NAN } else { 1.0 });
        }
        let mut points = list_points(&series, true);
        assert_eq!(points.pop(), Some((20_000, None)));
        assert!(points.iter().all(|(_, values)| *values == Some([1.0; 3])));
    }

    #[test]
    fn last_point_of_a_long_series_is_the_last_step_that_all_actors_have() {
        let mut series = Series::default();
        for step in (0..20_032).flat_map(|step| [step; 2]).chain([20_032]) {
            series.add_value(step, if step < 20_010 { 0.1 } else { 0.001 });
        }
        assert_eq!(list_points(&series, false).pop(), Some((20_031, Some([0.001; 3]))));
    }

    #[test]
    fn curve_of_every_tenth_step_continues_after_actors_are_removed() {
        let mut series = Series::default();
        for step in (0..=12_000).step_by(10) {
            (0..if step < 11_000 { 4 } else { 2 }).for_each(|_| series.add_value(step, 1.0));
        }
        assert_eq!(list_points(&series, false).pop().unwrap().0, 12_000);
    }

    #[test]
    fn last_steps_appear_once_all_actors_have_them() {
        let mut series = Series::default();
        [0, 0, 0, 1, 1, 1, 2, 2, 3].into_iter().for_each(|step| series.add_value(step, 1.0));
        assert_eq!([false, true].map(|it| list_points(&series, it).len()), [2, 4]);
    }
}
