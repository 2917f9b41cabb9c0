//! `upgrade run`: the runbook as one command, which goes on where it stopped.

mod steps;

use crate::{
    arguments::{CeilingOptions, Checkpoint, Connection, Trust, duration},
    client::motion::read_module,
    files::{read_code, read_json},
    output::{Output, note, text},
};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::{fs, path::PathBuf, time::Duration};
use stepwise_admin::runbook::{Folder, Moment, Step};
use stepwise_client::governance::Target;
use stepwise_offline::RehearseOptions;
use stepwise_types::Hash;

/// The steps that write a report of their own, as `NAME.json` and `NAME.txt`.
const REPORTS: [&str; 3] = ["check", "rehearsal", "audit"];

#[derive(clap::Args)]
pub struct Runbook {
    /// This upgrade's own folder, for its progress, snapshots and reports
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The new module
    #[arg(long, value_name = "FILE")]
    code: PathBuf,
    /// Its first block: a height, or +N for N blocks from the draft [default: as soon as signatures and a full trial allow]
    #[arg(long, group = "when")]
    height: Option<Target>,
    /// Or start it at about this time in UTC, as 02:30Z or 2027-03-14T02:30Z
    #[arg(long, value_name = "TIME", group = "when")]
    at: Option<Moment>,
    /// Or give the operators this long to sign [default: 100 blocks, or none with --key]
    #[arg(long, value_name = "DURATION", value_parser = duration, group = "when")]
    sign_within: Option<Duration>,
    /// Approve with this operator's key file, or with every key in a folder
    #[arg(long, visible_alias = "keys", value_name = "PATH")]
    key: Option<PathBuf>,
    /// Sign without asking
    #[arg(long, short, requires = "key")]
    yes: bool,
    /// Demand this many ready validators, for a margin above the quorum
    #[arg(long, value_name = "N")]
    at_least: Option<usize>,
    /// Money that calls were meant to create during the migration, as in `verify`
    #[arg(long = "expect-change", value_name = "ASSET=AMOUNT", value_parser = stepwise_offline::expected_change)]
    expected_changes: Vec<(String, String)>,
    #[command(flatten)]
    ceiling: CeilingOptions,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    known: Checkpoint,
    #[command(flatten)]
    connection: Connection,
    #[command(
        flatten,
        next_help_heading = "As in `rehearse`. --provisional and --accept hold for every step"
    )]
    rehearsal: RehearseOptions,
}

/// A command at work in its folder.
struct Run {
    options: Runbook,
    folder: Folder,
    code: Vec<u8>,
}

impl Runbook {
    pub async fn run(self, output: Output) -> Result<()> {
        read_module(&self.code)?;
        let (code, mut folder) = (read_code(&self.code)?, Folder::open(&self.dir)?);
        let (progress, (named, _)) = (&mut folder.progress, self.trust.expected()?);
        if let Some((named, own)) = named.zip(progress.chain_id) {
            ensure!(named == own, "{} is for chain {own}, and not {named}", self.dir.display());
        }
        progress.aim_at(Hash::of(&code), self.rehearsal.provisional)?;
        progress.chain_id = progress.chain_id.or(named);
        progress.at_least = self.at_least.or(progress.at_least);
        progress.accepted.extend_from_slice(&self.rehearsal.accepted);
        progress.accepted.sort();
        progress.accepted.dedup();
        folder.write(steps::NEW_CODE, &code)?;
        folder.save()?;

        let mut run = Run { options: self, folder, code };
        while let Some(step) = run.folder.progress.next() {
            note(format_args!("== {step}"));
            match run.take(step).await {
                Ok(result) => {
                    note(text::plain(&result));
                    run.folder.progress.finish(step, text::plain(&result));
                    run.folder.save()?;
                }
                Err(error) => {
                    run.folder.progress.stop(step, text::plain(&format!("{error:#}")));
                    run.folder.save()?;
                    note(format_args!("next: {}", run.advice()));
                    return Err(error.context(format!("stopped at {step}")));
                }
            }
        }
        run.report(output)
    }
}

impl Run {
    /// What to do after a stop, by the step that comes next.
    fn advice(&self) -> &'static str {
        match self.folder.progress.next() {
            Some(Step::Check | Step::Rehearsal) => {
                "nothing is proposed yet. Mend the module, or --accept a difference that you intend, and run this again"
            }
            Some(Step::Snapshot | Step::Draft) => {
                "no motion is open. Remove the cause, and run this again to draft one"
            }
            Some(Step::Audit) => {
                "the new code runs. If the audit failed, read audit.txt and \"When something goes wrong\" in the runbook, \
                 and do not confirm the upgrade. Run this again to repeat the audit"
            }
            _ => "the motion stands, and the chain goes on with it. Deal with the cause, and run this again",
        }
    }

    /// Writes one report for the auditors, and prints its summary.
    fn report(&self, output: Output) -> Result<()> {
        let (folder, progress) = (&self.folder, &self.folder.progress);
        let (mut document, summary) = (json!(progress), format!("{progress}PASSED"));
        let mut whole = summary.clone() + "\n";
        document["passed"] = true.into();
        for name in REPORTS {
            document[name] = read_json::<Value>(&folder.path(&format!("{name}.json")), "a report")?;
            whole += &format!("\n== {name}\n{}", fs::read_to_string(folder.path(&format!("{name}.txt")))?);
        }
        folder.write_json("report.json", &document)?;
        folder.write("report.txt", whole.as_bytes())?;
        let confirm = "\nThe upgrade was provisional. Once members trust it, the operators pass `stepwise upgrade confirm`.";
        let (path, confirm) = (folder.path("report.txt"), if progress.provisional { confirm } else { "" });
        output.print(
            &document,
            format_args!("{summary}. The report for the auditors is {}{confirm}", path.display()),
        )
    }
}
