//! Finds what a module's conversion would do differently, if the chain ever used it.
//!
//! An item gets the first enacted conversion that succeeds on it. So a module that fixes a conversion
//! which succeeds is never asked, and passes every comparison with the running chain.

use super::rivals::{Rivals, Verdict};
use crate::{
    Error, Finding, Findings,
    correct::takes_corrections,
    ledger::{
        large::Large,
        reader::Names,
        scan::{Unit, items_in, ledger_items, scan_units, whole_account},
    },
    meter::Meter,
    traffic::account_query,
};
use serde::Serialize;
use serde_json::{Value, json};
use stepwise_engine::{
    Migration, State,
    item::{self, Item},
};
use stepwise_state::Range;
use stepwise_types::Hash;
use stepwise_vm::{Instance, Runtime};

/// The converted accounts that are rebuilt in the old layout, and the holds of each.
const REBUILT_ACCOUNTS: usize = 2048;
const REBUILT_HOLDS: usize = 8;

/// What becomes of the conversion in a module that follows a migration's first.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Overruled {
    /// The items, or in a fold the accounts, that only this module converts.
    pub repaired: u64,
    /// The unconverted ones that it converts otherwise than an enacted module, which gets them.
    pub remaining: Findings,
    /// The same for a sample of converted accounts, put back into the old layout from their rows.
    pub converted: Findings,
    /// Whether it has the call by which operators correct such records.
    pub takes_corrections: bool,
}

impl Overruled {
    /// Nothing, unless `next` keeps the state's layout and has a conversion to it.
    pub(crate) fn of(state: &State, next: &Runtime) -> Result<Option<Self>, Error> {
        let rivals = Rivals::of(state, next)?;
        rivals.map(|(migration, rivals)| Self::between(state, migration, &rivals, next)).transpose()
    }

    /// What `next` would still convert differently once a correction that the module `by` prepared has run.
    pub(crate) fn left_by(state: &State, by: Hash, next: &Runtime) -> Result<Option<String>, Error> {
        let Some(migration) = state.system().migration.as_ref().filter(|_| by != next.hash()) else {
            return Ok(None);
        };
        if state.code(&by)?.is_none() {
            return Ok(Some("it is not on chain, so the two cannot be compared".to_owned()));
        }
        let Some(rivals) = Rivals::after(state, migration, Some(by), next)? else { return Ok(None) };
        Ok(Self::between(state, migration, &rivals, next)?.differences())
    }

    fn between(state: &State, migration: &Migration, rivals: &Rivals, next: &Runtime) -> Result<Self, Error> {
        let (old, tree) = (state.compiled(&migration.old_code)?, state.tree());
        let (converted, takes_corrections) = (rebuilt_sample(state, &old, rivals)?, takes_corrections(next)?);
        let mut found = Self { converted, takes_corrections, ..Self::default() };
        if !migration.is_open() {
            return Ok(found);
        }
        let meter = Meter::new("comparing conversions", ledger_items(tree), "items");
        let work = |units: Vec<Unit>| {
            let (mut converters, mut names) = (rivals.converters()?, Names::new(tree));
            let mut found = Self::default();
            for unit in &units {
                let first = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
                if first.layout != migration.from {
                    continue;
                }
                if found.count(&converters.compare(unit)?) {
                    found.remaining.push(finding(names.of(&first)?, unit.part()));
                }
            }
            meter.add(items_in(&units));
            Ok(found)
        };
        scan_units(tree, rivals.folds(), work, |large, part| {
            if let Some(account) = large.map(|key| Large::open(tree, key)).transpose()? {
                meter.add(1 + account.entries as u64);
                if account.header_item()?.layout == migration.from
                    && found.count(&rivals.converters()?.compare_large(&account)?)
                {
                    found.remaining.push(finding(&account.name, whole_account(account.entries)));
                }
            }
            found.repaired += part.repaired;
            found.remaining.merge(part.remaining);
            Ok(())
        })?;
        Ok(found)
    }

