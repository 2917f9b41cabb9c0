//! Which transactions the state keeps out of blocks: by the operators' hold, for a parked item, or for a large account in a fold.
//!
//! The calls that have waited for one account go on in their order, even if the first waits longer for another.
//! A call that comes after the account's conversion never waited, and may pass them.

use crate::priority::aside;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::{Checked, Fault, Holds, MAX_DEMANDED, Place, State};
use stepwise_pool::Queue;
use stepwise_types::Hash;

type Accounts = BTreeSet<String>;

/// What the pool knows of the accounts that its transactions wait for.
#[derive(Default)]
pub struct Waits {
    /// The accounts that are known to need a job.
    large: Accounts,
    /// Those that were found to need none, since the last block.
    usable: Accounts,
    /// The large accounts that each transaction has waited for, converted or not.
    awaited: BTreeMap<Hash, Accounts>,
    /// The items that were parked as of the last block.
    parked: BTreeSet<Place>,
    /// What the whole queue was last judged by.
    judged: Obstacles,
}

/// All that a verdict depends on, but for the earlier transactions.
#[derive(Default, PartialEq)]
struct Obstacles {
    code_hash: Hash,
    holds: Holds,
    holds_any: bool,
    large: Accounts,
    asked_for: Accounts,
    is_hopeful: bool,
}

impl Waits {
    /// Takes in a finalized state, holds back what it keeps out, and lets go what it no longer does.
    pub fn follow(&mut self, state: &State, queue: &mut Queue) -> Result<(), Fault> {
        let parked = state.parked().map(|it| it.map(|it| Place { account: it.account, entry: it.entry }));
        self.parked = parked.collect::<Result<_, _>>()?;
        let waited = self.awaited.len();
        self.awaited.retain(|id, _| queue.get(id).is_some());
        self.usable.clear();
        for account in std::mem::take(&mut self.large) {
            self.large.extend(state.still_needs_job(&account)?.then_some(account));
        }
        let jobs = state.system().open_migration().into_iter().flat_map(|it| it.jobs.demanded());
        self.large.extend(jobs.map(|job| job.account.clone()));
        let asked_for = asked_for(state);
        // With every place taken, only the calls that blocks leave out show which other accounts are large.
        if asked_for.len() >= MAX_DEMANDED {
            let calls = Vec::from_iter(queue.left_out().map(|checked| &*checked.call));
            for named in aside(calls.len(), || state.accounts_named(&calls))? {
                self.learn(state, &named)?;
            }
        }
        let (code_hash, holds) = (state.header().code_hash, state.holds().clone());
        let now = Obstacles {
            code_hash,
            holds,
            holds_any: state.holds_any()?,
            large: self.large.clone(),
            asked_for,
            is_hopeful: is_hopeful(state),
        };
        // Each transaction was judged when it came.
        if now != self.judged || waited > self.awaited.len() {
            let mut verdicts = self.judge(state, queue.by_arrival().into_iter())?;
            if verdicts.is_empty() {
                verdicts.extend(queue.transactions().map(|checked| (checked.id(), false)));
            }
            queue.hold_back(verdicts);
            self.judged = now;
        }
        Ok(())
    }

    /// Whether each of these transactions, oldest first, must wait. It gives nothing if none can have to.
    pub fn judge<'a>(
        &mut self,
        state: &State,
        transactions: impl Iterator<Item = &'a Checked>,
    ) -> Result<Vec<(Hash, bool)>, Fault> {
        if !state.holds_any()? && self.large.is_empty() {
            self.awaited.clear();
            return Ok(Vec::new());
        }
        let (ids, calls): (Vec<Hash>, Vec<&str>) = transactions.map(|it| (it.id(), &*it.call)).unzip();
        let mut verdicts = Vec::from_iter(ids.into_iter().zip(aside(calls.len(), || state.held(&calls))?));
        if self.large.is_empty() {
            return Ok(verdicts);
        }
        let (asked_for, mut blocked) = (asked_for(state), Accounts::new());
        // A call that waits for two accounts could be passed by one that waits for either.
        let mut paired = is_hopeful(state)
            .then(|| Accounts::from_iter(self.awaited.values().filter(|it| it.len() > 1).flatten().cloned()));
        for ((id, must_wait), named) in
            verdicts.iter_mut().zip(aside(calls.len(), || state.accounts_named(&calls))?)
        {
            if !named.is_disjoint(&self.large) {
                self.learn(state, &named)?;
                let needed = &named & &self.large;
                let is_offered = paired.as_mut().is_some_and(|paired| {
                    paired.extend(needed.iter().filter(|_| needed.len() > 1).cloned());
                    needed.is_disjoint(paired)
                });
                // A leader has to see the call in order to ask for the rest, and cannot run it meanwhile.
                *must_wait |= needed.is_subset(&asked_for) && !is_offered || asked_for.len() >= MAX_DEMANDED;
                let awaited = self.awaited.entry(*id).or_default();
                awaited.extend(needed);
                blocked.extend(awaited.iter().cloned());
            } else if let Some(awaited) = self.awaited.get(id).filter(|it| !it.is_disjoint(&blocked)) {
                *must_wait = true;
                blocked.extend(awaited.iter().cloned());
            }
        }
        Ok(verdicts)
    }

    /// Whether each of these calls names a parked item, whose repair may take longer than any call lives. It gives
    /// nothing if no item is parked.
    pub fn need_repair(&self, state: &State, calls: &[&str]) -> Result<Vec<bool>, Fault> {
        match self.parked.is_empty() {
            true => Ok(Vec::new()),
            false => aside(calls.len(), || state.names_any(calls, &self.parked)),
        }
    }

    /// Whether a transaction has had to wait for a large account.
    pub fn awaits_account(&self, id: &Hash) -> bool {
        self.awaited.contains_key(id)
    }

    /// Finds the large ones among some accounts.
    fn learn(&mut self, state: &State, accounts: &Accounts) -> Result<(), Fault> {
        for account in accounts {
            if !self.large.contains(account) && !self.usable.contains(account) {
                let known = if state.needs_job(account)? { &mut self.large } else { &mut self.usable };
                known.insert(account.clone());
            }
        }
        Ok(())
    }
}

fn asked_for(state: &State) -> Accounts {
    state.system().jobs_for_calls().iter().map(|job| job.account.clone()).collect()
}

/// Whether the next block is likely to finish the jobs, so that its leader should have their calls. The giants are
/// staged first, and the block after H takes what H had no time for.
fn is_hopeful(state: &State) -> bool {
    state.rules().giants_go_first
        && state.system().open_migration().is_some_and(|it| it.enacted_at == state.height())
}
