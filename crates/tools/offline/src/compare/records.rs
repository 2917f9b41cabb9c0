//! Compares every stored record in both directions: what the new code drops or changes, and what it adds.

use super::{
    Answer, Comparison, Terms,
    alike::{Alike, Shown},
    answer,
    calls::account_in,
    differences::{Differences, shortened},
    finding,
    finished::Finished,
    gains::{Given, SETTINGS_ROW},
    questions::{hold_in, name_of},
};
use crate::{
    Error, Finding,
    folder::Folder,
    ledger::{
        leash::Leash,
        lookup::block_of,
        parallel::beside,
        parts::{Part, Rider},
        reader::{Logic, Opened, Reader, Record},
        scan::{Stored, Unit},
    },
};
use std::{
    collections::{BTreeMap, HashSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};
use stepwise_engine::{State, item::SETTINGS};
use stepwise_inspect::{Item, Items, Problem, ROWS, Timetable};
use stepwise_state::{Batch, Range};
use stepwise_vm::Block;

/// One unit under one of the two logics.
pub struct Side<'a> {
    pub opened: Opened<'a>,
    pub state: &'a State,
    /// The same on both sides.
    pub block: Block,
}

impl Side<'_> {
    pub fn ask(&mut self, request: &str) -> Result<Answer, Error> {
        self.opened
            .answer(request, self.block)?
            .map_or_else(|| answer(self.state, request), |it| Ok(Some(it)))
    }
}

/// The same stored items, under the old and the new code.
pub(super) struct Pair<'a> {
    pub terms: &'a Terms,
    pub states: [&'a State; 2],
    /// Those that answer a query which reads more than one account.
    pub asked: [&'a State; 2],
    pub logics: [Logic; 2],
    pub folds: bool,
}

impl<'a> Pair<'a> {
    /// What makes an old record (`side` 0) and a new one the same in a fold, which may give an entry another key. That
    /// is the key which the author declares. Without a schema it is the id of a hold.
    pub fn identity(
        &self,
        side: usize,
        (account, header): (&str, Option<&[u8]>),
        record: &Record,
    ) -> Vec<u8> {
        let Some(key) = record.entry else { return Vec::new() };
        let declared = match &self.terms.upgrade {
            _ if account == SETTINGS => None,
            Some(upgrade) if side == 0 => {
                let header = header.map(|body| Item { key: None, body });
                upgrade.successor_key(account, header, Item { key: Some(key), body: record.body })
            }
            Some(_) => None,
            None => match record.row().and_then(hold_in) {
                // With its length first, a number sorts as its key probably does.
                Some(hold) => return [&[0, hold.len() as u8], hold.as_bytes()].concat(),
                None => None,
            },
        };
        [&[1], declared.as_deref().unwrap_or(key)].concat()
    }

    /// Compares some items of an account one by one.
    pub fn same_items<'i>(
        &self,
        items: impl IntoIterator<Item = (Range, &'i Stored)>,
        with_fields: bool,
    ) -> Result<Comparison<'a>, Error> {
        let (mut found, mut readers, mut asked) =
            (Comparison::on(self.terms), self.readers()?, HashSet::new());
        for unit in items.into_iter().map(|(range, stored)| Unit::item(range, stored.clone())) {
            let mut sides = self.open(&mut readers, [&unit; 2])?;
            found.same_rows(self, &mut sides, &mut asked, None)?;
            if with_fields {
                found.same_fields(self.terms, &sides)?;
            }
        }
        Ok(found)
    }

    /// The same for some entries of a large account, and for their rows and answers alone.
    pub fn same_entries(&self, account: &str, stored: &Batch) -> Result<Comparison<'a>, Error> {
        let convert = |logic: &Logic| match &logic.migration {
            Some((_, conversion)) => {
                Ok(Some(conversion.converter()?.convert_batch(Range::Entries, stored)?.1))
            }
            None => Ok::<_, Error>(None),
        };
        let converted = [convert(&self.logics[0])?, convert(&self.logics[1])?];
        let (answers, given) =
            self.alike_entries(account, converted.each_ref().map(|it| it.as_ref().unwrap_or(stored)))?;
        let doubtful = stored.iter().zip(&answers).filter(|(_, answers)| answers.is_none());
        let doubtful =
            Vec::from_iter(doubtful.map(|((key, value), _)| (key.to_vec(), value.to_vec().into())));
        let mut found = self.same_items(doubtful.iter().map(|entry| (Range::Entries, entry)), false)?;
        found.given.merge(given);
        found.checked += answers.iter().flatten().sum::<u64>();
        Ok(found)
    }

    /// For each place in two lists of an account's entries, the number of answers if those and the rows are alike.
    pub fn alike_entries(
        &self,
        account: &str,
        sides: [&Batch; 2],
    ) -> Result<(Vec<Option<u64>>, Given), Error> {
        let layouts = self.logics.each_ref().map(|logic| logic.current.manifest().layout);
        let (shown, mut readers) = (Shown::entries(account, sides, layouts)?, self.readers()?);
        let mut given = Given::default();
        Ok((Alike::new(self, &shown).answers(readers.each_mut().map(Reader::viewer), &mut given)?, given))
    }

    pub fn readers(&self) -> Result<[Reader<'a>; 2], Error> {
        let tree = self.states[0].tree();
        Ok([self.logics[0].reader(tree)?, self.logics[1].reader(tree)?])
    }

    fn open<'s>(
        &'s self,
        [old, new]: &'s mut [Reader; 2],
        units: [&'s Unit; 2],
    ) -> Result<[Side<'s>; 2], Error> {
        let side = |opened, state| Side { opened, state, block: block_of(self.states[0]) };
        Ok([side(old.open(units[0])?, self.asked[0]), side(new.open(units[1])?, self.asked[1])])
    }
}

