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
use stepwise_engine::{Conversion, State, item::Item};
use stepwise_state::{Batch, Predictor, Range, Scratch, Tree};

/// A folded account with more than this fills several pages, which a scan will want one after another.
const REMEMBERED_BYTES: usize = 32 << 10;

/// A ledger as a conversion makes it. Whatever fails stays as it is. A fold leaves out large accounts, so their pages are stored.
pub struct Prediction {
    tree: Tree,
    conversion: Option<Conversion>,
    left_out: Vec<Key>,
    folded_last: Mutex<VecDeque<Arc<Unit>>>,
    /// Whether the pages that are written now come from the one-shot conversion itself.
    pub is_certain: AtomicBool,
    /// The nanoseconds that all threads have spent here.
    spent: Arc<AtomicU64>,
}

impl Prediction {
    pub fn new(tree: &Tree, logic: &Logic, spent: Arc<AtomicU64>) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self {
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
            Some(conversion) => {
                let old = old()?;
                let items = old.iter().map(|(key, value)| (range, key, value));
                Ok(reader::convert_items(&mut conversion.converter()?, conversion.from(), items)?.0)
            }
        }
    }

    fn fold(&self, conversion: &Conversion, range: Range, from: &[u8], count: usize) -> Result<Batch, Error> {
        let (tree, start) = (&self.tree, &from[..from.len().min(size_of::<Key>())]);
        let (mut headers, mut entries) =
            (tree.items(Range::Headers, start), tree.items(Range::Entries, start).peekable());
        let (mut converter, mut items) = (conversion.converter()?, Batch::default());
        while items.len() < count {
            let Some(header) = headers.next().transpose()? else { break };
            let recall = || self.folded_last.lock().iter().find(|unit| unit.first.0 == header.0).cloned();
            let known = (header.0 == start).then(recall).flatten();
            let unit =
                if known.is_some() || self.left_out.binary_search_by(|key| key[..].cmp(&header.0)).is_ok() {
                    entries = tree.items(Range::Entries, &past(&header.0)).peekable();
                    known
                } else {
                    let old = take_account(header, &mut entries)?;
                    let is_old =
                        Item::parse(Range::Headers, &old.first.0, &old.first.1)?.layout == conversion.from();
                    let new = if is_old { reader::convert(&mut converter, &old)?.1.ok() } else { None };
                    Some(self.remember(new.unwrap_or(old)))
                };
            let due = unit
                .iter()
                .flat_map(|unit| unit.stored())
                .filter(|(own, (key, _))| *own == range && &key[..] >= from);
            due.take(count - items.len()).for_each(|(_, (key, value))| items.push(key, value));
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
        let started = Instant::now();
        let items = self.convert(range, from, count).map_err(io::Error::other);
        self.spent.fetch_add(started.elapsed().as_nanos() as u64, Relaxed);
        items
    }

    fn is_certain(&self, first: &[u8], last: &[u8]) -> bool {
        let next = self.left_out.partition_point(|key| &key[..] < first && !first.starts_with(key));
        self.is_certain.load(Relaxed) && self.left_out.get(next).is_none_or(|key| &key[..] > last)
    }
}
