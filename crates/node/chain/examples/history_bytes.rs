//! Compares plain and packed blocks: `cargo run --release --example history_bytes HOME DIR`.
//!
//! It appends the blocks of a stopped node's `HOME` to two new histories under `DIR`, in turn.

use std::{error::Error, fs, path::PathBuf, sync::Arc, time::Instant};
use stepwise_chain::{Disks, History, Retention};
use stepwise_state::{Disk, OsDisk};

fn main() -> Result<(), Box<dyn Error>> {
    let paths = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [home, dir] = &paths[..] else { return Err("give a node's home, and a folder to write in".into()) };
    let (source, dir) = (History::open_read_only(Disks::existing(home).history)?, tempfile::tempdir_in(dir)?);
    let mut copies = Vec::new();
    for name in ["plain", "packed"] {
        let disk = Arc::new(OsDisk::create_folder(dir.path().join(name))?);
        copies.push((name, History::open(disk.clone(), Retention::default())?, disk, Vec::new()));
    }
    copies[1].1.pack_from_now(&serde_json::from_slice(&fs::read(home.join("genesis.json"))?)?);
    let mut transfers = 0;
    for height in source.first().ok_or("it has no blocks")?..=source.last().unwrap_or(0) {
        let (block, receipts) =
            source.block(height)?.zip(source.receipts(height)?).ok_or("a block is gone")?;
        let (seal, calls) = (source.seal(height)?, &block.body.transactions);
        transfers += calls.iter().filter(|it| it.call.contains("transfer")).count() as u64;
        for (_, history, _, times) in &mut copies {
            let start = Instant::now();
            history.append(&block, &receipts, seal.as_ref())?;
            times.extend((!calls.is_empty()).then(|| start.elapsed()));
            assert!(history.block(height)?.as_ref() == Some(&block));
        }
    }
    for (name, _, disk, mut times) in copies {
        times.sort();
        print!(
            "{name}: median append {:.1?}; bytes a transfer:",
            times.get(times.len() / 2).ok_or("no calls")?
        );
        for log in ["bodies", "receipts", "headers"] {
            let files = disk.list()?.into_iter().filter(|file| file.starts_with(log));
            let bytes: std::io::Result<u64> = files.map(|file| disk.open_read_only(&file)?.size()).sum();
            print!(" {log} {:.1}", bytes? as f64 / transfers as f64);
        }
        println!();
    }
    Ok(())
}
