//! The runbook's steps. Each calls what its single command calls, and is safe to repeat after a kill.

use super::{Over, Run, snapshots::BEFORE};
use crate::{
    client::{
        motion::{self, Check, Draft, read_module, read_proposal},
        upgrade::Propose,
    },
    files::read_json,
    output::{Exit, Output, is_retryable, note, text},
};
use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use std::{collections::BTreeSet, fmt::Display, fs, path::PathBuf, time::SystemTime};
use stepwise_admin::runbook::{
    Drafted, Outlook, Running, Step, blocks_until, first_height, go_or_no_go, watch,
};
use stepwise_chain::Snapshot;
use stepwise_client::governance::{self, Failure, Tally, Target};
use stepwise_engine::Runtimes;
use stepwise_offline::RehearseOptions;
use stepwise_types::{
    Height,
    api::{Governance, Stage},
    governance::{Approval, Decision, Motion},
};
use tokio::task::block_in_place;

pub const NEW_CODE: &str = "new.wasm";
pub const RUNNING_CODE: &str = "running.wasm";
const PROPOSAL: &str = "proposal.json";
const APPROVALS: &str = "approvals";

/// How long the operators get to sign, unless the command is told.
const SIGNING_BLOCKS: u64 = 100;

impl Run {
    /// Does a step, and says what came of it.
    pub(super) async fn take(&mut self, step: Step) -> Result<String> {
        match step {
            Step::Snapshot => self.save_before().await,
            Step::Check => block_in_place(|| self.check()),
            Step::Rehearsal => block_in_place(|| self.rehearse()),
            Step::Draft => self.draft().await,
            Step::Signatures => self.collect().await,
            Step::Upload => self.upload().await,
            Step::Readiness => self.follow(go_or_no_go).await,
            Step::Backup => self.back_up().await,
            Step::Watch => Ok(tokio::try_join!(self.follow(watch), self.renew_backup())?.0),
            Step::Audit => self.audit().await,
        }
    }

    fn check(&self) -> Result<String> {
        let mut report = read_module(&self.folder.path(NEW_CODE))?;
        report.accepted.clone_from(&self.folder.progress.accepted);
        let followed =
            report.follow_state(Snapshot::open(self.folder.path(BEFORE), Runtimes::default())?.state());
        self.keep("check", &report)?;
        followed?;
        report.examples_hold().and(report.verdict())?;
        Ok("it does what its upgrade.toml says".to_owned())
    }

    fn rehearse(&self) -> Result<String> {
        let (given, progress) = (self.options.rehearsal.clone(), &self.folder.progress);
        let options = RehearseOptions {
            provisional: progress.aim.provisional,
            accepted: progress.accepted.clone(),
            scratch: Some(self.scratch()),
            ceiling: self.options.ceiling.get(),
            ..given
        };
        let report = stepwise_offline::rehearse(&self.folder.path(BEFORE), &self.code, &options)?;
        self.keep("rehearsal", &report)?;
        ensure!(report.passed, Exit::CheckFailed(report.problems.join("; ")));
        let warnings = String::from_iter(report.warnings.iter().map(|it| format!(". WARNING: {it}")));
        Ok(format!(
            "passed at {} calls a second; plan for {:.0} s{warnings}",
            options.rate, report.planning_seconds
        ))
    }