impl Comparison<'_> {
    /// Compares the fields, the row and the answers of every record. The two states store the same items.
    ///
    /// If a query needs what only the finished migration has, it converts the ledger in `scratch`, and compares again.
    pub fn every_record<T: Send>(
        &mut self,
        terms: &Terms,
        (states, scratch): ([&State; 2], &Folder),
        leash: Option<&Leash>,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        let logics = [Logic::of(states[0])?, Logic::of(states[1])?];
        let pair = Pair { terms, states, asked: states, folds: logics[1].folds(), logics };
        let mut found = self.fresh();
        let hosted = found.pass_over_records(&pair, leash, host)?;
        if found.unexplained_gap().is_some() {
            let finish = |side: usize| Finished::of(states[side], &pair.logics[side], scratch);
            let finished = [finish(0)?, finish(1)?];
            let asked = [0, 1].map(|side| finished[side].as_ref().map_or(states[side], |it| &it.state));
            found = self.fresh();
            found.pass_over_records(&Pair { asked, ..pair }, None, |_| Ok(()))?;
        }
        self.merge(found);
        self.judge_gains(terms);
        Ok(hosted)
    }

    fn pass_over_records<T: Send>(
        &mut self,
        pair: &Pair,
        leash: Option<&Leash>,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        let (terms, [old, new], tree) = (pair.terms, pair.asked, pair.states[0].tree());
        for request in &terms.questions.fixed {
            let item = || format!("query {}", shortened(request));
            self.judge(
                &name_of(request),
                &account_in(request),
                item,
                answer(old, request)?,
                answer(new, request)?,
            );
        }
        let hasten = |side: usize| pair.logics[side].hasten_for(tree);
        beside(|| hasten(0), || hasten(1))?;
        let small = |found: &mut Self, part: Part| found.same_accounts(pair, part);
        let described = serde_json::to_string(&terms.new).unwrap_or_default();
        let inputs = (
            [old.system(), new.system()],
            old.height(),
            old.header().time_ms,
            described,
            terms.direction as u8,
        );
        self.every_account(
            tree,
            ("comparing records", inputs),
            leash,
            small,
            |found, account| found.same_large(pair, account),
            host,
        )
    }

    fn same_accounts(&mut self, pair: &Pair, part: Part) -> Result<(), Error> {
        let (mut readers, mut asked) = (pair.readers()?, HashSet::new());
        let (stored, made) = part.runs()?;
        // A new migration has one converter, so the pass that this rides on has made what the new side would.
        let (stored, made) = (&stored, made.filter(|_| pair.logics[0].migration.is_none()));
        let new = made.map_or_else(|| readers[1].convert_ahead(stored), |made| Ok(Some(made)))?;
        let converted = [readers[0].convert_ahead(stored)?, new];
        let runs = converted.each_ref().map(|run| run.as_ref().unwrap_or(stored));
        let layouts = pair.logics.each_ref().map(|logic| logic.current.manifest().layout);
        let shown = Shown::accounts(runs, layouts)?;
        let answers =
            Alike::new(pair, &shown).answers(readers.each_mut().map(Reader::viewer), &mut self.given)?;
        for (index, answers) in answers.into_iter().enumerate() {
            if let Some(answers) = answers {
                let (account, items) = (shown.name(index), [0, 1].map(|side| shown.items(index, side)));
                self.checked += answers;
                if self.compare_fields(pair.terms, account, items.map(Items::from), [false; 2])? {
                    self.records += items[0].len() as u64;
                }
                self.check_invariants(pair.terms.new.as_ref(), account, items[1].into(), "");
                continue;
            }
            // An account that keeps an old item is opened as it is stored.
            let unit = Unit::of(stored, index);
            let ahead = [0, 1].map(|side| {
                let run = converted[side].as_ref().filter(|run| run.has_layout(index, layouts[side]));
                run.map(|run| Unit::of(run, index))
            });
            let sides = pair.open(&mut readers, ahead.each_ref().map(|it| it.as_ref().unwrap_or(&unit)))?;
            self.same_account(pair, &unit, sides, &mut asked)?;
        }
        Ok(())
    }

    fn same_account(
        &mut self,
        pair: &Pair,
        unit: &Unit,
        mut sides: [Side; 2],
        asked: &mut HashSet<String>,
    ) -> Result<(), Error> {
        let is_parked = sides.iter().any(|side| side.opened.is_parked);
        self.has_parked |= is_parked;
        // Outside a fold, a parked item leaves the rest of its account in use.
        let is_mixed = is_parked && !pair.folds;
        if is_mixed {
            self.merge(pair.same_items(unit.stored(), true)?);
        } else {
            self.same_rows(pair, &mut sides, asked, None)?;
            self.same_fields(pair.terms, &sides)?;
        }
        self.keeps_invariants(pair.terms.new.as_ref(), &sides[1].opened, "")?;
        let account = sides[1].opened.account;
        if is_parked || account == SETTINGS || !pair.terms.questions.lists {
            return Ok(());
        }
        // Only a fold changes which entries there are. Otherwise one page tests the listing itself.
        self.same_list(account, sides.each_mut(), if pair.folds { unit.len() } else { 1 })
    }

    fn same_fields(&mut self, terms: &Terms, [was, is]: &[Side; 2]) -> Result<(), Error> {
        let (was, is) = (&was.opened, &is.opened);
        let items = [&was.items()?, &is.items()?];
        if self.compare_fields(terms, is.account, items.map(Items::from), [was.is_parked, is.is_parked])? {
            self.records += was.unit.len() as u64;
        }
        Ok(())
    }

    /// Compares the times at which an account's old records and their conversions are due.
    pub(super) fn same_times(
        &mut self,
        timetable: Option<&Timetable>,
        account: &str,
        sides: [Items; 2],
    ) -> Result<(), Error> {
        let Some(timetable) = timetable else { return Ok(()) };
        Ok(timetable.compare(account, sides, &mut |problem| self.note_in_record(account, problem))?)
    }

    fn note_in_record(&mut self, account: &str, problem: Problem) {
        if !self.count_in(account, &problem.kind) {
            self.fields.push(finding(account, problem, ""));
        }
    }

    /// Compares the fields and the times. Says whether the fields could be compared.
    pub(super) fn compare_fields(
        &mut self,
        terms: &Terms,
        account: &str,
        [was, is]: [Items; 2],
        [was_parked, is_parked]: [bool; 2],
    ) -> Result<bool, Error> {
        let timetable = if was_parked { &terms.repair_timetable } else { &terms.timetable };
        self.same_times(timetable.as_ref().filter(|_| !is_parked), account, [was, is])?;
        let upgrade = if was_parked { &terms.repair } else { &terms.upgrade };
        let Some(upgrade) = upgrade.as_ref().filter(|_| !is_parked) else { return Ok(false) };
        upgrade.compare(account, was, is, &mut |problem| self.note_in_record(account, problem));
        Ok(true)
    }

    /// Compares a unit's rows, and the answers to the queries for each row of either side. `asked` has the queries so
    /// far that name no account, which many rows may share. Of an excerpt, `unexported` counts the whole account's records that the old code
    /// cannot export.
    pub(super) fn same_rows(
        &mut self,
        pair: &Pair,
        [was, is]: &mut [Side; 2],
        asked: &mut HashSet<String>,
        unexported: Option<&AtomicUsize>,
    ) -> Result<(), Error> {
        let (account, old) = (was.opened.account, was.opened.records()?);
        let mut new = if is.opened.is_parked { Vec::new() } else { is.opened.records()? };
        for (row, is_entry) in old.iter().filter_map(|it| Some((it.row()?, it.entry.is_some()))) {
            self.given.note(row_name(account, is_entry), row);
        }
        if !is.opened.is_parked {
            let header = was.opened.unit.items().next().transpose()?.filter(|it| it.entry.is_none());
            let own = AtomicUsize::new(old.iter().filter(|record| record.exported.is_err()).count());
            self.same_records(
                pair,
                (account, header.map(|it| it.body)),
                [&old, &new],
                unexported.unwrap_or(&own),
            );
        }
        if new.iter().filter_map(Record::row).eq(old.iter().filter_map(Record::row)) {
            new.clear();
        }
        let about = |record: &Record| Some(pair.terms.questions.about(record.row()?, record.entry.is_some()));
        let mut requests = Vec::from_iter(old.iter().chain(&new).filter_map(about).flatten());
        if !new.is_empty() {
            requests.sort_unstable();
            requests.dedup();
        }
        requests.retain(|(_, request)| names_account(request) || asked.insert(request.clone()));
        for (name, request) in requests {
            let (before, now) =
                (was.ask(&request)?, if is.opened.is_parked { None } else { is.ask(&request)? });
            // The code of the old layout speaks for a parked item, and may lack the query.
            if !(was.opened.is_parked && matches!(before, Some(Err(_)))) {
                self.judge(name, account, || format!("query {}", shortened(&request)), before, now);
            }
        }
        Ok(())
    }

    /// Pairs the old records with the new ones, and compares each pair and each that is left over.
    fn same_records(
        &mut self,
        pair: &Pair,
        (account, header): (&str, Option<&[u8]>),
        [old, new]: [&[Record]; 2],
        unexported: &AtomicUsize,
    ) {
        let is_same = |(was, is): (&Record, &Record)| was.row().is_some() && was.exported == is.exported;
        if old.len() == new.len() && old.iter().zip(new).all(is_same) {
            return;
        }
        if !pair.folds || account == SETTINGS {
            // These keep their keys and their order.
            let differing = old.iter().zip(new).filter(|pair| !is_same(*pair));
            return differing.for_each(|(was, is)| self.same_record(account, Some(was), Some(is)));
        }
        let mut unmatched = BTreeMap::<_, [Vec<&Record>; 2]>::new();
        let mut rowless = [Vec::new(), Vec::new()];
        for (side, records) in without_equal_rows(old, new).into_iter().enumerate() {
            for record in records {
                if record.entry.is_some() && record.exported.as_deref() == Ok("") {
                    rowless[side].push((record.entry, record.body));
                } else {
                    unmatched.entry(pair.identity(side, (account, header), record)).or_default()[side]
                        .push(record);
                }
            }
        }
        if rowless[0] != rowless[1] {
            self.rowless = [0, 1].map(|side| self.rowless[side] + rowless[side].len() as u64);
        }
        // Each record that the old code cannot export may be one that seems to be added.
        let is_unknown = || unexported.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        for [old, new] in unmatched.into_values() {
            for index in 0..old.len().max(new.len()) {
                match (old.get(index).copied(), new.get(index).copied()) {
                    (None, Some(is)) if is.exported.is_ok() && is_unknown() => {}
                    (was, is) => self.same_record(account, was, is),
                }
            }
        }
    }

    fn same_record(&mut self, account: &str, was: Option<&Record>, is: Option<&Record>) {
        let [old_row, new_row] = [was, is].map(|record| record.and_then(Record::row));
        let entry = was.or(is).and_then(|record| record.entry);
        let (subject, item) = match (entry, old_row.or(new_row).and_then(hold_in)) {
            (None, _) => ("account", "row".to_owned()),
            (Some(key), _) if account == SETTINGS => {
                ("setting", format!("row of setting {:?}", String::from_utf8_lossy(key)))
            }
            (Some(_), Some(hold)) => ("hold", format!("row of hold {hold}")),
            (Some(key), None) => ("entry", format!("row of entry {}", hex::encode(key))),
        };
        let finding = |reason| Finding { account: account.to_owned(), item: item.clone(), reason };
        let failure = |record: Option<&Record>| record.and_then(|record| record.exported.clone().err());
        let old_failure = failure(was).inspect(|failure| self.unexported.push(finding(failure.clone())));
        if let Some(failure) = failure(is) {
            return self.rows.push(finding(format!("the new code's `export` fails: {failure}")));
        }
        let is_rewritten = was.map(|record| record.body) != is.map(|record| record.body);
        let reason = match (old_row, new_row) {
            // A setting can govern every account, so one that cannot be read must not change unnoticed.
            (None, _) if subject == "setting" && is_rewritten => {
                let reason =
                    "its stored bytes change, and the running code gives no row to compare".to_owned();
                self.unaccepted("stored-setting", Differences::whole("", reason))
            }
            (None, _) if subject == "setting" || old_failure.is_some() => None,
            (None, None) => {
                self.rowless = self.rowless.map(|count| count + u64::from(is_rewritten));
                None
            }
            (was, is) => {
                let differences =
                    Differences::between(was.unwrap_or("null"), is.unwrap_or("null"), self.direction);
                let subject = format!("exported-{subject}");
                self.keep_gains([&subject, row_name(account, entry.is_some())], &differences, finding);
                self.unaccepted(&subject, differences)
            }
        };
        reason.into_iter().for_each(|reason| self.rows.push(finding(reason)));
    }
}

/// What the paths of a row's fields start with.
fn row_name(account: &str, is_entry: bool) -> &'static str {
    if account == SETTINGS { SETTINGS_ROW } else { ROWS[usize::from(is_entry)] }
}

/// Most requests have it first, where it takes no search.
pub(super) fn names_account(request: &str) -> bool {
    const NAME: &str = r#""account":""#;
    request.split_once(':').is_some_and(|(_, rest)| rest.get(1..).is_some_and(|it| it.starts_with(NAME)))
        || request.contains(NAME)
}

/// The records of each side that the other has no equal row for, counting repeats.
fn without_equal_rows<'r, 'a>(old: &'r [Record<'a>], new: &'r [Record<'a>]) -> [Vec<&'r Record<'a>>; 2] {
    [(old, new), (new, old)].map(|(own, other)| {
        let mut spare = BTreeMap::<_, usize>::new();
        other.iter().filter_map(Record::row).for_each(|row| *spare.entry(row).or_default() += 1);
        let is_unmatched = |record: &&Record| {
            let count = record.row().and_then(|row| spare.get_mut(row)).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_none()
        };
        own.iter().filter(is_unmatched).collect()
    })
}
