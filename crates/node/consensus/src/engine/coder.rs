//! The threads that erasure-code blocks and rebuild them, so that no vote waits behind a large block.

use commonware_parallel::Rayon;
use std::{num::NonZeroUsize, sync::LazyLock, thread};
use stepwise_host::runtime::Context;

/// Given one thread, the library does the work on the caller's. A simulation needs that, and a process never wants it.
pub fn coder(context: &Context) -> Rayon {
    static INLINE: LazyLock<Rayon> = LazyLock::new(|| threads(1));
    static APART: LazyLock<Rayon> =
        LazyLock::new(|| threads(thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 8))));
    if context.boot().is_some() { INLINE.clone() } else { APART.clone() }
}

fn threads(count: usize) -> Rayon {
    Rayon::new(NonZeroUsize::new(count).expect("it is above zero")).expect("threads can be started")
}
