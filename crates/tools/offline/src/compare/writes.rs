//! Compares what the same calls have written under the old and the new code.
//!
//! Converting and then running calls must store what running them on the old code and converting afterwards does.
//! That catches a rule that writes an old field differently. It also checks an added count or sum, which is worked out
//! twice: by the conversion, and by the rules that keep it up.

use super::{
    Comparison, LISTING, answer,
    calls::Rules,
    differences::{Differences, shortened},
    finding,
    large::differing,
    lists,
};
use crate::{
    Error, Finding,
    ledger::{
        lookup::block_of,
        reader::Opened,
        scan::{Unit, account, excerpt},
    },
};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::identity,
};
use stepwise_engine::{State, Traced, item::account_key};
use stepwise_inspect::Item;

/// The accounts that one thread compares at a time.
const ACCOUNTS_TOGETHER: usize = 256;

/// The sub-keys of the records that calls wrote, by account.
pub type Written = BTreeMap<String, BTreeSet<Option<Vec<u8>>>>;

pub fn written<'a>(calls: impl IntoIterator<Item = &'a Traced>) -> Written {
    let mut written = Written::new();
    for (account, key) in calls.into_iter().flat_map(|call| call.writes.keys()) {
        written.entry(String::from_utf8_lossy(account).into()).or_default().insert(key.clone());
    }
    written
}

