//! Staged work is a cache: any of it, none, or a damaged one gives the same header.

mod cached;
mod disk;
mod early;
mod saved;

use proptest::prelude::*;
use serde_json::{Value, json};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    sync::Arc,
};
use stepwise_engine::{Draft, Proposal, Staged, Stager, State, Worked, item::account_key};
use stepwise_fixtures::ledger::*;
use stepwise_state::{Disk, SAVED_NAME, Store};
use stepwise_types::{
    Outcome, Params, Phase, Position, Protocol, Transaction,
    governance::{Action, Ceiling, Message, Mode},
};

const ACCOUNTS: usize = 150;

/// The amount on which the faulty runtimes misbehave.
const TRIGGER: u64 = 424_242;

/// A chain whose leader stages nothing, and whose follower adopts what it has.
struct Follower {
    chain: Chain,
    stager: Stager,
    /// The state at H-1, on a disk that never loses power.
    before_h: State,
    bases: Bases,
}

/// The commits that the stager has worked on. Their files stay for its sake, and only a read shows damage to one.
#[derive(Default)]
struct Bases {
    files: RefCell<BTreeSet<String>>,
    is_damaged: Cell<bool>,
}

#[derive(Clone, Debug)]
enum Event {
    /// A block with up to this many steps. Something happens after the follower has taken them.
    Block(u32, Vec<Value>, Option<Box<Event>>),
    /// A block of the follower's own, which ends where it has staged, or else at this key.
    Lead(Option<[u8; 32]>, Vec<Value>),
    Stage(usize),
    /// The stager is handed the state before the last block.
    StageLate,
    /// The disk fails after this many writes of the stager.
    FailWrites(u64),
    /// One of the files that no commit uses is overwritten, cut or removed.
    Damage(usize, u8),
    PowerLoss(u64),
    Decide(Action),
    Demand(String),
    Repair,
}

impl Follower {
    /// At H-1. A step passes about 60 small items under `scale` 1.
    fn before(runtime: &str, accounts: &[Account], scale: u64, protocol: Protocol) -> Self {
        let mut chain = Self::chain_for(runtime, accounts, scale, protocol);
        chain.prepare(runtime);
        let before_h = chain.state.clone();
        chain.restart();
        Self { stager: Stager::new(chain.store.clone()), chain, before_h, bases: Bases::default() }
    }

    /// On the layout that `runtime` converts.
    fn chain_for(runtime: &str, accounts: &[Account], scale: u64, protocol: Protocol) -> Chain {
        let (step_weight, block_weight) = (50_000 * scale, 10_000_000 * scale);
        let params = Params { step_weight, block_weight, protocol, ..*Chain::new(&[]).state.params() };
        let mut chain = Chain::with_params(accounts, params);
        if runtime.contains("v3") || runtime.contains("v4") {
            chain.prepare("marrow-v2");
            chain.sweep();
        }
        if runtime.contains("v4") {
            chain.prepare("marrow-v3");
            chain.sweep();
        }
        chain
    }

    fn stage(&self, state: &State, pieces: usize) {
        self.bases.files.borrow_mut().extend(self.used_files());
        // A fault costs only what is staged.
        (0..pieces).find(|_| matches!(self.stager.work(state, &|| ()), Ok(Worked::Idle)));
    }

    fn stage_all(&self) -> Staged {
        while self.stager.work(&self.chain.state, &|| ()).unwrap() != Worked::Idle {}
        self.stager.staged(&self.chain.state)
    }

    /// Gives the follower's draft.
    fn block(&mut self, steps: u32, calls: &[Value], meanwhile: impl FnOnce(&mut Self)) -> Draft {
        let transactions: Vec<Transaction> = calls.iter().map(|call| self.chain.sign(call)).collect();
        let block = self.chain.propose(steps, Vec::new(), transactions).block;
        assert!(block.header.sweep_steps <= self.chain.state.most_steps().unwrap());
        let mut draft = self.chain.state.draft().unwrap().adopting(&self.stager);
        (0..steps.min(block.header.sweep_steps + 2)).for_each(|_| draft.step().unwrap());
        meanwhile(self);
        let applied = draft.apply(&block).unwrap();
        self.chain.store.commit(applied.state.tree(), &[]).unwrap();
        self.chain.store.audit().unwrap();
        let before = std::mem::replace(&mut self.chain.state, applied.state);
        self.chain.history.push((block, applied.receipts, before));
        draft
    }

