//! The history's files under crashes, damage and pruning.

use std::sync::Arc;
use stepwise_chain::{Error, History, Retention};
use stepwise_state::{Disk, MemDisk};
use stepwise_types::{
    Block, Body, Hash, Header, Height, Outcome, Progress, Receipt, Receipts, Seal, governance::Message,
    limits::EXPIRY_WINDOW, receipts_hash,
};

type Entry = (Block, Receipts, Option<Seal>);

/// Files of 2,000 bytes.
const SMALL: Retention = Retention { max_bytes: 32_000, min_blocks: 4 };

/// Linked blocks from height 1, with bodies of about `bytes`. Every third lacks a seal.
pub fn entries(count: u64, bytes: usize) -> Vec<Entry> {
    let mut parent = Hash::default();
    let entry = |height: Height| {
        let body =
            Body { governance: vec![Message::Upload(vec![height as u8; bytes])], transactions: vec![] };
        let receipts =
            Receipts::from(vec![Receipt { id: body.hash(), expires: height, outcome: Outcome::Succeeded }]);
        let header = Header {
            height,
            parent,
            time_ms: height,
            sweep_steps: 0,
            body_hash: body.hash(),
            receipts_hash: receipts_hash(&receipts),
            system_root: Hash::default(),
            ledger_root: Hash::default(),
            code_hash: Hash::default(),
            weight: 0,
            migration: Progress::default(),
        };
        parent = header.hash();
        (Block { header, body }, receipts, (!height.is_multiple_of(3)).then(|| Seal(vec![height as u8; 100])))
    };
    (1..=count).map(entry).collect()
}

fn open(disk: &MemDisk, retention: Retention) -> Result<History, Error> {
    History::open(Arc::new(disk.clone()), retention)
}

pub fn append(history: &History, (block, receipts, seal): &Entry) -> Result<(), Error> {
    history.append(block, receipts, seal.as_ref())
}

fn filled(entries: &[Entry], retention: Retention) -> (MemDisk, History) {
    let disk = MemDisk::new();
    let history = open(&disk, retention).unwrap();
    entries.iter().for_each(|entry| append(&history, entry).unwrap());
    (disk, history)
}

fn read(history: &History, height: Height) -> Result<Option<Entry>, Error> {
    let (block, receipts, seal) = (history.block(height)?, history.receipts(height)?, history.seal(height)?);
    Ok(block.zip(receipts).map(|(block, receipts)| (block, receipts, seal)))
}

#[test]
fn a_crash_at_any_write_loses_no_acknowledged_block() {
    let entries = entries(14, 900);
    let retention = Retention { max_bytes: 16_000, min_blocks: 2 };
    let run = |history: &History, from: Height| {
        let mut acknowledged = from;
        for entry in &entries[from as usize..] {
            let Ok(()) = append(history, entry) else { break };
            acknowledged += 1;
            let Ok(()) = history.prune() else { break };
        }
        acknowledged
    };
    let clean = MemDisk::new();
    let history = open(&clean, retention).unwrap();
    assert_eq!(run(&history, 0), 14);
    assert!(history.first() > Some(1), "the run must prune");

    for (writes, seed) in (0..clean.writes()).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let disk = MemDisk::new();
        let history = open(&disk, retention).unwrap();
        disk.fail_after(Some(writes));
        let acknowledged = run(&history, 0);
        disk.crash(seed);
        // The recovery is cut short too.
        disk.fail_after(Some(seed));
        let _ = open(&disk, retention);
        disk.crash(writes);

        let history = open(&disk, retention).unwrap();
        let last = history.last().unwrap_or(0);
        assert!(last == acknowledged || last == acknowledged + 1, "{writes} writes, seed {seed}");
        assert_eq!(run(&history, last), 14);
        for height in history.first().unwrap()..=14 {
            assert_eq!(read(&history, height).unwrap().as_ref(), Some(&entries[height as usize - 1]));
        }
    }
}

#[test]
fn a_flipped_byte_is_damage_and_never_a_wrong_or_absent_block() {
    let entries = entries(7, 500);
    let (disk, _) = filled(&entries, SMALL);
    let mut dropped_last = 0;
    for name in disk.list().unwrap() {
        for offset in 0..disk.read(&name).unwrap().len() as u64 {
            let disk = disk.copy();
            disk.flip(&name, offset);
            let read_all = |history: History| {
                (1..=7).map(|height| read(&history, height)).collect::<Result<Vec<_>, _>>()
            };
            match open(&disk, SMALL).and_then(read_all) {
                Err(Error::Damaged(_)) => {}
                // No record depends on a file's first bytes.
                Ok(read) if offset < 8 => assert_eq!(read.into_iter().flatten().collect::<Vec<_>>(), entries),
                // The last header cannot be told from a torn one. `Data` can, since the state names it.
                Ok(read) if name.starts_with("headers") => {
                    assert_eq!(
                        read.into_iter().flatten().collect::<Vec<_>>(),
                        entries[..6],
                        "{name} at {offset}"
                    );
                    dropped_last += 1;
                }
                other => panic!("{name} at {offset}: {:?}", other.map(|_| "unnoticed")),
            }
        }
    }
    assert!(dropped_last < 450, "{dropped_last} bytes are more than one header's record");
}

