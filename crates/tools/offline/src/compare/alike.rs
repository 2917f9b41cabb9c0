//! Finds the accounts whose rows and answers are the same under both modules, byte for byte.
//!
//! It makes the calls that [`records`](super::records) would, and can only vouch. On any difference or failure it leaves the
//! account to that comparison, which judges it and words what it finds. The calls go to one module at a time, many of a
//! kind in a row, since a processor that takes turns between two modules keeps neither in its caches.

use super::{
    gains::Given,
    lists,
    records::{Pair, names_account},
};
use crate::{Error, ledger::lookup::block_of};
use bytes::Bytes;
use std::{borrow::Cow, ops::Range as Span};
use stepwise_engine::{
    AccountRun,
    item::{self, SETTINGS},
};
use stepwise_inspect::{Item, ROWS};
use stepwise_state::{Batch, Range};
use stepwise_types::Layout;
use stepwise_vm::{Abort, Block, Failure, Ledger, PlaceRef, Stop, Viewer, line};

/// Some *subjects* as both modules see them: whole accounts, or single entries.
pub struct Shown<'a> {
    items: [Vec<Item<'a>>; 2],
    subjects: Vec<Subject<'a>>,
    are_whole: bool,
}

struct Subject<'a> {
    account: &'a str,
    /// Where its items are on each side.
    spans: [Span<usize>; 2],
    /// Whether each of them has the layout of its side's module.
    is_converted: bool,
}

impl<'a> Shown<'a> {
    /// The same accounts on each side.
    pub fn accounts(runs: [&'a AccountRun; 2], layouts: [Layout; 2]) -> Result<Self, Error> {
        let mut shown = Self::new(runs[0].items() as usize, true);
        for index in 0..runs[0].len() {
            let account = runs[0].header(index)?.account()?.0;
            shown.push(account, runs.map(|run| run.account(index)), layouts)?;
        }
        Ok(shown)
    }

    /// The same entries of one account on each side.
    pub fn entries(account: &'a str, sides: [&'a Batch; 2], layouts: [Layout; 2]) -> Result<Self, Error> {
        let mut shown = Self::new(sides[0].len(), false);
        for index in 0..sides[0].len() {
            let items = sides.map(|it| [item::Item::parse(Range::Entries, it.key(index), it.value(index))]);
            shown.push(account, items, layouts)?;
        }
        Ok(shown)
    }

    fn new(items: usize, are_whole: bool) -> Self {
        Self {
            items: [(); 2].map(|()| Vec::with_capacity(items)),
            subjects: Vec::with_capacity(items),
            are_whole,
        }
    }

    fn push(
        &mut self,
        account: &'a str,
        sides: [impl IntoIterator<Item = Result<item::Item<'a>, stepwise_engine::Fault>>; 2],
        layouts: [Layout; 2],
    ) -> Result<(), Error> {
        let mut subject = Subject { account, spans: Default::default(), is_converted: true };
        for (side, stored) in sides.into_iter().enumerate() {
            let (start, items) = (self.items[side].len(), &mut self.items[side]);
            for item in stored {
                let item::Item { entry, body, layout, .. } = item?;
                subject.is_converted &= layout == layouts[side];
                items.push(Item { key: entry, body });
            }
            subject.spans[side] = start..items.len();
        }
        self.subjects.push(subject);
        Ok(())
    }

    pub fn name(&self, subject: usize) -> &'a str {
        self.subjects[subject].account
    }

    pub fn items(&self, subject: usize, side: usize) -> &[Item<'a>] {
        &self.items[side][self.subjects[subject].spans[side].clone()]
    }
}

/// Texts in one buffer, each with what it belongs to.
struct Texts<T> {
    all: String,
    list: Vec<(T, Span<usize>)>,
}

impl<T: Copy> Texts<T> {
    fn new() -> Self {
        Self { all: String::new(), list: Vec::new() }
    }

    fn push(&mut self, owner: T, text: &str) {
        self.list.push((owner, self.all.len()..self.all.len() + text.len()));
        self.all.push_str(text);
    }

    fn iter(&self) -> impl Iterator<Item = (T, &str)> {
        self.list.iter().map(|(owner, span)| (*owner, &self.all[span.clone()]))
    }
}

/// One comparison of some subjects.
pub struct Alike<'a> {
    pair: &'a Pair<'a>,
    shown: &'a Shown<'a>,
    /// For each subject, the answers that were alike so far, or nothing once it is in doubt.
    answers: Vec<Option<u64>>,
}

impl<'a> Alike<'a> {
    pub fn new(pair: &'a Pair<'a>, shown: &'a Shown<'a>) -> Self {
        let is_plain = |Subject { account, spans: [was, is], is_converted }: &Subject| {
            *is_converted && *account != SETTINGS && was.len() == is.len()
        };
        Self { pair, shown, answers: shown.subjects.iter().map(|it| is_plain(it).then_some(0)).collect() }
    }

