//! A [fork](crate::fork) as one module reads it.

use crate::{
    candidate::{Worker, item},
    fork::{Fork, Stopped},
};
use bytes::Bytes;
use std::{borrow::Cow, iter::once};
use stepwise_engine::{
    item::ENTRY_PREFIX_BYTES,
    registers::{Books, Effects},
};
use stepwise_state::Tree;
use stepwise_vm::{
    Abort, Block, Failure, Ledger, PlaceRef,
    abi::{Register, Request},
};

pub struct View<'a, 'c> {
    fork: &'a mut Fork,
    /// Absent for the running code.
    worker: Option<&'a mut Worker<'c>>,
    /// Why it stopped a call.
    pub stopped: Option<Stopped>,
}

impl<'a, 'c> View<'a, 'c> {
    pub fn new(fork: &'a mut Fork, worker: Option<&'a mut Worker<'c>>) -> Self {
        Self { fork, worker, stopped: None }
    }

    /// A call's failure, if one of its guards does not hold.
    pub fn judge(&mut self, effects: &Effects) -> Result<Option<Failure>, Stopped> {
        for cell in effects.guarded() {
            let (books, tree) = self.books_of(cell[0])?;
            // The books keep what they have read.
            books.amount(tree, cell)?;
        }
        Ok(self.fork.books.judge(&self.fork.parent.tree, effects)?.1)
    }

    /// The books, and the tree in which a register's cells are stored.
    fn books_of(&mut self, number: u8) -> Result<(&mut Books, &Tree), Stopped> {
        let conversion = self.worker.as_ref().and_then(|worker| worker.candidate.conversion.as_ref());
        let Fork { books, parent, counted, .. } = self.fork;
        if !conversion.is_some_and(|it| it.builds(number)) {
            return Ok((books, &parent.tree));
        }
        let counted = counted.as_ref().filter(|it| it.registers.iter().any(|it| it.number == number));
        Ok((books, &counted.ok_or(Stopped::Uncounted(number))?.tree))
    }

    fn next(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Stopped> {
        if let Some(worker) = self.worker.as_mut().filter(|it| it.candidate.folds()) {
            return Ok(self.fork.convert(worker, account, once(None), None)?.next_entry(after)?);
        }
        let (own, parent) = self.fork.account(account)?;
        let Some((key, _)) = own.next_entry(&parent.tree, after)? else { return Ok(None) };
        let entry = &key[ENTRY_PREFIX_BYTES..];
        let body = body(self.fork, self.worker.as_deref_mut(), PlaceRef { account, entry: Some(entry) })?;
        Ok(body.map(|body| (entry.to_vec(), body.into_owned().into())))
    }

    fn stop(&mut self, why: Stopped) -> Abort {
        self.stopped = Some(why);
        Abort
    }
}

/// A record's body, which is converted if there is a `worker`.
fn body<'f>(
    fork: &'f mut Fork,
    worker: Option<&mut Worker>,
    PlaceRef { account, entry }: PlaceRef<'_>,
) -> Result<Option<Cow<'f, [u8]>>, Stopped> {
    Ok(match (worker, entry) {
        (Some(worker), _) => {
            fork.convert(worker, account, once(entry), None)?.body(entry)?.map(Cow::Borrowed)
        }
        (None, None) => fork.account(account)?.0.header()?.map(|header| header.body.into()),
        (None, Some(_)) => {
            fork.record(account, entry)?.as_ref().map(item).transpose()?.map(|it| it.body.to_vec().into())
        }
    })
}

impl Ledger for View<'_, '_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        let stop = |why| {
            self.stopped = Some(why);
            Abort
        };
        body(self.fork, self.worker.as_deref_mut(), place).map_err(stop)
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.next(account, after).map_err(|why| self.stop(why))
    }

    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        let answer = self
            .books_of(register.number)
            .and_then(|(books, tree)| Ok(books.answer(tree, register, request)?));
        answer.map(|(_, answer)| answer).map_err(|why| self.stop(why))
    }

    fn block(&self) -> Block {
        self.fork.block
    }
}
