//! Local networks, checked load, the demo, and the demo under faults.
//!
//! A [`load`] run only sends and writes a [`record`]. The [`judge`] turns a record into a [`report`].

pub mod chaos;
pub mod demo;
pub mod digest;
pub mod judge;
pub mod load;
pub mod network;
pub mod record;
pub mod report;

/// The most transfers a second that a run may be asked for.
const MAX_RATE: u64 = 1_000_000;

/// Runs blocking work off the async threads.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
