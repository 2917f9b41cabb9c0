//! Transactions, blocks and governance, run by the engine before an upgrade and during a migration.
//!
//! A fuzzer cannot sign, so `call` and `governance` sign what it writes, as a member or the operators could.

use crate::decode;
use serde_json::json;
use std::sync::LazyLock;
use stepwise_engine::{ApplyError, QueryError, State};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Block, BlockTimeChange, Nonce, Transaction,
    due::Due,
    encode,
    governance::{Action, Ceiling, Message, Mode, Motion, Readiness, Upgrade},
};

static CHAINS: LazyLock<[Chain; 2]> = LazyLock::new(|| {
    let [before, mut during] = [(); 2].map(|()| Chain::new(&accounts(100, 20)));
    during.prepare("marrow-v2");
    during.block(1, &[]);
    [before, during]
});

/// A leader's block, which a follower must reproduce. Neither may meet a fault.
fn next(
    state: &State,
    steps: u32,
    governance: Vec<Message>,
    transactions: Vec<Transaction>,
) -> (Block, State) {
    let mut draft = state.draft().unwrap();
    (0..steps).for_each(|_| draft.step().unwrap());
    let block = draft.propose(draft.steps(), 0, governance, transactions, &|| true).unwrap().block;
    let applied = state.draft().unwrap().apply(&block).unwrap();
    (block, applied.state)
}

fn signed(state: &State, call: &str) -> Transaction {
    Transaction::sign(state.chain_id(), &member(), state.height() + 9, Nonce::default(), call.to_owned())
}

pub fn calls() -> Vec<Vec<u8>> {
    let calls = [
        transfer("a1", "a2", 5),
        place_hold("a0", 77, 5),
        release_hold("a0", 1),
        json!({"open": {"account": "Zoë \"🦀\""}}),
        json!({"transfer": {"from": "a1", "to": "a2", "amount": 1, "currency": "MRW"}}),
        json!({"issue": {"currency": "USD", "to": "a1", "amount": "1"}}),
        json!({"account": {"account": "a1"}}),
        json!({"holds": {"account": "a0", "after": "3", "limit": 5}}),
    ];
    calls.map(|call| call.to_string().into_bytes()).into()
}

/// Any text as a member's call, and as a query.
pub fn call(input: &[u8]) {
    call_on(&*CHAINS, input);
}

pub fn clearing_calls() -> Vec<Vec<u8>> {
    let (owner, price) = (member().public(), json!({"amount": "1"}));
    let calls = [
        json!({"place_hold": {"account": "a1", "hold": 9, "amount": 5, "expires_ms": 0, "to": "a2"}}),
        json!({"transfer": {"from": "a1", "to": "a2", "amount": 1, "reference": "INV-7"}}),
        json!({"batch": {"transfers": [{"from": "a1", "to": "MR00000000000000001", "amount": "1"}]}}),
        json!({"capture": {"account": "a0", "hold": "1", "to": "a1"}}),
        json!({"exchange": {"account": "a0", "hold": "1", "amount": "5", "to": "a1", "price": price}}),
        json!({"redeem": {"currency": "USD", "from": "a1", "amount": "1"}}),
        json!({"set_limit": {"account": "a1", "floor": "9"}}),
        json!({"merge": {"account": "a0", "into": "a1"}}),
        json!({"accounts": {"owner": owner, "after": "a0", "limit": 2}}),
        json!({"position": {"owner": owner}}),
    ];
    calls.map(|call| call.to_string().into_bytes()).into()
}

/// The same under the modules that have registers and schedules.
pub fn clearing_call(input: &[u8]) {
    static LATER: LazyLock<[Chain; 2]> = LazyLock::new(|| {
        ["marrow-v4.1", "marrow-jobs"].map(|last| {
            let mut chain = Chain::on_v2(&accounts(5, 3));
            for module in ["marrow-v3", "marrow-v4", last] {
                chain.prepare(module);
                chain.sweep();
            }
            chain
        })
    });
    call_on(&*LATER, input);
}

