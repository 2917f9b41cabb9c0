//! What converts together, and a pass over many of those in key order.
//!
//! What becomes of a unit depends on its stored bytes and the conversion alone. The sweep, the stager and the
//! corrections to staged work all rely on that, and all come here.

use crate::{
    Conversion, Converter, Cursor, Fault, Unfolded,
    item::Item,
    migration::fold::{FoldedRun, InOrder, Placed},
    registers::{CellList, Cells, Entering},
    weight,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    ops::{Add, Range as Span, Sub},
    sync::Arc,
};
use stepwise_state::{
    Decided, Extent, Limit, Mark, Range, Replacement, Rewriter, Rewritten, Slice, Tree, Verdict,
};

/// A worker offers to give way once for about this much weight.
const GIVE_WAY_WEIGHT: u64 = 1_000_000;

/// Items are converted in runs of up to this many, unless the last one weighed more than a light one.
pub const RUN_ITEMS: usize = 512;
/// A run also ends at about this many bytes, so that what it makes still fits one entry into the module.
const RUN_BYTES: usize = 48 << 10;
/// The same for accounts. Most have few entries, so it takes more to fill the later waves of steps.
const RUN_ACCOUNTS: usize = 256;
/// The most that a light item weighs.
pub const LIGHT_WEIGHT: u64 = 8_000;

/// What converts together. The item under the cursor stands for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    /// A header or an entry, alone.
    Item,
    /// In a fold, a header with all its entries.
    Account,
}

/// Converts the units of one migration.
#[derive(Clone, Copy)]
pub(crate) struct Units<'a> {
    pub conversion: &'a Conversion,
    /// No unit outweighs a step, so none can be too heavy for every block.
    pub step_weight: u64,
    /// Called now and then, with no lock held.
    pub give_way: &'a (dyn Fn() + Sync),
}

/// Sums over units.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sums {
    pub weight: u64,
    pub visited: u64,
    /// The units that were converted.
    pub replaced: u64,
    /// The old items that are no longer stored.
    pub converted: u64,
}

/// Some units in a row, converted.
pub(crate) struct Pass {
    pub tree: Tree,
    /// The first key that it did not reach.
    pub next: Option<Vec<u8>>,
    pub sums: Sums,
    pub left: Vec<Left>,
    /// About how many bytes it adds to the commit.
    pub bytes: u64,
    /// If they were asked for: some of the units' keys, each with the sums over those before it.
    pub marks: Vec<(Vec<u8>, Sums)>,
    /// What they add to the registers that are being built, each tagged with the number of the last mark up to its unit.
    pub cells: Entering,
}

/// A unit that a pass left in the old layout.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Left {
    pub key: Vec<u8>,
    pub why: Unfolded,
}

/// What became of a unit, apart from the item that stands for it.
#[derive(Clone)]
pub(crate) enum Note {
    /// It had this many entries, which these replace.
    Entries(u64, Slice, CellList),
    /// It has no entries to replace, but it too adds cells to the registers that are being built.
    Cells(CellList),
    Left(Unfolded),
}

impl Pass {
    /// Goes on with the one that follows it.
    pub fn add(&mut self, next: Self) {
        (self.tree, self.next, self.sums) = (next.tree, next.next, self.sums + next.sums);
        self.left.extend(next.left);
        self.cells.add(next.cells);
        self.bytes += next.bytes;
    }
}

impl Note {
    pub fn cells(&self) -> Option<&CellList> {
        match self {
            Self::Entries(.., cells) | Self::Cells(cells) => Some(cells),
            Self::Left(_) => None,
        }
    }
}

/// What one unit adds to a pass.
pub(crate) type Visited = (Sums, Option<Note>);

/// Converts units on one thread.
pub(crate) struct Worker<'a> {
    units: Units<'a>,
    range: Range,
    converter: Converter,
    /// In a fold, the way to the entries.
    accounts: Option<InOrder<'a>>,
    weight_since_giving_way: u64,
    last_weight: u64,
}

impl Unit {
    /// The cursor after a pass over `range` that stopped before `next`.
    pub(crate) fn cursor_after(self, range: Range, next: Option<Vec<u8>>) -> Cursor {
        match (range, next) {
            (Range::Headers, Some(key)) => Cursor::Headers(key),
            (Range::Headers, None) if self == Self::Item => Cursor::Entries(Vec::new()),
            (_, Some(key)) => Cursor::Entries(key),
            (_, None) => Cursor::End,
        }
    }

    /// The cursor right behind the account with this key.
    pub(crate) fn cursor_past(self, key: &[u8]) -> Cursor {
        let last = key.iter().rposition(|byte| *byte < u8::MAX);
        let next = last.map(|last| [&key[..last], &[key[last] + 1], &vec![0; key.len() - last - 1]].concat());
        self.cursor_after(Range::Headers, next)
    }