    /// The follower leads, and a node that stages nothing must agree.
    fn lead(&mut self, key: Option<[u8; 32]>, calls: &[Value]) {
        let state = self.chain.state.clone();
        let Some((start, reach)) = state.position().unwrap().zip(self.stager.reach(&state)) else { return };
        assert!(start <= reach);
        self.keeps_to(&reach);
        let end = key.map_or(reach, |key| Position { key: key.into(), ..start });
        let mut draft = state.draft().unwrap().adopting(&self.stager);
        draft.sweep_to(&end, u32::MAX).unwrap();
        let transactions = calls.iter().map(|call| self.chain.sign(call)).collect();
        let Proposal { block, applied, .. } =
            draft.propose(draft.steps(), 0, Vec::new(), transactions, &|| true).unwrap();
        state.draft().unwrap().apply(&block).unwrap();
        self.chain.store.commit(applied.state.tree(), &[]).unwrap();
        self.chain.store.audit().unwrap();
        self.chain.state = applied.state;
        self.chain.history.push((block, applied.receipts, state));
    }

    /// A chunk that keeps to the reach converts nothing, neither at its leader nor at a voter, and falls short of it only
    /// for a ceiling on items. It moves the cursor if anything is staged. If a draft finds a base damaged, all that holds once
    /// the stager has worked again.
    fn keeps_to(&self, reach: &Position) {
        let state = &self.chain.state;
        let [mut leader, mut voter, mut eager] =
            [(); 3].map(|()| state.draft().unwrap().adopting(&self.stager));
        if !leader.adopts_in_one_splice() {
            let is_bounded = state.next_ceiling().unwrap().items.is_some();
            return assert!(!leader.ends_at_key() || is_bounded);
        }
        leader.adopt_to(reach, u32::MAX).unwrap();
        eager.sweep_to(reach, u32::MAX).unwrap();
        let block = leader.propose(leader.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block;
        let follows = voter.follow(&block, true).unwrap();
        let has_met_damage = self.bases.is_damaged.get() && self.stager.reach(state).unwrap() < *reach;
        if has_met_damage {
            self.bases.is_damaged.set(false);
            self.stage(state, usize::MAX);
        }
        assert!(follows || has_met_damage && voter.follow(&block, true).unwrap());
        voter.apply(&block).unwrap();
        state.draft().unwrap().apply(&block).unwrap();
        if has_met_damage {
            drop((leader, voter, eager));
            return self.keeps_to(&self.stager.reach(state).unwrap());
        }
        if !self.stager.has_lost_file() {
            assert_eq!((leader.unstaged_weight(), voter.unstaged_weight()), (0, 0));
            assert_eq!(leader.steps() > 0, eager.steps() > 0);
            let [adopted, swept] = [leader, eager].map(|it| it.position_after(u32::MAX));
            assert!(adopted == swept || state.next_ceiling().unwrap().items.is_some());
        }
    }

    fn used_files(&self) -> Vec<String> {
        let copy = self.chain.disk.copy();
        // Otherwise the store would keep what is saved.
        let _ = copy.remove(SAVED_NAME);
        drop(Store::open(Arc::new(copy.clone())).unwrap());
        copy.list().unwrap()
    }

    fn unused_files(&self) -> Vec<String> {
        let used = self.used_files();
        let is_unused = |name: &String| !used.contains(name) && name != "manifest.latest";
        self.chain.disk.list().unwrap().into_iter().filter(is_unused).collect()
    }

    fn damage(&self, which: usize, how: u8) {
        let (disk, names) = (&self.chain.disk, self.unused_files());
        let Some(name) = names.get(which % names.len().max(1)) else { return };
        self.bases.is_damaged.update(|it| it || self.bases.files.borrow().contains(name));
        let file = disk.open(name).unwrap();
        let size = file.size().unwrap();
        match how {
            0 => file.write_at(size / 2, &vec![0x55; size as usize / 4 + 1]).unwrap(),
            1 => file.truncate(size / 2).unwrap(),
            _ => disk.remove(name).unwrap(),
        }
    }

    fn play(&mut self, event: &Event, repair: &str) {
        match event {
            Event::Block(steps, calls, meanwhile) => {
                self.block(*steps, calls, |this| meanwhile.iter().for_each(|event| this.play(event, repair)));
            }
            Event::Lead(key, calls) => self.lead(*key, calls),
            Event::Stage(pieces) => self.stage(&self.chain.state, *pieces),
            Event::StageLate => self.stage(&self.chain.history.last().unwrap().2, 5),
            Event::FailWrites(after) => {
                self.chain.disk.fail_after(Some(*after));
                self.stage(&self.chain.state, 10);
                self.chain.disk.fail_after(None);
            }
            Event::Damage(which, how) => self.damage(*which, *how),
            Event::PowerLoss(seed) => {
                self.chain.disk.crash(*seed);
                self.chain.restart();
                self.chain.store.audit().unwrap();
                self.stager = Stager::new(self.chain.store.clone());
            }
            Event::Decide(action) => drop(self.chain.decide(action.clone())),
            Event::Demand(account) => drop(self.chain.govern(vec![Message::Demand(account.clone())])),
            Event::Repair => self.chain.prepare(repair),
        }
    }

    fn sweep(&mut self, steps: u32) -> Phase {
        while self.chain.phase() == Phase::Migrating {
            self.stage(&self.chain.state, usize::MAX);
            self.block(steps, &[], |_| ());
        }
        self.chain.phase()
    }

    /// Checks the result, and that the stager leaves no file behind.
    fn ends_as_offline(&mut self) {
        assert_eq!((self.chain.phase(), self.chain.old_items()), (Phase::Finished, 0));
        self.chain.history[self.before_h.height() as usize].2 = self.before_h.clone();
        assert_eq!(self.chain.offline_root(), self.chain.state.header().ledger_root);
        assert_eq!(self.stage_all(), Staged::default());
        self.block(0, &[], |_| ());
        assert_eq!(self.unused_files(), [""; 0]);
    }
}

fn id() -> impl Strategy<Value = String> {
    prop_oneof![0..4usize, 0..ACCOUNTS + 20].prop_map(|index| format!("a{index}"))
}

fn call() -> impl Strategy<Value = Value> {
    prop_oneof![
        (id(), id(), 1..60u64).prop_map(|(from, to, amount)| transfer(&from, &to, amount)),
        (id(), 0..600u64, 1..30u64).prop_map(|(account, hold, amount)| place_hold(&account, hold, amount)),
        (id(), prop_oneof![0..3u64, 0..400u64]).prop_map(|(account, hold)| release_hold(&account, hold)),
        id().prop_map(|account| json!({"open": {"account": account}})),
    ]
}

/// The first four accounts are the busiest, and often large.
fn ledger() -> impl Strategy<Value = Vec<Account>> {
    let amount = || prop_oneof![400 => 1..1000u64, 1 => Just(TRIGGER)];
    let account = |holds: BoxedStrategy<usize>| {
        (amount(), holds.prop_flat_map(move |count| prop::collection::vec(amount(), count)))
    };
    let busy = prop::collection::vec(account(prop_oneof![0..4usize, 100..900usize].boxed()), 4);
    let others = account(prop_oneof![30 => 0..4usize, 3 => 10..60usize, 1 => 60..200usize].boxed());
    (busy, prop::collection::vec(others, 0..ACCOUNTS)).prop_map(|(busy, others)| {
        let all = busy.into_iter().chain(others).enumerate();
        all.map(|(index, (balance, holds))| (format!("a{index}"), balance, holds)).collect()
    })
}

fn event() -> impl Strategy<Value = Event> {
    let background = || {
        prop_oneof![
            6 => (1..40usize).prop_map(Event::Stage),
            1 => Just(Event::StageLate),
            1 => (0..12u64).prop_map(Event::FailWrites),
            1 => (0..100usize, 0..3u8).prop_map(|(which, how)| Event::Damage(which, how)),
        ]
    };
    let calls = prop::collection::vec(call(), 0..25);
    let ceiling = (prop::option::of(1..6u32), prop::option::of(1..200u64));
    prop_oneof![
        4 => (any::<Option<[u8; 32]>>(), prop::collection::vec(call(), 0..25)).prop_map(|(key, calls)| Event::Lead(key, calls)),
        14 => (0..7u32, calls, prop::option::of(background().prop_map(Box::new)))
            .prop_map(|(steps, calls, meanwhile)| Event::Block(steps, calls, meanwhile)),
        12 => background(),
        1 => any::<u64>().prop_map(Event::PowerLoss),
        1 => prop_oneof![Just(Action::Pause), Just(Action::Resume)].prop_map(Event::Decide),
        1 => ceiling.prop_map(|(steps, items)| Event::Decide(Action::Pace(Ceiling { steps, items }))),
        1 => id().prop_map(Event::Demand),
        1 => Just(Event::Repair),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn any_staging_gives_the_headers_of_none(
        accounts in ledger(),
        (runtime, repair) in prop::sample::select(vec![
            ("marrow-v2", "faulty/marrow-v2-repair"),
            ("faulty/marrow-v2-lose-cent", "faulty/marrow-v2-repair"),
            ("marrow-v3", "faulty/marrow-v3-repair"),
            ("faulty/marrow-v3-trap-one", "faulty/marrow-v3-repair"),
            ("faulty/marrow-v3-split", "faulty/marrow-v3-repair"),
        ]),
        scale in prop_oneof![Just(1), Just(6)],
        protocol in prop_oneof![prop::sample::select(Protocol::known()), Just(Protocol::newest())],
        before_h in 0..4usize,
        events in prop::collection::vec(event(), 1..30),
    ) {
        let mut follower = Follower::before(runtime, &accounts, scale, protocol);
        follower.stage(&follower.chain.state, before_h);
        follower.block(0, &[transfer("a0", "a9", 1)], |_| ());
        for event in &events {
            follower.play(event, repair);
        }
        for action in [Action::Resume, Action::Pace(Ceiling::default())] {
            follower.chain.decide(action);
        }
        if follower.sweep(20) == Phase::NeedsRepair {
            follower.play(&Event::Repair, repair);
            follower.block(0, &[], |_| ());
            follower.sweep(20);
        }
        follower.ends_as_offline();
    }
}

/// The ceiling is soon overdue, and the cursor then passes new items freely. In a return most items are new.
#[test]
fn a_chunk_that_keeps_to_the_reach_converts_nothing_in_a_return_or_under_a_ceiling() {
    for (runtime, items) in [("marrow-v2", 40), ("marrow-v2", 400), ("marrow-v3", 25), ("marrow-v3", 400)] {
        let (ledger, returns) = (accounts(2000, 500), runtime == "marrow-v2");
        let mut chain = if returns { Chain::new(&ledger) } else { Chain::on_v2(&ledger) };
        chain.prepare_as(runtime, if returns { Mode::Provisional } else { Mode::Final });
        let paying = |chain: &mut Chain, payers: std::ops::Range<u64>| {
            chain.block(0, &Vec::from_iter(payers.map(|it| transfer(&format!("a{it}"), "a1", 1))));
        };
        paying(&mut chain, 2..60);
        if returns {
            chain.prepare_as("marrow-v1", Mode::Return);
            chain.block(0, &[]);
        } else {
            (0..19).for_each(|it| paying(&mut chain, 100 * it + 60..100 * it + 160));
        }
        chain.decide(Action::Pace(Ceiling { steps: None, items: Some(items) }));
        let (stager, before_h) = (Stager::new(chain.store.clone()), chain.state.clone());
        let mut follower = Follower { chain, stager, before_h, bases: Bases::default() };
        let blocks = (0..200).find(|_| {
            follower.stage_all();
            follower.lead(None, &[]);
            follower.chain.phase() == Phase::Finished
        });
        assert!(blocks.is_some() && follower.chain.old_items() == 0);
    }
}

/// Payments have changed accounts all over what is staged. A block that brought it all level would read a page for each.
#[test]
fn a_chunk_that_keeps_to_the_report_leaves_levelling_to_the_time_between_blocks() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::before(runtime, &accounts(12_000, 100), 8, Protocol::newest());
        follower.block(0, &[], |_| ());
        follower.stage_all();
        for payers in Vec::from_iter(0..1500).chunks(500) {
            let pay = |it| transfer(&format!("a{}", 2 * it + 1), &format!("a{}", 2 * it + 2), 1);
            follower.block(0, &Vec::from_iter(payers.iter().map(pay)), |_| ());
        }
        let Follower { chain, stager, .. } = &follower;
        let read_to = |end: &Position| {
            let (mut draft, before) =
                (chain.state.draft().unwrap().adopting(stager), chain.disk.read_bytes());
            draft.adopt_to(end, u32::MAX).unwrap();
            assert!(draft.steps() > 0);
            chain.disk.read_bytes() - before
        };
        let (reach, stale) = (stager.reach(&chain.state).unwrap(), stager.level_reach(&chain.state).unwrap());
        let (reported, all) = (read_to(&stale), read_to(&reach));
        assert!(stager.must_level(&chain.state) && reported < all / 4, "{reported} bytes of {all}");
        follower.stage_all();
        assert_eq!(stager.level_reach(&chain.state).as_ref(), Some(&reach));
        assert!(read_to(&reach) < all / 4, "{} bytes of {all}", read_to(&reach));
    }
}

