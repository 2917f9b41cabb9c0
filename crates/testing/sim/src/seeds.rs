//! Runs one seed, or many side by side.

use crate::{Counts, Record, Scenario, check, clock, compiled, run};
use parking_lot::Mutex;
use std::{collections::BTreeMap, fmt, ops::Range, panic, thread, time::Duration};
use stepwise_host::sim::{self, Sim};
use stepwise_types::Hash;

/// A run's futures are large, and a runtime's call needs 1 MiB of its own.
const STACK_BYTES: usize = 32 << 20;

/// Runs a scenario to its end. A panic in a node is passed on.
pub fn simulate(scenario: Scenario) -> Record {
    let seed = scenario.seed;
    let play = async |sim: Sim| {
        let _clock = clock::lend(sim.host());
        tracing::info!(?scenario);
        run::play(sim, scenario).await
    };
    on_one_thread(|| sim::run(seed, play))
}

/// With one thread, parallel work reaches the disks in the same order every time, on any machine.
pub(crate) fn on_one_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    stepwise_vm::compile_with(compiled::load_or_compile);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(STACK_BYTES);
    let threads = threads.start_handler(|_| stepwise_trust::remember_signatures());
    threads.build().expect("a thread can be started").install(work)
}

/// The result of a range of seeds. It displays as one line.
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds that ran.
    pub seeds: u64,
    /// The sum of their counts.
    pub counts: Counts,
    /// The longest time from healing to a finalized block, and its seed.
    pub slowest_resumption: (Duration, u64),
    /// A digest of every scheduling decision in the runs that did not panic. It is the same on every machine.
    pub fingerprint: u64,
    /// What went wrong, by seed.
    pub failures: BTreeMap<u64, String>,
}

/// Runs and judges the scenario of each seed, on `threads` threads. `report` hears of each failure at once.
pub fn run_seeds(
    scenario: impl Fn(u64) -> Scenario + Sync,
    seeds: Range<u64>,
    threads: usize,
    report: impl Fn(u64, &str) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next = || seeds.lock().next();
    let work = || {
        while let Some(seed) = next() {
            let scenario = scenario(seed);
            let result = panic::catch_unwind(|| {
                let record = simulate(scenario);
                (check::judge(&record), record)
            });
            let mut summary = summary.lock();
            summary.seeds += 1;
            let failures = match result {
                Ok((violations, record)) => {
                    summary.add(seed, record);
                    violations.iter().map(ToString::to_string).collect()
                }
                Err(panic) => vec![format!("panic: {}", panic_message(&*panic))],
            };
            if !failures.is_empty() {
                report(seed, summary.failures.entry(seed).or_insert(failures.join("\n")));
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner()
}

fn panic_message(panic: &(dyn std::any::Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("without a message")
}

impl Summary {
    fn add(&mut self, seed: u64, record: Record) {
        self.slowest_resumption = self.slowest_resumption.max((record.resumed_after, seed));
        self.fingerprint ^= u64::from_be_bytes(Hash::of(record.fingerprint.as_bytes()).0.as_chunks().0[0]);
        for (name, count) in record.counts {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (failed, (time, seed)) = (Vec::from_iter(self.failures.keys()), self.slowest_resumption);
        write!(f, "{} seeds, {} failed {failed:?}; ", self.seeds, failed.len())?;
        write!(f, "fingerprint {:016x}; slowest resumption {time:.1?} (seed {seed})", self.fingerprint)?;
        self.counts.iter().try_for_each(|(name, count)| write!(f, "; {count} {name}"))
    }
}
