//! What an audit found. The JSON form carries the signatures, so it can be checked again without a node.

use super::{Meaning, meaning::Modules};
use crate::{
    Change, Converted, Findings, Money, Review,
    compare::show_changes,
    report::{show_not_covered, show_verdict},
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use stepwise_engine::State;
use stepwise_types::{
    Genesis, Hash, Header, Height, Layout, Progress, Seal,
    correction::Correcting,
    governance::{Action, Decision},
};

/// The report of [`verify`](super::verify).
#[derive(Clone, Debug, Serialize)]
pub struct Audit {
    /// Whether every check held.
    pub passed: bool,
    /// The checks that did not.
    pub problems: Vec<String>,
    /// What the audit saw, and cannot judge.
    pub warnings: Vec<String>,
    /// What a pass says nothing about.
    pub not_covered: Vec<String>,
    /// The hash of `genesis`. It is all that the audit trusts.
    pub chain_id: Hash,
    /// Always true: the snapshot, the caller or a node's home on this machine named that id.
    pub chain_id_pinned: bool,
    /// Where the audit began.
    pub snapshot_height: Height,
    /// Every link and seal up to here was checked, and every upgrade and correction.
    pub checked_height: Height,
    /// The last block that was run again. Those after it, up to `checked_height`, hold no upgrade or correction.
    pub replayed_height: Height,
    /// The node's last sealed block. If it is after `checked_height`, a warning says why.
    pub tip_height: Height,
    /// The seals checked.
    pub seals_checked: u64,
    /// The blocks that were run again, with every signature checked.
    pub blocks_replayed: u64,
    /// The transactions in them.
    pub transactions_replayed: u64,
    /// Whether there was an upgrade, and every offline root equals the finalized one.
    pub offline_root_matches: bool,
    /// H of the last migration.
    pub enactment_height: Option<Height>,
    /// F of the last migration.
    pub finish_height: Option<Height>,
    /// The finalized ledger root at that F.
    pub ledger_root: Option<Hash>,
    /// Each change of code, in order.
    pub upgrades: Vec<Enactment>,
    /// Each change of layout, in order.
    pub migrations: Vec<MigrationAudit>,
    /// Each correction of a conversion, in order.
    pub corrections: Vec<CorrectionAudit>,
    /// The records that break an invariant after the last replayed block of each layout.
    pub broken_invariants: Findings,
    /// The same by kind, with the accepted ones.
    pub invariant_changes: BTreeMap<String, Change>,
    /// Every motion that was decided in the replayed blocks, with its signatures.
    pub decisions: Vec<Decision>,
    /// The document that names the first validators and operators.
    pub genesis: Genesis,
    /// The signed changes of those since, as in a proof.
    #[serde(with = "hex")]
    pub handovers: Vec<u8>,
}

/// New code taking over.
#[derive(Clone, Debug, Serialize)]
pub struct Enactment {
    /// The first block that ran it.
    pub height: Height,
    /// What it did.
    pub kind: EnactmentKind,
    /// The SHA-256 of the module.
    pub code_hash: Hash,
    /// That of the module before it.
    pub replaces: Hash,
    /// How the two differ, and what the examples show.
    pub review: Review,
    /// The kinds of problem that it had, and that a later module of its layout does not have.
    pub mended: Vec<String>,
    /// The motion that authorized it, with the operators' signatures.
    pub authorization: Decision,
}

impl Enactment {
    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        self.review.sentences().map(|it| format!("in the module of height {}, {it}", self.height))
    }
}

/// What new code did to the stored items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum EnactmentKind {
    /// It opened a migration.
    Migration,
    /// It added a converter to the open one.
    Repair,
    /// It changed only the rules.
    LogicOnly,
    /// It undid a provisional upgrade, by a migration to the layout before.
    Return,
}

/// One migration, held against its offline reference.
#[derive(Clone, Debug, Serialize)]
pub struct MigrationAudit {
    /// The old layout.
    pub from: Layout,
    /// The new layout.
    pub to: Layout,
    /// H.
    pub enactment_height: Height,
    /// F, if it has come.
    pub finish_height: Option<Height>,
    /// R, if the operators have returned from it. Before F, the return's offline root vouches for it too.
    pub return_height: Option<Height>,
    /// The finalized ledger root at H-1.
    pub ledger_root_before: Hash,
    /// The one-shot conversion of that ledger, then one for each repair of the items that were left.
    pub conversions: Vec<Converted>,
    /// That ledger under the old code, against the same under the conversion that stands.
    pub meaning: Meaning,
    /// Those that ran last on the new layout.
    #[serde(skip)]
    pub(super) last_modules: Option<Modules>,
    /// The totals at H-1 and at F, and what calls changed. Absent until F, or a return before it.
    #[serde(flatten)]
    pub money: Option<Money>,
    /// The chain's counters at F, or at the last block.
    pub items: Progress,
    /// Whether they add up to the old items that the audit counted itself, with none left.
    pub counts_close: bool,
    /// The root of the offline reference at F, recomputed from its items.
    pub offline_root: Option<Hash>,
    /// The finalized ledger root at F.
    pub ledger_root: Option<Hash>,
    /// The headers from F to the first that has a seal of its own.
    pub headers: Vec<Header>,
    /// That seal.
    pub seal: Option<Seal>,
}

impl MigrationAudit {
    pub(super) fn is_return(&self) -> bool {
        self.to < self.from
    }

    /// Whether a return cut it short.
    pub(super) fn is_abandoned(&self) -> bool {
        self.finish_height.is_none() && self.return_height.is_some()
    }

    pub(super) fn conversion_in_words(&self) -> String {
        format!(
            "the {} of height {}",
            if self.is_return() { "return" } else { "conversion" },
            self.enactment_height
        )
    }