#[test]
fn blocks_convert_almost_nothing_of_what_is_reported_as_staged() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::before(runtime, &accounts(6000, 5000), 4, Protocol::newest());
        let step_weight = follower.chain.state.params().step_weight;
        follower.block(0, &[transfer("a1", "a0", 1)], |_| ());
        while follower.chain.phase() == Phase::Migrating {
            assert!(follower.stage_all().steps > 0);
            let height = follower.chain.state.height();
            let calls =
                Vec::from_iter((0..20).map(|index| transfer(&format!("a{}", height * 20 + index), "a1", 1)));
            follower.block(0, &calls, |_| ());
            assert!(follower.chain.state.draft().unwrap().adopting(&follower.stager).next_is_staged());
            let draft = follower.block(10, &[], |_| ());
            assert!(draft.unstaged_weight() < u64::from(draft.steps()) * step_weight / 16);
        }
        follower.ends_as_offline();
    }
}

#[test]
fn all_that_is_reported_as_staged_ends_the_migration() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::before(runtime, &accounts(1000, 1000), 4, Protocol::newest());
        follower.block(0, &[], |_| ());
        let Staged { steps, is_all, .. } = follower.stage_all();
        let taken = follower.block(u32::MAX, &[], |_| ()).steps();
        assert!(is_all && taken.abs_diff(steps) <= 1, "{steps} steps were reported, and {taken} taken");
        follower.ends_as_offline();
    }
}

