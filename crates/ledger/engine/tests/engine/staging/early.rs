//! Work that is staged before H follows the blocks, and is no state.

use super::*;
use stepwise_engine::Tried;
use stepwise_types::governance::{Mode, Upgrade};

/// A rich account, which can give another the amount on which a conversion fails.
pub const BANK: &str = "bank";

impl Follower {
    /// Just after the upload, so many blocks before H, with a node's stager.
    pub fn at_upload(runtime: &str, accounts: &[Account], scale: u64, notice: u64) -> Self {
        Self::at_upload_under(Protocol::newest(), runtime, accounts, scale, notice)
    }

    pub fn at_upload_under(
        protocol: Protocol,
        runtime: &str,
        accounts: &[Account],
        scale: u64,
        notice: u64,
    ) -> Self {
        let accounts = [accounts, &[(BANK.to_owned(), 100 * TRIGGER, Vec::new())]].concat();
        let mut chain = Self::chain_for(runtime, &accounts, scale, protocol);
        upload(&mut chain, runtime, Mode::Final, notice);
        Self {
            stager: Stager::keeping(chain.store.clone(), &chain.state, None),
            before_h: chain.state.clone(),
            chain,
            bases: Bases::default(),
        }
    }

    /// The blocks that are left before H.
    pub fn left(&self) -> u64 {
        self.chain
            .state
            .system()
            .pending
            .as_ref()
            .map_or(0, |it| it.upgrade.height - self.chain.state.height() - 1)
    }

    /// Goes on to H - 1 with empty blocks.
    pub fn approach(&mut self) {
        while self.left() > 0 {
            self.block(0, &[], |_| ());
        }
        self.note_before_h();
    }

    pub fn note_before_h(&mut self) {
        let (state, copy) = (&self.chain.state, Store::open(Arc::new(self.chain.disk.copy())).unwrap());
        self.before_h = state.with_tree(copy.latest().0);
    }

    /// Has one block take all that it may, and gives the weights that it converts and adopts.
    pub fn adopt(&mut self) -> (u64, u64) {
        let block = self.chain.propose(u32::MAX, Vec::new(), Vec::new()).block;
        let mut draft = self.chain.state.draft().unwrap().adopting(&self.stager);
        draft.apply(&block).unwrap();
        let weights = (draft.unstaged_weight(), draft.adopted_weight());
        drop(draft);
        self.block(u32::MAX, &[], |_| ());
        weights
    }

    pub fn staged_items(&self) -> u64 {
        self.stager.report(&self.chain.state).map_or(0, |it| it.items)
    }

    /// Payments and holds on accounts that differ from block to block.
    pub fn busy_block(&mut self) {
        let height = self.chain.state.height();
        let id = |index: u64| format!("a{}", 1 + (height * 37 + index * 101) % 900);
        let calls =
            (0..8).flat_map(|it| [transfer(&id(it), &id(it + 8), 1), place_hold(&id(it), 5000 + height, 1)]);
        let open = json!({"open": {"account": format!("new{height}")}});
        self.block(0, &Vec::from_iter(calls.chain([open, release_hold("a0", height)])), |_| ());
    }
}

pub fn upload(chain: &mut Chain, runtime: &str, mode: Mode, notice: u64) {
    let terms = Upgrade { height: chain.state.height() + 4 + notice, mode, ..chain.terms(runtime) };
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    chain.govern(vec![Message::Upload(code(runtime))]);
    assert_eq!(chain.govern(chain.ready(0..3)), 3);
    chain.state.compile_ahead().unwrap();
}

#[test]
fn block_h_converts_nothing_of_a_ledger_that_has_changed_since_it_was_staged() {
    for runtime in ["marrow-v2", "marrow-v3", "marrow-v4"] {
        let mut follower = Follower::at_upload(runtime, &accounts(1000, 60), 20, 12);
        follower.stage_all();
        let report = follower.stager.report(&follower.chain.state).unwrap();
        assert_eq!([report.items, report.saved_items], [report.total_items; 2], "{runtime}");
        while follower.left() > 0 {
            follower.stage_all();
            follower.busy_block();
        }
        follower.note_before_h();
        // The stager has not seen the last block.
        let (unstaged, adopted) = follower.adopt();
        assert!(
            adopted > 0 && (unstaged == 0 || runtime == "marrow-v4"),
            "{runtime}: {unstaged} beside {adopted}"
        );
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}

#[test]
fn work_is_brought_level_seldom_at_first_and_in_each_block_at_last() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(1000, 0), 1, 60);
    let mut levelled = Vec::new();
    while follower.left() > 0 {
        follower.stage_all();
        assert!(!follower.stager.owes_levelling(&follower.chain.state));
        let lag = follower.stager.report(&follower.chain.state).unwrap().lag_blocks;
        levelled.extend((lag == 0).then(|| follower.left()));
        follower.block(0, &[], |_| ());
    }
    assert!(
        levelled.len() <= 10 && levelled.starts_with(&[60, 40]) && levelled.ends_with(&[2, 1]),
        "{levelled:?}"
    );
}

