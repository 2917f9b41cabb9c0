//! Where the page cache cannot hold both ledgers, the stager keeps only the first stretches level.

use super::*;
use stepwise_engine::CacheRoom;
use stepwise_state::Range;

impl Follower {
    /// Payments and holds on 400 accounts, which differ from block to block.
    fn many_calls(&self) -> Vec<Value> {
        let height = self.chain.state.height();
        let id = |index: u64| format!("a{}", 1 + (height * 37 + index * 101) % 5900);
        (0..200)
            .flat_map(|it| [transfer(&id(it), &id(it + 200), 1), place_hold(&id(it), 5000 + height, 1)])
            .collect()
    }

    fn lag(&self) -> u64 {
        self.stager.report(&self.chain.state).unwrap().lag_blocks
    }
}

#[test]
fn cold_stretches_lag_until_the_cursor_nears_them() {
    for runtime in ["marrow-v2", "marrow-v3", "marrow-v4"] {
        let mut follower = Follower::at_upload(runtime, &accounts(6000, 100), 8, 4);
        let header_bytes = follower.chain.state.tree().totals(stepwise_state::Range::Headers).bytes / 4;
        follower.stager.set_cache_room(CacheRoom { header_bytes, has_entries: false });
        while follower.left() > 0 {
            follower.stage_all();
            follower.block(0, &follower.many_calls(), |_| ());
        }
        follower.note_before_h();
        assert!(follower.stage_all().is_all && follower.lag() == 4, "{runtime}");
        assert!(!follower.stager.must_level(&follower.chain.state));

        let mut blocks = 0;
        while blocks == 0 || follower.chain.phase() == Phase::Migrating {
            let Follower { chain, stager, .. } = &follower;
            let mut draft = chain.state.draft().unwrap().adopting(stager);
            draft.adopt_to(&stager.level_reach(&chain.state).unwrap(), u32::MAX).unwrap();
            assert_eq!(draft.unstaged_weight(), 0);
            let steps = draft.steps();
            drop(draft);
            follower.block(steps, &follower.many_calls(), |_| ());
            follower.stage_all();
            blocks += 1;
        }
        assert!((3..8).contains(&blocks), "{runtime}: {blocks} blocks");
        follower.ends_as_offline();
    }
}

#[test]
fn a_report_counts_what_the_stager_will_soon_have_levelled_but_nothing_cold() {
    let mut follower = Follower::before("marrow-v3", &accounts(6000, 0), 2, Protocol::newest());
    follower.stage_all();
    (0..12).for_each(|_| drop(follower.block(0, &follower.many_calls(), |_| ())));
    let reported = |follower: &Follower, units| {
        follower.stager.set_levelled_soon(units);
        follower.stager.level_reach(&follower.chain.state).unwrap()
    };
    let [none, some, all] = [0, 700, 2000].map(|units| reported(&follower, units));
    assert!(none < some && some < all, "{none:?}, {some:?}, {all:?}");
    assert_eq!(Some(all), follower.stager.reach(&follower.chain.state));

    follower.stager.set_cache_room(CacheRoom { header_bytes: 0, has_entries: false });
    follower.stage_all();
    assert!(reported(&follower, 2000) < some);
}

#[test]
fn cold_stretches_let_go_of_removed_files_when_the_disk_is_short() {
    let mut follower = Follower::before("marrow-v3", &accounts(3000, 0), 8, Protocol::newest());
    follower.stager.set_cache_room(CacheRoom { header_bytes: 0, has_entries: false });
    follower.stage_all();
    follower.block(1, &[], |_| ());
    follower.stage_all();
    assert_eq!(follower.lag(), 1);
    follower.chain.disk.set_capacity(Some(follower.chain.disk.used_bytes() + (256 << 20)));
    follower.stage_all();
    assert_eq!(follower.lag(), 0);
}

/// The cursor stands until the giant is converted, so a stager that needs a slot to level would never get there.
#[test]
fn a_giant_goes_before_levelling() {
    let mut follower = Follower::at_upload("marrow-v3", &accounts(2000, 1500), 4, 4);
    follower.stage_all();
    while follower.left() > 0 {
        follower.busy_block();
    }
    let (state, stager) = (&follower.chain.state, &follower.stager);
    while stager.staged(state).steps < 4 {
        let worked = stager.work(state, &|| ()).unwrap();
        assert!(matches!(worked, Worked::Piece { is_levelling: false, .. }), "{worked:?}");
    }
    assert!(stager.must_level(state));
    follower.note_before_h();
    follower.stage_all();
    assert_eq!((follower.lag(), follower.adopt().0), (0, 0));
}

#[test]
fn staged_entries_and_a_count_leave_the_page_cache_only_if_that_has_no_room_for_them() {
    let uncached = |runtime, ledgers: u64| {
        let follower = Follower::at_upload(runtime, &accounts(6000, 100), 8, 4);
        let Chain { state, disk, .. } = &follower.chain;
        let ledger = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range).bytes);
        let (header_bytes, before) = (ledgers * ledger.iter().sum::<u64>(), disk.uncached_bytes());
        follower.stager.set_cache_room(CacheRoom { header_bytes, has_entries: true });
        follower.stage_all();
        disk.uncached_bytes() - before
    };
    assert_eq!(["marrow-v2", "marrow-v4"].map(|runtime| uncached(runtime, 4)), [0, 0]);
    let [entries, with_count] = ["marrow-v2", "marrow-v4"].map(|runtime| uncached(runtime, 1));
    assert!(entries > 0 && with_count > entries + 6000 * 32, "{entries} and {with_count} bytes");
}

#[test]
fn write_sets_are_kept_only_in_an_upgrade_and_as_far_as_staged_work_lags() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(6000, 0), 8, 4);
    let mut held_after = |blocks, levels: bool| {
        for _ in 0..blocks {
            levels.then(|| follower.stage_all());
            follower.block(0, &follower.many_calls(), |_| ());
            follower.stager.note_commit(&follower.chain.state);
        }
        follower.chain.store.write_set_bytes()
    };
    let (level, lagging, level_again) = (held_after(6, true), held_after(12, false), held_after(2, true));
    assert!(
        level > 0 && lagging > 2 * level && level_again < lagging / 2,
        "{level}, {lagging}, {level_again}"
    );

    while follower.chain.phase() == Phase::Migrating {
        follower.stage_all();
        follower.adopt();
    }
    follower.stage_all();
    follower.block(0, &follower.many_calls(), |_| ());
    assert_eq!(follower.chain.store.write_set_bytes(), 0);
}

#[test]
fn a_block_that_waits_before_h_sees_levelled_work_in_smaller_pieces() {
    let pieces = |block_waits| {
        let mut follower = Follower::at_upload("marrow-v2", &accounts(6000, 0), 1, 4);
        follower.stage_all();
        follower.block(0, &follower.many_calls()[..10], |_| ());
        follower.block(0, &follower.many_calls()[..10], |_| ());
        follower.stager.set_awaited(block_waits);
        let work = || follower.stager.work(&follower.chain.state, &|| ()).unwrap();
        std::iter::repeat_with(work).take_while(|it| *it != stepwise_engine::Worked::Idle).count()
    };
    let (waited_for, alone) = (pieces(true), pieces(false));
    assert!(waited_for > alone, "{waited_for} pieces against {alone}");
}
