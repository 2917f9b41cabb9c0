//! The runbook's steps. Each calls what its single command calls, and is safe to repeat after a kill.

use super::{Over, Run, snapshots::BEFORE};
use crate::{
    client::{
        motion::{Check, Draft, read_module, read_proposal},
        upgrade::Propose,
    },
    output::{Exit, Output, is_retryable, note, text},
};
use anyhow::{Context, Result, bail, ensure};
use futures::{
    FutureExt,
    future::{Either, select},
};
use serde::Serialize;
use std::{
    fmt::Display,
    path::PathBuf,
    pin::pin,
    time::{Duration, SystemTime},
};
use stepwise_admin::runbook::{
    Demands, Drafted, Notice, Outlook, Step, first_height, go_or_no_go, has_go, watch,
};
use stepwise_chain::Snapshot;
use stepwise_client::governance::{self, Target};
use stepwise_engine::Runtimes;
use stepwise_offline::RehearseOptions;
use stepwise_types::{
    Height,
    api::{Governance, Stage},
    governance::Decision,
};
use tokio::task::block_in_place;

pub const NEW_CODE: &str = "new.wasm";
pub const RUNNING_CODE: &str = "running.wasm";
pub const PROPOSAL: &str = "proposal.json";

/// How long the operators get to sign, unless the command is told.
const SIGNING_BLOCKS: u64 = 100;

impl Run {
    /// Does a step, and says what came of it.
    pub(super) async fn take(&mut self, step: Step) -> Result<String> {
        // A step that is repeated after the draft serves only a motion that can still take effect.
        let progress = &self.folder.progress;
        if step < Step::Draft
            && progress.drafted.is_some()
            && !progress.is_record()
            && let Some(over) = self.ending().await?
        {
            bail!(over);
        }
        match step {
            Step::Snapshot => self.save_before().await,
            Step::Check => block_in_place(|| self.check()),
            Step::Rehearsal => block_in_place(|| self.rehearse()),
            Step::Draft => self.draft().await,
            Step::Signatures => self.collect().await,
            Step::Upload => self.upload().await,
            Step::Readiness => {
                let ending = self.follow(go_or_no_go).await?;
                self.conclude(ending)
            }
            Step::Backup => self.back_up().await,
            Step::Watch => {
                let ending = self.watch_and_renew().await?;
                self.conclude(ending)
            }
            Step::Audit => self.audit().await,
        }
    }

    fn check(&self) -> Result<String> {
        let mut report = read_module(&self.folder.path(NEW_CODE))?;
        report.accepted.clone_from(&self.folder.progress.aim.accepted);
        let followed =
            report.follow_state(Snapshot::open(self.folder.path(BEFORE), Runtimes::default())?.state());
        self.keep("check", &report)?;
        followed?;
        report.examples_hold().and(report.verdict())?;
        Ok("it does what its upgrade.toml says".to_owned())
    }

    fn rehearse(&mut self) -> Result<String> {
        let (given, progress) = (&self.options.rehearsal, &self.folder.progress);
        ensure!(
            given.inputs()? == progress.aim.rehearsed_with,
            "the rehearsal is due with `{}`, and this command has other options or another script. Run it again with \
             all of the rehearsal's options",
            progress.aim.rehearsed_with
        );
        let options = RehearseOptions {
            provisional: progress.aim.provisional,
            accepted: progress.aim.accepted.clone(),
            scratch: Some(self.scratch()),
            ceiling: progress.aim.ceiling,
            ..given.options.clone()
        };
        let report = stepwise_offline::rehearse(&self.folder.path(BEFORE), &self.code, &options)?;
        self.keep("rehearsal", &report)?;
        ensure!(report.passed, Exit::CheckFailed(report.problems.join("; ")));
        let trial = report.trial.as_ref();
        if let Some(objection) = trial.and_then(|it| it.objection.as_ref()) {
            bail!(Exit::CheckFailed(format!("the upgrade would lapse, since each validator {objection}")));
        }
        let on_disk = report.disk.named.as_ref().map_or(0.0, |it| it.trial_seconds);
        self.folder.progress.notice = trial.map_or_else(Notice::default, |it| Notice {
            blocks: it.notice_blocks,
            seconds: it.seconds.max(on_disk).ceil() as u64,
        });
        let warnings = String::from_iter(report.warnings.iter().map(|it| format!(". WARNING: {it}")));
        Ok(format!(
            "passed at {} calls a second; plan for {:.0} s{warnings}",
            options.rate, report.planning_seconds
        ))
    }

