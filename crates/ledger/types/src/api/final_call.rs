//! A finalized call with its postings, as the feed and statements give it.

use super::{Fate, TransactionStatus};
use crate::{Hash, Height, Nonce, Outcome, PublicKey, postings::CallPostings};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::{Map, Value};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// The longest text that counts as a reference.
pub const MAX_REFERENCE_BYTES: usize = 256;

const REFERENCE: &str = "reference";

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
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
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
        // Before protocol 4, clients compare the answer with that of a node of 0.6.0.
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

    /// Keeps the postings of the accounts that are `wanted`, and their references unless `all_references` are. If a
    /// `reader` is given that did not sign the call, it also removes all that could tell it of a third party.
    pub fn narrow(
        &mut self,
        mut wanted: impl FnMut(&str) -> bool,
        reader: Option<PublicKey>,
        all_references: bool,
    ) {
        let Some(postings) = &mut self.postings else { return };
        let others = postings.extract_if(.., |it| !wanted(&it.account)).map(|it| it.account).collect();
        self.excerpt = reader.is_some() && reader != self.signer;
        if !self.excerpt && (all_references || self.references.is_empty() || postings.is_empty()) {
            return;
        }
        let mut call = serde_json::from_str(&self.call).unwrap_or_default();
        let parties = Parties::of(&call, postings.iter().map(|it| it.account.as_str()).collect(), &others);
        let text = if parties.prune(&mut call, false) { call.to_string() } else { "{}".to_owned() };
        self.references = references(&text);
        if self.excerpt {
            (self.call, self.nonce) = (text, None);
        }
    }
}

/// Tells whom each part of a call concerns.
struct Parties<'a> {
    /// The wanted accounts that it posted to.
    own: BTreeSet<&'a str>,
    /// The keys under which it names accounts. Any text there is a party, even one that has no posting by that name.
    keys: BTreeSet<String>,
}

impl<'a> Parties<'a> {
    /// An amount or a currency may equal an id. So the keys are taken from the objects that name no more than a payer
    /// and a payee, if there are any.
    fn of(call: &Value, own: BTreeSet<&'a str>, others: &BTreeSet<String>) -> Self {
        let [mut plain, mut crowded] = [BTreeSet::new(), BTreeSet::new()];
        for fields in objects(call) {
            let posted =
                Vec::from_iter(texts(fields).filter(|(_, it)| own.contains(it) || others.contains(*it)));
            let keys = if posted.len() <= 2 { &mut plain } else { &mut crowded };
            keys.extend(posted.into_iter().map(|(key, _)| key.clone()));
        }
        Self { own, keys: if plain.is_empty() { crowded } else { plain } }
    }

    /// Keeps the plain fields of each object that names an own account and at most one other, which is the counterparty.
    /// A reference outside any list concerns all parties. It says whether anything is left.
    fn prune(&self, value: &mut Value, is_listed: bool) -> bool {
        match value {
            Value::Array(items) => {
                items.retain_mut(|item| self.prune(item, true));
                !items.is_empty()
            }
            Value::Object(fields) => {
                let named = texts(fields).filter(|(key, _)| self.keys.contains(*key)).map(|(_, text)| text);
                let (own, others): (BTreeSet<_>, BTreeSet<_>) = named.partition(|it| self.own.contains(it));
                let is_whole = !own.is_empty() && others.len() < 2;
                fields.retain(|key, field| match field {
                    Value::Array(_) | Value::Object(_) => self.prune(field, is_listed),
                    _ => is_whole || key == REFERENCE && !is_listed,
                });
                !fields.is_empty()
            }
            _ => false,
        }
    }
}

/// The fields of an object that could name an account.
fn texts(fields: &Map<String, Value>) -> impl Iterator<Item = (&String, &str)> {
    fields.iter().filter(|(key, _)| *key != REFERENCE).filter_map(|(key, it)| Some((key, it.as_str()?)))
}

/// The objects at any depth of a value.
fn objects(value: &Value) -> Vec<&Map<String, Value>> {
    match value {
        Value::Array(items) => items.iter().flat_map(objects).collect(),
        Value::Object(fields) => fields.values().flat_map(objects).chain([fields]).collect(),
        _ => Vec::new(),
    }
}

