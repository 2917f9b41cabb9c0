//! Drafting, approving and submitting motions.

use crate::{
    arguments::{Connection, positive},
    files::{read_code, read_json, write_json},
    output::{Output, note, text},
};
use anyhow::{Context, anyhow, bail, ensure};
use std::{
    fs::File,
    io::{self, BufRead, BufReader, IsTerminal},
    path::{Path, PathBuf},
};
use stepwise_admin::upgrade::{
    check_is_proposed, check_is_replaceable, foreseen_refusal, is_rollback, proposal_of, replaced_module,
    way_back_closed_by,
};
use stepwise_author::{Refused, Report};
use stepwise_client::{
    Signer,
    governance::{self, Plan, Proposal, Tally, Wish},
};
use stepwise_types::{
    Hash, Signing,
    api::{Cause, Governance},
    governance::{Action, Approval, Mode, Upgrade},
};
use stepwise_vm::Manifest;

const VALID_BLOCKS: u64 = 14_400;

/// What an offline signer accepts for a module that the chain has run before.
const ROLLBACK: &str = "rollback";

pub fn read_proposal(path: &Path) -> anyhow::Result<Proposal> {
    read_json(path, "a proposal")
}

/// Everything that an approval signs, and what the drafter warns of. The `chain` has the last word on the deadline.
pub fn proposal_text(proposal: &Proposal, chain: Option<&Governance>) -> String {
    let branch = proposal.branch.map(|branch| format!("\n{}", text::row("after loss", branch)));
    let warning = proposal.closes_way_back_from.map(|height| format!("\n{}", text::closes_way_back(height)));
    let replaced = proposal.replaces.map(|code| format!("\n{}", text::row("replaces", code)));
    let decide_by = chain.map(|chain| chain.last_height_for(&proposal.motion)).or(proposal.decide_by);
    text::motion(&proposal.motion, decide_by)
        + &[replaced, branch, warning].into_iter().flatten().collect::<String>()
}

/// What to do with a new motion.
#[derive(clap::Args)]
pub struct Draft {
    /// Write the motion to this new file, for operators to inspect and approve
    #[arg(long, value_name = "FILE", required_unless_present = "key")]
    out: Option<PathBuf>,
    /// Approve it now with an operator's key file, or with every key in a folder
    #[arg(long, visible_alias = "keys", value_name = "PATH")]
    key: Option<PathBuf>,
    /// Approvals count for at least this many blocks
    #[arg(long, value_name = "BLOCKS", default_value_t = VALID_BLOCKS, value_parser = positive())]
    valid_for: u64,
    /// Sign without asking
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    pub connection: Connection,
    /// The module that the motion names.
    #[arg(skip)]
    pub module: Option<Manifest>,
    /// The module that it was compared with.
    #[arg(skip)]
    pub replaced: Option<Hash>,
}

impl Draft {
    /// A draft that nobody signs yet, and that stays open until its change comes.
    pub fn to_file(out: PathBuf, connection: Connection) -> Self {
        Self {
            out: Some(out),
            key: None,
            valid_for: u64::MAX,
            yes: false,
            connection,
            module: None,
            replaced: None,
        }
    }

    /// Reads the chain, and proposes the action that `choose` makes of it.
    pub async fn run(
        self,
        output: Output,
        choose: impl Fn(&Governance) -> anyhow::Result<Action>,
    ) -> anyhow::Result<()> {
        self.wish(output, |chain| choose(chain).map(Wish::Exactly)).await
    }

    /// The same for a request that is more than an action.
    pub async fn wish(
        self,
        output: Output,
        choose: impl Fn(&Governance) -> anyhow::Result<Wish>,
    ) -> anyhow::Result<()> {
        let nodes = self.connection.for_writing()?;
        let chain = governance::view(&self.connection.for_reading()?).await?;
        let (chain, plan) = governance::propose(&nodes, chain, choose, self.valid_for).await?;
        let motion = match plan {
            Plan::Approve(motion) => motion,
            Plan::Done(tally) if self.key.is_none() => bail!("nothing is left to draft: {}", outcome(&tally)),
            Plan::Done(tally) => {
                note("this is decided already, so nothing was signed");
                output.announce(&tally, outcome(&tally));
                return Ok(());
            }
        };
        if let Some(why) = foreseen_refusal(&self.connection.for_reading()?, &chain, &motion.action).await {
            note(format_args!(
                "warning: if this were decided now, it would have no effect: {}",
                text::plain(&why)
            ));
        }
        let closes_way_back_from = way_back_closed_by(&chain, &motion.action, self.module.as_ref());
        let mut proposal = Proposal { closes_way_back_from, ..Proposal::new(&chain, motion) };
        proposal.replaces = self.replaced.filter(|_| proposal.replaced().is_none());
        if let Some(path) = &self.out {
            write_json(path, &proposal)?;
            if !output.is_step {
                eprintln!(
                    "wrote {}; {} of {} operators must approve it",
                    path.display(),
                    chain.threshold,
                    chain.operators.len()
                );
            }
        }
        match &self.key {
            Some(key) => {
                submit(&sign(&proposal, Some(&chain), key, self.yes)?, &self.connection, output).await
            }
            None => output.print(&proposal, proposal_text(&proposal, Some(&chain))),
        }
    }
}

