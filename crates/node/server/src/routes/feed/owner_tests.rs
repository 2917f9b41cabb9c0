//! Members' feeds while accounts change hands.

use super::{Cache, Filter, Reading, Subject};
use crate::owners::{Comparisons, OwnerKeeper};
use serde_json::json;
use std::{sync::Arc, time::Duration};
use stepwise_chain::{History, Watcher};
use stepwise_engine::item::{Item, account_key};
use stepwise_fixtures::ledger::{Chain, RUNTIMES, accounts, code, member, transfer, validator};
use stepwise_state::{MemDisk, OsDisk, Range, Store};
use stepwise_types::{
    Height, PublicKey,
    api::{Cause, Problem},
    correction::{Correction, Leaves},
    governance::{Action, Message, Mode, Upgrade},
};
use tempfile::TempDir;

/// A chain whose first block has a payment, and one node's comparisons.
struct Node {
    chain: Chain,
    folder: TempDir,
    comparisons: Arc<Comparisons>,
}

impl Node {
    fn new() -> Self {
        Self::of(Chain::new(&accounts(3, 0)))
    }

    fn of(mut chain: Chain) -> Self {
        let folder = TempDir::new().unwrap();
        chain.block(0, &[transfer("a1", "a2", 7)]);
        Self { chain, comparisons: Comparisons::new(folder.path().into()).into(), folder }
    }

    fn enact(&mut self, module: &str, mode: Mode, skip_trial: bool) -> Height {
        let chain = &mut self.chain;
        let terms = Upgrade { mode, skip_trial, ..chain.terms(module) };
        assert_eq!(chain.decide(Action::Upgrade(terms)), None);
        chain.govern(vec![Message::Upload(code(module))]);
        chain.govern(chain.ready(0..3));
        chain.idle_until(terms.height);
        assert_eq!(chain.state.system().code_hash, terms.code_hash);
        terms.height
    }

    /// Lets the node see the states around the latest block.
    async fn compare(&self, is_validator: bool) {
        self.comparisons.begin([&self.chain.history.last().unwrap().2, &self.chain.state], is_validator);
        settle(&self.comparisons).await;
    }

    fn restart(&mut self) {
        self.comparisons = Comparisons::new(self.folder.path().into()).into();
    }

    /// Leaves the folder as a node does that is killed while it compares the states around the latest block, and starts again.
    async fn restart_in_comparison(&mut self) -> OwnerKeeper {
        let start = || OwnerKeeper::new(self.folder.path().into(), RUNTIMES.clone(), true);
        let (keeper, around) = (start(), [&self.chain.history.last().unwrap().2, &self.chain.state]);
        let [before, after] = around.map(|state| {
            let home = TempDir::new().unwrap();
            let disk = Arc::new(OsDisk::new(home.path()));
            self.chain.store.commit(state.tree(), &stepwise_types::encode(state.header())).unwrap();
            self.chain.store.copy_to(disk.clone()).unwrap();
            (Store::open(disk).unwrap(), home)
        });
        keeper.before_commit(around, &before.0);
        keeper.after_commit(around[1], &after.0);
        keeper.before_checkpoint();
        settle(&keeper.comparisons).await;
        self.paths().iter().filter(|it| it.is_file()).for_each(|it| std::fs::remove_file(it).unwrap());
        let keeper = start();
        self.comparisons = keeper.comparisons.clone();
        keeper
    }

    fn paths(&self) -> Vec<std::path::PathBuf> {
        self.folder.path().read_dir().unwrap().map(|it| it.unwrap().path()).collect()
    }

    /// The number of postings in a member's page, and its last block.
    fn page(
        &self,
        (reader, account): (PublicKey, Option<&str>),
        from: Height,
        past_corrections: bool,
    ) -> Result<(usize, Height), Problem> {
        let history = &History::open(Arc::new(MemDisk::new()), Default::default()).unwrap();
        for (block, receipts, _) in &self.chain.history {
            history.append(block, receipts, None).unwrap();
        }
        let (state, cache) = (&self.chain.state, &Cache::default());
        let upgrades = self.comparisons.upgrades(state, history).unwrap();
        let subject = Subject { account: account.map(str::to_owned), owner: None, reader: Some(reader) };
        let filter = Filter::new(subject, state, &upgrades, cache).unwrap()?;
        let reading = Reading { state, history, cache, filter, limit: 100, past_corrections };
        let page = reading.page(from.to_string().parse().unwrap(), None).unwrap()?;
        Ok((page.calls.iter().flat_map(|call| &call.postings).flatten().count(), page.complete_height))
    }

    /// A call of `marrow-v2-correction` that gives one of the bank's accounts this owner.
    fn giving(&self, account: &str, owner: PublicKey) -> String {
        let key = account_key(account).0;
        let stored = self.chain.state.tree().get(Range::Headers, &key).unwrap().unwrap();
        let wrong = hex::encode(Item::parse(Range::Headers, &key, &stored).unwrap().body);
        let right = wrong.replace(&bank().to_string(), &owner.to_string());
        json!({"correct": {"records": [{"account": account, "wrong": wrong, "right": right}]}}).to_string()
    }

