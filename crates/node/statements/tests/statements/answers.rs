//! Answers across upgrades, gaps, recoveries and clocks.

use super::*;

#[test]
fn statements_hold_on_both_sides_of_a_seed_through_a_return_and_a_fold() {
    let (mut ledger, mut seeds) = (Ledger::new(&accounts(300, 40)), vec![0]);
    let upgrades = [
        ("marrow-v2", Mode::Provisional),
        ("marrow-v1", Mode::Return),
        ("../released/0.6.0/marrow-v2", Mode::Final),
        ("marrow-v3", Mode::Final),
    ];
    for (module, mode) in upgrades {
        pay(&mut ledger, 3, 7);
        ledger.prepare_as(module, mode);
        pay(&mut ledger, 3, 2);
        assert_eq!(ledger.phase(), Phase::Migrating);
        seeds.push(ledger.state.height());
        ledger.sweep();
    }
    pay(&mut ledger, 3, 9);
    let (chain, tip) = (whole(&ledger), ledger.state.height());
    for seed in seeds {
        let (_dir, index) = index();
        assert!(index.grow(&node(&ledger, 0, seed)).unwrap());
        catch_up(&index, &chain);
        (1..=tip).step_by(2).for_each(|from| check(&index, (&ledger, &chain), "a0", from, tip.min(from + 2)));
        check(&index, (&ledger, &chain), "a0", 1, tip);
        check(&index, (&ledger, &chain), "a9", 1, tip);
        let latest =
            index.balance(&chain, BalanceRequest { account: "a0".into(), ..Default::default() }).unwrap();
        assert_eq!((latest.height, latest.balances[0].amount.0), (tip, ledger.balance("a0").into()));
    }
}

#[test]
fn money_that_a_conversion_takes_is_dated_at_the_upgrade_wherever_the_sweep_is() {
    let mut ledger = Ledger::of_code(&Tally::new(1, &[]).code());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    ledger.prepare_code(Tally { gives: true, ..Tally::new(2, &[DUST]) }.code(), Mode::Final);
    let upgrade = ledger.state.height() + 1;
    for steps in [0, 1] {
        ledger.block(steps, &[json!({"pay": {"account": "a47", "to": "a48", "amount": 3}})]);
    }
    assert_eq!((ledger.phase(), ledger.sweep()), (Phase::Migrating, Phase::Finished));
    ledger.block(0, &[json!({"collect": {"account": "a50", "key": 3, "extra": 0}})]);
    let last = ledger.state.height();
    for (seed, tip) in [(0, upgrade), (upgrade, upgrade + 1), (upgrade + 1, last), (last, last)] {
        let ((_dir, index), chain) = (index(), node(&ledger, 0, tip));
        assert!(index.grow(&node(&ledger, 0, seed)).unwrap());
        catch_up(&index, &chain);
        (40..60).for_each(|number| check(&index, (&ledger, &chain), &format!("a{number}"), upgrade, tip));
        let asked = StatementRequest { account: "a47".into(), ..request(upgrade, upgrade) };
        let calls = statement(&index, &chain, asked).unwrap().page.calls.into_iter();
        let lines = Vec::from_iter(calls.map(|it| (it.origin.unwrap(), it.postings.unwrap()[0].after.0)));
        assert_eq!(lines, [(CallOrigin::Conversion, 540), (CallOrigin::Member, 537)]);
    }
}

/// The owner of every account.
struct Owner(Option<PublicKey>);

impl PastOwners for Owner {
    fn of(&mut self, _: Height, _: &str) -> Result<[Option<PublicKey>; 2]> {
        Ok([self.0; 2])
    }
}

