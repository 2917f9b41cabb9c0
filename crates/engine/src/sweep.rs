//! The sweep: moves the cursor in steps of fixed weight, and stores what it passes in the new layout.

use crate::{
    Conversion, Converter, Cursor, Fault, Migration, Parked, Pause, System,
    item::Item,
    records::{self, Changes},
    weight,
};
use stepwise_state::{Limit, Range, Rewriter, Tree, Verdict};
use stepwise_types::{Height, Layout, Phase, limits::MAX_PARKED};

/// The state of a block after some number of steps.
#[derive(Clone)]
pub(crate) struct Stage {
    pub tree: Tree,
    pub system: System,
    /// The weight of the steps so far.
    pub weight: u64,
    /// The items that they passed.
    pub visited: u64,
    /// About how many bytes of items they wrote. No result depends on it.
    pub bytes: u64,
}

/// What all steps of one block share.
pub(crate) struct Sweep<'a> {
    pub conversion: &'a Conversion,
    pub step_weight: u64,
    pub height: Height,
}

impl Sweep<'_> {
    /// Whether the rules allow another step after `stage`, which is step number `steps`.
    pub fn can_step(&self, stage: &Stage, steps: u32) -> bool {
        stage.system.open_migration().is_some_and(|Migration { progress, ceiling, .. }| {
            progress.phase == Phase::Migrating
                && ceiling.steps.is_none_or(|most| steps < most)
                && ceiling.items.is_none_or(|most| stage.visited < most)
                && stage.weight + self.step_weight <= weight::sweep_share(stage.system.block_weight)
        })
    }

    /// Runs one step. It ends with the item that spends its weight, so it weighs under two steps.
    pub fn step(&self, before: &Stage) -> Result<Stage, Fault> {
        let mut system = before.system.clone();
        let migration = system.open_migration_mut().ok_or_else(|| broken("a step without a migration"))?;
        let items = migration.ceiling.items.map_or(u64::MAX, |most| most - before.visited);
        let limit = Limit { weight: self.step_weight, items };
        let pass = match migration.retry.take() {
            Some(from) => self.retry_parked(&before.tree, migration, &from, limit)?,
            None => self.advance(&before.tree, migration, limit)?,
        };
        migration.settle(self.height);
        let (weight, visited) = (before.weight + pass.weight, before.visited + pass.visited);
        Ok(Stage { tree: pass.tree, system, weight, visited, bytes: before.bytes + pass.bytes })
    }

    fn advance(&self, tree: &Tree, migration: &mut Migration, limit: Limit) -> Result<Pass, Fault> {
        let (range, from) =
            migration.cursor.position().ok_or_else(|| broken("old items lie behind the cursor"))?;
        let pass = tree.rewrite(range, from, limit, || self.worker(range))?;
        migration.cursor = Cursor::after(range, pass.next);

        let parked = pass.flagged.len() as u64;
        let progress = &mut migration.progress;
        progress.remaining = (progress.remaining.checked_sub(pass.replaced + parked))
            .ok_or_else(|| broken("more old items are stored than were counted"))?;
        progress.swept += pass.replaced;
        progress.parked += parked;
        if parked > 0 && progress.parked > MAX_PARKED {
            migration.pause = Some(Pause::TooManyParked);
        }

        let mut changes = Changes::default();
        for (key, reason) in pass.flagged {
            changes.parked(&key, Some(&describe(tree, range, &key, reason)?));
        }
        Ok(Pass {
            tree: changes.apply(&pass.tree)?,
            weight: pass.weight,
            visited: pass.visited,
            bytes: pass.bytes,
        })
    }

    /// Gives parked items to the converters again, one by one: they are few and scattered.
    fn retry_parked(
        &self,
        tree: &Tree,
        migration: &mut Migration,
        from: &[u8],
        limit: Limit,
    ) -> Result<Pass, Fault> {
        let mut pass = Pass { tree: tree.clone(), weight: 0, visited: 0, bytes: 0 };
        let mut changes = Changes::default();
        for record in records::parked(tree, from) {
            let (key, parked) = record?;
            if pass.weight >= limit.weight || pass.visited >= limit.items {
                migration.retry = Some(key);
                break;
            }
            let range = if parked.entry.is_some() { Range::Entries } else { Range::Headers };
            let one = pass.tree.rewrite(range, &key, Limit { items: 1, ..limit }, || self.worker(range))?;
            match one.flagged.into_iter().next() {
                Some((_, reason)) => changes.parked(&key, Some(&Parked { reason, ..parked })),
                None if one.replaced == 1 => {
                    changes.parked(&key, None);
                    migration.progress.parked -= 1;
                    migration.progress.swept += 1;
                }
                None => return Err(broken("a parked item is not stored in the old layout")),
            }
            pass.tree = one.tree;
            pass.weight += (one.weight + weight::RANDOM_READ + weight::RANDOM_WRITE).min(self.step_weight);
            pass.visited += 1;
            pass.bytes += one.bytes;
        }
        Ok(Pass { tree: changes.apply(&pass.tree)?, ..pass })
    }

    fn worker(&self, range: Range) -> Result<Worker, Fault> {
        let converter = self.conversion.converter()?;
        Ok(Worker { converter, range, to: self.conversion.to(), step_weight: self.step_weight })
    }
}

struct Pass {
    tree: Tree,
    weight: u64,
    visited: u64,
    bytes: u64,
}

struct Worker {
    converter: Converter,
    range: Range,
    to: Layout,
    step_weight: u64,
}

impl Rewriter for Worker {
    type Note = String;
    type Error = Fault;

    fn item(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<String>), Fault> {
        let item = Item::parse(self.range, key, value)?;
        let mut weight = weight::SCAN + weight::of_bytes(key.len() + value.len());
        let mut verdict = Verdict::Keep;
        if item.layout != self.to {
            let converted = self.converter.convert(&item, out)?;
            weight += converted.weight;
            verdict = converted.failure.map_or(Verdict::Replace, Verdict::Flag);
        }
        // No item outweighs a step, so none can be too heavy for every block.
        Ok((weight.min(self.step_weight), verdict))
    }
}

/// Names a failed item by its account's id, which only the header stores.
pub(crate) fn describe(tree: &Tree, range: Range, key: &[u8], reason: String) -> Result<Parked, Fault> {
    let missing = || broken("a failed item or its header is missing");
    let value = tree.get(range, key)?.ok_or_else(missing)?;
    let item = Item::parse(range, key, &value)?;
    let header = tree.get(Range::Headers, item.account_key)?.ok_or_else(missing)?;
    let (account, _) = Item::parse(Range::Headers, item.account_key, &header)?.account()?;
    Ok(Parked { account: account.to_owned(), entry: item.entry.map(<[u8]>::to_vec), reason })
}

fn broken(reason: &str) -> Fault {
    Fault::Inconsistent(reason.to_owned())
}
