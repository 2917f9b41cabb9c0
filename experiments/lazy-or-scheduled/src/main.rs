//! Runs one migration three ways on the same traffic: sweep only, on access only, and both.

use anyhow::{Context, Result, anyhow};
use std::{collections::VecDeque, path::Path, sync::Arc, time::Duration};
use stepwise_chain::Snapshot;
use stepwise_engine::{Runtimes, State, item, item::Item};
use stepwise_offline::{
    MARROW_V2,
    traffic::{self, Account, Call, Traffic},
};
use stepwise_state::{OsDisk, Range, Store};
use stepwise_types::{Nonce, Params, Phase, Signature, Transaction, governance::Ceiling};

const CALLS_PER_BLOCK: u64 = 6 * 3300;
const READS_PER_BLOCK: u64 = 6 * 1000;
/// A waiting call expires after this many blocks.
const PATIENCE: u64 = 50;
const MAX_BLOCKS: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    SweepOnly,
    OnAccessOnly,
    Both,
}

#[derive(Default)]
struct Tally {
    /// The blocks that each call waited beyond the first that it could have made.
    waits: Vec<u64>,
    expired: u64,
    reads: u64,
    reads_refused: u64,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, genesis, scratch, items] = &arguments[..] else {
        return Err(anyhow!("usage: lazy-or-scheduled GENESIS_DIR SCRATCH_DIR ITEMS_PER_BLOCK"));
    };
    let snapshot = Snapshot::open(Path::new(genesis), Runtimes::default())?;
    let accounts = traffic::sample(snapshot.state(), traffic::SAMPLE_ACCOUNTS, &|_| true)?;
    for mode in [Mode::SweepOnly, Mode::OnAccessOnly, Mode::Both] {
        let folder = Path::new(scratch).join(format!("{mode:?}"));
        let disk = Arc::new(OsDisk::create_folder(&folder)?);
        snapshot.store().copy_to(disk.clone())?;
        let store = Store::open(disk)?;
        let state =
            State::open(Runtimes::default(), store.latest().0, snapshot.state().header().clone(), [])?;
        let ceiling = Ceiling { steps: None, items: Some(items.parse()?) };
        let params = Params::for_devnet(Duration::from_secs(6), 8);
        let state = state.rehearsal(MARROW_V2, ceiling, params)?.map_err(|reason| anyhow!(reason))?;
        run(mode, &store, state, &accounts)?;
        std::fs::remove_dir_all(folder)?;
    }
    Ok(())
}

fn run(mode: Mode, store: &Store, mut state: State, accounts: &[Account]) -> Result<()> {
    let mut traffic = Traffic::new(1, accounts.to_vec());
    let (mut tally, mut waiting, mut sent) = (Tally::default(), VecDeque::new(), 0u128);
    while state.height() < MAX_BLOCKS
        && (state.header().migration.phase != Phase::Finished || !waiting.is_empty())
    {
        let height = state.height() + 1;
        waiting.extend((0..CALLS_PER_BLOCK).map(|_| (height, traffic.next_call())));
        let mut draft = state.draft()?;
        while mode != Mode::OnAccessOnly && draft.can_step() {
            draft.step()?;
        }
        // What this block's sweep converts is usable in this block.
        let swept = draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true)?.applied.state;

        let (mut candidates, mut sent_at) = (Vec::new(), Vec::new());
        for (since, call) in std::mem::take(&mut waiting) {
            if height - since > PATIENCE {
                tally.expired += 1;
            } else if mode == Mode::SweepOnly && touches_old(&swept, accounts, &call)? {
                waiting.push_back((since, call));
            } else {
                sent += 1;
                // `propose` takes signatures as checked, and no time is measured here.
                candidates.push(Transaction {
                    signer: accounts[call.sender()].owner,
                    expires: height,
                    nonce: Nonce(sent.to_be_bytes()),
                    call: call.to_json(accounts),
                    signature: Signature::default(),
                });
                sent_at.push((since, call));
            }
        }
        let proposal = draft.propose(draft.steps(), 0, Vec::new(), candidates, &|| true)?;
        for left_out in sent_at.split_off(proposal.block.body.transactions.len()).into_iter().rev() {
            waiting.push_front(left_out);
        }
        tally.waits.extend(sent_at.iter().map(|(since, _)| height - since));
        state = proposal.applied.state;
        store.commit(state.tree(), &[])?;

        for _ in 0..READS_PER_BLOCK {
            let (account, hold) = match traffic.next_read() {
                traffic::Read::Account { account } => (account, None),
                traffic::Read::Hold { account, hold } => (account, Some(hold)),
            };
            tally.reads += 1;
            tally.reads_refused +=
                u64::from(mode == Mode::SweepOnly && is_old(&state, &accounts[account].id, hold)?);
        }
    }
    report(mode, &state, tally)
}

fn touches_old(state: &State, accounts: &[Account], call: &Call) -> Result<bool> {
    let old = |account: usize, hold| is_old(state, &accounts[account].id, hold);
    Ok(match *call {
        Call::Transfer { from, to, .. } => old(from, None)? || old(to, None)?,
        Call::PlaceHold { account, hold, .. } | Call::ReleaseHold { account, hold } => {
            old(account, None)? || old(account, Some(hold))?
        }
    })
}

fn is_old(state: &State, account: &str, hold: Option<u64>) -> Result<bool> {
    let account = item::account_key(account);
    let (range, key) = match hold {
        None => (Range::Headers, account.0.to_vec()),
        Some(hold) => (Range::Entries, item::entry_key(&account, 0, &hold.to_be_bytes())),
    };
    let Some(value) = state.tree().get(range, &key)? else { return Ok(false) };
    Ok(Item::parse(range, &key, &value)?.layout != state.system().layout)
}

fn report(mode: Mode, state: &State, mut tally: Tally) -> Result<()> {
    let migration = state.system().migration.as_ref().context("no migration")?;
    tally.waits.sort_unstable();
    let calls = tally.waits.len();
    let delayed = calls - tally.waits.partition_point(|wait| *wait == 0);
    println!(
        "{mode:?}: finished at {:?} of {} blocks; {:?}\n  calls {calls}, delayed {delayed}, expired {}, \
         extra blocks p50 {} p99 {} max {}; reads {}, refused {}",
        migration.finished_at,
        state.height(),
        migration.progress,
        tally.expired,
        tally.waits[calls / 2],
        tally.waits[calls * 99 / 100],
        tally.waits[calls - 1],
        tally.reads,
        tally.reads_refused,
    );
    Ok(())
}
