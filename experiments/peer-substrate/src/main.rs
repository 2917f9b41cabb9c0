//! How fast can the Polkadot SDK's storage stack migrate accounts?
//!
//! Drives `sc_client_db::Backend` the way a node does, with native code in place of a runtime.
//! An empty `--dir` is filled first; a filled one is reused and the migration resumes from the
//! cursors kept in its state.

mod data;

use codec::{Decode, DecodeAll, Encode};
use data::{New, Old, Rng};
use sc_client_api::TrieCacheContext;
use sc_client_api::backend::{Backend as _, BlockImportOperation as _, NewBlockState};
use sc_client_db::{BlocksPruning, DatabaseSettings, DatabaseSource, PruningMode};
use sp_blockchain::HeaderBackend;
use sp_core::{H256, traits::Externalities};
use sp_runtime::{OpaqueExtrinsic, StateVersion, generic, traits::BlakeTwo256};
use sp_state_machine::{Backend as _, BackendTransaction, Ext, OverlayedChanges};
use std::{path::PathBuf, process::exit, thread::sleep, time::Duration, time::Instant};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Huge pages, and no memory handed back: first touches are costly in a virtual machine, and
/// they are not the peer's doing. `main` touches the heap once before anything is timed.
#[export_name = "_rjem_malloc_conf"]
static MALLOC_CONF: &[u8; 78] =
    b"thp:always,narenas:1,oversize_threshold:0,dirty_decay_ms:-1,muzzy_decay_ms:-1\0";

type Header = generic::Header<u32, BlakeTwo256>;
type Block = generic::Block<Header, OpaqueExtrinsic>;
type Db = sc_client_db::Backend<Block>;

const LOADED: &[u8] = b":bench:accounts";
const TRANSFERS_PER_BLOCK: usize = 18_000;
const USAGE: &str = "usage: peer-substrate --accounts N --items-per-block K --blocks B --dir DIR
  --db rocksdb|paritydb   default rocksdb, as on a node
  --slot-ms MS            start a block every MS (default 6000); 0 runs them back to back
  --warmup-blocks W       untimed blocks before each series (default 1)
  --transfer-blocks T     afterwards, time T blocks of 18,000 transfers (default 0)
  --keep-blocks P         pruning window (default 1, so that a short run does prune; node: 256)
  --trie-cache-mib M      default 1024, as on a node; 0 turns it off
  --warm-cache 0|1        read the whole state into the trie cache first (default 0)";

struct Args {
    accounts: u64,
    items_per_block: usize,
    blocks: usize,
    dir: PathBuf,
    db: String,
    slot: Duration,
    warmup_blocks: usize,
    transfer_blocks: usize,
    keep_blocks: u32,
    trie_cache_mib: usize,
    warm_cache: bool,
}

fn fail(message: &str) -> ! {
    eprintln!("{message}");
    exit(2)
}

fn parse_args() -> Args {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let mut given: std::collections::HashMap<&str, &str> =
        words.chunks(2).map(|pair| (&*pair[0], &**pair.get(1).unwrap_or_else(|| fail(USAGE)))).collect();
    let dir = given.remove("--dir").unwrap_or_else(|| fail(USAGE)).into();
    let db = given.remove("--db").unwrap_or("rocksdb").into();
    let mut number = |name: &str, default: Option<usize>| {
        given.remove(name).map_or(default, |v| v.parse().ok()).unwrap_or_else(|| fail(USAGE))
    };
    let args = Args {
        accounts: number("--accounts", None) as u64,
        items_per_block: number("--items-per-block", None),
        blocks: number("--blocks", None),
        dir,
        db,
        slot: Duration::from_millis(number("--slot-ms", Some(6000)) as u64),
        warmup_blocks: number("--warmup-blocks", Some(1)),
        transfer_blocks: number("--transfer-blocks", Some(0)),
        keep_blocks: number("--keep-blocks", Some(1)) as u32,
        trie_cache_mib: number("--trie-cache-mib", Some(1024)),
        warm_cache: number("--warm-cache", Some(0)) != 0,
    };
    if !given.is_empty() || args.accounts < 2 || args.items_per_block < 3 {
        fail(USAGE);
    }
    args
}

