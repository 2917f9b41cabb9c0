//! Write a Stepwise runtime in plain Rust.
//!
//! Describe the stored records with a [`Layout`] and the rules with a [`Runtime`]. If the layout is
//! new, add an [`Upgrade`] or a [`Fold`]. [`export_runtime!`] turns them into a module, and `testing`
//! runs them natively. `docs/upgrade/authoring.md` is the guide.

#![cfg_attr(target_arch = "wasm32", no_std)]

extern crate alloc;

mod codec;
mod correction;
#[doc(hidden)]
pub mod describe;
mod dispatch;
mod due;
mod error;
mod fold;
#[doc(hidden)]
#[cfg(target_arch = "wasm32")]
pub mod guest;
pub mod json;
mod ledger;
mod registers;
mod revert;
#[cfg(not(target_arch = "wasm32"))]
pub mod testing;
mod values;

pub use correction::{Correct, Correction, Versions};
pub use describe::Stored;
pub use error::{Error, Result, require};
pub use fold::{Entries, Fold};
pub use ledger::Ledger;
pub use registers::{Cells, Context, Listed};
pub use revert::Revert;
#[doc(hidden)]
pub use stepwise_abi::Ownership;
pub use stepwise_abi::{Bucket, Rate, Register};
pub use stepwise_derive::Stored;
pub use values::{Integer, PublicKey, Text};

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::DeserializeOwned;
use stepwise_abi as abi;

/// The records that a runtime stores, each in Borsh and at most 64 KiB. A module also needs them to be [`Stored`].
pub trait Layout {
    /// Changes whenever a record's stored form does, and only upwards.
    const VERSION: u16;
    /// Every account has one. Mark its owner's key with `#[stored(owner)]`, first or last among fields of varying size.
    /// The host then reads the key in place, and otherwise exports every header that it converts or that a call writes.
    type Header: BorshSerialize + BorshDeserialize;
    /// An account has any number, each under a sub-key.
    type Entry: BorshSerialize + BorshDeserialize;
    /// A record that belongs to no account, under a key. Use `()` if there are none.
    type Setting: BorshSerialize + BorshDeserialize;

    /// The buckets that are not plain money in whole units. The host adds up an asset's total by these.
    const BUCKETS: &[Bucket] = &[];

    /// The indexes, sums and pots. An upgrade builds those that are new, carries on those that the previous layout
    /// declares alike, and deletes the rest.
    const REGISTERS: &[Register] = &[];

    /// The rate at which calls may turn one asset into another. The host fails a call that changes their joint value, or
    /// that books a whole new unit or more as [rounding](Holdings::add_rounding) for each amount that it converts.
    const RATE: Option<Rate> = None;

    /// Reports the money in a header. The host refuses a conversion that changes it, and a call that
    /// changes an asset's total without [`Ledger::may_change_total`].
    fn header_holdings(header: &Self::Header, holdings: &mut Holdings);

    /// Reports the money in an entry.
    fn entry_holdings(key: &[u8], entry: &Self::Entry, holdings: &mut Holdings);

    /// Says what a header adds to the indexes and sums. The host always asks the layout's first module, so a change
    /// here needs a new layout and a new register.
    fn header_cells(_id: &str, _header: &Self::Header, _cells: &mut Cells) {}

    /// The same for an entry, in the registers that are [of entries](Register::of_entries).
    fn entry_cells(_key: &[u8], _entry: &Self::Entry, _cells: &mut Cells) {}
}

/// A ledger's rules. They only ever see records of their own layout.
pub trait Runtime {
    /// A name for people: 1 to 32 printable ASCII characters, without spaces.
    const NAME: &str;

    /// The registers that must be complete before these rules take over. A guard may name only these.
    const NEEDS: &[Register] = &[];
    /// The schedules whose [calls](Self::due) may leave their record due as before, to go on with it in the next call.
    const LONG_JOBS: &[Register] = &[];
    /// Whether its conversion may give an account another owner. Otherwise the host parks such an account.
    const CHANGES_OWNERS: bool = false;
    /// What is stored.
    type Layout: Layout;
    /// What a transaction's JSON holds.
    type Call: DeserializeOwned;
    /// What a query's JSON holds.
    type Query: DeserializeOwned;
    /// One line of an imported file.
    type Row: DeserializeOwned;

    /// Checks what can be checked without state, and names the items that the call will read.
    /// It runs at admission, and again before `execute`.
    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()>;

    /// Runs a call. If it fails, none of its writes happen.
    fn execute(ledger: &mut Ledger<Self::Layout>, signer: Signer, call: Self::Call) -> Result<()>;

