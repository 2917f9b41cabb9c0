//! Many of the library's files in few real ones, so that they share their syncs.
//!
//! For each block the library syncs a dozen files, and makes and removes others, which syncs their folders. A pack
//! keeps what is written in memory. A sync then writes all that has been submitted as one frame, with a directory that
//! says where every byte of every file is. Frames go to a few slots that are used over and over, and never to one that
//! the frame before needs. So after a crash the pack is as some frame left it, and no earlier than the last whose sync
//! returned.
//!
//! Making a file, removing one, and syncing the library's notes of its progress do not wait: they become durable with
//! the next frame. A crash before that looks to the library like one just before those calls, and no peer or client has
//! heard of them.

mod content;
mod frame;
mod slots;
#[cfg(test)]
mod tests;

use super::Context;
use commonware_runtime::{Error, IoBuf, Storage, Supervisor, reschedule};
use content::{Content, Place};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use slots::Slots;
use std::{collections::BTreeMap, sync::Arc};

/// By partition and name.
type Named<T> = BTreeMap<String, BTreeMap<Vec<u8>, T>>;

/// The writing of one frame. Whoever waits for it drives it, so it survives the one who started it.
type Writing = Shared<BoxFuture<'static, Result<(), Error>>>;

pub struct Pack {
    files: Arc<Mutex<Files>>,
    slots: Arc<tokio::sync::Mutex<Slots>>,
    /// The latest frame. Each waits for the one before, and fails if that has.
    latest: Mutex<Writing>,
}

struct Files {
    named: Named<Arc<Mutex<File>>>,
    /// Whether the latest frame has yet to take what is submitted.
    is_gathering: bool,
    /// Whether somebody waits for something that no frame has taken.
    has_news: bool,
}

#[derive(Default)]
struct File {
    written: Content,
    /// As it was at its last sync.
    submitted: Content,
}

/// An open file of a pack.
pub struct Packed {
    pack: Arc<Pack>,
    file: Arc<Mutex<File>>,
    is_note: bool,
}

impl Pack {
    /// Opens the pack in `partition`. It takes in, and then removes, the plain partitions that `were_its_own` in 0.6.0.
    pub async fn open(context: Context, partition: &str, were_its_own: Vec<String>) -> Result<Self, Error> {
        let (mut slots, mut files) = Slots::open(context.child("slots"), partition).await?;
        for old in were_its_own {
            for name in context.scan(&old).await? {
                // It was moved in before, or was being moved out.
                if files.get(&old).is_some_and(|files| files.contains_key(&name)) {
                    continue;
                }
                let ((file, size), mut content) =
                    (context.open_plain(&old, &name).await?, Content::default());
                content.put(0, size, Place::Memory(frame::read(&file, 0, size).await?));
                files.entry(old.clone()).or_default().insert(name, content);
                slots.store(files.clone()).await?;
            }
            context.remove(&old, None).await?;
        }
        let file = |(name, content): (_, Content)| {
            (name, Arc::new(File { written: content.clone(), submitted: content }.into()))
        };
        let named = files
            .into_iter()
            .map(|(partition, files)| (partition, files.into_iter().map(file).collect()))
            .collect();
        Ok(Self {
            files: Arc::new(Files { named, is_gathering: false, has_news: false }.into()),
            slots: Arc::new(slots.into()),
            latest: async { Ok(()) }.boxed().shared().into(),
        })
    }

    /// Opens a file, or makes it. All that can be read from it is durable.
    pub async fn file(self: &Arc<Self>, partition: &str, name: &[u8]) -> Result<(Packed, u64), Error> {
        let file = self
            .files
            .lock()
            .named
            .entry(partition.to_owned())
            .or_default()
            .entry(name.to_vec())
            .or_default()
            .clone();
        let size = file.lock().written.size;
        let packed = Packed { pack: self.clone(), file, is_note: partition.ends_with("-metadata") };
        if size > 0 {
            packed.submit().await?;
        }
        Ok((packed, size))
    }

    pub fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let (named, missing) =
            (&mut self.files.lock().named, || Error::PartitionMissing(partition.to_owned()));
        let Some(name) = name else { return named.remove(partition).map(drop).ok_or_else(missing) };
        let removed = named.get_mut(partition).ok_or_else(missing)?.remove(name);
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.to_owned(), hex::encode(name)))
    }

    pub fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names = self.files.lock().named.get(partition).map(|files| files.keys().cloned().collect());
        names.ok_or_else(|| Error::PartitionMissing(partition.to_owned()))
    }

    /// The frame with which all that has been submitted is durable.
    fn covering(&self) -> Writing {
        let (mut latest, mut files) = (self.latest.lock(), self.files.lock());
        if files.has_news && !std::mem::replace(&mut files.is_gathering, true) {
            let (previous, files, slots) = (latest.clone(), self.files.clone(), self.slots.clone());
            let writing = async move {
                previous.await?;
                // The library syncs several files at once.
                reschedule().await;
                let submitted = files.lock().gather();
                slots.lock().await.store(submitted).await
            };
            *latest = writing.boxed().shared();
        }
        latest.clone()
    }
}

impl Files {
    fn gather(&mut self) -> Named<Content> {
        (self.is_gathering, self.has_news) = (false, false);
        let submitted =
            |(name, file): (&Vec<u8>, &Arc<Mutex<File>>)| (name.clone(), file.lock().submitted.clone());
        self.named
            .iter()
            .map(|(partition, files)| (partition.clone(), files.iter().map(submitted).collect()))
            .collect()
    }
}

impl Packed {
    pub fn read(&self, offset: u64, length: usize) -> BoxFuture<'static, Result<Vec<u8>, Error>> {
        self.file.lock().written.read(offset, length).boxed()
    }

    pub fn write(&self, offset: u64, bytes: IoBuf) {
        self.file.lock().written.write(offset, bytes);
    }

    pub fn resize(&self, size: u64) {
        self.file.lock().written.resize(size);
    }

    /// Gives what has been written to the next frame, and returns the wait for that.
    pub fn submit(&self) -> BoxFuture<'static, Result<(), Error>> {
        {
            let (mut files, mut file) = (self.pack.files.lock(), self.file.lock());
            files.has_news |= !self.is_note && file.submitted != file.written;
            file.submitted = file.written.clone();
        }
        if self.is_note { async { Ok(()) }.boxed() } else { self.pack.covering().boxed() }
    }
}