fn open(args: &Args, trie_cache_mib: usize) -> Db {
    let path = args.dir.join(&args.db);
    let source = match &*args.db {
        "paritydb" => DatabaseSource::ParityDb { path },
        #[cfg(feature = "rocksdb")]
        "rocksdb" => DatabaseSource::RocksDb { path, cache_size: 1024 },
        _ => fail(USAGE),
    };
    let settings = DatabaseSettings {
        trie_cache_maximum_size: (trie_cache_mib > 0).then_some(trie_cache_mib << 20),
        state_pruning: Some(PruningMode::blocks_pruning(args.keep_blocks)),
        source,
        blocks_pruning: BlocksPruning::KeepFinalized,
        pruning_filters: Vec::new(),
        metrics_registry: None,
    };
    Db::new(settings, 4096).expect("open the database")
}

fn best_state(db: &Db) -> <Db as sc_client_api::Backend<Block>>::State {
    db.state_at(db.blockchain().info().best_hash, TrieCacheContext::Trusted).unwrap()
}

fn header(number: u32, parent_hash: H256, state_root: H256) -> Header {
    Header { number, parent_hash, state_root, extrinsics_root: H256::zero(), digest: Default::default() }
}

/// Appends a block with these trie changes to the best chain and returns its hash.
fn import(db: &Db, root: H256, nodes: BackendTransaction<BlakeTwo256>, kind: NewBlockState) -> H256 {
    let info = db.blockchain().info();
    let header = header(info.best_number + 1, info.best_hash, root);
    let hash = header.hash();
    let mut op = db.begin_operation().unwrap();
    db.begin_state_operation(&mut op, info.best_hash).unwrap();
    op.update_db_storage(nodes).unwrap();
    op.set_block_data(header, Some(Vec::new()), None, None, kind, true).unwrap();
    db.commit_operation(op).unwrap();
    hash
}

/// Fills an empty database in key order, which leaves it tidier than a live chain's.
fn load(db: &Db, accounts: u64) {
    let started = Instant::now();
    let mut op = db.begin_operation().unwrap();
    let root = op.set_genesis_state(Default::default(), true, StateVersion::V1).unwrap();
    let genesis = header(0, H256::zero(), root);
    op.set_block_data(genesis, Some(Vec::new()), None, None, NewBlockState::Final, true).unwrap();
    db.commit_operation(op).unwrap();

    let write = |batch: &[(Vec<u8>, Vec<u8>)]| {
        let delta = batch.iter().map(|(k, v)| (&k[..], Some(&v[..])));
        let (root, nodes) = best_state(db).storage_root(delta, StateVersion::V1);
        import(db, root, nodes, NewBlockState::Final);
    };
    let (mut batch, mut items) = (Vec::new(), 0u64);
    data::generate(accounts, |key, value| {
        batch.push((key, value));
        items += 1;
        if batch.len() == 50_000 {
            write(&batch);
            batch.clear();
        }
        if items % 5_000_000 == 0 {
            eprintln!("loading: {items} items after {:.0} s", started.elapsed().as_secs_f64());
        }
    });
    batch.push((LOADED.to_vec(), accounts.encode()));
    write(&batch);
    println!("loaded accounts={accounts} items={items} in {:.0} s", started.elapsed().as_secs_f64());
}

/// Waits, two minutes at most, until background compaction or reindexing stops using the CPU.
fn settle() {
    let ticks = || -> Option<u64> {
        let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
        let fields = stat.rsplit_once(')')?.1.split_whitespace();
        fields.skip(11).take(2).map(|f| f.parse::<u64>().ok()).sum()
    };
    for _ in 0..120 {
        let before = ticks().unwrap_or(0);
        sleep(Duration::from_secs(1));
        if ticks().unwrap_or(0) <= before + 2 {
            return;
        }
    }
    println!("warning: background work is still running");
}

