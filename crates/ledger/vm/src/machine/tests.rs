//! A reused instance must be indistinguishable from a fresh one, and the rewriter must not change
//! what a module computes.

use super::{EntryPoint, Machine, Memories, impure};
use crate::host::Host;
use crate::instrument::cards;
use crate::ledger::Session;
use crate::{Abort, Failure, Ledger, Metered, PlaceRef, Runtime, Writes};
use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use wasm_encoder::{CustomSection, Section};
use wasmtime::{Global, GlobalType, Memory, MemoryType, Mutability, Store, Val, ValType};

struct OneBody;

impl Ledger for OneBody {
    fn get(&mut self, _: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(Some(vec![0xab; 700].into()))
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Ok(None)
    }
}

/// Everything that can be observed of a call.
#[derive(PartialEq)]
struct Trace {
    outcome: Metered<Vec<u8>>,
    writes: Writes,
    memory: Vec<u8>,
}

fn trace(machine: &mut Machine, input: &[u8]) -> Trace {
    let mut ledger = OneBody;
    let mut writes = crate::WriteSet::default();
    let mut session = Session::new(&mut ledger, Some(&mut writes));
    let Metered { gas, result } =
        machine.call(EntryPoint::Holdings, [&[], input], Some(&mut session)).unwrap();
    let outcome = Metered { gas, result: result.map(<[u8]>::to_vec) };
    Trace { outcome, writes: writes.owned(), memory: machine.parts().memory.to_vec() }
}

fn random_module(seed: u64) -> (Vec<u8>, impl Iterator<Item = Vec<u8>>) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut code = wat::parse_str(impure::module(&mut random)).unwrap();
    add_manifest(&mut code);
    (code, (0..40).map(move |_| (0..random.random_range(8..90)).map(|_| random.random()).collect()))
}

fn add_manifest(code: &mut Vec<u8>) {
    let manifest = stepwise_abi::Manifest {
        name: "impure",
        layout: 1,
        converts_from: None,
        audits_previous: false,
        folds: false,
        is_located: false,
    };
    CustomSection { name: stepwise_abi::MANIFEST_SECTION.into(), data: manifest.encode()[..].into() }
        .append_to(code);
}

/// The results of fresh instances, or `None` as soon as a reused one differs. `sabotage` runs before each reset.
fn compare(seed: u64, sabotage: fn(&mut Machine)) -> Option<Vec<Result<Vec<u8>, Failure>>> {
    let (code, inputs) = random_module(seed);
    let runtime = Runtime::compile(&code).unwrap();
    let mut reused = runtime.fresh_machine().unwrap();
    let compare_one = |input: Vec<u8>| {
        let expected = trace(&mut runtime.fresh_machine().unwrap(), &input);
        sabotage(&mut reused);
        (trace(&mut reused, &input) == expected).then_some(expected.outcome.result)
    };
    inputs.map(compare_one).collect()
}

#[test]
fn a_reused_instance_behaves_as_a_fresh_one() {
    let mut endings = BTreeSet::new();
    for seed in 0..150 {
        let results = compare(seed, |_| {}).unwrap_or_else(|| panic!("seed {seed} differs"));
        endings.extend(results.into_iter().map(|result| result.err().map(|failure| failure.to_string())));
    }
    // Success, gas, stack, division, bounds and `unreachable`.
    assert!(endings.len() >= 6, "{endings:?}");
}

#[test]
fn a_run_gives_what_fresh_instances_do_and_leaves_nothing_behind() {
    let mut in_runs = 0;
    for seed in 0..150 {
        let (code, inputs) = random_module(seed);
        let (runtime, inputs) = (Runtime::compile(&code).unwrap(), Vec::from_iter(inputs));
        let (mut reused, mut rest) = (runtime.fresh_machine().unwrap(), &inputs[..]);
        while let Some(first) = rest.first() {
            let run = reused.run(EntryPoint::Holdings, rest.iter().map(|input| ([], [&[][..], input])));
            let run = Vec::from_iter(run.map(|(gas, output)| (gas, output.to_vec())));
            for ((gas, output), input) in run.iter().zip(rest) {
                let mut fresh = runtime.fresh_machine().unwrap();
                let alone = fresh.call(EntryPoint::Holdings, [&[], input], None).unwrap();
                assert_eq!(alone, Metered { gas: *gas, result: Ok(&output[..]) }, "seed {seed}");
            }
            assert!(trace(&mut reused, first) == trace(&mut runtime.fresh_machine().unwrap(), first));
            in_runs += run.len().saturating_sub(1);
            rest = rest.get(run.len() + 1..).unwrap_or_default();
        }
    }
    assert!(in_runs > 500, "{in_runs}");
}

