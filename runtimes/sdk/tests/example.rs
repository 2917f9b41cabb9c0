//! A whole runtime and its upgrade, as an author would write and test them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use stepwise_sdk::testing::TestLedger;
use stepwise_sdk::{
    Entries, Fold, Holdings, Imported, Integer, Layout, Ledger, Places, Record, Result, Runtime, Signer,
    Upgrade, json, require,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Card {
    points: Integer,
}

/// Layout `N` counts points in units of 1/N.
struct Cards<const N: u16>;

impl<const N: u16> Layout for Cards<N> {
    const VERSION: u16 = N;
    type Header = Card;
    type Entry = ();
    type Setting = ();

    fn header_holdings(card: &Card, holdings: &mut Holdings) {
        // Holdings stay in the original unit. The remainder has its own bucket, so rounding cannot hide.
        holdings.add("POINT", "whole", card.points.0 / u128::from(N));
        holdings.add("POINT", "fraction", card.points.0 % u128::from(N));
    }

    fn entry_holdings(_: &[u8], (): &(), _: &mut Holdings) {}
}

#[derive(Deserialize)]
struct Award {
    account: String,
    points: Integer,
}

impl<const N: u16> Runtime for Cards<N> {
    const NAME: &str = "cards";
    type Layout = Self;
    type Call = Award;
    type Query = String;
    type Row = Award;

    fn prepare(award: &Award, places: &mut Places) -> Result<()> {
        places.kind("award");
        places.header(&award.account);
        require(award.points.0 <= 1000, "an award has at most 1000 points")
    }

    fn execute(ledger: &mut Ledger<Self>, signer: Signer, award: Award) -> Result<()> {
        // Awards create points, which the host allows only if the call says so.
        if award.account != "undeclared" {
            ledger.may_change_total("POINT");
        }
        require(ledger.time_ms() < 1000 * (ledger.height() + 1), "awards have ended")?;
        let before = ledger.header(&award.account)?.map_or(0, |card| card.points.0);
        ledger.set_header(&award.account, &Card { points: Integer(before + award.points.0) })?;
        require(signer == Signer::Operators, "only the operators award points")
    }

    fn query(ledger: &Ledger<Self>, account: String) -> Result<String> {
        json::to_string(&ledger.header(&account)?.map(|card| card.points))
    }

    fn import(_: Option<Card>, row: Award) -> Result<Imported<Self>> {
        Ok(Imported { header: Card { points: row.points }, entry: None })
    }

    fn export(record: Record<Self>) -> Result<String> {
        let Record::Header(_, card) = record else { return Err("only headers are stored".into()) };
        json::to_string(&card.points)
    }
}

/// Right for layout 10, and wrong for any other.
impl<const N: u16> Upgrade for Cards<N> {
    type Previous = Cards<1>;

    fn convert_header(old: Card) -> Result<Card> {
        Ok(Card { points: Integer(old.points.0 * 10) })
    }

    fn convert_entry(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }

    fn convert_setting(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

stepwise_sdk::export_runtime!(Cards<10>, converts);

const AWARD: &str = r#"{"account":"a","points":"5"}"#;

#[test]
fn a_failed_call_leaves_no_writes() {
    let mut ledger = TestLedger::<Cards<1>>::default();
    assert!(ledger.call(Signer::Member(stepwise_sdk::PublicKey([1; 32])), AWARD).is_err());
    assert_eq!(ledger.query("\"a\"").unwrap(), "null");
    ledger.call(Signer::Operators, AWARD).unwrap();
    assert_eq!(ledger.query("\"a\"").unwrap(), "\"5\"");
}

#[test]
fn a_call_must_declare_the_money_that_it_creates() {
    let mut ledger = TestLedger::<Cards<1>>::default();
    let error = ledger.call(Signer::Operators, r#"{"account":"undeclared","points":"5"}"#);
    assert_eq!(error, Err("the call would create POINT, and does not declare it".into()));
    assert_eq!(ledger.export().unwrap(), [""; 0]);
}

#[test]
fn a_call_sees_its_block_and_names_its_kinds() {
    let mut ledger = TestLedger::<Cards<1>>::default();
    ledger.set_block(2, 3000);
    assert_eq!(ledger.call(Signer::Operators, AWARD), Err("awards have ended".into()));
    ledger.set_block(3, 3000);
    ledger.call(Signer::Operators, AWARD).unwrap();
    assert_eq!(TestLedger::<Cards<1>>::kinds(AWARD).unwrap(), ["award"]);
}

#[test]
fn the_settings_account_cannot_be_named() {
    let error = TestLedger::<Cards<1>>::default().call(Signer::Operators, r#"{"account":"","points":"5"}"#);
    assert_eq!(error, Err("an account id cannot be empty".into()));
}

#[test]
fn an_upgrade_must_keep_holdings() {
    let mut ledger = TestLedger::<Cards<1>>::default();
    ledger.import("a", AWARD).unwrap();
    assert_eq!(ledger.upgrade::<Cards<10>>().unwrap().export().unwrap(), ["\"50\""]);
    assert!(ledger.upgrade::<Cards<9>>().is_err());
}

/// Right for layout 10. Layout 20 gives one key twice, and any other changes the points.
impl<const N: u16> Fold for Cards<N> {
    type Previous = Cards<1>;
    type Accumulator = Card;

    fn begin(old: Card) -> Result<Card> {
        Self::convert_header(old)
    }

    fn step(_: &mut Card, _: &[u8], (): (), _: &mut Entries<Self>) -> Result<()> {
        Ok(())
    }

    fn finish(card: Card, entries: &mut Entries<Self>) -> Result<Card> {
        entries.add(&[10], &())?;
        entries.add(&[30 - N as u8], &()).map(|()| card)
    }

    fn convert_setting(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

#[test]
fn a_fold_must_keep_holdings_and_give_each_key_once() {
    let mut ledger = TestLedger::<Cards<1>>::default();
    ledger.import("a", AWARD).unwrap();
    assert_eq!(ledger.fold::<Cards<10>>().unwrap().query("\"a\"").unwrap(), "\"50\"");
    assert!(ledger.fold::<Cards<9>>().err().unwrap().as_str().contains("changes holdings"));
    assert!(ledger.fold::<Cards<20>>().err().unwrap().as_str().contains("two new entries"));
}
