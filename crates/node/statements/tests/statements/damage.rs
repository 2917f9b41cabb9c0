//! Crashes, and damage to the index or its blocks.

use super::*;

#[test]
fn a_crash_in_a_seed_or_a_block_leaves_nothing_out_and_counts_nothing_twice() {
    let (mut ledger, (dir, mut index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 6, 3);
    for tip in [3, 6, 6, 6, 6, 6, 6] {
        refused(index.grow(&Odd(node(&ledger, 0, tip), Oddity::Crashes)), Cause::Halted);
        assert!(statement(&index, &whole(&ledger), request(1, 6)).is_err());
        drop(index);
        index = Index::open(dir.path(), &Hash::default()).unwrap();
        assert!(index.grow(&node(&ledger, 0, tip)).unwrap());
    }
    (1..=6).for_each(|from| check(&index, (&ledger, &whole(&ledger)), "a0", from, 6));
}

#[test]
fn old_blocks_are_a_gap_only_once_they_prove_unreadable_and_cost_no_other_period() {
    let (mut ledger, (_dir, index)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 8, 3);
    let chain = whole(&ledger);
    assert!(index.grow(&chain).unwrap());
    refused(statement(&index, &chain, request(1, 8)), Cause::NotYet);
    while index.grow(&Odd(whole(&ledger), Oddity::FailsAt(3))).unwrap() {}
    refused(statement(&index, &chain, request(1, 8)), Cause::Pruned);
    check(&index, (&ledger, &chain), "a0", 4, 8);
}

/// Has `damage` change the folder of an index of eight blocks. The index must then be right or refuse, and mend itself.
/// Gives the blocks that it still had.
fn survivors(ledger: &Ledger, damage: impl FnOnce(&std::path::Path)) -> Vec<Height> {
    let ((dir, index), chain) = (index(), whole(ledger));
    catch_up(&index, &node(ledger, 0, 2));
    catch_up(&index, &chain);
    drop(index);
    damage(&dir.path().join(format!("v1-{}", Hash::default())));
    let open = || Index::open(dir.path(), &Hash::default()).unwrap();
    let (index, mut kept) = (open(), Vec::new());
    for (height, (_, receipts, _)) in (1_u64..).zip(&ledger.history) {
        let by_id =
            PaymentsRequest { id: Some(receipts[0].id), to: Some(height.to_string()), ..Default::default() };
        match index.payments(&chain, &by_id, &mut |_| Ok(true)) {
            Ok(found) => {
                assert_eq!(found.calls.len(), 1, "the payment of block {height} is denied");
                check(&index, (ledger, &chain), "a0", height, height);
                kept.push(height);
            }
            refusal => refused(refusal, Cause::NotYet),
        }
    }
    catch_up(&index, &chain);
    drop(index);
    check(&open(), (ledger, &chain), "a0", 1, 8);
    kept
}

#[test]
fn a_damaged_or_half_made_index_is_right_or_refuses_and_mends_itself() {
    let mut ledger = Ledger::new(&accounts(5, 2));
    pay(&mut ledger, 8, 3);
    assert_eq!(survivors(&ledger, |_| ()).len(), 8);
    assert!(survivors(&ledger, |folder| std::fs::remove_file(folder.join("version")).unwrap()).is_empty());
    for sixteenth in 0..16 {
        survivors(&ledger, |folder| {
            let mut bytes = std::fs::read(folder.join("0.jnl")).unwrap();
            bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1);
            let place = bytes.len() * sixteenth / 16;
            bytes[place] ^= 1;
            std::fs::write(folder.join("0.jnl"), bytes).unwrap();
        });
    }
}