#[test]
fn a_members_numbering_is_counted_again_after_a_return() {
    let (mut ledger, (_dir, index)) = (Ledger::of_code(&Tally::new(1, &[]).code()), index());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    let giving = Tally { gives: true, ..Tally::new(2, &[DUST]) }.code();
    ledger.prepare_code(giving.clone(), Mode::Final);
    ledger.block(0, &[json!({"pay": {"account": "a47", "to": "a48", "amount": 3}})]);
    let (upgrade, member) = (ledger.state.height(), Some(member().public()));
    let index_of_payment = |ledger: &Ledger, owner| {
        let (chain, asked) =
            (whole(ledger), StatementRequest { account: "a47".into(), ..request(upgrade, upgrade) });
        catch_up(&index, &chain);
        let own = index.statement(&chain, &asked, &mut |call| Ok(call.signer.is_some())).unwrap();
        let numbering = Numbering { index: &index, chain: &chain, member };
        numbering.shown(own.page, &mut Owner(owner)).unwrap().calls[0].index
    };
    ledger.sweep();
    ledger.prepare_code(Tally::new(3, &[DUST]).code(), Mode::Provisional);
    ledger.sweep();
    assert!(index_of_payment(&ledger, member) > 70);
    ledger.prepare_code(giving, Mode::Return);
    ledger.sweep();
    assert_eq!(index_of_payment(&ledger, None), 0);
}

#[test]
fn a_statements_index_counts_no_conversion_that_its_reader_cannot_see() {
    let (mut ledger, (_dir, index)) = (Ledger::of_code(&Tally::new(1, &[]).code()), index());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    ledger.prepare_code(Tally { gives: true, ..Tally::new(2, &[DUST]) }.code(), Mode::Final);
    ledger.block(0, &vec![json!({"pay": {"account": "a47", "to": "a48", "amount": 3}}); 2]);
    let (chain, upgrade) = (whole(&ledger), ledger.state.height());
    catch_up(&index, &chain);
    let numbering = Numbering { index: &index, chain: &chain, member: Some(member().public()) };
    let mut asked = StatementRequest { account: "a47".into(), limit: Some(1), ..request(upgrade, upgrade) };
    for (expected, following) in [(0, Some(true)), (1, None)] {
        let own = index.statement(&chain, &asked, &mut |call| Ok(call.signer.is_some())).unwrap();
        let page = numbering.shown(own.page, &mut Owner(None)).unwrap();
        assert_eq!(
            (page.calls[0].index, page.next.as_ref().map(|it| it.contains(".1-"))),
            (expected, following)
        );
        asked.after = numbering.stored(page.next, &mut Owner(None)).unwrap();
    }
}

