//! Corrects records that an enacted conversion got wrong.
//!
//! `stepwise correction prepare` converts the ledger of H-1 with the enacted module and with yours, and puts
//! both results of each record that differs into calls, as `{"correct": ...}`. It also reads the blocks since,
//! and marks each record that calls have written and left with its wrong bytes.

use crate::codec::{decode, encode};
use crate::{Entry, Header, Ledger, Result, Runtime, Setting, Signer, require};
use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, de};
use stepwise_abi::SETTINGS_ACCOUNT;

const CHANGED: &str = "calls have changed a wrong record, and the module does not say how to correct it";
const DOUBTFUL: &str = "calls have changed a record, and may have set a wrong field to the value that it had";
const MISSING: &str = "a record to correct is missing";

/// One record, three times.
pub struct Versions<T> {
    /// As the enacted conversion made it at H.
    pub wrong: T,
    /// As this module's conversion would have.
    pub right: T,
    /// As calls have left it since.
    pub now: T,
}

impl<T> Versions<T> {
    /// The value of a field that calls set outright: theirs, if one has set another. It fails if the field still has its
    /// wrong value, since a call may have set that very one. For a field that no call sets, take `right`'s.
    pub fn unless_set<F: PartialEq>(&self, field: impl Fn(&T) -> F) -> Result<F> {
        let (wrong, right, now) = (field(&self.wrong), field(&self.right), field(&self.now));
        require(now != wrong || now == right, DOUBTFUL).map(|()| now)
    }
}

/// Corrects the records that calls have changed since H. Every other one becomes its right version by itself.
///
/// An `Err` stops the correction until a module that handles the record is enacted.
pub trait Correct: Runtime {
    /// Gives a changed header its corrected value.
    fn correct_header(_versions: Versions<Header<Self>>) -> Result<Header<Self>> {
        Err(CHANGED.into())
    }

    /// The same for an entry, where `None` is no entry. If its header counts or sums entries, write
    /// [`Correct::adjust_header`] too.
    fn correct_entry(_key: &[u8], _versions: Versions<Option<Entry<Self>>>) -> Result<Option<Entry<Self>>> {
        Err(CHANGED.into())
    }

    /// Keeps a header's count or sum in step with a changed entry that becomes `corrected`.
    ///
    /// The header's own correction takes `wrong` out and puts `right` in, while this entry goes from `now` to
    /// `corrected`. So add `wrong` and `corrected`, and subtract `right` and `now`.
    fn adjust_header(
        _header: &mut Header<Self>,
        _key: &[u8],
        _versions: &Versions<Option<Entry<Self>>>,
        _corrected: Option<&Entry<Self>>,
    ) -> Result<()> {
        Ok(())
    }

    /// The same for a setting.
    fn correct_setting(_key: &[u8], _versions: Versions<Setting<Self>>) -> Result<Setting<Self>> {
        Err(CHANGED.into())
    }
}

/// The call. Give your `Call` a variant `Correct(Correction)`.
#[derive(Deserialize)]
pub struct Correction {
    records: Vec<Record>,
}

#[derive(Deserialize)]
struct Record {
    account: String,
    /// Absent for a header.
    key: Option<Hex>,
    /// A fold's results may lack an entry.
    wrong: Option<Hex>,
    right: Option<Hex>,
    /// Calls have written it since H, though it has its wrong bytes.
    written: Option<bool>,
}

impl Correction {
    /// Runs the call.
    pub fn execute<R: Correct>(self, ledger: &mut Ledger<R::Layout>, signer: Signer) -> Result<()> {
        require(signer == Signer::Operators, "only the operators can correct records")?;
        // Entries go before their header, whose counts could otherwise pass below zero on the way.
        let mut adjusted = Vec::new();
        self.records.iter().rev().try_for_each(|record| record.correct::<R>(ledger, &mut adjusted))
    }
}

impl Record {
    /// `adjusted` lists the accounts whose header this call has changed for an entry.
    fn correct<'a, R: Correct>(
        &'a self,
        ledger: &mut Ledger<R::Layout>,
        adjusted: &mut Vec<&'a str>,
    ) -> Result<()> {
        let account = self.account.as_str();
        match &self.key {
            None => {
                let now = ledger.header(account)?;
                let header = match adjusted.contains(&account) || self.is_changed(&now)? {
                    true => Some(R::correct_header(all(self.versions(now)?)?)?),
                    false => read(&self.right)?,
                };
                header.map_or(Ok(()), |header| ledger.set_header(account, &header))
            }
            Some(Hex(key)) if account == SETTINGS_ACCOUNT => {
                let now = ledger.setting(key)?;
                let setting = match self.is_changed(&now)? {
                    true => Some(R::correct_setting(key, all(self.versions(now)?)?)?),
                    false => read(&self.right)?,
                };
                setting.map_or(Ok(()), |setting| ledger.set_setting(key, &setting))
            }
            Some(Hex(key)) => {
                let now = ledger.entry(account, key)?;
                let entry = match self.is_changed(&now)? {
                    true => {
                        let entry = R::correct_entry(key, self.versions(now)?)?;
                        if self.adjust_header::<R>(ledger, key, entry.as_ref())? {
                            adjusted.push(account);
                        }
                        entry
                    }
                    false => read(&self.right)?,
                };
                match entry {
                    Some(entry) => ledger.set_entry(account, key, &entry),
                    None => ledger.remove_entry(account, key),
                }
            }
        }
    }

    /// Says whether the module changed the header.
    fn adjust_header<R: Correct>(
        &self,
        ledger: &mut Ledger<R::Layout>,
        key: &[u8],
        corrected: Option<&Entry<R>>,
    ) -> Result<bool> {
        let mut header = ledger.header(&self.account)?.ok_or(MISSING)?;
        let (before, versions) = (encode(&header)?, self.versions(ledger.entry(&self.account, key)?)?);
        R::adjust_header(&mut header, key, &versions, corrected)?;
        let is_changed = encode(&header)? != before;
        if is_changed {
            ledger.set_header(&self.account, &header)?;
        }
        Ok(is_changed)
    }

    fn is_changed(&self, now: &Option<impl BorshSerialize>) -> Result<bool> {
        Ok(self.written == Some(true) || now.as_ref().map(encode).transpose()?.map(Hex) != self.wrong)
    }

    fn versions<T: BorshDeserialize>(&self, now: Option<T>) -> Result<Versions<Option<T>>> {
        Ok(Versions { wrong: read(&self.wrong)?, right: read(&self.right)?, now })
    }
}

fn read<T: BorshDeserialize>(body: &Option<Hex>) -> Result<Option<T>> {
    body.as_ref().map(|Hex(body)| decode(body)).transpose()
}

/// No conversion or call removes a header or a setting.
fn all<T>(Versions { wrong, right, now }: Versions<Option<T>>) -> Result<Versions<T>> {
    let versions = wrong.zip(right).zip(now).map(|((wrong, right), now)| Versions { wrong, right, now });
    Ok(versions.ok_or(MISSING)?)
}

#[derive(PartialEq)]
struct Hex(Vec<u8>);

impl<'de> Deserialize<'de> for Hex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> core::result::Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let digit = |digit: u8| char::from(digit).to_digit(16);
        let (pairs, rest) = text.as_bytes().as_chunks();
        let bytes: Option<_> =
            pairs.iter().map(|&[high, low]| Some((digit(high)? << 4 | digit(low)?) as u8)).collect();
        bytes
            .filter(|_| rest.is_empty())
            .map(Self)
            .ok_or_else(|| de::Error::custom("expected pairs of hex digits"))
    }
}
