//! Staged work outlives the process, and whatever is left of it gives the headers of none.

use super::{
    early::{BANK, upload},
    *,
};
use stepwise_types::{
    BlockTimeChange,
    governance::{Action, Mode},
};

/// What happens to a node, beside the events of any stager.
#[derive(Clone, Debug)]
enum Fate {
    Event(Event),
    /// A block that no checkpoint follows.
    Unsynced(u32, Vec<Value>),
    /// With a seed, the power is cut too.
    Restart(Option<u64>),
    /// The files that no commit uses are copied, and put back at the next restart.
    Backup,
    /// The operators cancel the upgrade, and authorize it again.
    Again,
}

impl Follower {
    /// Opens the store again, and runs the blocks that it has lost.
    fn restart(&mut self, power_cut: Option<u64>, backup: &[(String, Vec<u8>)]) {
        let chain = &mut self.chain;
        power_cut.into_iter().for_each(|seed| chain.disk.crash(seed));
        let (tip, disk) = (chain.state.header().clone(), chain.disk.copy());
        let live = Store::open_read_only(Arc::new(disk.clone())).unwrap();
        let used = [live.branch_files(), live.header_files().unwrap()].concat();
        let is_gone = |name: &String| name == SAVED_NAME || !used.contains(name) && disk.open(name).is_err();
        backup
            .iter()
            .filter(|(name, _)| is_gone(name))
            .for_each(|(name, bytes)| disk.replace(name, bytes).unwrap());
        let roots = live.latest().0.roots();
        let lost = chain.history.iter().rposition(|(.., parent)| parent.tree().roots() == roots);
        let lost = chain
            .history
            .split_off(lost.filter(|_| chain.state.tree().roots() != roots).unwrap_or(chain.history.len()));
        chain.state = lost.first().map_or(&chain.state, |(.., parent)| parent).clone();
        chain.disk = disk;
        chain.restart();
        lost.into_iter().for_each(|(block, ..)| drop(chain.finalize(block)));
        assert_eq!(*chain.state.header(), tip);
        chain.store.audit().unwrap();
        chain.state.compile_ahead().unwrap();
        self.stager = Stager::keeping(chain.store.clone(), &chain.state, None);
    }

    fn unsynced_block(&mut self, steps: u32, calls: &[Value]) {
        let transactions = calls.iter().map(|call| self.chain.sign(call)).collect();
        let block = self.chain.propose(steps, Vec::new(), transactions).block;
        let applied = self.chain.state.draft().unwrap().adopting(&self.stager).apply(&block).unwrap();
        self.chain.store.commit_unsynced(applied.state.tree(), &[]).unwrap();
        let before = std::mem::replace(&mut self.chain.state, applied.state);
        self.chain.history.push((block, applied.receipts, before));
    }

    fn meet(&mut self, fate: &Fate, (runtime, repair): (&str, &str), backup: &mut Vec<(String, Vec<u8>)>) {
        let is_open = self.chain.state.system().open_migration().is_some();
        match fate {
            Fate::Event(Event::PowerLoss(seed)) => self.restart(Some(*seed), &[]),
            Fate::Event(Event::Repair | Event::Decide(_)) if !is_open => {}
            Fate::Event(event) => {
                // The simulated disk loses a commit's unsynced bytes with any failed sync, and the store then stops.
                self.chain.store.checkpoint().unwrap();
                self.play(event, repair);
            }
            Fate::Unsynced(steps, calls) => {
                self.unsynced_block(*steps, calls);
                self.stage(&self.chain.state, 40);
            }
            Fate::Restart(power_cut) => self.restart(*power_cut, &std::mem::take(backup)),
            Fate::Backup => {
                let read = |name: String| self.chain.disk.read(&name).map(|bytes| (name, bytes)).unwrap();
                *backup = self.unused_files().into_iter().map(read).collect();
            }
            Fate::Again if self.left() > 6 => {
                assert_eq!(self.chain.decide(Action::Cancel), None);
                upload(&mut self.chain, runtime, Mode::Final, 8);
            }
            Fate::Again => {}
        }
    }
}

