//! Ordered key-value back ends: two tables, one atomic durable commit.
use crate::data::*;
use std::{ops::Bound, sync::RwLock};

pub const DATA: usize = 0;
pub const META: usize = 1;
#[derive(Default)]
pub struct Out {
    pub puts: [Vec<(Key, Vec<u8>)>; 2],
    /// Bytes of the items that really changed.
    pub logical: u64,
}
impl Out {
    pub fn append(&mut self, mut o: Out) {
        for t in 0..2 {
            self.puts[t].append(&mut o.puts[t]);
        }
        self.logical += o.logical;
    }
}
type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;
pub trait Store: Sync {
    fn get(&self, t: usize, k: &[u8]) -> Vec<u8>;
    fn scan(&self, t: usize, from: &[u8], f: Visit);
    fn commit(&self, o: Out, durable: bool);
    fn settle(&self) {}
    fn note(&self) -> String {
        String::new()
    }
}
const CACHE: usize = 256 << 20;
fn cores() -> usize {
    std::thread::available_parallelism().unwrap().get()
}
pub fn open() -> Box<dyn Store> {
    std::fs::create_dir_all(&C.dir).unwrap();
    match C.store.as_str() {
        "fjall" | "fjallblob" => Box::new(Fjall::open()),
        "lmdb" => Box::new(Lmdb::open()),
        "redb" => Box::new(Redb::open()),
        _ => Box::new(Rocks::open()),
    }
}

struct Rocks(rocksdb::DB, rocksdb::Options);
impl Rocks {
    fn open() -> Self {
        use rocksdb::*;
        let mut t = BlockBasedOptions::default();
        t.set_block_cache(&Cache::new_lru_cache((env("CACHE_MB", 256) as usize) << 20));
        t.set_bloom_filter(10.0, false);
        let mut o = Options::default();
        o.create_if_missing(true);
        o.create_missing_column_families(true);
        o.set_block_based_table_factory(&t);
        o.set_compression_type(DBCompressionType::None);
        o.set_max_background_jobs(cores().max(2) as i32);
        o.set_max_subcompactions(cores().min(4) as u32);
        o.set_write_buffer_size((env("WB", 64) as usize) << 20);
        o.set_max_write_buffer_number(4);
        o.set_max_total_wal_size(512 << 20);
        o.set_bytes_per_sync(4 << 20);
        o.enable_statistics();
        o.set_statistics_level(statistics::StatsLevel::ExceptHistogramOrTimers);
        let mut d = o.clone();
        if C.store == "blob" {
            d.set_enable_blob_files(true);
            d.set_min_blob_size(C.hot.max(256) as u64 + 1);
            d.set_enable_blob_gc(true);
            d.set_blob_gc_force_threshold(0.5);
            // The tree holds only pointers, so its levels must be small for it to compact at all.
            if C.hot == 0 {
                d.set_target_file_size_base(4 << 20);
                d.set_max_bytes_for_level_base(16 << 20);
            }
        }
        let cfs = [ColumnFamilyDescriptor::new("d", d), ColumnFamilyDescriptor::new("m", o.clone())];
        Rocks(DB::open_cf_descriptors(&o, &C.dir, cfs).unwrap(), o)
    }
    fn cf(&self, t: usize) -> &rocksdb::ColumnFamily {
        self.0.cf_handle(["d", "m"][t]).unwrap()
    }
}
impl Store for Rocks {
    fn get(&self, t: usize, k: &[u8]) -> Vec<u8> {
        self.0.get_pinned_cf(self.cf(t), k).unwrap().unwrap().to_vec()
    }
    fn scan(&self, t: usize, from: &[u8], f: Visit) {
        let mut r = rocksdb::ReadOptions::default();
        r.fill_cache(false);
        let mut it = self.0.raw_iterator_cf_opt(self.cf(t), r);
        it.seek(from);
        while it.item().is_some_and(|(k, v)| f(k, v)) {
            it.next();
        }
        it.status().unwrap();
    }
    fn commit(&self, o: Out, durable: bool) {
        let size: usize = o.puts.iter().flatten().map(|p| p.1.len() + 32).sum();
        let mut b = rocksdb::WriteBatch::with_capacity_bytes(size * 21 / 20);
        let per_item = C.store == "item" || C.store == "lthash";
        for (t, puts) in o.puts.into_iter().enumerate() {
            let cf = self.cf(t);
            for (k, v) in puts {
                if per_item && t == DATA {
                    items(&v).for_each(|(k, v)| b.put_cf(cf, k, v))
                } else {
                    b.put_cf(cf, k, v)
                }
            }
        }
        let mut w = rocksdb::WriteOptions::default();
        w.set_sync(durable);
        w.disable_wal(!durable);
        w.set_memtable_insert_hint_per_batch(true);
        self.0.write_opt(b, &w).unwrap();
    }
    fn settle(&self) {
        (0..2).for_each(|t| self.0.flush_cf(self.cf(t)).unwrap());
        self.0.wait_for_compact(&Default::default()).unwrap();
    }
    fn note(&self) -> String {
        let debt: u64 = (0..2)
            .map(|t| {
                self.0
                    .property_int_value_cf(self.cf(t), "rocksdb.estimate-pending-compaction-bytes")
                    .unwrap()
                    .unwrap()
            })
            .sum();
        format!(
            "stall_s={:.1} debt_MB={}",
            self.1.get_ticker_count(rocksdb::statistics::Ticker::StallMicros) as f64 / 1e6,
            debt / 1_000_000
        )
    }
}