    /// How many items the old unit at `key` has.
    pub(crate) fn items_at(self, tree: &Tree, key: &[u8]) -> Result<u64, Fault> {
        if self == Self::Item {
            return Ok(1);
        }
        let header = stored(tree, Range::Headers, key)?;
        let prefix = Item::parse(Range::Headers, key, &header)?.entry_prefix(0)?;
        Ok(1 + tree.totals_under(Range::Entries, &prefix)?.items)
    }
}

impl<'a> Units<'a> {
    pub fn unit(&self) -> Unit {
        self.conversion.unit()
    }

    /// The weight of retrying a parked unit, which has that `weight` in a pass.
    pub fn retry_weight(&self, weight: u64) -> u64 {
        (weight + weight::RANDOM_READ + weight::RANDOM_WRITE).min(self.step_weight)
    }

    /// Converts the units of `extent` up to `limit`, on all cores.
    pub fn pass(&self, tree: &Tree, extent: Extent<'_>, limit: Limit) -> Result<Pass, Fault> {
        Self::gather(tree.rewrite(extent, limit, || self.worker(tree, extent.range))?)
    }

    /// Completes the pass that has rewritten the items which stand for its units.
    pub fn gather(rewritten: Rewritten<Note>) -> Result<Pass, Fault> {
        let (mut left, mut entries, mut old_entries) = (Vec::new(), Vec::new(), 0);
        let (mut notes, mut marks) = (rewritten.flagged.into_iter().peekable(), Vec::new());
        let (mut cells, mut ended) = (Cells::default(), 0u32);
        let mut old_entries_before = |end: Option<&[u8]>| {
            while let Some((key, note)) = notes.next_if(|(key, _)| end.is_none_or(|end| &key[..] < end)) {
                note.cells().into_iter().for_each(|own| cells.list.add(own));
                match note {
                    Note::Cells(_) => {}
                    Note::Entries(old, new, _) => {
                        old_entries += old;
                        entries.push(Replacement { prefix: key, old_items: old, items: new });
                    }
                    Note::Left(why) => left.push(Left { key, why }),
                }
            }
            cells.tag(ended.saturating_sub(1));
            ended += 1;
            old_entries
        };
        for mark in rewritten.marks {
            let converted = mark.replaced + old_entries_before(Some(&mark.key));
            let Mark { key, weight, visited, replaced } = mark;
            marks.push((key, Sums { weight, visited, replaced, converted }));
        }
        let converted = rewritten.replaced + old_entries_before(None);
        let sizes = entries.iter().map(|new| new.items.bytes());
        Ok(Pass {
            next: rewritten.next,
            sums: Sums {
                weight: rewritten.weight,
                visited: rewritten.visited,
                replaced: rewritten.replaced,
                converted,
            },
            bytes: rewritten.bytes + sizes.sum::<u64>(),
            tree: rewritten.tree.replace_under(Range::Entries, &entries)?,
            left,
            marks,
            cells: Entering { staged: Vec::new(), loose: cells },
        })
    }

    /// The sums and the cells of the same pass and the first key that it would not reach, on this thread and with no new tree.
    pub fn weigh(
        &self,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
    ) -> Result<(Sums, CellList, Option<Vec<u8>>), Fault> {
        let mut cells = CellList::default();
        let (mut worker, mut sums, mut next) = (self.worker(tree, extent.range)?, Sums::default(), None);
        tree.scan::<Fault>(extent.range, extent.from, |key, value| {
            if sums.leave(limit).is_spent() || extent.until.is_some_and(|until| key >= until) {
                next = Some(key.to_vec());
            } else {
                let (own, note) = worker.visit(key, value, &mut Vec::new())?;
                sums = sums + own;
                note.iter().filter_map(Note::cells).for_each(|own| cells.add(own));
            }
            Ok(next.is_none())
        })?;
        Ok((sums, cells, next))
    }