fn call_on(chains: &[Chain], input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    for Chain { state, .. } in chains {
        match state.query(text) {
            Ok(answer) => drop(serde_json::from_str::<serde_json::Value>(&answer).unwrap()),
            Err(QueryError::Rejected(reason)) => {
                assert!(!reason.starts_with("the runtime trapped"), "{reason}")
            }
            Err(error) => panic!("{error}"),
        }
        let transaction = signed(state, text);
        if state.admit(vec![transaction.clone()]).unwrap()[0].is_ok() {
            serde_json::from_str::<serde_json::Value>(text).expect("only JSON is admitted");
            assert_eq!(next(state, 0, Vec::new(), vec![transaction]).0.body.transactions.len(), 1);
        }
    }
}

fn two_keys() -> stepwise_types::MemberKeys {
    stepwise_types::MemberKeys {
        member: member().public(),
        keys: [member().public(), validator(9).public()].into(),
    }
}

fn sample_messages(state: &State) -> Vec<Message> {
    let motion = Motion { chain_id: *state.chain_id(), sequence: 0, expires: 9, action: Action::Pause };
    let report = Readiness::sign(state.chain_id(), &validator(0), 0, Some("no disk".to_owned()));
    let (key, signature) = (member().public(), Default::default());
    let mut change = stepwise_types::KeyChange { to: two_keys(), sequence: 0, branch: None, key, signature };
    change.signature = member().sign(&change.signed_bytes(state.chain_id()));
    [
        approvals(&motion, 0..1),
        vec![Message::Keys(change)],
        vec![Message::Upload(vec![0; 8]), Message::Readiness(report), Message::Demand("a0".into())],
    ]
    .concat()
}

pub fn transactions() -> Vec<Vec<u8>> {
    let state = &CHAINS[0].state;
    let transaction = serde_json::to_vec(&signed(state, &transfer("a1", "a2", 5).to_string()));
    sample_messages(state).iter().map(serde_json::to_vec).chain([transaction]).map(Result::unwrap).collect()
}

/// The JSON bodies that the API takes.
pub fn transaction(input: &[u8]) {
    let state = &CHAINS[0].state;
    if let Ok(transaction) = serde_json::from_slice::<Transaction>(input) {
        assert_eq!(transaction.encoded_size(), encode(&transaction).len());
        if state.admit(vec![transaction.clone()]).unwrap()[0].is_ok() {
            assert_eq!(
                encode(&transaction),
                encode(&signed(state, &transfer("a1", "a2", 5).to_string())),
                "a forgery"
            );
        }
    }
    if let Ok(message) = serde_json::from_slice::<Message>(input) {
        let _ = state.check_message(&message).unwrap();
    }
}

pub fn blocks() -> Vec<Vec<u8>> {
    let blocks = CHAINS.iter().map(|Chain { state, .. }| {
        let calls = [transfer("a1", "a2", 5), release_hold("a0", 1)];
        next(state, 1, sample_messages(state), calls.map(|call| signed(state, &call.to_string())).into()).0
    });
    let mut blocks = Vec::from_iter(blocks);
    // The message that is smallest on the wire, many times over.
    let mut flood = blocks[0].clone();
    flood.body.governance = vec![Message::Upload(Vec::new()); 100_000];
    let (mut later, branch) = (blocks[0].clone(), Some(blocks[0].header.hash()));
    let (chain_id, key) = (CHAINS[0].state.chain_id(), validator(0));
    let lasting = Transaction { starts: Some(1), ..later.body.transactions[0].clone() };
    later.body.transactions =
        [member(), validator(9)].map(|it| lasting.clone().signed_by(chain_id, &it)).into();
    later.body.governance = vec![
        Message::Due(Due { schedule: 3, passed: 2, skipped: vec![1] }),
        Message::Readiness(Readiness::sign(chain_id, &key, 0, None).on_branch(branch, &key)),
    ];
    let mut enclosed = blocks[0].clone();
    for (at, payment_id) in [(0, None), (3, Some("x".to_owned()))] {
        let Transaction { signer, expires, nonce, ref call, .. } = lasting;
        let envelope = stepwise_types::Envelope::new(signer, None, expires, nonce, payment_id, [call, call]);
        enclosed.body.transactions.splice(at..at, envelope.unwrap().sign(chain_id, &member()));
    }
    blocks.extend([flood, later, enclosed]);
    blocks.iter().map(encode).collect()
}