#[test]
fn the_lookahead_follows_the_ceiling_and_outlasts_a_pause() {
    let mut follower = Follower::before("marrow-v2", &accounts(3000, 0), 1, Protocol::newest());
    follower.block(0, &[], |_| ());
    follower.chain.decide(Action::Pace(Ceiling { steps: Some(4), items: None }));
    let staged = follower.stage_all();
    assert!((12..=16).contains(&staged.steps) && !staged.is_all && staged.bytes > 0);

    follower.chain.decide(Action::Pause);
    assert_eq!(follower.stage_all(), Staged::default());
    let files = follower.unused_files();
    follower.block(0, &[], |_| ());
    assert_eq!((follower.stage_all(), follower.unused_files()), (Staged::default(), files));

    follower.chain.decide(Action::Resume);
    assert_eq!(follower.stager.staged(&follower.chain.state), staged);
    follower.sweep(u32::MAX);
    follower.ends_as_offline();
}

#[test]
fn nothing_counts_as_staged_after_damage_or_a_repair() {
    let mut follower = Follower::before("marrow-v2", &accounts(3000, 0), 1, Protocol::newest());
    follower.block(0, &[], |_| ());
    for how in 0..3 {
        assert!(follower.stage_all().is_all);
        follower.damage(0, how);
        assert_eq!(follower.stager.staged(&follower.chain.state), Staged::default());
        assert!(follower.stager.work(&follower.chain.state, &|| ()).is_err());
        follower.block(0, &[], |_| ());
    }
    assert!(follower.stage_all().is_all);
    follower.chain.prepare("faulty/marrow-v2-repair");
    let draft = follower.block(2, &[], |_| ());
    assert!(draft.unstaged_weight() >= 2 * follower.chain.state.params().step_weight);
    assert_eq!(follower.stager.staged(&follower.chain.state), Staged::default());
}

