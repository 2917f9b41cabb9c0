//! The runtimes that a run may enact.

use std::sync::LazyLock;
use stepwise_engine::Runtimes;

pub const V1: &[u8] = include_bytes!("../../../runtimes/dist/marrow-v1.wasm");
pub const V2: &[u8] = include_bytes!("../../../runtimes/dist/marrow-v2.wasm");
pub const REPAIR: &[u8] = include_bytes!("../../../runtimes/dist/faulty/marrow-v2-repair.wasm");

/// Versions of v2 that cannot convert an item of exactly [`MARK`] cents.
pub const FAULTY: [&[u8]; 2] = [
    include_bytes!("../../../runtimes/dist/faulty/marrow-v2-trap-one.wasm"),
    include_bytes!("../../../runtimes/dist/faulty/marrow-v2-lose-cent.wasm"),
];

pub const MARK: u64 = 424_242;

/// One cache for the whole process, since compiling a module costs more than many blocks.
pub fn runtimes() -> Runtimes {
    static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);
    RUNTIMES.clone()
}
