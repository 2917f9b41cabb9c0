//! The wrong fold to layout 3, and its correction.

use crate::call::Call;
use alloc::string::String;
use marrow_common::rows::Row;
use marrow_v2::{Code, Currency, Hold, LayoutV2};
use marrow_v3::{Account, LayoutV3, MarrowV3, Query};
use stepwise_sdk::{Correct, Entries, Fold, Imported, Integer, Ledger, Places, Record, Result};
use stepwise_sdk::{Runtime, Signer, Text, Versions, require};

const IS_WRONG: bool = cfg!(feature = "v3-wrong");
const IS_HALF: bool = cfg!(feature = "v3-half");

/// v3, with whatever the enabled feature changes.
pub struct Rules;

impl Runtime for Rules {
    const NAME: &str = match (IS_WRONG, IS_HALF) {
        (true, _) => "marrow-v3-wrong",
        (_, true) => "marrow-v3-half",
        _ => "marrow-v3-correction",
    };
    type Layout = LayoutV3;
    type Call = Call<marrow_v2_1::Call<LayoutV3>>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        match call {
            Call::Usual(call) => MarrowV3::prepare(call, places),
            Call::Correct(_) => require(!IS_WRONG, "this module corrects nothing"),
        }
    }

    fn execute(ledger: &mut Ledger<LayoutV3>, signer: Signer, call: Self::Call) -> Result<()> {
        match call {
            Call::Usual(call) => MarrowV3::execute(ledger, signer, call),
            Call::Correct(call) => call.execute::<Self>(ledger, signer),
        }
    }

    fn query(ledger: &Ledger<LayoutV3>, query: Query) -> Result<String> {
        MarrowV3::query(ledger, query)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV3>> {
        MarrowV3::import(header, row)
    }

    fn export(record: Record<LayoutV3>) -> Result<String> {
        MarrowV3::export(record)
    }
}

impl Fold for Rules {
    type Previous = LayoutV2;
    type Accumulator = Account;

    fn begin(old: marrow_v2::Account) -> Result<Account> {
        MarrowV3::begin(old)
    }

    fn step(account: &mut Account, id: &[u8], hold: Hold, entries: &mut Entries<LayoutV3>) -> Result<()> {
        if (IS_WRONG || IS_HALF) && hold.amount.0 % 2 == 1 {
            account.count(hold.currency, 1);
        }
        MarrowV3::step(account, id, hold, entries)
    }

    fn finish(mut account: Account, entries: &mut Entries<LayoutV3>) -> Result<Account> {
        if IS_WRONG {
            let empty = Hold { currency: Code::ORIGINAL, memo: Text::default(), amount: Integer(0) };
            MarrowV3::step(&mut account, &[0x7f; 8], empty, entries)?;
        }
        MarrowV3::finish(account, entries)
    }

    fn convert_setting(key: &[u8], old: Currency) -> Result<Currency> {
        MarrowV3::convert_setting(key, old)
    }
}

impl Correct for Rules {
    /// Calls have counted on from the wrong number, so each count is off by as much as it was at H.
    fn correct_header(Versions { wrong, right, mut now }: Versions<Account>) -> Result<Account> {
        right.hold_counts.iter().for_each(|&(currency, count)| now.count(currency, count as i64));
        wrong.hold_counts.iter().for_each(|&(currency, count)| now.count(currency, -(count as i64)));
        Ok(now)
    }

    /// No call changes a hold. So this one was released, and whatever has its id now is another.
    fn correct_entry(_: &[u8], versions: Versions<Option<Hold>>) -> Result<Option<Hold>> {
        Ok(versions.now)
    }

    /// Releasing a hold that only the wrong fold made has already taken it out of the count.
    fn adjust_header(
        account: &mut Account,
        key: &[u8],
        Versions { wrong, right, now }: &Versions<Option<Hold>>,
        corrected: Option<&Hold>,
    ) -> Result<()> {
        for (hold, change) in [(wrong.as_ref(), 1), (corrected, 1), (right.as_ref(), -1), (now.as_ref(), -1)]
        {
            // A marker is not under its currency, and does not count.
            if let Some(hold) = hold.filter(|hold| key.starts_with(hold.currency.as_bytes())) {
                account.count(hold.currency, change);
            }
        }
        Ok(())
    }
}
