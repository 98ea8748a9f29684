//! The dashboard's plots of the recorded scalars. The driver keeps them in a file of its launch, so
//! that no viewer is part of the run. A new driver rebuilds them from the stored rows.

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

/// The last step of some rows, and their mean, minimum and maximum unless a value is not finite.
type Point = (u64, Option<[f64; 3]>);

/// One scalar attribute of one recorder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    pub recorder: String,
    pub attribute: String,
    pub points: Vec<Point>,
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
}

#[derive(Clone, Copy)]
struct Bucket {
    last_step: u64,
    count: u64,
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
            attributes.iter().map(|(attribute, series)| Curve {
                recorder: recorder.clone(),
                attribute: attribute.clone(),
                points: series.list_points(is_complete),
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
    fn list_points(&self, is_complete: bool) -> Vec<Point> {
        let recent = self.buckets.values().rev().take(if is_complete { 0 } else { MAX_LAG_POINTS });
        let full_count = recent.clone().map(|bucket| bucket.count).max().unwrap_or(0);
        let partial_count = recent.take_while(|bucket| bucket.count < full_count).count();
        let buckets = self.buckets.values().take(self.buckets.len() - partial_count);
        buckets.map(Bucket::build_point).collect()
    }

    fn add_value(&mut self, step: u64, value: f64) {
        self.add_bucket(Bucket { last_step: step, count: 1, sum: value, min: value, max: value });
        while self.buckets.len() > MAX_POINT_COUNT {
            self.shift += 1;
            std::mem::take(&mut self.buckets).into_values().for_each(|it| self.add_bucket(it));
        }
    }

    fn add_bucket(&mut self, other: Bucket) {
        let merge = |bucket: &mut Bucket| {
            bucket.last_step = bucket.last_step.max(other.last_step);
            (bucket.count, bucket.sum) = (bucket.count + other.count, bucket.sum + other.sum);
            (bucket.min, bucket.max) = (bucket.min.min(other.min), bucket.max.max(other.max));
        };
        self.buckets.entry(other.last_step >> self.shift).and_modify(merge).or_insert(other);
    }
}

impl Bucket {
    fn build_point(&self) -> Point {
        let values = [self.sum / self.count as f64, self.min, self.max];
        (self.last_step, self.sum.is_finite().then_some(values))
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

    #[test]
    fn long_series_keeps_its_means_and_extremes_in_few_points() {
        let mut series = Series::default();
        for step in (0..4 * MAX_POINT_COUNT as u64).rev() {
            series.add_value(step, step as f64);
            series.add_value(step, if step == 5 { f64::NAN } else { step as f64 + 1.0 });
        }
        let points = series.list_points(false);
        assert_eq!(points.len(), MAX_POINT_COUNT);
        let expected = [(3, Some([2.0, 0.0, 4.0])), (7, None), (11, Some([10.0, 8.0, 12.0]))];
        assert_eq!(points[..3], expected);
    }

    #[test]
    fn last_steps_appear_once_all_actors_have_them() {
        let mut series = Series::default();
        [0, 0, 0, 1, 1, 1, 2, 2, 3].into_iter().for_each(|step| series.add_value(step, 1.0));
        assert_eq!([false, true].map(|it| series.list_points(it).len()), [2, 4]);
    }
}
