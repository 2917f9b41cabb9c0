//! Members' feeds while accounts change hands.

use super::{Cache, Filter, Reading, Subject};
use crate::owners::EarlyUpgrades;
use serde_json::json;
use std::{path::PathBuf, sync::Arc};
use stepwise_chain::History;
use stepwise_engine::item::{Item, account_key};
use stepwise_fixtures::ledger::{Chain, accounts, approvals, code, member, transfer, validator};
use stepwise_state::{MemDisk, Range};
use stepwise_types::{
    Height, PublicKey,
    api::{Cause, Problem},
    correction::{Correction, Leaves},
    governance::{Action, Message, Mode, Upgrade},
};
use tempfile::TempDir;

/// A chain whose first block has a payment, and what one node knows of its upgrades.
struct Node {
    chain: Chain,
    folder: TempDir,
    /// The first block whose header it has.
    first: Height,
    /// The last block that no loss has replaced.
    shared_until: Height,
}

impl Node {
    fn new() -> Self {
        Self::of(Chain::new(&accounts(3, 0)))
    }

    fn of(mut chain: Chain) -> Self {
        let folder = TempDir::new().unwrap();
        chain.block(0, &[transfer("a1", "a2", 7)]);
        Self { chain, folder, first: 1, shared_until: Height::MAX }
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

    fn on_protocol_5() -> Self {
        Self::of(Chain::on_protocol(5, &accounts(3, 0)))
    }

    /// Leaves the file that 0.8.0 wrote if the upgrade in the latest block gave all the bank's accounts away.
    fn compare(&self) -> PathBuf {
        let state = &self.chain.state;
        let moved = ["a0", "a1", "a2"].map(|account| (account, 1u8, bank()));
        let record = stepwise_types::encode(&(1u8, state.header().hash(), 1u8, 3u32, moved));
        let number = state.system().ended.as_ref().unwrap().pending.sequence;
        let file = self.folder.path().join(format!("v1-{}-{number}", state.chain_id()));
        std::fs::write(&file, [&record[..], &stepwise_types::Hash::of(&record).0].concat()).unwrap();
        file
    }

    /// Leaves the file that says that an earlier release had the blocks up to `height`.
    fn inherit(&self, height: Height) {
        let name = format!("v1-{}-inherited", self.chain.state.chain_id());
        stepwise_chain::write_record(&stepwise_state::OsDisk::new(self.folder.path()), &name, &height)
            .unwrap();
    }

    /// Authorizes an upgrade, and cancels it.
    fn cancel(&mut self, module: &str, mode: Mode) {
        let terms = Upgrade { mode, skip_trial: true, ..self.chain.terms(module) };
        assert_eq!(self.chain.decide(Action::Upgrade(terms)), None);
        assert_eq!(self.chain.decide(Action::Cancel), None);
        self.chain.idle_until(terms.height);
    }

    /// Forgets the blocks so far, as a node does that fetches its state.
    fn fetch_state(&mut self) {
        self.chain.block(0, &[]);
        self.chain.restart();
        self.first = self.chain.state.height();
    }

    /// The number of postings in a member's page, and its last block.
    fn page(
        &self,
        (reader, account): (PublicKey, Option<&str>),
        from: Height,
        past_corrections: bool,
    ) -> Result<(usize, Height), Problem> {
        // Statements outlive the headers, so the page is read from all blocks.
        let [history, known] = &[1, self.first].map(|first| {
            let history = History::open(Arc::new(MemDisk::new()), Default::default()).unwrap();
            for (block, receipts, _) in &self.chain.history[first as usize - 1..] {
                history.append(block, receipts, None).unwrap();
            }
            history
        });
        let (state, cache) = (&self.chain.state, &Cache::default());
        let upgrades = EarlyUpgrades::new(self.folder.path().into())
            .upgrades(state, known, self.shared_until, from)
            .unwrap();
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
        assert!(!page.is_ok_and(|(postings, _)| postings > 0), "the heir gets the history");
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

#[test]
fn an_upgrade_that_moves_an_account_stops_both_members_and_its_history_stays_with_the_first() {
    let mut node = Node::new();
    let height = node.enact("faulty/marrow-v2-hand-over", Mode::Final, true);
    for (member, postings) in [(bank(), 2), (heir(), 0)] {
        assert_eq!(node.page((member, None), 1, false).unwrap(), (postings, height - 1));
        assert!(node.page((member, None), height, false).unwrap_err().is(Cause::NotYet));
    }
    node.chain.sweep();
    node.assert_moved(height);
    node.fetch_state();
    node.assert_moved(height);
}

#[test]
fn the_file_of_a_comparison_is_pinned() {
    let mut node = Node::on_protocol_5();
    let height = node.enact("../released/faulty/marrow-v2-mirrored", Mode::Final, true);
    node.compare();
    node.assert_moved(height);
    node.chain.sweep();
    node.fetch_state();
    node.assert_moved(height);
}

#[test]
fn a_file_that_may_be_of_an_abandoned_branch_counts_only_with_its_blocks_header() {
    let mut node = Node::on_protocol_5();
    let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
    node.compare();
    node.shared_until = height - 1;
    node.assert_moved(height);
    node.fetch_state();
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    // This one names another block.
    node.first = 1;
    node.compare();
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
}

#[test]
fn a_missed_repair_of_protocol_5_does_not_pass_as_tried() {
    let mut node = Node::on_protocol_5();
    node.enact("faulty/marrow-v2-fail-all", Mode::Final, false);
    node.enact("faulty/marrow-v2-swap-owner", Mode::Final, false);
    node.chain.sweep();
    for has_later_migration in [false, true] {
        if has_later_migration {
            node.enact("marrow-v3", Mode::Final, false);
        }
        node.fetch_state();
        assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    }
}

#[test]
fn a_cancelled_return_does_not_hide_an_untried_upgrade_of_protocol_5() {
    let mut node = Node::on_protocol_5();
    let height = node.enact("faulty/marrow-v2-mirrored", Mode::Provisional, true);
    node.chain.sweep();
    node.cancel("marrow-v1", Mode::Return);
    assert_eq!(node.chain.decide(Action::Confirm(height)), None);
    for module in ["marrow-v2.1", "marrow-v3"] {
        node.enact(module, Mode::Final, false);
        node.fetch_state();
        assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    }
}

#[test]
fn upgrades_of_protocol_5_that_were_tried_or_dropped_hide_nothing_from_a_node_that_missed_them() {
    let mut node = Node::on_protocol_5();
    for (dropped, module) in
        [("faulty/marrow-v2-swap-owner", "marrow-v2"), ("faulty/marrow-v2-logic", "marrow-v2.1")]
    {
        node.cancel(dropped, Mode::Final);
        node.enact(module, Mode::Final, false);
        node.chain.sweep();
        node.fetch_state();
        assert_eq!(node.page((bank(), None), 1, false).unwrap().0, 2);
    }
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

#[test]
fn a_node_that_missed_an_untried_upgrade_or_lost_its_comparison_refuses_the_blocks_before() {
    let mut node = Node::on_protocol_5();
    let height = node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
    assert!(node.page((bank(), None), height, false).unwrap_err().is(Cause::Pruned));
    assert!(node.page((heir(), None), height + 1, false).is_ok());

    let file = node.compare();
    let sound = std::fs::read(&file).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &sound[..at]] {
            std::fs::write(&file, damaged).unwrap();
            assert!(node.page((heir(), None), 1, false).unwrap_err().is(Cause::Pruned));
        }
    }
}

#[test]
fn a_return_takes_the_change_of_owner_back_whether_or_not_the_node_has_compared() {
    for (mut node, compares) in
        [(Node::on_protocol_5(), true), (Node::on_protocol_5(), false), (Node::new(), false)]
    {
        let height = node.enact("faulty/marrow-v2-mirrored", Mode::Provisional, true);
        if compares {
            node.compare();
        } else if node.chain.state.rules().checks_owners {
            node.chain.sweep();
        }
        if compares || node.chain.state.rules().checks_owners {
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
fn a_correction_that_moves_an_account_leaves_the_blocks_before_its_upgrade_with_their_owner() {
    let mut node = Node::new();
    let calls = node.correction(heir());
    assert_eq!(node.chain.govern(calls), 2);
    assert_eq!([bank(), heir()].map(|member| node.page((member, None), 1, true).unwrap().0), [2, 0]);
}

#[test]
fn a_call_in_the_block_that_stops_a_correction_is_listed_too() {
    let mut node = Node::new();
    node.correction(bank());
    let actions = [Action::StopCorrection, Action::Call(node.giving("a2", heir()))];
    let messages = actions.map(|action| approvals(&node.chain.motion(action), 0..3)).concat();
    assert_eq!(node.chain.govern(messages), 6);
    let state = &node.chain.state;
    assert_eq!(state.former_owners("a2").unwrap(), [(state.height(), Some(bank()))]);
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

#[test]
fn an_upgrade_that_passes_its_trial_does_not_give_an_accounts_history_away() {
    let mut node = Node::new();
    node.enact("faulty/marrow-v2-swap-owner", Mode::Final, false);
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
fn a_node_that_missed_a_sound_untried_upgrade_gives_the_blocks_before() {
    let mut node = Node::new();
    node.enact("marrow-v2", Mode::Final, true);
    assert!(node.page((bank(), None), 1, false).is_ok(), "a missed upgrade hides the blocks before it");
}

#[test]
fn members_keep_the_blocks_before_an_untried_upgrade_of_protocol_4() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    let height = node.enact("../released/0.7.0/marrow-v2", Mode::Final, true);
    node.inherit(height);
    assert_eq!(node.page((bank(), None), 1, false).unwrap(), (2, height));
}

#[test]
fn under_protocol_4_an_old_module_that_is_enacted_untried_after_the_update_gives_no_history_away() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    let height = node.enact("../released/faulty/marrow-v2-mirrored", Mode::Final, true);
    node.inherit(height - 1);
    for member in [bank(), heir()] {
        assert!(node.page((member, None), 1, true).unwrap_err().is(Cause::Pruned));
        assert!(node.page((member, None), height + 1, true).is_ok());
    }
}

#[test]
fn under_protocol_4_an_untried_module_of_this_release_gives_no_history_away() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    node.enact("faulty/marrow-v2-swap-owner", Mode::Final, true);
    assert!(node.page((heir(), None), 1, true).unwrap_err().is(Cause::Pruned));
}

#[test]
fn under_protocol_4_a_call_does_not_give_an_accounts_history_away() {
    let mut node = Node::of(Chain::on_protocol(4, &accounts(3, 0)));
    node.enact("marrow-v2-correction", Mode::Final, false);
    node.chain.sweep();
    assert_eq!(node.chain.decide(Action::Call(node.giving("a2", heir()))), None);
    node.chain.raise();
    node.assert_heir_gets_no_history();
}

#[test]
fn under_protocol_5_a_tried_upgrade_does_not_give_an_accounts_history_away() {
    let mut node = Node::on_protocol_5();
    node.enact("faulty/marrow-v2-swap-owner", Mode::Final, false);
    node.chain.sweep();
    node.chain.raise();
    node.assert_heir_gets_no_history();
}

#[test]
fn under_protocol_5_a_call_in_the_block_that_stops_a_correction_gives_no_history_away() {
    let mut node = Node::on_protocol_5();
    node.correction(bank());
    let actions = [Action::StopCorrection, Action::Call(node.giving("a2", heir()))];
    let messages = actions.map(|action| approvals(&node.chain.motion(action), 0..3)).concat();
    assert_eq!(node.chain.govern(messages), 6);
    assert_eq!(node.chain.state.owner_of("a2").unwrap(), Some(heir()));
    node.assert_heir_gets_no_history();
}

#[test]
fn an_unknown_module_closes_only_the_blocks_in_which_it_can_have_moved_an_account_unseen() {
    for (protocol, module, is_closed) in [
        (4, "marrow-v2", false),
        (4, "faulty/marrow-v2-swap-owner", true),
        (5, "faulty/marrow-v2-swap-owner", false),
    ] {
        let mut node = Node::of(Chain::on_protocol(protocol, &accounts(3, 0)));
        let height = node.enact(module, Mode::Final, false);
        node.chain.sweep();
        node.chain.raise();
        assert_eq!(node.page((bank(), None), 1, false).is_ok(), module == "marrow-v2");
        let later = node.page((bank(), None), height + 1, false);
        assert_eq!(
            later.err().map(|it| it.is(Cause::Pruned)),
            is_closed.then_some(true),
            "{protocol} {module}"
        );
        assert!(node.page((bank(), None), node.chain.state.height(), false).is_ok());
    }
}

#[test]
fn under_protocol_5_a_module_whose_headers_are_not_known_closes_its_blocks() {
    let mut chain = Chain::of_code_on(5, &[code("../released/marrow-v2"), b"\0\x02\x01x".into()].concat());
    chain.block(0, &[json!({"open": {"account": "a1"}}), json!({"open": {"account": "a2"}})]);
    let node = Node::of(chain);
    assert!(node.page((bank(), None), 2, false).unwrap_err().is(Cause::Pruned));
}

#[test]
#[should_panic(expected = "known issue: a missed upgrade hides the blocks before it")]
fn known_issue_a_node_that_missed_a_sound_untried_upgrade_of_protocol_5_gives_the_blocks_before() {
    let mut node = Node::on_protocol_5();
    node.enact("marrow-v2", Mode::Final, true);
    node.chain.sweep();
    node.chain.raise();
    let page = node.page((bank(), None), 1, false);
    assert!(page.is_ok(), "known issue: a missed upgrade hides the blocks before it");
}