    async fn draft(&mut self) -> Result<String> {
        let (options, progress, chain) = (&self.options, &self.folder.progress, self.present().await?);
        let validators = chain.validators.len();
        ensure!(
            progress.at_least <= Some(validators),
            "--at-least asks for more than the {validators} validators"
        );
        let signing = match options.sign_within {
            Some(time) => chain.timetable().blocks_in(time),
            None if options.key.is_some() || options.height.is_some() || options.at.is_some() => 0,
            None => SIGNING_BLOCKS,
        };
        let [old, new] = [RUNNING_CODE, NEW_CODE].map(|it| read_module(&self.folder.path(it)));
        let (needed, kind) =
            (progress.notice.blocks_on(&chain), stepwise_node::upgrade_kind(&old?.manifest, &new?.manifest));
        let first = first_height(&chain, signing, needed.max(chain.notice_to_stage(kind)));
        let height = match (options.height, options.at) {
            (Some(Target::At(height)), _) => height,
            (Some(Target::Ahead(blocks)), _) => chain.height.saturating_add(blocks),
            (None, Some(time)) => {
                chain.height.saturating_add(chain.timetable().blocks_in(time.after(SystemTime::now())))
            }
            (None, None) => first,
        };
        ensure!(
            height > chain.height.saturating_add(needed),
            "height {height} leaves no time for the notice and a full trial, which take {needed} blocks. Give {first} or later"
        );
        if let Some(change) = chain.change_of_terms_by(height) {
            bail!(
                "a change of protocol or block time is pending for height {change}, and the rehearsal did not run under \
                 it. Run this again after that height, or have the operators cancel the change"
            );
        }
        let file = self.folder.scratch().join(PROPOSAL);
        let propose = Propose {
            code: self.folder.path(NEW_CODE),
            check: Check {
                against: Some(self.folder.path(RUNNING_CODE)),
                accept: progress.aim.accepted.clone(),
            },
            height: Target::At(height),
            ceiling: options.ceiling.clone(),
            provisional: progress.aim.provisional,
            unsafe_skip_trial: false,
            draft: Draft::to_file(file.clone(), options.connection.clone()),
        };
        propose.run(Output::STEP).await?;
        let proposal = read_proposal(&file)?;
        self.folder.write_json(PROPOSAL, &proposal)?;
        let timed_at_ms = options.at.map(|_| chain.block_time_ms);
        self.folder.progress.drafted = Some(Drafted { motion: proposal.motion.hash(), height, timed_at_ms });
        let time = Duration::from_secs(chain.timetable().ms_until(height) / 1000);
        Ok(format!("for height {height}, in about {}", humantime::format_duration(time)))
    }

    async fn upload(&self) -> Result<String> {
        let decision = self.decision()?;
        let is_wanted = async || {
            let pending = self.view(decision.height).await?.pending;
            anyhow::Ok(
                pending.is_some_and(|it| it.sequence == decision.number && it.stage == Stage::Authorized),
            )
        };
        let send = async || {
            if is_wanted().await? {
                governance::upload(&self.options.connection.for_writing()?, &self.code).await?;
            }
            Ok(())
        };
        // If the upgrade has ended meanwhile, the next step says how.
        match patiently(send).await {
            Err(error) if is_wanted().await? => Err(error),
            _ => Ok(format!("{} bytes", self.code.len())),
        }
    }

