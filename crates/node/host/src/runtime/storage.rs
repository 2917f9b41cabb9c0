//! The library's files, real or simulated.

use super::{
    Backend, Context,
    pack::{Pack, Packed},
};
use crate::sim::disk;
use bytes::BufMut;
use commonware_runtime::{
    self as runtime, BlobVersion, DEFAULT_BLOB_VERSION, Error, Handle, IoBufMut, IoBufs, IoBufsMut,
    ReadOptions, Storage, Supervisor, WriteOptions,
    buffer::paged::{CacheRef, page_size},
    tokio as real,
};
use commonware_utils::NZUsize;
use futures::future::BoxFuture;
use std::{
    fs, io,
    num::NonZeroUsize,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
};

/// The size of a journal's write and replay buffers.
pub const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);

/// The page size is part of the stored format.
pub fn page_cache() -> CacheRef {
    CacheRef::new(page_size(4096), NZUsize!(64))
}

/// Gives what a sync has to wait for, once its data is on the disk.
pub type Barrier = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

pub struct Blob {
    file: File,
    barrier: Option<Barrier>,
}

impl Blob {
    async fn pass_barrier(&self) {
        if let Some(barrier) = &self.barrier {
            barrier().await;
        }
    }
}

enum File {
    Real(Box<<real::Context as Storage>::Blob>),
    Simulated(disk::Blob),
    /// With what a simulation makes its syncs wait for first.
    Packed(Packed, Option<disk::Stall>),
}

impl Context {
    /// Keeps every file that is opened below this context in one pack, which `partition` holds. Plain partitions
    /// of which `is_its_own` holds are moved into it.
    pub async fn with_pack(
        mut self,
        partition: &str,
        is_its_own: impl Fn(&str) -> bool,
    ) -> Result<Self, Error> {
        let plain = Vec::from_iter(self.partitions()?.into_iter().filter(|name| is_its_own(name)));
        self.settings.pack = Some(Arc::new(Pack::open(self.child("pack"), partition, plain).await?));
        Ok(self)
    }

    /// Opens a file that is in no pack.
    pub(super) async fn open_plain(&self, partition: &str, name: &[u8]) -> Result<(Blob, u64), Error> {
        let (file, size) = match &self.backend {
            Backend::Real(context, _) => {
                let (blob, size) = context.open(partition, name).await?;
                (File::Real(Box::new(blob)), size)
            }
            Backend::Simulated(context, boot) => {
                let blob = boot.disk().open(context.child("blob"), partition, name);
                let size = blob.size();
                (File::Simulated(blob), size)
            }
        };
        Ok((Blob { file, barrier: self.settings.barrier.clone() }, size))
    }

    /// The names in the storage folder. The library has no call for this.
    pub fn partitions(&self) -> io::Result<Vec<String>> {
        match &self.backend {
            Backend::Real(_, directory) => fs::read_dir(directory)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                .collect(),
            Backend::Simulated(_, boot) => Ok(boot.disk().partitions()),
        }
    }
}

impl Storage for Context {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        assert!(versions.contains(&DEFAULT_BLOB_VERSION), "the library's files have one version");
        let (blob, size) = match &self.settings.pack {
            Some(pack) => {
                let (file, size) = pack.file(partition, name).await?;
                let stall = match &self.backend {
                    Backend::Real(..) => None,
                    Backend::Simulated(context, boot) => {
                        Some(boot.disk().stall(context.child("blob"), partition))
                    }
                };
                (Blob { file: File::Packed(file, stall), barrier: self.settings.barrier.clone() }, size)
            }
            None => self.open_plain(partition, name).await?,
        };
        Ok((blob, size, DEFAULT_BLOB_VERSION))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        if let Some(pack) = &self.settings.pack {
            return pack.remove(partition, name);
        }
        match &self.backend {
            Backend::Real(context, _) => context.remove(partition, name).await,
            Backend::Simulated(_, boot) => boot.disk().remove(partition, name),
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        if let Some(has_journal) = &self.settings.has_journal {
            has_journal.store(true, Ordering::Relaxed);
        }
        if let Some(pack) = &self.settings.pack {
            return pack.scan(partition);
        }
        match &self.backend {
            Backend::Real(context, _) => context.scan(partition).await,
            Backend::Simulated(_, boot) => boot.disk().scan(partition),
        }
    }
}

/// Starts the sync of a packed file, and gives the wait for it.
async fn submit(file: &Packed, stall: &Option<disk::Stall>) -> BoxFuture<'static, Result<(), Error>> {
    if let Some(stall) = stall {
        stall.pass().await;
    }
    file.submit()
}

/// A caller's buffers, with the bytes that it asked for.
pub(crate) fn filled(mut buffers: IoBufsMut, bytes: &[u8]) -> IoBufsMut {
    if let Some(single) = buffers.as_single_mut() {
        single.clear();
    }
    buffers.put_slice(bytes);
    buffers
}

impl runtime::Blob for Blob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        match &self.file {
            File::Real(blob) => blob.read_at_buf(offset, length, buffers, options).await,
            File::Simulated(blob) => blob.read(offset, length, buffers.into()),
            File::Packed(file, _) => Ok(filled(buffers.into(), &file.read(offset, length).await?)),
        }
    }

    async fn read_at(&self, offset: u64, length: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        match &self.file {
            File::Real(blob) => blob.read_at(offset, length, options).await,
            File::Simulated(blob) => blob.read(offset, length, IoBufMut::with_capacity(length).into()),
            File::Packed(..) => {
                self.read_at_buf(offset, length, IoBufMut::with_capacity(length), options).await
            }
        }
    }

    async fn write_at(
        &self,
        offset: u64,
        data: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let is_synced = options.contains(WriteOptions::SYNC);
        match &self.file {
            File::Real(blob) => blob.write_at(offset, data, options).await?,
            File::Simulated(blob) => blob.write(offset, data.into().coalesce(), is_synced).await?,
            File::Packed(file, stall) => {
                file.write(offset, data.into().coalesce());
                if is_synced {
                    submit(file, stall).await.await?;
                }
            }
        }
        if is_synced {
            self.pass_barrier().await;
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        match &self.file {
            File::Real(blob) => blob.resize(length).await,
            File::Simulated(blob) => blob.resize(length),
            File::Packed(file, _) => {
                file.resize(length);
                Ok(())
            }
        }
    }

    async fn sync(&self) -> Result<(), Error> {
        match &self.file {
            File::Real(blob) => blob.sync().await?,
            File::Simulated(blob) => blob.sync().await?,
            File::Packed(file, stall) => submit(file, stall).await.await?,
        }
        self.pass_barrier().await;
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        match &self.file {
            File::Real(blob) if self.barrier.is_none() => blob.start_sync().await,
            File::Packed(file, stall) if self.barrier.is_none() => {
                Handle::from_future(submit(file, stall).await)
            }
            _ => Handle::ready(self.sync().await),
        }
    }
}