struct Fjall(fjall::Database, [fjall::Keyspace; 2]);
impl Fjall {
    fn open() -> Self {
        use fjall::*;
        let db = Database::builder(&C.dir)
            .cache_size(CACHE as u64)
            .journal_compression(CompressionType::None)
            .worker_threads(cores().clamp(2, 4))
            .open()
            .unwrap();
        let o = || {
            KeyspaceCreateOptions::default()
                .data_block_compression_policy(config::CompressionPolicy::disabled())
        };
        let sep = (C.store == "fjallblob")
            .then(|| KvSeparationOptions::default().compression(CompressionType::None));
        let t = [db.keyspace("d", || o().with_kv_separation(sep)).unwrap(), db.keyspace("m", o).unwrap()];
        Fjall(db, t)
    }
}
impl Store for Fjall {
    fn get(&self, t: usize, k: &[u8]) -> Vec<u8> {
        self.1[t].get(k).unwrap().unwrap().to_vec()
    }
    fn scan(&self, t: usize, from: &[u8], f: Visit) {
        for g in self.1[t].range(from..) {
            let (k, v) = g.into_inner().unwrap();
            if !f(&k, &v) {
                break;
            }
        }
    }
    fn commit(&self, o: Out, durable: bool) {
        let mut b = self.0.batch().durability(durable.then_some(fjall::PersistMode::SyncData));
        for (t, puts) in o.puts.into_iter().enumerate() {
            puts.into_iter().for_each(|(k, v)| b.insert(&self.1[t], &k[..], v));
        }
        b.commit().unwrap();
    }
    fn settle(&self) {
        self.1.iter().for_each(|k| k.rotate_memtable_and_wait().unwrap());
        self.0.persist(fjall::PersistMode::SyncAll).unwrap();
    }
}

type Bytes = heed::types::Bytes;
struct Lmdb(heed::Env, [heed::Database<'static, Bytes, Bytes>; 2]);
impl Lmdb {
    fn open() -> Self {
        let mut o = heed::EnvOpenOptions::new();
        let e = unsafe {
            o.map_size(64 << 30).max_dbs(2).flags(heed::EnvFlags::NO_READ_AHEAD).open(&C.dir).unwrap()
        };
        let t = ["d", "m"].map(|n| {
            e.create_databases_and_commit(e.write_txn().unwrap(), |d, w| {
                d.create_database::<Bytes, Bytes>(w, Some(n)).map(heed::CommitOrAbort::<_, ()>::Commit)
            })
            .unwrap()
            .unwrap_commit()
        });
        Lmdb(e, t)
    }
}
impl Store for Lmdb {
    fn get(&self, t: usize, k: &[u8]) -> Vec<u8> {
        self.1[t].get(&self.0.read_txn().unwrap(), k).unwrap().unwrap().to_vec()
    }
    fn scan(&self, t: usize, from: &[u8], f: Visit) {
        let r = self.0.read_txn().unwrap();
        for e in self.1[t].range(&r, &(Bound::Included(from), Bound::Unbounded)).unwrap() {
            let (k, v) = e.unwrap();
            if !f(k, v) {
                break;
            }
        }
    }
    fn commit(&self, o: Out, _: bool) {
        let mut w = self.0.write_txn().unwrap();
        for (t, puts) in o.puts.into_iter().enumerate() {
            puts.into_iter().for_each(|(k, v)| self.1[t].put(&mut w, &k, &v).unwrap());
        }
        w.commit().unwrap();
    }
}

type B = &'static [u8];
const TABLES: [redb::TableDefinition<B, B>; 2] =
    [redb::TableDefinition::new("d"), redb::TableDefinition::new("m")];
struct Redb(redb::Database, RwLock<Vec<redb::ReadOnlyTable<B, B>>>);
impl Redb {
    fn open() -> Self {
        let s = Redb(
            redb::Builder::new().set_cache_size(CACHE).create(format!("{}/redb", C.dir)).unwrap(),
            Default::default(),
        );
        s.commit(Out::default(), true);
        s
    }
}
impl Store for Redb {
    fn get(&self, t: usize, k: &[u8]) -> Vec<u8> {
        use redb::ReadableTable;
        ReadableTable::get(&self.1.read().unwrap()[t], k).unwrap().unwrap().value().to_vec()
    }
    fn scan(&self, t: usize, from: &[u8], f: Visit) {
        use redb::ReadableTable;
        let g = self.1.read().unwrap();
        for e in ReadableTable::range(&g[t], from..).unwrap() {
            let (k, v) = e.unwrap();
            if !f(k.value(), v.value()) {
                break;
            }
        }
    }
    fn commit(&self, o: Out, _: bool) {
        use redb::ReadableDatabase;
        self.1.write().unwrap().clear();
        let w = self.0.begin_write().unwrap();
        for (t, puts) in o.puts.into_iter().enumerate() {
            let mut t = w.open_table(TABLES[t]).unwrap();
            puts.into_iter().for_each(|(k, v)| drop(t.insert(&k[..], &v[..]).unwrap()));
        }
        w.commit().unwrap();
        let r = self.0.begin_read().unwrap();
        *self.1.write().unwrap() = TABLES.iter().map(|t| r.open_table(*t).unwrap()).collect();
    }
}
