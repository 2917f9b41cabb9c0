//! Times the history on a real disk: `cargo run --release --example history_speed DIR`.
//!
//! It writes about 2 GB in temporary folders under `DIR`, and checks every block that it reads.

use std::{
    error::Error,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_chain::{History, Retention};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::{Block, Body, Hash, Header, Outcome, Receipt, Receipts, Seal, Transaction, encode};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// A block at 3,000 transfers and 300 hold operations a second.
const TRANSACTIONS: usize = 19_800;
const BLOCKS_IN_A_DAY: usize = 14_400;

/// A block with transactions of 227 bytes, which makes 4.5 MB at the full count.
fn block(transactions: usize) -> Result<(Block, Receipts)> {
    let (signer, nonce) = Default::default();
    let transaction = Transaction::unsigned(signer, 0, nonce, "x".repeat(103));
    let receipt = Receipt { id: Hash::default(), expires: 0, outcome: Outcome::Succeeded };
    let header: Header = borsh::BorshDeserialize::deserialize(&mut &[0; 512][..])?;
    let body = Body { governance: Vec::new(), transactions: vec![transaction; transactions] };
    Ok((Block { header, body }, vec![receipt; transactions].into()))
}

fn append_next(history: &History, block: &mut Block, receipts: &Receipts) -> Result {
    block.header.parent = block.header.hash();
    block.header.height += 1;
    Ok(history.append(block, receipts, Some(&Seal(vec![0; 167])))?)
}

fn timed(work: impl FnOnce() -> Result) -> Result<Duration> {
    let start = Instant::now();
    work().map(|()| start.elapsed())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{what}: median {:.1?}, worst {:.1?}", times[times.len() / 2], times[times.len() - 1]);
}

/// Alternates with the least that any design could do: the same bytes in one file, with one sync.
fn appends(dir: &Path) -> Result {
    let dir = tempfile::tempdir_in(dir)?;
    let disk = Arc::new(OsDisk::new(dir.path()));
    let (history, file) = (History::open(disk.clone(), Retention::default())?, disk.create("floor")?);
    let (mut block, receipts) = block(TRANSACTIONS)?;
    let (mut ours, mut floor, mut reads) = (Vec::new(), Vec::new(), Vec::new());
    for height in 1..=100 {
        ours.push(timed(|| append_next(&history, &mut block, &receipts))?);
        floor.push(timed(|| {
            file.write_at(file.size()?, &encode(&(&block, &receipts)))?;
            Ok(file.sync()?)
        })?);
        let mut read = None;
        reads.push(timed(|| Ok(history.block(height).map(|block| read = block)?))?);
        assert!(read.as_ref() == Some(&block));
    }
    report("append a block", ours);
    report("the same bytes, one file, one sync", floor);
    report("read a block", reads);
    Ok(())
}

/// A day's records and files, with blocks and files a hundred times smaller.
fn opens(dir: &Path) -> Result {
    let dir = tempfile::tempdir_in(dir)?;
    let disk = Arc::new(OsDisk::new(dir.path()));
    let retention = Retention { max_bytes: 16 * (32 << 20) / 100, ..Retention::default() };
    let history = History::open(disk.clone(), retention)?;
    let (mut block, receipts) = block(TRANSACTIONS / 100)?;
    (0..BLOCKS_IN_A_DAY).try_for_each(|_| append_next(&history, &mut block, &receipts))?;
    drop(history);
    let open = || {
        assert_eq!(History::open(disk.clone(), retention)?.last(), Some(block.header.height));
        Ok(())
    };
    report(
        &format!("open {} files", disk.list()?.len()),
        (0..9).map(|_| timed(open)).collect::<Result<_>>()?,
    );
    Ok(())
}

fn main() -> Result {
    let dir = std::env::args_os().nth(1).ok_or("give a folder to write in")?;
    appends(dir.as_ref())?;
    opens(dir.as_ref())
}
