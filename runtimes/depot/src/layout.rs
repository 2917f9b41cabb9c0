//! What is stored. The layouts differ in their accounts, their registers and the keys of pledges.

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_sdk::{Bucket, Cells, Holdings, Integer, Layout, PublicKey, Register, Result, Stored};

#[cfg(not(feature = "depot-2"))]
pub use first::{Account, Records};
#[cfg(all(feature = "depot-2", not(feature = "depot-3")))]
pub use second::{Account, Records};
#[cfg(feature = "depot-3")]
pub use third::{Account, Records};

/// Accounts by custodian.
pub const BY_OWNER: Register = Register::index(1, "by_owner", 32);

/// Pledges by their end.
pub const EXPIRY: Register = Register::index(2, "expiry", 8).of_entries().due();

/// The same schedule with a longer key, which ends with the shares.
const RELISTED: Register = Register::index(4, "expiry", 24).of_entries().due();

const RELISTS: bool = cfg!(any(feature = "depot-2-early", feature = "depot-2-relisted"));

/// The number of each custodian's accounts.
pub const ACCOUNTS: Register = Register::sum(3, "accounts", 32);

const HAS_SUM: bool = cfg!(any(
    feature = "depot-2-counts",
    feature = "depot-2-index",
    feature = "depot-2-reads",
    feature = "depot-2-waits"
));

const SECOND_REGISTERS: &[Register] = if HAS_SUM {
    &[BY_OWNER, EXPIRY, ACCOUNTS]
} else if RELISTS {
    &[BY_OWNER, RELISTED]
} else {
    &[BY_OWNER, EXPIRY]
};

/// Pledged shares.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Pledge {
    /// How many.
    pub units: Integer,
    /// When they become free.
    pub until_ms: Option<u64>,
    /// Free text.
    pub note: Option<String>,
}

/// Declares a layout, with the fields that its accounts have beyond the first layout's.
macro_rules! layout {
    ($module:ident, $version:literal, $registers:expr $(, $field:ident: $type:ty)*) => {
        #[allow(missing_docs, reason = "README.md describes the layouts")]
        pub mod $module {
            use super::*;

            #[derive(BorshSerialize, BorshDeserialize, Stored)]
            pub struct Account {
                #[stored(owner)]
                pub owner: PublicKey,
                pub cash: Integer,
                pub shares: Integer,
                pub pledged: Integer,
                pub country: String,
                pub limit: Option<Integer>,
                $(pub $field: $type,)*
            }

            impl Account {
                pub fn new(owner: PublicKey, country: String) -> Self {
                    let [cash, shares, pledged] = [Integer(0); 3];
                    Self { owner, cash, shares, pledged, country, limit: None, $($field: Default::default()),* }
                }

                /// Whether the planted mistakes apply to it. No example has such an account.
                pub fn is_marked(&self) -> bool {
                    self.country == "NA"
                }
            }

            pub struct Records;

            impl Layout for Records {
                const VERSION: u16 = $version;
                type Header = Account;
                type Entry = Pledge;
                type Setting = ();
                const BUCKETS: &[Bucket] = &[Bucket::sum("pledged"), Bucket::detail("pledge")];
                const REGISTERS: &[Register] = $registers;

                fn header_holdings(account: &Account, holdings: &mut Holdings) {
                    let is_wrong = cfg!(feature = "depot-2-bucket") && $version == 2 && account.is_marked();
                    holdings.add("EUR", if is_wrong { "frozen" } else { "free" }, account.cash.0);
                    holdings.add("ACME", "free", account.shares.0);
                    holdings.add("ACME", "pledged", account.pledged.0);
                }

                fn entry_holdings(_key: &[u8], pledge: &Pledge, holdings: &mut Holdings) {
                    holdings.add("ACME", "pledge", pledge.units.0);
                }

                fn header_cells(_id: &str, account: &Account, cells: &mut Cells) {
                    let is_marked = $version == 2 && account.is_marked();
                    if !(cfg!(feature = "depot-2-cells") && is_marked) {
                        cells.list(BY_OWNER, account.owner);
                    }
                    if HAS_SUM && $version == 2 && !(cfg!(feature = "depot-2-index") && is_marked) {
                        cells.add(ACCOUNTS, account.owner, 1);
                    }
                }

                fn entry_cells(_key: &[u8], pledge: &Pledge, cells: &mut Cells) {
                    let Some(time) = pledge.until_ms.filter(|_| $version < 3) else { return };
                    if RELISTS && $version == 2 {
                        cells.list(RELISTED, longer_key(time, pledge));
                    } else {
                        cells.list(EXPIRY, time.to_be_bytes());
                    }
                }
            }
        }
    };
}

layout!(first, 1, &[BY_OWNER, EXPIRY]);
layout!(second, 2, SECOND_REGISTERS, blocked: bool);
// A fold cannot carry a register that entries feed.
layout!(third, 3, &[BY_OWNER], blocked: bool, pledges: u64);

/// A pledge's key in [`RELISTED`]. Of those that end at one time, the largest comes first.
fn longer_key(time: u64, pledge: &Pledge) -> Vec<u8> {
    let is_early = cfg!(feature = "depot-2-early") && pledge.note.as_deref() == Some("repo");
    let time = if is_early { time / 1000 } else { time };
    [&time.to_be_bytes()[..], &(!pledge.units.0).to_be_bytes()].concat()
}

/// The third layout keeps the newest pledge first.
fn in_order(number: u64) -> u64 {
    if cfg!(feature = "depot-3") { !number } else { number }
}

/// The sub-key of a pledge.
pub fn key_of(pledge: Integer) -> Result<Vec<u8>> {
    let id = u64::try_from(pledge.0).map_err(|_| "the pledge id is too large")?;
    Ok(in_order(id).to_be_bytes().into())
}

/// The pledge that a sub-key stands for.
pub fn id_in(key: &[u8]) -> Integer {
    Integer(in_order(u64::from_be_bytes(*key.last_chunk().unwrap_or(&[0; 8]))).into())
}
