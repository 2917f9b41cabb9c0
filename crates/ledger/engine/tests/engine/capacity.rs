//! The fixed limits of a block, and the capacity that they give.

use std::time::Duration;
use stepwise_engine::Ending;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    BlockTimeChange, Params, Protocol, Transaction,
    capacity::{CapacityChange, STANDARD_TRANSFER},
    governance::Action,
};

/// Transfers that share no account.
fn apart(chain: &mut Chain, count: usize) -> Vec<Transaction> {
    let call = |index| transfer(&format!("a{}", 2 * index), &format!("a{}", 2 * index + 1), 1);
    (0..count).map(|index| chain.sign(&call(index))).collect()
}

#[test]
fn a_leader_within_the_limits_takes_the_capacity_under_every_protocol() {
    for &protocol in Protocol::known() {
        let block_weight = 120 * STANDARD_TRANSFER;
        let params = Params { protocol, block_weight, ..*Chain::new(&[]).state.params() };
        let mut chain = Chain::with_params(&accounts(400, 0), params);
        let (limits, flood) = (chain.state.limits(), apart(&mut chain, 200));
        assert_eq!((limits.transfers(), chain.state.capacity()), (120, 20));

        let draft = chain.state.draft().unwrap().within_limits();
        let proposal = draft.propose(0, 0, Vec::new(), flood, &|| true).unwrap();
        assert!(proposal.applied.calls_weight <= limits.calls && proposal.set_aside.is_empty());
        let taken = chain.finalize(proposal.block).len();
        assert!((120..135).contains(&taken), "{taken} under {protocol}");
    }
}

#[test]
fn two_cores_carry_a_payday() {
    assert_eq!(Params::for_devnet(Duration::from_secs(6), 2).capacity(), 6_666);
}

/// Decides a capacity for the earliest height, which it gives, and has so many validators report.
fn propose(chain: &mut Chain, capacity: u64, ready: u8) -> u64 {
    let (height, sequence) = (chain.state.height() + 6, chain.state.system().ballots.sequence);
    assert_eq!(chain.decide(Action::Capacity(CapacityChange { capacity, height })), None);
    assert_eq!(chain.govern(chain.ready_for(sequence, 0..ready)), usize::from(ready));
    height
}

#[test]
fn a_motion_changes_the_capacity_at_its_height_and_it_outlasts_a_change_of_the_block_time() {
    let mut chain = Chain::with_params(&[], Params::for_devnet(Duration::from_secs(6), 2));
    // The last is less than four steps weigh.
    for capacity in [15_000, 50_000, 4_500, 50] {
        let (before, height) = (chain.state.capacity(), propose(&mut chain, capacity, 3));
        chain.idle_until(height - 2);
        assert_eq!(chain.state.capacity(), before);
        chain.idle_until(height - 1);
        assert_eq!((chain.state.last_capacity(), chain.state.limits().transfers()), (before, 6 * capacity));
        chain.idle_until(height);
        assert_eq!(chain.state.last_capacity(), capacity);
        assert!(chain.state.system().block_weight >= 4 * chain.state.params().step_weight);
    }
    let (height, sequence) = (chain.state.height() + 20, chain.state.system().ballots.sequence);
    assert_eq!(chain.decide(Action::BlockTime(BlockTimeChange { block_time_ms: 700, height })), None);
    chain.govern(chain.ready_for(sequence, 0..3));
    chain.idle_until(height);
    assert_eq!((chain.state.capacity(), chain.state.limits().transfers()), (50, 35));

    assert_eq!(chain.decide(Action::BlockWeight(700 * STANDARD_TRANSFER)), None);
    assert_eq!(chain.state.capacity(), 1_000);
}

#[test]
fn a_change_of_the_capacity_can_be_refused_cancelled_or_lapse() {
    let mut chain = Chain::with_params(&[], Params::for_devnet(Duration::from_secs(6), 2));
    for (capacity, blocks, reason) in
        [(3, 9, "from 4 to 66666"), (u64::MAX, 9, "from 4 to 66666"), (5_000, 2, "the notice is 5 blocks")]
    {
        let terms = CapacityChange { capacity, height: chain.state.height() + blocks };
        assert!(chain.decide(Action::Capacity(terms)).unwrap().contains(reason), "{capacity}");
    }
    let height = propose(&mut chain, 9_000, 2);
    chain.idle_until(height);
    assert!(matches!(chain.state.system().capacity.change.as_ref().unwrap().ending, Some(Ending::Lapsed(_))));
    let height = propose(&mut chain, 9_000, 3);
    assert_eq!(chain.decide(Action::Cancel), None);
    chain.idle_until(height);
    assert_eq!(chain.state.capacity(), 6_666);

    let mut old = Chain::on_protocol(5, &[]);
    let motion = old.motion(Action::Capacity(CapacityChange { capacity: 100, height: 50 }));
    assert_eq!(old.govern(approvals(&motion, 0..3)), 0);
}

