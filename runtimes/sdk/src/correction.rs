//! Corrects records that an enacted conversion got wrong.
//!
//! `stepwise correction prepare` converts the ledger of H-1 with the enacted module and with yours, and puts
//! both results of each record that differs into calls, as `{"correct": ...}`.

use crate::ledger::{decode, encode};
use crate::{Entry, Header, Ledger, Result, Runtime, Setting, Signer, require};
use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, de};
use stepwise_abi::SETTINGS_ACCOUNT;

const CHANGED: &str = "calls have changed a wrong record, and the module does not say how to correct it";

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
    /// The right value of a field, unless a call has set another.
    pub fn unless_set<F: PartialEq>(&self, field: impl Fn(&T) -> F) -> F {
        field(if field(&self.now) == field(&self.wrong) { &self.right } else { &self.now })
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

    /// The same for an entry, where `None` is no entry. By default, one that was removed stays so.
    fn correct_entry(_key: &[u8], versions: Versions<Option<Entry<Self>>>) -> Result<Option<Entry<Self>>> {
        require(versions.now.is_none(), CHANGED).map(|()| None)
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
}

impl Correction {
    /// Runs the call.
    pub fn execute<R: Correct>(self, ledger: &mut Ledger<R::Layout>, signer: Signer) -> Result<()> {
        require(signer == Signer::Operators, "only the operators can correct records")?;
        self.records.iter().try_for_each(|record| record.correct::<R>(ledger))
    }
}

impl Record {
    fn correct<R: Correct>(&self, ledger: &mut Ledger<R::Layout>) -> Result<()> {
        let account = self.account.as_str();
        match &self.key {
            None => {
                let header =
                    self.merged(ledger.header(account)?, |it| R::correct_header(all(it)?).map(Some))?;
                header.map_or(Ok(()), |header| ledger.set_header(account, &header))
            }
            Some(Hex(key)) if account == SETTINGS_ACCOUNT => {
                let setting =
                    self.merged(ledger.setting(key)?, |it| R::correct_setting(key, all(it)?).map(Some))?;
                setting.map_or(Ok(()), |setting| ledger.set_setting(key, &setting))
            }
            Some(Hex(key)) => {
                match self.merged(ledger.entry(account, key)?, |it| R::correct_entry(key, it))? {
                    Some(entry) => ledger.set_entry(account, key, &entry),
                    None => ledger.remove_entry(account, key),
                }
            }
        }
    }

    fn merged<T: BorshSerialize + BorshDeserialize>(
        &self,
        now: Option<T>,
        merge: impl FnOnce(Versions<Option<T>>) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let read = |body: &Option<Hex>| body.as_ref().map(|Hex(body)| decode(body)).transpose();
        if now.as_ref().map(encode).transpose()?.map(Hex) == self.wrong {
            return read(&self.right);
        }
        merge(Versions { wrong: read(&self.wrong)?, right: read(&self.right)?, now })
    }
}

/// No conversion or call removes a header or a setting.
fn all<T>(Versions { wrong, right, now }: Versions<Option<T>>) -> Result<Versions<T>> {
    let versions = wrong.zip(right).zip(now).map(|((wrong, right), now)| Versions { wrong, right, now });
    Ok(versions.ok_or("a record to correct is missing")?)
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
