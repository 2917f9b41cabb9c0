//! The sweep: moves the cursor, and stores what it passes in the new layout.
//!
//! Up to protocol 5 a block takes steps of fixed weight. From 6 on it takes a [chunk](super::chunk) of the same work.

use crate::{
    Conversion, Fault, Job, Migration, Parked, Pause, State, System, Unfolded,
    item::{Item, account_key},
    migration::Count,
    migration::fold::End,
    migration::handovers::Handovers,
    migration::order::Work,
    migration::stager::{Adopted, Table},
    migration::unit::{Left, Pass, Sums, Unit, Units, stored},
    records::{self, Changes},
    registers::{Entering, Filed, Sorted},
    weight,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};
use stepwise_state::{Extent, Limit, Range, Tree};
use stepwise_types::{Height, Position, limits::MAX_PARKED};

/// The most steps in a block that can weigh less than a whole one.
const SHORT_STEPS: u64 = 3;

/// The state of a block after some number of steps.
#[derive(Clone)]
pub(crate) struct Stage {
    pub tree: Tree,
    pub system: System,
    pub steps: u32,
    pub position: Position,
    /// The weight of the steps so far.
    pub weight: u64,
    /// The part of that for the turns of large accounts.
    pub turn_weight: u64,
    /// The items that they passed and that count against the ceiling.
    pub visited: u64,
    /// In a chunk: the completed cells that do not make up such an item yet.
    pub uncounted_cells: u64,
    /// About how many bytes of items they wrote. No result depends on it.
    pub bytes: u64,
    pub adopted: Adopted,
    /// In a chunk: the weight of the staged work that would cost a block as much.
    pub burden: u64,
    /// In a chunk: the cells that wait for its end, to be stored as one run.
    cells: Vec<Sorted>,
    /// In a chunk: the same stage once it has ended.
    pub closed: OnceLock<Arc<Stage>>,
    /// Whether its position is in the work on registers.
    pub has_begun_filing: bool,
    /// By their accounts' keys, and only for jobs that have had no turn since it was counted.
    pub left_of_jobs: BTreeMap<[u8; 32], u64>,
}

/// What all steps of one block share.
pub(crate) struct Sweep<'a> {
    pub units: Units<'a>,
    pub height: Height,
    /// What they may adopt.
    pub staged: Arc<Table>,
}

impl System {
    /// Whether the next steps are of a kind that can be staged. Deleting cells is not, and nor is a retry that gives way to jobs.
    pub(crate) fn can_be_staged(&self, step_weight: u64) -> bool {
        self.open_migration().is_some_and(|it| {
            (it.retry.is_none() || it.jobs.all().is_empty() || self.rules().retries_first)
                && (!it.is_filing() || it.whole().is_some() || it.merging(step_weight).is_some())
        })
    }

    /// What a block's steps may weigh before they take weight from its calls. From protocol 6 on, the most that they may.
    pub fn allowance(&self, unit: Unit) -> u64 {
        let quarters = match unit {
            Unit::Item => self.rules().allowance_quarters,
            Unit::Account => self.rules().fold_allowance_quarters,
        };
        (self.block_weight / 4).saturating_mul(quarters)
    }

    /// The most that they may weigh. A quarter of the block weight is always open to calls.
    pub fn chunk_weight(&self, unit: Unit) -> u64 {
        let from_calls = if self.rules().ends_chunks_at_keys { 0 } else { self.block_weight / 4 * 3 };
        self.allowance(unit).saturating_add(from_calls)
    }
}

impl State {
    /// The system state with which the next block starts.
    pub(crate) fn next_system(&self) -> Result<System, stepwise_types::Unsupported> {
        let (mut system, tree) = (self.system().clone(), self.tree());
        system.enact(
            &self.genesis.params,
            self.height() + 1,
            tree.totals(Range::Headers).items + tree.totals(Range::Entries).items,
        )?;
        let opened = system.migration.as_mut().filter(|it| it.enacted_at > self.height());
        if let Some(whole) = opened.and_then(|it| it.filing.as_mut()?.whole.as_mut()) {
            whole.origin = tree.ledger_root();
        }
        Ok(system)
    }

    /// Fails if this program lacks the protocol of the next block.
    pub fn check_next_protocol(&self) -> Result<(), Fault> {
        Ok(self.next_system().map(drop)?)
    }

