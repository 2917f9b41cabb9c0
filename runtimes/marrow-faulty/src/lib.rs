//! Variants of Marrow v2 for tests. A build has one feature, and is named `marrow-v2-FEATURE`.
//!
//! A marked item is an account with exactly 424242 cents available, or a hold of that amount.
//!
//! | Feature | Differs from v2 in that |
//! |---|---|
//! | `trap-one` | converting a marked item panics |
//! | `loop-one` | converting a marked item never ends |
//! | `lose-cent` | converting a marked item loses a cent |
//! | `swap-buckets` | converting an account swaps its available and held cents |
//! | `swap-owner` | converting an account reverses its owner's key |
//! | `hand-over`, `mirrored` | the same, and it tells the host that it changes owners. In `mirrored` the inverse reverses the key too |
//! | `lossy` | converting a marked item changes its owner or its memo. The inverse loses a cent of an item with 777 cents, panics on one with 888, and changes the owner or the memo of one with 999 |
//! | `fail-all` | every conversion fails |
//! | `trap-transfer` | every transfer panics |
//! | `mint` | a transfer of exactly 4242 leaves the payer's money where it was |
//! | `mint-declared` | the same, and it tells the host that it may change the total |
//! | `clock` | opening the id `when` fails with the block's height and time |
//! | `repair` | it also audits layout 1 itself; it has no bug |
//! | `logic` | it converts nothing, and refuses to open an id that starts with `reserved-` |
//! | `padded` | converting an account does about 120 µs of extra work |
//! | `recoded` | converting a hold reverses its memo |
//! | `slow` | every conversion does extra work, at far more time per gas for a hold than for an account |

#![no_std]

extern crate alloc;

mod work;

use alloc::{format, string::String};
use core::hint::black_box;
use marrow_common::{ORIGINAL, rows::Row};
use marrow_v1::LayoutV1;
use marrow_v2::{Account, Call, Currency, Hold, LayoutV2, MarrowV2, Query};
use stepwise_sdk::{Imported, Integer, Ledger, Places, Record, Result, Revert, Runtime, Signer};
use stepwise_sdk::{Text, Upgrade, require};

#[cfg(feature = "logic")]
stepwise_sdk::export_runtime!(Variant);
#[cfg(not(feature = "logic"))]
stepwise_sdk::export_runtime!(Variant, converts, reverts);

const MARK: Integer = Integer(424_242);
const MINTED: Integer = Integer(4242);
const MINTS: bool = cfg!(any(feature = "mint", feature = "mint-declared"));

macro_rules! name_of {
    ($($feature:literal),*) => {
        $(if cfg!(feature = $feature) { concat!("marrow-v2-", $feature) } else)* { "marrow-v2-plain" }
    };
}

/// v2, with whatever the enabled feature changes.
pub struct Variant;

