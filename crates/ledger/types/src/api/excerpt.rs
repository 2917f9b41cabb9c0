//! The part of a call that concerns one account or member, and its references.

use super::{FinalCall, PartyFields};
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

    /// The fields of a call that name accounts, as its module says. A signed call is one that some module can read.
    fn party_fields(&mut self, call: &Value, is_signed: bool) -> Result<PartyFields, Self::Error>;

    /// The ids that a text has stood for as an alias, oldest first. The inner error says that they will never be known,
    /// and stops only a reader whose account may be among them.
    fn behind(&mut self, text: &str) -> Result<Result<Vec<String>, Self::Error>, Self::Error>;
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
        self.envelope.take_if(|_| self.excerpt);
        if postings.is_empty() && self.excerpt {
            (self.call, self.nonce, self.references) = ("{}".to_owned(), None, Vec::new());
        }
        if postings.is_empty() || !self.excerpt && (all_references || self.references.is_empty()) {
            return Ok(());
        }
        let mut call = serde_json::from_str(&self.call).unwrap_or_default();
        let own = postings.iter().map(|it| it.account.as_str()).collect();
        let fields = accounts.party_fields(&call, self.signer.is_some())?;
        let parties = Parties::of(&call, fields, own, &others, accounts)?;
        let text =
            if parties.prune(&mut call, &mut Vec::new(), false) { call.to_string() } else { "{}".to_owned() };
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
    /// Any text in these is a party, even one that has no posting by that name.
    fields: PartyFields,
    /// The accounts that it posted to, and that none of those fields names.
    undeclared: BTreeSet<&'a str>,
    /// Whether the call names only others, and posts to an own account on the side, as for a fee.
    is_bystander: bool,
}

impl<'a> Parties<'a> {
    fn of<A: Accounts>(
        call: &Value,
        fields: PartyFields,
        own: BTreeSet<&'a str>,
        others: &'a BTreeSet<String>,
        accounts: &mut A,
    ) -> Result<Self, A::Error> {
        let posted = BTreeSet::from_iter(others.iter().map(String::as_str).chain(own.iter().copied()));
        let (mut aliases, mut undeclared) = (BTreeMap::new(), posted.clone());
        let (mut named, mut unknown) = (BTreeSet::new(), None);
        for name in fields.names_in(call) {
            if !posted.contains(name) {
                match accounts.behind(name)? {
                    Ok(ids) => {
                        let id = ids.into_iter().find(|id| posted.contains(id.as_str()));
                        aliases.extend(id.map(|id| (name.to_owned(), id)));
                    }
                    Err(error) => unknown = Some(error),
                }
            }
            let id = aliases.get(name).map_or(name, String::as_str);
            undeclared.remove(id);
            named.insert(id.to_owned());
        }
        if let Some(error) = unknown.filter(|_| !own.is_disjoint(&undeclared)) {
            return Err(error);
        }
        let is_party = |id: &&str| named.contains(*id) || mentions(call, id);
        let is_bystander = !named.is_empty() && !own.iter().any(is_party);
        Ok(Self { own, aliases, fields, undeclared, is_bystander })
    }

    /// Whether an object names an own account and at most one other, which is the counterparty. An undeclared account
    /// counts wherever its id stands, but never opens an element of a list, which may be another's leg.
    fn is_own(&self, object: &Map<String, Value>, path: &[String], is_listed: bool) -> bool {
        let named = texts(object).filter_map(|(key, text)| match self.fields.contains(path, key) {
            true => Some(self.aliases.get(text).map_or(text, String::as_str)),
            false => {
                (self.undeclared.contains(text) && !(is_listed && self.own.contains(text))).then_some(text)
            }
        });
        let (own, others): (BTreeSet<_>, BTreeSet<_>) = named.partition(|it| self.own.contains(it));
        !own.is_empty() && others.len() < 2
    }

