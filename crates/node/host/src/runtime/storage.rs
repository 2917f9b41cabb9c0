//! The library's files, real or simulated.

use super::{Backend, Context};
use crate::sim::disk;
use commonware_runtime::{
    self as runtime, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    Supervisor, WriteOptions,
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
}

impl Context {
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
        let barrier = self.settings.barrier.clone();
        match &self.backend {
            Backend::Real(context, _) => {
                let (blob, size, version) = context.open_versioned(partition, name, versions).await?;
                Ok((Blob { file: File::Real(Box::new(blob)), barrier }, size, version))
            }
            Backend::Simulated(context, boot) => {
                let blob = boot.disk().open(context.child("blob"), partition, name);
                let size = blob.size();
                Ok((Blob { file: File::Simulated(blob), barrier }, size, *versions.end()))
            }
        }
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        match &self.backend {
            Backend::Real(context, _) => context.remove(partition, name).await,
            Backend::Simulated(_, boot) => boot.disk().remove(partition, name),
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        if let Some(has_journal) = &self.settings.has_journal {
            has_journal.store(true, Ordering::Relaxed);
        }
        match &self.backend {
            Backend::Real(context, _) => context.scan(partition).await,
            Backend::Simulated(_, boot) => boot.disk().scan(partition),
        }
    }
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
        }
    }

    async fn read_at(&self, offset: u64, length: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        match &self.file {
            File::Real(blob) => blob.read_at(offset, length, options).await,
            File::Simulated(blob) => blob.read(offset, length, IoBufMut::with_capacity(length).into()),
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
        }
    }

    async fn sync(&self) -> Result<(), Error> {
        match &self.file {
            File::Real(blob) => blob.sync().await?,
            File::Simulated(blob) => blob.sync().await?,
        }
        self.pass_barrier().await;
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        match &self.file {
            File::Real(blob) if self.barrier.is_none() => blob.start_sync().await,
            _ => Handle::ready(self.sync().await),
        }
    }
}