    /// Looks at each new block until `judge` has a verdict, and gives that with its view.
    async fn follow(
        &self,
        judge: impl Fn(&Governance, &Decision, Demands) -> Outlook,
    ) -> Result<(Outlook, Governance)> {
        let (mut shown, mut height) = (String::new(), self.present().await?.height);
        loop {
            let chain = self.view(height).await?;
            height = chain.height + 1;
            match judge(&chain, self.decision()?, Demands::of(&self.folder.progress)) {
                Outlook::Wait(words) if words == shown => {}
                Outlook::Wait(words) => {
                    note(format_args!("height {}: {}", chain.height, text::plain(&words)));
                    shown = words;
                }
                verdict => return Ok((verdict, chain)),
            }
        }
    }

    /// A renewal of the backup that has begun before H may end after F, but a stop does not wait for one.
    async fn watch_and_renew(&self) -> Result<(Outlook, Governance)> {
        match select(pin!(self.follow(watch)), pin!(self.renew_backup())).await {
            Either::Left((Ok(ending @ (Outlook::Done(_), _)), renewing)) => {
                renewing.map(|()| Ok(ending)).await
            }
            Either::Left((ending, _)) => ending,
            Either::Right(((), watching)) => watching.await,
        }
    }

    /// Notes what a verdict's view shows of the upgrade, and ends the step with it.
    fn conclude(&mut self, (verdict, chain): (Outlook, Governance)) -> Result<String> {
        let (decision, progress) = (self.decision()?, &self.folder.progress);
        let is_due = decision.motion.action.height() <= Some(chain.height);
        let go = has_go(&chain, decision, Demands::of(progress), progress.has_go);
        let progress = &mut self.folder.progress;
        if !matches!(verdict, Outlook::Over(_)) {
            progress.has_go = go;
            progress.has_begun |= is_due;
        }
        match verdict {
            Outlook::Done(result) | Outlook::Wait(result) => Ok(result),
            Outlook::Stop(cause) => {
                if !is_due {
                    progress.repeat(&[Step::Readiness]);
                }
                chain.pending.iter().for_each(|pending| note(text::validators(pending)));
                bail!(Exit::CheckFailed(cause))
            }
            Outlook::Over(cause) => bail!(Over(cause)),
        }
    }

    /// Shows a step's own report, and writes it down.
    pub(super) fn keep(&self, name: &str, report: &(impl Serialize + Display)) -> Result<()> {
        note(report);
        self.folder.write_json(&format!("{name}.json"), report)?;
        self.folder.write(&format!("{name}.txt"), format!("{report}\n").as_bytes())
    }

    pub(super) fn scratch(&self) -> PathBuf {
        self.options.rehearsal.options.scratch.clone().unwrap_or_else(|| self.folder.scratch())
    }

    /// The decision on the folder's motion.
    pub(super) fn decision(&self) -> Result<&Decision> {
        self.folder.progress.decision.as_ref().context("the folder has no decision")
    }

    /// The chain with every block that is final now.
    pub(super) async fn present(&self) -> Result<Governance> {
        let ask = async || Ok(governance::present(&self.options.connection.for_writing()?).await?);
        self.of_own_chain(patiently(ask).await?)
    }

    /// The chain at this height or later.
    pub(super) async fn view(&self, height: Height) -> Result<Governance> {
        let ask = async || Ok(governance::view_from(&self.options.connection.for_writing()?, height).await?);
        self.of_own_chain(patiently(ask).await?)
    }

    fn of_own_chain(&self, chain: Governance) -> Result<Governance> {
        let own = self.folder.progress.chain_id.unwrap_or(chain.chain_id);
        ensure!(
            chain.chain_id == own,
            "the nodes serve chain {}, and the folder is for {own}",
            chain.chain_id
        );
        Ok(chain)
    }
}

/// A step may wait for days, so nodes that are away for a while do not end it.
pub(super) async fn patiently<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        match attempt().await {
            Err(error) if is_retryable(&error) => {
                note(format_args!("still trying: {}", text::plain(&format!("{error:#}"))))
            }
            ended => return ended,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