    async fn draft(&mut self) -> Result<String> {
        let (options, progress, chain) = (&self.options, &self.folder.progress, self.view(0).await?);
        let validators = chain.validators.len();
        ensure!(
            progress.at_least <= Some(validators),
            "--at-least asks for more than the {validators} validators"
        );
        let signing = match options.sign_within {
            Some(time) => blocks_until(time, &chain),
            None if options.key.is_some() || options.height.is_some() || options.at.is_some() => 0,
            None => SIGNING_BLOCKS,
        };
        let [old, new] = [RUNNING_CODE, NEW_CODE].map(|it| read_module(&self.folder.path(it)));
        let first =
            first_height(&chain, signing, stepwise_node::upgrade_kind(&old?.manifest, &new?.manifest));
        let height = match (options.height, options.at) {
            (Some(Target::At(height)), _) => height,
            (Some(Target::Ahead(blocks)), _) => chain.height.saturating_add(blocks),
            (None, Some(time)) => {
                chain.height.saturating_add(blocks_until(time.after(SystemTime::now()), &chain))
            }
            (None, None) => first,
        };
        let needed = chain.notice_blocks.max(chain.trial_notice_blocks);
        ensure!(
            height > chain.height.saturating_add(needed),
            "height {height} leaves no time for the notice and a full trial, which take {needed} blocks. Give {first} or later"
        );
        let file = self.folder.scratch().join(PROPOSAL);
        let propose = Propose {
            code: self.folder.path(NEW_CODE),
            check: Check { against: Some(self.folder.path(RUNNING_CODE)), accept: progress.accepted.clone() },
            height: Target::At(height),
            ceiling: options.ceiling.clone(),
            provisional: progress.aim.provisional,
            unsafe_skip_trial: false,
            draft: Draft::to_file(file.clone(), options.connection.clone()),
        };
        propose.run(Output::STEP).await?;
        let proposal = read_proposal(&file)?;
        self.folder.write_json(PROPOSAL, &proposal)?;
        self.folder.progress.drafted = Some(Drafted { motion: proposal.motion.hash(), height });
        let seconds = (height - chain.height).saturating_mul(chain.block_time_ms) / 1000;
        Ok(format!(
            "for height {height}, in about {}",
            humantime::format_duration(std::time::Duration::from_secs(seconds))
        ))
    }

    async fn collect(&mut self) -> Result<String> {
        let (proposal, inbox) = (read_proposal(&self.folder.path(PROPOSAL))?, self.folder.path(APPROVALS));
        let drafted = self.folder.progress.drafted.context("the folder has no motion")?;
        ensure!(proposal.motion.hash() == drafted.motion, "{PROPOSAL} is not the motion that was drafted");
        fs::create_dir_all(&inbox)?;
        let accepts =
            String::from_iter(self.folder.progress.accepted.iter().map(|it| format!(" --accept {it:?}")));
        note(format_args!(
            "Give each operator {PROPOSAL} and {RUNNING_CODE} from {}. Each builds the module from its source, and runs\n  \
             stepwise upgrade approve {PROPOSAL} --code MODULE --against {RUNNING_CODE}{accepts} --key KEY --out NAME.json\n\
             Put those files in {}.",
            self.options.dir.display(),
            inbox.display()
        ));
        let (mut key, mut seen, mut shown, mut height) = (self.options.key.clone(), BTreeSet::new(), None, 0);
        loop {
            let chain = self.view(height).await?;
            height = chain.height + 1;
            let tally = self.standing(&proposal.motion).await?;
            if let Some(decision) = tally.decision {
                let signers = Vec::from_iter(decision.approvals.iter().map(|it| it.0.to_string()));
                let result = format!("decided at height {} by {}", decision.height, signers.join(", "));
                self.folder.progress.decision = Some(decision);
                return Ok(result);
            }
            if shown.replace(tally.approvals) != Some(tally.approvals) {
                note(format_args!("{} of {} approvals are on chain", tally.approvals, tally.threshold));
            }
            let mut approvals = match key.take() {
                Some(key) => motion::sign(&proposal, Some(&chain), &key, self.options.yes)?,
                None => Vec::new(),
            };
            for file in fs::read_dir(&inbox)? {
                // A file that is still being copied is read again once it has changed.
                let Ok((path, about)) = file.and_then(|it| Ok((it.path(), it.metadata()?))) else { continue };
                if seen.insert((path.clone(), about.len(), about.modified().ok())) {
                    match read_json::<Vec<Approval>>(&path, "an approval file") {
                        Ok(found) if found.iter().all(|it| it.motion == proposal.motion) => {
                            approvals.extend(found)
                        }
                        Ok(_) => note(format_args!("warning: {} approves another motion", path.display())),
                        Err(error) => note(format_args!("warning: {}", text::plain(&format!("{error:#}")))),
                    }
                }
            }
            // One approval that the chain refuses must not end the wait for the others.
            if !approvals.is_empty()
                && let Err(error) = self.tally(&proposal.motion, &approvals).await
            {
                note(format_args!(
                    "warning: an approval does not count: {}",
                    text::plain(&format!("{error:#}"))
                ));
            }
        }
    }

