//! In a run with returns, every outcome, read and stored record is right by books that follow the way back.
//!
//! The books know each module's planted bugs and the rules of `docs/upgrade/way-back.md`. They run no module, and know
//! nothing of the cursor.

use crate::{
    Books, Final, Question, Record, Said,
    modules::{GARBLED, LOSSY, MARK, NO_WAY_BACK, ONE_WAY, V1, V2, V2_1},
};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::BTreeSet;
use stepwise_engine::{QueryError, State};
use stepwise_types::{
    Hash, Outcome,
    governance::{Action, Mode},
};

/// An account's id, and a hold's if the item is one.
type Item = (String, Option<u64>);

/// What the ledger must mean after a block.
#[derive(Clone, Default)]
struct Model {
    books: Books,
    /// The items that no enacted module converts.
    unconverted: BTreeSet<Item>,
    is_provisional: bool,
    /// Whether the first conversion goes wrong on marked items.
    is_faulty: bool,
    /// Whether the first inverse is the lossy one, and whether a repair has added a sound one.
    is_lossy: bool,
    is_repaired: bool,
}

/// The books from height 0, for as long as a return can change a record. The checker of answers goes on from there.
pub fn books(record: &Record) -> Result<Vec<Books>> {
    Ok(models(record)?.into_iter().map(|model| model.books).collect())
}

fn models(record: &Record) -> Result<Vec<Model>> {
    let mut models = vec![Model { books: record.books.clone(), ..Model::default() }];
    let chain = record.chain.iter().take_while(|it| record.scenario.returns() && it.layout <= V2.layout);
    for (parent, entry) in record.states().zip(chain) {
        let (mut model, height) = (models[models.len() - 1].clone(), entry.block.header.height);
        model
            .run(record, parent, entry)
            .map_err(|finding| anyhow::anyhow!("in block {height}, {finding}"))?;
        models.push(model);
    }
    Ok(models)
}

pub fn check(record: &Record) -> Result<()> {
    if !record.scenario.returns() {
        return Ok(());
    }
    let models = models(record)?;
    for answer in &record.answers {
        let Some(models) = models.get(..=answer.height as usize) else { continue };
        match &answer.said {
            Said::Read(question, result) => {
                let right = models[models.len() - 1].books.answer(question).unwrap_or_default();
                ensure!(is_answer(result.as_ref().ok(), &right), "the books say {right}, against {answer:?}");
            }
            Said::Parked(question, asked_at) => {
                let mut waiting = models.iter().skip(*asked_at as usize).flat_map(|it| &it.unconverted);
                ensure!(waiting.any(|it| it.0 == question.account()), "refused without cause: {answer:?}");
            }
            Said::Converting(..) => anyhow::bail!("a read waited outside a fold: {answer:?}"),
            Said::Status(..) | Said::Rejected(..) => {}
        }
    }
    Ok(())
}

impl Model {
    fn run(
        &mut self,
        record: &Record,
        parent: &State,
        Final { block, state, receipts, .. }: &Final,
    ) -> Result<()> {
        let enacts = block.header.code_hash != parent.header().code_hash;
        if enacts {
            self.enact(block.header.code_hash, parent.header().migration.phase.is_open())?;
        }
        for (transaction, receipt) in block.body.transactions.iter().zip(receipts) {
            let call = record.calls.get(&receipt.id).context("a transaction ran that no client sent")?;
            let mut after = self.books.clone();
            let succeeds =
                after.confirms(&transaction.signer, call, &Outcome::Succeeded) && self.allows(&after);
            ensure!(
                succeeds == (receipt.outcome == Outcome::Succeeded),
                "{call:?} ended as {:?}",
                receipt.outcome
            );
            if succeeds {
                self.books = after;
            }
        }
        let decisions = state.decisions_of(block)?;
        let awaits_return =
            parent.system().pending.as_ref().is_some_and(|it| it.upgrade.mode == Mode::Return);
        if !awaits_return && decisions.iter().any(|it| matches!(it.motion.action, Action::Confirm(_))) {
            self.is_provisional = false;
        }
        let is_open = self.is_provisional;
        ensure!(
            state.system().provisional().is_some() == is_open,
            "that the way back is open should be {is_open}"
        );
        ensure!(
            state.parked().count() as u64 == block.header.migration.parked,
            "other items are listed as parked"
        );
        let is_turning_point = enacts
            || !decisions.is_empty()
            || block.header.migration.phase != parent.header().migration.phase;
        if is_turning_point { self.compare_all(state) } else { Ok(()) }
    }

    fn enact(&mut self, code: Hash, is_migrating: bool) -> Result<()> {
        let is = |module: &[u8]| Hash::of(module) == code;
        let is_first = is(LOSSY) || is(V2.faulty[0]) || is(V2.sound) && self.unconverted.is_empty();
        if is(V1) {
            ensure!(self.is_provisional, "the chain returned from an upgrade that was final");
            *self = Self { books: std::mem::take(&mut self.books), ..Self::default() };
        } else if is_first {
            (self.is_provisional, self.is_lossy) = (true, is(LOSSY));
            self.is_faulty = !is(V2.sound);
            let fails = |(_, amount): &(Item, u64)| self.fails_on(*amount);
            self.unconverted = amounts(&self.books).filter(fails).map(|it| it.0).collect();
        } else if !is(V2_1) {
            self.is_provisional &= !(is(ONE_WAY) && is_migrating);
            self.is_repaired |= !is(ONE_WAY);
            // The first inverse accepts such an item wrongly, so no round trip brings it back.
            let stuck =
                amounts(&self.books).filter(|it| self.is_provisional && self.is_lossy && it.1 == GARBLED);
            self.unconverted = &self.unconverted & &stuck.map(|it| it.0).collect();
        }
        Ok(())
    }

    /// Whether a call may leave these books. No converted item has such an amount before it.
    fn allows(&self, after: &Books) -> bool {
        let is_refused = |(item, amount)| self.fails_on(amount) && !self.unconverted.contains(&item);
        !(self.is_provisional && amounts(after).any(is_refused))
    }

    /// Whether an item with this amount fails a round trip, in either direction.
    fn fails_on(&self, amount: u64) -> bool {
        match amount {
            MARK => self.is_faulty && !self.is_repaired,
            GARBLED => self.is_lossy,
            _ => self.is_lossy && !self.is_repaired && NO_WAY_BACK.contains(&amount),
        }
    }

    fn compare_all(&self, state: &State) -> Result<()> {
        for (item, _) in amounts(&self.books) {
            let question = match item.clone() {
                (account, None) => Question::Account { account },
                (account, Some(hold)) => Question::Hold { account, hold },
            };
            let answer = state.query(&question.text());
            let is_right = match &answer {
                Err(QueryError::Parked(_)) => self.unconverted.contains(&item),
                _ => {
                    !self.unconverted.contains(&item)
                        && is_answer(answer.as_ref().ok(), &self.books.answer(&question).unwrap_or_default())
                }
            };
            ensure!(is_right, "{question:?} gets {answer:?}");
        }
        Ok(())
    }
}

/// Every item, with its balance or its amount.
fn amounts(books: &Books) -> impl Iterator<Item = (Item, u64)> {
    books.0.iter().flat_map(|(id, account)| {
        let holds = account.holds.iter().map(|(hold, (amount, _))| ((id.clone(), Some(*hold)), *amount));
        holds.chain([((id.clone(), None), account.balance)])
    })
}

fn is_answer(given: Option<&String>, right: &Value) -> bool {
    given.and_then(|text| serde_json::from_str::<Value>(text).ok()).as_ref() == Some(right)
}