    /// For each subject, the number of its answers if all those and all its rows are alike. It notes the fields of those as `given`.
    pub fn answers(
        mut self,
        mut viewers: [&mut Viewer; 2],
        given: &mut Given,
    ) -> Result<Vec<Option<u64>>, Error> {
        let (questions, mut request) = (&self.pair.terms.questions, String::new());
        for of_entries in [false, true] {
            let mut kinds = Vec::<(&str, Texts<usize>)>::new();
            for ((subject, _), row) in self.rows(&mut viewers, of_entries)?.iter() {
                given.note(ROWS[usize::from(of_entries)], row);
                questions.each_about(row, of_entries, &mut request, |name, request| {
                    // Many rows may share any other query, which is then made only once.
                    self.answers[subject].take_if(|_| !names_account(request));
                    let kind = kinds.iter().position(|(known, _)| *known == name).unwrap_or_else(|| {
                        kinds.push((name, Texts::new()));
                        kinds.len() - 1
                    });
                    kinds[kind].1.push(subject, request);
                });
            }
            for (name, requests) in &kinds {
                self.ask(&mut viewers, requests)?.iter().for_each(|(_, answer)| given.note(name, answer));
            }
        }
        if self.shown.are_whole && questions.lists {
            self.lists(&mut viewers)?;
        }
        Ok(self.answers)
    }

    /// The rows of all headers or of all entries, each with its subject and its place there.
    fn rows(
        &mut self,
        [old, new]: &mut [&mut Viewer; 2],
        of_entries: bool,
    ) -> Result<Texts<(usize, usize)>, Error> {
        let (shown, mut rows) = (self.shown, Texts::new());
        for (subject, answers) in self.answers.iter_mut().enumerate() {
            for (place, Item { key, body }) in shown.items(subject, 0).iter().enumerate() {
                if answers.is_some() && key.is_some() == of_entries {
                    old.export(shown.name(subject), *key, body, |row| match row.and_then(line) {
                        Ok(row) if !row.is_empty() => rows.push((subject, place), row),
                        _ => *answers = None,
                    })?;
                }
            }
        }
        for ((subject, place), row) in rows.iter() {
            let (Item { key, body }, answers) = (shown.items(subject, 1)[place], &mut self.answers[subject]);
            if answers.is_some()
                && !new.export(shown.name(subject), key, body, |it| it == Ok(row.as_bytes()))?
            {
                *answers = None;
            }
        }
        Ok(rows)
    }

    /// Puts requests to both modules, and gives the old one's answers, each with the number of its request.
    fn ask(
        &mut self,
        [old, new]: &mut [&mut Viewer; 2],
        requests: &Texts<usize>,
    ) -> Result<Texts<usize>, Error> {
        let mut given = Texts::new();
        for (number, (subject, request)) in requests.iter().enumerate() {
            self.query(old, (subject, 0), request, |it| {
                it.and_then(line).map(|it| given.push(number, it)).is_ok()
            })?;
        }
        for (number, answer) in given.iter() {
            let (subject, request) = &requests.list[number];
            self.query(new, (*subject, 1), &requests.all[request.clone()], |it| it == Ok(answer.as_bytes()))?;
            self.answers[*subject].iter_mut().for_each(|count| *count += 1);
        }
        Ok(given)
    }

    /// The subject is in doubt unless its answer `is_good`.
    fn query(
        &mut self,
        viewer: &mut Viewer,
        (subject, side): (usize, usize),
        request: &str,
        is_good: impl FnOnce(Result<&[u8], Failure>) -> bool,
    ) -> Result<(), Error> {
        let (shown, block) = (self.shown, block_of(self.pair.states[0]));
        let (account, items, is_whole) = (shown.name(subject), shown.items(subject, side), shown.are_whole);
        if self.answers[subject].is_some() {
            match viewer.query(request, &mut Own { account, items, is_whole, block }, is_good) {
                Ok(true) => {}
                Ok(false) | Err(Stop::Aborted) => self.answers[subject] = None,
                Err(Stop::Fault(fault)) => return Err(fault.into()),
            }
        }
        Ok(())
    }

    /// Compares the first page of each account's holds, and in a fold all pages.
    fn lists(&mut self, viewers: &mut [&mut Viewer; 2]) -> Result<(), Error> {
        let (shown, mut requests) = (self.shown, Texts::new());
        (0..self.answers.len()).for_each(|it| requests.push(it, &lists::request(shown.name(it), None)));
        for page in 1.. {
            let (pages, mut next) = (self.ask(viewers, &requests)?, Texts::new());
            for (subject, answer) in pages.iter().map(|(number, answer)| (requests.list[number].0, answer)) {
                if self.pair.folds
                    && page < shown.items(subject, 0).len()
                    && let Some(after) = lists::next_after(answer)
                {
                    next.push(subject, &lists::request(shown.name(subject), Some(&after)));
                }
            }
            if next.list.is_empty() {
                break;
            }
            requests = next;
        }
        Ok(())
    }
}

/// A subject's own items. It stops a query that reads any other.
struct Own<'a> {
    account: &'a str,
    items: &'a [Item<'a>],
    is_whole: bool,
    block: Block,
}

impl Ledger for Own<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        let found = self.items.binary_search_by(|item| item.key.cmp(&place.entry)).ok();
        let is_known = place.account == self.account && (self.is_whole || found.is_some());
        is_known.then(|| found.map(|index| self.items[index].body.into())).ok_or(Abort)
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        let next = self.items.get(self.items.partition_point(|item| item.key <= Some(after)));
        let owned = |item: &Item| (item.key.unwrap_or_default().to_vec(), Bytes::copy_from_slice(item.body));
        (self.is_whole && account == self.account).then(|| next.map(owned)).ok_or(Abort)
    }

    fn block(&self) -> Block {
        self.block
    }
}
