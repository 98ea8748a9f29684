//! Who votes for whom. Each actor computes its own neighbors, so no one holds the whole graph.

use std::ops::Range;

use fastrand::Rng;

use super::workload::{Profile, Workload};

/// Returns the `fan_out` distinct recipients of the actor `key`, in ascending order.
pub fn compute_neighbors(workload: &Workload, key: u32) -> Vec<u32> {
    let (actor_count, index) = (workload.actor_count, key - workload.first_key);
    let seed_words = [workload.seed, u64::from(index)];
    let mut rng = Rng::with_seed(rapidhash::v3::rapidhash_v3(bytemuck::bytes_of(&seed_words)));
    let candidates: &mut dyn Iterator<Item = u32> = match workload.profile {
        Profile::Random | Profile::Distinct | Profile::LockStep | Profile::Churn => {
            &mut std::iter::repeat_with(|| rng.u32(..actor_count))
        }
        Profile::Skewed => &mut std::iter::repeat_with(|| sample_zipf(&mut rng, actor_count)),
        Profile::Sheet => &mut iter_nearest_cells(index, actor_count, workload.fan_out),
    };
    let mut neighbors = Vec::with_capacity(workload.fan_out as usize);
    while neighbors.len() < workload.fan_out as usize {
        let candidate = candidates.next().expect("fan_out is less than actor_count");
        let neighbor = workload.first_key + candidate;
        if let Err(position) = neighbors.binary_search(&neighbor)
            && neighbor != key
        {
            neighbors.insert(position, neighbor);
        }
    }
    neighbors
}

/// Returns the keys below `key` in the start tree over `keys`, and the stride of its children among
/// them. A subtree has consecutive keys, so with locality no node has to dial many others.
pub fn find_descendants(mut keys: Range<u32>, key: u32) -> (Range<u32>, u32) {
    loop {
        let descendants = keys.start + 1..keys.end;
        let stride = (descendants.len() as u32).div_ceil(TREE_DEGREE).max(1);
        if key == keys.start {
            return (descendants, stride);
        }
        let child = key - (key - descendants.start) % stride;
        keys = child..keys.end.min(child.saturating_add(stride));
    }
}

/// The most children of an actor in the start tree: one for each bit of `pending_children`.
const TREE_DEGREE: u32 = 64;

/// The popularity of the first rank over that of the last. The first is then about 40 times the
/// mean, whatever the number of actors: 215 / ln(216).
const ZIPF_RANGE: f64 = 216.0;

/// Samples a rank with probability proportional to `1 / (rank + actor_count / 215)`. Without that
/// offset, nearly every actor would send to rank 0, whose load would grow with the cluster.
fn sample_zipf(rng: &mut Rng, actor_count: u32) -> u32 {
    // `libm` gives the same result on every machine that an actor may move to.
    let fraction = (libm::pow(ZIPF_RANGE, rng.f64()) - 1.0) / (ZIPF_RANGE - 1.0);
    ((fraction * f64::from(actor_count)) as u32).min(actor_count - 1)
}

/// Iterates from the nearest cell outward. Each row of the torus continues into the next, so any
/// number of cells forms a nearly square sheet without a seam.
fn iter_nearest_cells(index: u32, cell_count: u32, fan_out: u32) -> impl Iterator<Item = u32> {
    let width = i64::from(cell_count.isqrt());
    let radius = i64::from(fan_out.isqrt()) + 1;
    let mut offsets: Vec<_> =
        (-radius..=radius).flat_map(|y| (-radius..=radius).map(move |x| (x, y))).collect();
    offsets.sort_by_key(|(x, y)| x * x + y * y);
    (offsets.into_iter())
        .map(move |(x, y)| (i64::from(index) + y * width + x).rem_euclid(cell_count.into()) as u32)
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn neighbors_are_distinct_and_in_range() {
        for &profile in Profile::value_variants() {
            for (actor_count, fan_out) in (2..60).flat_map(|n| (1..n).map(move |f| (n, f))) {
                let workload =
                    Workload { profile, first_key: 7, actor_count, fan_out, ..Default::default() };
                let neighbors = compute_neighbors(&workload, 8);
                assert_eq!(neighbors.len(), fan_out as usize);
                assert!(neighbors.is_sorted_by(|left, right| left < right));
                assert!(neighbors.iter().all(|key| *key != 8 && workload.get_keys().contains(key)));
            }
        }
    }

    #[test]
    fn start_tree_reaches_every_key_once() {
        for actor_count in [2, 65, 66, 4161, 4162, 30_000] {
            let keys = 7..7 + actor_count;
            let mut reached = vec![keys.start];
            for key in keys.clone() {
                let (descendants, stride) = find_descendants(keys.clone(), key);
                let children = descendants.step_by(stride as usize);
                assert!(children.len() <= TREE_DEGREE as usize);
                reached.extend(children);
            }
            reached.sort_unstable();
            assert!(reached.into_iter().eq(keys));
        }
    }

    #[test]
    fn sheet_neighbors_are_the_surrounding_cells() {
        let profile = Profile::Sheet;
        let workload = Workload { profile, actor_count: 100, fan_out: 8, ..Default::default() };
        assert_eq!(compute_neighbors(&workload, 55), [44, 45, 46, 54, 56, 64, 65, 66]);
        assert_eq!(compute_neighbors(&workload, 0), [1, 9, 10, 11, 89, 90, 91, 99]);
    }

    #[test]
    fn skewed_in_degree_is_bounded_at_every_size() {
        for actor_count in [12_000, 120_000] {
            let profile = Profile::Skewed;
            let workload = Workload { profile, actor_count, fan_out: 25, ..Default::default() };
            let mut in_degrees = vec![0; actor_count as usize];
            for key in workload.get_keys().flat_map(|key| compute_neighbors(&workload, key)) {
                in_degrees[key as usize] += 1;
            }
            let hottest = in_degrees.into_iter().max().unwrap();
            assert!((850..1150).contains(&hottest), "the largest in-degree is {hottest}");
        }
    }
}