    /// The most steps that the next block can have, from this state alone.
    pub fn most_steps(&self) -> Result<u32, Fault> {
        let system = self.next_system()?;
        let Some(migration) = system.open_migration() else { return Ok(0) };
        let weight = system.chunk_weight(self.conversion_of(migration)?.unit());
        // A step weighs less than its share only at the end of a range, of the items to retry, of a merge or of the deletions.
        let by_weight = (weight / self.params().step_weight)
            .saturating_add(SHORT_STEPS + if migration.filing.is_some() { 2 } else { 0 });
        Ok(migration.ceiling.steps.unwrap_or(u32::MAX).min(by_weight.try_into().unwrap_or(u32::MAX)))
    }
}

impl Stage {
    /// Before the first step.
    pub fn new(tree: Tree, system: System) -> Result<Self, Fault> {
        let mut stage = Self {
            tree,
            has_begun_filing: system.open_migration().is_some_and(Migration::is_filing),
            system,
            steps: 0,
            position: Position::default(),
            weight: 0,
            turn_weight: 0,
            visited: 0,
            uncounted_cells: 0,
            bytes: 0,
            adopted: Adopted::default(),
            burden: 0,
            cells: Vec::new(),
            closed: OnceLock::new(),
            left_of_jobs: BTreeMap::new(),
        };
        stage.locate().map(|()| stage)
    }

    /// A copy that can go on.
    pub fn reopened(&self) -> Self {
        Self { closed: OnceLock::new(), ..self.clone() }
    }

    /// The weight that its steps leave to the block's calls.
    pub fn call_weight(&self, conversion: Option<&Conversion>) -> u64 {
        if self.system.rules().ends_chunks_at_keys {
            return self.system.block_weight - self.adoption_weight();
        }
        let allowance = conversion.map_or(0, |conversion| self.system.allowance(conversion.unit()));
        self.system.block_weight.saturating_sub(self.weight.saturating_sub(allowance))
    }

    /// Whether a call or a query waits for the next step.
    pub fn is_awaited(&self) -> bool {
        self.system.open_migration().is_some_and(|migration| !migration.jobs.demanded().is_empty())
    }

    pub fn migration(&mut self) -> &mut Migration {
        open(&mut self.system)
    }

    /// Takes the cells of units that have left the old layout.
    fn enter(&mut self, cells: impl Into<Entering>) -> Result<(), Fault> {
        if self.migration().whole().is_some() {
            return Ok(());
        }
        self.cells.extend(cells.into().sorted());
        if self.system.rules().ends_chunks_at_keys { Ok(()) } else { self.store_cells() }
    }

    /// Stores those as one run.
    pub fn store_cells(&mut self) -> Result<(), Fault> {
        let cells = Entering { staged: std::mem::take(&mut self.cells), ..Entering::default() };
        self.bytes += open(&mut self.system).enter(&mut self.tree, cells)?;
        Ok(())
    }

    fn record(&mut self, changes: Changes) -> Result<(), Fault> {
        self.tree = changes.apply(&self.tree)?;
        Ok(())
    }
}

