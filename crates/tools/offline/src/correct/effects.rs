//! Holds what a correcting call writes against the versions that it was given.
//!
//! A correction's root fixes only its calls. What they do is up to the module.

use super::calls::{Bytes, Record};
use crate::{Error, Findings, compare::shortened};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::{Bodies, State};
use stepwise_inspect::{Description, Item};
use stepwise_vm::Instance;

/// What calls of a correction have done.
#[derive(Default)]
pub struct Effects {
    /// The records that end as no rule of a correction explains, by the kind that `--accept` takes.
    odd: BTreeMap<String, Findings>,
    /// The records that calls had changed, so that the module merged them.
    pub merged: u64,
    /// The calls whose records could not be read beforehand.
    pub unread: u64,
}

impl Effects {
    /// Those of a call that wrote `writes` under the code of `after`. It ran on `state` with the `earlier` writes.
    pub fn of(
        call: &str,
        writes: &Bodies,
        (state, earlier): (&State, &Bodies),
        (after, description): (&State, Option<&Description>),
    ) -> Result<Self, Error> {
        let mut records = BTreeMap::from_iter(Record::all_in(call).into_iter().map(|it| (it.name(), it)));
        let names = BTreeSet::from_iter(records.keys().chain(writes.keys()));
        let Some(mut now) = state.bodies(names.iter().copied().filter(|name| !earlier.contains_key(name)))?
        else {
            return Ok(Self { unread: 1, ..Self::default() });
        };
        now.extend(names.into_iter().filter_map(|name| Some((name.clone(), earlier.get(name)?.clone()))));

        let is_changed =
            |record: &Record| record.written || body(&record.wrong) != now[&record.name()].as_deref();
        // A changed entry may be counted in its header.
        let changed = records.values().filter(|record| record.key.is_some() && is_changed(record));
        let adjusted = BTreeSet::from_iter(changed.map(|record| (record.account.clone().into_bytes(), None)));
        let (mut effects, mut exporter) = (Self::default(), after.runtime()?.instance()?);
        for (name, was) in &now {
            let (was, is) = (was.as_deref(), writes.get(name).unwrap_or(was).as_deref());
            let (is_named, record) = match records.remove(name) {
                Some(record) => (true, record),
                None => (false, Record::needing_nothing(name, was)),
            };
            if is_changed(&record) || adjusted.contains(name) {
                effects.merged += 1;
                let mut merge = Self::default();
                merge.check_merge(&record, was, is, &mut exporter)?;
                // Invariants judge the counts in a header that is adjusted.
                if let Some(description) =
                    description.filter(|_| merge.odd.is_empty() && !adjusted.contains(name))
                {
                    merge.check_merged_fields(&record, [was, is], description);
                }
                effects.add(merge);
            } else if is != body(&record.right) {
                match is_named {
                    true => effects.note(
                        "untouched",
                        "",
                        &record,
                        "no call had changed it, and it does not get its right version",
                    ),
                    false => effects.note("unnamed", "", &record, "it needs no correction, and is changed"),
                }
            }
        }
        Ok(effects)
    }

    /// Where a wrong field has changed since H, only the author knows whether calls set it or counted on. The
    /// other fields have one right value.
    fn check_merge(
        &mut self,
        record: &Record,
        was: Option<&[u8]>,
        is: Option<&[u8]>,
        exporter: &mut Instance,
    ) -> Result<(), Error> {
        let versions = [body(&record.wrong), body(&record.right), was, is];
        let [Some(wrong), Some(right), Some(was), Some(is)] = versions else {
            match versions {
                [Some(_), _, None, Some(_)] => {
                    self.note("merged", "-added", record, "calls had removed it, and it is back")
                }
                [_, Some(_), Some(_), None] => {
                    self.note("merged", "-gone", record, "calls had written it, and it is removed")
                }
                _ => {}
            }
            return Ok(());
        };
        let mut row = |version| {
            let row =
                exporter.export(&record.account, body(&record.key), version)?.result.unwrap_or_default();
            Ok::<Map<String, Value>, Error>(serde_json::from_str(&row).unwrap_or_default())
        };
        let rows = [row(wrong)?, row(right)?, row(was)?, row(is)?];
        for field in BTreeSet::from_iter(rows.iter().flat_map(Map::keys)) {
            let [wrong, right, was, is] = rows.each_ref().map(|row| row.get(field).unwrap_or(&Value::Null));
            // An entry may be another one under the same key.
            let expected = match () {
                () if wrong == right => was,
                () if wrong == was && record.subject() != "entry" => right,
                () => continue,
            };
            if is != expected {
                let [is, expected] = [is, expected].map(|value| shortened(&value.to_string()));
                self.note(
                    "merged",
                    &format!(".{field}"),
                    record,
                    &format!("`{field}` becomes {is}, not {expected}"),
                );
            }
        }
        Ok(())
    }

    /// The same for the stored fields, which a row need not show.
    fn check_merged_fields(
        &mut self,
        record: &Record,
        [was, is]: [Option<&[u8]>; 2],
        description: &Description,
    ) {
        let [Some(wrong), Some(right), Some(was), Some(is)] =
            [body(&record.wrong), body(&record.right), was, is]
        else {
            return;
        };
        let differing = |one, other| {
            let [one, other] = [one, other].map(|version| [Item { key: body(&record.key), body: version }]);
            BTreeSet::from_iter(
                description.differing(&record.account, &one, &other).into_iter().map(|it| it.kind),
            )
        };
        let (wrong_fields, changed) = (differing(wrong, right), differing(wrong, was));
        let mut odd = &differing(was, is) - &wrong_fields;
        if record.subject() != "entry" {
            odd.extend(&(&wrong_fields - &changed) & &differing(right, is));
        }
        for field in odd {
            let reason = format!("`{field}` gets neither its right value nor the one that calls gave it");
            self.note("merged", field.trim_start_matches(record.subject()), record, &reason);
        }
    }

    fn note(&mut self, how: &str, suffix: &str, record: &Record, reason: &str) {
        self.odd
            .entry(format!("{how}-{}{suffix}", record.subject()))
            .or_default()
            .push(record.finding(reason));
    }

    pub fn add(&mut self, other: Self) {
        other.odd.into_iter().for_each(|(kind, found)| self.odd.entry(kind).or_default().merge(found));
        self.merged += other.merged;
        self.unread += other.unread;
    }

    /// A sentence for each kind that is not `accepted`. `whose` names the correction.
    pub fn problems(&self, whose: &str, accepted: &[String]) -> Vec<String> {
        let describe = |(kind, found): (&String, &Findings)| {
            let found = found.problem(&format!("records that {whose} writes wrongly"))?;
            Some(format!("{found}. If that is meant, give --accept {kind}"))
        };
        self.odd.iter().filter(|(kind, _)| !accepted.contains(kind)).filter_map(describe).collect()
    }

    /// What no rule decides.
    pub fn not_covered(&self, whose: &str) -> impl Iterator<Item = String> + use<> {
        let Self { merged, unread, .. } = self;
        let merged = (*merged > 0).then(|| {
            format!(
                "how {whose} merges a wrong field that calls have changed, or a changed entry's wrong field, but for \
                 money and invariants (merged records: {merged})"
            )
        });
        let unread = (*unread > 0).then(|| {
            format!("what {unread} calls of {whose} write, as an account is parked or waits for its fold")
        });
        merged.into_iter().chain(unread)
    }
}

fn body(bytes: &Option<Bytes>) -> Option<&[u8]> {
    bytes.as_ref().map(|bytes| &bytes.0[..])
}
