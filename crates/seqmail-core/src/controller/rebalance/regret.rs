//! The time that the cluster has lost without the best plan. A plan is applied once that has repaid
//! its moves, which is the rule of the ski rental problem.

use std::time::Duration;

/// A smaller share of the time is within the error of a prediction, and reduces the regret.
const MIN_GAIN: f64 = 0.08;
/// The first plan and a later one need these multiples of their cost as regret, and at least these fractions
/// of a period. Neither one stall nor the skew between the reports of equally slow nodes reaches the first.
const REPAYMENT_FACTORS: [f64; 2] = [1.5, 1.0];
const MIN_REGRET_DIVISORS: [u32; 2] = [8, 20];
/// Noise rarely explains a plan that would save this share of the time, so it needs half of the regret.
const LARGE_GAIN: f64 = 0.6;
/// Each useless plan in a row, from the second on, doubles the regret that the next one needs. One may only
/// seem useless, because another machine has slowed down meanwhile.
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Regret {
    lost_seconds: f64,
    /// The share of the time that the best plan would have saved in the last sample.
    gain: f64,
    step_time: f64,
    /// The step time before the last repaid plan, until that plan has saved `awaited_seconds`. A shard
    /// that fills any link makes its next node slow too, and its move saves nothing.
    previous_step_time: Option<f64>,
    awaited_seconds: f64,
    useless_plan_count: u32,
    /// Whether a plan has been applied, which shows that the machines differ.
    has_plan: bool,
}

impl Regret {
    /// The times are those of a step with the current shares, and with the best ones.
    pub fn add_sample(&mut self, elapsed: Duration, step_time: f64, best_step_time: f64) {
        (self.step_time, self.gain) = (step_time, 1.0 - best_step_time / step_time);
        let added_seconds = (self.gain - MIN_GAIN) * elapsed.as_secs_f64();
        self.lost_seconds = (self.lost_seconds + added_seconds).max(0.0);
    }

    /// Call after `add_sample`, once the samples are from after the last plan.
    pub fn evaluate_last_plan(&mut self, elapsed: Duration) {
        let Some(previous) = self.previous_step_time else { return };
        self.awaited_seconds -= (1.0 - self.step_time / previous).max(0.0) * elapsed.as_secs_f64();
        if self.awaited_seconds <= 0.0 {
            (self.previous_step_time, self.useless_plan_count) = (None, 0);
        }
    }

    /// Without steps a late node gathers a backlog, which makes any plan urgent.
    pub fn is_repaid(&self, plan_cost: Duration, period: Duration, has_steps: bool) -> bool {
        let doubling_count = self.useless_plan_count.saturating_sub(1).min(MAX_DOUBLING_COUNT);
        let min_seconds = self.compute_price(plan_cost, period) * f64::from(1 << doubling_count);
        let factor = if self.gain >= LARGE_GAIN || !has_steps { 0.5 } else { 1.0 };
        self.gain > MIN_GAIN && self.lost_seconds >= factor * min_seconds
    }

    /// Call when the table has a new plan.
    pub fn handle_plan(&mut self, plan_cost: Duration, period: Duration) {
        if self.gain > MIN_GAIN {
            self.previous_step_time = Some(self.step_time);
            self.awaited_seconds = self.compute_price(plan_cost, period) / 2.0;
            self.useless_plan_count += 1;
        }
        (self.lost_seconds, self.gain, self.has_plan) = (0.0, 0.0, true);
    }

    fn compute_price(&self, plan_cost: Duration, period: Duration) -> f64 {
        let index = usize::from(self.has_plan);
        let min_price = period / MIN_REGRET_DIVISORS[index];
        plan_cost.mul_f64(REPAYMENT_FACTORS[index]).max(min_price).as_secs_f64()
    }
}
