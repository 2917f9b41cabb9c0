//! A chunk ends where its block says, and nowhere that the rules forbid.

use serde_json::json;
use stepwise_engine::{ApplyError, Cursor, Draft, Stager, Worked, item::account_key};
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{
    Block, Leg, Params, Phase, Position, Protocol,
    governance::{Action, Ceiling, Message},
    limits::most_rewritten_bytes,
};

fn at_h(runtime: &str, accounts: &[Account]) -> Chain {
    let mut chain = if runtime == "marrow-v3" { Chain::on_v2(accounts) } else { Chain::new(accounts) };
    chain.prepare(runtime);
    chain.block(0, &[]);
    chain
}

fn start(chain: &Chain) -> Position {
    chain.state.position().unwrap().unwrap()
}

fn block_of(draft: &Draft) -> Block {
    draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block
}

fn block_to(chain: &Chain, end: &Position) -> Block {
    let mut draft = chain.state.draft().unwrap();
    draft.sweep_to(end, u32::MAX).unwrap();
    block_of(&draft)
}

fn refusal(chain: &Chain, messages: Vec<Message>) -> String {
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.governance = messages;
    match chain.state.draft().unwrap().apply(&block) {
        Err(ApplyError::Invalid(reason)) => reason,
        other => panic!("expected an invalid block, got {:?}", other.err()),
    }
}

#[test]
fn a_chunk_converts_exactly_the_accounts_below_its_key() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut chain = at_h(runtime, &accounts(900, 0));
        let end = Position { key: vec![0x60; 32], ..start(&chain) };
        let block = block_to(&chain, &end);
        assert_eq!(block.chunk_end(), Some(&end));
        chain.finalize(block);
        let below = (0..900).filter(|index| account_key(&format!("a{index}")).0[..] < end.key[..]).count();
        let migration = chain.state.system().open_migration().unwrap();
        assert_eq!((migration.progress.swept, chain.old_items()), (below as u64, 900 - below as u64));
        assert_eq!((&migration.cursor, start(&chain)), (&Cursor::Headers(end.key.clone()), end));
    }
}

#[test]
fn no_block_ends_past_a_ceiling_in_a_pause_behind_the_cursor_or_inside_an_account() {
    let mut chain = at_h("marrow-v3", &accounts(900, 0));
    chain.block(1, &[]);
    let at = |key: Vec<u8>| Message::Sweep(Position { key, ..start(&chain) });
    let (far, here) = (at(vec![0xc0; 32]), Message::Sweep(start(&chain)));
    let later = Message::Sweep(Position { converters: 2, ..start(&chain) });
    for end in
        [at(vec![0; 32]), here, at(vec![0xc0; 40]), at(vec![0xc0]), later, Message::Sweep(Position::HIGHEST)]
    {
        assert_eq!(refusal(&chain, vec![end]), "its sweep cannot end where it says");
    }
    assert!(refusal(&chain, vec![far.clone(), far.clone()]).contains("only a block's last message"));
    assert!(chain.state.check_message(&far).unwrap().is_err());
    let ceilings =
        [(Some(2), None), (None, Some(100))].map(|(steps, items)| Action::Pace(Ceiling { steps, items }));
    for brake in ceilings.into_iter().chain([Action::Pause]) {
        assert_eq!(chain.decide(brake), None);
        assert_eq!(refusal(&chain, vec![far.clone()]), "its sweep cannot end where it says");
    }
}

#[test]
fn no_block_names_an_end_before_protocol_6() {
    let mut chain = Chain::on_protocol(5, &accounts(900, 0));
    chain.prepare("marrow-v2");
    let end = Position { key: vec![0x60; 32], ..start(&chain) };
    assert_eq!(refusal(&chain, vec![Message::Sweep(end.clone())]), "its sweep cannot end where it says");
    let block = block_to(&chain, &end);
    assert!(block.header.sweep_steps > 1 && block.body.governance.is_empty());
    chain.finalize(block);
    assert!(start(&chain) <= end);
    chain.block(1, &[]);
    assert!(start(&chain) > end);
}

#[test]
fn adoption_takes_half_of_a_block_at_most_and_a_flood_leaves_it_a_quarter() {
    let params = Params { step_weight: 20_000, block_weight: 1_000_000, ..*Chain::new(&[]).state.params() };
    let mut chain = Chain::with_params(&accounts(25_000, 0), params);
    chain.prepare("marrow-v2");
    let mut draft = chain.state.draft().unwrap();
    draft.sweep_to(&Position::HIGHEST, u32::MAX).unwrap();
    let [calm, flooded] = [0, 200].map(|calls| {
        let calls = (0..calls).map(|index| chain.sign(&transfer(&format!("a{index}"), "a1", 1))).collect();
        let proposal = draft.propose(draft.steps(), 0, Vec::new(), calls, &|| true).unwrap();
        chain.state.draft().unwrap().apply(&proposal.block).unwrap();
        let adoption = proposal.applied.adoption_weight;
        let whole = adoption + proposal.block.header.weight - proposal.applied.sweep_weight;
        assert!(whole <= params.block_weight);
        [adoption, whole].map(|weight| (weight + 125_000) / 250_000)
    });
    assert_eq!((calm, flooded), ([2, 2], [1, 4]));
    let beyond = Position { leg: Leg::Passed, key: Vec::new(), ..start(&chain) };
    assert_eq!(refusal(&chain, vec![Message::Sweep(beyond)]), "its sweep cannot end where it says");
}

