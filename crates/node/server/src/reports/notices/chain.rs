//! Notices about blocks, payments, and the migration.

use super::{Finding, Kind, words};
use stepwise_types::{
    Phase, Progress,
    api::{Flow, HeldCalls, LimitedBy, PausedBy, Payments, RecentBlock, Stage, Status},
};

/// The blocks that show whether the sweep advances and the budget is kept.
const JUDGED_BLOCKS: usize = 10;

/// How long a record may wait for its scheduled call without a notice.
const OVERDUE_MS: u64 = 600_000;

/// If a call weighs more than this, blocks fill well short of the capacity.
const HEAVY_CALL: u64 = stepwise_types::capacity::STANDARD_TRANSFER / 2 * 3;

const REPAIR: &str = "Give the output of `stepwise upgrade parked` to the module's author, \
    and enact the corrected module as a repair (docs/upgrade/drill.md).";

/// What a node that serves knows of its chain.
pub struct Chain<'a> {
    pub status: &'a Status,
    /// The latest blocks, oldest first.
    pub blocks: &'a [RecentBlock],
}

impl Chain<'_> {
    pub fn findings(&self) -> impl Iterator<Item = Finding> + use<> {
        let payments = [
            self.correction(),
            self.held().or(self.unchecked()),
            self.failing(),
            self.overdue(),
            self.slowed(),
        ];
        payments
            .into_iter()
            .chain([self.migration(), self.parked(), self.late(), self.over_budget(), self.blown_fuse()])
            .flatten()
    }

    fn judged(&self) -> &[RecentBlock] {
        &self.blocks[self.blocks.len().saturating_sub(JUDGED_BLOCKS)..]
    }

    fn late(&self) -> Option<Finding> {
        let age = self.status.node.since_last_block_ms.filter(|_| self.status.node.is_late)?;
        let (age, usual) = (words::time(age), words::time(self.status.block_time_ms));
        Some(
            Kind::BlocksLate.because(format!("The last block came {age} ago, and one is due every {usual}.")).then("See which validators do not vote, and call their operators. If all vote, check this node's network."),
        )
    }

    fn over_budget(&self) -> Option<Finding> {
        let works = self.judged().iter().filter_map(|block| block.work);
        let over =
            works.filter(|work| work.total_ms + work.recovery_ms > self.status.budget_ms as f64).count();
        let detail = format!(
            "{over} of the last {} blocks took this node longer than the budget.",
            self.judged().len()
        );
        (over > 0).then(|| Kind::OverBudget.because(detail).then("Check this machine's disk and processor. If several validators are slow in a migration, lower its ceiling with `stepwise upgrade pace`."))
    }

    fn blown_fuse(&self) -> Option<Finding> {
        let blown =
            self.judged().iter().filter(|block| block.work.is_some_and(|work| work.blew_fuse)).count();
        let detail = format!(
            "This node stopped building {blown} of the last {} blocks at half the budget, so payments waited.",
            self.judged().len()
        );
        (blown > 0).then(|| Kind::BlownFuse.because(detail).then("Check this machine's disk and processor. If most validators say so, the capacity is too high for the module's calls."))
    }

    fn correction(&self) -> Option<Finding> {
        let correction = self.status.correction.as_ref()?;
        let count = format!(
            "{} of its {} have run",
            correction.done(),
            words::several(correction.terms.calls, "call")
        );
        Some(match &correction.failure {
            Some(failure) => Kind::CorrectionStopped
                .because(format!("{count}, and call {} failed: {}", failure.index, failure.reason))
                .then("Enact a module that can run it, and send the calls again (docs/upgrade/runbook.md)."),
            None if correction.is_stopped => Kind::CorrectionStopped
                .because(format!("{count}, and the operators have stopped it."))
                .then("`stepwise correction propose` lets it go on. After a lift, prepare it again first."),
            None => Kind::Correcting
                .because(format!("{count}. A record stays wrong until its call has."))
                .then("If that count stands still, run `stepwise correction send`."),
        })
    }

    fn held(&self) -> Option<Finding> {
        let HeldCalls { all, kinds, since } = self.status.held_calls.as_ref()?;
        let which = if *all {
            "all calls".to_owned()
        } else {
            format!("calls of kind {}", words::names(kinds, kinds.len()))
        };
        let detail =
            format!("Since height {since}, the operators suspend {which}. {}", words::payments(self.status));
        Some(
            Kind::CallsHeld
                .because(detail)
                .then("Once the cause is repaired, `stepwise upgrade lift` lets them run."),
        )
    }

    fn unchecked(&self) -> Option<Finding> {
        let rules = Some(&self.status.rules).filter(|rules| rules.unchecked_module)?;
        let when = if rules.in_force().holds_unchecked_modules {
            "Now"
        } else {
            "So the chain waits below protocol 6, under which"
        };
        Some(
            Kind::CallsHeld
                .because(format!(
                    "The module's totals cannot be checked. {when} members' calls are suspended."
                ))
                .then("Upgrade to a module that a current SDK has built (docs/upgrade/governance.md)."),
        )
    }

    /// Some calls always fail, so only a rise across an upgrade counts.
    fn failing(&self) -> Option<Finding> {
        let percent = |flow: &Flow| 100.0 * flow.failed_per_block / flow.calls_per_block.max(1.0);
        let Payments { now, before, .. } = self.status.payments?;
        let (now, before) = (percent(&now), percent(&before?));
        (now > 2.0 * before + 25.0).then(|| {
            Kind::CallsFail
                .because(format!("{now:.0}% of calls fail, and {before:.0}% did before the upgrade."))
                .then("Read their errors with `stepwise feed`. If the new code is at fault, suspend them and repair it (docs/upgrade/runbook.md).")
        })
    }

    fn overdue(&self) -> Option<Finding> {
        let oldest =
            self.status.overdue.iter().max_by_key(|it| it.late_ms).filter(|it| it.late_ms > OVERDUE_MS)?;
        let (schedule, late) = (&oldest.schedule, words::time(oldest.late_ms));
        Some(
            Kind::CallsOverdue
                .because(format!("In the schedule `{schedule}`, a record has been due for {late}."))
                .then("`stepwise feed` shows whether its calls fail, or the schedule is still working through a backlog."),
        )
    }

    /// Whether the latest blocks took half as long again as they should.
    fn come_slowly(&self) -> bool {
        let [first, .., last] = self.judged() else { return false };
        2 * last.time_ms.saturating_sub(first.time_ms)
            > 3 * (last.height - first.height) * self.status.block_time_ms
    }

    fn slowed(&self) -> Option<Finding> {
        let Payments { now, before, weight } = self.status.payments?;
        let usual_wait = before.and_then(|before| before.wait_ms).unwrap_or(0);
        let waits = now.wait_ms > Some((3 * self.status.block_time_ms + 1000).max(2 * usual_wait));
        let refused = now.refused_per_block.unwrap_or(0.0);
        let refused_percent = 100.0 * refused / (refused + now.accepted_per_block.unwrap_or(0.0)).max(1.0);
        let sweep_takes_room = self.status.migration.limited_by != Some(LimitedBy::Ceiling)
            && before.is_none_or(|before| now.calls_per_block < before.calls_per_block);
        let held_back = now.held_back.unwrap_or(0);
        let full = weight.filter(|it| it.are_blocks_full);
        let are_heavy = full.is_some_and(|it| it.per_call > HEAVY_CALL);
        let full = full.map(|it| format!(" Blocks are full by weight: they hold {it}.")).unwrap_or_default();
        (waits || refused_percent > 5.0).then(|| {
            let own =
                format!("This node refuses {refused_percent:.0}% of calls, and holds back {held_back}.");
            Kind::PaymentsSlowed.because(format!("{} {own}{full}", words::payments(self.status))).then(
                match self.status.migration.progress.phase {
                    _ if self.status.held_calls.is_some() => "Calls that the operators suspend wait until `stepwise upgrade lift`.",
                    _ if self.status.node.slow_witness_ms().is_some() => "This validator's witness is slow. Mend that first.",
                    _ if self.status.migration.payments_limited_because.is_some() => "Give the validators' disks more reads a second. Each account is read once, so this eases as the sweep goes on.",
                    Phase::Migrating if are_heavy => "Calls weigh more while they convert accounts, and a slower sweep makes that last. Lift any ceiling with `stepwise upgrade pace`, or raise `stepwise upgrade capacity` if the machines carry more.",
                    Phase::Migrating if sweep_takes_room => "Slow the sweep with `stepwise upgrade pace`, or stop it with `stepwise upgrade pause`.",
                    _ if self.come_slowly() => "Blocks come too slowly, so validators are the cause. Ask each operator whether their node says \"Slow witness\" or \"Slow\".",
                    _ if are_heavy => "The calls' weight is the cause. Raise `stepwise upgrade capacity` if the machines carry more, or have members put many calls under each payment id.",
                    _ => "If all validators vote, members send more than blocks hold. The `pool` in `stepwise --json status` names the busiest.",
                },
            )
        })
    }

    fn migration(&self) -> Option<Finding> {
        let (migration, payments) = (&self.status.migration, words::payments(self.status));
        let parked = words::several(migration.progress.parked, "item");
        Some(match migration.progress.phase {
            Phase::None | Phase::Finished => return None,
            Phase::Paused if migration.paused_by == Some(PausedBy::ParkedItems) => Kind::PausedItself
                .because(format!(
                    "The conversion failed on {parked}, so the sweep stopped. A resume would only park more."
                ))
                .then(self.repair()),
            Phase::Paused => Kind::Paused
                .because(format!("The operators paused the sweep. {payments}"))
                .then("`stepwise upgrade resume` lets it go on."),
            Phase::NeedsRepair => Kind::NeedsRepair
                .because(format!(
                    "The sweep has ended with {parked} parked. Requests that need one are refused."
                ))
                .then(self.repair()),
            Phase::Migrating if self.is_still() => Kind::Stuck
                .because(format!(
                    "The sweep converted no item in {JUDGED_BLOCKS} blocks, and nobody paused it."
                ))
                .then(if migration.ceiling.is_some_and(|it| it.items.is_some()) {
                    "The ceiling also counts items that calls have added or converted. Raise it with `stepwise upgrade pace`."
                } else {
                    "Unless items are being parked, keep the logs and a snapshot, and report it."
                }),
            Phase::Migrating => {
                let limits = migration.limited_because.iter().chain(&migration.payments_limited_because);
                let finding = Kind::Migrating.because(limits.fold(payments, |all, it| format!("{all} {it}")));
                let call = "If the sweep is too slow, call that validator's operator.";
                Finding { next_step: migration.held_by.map(|_| call), ..finding }
            }
        })
    }

    /// The next step for parked items.
    fn repair(&self) -> &'static str {
        match self.status.upgrade.as_ref().map(|it| it.stage) {
            Some(Stage::LockedIn) => "A repair or a return is locked in. Wait for its height.",
            Some(_) => "A repair or a return is pending. See it through with `stepwise upgrade ready`.",
            None if self.status.provisional.is_some() => {
                "Undo the upgrade with `stepwise upgrade return`, or give the output of `stepwise upgrade parked` \
                 to the module's author for a repair."
            }
            None => REPAIR,
        }
    }

    /// Parked items are no progress. A large account's items count only once its job ends.
    fn is_still(&self) -> bool {
        let (blocks, migration) = (self.judged(), &self.status.migration);
        let is_as_now = |it: Progress| it.phase == Phase::Migrating && it.swept == migration.progress.swept;
        blocks.len() == JUDGED_BLOCKS
            && blocks.iter().all(|block| is_as_now(block.migration))
            && migration.converting.is_empty()
    }

    /// The other phases with parked items say so themselves.
    fn parked(&self) -> Option<Finding> {
        let migration = &self.status.migration;
        let Progress { phase, parked, .. } = migration.progress;
        let is_news = phase == Phase::Migrating || migration.paused_by == Some(PausedBy::Operators);
        (parked > 0 && is_news).then(|| {
            let parked = words::several(parked, "item");
            let detail = format!(
                "The conversion failed on {parked}. Requests that need one are refused until a repair."
            );
            Kind::Parked.because(detail).then(self.repair())
        })
    }
}