fn cursor_key(prefix: &[u8]) -> Vec<u8> {
    [b":bench:cursor:", prefix].concat()
}

/// One step over one map: next_key, get, decode, convert, set; then the cursor is stored.
fn migrate(ext: &mut dyn Externalities, prefix: &[u8], limit: usize) -> usize {
    let mut cursor = ext.storage(&cursor_key(prefix)).unwrap_or_else(|| prefix.to_vec());
    let mut done = 0;
    while done < limit {
        let Some(key) = ext.next_storage_key(&cursor).filter(|k| k.starts_with(prefix)) else {
            break;
        };
        let bytes = ext.storage(&key).unwrap();
        let old = Old::decode_all(&mut &bytes[..]).expect("each item is migrated once");
        ext.set_storage(key.clone(), New::from(old).encode());
        cursor = key;
        done += 1;
    }
    ext.set_storage(cursor_key(prefix), cursor);
    done
}

/// Transfers between uniformly drawn accounts, in whichever layout each one has.
fn transfer(ext: &mut dyn Externalities, pairs: &[[[u8; 32]; 2]]) -> usize {
    let prefix = data::accounts_prefix();
    for pair in pairs {
        for (id, is_sender) in pair.iter().zip([true, false]) {
            let key = data::map_key(&prefix, id);
            let bytes = ext.storage(&key).expect("the account exists");
            let apply = |record: &mut Old| {
                record.nonce += is_sender as u32;
                record.free = if is_sender { record.free - 1 } else { record.free + 1 };
            };
            let updated = if bytes.len() == data::OLD_LEN {
                let mut old = Old::decode(&mut &bytes[..]).unwrap();
                apply(&mut old);
                old.encode()
            } else {
                let mut new = New::decode(&mut &bytes[..]).unwrap();
                apply(&mut new.record);
                new.encode()
            };
            ext.set_storage(key, updated);
        }
    }
    pairs.len()
}

/// Seconds spent in execute, root, import and finalize.
type Phases = [f64; 4];

fn run_block(db: &Db, body: impl FnOnce(&mut dyn Externalities) -> usize) -> (usize, Phases) {
    let t0 = Instant::now();
    let state = best_state(db);
    let mut overlay = OverlayedChanges::<BlakeTwo256>::default();
    let count = body(&mut Ext::new(&mut overlay, &state, None));
    let t1 = Instant::now();
    overlay.storage_root(&state, StateVersion::V1);
    let t2 = Instant::now();
    let changes = overlay.drain_storage_changes(&state, StateVersion::V1).unwrap();
    drop(state); // merges this block's trie cache into the shared one
    let hash = import(db, changes.transaction_storage_root, changes.transaction, NewBlockState::Best);
    let t3 = Instant::now();
    db.finalize_block(hash, None).unwrap(); // writes the nodes to the state column, and prunes
    let t4 = Instant::now();
    (count, [t1 - t0, t2 - t1, t3 - t2, t4 - t3].map(|d| d.as_secs_f64()))
}

