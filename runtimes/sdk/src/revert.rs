//! The way back from an upgrade.

use crate::codec::{REVERT, decode_at, encode_at};
use crate::{Entry, Header, Layout, Result, Setting, Upgrade};
use alloc::vec::Vec;
use stepwise_abi::Item;

/// The inverse of an [`Upgrade`], with which operators can propose it as provisional and return from it.
///
/// Until they confirm it, the host parks a record whose conversion does not revert to the same bytes, and fails a call
/// that writes a record which does not revert with the same holdings, or which converting again would not restore.
pub trait Revert: Upgrade {
    /// Takes a header back.
    fn revert_header(new: Header<Self>) -> Result<<Self::Previous as Layout>::Header>;

    /// Takes an entry back. It keeps its sub-key.
    fn revert_entry(key: &[u8], new: Entry<Self>) -> Result<<Self::Previous as Layout>::Entry>;

    /// Takes a setting back. It keeps its key.
    fn revert_setting(key: &[u8], new: Setting<Self>) -> Result<<Self::Previous as Layout>::Setting>;
}

#[inline(always)]
pub(crate) fn revert<R: Revert>(item: Item, new: &[u8]) -> Result<Vec<u8>> {
    match (item.settings, item.entry) {
        (false, None) => encode_at::<REVERT>(&R::revert_header(decode_at::<REVERT, _>(new)?)?),
        (false, Some(key)) => encode_at::<REVERT>(&R::revert_entry(key, decode_at::<REVERT, _>(new)?)?),
        (true, None) => Ok(Vec::new()),
        (true, Some(key)) => encode_at::<REVERT>(&R::revert_setting(key, decode_at::<REVERT, _>(new)?)?),
    }
}
