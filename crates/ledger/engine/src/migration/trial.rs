//! Trying code before it is enacted: a validator's sample, and a rehearsal's shortcut.

use crate::{
    Conversion, Fault, Parked, Pending, State, Unfolded,
    error::clipped,
    governance::fits,
    item::Item,
    migration::fold::Accounts,
    migration::owner_check::OwnerReader,
    migration::sweep::describe,
    records::{self, Changes},
    registers::{Defined, Recount},
};
use std::sync::Arc;
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Genesis, Hash, Layout, Params, Protocol, account_in_words,
    governance::{Ceiling, Mode, Upgrade},
};
use stepwise_vm::{Instance, limits::NATIVE_STACK_BYTES};

/// The sample takes this many items of each range at each of 256 points in the key space.
const SAMPLE_RUN: usize = 8;

impl State {
    /// Compiles the pending code and converts or reads a sample of real items with it. Gives the reason why
    /// this validator is not ready, if there is one.
    pub fn trial(&self) -> Result<Option<String>, Fault> {
        self.trial_with_stack(NATIVE_STACK_BYTES as u64)
    }

    /// The same, as if a call got `stack_bytes` of native stack. No known module needs more than it really gets.
    pub fn trial_with_stack(&self, stack_bytes: u64) -> Result<Option<String>, Fault> {
        let Some(pending) = self.system.pending.as_ref().filter(|pending| pending.code_stored) else {
            return Ok(Some("the code is not on chain".to_owned()));
        };
        let runtime = match self.compiled(&pending.upgrade.code_hash) {
            Err(Fault::Vm(reason)) => return Ok(Some(clipped(reason))),
            compiled => compiled?,
        };
        if let Some(bytes) = runtime.native_stack_bytes().filter(|bytes| *bytes > stack_bytes) {
            let (needed, limit) = (bytes >> 10, stack_bytes >> 10);
            return Ok(Some(format!(
                "a call of the code might take {needed} KiB of stack, and gets {limit}"
            )));
        }
        let system = self.as_if_enacted().system;
        // A repair's conversion is not sampled: no item that converts today can fail for its sake.
        match system.open_migration() {
            _ if pending.upgrade.skip_trial => Ok(None),
            Some(migration) if migration.to != self.system.layout => {
                self.sample_conversion(&self.conversion_of(migration)?)
            }
            _ => self.sample_reading(&pending.upgrade.code_hash),
        }
    }

    /// This state with the pending code in force and nothing converted. It only says which modules would run.
    pub fn as_if_enacted(&self) -> Self {
        let mut state = self.clone();
        if let Some(pending) = &self.system.pending {
            Arc::make_mut(&mut state.system).enact_code(pending.upgrade.height, u64::MAX);
        }
        state
    }

    fn sample_reading(&self, code: &Hash) -> Result<Option<String>, Fault> {
        let mut readers = [self.runtime()?.instance()?, self.compiled(code)?.instance()?];
        let mut recount = Recount::new(&self.definers()?, readers[1].runtime())?;
        self.sample(|item| {
            if item.layout == self.system.layout {
                misreading(&mut readers, &mut recount, item)
            } else {
                Ok(None)
            }
        })
    }

    fn sample_conversion(&self, conversion: &Conversion) -> Result<Option<String>, Fault> {
        let mut converter = conversion.converter()?;
        let accounts = Accounts::new(&self.tree, self.params().step_weight);
        self.sample(|item| match (conversion.folds(), item.entry) {
            // A return finds items that have its layout already.
            _ if item.layout == conversion.to() => Ok(None),
            (false, _) => Ok(converter.convert(item, &mut Vec::new())?.failure),
            (true, Some(_)) => Ok(None),
            (true, None) => match accounts.convert(&mut converter, item)?.result {
                Err(Unfolded::Failed(reason)) => Ok(Some(reason)),
                Ok(_) | Err(Unfolded::Large) => Ok(None),
            },
        })
    }