#[test]
fn a_replay_that_works_only_as_it_must_has_a_small_lag_at_h() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(3000, 0), 1, 40);
    follower.stage_all();
    follower.stager.set_awaited(true);
    while follower.left() > 0 {
        while follower.stager.owes_levelling(&follower.chain.state) {
            follower.stage(&follower.chain.state, 1);
        }
        follower.busy_block();
    }
    assert_eq!(follower.stager.report(&follower.chain.state).unwrap().lag_blocks, 1);
}

/// Each change comes in a block of its own, and with the lags that a notice has.
#[test]
fn accounts_may_fail_be_cured_and_become_large_or_small_in_the_notice() {
    for runtime in ["faulty/marrow-v2-lose-cent", "faulty/marrow-v3-trap-one"] {
        let failing = (0..40).map(|index| (format!("f{index}"), TRIGGER, vec![TRIGGER; 1 + index % 3]));
        let ledger = Vec::from_iter(accounts(30, 130).into_iter().chain(failing));
        let mut follower = Follower::at_upload(runtime, &ledger, 1, 14);
        let holds = |ids: std::ops::Range<u64>, call: &dyn Fn(u64) -> Value| Vec::from_iter(ids.map(call));
        let blocks = [
            holds(0..30, &|it| transfer(&format!("f{it}"), "a2", 1)),
            holds(0..30, &|it| release_hold(&format!("f{it}"), 0)),
            vec![
                json!({"open": {"account": "n"}}),
                transfer(BANK, "n", TRIGGER),
                transfer(BANK, "a3", TRIGGER),
            ],
            vec![place_hold("a3", 7, TRIGGER)],
            holds(0..128, &|it| release_hold("a0", it)),
            holds(0..130, &|it| place_hold("a1", it, 1)),
            vec![release_hold("a3", 7), transfer("a1", "a0", 1)],
        ];
        for calls in blocks {
            follower.stage_all();
            follower.block(0, &calls, |_| ());
            follower.block(0, &[], |_| ());
        }
        follower.note_before_h();
        follower.stage_all();
        assert_eq!(follower.adopt().0, 0);
        assert_eq!(follower.sweep(u32::MAX), Phase::NeedsRepair);
    }
}

/// The stager has not seen the change when block H runs.
#[test]
fn no_change_in_the_last_block_of_the_notice_takes_back_what_was_reported() {
    let holds = |call: &dyn Fn(u64) -> Value| Vec::from_iter((0..90).map(call));
    let changes = [
        ("fails", vec![transfer(BANK, "a3", TRIGGER), place_hold("a3", 7, TRIGGER)]),
        ("fails at once", vec![json!({"open": {"account": "n"}}), transfer(BANK, "n", TRIGGER)]),
        ("is cured", vec![release_hold("f7", 0), transfer("f7", "a2", 1), transfer(BANK, "f8", 1)]),
        ("becomes small", holds(&|it| release_hold("a0", it))),
        ("becomes large", holds(&|it| place_hold("a1", it, 1))),
    ];
    for runtime in ["faulty/marrow-v2-lose-cent", "faulty/marrow-v3-trap-one"] {
        for (change, calls) in &changes {
            println!("an account {change} under {runtime}");
            let failing = (0..40).map(|index| (format!("f{index}"), TRIGGER, vec![TRIGGER]));
            let ledger = Vec::from_iter(accounts(30, 92).into_iter().chain(failing));
            let mut follower = Follower::at_upload(runtime, &ledger, 1, 6);
            while follower.left() > 1 {
                follower.block(0, &[], |_| ());
            }
            follower.stage_all();
            follower.block(0, calls, |_| ());
            follower.note_before_h();
            while follower.chain.phase() != Phase::NeedsRepair {
                follower.lead(None, &[]);
                follower.stage_all();
            }
            follower.play(&Event::Repair, &format!("{}-repair", &runtime[.."faulty/marrow-v2".len()]));
            follower.block(0, &[], |_| ());
            follower.sweep(u32::MAX);
            follower.ends_as_offline();
        }
    }
}