#[test]
fn a_state_sync_leaves_a_gap_that_is_refused_until_its_blocks_are_there() {
    let (mut ledger, (_dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 12, 3);
    catch_up(&index, &node(&ledger, 0, 4));
    let synced = node(&ledger, 8, 12);
    refused(statement(&index, &synced, request(1, 12)), Cause::NotYet);
    catch_up(&index, &synced);
    for (from, to) in [(1, 12), (4, 5), (8, 12), (6, 6)] {
        refused(index.statement(&synced, &request(from, to), &mut |_| Ok(true)), Cause::Pruned);
    }
    refused(statement(&index, &synced, request("1970-01-01T00:00:30Z", 12)), Cause::Pruned);
    refused(statement(&index, &synced, request(1, "1970-01-01T00:00:30Z")), Cause::Pruned);
    check(&index, (&ledger, &synced), "a0", 1, 4);
    check(&index, (&ledger, &synced), "a0", 9, 12);

    let find = |height: usize| {
        let request = PaymentsRequest { id: Some(ledger.history[height - 1].1[0].id), ..Default::default() };
        index.payments(&synced, &request, &mut |_| Ok(true))
    };
    assert_eq!([2, 11].map(|height| find(height).unwrap().calls[0].height), [2, 11]);
    refused(find(6), Cause::Pruned);

    catch_up(&index, &whole(&ledger));
    check(&index, (&ledger, &whole(&ledger)), "a0", 1, 12);
}

#[test]
fn nothing_of_a_branch_that_was_given_up_is_ever_shown() {
    let [lost, kept] = [3, 8].map(|amount| {
        let mut ledger = Ledger::new(&accounts(5, 2));
        pay(&mut ledger, 4, 1);
        pay(&mut ledger, 8, amount);
        ledger
    });
    let cut = Cut { end: 4, recovery: Hash([7; 32]) };
    // The node shows the loss by its headers, by its recoveries, or by both.
    for (base, cuts) in [(0, vec![]), (10, vec![cut]), (0, vec![cut])] {
        let ((_dir, index), before) = (index(), node(&lost, 0, 8));
        catch_up(&index, &before);
        let after = index.statement(&before, &request(1, 8), &mut |_| Ok(true)).unwrap().page.next;
        let recovered = NodeChain { cuts, ..node(&kept, base, 12) };
        refused(statement(&index, &recovered, request(1, 5)), Cause::NotYet);
        catch_up(&index, &recovered);
        check(&index, (&kept, &recovered), "a0", 1, 4);
        check(&index, (&kept, &recovered), "a0", base + 1, 12);
        let by_id = PaymentsRequest { id: Some(lost.history[6].1[0].id), ..Default::default() };
        let found = index.payments(&recovered, &by_id, &mut |_| Ok(true));
        if base == 0 {
            assert_eq!(found.unwrap().calls, []);
            refused(
                statement(&index, &recovered, StatementRequest { after, ..request(1, 8) }),
                Cause::OtherHistory,
            );
        } else {
            refused(found, Cause::Pruned);
        }
    }
}

#[test]
fn a_restored_node_answers_only_up_to_its_own_block() {
    let (mut ledger, (_dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 9, 3);
    catch_up(&index, &node(&ledger, 0, 7));
    let restored = node(&ledger, 3, 3);
    catch_up(&index, &restored);
    refused(statement(&index, &restored, request(1, 4)), Cause::NotYet);
    catch_up(&index, &node(&ledger, 3, 9));
    check(&index, (&ledger, &node(&ledger, 3, 9)), "a0", 1, 9);
}

#[test]
fn money_that_a_fold_moves_within_an_account_is_not_counted_twice() {
    let (mut ledger, (_dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 2, 3);
    ledger.prepare("marrow-v2");
    pay(&mut ledger, 1, 3);
    catch_up(&index, &node(&ledger, 0, 0));
    let chain = Odd(whole(&ledger), Oddity::FoldsAt(ledger.state.height()));
    while index.grow(&chain).unwrap() {}
    let latest =
        index.balance(&chain, BalanceRequest { account: "a1".into(), ..Default::default() }).unwrap();
    assert_eq!(latest.balances[0].amount.0, 991);
}

#[test]
fn days_follow_each_other_without_gap_or_overlap_although_a_stamp_was_in_the_future() {
    const HOUR_MS: u64 = 3_600_000;
    let mut ledger = Ledger::new(&accounts(5, 2));
    for hour in [25, 47, 48, 900, 50, 71, 60, 100] {
        let calls = vec![ledger.sign(&transfer("a1", "a0", 1))];
        let block = ledger
            .state
            .draft()
            .unwrap()
            .propose(0, hour * HOUR_MS, Vec::new(), calls, &|| true)
            .unwrap()
            .block;
        ledger.finalize(block);
    }
    for seed in [0, 4, 8] {
        let ((_dir, index), chain) = (index(), whole(&ledger));
        catch_up(&index, &node(&ledger, 0, seed));
        catch_up(&index, &chain);
        let blocks =
            |from, to| statement(&index, &chain, request(from, to)).map(|it| (it.page.from, it.page.to));
        let days = ["1970-01-03", "1970-01-04"];
        assert_eq!(days.map(|day| blocks(day, day).unwrap()), [(3, 7), (8, 7)]);
        assert_eq!(
            ["1", "1970-01-02T01:00:00Z"].map(|from| blocks(from, "1970-01-02").unwrap()),
            [(1, 2); 2]
        );
        for (from, to) in [("1970-01-01", "1970-01-01"), ("1970-01-02", "1970-01-02"), ("1", "1970-01-01")] {
            refused(blocks(from, to), Cause::Pruned);
        }
        assert_eq!(blocks("1970-01-03T00:00:00+01:00", "1970-01-04T00:00:00+01:00").unwrap(), (2, 7));
        refused(blocks("1", "1970-01-05T04:00:01Z"), Cause::NotYet);
        let balance = |at: &str| {
            index.balance(
                &chain,
                BalanceRequest { account: "a0".into(), at: Some(at.into()), min_height: None },
            )
        };
        ["1970-01-01", "1970-01-02T00:59:59Z"].into_iter().for_each(|at| refused(balance(at), Cause::Pruned));
        assert_eq!(["0", "1970-01-02"].map(|at| balance(at).unwrap().height), [0, 2]);
        let today = format!("{:?}", balance("1970-01-05"));
        assert!(today.contains("the latest block, 8; give that height") && balance("8").is_ok(), "{today}");
        for (from, to) in [
            ("1", "1970-01-05"),
            ("1970-01-03", "1970-01-01"),
            ("5", "2"),
            ("1970-02-30", "7"),
            ("", "7"),
            ("1", "1970-01-03T00:00:00"),
        ] {
            refused(blocks(from, to), Cause::Malformed);
        }
    }
}

#[test]
fn payments_are_found_by_a_reference_or_an_id_whoever_sent_them() {
    let (mut ledger, (_dir, index)) = (Ledger::on_v2(&accounts(5, 2)), index());
    for module in ["marrow-v3", "marrow-v4"] {
        ledger.prepare(module);
        ledger.sweep();
    }
    let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let motion = ledger.motion(Action::Call(add.to_string()));
    assert_eq!(ledger.decide(motion.action.clone()), None);
    let paying = |amount: u64, reference| json!({"transfer": {"from": "a1", "to": "a2", "amount": amount, "reference": reference}});
    ledger.block(0, &[paying(1, "R-1"), paying(2, "R-2"), paying(9000, "R-1"), paying(3, "R-1")]);
    let chain = whole(&ledger);
    catch_up(&index, &chain);

    let mut request = PaymentsRequest { reference: Some("R-1".into()), limit: Some(2), ..Default::default() };
    let first = index.payments(&chain, &request, &mut |_| Ok(true)).unwrap();
    request.after = first.next;
    let second = index.payments(&chain, &request, &mut |_| Ok(true)).unwrap();
    let outcomes =
        |calls: &[FinalCall]| BTreeMap::from_iter(calls.iter().map(|it| (it.index, it.error.is_none())));
    assert_eq!(outcomes(&first.calls), [(0, true), (2, false)].into());
    assert_eq!((outcomes(&second.calls), second.next), ([(3, true)].into(), None));

    let request = PaymentsRequest { id: Some(motion.hash()), ..Default::default() };
    assert_eq!(
        index.payments(&chain, &request, &mut |_| Ok(true)).unwrap().calls[0].origin,
        Some(CallOrigin::Operators)
    );
    assert_eq!(index.payments(&chain, &request, &mut |_| Ok(false)).unwrap().calls, []);
}

#[test]
fn a_period_is_not_over_until_the_nodes_own_clock_has_passed_it() {
    let (mut ledger, (_dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 12, 3);
    catch_up(&index, &whole(&ledger));
    let ask = |now_ms| {
        statement(&index, &NodeChain { now_ms, ..whole(&ledger) }, request(1, "1970-01-01T00:00:30Z"))
    };
    refused(ask(29_999), Cause::NotYet);
    ask(30_000).unwrap();
}

#[test]
fn a_time_that_has_closed_a_period_never_divides_the_blocks_elsewhere() {
    let (mut ledger, (dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    for second in [10, 20, 40, 15, 25, 50] {
        let draft = ledger.state.draft().unwrap();
        let block = draft.propose(0, second * 1000, Vec::new(), Vec::new(), &|| true).unwrap().block;
        ledger.finalize(block);
    }
    let end = |index: &Index, tip, second: u8| {
        let chain = node(&ledger, 0, tip);
        catch_up(index, &chain);
        statement(index, &chain, request(1, format!("1970-01-01T00:00:{second}Z"))).map(|it| it.page.to)
    };
    assert_eq!([30, 35, 27, 30].map(|second| end(&index, 3, second).unwrap()), [2; 4]);
    drop(index);
    let index = Index::open(dir.path(), &Hash::default()).unwrap();
    [27, 30, 35].into_iter().for_each(|second| refused(end(&index, 6, second), Cause::Malformed));
    assert_eq!(end(&index, 6, 45).unwrap(), 5);
}

#[test]
fn a_successor_says_nothing_of_the_time_before_its_first_block() {
    let mut params = Ledger::new(&accounts(5, 2)).state.genesis_document().params;
    params.epoch_blocks = 1 << 48;
    let (mut ledger, (_dir, index)) = (Ledger::with_params(&accounts(5, 2), params), index());
    let first =
        ledger.state.draft().unwrap().propose(0, 900, Vec::new(), Vec::new(), &|| true).unwrap().block;
    ledger.finalize(first);
    pay(&mut ledger, 12, 3);
    let chain = whole(&ledger);
    catch_up(&index, &chain);
    refused(statement(&index, &chain, request("1970-01-01", 12)), Cause::Pruned);
    refused(statement(&index, &chain, request(1, "1970-01-01T00:00:00.5Z")), Cause::Pruned);
    statement(&index, &chain, request("1970-01-01T00:00:30Z", 12)).unwrap();
    let find = |from| {
        let request = PaymentsRequest { reference: Some("rent".into()), from, ..Default::default() };
        index.payments(&chain, &request, &mut |_| Ok(true))
    };
    refused(find(None), Cause::Pruned);
    assert_eq!(find(Some("1".into())).unwrap().calls, []);
}

#[test]
fn an_account_that_a_seed_could_not_read_has_statements_after_its_repair() {
    let faulty = Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) };
    let (mut ledger, (_dir, index)) = (Ledger::of_code(&Tally::new(1, &[]).code()), index());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    ledger.prepare_code(faulty.code(), Mode::Final);
    ledger.block(0, &[]);
    let mut parked = Vec::new();
    let note = |id: &str, totals: Option<Totals>| {
        parked.extend(totals.is_none().then(|| id.to_owned()));
        Ok::<_, Fault>(())
    };
    ledger.state.balances(note).unwrap();
    catch_up(&index, &whole(&ledger));
    ledger.prepare_code(faulty.repaired().code(), Mode::Final);
    ledger.sweep();
    catch_up(&index, &whole(&ledger));
    let (chain, (_other, later)) = (whole(&ledger), self::index());
    catch_up(&later, &chain);
    let asked = StatementRequest { account: parked.remove(0), ..request(1, ledger.state.height()) };
    assert_eq!(statement(&index, &chain, asked.clone()).unwrap(), statement(&later, &chain, asked).unwrap());
}

#[test]
fn a_parked_account_holds_up_only_the_periods_with_its_upgrades_block() {
    let faulty = Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) };
    let (mut ledger, (_dir, index)) = (Ledger::of_code(&Tally::new(1, &[]).code()), index());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    ledger.prepare_code(faulty.code(), Mode::Final);
    catch_up(&index, &whole(&ledger));
    let upgrade = ledger.state.height() + 1;
    (0..3)
        .for_each(|_| drop(ledger.block(0, &[json!({"pay": {"account": "a47", "to": "a48", "amount": 3}})])));
    let chain = whole(&ledger);
    catch_up(&index, &chain);
    check(&index, (&ledger, &chain), "a47", upgrade + 1, upgrade + 2);
    let across = StatementRequest { account: "a47".into(), ..request(upgrade, upgrade + 2) };
    refused(statement(&index, &chain, across), Cause::NotYet);

    ledger.prepare_code(faulty.repaired().code(), Mode::Final);
    ledger.sweep();
    // The node prunes all that the index lets it.
    let (mut chain, mut base, tip) = (whole(&ledger), 0, ledger.state.height());
    while index.grow(&chain).unwrap() {
        base = index.needs_from(&chain).unwrap().max(base);
        chain = node(&ledger, base, tip);
    }
    check(&index, (&ledger, &chain), "a47", upgrade, tip);
}

#[test]
fn an_index_that_starts_again_at_a_repair_holds_the_blocks_that_it_has_yet_to_read() {
    let faulty = Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) };
    let (mut ledger, (_dir, index)) = (Ledger::of_code(&Tally::new(1, &[]).code()), index());
    opening().chunks(70).for_each(|calls| drop(ledger.block(0, calls)));
    ledger.prepare_code(faulty.code(), Mode::Final);
    ledger.block(0, &[]);
    catch_up(&index, &whole(&ledger));
    ledger.prepare_code(faulty.repaired().code(), Mode::Final);
    let repair = ledger.state.height() + 1;
    (0..6).for_each(|_| drop(ledger.block(0, &[])));
    // The node prunes all that the index lets it.
    let (mut chain, tip) = (whole(&ledger), ledger.state.height());
    while index.grow(&chain).unwrap() {
        chain = node(&ledger, index.needs_from(&chain).unwrap(), tip);
    }
    statement(&index, &chain, request(repair + 1, tip)).unwrap();
    assert_eq!(index.needs_from(&chain).unwrap(), tip);
}
