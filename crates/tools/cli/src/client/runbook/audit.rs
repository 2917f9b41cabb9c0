//! The last step, and the report for the auditors.

use super::{
    Run,
    snapshots::{BACKUP, BEFORE},
};
use crate::{
    files::read_json,
    output::{Exit, Output, note},
};
use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use std::fs;
use stepwise_admin::runbook::{Outcome, Running, Step};
use stepwise_offline::{Audit, Error, UNSEALED_BLOCKS, VerifyOptions, verify_to_tip};

/// The steps that write a report of their own, as `NAME.json` and `NAME.txt`.
const REPORTS: [&str; 3] = ["check", "rehearsal", "audit"];

impl Run {
    pub(super) async fn audit(&mut self) -> Result<String> {
        let chain = self.present().await?;
        // The last block that matters must have its seal.
        self.view(chain.height + UNSEALED_BLOCKS).await?;
        let audit = self.verify().await?;
        self.keep("audit", &audit)?;
        let outcome = Outcome::of(&audit, self.decision()?.number, self.folder.progress.has_go == Some(true));
        let (backup, progress) = (self.describe_backup(), &mut self.folder.progress);
        progress.steps.entry(Step::Backup).and_modify(|ending| ending.result = backup);
        (progress.audited, progress.outcome) = (Some(Running::on(&chain)), Some(outcome));
        if outcome == Outcome::Failed {
            self.write_report()?;
            bail!(Exit::CheckFailed(audit.problems.join("; ")));
        }
        let warnings = String::from_iter(audit.warnings.iter().map(|it| format!(". WARNING: {it}")));
        let Audit { snapshot_height: from, checked_height: to, .. } = audit;
        Ok(format!("the chain matches the offline reference from height {from} up to height {to}{warnings}"))
    }

    /// Audits from the earliest snapshot whose blocks can still be had.
    async fn verify(&self) -> Result<Audit> {
        let (nodes, progress) = (&self.options.connection.nodes, &self.folder.progress);
        let options = VerifyOptions {
            chain_id: progress.chain_id,
            scratch: Some(self.scratch()),
            until: None,
            expected_changes: progress.aim.expected_changes.clone(),
            accepted: progress.aim.accepted.clone(),
        };
        let mut sources = nodes.sources();
        if let Some(location) = &self.options.archive {
            sources.push(stepwise_admin::archive::open(location)?.source(stepwise_host::Host::current()));
        }
        for snapshot in [BEFORE, BACKUP].map(|name| self.folder.path(name)).iter().filter(|it| it.exists()) {
            match verify_to_tip(snapshot, (&nodes.for_reading(None)?, sources.clone()), &options).await {
                Err(error @ Error::Pruned(_)) => note(format_args!("{}: {error}", snapshot.display())),
                audit => return Ok(audit?),
            }
        }
        bail!(
            "the nodes have pruned blocks of the upgrade. Give --archive, or name a node that has kept them"
        )
    }

    /// Gives the document and its summary.
    fn write_report(&self) -> Result<(Value, String)> {
        let (folder, progress) = (&self.folder, &self.folder.progress);
        let outcome = progress.outcome.context("the folder has no audit")?;
        let (mut document, summary) = (json!(progress), format!("{progress}{outcome}"));
        let mut whole = summary.clone() + "\n";
        document["passed"] = outcome.is_pass().into();
        for name in REPORTS {
            document[name] = read_json::<Value>(&folder.path(&format!("{name}.json")), "a report")?;
            whole += &format!("\n== {name}\n{}", fs::read_to_string(folder.path(&format!("{name}.txt")))?);
        }
        folder.write_json("report.json", &document)?;
        folder.write("report.txt", whole.as_bytes()).map(|()| (document, summary))
    }

    /// Writes the report, and prints its summary. Only an upgrade that stands is a success.
    pub(super) async fn report(&self, output: Output) -> Result<()> {
        let ((document, summary), progress) = (self.write_report()?, &self.folder.progress);
        let is_pass = progress.outcome.is_some_and(Outcome::is_pass);
        let way_back = self.present().await?.provisional.map(|it| it.enactment_height);
        let advice = match is_pass && way_back == progress.drafted.map(|it| it.height) {
            true => {
                "\nThe upgrade is provisional. Once members trust it, the operators pass `stepwise upgrade confirm`."
            }
            false => "",
        };
        let path = self.folder.path("report.txt");
        output.print(
            &document,
            format_args!("{summary}. The report for the auditors is {}{advice}", path.display()),
        )?;
        let cause = match progress.outcome {
            _ if is_pass => return Ok(()),
            Some(Outcome::WithoutGo) => "the upgrade began without a go. The report says what was lacking",
            Some(Outcome::NeverRan) => "the upgrade never ran. Give another attempt a new --dir",
            _ => "the upgrade was undone. Give another attempt a new --dir",
        };
        bail!(Exit::CheckFailed(cause.into()))
    }
}
