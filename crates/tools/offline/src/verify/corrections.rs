//! Computes each correction again from the ledger of H-1, and holds its calls against the records' history.

use super::Audit;
use crate::{
    correct::{
        calls,
        history::{History, state_at},
    },
    folder::Folder,
    migrate::rivals::Rivals,
    remote::{Remote, Unusable},
};
use stepwise_chain::Snapshot;

/// Completes the report's corrections. That takes a second replay, which a chain without any is spared.
pub fn audit(
    origin: (&Snapshot, &Remote),
    scratch: impl Fn() -> Result<Folder, crate::Error>,
    accepted: &[String],
    report: &mut Audit,
) -> Result<(), Unusable> {
    let (snapshot, remote) = origin;
    let enactment_of = |it: &super::CorrectionAudit| it.progress.terms.enactment_height;
    for audits in report.corrections.chunk_by_mut(|a, b| enactment_of(a) == enactment_of(b)) {
        let (enactment, end) = (enactment_of(&audits[0]), audits[audits.len() - 1].last_height);
        if snapshot.state().height() >= enactment {
            continue;
        }
        let (later, earlier) = (scratch()?, scratch()?);
        let (history, state) = History::read(enactment, end, None, origin, &later)?;
        let before = state_at(enactment - 1, snapshot, || Ok(remote.clone()), &earlier)?;
        for (audit, found) in audits.iter_mut().zip(&history.corrections) {
            let terms = found.progress.terms;
            let right = state.compiled(&terms.code_hash)?;
            let Some(rivals) = Rivals::after(&state, &found.migration, found.corrected_by, &right)? else {
                report.problems.push(format!(
                    "the module of the correction of height {} has no such conversion",
                    found.height
                ));
                continue;
            };
            let (tree, wrong) =
                calls::compute(before.tree(), &rivals, &right, &|record| found.has_marked(record), |_| {
                    Ok(())
                })?;
            // The tools of 0.5.0 put no mark in a root.
            let follows = found.follows.filter(|_| tree.root() != terms.root);
            (audit.recomputed_root, audit.records) =
                (Some(tree.following(follows).root()), wrong.records.count);
            let whose = format!("the correction of height {}", found.height);
            report
                .problems
                .extend(found.problem().into_iter().chain(found.effects.problems(&whose, accepted)));
            report.not_covered.extend(found.effects.not_covered(&whose));
            report.warnings.extend(found.unjudged.problem(&format!(
                "headers that the module of the correction of height {} is too old to judge",
                found.height
            )));
        }
    }
    Ok(())
}
