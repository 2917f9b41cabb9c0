//! Variants of Marrow v3 for tests. A build has one feature, and is named `marrow-v3-FEATURE`.
//!
//! A marked hold has exactly 424242 units.
//!
//! | Feature | Differs from v3 in that |
//! |---|---|
//! | `trap-one` | the step on a marked hold panics |
//! | `lose-cent` | a marked hold loses a unit |
//! | `same-key` | one step gives a marked hold twice, with half of its amount each time |
//! | `key-zero` | a marked hold gets the id 0, which an earlier step may have given |
//! | `repair` | it also audits layout 2 itself; it has no bug |
//! | `split` | every other step keeps its hold for the next step or the finish; the result is v3's |

#![no_std]

extern crate alloc;

use alloc::{string::String, vec::Vec};
use marrow_common::rows::Row;
use marrow_v2::{Currency, Hold, LayoutV2};
use marrow_v2_1::Call;
use marrow_v3::{Account, LayoutV3, MarrowV3, Query};
use stepwise_sdk::{Entries, Fold, Imported, Integer, Ledger, Places, Record, Result, Runtime, Signer};

stepwise_sdk::export_runtime!(Variant, folds);

const MARK: Integer = Integer(424_242);

macro_rules! name_of {
    ($($feature:literal),*) => {
        $(if cfg!(feature = $feature) { concat!("marrow-v3-", $feature) } else)* { "marrow-v3-plain" }
    };
}

/// v3, with whatever the enabled feature changes.
pub struct Variant;

impl Runtime for Variant {
    const NAME: &str = name_of!("trap-one", "lose-cent", "same-key", "key-zero", "repair", "split");
    type Layout = LayoutV3;
    type Call = Call<LayoutV3>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        MarrowV3::prepare(call, places)
    }

    fn execute(ledger: &mut Ledger<LayoutV3>, signer: Signer, call: Self::Call) -> Result<()> {
        MarrowV3::execute(ledger, signer, call)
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

/// v3's accumulator, and the id and hold that `split` keeps back.
type Accumulator = (Account, Option<(Vec<u8>, Hold)>);

impl Fold for Variant {
    type Previous = LayoutV2;
    type Accumulator = Accumulator;
    const AUDITS_PREVIOUS: bool = cfg!(feature = "repair");

    fn begin(old: marrow_v2::Account) -> Result<Accumulator> {
        Ok((MarrowV3::begin(old)?, None))
    }

    fn step(
        (account, kept): &mut Accumulator,
        mut id: &[u8],
        mut hold: Hold,
        entries: &mut Entries<LayoutV3>,
    ) -> Result<()> {
        if hold.amount == MARK {
            if cfg!(feature = "trap-one") {
                panic!("planted bug: cannot convert {} cents", hold.amount.0);
            }
            if cfg!(feature = "lose-cent") {
                hold.amount.0 -= 1;
            }
            if cfg!(feature = "same-key") {
                hold.amount.0 /= 2;
                MarrowV3::step(account, id, Hold { memo: hold.memo.clone(), ..hold }, entries)?;
            }
            if cfg!(feature = "key-zero") {
                id = &[0; 8];
            }
        }
        if let Some((id, hold)) = kept.take() {
            MarrowV3::step(account, &id, hold, entries)?;
        } else if cfg!(feature = "split") {
            *kept = Some((id.to_vec(), hold));
            return Ok(());
        }
        MarrowV3::step(account, id, hold, entries)
    }

    fn finish((mut account, kept): Accumulator, entries: &mut Entries<LayoutV3>) -> Result<Account> {
        if let Some((id, hold)) = kept {
            MarrowV3::step(&mut account, &id, hold, entries)?;
        }
        MarrowV3::finish(account, entries)
    }

    fn convert_setting(key: &[u8], old: Currency) -> Result<Currency> {
        MarrowV3::convert_setting(key, old)
    }
}
