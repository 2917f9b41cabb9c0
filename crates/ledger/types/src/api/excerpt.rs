//! The part of a call that concerns one account or member, and its references.

use super::FinalCall;
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};

/// The longest text that counts as a reference.
pub const MAX_REFERENCE_BYTES: usize = 256;

const REFERENCE: &str = "reference";

/// What narrowing a call has to know of the ledger.
pub trait Accounts {
    /// Why it cannot be read.
    type Error;

    /// Whether the reader has asked for this account.
    fn is_wanted(&mut self, id: &str) -> Result<bool, Self::Error>;

    /// The ids that a text has stood for as an alias, oldest first.
    fn behind(&mut self, text: &str) -> Result<Vec<String>, Self::Error>;
}

impl FinalCall {
    /// Keeps the postings of the wanted accounts, and their references unless `all_references` are wanted. If a
    /// `reader` is given that did not sign the call, it also removes all that could tell it of a third party.
    pub fn narrow<A: Accounts>(
        &mut self,
        accounts: &mut A,
        reader: Option<crate::PublicKey>,
        all_references: bool,
    ) -> Result<(), A::Error> {
        let Some(postings) = &mut self.postings else { return Ok(()) };
        let mut others = BTreeSet::new();
        for posting in std::mem::take(postings) {
            if accounts.is_wanted(&posting.account)? {
                postings.push(posting);
            } else {
                others.insert(posting.account);
            }
        }
        self.excerpt = reader.is_some() && reader != self.signer;
        if postings.is_empty() && self.excerpt {
            (self.call, self.nonce, self.references) = ("{}".to_owned(), None, Vec::new());
        }
        if postings.is_empty() || !self.excerpt && (all_references || self.references.is_empty()) {
            return Ok(());
        }
        let mut call = serde_json::from_str(&self.call).unwrap_or_default();
        let own = postings.iter().map(|it| it.account.as_str()).collect();
        let parties = Parties::of(&call, own, &others, accounts)?;
        let text = if parties.prune(&mut call, false) { call.to_string() } else { "{}".to_owned() };
        self.references = references(&text);
        if self.excerpt {
            (self.call, self.nonce) = (text, None);
        }
        Ok(())
    }
}

/// Tells whom each part of a call concerns.
struct Parties<'a> {
    /// The wanted accounts that it posted to.
    own: BTreeSet<&'a str>,
    /// The account that it posted to for each alias in it.
    aliases: BTreeMap<String, String>,
    /// The keys under which it names accounts. Any text there is a party, even one that has no posting by that name.
    keys: BTreeSet<String>,
}

impl<'a> Parties<'a> {
    /// An amount or a currency may equal an id. So the keys are taken from the objects that name no more than a payer
    /// and a payee, if there are any.
    fn of<A: Accounts>(
        call: &Value,
        own: BTreeSet<&'a str>,
        others: &BTreeSet<String>,
        accounts: &mut A,
    ) -> Result<Self, A::Error> {
        let (objects, is_posted) = (objects(call), |id: &str| own.contains(id) || others.contains(id));
        let all_texts = BTreeSet::from_iter(objects.iter().flat_map(|it| texts(it)).map(|(_, text)| text));
        let mut aliases = BTreeMap::new();
        for text in all_texts.into_iter().filter(|text| !is_posted(text)) {
            let id = accounts.behind(text)?.into_iter().find(|id| is_posted(id));
            aliases.extend(id.map(|id| (text.to_owned(), id)));
        }
        let [mut plain, mut crowded] = [BTreeSet::new(), BTreeSet::new()];
        for fields in objects {
            let posted =
                Vec::from_iter(texts(fields).filter(|(_, it)| is_posted(it) || aliases.contains_key(*it)));
            let keys = if posted.len() <= 2 { &mut plain } else { &mut crowded };
            keys.extend(posted.into_iter().map(|(key, _)| key.clone()));
        }
        Ok(Self { own, aliases, keys: if plain.is_empty() { crowded } else { plain } })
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
                let named = texts(fields).filter(|(key, _)| self.keys.contains(*key));
                let named = named.map(|(_, text)| self.aliases.get(text).map_or(text, String::as_str));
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
    use crate::{
        Hash, Nonce, Outcome, PublicKey,
        api::{CallOrigin, RanCall},
        postings::{CallPostings, PostingRef},
    };
    use serde_json::json;

    const PAYER: PublicKey = PublicKey([1; 32]);

    struct Mine;

    impl Accounts for Mine {
        type Error = std::convert::Infallible;

        fn is_wanted(&mut self, id: &str) -> Result<bool, Self::Error> {
            Ok(id == "mine")
        }

        fn behind(&mut self, text: &str) -> Result<Vec<String>, Self::Error> {
            Ok(match text {
                "my alias" => vec!["merged long ago".into(), "mine".into(), "third".into()],
                "their alias" => vec!["third".into()],
                _ => vec![],
            })
        }
    }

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
        let Ok(()) = call.narrow(&mut Mine, Some(reader), false);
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
    fn a_leg_that_names_an_account_by_an_alias_goes_to_its_payee_alone() {
        let own = json!({"from": "payer", "to": "my alias", "reference": "ours"});
        let other = json!({"from": "payer", "to": "their alias", "amount": "mine", "reference": "theirs"});
        let seen = seen_by(PublicKey([7; 32]), &json!([own, other]));
        assert_eq!((seen.call, seen.references), (json!([own]).to_string(), vec!["ours".into()]));
    }

    #[test]
    fn a_reference_is_found_however_its_key_is_spelled() {
        assert_eq!(references(r#"{"a": [{"\u0072eference": "x"}, {"\u0072eference": 7}]}"#), ["x"]);
        assert!(
            references(&json!({"reference": "x".repeat(MAX_REFERENCE_BYTES + 1)}).to_string()).is_empty()
        );
    }
}