impl Comparison<'_> {
    /// `sides` have had the same calls, and `before` is the old side without them.
    pub(super) fn same_writes(
        &mut self,
        rules: Rules,
        before: &State,
        sides: &[State; 2],
        written: &Written,
    ) -> Result<(), Error> {
        let ([old, new], accepted) = (sides, self.accepted);
        // Outside a fold each record converts alone, so those that no call wrote are the same on both sides.
        let needs_whole = rules.logic.folds() || rules.terms.new.is_none();
        let mut excerpts = BTreeMap::<_, [Option<Unit>; 2]>::new();
        for (name, keys) in written {
            let key = account_key(name).0;
            if needs_whole && rules.large.binary_search(&key).is_ok() {
                excerpts.insert(name, differing([old.tree(), new.tree()], rules.logic, &key, keys)?);
            }
        }
        let compare = |accounts: &[(&String, &BTreeSet<_>)]| {
            let mut found = Self::accepting(accepted);
            let mut readers = (rules.logic.reader(old.tree())?, rules.logic.reader(new.tree())?);
            let mut exporter = before.runtime()?.instance()?;
            for (name, keys) in accounts {
                let units = match excerpts.get(name) {
                    Some(excerpts) => excerpts,
                    None if !needs_whole => {
                        &[excerpt(old.tree(), name, keys)?, excerpt(new.tree(), name, keys)?]
                    }
                    None => &[account(old.tree(), name)?, account(new.tree(), name)?],
                };
                let mut later = units[0].as_ref().map(|unit| readers.0.open(unit)).transpose()?;
                let mut first = units[1].as_ref().map(|unit| readers.1.open(unit)).transpose()?;

                // A record that both have removed is asked for by the row that it had.
                let names =
                    Vec::from_iter(keys.iter().map(|key| (name.as_bytes().to_vec(), Option::clone(key))));
                let mut rows = Vec::new();
                for ((_, key), body) in
                    before.bodies(names.iter().filter(|it| it.1.is_some()))?.unwrap_or_default()
                {
                    let row = body.map(|body| exporter.export(name, key.as_deref(), &body)).transpose()?;
                    rows.extend(row.and_then(|row| row.result.ok()).map(|row| (row, true)));
                }
                for side in later.iter_mut().chain(&mut first) {
                    let is_written = |key: Option<&[u8]>| {
                        key.is_none() || names.binary_search_by(|it| it.1.as_deref().cmp(&key)).is_ok()
                    };
                    let records = side.records_where(is_written)?.into_iter();
                    rows.extend(
                        records.filter_map(|record| Some((record.exported.ok()?, record.entry.is_some()))),
                    );
                }
                let requests =
                    rows.iter().flat_map(|(row, is_entry)| rules.terms.questions.about(row, *is_entry));
                let requests = BTreeSet::from_iter(requests);
                let lists =
                    rules.terms.questions.lists && !name.is_empty() && keys.iter().any(Option::is_some);
                found.same_answers_after_calls(name, sides, &requests, lists)?;
                if let Some(later) = &later {
                    found.same_times_after_calls(rules, old, later, keys)?;
                }
                found.same_either_way(rules, (name, old), [later, first], &requests)?;
            }
            Ok(found)
        };
        let found = Vec::from_iter(written)
            .par_chunks(ACCOUNTS_TOGETHER)
            .map(compare)
            .collect::<Result<Vec<_>, Error>>();
        found.map(|found| found.into_iter().for_each(|found| self.merge(found)))
    }

    /// Compares the times of the records that calls have written in `old` with those of their conversions.
    fn same_times_after_calls(
        &mut self,
        rules: Rules,
        old: &State,
        converted: &Opened,
        keys: &BTreeSet<Option<Vec<u8>>>,
    ) -> Result<(), Error> {
        if rules.terms.timetable.is_none() || converted.is_parked {
            return Ok(());
        }
        let (unit, mut was) = (excerpt(old.tree(), converted.account, keys)?, Vec::new());
        for item in unit.iter().flat_map(Unit::items) {
            was.push(item.map(|item| Item { key: item.entry, body: item.body })?);
        }
        let mut is = converted.items()?;
        is.retain(|item| item.key.is_none_or(|key| keys.contains(&Some(key.to_vec()))));
        self.same_times(rules.terms.timetable.as_ref(), converted.account, [(&was).into(), (&is).into()])
    }

    fn same_answers_after_calls(
        &mut self,
        account: &str,
        sides: &[State; 2],
        requests: &BTreeSet<(&str, String)>,
        lists: bool,
    ) -> Result<(), Error> {
        let mut compare = |name: &str, request: &str, shown: fn(String) -> String| {
            let [was, is] =
                sides.each_ref().map(|state| Ok::<_, Error>(answer(state, request)?.map(|it| it.map(shown))));
            self.judge_as(
                ["after-calls", name],
                account,
                || format!("query {} after calls", shortened(request)),
                was?,
                is?,
            );
            Ok::<_, Error>(())
        };
        requests.iter().try_for_each(|(name, request)| compare(name, request, identity))?;
        // Rules that keep holds under new keys can list them under the old ones.
        if lists { compare(LISTING, &lists::request(account, None), ids_only) } else { Ok(()) }
    }

    /// Compares an account that was converted `later` than the calls with the one that was converted `first`.
    fn same_either_way(
        &mut self,
        rules: Rules,
        (account, old): (&str, &State),
        [later, first]: [Option<Opened>; 2],
        requests: &BTreeSet<(&str, String)>,
    ) -> Result<(), Error> {
        if later.iter().chain(&first).any(|side| side.is_parked) {
            return Ok(());
        }
        let Some(description) = &rules.terms.new else {
            return later
                .zip(first)
                .map_or(Ok(()), |sides| self.same_added_answers(old, sides.into(), requests));
        };
        let [later, first] = [later, first].map(|side| side.map_or(Ok(Vec::new()), |side| side.items()));
        for problem in description.diverging(account, &later?, &first?) {
            if !self.count(problem.kind.clone(), 1) {
                self.fields.push(finding(account, problem, ""));
            }
        }
        Ok(())
    }

    /// Without a schema, only the fields that are added to answers can be compared in that way.
    fn same_added_answers(
        &mut self,
        old: &State,
        mut sides: [Opened; 2],
        requests: &BTreeSet<(&str, String)>,
    ) -> Result<(), Error> {
        for (name, request) in requests {
            let [later, first] = sides.each_mut().map(|side| side.answer(request, block_of(old)));
            let (Some(Ok(was)), Some(Ok(later)), Some(Ok(first))) = (answer(old, request)?, later?, first?)
            else {
                continue;
            };
            let added =
                [&later, &first].map(|is| Differences::between(&was, is, self.direction).added_fields);
            let answers = [later, first].map(|it| serde_json::from_str::<Value>(&it).unwrap_or_default());
            for field in
                BTreeSet::from_iter(added.concat()).iter().filter(|it| answers[0][it] != answers[1][it])
            {
                let [later, first] = answers.each_ref().map(|it| shortened(&it[field].to_string()));
                let reason = format!(
                    "`{field}` is {first} if the calls follow the upgrade, and {later} if they precede it"
                );
                if !self.count(format!("{name}.{field}-diverges"), 1) {
                    let (account, item) =
                        (sides[0].account.to_owned(), format!("query {}", shortened(request)));
                    self.answers.push(Finding { account, item, reason });
                }
            }
        }
        Ok(())
    }
}

/// A page of holds with only their ids. Their other fields are compared hold by hold.
fn ids_only(page: String) -> String {
    let parsed: Value = serde_json::from_str(&page).unwrap_or_default();
    let Some(holds) = parsed["holds"].as_array() else { return page };
    json!({"holds": Vec::from_iter(holds.iter().map(|row| &row["hold"]))}).to_string()
}
