use super::*;
use crate::MARROW_V1;
use stepwise_types::governance::Mode;

#[tokio::test(flavor = "multi_thread")]
async fn archives_are_enough_to_audit_a_return_before_f_and_one_after_it() {
    let mut chain = Chain::archived();
    let archives = chain.ledger.root.path().join("archive");
    let archive = |height: Height| archives.join((height - 1).to_string());
    let first = chain.authorize_as(MARROW_V2, Mode::Provisional);
    chain.block(Vec::new());
    chain.decide(Action::Pause);
    let early = chain.authorize_as(MARROW_V1, Mode::Return);
    chain.block(Vec::new());
    assert_fails(&audit_of(&chain, &archive(first), chain.node_of_migrations()).await, "unfinished");
    chain.sweep();
    chain.authorize_as(MARROW_V2, Mode::Provisional);
    chain.sweep();
    let late = chain.authorize_as(MARROW_V1, Mode::Return);
    chain.sweep();

    let audit = audit_of(&chain, &archive(first), chain.node_of_migrations()).await;
    assert!(audit.passed && audit.offline_root_matches, "{audit}");
    let layouts = Vec::from_iter(audit.migrations.iter().map(|it| (it.to, it.return_height)));
    assert_eq!(layouts, [(2, Some(early)), (1, None)]);
    assert_eq!(audit.migrations[0].finish_height, None);
    let back = &audit.migrations[1];
    assert!(back.counts_close && back.items.total < back.conversions[0].converted, "{audit}");

    let audit = audit_of(&chain, &archive(late), chain.node_of_migrations()).await;
    assert!(audit.passed && audit.upgrades[0].kind == EnactmentKind::Return, "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_faulty_upgrade_passes_once_the_chain_has_returned_from_it() {
    for (name, is_repaired) in
        [("lossy", false), ("lossy", true), ("hand-over", false), ("trap-transfer", false)]
    {
        let mut chain = Chain::new();
        chain.authorize_as(&faulty(name), Mode::Provisional);
        chain.sweep();
        assert!(!audit_from_genesis(&chain).await.passed, "{name}");
        if is_repaired {
            chain.authorize(&faulty("repair"));
            chain.sweep();
        }
        chain.authorize_as(MARROW_V1, Mode::Return);
        chain.sweep();
        let audit = audit_from_genesis(&chain).await;
        assert!(audit.passed && audit.migrations[1].counts_close, "{name}: {audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_genesis_folder_drops_a_way_back_unasked() {
    let mut chain = Chain::new();
    chain.authorize_as(MARROW_V2, Mode::Provisional);
    chain.sweep();
    let (path, out) = (chain.save().await, chain.ledger.root.path().join("next"));
    let snapshot = stepwise_chain::Snapshot::open(&path, crate::runtimes()).unwrap();
    let migrate = |drop| {
        let options = crate::MigrateOptions { drop, ..Default::default() };
        crate::migrate(&path, &crate::fixture::module("marrow-v3"), options, &out)
    };
    let successor = crate::from_snapshot(&snapshot, None, &Default::default(), &out);
    for refusal in [successor.unwrap_err(), migrate(Vec::new()).unwrap_err()] {
        assert!(refusal.to_string().contains("--drop way-back"), "{refusal}");
    }
    assert!(migrate(vec![crate::Dropped::WayBack]).unwrap().passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reference_keeps_a_return_before_f_open_as_the_chain_does() {
    let mut chain = Chain::new();
    chain.authorize_as(MARROW_V2, Mode::Provisional);
    chain.block(Vec::new());
    chain.decide(Action::Pause);
    chain.authorize_as(MARROW_V1, Mode::Return);
    chain.decide(Action::Pause);
    // The chain refuses this, since two layouts are stored. A reference that took it would refuse the next motion.
    let early = stepwise_types::governance::Upgrade::new(stepwise_types::Hash([7; 32]), 9999, 2);
    assert!(chain.refusal_of(Action::Upgrade(early)).is_some());
    chain.decide(Action::Resume);
    chain.sweep();
    chain.authorize(MARROW_V2);
    chain.sweep();
    let audit = audit_from_genesis(&chain).await;
    assert!(audit.passed, "{audit}");
}