/// A leader's bytes. Signatures are taken as checked, since a leader may be a member too.
pub fn block(input: &[u8]) {
    let Some(mut block) = decode::<Block>(input) else { return };
    block.header.body_hash = block.body.hash();
    for Chain { state, .. } in &*CHAINS {
        if let Err(ApplyError::Fault(fault)) = state.draft().unwrap().apply_signed(&block, || ()) {
            panic!("{fault}");
        }
    }
}

/// Each step is a block. It passes a motion that expires so many blocks on, or brings an upload and reports.
type Agenda = Vec<Option<(u64, Action)>>;

pub fn agendas() -> Vec<Vec<u8>> {
    let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let actions = [
        Action::Pause,
        Action::Pace(Ceiling { steps: Some(1), items: Some(3) }),
        Action::Resume,
        Action::BlockWeight(20_000_000),
        Action::AddMembers(vec![validator(9).public()]),
        Action::RemoveMembers(vec![member().public()]),
        Action::Call(add.to_string()),
        Action::MemberKeys(two_keys()),
        Action::Cancel,
        Action::Confirm(6),
        Action::BlockTime(BlockTimeChange { block_time_ms: 100, height: 20 }),
        // Mutation seldom arrives at the very end of a range.
        Action::Upgrade(Upgrade { height: u64::MAX, layout: u16::MAX, ..CHAINS[0].terms("marrow-v2") }),
        Action::Pace(Ceiling { steps: Some(u32::MAX), items: Some(u64::MAX) }),
        Action::BlockWeight(u64::MAX),
        Action::Capacity(stepwise_types::capacity::CapacityChange { capacity: 4, height: 20 }),
        Action::BlockTime(BlockTimeChange { block_time_ms: 600_000, height: u64::MAX }),
    ];
    let enact = |name, mode, later| {
        let terms = CHAINS[0].terms(name);
        let upgrade = Action::Upgrade(Upgrade { mode, height: terms.height + later, ..terms });
        [vec![Some((5, upgrade))], vec![None; 6]].concat()
    };
    let there_and_back =
        [enact("marrow-v2", Mode::Provisional, 0), enact("marrow-v1", Mode::Return, 7)].concat();
    let alone = actions.map(|action| vec![Some((5, action)), None, None]);
    alone
        .into_iter()
        .chain([enact("marrow-v2", Mode::Final, 0), there_and_back])
        .map(|agenda: Agenda| encode(&agenda))
        .collect()
}

/// Whatever the operators sign, blocks go on and the counters close.
pub fn governance(input: &[u8]) {
    static V2: LazyLock<Vec<u8>> = LazyLock::new(|| code("marrow-v2"));
    let Some(agenda) = decode::<Agenda>(input).filter(|agenda| agenda.len() <= 16) else { return };
    for chain in &*CHAINS {
        let mut state = chain.state.clone();
        for step in agenda.iter().cloned() {
            let (chain_id, system) = (*state.chain_id(), state.system());
            let messages = match (step, &system.pending) {
                (Some((blocks, action)), _) => {
                    let (sequence, expires) =
                        (system.ballots.sequence, state.height().saturating_add(blocks));
                    approvals(&Motion { chain_id, sequence, expires, action }, 0..3)
                }
                (None, Some(pending)) if !pending.code_stored => vec![Message::Upload(V2.clone())],
                (None, Some(pending)) => (0..3)
                    .map(|index| Readiness::sign(&chain_id, &validator(index), pending.sequence, None))
                    .map(Message::Readiness)
                    .collect(),
                (None, None) => Vec::new(),
            };
            state = next(&state, 1, messages, Vec::new()).1;
            let progress = state.header().migration;
            assert_eq!(progress.total, progress.done() + progress.parked + progress.remaining);
        }
    }
}
