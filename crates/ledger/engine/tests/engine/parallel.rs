//! Calls that run side by side give what they give one by one, for any runtime and any hints.

use proptest::{prelude::*, strategy::ValueTree, test_runner::TestRunner};
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde_json::{Value, json};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use stepwise_engine::{Draft, Proposal, State};
use stepwise_fixtures::ledger::*;
use stepwise_state::{MemDisk, Store};
use stepwise_types::{
    Envelope, Genesis, Hash, Nonce, Outcome, Params, Protocol, Signature, Transaction, encode,
    governance::{Action, Mode},
};
use stepwise_vm::Bucket;

/// A runtime whose calls are programs: a byte of length, the hints as `prepare` gives them, and then steps of
/// five bytes. A step is a letter, and an id and a sub-key of up to one byte, each after its length. All that
/// a call has read is mixed into what it writes, so one wrong read changes the root.
const PROGRAMS: &str = r#"(module
    (import "stepwise" "get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
    (import "stepwise" "next" (func $next (param i32 i32 i32 i32 i32) (result i32)))
    (import "stepwise" "put" (func $put (param i32 i32 i32 i32 i32 i32)))
    (import "stepwise" "delete" (func $delete (param i32 i32 i32 i32)))
    (@custom "stepwise" "\01\00\01\00\00\00programs\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00\00")
    (memory 4 4)
    ;; A call declares that it changes the total of asset "A", unless it has a step `u`.
    (data (i32.const 48) "\01A")
    (global $declared (mut i64) (i64.const 0x200000030))
    (func (export "prepare") (export "query") (export "import") (export "export")
        (param $call i32) (param i32) (result i64)
        (i64.or (i64.extend_i32_u (i32.add (local.get $call) (i32.const 1)))
                (i64.shl (i64.load8_u (local.get $call)) (i64.const 32))))
    ;; A record holds as much of asset "A", in bucket "b", as its body says.
    (func (export "holdings") (param i32 i32) (result i64)
        (i32.store (i32.const 16) (i32.const 0x62014101))
        (i64.store (i32.const 20) (i64.load (i32.const 262136)))
        (i64.const 0x1400000010))
    (func $mix (param $length i32)
        (i64.store (i32.const 0) (i64.rotl (i64.mul (i64.const 0x9e3779b97f4a7c15)
            (i64.add (i64.xor (i64.load (i32.const 0)) (i64.load (i32.const 64))) (i64.extend_i32_u (local.get $length))))
            (i64.const 29))))
    (func (export "execute") (param $at i32) (param i32) (result i64)
        (local $step i32) (local $id i32) (local $ids i32) (local $key i32) (local $keys i32) (local $turns i32)
        (local.set $at (i32.add (i32.add (local.get $at) (i32.const 34)) (i32.load8_u offset=33 (local.get $at))))
        (loop $steps
            (if (i32.eq (local.get $at) (i32.const 262144)) (then (return (global.get $declared))))
            (local.set $step (i32.load8_u (local.get $at)))
            (local.set $ids (i32.load8_u offset=1 (local.get $at)))
            (local.set $id (i32.add (local.get $at) (i32.const 2)))
            (local.set $keys (i32.load8_u offset=3 (local.get $at)))
            (local.set $key (i32.add (local.get $at) (i32.const 4)))
            ;; s: write to an account that depends on what was read
            (if (i32.eq (local.get $step) (i32.const 115)) (then
                (i32.store8 (local.get $id) (i32.add (i32.const 48) (i32.and (i32.load (i32.const 0)) (i32.const 7))))
                (local.set $step (i32.const 112))))
            ;; g, n, p, d: get, next, put, delete
            (if (i32.eq (local.get $step) (i32.const 103)) (then
                (call $mix (call $get (local.get $id) (local.get $ids) (local.get $key) (local.get $keys) (i32.const 64)))))
            (if (i32.eq (local.get $step) (i32.const 110)) (then
                (call $mix (call $next (local.get $id) (local.get $ids) (local.get $key) (local.get $keys) (i32.const 64)))))
            (if (i32.eq (local.get $step) (i32.const 112)) (then
                (call $put (local.get $id) (local.get $ids) (local.get $key) (local.get $keys) (i32.const 0) (i32.const 8))))
            (if (i32.eq (local.get $step) (i32.const 100)) (then
                (call $delete (local.get $id) (local.get $ids) (local.get $key) (local.get $keys))))
            ;; r: refuse half of the time
            (if (i32.and (i32.eq (local.get $step) (i32.const 114)) (i32.load (i32.const 0))) (then
                (return (i64.const 0x8000000000000000))))
            (if (i32.eq (local.get $step) (i32.const 117)) (then (global.set $declared (i64.const 0))))
            ;; b: burn nearly half of the gas
            (if (i32.eq (local.get $step) (i32.const 98)) (then
                (loop (br_if 0 (i32.rem_u (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (i32.const 200000))))))
            (local.set $at (i32.add (local.get $at) (i32.const 5)))
            (br $steps))
        unreachable))"#;

/// One thread runs calls one by one.
static POOLS: LazyLock<[ThreadPool; 3]> =
    LazyLock::new(|| [1, 2, 5].map(|threads| ThreadPoolBuilder::new().num_threads(threads).build().unwrap()));

/// An id and a sub-key. Either may be empty.
type Place = (Option<char>, Option<char>);

/// Half of all steps are on account `0`, and a few on the settings.
fn place() -> impl Strategy<Value = Place> {
    let id =
        prop_oneof![10 => Just(Some('0')), 9 => prop::char::range('1', 'z').prop_map(Some), 1 => Just(None)];
    (id, prop::option::weighted(0.3, prop::char::range('a', 'c')))
}

/// A call that leaves out each of its places with probability `wrong`, and as often strays or names another.
fn program(wrong: f64) -> impl Strategy<Value = String> {
    let letter = prop_oneof![
        20 => Just('g'), 20 => Just('p'), 2 => Just('d'), 3 => Just('r'), 2 => Just('b'), 1 => Just('u')
    ];
    let stray = (prop::bool::weighted(wrong), prop_oneof![Just('s'), Just('n')]);
    let step = (letter, stray, place(), prop::bool::weighted(wrong));
    (prop::collection::vec(step, 0..6), prop::option::weighted(wrong.clamp(0.01, 0.9), place())).prop_map(
        |(steps, extra)| {
            let short = |byte: Option<char>| byte.map_or("\0".to_owned(), |byte| format!("\u{1}{byte}"));
            let named = steps.iter().filter(|(.., is_left_out)| !is_left_out).map(|step| step.2).chain(extra);
            let hints: String = named.flat_map(|(id, key)| [short(id), short(key)]).collect();
            let steps = steps.into_iter().map(|(letter, (strays, stray), (id, key), _)| {
                format!("{}{:\0<2}{:\0<2}", if strays { stray } else { letter }, short(id), short(key))
            });
            format!("{}{hints}{}", hints.len() as u8 as char, String::from_iter(steps))
        },
    )
}

/// An empty ledger under those programs. From protocol 6 on, their calls are held unless the module `has_buckets`.
fn founded(protocol: u32, block_weight: u64, has_buckets: bool) -> State {
    let buckets = Bucket::encode(&[Bucket::money("b")]).map(|byte| format!("\\{byte:02x}")).concat();
    let start = if has_buckets {
        format!(r#"(module (@custom "stepwise-buckets" "{buckets}")"#)
    } else {
        "(module".into()
    };
    let code = wat::parse_str(PROGRAMS.replace("(module", &start)).unwrap();
    let (model, tree) =
        (Chain::on_protocol(protocol, &[]).state, Store::create(Arc::new(MemDisk::new())).unwrap());
    let params = Params { block_weight, ..*model.params() };
    let genesis = Genesis { code_hash: Hash::of(&code), params, ..model.genesis_document().clone() };
    State::genesis(RUNTIMES.clone(), tree.latest().0, &genesis, &code).unwrap()
}

fn unsigned(state: &State, nonce: usize, call: &str) -> Transaction {
    let (expires, nonce) = (state.height() + 9, Nonce((nonce as u128).to_be_bytes()));
    Transaction::unsigned(member().public(), expires, nonce, call.into())
}

/// Proposes on each number of threads, and has a follower run the block. Every 50th call is offered twice.
fn same_on_any_threads(draft: &Draft, calls: &[String]) -> Proposal {
    let indexes = (0..calls.len()).flat_map(|index| vec![index; 1 + usize::from(index % 50 == 7)]);
    same_of(draft, &Vec::from_iter(indexes.map(|index| unsigned(draft.parent(), index, &calls[index]))))
}

fn same_of(draft: &Draft, offered: &[Transaction]) -> Proposal {
    let propose = || draft.propose(draft.steps(), 0, Vec::new(), offered.to_vec(), &|| true).unwrap();
    let serial = POOLS[0].install(propose);
    for pool in &POOLS[1..] {
        let Proposal { block, applied, set_aside } = pool.install(propose);
        assert_eq!(applied.receipts, serial.applied.receipts);
        assert_eq!((&block, &set_aside), (&serial.block, &serial.set_aside));
        pool.install(|| draft.clone().apply_signed(&block, || ())).unwrap();
    }
    serial
}

fn marrow_call() -> impl Strategy<Value = Value> {
    let id = || prop_oneof![1 => Just(1), 3 => 0..60].prop_map(|index| format!("a{index}"));
    let dollars = |from, to| json!({"transfer": {"from": from, "to": to, "currency": "USD", "amount": "2"}});
    prop_oneof![
        8 => (id(), id(), 1..700u64).prop_map(|(from, to, amount)| transfer(&from, &to, amount)),
        2 => (id(), 0..9u64, 1..300u64).prop_map(|(account, hold, amount)| place_hold(&account, hold, amount)),
        2 => (id(), 0..9u64).prop_map(|(account, hold)| release_hold(&account, hold)),
        2 => (id(), id()).prop_map(move |(from, to)| dollars(from, to)),
        1 => id().prop_map(|to| json!({"issue": {"currency": "USD", "to": to, "amount": "5"}})),
        1 => id().prop_map(|account| json!({"open": {"account": account}})),
    ]
}

/// Turns a random number into one of a few things, some more often than others.
fn pick(random: &mut impl Iterator<Item = u8>, choices: &str) -> char {
    choices.as_bytes()[usize::from(random.next().unwrap()) % choices.len()].into()
}

/// The digests are those of the executor of 0.8.0. They cover each block's roots, weight, receipts and postings.
#[test]
fn random_blocks_give_what_they_gave_in_0_8_0() {
    let mut random = (0u32..).flat_map(|number| Hash::of(&number.to_le_bytes()).0);
    let mut call = |strays: u8| {
        let (mut hints, mut steps) = (String::new(), String::new());
        for _ in 0..random.next().unwrap() % 6 {
            let is_stray = random.next().unwrap() < strays;
            let letter = pick(&mut random, if is_stray { "gpsn" } else { "ggggggggppppppppddnru" });
            let [id, key] = ["000000123456789abcdefghijklmnopq", "-----abc"].map(|all| {
                let is_setting = random.next() == Some(0);
                Some(pick(&mut random, all))
                    .filter(|it| *it != '-' && !is_setting)
                    .map_or("\0".into(), |it| format!("\u{1}{it}"))
            });
            hints.extend([&id[..], &key].into_iter().filter(|_| !is_stray));
            steps += &format!("{letter}{id:\0<2}{key:\0<2}");
        }
        format!("{}{hints}{steps}", hints.len() as u8 as char)
    };
    let digests = [1, 2, 3, 4, 5].map(|protocol| {
        let (mut state, mut all) = (founded(protocol, 30_000_000, protocol % 2 == 1), Vec::new());
        for (strays, count) in [(0, 300), (1, 2000), (40, 300), (0, 2000)] {
            let calls = Vec::from_iter((0..count).map(|_| call(strays)));
            state = same_on_any_threads(&state.draft().unwrap(), &calls).applied.state;
            let header = state.header();
            all.extend(encode(&(header.ledger_root, header.weight, header.receipts_hash)));
        }
        format!("{:.16}", Hash::of(&all).to_string())
    });
    assert_eq!(
        digests,
        ["d34961b92bd80bd1", "3b56fe5d862bdf9d", "c48eee4caa2b7b6c", "e6309ca28252221c", "7aeea88235f09be6"]
    );
}

/// The only member is at its limit, so a hold fails until another is released.
#[test]
fn guards_give_the_serial_result() {
    let mut chain = Chain::on_v2(&accounts(60, 0));
    assert_eq!(chain.decide(Action::BlockWeight(60_000_000)), None);
    let total: u64 = (0..60).map(|index| chain.balance(&format!("a{index}"))).sum();
    for runtime in ["marrow-v3", "marrow-v4"] {
        chain.prepare(runtime);
        chain.sweep();
    }
    chain.prepare("marrow-v4.1");
    let limit = json!({"set_limit": {"account": "a0", "floor": (total - 1000).to_string()}});
    assert_eq!(chain.decide(Action::Call(limit.to_string())), None);
    let (mut state, mut runner) = (chain.state.clone(), TestRunner::deterministic());
    let mut outcomes = Vec::new();
    for spacing in [1, 10, 100] {
        let calls = prop::collection::vec(marrow_call(), 1500).new_tree(&mut runner).unwrap().current();
        let thinned = |(index, call): (usize, Value)| match index % spacing {
            0 => call.to_string(),
            _ => transfer(&format!("a{}", index % 60), &format!("a{}", index % 7), 1).to_string(),
        };
        let calls = Vec::from_iter(calls.into_iter().enumerate().map(thinned));
        let applied = same_on_any_threads(&state.draft().unwrap(), &calls).applied;
        outcomes.extend(applied.receipts.into_iter().map(|receipt| receipt.outcome));
        state = applied.state;
    }
    let count = |wanted: Outcome| outcomes.iter().filter(|outcome| **outcome == wanted).count();
    let counts = [count(Outcome::Succeeded), count(Outcome::Failed("over the member's limit".into()))];
    assert!(counts.iter().all(|count| *count > 20), "{counts:?}");
}

#[test]
fn a_provisional_upgrade_gives_the_serial_result() {
    let mut chain = Chain::with_params(&accounts(60, 20), Params::for_devnet(Duration::from_secs(6), 1));
    chain.prepare_as("marrow-v2", Mode::forward(true));
    let calls = prop::collection::vec(marrow_call(), 1500).new_tree(&mut TestRunner::deterministic());
    let calls = Vec::from_iter(calls.unwrap().current().iter().map(Value::to_string));
    let applied = same_on_any_threads(&chain.state.draft().unwrap(), &calls).applied;
    assert!(applied.state.inverse().unwrap().is_some() && applied.receipts.len() == calls.len());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn any_runtime_gives_the_serial_result_whatever_its_hints(
        blocks in prop_oneof![Just(0.0), Just(0.003), Just(0.3), Just(1.0)]
            .prop_flat_map(|wrong| prop::collection::vec(prop::collection::vec(program(wrong), 70..600), 2)),
        block_weight in prop_oneof![Just(10_000_000), Just(u64::from(u32::MAX))],
        protocol in 5..=Protocol::newest().version,
        has_buckets: bool,
    ) {
        let mut state = founded(protocol, block_weight, has_buckets || protocol > 5);
        let first_root = state.header().ledger_root;
        for calls in blocks {
            state = same_on_any_threads(&state.draft().unwrap(), &calls).applied.state;
        }
        prop_assert_ne!(state.header().ledger_root, first_root);
    }

    /// One account has an item that does not convert, and one is too large for a fold to convert at once.
    #[test]
    fn a_migration_gives_the_serial_result(
        blocks in prop::collection::vec((0..3u32, prop::collection::vec(marrow_call(), 70..300)), 1..4),
        folds: bool,
    ) {
        let mut accounts = accounts(55, 300);
        (2..55).step_by(3).for_each(|index| accounts[index].2 = vec![5; 4]);
        accounts[5].2[1] = 424_242;
        let params = Params { step_weight: 50_000, ..Params::for_devnet(Duration::from_secs(6), 1) };
        let mut chain = Chain::with_params(&accounts, params);
        if folds {
            chain.prepare("marrow-v2");
            chain.sweep();
        }
        chain.prepare(if folds { "faulty/marrow-v3-trap-one" } else { "faulty/marrow-v2-trap-one" });
        let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
        prop_assert_eq!(chain.decide(Action::Call(add.to_string())), None);
        let mut state = chain.state.clone();
        for (steps, calls) in blocks {
            let mut draft = state.draft().unwrap();
            (0..steps).for_each(|_| draft.step().unwrap());
            state = same_on_any_threads(&draft, &Vec::from_iter(calls.iter().map(Value::to_string))).applied.state;
        }
    }
}

/// The calls fill several batches, and those of one envelope lie far apart.
#[test]
fn envelopes_with_payment_ids_give_the_same_on_any_threads_and_each_call_runs_once() {
    const ENVELOPES: usize = 2400;
    let mut state = founded(6, 1 << 40, true);
    // It writes to one account. Each is a copy of its own in memory.
    let call = |number: usize, index: usize, nonce: u128, signature: u8| {
        let texts = (0..3)
            .map(|at| format!("\u{3}\u{1}{0}\0p\u{1}{0}\0\0", char::from(48 + ((number + at) % 70) as u8)));
        let (id, nonce) = (
            (!number.is_multiple_of(8)).then(|| number.to_string()),
            Nonce((nonce << 32 | number as u128).to_be_bytes()),
        );
        let envelope = Envelope::new(member().public(), None, 9, nonce, id, texts).unwrap();
        envelope.calls(None, Signature([signature; 64])).nth(index).unwrap()
    };
    let firsts = Vec::from_iter((0..ENVELOPES).map(|number| call(number, 0, 0, 0)));
    // These share the first calls' copies, but every fifth has another signature.
    let seconds = firsts.iter().enumerate().map(|(number, first)| {
        first.envelope().unwrap().calls(None, Signature([u8::from(number % 5 == 0); 64])).nth(1).unwrap()
    });
    let again = (0..ENVELOPES).map(|number| call(number, 0, 0, 2));
    let offered = Vec::from_iter(firsts.iter().cloned().chain(seconds).chain(again));
    let with_ids = || (0..ENVELOPES).filter(|number| number % 8 > 0);
    let repeats =
        Vec::from_iter((0..3).flat_map(|index| with_ids().map(move |number| call(number, index, 1, 0))));
    for (offered, ran) in [(offered, 2 * ENVELOPES), (repeats, with_ids().count())] {
        let applied = same_of(&state.draft().unwrap(), &offered).applied;
        assert!(applied.receipts.iter().all(|it| it.outcome == Outcome::Succeeded));
        assert_eq!(applied.receipts.len(), ran);
        state = applied.state;
        assert!(state.payment_keys().is_sorted() && state.payment_keys().len() == with_ids().count());
    }
    for number in with_ids() {
        let record = state.payment(&member().public(), &number.to_string()).unwrap().unwrap();
        assert_eq!([0, 1, 2].map(|index| record.ran(index).unwrap().1), [1, 1, 2]);
    }
}
