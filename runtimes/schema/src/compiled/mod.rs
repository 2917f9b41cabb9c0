//! The comparison of fields and the invariants, compiled against the stored types so that they read records in place.
//!
//! A compiled check can only vouch for an account. It gives `None` on a mismatch, on a number beyond 127 bits and on
//! syntax that it lacks. The interpreter then decides, and words the problem. So the one way for this module to be wrong
//! is to vouch where the interpreter objects, and [`Upgrade::cross_check`] looks for that.

mod expect;
mod program;
mod stored;
mod terms;

use crate::description::Invariant;
use crate::expression::Expression;
use crate::plan::Plan;
use crate::upgrade::EntryRules;
use crate::{Item, Items, Problem, Root, Schema, Upgrade};
use expect::Expect;
use program::{Bytes, Frame, Number};
use stored::Record;
use terms::Names;

/// The slots of a [`Frame`] that have a fixed use. Closures take the later ones.
const HEADER: usize = 0;
const RECORD: usize = 1;
const KEY: usize = 2;
const ID: usize = 3;

/// [`Upgrade::compare`], for any account but the settings.
#[derive(Debug)]
pub(crate) struct Comparison {
    /// The header and the entry of each layout.
    old: [Record; 2],
    new: [Record; 2],
    expected: [Expect; 2],
    key: Option<Bytes>,
    dropped: Option<Number>,
    added: Option<Number>,
    added_count: Number,
}

/// The new entries that have a predecessor. They are mostly the first so many.
#[derive(Default)]
struct Paired {
    count: usize,
    /// Empty while they are.
    marks: Vec<bool>,
}

impl Comparison {
    pub fn of(old: &Schema, new: &Schema, plans: &[Plan; 3], rules: &EntryRules) -> Option<Self> {
        let records = |schema: &Schema| Some([Record::of(&schema.header)?, Record::of(&schema.entry)?]);
        let (old_records, new_records) = (records(old)?, records(new)?);
        let account = Names::default().record("old_header", HEADER, &old.header);
        let account = account.entries("old_entries", &old.entry).bytes("id", ID);
        let of_header = account.clone().record("old", HEADER, &old.header);
        let of_entry = account.clone().record("old", RECORD, &old.entry).bytes("key", KEY);
        let of_added = account.clone().record("entry", RECORD, &new.entry).bytes("key", KEY);
        Some(Self {
            old: old_records,
            new: new_records,
            expected: [
                Expect::of(&plans[0], &of_header, of_header.place_of("old"), &new.header),
                Expect::of(&plans[1], &of_entry, of_entry.place_of("old"), &new.entry),
            ],
            key: optional(&rules.key, |it| of_entry.text(&it.term))?,
            dropped: optional(&rules.dropped, |it| of_entry.truth(&it.term))?,
            added: optional(&rules.added, |it| of_added.truth(&it.term))?,
            added_count: optional(&rules.added_count, |it| account.number(&it.term))?
                .unwrap_or(Number::Constant(0)),
        })
    }

    /// Vouches for all the records.
    pub fn whole(&self, account: &str, old: Items, new: Items) -> Option<()> {
        let ((old_header, old), (new_header, new)) = (old.split_header(), new.split_header());
        let frame = self.frame(account, old_header, old)?;
        match (old_header, new_header) {
            (Some(_), Some(is)) => self.expected[0].whole(&frame, self.new[0].bounded(is.body)?)?,
            (None, None) => {}
            _ => return None,
        }
        let added = self.paired_or_added(&frame, old, new)?;
        (old_header.is_none() || self.added_count.get(&frame)? == added as i128).then_some(())
    }

    /// Vouches for some entries of the `whole` old account and for those that they became. Gives how many of these are added.
    pub fn entries(&self, account: &str, whole: Items, old: Items, new: Items) -> Option<usize> {
        let (header, entries) = whole.split_header();
        self.paired_or_added(&self.frame(account, header, entries)?, old, new)
    }

    #[inline]
    fn paired_or_added(&self, frame: &Frame, old: Items, new: Items) -> Option<usize> {
        let paired = self.pair(frame, old, new)?;
        let added = new.len() - paired.count;
        for index in (0..new.len()).filter(|index| added > 0 && !paired.has(*index)) {
            new.with(index, |is| {
                let frame = frame.with(RECORD, self.new[1].checked(is.body)?, is.key?);
                self.added.as_ref()?.holds(&frame)
            })??;
        }
        Some(added)
    }

