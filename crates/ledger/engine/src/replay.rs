//! The second half of the offline reference: finalized calls, run on fully converted accounts.

use crate::{
    ApplyError, CALLS_PER_THREAD, Conversion, Fault, State, System,
    calls::due::Schedules,
    calls::{BATCH, Call, Calls, Gate, Logic, Ran, Tally},
    governance::Governance,
    governance::write_list::WriteList,
    ledger::Stored,
    records::{self, Changes},
};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::Tree;
use stepwise_types::{
    Block, Genesis, Hash, Outcome, Phase, Receipt, Receipts, governance::Message, receipts_hash,
};
use stepwise_vm::Runtime;

/// Accounts that know no cursor, sweep or weight limit. Their tree also has the list of writes for a correction.
pub struct Replay {
    tree: Tree,
    chain_id: Hash,
    genesis: Arc<Genesis>,
    /// The system state, of which only motions and rules are kept up to date. Its migration never advances.
    system: System,
    conversion: Option<Conversion>,
    /// The modules that a return or a register may need: those of the state before, and each that has run since.
    modules: BTreeMap<Hash, Runtime>,
}

/// What became of some calls, all of which are admitted.
#[derive(Default)]
struct Results(Vec<Ran>);

impl Gate for Results {
    fn admits(&self, _: &Tally) -> bool {
        true
    }

    fn ended(&mut self, ran: Option<Ran>, _: &Tally) -> bool {
        self.0.extend(ran);
        true
    }
}

impl Replay {
    /// Starts from `converted`, which is the offline migration of the accounts of `before`.
    ///
    /// Items that the offline migration could not convert may stay in `converted` as they were. Give
    /// its `conversion` then, so that a call on one is reported rather than taken for damage.
    pub fn new(before: &State, converted: Tree, conversion: Option<Conversion>) -> Result<Self, Fault> {
        let definers = before.system().definers();
        let way = before.system().provisional().into_iter();
        let hashes = way
            .flat_map(|way| way.inverses.iter().chain([&way.old_code]))
            .chain([&before.system().code_hash])
            .chain(definers.iter().flatten());
        Ok(Self {
            tree: records::with_written(&converted, before.tree())?,
            chain_id: *before.chain_id(),
            genesis: before.genesis.clone(),
            system: before.system().clone(),
            conversion,
            modules: hashes.map(|hash| Ok((*hash, before.compiled(hash)?))).collect::<Result<_, Fault>>()?,
        })
    }

    /// The accounts so far.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// Runs the calls of the next finalized block under `runtime`, which must be the code that its
    /// header names, and checks their receipts against the header.
    pub fn apply(&mut self, block: &Block, runtime: &Runtime) -> Result<(), ApplyError> {
        // No header says whether the sweep ended a migration, before the block's motions, or a call did after them.
        let before = (block.header.migration.phase == Phase::Finished).then(|| self.system.clone());
        match (self.run(block, runtime, false), before) {
            (Err(error @ ApplyError::Invalid(_)), Some(before)) => {
                self.system = before;
                self.run(block, runtime, true).or(Err(error))
            }
            (result, _) => result,
        }
    }

    /// The accounts change only if it succeeds.
    fn run(&mut self, block: &Block, runtime: &Runtime, sweep_ends: bool) -> Result<(), ApplyError> {
        let height = block.header.height;
        let differs =
            |reason: &dyn std::fmt::Display| ApplyError::Invalid(format!("block {height}: {reason}"));
        if runtime.hash() != block.header.code_hash {
            return Err(differs(&"its header names other code"));
        }
        // One item more than is unconverted keeps a return open too, until a header says that it has finished.
        let items = self.system.progress().remaining + self.system.progress().parked + 1;
        self.system.enact(&self.genesis.params, height, items).map_err(Fault::from)?;
        let tree = self.tree.tidy().map_err(Fault::from)?;
        let (layout, conversion) = (runtime.manifest().layout, self.conversion.as_ref());
        let stored =
            Stored { tree: &tree, layout, conversion, step_weight: 0, defers_entries: false, census: None };
        let now = stepwise_vm::Block { height, time_ms: block.header.time_ms };
        self.modules.insert(runtime.hash(), runtime.clone());
        let unknown = || Fault::Inconsistent("a module that a return or a register needs has not run".into());
        let compiled = |hash: &Hash| self.modules.get(hash).cloned().ok_or_else(unknown);
        let (inverse, definers) =
            (self.system.inverse(compiled)?, self.system.catalog.current.compiled(compiled)?);
        let mut calls = Calls::new(
            Logic { runtime, rules: self.system.rules(), inverse, definers },
            stored,
            &self.genesis.params,
            now,
            u64::MAX,
        )?;
        calls.tally.write_list = WriteList::of(&self.system);

        let mut schedules = Schedules::new(&self.system, block.header.time_ms);
        self.system.migration.take_if(|_| sweep_ends);
        let governance = Governance { chain_id: &self.chain_id, genesis: &self.genesis, height };
        for message in block.body.governance.iter().filter(|message| {
            !matches!(message, Message::Demand(_) | Message::Urge(_) | Message::Keys(_) | Message::Sweep(_))
        }) {
            if let Message::Due(due) = message {
                schedules.follow(due, &mut self.system, &mut calls)?.map_err(|reason| differs(&reason))?;
                continue;
            }
            let checked =
                governance.check(&self.system, &stored, message)?.map_err(|error| differs(&error))?;
            let mut failure = None;
            if let Some(call) = governance.call(&self.system, message)
                && let Outcome::Failed(reason) =
                    calls.run_for(message, &tree, call)?.map_err(|deferred| differs(&deferred))?
            {
                failure = Some(reason);
            }
            governance.apply(&mut self.system, &mut Changes::default(), checked, failure);
        }
        self.system.ballots.expire(height);
        if block.header.migration.phase == Phase::Finished {
            self.system.migration = None;
        }
        self.system.pass_deadline(height);

        let mut receipts = Vec::with_capacity(block.body.transactions.len());
        for batch in block.body.transactions.chunks(BATCH) {
            let (mut offered, mut results) = (Vec::from_iter(batch.iter().map(Call::of)), Results::default());
            offered.par_chunks_mut(CALLS_PER_THREAD).try_for_each(|calls| {
                let mut instance = runtime.instance()?;
                calls.iter_mut().try_for_each(|call| call.prepare(&mut instance))
            })?;
            calls.run(&mut offered, &mut results)?;
            for (transaction, ran) in batch.iter().zip(results.0) {
                let (id, expires) = (transaction.id(&self.chain_id), transaction.expires);
                receipts.push(Receipt { id, expires, outcome: ran.map_err(|deferred| differs(&deferred))? });
            }
        }
        let receipts = Receipts { list: receipts, postings: calls.tally.journal.take() };
        if receipts_hash(&receipts) != block.header.receipts_hash {
            return Err(differs(&"its receipts differ from those of the offline reference"));
        }
        let mut changes = Changes::default();
        WriteList::record(calls.tally.write_list.take(), &mut changes, &tree, &self.system)?;
        let written = calls.finish()?;
        self.tree = changes.apply(&crate::registers::add(&written.tree, written.entering)?)?;
        Ok(())
    }
}
