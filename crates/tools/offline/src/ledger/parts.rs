//! Reads a whole ledger in order of account, once for all who need it.

use super::{
    leash::Leash,
    parallel::in_order,
    scan::{Key, LEDGER, Unit, cuts, ledger_items, run_of, take_account},
};
use crate::{Error, meter::Meter};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use stepwise_engine::AccountRun;
use stepwise_state::{Batch, Range, Tree};

/// The items between two keys. Only a large account can have items in several parts.
#[derive(Clone)]
pub struct Part<'a> {
    /// Its place among the parts, which depend on the items alone.
    pub number: usize,
    /// The headers and the entries.
    pub batches: [Batch; 2],
    /// What the pass has converted them to, if it has, for its rider.
    pub converted: Option<[Batch; 2]>,
    /// The large account that it starts with, or starts inside.
    large: Option<&'a Key>,
}

impl Part<'_> {
    /// [`Self::accounts`] in one buffer, and the same as they were converted if that is at hand.
    pub fn runs(self) -> Result<(AccountRun, Option<AccountRun>), Error> {
        let whole = |[headers, entries]: &[Batch; 2]| {
            let run = self.large.is_none().then(|| AccountRun::of(headers, entries)).transpose()?;
            Ok::<_, Error>(run.filter(|run| run.items() == (headers.len() + entries.len()) as u64))
        };
        match whole(&self.batches)? {
            Some(run) => Ok((run, self.converted.as_ref().map(whole).transpose()?.flatten())),
            None => Ok((run_of(&self.accounts()?), None)),
        }
    }

    /// All its accounts but a large one.
    pub fn accounts(self) -> Result<Vec<Unit>, Error> {
        let is_large = |key: &[u8]| self.large.is_some_and(|large| key.starts_with(large));
        let [headers, entries] =
            self.batches.map(|batch| batch.into_items().skip_while(|(key, _)| is_large(key)));
        let mut entries = entries.map(Ok).peekable();
        let units = headers.map(|header| take_account(header, &mut entries)).collect::<Result<_, _>>()?;
        entries.next().map_or(Ok(units), |_| Err(Error::Fault("an entry has no header".to_owned())))
    }
}

/// A check that gets the parts which another pass reads anyway, if that is of the same ledger.
pub struct Rider<'a> {
    pub stage: &'a str,
    pub tree: &'a Tree,
    pub check: &'a (dyn Fn(Part) -> Result<(), Error> + Sync),
    /// What that pass follows.
    pub leash: Option<&'a Leash>,
    /// Whether a pass has taken it along.
    pub is_taken: AtomicBool,
}

/// Calls `work` on each part in parallel, and `collect` on its results in order, and shows the progress. `collect` is told of each
/// of the `large` accounts with its first part. They must be all, if there is a rider.
pub fn pass<T: Send>(
    (tree, large): (&Tree, &[Key]),
    (stage, rider): (&str, Option<&Rider>),
    work: impl Fn(&mut Part) -> Result<T, Error> + Sync,
    collect: impl FnMut(Option<&Key>, T) -> Result<(), Error>,
) -> Result<(), Error> {
    let roots = |tree: &Tree| LEDGER.map(|range| tree.root(range));
    let rider = rider.filter(|it| roots(it.tree) == roots(tree) && !it.is_taken.swap(true, Relaxed));
    let stages = rider
        .filter(|it| it.stage != stage)
        .map_or(stage.to_owned(), |it| format!("{stage} and {}", it.stage));
    let meter = Meter::new(&stages, ledger_items(tree), "items");
    let work = |mut part: Part| {
        let (done, items) = (work(&mut part)?, part.batches.iter().map(Batch::len).sum::<usize>());
        rider.map_or(Ok(()), |rider| (rider.check)(part))?;
        meter.add(items as u64);
        Ok(done)
    };
    scan_parts((tree, large), rider.and_then(|it| it.leash), work, collect)
}

/// The same for the accounts that are not `large`, with no rider or progress.
pub fn scan_accounts<T: Send>(
    tree: &Tree,
    large: &[Key],
    work: impl Fn(Vec<Unit>) -> Result<T, Error> + Sync,
    collect: impl FnMut(Option<&Key>, T) -> Result<(), Error>,
) -> Result<(), Error> {
    scan_parts((tree, large), None, |part| work(part.accounts()?), collect)
}

fn scan_parts<T: Send>(
    (tree, large): (&Tree, &[Key]),
    leash: Option<&Leash>,
    work: impl Fn(Part) -> Result<T, Error> + Sync,
    mut collect: impl FnMut(Option<&Key>, T) -> Result<(), Error>,
) -> Result<(), Error> {
    let large_at = |cut: &[u8]| Some(&large[large.binary_search(cut.first_chunk()?).ok()?]);
    let mut cuts =
        [cuts(tree, Range::Headers)?, cuts(tree, Range::Entries)?, large.iter().map(Vec::from).collect()]
            .concat();
    cuts.iter_mut().filter(|cut| large_at(cut).is_none()).for_each(|cut| cut.truncate(size_of::<Key>()));
    cuts.sort_unstable();
    cuts.dedup();
    let work = |number: usize| {
        let (start, end) = (&cuts[number], cuts.get(number + 1).map(Vec::as_slice));
        let ([headers, entries], large) =
            (LEDGER.map(|range| tree.batch(range, start, end, usize::MAX)), large_at(start));
        Ok((
            large.filter(|key| start == *key),
            work(Part { number, batches: [headers?, entries?], converted: None, large })?,
        ))
    };
    let mut next = 0;
    let mut up_to = |end: Option<&[u8]>| {
        let end = cuts.partition_point(|cut| end.is_none_or(|end| &cut[..] < end));
        in_order(std::mem::replace(&mut next, end)..end, work, |(large, done)| collect(large, done))
    };
    match leash {
        Some(leash) => leash.follow(up_to),
        None => up_to(None),
    }
}
