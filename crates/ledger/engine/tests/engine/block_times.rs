//! A motion changes the block time, and the budget, the weights and the notices with it.

use stepwise_engine::Ending;
use stepwise_fixtures::ledger::{Chain, accounts, approvals, transfer};
use stepwise_types::{
    BlockTimeChange, Height, Outcome, Phase,
    governance::{Action, Authorization, ChangeKind, Message, Upgrade},
};

fn motion(block_time_ms: u64, height: Height) -> Action {
    Action::BlockTime(BlockTimeChange { block_time_ms, height })
}

/// Authorizes a change that comes `later` than it has to, has some validators report ready, and gives its height.
pub fn schedule(chain: &mut Chain, block_time_ms: u64, later: u64, ready: u8) -> Height {
    let height = chain.state.height() + 1 + chain.state.notice_blocks(false) + later;
    let sequence = chain.state.system().ballots.sequence;
    assert_eq!(chain.decide(motion(block_time_ms, height)), None);
    assert_eq!(chain.govern(chain.ready_for(sequence, 0..ready)), usize::from(ready));
    height
}

#[test]
fn the_terms_change_exactly_at_the_height_and_come_back_without_drift() {
    let mut chain = Chain::new(&accounts(2, 0));
    let founded = *chain.state.params();
    let height = schedule(&mut chain, 700, 0, 3);
    chain.idle_until(height - 2);
    assert_eq!(*chain.state.params(), founded);
    chain.idle_until(height - 1);
    chain.restart();
    let next = *chain.state.params();
    assert_eq!(chain.state.last_params(), founded);
    assert_eq!((next.block_time_ms, next.budget_ms, next.step_weight), (700, 233, 36_458));
    let short = stepwise_types::Params::for_devnet(founded.block_time(), 2).at_block_time(750);
    assert_eq!((short.block_weight, short.step_weight), (500_000_000, 500_000_000 / 32));
    assert_eq!((next.notice_blocks, next.repair_notice_blocks, next.lead_blocks), (43, 26, 18));
    chain.idle_until(height);
    assert_eq!((chain.state.last_params(), chain.state.system().block_weight), (next, 2_000_000));

    let height = schedule(&mut chain, 6000, 0, 3);
    chain.idle_until(height);
    assert_eq!((*chain.state.params(), chain.state.system().block_weight), (founded, founded.block_weight));
}

#[test]
fn a_change_needs_protocol_4_a_sound_time_and_a_quorum_and_can_be_withdrawn() {
    let mut old = Chain::on_protocol(3, &accounts(2, 0));
    assert_eq!(old.govern(approvals(&old.motion(motion(1000, 9)), 0..3)), 0);

    let mut chain = Chain::new(&accounts(2, 0));
    for (time, words) in [(0, "from 100 to"), (600_001, "from 100 to"), (6000, "already")] {
        assert!(chain.decide(motion(time, 99)).unwrap().contains(words));
    }
    let height = schedule(&mut chain, 1000, 0, 2);
    chain.idle_until(height);
    assert!(matches!(chain.state.system().timing.change.as_ref().unwrap().ending, Some(Ending::Lapsed(_))));

    let decision = chain.state.system().ballots.sequence;
    let height = schedule(&mut chain, 1000, 0, 4);
    assert_eq!(
        chain.decide(Action::Withdraw(Authorization { change: ChangeKind::BlockTime, decision })),
        None
    );
    chain.idle_until(height);
    assert_eq!(chain.state.params().block_time_ms, 6000);
}

#[test]
fn shorter_blocks_cannot_bring_a_pending_upgrade_forward() {
    let mut chain = Chain::on_protocol(6, &accounts(2, 0));
    assert_eq!(chain.decide(Action::Upgrade(Upgrade { height: 50, ..chain.terms("marrow-v2") })), None);
    assert!(
        crate::raise::decide_as_released(&mut chain, motion(1000, 50))
            .unwrap()
            .contains("would cut the notice")
    );
    assert_eq!(chain.decide(motion(1000, 51)), None);
}

#[test]
fn an_upgrade_after_a_pending_change_gets_its_notice_and_its_lead_in_seconds() {
    let found = || {
        let mut chain = Chain::on_protocol(6, &accounts(2, 0));
        assert_eq!(schedule(&mut chain, 1000, 3, 3), 9);
        // From block 3, five blocks take the 30 s.
        assert_eq!(chain.state.notice_blocks(false), 5);
        chain.idle_until(3);
        chain
    };
    let decide = |chain: &mut Chain, height| {
        let upgrade = Action::Upgrade(Upgrade { height, ..chain.terms("marrow-v2") });
        crate::raise::decide_as_released(chain, upgrade)
    };
    // From block 4, four take 24 s, and six short ones the rest.
    assert!(decide(&mut found(), 13).unwrap().ends_with("the earliest height was 14"));
    let mut chain = found();
    assert_eq!((chain.state.notice_blocks(false), decide(&mut chain, 14)), (10, None));
    assert_eq!(chain.state.system().pending.as_ref().unwrap().deadline, 7);
}

#[test]
fn a_half_converted_large_account_stays_large_when_blocks_grow() {
    let mut chain = Chain::on_v2(&accounts(300, 400));
    chain.prepare("marrow-v3");
    chain.block(0, &[]);
    chain.govern(vec![Message::Demand("a0".into())]);
    chain.block(2, &[]);
    let height = schedule(&mut chain, 600_000, 0, 3);
    chain.idle_until(height);
    chain.restart();
    assert_eq!(chain.block(0, &[transfer("a1", "a0", 5), transfer("a1", "a2", 5)]), [Outcome::Succeeded]);
    assert_eq!((chain.sweep(), chain.old_items()), (Phase::Finished, 0));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    assert_eq!(chain.state.params().step_weight, 5_000_000);
}

#[test]
fn a_block_weight_must_fit_the_steps_of_the_next_migration() {
    let mut chain = Chain::new(&accounts(300, 0));
    chain.prepare("marrow-v2");
    let height = schedule(&mut chain, 600_000, 0, 3);
    chain.idle_until(height);
    let fits_now = 4 * chain.state.params().step_weight;
    assert!(chain.decide(Action::BlockWeight(fits_now)).unwrap().contains("20000000"));
    assert_eq!(chain.decide(Action::BlockWeight(20_000_000)), None);
}
