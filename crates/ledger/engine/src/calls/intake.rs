//! Which of the offered transactions a block takes. A leader drops the others, and a follower refuses a block that has any.

use super::{
    BATCH, CALLS_PER_THREAD, Call, Calls, Deferred, Gate, Ran, Tally,
    envelopes::{Enclosed, Envelopes},
    held,
    numbering::Numbering,
};
use crate::{Fault, Rejection, State, weight};
use rayon::prelude::*;
use std::{iter, vec};
use stepwise_state::{hash_each, prefetch};
use stepwise_types::{Hash, PLACE_BYTES, Receipt, Rules, Transaction, limits::MAX_BLOCK_CALLS};
use stepwise_vm::Runtime;

/// After a block's first batch, more threads take more calls, so that they wait less for each other.
const BATCH_PER_THREAD: usize = 2048;

/// A batch ends once its calls have so many bytes for each that it could hold. They are read before any is timed.
const BATCH_BYTES_PER_CALL: usize = 512;

/// A leader runs calls of the weight of so many transfers whatever the time, so that a slow one still makes progress.
const UNTIMED_CALLS: u64 = 500;

/// The fewest calls whose items a leader loads together. In a fold each may cost a read of the disk, so it loads no more.
const LEADERS_LOAD: usize = 192;

/// Otherwise it loads one more for so many that it has passed, and so never reads much that it has no time to use.
const PASSED_PER_LOADED: usize = 4;

/// Why a transaction is not in the block.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LeftOut {
    #[error(transparent)]
    Rejected(Rejection),
    #[error("it has run already")]
    Repeated,
    #[error("the block has it already, or a later call of its envelope, or other calls under its payment id")]
    Overtaken,
    #[error("the block's transactions would pass its limit of bytes or of calls")]
    NoRoom,
    #[error(transparent)]
    Deferred(Deferred),
}

/// Whether a transaction went into the block.
pub(crate) type Fate = Result<(), LeftOut>;

/// The transactions of one block so far.
pub(crate) struct Intake {
    pub receipts: Vec<Receipt>,
    /// The honest weight of each.
    pub weights: Vec<u64>,
    /// How many more a leader tries before it asks its clock.
    pub owed: usize,
    /// Without the calls of envelopes.
    transaction_bytes: usize,
    payments: Payments,
    /// Whether the block has each of those, by its number.
    has_run: Vec<bool>,
}

/// What transactions are offered under.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'t> {
    pub parent: &'t State,
    pub runtime: &'t Runtime,
    /// Whether to go on after a transaction with this fate.
    pub goes_on: &'t (dyn Fn(&Fate) -> bool + Sync),
    /// A leader's clock.
    pub in_time: Option<&'t (dyn Fn() -> bool + Sync)>,
    /// The weight of the block's scheduled calls.
    pub due_weight: u64,
}

/// Numbers the offered transactions by their identities, or else their ids. Only one with each may run.
#[derive(Default)]
struct Payments {
    names: Vec<Hash>,
    numbers: Numbering,
    /// The calls of envelopes are told apart here instead.
    envelopes: Envelopes,
}

/// Some transactions, as far as the parent block decides about them.
struct Batch<'t> {
    candidates: Vec<Candidate<'t>>,
    calls: Vec<Call<'t>>,
}

struct Candidate<'t> {
    transaction: &'t Transaction,
    id: Hash,
    /// Its number among the [`Payments`], unless it is left out.
    payment: usize,
    enclosed: Option<Enclosed>,
    fate: Fate,
}

impl Candidate<'_> {
    /// What it adds to the block.
    #[inline]
    fn bytes(&self, tally: &Tally) -> usize {
        match &self.enclosed {
            Some(enclosed) => PLACE_BYTES + tally.opened.unlisted_bytes(enclosed),
            None => self.transaction.encoded_size(),
        }
    }
}

/// The gate for one list of transactions.
struct Offer<'o, 't> {
    intake: &'o mut Intake,
    terms: Terms<'t>,
    /// The rest of the current batch.
    candidates: vec::IntoIter<Candidate<'t>>,
    fates: Vec<(Hash, Fate)>,
    /// The clock is not asked below this weight.
    untimed: u64,
    folds: bool,
}

impl Intake {
    pub fn new() -> Self {
        let (receipts, weights, payments, has_run) = Default::default();
        Self { receipts, weights, owed: 0, transaction_bytes: 0, payments, has_run }
    }

