//! A finalized call with its postings, as the feed and statements give it.

use super::{Fate, TransactionStatus, references};
use crate::{Hash, Height, Nonce, Outcome, PublicKey, postings::CallPostings};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::io::{self, Read};
use utoipa::ToSchema;

/// A count of an asset's smallest unit, written as a decimal string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{1,39}$")]
pub struct Amount(pub u128);

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?.parse().map(Self).map_err(de::Error::custom)
    }
}

/// One change of the money in one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Posting {
    /// The account's id.
    pub account: String,
    /// The currency or other asset.
    pub asset: String,
    /// The state that the money is in, such as `available`.
    pub bucket: String,
    /// What the record held before the call.
    pub before: Amount,
    /// What it held afterwards.
    pub after: Amount,
    /// The sub-key in hex, if the record is one of the account's entries, such as a hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub entry: Option<String>,
}

/// What made a call run.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum CallOrigin {
    /// A member's transaction.
    Member,
    /// A motion of the operators.
    Operators,
    /// A correction that they authorized.
    Correction,
    /// The rules themselves, because its time had come.
    Schedule,
    /// An upgrade whose conversion took money from the account.
    Conversion,
}

/// Where a call stood in its envelope. Only its member and operators are told.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Enclosure {
    /// The envelope's id.
    pub id: Hash,
    /// The call's position in it, from 0.
    pub index: u16,
    /// Its payment id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<String>,
}

/// A call that a finalized block ran.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalCall {
    /// The block.
    pub height: Height,
    /// Its position among the block's calls, from 0.
    pub index: usize,
    /// The block's stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// The transaction's id, the hash of the operators' motion, or a hash of the call's place in the chain.
    pub id: Hash,
    /// The member that signed. Null for any other call.
    pub signer: Option<PublicKey>,
    /// The transaction's nonce. Null for any other call, and in an excerpt.
    pub nonce: Option<Nonce>,
    /// The first height at which it could have run, if it is a long-lived transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starts: Option<Height>,
    /// The last height at which it could have run.
    pub expires: Height,
    /// Its envelope, if it came in one. Absent in an excerpt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub envelope: Option<Enclosure>,
    /// The JSON text, exactly as it was signed unless this is an excerpt.
    pub call: String,
    /// `succeeded` or `failed`.
    pub status: Fate,
    /// Why it failed.
    pub error: Option<String>,
    /// What made it run. Absent before protocol 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<CallOrigin>,
    /// Every change of money that it made. Absent before protocol 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub postings: Option<Vec<Posting>>,
    /// The strings that the call has under keys named `reference`, sorted. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub references: Vec<String>,
    /// True if `call` has only the parts that concern the reader, who did not sign it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub excerpt: bool,
}

/// A [`FinalCall`] without its place, in a third of the bytes.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are those of FinalCall")]
pub struct RanCall {
    pub origin: CallOrigin,
    pub id: Hash,
    pub signer: Option<PublicKey>,
    pub nonce: Option<Nonce>,
    pub starts: Option<Height>,
    pub expires: Height,
    pub call: String,
    pub outcome: Outcome,
    pub postings: Option<CallPostings>,
    pub envelope: Option<Enclosure>,
}

/// Stands before the enclosure of a call that has one. No origin is encoded so.
const ENCLOSED: u8 = 0xff;

impl BorshSerialize for RanCall {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { origin, id, signer, nonce, starts, expires, call, outcome, postings, envelope } = self;
        envelope.iter().try_for_each(|envelope| borsh::to_writer(&mut *writer, &(ENCLOSED, envelope)))?;
        borsh::to_writer(writer, &(origin, id, signer, nonce, starts, expires, call, outcome, postings))
    }
}

impl BorshDeserialize for RanCall {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (envelope, origin) = match u8::deserialize_reader(reader)? {
            ENCLOSED => {
                <(Enclosure, _)>::deserialize_reader(reader).map(|(it, origin)| (Some(it), origin))?
            }
            origin => (None, borsh::from_slice(&[origin])?),
        };
        let (id, signer, nonce, starts, expires, call, outcome, postings) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { origin, id, signer, nonce, starts, expires, call, outcome, postings, envelope })
    }
}

impl RanCall {
    /// The call as the API gives it. Its postings must be well formed.
    pub fn at(&self, height: Height, index: usize, time_ms: u64) -> FinalCall {
        let Self { origin, id, signer, nonce, starts, expires, ref call, .. } = *self;
        let TransactionStatus { status, error, .. } =
            TransactionStatus::ran(id, height, self.outcome.clone());
        let postings = self.postings.as_ref().map(|postings| {
            Vec::from_iter(postings.iter(call).flatten().map(|posting| Posting {
                account: posting.account.to_owned(),
                asset: String::from_utf8_lossy(posting.asset).into_owned(),
                bucket: String::from_utf8_lossy(posting.bucket).into_owned(),
                before: Amount(posting.before),
                after: Amount(posting.after),
                entry: posting.entry.map(const_hex::encode),
            }))
        });
        // Clients compare the answers of several nodes, and those of 0.8.0 lack both before protocol 4.
        let (origin, references) =
            if postings.is_some() { (Some(origin), references(call)) } else { Default::default() };
        let (call, excerpt) = (call.clone(), false);
        FinalCall {
            height,
            index,
            time_ms,
            id,
            signer,
            nonce,
            starts,
            expires,
            envelope: self.envelope.clone(),
            call,
            status,
            error,
            origin,
            postings,
            references,
            excerpt,
        }
    }
}

impl FinalCall {
    /// About how many bytes its text and its postings take.
    pub fn bytes(&self) -> usize {
        self.call.len() + self.postings.iter().flatten().map(|it| it.account.len() + 100).sum::<usize>()
    }
}