    /// How it changes what the old code gave, unless a return has undone that.
    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        self.meaning.problems(self.conversion_in_words()).filter(|_| self.return_height.is_none())
    }
}

/// One correction, held against the ledger of H-1.
#[derive(Clone, Debug, Serialize)]
pub struct CorrectionAudit {
    /// The block that authorized it, or the first in which the audit saw it.
    pub height: Height,
    /// The last block that changed its progress.
    pub last_height: Height,
    /// Its terms, and how far it came.
    #[serde(flatten)]
    pub progress: Correcting,
    /// The root of the calls that the audit computed. Absent if the snapshot is later than H-1.
    pub recomputed_root: Option<Hash>,
    /// The records in those calls.
    pub records: u64,
}

impl CorrectionAudit {
    pub(super) fn new(state: &State, progress: &Correcting) -> Self {
        let (height, progress) = (state.height(), progress.clone());
        Self { height, last_height: height, progress, recomputed_root: None, records: 0 }
    }

    /// `next` is the correction after it. That replaces it only if it is of the same migration.
    pub(super) fn problem(&self, next: Option<&Self>) -> Option<String> {
        let (height, terms, done) = (self.height, self.progress.terms, self.progress.done());
        let is_replaced = next.is_some_and(|it| it.progress.terms.enactment_height == terms.enactment_height);
        let flaw = match self.recomputed_root {
            _ if is_replaced && done == 0 => return None,
            _ if done < terms.calls => {
                let fate = if is_replaced { "was replaced when part done" } else { "is unfinished" };
                format!("{fate}: {done} of {} calls have run", terms.calls)
            }
            None => {
                format!("cannot be recomputed; use a snapshot from before height {}", terms.enactment_height)
            }
            Some(root) if root != terms.root => {
                format!("has root {}, and the ledger of H-1 gives {root}", terms.root)
            }
            Some(_) => return None,
        };
        Some(format!("the correction of height {height} {flaw}"))
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (validators, operators) = (self.genesis.validators.len(), self.genesis.operators.len());
        writeln!(f, "chain {}, founded by {validators} validators and {operators} operators", self.chain_id)?;
        let [seals, blocks, transactions] =
            [self.seals_checked, self.blocks_replayed, self.transactions_replayed].map(HumanCount);
        writeln!(f, "heights {} to {}: {seals} seals checked", self.snapshot_height, self.checked_height)?;
        let replayed = self.replayed_height;
        writeln!(f, "replayed {blocks} blocks with {transactions} transactions, up to height {replayed}")?;
        for Enactment { height, kind, code_hash, review, mended, authorization, .. } in &self.upgrades {
            let kind = ["migration", "repair", "logic-only upgrade", "return"][*kind as usize];
            writeln!(f, "{kind} at height {height}, code {code_hash}")?;
            writeln!(f, "  authorized at height {} by", authorization.height)?;
            authorization.approvals.iter().try_for_each(|(operator, _)| writeln!(f, "    {operator}"))?;
            write!(f, "{review}")?;
            mended.iter().try_for_each(|kind| writeln!(f, "  mended later {kind:?}"))?;
        }
        for Decision { motion, height, approvals, refusal, .. } in &self.decisions {
            let what = match &motion.action {
                Action::Upgrade(_) | Action::AddMembers(_) | Action::RemoveMembers(_) | Action::Call(_) => {
                    continue;
                }
                other => other.to_string().escape_debug().to_string(),
            };
            let effect = if refusal.is_some() { ", without effect" } else { "" };
            writeln!(f, "at height {height}, by {} operators{effect}: {what}", approvals.len())?;
        }
        self.migrations.iter().try_for_each(|migration| write!(f, "{migration}"))?;
        for CorrectionAudit { height, progress, recomputed_root, records, .. } in &self.corrections {
            let (done, calls) = (HumanCount(progress.done()), HumanCount(progress.terms.calls));
            writeln!(
                f,
                "correction at height {height}: {done} of {calls} calls ran, for {} records",
                HumanCount(*records)
            )?;
            writeln!(f, "  authorized root {}", progress.terms.root)?;
            recomputed_root.iter().try_for_each(|root| writeln!(f, "  root from H-1   {root}"))?;
        }
        self.broken_invariants.show(f, "records that break an invariant")?;
        show_changes(f, &self.invariant_changes)?;
        show_not_covered(f, &self.not_covered)?;
        self.warnings.iter().try_for_each(|warning| writeln!(f, "WARNING: {warning}"))?;
        if self.passed {
            write!(f, "PASSED for chain {} up to height {}", self.chain_id, self.checked_height)
        } else {
            show_verdict(f, &self.problems)
        }
    }
}

impl fmt::Display for MigrationAudit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let finish = self.finish_height.map_or("unfinished".to_owned(), |height| format!("F = {height}"));
        let start = if self.is_return() { 'R' } else { 'H' };
        let undone = self.return_height.map(|height| format!(", undone at {height}")).unwrap_or_default();
        writeln!(
            f,
            "layout {} to {}: {start} = {}, {finish}{undone}",
            self.from, self.to, self.enactment_height
        )?;
        writeln!(f, "  items           {}", crate::report::counters(&self.items))?;
        writeln!(f, "  root at {start}-1     {}", self.ledger_root_before)?;
        if let (Some(offline), Some(finalized)) = (self.offline_root, self.ledger_root) {
            writeln!(f, "  offline root    {offline}\n  finalized root  {finalized}")?;
        }
        self.money.iter().try_for_each(|money| write!(f, "{money}"))?;
        write!(f, "{}", self.meaning)?;
        self.conversions.last().map_or(Ok(()), |last| last.failing.show(f, "items that do not convert"))
    }
}