#[derive(clap::Args)]
pub struct Approve {
    /// The proposal file
    #[arg(required_unless_present = "motion")]
    proposal: Option<PathBuf>,
    /// Sign the open motion with this hash, which the node supplies, instead of a file
    #[arg(long, value_name = "HASH", conflicts_with_all = ["proposal", "out"])]
    motion: Option<Hash>,
    /// An operator's key file, or a folder of them
    #[arg(long, visible_alias = "keys", value_name = "PATH")]
    key: PathBuf,
    /// Sign only if the proposal names exactly this module, such as your own build of its source
    #[arg(long, value_name = "FILE")]
    code: Option<PathBuf>,
    #[command(flatten)]
    check: Check,
    /// Write the approval to this new file instead of submitting it. No node is contacted
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Sign without asking
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Approve {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let mut proposal = match (&self.proposal, self.motion) {
            (_, Some(hash)) => {
                proposal_of(&governance::present(&self.connection.for_writing()?).await?, hash)?
            }
            (path, None) => read_proposal(path.as_deref().context("give a proposal file, or --motion")?)?,
        };
        let is_new_code = proposal.motion.action.new_code().is_some();
        let mut module = self.code.as_deref().map(read_module).transpose()?;
        if let Some(module) = &module {
            check_is_proposed(&proposal.motion, module.code_hash, &module.manifest)?;
        }
        let chain = match self.out.is_none() && proposal.motion.action.height().is_some() {
            true => Some(governance::view(&self.connection.for_reading()?).await?),
            false => None,
        };
        match module.as_mut().filter(|_| is_new_code) {
            Some(module) => self.check(module, &proposal, chain.as_ref()).await?,
            None if is_new_code => note("give --code to check this upgrade, and to see what it changes"),
            None => {}
        }
        if let Some(chain) = chain.as_ref().filter(|_| is_new_code) {
            proposal.closes_way_back_from =
                way_back_closed_by(chain, &proposal.motion.action, module.as_ref().map(|it| &it.manifest))
                    .or(proposal.closes_way_back_from);
        }
        let approvals = sign(&proposal, chain.as_ref(), &self.key, self.yes)?;
        let Some(path) = &self.out else { return submit(&approvals, &self.connection, output).await };
        write_json(path, &approvals)?;
        output.print(
            &approvals,
            format!("wrote {}; anyone can send it with `stepwise upgrade submit`", path.display()),
        )
    }

    /// Fails unless the module passes its check against the one that the proposal replaces.
    async fn check(
        &self,
        module: &mut Report,
        proposal: &Proposal,
        chain: Option<&Governance>,
    ) -> anyhow::Result<()> {
        let Action::Upgrade(terms) = &proposal.motion.action else { return Ok(()) };
        let running = match chain {
            Some(chain) => {
                Some(replaced_module(&self.connection.for_reading()?, chain, terms.code_hash).await?)
            }
            None => None,
        };
        let old = self.check.against()?.or(running);
        match (old.as_deref().map(Hash::of), proposal.replaced(), chain) {
            (Some(old), Some(named), _) => ensure!(
                old == named,
                "the proposal replaces module {named}, and not {old}, so nothing was signed"
            ),
            (Some(old), None, Some(chain)) => check_is_replaceable(chain, old)?,
            (Some(old), None, None) => note(format_args!("the proposal does not say that it replaces {old}")),
            (None, ..) => {}
        }
        Ok(self.check.run(module, old.as_deref(), terms, chain)?)
    }
}