/// All is staged. A block has then given up a file of the stager's base, and something has cut that file.
fn with_a_damaged_base() -> Follower {
    let mut follower = Follower::before("marrow-v2", &accounts(40, 0), 1, Protocol::newest());
    let calls = [transfer("a0", "a1", 1)];
    follower.stage(&follower.chain.state, usize::MAX);
    follower.lead(Some([0x40; 32]), &calls);
    follower.stage(&follower.chain.state, usize::MAX);
    let files = follower.used_files();
    follower.block(0, &calls, |_| ());
    follower.damage(follower.unused_files().iter().position(|name| files.contains(name)).unwrap(), 1);
    follower
}

#[test]
fn a_damaged_base_holds_a_voter_up_only_until_its_stager_has_worked_again() {
    let follower = with_a_damaged_base();
    let (state, stager) = (&follower.chain.state, &follower.stager);
    let [mut leader, mut voter] = [(); 2].map(|()| state.draft().unwrap().adopting(stager));
    leader.adopt_to(&stager.reach(state).unwrap(), u32::MAX).unwrap();
    assert!(leader.unstaged_weight() > 0);
    assert_eq!(stager.reach(state), state.position().unwrap());
    let block = leader.propose(leader.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block;
    assert!(!voter.follow(&block, true).unwrap());

    // A fault of the disk could halt the node.
    assert!(!stager.work(state, &|| ()).unwrap_err().is_of_disk());
    assert!(follower.stage_all().is_all && voter.follow(&block, true).unwrap());
    voter.apply(&block).unwrap();
    assert_eq!(voter.unstaged_weight(), 0);
    state.draft().unwrap().apply(&block).unwrap();
}

#[test]
fn a_migration_with_a_damaged_base_ends_as_offline() {
    let mut follower = with_a_damaged_base();
    follower.lead(None, &[]);
    follower.ends_as_offline();
}

#[test]
fn steps_are_taken_again_if_their_files_change_before_the_block_runs() {
    let mut follower = Follower::before("marrow-v2", &accounts(3000, 0), 1, Protocol::newest());
    follower.stage_all();
    let damage_all = |it: &mut Follower| (0..it.unused_files().len()).for_each(|which| it.damage(which, 0));
    assert!(follower.block(100, &[], damage_all).unstaged_weight() > 0);
    follower.ends_as_offline();
}

#[test]
fn a_commit_refuses_staged_pages_that_were_changed_after_the_block_ran() {
    let mut follower = Follower::before("marrow-v2", &accounts(3000, 0), 1, Protocol::newest());
    follower.block(0, &[], |_| ());
    follower.stage_all();
    let block = follower.chain.propose(u32::MAX, Vec::new(), Vec::new()).block;
    let applied = follower.chain.state.draft().unwrap().adopting(&follower.stager).apply(&block).unwrap();
    (0..follower.unused_files().len()).for_each(|which| follower.damage(which, 0));
    assert!(follower.chain.store.commit(applied.state.tree(), &[]).is_err());

    follower.play(&Event::PowerLoss(0), "");
    follower.chain.finalize(block);
    follower.ends_as_offline();
}

#[test]
fn a_chunk_has_its_allowance_and_what_calls_leave_of_the_block_weight() {
    let weights = |runtime, protocol| {
        let mut chain = Follower::before(runtime, &accounts(25_000, 0), 1, protocol).chain;
        [0, 600].map(|calls| {
            let calls =
                (0..calls).map(|index| chain.sign(&transfer(&format!("a{index}"), "a1", 1))).collect();
            let Proposal { block, applied, .. } = chain.propose(u32::MAX, Vec::new(), calls);
            assert!(block.header.sweep_steps <= chain.state.most_steps().unwrap());
            [applied.sweep_weight, block.header.weight].map(|weight| (weight + 250_000) / 500_000 * 5)
        })
    };
    // In hundredths of the block weight: the chunk and the whole block, without calls and in a flood.
    assert_eq!(weights("marrow-v2", Protocol::FIRST), [[75, 75], [0, 100]]);
    assert_eq!(weights("marrow-v2", Protocol::numbered(3).unwrap()), [[175, 175], [100, 200]]);
    assert_eq!(weights("marrow-v3", Protocol::numbered(3).unwrap()), [[100, 100], [25, 125]]);
}

/// The last that converts a giant only on demand, and the newest.
fn fold_protocols() -> [Protocol; 2] {
    [Protocol::numbered(3).unwrap(), Protocol::newest()]
}

#[test]
fn a_giant_is_staged_before_anyone_waits_for_it() {
    for protocol in fold_protocols() {
        let mut follower = Follower::before("marrow-v3", &accounts(20_000, 1500), 4, protocol);
        follower.stage(&follower.chain.state, 15);
        assert!(!follower.stager.staged(&follower.chain.state).is_all);
        follower.block(0, &[transfer("a1", "a0", 1)], |_| ());
        let draft = follower.block(20, &[transfer("a1", "a0", 1)], |_| ());
        assert_eq!(follower.chain.balance("a0"), 1001);
        assert!(draft.unstaged_weight() < follower.chain.state.params().step_weight);
    }
}

#[test]
fn the_steps_that_a_block_waits_for_go_before_a_giant() {
    let pieces = |protocol, is_awaited| {
        let follower = Follower::before("marrow-v3", &accounts(20_000, 1500), 4, protocol);
        follower.stager.set_awaited(is_awaited);
        (1..100).find(|_| {
            follower.stage(&follower.chain.state, 1);
            follower.stager.staged(&follower.chain.state).steps > 0
        })
    };
    for protocol in fold_protocols() {
        let (awaited, unhurried) = (pieces(protocol, true).unwrap(), pieces(protocol, false).unwrap());
        assert!(awaited < unhurried, "{awaited} pieces against {unhurried}");
    }
}

#[test]
fn owed_steps_go_before_a_giant_and_no_others() {
    let staged = |owed| {
        let follower =
            Follower::before("marrow-v3", &accounts(20_000, 1500), 4, Protocol::numbered(3).unwrap());
        follower.stager.set_owed(owed);
        follower.stage(&follower.chain.state, 4);
        follower.stager.staged(&follower.chain.state).steps
    };
    let (none, one, many) = (staged(0), staged(1), staged(1000));
    assert!(none == 0 && 0 < one && one < many, "{none}, {one} and {many} steps");
}

#[test]
fn one_owed_step_counts_as_staged_after_the_first_piece() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let follower = Follower::before(runtime, &accounts(20_000, 1500), 4, Protocol::newest());
        follower.stager.set_owed(1);
        follower.stage(&follower.chain.state, 1);
        assert!(follower.stager.staged(&follower.chain.state).steps > 0, "{runtime}");
    }
}

