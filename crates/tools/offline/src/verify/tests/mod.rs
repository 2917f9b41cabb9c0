mod depot;
mod gaps;
mod registers;
mod way_back;

use super::*;
use crate::{
    MARROW_V2,
    fixture::{Chain, ITEMS, Ledger, MARKED, faulty, key, lose_a_cent, module, older_module},
    ledger::reader::Logic,
    migrate::reference::Reference,
};
use futures::future::BoxFuture;
use stepwise_chain::{Part, Request, Response, SourceError};
use stepwise_types::{
    api::ProvenAnswer,
    governance::{Action, Message},
};
use tokio::sync::Semaphore;

fn pinned(chain: &Chain) -> VerifyOptions {
    VerifyOptions { chain_id: Some(*chain.state.chain_id()), ..VerifyOptions::default() }
}

async fn audit_of(chain: &Chain, snapshot: &Path, node: Arc<dyn Source>) -> Audit {
    let scratch = tempfile::tempdir_in(chain.ledger.root.path()).unwrap();
    let options = VerifyOptions { scratch: Some(scratch.path().to_owned()), ..pinned(chain) };
    let audit = verify(snapshot, vec![node], &options).await.unwrap();
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0, "scratch space is given back");
    audit
}

async fn audit_from_genesis(chain: &Chain) -> Audit {
    audit_of(chain, &chain.ledger.path, chain.node()).await
}

fn migrated() -> Chain {
    let mut chain = Chain::new();
    chain.authorize(MARROW_V2);
    chain.sweep();
    chain
}

