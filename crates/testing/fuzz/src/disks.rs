//! Damaged files. They are refused, or give what was written.

use commonware_runtime::{Blob, ReadOptions, Storage, Supervisor, WriteOptions};
use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};
use stepwise_chain::{Data, Disks, History, Options, Snapshot};
use stepwise_engine::State;
use stepwise_fixtures::{chain::*, objects::MemObjects};
use stepwise_state::{Disk, MemDisk, OsDisk, Range};
use stepwise_types::{Hash, Height, receipts_hash};

const HEIGHT: Height = 5;

/// Each edit is a file, a kind, an offset of 3 bytes, and 8 bytes to write.
const EDIT_BYTES: usize = 13;

pub fn damages() -> Vec<Vec<u8>> {
    let edit = |file, kind| [&[file, kind][..], &Hash::of(&[file, kind]).0[..EDIT_BYTES - 2]].concat();
    (0..12).flat_map(|file| (0..10).map(move |kind| edit(file, kind))).collect()
}

fn damage(disks: &[&dyn Disk], edits: &[u8]) {
    for &[file, kind, a, b, c, ref bytes @ ..] in edits.as_chunks::<EDIT_BYTES>().0.iter().take(4) {
        let named = |disk: &&dyn Disk| disk.list().unwrap().into_iter();
        let files = Vec::from_iter(disks.iter().flat_map(|disk| named(disk).map(move |name| (disk, name))));
        let Some((disk, name)) = files.iter().cycle().nth(file.into()) else { return };
        let Ok(file) = disk.open(name) else { continue };
        let size = file.size().unwrap();
        let offset = u64::from(u32::from_le_bytes([a, b, c, 0])) % (size + 1);
        match kind % 5 {
            0 => file.write_at(offset, bytes),
            1 => file.write_at(offset, &bytes[..1]),
            2 => file.write_at(size - offset, &bytes[..4]),
            3 => file.truncate(size - offset),
            _ => disk.remove(name),
        }
        .unwrap();
    }
}

fn check(state: &State, history: &History) {
    assert_eq!(state.header(), CHAIN.header(state.height()));
    for height in 1..=HEIGHT {
        let (block, seal) = CHAIN.block(height);
        assert!(history.block(height).ok().flatten().is_none_or(|read| read == *block));
        assert!(history.seal(height).ok().flatten().is_none_or(|read| Some(read) == *seal));
        let receipts = history.receipts(height).ok().flatten();
        assert!(receipts.is_none_or(|read| receipts_hash(&read) == block.header.receipts_hash));
    }
    static TRUTH: LazyLock<Vec<State>> =
        LazyLock::new(|| (0..=HEIGHT).map(|it| Machine::at(it).open().unwrap().state().unwrap()).collect());
    for range in Range::ALL {
        let truth = TRUTH[state.height() as usize].tree().items(range, &[]).map(Result::unwrap);
        assert!(state.tree().items(range, &[]).map_while(Result::ok).zip(truth).all(|(a, b)| a == b));
    }
}

/// A node's state and history, as it opens them at a start.
pub fn home(input: &[u8]) {
    static STOPPED: LazyLock<Machine> = LazyLock::new(|| Machine::at(HEIGHT));
    let Machine { state, history } = STOPPED.copy();
    damage(&[&state, &history], input);
    let disks = Disks { state: Arc::new(state), history: Arc::new(history) };
    if let Ok(data) = Data::open(disks, &CHAIN.genesis, RUNTIMES.clone(), Options::default())
        && let Some(state) = data.state()
    {
        check(&state, &data.history());
    }
}

/// An archive of the history, whose forger mends the checksums.
pub fn archive(input: &[u8]) {
    static WRITTEN: LazyLock<MemDisk> = LazyLock::new(|| {
        let disk = MemDisk::new();
        let options = Options { history_archive: Some(MemObjects::archive(&disk)), ..Options::default() };
        Machine::at(1).open_with(options).unwrap().archive_history(true).unwrap();
        disk
    });
    let (disk, name) = (WRITTEN.copy(), &WRITTEN.list().unwrap()[0]);
    damage(&[&disk], input);
    if let Ok(mut file) = disk.read(name) {
        // The index ends in the hash of the only block.
        let start =
            44 + u32::from_le_bytes(*WRITTEN.read(name).unwrap()[8..].first_chunk().unwrap()) as usize;
        if let Some(hash) = file.get(start..).map(Hash::of) {
            file[start - 32..start].copy_from_slice(&hash.0);
        }
        MemObjects::mend_checksum(&mut file);
        disk.replace(name, &file).unwrap();
    }
    if let Ok(checked) = MemObjects::archive(&disk).check(CHAIN.genesis.chain_id(), (None, None), &|_, _| {})
    {
        assert_eq!(checked.last_hash, CHAIN.header(1).hash());
    }
}

/// A pack of consensus, in which one file was written over and over.
pub fn pack(input: &[u8]) {
    stepwise_host::sim::run(0, |sim| async move {
        let host = sim.machine().boot();
        let plain = host.context().unwrap();
        let open =
            async || plain.child("fuzz").with_pack("pack", |_| false).await?.open("files", b"one").await;
        let (file, _) = open().await.unwrap();
        for byte in 1..6 {
            file.write_at(0, vec![byte; 100], WriteOptions::SYNC).await.unwrap();
        }
        for &[slot, kind, a, b, c, ref bytes @ ..] in input.as_chunks::<EDIT_BYTES>().0.iter().take(4) {
            let (slot, size) = plain.open("pack", &[0, 0, 0, slot % 2]).await.unwrap();
            let offset = u64::from(u16::from_le_bytes([a, b])) % (size + 1);
            match kind % 4 {
                0 => slot.resize(offset).await,
                _ => slot.write_at(offset, bytes[..=usize::from(c % 8)].to_vec(), WriteOptions::SYNC).await,
            }
            .unwrap();
        }
        if let Ok((file, size)) = open().await {
            let read = file.read_at(0, size as usize, ReadOptions::default()).await.unwrap().coalesce();
            assert!((1..6).any(|byte| read.as_ref() == [byte; 100]));
        }
    });
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

/// A snapshot's folder.
pub fn snapshot(input: &[u8]) {
    static SAVED: LazyLock<tempfile::TempDir> = LazyLock::new(|| saved(HEIGHT).0);
    let dir = tempfile::tempdir().unwrap();
    copy(SAVED.path(), dir.path());
    let disks = ["", "state", "history"].map(|name| OsDisk::new(dir.path().join(name)));
    damage(&disks.each_ref().map(|disk| disk as &dyn Disk), input);
    if let Ok(snapshot) = Snapshot::open(dir.path(), RUNTIMES.clone()) {
        let _ = snapshot.check(&|_| {});
        check(snapshot.state(), snapshot.history());
    }
}
