//! Each call of a payment runs once, under whichever envelope, and the state's records say what the blocks do.

use crate::Record;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use stepwise_engine::PAYMENT_ID_REUSED;
use stepwise_types::{Hash, Height, Nonce, Outcome, PublicKey, Transaction};

/// What makes envelopes one payment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Id(PublicKey, String),
    Signed(PublicKey, Height, Nonce),
}

struct Payment {
    texts: Vec<String>,
    first_height: Height,
    ran: BTreeMap<usize, (Hash, Height, Outcome)>,
}

/// The payments that a chain's envelopes have made, as its blocks alone show them.
pub struct Payments(BTreeMap<Name, Payment>);

/// A call's payment, the texts of its envelope, and its index.
fn opened(call: &Transaction) -> Option<(Name, Vec<String>, usize)> {
    let part = call.part.as_ref()?;
    let name = match part.envelope.payment_id() {
        Some(id) => Name::Id(call.signer, id.to_owned()),
        None => Name::Signed(call.signer, call.expires, call.nonce),
    };
    Some((name, part.envelope.texts().map(String::from).collect(), part.index.into()))
}

impl Payments {
    pub fn of(record: &Record) -> Result<Self> {
        let mut payments = BTreeMap::new();
        for (height, entry) in (1..).zip(&record.chain) {
            for (call, receipt) in entry.block.body.transactions.iter().zip(&entry.receipts) {
                let Some((name, texts, index)) = opened(call) else { continue };
                ensure!(call.call == texts[index], "call {index} of {name:?} ran with another text");
                let new = || Payment { texts: texts.clone(), first_height: height, ran: BTreeMap::new() };
                let payment = payments.entry(name.clone()).or_insert_with(new);
                ensure!(payment.texts == texts, "other calls ran as {name:?} at {height}");
                let is_overtaken = payment.ran.range(index + 1..).any(|(_, later)| later.1 == height);
                ensure!(!is_overtaken, "block {height} ran call {index} of {name:?} after a later one");
                let earlier = payment.ran.insert(index, (receipt.id, height, receipt.outcome.clone()));
                ensure!(earlier.is_none(), "call {index} of {name:?} ran again at {height}");
            }
        }
        Ok(Self(payments))
    }

    /// From which height on other calls have had this one's payment id.
    pub fn reused_from(&self, call: &Transaction) -> Option<Height> {
        let (name, texts, _) = opened(call)?;
        self.0.get(&name).filter(|payment| payment.texts != texts).map(|payment| payment.first_height)
    }

    /// How a call has ended, if it or another envelope's has decided that within its life.
    pub fn ending(&self, call: &Transaction) -> Option<(Height, Outcome)> {
        let (name, _, index) = opened(call)?;
        let ending = match self.reused_from(call) {
            Some(height) => (height, Outcome::Failed(PAYMENT_ID_REUSED.into())),
            None => {
                self.0.get(&name)?.ran.get(&index).map(|(_, height, outcome)| (*height, outcome.clone()))?
            }
        };
        Some(ending).filter(|(height, _)| *height <= call.expires)
    }

    /// How often each of the hard cases has occurred.
    pub fn counts(&self, record: &Record) -> [(&'static str, usize); 3] {
        let is_split = |it: &&Payment| it.ran.values().any(|(_, height, _)| *height != it.first_height);
        let is_answered = |(id, call): &(&Hash, &Transaction)| {
            opened(call)
                .and_then(|(name, _, index)| self.0.get(&name)?.ran.get(&index))
                .is_some_and(|it| it.0 != **id)
        };
        [
            ("calls of envelopes", self.0.values().map(|it| it.ran.len()).sum()),
            ("payments that took several blocks", self.0.values().filter(is_split).count()),
            ("repeated calls that did not run", record.enclosed.iter().filter(is_answered).count()),
        ]
    }
}

pub fn check(record: &Record) -> Result<()> {
    let (payments, last) = (Payments::of(record)?, record.states().last().unwrap_or(&record.first));
    for (name, ..) in record.enclosed.values().filter_map(opened) {
        let Name::Id(member, id) = &name else { continue };
        let (stored, Some(payment)) = (last.payment(member, id)?, payments.0.get(&name)) else {
            ensure!(last.payment(member, id)?.is_none(), "{name:?} has a record, and no block has run it");
            continue;
        };
        let stored = stored.with_context(|| format!("{name:?} has run, and has no record"))?;
        let is_right = |index| stored.ran(index).as_ref() == payment.ran.get(&index);
        ensure!((0..payment.texts.len()).all(is_right), "the record of {name:?} is {stored:?}");
    }
    Ok(())
}
