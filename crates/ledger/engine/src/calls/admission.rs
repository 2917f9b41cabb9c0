//! What a pool checks before it holds a transaction. Whatever depends on the accounts is decided in a block.

use crate::{
    Fault, Rejection, State,
    calls::signatures::{all_submitted_signed, all_vouched_signed, distinct},
    calls::{CALLS_PER_THREAD, for_each_call},
    error::clipped,
};
use rayon::prelude::*;
use std::ops::Deref;
use stepwise_types::{Hash, PublicKey, Signature, Transaction};

/// The most single checks that one bad signature can cause.
const GROUP: usize = 32;

/// What a call's `prepare` may use. A block reads the call again, within the limit of `execute`.
const READING_GAS: u64 = stepwise_vm::gas::EXECUTE_LIMIT / 4 * 3;

/// Says whether every signature in a batch holds.
type Verifier = fn(&Hash, &[&Transaction]) -> bool;

/// A transaction whose signature holds, with its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checked {
    id: Hash,
    transaction: Transaction,
}

/// A transaction that failed admission, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejected {
    /// The first check that it failed.
    pub rejection: Rejection,
    /// The transaction.
    pub transaction: Box<Transaction>,
}

impl Checked {
    /// Takes the caller's word for the signature, as a rehearsal without members' keys must.
    pub fn vouched(chain_id: &Hash, transaction: Transaction) -> Self {
        Self { id: transaction.id(chain_id), transaction }
    }

    /// The same transaction, with a signature that has been checked on another copy of it.
    pub fn signed_as(&self, key: PublicKey, signature: Signature) -> Self {
        Self { id: self.id, transaction: self.transaction.clone().with_signature(key, signature) }
    }

    /// The transaction's id.
    pub fn id(&self) -> Hash {
        self.id
    }
}

impl Deref for Checked {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.transaction
    }
}

impl State {
    /// Checks clients' transactions: size, expiry, membership, signature, payment id and the call's form.
    pub fn admit(&self, transactions: Vec<Transaction>) -> Result<Vec<Result<Checked, Rejected>>, Fault> {
        let verdicts = self.check_signed(transactions, all_submitted_signed);
        let calls = Vec::from_iter(verdicts.iter().flatten().map(|checked| checked.call.as_str()));
        let mut flaws = self.flaws_of_form(&calls)?.into_iter();
        let judge = |verdict: Result<Checked, Rejected>| {
            let Ok(checked) = verdict else { return Ok(verdict) };
            let flaw = flaws.next().expect("one for each signed call");
            // Only who holds the member's key learns of its payment ids.
            let intrusion = self.intrudes_on_list(&checked)?.then_some(Rejection::PaymentIdOfList);
            let retry = self.has_run_bare(&checked)?.then_some(Rejection::OtherForm);
            Ok(match self.flaw_of_payment_id(&checked)?.or(intrusion).or(retry).or(flaw) {
                None => Ok(checked),
                Some(rejection) => Err(Rejected { rejection, transaction: checked.transaction.into() }),
            })
        };
        verdicts.into_iter().map(judge).collect()
    }

    /// What [`State::admit`] would first reject a transaction or an envelope's calls for if the signature held, with the
    /// call's place. One that has run under its payment id has no flaw of form, whatever the code has become.
    pub fn flaw_before_signing(&self, calls: &[Transaction]) -> Result<Option<(usize, Rejection)>, Fault> {
        let flaws = self.flaws_of_form(&Vec::from_iter(calls.iter().map(|it| it.call.as_str())))?;
        for (place, (call, flaw)) in calls.iter().zip(flaws).enumerate() {
            let of_id = self.flaw_of_payment_id(call)?;
            let flaw = if flaw.is_some() && self.paid(call)?.is_some() { None } else { flaw };
            if let Some(rejection) = self.check_unsigned(call).err().or(of_id).or(flaw) {
                return Ok(Some((place, rejection)));
            }
        }
        Ok(None)
    }

