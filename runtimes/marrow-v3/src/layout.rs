//! What v3 stores. Its rows are v2's.
//!
//! A hold is under its currency and its id. Calls still name it by its id alone, so a hold in an added
//! currency also has a marker: an entry under the empty currency and the id, without money or memo.
//! Finding a hold then takes at most three reads, however many currencies there are.

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{AccountId, Book, HoldId, Purse, rows::Row};
use marrow_v2::{Code, Currency, Hold, LayoutV2, MarrowV2};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Bucket, Holdings, Imported, Integer, Layout, Ledger, Places, PublicKey};
use stepwise_sdk::{Record, Result, Runtime, Stored, Text, json};

const ORIGINAL: &[u8] = marrow_common::ORIGINAL.as_bytes();
const MARKERS: &[u8] = b"";

/// An account's header.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// The number of holds in each currency that has any, in order of code.
    pub hold_counts: Vec<(Code, u64)>,
    /// The balances and the owner.
    pub money: marrow_v2::Account,
}

impl Account {
    /// Counts a hold that was placed (1) or released (-1).
    #[inline]
    pub fn count(&mut self, currency: Code, change: i64) {
        let counts = &mut self.hold_counts;
        let index = counts.iter().position(|(code, _)| *code == currency).unwrap_or_else(|| {
            let index = counts.partition_point(|(code, _)| *code < currency);
            counts.insert(index, (currency, 0));
            index
        });
        counts[index].1 = counts[index].1.strict_add_signed(change);
        if counts[index].1 == 0 {
            counts.remove(index);
        }
    }
}

/// A sub-key: the code, a zero byte and the hold's id.
#[inline]
pub fn key(code: &[u8], id: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(17);
    key.extend_from_slice(code);
    key.push(0);
    key.extend_from_slice(id);
    key
}

/// The id in a sub-key, if that is under `code`.
fn id_under<'a>(code: &[u8], key: &'a [u8]) -> Option<&'a [u8]> {
    key.strip_prefix(code)?.strip_prefix(&[0])
}

/// Gives `write` each entry that stores a hold.
#[inline]
pub fn write_hold(id: &[u8], hold: &Hold, mut write: impl FnMut(&[u8], &Hold) -> Result<()>) -> Result<()> {
    if hold.currency != Code::ORIGINAL {
        let marker = Hold { currency: hold.currency, memo: Text::default(), amount: Integer(0) };
        write(&key(MARKERS, id), &marker)?;
    }
    write(&key(hold.currency.as_bytes(), id), hold)
}

/// Layout 3.
pub struct LayoutV3;

impl Layout for LayoutV3 {
    const VERSION: u16 = 3;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    type Header = Account;
    type Entry = Hold;
    type Setting = Currency;

    #[inline]
    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        LayoutV2::header_holdings(&account.money, holdings);
    }

    #[inline]
    fn entry_holdings(key: &[u8], hold: &Hold, holdings: &mut Holdings) {
        LayoutV2::entry_holdings(key, hold, holdings);
    }
}

impl Book for LayoutV3 {
    type Currency = Code;

    fn new_account(owner: PublicKey) -> Account {
        Account { hold_counts: Vec::new(), money: LayoutV2::new_account(owner) }
    }

    fn owner(account: &Account) -> PublicKey {
        account.money.owner
    }

    fn purse(account: &Account, currency: Code) -> Purse {
        LayoutV2::purse(&account.money, currency)
    }

    fn set_purse(account: &mut Account, currency: Code, purse: Purse) -> Result<()> {
        LayoutV2::set_purse(&mut account.money, currency, purse)
    }

    fn new_hold(currency: Code, amount: u128, memo: Text) -> Hold {
        LayoutV2::new_hold(currency, amount, memo)
    }

    fn read_hold(hold: &Hold) -> (Code, u128, &Text) {
        LayoutV2::read_hold(hold)
    }

    fn check_currency(ledger: &Ledger<Self>, currency: Code) -> Result<()> {
        if currency == Code::ORIGINAL { Ok(()) } else { Currency::read(ledger, currency).map(drop) }
    }