    /// A worker on the units that the items of `range` in `tree` stand for.
    pub fn worker(&self, tree: &'a Tree, range: Range) -> Result<Worker<'a>, Fault> {
        Ok(Worker {
            units: *self,
            range,
            converter: self.conversion.converter()?,
            accounts: (self.unit() == Unit::Account).then(|| InOrder::new(tree, self.step_weight)),
            weight_since_giving_way: 0,
            last_weight: 0,
        })
    }
}

impl Worker<'_> {
    /// What one unit adds to a pass. If its item is replaced, the new value goes to `out`.
    pub fn visit(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<Visited, Fault> {
        self.item(key, value, out).map(|(weight, verdict)| summed(weight, verdict))
    }

    /// The same for many units in key order, which may lie far apart. Each comes with its new value.
    pub fn visit_all(&mut self, items: &[(&[u8], &[u8])]) -> Result<Vec<(Visited, Vec<u8>)>, Fault> {
        if let Some(accounts) = &mut self.accounts {
            let headers = items.iter().filter_map(|(key, value)| Item::split(self.range, key, value));
            accounts.read_apart(headers.filter(|it| it.layout != self.converter.to))?;
        }
        let visits = Decided::each_of(items, self)?;
        Ok(visits.map(|(weight, verdict, value)| (summed(weight, verdict), value)).collect())
    }

    /// What a unit weighs, given its conversion's weight.
    #[inline]
    fn weigh(&mut self, conversion: u64, scan: u64) -> u64 {
        self.last_weight = conversion;
        self.weight_since_giving_way += conversion + scan;
        if self.weight_since_giving_way >= GIVE_WAY_WEIGHT {
            self.weight_since_giving_way = 0;
            (self.units.give_way)();
        }
        (conversion + scan).min(self.units.step_weight)
    }

    fn convert(&mut self, item: &Item<'_>, out: &mut Vec<u8>) -> Result<(u64, Verdict<Note>), Fault> {
        let makes_runs = self.units.conversion.makes_runs;
        let Some(accounts) = &mut self.accounts else {
            let converted = self.converter.convert(item, out)?;
            let flag = |reason| Verdict::Flag(Note::Left(Unfolded::Failed(reason)));
            let cells = if makes_runs { self.converter.entering().clone() } else { CellList::default() };
            return Ok((converted.weight, converted.failure.map_or(replaced(cells), flag)));
        };
        let run = accounts.convert(&mut self.converter, &[*item], &[], out)?;
        let cells = entering(self.units, &mut self.converter, &[*item], &run, out)?;
        Ok(verdicts(run, cells).next().expect("the first account is always converted").0)
    }

    /// [`Rewriter::ahead`] in a fold. It leaves a fault to the unit that has it.
    fn fold_ahead<'a>(
        &mut self,
        mut coming: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        decided: &mut Decided<Note>,
    ) {
        let (mut old, mut scans) = (Vec::with_capacity(RUN_ACCOUNTS), Vec::with_capacity(RUN_ACCOUNTS));
        for (key, value) in coming.by_ref().take(RUN_ACCOUNTS) {
            let Ok(header) = Item::parse(self.range, key, value) else { break };
            scans.push((scan_weight(&header, key, value), header.layout != self.converter.to));
            old.extend((header.layout != self.converter.to).then_some(header));
        }
        let last = coming
            .last()
            .map(|(key, _)| key)
            .or(old.last().map(|it| &it.account_key[..]))
            .unwrap_or_default();
        let Some(accounts) = &mut self.accounts else { return };
        let run = accounts.convert(&mut self.converter, &old, last, &mut decided.values).unwrap_or_default();
        let Ok(cells) = entering(self.units, &mut self.converter, &old, &run, &decided.values) else {
            return;
        };
        let mut verdicts = verdicts(run, cells);
        for (scan, is_old) in scans {
            let next = if is_old { verdicts.next() } else { Some(((0, Verdict::Keep), 0..0)) };
            let Some(((weight, verdict), value)) = next else { break };
            let weight = self.weigh_unit(weight, scan, &verdict);
            decided.push(weight, verdict, value);
        }
    }

    /// [`Self::weigh`], for a unit that is light if its items are on average.
    fn weigh_unit(&mut self, conversion: u64, scan: u64, verdict: &Verdict<Note>) -> u64 {
        let weight = self.weigh(conversion, scan);
        if let Verdict::ReplaceAndFlag(Note::Entries(old, ..)) = verdict {
            self.last_weight /= 1 + old;
        }
        weight
    }
}

/// The weight of passing an item. An amendment does not count, so a payment changes no weight of staged work.
#[inline]
fn scan_weight(item: &Item<'_>, key: &[u8], value: &[u8]) -> u64 {
    weight::of_scan(key, value) - weight::of_bytes(item.amendment_bytes())
}

#[inline]
fn summed(weight: u64, verdict: Verdict<Note>) -> Visited {
    let (replaced, note) = match verdict {
        Verdict::Keep => (0, None),
        Verdict::Replace => (1, None),
        Verdict::Flag(note) => (0, Some(note)),
        Verdict::ReplaceAndFlag(note) => (1, Some(note)),
    };
    let old_entries = if let Some(Note::Entries(old, ..)) = note { old } else { 0 };
    (Sums { weight, visited: 1, replaced, converted: replaced + old_entries }, note)
}

