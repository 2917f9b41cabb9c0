//! The wrong conversion to layout 2, and its correction.

use crate::call::Call;
use alloc::string::String;
use marrow_common::rows::Row;
use marrow_v1::LayoutV1;
use marrow_v2::{Account, Currency, Hold, LayoutV2, MarrowV2, Query};
use stepwise_sdk::{Correct, Imported, Ledger, Places, Record, Result, Runtime, Signer};
use stepwise_sdk::{Text, Upgrade, Versions, require};

const IS_WRONG: bool = cfg!(feature = "v2-wrong");
const IS_HALF: bool = cfg!(feature = "v2-half");
const IS_IDLE: bool = cfg!(feature = "v2-idle");
const IS_CARELESS: bool = cfg!(feature = "v2-careless");
const MERGES: bool = !cfg!(feature = "v2-no-merge");

/// v2, with whatever the enabled feature changes.
pub struct Rules;

impl Runtime for Rules {
    const NAME: &str = match (IS_WRONG, IS_HALF, MERGES) {
        _ if IS_IDLE => "marrow-v2-idle",
        _ if IS_CARELESS => "marrow-v2-careless",
        (true, ..) => "marrow-v2-wrong",
        (_, true, _) => "marrow-v2-half",
        (.., true) => "marrow-v2-correction",
        _ => "marrow-v2-no-merge",
    };
    const CHANGES_OWNERS: bool = IS_WRONG;
    type Layout = LayoutV2;
    type Call = Call<marrow_v2::Call>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        match call {
            Call::Usual(call) => MarrowV2::prepare(call, places),
            Call::Correct(_) => require(!IS_WRONG, "this module corrects nothing"),
        }
    }

    fn execute(ledger: &mut Ledger<LayoutV2>, signer: Signer, call: Self::Call) -> Result<()> {
        match call {
            Call::Usual(call) => MarrowV2::execute(ledger, signer, call),
            Call::Correct(_) if IS_IDLE => Ok(()),
            Call::Correct(call) if IS_CARELESS => {
                call.execute::<Self>(ledger, signer)?;
                let Some(mut bystander) = ledger.header("quiet")? else { return Ok(()) };
                bystander.owner.0.fill(0);
                ledger.set_header("quiet", &bystander)
            }
            Call::Correct(call) => call.execute::<Self>(ledger, signer),
        }
    }

    fn query(ledger: &Ledger<LayoutV2>, query: Query) -> Result<String> {
        MarrowV2::query(ledger, query)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV2>> {
        MarrowV2::import(header, row)
    }

    fn export(record: Record<LayoutV2>) -> Result<String> {
        MarrowV2::export(record)
    }
}

impl Upgrade for Rules {
    type Previous = LayoutV1;

    fn convert_header(mut old: marrow_v1::Account) -> Result<Account> {
        if IS_WRONG && old.available.0 % 2 == 1 {
            old.owner.0.reverse();
        }
        MarrowV2::convert_header(old)
    }

    fn convert_entry(key: &[u8], mut old: marrow_v1::Hold) -> Result<Hold> {
        if (IS_WRONG || IS_HALF) && old.amount.0 % 2 == 1 {
            old.memo = Text::default();
        }
        MarrowV2::convert_entry(key, old)
    }

    fn convert_setting(key: &[u8], old: ()) -> Result<Currency> {
        MarrowV2::convert_setting(key, old)
    }
}

impl Correct for Rules {
    /// Payments have changed the balances, and those stand. No call sets an owner.
    fn correct_header(versions: Versions<Account>) -> Result<Account> {
        require(MERGES, "planted bug: the account has changed")?;
        if IS_CARELESS {
            return Ok(versions.now);
        }
        Ok(Account { owner: versions.right.owner, ..versions.now })
    }

    /// No call changes a hold. So this one was released, and whatever has its id now is another.
    fn correct_entry(_: &[u8], versions: Versions<Option<Hold>>) -> Result<Option<Hold>> {
        Ok(versions.now)
    }
}
