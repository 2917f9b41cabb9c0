//! Judges each enacted module against the one that it replaced.

use super::{Audit, EnactmentKind};
use crate::{
    Error,
    compare::{Review, code},
};
use stepwise_engine::State;

/// Settles the reviews of the upgrades that ran on the layout of `state`. A problem that the last of them does not
/// have, such as a call that is back, is only listed. So are all, if the operators have `returned` from that layout, and
/// those of a rollback, whose author could declare nothing about the later module.
pub fn judge(state: &State, returned: bool, accepted: &[String], report: &mut Audit) -> Result<(), Error> {
    let first = report
        .upgrades
        .iter()
        .rposition(|it| matches!(it.kind, EnactmentKind::Migration | EnactmentKind::Return))
        .unwrap_or(0);
    let last = state.system().code_hash;
    let mut replaced = Vec::new();
    for upgrade in &mut report.upgrades[first..] {
        let is_rollback = replaced.contains(&upgrade.code_hash);
        replaced.extend(Some(upgrade.replaces).filter(|it| *it != upgrade.code_hash));
        let problems = &mut upgrade.review.problems;
        problems.retain(|problem| !stepwise_inspect::accepts(accepted, &problem.kind));
        if returned || is_rollback {
            upgrade.mended = problems.drain(..).map(|problem| problem.kind).collect();
        } else if !problems.is_empty() && upgrade.code_hash != last {
            let standing = Review::of(&code(state, &upgrade.replaces)?, &code(state, &last)?)?.problems;
            let mended = problems.extract_if(.., |problem| standing.iter().all(|it| it.kind != problem.kind));
            upgrade.mended = mended.map(|problem| problem.kind).collect();
        }
        report.not_covered.append(&mut upgrade.review.not_covered);
    }
    Ok(())
}