    /// Where the folder's motion stands. It fails with [`Over`] if that can no longer be decided.
    async fn standing(&self, motion: &Motion) -> Result<Tally> {
        let cause = match self.tally(motion, &[]).await.map_err(anyhow::Error::downcast) {
            Ok(tally) => return Ok(tally),
            Err(Ok(Failure::RuledOut(cause))) => cause,
            Err(other) => return Err(other.map_or_else(|error| error, Into::into)),
        };
        // It may have been decided and even undone while the command was away. The later steps follow that.
        let mut chain = self.present().await?;
        governance::recall(&self.options.connection.for_writing()?, &mut chain, motion.sequence).await?;
        let decision = chain.decisions.into_iter().find(|it| it.motion == *motion && it.refusal.is_none());
        let (threshold, approvals) = (chain.threshold, decision.as_ref().ok_or(Over(cause))?.approvals.len());
        Ok(Tally { motion: motion.hash(), approvals, threshold, decision })
    }

    /// How the folder's motion has ended, if it has without its upgrade.
    pub(super) async fn ending(&self) -> Result<Option<Over>> {
        let decision = match self.folder.progress.decision.clone() {
            None => match self.standing(&read_proposal(&self.folder.path(PROPOSAL))?.motion).await {
                Ok(tally) => tally.decision,
                Err(error) => return error.downcast().map(Some),
            },
            known => known,
        };
        let Some((decision, before)) = decision.zip(self.folder.progress.before) else { return Ok(None) };
        Ok(match watch(&self.present().await?, (&decision, before), None) {
            Outlook::Over(cause) => Some(Over(cause)),
            _ => None,
        })
    }

    async fn tally(&self, motion: &Motion, approvals: &[Approval]) -> Result<Tally> {
        patiently(async || {
            Ok(governance::tally(&self.options.connection.for_writing()?, motion, approvals).await?)
        })
        .await
    }

    async fn upload(&self) -> Result<String> {
        let (decision, _) = self.motion()?;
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

    /// Looks at each new block until `judge` has a verdict.
    async fn follow(
        &self,
        judge: impl Fn(&Governance, (&Decision, Running), Option<usize>) -> Outlook,
    ) -> Result<String> {
        let (motion, mut shown, mut height) = (self.motion()?, String::new(), self.present().await?.height);
        loop {
            let chain = self.view(height).await?;
            height = chain.height + 1;
            match judge(&chain, motion, self.folder.progress.at_least) {
                Outlook::Done(result) => return Ok(result),
                Outlook::Wait(words) if words == shown => {}
                Outlook::Wait(words) => {
                    note(format_args!("height {}: {}", chain.height, text::plain(&words)));
                    shown = words;
                }
                Outlook::Stop(cause) => {
                    chain.pending.iter().for_each(|pending| note(text::validators(pending)));
                    bail!(Exit::CheckFailed(cause))
                }
                Outlook::Over(cause) => bail!(Over(cause)),
            }
        }
    }

    /// Shows a step's own report, and writes it down.
    pub(super) fn keep(&self, name: &str, report: &(impl Serialize + Display)) -> Result<()> {
        note(report);
        self.folder.write_json(&format!("{name}.json"), report)?;
        self.folder.write(&format!("{name}.txt"), format!("{report}\n").as_bytes())
    }

    pub(super) fn scratch(&self) -> PathBuf {
        self.options.rehearsal.scratch.clone().unwrap_or_else(|| self.folder.scratch())
    }

    /// The folder's decided upgrade, and what the chain ran before it.
    pub(super) fn motion(&self) -> Result<(&Decision, Running)> {
        let progress = &self.folder.progress;
        progress.decision.as_ref().zip(progress.before).context("the folder has no decision")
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
async fn patiently<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        match attempt().await {
            Err(error) if is_retryable(&error) => {
                note(format_args!("still trying: {}", text::plain(&format!("{error:#}"))))
            }
            ended => return ended,
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}