fn fate() -> impl Strategy<Value = Fate> {
    let trigger = id().prop_map(|id| vec![transfer(BANK, &id, TRIGGER), place_hold(&id, 700, TRIGGER)]);
    let many = (id(), 1..150u64, any::<bool>()).prop_map(|(id, count, places)| {
        Vec::from_iter(
            (0..count)
                .map(|hold| if places { place_hold(&id, 1000 + hold, 1) } else { release_hold(&id, hold) }),
        )
    });
    let calls = prop_oneof![6 => prop::collection::vec(call(), 0..25), 1 => trigger, 2 => many];
    prop_oneof![
        10 => event().prop_map(Fate::Event),
        8 => (0..7u32, calls).prop_map(|(steps, calls)| Fate::Unsynced(steps, calls)),
        3 => any::<Option<u64>>().prop_map(Fate::Restart),
        1 => Just(Fate::Backup),
        1 => Just(Fate::Again),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_saved_work_gives_the_headers_of_none(
        accounts in ledger(),
        modules in prop::sample::select(vec![
            ("marrow-v2", "faulty/marrow-v2-repair"),
            ("faulty/marrow-v2-lose-cent", "faulty/marrow-v2-repair"),
            ("marrow-v3", "faulty/marrow-v3-repair"),
            ("faulty/marrow-v3-trap-one", "faulty/marrow-v3-repair"),
            ("faulty/marrow-v3-split", "faulty/marrow-v3-repair"),
        ]),
        scale in prop_oneof![Just(1), Just(6)],
        first in 0..60usize,
        early in prop::collection::vec(fate(), 0..20),
        late in prop::collection::vec(fate(), 0..20),
    ) {
        let (mut follower, mut backup) = (Follower::at_upload(modules.0, &accounts, scale, 10), Vec::new());
        follower.stage(&follower.chain.state, first);
        for fate in &early {
            if follower.left() > 0 {
                follower.meet(fate, modules, &mut backup);
            }
        }
        follower.approach();
        for fate in late.iter().chain([&Fate::Unsynced(0, Vec::new())]) {
            follower.meet(fate, modules, &mut backup);
        }
        for action in [Action::Resume, Action::Pace(Ceiling::default())] {
            follower.chain.decide(action);
        }
        if follower.sweep(20) == Phase::NeedsRepair {
            follower.play(&Event::Repair, modules.1);
            follower.block(0, &[], |_| ());
            follower.sweep(20);
        }
        follower.ends_as_offline();
    }
}

#[test]
fn a_node_that_is_off_from_before_h_has_all_its_work_after_a_kill_or_a_power_cut() {
    for (runtime, power_cut) in [("marrow-v2", None), ("marrow-v2", Some(1)), ("marrow-v3", Some(2))] {
        let mut follower = Follower::at_upload(runtime, &accounts(1000, 60), 20, 12);
        for index in 0..6 {
            follower.unsynced_block(0, &[transfer("a1", &format!("a{}", 2 + index), 1)]);
            follower.stage_all();
        }
        let items = follower.staged_items();
        follower.restart(power_cut, &[]);
        assert_eq!(follower.staged_items(), items);
        while follower.left() > 0 {
            follower.busy_block();
        }
        follower.note_before_h();
        assert!(matches!(follower.adopt(), (0, 1..)), "{runtime}");
        follower.ends_as_offline();
    }
}

#[test]
fn what_is_reported_in_a_migration_is_there_after_a_power_cut() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::at_upload(runtime, &accounts(2000, 1500), 1, 8);
        follower.approach();
        follower.stager.set_piece_steps(2);
        for seed in 0..4 {
            follower.stage(&follower.chain.state, 7);
            let reported = follower.stager.saved_reach(&follower.chain.state);
            assert!(reported > follower.chain.state.position().unwrap() || seed > 0);
            follower.restart(Some(seed), &[]);
            assert!(follower.stager.reach(&follower.chain.state) >= reported);
            follower.unsynced_block(2, &[transfer("a1", "a2", 1)]);
        }
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}

