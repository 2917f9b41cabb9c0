//! The report as a person reads it.

use super::{Excused, Migration, Problem, Reads, Report, Spread, Unjudged, Writes};
use indicatif::{HumanBytes, HumanCount};
use std::fmt::{self, Display};
use stepwise_offline::report::counters;

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_findings(f)?;
        self.write_result(f)
    }
}

impl Report {
    pub(crate) fn write_findings(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.migration_lines().into_iter().chain(self.service_lines()) {
            writeln!(f, "{label:<14}{text}")?;
        }
        for note in &self.notes {
            writeln!(f, "{:<14}{note}", "Note")?;
        }
        for Problem { check, detail } in &self.problems {
            // Details quote account ids, which may hold terminal escapes.
            writeln!(f, "{:<14}{check:?}: {}", "PROBLEM", detail.replace(char::is_control, " "))?;
        }
        Ok(())
    }

    pub(crate) fn write_result(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.problem_count {
            0 if self.unjudged == Unjudged::default() => write!(f, "\nPASSED: every check held."),
            0 => write!(f, "\nPASSED, apart from what was not judged."),
            count => write!(f, "\nFAILED: {count} problem(s)."),
        }
    }

    fn migration_lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        for migration in &self.migrations {
            lines.extend([("Upgrade", migration.to_string()), ("Items", counters(&migration.items))]);
        }
        if let (Some(height), []) = (self.enactment_height, &self.migrations[..]) {
            lines.push(("Upgrade", format!("enacted at height {height}, with no migration")));
        }
        let agreement = match self.roots_agree {
            Some(true) => "one root at each height",
            Some(false) => "DO NOT AGREE",
            None => "NOT COMPARED, since that takes two nodes",
        };
        let (blocks, seen) =
            (self.blocks.len(), self.nodes.iter().filter(|it| it.checked_blocks > 0).count());
        lines.push(("Roots", format!("{agreement} ({blocks} blocks, {seen} of {} nodes)", self.nodes.len())));
        if let Some(matches) = self.offline_root_matches {
            let root = self.ledger_root.map(|root| format!(" {root}")).unwrap_or_default();
            let verdict = if matches { "matches" } else { "DOES NOT MATCH" };
            lines.push(("Offline root", format!("{verdict}{root}")));
        }
        lines
    }

    fn service_lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        if let Some(Spread { p50, p99, max }) = self.block_ms {
            let mut budget =
                format!("{} blocks over the {} ms budget", self.over_budget_blocks, self.budget_ms);
            if self.over_budget_explained > 0 {
                budget += &format!(", {} of them excused", self.over_budget_explained);
            }
            lines
                .push(("Block time", format!("p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms; {budget}")));
        }
        let shares = self.returns.iter().filter_map(|it| Some((it.back_seconds?, it.allowed_seconds)));
        if let Some((back, allowed)) = shares.clone().max_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1))) {
            let text =
                format!("{}; the closest to its deadline took {back:.1} s of {allowed:.1} s", shares.count());
            lines.push(("Returns", text));
        }
        let finality = &self.finality_ms;
        let all = [
            (finality.before_p99, "before"),
            (finality.during_p99, "during"),
            (finality.after_p99, "after"),
            (finality.worst_window_p99, "in the worst 10 blocks"),
        ];
        let giant = [(finality.giant_before_p99, "before"), (finality.giant_during_p99, "during")];
        lines.extend(latencies(&all).map(|text| ("Finality p99", text)));
        lines.extend(latencies(&giant).map(|text| ("  giant alone", text)));

        let Writes { submitted, finalized, refused, lost, failed, wrong, .. } = self.writes;
        let always = [(submitted, "submitted"), (finalized, "final"), (refused, "refused"), (lost, "lost")];
        let rare = [
            (self.writes.never_accepted, "never accepted"),
            (self.writes.set_aside, "held or waiting for a repair"),
            (self.writes.unresolved, "unresolved"),
        ];
        lines.push(("Writes", counts(&always, &rare)));
        let outcomes = [(finalized - failed, "succeeded"), (failed, "failed"), (wrong, "against the books")];
        let rare =
            [(self.writes.unchecked, "unchecked"), (self.other_currency_writes, "in a second currency")];
        lines.push(("  outcomes", counts(&outcomes, &rare)));
        let Reads { checked, wrong, refused, unanswered, unchecked } = self.reads;
        let always = [(checked, "checked"), (wrong, "wrong"), (refused, "refused")];
        lines.push(("Reads", counts(&always, &[(unanswered, "unanswered"), (unchecked, "unchecked")])));
        let excused = counts(&[], &self.excused.by_kind());
        lines.extend((!excused.is_empty()).then_some(("Excused", excused)));
        let unjudged = self.unjudged.to_string();
        lines.extend((!unjudged.is_empty()).then_some(("Not judged", unjudged)));
        if let (Some(memory), Some(disk)) = (self.peak_rss_bytes, self.peak_disk_bytes) {
            lines.push((
                "Peak per node",
                format!("{} of memory, {} of disk", HumanBytes(memory), HumanBytes(disk)),
            ));
        }
        lines
    }
}

impl Display for Unjudged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let postings = [
            (self.postings_of_calls, "postings of calls that the books cannot predict".to_owned()),
            (self.postings_of_rules, "postings of scheduled calls and conversions".to_owned()),
        ];
        let refusals =
            self.refusals.iter().map(|(reason, count)| (*count, format!("refused with {reason:?}")));
        let parts = postings.into_iter().chain(refusals).filter(|(count, _)| *count > 0);
        f.write_str(
            &Vec::from_iter(parts.map(|(count, what)| format!("{} {what}", HumanCount(count)))).join(", "),
        )
    }
}

impl Display for Migration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.enactment_height {
            Some(start) if self.is_return => write!(f, "a return from height {start}, ")?,
            Some(start) => write!(f, "enacted at height {start}, ")?,
            None => write!(f, "enacted before the run, ")?,
        }
        match (self.finish_height, self.enactment_height.zip(self.migration_seconds)) {
            (Some(end), Some((start, seconds))) => {
                write!(f, "finished at {end}: {} blocks, {seconds:.1} s", end - start + 1)
            }
            (Some(end), None) => write!(f, "finished at {end}"),
            (None, _) => match self.return_height {
                Some(height) => write!(f, "undone at {height}"),
                None => write!(f, "migration phase: {}", self.items.phase),
            },
        }
    }
}

impl Excused {
    fn by_kind(&self) -> [(u64, &'static str); 8] {
        [
            (self.paused_blocks, "slow blocks in a pause"),
            (self.restaged_blocks, "blocks that waited for staging"),
            (self.skipped_in_fault, "blocks skipped in a fault"),
            (self.skipped_in_silence, "blocks skipped by a silent node"),
            (self.on_parked_account, "writes on a parked item"),
            (self.of_removed_member, "writes of a removed member"),
            (self.expired_under_hold, "writes that expired under a hold"),
            (self.refused_under_hold, "writes refused under a hold"),
        ]
    }
}

fn latencies(figures: &[(Option<f64>, &str)]) -> Option<String> {
    let parts: Vec<String> =
        figures.iter().filter_map(|(ms, when)| Some(format!("{:.2} s {when}", (*ms)? / 1000.0))).collect();
    (!parts.is_empty()).then(|| parts.join(", "))
}

fn counts(always: &[(u64, &str)], unless_zero: &[(u64, &str)]) -> String {
    let shown = always.iter().chain(unless_zero.iter().filter(|(count, _)| *count > 0));
    shown.map(|(count, what)| format!("{} {what}", HumanCount(*count))).collect::<Vec<_>>().join(", ")
}