    /// Authorizes a correction of the upgrade to layout 2, whose two calls each give an account this owner.
    fn correction(&mut self, owner: PublicKey) -> Vec<Message> {
        let enactment_height = self.enact("marrow-v2-correction", Mode::Final, false);
        self.chain.sweep();
        let (calls, mut leaves) =
            (["a1", "a2"].map(|account| self.giving(account, owner)), Leaves::default());
        calls.iter().for_each(|call| leaves.push(call));
        let (tree, code_hash) = (leaves.finish(), self.chain.state.system().code_hash);
        let terms = Correction { enactment_height, code_hash, root: tree.root(), calls: 2 };
        assert_eq!(self.chain.decide(Action::Hold(None)), None);
        assert_eq!(self.chain.decide(Action::Correct(terms)), None);
        let message = |(index, call)| Message::Correction(tree.prove(index, call));
        (0..).zip(calls).map(message).collect()
    }

    fn assert_heir_gets_no_history(&self) {
        let page = self.page((heir(), None), 1, false);
        assert!(!page.is_ok_and(|(postings, _)| postings > 0), "known issue: the heir gets the history");
    }

    /// Checks that block `height` has given `a2` from the bank to the heir.
    fn assert_moved(&self, height: Height) {
        for (member, postings) in [(bank(), 2), (heir(), 0)] {
            assert_eq!(self.page((member, None), 1, false).unwrap(), (postings, height - 1));
            assert!(self.page((member, None), height, false).unwrap_err().is(Cause::ChangedHands));
            assert_eq!(self.page((member, None), 1, true).unwrap(), (postings, self.chain.state.height()));
        }
        assert!(self.page((heir(), Some("a2")), 1, true).unwrap_err().is(Cause::ChangedHands));
        assert!(self.page((heir(), Some("a2")), height + 1, false).is_ok());
        assert_eq!(self.page((bystander(), None), 1, false).unwrap(), (0, self.chain.state.height()));
    }
}

async fn settle(comparisons: &Comparisons) {
    comparisons.settle(0, tokio::time::Instant::now() + Duration::from_secs(600)).await;
}

fn bank() -> PublicKey {
    member().public()
}

/// The owner that the faulty conversions make of the bank.
fn heir() -> PublicKey {
    let mut key = bank();
    key.0.reverse();
    key
}

fn bystander() -> PublicKey {
    validator(8).public()
}

#[tokio::test]
async fn an_upgrade_that_moves_an_account_stops_both_members_and_its_history_stays_with_the_first() {
    for is_validator in [true, false] {
        let mut node = Node::new();
        let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
        node.compare(is_validator).await;
        node.assert_moved(height);
        node.chain.sweep();
        node.restart();
        node.assert_moved(height);
    }
}

#[tokio::test]
async fn the_file_of_a_comparison_is_pinned() {
    let mut node = Node::new();
    node.enact("../released/faulty/marrow-v2-mirrored", Mode::Final, true);
    node.compare(false).await;
    let state = &node.chain.state;
    let moved = ["a0", "a1", "a2"].map(|account| (account, 1u8, bank()));
    let record = stepwise_types::encode(&(1u8, state.header().hash(), 1u8, 3u32, moved));
    let file = std::fs::read(node.folder.path().join(format!("v1-{}-0", state.chain_id()))).unwrap();
    assert_eq!(file, [&record[..], &stepwise_types::Hash::of(&record).0].concat());
}

#[test]
fn so_does_a_call_on_any_node() {
    let mut node = Node::new();
    node.enact("marrow-v2-correction", Mode::Final, false);
    node.chain.sweep();
    assert_eq!(node.chain.decide(Action::Call(node.giving("a2", heir()))), None);
    let height = node.chain.state.height();
    node.chain.block(0, &[]);
    node.chain.restart();
    node.assert_moved(height);
}

#[tokio::test]
async fn a_node_that_missed_an_untried_upgrade_or_lost_its_comparison_refuses_the_blocks_before() {
    let mut node = Node::new();
    let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    assert!(node.page((bank(), None), height, false).unwrap_err().is(Cause::Pruned));
    assert!(node.page((heir(), None), height + 1, false).is_ok());

    node.compare(true).await;
    let file = node.folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let sound = std::fs::read(&file).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &sound[..at]] {
            std::fs::write(&file, damaged).unwrap();
            node.restart();
            assert!(node.page((heir(), None), 1, false).unwrap_err().is(Cause::Pruned));
        }
    }
}

#[tokio::test]
async fn a_restart_in_a_comparison_costs_only_time() {
    let mut node = Node::new();
    let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
    let keeper = node.restart_in_comparison().await;
    node.chain.sweep();
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::NotYet));
    keeper.tend(true);
    settle(&node.comparisons).await;
    node.assert_moved(height);

    keeper.tend(true);
    assert!(node.paths().iter().all(|it| it.is_file()));
    node.restart();
    node.assert_moved(height);
}