/// A query's gas and result.
fn asked(machine: &mut Machine, input: &[u8]) -> Metered<Vec<u8>> {
    let Metered { gas, result } =
        machine.call(EntryPoint::Query, [&[], input], Some(&mut Session::new(&mut OneBody, None))).unwrap();
    Metered { gas, result: result.map(<[u8]>::to_vec) }
}

/// Holds a swift module and a viewer against fresh exact instances. Gives the calls that the swift one and the exact one answered.
fn compare_swift(code: &[u8], inputs: impl Iterator<Item = Vec<u8>>) -> [usize; 2] {
    let (runtime, mut answered) = (Runtime::compile(code).unwrap(), [0; 2]);
    runtime.hasten().unwrap();
    let (mut swift, mut viewer) = (runtime.swift_machine().unwrap().unwrap(), runtime.viewer().unwrap());
    for input in inputs.map(|input| String::from_utf8_lossy(&input).into_owned()) {
        let mut fresh = runtime.fresh_machine().unwrap();
        let exact = asked(&mut fresh, input.as_bytes());
        let own = asked(&mut swift, input.as_bytes());
        assert!(own.result.is_err() || own.result == exact.result && own.gas >= exact.gas, "{input:?}");
        assert!(own.result.is_err() || swift.parts().memory == fresh.parts().memory, "{input:?}");
        assert_eq!(viewer.query(&input, &mut OneBody, |it| it.map(<[u8]>::to_vec)), Ok(exact.result.clone()));
        answered =
            [answered[0] + usize::from(own.result.is_ok()), answered[1] + usize::from(exact.result.is_ok())];
    }
    answered
}

#[test]
fn a_swift_module_answers_as_the_exact_one_or_not_at_all() {
    let answered = (0..60).map(random_module).map(|(code, inputs)| compare_swift(&code, inputs.take(12)));
    let [swift, exact] = answered.fold([0; 2], |sums, more| [sums[0] + more[0], sums[1] + more[1]]);
    assert!(swift > 100 && swift * 10 > exact * 9, "{swift} of {exact}");
}