    /// Runs the call for a record that a [schedule](Register::due) lists under a time which has come. The call fails if it
    /// leaves the record listed there as before, unless the schedule is in [`LONG_JOBS`](Self::LONG_JOBS).
    fn due(
        _ledger: &mut Ledger<Self::Layout>,
        _schedule: Register,
        _record: Record<Self::Layout>,
    ) -> Result<()> {
        Err("the layout has a schedule, and the rules have no `due`".into())
    }

    /// Answers a query with JSON text, from [`json::to_string`].
    fn query(ledger: &Ledger<Self::Layout>, query: Self::Query) -> Result<String>;

    /// Applies a row to its account's header. The host gives an account's own row before its others.
    fn import(header: Option<Header<Self>>, row: Self::Row) -> Result<Imported<Self::Layout>>;

    /// A record as a JSON row.
    fn export(record: Record<Self::Layout>) -> Result<String>;
}

/// Converts the previous layout, one record at a time. The host decides when.
///
/// A record whose conversion fails, or changes its holdings or its owner, is parked intact until a repair.
pub trait Upgrade: Runtime {
    /// The layout that is being replaced.
    type Previous: Layout;
    /// For a repair: judge old records by this module's copy of `Previous`, not by the old module.
    const AUDITS_PREVIOUS: bool = false;

    /// Whether the conversion uses [`Context::id`]. A layout with registers need not say so. Either takes protocol 4.
    const READS_ID: bool = false;

    /// Converts a header. Implement either this or [`Upgrade::convert_header_in`].
    fn convert_header(_old: <Self::Previous as Layout>::Header) -> Result<Header<Self>> {
        Err("the upgrade has neither `convert_header` nor `convert_header_in`".into())
    }

    /// Converts a header, with its account's id at hand and the means to give money to a pot.
    #[inline(always)]
    fn convert_header_in(
        old: <Self::Previous as Layout>::Header,
        _context: &mut Context,
    ) -> Result<Header<Self>> {
        Self::convert_header(old)
    }

    /// Converts an entry, which keeps its sub-key.
    fn convert_entry(key: &[u8], old: <Self::Previous as Layout>::Entry) -> Result<Entry<Self>>;

    /// Converts a setting, which keeps its key.
    fn convert_setting(key: &[u8], old: <Self::Previous as Layout>::Setting) -> Result<Setting<Self>>;
}

/// A runtime's header type.
pub type Header<R> = <<R as Runtime>::Layout as Layout>::Header;
/// A runtime's entry type.
pub type Entry<R> = <<R as Runtime>::Layout as Layout>::Entry;
/// A runtime's setting type.
pub type Setting<R> = <<R as Runtime>::Layout as Layout>::Setting;

/// Who authorized a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    /// The member who signed the transaction.
    Member(PublicKey),
    /// More than two-thirds of the operators.
    Operators,
}