    /// Keeps the plain fields of each own object. A reference outside any list concerns all parties. It says whether
    /// anything is left.
    fn prune(&self, value: &mut Value, path: &mut Vec<String>, is_listed: bool) -> bool {
        match value {
            Value::Array(items) => {
                items.retain_mut(|item| self.prune(item, path, true));
                !items.is_empty()
            }
            Value::Object(fields) => {
                let is_whole = self.is_own(fields, path, is_listed);
                fields.retain(|key, field| match field {
                    Value::Array(_) | Value::Object(_) => {
                        path.push(key.clone());
                        let is_left = self.prune(field, path, is_listed);
                        path.pop();
                        is_left
                    }
                    _ => is_whole || key == REFERENCE && !is_listed && !self.is_bystander,
                });
                !fields.is_empty()
            }
            _ => false,
        }
    }
}

/// Whether an id stands anywhere in a value, but for its references.
fn mentions(value: &Value, id: &str) -> bool {
    match value {
        Value::Array(items) => items.iter().any(|item| mentions(item, id)),
        Value::Object(fields) => fields.iter().any(|(key, field)| key != REFERENCE && mentions(field, id)),
        plain => plain == id,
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
        api::{CallOrigin, Enclosure, RanCall},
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

        fn party_fields(&mut self, call: &Value, _: bool) -> Result<PartyFields, Self::Error> {
            let named = |call: &str| {
                let call = serde_json::from_str(call).unwrap();
                let fields = objects(&call).into_iter().flat_map(texts);
                let named = fields.filter(|(key, _)| ["from", "to", "a"].contains(&key.as_str()));
                Ok(Some(named.map(|(_, id)| id.to_owned()).collect()))
            };
            PartyFields::find(call, named).map(Option::unwrap)
        }

        fn behind(&mut self, text: &str) -> Result<Result<Vec<String>, Self::Error>, Self::Error> {
            Ok(Ok(match text {
                "my alias" => vec!["merged long ago".into(), "mine".into(), "third".into()],
                "their alias" => vec!["third".into()],
                _ => vec![],
            }))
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
            envelope: Some(Enclosure { id: Hash([3; 32]), index: 4, payment_id: Some("third".into()) }),
        }
        .at(1, 0, 0);
        let Ok(()) = call.narrow(&mut Mine, Some(reader), false);
        call
    }

    #[test]
    fn only_the_payer_sees_the_envelope() {
        let call = json!({"transfer": {"from": "payer", "to": "mine"}});
        assert_eq!(
            [PAYER, PublicKey([7; 32])].map(|it| seen_by(it, &call).envelope.is_some()),
            [true, false]
        );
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
    fn no_id_or_alias_that_equals_another_field_opens_or_hides_a_leg() {
        for text in ["mine", "my alias", "third", "their alias"] {
            let leg = |from, to| json!({"from": from, "to": to, "amount": text, "reference": to});
            for payer in ["payer", "clearing, with no posting"] {
                let own = leg(payer, "mine");
                let seen =
                    seen_by(PublicKey([7; 32]), &json!([leg(payer, "unpaid"), own, leg(payer, "third")]));
                assert_eq!((seen.call, seen.references), (json!([own]).to_string(), vec!["mine".into()]));
            }
        }
    }

    #[test]
    fn an_account_that_a_call_posts_to_on_the_side_gets_no_reference() {
        let leg = json!({"from": "payer", "to": "third", "reference": "theirs"});
        for call in [json!({"transfer": leg}), json!({"batch": {"reference": "all", "transfers": [leg]}})] {
            let seen = seen_by(PublicKey([7; 32]), &call);
            assert_eq!((&*seen.call, seen.references.len(), seen.postings.unwrap().len()), ("{}", 0, 1));
        }
        let payroll = json!({"payroll": {"from": "payer", "payees": ["mine", "third"], "reference": "May"}});
        assert_eq!(seen_by(PublicKey([7; 32]), &payroll).references, ["May"]);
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