#[test]
fn a_missing_file_is_damage_unless_it_was_the_oldest() {
    let (disk, _) = filled(&entries(12, 900), SMALL);
    for prefix in ["bodies", "headers"] {
        let names: Vec<_> =
            disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect();
        assert!(names.len() > 1);
        for name in &names[1..] {
            let disk = disk.copy();
            disk.remove(name).unwrap();
            let read_all =
                |history: History| (1..=12).try_for_each(|height| read(&history, height).map(drop));
            assert!(matches!(open(&disk, SMALL).and_then(read_all), Err(Error::Damaged(_))), "{name}");
        }
    }
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let (disk, _) = filled(&entries(1, 10), SMALL);
    let name = &disk.list().unwrap()[0];
    disk.open(name).unwrap().write_at(7, b"\x02another kind of record").unwrap();
    let bytes = disk.read(name).unwrap();
    assert!(matches!(open(&disk, SMALL), Err(Error::Refused(_))));
    assert_eq!(disk.read(name).unwrap(), bytes);
}

#[test]
fn only_the_next_block_can_be_appended() {
    let entries = entries(3, 10);
    let (_, history) = filled(&entries[..1], SMALL);
    let mut orphan = entries[1].clone();
    orphan.0.header.parent = Hash::default();
    for entry in [&entries[0], &entries[2], &orphan] {
        assert!(matches!(append(&history, entry), Err(Error::Refused(_))));
    }
    append(&history, &entries[1]).unwrap();
}

#[test]
fn pruning_keeps_the_budget_the_least_blocks_and_the_window() {
    let entries = entries(400, 5000);
    for max_bytes in [1, 300_000] {
        let (disk, history) = filled(&[], Retention { max_bytes, min_blocks: 4 });
        for entry in &entries {
            append(&history, entry).unwrap();
            history.prune().unwrap();
            assert!(disk.used_bytes() <= max_bytes.max(100_000));
        }
        assert_eq!(history.disk_bytes(), disk.used_bytes());
        let whole = 401 - history.first().unwrap();
        assert!(if max_bytes == 1 { whole == 4 } else { whole > 30 }, "{whole} whole blocks");
        assert_eq!(history.header(1).unwrap(), None);
        assert_eq!(history.block(400 - whole).unwrap(), None);
        assert!((401 - EXPIRY_WINDOW..=400).all(|height| history.receipts(height).unwrap().is_some()));
    }
}

#[test]
fn pruning_waits_for_the_index_of_statements() {
    let (_, history) = filled(&[], Retention { max_bytes: 1, min_blocks: 4 });
    history.keep_for_index(20);
    for entry in &entries(60, 5000) {
        append(&history, entry).unwrap();
        history.prune().unwrap();
    }
    assert_eq!(history.first(), Some(20));
}

#[test]
fn default_retention_leaves_room_on_a_small_disk() {
    let (disk, history) = filled(&[], Retention::default());
    disk.set_capacity(Some(256 << 20));
    for entry in &entries(300, 1 << 20) {
        append(&history, entry).unwrap();
        history.prune().unwrap();
        assert!(disk.used_bytes() <= 64 << 20);
    }
}

#[test]
fn headers_outlive_bodies() {
    let (_, history) = filled(&[], Retention { max_bytes: 8 << 20, min_blocks: 4 });
    for entry in &entries(1500, 30_000) {
        append(&history, entry).unwrap();
        history.prune().unwrap();
    }
    assert!(history.first() > Some(1100) && history.header(1).unwrap().is_some());
}

