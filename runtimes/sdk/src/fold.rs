//! Conversions that restructure an account.

use crate::codec::{FOLD_BEGIN, FOLD_FINISH, FOLD_STEP, append, append_at, decode_at};
use crate::{Header, Layout, Result, Runtime, Setting, require};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::marker::PhantomData;
use stepwise_abi as abi;

/// Converts the previous layout one account at a time, so it can re-key, split, drop or total entries.
///
/// The host calls `begin`, then `step` for each entry in order of sub-key, then `finish`. An account is
/// parked intact if a call fails, if two new entries have one sub-key, or if the holdings of the whole
/// account change.
pub trait Fold: Runtime {
    /// The layout that is being replaced.
    type Previous: Layout;
    /// All that is carried from one call to the next: at most 64 KiB, and best kept small.
    type Accumulator: BorshSerialize + BorshDeserialize;
    /// For a repair: judge old records by this module's copy of `Previous`, not by the old module.
    const AUDITS_PREVIOUS: bool = false;

    /// Takes the old header.
    fn begin(old: <Self::Previous as Layout>::Header) -> Result<Self::Accumulator>;

    /// Takes one old entry, which is dropped unless it is added to `entries`.
    fn step(
        accumulator: &mut Self::Accumulator,
        key: &[u8],
        old: <Self::Previous as Layout>::Entry,
        entries: &mut Entries<Self::Layout>,
    ) -> Result<()>;

    /// Gives the new header, and may add last entries.
    fn finish(accumulator: Self::Accumulator, entries: &mut Entries<Self::Layout>) -> Result<Header<Self>>;

    /// Converts a setting, which keeps its key.
    fn convert_setting(key: &[u8], old: <Self::Previous as Layout>::Setting) -> Result<Setting<Self>>;
}

/// Collects an account's new entries: up to 8 in one call, under sub-keys in any order.
pub struct Entries<L> {
    output: Vec<u8>,
    layout: PhantomData<L>,
}

impl<L: Layout> Entries<L> {
    /// Adds an entry.
    #[inline(always)]
    pub fn add(&mut self, key: &[u8], entry: &L::Entry) -> Result<()> {
        self.add_record(key, entry)
    }

    #[inline]
    fn new() -> Self {
        Self { output: Vec::with_capacity(512), layout: PhantomData }
    }

    /// Writes an [`abi::NewEntry`] without a second buffer for its body.
    #[inline(always)]
    fn add_record(&mut self, key: &[u8], record: &impl BorshSerialize) -> Result<()> {
        require(!key.is_empty(), "a key cannot be empty")?;
        abi::NewEntry { key, body: &[] }.write_with(&mut self.output, append);
        let start = self.output.len();
        append_at::<FOLD_STEP>(record, &mut self.output)?;
        let length = (self.output.len() - start) as u32;
        self.output[start - 4..start].copy_from_slice(&length.to_le_bytes());
        Ok(())
    }

    #[inline(always)]
    fn end<const SITE: u8>(mut self, state: &impl BorshSerialize) -> Result<Vec<u8>> {
        append(&mut self.output, &[0]);
        append_at::<SITE>(state, &mut self.output).map(|()| self.output)
    }
}

/// What the host carries between calls. The settings account has no accumulator.
type Carried<F> = Option<<F as Fold>::Accumulator>;

pub(crate) fn begin<F: Fold>(settings: bool, old: &[u8]) -> Result<Vec<u8>> {
    let carried: Carried<F> = if settings { None } else { Some(F::begin(decode_at::<FOLD_BEGIN, _>(old)?)?) };
    Entries::<F::Layout>::new().end::<FOLD_BEGIN>(&carried)
}

#[inline]
pub(crate) fn step<F: Fold>(carried: &[u8], key: &[u8], old: &[u8]) -> Result<Vec<u8>> {
    let mut carried: Carried<F> = decode_at::<FOLD_STEP, _>(carried)?;
    let mut entries = Entries::new();
    match &mut carried {
        Some(accumulator) => F::step(accumulator, key, decode_at::<FOLD_STEP, _>(old)?, &mut entries)?,
        None => entries.add_record(key, &F::convert_setting(key, decode_at::<FOLD_STEP, _>(old)?)?)?,
    }
    entries.end::<FOLD_STEP>(&carried)
}

pub(crate) fn finish<F: Fold>(carried: &[u8]) -> Result<Vec<u8>> {
    let mut entries = Entries::new();
    let Some(accumulator) = decode_at::<FOLD_FINISH, Carried<F>>(carried)? else {
        return entries.end::<FOLD_FINISH>(&());
    };
    let header = F::finish(accumulator, &mut entries)?;
    entries.end::<FOLD_FINISH>(&header)
}

/// The module's side, for `export_runtime!`.
#[cfg(target_arch = "wasm32")]
#[allow(missing_docs, reason = "each is the entry point of its name")]
pub mod guest {
    use super::*;
    use crate::dispatch::holdings;
    use crate::guest::{MALFORMED, ManifestBytes};

    pub const fn fold_manifest<F: Fold>() -> ManifestBytes {
        let (converts_from, audits_previous) = (Some(F::Previous::VERSION), F::AUDITS_PREVIOUS);
        abi::Manifest {
            name: F::NAME,
            layout: F::Layout::VERSION,
            converts_from,
            audits_previous,
            folds: true,
            is_located: crate::dispatch::needs_protocol_4::<F::Layout>(),
        }
        .encode()
    }

    pub fn fold_begin<F: Fold>(input: &[u8]) -> Result<Vec<u8>> {
        let (&settings, old) = input.split_first().ok_or(MALFORMED)?;
        begin::<F>(settings != 0, old)
    }

    #[inline(always)]
    pub fn fold_step<F: Fold>(mut input: &[u8]) -> Result<Vec<u8>> {
        let carried = abi::read_optional(&mut input).flatten().ok_or(MALFORMED)?;
        step::<F>(carried, abi::read_short(&mut input).ok_or(MALFORMED)?, input)
    }

    pub fn fold_finish<F: Fold>(input: &[u8]) -> Result<Vec<u8>> {
        finish::<F>(input)
    }

    #[inline(always)]
    pub fn fold_holdings<F: Fold>(mut input: &[u8]) -> Result<Vec<u8>> {
        let item = abi::Item::read(&mut input).ok_or(MALFORMED)?;
        if F::AUDITS_PREVIOUS && item.layout == F::Previous::VERSION {
            holdings::<F::Previous>(item, input)
        } else {
            holdings::<F::Layout>(item, input)
        }
    }
}