impl Runtime for Variant {
    #[rustfmt::skip]
    const NAME: &str = name_of!(
        "trap-one", "loop-one", "lose-cent", "swap-buckets", "swap-owner", "fail-all", "trap-transfer",
        "repair", "logic", "padded", "recoded", "slow", "mint", "mint-declared", "clock", "lossy", "mirrored",
        "hand-over"
    );
    const CHANGES_OWNERS: bool = cfg!(any(feature = "hand-over", feature = "mirrored"));
    type Layout = LayoutV2;
    type Call = Call;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Call, places: &mut Places) -> Result<()> {
        MarrowV2::prepare(call, places)
    }

    fn execute(ledger: &mut Ledger<LayoutV2>, signer: Signer, call: Call) -> Result<()> {
        match &call {
            Call::Transfer(_) if cfg!(feature = "trap-transfer") => panic!("planted bug in transfer"),
            Call::Open(open) if cfg!(feature = "logic") && open.account.starts_with("reserved-") => {
                Err("ids that start with `reserved-` cannot be opened".into())
            }
            Call::Open(open) if cfg!(feature = "clock") && &*open.account == "when" => {
                Err(format!("block {} at {}", ledger.height(), ledger.time_ms()).into())
            }
            Call::Transfer(transfer) if MINTS && transfer.amount == MINTED => {
                let (id, payer) = (String::from(&*transfer.from), ledger.header(&transfer.from)?);
                MarrowV2::execute(ledger, signer, call)?;
                if cfg!(feature = "mint-declared") {
                    ledger.may_change_total(ORIGINAL);
                }
                payer.map_or(Ok(()), |payer| ledger.set_header(&id, &payer))
            }
            _ => MarrowV2::execute(ledger, signer, call),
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

impl Upgrade for Variant {
    type Previous = LayoutV1;
    const AUDITS_PREVIOUS: bool = cfg!(feature = "repair");

    fn convert_header(mut old: marrow_v1::Account) -> Result<Account> {
        spoil(&mut old.available)?;
        if cfg!(feature = "swap-buckets") {
            (old.available, old.held) = (old.held, old.available);
        }
        if cfg!(any(feature = "swap-owner", feature = "hand-over", feature = "mirrored")) {
            old.owner.0.reverse();
        }
        if cfg!(feature = "lossy") && old.available == MARK {
            old.owner.0[0] ^= 1;
        }
        if cfg!(feature = "padded") {
            work::ordinary(work::PADDING_ROUNDS);
        }
        if cfg!(feature = "slow") {
            work::ordinary(work::MATCHING_ROUNDS);
        }
        MarrowV2::convert_header(old)
    }

    fn convert_entry(key: &[u8], mut old: marrow_v1::Hold) -> Result<Hold> {
        spoil(&mut old.amount)?;
        if cfg!(feature = "slow") {
            work::slow();
        }
        if cfg!(feature = "lossy") && old.amount == MARK {
            old.memo = String::from("lost").into();
        }
        recode(&mut old.memo);
        MarrowV2::convert_entry(key, old)
    }

    fn convert_setting(key: &[u8], old: ()) -> Result<Currency> {
        MarrowV2::convert_setting(key, old)
    }
}

impl Revert for Variant {
    fn revert_header(mut new: Account) -> Result<marrow_v1::Account> {
        if spoil_inverse(&mut new.original.available) {
            new.owner.0[0] ^= 1;
        }
        MarrowV2::revert_header(mirror(new))
    }

    fn revert_entry(key: &[u8], mut new: Hold) -> Result<marrow_v1::Hold> {
        if spoil_inverse(&mut new.amount) {
            new.memo = String::from("lost").into();
        }
        recode(&mut new.memo);
        MarrowV2::revert_entry(key, new)
    }

    fn revert_setting(key: &[u8], new: Currency) -> Result<()> {
        MarrowV2::revert_setting(key, new)
    }
}

#[inline(always)]
fn recode(memo: &mut Text) {
    if cfg!(feature = "recoded") {
        *memo = String::from_iter(String::from_utf8_lossy(memo.as_bytes()).chars().rev()).into();
    }
}

/// The bugs of the inverse. It says whether to change the item in a way that holdings cannot show.
fn spoil_inverse(amount: &mut Integer) -> bool {
    match amount.0 {
        777 if cfg!(feature = "lossy") => amount.0 -= 1,
        888 if cfg!(feature = "lossy") => panic!("planted bug: cannot revert 888 cents"),
        _ => {}
    }
    cfg!(feature = "lossy") && amount.0 == 999
}

/// The bugs that accounts and holds share.
fn spoil(amount: &mut Integer) -> Result<()> {
    if *amount == MARK {
        if cfg!(feature = "trap-one") {
            panic!("planted bug: cannot convert {} cents", amount.0);
        }
        if cfg!(feature = "loop-one") {
            while black_box(true) {}
        }
        if cfg!(feature = "lose-cent") {
            amount.0 -= 1;
        }
    }
    require(!cfg!(feature = "fail-all"), "planted bug: nothing converts")
}

#[inline(always)]
fn mirror(mut account: Account) -> Account {
    if cfg!(feature = "mirrored") {
        account.owner.0.reverse();
    }
    account
}
