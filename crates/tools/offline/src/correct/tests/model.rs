//! Random calls, corrections, stops and replacements, against books that know nothing of conversions.

use super::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;

/// The ledger as it should read: its first rows, changed by each call that succeeded.
#[derive(Default)]
struct Books {
    /// The owner and the available money.
    accounts: BTreeMap<String, (String, u64)>,
    /// The amount and the memo.
    holds: BTreeMap<(String, u64), (u64, String)>,
}

impl Books {
    fn of(state: &State) -> Self {
        let mut books = Self::default();
        for row in exported(state, Format::JsonLines).lines() {
            let row: Value = serde_json::from_str(row).unwrap();
            let text = |field: &str| row[field].as_str().unwrap().to_owned();
            let number = |field| text(field).parse::<u64>().unwrap();
            if row["hold"].is_string() {
                books.holds.insert((text("account"), number("hold")), (number("amount"), text("memo")));
            } else {
                books.accounts.insert(text("account"), (text("owner"), number("balance")));
            }
        }
        books
    }

    /// Makes a call on one of a few holds, so that ids and amounts repeat.
    fn call(&mut self, chain: &mut Chain, random: &mut StdRng) {
        let (account, first) = *[("a2", 2), ("a4", 4), ("a150", 1)].choose(random).unwrap();
        let hold = *[first, first + 7, PHANTOM].choose(random).unwrap();
        let (name, balance) = ((account.to_owned(), hold), &mut self.accounts.get_mut(account).unwrap().1);
        if random.random_bool(0.7) && succeeds(chain, release(account, hold)) {
            *balance += self.holds.remove(&name).map_or(0, |(amount, _)| amount);
        }
        let amount = *[5, 5, 4].choose(random).unwrap();
        if random.random_bool(0.7) && succeeds(chain, place(account, hold, amount)) {
            *balance -= amount;
            self.holds.insert(name, (amount, String::new()));
        }
    }

    /// The first thing that the chain has otherwise.
    fn difference(&self, chain: &Chain) -> Option<String> {
        let theirs = Self::of(&chain.state);
        let is_miscounted = |id: &&String| {
            chain.state.system().layout == 3
                && hold_count(chain, id) != self.holds.keys().filter(|it| it.0 == **id).count()
        };
        let account = self.accounts.iter().find(|(id, it)| theirs.accounts[*id] != **it);
        let hold = self
            .holds
            .keys()
            .chain(theirs.holds.keys())
            .find(|it| self.holds.get(it) != theirs.holds.get(it));
        (account.map(|it| format!("account {it:?}"))).or(hold.map(|it| format!("hold {it:?}"))).or(self
            .accounts
            .keys()
            .find(is_miscounted)
            .map(|id| format!("the count of {id}")))
    }
}

/// Operators who try anything. Under protocol 2 they go through the command and a node, and otherwise past both.
struct Operators {
    chain: Chain,
    /// Each file, with the module that it needs.
    files: Vec<(CorrectionFile, Vec<u8>)>,
}

impl Operators {
    async fn prepare(&mut self, code: Vec<u8>) -> bool {
        self.chain.block(Vec::new());
        match try_preparing(&self.chain, &code).await {
            Ok((report, path)) if report.passed => {
                self.files.push((CorrectionFile::open(&path).unwrap(), code))
            }
            _ => return false,
        }
        true
    }

    fn propose(&mut self, index: usize) {
        let (chain, (file, code)) = (&mut self.chain, &self.files[index]);
        if chain.state.system().code_hash != file.terms.code_hash {
            chain.authorize(code);
            chain.block(Vec::new());
        }
        let (system, action) = (chain.state.system(), Action::Correct(file.terms));
        if system.rules().guards_corrections
            || file.check_fit(system.correction.as_ref(), system.code_hash).is_ok()
                && chain.state.harm_to_correction(&chain.approvals(action.clone())[0]).unwrap().is_none()
        {
            chain.refusal_of(action);
        }
    }

    fn latest(&self) -> Option<Correcting> {
        self.chain.state.system().latest_correction().cloned()
    }

    fn file_of_latest(&self) -> Option<usize> {
        self.files
            .iter()
            .position(|(file, _)| self.latest().is_some_and(|it| it.terms.root == file.terms.root))
    }

    /// Sends those calls of the latest correction that `is_sent` picks and the chain takes.
    fn send(&mut self, mut is_sent: impl FnMut() -> bool) {
        let Some(index) = self.file_of_latest() else { return };
        for message in self.files[index].0.messages().unwrap().map(Result::unwrap) {
            if is_sent() && self.chain.state.check_message(&message).unwrap().is_ok() {
                self.chain.block(vec![message]);
            }
        }
    }

    /// Finishes the latest correction, or withdraws it if none of its calls can run.
    fn settle(&mut self) {
        if let Some(index) = self.file_of_latest() {
            self.propose(index);
            self.send(|| true);
            self.chain.refusal_of(Action::StopCorrection);
        }
        assert!(self.latest().is_none_or(|it| it.is_settled()), "{:?}", self.latest());
    }
}

/// `is_held` keeps calls away from the time between a `prepare` and the end of its correction, as the runbook does.
async fn check(seed: u64, version: u32, protocol: usize, is_held: bool) {
    let random = &mut StdRng::seed_from_u64(seed);
    let chain = quiet_after(&format!("faulty/marrow-v{version}-wrong"), protocol);
    let (mut books, mut operators) =
        (Books::of(&chain.ledger.state()), Operators { chain, files: Vec::new() });
    let modules = [format!("faulty/marrow-v{version}-half"), format!("marrow-v{version}-correction")]
        .map(|it| module(&it));
    for step in 0..12 {
        match if step < 2 { step } else { random.random_range(0..6) } {
            0 => {
                if is_held {
                    operators.settle();
                    let latest = operators.latest().filter(Correcting::is_finished).map(|it| it.terms.root);
                    operators.files.retain(|(file, _)| Some(file.terms.root) == latest);
                }
                (0..6).for_each(|_| books.call(&mut operators.chain, random));
            }
            1 | 2 => {
                if operators.prepare(modules.choose(random).unwrap().clone()).await && random.random_bool(0.8)
                {
                    operators.propose(operators.files.len() - 1);
                }
            }
            3 if !operators.files.is_empty() => {
                operators.propose(random.random_range(0..operators.files.len()))
            }
            4 => drop(operators.chain.refusal_of(Action::StopCorrection)),
            _ => operators.send(|| random.random_bool(0.6)),
        }
    }
    operators.settle();
    if operators.prepare(modules[1].clone()).await {
        operators.propose(operators.files.len() - 1);
        operators.send(|| true);
    }
    let (difference, audit) = (books.difference(&operators.chain), audit(&operators.chain).await);
    let case = format!(
        "seed {seed}, layout {version}, protocol {protocol}, held {is_held}: {difference:?}, {:?}",
        audit.problems
    );
    assert!(difference.is_none() || !is_held && !audit.passed, "{case}");
    assert!(audit.passed || !is_held || !operators.latest().unwrap().is_finished(), "{case}");
}

async fn check_seeds(version: u32, protocol: usize) {
    let seeds = std::env::var("CORRECTION_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        check(seed + 1000 * protocol as u64, version, protocol, seed % 3 > 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn corrections_of_items_end_at_the_books() {
    check_seeds(2, 2).await;
    check_seeds(2, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrections_of_a_fold_end_at_the_books() {
    check_seeds(3, 2).await;
    check_seeds(3, 3).await;
}
