//! The two databases, each with a 128 MiB cache, no compression, and one synced batch per block.

use std::ops::Range;

use crate::Dirty;

const CACHE_BYTES: usize = 128 << 20;

pub trait Backend: Sync {
    fn get(&self, id: u64) -> Vec<u8>;
    fn scan(&self, ids: Range<u64>) -> Vec<Vec<u8>>;
    fn commit(&self, pages: Dirty);
    /// Leaves no compaction to do, so that the load does not count against the first blocks.
    fn compact(&self);
}

pub fn open(name: &str, folder: &str) -> Box<dyn Backend> {
    match name {
        "rocksdb" => {
            let mut table = rocksdb::BlockBasedOptions::default();
            table.set_block_cache(&rocksdb::Cache::new_lru_cache(CACHE_BYTES));
            table.set_bloom_filter(10.0, false);
            let mut options = rocksdb::Options::default();
            options.create_if_missing(true);
            options.set_compression_type(rocksdb::DBCompressionType::None);
            options.set_block_based_table_factory(&table);
            Box::new(rocksdb::DB::open(&options, folder).unwrap())
        }
        "fjall" => {
            let database = fjall::Database::builder(folder).cache_size(CACHE_BYTES as u64).open().unwrap();
            let pages = database.keyspace("pages", fjall::KeyspaceCreateOptions::default).unwrap();
            Box::new(Fjall { database, pages })
        }
        other => panic!("unknown backend {other}"),
    }
}

impl Backend for rocksdb::DB {
    fn get(&self, id: u64) -> Vec<u8> {
        rocksdb::DB::get(self, id.to_be_bytes()).unwrap().unwrap()
    }

    fn scan(&self, ids: Range<u64>) -> Vec<Vec<u8>> {
        let mut options = rocksdb::ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_range(ids.start.to_be_bytes()..ids.end.to_be_bytes());
        self.iterator_opt(rocksdb::IteratorMode::Start, options).map(|item| item.unwrap().1.into()).collect()
    }

    fn commit(&self, pages: Dirty) {
        let mut batch = rocksdb::WriteBatch::default();
        pages.into_iter().for_each(|(id, page)| batch.put(id.to_be_bytes(), page));
        let mut options = rocksdb::WriteOptions::default();
        options.set_sync(true);
        self.write_opt(batch, &options).unwrap();
    }

    fn compact(&self) {
        self.compact_range(None::<&[u8]>, None::<&[u8]>);
    }
}

struct Fjall {
    database: fjall::Database,
    pages: fjall::Keyspace,
}

impl Backend for Fjall {
    fn get(&self, id: u64) -> Vec<u8> {
        self.pages.get(id.to_be_bytes()).unwrap().unwrap().to_vec()
    }

    fn scan(&self, ids: Range<u64>) -> Vec<Vec<u8>> {
        let pages = self.pages.range(ids.start.to_be_bytes()..ids.end.to_be_bytes());
        pages.map(|item| item.value().unwrap().to_vec()).collect()
    }

    fn commit(&self, pages: Dirty) {
        let mut batch = self.database.batch().durability(Some(fjall::PersistMode::SyncData));
        pages.into_iter().for_each(|(id, page)| batch.insert(&self.pages, id.to_be_bytes(), page));
        batch.commit().unwrap();
    }

    fn compact(&self) {
        self.pages.rotate_memtable_and_wait().unwrap();
        self.pages.major_compact().unwrap();
    }
}