#[test]
fn a_chunk_ends_with_the_unit_that_spends_its_bytes() {
    const MEMO_BYTES: u64 = 16_000;
    for (runtime, protocol) in [("marrow-v2", 7), ("marrow-v3", 7), ("marrow-v3", 6)] {
        let protocol = Protocol::numbered(protocol).unwrap();
        let usual = *Chain::new(&[]).state.params();
        let params = Params { step_weight: 1 << 24, block_weight: 1 << 32, protocol, ..usual };
        let mut chain = Chain::with_params(&accounts(2400, 0), params);
        let memo = "m".repeat(MEMO_BYTES as usize);
        let hold = |it| json!({"place_hold": {"account": format!("a{it}"), "hold": "1", "amount": "1", "memo": memo}});
        Vec::from_iter((0..2400).map(hold)).chunks(600).for_each(|calls| drop(chain.block(0, calls)));
        if runtime == "marrow-v3" {
            chain.prepare("marrow-v2");
            chain.sweep();
        }
        chain.prepare(runtime);

        let mut leader = chain.state.draft().unwrap().within_limits();
        leader.sweep_to(&Position::HIGHEST, u32::MAX).unwrap();
        assert!(!leader.can_step());
        let (block, tree) = (block_of(&leader), chain.state.tree());
        let end = block.chunk_end().unwrap().clone();
        let [headers, entries] = [Range::Headers, Range::Entries].map(|range| {
            let is_passed = range == Range::Headers && end.leg == Leg::Entries;
            let left = if is_passed { 0 } else { tree.totals_from(range, &end.key).unwrap().bytes };
            (tree.totals(range).bytes, tree.totals(range).bytes - left)
        });
        let (most, passed) = (most_rewritten_bytes(headers.0 + entries.0), headers.1 + entries.1);
        assert!((most..most + 2 * MEMO_BYTES).contains(&passed), "{passed} of {most} bytes");

        // Under protocol 6 another leader may go further.
        let (next, _) = tree
            .items(if end.leg == Leg::Entries { Range::Entries } else { Range::Headers }, &end.key)
            .nth(1)
            .unwrap()
            .unwrap();
        let further = Position { key: next.to_vec(), ..end };
        match protocol.version {
            6 => _ = leader.apply(&block_to(&chain, &further)).unwrap(),
            _ => assert_eq!(
                refusal(&chain, vec![Message::Sweep(further)]),
                "its sweep cannot end where it says"
            ),
        }
        chain.finalize(block);
        chain.block(u32::MAX, &[]);
        assert_eq!(chain.phase(), Phase::Finished);
    }
}

#[test]
fn blocks_that_keep_to_a_report_convert_nothing_and_never_wait_under_any_protocol() {
    for (runtime, protocol) in [("marrow-v2", 5), ("marrow-v3", 5), ("marrow-v2", 6), ("marrow-v3", 6)] {
        let params =
            Params { protocol: Protocol::numbered(protocol).unwrap(), ..*Chain::new(&[]).state.params() };
        let ledger = [accounts(1500, 700), vec![("large".to_owned(), 100, vec![1; 120])]].concat();
        let mut chain = Chain::with_params(&ledger, params);
        if runtime == "marrow-v3" {
            chain.prepare("marrow-v2");
            chain.sweep();
        }
        chain.prepare(runtime);
        let (stager, mut heights) = (Stager::new(chain.store.clone()), 0..200);
        while let Some(report) = stager.reach(&chain.state) {
            let height = heights.next().expect("the migration ends");
            assert!(report >= start(&chain));
            // The report is two blocks old by the time that a block uses it.
            let payer = format!("a{}", 1 + height * 7);
            chain.block(0, &[transfer(&payer, "a1", 1), place_hold(&payer, 9, 1)]);
            let (block, mut voter) =
                (block_to(&chain, &report), chain.state.draft().unwrap().adopting(&stager));
            assert!(protocol < 6 || voter.follow(&block, true).unwrap());
            let applied = voter.apply(&block).unwrap();
            assert_eq!(voter.unstaged_weight(), 0, "{runtime} under {protocol}");
            chain.store.commit(applied.state.tree(), &[]).unwrap();
            chain.history.push((block, applied.receipts, std::mem::replace(&mut chain.state, applied.state)));
            (0..4).find(|_| stager.work(&chain.state, &|| ()).unwrap() == Worked::Idle);
        }
        assert_eq!(
            (chain.phase(), chain.offline_root()),
            (Phase::Finished, chain.state.header().ledger_root)
        );
    }
}

#[test]
fn a_voter_waits_for_its_stager_and_then_only_adopts() {
    let chain = at_h("marrow-v2", &accounts(3000, 500));
    let (block, stager) = (block_to(&chain, &Position::HIGHEST), Stager::new(chain.store.clone()));
    let mut draft = chain.state.draft().unwrap().adopting(&stager);
    let waits = (0..).take_while(|_| {
        let is_ready = draft.follow(&block, true).unwrap();
        assert!(is_ready || draft.steps() == 0);
        stager.work(&chain.state, &|| ()).map(|_| !is_ready).unwrap()
    });
    assert!(waits.take(500).count() > 3);
    assert_eq!(draft.apply(&block).unwrap().state.header().migration.phase, Phase::Finished);
    assert_eq!(draft.unstaged_weight(), 0);
}