#[test]
fn what_is_kept_before_h_is_all_but_the_turns_of_large_accounts() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::at_upload(runtime, &accounts(2000, 5000), 1, 8);
        assert_eq!(follower.stager.kept(&follower.chain.state), Some(Default::default()));
        follower.stage_all();
        let kept = follower.stager.kept(&follower.chain.state).unwrap();
        assert_eq!((kept.but_for_turns.leg, &kept.reach), (stepwise_types::Leg::Done, &Default::default()));
        follower.restart(Some(1), &[]);
        assert_eq!(follower.stager.kept(&follower.chain.state), Some(kept.clone()));

        follower.approach();
        follower.stage_all();
        assert_eq!(follower.stager.kept(&follower.chain.state).unwrap().reach, kept.but_for_turns);
        let steps_with = |turns| {
            let mut draft = follower.chain.state.draft().unwrap().adopting(&follower.stager);
            draft.adopt_with_turns(&kept.but_for_turns, u32::MAX, turns).unwrap();
            draft.steps()
        };
        assert_eq!(steps_with(1) < steps_with(u32::MAX), runtime == "marrow-v3");
    }
}

#[test]
fn a_damaged_file_costs_only_the_work_in_it() {
    for restarts in [false, true] {
        let mut follower = Follower::at_upload("marrow-v2", &accounts(6000, 0), 1, 8);
        follower.stage_all();
        let (disk, mut files) = (follower.chain.disk.clone(), follower.unused_files());
        files.retain(|name| name != SAVED_NAME);
        let middle = (0..files.len()).max_by_key(|at| disk.read(&files[*at]).unwrap().len()).unwrap();
        follower.damage(middle, 0);
        match restarts {
            true => follower.restart(None, &[]),
            false => assert!(follower.stager.work(&follower.chain.state, &|| ()).is_err()),
        }
        assert!((4000..6001).contains(&follower.staged_items()), "{}", follower.staged_items());
        follower.stage_all();
        follower.approach();
        assert!(matches!(follower.adopt(), (0, 1..)));
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}

#[test]
fn a_long_pause_under_traffic_and_a_restart_in_it_cost_no_work() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::at_upload(runtime, &accounts(1000, 60), 20, 8);
        follower.approach();
        follower.stage_all();
        assert_eq!(follower.chain.decide(Action::Pause), None);
        let mut levelled = 0;
        for block in 0..40 {
            follower.busy_block();
            levelled +=
                u32::from(follower.stager.work(&follower.chain.state, &|| ()).unwrap() != Worked::Idle);
            follower.stage_all();
            if block == 20 {
                follower.restart(Some(1), &[]);
            }
        }
        assert!((1..4).contains(&levelled), "{levelled}");
        assert_eq!(follower.chain.decide(Action::Resume), None);
        assert!(matches!(follower.adopt(), (0, 1..)), "{runtime}");
        follower.ends_as_offline();
    }
}

