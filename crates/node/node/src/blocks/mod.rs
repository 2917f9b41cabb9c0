//! Runs and commits blocks. It knows nothing of consensus or the pool, and leaves [`News`] for whoever follows it.

mod ahead;
mod commit;
mod finalize;
mod gauge;
mod head;
mod heap;
mod hints;
mod jobs;
mod named_reads;
mod news;
mod shares;
mod small_parts;
mod warm;
mod work;

pub use ahead::{Read, Reader, SlowDisk};
pub use commit::Commits;
pub use finalize::Finalizer;
pub use head::{Head, Heads};
pub use hints::Hints;
pub use jobs::{Jobs, Staging};
pub use news::{News, NewsFeed};
pub use warm::Warmth;
pub use work::WorkLog;
