//! What work on blocks costs, on uneven and noisy machines.

use super::pick;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_types::Params;

/// A call's signature, its running and its part of the roots each take this long on a usual machine.
const CALL_PART: Duration = Duration::from_micros(20);

/// Adopting a step costs one part in so many of converting it.
const ADOPTION_PARTS: u64 = 25;

/// The machines of a run. They keep within `docs/internals/pace.md`: none is under half as fast as another, and noise adds
/// under a third, which is what a block leaves free.
#[derive(Clone, Debug)]
pub struct Costs {
    step_weight: u64,
    /// A usual machine's time to convert a step's weight, and for an empty commit.
    step: Duration,
    commit: Duration,
    /// Each machine's costs, in percent of the usual. Further machines repeat them.
    percents: Vec<u32>,
    /// The most that noise adds to a piece of work, in percent.
    noise: u32,
}

impl Costs {
    /// Equal machines with no noise, on which a step takes what its weight says.
    pub fn even(params: &Params) -> Self {
        let (step, commit) = (params.budget() / 128, params.budget() / 50);
        Self { step_weight: params.step_weight, step, commit, percents: vec![100], noise: 0 }
    }

    /// The same machines, on which a usual one converts a step in this time.
    pub fn with_step(self, step: Duration) -> Self {
        Self { step, ..self }
    }

    /// The same costs, of which each machine has so many percent.
    pub fn with_machines(self, percents: &[u32]) -> Self {
        Self { percents: percents.to_vec(), ..self }
    }

    pub(crate) fn draw(seed: u64, params: &Params, machines: usize) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        Self {
            step_weight: params.step_weight,
            // A step is sized to take 1/128 of the budget. Some runs make it up to 20 times as dear.
            step: params.budget() / pick(random, &[128, 128, 24, 6]),
            commit: params.budget() / pick(random, &[50, 10]),
            percents: (0..machines).map(|_| pick(random, &[100, 100, 130, 200])).collect(),
            noise: pick(random, &[0, 10, 30]),
        }
    }

    /// The costs of one process on a machine, with noise from `seed`.
    pub(crate) fn on(&self, site: usize, seed: u64) -> impl Fn(Effort) -> Duration + Send + Sync + use<> {
        let (costs, random) = (self.clone(), Mutex::new(ChaCha8Rng::seed_from_u64(seed)));
        move |effort| {
            let noise = random.lock().random_range(0..=costs.noise);
            costs.usual(effort) * costs.percents[site % costs.percents.len()] * (100 + noise) / 10_000
        }
    }

    /// The longest that any machine takes over steps of this weight, if none is staged.
    pub(crate) fn longest_sweep(&self, steps: u32, weight: u64) -> Duration {
        let slowest = self.percents.iter().copied().fold(100, u32::max);
        let usual = self.converting(weight + u64::from(steps) * self.step_weight / ADOPTION_PARTS);
        usual * slowest * (100 + self.noise) / 10_000
    }

    fn usual(&self, effort: Effort) -> Duration {
        match effort {
            Effort::Staging { weight, .. } => self.converting(weight),
            Effort::Step { unstaged_weight } => {
                self.converting(unstaged_weight + self.step_weight / ADOPTION_PARTS)
            }
            Effort::Signatures(calls) | Effort::Calls(calls) | Effort::Roots(calls) => {
                CALL_PART * calls as u32
            }
            // The disk writes a byte in 4 ns.
            Effort::Commit { sweep_bytes, .. } => self.commit + Duration::from_nanos(4 * sweep_bytes),
        }
    }

    fn converting(&self, weight: u64) -> Duration {
        Duration::from_nanos(self.step.as_nanos() as u64 * weight / self.step_weight)
    }
}