#[track_caller]
fn assert_fails(audit: &Audit, problem: &str) {
    assert!(!audit.passed && !audit.offline_root_matches, "{audit}");
    assert!(audit.problems.iter().any(|found| found.contains(problem)), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_honest_migration_passes_from_any_snapshot_before_it() {
    let mut chain = Chain::new();
    chain.block(Vec::new());
    let early = chain.save().await;
    let enactment = chain.authorize(MARROW_V2);
    let late = chain.save().await;
    chain.block(Vec::new());
    let inside = chain.save().await;
    chain.decide(Action::Pause);
    chain.decide(Action::Resume);
    let finish = chain.sweep();

    for snapshot in [&chain.ledger.path, &early, &late] {
        let audit = audit_of(&chain, snapshot, chain.node()).await;
        assert!(audit.passed && audit.offline_root_matches, "{audit}");
        assert_eq!((audit.enactment_height, audit.finish_height), (Some(enactment), Some(finish)));
        let unnamed = verify(snapshot, vec![chain.node()], &VerifyOptions::default()).await;
        match *snapshot == chain.ledger.path {
            true => assert!(unnamed.unwrap_err().to_string().contains("give --chain-id")),
            false => assert!(unnamed.unwrap().passed),
        }
        let verdict = audit.to_string().lines().last().unwrap().to_owned();
        assert!(verdict.starts_with("PASSED") && verdict.contains(&audit.chain_id.to_string()), "{audit}");
        assert_eq!(audit.blocks_replayed, finish - audit.snapshot_height);
        assert_eq!(audit.upgrades[0].code_hash, Hash::of(MARROW_V2));
        assert_eq!(audit.upgrades[0].authorization.approvals.len(), 3);

        let migration = &audit.migrations[0];
        assert!(migration.counts_close && migration.items.on_access > 0, "{audit}");
        let money: u128 = migration.conversions[0]
            .totals
            .lines()
            .filter(|total| total.bucket != "hold")
            .map(|total| total.after.parse::<u128>().unwrap())
            .sum();
        assert_eq!(money, 200 * 1_000_000 + 199 * 100 + 300 * 5 + 424_242 + 77);
        let committee = stepwise_trust::Committee::new(&audit.genesis).unwrap();
        assert_eq!(migration.headers.len(), 2);
        assert!(committee.verify(&migration.headers[1], migration.seal.as_ref().unwrap()));
    }
    let options = pinned(&chain);
    let refusal = verify(&inside, vec![chain.node()], &options).await.unwrap_err();
    assert!(refusal.to_string().contains("inside a migration"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_enough_once_the_migration_has_been_pruned() {
    let mut chain = Chain::archived();
    let enactment = chain.authorize(MARROW_V2);
    let finish = chain.sweep();
    (0..130).for_each(|_| chain.block(Vec::new()));
    let archive = chain.ledger.root.path().join(format!("archive/{}", enactment - 1));
    let audit = audit_of(&chain, &archive, chain.node_of_migrations()).await;
    assert!(audit.passed && audit.offline_root_matches, "{audit}");
    assert_eq!((audit.enactment_height, audit.finish_height), (Some(enactment), Some(finish)));
    assert_eq!(audit.checked_height, chain.state.height());

    let options = pinned(&chain);
    let from_genesis = verify(&chain.ledger.path, vec![chain.node_of_migrations()], &options).await;
    assert!(matches!(from_genesis, Err(Error::Pruned(_))), "the blocks before H are gone");

    let later = chain.authorize(&module("marrow-v2.1"));
    chain.block(Vec::new());
    let audit = audit_of(&chain, &archive, chain.node_of_migrations()).await;
    assert!(audit.passed && audit.upgrades.len() == 1, "{audit}");
    assert!((finish..later).contains(&audit.checked_height), "{audit}");
    assert!(audit.warnings[0].contains(&format!("upgrades at height {later}")), "{audit}");
    let whole = VerifyOptions { until: Some(later), ..options };
    let refusal = verify(&archive, vec![chain.node_of_migrations()], &whole).await.unwrap_err();
    assert!(refusal.to_string().contains("a later upgrade cannot be checked"), "{refusal}");

    let audit = audit_of(&chain, &archive, chain.node()).await;
    assert!(audit.passed && audit.upgrades.len() == 2, "today's archive has every block: {audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parked_item_is_unfinished_until_its_repair() {
    let mut chain = Chain::new();
    chain.authorize(&faulty("lose-cent"));
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert_fails(&audit, "unfinished");
    assert_eq!(audit.migrations[0].conversions[0].failing.listed[0].account, MARKED);

    for code in [faulty("logic"), faulty("repair"), MARROW_V2.to_vec()] {
        chain.authorize(&code);
        chain.sweep();
    }
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed, "{audit}");
    let kinds: Vec<_> = audit.upgrades.iter().map(|upgrade| upgrade.kind).collect();
    use EnactmentKind::*;
    assert_eq!(kinds, [Migration, LogicOnly, Repair, LogicOnly]);
    assert_eq!(audit.migrations[0].conversions[1].converted, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fold_passes_once_its_parked_account_is_repaired() {
    let mut chain = Chain::on_v2();
    chain.authorize(&module("faulty/marrow-v3-lose-cent"));
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert_fails(&audit, "unfinished");
    assert_eq!(audit.migrations[1].conversions[0].failing.listed[0].account, "a0");

    chain.authorize(&module("faulty/marrow-v3-repair"));
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed && audit.migrations.len() == 2 && audit.migrations[1].counts_close, "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conversion_that_swaps_owners_fails() {
    let mut chain = Chain::new();
    chain.authorize(&faulty("hand-over"));
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(!audit.passed && audit.problems[0].contains("`owner` was"), "{audit}");
    assert_eq!(audit.migrations[0].meaning.different_rows.count, 202);

    // The right module changes no record once they are converted.
    chain.authorize(MARROW_V2);
    chain.block(Vec::new());
    let kinds = ["account.owner", "exported-account.owner", "header.owner"].map(str::to_owned);
    for (accepted, passes) in
        [(&kinds[..0], false), (&kinds[..2], false), (&kinds[1..], false), (&kinds[..], true)]
    {
        let options = VerifyOptions { accepted: accepted.to_vec(), ..pinned(&chain) };
        let audit = verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap();
        assert_eq!(audit.passed, passes, "{audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fold_that_invents_or_miscounts_holds_fails() {
    for (name, kind) in [("wrong", "exported-hold-added"), ("half", "invariant.header.hold_counts")] {
        let mut chain = Chain::on_v2();
        chain.authorize(&module(&format!("faulty/marrow-v3-{name}")));
        chain.sweep();
        let audit = audit_from_genesis(&chain).await;
        assert!(!audit.passed && audit.migrations[1].meaning.changes.contains_key(kind), "{audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_repair_fails() {
    let mut chain = Chain::new();
    for name in ["trap-one", "hand-over"] {
        chain.authorize(&faulty(name));
        chain.sweep();
    }
    let audit = audit_from_genesis(&chain).await;
    let [row] = &audit.migrations[0].meaning.different_rows.listed[..] else { panic!("{audit}") };
    assert!(!audit.passed && row.account == MARKED, "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_conversion_is_not_hidden_by_the_next_migration() {
    let mut chain = Chain::new();
    for name in ["faulty/marrow-v2-wrong", "marrow-v3"] {
        chain.authorize(&module(name));
        chain.sweep();
    }
    let audit = audit_from_genesis(&chain).await;
    let kinds = audit.migrations.iter().map(|it| it.meaning.changes.contains_key("hold.memo"));
    assert!(!audit.passed && kinds.eq([true, false]), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_without_an_upgrade_proves_nothing() {
    let mut chain = Chain::new();
    chain.block(Vec::new());
    assert_fails(&audit_from_genesis(&chain).await, "no upgrade was enacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_headers_end_an_audit_only_where_it_was_asked_to_end() {
    let mut chain = migrated();
    let last_kept = chain.state.height();
    chain.block(Vec::new());
    let keeping = |last: Height| {
        chain.lying_node(move |_, response| {
            if let Response::Headers(headers) = response {
                headers.retain(|(header, _)| header.height <= last);
                if headers.is_empty() {
                    *response = Response::Pruned;
                }
            }
        })
    };
    let refusal = verify(&chain.ledger.path, vec![keeping(last_kept)], &pinned(&chain)).await.unwrap_err();
    assert!(refusal.to_string().contains(&format!("--until {last_kept}")), "{refusal}");
    let options = VerifyOptions { until: Some(last_kept), ..pinned(&chain) };
    let audit = verify(&chain.ledger.path, vec![keeping(last_kept)], &options).await.unwrap();
    assert!(
        audit.passed && (audit.checked_height, audit.tip_height) == (last_kept, last_kept + 1),
        "{audit}"
    );

    let options = pinned(&chain);
    let refusal = verify(&chain.ledger.path, vec![keeping(last_kept - 3)], &options).await;
    assert!(matches!(refusal, Err(Error::Pruned(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lying_node_is_caught() {
    let chain = migrated();
    let tampered_block = chain.lying_node(|request, response| {
        if let (Request::Piece { part: Part::Body, height: 7, .. }, Response::Piece(bytes)) =
            (request, response)
        {
            *bytes.last_mut().unwrap() ^= 1;
        }
    });
    assert_fails(
        &audit_of(&chain, &chain.ledger.path, tampered_block).await,
        "not those that the header names",
    );

    let false_seal = chain.lying_node(|_, response| {
        if let Response::Headers(headers) = response {
            headers[2].1 = headers[3].1.clone();
        }
    });
    assert_fails(&audit_of(&chain, &chain.ledger.path, false_seal).await, "bad seal");

    let false_root = chain.lying_node(|_, response| {
        if let Response::Headers(headers) = response {
            headers
                .iter_mut()
                .filter(|(_, seal)| seal.is_none())
                .for_each(|(header, _)| header.ledger_root.0[0] ^= 1);
        }
    });
    assert_fails(&audit_of(&chain, &chain.ledger.path, false_root).await, "its headers");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_snapshot_or_chain_is_caught() {
    let chain = migrated();
    let other = Ledger::import(format!("account,owner,balance\na,{},1\n", key(1).public())).unwrap();
    assert_fails(&audit_of(&chain, &other.path, chain.node()).await, "the chain began with ledger root");

    let options = VerifyOptions { chain_id: Some(Hash::of(b"another")), ..VerifyOptions::default() };
    assert_fails(
        &verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap(),
        "the node serves chain",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cent_that_all_validators_lose_is_caught() {
    let mut chain = Chain::new();
    let enactment = chain.authorize(MARROW_V2);
    chain.block(Vec::new());
    chain.block_that_loses_a_cent();
    chain.sweep();
    assert_fails(&audit_from_genesis(&chain).await, &format!("block {} is sealed but wrong", enactment + 1));
}

/// A validator that catches up leaves signatures to the seal, and the audit must not.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_call_that_all_validators_seal_is_caught_before_and_in_a_migration() {
    let enact = |chain: &mut Chain| {
        chain.authorize(MARROW_V2);
        chain.block(Vec::new());
    };
    for is_migrating in [false, true] {
        let mut chain = Chain::new();
        is_migrating.then(|| enact(&mut chain));
        chain.block_with_forged_call();
        let height = chain.state.height();
        (!is_migrating).then(|| enact(&mut chain));
        chain.sweep();
        let audit = audit_from_genesis(&chain).await;
        assert_fails(&audit, &format!("block {height} is sealed but wrong: "));
        assert_fails(&audit, "signature does not hold");
    }
}

/// If the engine's own sweep lost a cent, running it again would agree with the chain. Only the
/// reference would differ, so this plants the difference there.
#[test]
fn a_cent_between_the_chain_and_the_reference_is_caught() {
    let mut chain = Chain::new();
    chain.authorize(MARROW_V2);
    let before = chain.state.clone();
    let scratch = Folder::scratch(chain.ledger.root.path(), 0).unwrap();
    let logic = Logic::of(&before).unwrap().upgraded(before.compiled(&Hash::of(MARROW_V2)).unwrap()).unwrap();
    let (mut reference, converted) =
        Reference::build(&before, &lose_a_cent(before.tree()), &logic, &scratch, None).unwrap();
    assert!(converted.items >= ITEMS);
    while chain.state.system().progress().phase != stepwise_types::Phase::Finished {
        let proposal = chain.propose(Vec::new());
        reference.apply(&proposal.block, &logic.current).unwrap().unwrap();
        chain.commit(proposal, true);
    }
    let finalized = chain.state.tree();
    assert_ne!(reference.recount(&logic).unwrap().0, finalized.ledger_root());
    assert_eq!(reference.recount(&logic).unwrap().0, lose_a_cent(finalized).ledger_root());
}

/// A request that nobody attends to runs into its time limit, and converting a ledger takes minutes.
#[tokio::test(flavor = "multi_thread")]
async fn blocks_keep_arriving_while_the_audit_is_busy() {
    /// Holds back every block but the first, until it is given permits.
    struct Slow(Arc<dyn Source>, Semaphore, Semaphore);
    impl Source for Slow {
        fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
            Box::pin(async move {
                if let Request::Piece { height: 2.., .. } = request {
                    drop(self.1.acquire().await);
                    self.2.add_permits(1);
                }
                self.0.ask(request).await
            })
        }

        fn name(&self) -> String {
            self.0.name()
        }
    }
    let mut chain = Chain::new();
    let start = chain.state.header().clone();
    (0..3).for_each(|_| chain.block(Vec::new()));
    let node = Arc::new(Slow(chain.node(), Semaphore::new(0), Semaphore::new(0)));
    let _blocks = tokio::task::block_in_place(|| {
        let mut blocks = Remote::connect(vec![node.clone()], None).unwrap().blocks(start);
        assert!(blocks.next().unwrap().is_ok());
        blocks
    });
    node.1.add_permits(1);
    let answered = tokio::time::timeout(std::time::Duration::from_secs(60), node.2.acquire()).await;
    assert!(answered.is_ok(), "the request for the next block was left unattended");
}

#[tokio::test(flavor = "multi_thread")]
async fn money_that_a_call_creates_shows_at_the_finish_and_fails_unless_expected() {
    let mut chain = Chain::on_second_protocol();
    chain.authorize(&older_module("limits-merge-bug"));
    chain.block(Vec::new());
    chain.decide(Action::Call(format!(r#"{{"merge":{{"from":"{MARKED}","into":"quiet"}}}}"#)));
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(!audit.passed && audit.problems[0].contains("total of MRW by 424242"), "{audit}");
    let totals = &audit.migrations[0].money.as_ref().unwrap().totals;
    let money = totals.lines().filter(|total| total.bucket != "hold");
    let sums = money.map(|total| [total.before, total.after].map(|sum| sum.parse::<i128>().unwrap()));
    assert_eq!(sums.map(|[before, after]| after - before).sum::<i128>(), 424_242);

    for (expected, passes) in [("MRW=+424242", true), ("MRW=424241", false), ("USD=424242", false)] {
        let options = VerifyOptions {
            expected_changes: vec![expected_change(expected).unwrap()],
            accepted: vec!["no-schema".into()],
            ..pinned(&chain)
        };
        assert_eq!(verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap().passed, passes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn money_that_is_issued_shows_and_passes() {
    let mut chain = Chain::new();
    chain.authorize(MARROW_V2);
    let issuer = key(1).public();
    chain.decide(Action::Call(format!(
        r#"{{"add_currency":{{"currency":"USD","decimals":"2","issuer":"{issuer}"}}}}"#
    )));
    chain.waiting.push(r#"{"issue":{"currency":"USD","to":"quiet","amount":"500"}}"#.to_owned());
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed, "{audit}");
    let changes = &audit.migrations[0].money.as_ref().unwrap().changed_by_calls;
    assert_eq!(
        Vec::from_iter(changes.iter().map(|it| (&*it.asset, &*it.change))),
        [("MRW", "0"), ("USD", "500")]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_good_node_in_a_list_is_enough() {
    let chain = migrated();
    let busy = chain.lying_node(|_, response| *response = Response::Unavailable);
    let nodes = vec![busy, Chain::on_v2().node(), chain.node()];
    let audit = verify(&chain.ledger.path, nodes, &pinned(&chain)).await.unwrap();
    assert!(audit.passed, "{audit}");
}

/// The two protocols store a trap in other words, so the reference has to change its rules at the right block.
/// For a module that traps on purpose, since each protocol stores the reason differently.
async fn audit_despite_the_examples(chain: &Chain) -> Audit {
    let review = crate::Review::of(crate::MARROW_V1, &faulty("trap-transfer")).unwrap();
    let options =
        VerifyOptions { accepted: review.problems.into_iter().map(|it| it.kind).collect(), ..pinned(chain) };
    verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_passes_across_a_change_of_protocol() {
    let mut chain = Chain::on_first_protocol();
    let enactment = chain.authorize(&faulty("trap-transfer"));
    chain.decide(Action::Pause);
    let change = chain.change_protocol(3);
    chain.decide(Action::Resume);
    let finish = chain.sweep();
    assert!(enactment < change && change < finish && chain.state.rules().coded_reasons);
    let audit = audit_despite_the_examples(&chain).await;
    assert!(audit.passed && audit.to_string().contains("protocol 3"), "{audit}");
}

/// The first module's calls run under each protocol in one chain, and a migration passes through all three in the other.
#[tokio::test(flavor = "multi_thread")]
async fn an_audit_replays_a_chain_through_protocols_1_2_and_3() {
    for is_migrating in [false, true] {
        let mut chain = Chain::on_first_protocol();
        if is_migrating {
            chain.authorize(&faulty("trap-transfer"));
            chain.decide(Action::Pause);
        }
        let changes = [2, 3].map(|version| chain.change_protocol(version));
        chain.block(Vec::new());
        match is_migrating {
            true => chain.decide(Action::Resume),
            false => _ = chain.authorize(MARROW_V2),
        }
        let finish = chain.sweep();
        let protocols = &chain.state.system().protocols;
        assert_eq!([changes[0] - 1, changes[0], changes[1]].map(|at| protocols.at(at).version), [1, 2, 3]);
        let audit = audit_despite_the_examples(&chain).await;
        assert!(audit.passed && audit.offline_root_matches && audit.blocks_replayed == finish, "{audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_follows_a_change_of_validators_in_mid_migration_and_refuses_the_former_ones() {
    let mut chain = Chain::new();
    chain.authorize(MARROW_V2);
    chain.decide(Action::Pause);
    let former = chain.replace_validators();
    chain.decide(Action::Resume);
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed, "{audit}");
    let epochs = stepwise_chain::Epochs::new(&audit.genesis).unwrap();
    let (last, seal) =
        (audit.migrations[0].headers.last().unwrap(), audit.migrations[0].seal.as_ref().unwrap());
    assert!(
        !epochs.verify(last, seal)
            && epochs.extended_by_encoded(&audit.handovers).unwrap().verify(last, seal)
    );

    let forge = move |header: &Header| epochs.latest().committee.seal(&former, header).unwrap();
    let usurper = chain.lying_node(move |_, response| match response {
        Response::Handovers(handovers) => handovers.clear(),
        Response::Headers(run) => run.iter_mut().for_each(|(header, seal)| *seal = Some(forge(header))),
        Response::Tip(Some(tip)) => tip.seal = forge(&tip.header),
        _ => {}
    });
    assert_fails(&audit_of(&chain, &chain.ledger.path, usurper).await, "handovers lead to epoch 0");
}

#[test]
fn a_verifier_follows_a_change_of_validators_and_never_forgets_it() {
    let mut chain = Chain::new();
    let genesis = chain.state.genesis_document().clone();
    let former = chain.replace_validators();
    chain.block(Vec::new());
    let (query, header) = (r#"{"account":{"account":"quiet"}}"#, chain.state.header());
    let (result, proof) = chain.state.prove_query(query).unwrap();
    let proven = |seal, handovers| ProvenAnswer {
        height: header.height,
        result: serde_json::value::RawValue::from_string(result.clone()).unwrap(),
        query: query.to_owned(),
        header: header.clone(),
        seal,
        proof: proof.clone(),
        handovers,
    };
    let (epochs, seal) = (chain.data.epochs(), chain.data.sealed().unwrap().seal);
    let forged = epochs.after(0).committee.seal(&former, header).unwrap();
    let verifier = stepwise_client::Verifier::new(genesis).unwrap();
    assert!(verifier.check(&proven(seal.clone(), Vec::new())).is_err());
    assert_eq!(verifier.check(&proven(seal, epochs.encoded())), Ok(()));
    assert!(verifier.check(&proven(forged, Vec::new())).is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expected_change_that_did_not_happen_fails() {
    let chain = migrated();
    let options =
        VerifyOptions { expected_changes: vec![expected_change("MRW=-500").unwrap()], ..pinned(&chain) };
    let audit = verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap();
    assert!(!audit.passed && audit.problems[0].contains("the expected -500"), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rules_that_misread_records_fail_until_sound_ones_replace_them() {
    let (mut chain, mut code) = (Chain::on_v2(), faulty("logic"));
    for start in 0..crate::fixture::schema_start(&code) {
        if code[start..].starts_with(b"balance") {
            code[start] = b'v';
        }
    }
    let height = chain.authorize(&code);
    chain.block(Vec::new());
    let words = format!("answers that the module of height {height} changes");
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.problems.iter().any(|it| it.contains(&words)), "{audit}");

    chain.authorize(MARROW_V2);
    chain.block(Vec::new());
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.warnings.iter().any(|it| it.contains(&words)), "{audit}");
    assert!(audit.problems.iter().all(|it| !it.contains("answers that")), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_layout_may_be_decided_and_uploaded_in_block_f() {
    let (mut chain, next) = (Chain::new(), module("marrow-v3"));
    chain.authorize(MARROW_V2);
    chain.decide(Action::Pace(Default::default()));
    let terms = stepwise_types::governance::Upgrade::new(stepwise_types::Hash::of(&next), 9999, 3);
    chain.block([chain.approvals(Action::Upgrade(terms)), vec![Message::Upload(next)]].concat());
    assert_eq!(chain.state.system().migration.as_ref().unwrap().finished_at, Some(chain.state.height()));
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed, "{audit}");
}