    /// The first failure among some items from all over the ledger.
    pub(crate) fn sample(
        &self,
        mut failure: impl FnMut(&Item<'_>) -> Result<Option<String>, Fault>,
    ) -> Result<Option<String>, Fault> {
        for range in [Range::Headers, Range::Entries] {
            for start in 0..=u8::MAX {
                for stored in self.tree.items(range, &[start]).take(SAMPLE_RUN) {
                    let (key, value) = stored?;
                    if let Some(reason) = failure(&Item::parse(range, &key, &value)?)? {
                        let reason = stepwise_types::reason::in_words(reason);
                        let Parked { reason, account, .. } = describe(&self.tree, range, &key, reason)?;
                        return Ok(Some(clipped(format_args!(
                            "{reason}, in {}",
                            account_in_words(&account)
                        ))));
                    }
                }
            }
        }
        Ok(None)
    }

    /// This state, changed so that the next block runs every call on the present code, under `params`: no hold is
    /// in force, and no upgrade is pending. No network has agreed to the result, so it is for a rehearsal on a copy.
    pub fn unhindered(&self, params: Params) -> Result<Self, Fault> {
        let mut system = records::system(&self.tree, &self.genesis)?;
        (system.pending, system.holds, system.timing, system.capacity) = Default::default();
        // A rehearsal's calls are unsigned, and name only their member.
        system.keyring = Default::default();
        system.block_weight = params.block_weight;
        if params.protocol.version > system.protocols.current.version {
            system.adopt(params.protocol)?;
        }
        let mut state = self.clone();
        state.system = Arc::new(system);
        state.params = Arc::new(params);
        state.genesis = Arc::new(Genesis { params, ..Genesis::clone(&self.genesis) });
        Ok(state)
    }

    /// This state as `code` would answer for it, in a migration by `converters` that has converted nothing yet. They
    /// may come from any later height, so the result is for queries alone. No migration may be open.
    pub fn read_by(&self, code: &[u8], converters: &[Vec<u8>]) -> Result<Self, Fault> {
        let (mut state, mut system, mut changes) = (self.clone(), (*self.system).clone(), Changes::default());
        let (height, layout) = (self.height() + 1, self.runtimes.compile(code)?.manifest().layout);
        let upgrade = Upgrade::new(Hash::of(code), height, layout);
        system.pending = Some(self.pending(upgrade, Some(system.layout)));
        let hashes = Vec::from_iter(converters.iter().map(|code| Hash::of(code)));
        // The layout's first module declares its registers, and each repair joins it.
        let first = self.runtimes.compile(converters.first().map_or(code, Vec::as_slice))?;
        system.catalog.pending = Defined::by(first.hash(), first.manifest());
        if !system.catalog.pending.registers.is_empty() {
            system.catalog.pending.modules.extend(hashes.iter().skip(1));
        }
        system.enact_code(height, 1);
        if let Some(migration) = system.open_migration_mut() {
            let ownership = &mut migration.ownership;
            if !ownership.checked.is_empty() {
                (ownership.reader, ownership.checked) = (hashes.first().copied(), vec![height; hashes.len()]);
            }
            migration.converters = hashes;
        }
        converters.iter().map(Vec::as_slice).chain([code]).for_each(|code| changes.code(code));
        (state.tree, state.system) = (changes.apply(&self.tree)?, Arc::new(system));
        Ok(state)
    }

    /// This state with other items. Its header and its counters no longer fit them, so it is for a rehearsal on a copy.
    pub fn with_tree(&self, tree: Tree) -> Self {
        let mut state = self.clone();
        state.tree = tree;
        state
    }

    /// This state as if its open migration had finished with these `accounts`, which a one-shot conversion has made.
    /// It is for queries and for blocks that are never committed.
    pub fn as_if_finished(&self, accounts: &Tree) -> Self {
        let mut state = self.with_tree(accounts.with_range_of(Range::System, &self.tree));
        Arc::make_mut(&mut state.system).migration = None;
        state
    }

    /// A [rehearsal's](Self::rehearsal) state, with so many blocks before the one that enacts the code.
    pub fn with_notice(&self, blocks: u64) -> Self {
        let mut state = self.clone();
        Arc::make_mut(&mut state.system).pending.iter_mut().for_each(|it| it.upgrade.height += blocks);
        state
    }

    /// An upgrade that nothing keeps from its height.
    fn pending(&self, upgrade: Upgrade, converts_from: Option<Layout>) -> Pending {
        let (sequence, deadline) = (self.system.ballots.sequence, self.height());
        Pending { upgrade, sequence, deadline, code_stored: true, converts_from, reports: Default::default() }
    }

    /// This state, changed so that the next block enacts `code` under `params`, as if the operators
    /// had authorized it and lifted any pause or hold, and the validators were ready. No network has agreed to the
    /// result, so it is for a rehearsal on a copy. The inner error says why the code could not be enacted.
    pub fn rehearsal(
        &self,
        code: &[u8],
        ceiling: Ceiling,
        params: Params,
    ) -> Result<Result<Self, String>, Fault> {
        self.rehearsal_as(code, Mode::Final, ceiling, params)
    }

    /// The same for an upgrade of any mode.
    pub fn rehearsal_as(
        &self,
        code: &[u8],
        mode: Mode,
        ceiling: Ceiling,
        params: Params,
    ) -> Result<Result<Self, String>, Fault> {
        let manifest = match stepwise_vm::check(code) {
            Ok(manifest) => manifest,
            Err(refusal) => return Ok(Err(refusal.to_string())),
        };
        let (height, layout) = (self.height() + 1, manifest.layout);
        let upgrade = Upgrade { ceiling, mode, ..Upgrade::new(Hash::of(code), height, layout) };
        // The code must fit the chain's protocol, whichever `params` brings. A genesis folder founds one on the newest.
        let mut system = records::system(&self.tree, &self.genesis)?;
        if self.genesis.validators.is_empty() {
            system.adopt(Protocol::newest())?;
        }
        let fits = fits(&system, self.conversion()?.as_ref(), &manifest, &upgrade);
        if let Err(reason) = system.allows(&upgrade).map_err(stepwise_types::reason::in_words).and(fits) {
            return Ok(Err(reason));
        }
        if let Some(reason) = system.refuses_registers(&self.tree, &manifest, mode)? {
            return Ok(Err(reason));
        }
        let mut state = self.unhindered(params)?;
        let mut system = (*state.system).clone();
        if let Some(migration) = system.open_migration_mut() {
            migration.pause = None;
        }
        system.pending = Some(self.pending(upgrade, manifest.converts_from));
        system.pending_reverts = manifest.reverts;
        system.catalog.pending = Defined::by(upgrade.code_hash, &manifest);
        if let Some(reason) = system.unmet_need() {
            return Ok(Err(stepwise_types::reason::in_words(reason)));
        }
        let mut changes = Changes::default();
        changes.code(code);
        state.tree = changes.apply(&self.tree)?;
        state.system = Arc::new(system);
        Ok(Ok(state))
    }
}

/// Code that keeps a layout's number must read the same money, owners and cells in its items. Says so unless `new` does.
pub fn misreading(
    [old, new]: &mut [Instance; 2],
    recount: &mut Recount,
    item: &Item<'_>,
) -> Result<Option<String>, Fault> {
    let Item { layout, entry, body, .. } = *item;
    let read = |instance: &mut Instance| {
        let mut holdings = Vec::new();
        let call = instance.holdings(layout, entry, item.is_settings(), body, &mut holdings)?;
        Ok::<_, Fault>(call.result.ok().map(|()| holdings))
    };
    let before = read(old)?;
    let owner = |module: &Instance| OwnerReader::new(module.runtime())?.owner(item.account()?.0, body);
    let former = if entry.is_none() && !item.is_settings() { owner(old)? } else { None };
    let has_other_owner = former.is_some() && former != owner(new)?;
    if before.is_some() && (before != read(new)? || has_other_owner) {
        return Ok(Some(format!(
            "the code keeps layout {layout} but misreads its records, so it needs a higher layout and a conversion"
        )));
    }
    Ok(recount.objection(crate::migration::conversion::record(item, body))?)
}