#[test]
fn what_a_later_state_shows_of_accounts_without_entries_is_not_used_for_an_earlier_one() {
    let ledger = Vec::from_iter((0..ACCOUNTS).map(|index| (format!("a{index}"), 100, vec![5; index % 2])));
    let mut follower = Follower::before("marrow-v3", &ledger, 6, Protocol::newest());
    let parent = follower.chain.state.clone();
    let releases = Vec::from_iter((0..ACCOUNTS).map(|index| release_hold(&format!("a{index}"), 0)));
    follower.block(0, &releases, |_| ());
    let (block, receipts, _) = follower.chain.history.last().unwrap();
    assert_eq!(receipts.iter().filter(|it| it.outcome == Outcome::Succeeded).count(), ACCOUNTS / 2);
    follower.stage_all();
    parent.draft().unwrap().adopting(&follower.stager).apply(block).unwrap();
}

#[test]
fn a_heavy_block_is_replayed_through_the_disk() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let chain = Follower::before(runtime, &accounts(6000, 5000), 4, Protocol::newest()).chain;
        let block = chain.propose(u32::MAX, Vec::new(), Vec::new()).block;
        let mut draft = chain.state.draft().unwrap();
        draft.stage_steps(block.header.sweep_steps, &chain.store, &mut |_| ()).unwrap();
        let (steps, swept, adopted) = (draft.steps(), draft.unstaged_weight(), draft.adopted_weight());
        assert!(steps > 20 && swept < adopted / 10, "{runtime}: {steps} steps, {swept} beside {adopted}");
        chain.store.commit(draft.apply(&block).unwrap().state.tree(), &[]).unwrap();
        chain.store.audit().unwrap();
    }
}

