//! What crosses the network: chunks, proofs, and the differences between two nodes.

use std::{collections::BTreeSet, sync::Arc};

use proptest::prelude::{ProptestConfig, proptest};
use rand::{RngExt, seq::SliceRandom};
use stepwise_state::{
    Chunk, ChunkId, ImportError, Importer, MAX_CHUNK_BYTES, MAX_VALUE_BYTES, Proof, Range, Store, Tree,
};
use stepwise_types::encode;

use crate::model::{Random, Version, bytes, key, new_store, random};

/// Several megabytes in each range, so that there are outlines within outlines.
fn large(store: &Store, random: &mut Random) -> Version {
    let version = Version::filled(store, random, 4000);
    let headers: BTreeSet<_> = (0..30_000).map(|_| bytes(random, 32)).collect();
    version
        .apply(Range::Headers, headers.into_iter().map(|key| (key, Some(vec![1; 75]))).collect())
        .apply(Range::System, vec![(vec![9; 128], Some(bytes(random, MAX_VALUE_BYTES)))])
}

fn fetch(source: &Tree, id: &ChunkId) -> Chunk {
    let id = borsh::from_slice(&encode(id)).unwrap();
    let wire = encode(&source.chunk(&id).unwrap().unwrap());
    assert!(wire.len() <= MAX_CHUNK_BYTES);
    borsh::from_slice(&wire).unwrap()
}

fn import(local: Tree, source: &Tree) -> Importer {
    let mut importer = Importer::new(local, source.roots());
    while let Some(id) = importer.wanted(1).pop() {
        importer.accept(&id, &fetch(source, &id)).unwrap();
    }
    importer
}

/// One changed byte, or a cut, or a repeated stretch.
fn damage(random: &mut Random, mut wire: Vec<u8>) -> Vec<u8> {
    let reach = if random.random() { wire.len() } else { wire.len().min(64) };
    let at = random.random_range(0..reach);
    match random.random_range(0..6) {
        0 => wire.truncate(at),
        1 => wire.copy_within(at / 2..at, 0),
        _ => wire[at] ^= 1 << random.random_range(0..8),
    }
    wire
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4))]

    #[test]
    fn an_import_survives_any_order_crashes_and_a_moving_target(seed: u64, from_other_state: bool) {
        let random = &mut random(seed);
        let (_, source_store) = new_store();
        let mut source = large(&source_store, random);
        let (disk, mut store) = new_store();
        if from_other_state {
            store.commit(&Version::filled(&store, random, 2000).tree, b"").unwrap();
        }
        let mut importer = Importer::new(store.latest().0, source.tree.roots());
        let mut restarts = 0;
        while !importer.wanted(1).is_empty() {
            let mut ids = importer.wanted(8);
            ids.shuffle(random);
            for id in ids.iter().take(3) {
                importer.accept(id, &fetch(&source.tree, id)).unwrap();
            }
            if random.random() {
                store.commit(importer.tree(), b"partial").unwrap();
            }
            if restarts < 3 && random.random_bool(0.3) {
                restarts += 1;
                disk.crash(seed);
                store = Store::open(Arc::new(disk.clone())).unwrap();
                source = source.step(random, 100);
                importer = Importer::new(store.latest().0, source.tree.roots());
            }
        }
        store.commit(importer.tree(), b"done").unwrap();
        store.audit().unwrap();
        source.check_tree(&store.latest().0);
    }
}

#[test]
fn only_the_chunks_that_differ_are_fetched() {
    let (_, store) = new_store();
    let old = large(&store, &mut random(1));
    let whole = import(store.empty(), &old.tree);
    assert_eq!(
        whole.received_bytes(),
        Range::ALL.map(|range| old.tree.totals(range).bytes).iter().sum::<u64>()
    );

    let new = old.apply(Range::Entries, vec![(vec![0x55; 20], Some(vec![1]))]);
    let update = import(whole.tree().clone(), &new.tree);
    new.check_tree(update.tree());
    assert!((1..=1 << 20).contains(&update.received_bytes()));

    let emptied = import(old.tree.clone(), &store.empty());
    Version::empty(&store).check_tree(emptied.tree());
}