    /// Whether an envelope's only call has run as a plain transaction with the same signer, expiry and nonce. To a block
    /// those are two payments, but their sender means one.
    fn has_run_bare(&self, call: &Transaction) -> Result<bool, Fault> {
        if call.envelope().is_none_or(|envelope| envelope.count() > 1) {
            return Ok(false);
        }
        let bare = Transaction { part: None, ..call.clone() };
        self.try_has_run(&bare.id(self.chain_id()), &bare)
    }

    fn flaws_of_form(&self, calls: &[&str]) -> Result<Vec<Option<Rejection>>, Fault> {
        for_each_call(&self.runtime()?, calls, |instance, call| {
            let prepared = instance.prepare(call)?;
            let too_dear =
                (prepared.gas > READING_GAS).then(|| "reading it leaves too little gas to run it".to_owned());
            Ok(prepared.result.err().map(clipped).or(too_dear).map(Rejection::Malformed))
        })
    }

    /// Like [`State::admit`], but faster, for transactions that another validator has admitted. It leaves out the call's form:
    /// the code may have changed since, and then a block fails the call.
    pub fn admit_forwarded(&self, transactions: Vec<Transaction>) -> Vec<Result<Checked, Rejected>> {
        self.check_signed(transactions, all_vouched_signed)
    }

    /// The signature comes last, so that a stranger's transaction costs no signature check.
    fn check_signed(
        &self,
        transactions: Vec<Transaction>,
        holds: Verifier,
    ) -> Vec<Result<Checked, Rejected>> {
        let mut members = Vec::with_capacity(transactions.len());
        let screened = Vec::from_iter(transactions.into_iter().map(|transaction| {
            match self.check_unsigned(&transaction) {
                Ok(()) => members.push(transaction),
                Err(rejection) => return Err(Rejected { rejection, transaction: transaction.into() }),
            }
            Ok(())
        }));
        let (firsts, places) = distinct(&members);
        let is_signed = each_signed(self.chain_id(), &firsts, holds);
        let mut signed = places.into_iter().map(|place| is_signed[place]).zip(members);
        let mut next = |()| match signed.next().expect("one for each that has passed") {
            (true, transaction) => Ok(Checked::vouched(self.chain_id(), transaction)),
            (false, transaction) => {
                Err(Rejected { rejection: Rejection::BadSignature, transaction: transaction.into() })
            }
        };
        screened.into_iter().map(|screened| screened.and_then(&mut next)).collect()
    }
}

/// Whether each signature holds. A batch that fails is checked again in groups, and only a group that fails one by
/// one. Halving instead would cost a batch of nothing but forgeries a pass for each level.
fn each_signed(chain_id: &Hash, transactions: &[&Transaction], holds: Verifier) -> Vec<bool> {
    if holds(chain_id, transactions) {
        return vec![true; transactions.len()];
    }
    if transactions.len() <= GROUP {
        return transactions.iter().map(|transaction| transaction.is_signed(chain_id)).collect();
    }
    let groups = transactions.par_chunks(GROUP).with_min_len(CALLS_PER_THREAD / GROUP);
    groups.flat_map_iter(|group| each_signed(chain_id, group, holds)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Nonce, SecretKey};

    #[test]
    fn forgeries_are_found_wherever_they_are() {
        let (chain_id, key) = (Hash([1; 32]), SecretKey::from_seed([2; 32]));
        let sign = |expires| Transaction::sign(&chain_id, &key, expires, Nonce::default(), String::new());
        let mut transactions = Vec::from_iter((0..100).map(sign));
        let forged = [0, 31, 32, 99];
        forged.into_iter().for_each(|index| transactions[index].expires += 1);
        let signed = each_signed(&chain_id, &Vec::from_iter(&transactions), all_submitted_signed);
        assert_eq!(signed, Vec::from_iter((0..100).map(|index| !forged.contains(&index))));
    }
}
