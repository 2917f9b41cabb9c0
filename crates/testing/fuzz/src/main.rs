//! The fuzz targets, in one libFuzzer program. `scripts/fuzz` builds and runs it.
//!
//! `FUZZ_TARGET` names the target, whose seeds are written to `FUZZ_CORPUS`. Seeds are made by today's
//! encoders, so they never go stale. A target fails by a panic, a wrong answer, or too much memory.

#![no_main]

mod checks;
mod disks;
mod ledger;
mod links;
mod peers;
mod postings;
mod registers;
mod script;
mod terms;
mod text;
mod trial;
mod wasm;
mod witness;

use peak_alloc::PeakAlloc;
use std::{
    env, fs,
    path::Path,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// The heap that any input may take for each of its bytes.
const HEAP_PER_BYTE: usize = 16;

struct Target {
    name: &'static str,
    seeds: fn() -> Vec<Vec<u8>>,
    run: fn(&[u8]),
    /// The heap that a run may take whatever its input, in MiB.
    heap_mib: usize,
}

const TARGETS: [Target; 31] = [
    Target { name: "transaction", seeds: ledger::transactions, run: ledger::transaction, heap_mib: 4 },
    Target { name: "call", seeds: ledger::calls, run: ledger::call, heap_mib: 4 },
    Target { name: "block", seeds: ledger::blocks, run: ledger::block, heap_mib: 4 },
    Target { name: "receipts", seeds: postings::blocks, run: postings::receipts, heap_mib: 4 },
    Target { name: "period", seeds: postings::parameters, run: postings::parameter, heap_mib: 16 },
    Target { name: "governance", seeds: ledger::agendas, run: ledger::governance, heap_mib: 32 },
    Target { name: "peer", seeds: peers::messages, run: peers::message, heap_mib: 2 },
    Target { name: "sync", seeds: peers::exchanges, run: peers::exchange, heap_mib: 32 },
    Target { name: "links", seeds: links::messages, run: links::message, heap_mib: 32 },
    Target { name: "roll-call", seeds: links::answers, run: links::answer, heap_mib: 4 },
    Target { name: "announcement", seeds: links::announcements, run: links::announcement, heap_mib: 32 },
    Target { name: "handover", seeds: terms::handovers, run: terms::handover, heap_mib: 4 },
    Target { name: "recovery", seeds: terms::recoveries, run: terms::recovery, heap_mib: 4 },
    Target { name: "testimony", seeds: terms::testimonies, run: terms::testimony, heap_mib: 4 },
    Target { name: "chunk", seeds: peers::chunks, run: peers::chunk, heap_mib: 4 },
    Target { name: "proof", seeds: peers::proofs, run: peers::proof, heap_mib: 2 },
    Target { name: "home", seeds: disks::damages, run: disks::home, heap_mib: 32 },
    Target { name: "pack", seeds: disks::damages, run: disks::pack, heap_mib: 32 },
    Target { name: "snapshot", seeds: disks::damages, run: disks::snapshot, heap_mib: 32 },
    Target { name: "archive", seeds: disks::damages, run: disks::archive, heap_mib: 64 },
    Target { name: "rows", seeds: text::files, run: text::rows, heap_mib: 4 },
    Target { name: "keys", seeds: text::key_texts, run: text::key_text, heap_mib: 2 },
    Target { name: "json", seeds: text::documents, run: text::json, heap_mib: 1 },
    Target { name: "trial", seeds: trial::inputs, run: trial::input, heap_mib: 64 },
    Target { name: "checks", seeds: checks::cases, run: checks::case, heap_mib: 64 },
    Target { name: "module", seeds: wasm::modules, run: wasm::module, heap_mib: 64 },
    Target { name: "rewriter", seeds: wasm::recipes, run: wasm::rewriter, heap_mib: 64 },
    Target { name: "registers", seeds: registers::outputs, run: registers::output, heap_mib: 1 },
    Target { name: "clearing", seeds: ledger::clearing_calls, run: ledger::clearing_call, heap_mib: 4 },
    Target { name: "expectations", seeds: trial::expectation_files, run: trial::expectations, heap_mib: 64 },
    Target { name: "witness", seeds: witness::requests, run: witness::request, heap_mib: 1 },
];

/// The target, with its fixtures built by a run of each seed.
static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    let Some(target) = TARGETS.iter().find(|target| target.name == name) else {
        println!("{}", TARGETS.map(|target| target.name).join(" "));
        std::process::exit(i32::from(!name.is_empty()));
    };
    for (index, seed) in (target.seeds)().into_iter().enumerate() {
        if let Some(corpus) = env::var_os("FUZZ_CORPUS") {
            fs::write(Path::new(&corpus).join(format!("seed-{index}")), &seed).unwrap();
        }
        (target.run)(&seed);
    }
    target
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |input: &[u8]| {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    (TARGET.run)(input);
    let taken = HEAP.peak_usage().saturating_sub(before);
    let allowed = (TARGET.heap_mib << 20) + HEAP_PER_BYTE * input.len();
    assert!(taken <= allowed, "{} bytes of input took {taken} bytes of heap", input.len());
});

// With `FUZZ_SCRIPTED`, the inputs are the script's from that number on, whatever libFuzzer picked to change.
libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, _seed: u32| {
    static SCRIPT: LazyLock<Option<(Vec<Vec<u8>>, AtomicU64)>> = LazyLock::new(|| {
        let first = env::var("FUZZ_SCRIPTED").ok()?.parse().expect("FUZZ_SCRIPTED is a number");
        Some(((TARGET.seeds)(), AtomicU64::new(first)))
    });
    let Some((seeds, next)) = &*SCRIPT else { return libfuzzer_sys::fuzzer_mutate(data, size, max_size) };
    let mut input = script::input(seeds, next.fetch_add(1, Ordering::Relaxed));
    // libFuzzer takes an empty input for a failed mutation.
    input.resize(input.len().clamp(1, max_size), 0);
    data[..input.len()].copy_from_slice(&input);
    input.len()
});

/// Decodes Borsh, which must accept only the one encoding of a value: hashes and ids rely on that.
fn decode<T: borsh::BorshDeserialize + borsh::BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert_eq!(stepwise_types::encode(&value), bytes, "a second encoding");
    Some(value)
}
