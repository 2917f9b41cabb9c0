//! `upgrade run`: the runbook as one command, which goes on where it stopped.

mod audit;
mod rehearsal;
mod signatures;
mod snapshots;
mod steps;

use crate::{
    arguments::{CeilingOptions, Checkpoint, Connection, Trust, duration},
    client::motion::read_module,
    files::read_code,
    output::{Exit, Output, note, text},
};
use anyhow::{Result, bail, ensure};
use rehearsal::Rehearsal;
use std::{path::PathBuf, time::Duration};
use stepwise_admin::runbook::{Aim, Demands, Folder, Moment, Outlook, Running, Step, watch};
use stepwise_client::governance::Target;
use stepwise_types::Hash;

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
    /// Let the audit take blocks that the nodes have pruned from the history archive in this folder or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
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
    rehearsal: Rehearsal,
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
        progress.chain_id = progress.chain_id.or(named);
        let mut run = Run { options: self, folder, code };
        run.take_aim().await?;
        loop {
            run.catch_up().await?;
            match run.folder.progress.next() {
                Some(step) => run.take_step(step).await?,
                None => return run.report(output).await,
            }
        }
    }

    fn aim(&self, code: &[u8]) -> Result<Aim> {
        let when = match (self.height, self.at, self.sign_within) {
            (Some(Target::At(height)), ..) => Some(format!("--height {height}")),
            (Some(Target::Ahead(blocks)), ..) => Some(format!("--height +{blocks}")),
            (_, Some(time), _) => Some(format!("--at {time}")),
            (.., time) => time.map(|time| format!("--sign-within {}", humantime::format_duration(time))),
        };
        let mut accepted = self.rehearsal.options.accepted.clone();
        accepted.sort();
        accepted.dedup();
        Ok(Aim {
            code_hash: Hash::of(code),
            provisional: self.rehearsal.options.provisional,
            ceiling: self.ceiling.get(),
            when,
            rehearsed_with: self.rehearsal.inputs()?,
            accepted,
            expected_changes: self.expected_changes.clone(),
        })
    }
}

/// The folder's motion has ended without its upgrade, for this reason.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Over(String);

/// The chain has outdated the steps before the one at work.
#[derive(Debug, thiserror::Error)]
#[error("the chain has changed")]
struct Outdated;

impl Run {
    /// Takes the command line's word wherever no open motion has fixed another.
    async fn take_aim(&mut self) -> Result<()> {
        let aim = self.options.aim(&self.code)?;
        if let Some(conflict) = self.folder.progress.conflict(&aim) {
            let ending = if self.folder.progress.is_record() { None } else { self.ending().await? };
            let Some(Over(cause)) = ending else {
                bail!(
                    "{conflict}. Run the command as before, or give another --dir. If that motion is pending and \
                     unwanted, pass `stepwise upgrade cancel --change upgrade`, and run this again"
                );
            };
            note(format_args!("the folder's motion has ended: {}", text::plain(&cause)));
            let progress = &mut self.folder.progress;
            progress.stop(progress.next().unwrap_or(Step::Audit), text::plain(&cause));
            progress.start_over();
        }
        let progress = &mut self.folder.progress;
        progress.aim_at(aim);
        progress.at_least = self.options.at_least.or(progress.at_least);
        self.folder.write(steps::NEW_CODE, &self.code)?;
        self.folder.save()
    }

    /// Has those steps done again that the chain has outdated.
    async fn catch_up(&mut self) -> Result<()> {
        let next = self.folder.progress.next();
        if matches!(next, Some(Step::Check | Step::Rehearsal | Step::Draft | Step::Signatures)) {
            let (chain, progress) = (self.present().await?, &mut self.folder.progress);
            if progress.drafted.is_none() && progress.before != Some(Running::on(&chain)) {
                note("the chain has run another upgrade since step 1, so this starts again");
                progress.start_over();
            } else if progress.has_other_settings(&chain) {
                note(
                    "the protocol, block time or capacity has changed since step 1, so steps 1 to 3 are repeated",
                );
                progress.repeat(&[Step::Snapshot, Step::Check, Step::Rehearsal]);
            }
        } else if matches!(next, Some(Step::Audit) | None) {
            let chain = self.present().await?;
            let is_audited = next.is_some() || self.folder.progress.audited == Some(Running::on(&chain));
            if !is_audited || !matches!(watch(&chain, self.decision()?, Demands::default()), Outlook::Done(_))
            {
                self.folder.progress.go_back_to(Step::Watch);
            }
        }
        self.folder.save()
    }

    async fn take_step(&mut self, step: Step) -> Result<()> {
        note(format_args!("== {step}"));
        let error = match self.take(step).await {
            Ok(result) => {
                note(text::plain(&result));
                self.folder.progress.finish(step, text::plain(&result));
                return self.folder.save();
            }
            Err(error) if error.is::<Outdated>() => return Ok(()),
            Err(error) => match error.downcast() {
                Ok(Over(cause)) if self.folder.progress.is_record() => Exit::CheckFailed(format!(
                    "{cause}. Keep this folder, and give another attempt a new --dir"
                ))
                .into(),
                Ok(Over(cause)) => {
                    self.folder.progress.start_over();
                    Exit::CheckFailed(cause).into()
                }
                Err(error) => error,
            },
        };
        self.folder.progress.stop(step, text::plain(&format!("{error:#}")));
        self.folder.save()?;
        note(format_args!("next: {}", self.advice()));
        Err(error.context(format!("stopped at {step}")))
    }

    /// What to do after a stop, by the step that comes next.
    fn advice(&self) -> &'static str {
        let is_drafted = self.folder.progress.drafted.is_some();
        match self.folder.progress.next() {
            Some(Step::Check | Step::Rehearsal) if is_drafted => {
                "the motion is drafted, and this does not withdraw it. Have no more operators sign it. If it is decided, \
                 withdraw it before its lock height with `stepwise upgrade cancel --change upgrade`"
            }
            Some(Step::Check | Step::Rehearsal) => {
                "nothing is proposed yet. Mend the module, or --accept a difference that you intend, and run this again"
            }
            Some(Step::Snapshot | Step::Draft) if !is_drafted => {
                "no motion is open. Remove the cause, and run this again to draft one"
            }
            Some(Step::Audit) => {
                "if the audit failed, read report.txt and \"When something goes wrong\" in the runbook, and do not \
                 confirm the upgrade. Run this again to repeat the audit"
            }
            Some(Step::Readiness) => {
                "the upgrade starts if a quorum is ready at its lock height, and lapses otherwise. Cure the cause and \
                 run this again, or withdraw it before that height with `stepwise upgrade cancel --change upgrade`"
            }
            _ => {
                "the motion stands, and `stepwise upgrade status` says what comes of it. Deal with the cause, and run \
                 this again"
            }
        }
    }
}
