//! Converts any part of a ledger again, so that a scratch store need not keep the converted pages.

use crate::{
    Error,
    ledger::{
        large::large_accounts,
        reader::{self, Logic},
        scan::{Key, Unit, past, take_account},
    },
};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};
use stepwise_engine::{Conversion, RUN_ITEMS, State};
use stepwise_state::{Batch, Predictor, Range, Scratch, Tree};

/// A folded account with more than this fills several pages, which a scan will want one after another.
const REMEMBERED_BYTES: usize = 32 << 10;

/// Whether a scratch store keeps whole pages of headers. To make one again, a fold reads and converts all the entries of
/// its accounts, so each payment would. That is dear where entries are most of the ledger, and the room is then little.
pub fn stores_headers(tree: &Tree, logic: &Logic) -> bool {
    logic.folds() && tree.totals(Range::Headers).bytes < tree.totals(Range::Entries).bytes / 4
}

/// A ledger as a conversion makes it. Whatever fails stays as it is. A fold leaves out large accounts, so their pages are stored.
pub struct Prediction {
    tree: Tree,
    conversion: Option<Conversion>,
    left_out: Vec<Key>,
    leaves_out_headers: bool,
    folded_last: Mutex<VecDeque<Arc<Unit>>>,
    /// Whether the pages that are written now come from the one-shot conversion itself.
    pub is_certain: AtomicBool,
    /// The nanoseconds that all threads have spent here.
    spent: Arc<AtomicU64>,
}

impl Prediction {
    pub fn new(tree: &Tree, logic: &Logic, spent: Arc<AtomicU64>) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self {
            leaves_out_headers: stores_headers(tree, logic),
            left_out: if logic.folds() { large_accounts(tree)? } else { Vec::new() },
            tree: tree.detached().unwrap_or_else(|| tree.clone()),
            conversion: logic.migration.as_ref().map(|(_, conversion)| conversion.clone()),
            folded_last: Mutex::default(),
            is_certain: false.into(),
            spent,
        }))
    }

    /// Tells the store of `state` what its sweep will write, if the next block enacts a conversion.
    pub fn of_next_block(scratch: &Scratch, state: &State, spent: Arc<AtomicU64>) -> Result<(), Error> {
        if state.system().pending.as_ref().is_some_and(|it| it.upgrade.height == state.height() + 1)
            && let logic @ Logic { migration: Some(_), .. } = &Logic::of_next_block(state)?
        {
            scratch.store.commit(state.tree(), &[])?;
            scratch.predict_by(Self::new(state.tree(), logic, spent)?)?;
        }
        Ok(())
    }

    fn convert(&self, range: Range, from: &[u8], count: usize) -> Result<Batch, Error> {
        let old = || self.tree.batch(range, from, None, count);
        match &self.conversion {
            None => Ok(old()?),
            Some(conversion) if conversion.folds() => self.fold(conversion, range, from, count),
            Some(conversion) => Ok(conversion.converter()?.convert_batch(range, &old()?)?.1),
        }
    }

    fn fold(&self, conversion: &Conversion, range: Range, from: &[u8], count: usize) -> Result<Batch, Error> {
        let (tree, start) = (&self.tree, &from[..from.len().min(size_of::<Key>())]);
        let (mut headers, mut entries) =
            (tree.items(Range::Headers, start), tree.items(Range::Entries, start).peekable());
        let (mut converter, mut items) = (conversion.converter()?, Batch::default());
        while items.len() < count {
            // The accounts that would fill the rest if the fold kept their number of entries, or as many as make a run.
            let (mut known, mut old, mut expected) = (None, Vec::new(), items.len());
            while expected < count
                && old.len() < RUN_ITEMS
                && known.is_none()
                && let Some(header) = headers.next().transpose()?
            {
                let recall = || self.folded_last.lock().iter().find(|unit| unit.first.0 == header.0).cloned();
                known = (header.0 == start).then(recall).flatten();
                if known.is_some() || self.left_out.binary_search_by(|key| key[..].cmp(&header.0)).is_ok() {
                    entries = tree.items(Range::Entries, &past(&header.0)).peekable();
                    continue;
                }
                let account = take_account(header, &mut entries)?;
                expected += if range == Range::Headers { 1 } else { account.len() - 1 };
                old.push(account);
            }
            if known.is_none() && old.is_empty() {
                break;
            }
            let new = reader::convert_accounts(&mut converter, conversion.to(), &old)?;
            let folded = new.into_iter().zip(old).map(|(new, old)| self.remember(new.unwrap_or(old)));
            for unit in known.into_iter().chain(folded) {
                let due = unit.stored().filter(|(own, (key, _))| *own == range && &key[..] >= from);
                due.take(count - items.len()).for_each(|(_, (key, value))| items.push(key, value));
            }
        }
        Ok(items)
    }

    fn remember(&self, unit: Unit) -> Arc<Unit> {
        let unit = Arc::new(unit);
        if unit.stored().map(|(_, (key, value))| key.len() + value.len()).sum::<usize>() > REMEMBERED_BYTES {
            let mut last = self.folded_last.lock();
            last.push_front(unit.clone());
            last.truncate(rayon::current_num_threads());
        }
        unit
    }
}

impl Predictor for Prediction {
    fn items(&self, range: Range, from: &[u8], count: usize) -> io::Result<Batch> {
        if self.leaves_out_headers && range == Range::Headers {
            return Ok(Batch::default());
        }
        let started = Instant::now();
        let items = self.convert(range, from, count).map_err(io::Error::other);
        self.spent.fetch_add(started.elapsed().as_nanos() as u64, Relaxed);
        items
    }

    fn is_certain(&self, first: &[u8], last: &[u8]) -> bool {
        let next = self.left_out.partition_point(|key| &key[..] < first && !first.starts_with(key));
        let is_header = first.len() == size_of::<Key>();
        self.is_certain.load(Relaxed)
            && !(self.leaves_out_headers && is_header)
            && self.left_out.get(next).is_none_or(|key| &key[..] > last)
    }
}