/// Under a step of less than 4 million, the step decides which accounts of a fold are large.
/// Only a leader of 0.9.0 takes a new block time in an upgrade's notice.
#[test]
fn a_new_block_time_costs_only_the_work_that_it_changes() {
    let protocol = Protocol::numbered(6).unwrap();
    let cases = [("marrow-v2", 20, true), ("marrow-v3", 100, true), ("marrow-v3", 20, false)];
    for ((runtime, scale, is_kept), restarts) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut follower = Follower::at_upload_under(protocol, runtime, &accounts(1000, 60), scale, 16);
        follower.stage_all();
        let (step_weight, items) = (follower.chain.state.params().step_weight, follower.staged_items());
        let chain = &mut follower.chain;
        let height = chain.state.height() + 1 + chain.state.notice_blocks(false);
        let sequence = chain.state.system().ballots.sequence;
        let slower = Action::BlockTime(BlockTimeChange { block_time_ms: 12_000, height });
        assert_eq!(crate::raise::decide_as_released(chain, slower), None);
        assert_eq!(chain.govern(chain.ready_for(sequence, 0..3)), 3);
        follower.chain.idle_until(height);
        assert_eq!(follower.chain.state.params().step_weight, 2 * step_weight);
        if restarts {
            follower.restart(None, &[]);
        }
        let worked = follower.stager.work(&follower.chain.state, &|| ()).unwrap();
        assert_eq!(
            !matches!(worked, Worked::Piece { is_levelling: false, bytes: 1.., .. }),
            is_kept,
            "{runtime}"
        );
        if is_kept {
            assert_eq!(follower.staged_items(), items);
            follower.busy_block();
            follower.approach();
            assert!(matches!(follower.adopt(), (0, 1..)), "{runtime}");
            follower.ends_as_offline();
        }
    }
}

/// The count of saved items follows the ledger, which loses some with each released hold.
#[test]
fn a_restart_leaves_no_more_items_unsaved_and_a_node_without_room_starts_one_block_before_h() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(1000, 60), 20, 8);
    for hold in 0..3 {
        follower.block(0, &[release_hold("a0", hold)], |_| ());
        follower.stage_all();
        follower.restart(Some(hold), &[]);
        let report = follower.stager.report(&follower.chain.state).unwrap();
        assert_eq!([report.saved_items, report.total_items], [1060 - hold; 2]);
    }
    follower.stager = Stager::keeping(follower.chain.store.clone(), &follower.chain.state, Some(0));
    while follower.left() > 0 {
        follower.stage_all();
        assert_eq!(follower.staged_items(), 0);
        follower.block(0, &[], |_| ());
    }
    follower.stage_all();
    assert_eq!(follower.staged_items(), 1058);
}

#[test]
fn a_state_from_before_a_restart_never_becomes_a_base() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(1000, 300), 1, 8);
    follower.approach();
    follower.stage_all();
    follower.block(0, &[], |_| ());
    follower.block(0, &[], |_| ());
    follower.restart(Some(1), &[]);
    follower.play(&Event::StageLate, "");
    follower.block(0, &[transfer("a1", "a2", 1)], |_| ());
    follower.lead(None, &[]);
    follower.ends_as_offline();
}

/// As after a recovery that has given up blocks, which a validator had staged on.
#[test]
fn work_from_another_history_is_corrected_or_dropped() {
    for runtime in ["marrow-v2", "marrow-v3"] {
        let mut follower = Follower::at_upload(runtime, &accounts(300, 1500), 1, 8);
        while follower.left() > 1 {
            follower.block(0, &[], |_| ());
        }
        let parent = follower.chain.state.clone();
        follower.block(0, &[transfer("a0", "a1", 5), release_hold("a0", 1)], |_| ());
        follower.stage_all();
        follower.chain.history.pop();
        follower.chain.state = parent;
        follower.block(0, &[transfer("a2", "a0", 7), release_hold("a0", 1400)], |_| ());
        follower.restart(None, &[]);
        follower.note_before_h();
        assert!(follower.adopt().1 > 0 || runtime == "marrow-v3");
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}

#[test]
fn a_node_whose_disk_is_full_can_give_up_what_it_has_saved() {
    let follower = Follower::at_upload("marrow-v2", &accounts(3000, 0), 1, 8);
    let before = follower.chain.disk.used_bytes();
    follower.stage_all();
    let disk = follower.chain.disk.copy();
    assert!(disk.used_bytes() > before * 3 / 2);
    disk.set_capacity(Some(disk.used_bytes()));
    Store::discard_saved(Arc::new(disk.clone())).unwrap();
    assert!(disk.used_bytes() <= before);
    Store::open(Arc::new(disk)).unwrap().audit().unwrap();
}