    #[inline]
    fn frame<'a>(&self, account: &'a str, header: Option<Item<'a>>, entries: Items<'a>) -> Option<Frame<'a>> {
        let mut frame = frame(&self.old[0], account, header, entries)?;
        frame.slots[ID] = Some(account.as_bytes());
        Some(frame)
    }

    #[inline]
    fn pair(&self, account: &Frame, old: Items, new: Items) -> Option<Paired> {
        let mut paired = Paired::default();
        old.try_for_each(|was| {
            let frame = account.with(RECORD, self.old[1].checked(was.body)?, was.key?);
            if self.dropped.as_ref().map_or(Some(0), |dropped| dropped.get(&frame))? != 0 {
                return Some(());
            }
            let key = self.key.as_ref().map_or(was.key.map(Into::into), |key| key.get(&frame))?;
            let check = |is: Item| {
                (is.key? == &*key).then(|| self.expected[1].whole(&frame, self.new[1].bounded(is.body)?))
            };
            // Most conversions keep the order.
            let (index, checked) = match new.with(paired.count, check).flatten() {
                Some(checked) => (paired.count, checked),
                None => new.position(Some(&key)).and_then(|at| Some((at, new.with(at, check)??)))?,
            };
            checked.and_then(|()| paired.add(index, new.len()))
        })?;
        Some(paired)
    }
}

impl Paired {
    #[inline]
    fn has(&self, index: usize) -> bool {
        self.marks.get(index).copied().unwrap_or(index < self.count)
    }

    /// Gives nothing if that one of `all` has a predecessor already.
    #[inline]
    fn add(&mut self, index: usize, all: usize) -> Option<()> {
        if self.marks.is_empty() && index != self.count {
            self.marks = (0..all).map(|index| index < self.count).collect();
        }
        self.count += 1;
        (!self.marks.get_mut(index).is_some_and(|mark| std::mem::replace(mark, true))).then_some(())
    }
}

/// An invariant of headers or of entries.
#[derive(Clone, Debug)]
pub(crate) struct Condition {
    header: Record,
    /// Present if it is one of entries.
    entry: Option<Record>,
    test: Number,
}

impl Condition {
    pub fn of(schema: &Schema, root: Root, condition: &Expression) -> Option<Self> {
        let (header, entry) = (Record::of(&schema.header)?, Record::of(&schema.entry)?);
        let names = Names::default().record("header", HEADER, &schema.header);
        let (names, entry) = match root {
            Root::Header => (names.entries("entries", &schema.entry), None),
            Root::Entry => (names.record("entry", RECORD, &schema.entry).bytes("key", KEY), Some(entry)),
            Root::Setting => return None,
        };
        Some(Self { header, entry, test: names.truth(&condition.term)? })
    }

    /// Vouches for one account.
    pub fn holds(&self, account: &str, items: Items) -> Option<()> {
        let (header, entries) = items.split_header();
        let frame = frame(&self.header, account, header, entries)?;
        match &self.entry {
            None => header.map_or(Some(()), |_| self.test.holds(&frame)),
            Some(entry) => entries
                .try_for_each(|it| self.test.holds(&frame.with(RECORD, entry.checked(it.body)?, it.key?))),
        }
    }
}

#[inline]
fn frame<'a>(of: &Record, account: &str, header: Option<Item<'a>>, entries: Items<'a>) -> Option<Frame<'a>> {
    let mut frame = Frame { slots: Default::default(), entries };
    frame.slots[HEADER] = optional(&header, |header| of.checked(header.body))?;
    (Root::of(account, None) == Some(Root::Header)).then_some(frame)
}

/// Gives nothing only if there is a `part`, and `make` gives nothing for it.
#[inline]
fn optional<'a, P, T>(part: &'a Option<P>, make: impl FnOnce(&'a P) -> Option<T>) -> Option<Option<T>> {
    part.as_ref().map_or(Some(None), |part| make(part).map(Some))
}

/// Runs a check in the interpreter, which reports each problem.
type Interpreter<'a> = &'a dyn Fn(&mut dyn FnMut(Problem));

impl Upgrade {
    /// Holds each compiled check against the interpreter on one account, for tests. Gives how many of them leave the
    /// account to the interpreter, or else the problem that one has overlooked.
    pub fn cross_check(&self, account: &str, old: &[Item], new: &[Item]) -> Result<usize, Problem> {
        let (old, new) = (Items::Listed(old), Items::Listed(new));
        let (mut doubts, mut overlooked) = (0, None);
        let mut judge = |vouched: Option<()>, interpret: Interpreter| match vouched {
            Some(()) => interpret(&mut |problem| overlooked = Some(problem)),
            None => doubts += 1,
        };
        let compiled = self.compiled.as_ref();
        judge(compiled.and_then(|it| it.whole(account, old, new)), &|report| {
            self.interpret(account, old, new, report);
        });
        let [was, is] = [old, new].map(|it| it.split_header().1);
        judge(compiled.and_then(|it| it.entries(account, old, was, is)).map(drop), &|report| {
            self.interpret_part(account, old, was, is, report);
        });
        for invariant @ Invariant { compiled, .. } in &self.new.invariants {
            judge(compiled.as_ref().and_then(|it| it.holds(account, new)), &|report| {
                self.new.check_given(invariant, account, new, &[], report);
            });
        }
        overlooked.map_or(Ok(doubts), Err)
    }
}
