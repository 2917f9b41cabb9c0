//! The sweep: moves the cursor in steps of fixed weight, and stores what it passes in the new layout.

use crate::{
    Conversion, Converter, Cursor, Fault, Job, Migration, Parked, Pause, System, Unfolded,
    fold::{self, End},
    item::{Item, account_key},
    migration::Count,
    records::{self, Changes},
    weight,
};
use stepwise_state::{Limit, Range, Rewriter, Rewritten, Tree, Verdict};
use stepwise_types::{Height, Layout, Phase, limits::MAX_PARKED};

/// The state of a block after some number of steps.
#[derive(Clone)]
pub(crate) struct Stage {
    pub tree: Tree,
    pub system: System,
    /// The weight of the steps so far.
    pub weight: u64,
    /// The items that they passed, apart from those of accounts in demand.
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

/// A stretch of one range, converted.
pub(crate) struct Pass {
    pub tree: Tree,
    /// The first key that it did not reach.
    pub next: Option<Vec<u8>>,
    pub weight: u64,
    pub visited: u64,
    pub bytes: u64,
    /// The old items that are no longer stored.
    pub converted: u64,
    pub left: Vec<Left>,
}

/// An item that a pass left in the old layout. In a fold, it is a header and stands for its account.
pub(crate) struct Left {
    pub key: Vec<u8>,
    pub why: Unfolded,
}

impl Stage {
    /// Whether a call or a query waits for the next step.
    pub fn is_awaited(&self) -> bool {
        self.system.open_migration().is_some_and(|migration| !migration.jobs.demanded().is_empty())
    }

    /// An account in demand is converted on access, so neither a pause nor a ceiling on items holds it up.
    fn has_work(&self) -> bool {
        let sweeps = |Migration { progress, ceiling, .. }: &Migration| {
            progress.phase == Phase::Migrating && ceiling.items.is_none_or(|most| self.visited < most)
        };
        self.is_awaited() || self.system.open_migration().is_some_and(sweeps)
    }

    fn migration(&mut self) -> &mut Migration {
        self.system.migration.as_mut().expect("a step has a migration")
    }

    fn record(&mut self, changes: Changes) -> Result<(), Fault> {
        self.tree = changes.apply(&self.tree)?;
        Ok(())
    }
}

impl Sweep<'_> {
    /// Whether the rules allow another step after `stage`, which is step number `steps`.
    pub fn can_step(&self, stage: &Stage, steps: u32) -> bool {
        let ceiling = stage.system.open_migration().and_then(|migration| migration.ceiling.steps);
        stage.has_work()
            && ceiling.is_none_or(|most| steps < most)
            && stage.weight + self.step_weight <= weight::sweep_share(stage.system.block_weight)
    }

    /// Runs one step. It ends with the item that spends its weight, so it weighs under two steps.
    pub fn step(&self, before: &Stage) -> Result<Stage, Fault> {
        let (mut stage, end) = (before.clone(), before.weight + self.step_weight);
        loop {
            let (visited, weight) = (stage.visited, end - stage.weight);
            let migration = stage.migration();
            let limit =
                Limit { weight, items: migration.ceiling.items.map_or(u64::MAX, |most| most - visited) };
            if let Some(job) = migration.jobs.all().first().cloned() {
                self.work_on(&mut stage, job, limit)?;
            } else if let Some(from) = migration.retry.take() {
                self.retry_parked(&mut stage, &from, limit)?;
            } else {
                self.advance(&mut stage, limit)?;
            }
            stage.migration().settle(self.height);
            if !self.conversion.folds() || stage.weight >= end || !stage.has_work() {
                return Ok(stage);
            }
        }
    }

    fn advance(&self, stage: &mut Stage, limit: Limit) -> Result<(), Fault> {
        let cursor = stage.migration().cursor.clone();
        let (range, from) = cursor.position().ok_or_else(|| broken("old items lie behind the cursor"))?;
        let pass = self.pass(&stage.tree, range, from, limit)?;
        stage.migration().cursor = match Cursor::after(range, pass.next) {
            Cursor::Entries(_) if self.conversion.folds() => Cursor::End,
            cursor => cursor,
        };
        stage.migration().count(pass.converted, Count::Remaining, Count::Swept)?;
        stage.tree = pass.tree;
        stage.weight += pass.weight;
        stage.visited += pass.visited;
        stage.bytes += pass.bytes;

        let mut failed = Vec::new();
        for Left { key, why } in pass.left {
            match why {
                Unfolded::Failed(reason) => failed.push((key, reason)),
                // Demand got to it before the cursor, and it failed then.
                Unfolded::Large if records::is_parked(&stage.tree, &key)? => {}
                Unfolded::Large => {
                    let account = describe(&stage.tree, range, &key, String::new())?.account;
                    stage.migration().jobs.add(Job { account, is_demanded: false });
                }
            }
        }
        self.park(stage, range, failed)
    }

