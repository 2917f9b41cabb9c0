//! `upgrade`: governance from the command line.

use super::{
    hold::{Calls, Hold},
    motion::{self, Approve, Draft},
    roster::Roster,
    runbook::Runbook,
};
use crate::{
    arguments::{CeilingOptions, Connection, duration},
    files::{read_code, read_json},
    output::{Output, note, text},
};
use anyhow::Context;
use std::{path::PathBuf, time::Duration};
use stepwise_admin::upgrade::{
    change_block_time, change_capacity, change_protocol, check_follows, check_is_replaceable, confirmation,
    known_protocol, longer_notice, return_terms,
};
use stepwise_client::governance::{self, Target, Wish};
use stepwise_types::{
    Hash, MemberKeys, Protocol, PublicKey,
    api::Governance,
    governance::{Action, Approval, ChangeKind, Mode, Upgrade},
    limits::MAX_MEMBER_KEYS,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Carry out an upgrade, from the first snapshot to the audit. Run it again to go on where it stopped
    Run(Box<Runbook>),
    /// Draft a motion to run new code from a height
    Propose(Propose),
    /// Draft a motion to undo the provisional upgrade from a height. Every payment stands
    Return(Return),
    /// Draft a motion to make the provisional upgrade final
    Confirm(Draft),
    /// Draft a motion to change the node's own rules from a height
    #[command(after_help = known_protocols())]
    Protocol(ChangeProtocol),
    /// Draft a motion to change the block time from a height, and the budget and the weights with it
    BlockTime {
        /// The least time between two blocks, from 100ms to 10min
        #[arg(value_parser = duration)]
        time: Duration,
        /// The first block that follows its parent by that time: a height, or +N for N blocks from now
        #[arg(long)]
        height: Target,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to change how many transfers a second the blocks hold, from a height
    Capacity {
        /// Standard transfers a second. Every validator must run six times as many
        capacity: u64,
        /// The first block of that size: a height, or +N for N blocks from now
        #[arg(long)]
        height: Target,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to add or remove validators and operators from a height
    Roster(Roster),
    /// Say what a proposal file would do. No node is contacted
    Show {
        /// The proposal file
        proposal: PathBuf,
    },
    /// Sign a proposal as an operator, and submit the approval or write it to a file
    Approve(Approve),
    /// Submit approvals that were signed offline
    Submit {
        /// Files written by `upgrade approve --out`, all for one motion
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Put the authorized module on chain
    Upload {
        /// The module
        #[arg(long, value_name = "FILE")]
        code: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
    /// Give the go or no-go for the pending upgrade, and say who is ready. Exits 0 only with a quorum
    Ready(Ready),
    /// Show open motions, the pending upgrade and the latest decisions
    Status(Connection),
    /// List the items whose conversion failed
    Parked(Connection),
    /// Draft a motion to withdraw a pending upgrade or change
    Cancel {
        /// Withdraw the pending change of this kind: upgrade, protocol, roster, block-time or capacity. Needed if several could be meant
        #[arg(long, value_name = "KIND", value_parser = |kind: &str| serde_json::from_value::<ChangeKind>(kind.into()))]
        change: Option<ChangeKind>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to stop the sweep. Payments go on
    Pause(Draft),
    /// Draft a motion to let the sweep go on
    Resume(Draft),
    /// Draft a motion to keep members' calls out of blocks, from the next block on
    #[command(alias = "hold")]
    Suspend(Hold),
    /// Draft a motion to let suspended calls run again
    Lift(Calls),
    /// Draft a motion to replace the open migration's ceiling
    #[command(group = clap::ArgGroup::new("ceiling").required(true).multiple(true).args(["items_per_block", "steps_per_block", "unlimited"]))]
    Pace {
        #[command(flatten)]
        ceiling: CeilingOptions,
        /// Leave the pace to the block's budget alone
        #[arg(long, conflicts_with_all = ["items_per_block", "steps_per_block"])]
        unlimited: bool,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to change the limit on a block's weight at once. `capacity` does that with notice
    BlockWeight {
        /// The limit. A standard transfer weighs 100000
        weight: u64,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to admit members, each by its first key
    AddMembers(Members),
    /// Draft a motion to stop members from sending transactions, with any of their keys
    RemoveMembers(Members),
    /// Draft a motion to replace all of a member's keys, as after a loss or a theft
    MemberKeys {
        /// The member's id, which is its first key
        member: PublicKey,
        /// The public keys that sign for it from then on
        #[arg(required = true, value_name = "PUBLIC_KEY", num_args = 1..=MAX_MEMBER_KEYS)]
        signing_keys: Vec<PublicKey>,
        /// Set them once more, although they have been changed since the decision with this number set them
        #[arg(long, value_name = "DECISION")]
        again_after: Option<u64>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Draft a motion to run a call with the operators' authority
    Call {
        /// The call as JSON
        call: String,
        /// Run it once more, although the decision with this number has run the same call
        #[arg(long, value_name = "DECISION")]
        again_after: Option<u64>,
        #[command(flatten)]
        draft: Draft,
    },
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let (draft, action) = match command {
        Command::Cancel { change, draft } => return draft.wish(output, |_| Ok(Wish::Cancel(change))).await,
        Command::Pause(draft) => (draft, Action::Pause),
        Command::Resume(draft) => (draft, Action::Resume),
        Command::Suspend(hold) => return hold.run(output).await,
        Command::Lift(Calls { kind, draft }) => (draft, Action::Lift(kind)),
        Command::Protocol(change) => return change.run(output).await,
        Command::BlockTime { time, height, draft } => {
            return draft.wish(output, |chain| change_block_time(chain, time, height)).await;
        }
        Command::Capacity { capacity, height, draft } => {
            return draft.wish(output, |chain| change_capacity(chain, capacity, height)).await;
        }
        Command::Roster(roster) => return roster.run(output).await,
        Command::Pace { ceiling, draft, .. } => (draft, Action::Pace(ceiling.get())),
        Command::BlockWeight { weight, draft } => (draft, Action::BlockWeight(weight)),
        Command::AddMembers(Members { members, draft }) => (draft, Action::AddMembers(members)),
        Command::RemoveMembers(Members { members, draft }) => (draft, Action::RemoveMembers(members)),
        Command::MemberKeys { member, signing_keys, again_after, draft } => {
            let action = Action::MemberKeys(MemberKeys { member, keys: signing_keys.into_iter().collect() });
            return draft.wish(output, |_| Ok(Wish::once(action.clone(), again_after))).await;
        }
        Command::Call { call, again_after, draft } => {
            serde_json::from_str::<serde_json::Value>(&call).context("the call is not JSON")?;
            return draft.wish(output, |_| Ok(Wish::once(Action::Call(call.clone()), again_after))).await;
        }
        Command::Run(runbook) => return runbook.run(output).await,
        Command::Propose(propose) => return propose.run(output).await,
        Command::Return(back) => return back.run(output).await,
        Command::Confirm(draft) => return draft.run(output, confirmation).await,
        Command::Approve(approve) => return approve.run(output).await,
        Command::Ready(ready) => return ready.run(output).await,
        Command::Show { proposal } => {
            let proposal = motion::read_proposal(&proposal)?;
            return output.print(&proposal, motion::proposal_text(&proposal, None));
        }
        Command::Submit { approvals, connection } => {
            let files = approvals.iter().map(|path| read_json::<Vec<Approval>>(path, "an approval file"));
            return motion::submit(&files.collect::<Result<Vec<_>, _>>()?.concat(), &connection, output)
                .await;
        }
        Command::Upload { code, connection } => {
            let pending = governance::upload(&connection.for_writing()?, &read_code(&code)?).await?;
            output.announce(&pending, format!("the module is on chain\n{}", text::pending(&pending)));
            return Ok(());
        }
        Command::Status(connection) => {
            let chain = connection.for_reading()?.deciding(async |it| governance::view(&it).await).await?;
            return output.print(&chain, text::governance(&chain));
        }
        Command::Parked(connection) => {
            let parked = connection.for_reading()?.deciding(async |it| governance::parked(&it).await).await?;
            return output.print(&parked, text::parked(&parked));
        }
    };
    draft.run(output, |_| Ok(action.clone())).await
}

#[derive(clap::Args)]
pub struct Members {
    /// Public keys, as 64 hex digits each
    #[arg(required = true, value_name = "MEMBER")]
    members: Vec<PublicKey>,
    #[command(flatten)]
    draft: Draft,
}

#[derive(clap::Args)]
pub struct ChangeProtocol {
    /// The first block under the new rules: a height, or +N for N blocks from now
    #[arg(long)]
    height: Target,
    /// The version. By default the newest that this binary has
    #[arg(long, value_name = "N")]
    version: Option<u32>,
    /// Go ahead although some validators have not said that they have the version. They stop until they do
    #[arg(long)]
    leave_behind: bool,
    #[command(flatten)]
    draft: Draft,
}

fn known_protocols() -> String {
    format!(
        "This binary has {}",
        Vec::from_iter(Protocol::known().iter().map(Protocol::to_string)).join(", ")
    )
}

impl ChangeProtocol {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let protocol = known_protocol(self.version)?;
        let choose = |chain: &Governance| change_protocol(chain, protocol, self.height, self.leave_behind);
        self.draft.wish(output, choose).await
    }
}

#[derive(clap::Args)]
pub struct Propose {
    /// The module. Its hash and layout go into the motion
    #[arg(long, value_name = "FILE")]
    pub code: PathBuf,
    #[command(flatten)]
    pub check: motion::Check,
    /// The first block that runs it: a height, or +N for N blocks from now
    #[arg(long)]
    pub height: Target,
    #[command(flatten)]
    pub ceiling: CeilingOptions,
    /// Keep a way back until `upgrade confirm`. The module must change the layout, and have an inverse
    #[arg(long)]
    pub provisional: bool,
    /// Go on even if the module differs from the old one in ways that it does not declare, or fails on real items
    #[arg(long)]
    pub unsafe_skip_trial: bool,
    #[command(flatten)]
    pub draft: Draft,
}

impl Propose {
    pub async fn run(mut self, output: Output) -> anyhow::Result<()> {
        let mut module = motion::read_module(&self.code)?;
        let nodes = self.draft.connection.for_reading()?;
        let chain = governance::view(&nodes).await?;
        let running = stepwise_admin::upgrade::replaced_module(&nodes, &chain, module.code_hash).await?;
        let against = self.check.against()?;
        let old = against.as_deref().unwrap_or(&running);
        let (replaced, mode) = (Hash::of(old), Mode::forward(self.provisional));
        let terms = Upgrade {
            skip_trial: self.unsafe_skip_trial,
            mode,
            ..Upgrade::new(module.code_hash, 0, module.manifest.layout)
        };
        let checked = self.check.run(&mut module, Some(old), &terms, Some(&chain));
        let (code_hash, manifest) = (module.code_hash, module.manifest);
        (self.draft.module, self.draft.replaced) = (Some(manifest.clone()), Some(replaced));
        if let Some(advice) = longer_notice(&chain, old, &manifest, self.height) {
            note(advice);
        }
        let choose = |chain: &Governance| {
            stepwise_client::governance::check_safe_protocol(chain)?;
            check_follows(chain, &running, &manifest, mode)?;
            check_is_replaceable(chain, replaced)?;
            // A module that cannot follow at all fails its check too, for less telling reasons.
            checked.as_ref().map_err(|why| stepwise_author::Refused(why.0.clone()))?;
            let ceiling =
                stepwise_admin::upgrade::ceiling_for(chain, code_hash, &manifest, self.ceiling.get())?;
            let terms = Upgrade { ceiling, replaces: chain.naming(replaced), ..terms };
            Ok(self.height.wish(chain, |height| Action::Upgrade(Upgrade { height, ..terms })))
        };
        self.draft.wish(output, choose).await
    }
}

#[derive(clap::Args)]
pub struct Return {
    /// The first block that runs the old code again: a height, or +N for N blocks from now
    #[arg(long)]
    height: Target,
    #[command(flatten)]
    ceiling: CeilingOptions,
    /// Have validators report ready even if the return changes a field that the upgrade did not declare
    #[arg(long)]
    unsafe_skip_trial: bool,
    #[command(flatten)]
    draft: Draft,
}

impl Return {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let choose = |chain: &Governance| {
            let terms = return_terms(chain, self.ceiling.get())?;
            let skip_trial = self.unsafe_skip_trial;
            Ok(self.height.wish(chain, |height| Action::Upgrade(Upgrade { skip_trial, ..terms(height) })))
        };
        self.draft.wish(output, choose).await
    }
}

#[derive(clap::Args)]
pub struct Ready {
    /// Demand this many ready validators, for a margin above the quorum
    #[arg(long, value_name = "N")]
    at_least: Option<usize>,
    /// Wait until a quorum is ready, up to --timeout
    #[arg(long, conflicts_with = "at_least")]
    wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Ready {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let pending = governance::readiness(&self.connection.for_writing()?, self.wait).await?;
        let verdict = pending.verdict(self.at_least);
        let text = [text::pending(&pending), text::validators(&pending), text::verdict(&verdict)].join("\n");
        let mut document = serde_json::json!(pending);
        document["verdict"] = serde_json::json!(verdict);
        output.print(&document, text)?;
        Ok(governance::check_ready(&pending, self.at_least)?)
    }
}