impl Sweep<'_> {
    /// Whether the rules allow another step after `stage`.
    pub fn can_step(&self, stage: &Stage) -> bool {
        let ceiling = stage.system.open_migration().and_then(|migration| migration.ceiling.steps);
        stage.next_work(self.units.unit()).is_some()
            && ceiling.is_none_or(|most| stage.steps < most)
            && stage.weight + self.units.step_weight <= stage.system.chunk_weight(self.units.unit())
    }

    /// Runs one step. It ends with the item that spends its weight, so it weighs under two steps.
    pub fn step(&self, before: &Stage) -> Result<Stage, Fault> {
        let (mut stage, end) = (before.clone(), before.weight + self.units.step_weight);
        stage.steps += 1;
        while let Some(work) = stage.next_work(self.units.unit()) {
            let (earlier, visited) = (stage.tree.clone(), stage.visited);
            let items = stage.migration().ceiling.items.map_or(u64::MAX, |most| most - visited);
            let limit = Limit { weight: end - stage.weight, items };
            match work {
                Work::Retry => self.retry_parked(&mut stage, None, limit)?,
                Work::Turn(job) => self.work_on(&mut stage, job, limit)?,
                Work::Units => self.advance(&mut stage, limit)?,
                Work::Registers | Work::Filing => self.file(&mut stage, limit)?,
            }
            self.list_handovers(&mut stage, &earlier)?;
            stage.migration().settle(self.height);
            if self.units.unit() == Unit::Item || stage.weight >= end {
                break;
            }
        }
        stage.has_begun_filing = stage.migration().is_filing();
        stage.locate().map(|()| stage)
    }

    /// Takes a step of the work on registers.
    pub fn file(&self, stage: &mut Stage, limit: Limit) -> Result<(), Fault> {
        let Stage { tree, system, adopted, .. } = stage;
        let staged = self.staged.merge(tree, open(system), limit, adopted);
        let Filed { weight, visited, bytes } =
            staged.map_or_else(|| open(system).file(&self.units.conversion.plan(), tree, limit), Ok)?;
        (stage.weight, stage.visited, stage.bytes) =
            (stage.weight + weight, stage.visited + visited, stage.bytes + bytes);
        Ok(())
    }

    /// Lists the changes of owner among the headers that were converted since the `earlier` tree.
    pub fn list_handovers(&self, stage: &mut Stage, earlier: &Tree) -> Result<(), Fault> {
        let Some(handovers) = Handovers::of(self.units.conversion, earlier, self.units.step_weight) else {
            return Ok(());
        };
        let mut changes = Changes::default();
        handovers.list_swept(&stage.tree, &mut changes)?;
        stage.record(changes)
    }

    fn advance(&self, stage: &mut Stage, limit: Limit) -> Result<(), Fault> {
        let limit = Limit { weight: limit.weight - self.skip_new_items(stage, limit.weight / 2)?, ..limit };
        let cursor = stage.migration().cursor.clone();
        let (range, from) = cursor.position().ok_or_else(|| broken("old items lie behind the cursor"))?;
        let pass = self.staged.pass(self.units, &stage.tree, (range, from), limit, &mut stage.adopted)?;
        stage.migration().cursor = self.units.unit().cursor_after(range, pass.next.clone());
        let Sums { weight, visited, converted, .. } = pass.sums;
        // Calls may add items ahead of the cursor faster than the ceiling lets it pass them.
        let is_overdue =
            stage.system.rules().overtakes_new_items && stage.migration().is_overdue(self.height);
        let counted = if is_overdue { visited.min(converted + pass.left.len() as u64) } else { visited };
        // A pass that the ceiling has cut short and not yet stopped takes its whole step, so that steps stay few.
        let is_cut_short = visited == limit.items && counted < visited;
        stage.weight += if is_cut_short { weight.max(limit.weight) } else { weight };
        stage.visited += counted;
        self.take(stage, range, pass)
    }

    /// Takes over what a pass under the cursor has made, and what it has left.
    pub fn take(&self, stage: &mut Stage, range: Range, pass: Pass) -> Result<(), Fault> {
        stage.migration().count(pass.sums.converted, Count::Remaining, Count::Swept)?;
        stage.tree = pass.tree;
        stage.enter(pass.cells)?;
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

    /// Moves an overdue cursor past the new items in front of it, whatever the ceiling. Gives the weight, which is
    /// `most` at most.
    fn skip_new_items(&self, stage: &mut Stage, most: u64) -> Result<u64, Fault> {
        if !(stage.system.rules().skips_new_items && stage.migration().is_overdue(self.height)) {
            return Ok(0);
        }
        let (tree, migration, mut spent) = (stage.tree.clone(), stage.migration(), 0);
        let cursor = migration.cursor.clone();
        let Some((range, from)) = cursor.position() else { return Ok(0) };
        for item in tree.items(range, from) {
            let (key, value) = item?;
            migration.cursor = self.units.unit().cursor_after(range, Some(key.to_vec()));
            let weight = weight::of_scan(&key, &value);
            if spent + weight > most || Item::parse(range, &key, &value)?.layout == migration.from {
                break;
            }
            spent += weight;
        }
        stage.weight += spent;
        Ok(spent)
    }

    /// Gives parked items to the converters again, one by one: they are few and scattered.
    pub fn retry_parked(&self, stage: &mut Stage, until: Option<&[u8]>, limit: Limit) -> Result<(), Fault> {
        let (tree, weight, visited) = (stage.tree.clone(), stage.weight, stage.visited);
        let (mut changes, mut cells) = (Changes::default(), Entering::default());
        let from = stage.migration().retry.take().unwrap_or_default();
        for record in records::parked(&tree, &from) {
            let (key, parked) = record?;
            if limit.after(stage.weight - weight, stage.visited - visited).is_spent()
                || until.is_some_and(|until| &key[..] >= until)
            {
                stage.migration().retry = Some(key);
                break;
            }
            let extent = Extent::from(parked.range(), &key);
            let mut one = self.staged.retry(self.units, &stage.tree, extent, limit, &mut stage.adopted)?;
            match one.left.pop().map(|left| left.why) {
                Some(Unfolded::Failed(reason)) => {
                    changes.parked(
                        &key,
                        Some(&Parked { reason: stage.system.rules().stored(reason), ..parked }),
                    );
                }
                Some(Unfolded::Large) => {
                    changes.parked(&key, None);
                    stage.migration().count(
                        self.units.unit().items_at(&tree, &key)?,
                        Count::Parked,
                        Count::Remaining,
                    )?;
                    stage.migration().jobs.add(Job { account: parked.account, is_demanded: false });
                }
                None if one.sums.converted > 0 => {
                    changes.parked(&key, None);
                    stage.migration().count(one.sums.converted, Count::Parked, Count::Swept)?;
                }
                None => return Err(broken("a parked item is not stored in the old layout")),
            }
            stage.tree = one.tree;
            stage.weight += self.units.retry_weight(one.sums.weight);
            stage.visited += 1;
            stage.bytes += one.bytes;
            cells.add(one.cells);
        }
        stage.enter(cells)?;
        stage.record(changes)
    }

    /// What a turn may do, if the block has so much left.
    pub fn limit_of_turn(&self, stage: &Stage, job: &Job, left: Limit) -> Limit {
        Limit {
            weight: if stage.system.rules().turns_are_whole { self.units.step_weight } else { left.weight },
            items: if job.is_demanded { u64::MAX } else { left.items },
        }
    }

    /// Gives a large account its turn.
    pub fn work_on(&self, stage: &mut Stage, job: Job, limit: Limit) -> Result<(), Fault> {
        let key = account_key(&job.account).0;
        let items = Unit::Account.items_at(&stage.tree, &key)?;
        let bookmark = records::bookmark(&stage.tree, &key)?;
        let limit = self.limit_of_turn(stage, &job, limit);
        let turn =
            match self.staged.turn(self.units, &stage.tree, (&key, &bookmark), limit, &mut stage.adopted) {
                Some(turn) => turn,
                None => {
                    let value = stored(&stage.tree, Range::Headers, &key)?;
                    let header = Item::parse(Range::Headers, &key, &value)?;
                    let conversion = self.units.conversion;
                    let turn = conversion.turn(&stage.tree, &header, bookmark, limit, Default::default())?;
                    if stage.adopted.has_grown(&key) {
                        stage.adopted.weight += turn.weight.min(self.units.step_weight);
                    }
                    turn
                }
            };
        let before = std::mem::replace(&mut stage.tree, turn.tree);
        if matches!(turn.end, End::Converted) && stage.migration().filing.is_some() {
            let (old, new) =
                (stored(&before, Range::Headers, &key)?, stored(&stage.tree, Range::Headers, &key)?);
            stage.enter(
                self.units
                    .conversion
                    .converter()?
                    .entering_by_fold(&Item::parse(Range::Headers, &key, &old)?, &new)?,
            )?;
        }
        stage.weight += turn.weight.min(self.units.step_weight);
        stage.turn_weight += turn.weight.min(self.units.step_weight);
        stage.visited += if job.is_demanded { 0 } else { turn.visited };
        stage.bytes += turn.bytes;

        let mut changes = Changes::default();
        changes.bookmark(&key, None);
        let rules = stage.system.rules();
        stage.migration().jobs.end_turn(matches!(turn.end, End::Unfinished(_)), rules);
        stage.left_of_jobs.remove(&key);
        match turn.end {
            End::Unfinished(bookmark) => changes.bookmark(&key, Some(&bookmark)),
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
            let items = self.units.unit().items_at(&stage.tree, &key)?;
            stage.migration().count(items, Count::Remaining, Count::Parked)?;
            let reason = stage.system.rules().stored(reason);
            changes.parked(&key, Some(&describe(&stage.tree, range, &key, reason)?));
        }
        stage.record(changes)?;
        if records::parked(&stage.tree, &[]).nth(MAX_PARKED as usize).transpose()?.is_some() {
            stage.migration().pause.get_or_insert(Pause::TooManyParked);
        }
        Ok(())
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

fn open(system: &mut System) -> &mut Migration {
    system.migration.as_mut().expect("a step has a migration")
}

pub(super) fn broken(reason: &str) -> Fault {
    Fault::Inconsistent(reason.to_owned())
}