#[test]
fn a_heavy_block_that_nobody_staged_is_not_swept_in_memory() {
    let params = Params { step_weight: 200_000, block_weight: 1_000_000, ..*Chain::new(&[]).state.params() };
    let mut chain = Chain::with_params(&accounts(30_000, 5000), params);
    chain.prepare("marrow-v2");
    // As a recovery's check and `genesis from-snapshot` run blocks: one after the other, with no commit.
    let (committed, mut state) = (chain.state.clone(), chain.state.clone());
    for _ in 0..2 {
        let stepwise_engine::Proposal { block, applied, .. } =
            chain.propose(u32::MAX, Vec::new(), Vec::new());
        chain.state = applied.state;
        assert!(block.header.weight > 3 * params.block_weight);
        let mut draft =
            state.draft().unwrap().stage_if_heavy(&block.header, &committed, &chain.store).unwrap();
        state = draft.apply(&block).unwrap().state;
        assert!(draft.unstaged_weight() <= 2 * params.block_weight, "a heavy sweep is held in memory");
    }
    state.tree().check(&|_| ()).unwrap();
}

#[test]
fn block_h_adopts_the_giants_largest_first_and_runs_their_payments() {
    let ledger = [accounts(2000, 1500), vec![("second".to_owned(), 100, vec![1; 900])]].concat();
    let mut follower = Follower::before("marrow-v3", &ledger, 4, Protocol::newest());
    follower.stage_all();
    let draft = follower.block(15, &[transfer("a1", "a0", 1), transfer("a1", "second", 1)], |_| ());
    assert_eq!(
        (follower.chain.balance("a0"), follower.chain.balance("a1"), draft.unstaged_weight()),
        (1001, 999, 0)
    );
    drop(draft);
    follower.sweep(u32::MAX);
    follower.ends_as_offline();
}