#[test]
fn a_damaged_block_that_no_state_needs_is_missing_and_no_fault() {
    let entries = entries(EXPIRY_WINDOW + 50, 100);
    let (disk, history) = filled(&entries, Retention::default());
    let bodies = disk.list().unwrap().into_iter().find(|name| name.starts_with("bodies")).unwrap();
    for offset in [50, disk.read(&bodies).unwrap().len() as u64 - 1] {
        assert!(disk.flip(&bodies, offset));
    }
    assert_eq!(read(&history, 1), Ok(None));
    assert_eq!(read(&history, 2), Ok(Some(entries[1].clone())));
    assert!(matches!(read(&history, EXPIRY_WINDOW + 50), Err(Error::Damaged(_))));
    // An audit of a copy must hear of it.
    assert!(matches!(read(&History::open_read_only(Arc::new(disk)).unwrap(), 1), Err(Error::Damaged(_))));
}

/// The oldest file of each kind.
pub fn oldest_files(disk: &MemDisk) -> [String; 3] {
    let oldest = |kind| disk.list().unwrap().into_iter().find(|name| name.starts_with(kind)).unwrap();
    ["bodies", "receipts", "headers"].map(oldest)
}

/// Where the record with this index starts.
pub fn record_start(disk: &MemDisk, name: &str, index: usize) -> u64 {
    let bytes = disk.read(name).unwrap();
    let next = |at: usize| at + 20 + u32::from_le_bytes(bytes[at + 8..][..4].try_into().unwrap()) as usize;
    (0..index).fold(8, |at, _| next(at)) as u64
}

#[test]
fn damage_to_the_start_of_an_old_record_or_of_its_file_costs_no_other_block() {
    // The oldest file of each kind is the one that grows, or a full one.
    for count in [200, 1300] {
        let entries = entries(count, 100);
        let (disk, _) = filled(&entries[..count as usize - 1], Retention::default());
        for name in oldest_files(&disk) {
            let fifth = record_start(&disk, &name, 4);
            for (offset, bytes, lost) in [(fifth + 2, &[1][..], 5), (7, &[3], 0), (0, &[0; 10], 1)] {
                let disk = disk.copy();
                disk.open(&name).unwrap().write_at(offset, bytes).unwrap();
                append(&open(&disk, Retention::default()).unwrap(), entries.last().unwrap()).unwrap();
                let history = open(&disk, Retention::default()).unwrap();
                for (height, entry) in (1..).zip(&entries) {
                    let expected = (height != lost).then_some(entry);
                    assert_eq!(read(&history, height).unwrap().as_ref(), expected, "{name} at {height}");
                }
            }
        }
    }
}

#[test]
fn an_unreadable_sector_costs_the_old_blocks_near_it_and_is_damage_in_a_late_one() {
    let entries = entries(400, 100);
    let (disk, _) = filled(&entries, Retention::default());
    for name in oldest_files(&disk) {
        for index in [0, 100] {
            let disk = disk.copy();
            disk.lose_sector(&name, record_start(&disk, &name, index)).unwrap();
            let history = open(&disk, Retention::default()).unwrap();
            let held = Vec::from_iter((1..=400).filter_map(|height| read(&history, height).unwrap()));
            assert!((330..400).contains(&held.len()), "{name}: {}", held.len());
            assert!(held.iter().all(|entry| *entry == entries[entry.0.header.height as usize - 1]));
        }
        // It must not pass for a torn write, which is cut off.
        let (disk, size) = (disk.copy(), disk.read(&name).unwrap().len() as u64);
        disk.lose_sector(&name, record_start(&disk, &name, 399)).unwrap();
        assert!(matches!(open(&disk, Retention::default()), Err(Error::Damaged(_))), "{name}");
        assert_eq!(disk.open(&name).unwrap().size().unwrap(), size);
    }
}

#[test]
fn a_record_that_a_client_has_planted_in_a_block_is_never_read_as_the_next() {
    let mut entries = entries(200, 10);
    // The record of another block 2, as a file would hold it.
    let (other, _) = filled(&self::entries(2, 20), Retention::default());
    let [bodies, ..] = oldest_files(&other);
    let planted = other.read(&bodies).unwrap().split_off(record_start(&other, &bodies, 1) as usize);
    entries[0].0.body.governance = vec![Message::Upload(planted)];
    let (disk, _) = filled(&entries, Retention::default());
    assert!(disk.flip(&bodies, 9));
    let history = open(&disk, Retention::default()).unwrap();
    assert_eq!(read(&history, 2), Ok(None));
    assert_eq!(read(&history, 3), Ok(Some(entries[2].clone())));
}

#[test]
fn pruning_passes_over_a_file_that_was_removed_by_hand() {
    let entries = entries(60, 900);
    let (disk, history) = filled(&entries[..10], SMALL);
    disk.remove(&oldest_files(&disk)[0]).unwrap();
    for entry in &entries[10..] {
        append(&history, entry).unwrap();
        history.prune().unwrap();
    }
    assert!(history.first() > Some(10));
}
