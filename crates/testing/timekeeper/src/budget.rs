//! Counts each block's time against the budget.

use crate::{Absence, Breach, Chain, FaultKind, Log, Spent};
use std::time::Duration;

/// A node's time on a block, as it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charged {
    /// What the node told.
    pub spent: Spent,
    /// Its work, and its wait for staging.
    pub time: Duration,
    /// How that compares with the budget.
    pub charge: Charge,
}

/// How a block stands to the budget. All but the first are over it, and only the last breaks a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    /// It fits, even with its wait.
    Fits,
    /// It fits without the wait, which was part of catching up.
    CatchingUp,
    /// It fits without the time for which the process was paused.
    Paused,
    /// It does not fit.
    Overrun,
}

impl Charged {
    pub(crate) fn overrun(&self) -> Option<Breach> {
        let Self { spent: Spent { height, work, .. }, time, charge } = *self;
        (charge == Charge::Overrun).then_some(Breach::Overrun { height, time, wait: time - work })
    }
}

pub fn charge(chain: &Chain, log: &Log, absences: &[Absence]) -> Vec<Charged> {
    // The node may be the first to have a block, before the observer knows that it is final.
    let is_in = |absence: &Absence, spent: &Spent| {
        spent.told_at >= absence.span.start
            && absence.caught_up.is_none_or(|time| spent.height <= chain.tip_at(time) + 1)
    };
    let charge = |&spent: &Spent| {
        let whole = spent.work.saturating_add(spent.wait);
        let time = if absences.iter().any(|it| is_in(it, &spent)) { spent.work } else { whole };
        let budget = chain.budget(spent.height);
        let charge = match (whole <= budget, time <= budget) {
            (true, _) => Charge::Fits,
            (false, true) => Charge::CatchingUp,
            (false, false) => Charge::Overrun,
        };
        Charged { spent, time: whole, charge }
    };
    let mut blocks = Vec::from_iter(log.blocks.iter().map(charge));
    // A pause falls in one block, which is taken to be the slowest that it can explain.
    for pause in &log.faults {
        let Some(absence) = absences.iter().rfind(|it| it.span.start <= pause.span.start) else { continue };
        let longest = match pause.kind {
            FaultKind::Pause => pause.span.end.saturating_sub(pause.span.start),
            FaultKind::UntimedPause => Duration::MAX,
            FaultKind::Outage | FaultKind::DataLoss => continue,
        };
        let slow = blocks.iter_mut().filter(|it| {
            it.charge == Charge::Overrun
                && it.spent.work.saturating_sub(chain.budget(it.spent.height)) <= longest
        });
        if let Some(block) = slow.filter(|it| is_in(absence, &it.spent)).max_by_key(|it| it.time) {
            block.charge = Charge::Paused;
        }
    }
    blocks
}
