//! Cases that random histories reach seldom or never. The model checks each of their blocks too.

use super::*;
use std::sync::Arc;
use stepwise_engine::{Ending, Runtimes, Worked, check_query};
use stepwise_types::reason::in_words;
use stepwise_vm::{abi::Register, decode_holdings};

const FIRST: [u8; 2] = [BY_OWNER, POSITION];

fn giving() -> Tally {
    Tally { gives: true, ..Tally::new(2, &[DUST]) }
}

fn failure(outcomes: Vec<Outcome>) -> String {
    let [Outcome::Failed(reason)] = &outcomes[..] else { panic!("{outcomes:?}") };
    in_words(reason.clone())
}

#[test]
fn a_module_that_does_not_fit_the_registers_is_refused_with_its_cause() {
    let mut run = Run::new(&[]);
    run.enact(&Tally { registers: vec![BY_OWNER, OWED, DUST], ..giving() }, Mode::Final);
    run.sweep();
    let all = Tally::new(3, &[BY_OWNER, POSITION, OWED, DUST]);
    let declaring = |index: usize, byte: u8| {
        let mut section = Register::encode(&REGISTERS, &[]);
        section[index] = byte;
        all.declaring(&section)
    };
    for (code, layout, mode, cause) in [
        (
            Tally::new(2, &[BY_OWNER, DUST]).code(),
            2,
            Mode::Final,
            "keeps layout 2 but declares other registers",
        ),
        (Tally::new(3, &[BY_OWNER]).code(), 3, Mode::Final, "retires the pot `dust`, which still has money"),
        (Tally::new(3, &[OWED, DUST]).code(), 3, Mode::Provisional, "`by_owner` would be deleted"),
        (Tally { folds: true, ..all.clone() }.code(), 3, Mode::Final, "`owed` is fed by entries"),
        (Tally { needs: true, ..all.clone() }.code(), 3, Mode::Final, "`position` is in `NEEDS`"),
        (declaring(2, 9), 3, Mode::Final, "`by_owner` has changed, so it needs a new number"),
        (declaring(2, 65), 3, Mode::Final, "at most 64 bytes"),
        (declaring(2 * Register::BYTES + 2, 41), 3, Mode::Final, "at most 40 bytes"),
        (declaring(0, 2), 3, Mode::Final, "the same number or name"),
        (declaring(0, 0), 3, Mode::Final, "from 1 to 255"),
        (declaring(1, 9), 3, Mode::Final, "malformed"),
    ] {
        let refusal = run.propose_code(code, layout, mode).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert!(Run::new(&[]).propose(&giving(), Mode::Provisional).unwrap_err().contains("`dust` is a new pot"));
}

#[test]
fn a_layout_takes_sixteen_repairs() {
    let (mut run, module) = (Run::new(&[]), Tally::new(2, &FIRST));
    (0..17).for_each(|mark| run.enact(&Tally { mark, ..module.clone() }, Mode::Final));
    assert!(run.propose(&module, Mode::Final).unwrap_err().contains("at most 16 repairs"));
    run.propose(&module.rules(), Mode::Final).unwrap();
}

#[test]
fn an_older_protocol_refuses_registers() {
    let (mut chain, code) = (Chain::on_protocol(3, &[]), Tally::new(2, &FIRST).code());
    chain.decide(Action::Upgrade(Upgrade::new(Hash::of(&code), 20, 2)));
    let refusal = chain.state.check_message(&Message::Upload(code)).unwrap().unwrap_err().to_string();
    assert!(refusal.contains("uses registers") && refusal.contains("upgrade protocol"), "{refusal}");
}

#[test]
fn a_conversion_that_breaks_a_rule_parks_its_item_until_a_repair() {
    let sound = Tally { registers: vec![BY_OWNER, DUST], ..giving() };
    for (module, cause) in [
        (Tally { cells_trap: 1, ..sound.clone() }, "cells: the runtime trapped: planted"),
        (Tally { many_cells: 1, ..sound.clone() }, "over 8 cells"),
        (Tally { conversion_steals: 1, ..sound.clone() }, "cells change in a register that is carried on"),
        (Tally { gift_leaks: 1, ..sound.clone() }, "the gifts are not what the conversion takes"),
    ] {
        let mut run = Run::new(&[BY_OWNER]);
        run.enact(&module, Mode::Final);
        assert_eq!(run.sweep(), Phase::NeedsRepair);
        let parked = Vec::from_iter(run.chain.state.parked().map(Result::unwrap));
        assert!(parked.len() == 2 && parked.iter().all(|it| it.reason.contains(cause)), "{parked:?}");
        // The mark shows which converter had the item.
        run.enact(&Tally { mark: 1, ..sound.clone() }, Mode::Final);
        assert_eq!(run.sweep(), Phase::Finished);
        assert_eq!(run.ask(&json!({"account": {"account": "a3"}})).unwrap()["seen"], 1);
    }
}

#[test]
fn nothing_may_enter_a_register_that_starts_empty_or_a_pot_that_is_carried() {
    let noted = Tally::new(3, &[NOTED, DUST]);
    for (module, cause) in [
        (noted, "starts empty"),
        (Tally { gives: true, ..Tally::new(3, &[DUST]) }, "a pot that the layout adds"),
    ] {
        let mut run = Run::new(&[]);
        run.enact(&giving(), Mode::Final);
        run.sweep();
        run.block(
            0,
            &[
                json!({"edit": {"account": "a9", "note": 1}}),
                json!({"pay": {"account": "a9", "to": "a8", "amount": 1}}),
            ],
        );
        run.enact(&module, Mode::Final);
        assert_eq!(run.chain.sweep(), Phase::NeedsRepair);
        assert!(run.chain.state.parked().all(|it| it.unwrap().reason.contains(cause)));
    }
}

#[test]
fn a_call_waits_for_a_new_register_and_rules_that_need_it_lapse() {
    let (mut run, module) = (Run::new(&[]), Tally::new(2, &FIRST));
    let observe = [json!({"observe": {"account": "a1", "owner": 1, "index": false}})];
    let pay = |floor| [json!({"pay": {"account": "a1", "to": "a2", "amount": 5, "floor": floor}})];
    run.enact(&module, Mode::Final);
    assert_eq!(run.block(1, &observe), []);
    run.enact(&module.rules(), Mode::Final);
    let Ending::Lapsed(reason) = run.chain.state.system().ended.clone().unwrap().ending else {
        panic!("it was enacted")
    };
    assert_eq!(in_words(reason), "the code needs the register position, which was still being built");
    run.sweep();
    assert_eq!(run.block(0, &observe), [Outcome::Succeeded]);
    assert!(failure(run.block(0, &pay(0))).contains("position, which is not in NEEDS"));

    run.enact(&module.rules(), Mode::Final);
    let position = run.model.total(POSITION, Some(1));
    assert_eq!(failure(run.block(0, &pay(position - 4))), "over the limit");
    assert_eq!(run.block(0, &pay(position - 5)), [Outcome::Succeeded]);
}

#[test]
fn a_sum_that_falls_to_zero_is_not_stored() {
    let mut run = Run::new(&FIRST);
    let root = run.chain.state.tree().root(Range::Cells);
    for owner in [9, 1] {
        run.block(0, &[json!({"edit": {"account": "a1", "owner": owner}})]);
        assert_eq!(run.chain.state.tree().root(Range::Cells) == root, owner == 1);
    }
}

#[test]
fn pots_and_the_records_of_gifts_are_pinned() {
    let mut run = Run::new(&[]);
    run.enact(&giving(), Mode::Final);
    run.sweep();
    assert_eq!(
        run.chain.state.header().ledger_root.to_string(),
        "4dcb5ad300cd6257025b15f5516145e9f4a51fe7b19cd29c406c8db3deb7e7d9"
    );
}

#[test]
fn every_gift_is_on_record_until_its_pot_is_emptied_and_retired() {
    let mut run = Run::new(&[]);
    let before = run.model.accounts.clone();
    run.enact(&giving(), Mode::Final);
    let given = |run: &Run| {
        let cash = |held: &[u8]| decode_holdings(held).iter().map(|it| it.amount as i64).sum::<i64>();
        BTreeMap::from_iter(
            run.chain
                .state
                .gifts(2, &[])
                .map(Result::unwrap)
                .map(|it| (it.account, it.held.map(|held| cash(&held)))),
        )
    };
    run.block(0, &[json!({"pay": {"account": "a41", "to": "a42", "amount": 3}})]);
    assert_eq!(given(&run), [("a41".into(), [541, 540]), ("a42".into(), [542, 540])].into());
    run.sweep();
    let expected = before
        .into_iter()
        .filter(|(_, it)| it.cash % 10 > 0)
        .map(|(id, it)| (id, [it.cash, it.cash / 10 * 10]));
    assert_eq!(given(&run), expected.collect());

    let collect = |key, extra| json!({"collect": {"account": "a1", "key": key, "extra": extra}});
    assert!(failure(run.block(0, &[collect(2, 1)])).contains("would create TLY"));
    assert_eq!(
        run.block(0, &[collect(2, 0), collect(2, 0), collect(3, 0)]),
        [const { Outcome::Succeeded }; 3]
    );
    run.enact(&Tally::new(3, &[]), Mode::Final);
    run.sweep();
    assert_eq!(run.chain.state.tree().totals(Range::Cells).items, 0);
}

#[test]
fn a_return_takes_the_first_inverse_that_keeps_the_cells_and_brings_back_the_old_repairs() {
    for old in [&[][..], &FIRST] {
        let mut run = Run::new(&[]);
        run.enact(&Tally { cells_trap: 2, ..Tally::new(2, old) }, Mode::Final);
        run.enact(&run.model.repair(), Mode::Final);
        run.sweep();
        let first = Tally { inverse_steals: 3, ..Tally::new(3, &[BY_OWNER, POSITION, BY_AMOUNT]) };
        run.enact(&first, Mode::Provisional);
        run.block(2, &[]);
        let tag = [json!({"edit": {"account": "a20", "tag": 3}})];
        assert!(failure(run.block(0, &tag)).contains("provisional"));
        run.enact(&Tally { inverse_steals: 1, ..first }, Mode::Final);
        run.block(2, &tag);
        run.enact(&run.model.previous.1.clone(), Mode::Return);
        assert_eq!(run.sweep(), Phase::Finished);
        run.block(
            0,
            &Vec::from_iter(
                (1..7)
                    .chain([20])
                    .map(|it| json!({"pay": {"account": format!("a{it}"), "to": "a9", "amount": 1}})),
            ),
        );
    }
}

#[test]
fn a_merge_ends_however_many_runs_it_has_and_however_little_a_step_may_take() {
    merge_many_runs(5, &FIRST, &[]);
    // From protocol 6 on only an upgrade with a pot makes runs. The chunk that ends the items may delete a register too.
    merge_many_runs(Protocol::newest().version, &[BY_OWNER, POSITION, BY_AMOUNT, OWED], &[DUST]);
}

fn merge_many_runs(protocol: u32, built: &[u8], pots: &[u8]) {
    let mut run = Run::on(protocol, &[]);
    let open = Vec::from_iter(
        (0..2100).map(|it| json!({"open": {"account": format!("b{it}"), "owner": it % 200, "cash": it}})),
    );
    open.chunks(100).for_each(|calls| drop(run.block(0, calls)));
    for (layout, registers) in [(2, built), (3, &[])] {
        run.enact(&Tally::new(layout, &[registers, pots].concat()), Mode::Final);
        let filing = |run: &Run| {
            run.chain
                .state
                .system()
                .open_migration()
                .filter(|it| it.is_filing())
                .and_then(|it| it.filing.clone())
        };
        while filing(&run).is_none() {
            run.block(1, &[]);
        }
        assert!(layout == 3 || filing(&run).unwrap().runs > 40);
        assert_eq!(run.stager.can_stage(&run.chain.state), layout == 2);
        run.block(1, &[]);
        assert!(
            run.chain.state.header().weight < 2 * run.chain.state.params().step_weight
                && filing(&run).is_some(),
            "layout {layout} under protocol {protocol}: {:?}",
            run.chain.state.header()
        );
        while filing(&run).is_some_and(|it| it.waiting > 0) {
            while run.stager.work(&run.chain.state, &|| ()).unwrap() != Worked::Idle {}
            // These change cells that the staged steps have merged already.
            let edit = |it| json!({"edit": {"account": format!("b{}", run.chain.state.height() * it % 2100), "owner": it * 9}});
            run.block(0, &Vec::from_iter((1..20).map(edit)));
            let mut draft = run.chain.state.draft().unwrap().adopting(&run.stager);
            draft.step().unwrap();
            assert_eq!(draft.unstaged_weight(), 0);
            run.block(20, &[]);
        }
        assert_eq!(run.sweep(), Phase::Finished);
    }
}

#[test]
fn an_answer_from_registers_has_a_proof_also_during_a_migration() {
    let mut run = Run::new(&FIRST);
    run.enact(&run.model.running.rules(), Mode::Final);
    run.enact(&Tally::new(2, &FIRST), Mode::Final);
    let (state, runtimes) = (&run.chain.state, Runtimes::default());
    let genesis = Arc::new(state.genesis_document().clone());
    for query in FIRST.into_iter().flat_map(questions).map(|query| query.to_string()) {
        let (answer, proof) = state.prove_query(&query).unwrap();
        assert_eq!(check_query(&runtimes, &genesis, state.header(), &query, &proof), Ok(answer));
        // Without their root, the cells would seem to be absent.
        assert!(
            check_query(&runtimes, &genesis, state.header(), &query, &proof[..proof.len() - 32]).is_err()
        );
    }
}
