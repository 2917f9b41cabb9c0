//! Indexes and sums always mean the total over all records, and pots keep what conversions gave.

mod cases;
mod histories;
mod whole;

use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::{Proposal, QueryError, Stager, registers::is_gift_record};
use stepwise_fixtures::{
    ledger::{Chain, approvals},
    tally::*,
};
use stepwise_state::Range;
use stepwise_types::{
    Hash, Outcome, Phase, Protocol,
    governance::{Action, Ceiling, Message, Mode, Upgrade},
};

static ONE_THREAD: std::sync::LazyLock<rayon::ThreadPool> = std::sync::LazyLock::new(|| {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .stack_size(stepwise_vm::limits::THREAD_STACK_BYTES)
        .build()
        .unwrap()
});

/// A chain beside its model. Its leader has one thread and stages nothing, and its follower adopts what it has.
struct Run {
    chain: Chain,
    stager: Stager,
    model: Model,
    proposed: BTreeMap<Hash, Tally>,
}

impl Run {
    fn new(registers: &[u8]) -> Self {
        Self::on(Protocol::newest().version, registers)
    }

    fn on(protocol: u32, registers: &[u8]) -> Self {
        let first = Tally::new(1, registers);
        let mut params = *Chain::on_protocol(protocol, &[]).state.params();
        // The honest weight of 80 calls needs more room.
        params.block_weight *= if params.protocol.rules().unwrap().weighs_honestly { 5 } else { 1 };
        let chain = Chain::found(&first.code(), &[], params);
        let mut run = Self {
            stager: Stager::new(chain.store.clone()),
            chain,
            model: Model::new(first),
            proposed: BTreeMap::new(),
        };
        opening()
            .chunks(70)
            .for_each(|calls| assert_eq!(run.block(0, calls), vec![Outcome::Succeeded; calls.len()]));
        run
    }

    /// Passes a motion, and gives the reason if its action was refused.
    fn govern(&mut self, action: Action) -> Option<String> {
        let motion = self.chain.motion(action);
        self.block_with(0, approvals(&motion, 0..3), &[]);
        self.chain.state.decision(motion.sequence).unwrap().unwrap().refusal
    }

    /// Gets an upgrade locked in, or gives the reason why its code is refused.
    fn propose(&mut self, module: &Tally, mode: Mode) -> Result<u64, String> {
        self.proposed.insert(Hash::of(&module.code()), module.clone());
        self.propose_code(module.code(), module.layout, mode)
    }

    fn propose_code(&mut self, code: Vec<u8>, layout: u16, mode: Mode) -> Result<u64, String> {
        let height = self.chain.state.height() + 1 + self.chain.state.params().notice_blocks;
        assert_eq!(
            self.govern(Action::Upgrade(Upgrade { mode, ..Upgrade::new(Hash::of(&code), height, layout) })),
            None
        );
        let upload = Message::Upload(code);
        if let (Err(refusal), false) =
            (self.chain.state.check_message(&upload).unwrap(), mode == Mode::Return)
        {
            assert_eq!(self.govern(Action::Cancel), None);
            return Err(refusal.to_string());
        }
        self.block_with(0, [vec![upload], self.chain.ready(0..3)].concat(), &[]);
        Ok(height)
    }

    /// Goes through an upgrade, up to a first block that sweeps nothing.
    fn enact(&mut self, module: &Tally, mode: Mode) {
        let height = self.propose(module, mode).unwrap();
        while self.chain.state.height() < height {
            self.block(0, &[]);
        }
    }

    fn sweep(&mut self) -> Phase {
        for _ in 0..500 {
            self.block(u32::MAX, &[]);
            if self.chain.phase() != Phase::Migrating && self.chain.state.system().pending.is_none() {
                return self.chain.phase();
            }
        }
        panic!("the migration does not end");
    }

    fn block(&mut self, steps: u32, calls: &[Value]) -> Vec<Outcome> {
        self.block_with(steps, Vec::new(), calls)
    }

    fn block_with(&mut self, steps: u32, messages: Vec<Message>, calls: &[Value]) -> Vec<Outcome> {
        let (transactions, before) =
            (calls.iter().map(|call| self.chain.sign(call)).collect(), self.chain.state.clone());
        let Proposal { block, set_aside, .. } =
            ONE_THREAD.install(|| self.chain.propose(steps, messages, transactions));
        // A block that its weight cuts short would not run on several threads.
        assert!(calls.len() != 80 || block.body.transactions.len() + set_aside.len() == 80);
        assert!(block.header.sweep_steps <= before.most_steps().unwrap());
        let applied = before.draft().unwrap().adopting(&self.stager).apply(&block).unwrap();
        self.chain.store.commit(applied.state.tree(), &[]).unwrap();
        if let Some(pending) =
            before.system().pending.as_ref().filter(|it| it.upgrade.height == block.header.height)
        {
            self.model.enact(&self.proposed[&pending.upgrade.code_hash], pending.upgrade.mode);
        }
        let outcomes = Vec::from_iter(applied.receipts.iter().map(|receipt| receipt.outcome.clone()));
        for (transaction, outcome) in block.body.transactions.iter().zip(&outcomes) {
            let succeeds = self.model.run(&transaction.call.parse().unwrap());
            assert_eq!(*outcome == Outcome::Succeeded, succeeds, "{}: {outcome:?}", transaction.call);
        }
        self.chain.state = applied.state;
        self.chain.history.push((block, applied.receipts, before));
        self.check(calls);
        outcomes
    }

    fn ask(&self, query: &Value) -> Result<Value, QueryError> {
        self.chain.state.query(&query.to_string()).map(|answer| answer.parse().unwrap())
    }

    fn check(&self, calls: &[Value]) {
        let (model, is_open) = (&self.model, self.chain.state.system().open_migration().is_some());
        for &register in model.running.registers.iter().filter(|_| model.accounts.len() < 200) {
            for query in questions(register) {
                match self.ask(&query) {
                    Err(QueryError::Building(_)) => assert!(is_open && model.is_new(register)),
                    answer => assert_eq!(answer.unwrap(), model.answer(&query), "{query}"),
                }
            }
        }
        for (_, terms) in calls.iter().flat_map(|call| call.as_object().unwrap()) {
            let query = json!({"account": {"account": terms["account"]}});
            match self.ask(&query) {
                // A large account stays parked until the sweep tries its repair.
                Err(QueryError::Parked(id)) => assert!(model.accounts[&id].is_stuck || id == "a0"),
                Err(QueryError::Converting(_)) => {}
                answer => assert_eq!(answer.unwrap(), model.answer(&query), "{query}"),
            }
        }
        if !is_open {
            self.check_stored();
        }
    }

    /// Outside a migration, nothing is stored but the model's cells and the record of gifts.
    fn check_stored(&self) {
        let model = &self.model;
        assert!(model.accounts.values().all(|account| !account.is_stuck));
        let count = |&register: &u8| match register {
            POSITION | OWED | DUST => {
                BTreeSet::from_iter(model.cells(register).iter().map(|cell| cell.0)).len()
            }
            _ => model.cells(register).len(),
        };
        let stored = self.chain.state.tree().items(Range::Cells, &[]).map(Result::unwrap);
        let stored = stored.filter(|(key, _)| !(is_gift_record(key) && model.running.has(DUST)));
        assert_eq!(stored.count(), model.running.registers.iter().map(count).sum::<usize>());
    }
}