#[test]
fn false_chunks_are_refused_and_change_nothing() {
    let random = &mut random(2);
    let (_, store) = new_store();
    let source = large(&store, random);
    let mut importer = Importer::new(store.empty(), source.tree.roots());
    let (mut refused, mut previous) = (0, None);
    while let Some(id) = importer.wanted(1).pop() {
        let chunk = fetch(&source.tree, &id);
        let damaged =
            (0..25).filter_map(|_| borsh::from_slice::<Chunk>(&damage(random, encode(&chunk))).ok());
        for lie in damaged.chain(previous).filter(|lie| *lie != chunk) {
            let before = importer.tree().roots();
            assert!(matches!(importer.accept(&id, &lie), Err(ImportError::False)));
            assert_eq!((importer.tree().roots(), importer.wanted(1)), (before, vec![id.clone()]));
            refused += 1;
        }
        // A peer may ask for anything, too.
        if let Ok(odd) = borsh::from_slice(&damage(random, encode(&id))) {
            source.tree.chunk(&odd).unwrap();
        }
        importer.accept(&id, &chunk).unwrap();
        previous = Some(chunk);
    }
    assert!(refused > 200);
    source.check_tree(importer.tree());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30))]

    #[test]
    fn a_proof_shows_the_truth_or_is_refused(seed: u64, scale in 0..11u32) {
        let random = &mut random(seed);
        let (_, store) = new_store();
        let version = Version::filled(&store, random, (1 << scale) - 1);
        store.commit(&version.tree, b"").unwrap();
        let (items, roots) = (&version.items[0], version.tree.roots());
        // A value, the item after it, and the size of a span.
        let read = |tree: &Tree, key: &[u8]| -> stepwise_state::Result<_> {
            let next = tree.items(Range::Headers, key).next().transpose()?;
            Ok((tree.get(Range::Headers, key)?, next, tree.totals_under(Range::Headers, &key[..1])?))
        };
        let truth = |key: &[u8]| read(&version.tree, key).unwrap();
        let mut keys: Vec<_> = items.keys().step_by(items.len() / 20 + 1).cloned().collect();
        keys.extend((0..20).map(|_| key(random)));
        let other_roots = version.apply(Range::Headers, vec![(vec![3], Some(vec![3]))]).tree.roots();
        for key in &keys {
            let (found, proof) = version.tree.prove(|view| read(&view, key).unwrap()).unwrap();
            let shown = proof.clone().open(roots).unwrap();
            assert_eq!((found, read(&shown, key).unwrap()), (truth(key), truth(key)));
            assert!(proof.clone().open(other_roots).is_err());
            for other in &keys {
                assert!(read(&shown, other).ok().is_none_or(|found| found == truth(other)));
            }
            for _ in 0..10 {
                if let Ok(lie) = borsh::from_slice::<Proof>(&damage(random, encode(&proof))) {
                    assert!(lie == proof || lie.open(roots).and_then(|tree| read(&tree, key)).is_err());
                }
            }
        }
    }

    #[test]
    fn differences_are_those_of_the_models(seed: u64, count in 0..800usize) {
        let random = &mut random(seed);
        let (_, store) = new_store();
        let ours = Version::filled(&store, random, count);
        let theirs = ours.step(random, 20).step(random, 20);
        for range in Range::ALL {
            let (a, b) = (&ours.items[range as usize], &theirs.items[range as usize]);
            let keys: BTreeSet<_> = a.keys().chain(b.keys()).filter(|key| a.get(*key) != b.get(*key)).collect();
            let expected = keys.into_iter().map(|key| (key.clone(), a.get(key).cloned(), b.get(key).cloned()));
            let found = ours.tree.differences(&theirs.tree, range).map(Result::unwrap);
            assert!(found.map(|d| (d.key, d.ours.map(Vec::from), d.theirs.map(Vec::from))).eq(expected));
        }
    }
}

#[test]
fn changes_carry_only_the_pages_that_differ_and_false_ones_are_refused() {
    let random = &mut random(3);
    let (_, store) = new_store();
    let old = large(&store, random);
    let new = old.step(random, 100);
    let mut importer = Importer::new(old.tree.clone(), new.tree.roots());
    while let Some(id) = importer.wanted(1).pop() {
        let held = importer.tree().held(&id).unwrap();
        let chunk = new.tree.chunk_without(&id, &held.marks().unwrap_or_default()).unwrap().unwrap();
        let (before, wire) = (importer.tree().roots(), encode(&chunk));
        for _ in 0..10 {
            let Ok(false_chunk) = borsh::from_slice::<Chunk>(&damage(random, wire.clone())) else { continue };
            // A change to the encoding alone may leave the items as they were.
            if importer.take(&id, false_chunk.unpack(&id, &held)).is_ok() {
                break;
            }
            assert_eq!(importer.tree().roots(), before);
        }
        importer.take(&id, chunk.unpack(&id, &held)).unwrap();
    }
    new.check_tree(importer.tree());
    assert_eq!(importer.missing_bytes(), 0);
    assert!(importer.received_bytes() < import(old.tree, &new.tree).received_bytes() / 2);
}
