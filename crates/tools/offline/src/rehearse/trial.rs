//! What the validators' trial would make of an upgrade.

use crate::{Error, ledger::scan::ledger_items, meter::Meter};
use serde::Serialize;
use std::{fmt, time::Instant};
use stepwise_engine::{State, item::account_key};
use stepwise_trial::{Log, Trial, notice};
use stepwise_types::{Block, Body, Header, Transaction};

/// The outlook for the validators' trial.
#[derive(Clone, Debug, Serialize)]
pub struct TrialOutlook {
    /// A projection of its length on the chain's minimum machine.
    pub seconds: f64,
    /// The blocks to leave for it and for the staging, between the upload and H.
    pub notice_blocks: u64,
    /// What a validator reports after its full trial and the rehearsal's first calls. It knows of no `--accept`.
    pub objection: Option<String>,
}

impl TrialOutlook {
    /// `pending` is `running` with the upgrade, whose conversions together have this `weight`. Gives nothing in an open
    /// migration, where no upgrade has a full trial.
    ///
    /// The rehearsal has made a conversion's checks on every record, and the `suspects` are the first accounts with each
    /// kind of problem. So the validators' own trial judges only those, and a few others. Code that keeps the layout
    /// gets other checks, and so the whole trial.
    pub(super) fn of<'a>(
        [running, pending]: [&State; 2],
        weight: u64,
        mut suspects: impl Iterator<Item = &'a String>,
        calls: &[Transaction],
    ) -> Result<Option<Self>, Error> {
        let Some(upgrade) = pending.system().pending.as_ref().filter(|_| notice::has_trial(pending)) else {
            return Ok(None);
        };
        let mut trial = Trial::resume(pending, Log::new(upgrade))?;
        suspects.try_for_each(|account| trial.try_account(pending, account_key(account).0))?;
        let meter = Meter::new("running the validators' trial", ledger_items(pending.tree()), "items");
        loop {
            let started = Instant::now();
            trial.convert_some(pending)?;
            trial.took(started.elapsed());
            meter.set(trial.coverage().items);
            if trial.coverage().complete || upgrade.upgrade.layout != pending.system().layout {
                break;
            }
        }
        let header = Header { height: running.height() + 1, ..running.header().clone() };
        let body = Body { transactions: calls.to_vec(), ..Body::default() };
        trial.shadow(running, Block { header, body }, &Default::default());
        while trial.is_shadowing() {
            trial.shadow_some()?;
        }
        let time = notice::time_for_trial(pending, weight);
        let [old, new] = [pending.runtime()?, pending.as_if_enacted().runtime()?];
        let kind = notice::kind_of(old.manifest(), new.manifest());
        let least = notice::blocks_for_usual(pending, kind).max(pending.notice_blocks(false));
        let staged = notice::time_until_staged(pending, weight, kind);
        Ok(Some(Self {
            seconds: time.as_secs_f64(),
            notice_blocks: notice::blocks_for(staged, pending.params()).max(least),
            objection: trial.log().objection(),
        }))
    }
}

impl fmt::Display for TrialOutlook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, notice_blocks, objection } = self;
        writeln!(
            f,
            "  notice       leave {notice_blocks} blocks from the upload to H, for a trial of {seconds:.0} s on the minimum machine"
        )?;
        objection.iter().try_for_each(|it| {
            writeln!(f, "               THE UPGRADE WOULD LAPSE, since each validator {it}")
        })
    }
}
