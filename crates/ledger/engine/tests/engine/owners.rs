//! No upgrade and no call changes an account's owner unseen.

use serde_json::json;
use stepwise_engine::{Parked, QueryError};
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{
    Hash, Height, Phase, Protocol, PublicKey,
    governance::{Action, Message, Mode, ProtocolChange},
};
use stepwise_vm::abi::{OWNER_SECTION, OwnerPlace, Ownership};

/// The balance on which the faulty conversions misbehave.
const MARK: u64 = 424_242;

const HAND_OVER: &str = "faulty/marrow-v2-hand-over";

fn bank() -> PublicKey {
    member().public()
}

/// The owner that the faulty conversions make of the bank.
fn heir() -> PublicKey {
    let mut key = bank();
    key.0.reverse();
    key
}

/// A module that says something else about owners.
fn claiming(name: &str, place: Option<OwnerPlace>, may_change: bool) -> Vec<u8> {
    let (mut code, section) = (code(name), OWNER_SECTION.as_bytes());
    let start = code.windows(section.len()).position(|it| it == section).unwrap() + section.len();
    code[start..][..Ownership::BYTES].copy_from_slice(&Ownership { place, may_change }.encode());
    code
}

/// A variant of v2 that declares a change of owners.
pub fn declaring(name: &str) -> Vec<u8> {
    claiming(name, Some(OwnerPlace::Before(0)), true)
}

/// To the host, a module with this place shifts every owner's key by a byte.
const SHIFTED: Option<OwnerPlace> = Some(OwnerPlace::Before(1));

fn with_one_marked(count: usize, holds: usize) -> Vec<Account> {
    let mut rows = accounts(count, holds);
    rows[1].1 = MARK;
    rows
}

fn parked(chain: &Chain) -> Vec<String> {
    let check = |Parked { account, entry, reason }| {
        assert!(entry.is_none() && reason.contains("changes the account's owner"), "{reason}");
        account
    };
    chain.state.parked().map(Result::unwrap).map(check).collect()
}

fn listed(chain: &Chain, member: PublicKey, height: Height) -> usize {
    chain.state.handed_over(&member, height).map(Result::unwrap).count()
}

#[test]
fn marrows_modules_mark_the_key_that_their_rows_give() {
    let mut chain = Chain::new(&accounts(3, 2));
    for name in ["marrow-v2", "marrow-v2.1", "marrow-v3", "marrow-v4", "marrow-v4.1"] {
        assert!(chain.state.runtime().unwrap().owner_place().is_some(), "before {name}");
        chain.prepare(name);
        assert_eq!(chain.sweep(), Phase::Finished);
        assert_eq!(chain.state.owner_of("a0").unwrap(), Some(bank()), "{name}");
    }
    assert!(!chain.state.has_handovers().unwrap());
}

#[test]
fn a_conversion_that_changes_an_owner_parks_the_account_for_reads_payments_and_the_sweep() {
    let by_rows = claiming("faulty/marrow-v2-lossy", None, false);
    for module in [code("faulty/marrow-v2-lossy"), by_rows] {
        let mut chain = Chain::new(&with_one_marked(200, 3));
        chain.prepare_code(module, Mode::Final);
        assert_eq!(chain.block(0, &[transfer("a2", "a1", 1), transfer("a2", "a3", 1)]).len(), 1);
        let read = chain.state.query(&json!({"account": {"account": "a1"}}).to_string());
        assert!(matches!(read, Err(QueryError::Parked(_))));
        assert_eq!((chain.sweep(), parked(&chain)), (Phase::NeedsRepair, vec!["a1".to_owned()]));

        // A repair is checked too.
        chain.restart();
        chain.prepare("faulty/marrow-v2-swap-owner");
        assert_eq!((chain.sweep(), parked(&chain).len()), (Phase::NeedsRepair, 1));
        assert_eq!(chain.state.owner_of("a1").unwrap(), Some(bank()));
        chain.prepare("faulty/marrow-v2-repair");
        assert_eq!(chain.sweep(), Phase::Finished);
        assert_eq!((chain.state.owner_of("a1").unwrap(), chain.balance("a1")), (Some(bank()), MARK));
        assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    }
}

#[test]
fn modules_that_earlier_releases_built_are_checked_by_their_rows() {
    for (name, count) in
        [("../released/faulty/marrow-v2-mirrored", 3), ("../released/faulty/marrow-v2-mint", 0)]
    {
        let mut chain = Chain::new(&accounts(3, 2));
        chain.prepare(name);
        chain.sweep();
        assert_eq!((chain.state.runtime().unwrap().owner_place(), parked(&chain).len()), (None, count));
    }
}

#[test]
fn a_fold_that_changes_an_owner_parks_small_and_large_accounts() {
    let mut chain = Chain::on_v2(&accounts(5, 1000));
    chain.prepare_code(claiming("marrow-v3", SHIFTED, false), Mode::Final);
    assert_eq!((chain.sweep(), parked(&chain).len()), (Phase::NeedsRepair, 5));
    assert_eq!(chain.state.owner_of("a0").unwrap(), Some(bank()));
}