/// The distinct strings under keys named `reference`, at any depth of a call.
pub fn references(call: &str) -> Vec<String> {
    // A key may be spelled with escapes.
    if !call.contains(REFERENCE) && !call.contains('\\') {
        return Vec::new();
    }
    let call = serde_json::from_str(call).unwrap_or_default();
    let found = objects(&call).into_iter().filter_map(|fields| fields.get(REFERENCE)?.as_str());
    let found = BTreeSet::from_iter(found.filter(|text| text.len() <= MAX_REFERENCE_BYTES));
    found.into_iter().map(str::to_owned).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::postings::PostingRef;
    use serde_json::json;

    const PAYER: PublicKey = PublicKey([1; 32]);

    fn seen_by(reader: PublicKey, call: &Value) -> FinalCall {
        let (call, mut postings) = (call.to_string(), CallPostings::default());
        for account in ["payer", "mine", "third"] {
            postings.push(
                &call,
                PostingRef { account, entry: None, asset: b"A", bucket: b"b", before: 1, after: 2 },
            );
        }
        let (signer, nonce, postings) = (Some(PAYER), Some(Nonce([2; 16])), Some(postings));
        let (origin, outcome) = (CallOrigin::Member, Outcome::Succeeded);
        let mut call = RanCall {
            origin,
            id: Hash::default(),
            signer,
            nonce,
            starts: None,
            expires: 9,
            call,
            outcome,
            postings,
        }
        .at(1, 0, 0);
        call.narrow(|account| account == "mine", Some(reader), false);
        call
    }

    #[test]
    fn a_payee_sees_its_own_leg_of_a_batch_and_nothing_of_a_third_party() {
        let leg = |to| json!({"from": "payer", "to": to, "amount": "1", "reference": format!("for {to}")});
        let batch = |legs| json!({"batch": {"reference": "all", "note": "third", "transfers": legs}});
        let seen = seen_by(PublicKey([7; 32]), &batch(json!([leg("third"), leg("mine")])));
        assert_eq!(seen.call, json!({"batch": {"reference": "all", "transfers": [leg("mine")]}}).to_string());
        assert_eq!(
            (seen.references, seen.nonce, seen.excerpt),
            (vec!["all".into(), "for mine".into()], None, true)
        );

        for call in [
            json!({"split": {"from": "payer", "a": "mine", "b": "third"}}),
            json!({"payroll": {"from": "payer", "to": ["mine", "third"]}}),
            json!([{"to": "third", "reference": "mine"}]),
            json!("mine third"),
        ] {
            assert!(!json!(seen_by(PublicKey([7; 32]), &call)).to_string().contains("third"), "{call}");
            assert_eq!(seen_by(PAYER, &call).call, call.to_string());
        }
    }

    #[test]
    fn an_id_that_equals_a_currency_or_an_amount_opens_no_other_leg() {
        let own = json!({"from": "payer", "to": "mine", "reference": "ours"});
        for to in ["third", "third, by a name that has no posting"] {
            let other = json!({"from": "payer", "to": to, "currency": "mine", "reference": "theirs"});
            let seen = seen_by(PublicKey([7; 32]), &json!([own, other]));
            assert_eq!((seen.call, seen.references), (json!([own]).to_string(), vec!["ours".into()]));
        }
    }

    #[test]
    fn the_only_reference_of_a_batch_stays_with_its_leg() {
        let legs =
            json!([{"from": "payer", "to": "mine"}, {"from": "payer", "to": "third", "reference": "x"}]);
        assert!(seen_by(PAYER, &legs).references.is_empty());
    }

    #[test]
    #[should_panic(expected = "known issue: legs-by-alias")]
    fn known_issue_a_leg_that_names_an_account_by_an_alias_goes_to_its_payee_alone() {
        let own = json!({"from": "payer", "to": "my alias", "reference": "ours"});
        let other = json!({"from": "payer", "to": "their alias", "amount": "mine", "reference": "theirs"});
        let seen = seen_by(PublicKey([7; 32]), &json!([own, other]));
        assert_eq!(seen.references, ["ours"], "known issue: legs-by-alias");
    }

    #[test]
    fn a_reference_is_found_however_its_key_is_spelled() {
        assert_eq!(references(r#"{"a": [{"\u0072eference": "x"}, {"\u0072eference": 7}]}"#), ["x"]);
        assert!(
            references(&json!({"reference": "x".repeat(MAX_REFERENCE_BYTES + 1)}).to_string()).is_empty()
        );
    }
}