    /// Offers transactions whose signatures hold, and gives each one's id and fate, as far as it gets. A follower
    /// is given only those that are left out. A leader's clock
    /// is first asked after the first batch or the weight of [`UNTIMED_CALLS`], whichever ends sooner.
    pub fn offer(
        &mut self,
        transactions: &[Transaction],
        calls: &mut Calls<'_>,
        terms: Terms<'_>,
    ) -> Result<Vec<(Hash, Fate)>, Fault> {
        let (mut payments, rules) = (std::mem::take(&mut self.payments), calls.tally.rules);
        // Growing these would copy them again and again, while the other cores wait.
        payments.names.reserve(transactions.len());
        payments.numbers.reserve(transactions.len(), |at| &payments.names[at].0);
        self.receipts.reserve(transactions.len());
        self.weights.reserve(transactions.len());
        calls.ledger.reach.reserve(transactions.len());
        let (mut rest, wide) =
            (transactions, BATCH.max(BATCH_PER_THREAD * rayon::current_num_threads().min(16)));
        let mut batches = iter::once(BATCH).chain(iter::repeat(wide)).map_while(|width| {
            let batch = take_batch(&mut rest, width)?;
            Some(Batch::of(batch, rest.len(), terms, rules, &mut payments))
        });
        let mut offer = Offer {
            intake: self,
            terms,
            candidates: Vec::new().into_iter(),
            fates: Vec::with_capacity(terms.in_time.map_or(0, |_| transactions.len())),
            untimed: terms.due_weight + untimed_weight(rules),
            folds: calls.ledger.stored().folds(),
        };
        let (mut next, mut spent) = (batches.next(), Vec::new());
        while let Some(batch) = next {
            let mut batch = batch?;
            offer.candidates = batch.candidates.into_iter();
            let went_on;
            // The next batch keeps the cores busy wherever this one cannot.
            (went_on, (next, ())) = rayon::join(
                || calls.run(&mut batch.calls, &mut offer),
                || rayon::join(|| batches.next(), move || drop(spent)),
            );
            spent = batch.calls;
            offer.untimed = 0;
            if !went_on? || !offer.is_in_time() {
                break;
            }
        }
        let fates = offer.fates;
        self.payments = payments;
        Ok(fates)
    }

    fn has_run(&self, payment: usize) -> bool {
        self.has_run.get(payment) == Some(&true)
    }
}

fn untimed_weight(rules: &Rules) -> u64 {
    UNTIMED_CALLS * weight::of_typical_transaction(rules)
}

fn take_batch<'t>(rest: &mut &'t [Transaction], width: usize) -> Option<&'t [Transaction]> {
    let mut bytes = 0;
    let fits = |transaction: &&Transaction| {
        let had_room = bytes < width * BATCH_BYTES_PER_CALL;
        bytes += transaction.call.len();
        had_room
    };
    rest.split_off(..rest.iter().take(width).take_while(fits).count()).filter(|batch| !batch.is_empty())
}

impl<'t> Batch<'t> {
    /// Checks and prepares transactions, on all cores. So many `more` follow them.
    fn of(
        batch: &'t [Transaction],
        more: usize,
        terms: Terms<'_>,
        rules: &Rules,
        payments: &mut Payments,
    ) -> Result<Self, Fault> {
        let Terms { parent, runtime, .. } = terms;
        let is_held =
            held(parent.holds(), rules, runtime, &Vec::from_iter(batch.iter().map(|it| &*it.call)))?;
        let blank = |(transaction, is_held): (&'t Transaction, bool)| {
            let fate = if is_held { Err(LeftOut::Deferred(Deferred::Held)) } else { Ok(()) };
            (
                Candidate { transaction, id: Hash::default(), payment: 0, enclosed: None, fate },
                Call::of(transaction),
            )
        };
        let ((mut candidates, mut calls), met): ((Vec<_>, Vec<_>), _) = rayon::join(
            || batch.par_iter().zip(is_held).with_min_len(BATCH / 4).map(blank).unzip(),
            || payments.envelopes.meet(batch, parent, more / batch.len()),
        );
        met?;
        let has_run = |id: &Hash, transaction: &Transaction| match &transaction.part {
            Some(part) if transaction.payment_key().is_some() => Ok(payments.envelopes.bars(part)),
            _ => parent.try_has_run(id, transaction),
        };
        let shares = candidates.par_chunks_mut(CALLS_PER_THREAD).zip(calls.par_chunks_mut(CALLS_PER_THREAD));
        shares.with_max_len(4).try_for_each(|(candidates, calls)| {
            calls.iter().for_each(|call| prefetch(call.text));
            let ids = hash_each(candidates.len(), |at, out| {
                let append = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
                candidates[at].transaction.id_parts(parent.chain_id(), append);
            });
            let mut instance = runtime.instance()?;
            for ((candidate, call), id) in candidates.iter_mut().zip(calls).zip(ids) {
                candidate.id = id;
                match parent.check_unsigned(candidate.transaction) {
                    Err(rejection) => candidate.fate = Err(LeftOut::Rejected(rejection)),
                    Ok(()) if has_run(&id, candidate.transaction)? => candidate.fate = Err(LeftOut::Repeated),
                    Ok(()) if candidate.fate.is_ok() => {
                        candidate.enclosed = payments.envelopes.enclose(candidate.transaction);
                        call.prepare(&mut instance)?;
                    }
                    Ok(()) => {}
                }
            }
            Ok::<_, Fault>(())
        })?;
        for (Candidate { transaction, id, payment, enclosed, fate }, call) in
            candidates.iter_mut().zip(&mut calls)
        {
            if let Some(enclosed) = enclosed {
                call.is_expected = payments.envelopes.expect(transaction, enclosed);
                call.enclosed = Some(*enclosed);
                continue;
            }
            let known = payments.names.len();
            if fate.is_ok() {
                let identity = call.is_long_lived.then(|| parent.second_name(transaction)).flatten();
                *payment = payments.number(identity.unwrap_or(*id));
            }
            call.is_expected = payments.names.len() > known;
        }
        Ok(Self { candidates, calls })
    }
}