#[test]
fn a_chain_keeps_the_capacity_of_its_cores_when_it_is_raised() {
    // The last fills a block's bytes, of which protocol 6 has more.
    for (cores, capacity, raised) in [(2, 6_666, 6_666), (8, 26_666, 26_666), (64, 43_690, 66_666)] {
        let protocol = Protocol::numbered(5).unwrap();
        let params = Params { protocol, ..Params::for_devnet(Duration::from_secs(6), cores) };
        let mut chain = Chain::with_params(&[], params);
        assert_eq!(chain.state.capacity(), capacity);
        chain.raise();
        assert_eq!(chain.state.capacity(), raised);
    }
}

/// A lying leader ignores the limits, so only validity stops it.
#[test]
fn a_valid_block_holds_no_more_than_the_capacity() {
    let mut chain = Chain::new(&accounts(400, 0));
    let flood = apart(&mut chain, 200);
    let (limit, proposal) = (chain.state.limits().calls, chain.propose(0, Vec::new(), flood));
    chain.finalize(proposal.block);
    assert!(proposal.applied.calls_weight <= limit);
}

/// Nodes keep each distinct error of the last hundred blocks in memory.
#[test]
fn the_errors_of_a_block_are_bounded_by_its_weight() {
    const BLOCK_WEIGHT: u64 = 200 * STANDARD_TRANSFER;
    // The bytes of its distinct errors, and its calls.
    let block = |version, is_honest: bool, name: fn(usize) -> usize| {
        let protocol = Protocol::numbered(version).unwrap();
        let params = Params { protocol, block_weight: BLOCK_WEIGHT, ..*Chain::new(&[]).state.params() };
        let mut chain = Chain::with_params(&accounts(2, 0), params);
        let malformed = |index| serde_json::json!({format!("{:x<100}", name(index)): 1});
        let flood = Vec::from_iter((0..1000).map(|index| chain.sign(&malformed(index))));
        let draft = chain.state.draft().unwrap();
        let draft = if is_honest { draft.within_limits() } else { draft };
        let outcomes = chain.finalize(draft.propose(0, 0, Vec::new(), flood, &|| true).unwrap().block);
        let errors = std::collections::BTreeSet::from_iter(outcomes.iter().map(|it| match it {
            stepwise_types::Outcome::Failed(error) => error,
            outcome => panic!("{outcome:?}"),
        }));
        (errors.iter().map(|it| it.len() as u64).sum::<u64>(), outcomes.len())
    };
    let (distinct, same) = (|index| index, |_| 0);
    let most = BLOCK_WEIGHT / 1000;
    assert!(block(6, false, distinct).0 > most);
    for (version, is_honest) in [(5, true), (6, true), (7, true), (7, false)] {
        assert!((most / 4..most).contains(&block(version, is_honest, distinct).0), "protocol {version}");
    }
    assert!(block(7, false, same).1 + 10 > block(6, false, same).1, "a repeated error weighs nothing");
}

#[test]
fn from_protocol_6_on_a_block_beyond_the_capacity_is_invalid() {
    for (version, most) in [(5, 400..=400), (6, 120..=134)] {
        let protocol = Protocol::numbered(version).unwrap();
        let founded = Params { protocol, ..Params::for_devnet(Duration::from_secs(6), 2) };
        let mut chain = Chain::with_params(
            &accounts(800, 0),
            Params { block_weight: 40_000_000, step_weight: 10_000_000, ..founded },
        );
        if version == 6 {
            let height = propose(&mut chain, 20, 3);
            chain.idle_until(height - 1);
        }
        let flood = apart(&mut chain, 400);
        let proposal = chain.propose(0, Vec::new(), flood.clone());
        let taken = proposal.block.body.transactions.len();
        assert!(most.contains(&taken), "{taken} under {protocol}");
        assert_eq!(proposal.block.header.weight == proposal.applied.calls_weight, version == 6);

        let mut beyond = proposal.block.clone();
        beyond.body.transactions = flood;
        let refusal = chain.state.draft().unwrap().apply(&beyond).err().map(|error| error.to_string());
        assert_eq!(refusal.is_some_and(|it| it.contains("does not fit")), version == 6);
        chain.finalize(proposal.block);
    }
}