    /// Gives parked items to the converters again, one by one: they are few and scattered.
    fn retry_parked(&self, stage: &mut Stage, from: &[u8], limit: Limit) -> Result<(), Fault> {
        let (tree, weight, visited) = (stage.tree.clone(), stage.weight, stage.visited);
        let mut changes = Changes::default();
        for record in records::parked(&tree, from) {
            let (key, parked) = record?;
            if stage.weight - weight >= limit.weight || stage.visited - visited >= limit.items {
                stage.migration().retry = Some(key);
                break;
            }
            let range = if parked.entry.is_some() { Range::Entries } else { Range::Headers };
            let mut one = self.pass(&stage.tree, range, &key, Limit { items: 1, ..limit })?;
            match one.left.pop().map(|left| left.why) {
                Some(Unfolded::Failed(reason)) => changes.parked(&key, Some(&Parked { reason, ..parked })),
                Some(Unfolded::Large) => {
                    changes.parked(&key, None);
                    stage.migration().count(self.items_at(&tree, &key)?, Count::Parked, Count::Remaining)?;
                    stage.migration().jobs.add(Job { account: parked.account, is_demanded: false });
                }
                None if one.converted > 0 => {
                    changes.parked(&key, None);
                    stage.migration().count(one.converted, Count::Parked, Count::Swept)?;
                }
                None => return Err(broken("a parked item is not stored in the old layout")),
            }
            stage.tree = one.tree;
            stage.weight += (one.weight + weight::RANDOM_READ + weight::RANDOM_WRITE).min(self.step_weight);
            stage.visited += 1;
            stage.bytes += one.bytes;
        }
        stage.record(changes)
    }

    /// Gives a large account its turn.
    fn work_on(&self, stage: &mut Stage, job: Job, limit: Limit) -> Result<(), Fault> {
        let key = account_key(&job.account).0;
        let (value, items) = (stored(&stage.tree, Range::Headers, &key)?, self.items_at(&stage.tree, &key)?);
        let (header, bookmark) =
            (Item::parse(Range::Headers, &key, &value)?, records::bookmark(&stage.tree, &key)?);
        let limit = if job.is_demanded { Limit { items: u64::MAX, ..limit } } else { limit };
        let turn = self.conversion.converter()?.turn(&stage.tree, &header, bookmark, limit)?;
        stage.tree = turn.tree;
        stage.weight += turn.weight.min(self.step_weight);
        stage.visited += if job.is_demanded { 0 } else { turn.visited };
        stage.bytes += turn.bytes;

        let mut changes = Changes::default();
        changes.bookmark(&key, None);
        stage.migration().jobs.remove(&job.account);
        match turn.end {
            End::Unfinished(bookmark) => {
                changes.bookmark(&key, Some(&bookmark));
                stage.migration().jobs.add(job);
            }
            End::Converted if job.is_demanded => {
                stage.migration().count(items, Count::Remaining, Count::OnAccess)?
            }
            End::Converted => stage.migration().count(items, Count::Remaining, Count::Swept)?,
            End::Failed(reason) => self.park(stage, Range::Headers, vec![(key.to_vec(), reason)])?,
        }
        stage.record(changes)
    }

    /// Lists and counts items that no converter succeeds on, each with its reason.
    fn park(&self, stage: &mut Stage, range: Range, failed: Vec<(Vec<u8>, String)>) -> Result<(), Fault> {
        if failed.is_empty() {
            return Ok(());
        }
        let mut changes = Changes::default();
        for (key, reason) in failed {
            let items = self.items_at(&stage.tree, &key)?;
            stage.migration().count(items, Count::Remaining, Count::Parked)?;
            changes.parked(&key, Some(&describe(&stage.tree, range, &key, reason)?));
        }
        stage.record(changes)?;
        if records::parked(&stage.tree, &[]).nth(MAX_PARKED as usize).transpose()?.is_some() {
            stage.migration().pause.get_or_insert(Pause::TooManyParked);
        }
        Ok(())
    }

    /// The old items that convert together with the one at `key`, itself included.
    fn items_at(&self, tree: &Tree, key: &[u8]) -> Result<u64, Fault> {
        if !self.conversion.folds() {
            return Ok(1);
        }
        let prefix =
            Item::parse(Range::Headers, key, &stored(tree, Range::Headers, key)?)?.entry_prefix(0)?;
        Ok(1 + tree.totals_under(Range::Entries, &prefix)?.items)
    }

    fn pass(&self, tree: &Tree, range: Range, from: &[u8], limit: Limit) -> Result<Pass, Fault> {
        if self.conversion.folds() {
            return fold::pass(self, tree, from, limit);
        }
        let (to, step_weight) = (self.conversion.to(), self.step_weight);
        let worker = || Ok(Worker { converter: self.conversion.converter()?, range, to, step_weight });
        let (pass, failed) = Pass::of(tree.rewrite(range, from, limit, worker)?);
        let left = failed.into_iter().map(|(key, reason)| Left { key, why: Unfolded::Failed(reason) });
        Ok(Pass { left: left.collect(), ..pass })
    }
}

impl Pass {
    /// Takes a rewrite apart into what it replaced and what it flagged.
    pub fn of<N>(rewritten: Rewritten<N>) -> (Self, Vec<(Vec<u8>, N)>) {
        let Rewritten { tree, next, weight, visited, bytes, replaced, flagged } = rewritten;
        (Self { tree, next, weight, visited, bytes, converted: replaced, left: Vec::new() }, flagged)
    }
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
        let mut weight = weight::of_scan(key, value);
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
    let value = stored(tree, range, key)?;
    let item = Item::parse(range, key, &value)?;
    let header = stored(tree, Range::Headers, item.account_key)?;
    let (account, _) = Item::parse(Range::Headers, item.account_key, &header)?.account()?;
    Ok(Parked { account: account.to_owned(), entry: item.entry.map(<[u8]>::to_vec), reason })
}

fn stored(tree: &Tree, range: Range, key: &[u8]) -> Result<bytes::Bytes, Fault> {
    tree.get(range, key)?.ok_or_else(|| broken("an old item or its header is missing"))
}

fn broken(reason: &str) -> Fault {
    Fault::Inconsistent(reason.to_owned())
}