impl Payments {
    #[inline]
    fn number(&mut self, name: Hash) -> usize {
        let number = self.numbers.number(&name.0, self.names.len(), |at| &self.names[at].0);
        self.names.extend((number == self.names.len()).then_some(name));
        number
    }
}

impl Offer<'_, '_> {
    fn is_in_time(&self) -> bool {
        self.intake.owed > 0 || self.terms.in_time.is_none_or(|in_time| in_time())
    }
}

impl Gate for Offer<'_, '_> {
    fn worth_loading(&mut self, tally: &Tally) -> usize {
        if self.terms.in_time.is_none() {
            usize::MAX
        } else if !self.folds {
            LEADERS_LOAD.max((self.intake.receipts.len()).max(self.fates.len()) / PASSED_PER_LOADED)
        } else if self.fates.is_empty() || self.is_in_time() {
            // Reading is nearly all that these calls cost, so the time that it takes must not keep them out.
            self.untimed = tally.weight + super::LOAD_WEIGHT[1];
            LEADERS_LOAD
        } else {
            0
        }
    }

    #[inline]
    fn admits(&self, tally: &Tally) -> bool {
        let (candidate, intake) = (&self.candidates.as_slice()[0], &self.intake);
        candidate.fate.is_ok()
            && intake.receipts.len() < MAX_BLOCK_CALLS
            && match &candidate.enclosed {
                Some(enclosed) => tally.opened.may_take(enclosed),
                None => !intake.has_run(candidate.payment),
            }
            && intake.transaction_bytes + tally.opened.bytes + candidate.bytes(tally)
                <= tally.rules.max_transactions_bytes
    }

    #[inline]
    fn ended(&mut self, ran: Option<Ran>, tally: &Tally) -> bool {
        let Candidate { transaction, id, payment, enclosed, fate } =
            self.candidates.next().expect("each call has one");
        let intake = &mut *self.intake;
        intake.owed = intake.owed.saturating_sub(1);
        let fate = fate.and_then(|()| match ran {
            None if enclosed.is_some_and(|it| !tally.opened.may_take(&it)) => Err(LeftOut::Overtaken),
            None if enclosed.is_none() && intake.has_run(payment) => Err(LeftOut::Repeated),
            None => Err(LeftOut::NoRoom),
            Some(ran) => ran.map_err(LeftOut::Deferred).map(|outcome| {
                if enclosed.is_none() {
                    intake.transaction_bytes += transaction.encoded_size();
                    intake.has_run.resize(intake.has_run.len().max(payment + 1), false);
                    intake.has_run[payment] = true;
                }
                intake.weights.push(tally.latest_weight);
                intake.receipts.push(Receipt { id, expires: transaction.expires, outcome });
            }),
        });
        let goes_on = (self.terms.goes_on)(&fate) && (tally.weight < self.untimed || self.is_in_time());
        self.fates.extend((self.terms.in_time.is_some() || fate.is_err()).then_some((id, fate)));
        goes_on
    }
}