#[tokio::test]
async fn kept_states_that_are_damaged_give_no_answer_and_are_removed() {
    for (side, is_manifest) in [("before", true), ("before", false), ("after", true), ("after", false)] {
        let mut node = Node::new();
        let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
        let keeper = node.restart_in_comparison().await;
        let files = node.folder.path().join(format!("{height}/{side}/state")).read_dir().unwrap();
        for file in files.map(Result::unwrap).filter(|it| (it.file_name() == "manifest") == is_manifest) {
            std::fs::write(file.path(), vec![1; file.metadata().unwrap().len() as usize]).unwrap();
        }
        keeper.tend(true);
        settle(&node.comparisons).await;
        keeper.tend(true);
        assert!(node.paths().is_empty());
        assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    }
}

#[tokio::test]
async fn an_upgrade_that_was_tried_keeps_no_state() {
    let mut node = Node::new();
    node.enact("marrow-v2", Mode::Final, false);
    node.restart_in_comparison().await;
    assert!(node.paths().is_empty());
}

#[tokio::test]
async fn a_return_takes_the_change_of_owner_back_whether_or_not_the_node_has_compared() {
    for compares in [true, false] {
        let mut node = Node::new();
        let height = node.enact("faulty/marrow-v2-mirrored", Mode::Provisional, true);
        if compares {
            node.compare(true).await;
            assert!(node.page((bank(), None), height, false).unwrap_err().is(Cause::Parked));
        }
        let end = node.enact("marrow-v1", Mode::Return, true);
        assert_eq!(node.page((bank(), None), 1, false).unwrap(), (2, end));
        assert_eq!(node.page((heir(), None), 1, false).unwrap(), (0, end));
    }
}

#[test]
fn a_reader_that_passes_corrections_waits_for_the_end_of_one() {
    let mut node = Node::new();
    for call in node.correction(heir()) {
        let refusal = node.page((heir(), None), node.chain.state.height(), true);
        assert!(refusal.unwrap_err().is(Cause::Parked));
        assert_eq!(node.chain.govern(vec![call]), 1);
    }
    assert_eq!(node.page((heir(), None), 1, true).unwrap().1, node.chain.state.height());
}

#[test]
fn a_correction_that_kept_every_owner_stops_nobody_under_a_later_layout() {
    let mut node = Node::new();
    let calls = node.correction(bank());
    assert_eq!(node.chain.govern(calls), 2);
    let end = node.enact("marrow-v3", Mode::Final, false);
    assert_eq!(node.page((bank(), None), 1, false).unwrap(), (2, end));
}

#[test]
fn on_a_chain_that_was_raised_from_protocol_4_a_call_does_not_give_an_accounts_history_away() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    node.enact("marrow-v2-correction", Mode::Final, false);
    node.chain.sweep();
    node.chain.raise();
    assert_eq!(node.chain.decide(Action::Call(node.giving("a2", heir()))), None);
    node.assert_heir_gets_no_history();
}

#[tokio::test]
#[should_panic(expected = "known issue: the heir gets the history")]
async fn known_issue_an_upgrade_that_passes_its_trial_does_not_give_an_accounts_history_away() {
    let mut node = Node::new();
    node.enact("faulty/marrow-v2-swap-owner", Mode::Final, false);
    node.compare(false).await;
    node.assert_heir_gets_no_history();
}

#[test]
fn an_upgrade_that_was_brought_forward_stops_nobody_at_its_first_height() {
    let mut node = Node::new();
    let first = Upgrade { height: node.chain.state.height() + 60, ..node.chain.terms("marrow-v2") };
    assert_eq!(node.chain.decide(Action::Upgrade(first)), None);
    assert_eq!(node.chain.decide(Action::Cancel), None);
    assert!(node.enact("marrow-v2", Mode::Final, false) < first.height);
    while node.chain.state.height() <= first.height {
        node.chain.block(0, &[]);
    }
    assert!(node.chain.state.system().open_migration().is_some());
    assert_eq!(node.page((bank(), None), 1, false).unwrap(), (2, node.chain.state.height()));
}

#[test]
#[should_panic(expected = "known issue: a missed upgrade hides the blocks before it")]
fn known_issue_a_node_that_missed_a_sound_untried_upgrade_gives_the_blocks_before() {
    let mut node = Node::new();
    node.enact("marrow-v2", Mode::Final, true);
    assert!(
        node.page((bank(), None), 1, false).is_ok(),
        "known issue: a missed upgrade hides the blocks before it"
    );
}

#[test]
fn members_keep_the_blocks_before_an_untried_upgrade_of_protocol_4() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    let height = node.enact("marrow-v2", Mode::Final, true);
    assert_eq!(node.page((bank(), None), 1, false).unwrap(), (2, height));
}