#[test]
fn a_cancellation_and_a_lapse_free_the_work() {
    for is_cancelled in [true, false] {
        let mut chain = Follower::chain_for("marrow-v2", &accounts(1000, 0), 1, Protocol::newest());
        let terms = Upgrade { height: chain.state.height() + 20, ..chain.terms("marrow-v2") };
        chain.decide(Action::Upgrade(terms));
        chain.govern(vec![Message::Upload(code("marrow-v2"))]);
        chain.state.compile_ahead().unwrap();
        let stager = Stager::keeping(chain.store.clone(), &chain.state, None);
        let mut follower = Follower { stager, before_h: chain.state.clone(), chain, bases: Bases::default() };
        follower.stage_all();
        assert!(follower.unused_files().len() > 1);
        if is_cancelled {
            assert_eq!(follower.chain.decide(Action::Cancel), None);
        }
        while follower.chain.state.has_early_staging() {
            follower.block(0, &[], |_| ());
        }
        follower.stage_all();
        follower.block(0, &[], |_| ());
        assert_eq!((follower.unused_files(), follower.stager.holds_work()), (Vec::new(), false));
        assert_eq!(follower.chain.state.system().layout, 1);
    }
}

#[test]
fn it_keeps_no_more_than_the_setting_and_the_disk_allow() {
    let kept = |most: Option<u64>| {
        let mut follower = Follower::at_upload("marrow-v2", &accounts(3000, 0), 1, 12);
        follower.stager = Stager::keeping(follower.chain.store.clone(), &follower.chain.state, most);
        let before = follower.chain.disk.used_bytes();
        follower.stage_all();
        (follower.staged_items(), follower.chain.disk.used_bytes() - before, follower)
    };
    let (all, bytes, mut follower) = kept(None);
    assert_eq!(all, 3001);
    assert!(matches!(kept(Some(0)), (0, 0, _)));
    let (some, less, _) = kept(Some(bytes / 2));
    assert!(some > all / 3 && less < bytes / 2, "{some} items in {less} of {bytes} bytes");

    // Something else fills the disk.
    follower.chain.disk.set_capacity(Some(follower.chain.disk.used_bytes() + (256 << 20)));
    for _ in 0..2 {
        follower.block(0, &[], |_| ());
        follower.stage_all();
    }
    assert_eq!((follower.staged_items(), follower.unused_files()), (0, Vec::new()));
    follower.approach();
    follower.block(0, &[], |_| ());
    follower.sweep(u32::MAX);
    follower.ends_as_offline();
}

#[test]
fn it_leaves_the_cores_to_the_trial_until_that_is_complete_or_too_late() {
    for completes in [true, false] {
        let mut follower = Follower::at_upload("marrow-v2", &accounts(1000, 0), 1, 8);
        follower.stager.follow_trial(Some(vec![Tried { from: Vec::new(), until: Some(vec![0xf0; 32]) }]));
        follower.stage_all();
        assert_eq!(follower.staged_items(), 0);
        match completes {
            true => follower.stager.follow_trial(None),
            false => {
                follower.chain.idle_until(follower.chain.state.system().pending.as_ref().unwrap().deadline)
            }
        }
        follower.stage_all();
        assert!(follower.left() > 0 && follower.staged_items() == 1001);
    }
}

#[test]
fn what_is_staged_behind_the_trials_lanes_is_joined_up_later() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::at_upload(runtime, &accounts(40_000, 4), 1, 8);
        let key = |byte: u8| [&[byte][..], &[0; 31]].concat();
        let lanes =
            [(Vec::new(), Some(key(0x50))), (key(0x80), None)].map(|(from, until)| Tried { from, until });
        follower.stager.follow_trial(Some(lanes.into()));
        follower.stage_all();
        assert!((10_000..33_000).contains(&follower.staged_items()), "{}", follower.staged_items());
        follower.busy_block();
        follower.stager.follow_trial(None);
        follower.stage_all();
        follower.approach();
        assert!(matches!(follower.adopt(), (0, 1..)));
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}
