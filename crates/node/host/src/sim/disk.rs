//! A simulated machine's consensus storage, which loses unsynced writes in a crash.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Clock, Error, IoBuf, IoBufsMut, deterministic};
use parking_lot::Mutex;
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

/// Long enough for a crash to fall between a write and its sync.
const SYNC_TIME: Duration = Duration::from_millis(1);

type Partitions<T> = BTreeMap<String, BTreeMap<Vec<u8>, T>>;

/// What a machine's consensus storage durably held at one moment. The default is an empty disk.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct DiskImage(Partitions<Vec<u8>>);

#[derive(Default)]
pub struct Disk {
    files: Mutex<Partitions<Arc<Mutex<File>>>>,
    failing: Arc<AtomicBool>,
    removals_left: Mutex<Option<u64>>,
    slowness: Slowness,
}

/// Syncs take this much longer in the partitions whose names contain this text.
type Slowness = Arc<Mutex<(&'static str, Duration)>>;

#[derive(Default)]
struct File {
    written: Vec<u8>,
    durable: Vec<u8>,
}

pub struct Blob {
    file: Arc<Mutex<File>>,
    failing: Arc<AtomicBool>,
    partition: String,
    slowness: Slowness,
    clock: deterministic::Context,
}

/// Holds up the syncs of a packed file, if its partition alone is slow. A slow disk holds up the pack's own.
pub struct Stall {
    partition: String,
    slowness: Slowness,
    clock: deterministic::Context,
}

impl Stall {
    pub async fn pass(&self) {
        let (partitions, delay) = *self.slowness.lock();
        if !partitions.is_empty() && self.partition.contains(partitions) {
            self.clock.sleep(delay).await;
        }
    }
}

fn map_files<T, U>(partitions: &Partitions<T>, map: impl Fn(&T) -> U) -> Partitions<U> {
    let files =
        |files: &BTreeMap<Vec<u8>, T>| files.iter().map(|(name, file)| (name.clone(), map(file))).collect();
    partitions.iter().map(|(name, partition)| (name.clone(), files(partition))).collect()
}

impl Disk {
    pub fn image(&self) -> DiskImage {
        DiskImage(map_files(&self.files.lock(), |file| file.lock().durable.clone()))
    }

    pub fn restore(&self, image: &DiskImage) {
        self.removals_left.lock().take();
        *self.files.lock() = map_files(&image.0, |bytes| {
            Arc::new(Mutex::new(File { written: bytes.clone(), durable: bytes.clone() }))
        });
    }

    pub fn set_failing(&self, failing: bool) {
        self.failing.store(failing, Ordering::Relaxed);
    }

    pub fn fail_removals_after(&self, count: u64) {
        *self.removals_left.lock() = Some(count);
    }

    pub fn slow_down(&self, partitions: &'static str, by: Duration) {
        *self.slowness.lock() = (partitions, by);
    }

    pub fn open(&self, clock: deterministic::Context, partition: &str, name: &[u8]) -> Blob {
        let mut files = self.files.lock();
        let file = files.entry(partition.to_owned()).or_default().entry(name.to_vec()).or_default();
        let (failing, slowness) = (self.failing.clone(), self.slowness.clone());
        Blob { file: file.clone(), failing, partition: partition.to_owned(), slowness, clock }
    }

    pub fn stall(&self, clock: deterministic::Context, partition: &str) -> Stall {
        Stall { partition: partition.to_owned(), slowness: self.slowness.clone(), clock }
    }

    pub fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        if let Some(left) = &mut *self.removals_left.lock() {
            *left = left.checked_sub(1).ok_or(Error::WriteFailed)?;
        }
        let mut files = self.files.lock();
        let missing = || Error::PartitionMissing(partition.to_owned());
        let Some(name) = name else {
            return files.remove(partition).map(drop).ok_or_else(missing);
        };
        let removed = files.get_mut(partition).ok_or_else(missing)?.remove(name);
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.to_owned(), hex::encode(name)))
    }

    pub fn partitions(&self) -> Vec<String> {
        self.files.lock().keys().cloned().collect()
    }

    pub fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let files = self.files.lock();
        let names = files.get(partition).ok_or_else(|| Error::PartitionMissing(partition.to_owned()))?;
        Ok(names.keys().cloned().collect())
    }
}

impl DiskImage {
    /// Damages one byte, picked by `seed`: first a file, and then a byte of it that is not zero.
    pub fn damage(&mut self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let files = self.0.values_mut().flat_map(BTreeMap::values_mut).filter(|file| !file.is_empty());
        if let Some(file) = files.choose(&mut random) {
            flip(file, &mut random);
        }
    }

    /// Damages one byte in each file of the partitions whose names end so.
    pub fn damage_each(&mut self, suffix: &str, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for (_, files) in self.0.iter_mut().filter(|(name, _)| name.ends_with(suffix)) {
            files.values_mut().for_each(|file| flip(file, &mut random));
        }
    }

    /// Damages one byte in each of the last two files of the last partition whose name ends so.
    pub fn damage_end(&mut self, suffix: &str, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        if let Some((_, files)) = self.0.iter_mut().rfind(|(name, _)| name.ends_with(suffix)) {
            files.values_mut().rev().take(2).for_each(|file| flip(file, &mut random));
        }
    }

    /// The bytes in all files.
    pub fn bytes(&self) -> usize {
        self.0.values().flat_map(BTreeMap::values).map(Vec::len).sum()
    }
}

fn flip(file: &mut [u8], random: &mut ChaCha8Rng) {
    if let Some(byte) = file.iter_mut().filter(|byte| **byte != 0).choose(random) {
        *byte ^= 0x10;
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, data: &[u8]) {
    file.resize(file.len().max(offset + data.len()), 0);
    file[offset..][..data.len()].copy_from_slice(data);
}

impl Blob {
    pub fn size(&self) -> u64 {
        self.file.lock().written.len() as u64
    }

    pub fn read(&self, offset: u64, length: usize, into: IoBufsMut) -> Result<IoBufsMut, Error> {
        let file = self.file.lock();
        let data = file.written.get(offset as usize..offset as usize + length);
        let data = data.ok_or(Error::BlobInsufficientLength)?;
        Ok(crate::runtime::filled(into, data))
    }

    pub async fn write(&self, offset: u64, data: IoBuf, sync: bool) -> Result<(), Error> {
        self.check()?;
        overwrite(&mut self.file.lock().written, offset as usize, data.as_ref());
        if sync {
            self.clock.sleep(self.sync_time()).await;
            overwrite(&mut self.file.lock().durable, offset as usize, data.as_ref());
        }
        Ok(())
    }

    pub fn resize(&self, length: u64) -> Result<(), Error> {
        self.check()?;
        self.file.lock().written.resize(length as usize, 0);
        Ok(())
    }

    pub async fn sync(&self) -> Result<(), Error> {
        self.check()?;
        let covered = self.file.lock().written.clone();
        self.clock.sleep(self.sync_time()).await;
        self.file.lock().durable = covered;
        Ok(())
    }

    fn sync_time(&self) -> Duration {
        let (partitions, delay) = *self.slowness.lock();
        if self.partition.contains(partitions) { SYNC_TIME + delay } else { SYNC_TIME }
    }

    fn check(&self) -> Result<(), Error> {
        if self.failing.load(Ordering::Relaxed) { Err(Error::WriteFailed) } else { Ok(()) }
    }
}
