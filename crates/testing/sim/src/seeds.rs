//! Runs one seed, or many side by side.

use crate::{
    Counts, Record, Scenario, check, clients, clock, faults, founding::Founding, healing, operators,
    run::Cluster, world::World,
};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{
    collections::BTreeMap,
    fmt,
    ops::Range,
    panic,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};
use stepwise_host::sim::{self, Sim};

/// A run's futures are large, and a runtime's call needs 1 MiB of its own.
const STACK_BYTES: usize = 32 << 20;

/// Runs a seed to its end. A panic in a node is passed on.
pub fn simulate(seed: u64) -> Record {
    // With one thread, parallel work reaches the disks in the same order every time.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(STACK_BYTES);
    threads.build().expect("a thread can be started").install(|| sim::run(seed, |sim| play(sim, seed)))
}

async fn play(sim: Sim, seed: u64) -> Record {
    let (host, mut random) = (sim.host().clone(), ChaCha8Rng::seed_from_u64(seed));
    let _clock = clock::lend(&host);
    let scenario = Scenario::draw(seed, &mut random);
    tracing::info!(?scenario);
    let founding = Founding::new(&scenario, &mut random).expect("the first accounts are sound");
    let world = Arc::new(World::new(host.clone(), scenario, founding, random));
    let mut cluster = Cluster::new(sim.clone(), world.clone());

    let stop = Arc::new(AtomicBool::new(false));
    let operators = host.spawn("operators", operators::operate(world.clone()));
    let client = |_| host.spawn("client", clients::client(world.clone(), stop.clone()));
    let clients = join_all((0..clients::CLIENTS).map(client));
    faults::storm(&mut cluster).await;
    let settled = async {
        stop.store(true, Ordering::Relaxed);
        clients.await
    };
    let stall = healing::recover(&mut cluster, operators, settled).await.err();

    // A liar's node holds a reference to the world, and that cycle must be broken.
    world.processes.lock().fill(None);
    let mut record = world.record.lock().clone();
    record.is_past_bound = stall.is_some() && cluster.is_past_bound();
    (record.stall, record.double_votes, record.fingerprint) = (stall, sim.double_votes(), sim.fingerprint());
    let transactions = record.chain.iter().map(|block| block.receipts.len()).sum();
    let paced = record.chain.iter().filter(|block| block.weight_with_next_step.is_some()).count();
    let totals = [
        ("sweeps held by the pace", paced),
        ("blocks", record.chain.len()),
        ("stalls excused as past f", usize::from(record.is_past_bound)),
        ("transactions", transactions),
        ("double votes", record.double_votes.len()),
    ];
    record.counts.extend(totals.map(|(name, count)| (name, count as u64)));
    record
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
    /// What went wrong, by seed.
    pub failures: BTreeMap<u64, String>,
}

/// Runs and judges seeds on `threads` threads. `report` hears of each failure at once.
pub fn run_seeds(seeds: Range<u64>, threads: usize, report: impl Fn(u64, &str) + Sync) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next = || seeds.lock().next();
    let work = || {
        while let Some(seed) = next() {
            let result = panic::catch_unwind(|| {
                let record = simulate(seed);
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
        for (name, count) in record.counts {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (failed, (time, seed)) = (Vec::from_iter(self.failures.keys()), self.slowest_resumption);
        write!(f, "{} seeds, {} failed {failed:?}; ", self.seeds, failed.len())?;
        write!(f, "slowest resumption {time:.1?} (seed {seed})")?;
        self.counts.iter().try_for_each(|(name, count)| write!(f, "; {count} {name}"))
    }
}
