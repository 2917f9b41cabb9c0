//! What a member posts, and what the ledger says of its payment ids.

use super::{Cause, Problem, TransactionStatus};
use crate::{
    BadEnvelope, Envelope, Hash, Height, Nonce, PublicKey, Signature, Transaction, limits::MAX_CALL_BYTES,
};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, sync::Arc};
use utoipa::ToSchema;

/// A signed call, or an envelope of calls. With `calls` or `payment_id`, the signature covers an envelope's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission<'a> {
    /// The member's id, which is its first key.
    pub signer: PublicKey,
    /// The first height at which it may run, if it is long-lived. Without it, that is 100 blocks before the expiry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starts: Option<Height>,
    /// The last height at which it may run.
    pub expires: Height,
    /// Chosen by the client.
    pub nonce: Nonce,
    /// The member's own name for it, of 1 to 64 bytes. The ledger runs each call under that name once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<Cow<'a, str>>,
    /// JSON text, which only the runtime interprets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call: Option<Cow<'a, str>>,
    /// In place of `call`: 1 to 1,024 of them, each of which has its own id and outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub calls: Option<Vec<Cow<'a, str>>>,
    /// Plain Ed25519.
    pub signature: Signature,
    /// The member's key that signed, if that is not its first. No id covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
}

impl<'a> Submission<'a> {
    /// A transaction, or the whole envelope of which it is a call.
    pub fn of(transaction: &'a Transaction) -> Self {
        let Transaction { signer, starts, expires, nonce, signature, key, .. } = *transaction;
        let envelope = transaction.envelope();
        let calls = envelope.map(|it| Vec::from_iter(it.texts().map(Cow::from)));
        let payment_id = envelope.and_then(|it| it.payment_id()).map(Cow::from);
        let call = calls.is_none().then(|| transaction.call.as_str().into());
        Self { signer, starts, expires, nonce, payment_id, call, calls, signature, key }
    }

    /// The same with texts of its own.
    pub fn into_owned(self) -> Submission<'static> {
        let Self { signer, starts, expires, nonce, payment_id, call, calls, signature, key } = self;
        let owned = |text: Cow<'_, str>| Cow::Owned(text.into_owned());
        let (payment_id, call) = (payment_id.map(owned), call.map(owned));
        let calls = calls.map(|calls| calls.into_iter().map(owned).collect());
        Submission { signer, starts, expires, nonce, payment_id, call, calls, signature, key }
    }

    /// Its calls, of which there is at least one.
    pub fn into_calls(self) -> Result<Vec<Transaction>, Problem> {
        let Self { signer, starts, expires, nonce, payment_id, call, calls, signature, key } = self;
        let calls = match (call, calls) {
            (Some(call), None) if payment_id.is_none() => {
                let unsigned = Transaction::unsigned(signer, expires, nonce, call.into_owned());
                return Ok(vec![Transaction { starts, signature, key, ..unsigned }]);
            }
            (Some(call), None) => vec![call],
            (None, Some(calls)) => calls,
            (None, None) => return Err(Problem::new(Cause::Malformed, "missing field `call`, or `calls`")),
            (Some(_), Some(_)) => {
                return Err(Problem::new(Cause::Malformed, "give `call` or `calls`, not both"));
            }
        };
        if let Some(index) = calls.iter().position(|call| call.len() > MAX_CALL_BYTES) {
            return Err(Problem::new(Cause::TooLarge, format!("a call has {MAX_CALL_BYTES} bytes at most"))
                .of_call(index));
        }
        let refuse = |bad: BadEnvelope| match bad {
            BadEnvelope::TooLarge | BadEnvelope::Count if !calls.is_empty() => {
                Problem::new(Cause::TooLarge, bad)
            }
            _ => Problem::new(Cause::Malformed, bad),
        };
        let envelope = Envelope::new(signer, starts, expires, nonce, payment_id.map(Cow::into_owned), &calls);
        Ok(envelope.map_err(refuse)?.calls(key, signature).collect())
    }
}

/// Whether two calls were submitted as one: they share an envelope and its signature.
pub fn are_sent_together(one: &Transaction, other: &Transaction) -> bool {
    one.envelope().zip(other.envelope()).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
        && (one.key, one.signature) == (other.key, other.signature)
}

/// Measures calls that are sent or held in a row. Each envelope counts whole, however few of its calls follow.
#[derive(Default)]
pub struct SentBytes {
    /// The address of the last envelope.
    last: usize,
}