    /// Counts a repair, and says whether the results differ.
    fn count(&mut self, verdict: &Verdict) -> bool {
        self.repaired += u64::from(matches!(verdict, Verdict::Repaired));
        matches!(verdict, Verdict::Differs(_))
    }

    /// Why enacting the module would not do what its author expects.
    pub fn problem(&self) -> Option<String> {
        let found = self.differences().filter(|_| !self.takes_corrections)?;
        Some(format!(
            "the module's conversion will NOT be used where an enacted one succeeds, so enacting it corrects no \
             record ({found}). See \"When the answers are wrong\" in the runbook. If only the rules should \
             change, keep the enacted conversion"
        ))
    }

    /// What is left to do after enacting a module that can correct records.
    pub fn warning(&self) -> Option<String> {
        let found = self.differences().filter(|_| self.takes_corrections)?;
        Some(format!(
            "enacting the module corrects no record yet ({found}); that takes `stepwise correction`"
        ))
    }

    fn differences(&self) -> Option<String> {
        let remaining = self.remaining.problem("remaining items that it converts differently");
        remaining.or_else(|| self.converted.problem("sampled accounts that it converts differently"))
    }
}

/// [`Overruled`] for a module's bytes.
pub fn overruled(state: &State, code: &[u8]) -> Result<Option<Overruled>, Error> {
    Overruled::of(state, &crate::compile(code)?)
}

fn finding(account: &str, item: String) -> Finding {
    Finding { account: account.to_owned(), item, reason: "the results differ".to_owned() }
}

/// The sweep may have overwritten every record of the kind that a fix is about, such as all headers.
fn rebuilt_sample(state: &State, old: &Runtime, rivals: &Rivals) -> Result<Findings, Error> {
    let (mut importer, mut converters, mut found) =
        (old.instance()?, rivals.converters()?, Findings::default());
    for stored in state.tree().items(Range::Headers, &[]).take(REBUILT_ACCOUNTS) {
        let (key, value) = stored?;
        let account = Item::parse(Range::Headers, &key, &value)?.account()?.0;
        if let Some(unit) = rebuilt(state, &mut importer, account)?
            && let Verdict::Differs(_) = converters.compare(&unit)?
        {
            found.push(finding(account, unit.part()));
        }
    }
    Ok(found)
}

/// An account of the old layout with the balance and the first holds that this one has now.
fn rebuilt(state: &State, importer: &mut Instance, account: &str) -> Result<Option<Unit>, Error> {
    let ask = |request: String| -> Result<Value, Error> {
        Ok(serde_json::from_str(&crate::look_up(state, &request)?.unwrap_or_default()).unwrap_or_default())
    };
    let own = ask(account_query(account))?;
    let page = ask(json!({"holds": {"account": account, "limit": REBUILT_HOLDS}}).to_string())?;
    let holds = page["holds"].as_array().into_iter().flatten().map(
        |row| json!({"account": account, "hold": row["hold"], "amount": row["amount"], "memo": row["memo"]}),
    );
    let rows = [json!({"account": account, "owner": own["owner"], "balance": own["balance"]})];
    let (layout, key) = (importer.runtime().manifest().layout, item::account_key(account));
    let (mut header, mut entries) = (None, Vec::new());
    for row in rows.into_iter().chain(holds) {
        let Ok(imported) = importer.import(header.as_deref(), &row.to_string())?.result else { continue };
        header = Some(imported.header);
        entries.extend(imported.entry.map(|(sub_key, body)| {
            (item::entry_key(&key, 0, &sub_key), item::entry_value(layout, &body).into())
        }));
    }
    entries.sort();
    Ok(header.map(|body| Unit {
        range: Range::Headers,
        first: (key.0.to_vec(), item::header_value(layout, 0, account, &body).into()),
        entries: Some(entries),
    }))
}