#[test]
fn a_census_from_before_h_knows_the_entries_that_later_blocks_add() {
    let mut chain = Chain::on_v2(&accounts(ACCOUNTS, 40));
    chain.prepare("marrow-v3");
    // The same chain again, up to H - 3.
    let (mut again, early) = (Chain::on_v2(&accounts(ACCOUNTS, 40)), chain.history.len() - 2);
    for (block, ..) in &chain.history[again.history.len()..early] {
        again.finalize(block.clone());
    }
    again.state.compile_ahead().unwrap();
    assert!(again.state.needs_census());
    let mut follower = Follower {
        stager: Stager::new(again.store.clone()),
        before_h: again.state.clone(),
        chain: again,
        bases: Bases::default(),
    };
    for accounts in [1..20, 20..40] {
        follower.stage_all();
        follower.block(0, &Vec::from_iter(accounts.map(|it| place_hold(&format!("a{it}"), 0, 1))), |_| ());
    }
    let releases = Vec::from_iter((1..40).map(|it| follower.chain.sign(&release_hold(&format!("a{it}"), 0))));
    let block = follower.chain.propose(0, Vec::new(), releases).block;
    // Before the stager has seen the last of those blocks, and after.
    for _ in 0..2 {
        let mut draft = follower.chain.state.draft().unwrap().adopting(&follower.stager);
        assert!(
            draft.enacts()
                && draft.apply(&block).unwrap().receipts.iter().all(|it| it.outcome == Outcome::Succeeded)
        );
        follower.stage_all();
    }
}

/// Payments convert the first accounts after a step was staged. Gives the weights that it then converts and adopts.
fn unstaged_after_payments(is_refreshed: bool, keeps_to_reach: bool) -> (u64, u64) {
    let mut follower = Follower::before("marrow-v3", &accounts(3000, 0), 1, Protocol::newest());
    follower.block(0, &[], |_| ());
    follower.stager.set_owed(1);
    follower.stage(&follower.chain.state, 1);
    assert_eq!(follower.stager.staged(&follower.chain.state).steps, 1);
    let mut ids = Vec::from_iter((0..3000).map(|index| format!("a{index}")));
    ids.sort_by_cached_key(|id| account_key(id).0);
    follower.block(0, &Vec::from_iter(ids[..50].chunks(2).map(|it| transfer(&it[0], &it[1], 1))), |_| ());
    follower.stager.set_awaited(true);
    follower.stage(&follower.chain.state, is_refreshed.into());
    let mut draft = follower.chain.state.draft().unwrap().adopting(&follower.stager);
    if draft.waits_for_staging() {
        follower.stage_all();
    }
    match keeps_to_reach {
        true => draft.sweep_to(&follower.stager.reach(&follower.chain.state).unwrap(), 1).unwrap(),
        false => draft.step().unwrap(),
    }
    (draft.unstaged_weight(), draft.adopted_weight())
}

#[test]
fn a_step_that_payments_have_lightened_is_staged_further_once_the_stager_has_seen_them() {
    let (unstaged, adopted) = unstaged_after_payments(true, false);
    assert!(unstaged < adopted / 4, "{unstaged} beside {adopted}");
}

#[test]
#[should_panic(expected = "known issue: lightened-step")]
fn known_issue_a_step_that_payments_have_lightened_converts_little_in_its_block() {
    let (unstaged, adopted) = unstaged_after_payments(false, false);
    assert!(unstaged < adopted / 4, "known issue: lightened-step: {unstaged} beside {adopted}");
}

#[test]
fn a_chunk_that_keeps_to_the_reach_converts_nothing_though_payments_have_lightened_it() {
    let (unstaged, adopted) = unstaged_after_payments(false, true);
    assert!(unstaged == 0 && adopted > 0, "{unstaged} beside {adopted}");
}