/// A module that nodes can run.
pub fn read_module(path: &Path) -> anyhow::Result<Report> {
    Report::of(read_code(path)?, path).map_err(|why| anyhow!("{} is not a runtime: {why}", path.display()))
}

/// `runtime check`, as a step before signing.
#[derive(clap::Args)]
pub struct Check {
    /// The module that it replaces [default: the one that the node runs]
    #[arg(long, value_name = "FILE", requires = "code")]
    pub against: Option<PathBuf>,
    /// Go on in spite of this kind of problem, as in `runtime check`. It may be repeated
    #[arg(long, value_name = "KIND", requires = "code")]
    pub accept: Vec<String>,
}

impl Check {
    /// The module that was given as the replaced one.
    pub fn against(&self) -> anyhow::Result<Option<Vec<u8>>> {
        self.against.as_deref().map(read_code).transpose()
    }

    /// Shows how the `new` module differs, and fails on a problem. Only its own examples must hold if the signed terms
    /// skip the trial, or if it is a rollback, whose author could declare nothing about a later module.
    pub fn run(
        &self,
        new: &mut Report,
        old: Option<&[u8]>,
        terms: &Upgrade,
        chain: Option<&Governance>,
    ) -> Result<(), Refused> {
        new.review(old)?;
        new.accepted.clone_from(&self.accept);
        note(&new);
        if terms.mode == Mode::Provisional && !terms.skip_trial {
            new.way_back_holds()?;
        }
        // Only the chain knows its past modules, so an offline signer has to say it.
        let keeps_layout =
            old.and_then(|it| stepwise_author::check(it).ok()).is_some_and(|it| it.layout == terms.layout);
        let may_be_rollback = chain.is_none() && keeps_layout;
        let may_differ = terms.skip_trial
            || chain.is_some_and(|it| is_rollback(it, new.code_hash))
            || may_be_rollback && self.accept.iter().any(|kind| kind == ROLLBACK);
        let verdict = if may_differ { new.examples_hold() } else { new.examples_hold().and(new.verdict()) };
        let hint = match may_be_rollback && new.examples_hold().is_ok() {
            true => format!(
                ". If your records show that the chain ran exactly this module before, give --accept {ROLLBACK}"
            ),
            false => String::new(),
        };
        verdict.map_err(|why| Refused(format!("`runtime check` fails, so nothing was signed: {why}{hint}")))
    }
}

/// Shows what is being signed and, at a terminal, asks first.
pub fn sign(
    proposal: &Proposal,
    chain: Option<&Governance>,
    key: &Path,
    yes: bool,
) -> anyhow::Result<Vec<Approval>> {
    let keys = Signer::read(key)?;
    note(proposal_text(proposal, chain));
    keys.iter().for_each(|key| note(text::row("signing as", key.public())));
    if !yes && io::stdin().is_terminal() {
        ask(io::stdin().lock())?;
    } else if !yes && io::stderr().is_terminal() {
        // Somebody is there, though a pipe or a loop has the input.
        ask(BufReader::new(File::open("/dev/tty").context("cannot ask before signing; give --yes")?))?;
    }
    keys.iter().map(|key| proposal.approve(key)).collect()
}

fn ask(mut terminal: impl BufRead) -> anyhow::Result<()> {
    eprint!("Sign this? [y/N] ");
    let mut answer = String::new();
    terminal.read_line(&mut answer)?;
    ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was signed");
    Ok(())
}

/// Submits approvals of one motion, and reports once they are on chain.
pub async fn submit(approvals: &[Approval], connection: &Connection, output: Output) -> anyhow::Result<()> {
    let tally = match (governance::submit(&connection.for_writing()?, approvals).await, approvals.first()) {
        (Err(governance::Failure::Request(error)), Some(Approval { motion, .. }))
            if !error.is(Cause::BadMessage) =>
        {
            return Err(governance::Failure::Request(error)).context(format!(
                "motion {} is not known to be decided. Approvals that have reached a node may count until height {}, \
                 and the same command is safe to repeat",
                motion.hash(),
                motion.expires
            ));
        }
        (result, _) => result?,
    };
    output.announce(&tally, outcome(&tally));
    Ok(())
}

fn outcome(tally: &Tally) -> String {
    match &tally.decision {
        Some(decision) => {
            format!("decided at height {}: {}", decision.height, text::action(&decision.motion.action))
        }
        None => format!("not decided yet: {} of {} approvals are on chain", tally.approvals, tally.threshold),
    }
}
