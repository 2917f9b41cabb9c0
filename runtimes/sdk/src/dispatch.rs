//! The entry points, from text and stored bytes to an author's types and back. A module and a native
//! test both go through here.

use crate::codec::{CONVERT, HOLDINGS, decode, decode_at, encode, encode_at};
use crate::ledger::Storage;
use crate::{Context, Holdings, Layout, Ledger, Places, Record, Result, Runtime, Signer, Upgrade, json};
use alloc::{string::String, vec::Vec};
use stepwise_abi::{self as abi, Item};

pub(crate) fn prepare<R: Runtime>(call: &str) -> Result<Vec<u8>> {
    let mut named = Places { places: Some(Vec::with_capacity(128)), kinds: None };
    R::prepare(&json::from_str(call)?, &mut named)?;
    Ok(named.places.unwrap_or_default())
}

pub(crate) fn kinds<R: Runtime>(call: &str) -> Result<Vec<u8>> {
    let mut named = Places { places: None, kinds: Some(Vec::new()) };
    R::prepare(&json::from_str(call)?, &mut named)?;
    Ok(named.kinds.unwrap_or_default())
}

/// Gives the assets whose totals the call may change.
pub(crate) fn execute<R: Runtime>(storage: &mut dyn Storage, signer: Signer, call: &str) -> Result<Vec<u8>> {
    let call = json::from_str(call)?;
    // Operators' calls are not admitted, and a member's may have been admitted by older code.
    R::prepare(&call, &mut Places::default())?;
    let mut ledger = Ledger::new(storage);
    R::execute(&mut ledger, signer, call)?;
    Ok(ledger.declared)
}

pub(crate) fn query<R: Runtime>(storage: &mut dyn Storage, request: &str) -> Result<String> {
    R::query(&Ledger::new(storage), json::from_str(request)?)
}

pub(crate) fn import<R: Runtime>(header: Option<&[u8]>, row: &str) -> Result<Vec<u8>> {
    let imported = R::import(header.map(decode).transpose()?, json::from_row(row)?)?;
    let header = encode(&imported.header)?;
    let entry = imported.entry.map(|(key, entry)| encode(&entry).map(|body| (key, body))).transpose()?;
    let mut out = Vec::with_capacity(256);
    abi::Imported { header: &header, entry: entry.as_ref().map(|(key, body)| (&key[..], &body[..])) }
        .write(&mut out);
    Ok(out)
}

pub(crate) fn export<R: Runtime>(account: &str, item: Item, body: &[u8]) -> Result<String> {
    R::export(match (item.settings, item.entry) {
        (false, None) => Record::Header(account, decode(body)?),
        (false, Some(key)) => Record::Entry(account, key, decode(body)?),
        (true, None) => return Ok(String::new()),
        (true, Some(key)) => Record::Setting(key, decode(body)?),
    })
}

/// Whether the host tells the conversion a header's id, and accepts its gifts.
pub(crate) const fn is_located<U: Upgrade>() -> bool {
    U::READS_ID || needs_protocol_4::<U::Layout>()
}

pub(crate) const fn needs_protocol_4<L: Layout>() -> bool {
    !L::REGISTERS.is_empty() || L::RATE.is_some()
}

#[inline(always)]
pub(crate) fn convert<U: Upgrade>(item: Item, old: &[u8], context: &mut Context) -> Result<Vec<u8>> {
    match (item.settings, item.entry) {
        (false, None) => encode_at::<CONVERT>(&U::convert_header_in(decode_at::<CONVERT, _>(old)?, context)?),
        (false, Some(key)) => encode_at::<CONVERT>(&U::convert_entry(key, decode_at::<CONVERT, _>(old)?)?),
        (true, None) => Ok(Vec::new()),
        (true, Some(key)) => encode_at::<CONVERT>(&U::convert_setting(key, decode_at::<CONVERT, _>(old)?)?),
    }
}

#[inline(always)]
pub(crate) fn holdings<L: Layout>(item: Item, body: &[u8]) -> Result<Vec<u8>> {
    let mut holdings = Holdings(Vec::with_capacity(128));
    match (item.settings, item.entry) {
        (false, None) => L::header_holdings(&decode_at::<HOLDINGS, _>(body)?, &mut holdings),
        (false, Some(key)) => L::entry_holdings(key, &decode_at::<HOLDINGS, _>(body)?, &mut holdings),
        (true, None) => {}
        // A setting holds no money, but one that cannot be read must not pass as converted.
        (true, Some(_)) => drop(decode::<L::Setting>(body)?),
    }
    Ok(holdings.0)
}
