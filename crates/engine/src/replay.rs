//! The second half of the offline reference: finalized calls, run on fully converted accounts.

use crate::{
    ApplyError, Ballots, Conversion, Fault, State,
    calls::{BATCH, Calls, Preparer},
    ledger::Stored,
};
use stepwise_state::Tree;
use stepwise_types::{
    Block, Hash, Receipt,
    governance::{Action, Message},
    receipts_hash,
};
use stepwise_vm::{Runtime, Signer};

/// Accounts that know no cursor, sweep or weight limit.
pub struct Replay {
    tree: Tree,
    chain_id: Hash,
    operators: usize,
    ballots: Ballots,
    conversion: Option<Conversion>,
}

impl Replay {
    /// Starts from `converted`, which is the offline migration of the accounts of `before`.
    ///
    /// Items that the offline migration could not convert may stay in `converted` as they were. Give
    /// its `conversion` then, so that a call on one is reported rather than taken for damage.
    pub fn new(before: &State, converted: Tree, conversion: Option<Conversion>) -> Self {
        Self {
            tree: converted,
            chain_id: *before.chain_id(),
            operators: before.genesis_document().operators.len(),
            ballots: before.system().ballots.clone(),
            conversion,
        }
    }

    /// The accounts so far.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// Runs the calls of the next finalized block under `runtime`, which must be the code that its
    /// header names, and checks their receipts against the header.
    pub fn apply(&mut self, block: &Block, runtime: &Runtime) -> Result<(), ApplyError> {
        let height = block.header.height;
        let differs =
            |reason: &dyn std::fmt::Display| ApplyError::Invalid(format!("block {height}: {reason}"));
        if runtime.hash() != block.header.code_hash {
            return Err(differs(&"its header names other code"));
        }
        let tree = self.tree.tidy().map_err(Fault::from)?;
        let (layout, conversion) = (runtime.manifest().layout, self.conversion.as_ref());
        let stored = Stored { tree: &tree, layout, conversion, step_weight: 0 };
        let (mut calls, mut preparer) =
            (Calls::new(runtime, stored, u64::MAX)?, Preparer::new(runtime, stored));

        for message in &block.body.governance {
            if let Message::Approval(approval) = message
                && let Some(passed) = self.ballots.count(approval, self.operators)
                && let Action::Call(call) = passed.motion.action
            {
                calls.run_alone(Signer::Operators, &call)?.map_err(|deferred| differs(&deferred))?;
            }
        }
        self.ballots.expire(height);

        let mut receipts = Vec::with_capacity(block.body.transactions.len());
        for batch in block.body.transactions.chunks(BATCH) {
            let texts: Vec<_> = batch.iter().map(|transaction| transaction.call.as_str()).collect();
            for (transaction, call) in batch.iter().zip(calls.load(preparer.prepare(&texts, u64::MAX)?)?) {
                let ran = calls.run(Signer::Member(transaction.signer), &call)?;
                let (id, expires) = (transaction.id(&self.chain_id), transaction.expires);
                receipts.push(Receipt { id, expires, outcome: ran.map_err(|deferred| differs(&deferred))? });
            }
        }
        if receipts_hash(&receipts) != block.header.receipts_hash {
            return Err(differs(&"its receipts differ from those of the offline reference"));
        }
        self.tree = calls.finish()?.tree;
        Ok(())
    }
}