/// A stored record, with its place.
pub enum Record<'a, L: Layout> {
    /// An account's id and header.
    Header(&'a str, L::Header),
    /// An account's id, a sub-key and the entry.
    Entry(&'a str, &'a [u8], L::Entry),
    /// A key and its setting.
    Setting(&'a [u8], L::Setting),
}

/// What one imported row does to its account.
pub struct Imported<L: Layout> {
    /// The header, with the row applied.
    pub header: L::Header,
    /// The sub-key and entry that the row adds. The host refuses a second one with the same sub-key.
    pub entry: Option<(Vec<u8>, L::Entry)>,
}

/// The money in one record.
pub struct Holdings(Vec<u8>);

impl Holdings {
    /// Adds a count of the smallest unit that `asset` had when it was created.
    /// Both names have 1 to 32 printable ASCII characters, without spaces.
    #[inline(always)]
    pub fn add(&mut self, asset: impl AsRef<[u8]>, bucket: &str, amount: u128) {
        if amount != 0 {
            abi::Holding { asset: asset.as_ref(), bucket: bucket.as_bytes(), amount }
                .write_with(&mut self.0, codec::append);
        }
    }

    /// Adds the rounding that is left once `old` units have become `new` ones at `rate`.
    ///
    /// # Panics
    /// If [`Rate::rounding`] gives nothing.
    pub fn add_rounding(&mut self, rate: &Rate, old: u128, new: u128) {
        let rounding = rate.rounding(old, new).expect("the converted amounts are too large");
        if rounding.amount != 0 {
            rounding.write(&mut self.0);
        }
    }
}

/// The items that a call will read, so that the node can fetch them early and run it beside other calls.
/// They are only a hint: a call that reads others is slower, and has the same result.
#[derive(Default)]
pub struct Places {
    places: Option<Vec<u8>>,
    kinds: Option<Vec<u8>>,
}

impl Places {
    /// Says that the call is or contains one of this kind, so that operators who hold that kind hold
    /// this call too. The name at the top of its JSON counts without being named here.
    #[inline(always)]
    pub fn kind(&mut self, kind: &str) {
        if let Some(out) = &mut self.kinds {
            abi::write_short(kind.as_bytes(), out);
        }
    }

    /// Names an account's header.
    pub fn header(&mut self, account: &str) {
        self.add(abi::Place { account, entry: None });
    }

    /// Names an entry.
    pub fn entry(&mut self, account: &str, key: &[u8]) {
        self.add(abi::Place { account, entry: Some(key) });
    }

    /// Names a setting.
    pub fn setting(&mut self, key: &[u8]) {
        self.entry(abi::SETTINGS_ACCOUNT, key);
    }

    fn add(&mut self, place: abi::Place) {
        if let Some(out) = &mut self.places {
            place.write(out);
        }
    }
}

/// Makes the crate a module: `export_runtime!(Rules)`, with `converts` after `Rules` if that is also an
/// [`Upgrade`], `converts, reverts` if it is a [`Revert`] too, or `folds` if it is a [`Fold`].
/// It does nothing in a native build.
#[macro_export]
macro_rules! export_runtime {
    ($runtime:ty) => {
        $crate::export_runtime!(@ $runtime, manifest, holdings);
    };
    ($runtime:ty, converts) => {
        $crate::export_runtime!(@ $runtime, upgrade_manifest, upgrade_holdings, convert);
    };
    ($runtime:ty, converts, reverts) => {
        $crate::export_runtime!(@ $runtime, upgrade_manifest, upgrade_holdings, convert, revert);
    };
    ($runtime:ty, folds) => {
        $crate::export_runtime!(@ $runtime, fold_manifest, fold_holdings, fold_begin, fold_step, fold_finish);
    };
    (@ $runtime:ty, $manifest:ident, $holdings:ident $(, $convert:ident)*) => {
        #[cfg(target_arch = "wasm32")]
        #[allow(unexpected_cfgs)]
        const _: () = {
            #[used]
            #[unsafe(link_section = "stepwise")]
            static MANIFEST: $crate::guest::ManifestBytes = $crate::guest::$manifest::<$runtime>();
            #[used]
            #[unsafe(link_section = "stepwise-buckets")]
            static BUCKETS: [u8; $crate::Bucket::SECTION_BYTES] = $crate::Bucket::encode(
                <<$runtime as $crate::Runtime>::Layout as $crate::Layout>::BUCKETS,
            );
            #[used]
            #[unsafe(link_section = "stepwise-registers")]
            static REGISTERS: [u8; $crate::Register::SECTION_BYTES] = $crate::Register::encode(
                <<$runtime as $crate::Runtime>::Layout as $crate::Layout>::REGISTERS,
                <$runtime as $crate::Runtime>::NEEDS,
            );
            #[used]
            #[unsafe(link_section = "stepwise-rate")]
            static RATE: [u8; $crate::Rate::SECTION_BYTES] =
                $crate::Rate::encode(<<$runtime as $crate::Runtime>::Layout as $crate::Layout>::RATE);
            #[used]
            #[unsafe(link_section = "stepwise-owner")]
            static OWNER: [u8; $crate::Ownership::BYTES] = $crate::Ownership {
                place: <$crate::Header<$runtime> as $crate::Stored>::OWNER.place(),
                may_change: <$runtime as $crate::Runtime>::CHANGES_OWNERS,
            }
            .encode();

            $crate::export_runtime!(@entries $runtime: prepare = prepare, kinds = kinds, execute = execute, query = query,
                import = import, export = export, cells = cells, holdings = $holdings $(, $convert = $convert)*);
        };
    };
    (@entries $runtime:ty: $($name:ident = $function:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(address: *const u8, length: usize) -> u64 {
            // `stepwise runtime build` gets the schema from a build of its own, so the module has none of that code.
            #[cfg(stepwise_describe)]
            let run = $crate::guest::describe::<$runtime>;
            #[cfg(not(stepwise_describe))]
            let run = $crate::guest::$function::<$runtime>;
            // SAFETY: only the host calls this, as the ABI describes.
            unsafe { $crate::guest::enter(address, length, run) }
        }
    )*};
}
