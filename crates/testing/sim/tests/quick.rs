//! The quick set of seeds.

use stepwise_sim::{run_seeds, simulate};

#[test]
fn a_few_seeds_keep_every_promise() {
    // Ten of them give v2 the ceiling, the faulty code and the pause. The others give those to v3.
    let summary = run_seeds(0..16, 2, |seed, failure| eprintln!("seed {seed}: {failure}"));
    assert!(summary.failures.is_empty(), "{summary}");
    // A lie that no longer fits the node's messages would otherwise vanish unseen.
    let lies = ["false sync answers", "false pace reports", "wrong roots"];
    let events = ["state syncs", "halts", "folds", "demands", "new epochs"];
    let paced = [
        "sweeps timed on spared validators",
        "sweeps timed on validators after a fault",
        "sweeps held by the pace",
    ];
    for event in lies.into_iter().chain(events).chain(paced) {
        assert!(summary.counts.get(event).is_some_and(|&count| count > 0), "no {event} in {summary}");
    }
}

#[test]
fn a_seed_replays_its_run() {
    let [first, again, other] = [12, 12, 13].map(|seed| {
        let record = simulate(seed);
        let last = record.chain.last().map(|entry| entry.block.header.hash());
        (record.fingerprint, record.counts, last, format!("{:?}", record.answers))
    });
    assert!(first == again && first.0 != other.0);
}