#[test]
fn a_swift_module_never_answers_past_the_limit_of_the_stack_or_of_gas() {
    // The input's length sets how deep two functions call each other, or how often a loop copies.
    let deep = "(call $one (i32.mul (local.get 1) (i32.const 10)))";
    let long = "(local.set 1 (i32.mul (local.get 1) (i32.const 20)))
        (loop $again (call $copy) (br_if $again (local.tee 1 (i32.sub (local.get 1) (i32.const 1)))))";
    for work in [deep, long] {
        let exports =
            EntryPoint::ALL.map(|entry| format!(r#"(export "{}" (func $main))"#, entry.name())).concat();
        let mut code = wat::parse_str(format!(
            r#"(module (memory (export "memory") 4 4) {exports}
            (func $one (param i32) (if (local.get 0) (then (call $other (i32.sub (local.get 0) (i32.const 1))))))
            (func $other (param i32) (call $one (local.get 0)))
            (func $copy (memory.copy (i32.const 0) (i32.const 1) (i32.const 100000)))
            (func $main (param i32 i32) (result i64) {work} (i64.const 0)))"#
        ))
        .unwrap();
        add_manifest(&mut code);
        let [swift, exact] =
            compare_swift(&code, [1, 50, 95, 100, 105, 150, 200].into_iter().map(|it| vec![b' '; it]));
        assert!(swift >= 2 && exact < 7, "{swift} and {exact} answers");
    }
}

#[test]
fn each_call_of_a_run_finds_all_of_memory_as_it_was() {
    // Gives a hash of the memory's first and last kilobyte, and then writes where its input says.
    let mut code = wat::parse_str(
        r#"(module (memory (export "memory") 4 4) (data (i32.const 262000) "top") (data (i32.const 300) "low")
        (func $main (param $at i32) (param $length i32) (result i64) (local $next i32) (local $sum i64)
          (loop (local.set $sum (i64.add (i64.mul (local.get $sum) (i64.const 1000003))
              (i64.load (i32.and (i32.sub (local.get $next) (i32.const 1024)) (i32.const 262143)))))
            (br_if 0 (i32.lt_u (local.tee $next (i32.add (local.get $next) (i32.const 8))) (i32.const 2048))))
          (i64.store offset=53 (i32.mul (i32.load8_u (local.get $at)) (i32.const 3)) (i64.const -1))
          (i64.store (i32.sub (i32.const 262136) (i32.load8_u offset=1 (local.get $at))) (i64.const -1))
          (i64.store (i32.const 8) (local.get $sum))
          (i64.const 0x800000008))
        (export "prepare" (func $main)) (export "execute" (func $main)) (export "query" (func $main))
        (export "holdings" (func $main)) (export "import" (func $main)) (export "export" (func $main)))"#,
    )
    .unwrap();
    add_manifest(&mut code);
    let (runtime, mut random) = (Runtime::compile(&code).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut input = || Vec::from_iter((0..random.random_range(2..600)).map(|_| random.random::<u8>()));
    let (inputs, mut machine) = (Vec::from_iter((0..100).map(|_| input())), runtime.fresh_machine().unwrap());
    let alone = inputs.iter().map(|input| trace(&mut runtime.fresh_machine().unwrap(), input).outcome);
    let run = machine.run(EntryPoint::Holdings, inputs.iter().map(|input| ([], [&[][..], input])));
    assert!(run.map(|(gas, output)| Metered { gas, result: Ok(output.to_vec()) }).eq(alone));
}

/// Lets a test edit the cards that the next reset will restore.
fn edit_cards(machine: &mut Machine, edit: fn(&mut Vec<Range<usize>>)) {
    let mut listed = Vec::new();
    let parts = machine.parts();
    cards::drain(parts.cards, parts.image.len(), |range| listed.push(range));
    edit(&mut listed);
    machine.store.data_mut().written.extend(listed);
}

#[test]
fn the_comparison_catches_a_broken_reset() {
    type Sabotage = fn(&mut Machine);
    let sabotages: [(&str, Sabotage); 5] = [
        ("no cards", |machine| edit_cards(machine, Vec::clear)),
        ("one card too few", |machine| edit_cards(machine, |cards| _ = cards.pop())),
        ("a short overhang", |machine| {
            edit_cards(machine, |cards| cards.iter_mut().for_each(|card| card.end -= 3))
        }),
        ("the host's writes are kept", |machine| machine.store.data_mut().written.truncate(1)),
        ("the input is kept", |machine| machine.store.data_mut().written.retain(|range| range.len() > 90)),
    ];
    assert!(compare(0, |machine| edit_cards(machine, |_| {})).is_some());
    for (name, sabotage) in sabotages {
        assert!((0..150).any(|seed| compare(seed, sabotage).is_none()), "not caught: {name}");
    }
}

/// Runs the module as it was written, and gives its reply unless it traps, its writes and its memory.
fn run_original(module: &wasmtime::InstancePre<Host>, input: &[u8]) -> (Option<u64>, Writes, Vec<u8>) {
    let mut store = Store::new(module.module().engine(), Host::default());
    let instance = module.instantiate(&mut store).unwrap();
    let memory = instance.get_memory(&mut store, "memory").unwrap();
    let gas =
        Global::new(&mut store, GlobalType::new(ValType::I64, Mutability::Var), Val::I64(i64::MAX)).unwrap();
    let [purse, tray] = [(); 2].map(|()| Memory::new(&mut store, MemoryType::new(1, Some(1))).unwrap());
    purse.write(&mut store, cards::PURSE, &i64::MAX.to_le_bytes()).unwrap();
    let memories = Memories([memory, purse, tray].map(|memory| memory.data_mut(&mut store).into()));
    store.data_mut().exports = Some((memories, gas));
    let address = memory.data_size(&store) - input.len();
    memory.write(&mut store, address, input).unwrap();
    let main = instance.get_typed_func::<(u32, u32), u64>(&mut store, "holdings").unwrap();
    let mut ledger = OneBody;
    let mut writes = crate::WriteSet::default();
    let mut session = Session::new(&mut ledger, Some(&mut writes));
    let call = |store: &mut Store<Host>| main.call(store, (address as u32, input.len() as u32));
    let reply = crate::lent::lend(&mut store, Some(&mut session), call).ok();
    (reply, writes.owned(), memory.data(&store).to_vec())
}

#[test]
fn the_rewriter_keeps_a_modules_meaning() {
    // An original has no counter, so its endless recursion takes all of wasmtime's limit.
    let thread = std::thread::Builder::new().stack_size(crate::limits::THREAD_STACK_BYTES);
    thread.spawn(compare_with_originals).unwrap().join().unwrap();
}

fn compare_with_originals() {
    let mut compared = 0;
    for seed in 1000..1060 {
        let (code, inputs) = random_module(seed);
        let original = crate::runtime::link(&code).unwrap();
        let mut machine = Runtime::compile(&code).unwrap().fresh_machine().unwrap();
        for input in inputs {
            let rewritten = trace(&mut machine, &input);
            if rewritten.outcome.result == Err(Failure::OutOfGas) {
                continue;
            }
            let (reply, writes, memory) = run_original(&original, &input);
            let output = reply.map(|reply| &memory[reply as u32 as usize..][..64]);
            assert_eq!(rewritten.outcome.result.as_deref().ok(), output, "seed {seed}");
            assert!(rewritten.writes == writes && rewritten.memory == memory, "seed {seed}");
            compared += 1;
        }
    }
    assert!(compared > 2000, "{compared}");
}