#[test]
fn a_keyspace_that_has_lost_a_stretch_of_writes_costs_only_the_blocks_from_there_on() {
    let mut ledger = Ledger::new(&accounts(5, 2));
    pay(&mut ledger, 8, 3);
    let open = |folder: &std::path::Path, name| {
        let database = fjall::Database::builder(folder).open().unwrap();
        (database.keyspace(name, Default::default).unwrap(), database)
    };
    let keys_at = |name, tip| {
        let (dir, index) = index();
        [2, tip].into_iter().for_each(|tip| catch_up(&index, &node(&ledger, 0, tip)));
        drop(index);
        let store = open(&dir.path().join(format!("v1-{}", Hash::default())), name);
        std::collections::BTreeSet::from_iter(store.0.iter().map(|record| record.key().unwrap().to_vec()))
    };
    for name in ["blocks", "calls", "names", "series"] {
        let lost = &keys_at(name, 6) - &keys_at(name, 4);
        let kept = survivors(&ledger, |folder| {
            let store = open(folder, name);
            lost.into_iter().for_each(|key| store.0.remove(key).unwrap());
        });
        assert_eq!(kept, [1, 2, 3, 4], "{name}");
    }
    let as_of_0_7_0 = |folder: &std::path::Path| {
        for name in ["blocks", "calls", "names", "series"] {
            let store = open(folder, name);
            store.0.prefix([u8::MAX; 4]).for_each(|mark| store.0.remove(mark.key().unwrap()).unwrap());
        }
    };
    assert_eq!(survivors(&ledger, as_of_0_7_0).len(), 8);

    // No mark shows this loss, so only the blocks can.
    for name in ["calls", "names", "series"] {
        let ((dir, index), chain) = (index(), whole(&ledger));
        [2, 8].into_iter().for_each(|tip| catch_up(&index, &node(&ledger, 0, tip)));
        drop(index);
        let folder = &dir.path().join(format!("v1-{}", Hash::default()));
        let store = open(folder, name);
        (&keys_at(name, 6) - &keys_at(name, 4)).into_iter().for_each(|key| store.0.remove(key).unwrap());
        drop(store);
        as_of_0_7_0(folder);
        let index = Index::open(dir.path(), &Hash::default()).unwrap();
        catch_up(&index, &chain);
        (1..=8).for_each(|from| check(&index, (&ledger, &chain), "a0", from, 8));
        let by_id = PaymentsRequest { id: Some(ledger.history[4].1[0].id), ..Default::default() };
        assert_eq!(index.payments(&chain, &by_id, &mut |_| Ok(true)).unwrap().calls.len(), 1, "{name}");
        drop(index);
        assert!(!Index::open(dir.path(), &Hash::default()).unwrap().grow(&chain).unwrap(), "it is read once");
    }
}

/// Every file under a folder, with what it holds.
fn files(folder: &std::path::Path) -> BTreeMap<std::path::PathBuf, Option<Vec<u8>>> {
    let mut found = BTreeMap::new();
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        found.extend(if path.is_dir() { files(&path) } else { BTreeMap::new() });
        found.insert(path.clone(), std::fs::read(path).ok());
    }
    found
}

/// An index of 60 blocks, of which the first 50 are only in tables, and the rest in a journal.
fn index_with_tables(ledger: &Ledger) -> TempDir {
    let dir = TempDir::new().unwrap();
    let folder = dir.path().join(format!("v1-{}", Hash::default()));
    for tip in [25, 50, 60] {
        catch_up(&Index::open(dir.path(), &Hash::default()).unwrap(), &node(ledger, 0, tip));
        if tip < 60 {
            let database = fjall::Database::builder(&folder).open().unwrap();
            for name in ["blocks", "calls", "names", "series"] {
                database.keyspace(name, Default::default).unwrap().rotate_memtable_and_wait().unwrap();
            }
            drop(database);
            std::fs::write(folder.join("0.jnl"), []).unwrap();
        }
    }
    dir
}

