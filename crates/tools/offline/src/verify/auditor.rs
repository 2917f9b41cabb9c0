//! Runs finalized blocks through the engine and, during a migration, through the offline reference.

use super::{
    Audit, CorrectionAudit, Enactment, EnactmentKind, Meaning, MigrationAudit, meaning::Judging,
    meaning::Modules, modules, opening::Opening,
};
use crate::{
    Converted, Error, Money, Totals,
    compare::{Comparison, Invariants, Review, code, description_of, keeps_invariants},
    correct::takes_corrections,
    folder::Folder,
    ledger::{reader::Logic, scan::items_of_layout},
    migrate::{
        one_shot::recount,
        reference::{Reference, Spill, room_to_convert},
        totals::{Sums, Supplies},
    },
    remote::Unusable,
    report::counters,
};
use std::thread::Scope;
use stepwise_engine::State;
use stepwise_state::Scratch;
use stepwise_types::{Block, Hash, Header, Height, Phase, Seal};
use stepwise_vm::Runtime;

/// The state of an audit between two blocks.
pub struct Auditor<'r, 's, 'a> {
    state: State,
    spill: Spill,
    scope: &'s Scope<'s, 'a>,
    /// A migration whose reference is still being built. The report lacks it until then.
    opening: Option<(Opening<'s>, State)>,
    /// Present while a migration is open, which is then the last of the report.
    reference: Option<Reference>,
    /// As of H-1 of the last migration.
    supplies: Supplies,
    /// The items that it has to convert, as the audit has counted them.
    old_items: u64,
    /// The last block that changes the code or works on a migration.
    last: Height,
    /// Where the invariants were last checked.
    checked: Option<Height>,
    /// If the running code misreads records, the last module of its layout that did not, and what differs.
    misreading: Option<(Hash, Vec<String>)>,
    scratch: &'a Folder,
    accepted: &'a [String],
    report: &'r mut Audit,
}

impl<'r, 's, 'a> Auditor<'r, 's, 'a> {
    /// Starts after `state`, which is stored in `store`.
    pub fn new(
        state: State,
        store: Scratch,
        last: Height,
        (scratch, scope): (&'a Folder, &'s Scope<'s, 'a>),
        accepted: &'a [String],
        report: &'r mut Audit,
    ) -> Self {
        report
            .corrections
            .extend(state.system().open_correction().map(|it| CorrectionAudit::new(&state, it)));
        Self {
            state,
            spill: Spill::new(store),
            scope,
            opening: None,
            reference: None,
            supplies: Supplies::default(),
            old_items: 0,
            last,
            checked: None,
            misreading: None,
            scratch,
            accepted,
            report,
        }
    }

    /// Checks the next block.
    pub fn run(&mut self, (block, seal): &(Block, Option<Seal>)) -> Result<(), Unusable> {
        self.enact()?;
        let opening = &mut self.opening;
        let mut reached = |position: &_| opening.iter_mut().for_each(|it| it.0.lead.reached(position));
        let next = match self.spill.apply(self.state.draft()?, block, &mut reached) {
            Ok(applied) => applied.state,
            Err(wrong @ Unusable::False(_)) => return self.settle().and(Err(wrong)),
            Err(error) => return Err(error),
        };
        self.follow_correction(&next);
        for sequence in self.state.system().ballots.sequence..next.system().ballots.sequence {
            self.report.decisions.extend(next.decision(sequence)?);
        }
        self.state = next;
        self.report.blocks_replayed += 1;
        self.report.replayed_height = block.header.height;
        self.report.transactions_replayed += block.body.transactions.len() as u64;
        let is_sweeping = block.header.migration.phase == Phase::Migrating;
        if let Some((opening, _)) = &mut self.opening
            && is_sweeping
            && opening.put_off(block)?
        {
            return Ok(());
        }
        self.settle()?;
        self.replay(block, &self.state.runtime()?)?;
        if self.reference.is_some() && block.header.migration.phase == Phase::Finished {
            self.close(&block.header, seal.clone())?;
        }
        Ok(())
    }

    /// Runs a block's calls on the reference, if there is one.
    fn replay(&mut self, block: &Block, runtime: &Runtime) -> Result<(), Unusable> {
        if let Some(reference) = &mut self.reference {
            reference.apply(block, runtime)?.map_err(Unusable::False)?;
            self.migration().items = block.header.migration;
        }
        Ok(())
    }

