//! Collects the operators' approvals, and follows the motion until it is decided.

use super::{
    Outdated, Over, Run,
    steps::{PROPOSAL, RUNNING_CODE, patiently},
};
use crate::{
    client::motion::{self, read_proposal},
    files::read_json,
    output::{Exit, note, text},
};
use anyhow::{Context, Result, bail, ensure};
use std::{collections::BTreeSet, fs, path::PathBuf};
use stepwise_admin::runbook::{Demands, Outlook, watch};
use stepwise_client::governance::{self, Failure, Tally};
use stepwise_types::{
    api::Governance,
    governance::{Approval, Motion},
};

const APPROVALS: &str = "approvals";

/// The approvals at hand for one motion.
struct Inbox {
    dir: PathBuf,
    /// Those that the command has signed itself.
    signed: Vec<Approval>,
    said: BTreeSet<String>,
}

impl Inbox {
    /// Those that the chain lacks. It can lose some again, as when the operators change.
    fn lacked_by(&mut self, chain: &Governance, motion: &Motion) -> Result<Vec<Approval>> {
        let mut approvals = self.signed.clone();
        for file in fs::read_dir(&self.dir)?.flatten().map(|it| it.path()) {
            match read_json::<Vec<Approval>>(&file, "an approval file") {
                Ok(found) if found.iter().all(|it| it.motion == *motion) => approvals.extend(found),
                Ok(_) => self.say_once(format!("warning: {} approves another motion", file.display())),
                Err(error) => self.say_once(format!("warning: {error:#}")),
            }
        }
        let open = chain.motions.iter().find(|open| open.motion == *motion);
        approvals.retain(|it| open.is_none_or(|open| !open.approved_by.contains(&it.operator)));
        Ok(approvals)
    }

    fn say_once(&mut self, words: String) {
        if self.said.insert(words.clone()) {
            note(text::plain(&words));
        }
    }
}

impl Run {
    pub(super) async fn collect(&mut self) -> Result<String> {
        let proposal = read_proposal(&self.folder.path(PROPOSAL))?;
        let drafted = self.folder.progress.drafted.context("the folder has no motion")?;
        ensure!(proposal.motion.hash() == drafted.motion, "{PROPOSAL} is not the motion that was drafted");
        let mut inbox = self.open_inbox()?;
        let (mut key, mut shown, mut height) = (self.options.key.clone(), None, self.present().await?.height);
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
            if let Some(cause) = Demands::of(&self.folder.progress).mistiming(&chain) {
                bail!(Exit::CheckFailed(format!(
                    "{cause} Have nobody sign it, and draft another in a new --dir"
                )));
            }
            ensure!(!self.folder.progress.has_other_settings(&chain), Outdated);
            if let Some(change) = chain.change_of_terms_by(drafted.height) {
                inbox.say_once(format!(
                    "the approvals wait for the change of protocol or block time at height {change}"
                ));
                continue;
            }
            let needed = self.folder.progress.notice.blocks_on(&chain);
            if drafted.height <= chain.height.saturating_add(needed) {
                bail!(Exit::CheckFailed(format!(
                    "height {} leaves no time for the notice and a full trial, which take {needed} blocks. Have nobody \
                     sign the motion, and draft another in a new --dir",
                    drafted.height
                )));
            }
            if let Some(key) = key.take() {
                inbox.signed = motion::sign(&proposal, Some(&chain), &key, self.options.yes)?;
            }
            // One approval that the chain refuses must not end the wait for the others.
            let approvals = inbox.lacked_by(&chain, &proposal.motion)?;
            if !approvals.is_empty()
                && let Err(error) = self.tally(&proposal.motion, &approvals).await
            {
                inbox.say_once(format!("warning: an approval does not count: {error:#}"));
            }
        }
    }

    /// Makes the folder for approvals, and says how to fill it.
    fn open_inbox(&self) -> Result<Inbox> {
        let dir = self.folder.path(APPROVALS);
        fs::create_dir_all(&dir)?;
        let accepts =
            String::from_iter(self.folder.progress.aim.accepted.iter().map(|it| format!(" --accept {it:?}")));
        note(format_args!(
            "Give each operator {PROPOSAL} and {RUNNING_CODE} from {}. Each builds the module from its source, and runs\n  \
             stepwise upgrade approve {PROPOSAL} --code MODULE --against {RUNNING_CODE}{accepts} --key KEY --out NAME.json\n\
             Put those files in {}.",
            self.options.dir.display(),
            dir.display()
        ));
        Ok(Inbox { dir, signed: Vec::new(), said: BTreeSet::new() })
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
        let Some(decision) = decision else { return Ok(None) };
        Ok(match watch(&self.present().await?, &decision, Demands::default()) {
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
}
