//! What a trial has covered and found. A node stores it, so that a restart neither repeats hours of work nor forgets
//! a difference.

use crate::{
    scan::{Cursor, LANES, first_cursors},
    shadow::Repeated,
};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_engine::Pending;
use stepwise_types::{
    Hash, Height,
    api::{TrialCoverage, TrialFinding},
    encode,
    governance::Readiness,
};

/// The kinds of finding that are kept. The trial goes on after the first, so one notice shows all that needs mending.
const MAX_FINDINGS: usize = 16;

/// The most bytes of a finding's kind and of its reason, which may quote whole records.
const MAX_TEXT_BYTES: usize = 500;

/// The kind of the finding that the trial itself has failed.
const BROKE_DOWN: &str = "trial-failed";

/// The progress of one trial.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Log {
    /// The number of the decision that authorized the upgrade.
    pub sequence: u64,
    code_hash: Hash,
    /// What it has covered.
    pub coverage: TrialCoverage,
    pub(crate) cursors: [Cursor; LANES],
    /// The last block whose calls were all repeated.
    pub shadowed: Option<Height>,
    /// The first finding of each kind, with those that block the upgrade first.
    pub findings: Vec<TrialFinding>,
    /// The first block whose calls wait for a new register to be counted.
    #[borsh(skip)]
    pub awaits_count: Option<Height>,
    /// Whether the chain has run the module before, so that no call can stop it.
    #[borsh(skip)]
    pub is_of_rollback: bool,
}

impl Log {
    /// The log of a trial that has yet to begin.
    pub fn new(pending: &Pending) -> Self {
        Self {
            sequence: pending.sequence,
            code_hash: pending.upgrade.code_hash,
            coverage: TrialCoverage::default(),
            cursors: first_cursors(),
            shadowed: None,
            findings: Vec::new(),
            awaits_count: None,
            is_of_rollback: false,
        }
    }

    /// Whether it belongs to this upgrade.
    pub fn is_of(&self, pending: &Pending) -> bool {
        (self.sequence, self.code_hash) == (pending.sequence, pending.upgrade.code_hash)
    }

    /// What the validator reports, if it has found something that blocks the upgrade.
    pub fn objection(&self) -> Option<String> {
        self.findings.first().filter(|finding| finding.blocks).map(Readiness::objection)
    }

    /// The same after a panic, which ends the trial and blocks the upgrade.
    pub fn broken_down(mut self, height: Height) -> Self {
        let (place, reason) =
            (format!("block {height}"), "the trial itself failed; see the node's log".into());
        self.findings.insert(0, TrialFinding { kind: BROKE_DOWN.into(), place, reason, blocks: true });
        self
    }

    /// Whether a panic has ended the trial.
    pub fn has_broken_down(&self) -> bool {
        self.findings.iter().any(|finding| finding.kind == BROKE_DOWN)
    }

    pub(crate) fn add(&mut self, mut finding: TrialFinding) {
        self.coverage.findings += 1;
        for text in [&mut finding.kind, &mut finding.reason] {
            *text = stepwise_types::reason::shortened(text, MAX_TEXT_BYTES).replace(char::is_control, " ");
        }
        if self.findings.iter().all(|earlier| earlier.kind != finding.kind) {
            self.findings.push(finding);
            self.findings.sort_by_key(|finding| !finding.blocks);
            self.findings.truncate(MAX_FINDINGS);
        }
    }

    pub(crate) fn add_calls(
        &mut self,
        Repeated { compared, exempt, uncompared, retried, findings }: Repeated,
    ) {
        let coverage = &mut self.coverage;
        coverage.calls += compared;
        coverage.skipped_calls = coverage.skipped_calls + exempt + uncompared - retried;
        coverage.uncompared_calls = coverage.uncompared_calls + uncompared - retried;
        findings.into_iter().for_each(|finding| self.add(finding));
    }

    pub(crate) fn begin_after(&mut self, height: Height, has_missed: bool) {
        if self.shadowed.is_none() {
            self.shadowed = Some(height);
            self.coverage.skipped_blocks += u64::from(has_missed);
        }
    }

    pub(crate) fn add_block(&mut self, height: Height, is_displaced: bool) {
        let unread = self.shadowed.replace(height).map_or(0, |last| height.saturating_sub(last + 1));
        self.coverage.blocks += u64::from(!is_displaced);
        self.coverage.skipped_blocks += unread + u64::from(is_displaced);
    }

    /// Its stored form, which starts with a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let body = [encode(self), self.coverage.trailer(), encode(&self.awaits_count)].concat();
        [&checksum(&body).0[..], &body].concat()
    }

    /// Reads the stored form, unless it is damaged. A count is not stored, so the shadow run goes back to the first block
    /// that waited for one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (sum, body) = bytes.split_first_chunk()?;
        let mut rest = Some(body).filter(|body| checksum(body).0 == *sum)?;
        let log = Self::deserialize(&mut rest).ok()?;
        let coverage = log.coverage.with_trailer(rest);
        let last = rest.get(coverage.trailer().len()..).unwrap_or_default();
        let awaits_count = Option::<Height>::try_from_slice(last).unwrap_or_default();
        let shadowed = awaits_count.map(|height| height.saturating_sub(1)).or(log.shadowed);
        Some(Self { coverage, shadowed, awaits_count, ..log })
    }
}

fn checksum(body: &[u8]) -> Hash {
    Hash::of_parts(&[b"stepwise-trial-v1", body])
}
