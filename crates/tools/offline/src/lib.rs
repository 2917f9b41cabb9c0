//! Tools that work on folders of state: genesis, export, the one-shot migration, rehearsal and audit.
//!
//! Each streams in bounded memory, uses rayon's threads and shows progress on stderr. None links ledger
//! logic: stored bytes are made and read by a runtime's `import`, `export` and `holdings`.

mod compare;
mod correct;
mod error;
mod export;
#[cfg(test)]
mod fixture;
mod folder;
mod genesis;
mod ledger;
pub mod machine;
mod meter;
mod migrate;
mod rehearse;
mod remote;
pub mod report;
mod resume;
pub mod traffic;
mod verify;

pub use compare::{
    Change, Review,
    script::{Endings, Played},
};
pub use correct::{CorrectionOptions, Prepared, WrongRecords, prepare_correction, unfinished::Uncorrected};
pub use error::Error;
pub use export::{Format, balances::export_balances, export, export_snapshot, sheet::rows_as_csv};
pub use folder::discard_on_signals;
pub use genesis::{
    Cents, Founded, Frozen,
    dropped::Dropped,
    generate::{Profile, Recipe, generate},
    import::{
        Escape, Expected, ImportOptions, import,
        own::{
            Imported, Map, import_for,
            payments::{PaymentOptions, Payments, read_payments},
        },
        read_rows,
    },
    kinds::{is_scheduled_kind, unknown_call},
    staging::Staging,
    successor::{Successor, SuccessorOptions, from_snapshot},
};
pub use ledger::lookup::look_up;
pub use meter::Meter;
pub use migrate::{
    MigrateOptions, Migrated, migrate,
    one_shot::{Converted, Heavy},
    overruled::{Overruled, overruled},
    totals::{AssetChange, Money, Total, Totals},
};
pub use rehearse::{
    BlockCost, DEFAULT_BLOCK_TIME, DiskOutlook, Fit, Growth, NamedDisk, OnDisk, Outcomes, Reads, Rehearsal,
    RehearseOptions, Returned, TrialOutlook, Wait, Writes, rehearse, unchecked_return,
};
pub use verify::{
    Audit, CorrectionAudit, Enactment, EnactmentKind, Meaning, MigrationAudit, UNSEALED_BLOCKS,
    VerifyOptions, expected_change, verify, verify_archive, verify_to_tip,
};

use report::{Finding, Findings};
use std::sync::LazyLock;
use stepwise_engine::Runtimes;

/// Marrow's first runtime, which genesis folders are made for.
pub const MARROW_V1: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v1.wasm");

/// Marrow's multi-currency runtime.
pub const MARROW_V2: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v2.wasm");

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
