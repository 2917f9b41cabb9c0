//! Tools that work on folders of state: genesis, export, the one-shot migration, rehearsal and audit.
//!
//! Each streams in bounded memory, uses rayon's threads and shows progress on stderr. None links ledger
//! logic: stored bytes are made and read by a runtime's `import`, `export` and `holdings`.

mod error;
mod export;
mod findings;
#[cfg(test)]
mod fixture;
mod folder;
mod founding;
mod generate;
mod import;
mod meter;
mod migrate;
mod one_shot;
mod parallel;
mod reader;
mod reference;
mod rehearse;
mod remote;
mod scan;
mod totals;
pub mod traffic;
mod verify;

pub use error::Error;
pub use export::{Format, export, rows, sheet::rows_as_csv};
pub use findings::{Finding, Findings, MAX_LISTED};
pub use folder::{discard_and_exit, scratch_beside};
pub use founding::{Founded, Frozen};
pub use generate::{MAX_ACCOUNTS, Profile, Recipe, generate};
pub use import::{MAX_MEMBERS, import, read_rows};
pub use meter::Meter;
pub use migrate::{Migrated, migrate};
pub use one_shot::{Converted, Heavy};
pub use rehearse::{
    BlockCost, CalibrateOptions, Calibration, Change, MAX_RATE, Reads, Rehearsal, RehearseOptions, Speed,
    Spread, Wait, Writes, calibrate, rehearse,
};
pub use totals::{Total, Totals};
pub use verify::{Audit, Enactment, EnactmentKind, MigrationAudit, VerifyOptions, verify};

use std::sync::LazyLock;
use stepwise_engine::Runtimes;

/// Marrow's first runtime, which genesis folders are made for.
pub const MARROW_V1: &[u8] = include_bytes!("../../../runtimes/dist/marrow-v1.wasm");

/// Marrow's multi-currency runtime.
pub const MARROW_V2: &[u8] = include_bytes!("../../../runtimes/dist/marrow-v2.wasm");

/// The modules compiled in this process, so that one tool after another compiles each once.
fn runtimes() -> Runtimes {
    static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);
    RUNTIMES.clone()
}

/// Compiles a module that a user gave, which unlike one on chain may be anything.
fn compile(code: &[u8]) -> Result<stepwise_vm::Runtime, Error> {
    stepwise_vm::check(code)
        .map_err(|refusal| Error::Refused(format!("the module is refused: {refusal}")))?;
    Ok(runtimes().compile(code)?)
}
