//! The runtimes that a run may enact.

use std::sync::LazyLock;
use stepwise_engine::Runtimes;
use stepwise_types::Layout;

macro_rules! module {
    ($name:literal) => {
        include_bytes!(concat!("../../../../runtimes/dist/", $name, ".wasm"))
    };
}

pub const V1: &[u8] = module!("marrow-v1");

/// The modules of one change of layout.
#[derive(Clone, Copy)]
pub struct Release {
    pub layout: Layout,
    /// The code before it.
    pub old: &'static [u8],
    pub sound: &'static [u8],
    /// Versions that cannot convert an item of exactly [`MARK`] cents.
    pub faulty: [&'static [u8]; FAULTY],
    pub repair: &'static [u8],
}

pub const FAULTY: usize = 2;

/// Converts item by item.
pub const V2: Release = Release {
    layout: 2,
    old: V1,
    sound: module!("marrow-v2"),
    faulty: [module!("faulty/marrow-v2-trap-one"), module!("faulty/marrow-v2-lose-cent")],
    repair: module!("faulty/marrow-v2-repair"),
};

/// Folds whole accounts. Only a hold makes the faulty versions fail.
pub const V3: Release = Release {
    layout: 3,
    old: V2.sound,
    sound: module!("marrow-v3"),
    faulty: [module!("faulty/marrow-v3-same-key"), module!("faulty/marrow-v3-lose-cent")],
    repair: module!("faulty/marrow-v3-repair"),
};

/// Its conversion of a marked item does not come back. Its inverse refuses an item of [`NO_WAY_BACK`] cents, and
/// changes the owner or the memo of one with [`GARBLED`].
pub const LOSSY: &[u8] = module!("faulty/marrow-v2-lossy");
pub const NO_WAY_BACK: [u64; 2] = [777, 888];
pub const GARBLED: u64 = 999;

/// A sound conversion to v2 without an inverse.
pub const ONE_WAY: &[u8] = module!("../released/0.6.0/marrow-v2");

/// Builds an index and a sum, and lets holds expire.
pub const V4: &[u8] = module!("marrow-v4");

/// Other rules on its layout.
pub const V4_1: &[u8] = module!("marrow-v4.1");

/// The next layout, which carries its schedule, and charges every account once.
pub const V5: &[u8] = module!("marrow-jobs");

/// Those charges are collected only once this account exists.
pub const TREASURY: &str = "treasury";

/// Other rules on the layout of v2.
pub const V2_1: &[u8] = module!("marrow-v2.1");

/// Converts soundly, and traps in every transfer.
pub const BREAKS_TRANSFERS: &[u8] = module!("faulty/marrow-v2-trap-transfer");

pub const MARK: u64 = 424_242;

/// One cache for the whole process, since compiling a module costs more than many blocks.
pub fn runtimes() -> Runtimes {
    static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);
    RUNTIMES.clone()
}