    /// Waits for a reference that is being built, and brings it up to date. No other code is enacted until then.
    fn settle(&mut self) -> Result<(), Unusable> {
        let Some((opening, before)) = self.opening.take() else { return Ok(()) };
        let ((meaning, built), mut blocks) = opening.finish()?;
        self.begin(&before, meaning, built)?;
        let runtime = before.as_enacted()?.runtime()?;
        blocks.try_for_each(|block| self.replay(&block?, &runtime))
    }

    fn judging(&self) -> Judging<'_> {
        Judging { accepted: self.accepted, scratch: self.scratch }
    }

    /// Opens the report of the migration that follows `before`.
    fn begin(
        &mut self,
        before: &State,
        meaning: Meaning,
        (reference, converted): (Reference, Converted),
    ) -> Result<(), Error> {
        let (from, to) = (before.system().layout, before.as_enacted()?.system().layout);
        self.old_items = if to < from { items_of_layout(before.tree(), from)? } else { converted.items };
        (self.reference, self.supplies) = (Some(reference), Supplies::of(before)?);
        self.report.migrations.push(MigrationAudit {
            from,
            to,
            enactment_height: before.height() + 1,
            finish_height: None,
            return_height: None,
            ledger_root_before: before.header().ledger_root,
            conversions: vec![converted],
            meaning,
            last_modules: None,
            money: None,
            items: Default::default(),
            counts_close: false,
            offline_root: None,
            ledger_root: None,
            headers: Vec::new(),
            seal: None,
        });
        Ok(())
    }

    /// Notes a correction that `next` starts, or how far the latest has come.
    fn follow_correction(&mut self, next: &State) {
        let earlier = self.state.system().correction.as_ref();
        let Some(latest) = next.system().correction.as_ref().filter(|it| Some(*it) != earlier) else {
            return;
        };
        match self.report.corrections.last_mut().filter(|last| last.progress.terms == latest.terms) {
            Some(last) => (last.progress, last.last_height) = (latest.clone(), next.height()),
            None => self.report.corrections.push(CorrectionAudit::new(next, latest)),
        }
    }

    /// Whether a correction is under way, or the running code could start one.
    pub fn awaits_correction(&self) -> Result<bool, Error> {
        let system = self.state.system();
        Ok(system.open_correction().is_some()
            || system.migration.is_some() && takes_corrections(&self.state.runtime()?)?)
    }

    pub fn height(&self) -> Height {
        self.state.height()
    }

    /// The state after that block.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Records the code that the next block enacts, if any, and has the reference convert with it.
    fn enact(&mut self) -> Result<(), Unusable> {
        let (state, height) = (self.state.clone(), self.state.height() + 1);
        let Some(pending) =
            state.system().pending.as_ref().filter(|pending| pending.upgrade.height == height)
        else {
            return Ok(());
        };
        self.settle()?;
        let code_hash = pending.upgrade.code_hash;
        let logic = Logic::of_next_block(&state)?;
        let (from, to) = (state.system().layout, pending.upgrade.layout);
        let kind = match state.system().open_migration() {
            _ if to < from => EnactmentKind::Return,
            None if from != to => EnactmentKind::Migration,
            Some(open) if pending.converts_from == Some(open.from) => EnactmentKind::Repair,
            _ => EnactmentKind::LogicOnly,
        };
        let authorization = state.decision(pending.sequence)?;
        let authorization =
            authorization.ok_or_else(|| Error::Fault("an upgrade has no motion".to_owned()))?;
        match kind {
            EnactmentKind::Migration => self.end_layout()?,
            EnactmentKind::Return => {
                self.replace_misreading();
                modules::judge(&state, true, self.accepted, self.report)?;
            }
            EnactmentKind::Repair | EnactmentKind::LogicOnly => self.compare_rules()?,
        }
        let replaces = state.system().code_hash;
        let review = match kind {
            EnactmentKind::Return => Review::default(),
            _ => Review::of(&code(&state, &replaces)?, &code(&state, &code_hash)?)?,
        };
        self.report.upgrades.push(Enactment {
            height,
            kind,
            code_hash,
            replaces,
            review,
            mended: Vec::new(),
            authorization,
        });

        if from != to {
            self.scratch.grow(room_to_convert(state.tree(), &logic)?)?;
            if kind == EnactmentKind::Return {
                let (meaning, built) = (Meaning::of_return(&state, self.judging())?, self.turn_back(&logic)?);
                self.begin(&state, meaning, built)?;
            } else {
                let modules = Modules::first(&state, code_hash)?;
                let opening =
                    Opening::start(self.scope, (state.clone(), logic, modules), self.accepted, self.scratch)?;
                self.opening = Some((opening, state));
            }
        } else if kind == EnactmentKind::Repair
            && self.migration().conversions.last().is_some_and(|last| last.failing.count > 0)
            && let Some(earlier) = self.reference.take()
        {
            // No call has touched an item that failed, so it converts now as it would have at H.
            let (reference, converted) =
                Reference::build(&state, earlier.tree(), &logic, self.scratch, None)?;
            earlier.discard(self.scratch)?;
            self.reference = Some(reference);
            self.migration().conversions.push(converted);
        }
        Ok(())
    }

    /// Compares every record under the code of the same layout that the next block enacts, and under the last sound one.
    fn compare_rules(&mut self) -> Result<(), Error> {
        // After a faulty migration none is sound. Its last module is then held against the old layout's.
        let migration = self.report.migrations.last().filter(|it| !it.is_return());
        if migration.is_some_and(|it| it.meaning.problems(String::new()).next().is_some()) {
            return Ok(());
        }
        let sound = self.replace_misreading().unwrap_or(self.state.system().code_hash);
        let meaning = Meaning::of_rules(&self.state, sound, self.judging())?;
        let found = Vec::from_iter(meaning.problems(format!("the module of height {}", self.height() + 1)));
        let kinds = Vec::from_iter(meaning.changes.iter().filter(|it| !it.1.accepted).map(|it| it.0));
        let found = Vec::from_iter(found.iter().map(|it| format!("{it}; the kinds are {kinds:?}")));
        self.misreading = (!found.is_empty()).then_some((sound, found));
        Ok(())
    }

    /// Lists what the running code misreads as past, and gives the last sound module if it misreads anything.
    fn replace_misreading(&mut self) -> Option<Hash> {
        let (sound, found) = self.misreading.take()?;
        self.report
            .warnings
            .extend(found.iter().map(|it| format!("until later code replaced it, there were {it}")));
        Some(sound)
    }

    /// Reverts every account in one shot. Before F they come from the reference, so the cursor plays no part.
    fn turn_back(&mut self, logic: &Logic) -> Result<(Reference, Converted), Error> {
        let (forward, height) = (self.reference.take(), self.height() + 1);
        let accounts = forward.as_ref().map_or(self.state.tree(), Reference::tree);
        let (reference, reverted) = Reference::build(&self.state, accounts, logic, self.scratch, None)?;
        self.report.problems.extend(reverted.failing.problem("items that cannot return"));
        if let Some(forward) = forward {
            forward.discard(self.scratch)?;
            let [before, after] =
                [&self.migration().conversions[0], &reverted].map(|it| it.totals.before.clone());
            let money = Money::between(
                Totals { before, after },
                [&self.supplies, &Supplies::of(&self.state)?],
                &self.state.runtime()?,
            );
            self.migration().money = Some(money);
        }
        self.report.migrations.last_mut().into_iter().for_each(|it| it.return_height = Some(height));
        Ok((reference, reverted))
    }

    /// Judges what the upgrades of one layout have left, before the next migration begins or the audit ends.
    fn end_layout(&mut self) -> Result<(), Error> {
        if self.report.upgrades.is_empty() {
            return Ok(());
        }
        self.report.problems.extend(self.misreading.take().into_iter().flat_map(|(_, found)| found));
        modules::judge(&self.state, false, self.accepted, self.report)?;
        if self.checked != Some(self.height()) {
            self.check_invariants(|found, of| found.every_invariant(of, |_| Ok(())))?;
        }
        self.note_last_modules()
    }

    fn check_invariants<T>(
        &mut self,
        check: impl FnOnce(&mut Comparison, Invariants) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (logic, description) = (Logic::of(&self.state)?, description_of(&self.state)?);
        let (mut found, when) =
            (Comparison::accepting(self.accepted), format!(" at height {}", self.height()));
        let (tree, description) = (self.state.tree(), description.as_ref());
        let hosted = check(&mut found, Invariants { tree, logic: &logic, description, when: &when })?;
        self.report.broken_invariants.merge(found.invariants);
        self.report.invariant_changes.extend(found.changes);
        self.checked = Some(self.height());
        Ok(hosted)
    }

    /// Records what stands of the last migration.
    fn note_last_modules(&mut self) -> Result<(), Error> {
        let Some(migration) = self.report.migrations.last_mut().filter(|it| !it.is_return()) else {
            return Ok(());
        };
        let mut corrections = self.report.corrections.iter().map(|it| &it.progress);
        let last = corrections
            .rfind(|it| it.terms.enactment_height == migration.enactment_height && it.is_finished());
        migration.last_modules = Some(Modules::last(&self.state, last.map(|it| it.terms.code_hash))?);
        Ok(())
    }

    /// Compares the reference with block F.
    fn close(&mut self, header: &Header, seal: Option<Seal>) -> Result<(), Error> {
        let reference = self.reference.take().expect("a migration is open");
        let logic = Logic::of(&self.state)?;
        let were_kept = keeps_invariants(&self.migration().meaning.changes);
        // If the audit ends here, one reading serves both.
        let (offline_root, after) = match header.height == self.last && !self.awaits_correction()? {
            true => self
                .check_invariants(|found, of| found.every_invariant_and_recount(of, &reference, were_kept))?,
            false => reference.recount(&logic)?,
        };
        let mut before = Sums::default();
        let is_return = self.migration().is_return();
        // A return does not move the items that were parked.
        let passes = self.migration().conversions.iter();
        passes.for_each(|pass| before.merge(if is_return { &pass.totals.before } else { &pass.moved }));
        if !is_return {
            before.merge(&self.migration().conversions[0].in_pots);
        }
        let supplies = [&self.supplies, &Supplies::of(&self.state)?];
        self.migration().money = Some(Money::between(Totals { before, after }, supplies, &logic.current));
        reference.discard(self.scratch)?;
        let (items, height, counted) = (header.migration, header.height, self.old_items);
        let migration = self.migration();
        let converted: u64 = migration.conversions.iter().map(|pass| pass.converted).sum();
        migration.counts_close =
            [items.total, items.done()] == [counted; 2] && (is_return || converted == counted);
        (migration.finish_height, migration.offline_root) = (Some(height), Some(offline_root));
        (migration.ledger_root, migration.headers, migration.seal) =
            (Some(header.ledger_root), vec![header.clone()], seal);

        let mut problems = Vec::new();
        if offline_root != header.ledger_root {
            problems.push(format!(
                "at height {height} the offline root is {offline_root}, not {}",
                header.ledger_root
            ));
        }
        if !migration.counts_close {
            problems.push(format!(
                "{converted} of {counted} items convert offline; the chain counts {}",
                counters(&items)
            ));
        }
        self.report.problems.extend(problems);
        Ok(())
    }

    /// Ends the audit after the last block.
    pub fn finish(mut self) -> Result<(), Unusable> {
        self.settle()?;
        self.end_layout()?;
        let header = self.state.header().clone();
        let has_registers = !self.state.system().registers().is_empty();
        let is_uncounted = self
            .report
            .migrations
            .last()
            .is_none_or(|last| has_registers && last.finish_height != Some(header.height));
        if self.reference.take().is_some() {
            let (height, phase, items) = (header.height, header.migration.phase, counters(&header.migration));
            self.report
                .problems
                .push(format!("the migration is unfinished at height {height} ({phase}): {items}"));
        } else if is_uncounted
            && recount(self.state.tree(), &Logic::of(&self.state)?, None)?.0 != header.ledger_root
        {
            self.report
                .problems
                .push(format!("the items at height {} do not give its ledger root", header.height));
        } else {
            self.report.offline_root_matches = true;
        }
        Ok(())
    }

    fn migration(&mut self) -> &mut MigrationAudit {
        self.report.migrations.last_mut().expect("a migration is open")
    }
}