impl SentBytes {
    /// What a call of an envelope counts as besides, since it takes as much memory as a signed one.
    const CALL_BYTES: usize = 128;

    /// What the next call adds.
    pub fn of(&mut self, call: &Transaction) -> usize {
        let Some(envelope) = call.envelope() else { return call.encoded_size() };
        let address = Arc::as_ptr(envelope).addr();
        let is_new = std::mem::replace(&mut self.last, address) != address;
        Self::CALL_BYTES + if is_new { envelope.encoded_size() } else { 0 }
    }

    /// What some calls take together.
    pub fn of_all<'a>(calls: impl IntoIterator<Item = &'a Transaction>) -> usize {
        let mut bytes = Self::default();
        calls.into_iter().map(|call| bytes.of(call)).sum()
    }
}

/// The node has taken a transaction or an envelope, or finds that it has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Taken {
    /// Its id.
    pub id: Hash,
    /// The id of each call, if it is an envelope.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<Hash>,
}

/// The answer of `GET /v1/payment-ids/ID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    /// The finalized block whose state was read.
    pub height: Height,
    /// Whose id it is.
    pub member: PublicKey,
    /// Null if no call has run under it, or its time is up.
    pub record: Option<PaymentRecord>,
    /// The hash of the member and the id that were asked for, which shows it if a proxy has changed the path.
    #[serde(default)]
    pub key: Option<Hash>,
    /// What has run under the id, with the later envelopes of a file that it begins. Null if `record` is.
    #[serde(default)]
    pub summary: Option<PaymentSummary>,
}

/// The calls under a payment id, with those under `ID#1`, `ID#2` and so on that are of the same file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentSummary {
    /// How many envelopes there are.
    pub envelopes: u16,
    /// The calls that have succeeded.
    pub succeeded: u64,
    /// The calls that have failed.
    pub failed: u64,
    /// The calls that have not run. An envelope of which nothing has run counts as one. All has run once this is 0.
    pub unknown: u64,
}

/// What has run under a payment id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentRecord {
    /// The SHA-256 of the calls as an envelope signs them, each after its length.
    pub digest: Hash,
    /// The id of the first envelope that ran.
    pub envelope: Hash,
    /// Its nonce.
    pub nonce: Nonce,
    /// Each call's outcome, with the id under which it ran. Null for one that has not run.
    pub calls: Vec<Option<TransactionStatus>>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;
    use serde_json::{Value, json};

    fn read(fields: Value) -> Result<Vec<Transaction>, Problem> {
        let key = SecretKey::from_seed([1; 32]);
        let mut whole = json!(Transaction::sign(&Hash::default(), &key, 9, Nonce::default(), String::new()));
        whole.as_object_mut().unwrap().remove("call");
        whole.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        serde_json::from_value::<Submission>(whole).unwrap().into_calls()
    }

    #[test]
    fn each_form_gives_its_calls_and_is_written_as_the_same_bytes() {
        let forms = [
            (json!({"call": "a"}), 1, false),
            (json!({"call": "a", "payment_id": "é/1"}), 1, true),
            (json!({"calls": ["a"]}), 1, true),
            (json!({"calls": ["a", "\"b\""], "payment_id": "x", "starts": 3}), 2, true),
        ];
        for (form, count, is_envelope) in forms {
            let calls = read(form).unwrap();
            assert_eq!((calls.len(), calls[0].part.is_some()), (count, is_envelope));
            let text = serde_json::to_string(&Submission::of(&calls[count - 1])).unwrap();
            assert_eq!(serde_json::from_str::<Submission>(&text).unwrap().into_calls().unwrap(), calls);
        }
    }

    #[test]
    fn what_makes_no_envelope_is_refused_with_its_cause() {
        let long = " ".repeat(MAX_CALL_BYTES);
        for (form, cause) in [
            (json!({}), Cause::Malformed),
            (json!({"call": "a", "calls": ["a"]}), Cause::Malformed),
            (json!({"calls": []}), Cause::Malformed),
            (json!({"call": "a", "payment_id": ""}), Cause::Malformed),
            (json!({"call": "a", "payment_id": "x".repeat(65)}), Cause::Malformed),
            (json!({"calls": vec![""; 1025]}), Cause::TooLarge),
            (json!({"calls": [long, long]}), Cause::TooLarge),
            (json!({"calls": ["", long + " "]}), Cause::TooLarge),
        ] {
            assert!(read(form).unwrap_err().is(cause));
        }
    }
}