#[test]
fn a_declared_change_is_known_at_once_and_listed_however_the_account_is_converted() {
    let cases = [
        (Chain::new(&accounts(300, 1000)), code(HAND_OVER)),
        (Chain::on_v2(&accounts(300, 1000)), claiming("marrow-v3", SHIFTED, true)),
    ];
    for (mut chain, module) in cases {
        chain.prepare_code(module, Mode::Final);
        let height = chain.state.height() + 1;
        let is_known = |chain: &Chain, number| {
            chain.state.handovers_of(&format!("a{number}")).unwrap() == [(height, Some(bank()))]
        };
        chain.block(0, &[]);
        assert!(is_known(&chain, 1) && chain.state.is_listing_handovers_of(height).unwrap());
        chain.block(2, &[]);
        chain.restart();
        assert!((1..300).all(|number| is_known(&chain, number)));
        assert_eq!(chain.sweep(), Phase::Finished);
        assert!((0..300).all(|number| is_known(&chain, number)));
        assert_eq!(
            (listed(&chain, bank(), height), chain.state.is_listing_handovers_of(height).unwrap()),
            (300, false)
        );
        assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    }
}

#[test]
fn validators_count_the_room_that_the_list_takes() {
    let mut chain = Chain::new(&accounts(300, 0));
    chain.prepare(HAND_OVER);
    let bytes = |chain: &Chain| chain.state.tree().totals(Range::System).bytes;
    let (growth, before) = (chain.state.growth().unwrap().records, bytes(&chain));
    chain.sweep();
    assert!((growth / 2..=growth).contains(&(bytes(&chain) - before)), "{growth}");
}

#[test]
fn the_records_of_owners_are_pinned() {
    let mut chain = Chain::new(&accounts(1, 0));
    chain.prepare(HAND_OVER);
    let height = chain.state.height() + 1;
    chain.sweep();
    let record = |key: &[&[u8]]| chain.state.tree().get(Range::System, &key.concat()).unwrap().unwrap();
    let [old, new, account] = [&code("marrow-v1")[..], &code(HAND_OVER), b"a0"].map(|it| Hash::of(it).0);
    let (key, value, former) = (height.to_be_bytes(), height.to_le_bytes(), [&[1][..], &bank().0].concat());
    assert!(record(&[b"system-v1"]).ends_with(&[&[1][..], &new, &[1], &old, &[1, 0, 0, 0], &value].concat()));
    assert_eq!(record(&[b"handover/", &account, &key]), [&value[..], &former].concat());
    assert_eq!(
        record(&[b"handed-over/", &heir().0, &key, &account]),
        [&b"\x02\0\0\0a0"[..], &former].concat()
    );
}

#[test]
fn a_payment_lists_the_account_that_it_converts_and_no_other() {
    let mut rows = accounts(3, 0);
    rows[1].1 += 1;
    let mut chain = Chain::new(&rows);
    // It hands over the accounts with an odd balance.
    chain.prepare("faulty/marrow-v2-wrong");
    chain.block(0, &[transfer("a2", "a1", 1)]);
    let height = chain.state.height();
    assert_eq!([bank(), heir()].map(|member| listed(&chain, member, height)), [1, 1]);
    assert_eq!(["a1", "a2"].map(|it| chain.state.handovers_of(it).unwrap().len()), [1, 0]);
}

#[test]
fn a_repairs_declared_change_counts_from_the_repair() {
    let mut chain = Chain::new(&with_one_marked(200, 0));
    chain.prepare("faulty/marrow-v2-trap-one");
    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    chain.prepare(HAND_OVER);
    let height = chain.state.height() + 1;
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.state.handovers_of("a1").unwrap(), [(height, Some(bank()))]);
    assert_eq!((listed(&chain, heir(), height), chain.state.owner_of("a1").unwrap()), (1, Some(heir())));
}

#[test]
fn new_rules_that_read_owners_differently_fail_their_trial_and_move_no_account() {
    let (mut chain, module) = (Chain::on_v2(&accounts(3, 0)), claiming("marrow-v2.1", SHIFTED, false));
    chain.prepare_code(module, Mode::Final);
    assert!(chain.state.trial().unwrap().unwrap().contains("misreads"));
    chain.block(0, &[transfer("a1", "a2", 1)]);
    chain.restart();
    assert_eq!(chain.state.owner_of("a1").unwrap(), Some(bank()));
    chain.prepare("marrow-v3");
    assert_eq!(chain.sweep(), Phase::Finished);
}

#[test]
fn a_payment_that_changes_one_byte_of_an_owner_is_listed() {
    // The first 32 bytes of this layout have the balance.
    let mut chain = Chain::new(&accounts(3, 0));
    chain.prepare_code(claiming("marrow-v2", Some(OwnerPlace::After(0)), true), Mode::Final);
    chain.sweep();
    let before = chain.state.owner_of("a1").unwrap();
    chain.block(0, &[transfer("a1", "a2", 1)]);
    assert_eq!(chain.state.former_owners("a1").unwrap(), [(chain.state.height(), before)]);
}

#[test]
fn a_change_of_protocol_in_a_migration_changes_the_meaning_of_no_account() {
    let mut chain = Chain::on_protocol(5, &accounts(200, 0));
    chain.prepare("faulty/marrow-v2-swap-owner");
    chain.block(1, &[]);
    let height = chain.state.height() + 1 + chain.state.params().notice_blocks;
    assert_eq!(
        chain.decide(Action::Protocol(ProtocolChange {
            protocol: Protocol::newest(),
            height,
            leave_behind: false
        })),
        None
    );
    let reports: Vec<Message> = chain.ready_for(chain.state.system().ballots.sequence - 1, 0..4);
    chain.govern(reports);
    chain.idle_until(height);
    assert!(chain.state.rules().checks_owners && chain.old_items() > 0);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert!((0..200).all(|it| chain.state.owner_of(&format!("a{it}")).unwrap() == Some(heir())));
}