/// Whether the index answers for a block. Any answer must be that of a sound one.
fn answers(
    (index, sound): (&Index, &Index),
    (ledger, chain): (&Ledger, &NodeChain),
    height: Height,
) -> Result<()> {
    let by_id =
        PaymentsRequest { id: Some(ledger.history[height as usize - 1].1[0].id), ..Default::default() };
    let find = |index: &Index| index.payments(chain, &by_id, &mut |_| Ok(true)).map(|it| it.calls);
    let list = |index: &Index| statement(index, chain, request(height, height));
    let found = index.or_retired(find).map(|it| assert_eq!(it, find(sound).unwrap()));
    index.or_retired(list).map(|it| assert_eq!(it, list(sound).unwrap())).and(found)
}

#[test]
fn whichever_file_is_damaged_cut_or_lost_the_index_is_right_or_refuses_and_mends_itself() {
    let (mut ledger, (_dir, sound)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 60, 3);
    let (chain, dir) = (whole(&ledger), index_with_tables(&ledger));
    catch_up(&sound, &chain);
    let saved = files(dir.path());
    let filled = Vec::from_iter(
        saved.iter().filter_map(|(path, it)| Some((path, it.as_ref().filter(|it| !it.is_empty())?))),
    );
    let seeds = std::env::var("DAMAGE_SEEDS").map_or(12 * filled.len(), |it| it.parse().unwrap());
    for seed in 0..seeds {
        // Each block is synced, which a disk would make slow.
        let copy = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let moved = |path: &std::path::Path| copy.path().join(path.strip_prefix(dir.path()).unwrap());
        for (path, bytes) in &saved {
            bytes
                .as_ref()
                .map_or_else(|| std::fs::create_dir(moved(path)), |it| std::fs::write(moved(path), it))
                .unwrap();
        }
        let (path, bytes) = filled[seed % filled.len()];
        let dice = usize::from_le_bytes(*Hash::of(&seed.to_le_bytes()).0.first_chunk().unwrap());
        let (mut bytes, place, kind) = (bytes.clone(), dice / 8 % bytes.len(), seed / filled.len() % 4);
        println!("seed {seed}: damage of kind {kind} at {place} of {path:?}");
        bytes[place] ^= 1 << (dice % 8);
        match kind {
            0 => std::fs::remove_file(moved(path)),
            1 => std::fs::write(moved(path), &bytes[..place]),
            _ => std::fs::write(moved(path), bytes),
        }
        .unwrap();

        // As a node does: it serves, and opens the files again once they have failed.
        let index = Index::open(copy.path(), &Hash::default()).unwrap();
        (1..=60).for_each(|height| drop(answers((&index, &sound), (&ledger, &chain), height)));
        while index.grow(&chain).unwrap_or(false) {}
        drop(index);
        let index = Index::reopen(copy.path(), &Hash::default()).unwrap();
        catch_up(&index, &chain);
        (1..=60).for_each(|height| answers((&index, &sound), (&ledger, &chain), height).unwrap());
    }
}

#[test]
fn damage_that_shows_only_after_opening_costs_only_its_own_blocks_and_is_mended() {
    let (mut ledger, (_dir, sound)) = (Ledger::new(&accounts(5, 2)), index());
    pay(&mut ledger, 60, 3);
    let (chain, pruned, dir) = (whole(&ledger), node(&ledger, 55, 60), index_with_tables(&ledger));
    catch_up(&sound, &chain);
    let is_of_calls = |path: &std::path::Path| path.parent().unwrap().ends_with("2/tables");
    let (path, bytes) = files(dir.path()).into_iter().find(|(path, _)| is_of_calls(path)).unwrap();
    let mut bytes = bytes.unwrap();
    let place = bytes.len() / 3;
    bytes[place] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let answered = |index: &Index, chain| {
        catch_up(index, chain);
        (1..=60).filter(|height| answers((index, &sound), (&ledger, chain), *height).is_ok()).count()
    };
    let before = answered(&Index::open(dir.path(), &Hash::default()).unwrap(), &chain);
    assert!((30..60).contains(&before), "{before}");
    let index = Index::reopen(dir.path(), &Hash::default()).unwrap();
    assert_eq!([&pruned, &chain].map(|chain| answered(&index, chain)), [before, 60]);
}