/// The verdict on a unit without entries that was converted.
#[inline]
fn replaced(cells: CellList) -> Verdict<Note> {
    if cells.is_empty() { Verdict::Replace } else { Verdict::ReplaceAndFlag(Note::Cells(cells)) }
}

/// The entering cells of each of these accounts that was folded, if they go into runs.
fn entering(
    units: Units<'_>,
    converter: &mut Converter,
    old: &[Item<'_>],
    run: &FoldedRun,
    values: &[u8],
) -> Result<Vec<CellList>, Fault> {
    if !units.conversion.makes_runs {
        return Ok(Vec::new());
    }
    let folded =
        old.iter().zip(&run.accounts).filter_map(|(old, (_, folded))| Some((old, folded.as_ref().ok()?)));
    folded.map(|(old, placed)| converter.entering_by_fold(old, &values[placed.header.clone()])).collect()
}

/// Each folded account's weight and verdict, and where its new header is.
fn verdicts(
    FoldedRun { accounts, entries }: FoldedRun,
    cells: Vec<CellList>,
) -> impl Iterator<Item = ((u64, Verdict<Note>), Span<usize>)> {
    let (batch, mut cells) = (Arc::new(entries), cells.into_iter());
    let mut cells = move || cells.next().unwrap_or_default();
    accounts.into_iter().map(move |(weight, folded)| match folded {
        Ok(Placed { header, entries, old_entries: 0 }) if entries.is_empty() => {
            ((weight, replaced(cells())), header)
        }
        Ok(Placed { header, entries, old_entries }) => (
            (
                weight,
                Verdict::ReplaceAndFlag(Note::Entries(old_entries, Slice(batch.clone(), entries), cells())),
            ),
            header,
        ),
        Err(why) => ((weight, Verdict::Flag(Note::Left(why))), 0..0),
    })
}

impl Rewriter for Worker<'_> {
    type Note = Note;
    type Error = Fault;

    fn item(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<Note>), Fault> {
        let item = Item::parse(self.range, key, value)?;
        let is_new = item.layout == self.converter.to;
        let (weight, verdict) = if is_new { (0, Verdict::Keep) } else { self.convert(&item, out)? };
        Ok((self.weigh_unit(weight, scan_weight(&item, key, value), &verdict), verdict))
    }

    fn ahead<'a>(&mut self, coming: impl Iterator<Item = (&'a [u8], &'a [u8])>, decided: &mut Decided<Note>) {
        if self.last_weight > LIGHT_WEIGHT {
            return;
        }
        if self.accounts.is_some() {
            return self.fold_ahead(coming, decided);
        }
        let (mut old, mut scans) = (Vec::with_capacity(RUN_ITEMS), Vec::with_capacity(RUN_ITEMS));
        let mut bytes = 0;
        for (key, value) in coming.take(RUN_ITEMS) {
            let Some(item) = Item::split(self.range, key, value).filter(|_| bytes < RUN_BYTES) else { break };
            let is_old = item.layout == self.converter.from;
            if is_old {
                old.push(item);
            } else if item.layout != self.converter.to {
                break;
            }
            scans.push((weight::of_scan(key, value), is_old));
            bytes += value.len();
        }
        let mut converted =
            self.converter.convert_by_length(&old, &mut decided.values).into_iter().enumerate();
        for (scan, is_old) in scans {
            let Some((index, (weight, value))) =
                (if is_old { converted.next() } else { Some((0, (0, 0..0))) })
            else {
                break;
            };
            let verdict = match (is_old, self.units.conversion.makes_runs) {
                (true, true) => replaced(self.converter.entering_in_run(index)),
                (true, false) => Verdict::Replace,
                (false, _) => Verdict::Keep,
            };
            decided.push(self.weigh(weight, scan), verdict, value);
        }
    }
}

impl Sums {
    /// What these units leave of a limit.
    pub fn leave(self, limit: Limit) -> Limit {
        limit.after(self.weight, self.visited)
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            weight: self.weight + other.weight,
            visited: self.visited + other.visited,
            replaced: self.replaced + other.replaced,
            converted: self.converted + other.converted,
        }
    }
}

impl Sub for Sums {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            weight: self.weight - other.weight,
            visited: self.visited - other.visited,
            replaced: self.replaced - other.replaced,
            converted: self.converted - other.converted,
        }
    }
}

/// The value of an old item, or of its header.
pub(crate) fn stored(tree: &Tree, range: Range, key: &[u8]) -> Result<bytes::Bytes, Fault> {
    tree.get(range, key)?.ok_or_else(|| Fault::Inconsistent("an old item or its header is missing".into()))
}
