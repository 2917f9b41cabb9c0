//! Finds what a module's conversion would do differently, if the chain ever used it.
//!
//! An item gets the first enacted conversion that succeeds on it. So a module that fixes a conversion
//! which succeeds is never asked, and passes every comparison with the running chain.

use crate::{
    Error, Finding, Findings,
    correct::takes_corrections,
    ledger::{
        reader::{self, Names},
        scan::{Unit, items_in, ledger_items, scan_units},
    },
    meter::Meter,
    traffic::account_query,
};
use serde::Serialize;
use serde_json::{Value, json};
use stepwise_engine::{
    Conversion, Converter, Migration, State,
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
                match converters.compare(unit)? {
                    Verdict::Repaired => found.repaired += 1,
                    Verdict::Differs(_) => found.remaining.push(finding(names.of(&first)?, unit)),
                    Verdict::Same | Verdict::Fails(_) => {}
                }
            }
            meter.add(items_in(&units));
            Ok(found)
        };
        scan_units(tree, rivals.folds(), work, |part| {
            found.repaired += part.repaired;
            found.remaining.merge(part.remaining);
            Ok(())
        })?;
        Ok(found)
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

fn finding(account: &str, unit: &Unit) -> Finding {
    Finding { account: account.to_owned(), item: unit.part(), reason: "the results differ".to_owned() }
}

/// The enacted conversion, and a later module's own.
pub struct Rivals {
    enacted: Conversion,
    own: Conversion,
}

pub struct Converters<'a> {
    rivals: &'a Rivals,
    enacted: Converter,
    own: Converter,
}

/// How the two conversions of one unit compare.
pub enum Verdict {
    Same,
    /// Only the later module converts it.
    Repaired,
    /// The later module fails on it, for this reason.
    Fails(String),
    /// The enacted result, and the later module's.
    Differs([Unit; 2]),
}

impl Rivals {
    /// Nothing, unless `next` converts as the state's latest migration does. After a correction of that, the
    /// conversion that counts as enacted is the correction's.
    pub fn of<'a>(state: &'a State, next: &Runtime) -> Result<Option<(&'a Migration, Self)>, Error> {
        let finished = state.system().latest_correction().filter(|latest| latest.is_finished());
        let Some(migration) = &state.system().migration else { return Ok(None) };
        let rivals = Self::after(state, migration, finished.map(|latest| latest.terms.code_hash), next)?;
        Ok(rivals.map(|rivals| (migration, rivals)))
    }

    /// The same, for a caller that knows the module of the last correction of `migration` that finished.
    pub fn after(
        state: &State,
        migration: &Migration,
        corrected_by: Option<Hash>,
        next: &Runtime,
    ) -> Result<Option<Self>, Error> {
        if (Some(migration.from), migration.to) != (next.manifest().converts_from, next.manifest().layout) {
            return Ok(None);
        }
        let old = state.compiled(&migration.old_code)?;
        let original = state.conversion_of(migration)?;
        let alone = |code: &Runtime| {
            let conversion =
                Conversion::new(old.clone(), code.clone()).counted_by(original.old_definers().to_vec());
            // A module's own holdings for the old layout are used only when it is a repair, so it is also put
            // behind itself as one.
            if code.manifest().audits_previous { conversion.repaired_by(code.clone()) } else { conversion }
        };
        let enacted = match corrected_by {
            Some(code_hash) => alone(&state.compiled(&code_hash)?),
            None => original.clone(),
        };
        Ok(Some(Self { enacted, own: alone(next) }))
    }

    /// Whether either needs whole accounts.
    pub fn folds(&self) -> bool {
        self.enacted.folds() || self.own.folds()
    }

    pub fn converters(&self) -> Result<Converters<'_>, Error> {
        Ok(Converters { rivals: self, enacted: self.enacted.converter()?, own: self.own.converter()? })
    }
}

impl Converters<'_> {
    /// Whether both convert a header, and give different money to pots.
    fn gifts_differ(&mut self, unit: &Unit) -> Result<bool, Error> {
        let header = unit.items().next().expect("a unit has an item")?;
        if !(unit.has_header() && header.layout == self.rivals.own.from() && self.rivals.own.gives()) {
            return Ok(false);
        }
        for converter in [&mut self.enacted, &mut self.own] {
            if converter.convert(&header, &mut Vec::new())?.failure.is_some() {
                return Ok(false);
            }
        }
        Ok(self.enacted.gifts() != self.own.gifts())
    }

    pub fn compare(&mut self, unit: &Unit) -> Result<Verdict, Error> {
        if self.gifts_differ(unit)? {
            return Ok(Verdict::Fails(
                "it gives other money to a pot than the enacted conversion did, and only calls can move that"
                    .into(),
            ));
        }
        let enacted = reader::convert_whole(&mut self.enacted, &self.rivals.enacted, unit)?;
        Ok(match (enacted, reader::convert_whole(&mut self.own, &self.rivals.own, unit)?) {
            (_, Err(reason)) => Verdict::Fails(reason),
            (Err(_), Ok(_)) => Verdict::Repaired,
            (Ok(enacted), Ok(own)) if enacted.bodies()? == own.bodies()? => Verdict::Same,
            (Ok(enacted), Ok(own)) => Verdict::Differs([enacted, own]),
        })
    }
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
            found.push(finding(account, &unit));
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