    fn prefetch_currency(currency: Code, places: &mut Places) {
        LayoutV2::prefetch_currency(currency, places);
    }

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        LayoutV2::account_row(id, &account.money)
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        LayoutV2::hold_row(account, id, hold)
    }

    fn prefetch_hold(account: &str, id: &[u8], currency: &Code, places: &mut Places) {
        places.entry(account, &key(ORIGINAL, id));
        places.entry(account, &key(MARKERS, id));
        if *currency != Code::ORIGINAL {
            places.entry(account, &key(currency.as_bytes(), id));
        }
    }

    fn find_hold(ledger: &Ledger<Self>, account: &str, id: &[u8]) -> Result<Option<Hold>> {
        if let Some(hold) = ledger.entry(account, &key(ORIGINAL, id))? {
            return Ok(Some(hold));
        }
        let Some(marker) = ledger.entry(account, &key(MARKERS, id))? else { return Ok(None) };
        ledger.entry(account, &key(marker.currency.as_bytes(), id))
    }

    fn next_hold(ledger: &Ledger<Self>, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Hold)>> {
        let next_id = |code| -> Result<_> {
            let found = ledger.next_key(account, &key(code, after))?;
            Ok(found.and_then(|key| id_under(code, &key).map(<[u8]>::to_vec)))
        };
        let Some(id) = next_id(ORIGINAL)?.into_iter().chain(next_id(MARKERS)?).min() else { return Ok(None) };
        let hold = Self::find_hold(ledger, account, &id)?.ok_or("a marker has no hold")?;
        Ok(Some((id, hold)))
    }

    fn store_hold(ledger: &mut Ledger<Self>, account: &str, id: &[u8], hold: &Hold) -> Result<()> {
        write_hold(id, hold, |key, entry| ledger.set_entry(account, key, entry))
    }

    fn remove_hold(ledger: &mut Ledger<Self>, account: &str, id: &[u8], currency: Code) -> Result<()> {
        if currency != Code::ORIGINAL {
            ledger.remove_entry(account, &key(MARKERS, id))?;
        }
        ledger.remove_entry(account, &key(currency.as_bytes(), id))
    }

    fn store_counted(
        ledger: &mut Ledger<Self>,
        account: &str,
        header: &mut Account,
        currency: Code,
        change: i64,
    ) -> Result<()> {
        header.count(currency, change);
        ledger.set_header(account, header)
    }
}

/// Asks how many holds an account has in each currency.
#[derive(Deserialize)]
pub struct HoldCountsQuery {
    account: AccountId,
}

#[derive(Serialize)]
struct CountRow {
    currency: Code,
    count: Integer,
}

impl HoldCountsQuery {
    /// The answer, as JSON.
    pub fn answer(self, ledger: &Ledger<LayoutV3>) -> Result<String> {
        let row = |&(currency, count): &(Code, u64)| CountRow { currency, count: Integer(count.into()) };
        let account = ledger.header(&self.account)?;
        json::to_string(&account.map(|account| account.hold_counts.iter().map(row).collect::<Vec<_>>()))
    }
}

/// Applies an imported row to its account.
pub fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV3>> {
    let mut imported = row.import::<LayoutV3>(header)?;
    // A row has only the original currency, so its hold needs no marker.
    if let Some((id, hold)) = &mut imported.entry {
        *id = key(hold.currency.as_bytes(), id);
        imported.header.count(hold.currency, 1);
    }
    Ok(imported)
}

/// A record's row.
pub fn export(record: Record<LayoutV3>) -> Result<String> {
    match record {
        Record::Header(id, account) => json::to_string(&LayoutV3::account_row(id, &account)),
        Record::Entry(account, key, hold) => match id_under(hold.currency.as_bytes(), key) {
            Some(id) => json::to_string(&LayoutV3::hold_row(account, HoldId::from_key(id)?, &hold)),
            // A marker has no row.
            None => Ok(String::new()),
        },
        Record::Setting(key, currency) => MarrowV2::export(Record::Setting(key, currency)),
    }
}