/// Runs warm-up and timed blocks, prints them, and returns items per second over all four phases.
fn series(args: &Args, name: &str, blocks: usize, mut block: impl FnMut() -> (usize, Phases)) -> f64 {
    let (mut items, mut timed, mut sum, mut worst) = (0, 0, [0.0; 4], 0f64);
    let mut next_slot = Instant::now();
    for n in 0..args.warmup_blocks + blocks {
        sleep(next_slot.saturating_duration_since(Instant::now()));
        next_slot = Instant::now() + args.slot;
        let (count, p) = block();
        if count == 0 {
            break;
        }
        let total: f64 = p.iter().sum();
        let note = if n < args.warmup_blocks { " (warm-up)" } else { "" };
        println!(
            "{name} {n}: count={count} execute={:.3} root={:.3} import={:.3} finalize={:.3} total={total:.3}{note}",
            p[0], p[1], p[2], p[3]
        );
        if n >= args.warmup_blocks {
            items += count;
            timed += 1;
            worst = worst.max(total);
            sum.iter_mut().zip(p).for_each(|(s, x)| *s += x);
        }
    }
    if timed == 0 {
        fail("nothing is left to migrate: use a fresh --dir");
    }
    let total: f64 = sum.iter().sum();
    let mean = sum.map(|s| s / timed as f64);
    println!(
        "{name} mean: execute={:.3} root={:.3} import={:.3} finalize={:.3} total={:.3} worst={worst:.3} per_s={:.0} per_s_without_finalize={:.0}",
        mean[0],
        mean[1],
        mean[2],
        mean[3],
        total / timed as f64,
        items as f64 / total,
        items as f64 / (total - sum[3])
    );
    items as f64 / total
}

/// Checks in the committed state that the layout changes exactly at each cursor.
fn check(db: &Db, prefixes: &[Vec<u8>]) {
    let state = best_state(db);
    let len = |key: &[u8]| state.storage(key).unwrap().unwrap().len();
    for prefix in prefixes {
        let Some(cursor) = state.storage(&cursor_key(prefix)).unwrap() else {
            continue;
        };
        assert_eq!(len(&state.next_storage_key(prefix).unwrap().unwrap()), data::NEW_LEN);
        assert_eq!(len(&cursor), data::NEW_LEN);
        if let Some(key) = state.next_storage_key(&cursor).unwrap().filter(|k| k.starts_with(prefix)) {
            assert_eq!(len(&key), data::OLD_LEN);
        }
    }
    let best = db.blockchain().header(db.blockchain().info().best_hash).unwrap().unwrap();
    println!("height={} state_root={:?}", best.number, best.state_root);
}

fn main() {
    let args = parse_args();
    if !args.dir.join(&args.db).exists() {
        let db = open(&args, 0);
        load(&db, args.accounts);
        settle();
    }
    drop(std::hint::black_box(vec![1u8; (2048 + args.trie_cache_mib) << 20]));
    let db = open(&args, args.trie_cache_mib);
    if best_state(&db).storage(LOADED).unwrap() != Some(args.accounts.encode()) {
        fail("--dir holds another number of accounts, or an unfinished load");
    }
    if args.warm_cache {
        let mut key = Vec::new();
        let mut more = true;
        while more {
            let state = best_state(&db);
            for _ in 0..50_000 {
                let Some(next) = state.next_storage_key(&key).unwrap() else {
                    more = false;
                    break;
                };
                state.storage(&next).unwrap();
                key = next;
            }
        }
    }
    settle();

    // A real migration would finish one map and then start the next. Taking a third of each block
    // from the accounts gives a short run the mix of the whole migration.
    let prefixes = [data::accounts_prefix(), data::entries_prefix()];
    let mut rate = 0.0;
    if args.blocks > 0 {
        let k = args.items_per_block;
        rate = series(&args, "migrate", args.blocks, || {
            run_block(&db, |ext| {
                let accounts = migrate(ext, &prefixes[0], k / 3);
                accounts + migrate(ext, &prefixes[1], k - accounts)
            })
        });
    }
    if args.transfer_blocks > 0 {
        settle();
        let mut rng = Rng(db.blockchain().info().best_number.into());
        series(&args, "transfer", args.transfer_blocks, || {
            let mut draw = || data::account_id(rng.next() % args.accounts);
            let pairs: Vec<_> = (0..TRANSFERS_PER_BLOCK).map(|_| [draw(), draw()]).collect();
            run_block(&db, |ext| transfer(ext, &pairs))
        });
    }
    check(&db, &prefixes);
    drop(db);
    println!("items_per_s={rate:.0}");
}
