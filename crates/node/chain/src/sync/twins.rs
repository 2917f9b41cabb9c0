//! Telling old homes from the chain's own nodes after a loss that 0.5.0 signed.
//!
//! Such a loss began no branch, so the seals of blocks that it gave up can hold: those of an epoch that was then passed
//! again, and those after an equal recovery from the same backups. Two things still show an old home. It may lack the
//! recovery. And stamps rise along a chain, while its last block is older than any that was sealed in its place.

use super::{
    Peers, Request, Response,
    peers::{Attempt, Miss, Peer},
};
use crate::{Data, Error, Handover, Result};
use stepwise_trust::Recovery;
use stepwise_types::{Header, Height, PublicKey};

const GIVEN_UP: &str = "it is on a branch that a recovery gave up";

/// Is in the fault of a node that may be an old home, or only far behind.
pub const UNLINKED: &str =
    "after a loss that 0.5.0 signed only the blocks can show that their state follows from its own";

/// A stamp that is this far ahead of the clock shows nothing, since the next may return to the true time.
const WRONG_STAMP_MS: u64 = 60_000;

fn is_true(header: &Header, now_ms: u64) -> bool {
    header.time_ms < now_ms + WRONG_STAMP_MS
}

impl Data {
    /// Whether seals cannot show that a later block descends from the node's own, so that only its parents can.
    pub fn may_have_twin(&self) -> bool {
        self.epochs().branchless_loss().is_some_and(|loss| self.history().last() > Some(loss.end()))
    }

    /// Checks that the stamps allow `tip` and the node's blocks to be of one chain, where nothing else can.
    fn check_stamps(&self, tip: &Header, now_ms: u64) -> Attempt<()> {
        let history = self.history();
        let last = history.last().unwrap_or(0);
        let has_outlived =
            |ours: &Header| ours != tip && ours.time_ms >= tip.time_ms && is_true(ours, now_ms);
        match history.header(tip.height.min(last))? {
            Some(ours) if has_outlived(&ours) && self.may_have_twin() => Err(Miss::False(GIVEN_UP)),
            None if is_true(tip, now_ms)
                && history.header(last)?.is_some_and(|ours| ours.time_ms < tip.time_ms) =>
            {
                Err(Miss::False(
                    "its last block is lower than ours and younger, so a recovery gave up this home",
                ))
            }
            _ => Ok(()),
        }
    }
}

impl Peers {
    /// Whether a validator answers, and shows nothing of a branch that a loss of 0.5.0 gave up.
    pub async fn shares_branch(&self, validator: PublicKey) -> bool {
        let peer = self.everyone().into_iter().find(|&peer| self.identity(peer) == Some(validator));
        let Some(peer) = peer else { return false };
        let checked = self.check_is_no_twin(peer).await;
        if let Err(Miss::False(_)) = checked {
            self.judge(peer, &checked);
        }
        checked.is_ok()
    }

    /// Makes both checks on a peer's latest block.
    pub(super) async fn check_is_no_twin(&self, peer: Peer) -> Attempt<()> {
        if self.epochs().branchless_loss().is_none() {
            return Ok(());
        }
        match self.ask(peer, Request::Tip).await? {
            Response::Tip(None) => Ok(()),
            Response::Tip(Some(tip)) => {
                self.check_not_outlived(&tip.header).await?;
                self.check_shares_loss(peer, tip.header.height).await
            }
            other => Err(Miss::of(other, 0)),
        }
    }

    /// Checks that a peer may tell of new terms. An old home's handovers can be valid too, so its last block must be
    /// as young as ours. That holds even where we have pruned its height.
    pub(super) async fn check_is_no_older(&self, peer: Peer) -> Attempt<()> {
        let Some(data) = self.data().filter(|data| data.may_have_twin()).cloned() else { return Ok(()) };
        let theirs = match self.ask(peer, Request::Tip).await? {
            Response::Tip(tip) => tip.map_or(0, |tip| tip.header.time_ms),
            other => return Err(Miss::of(other, 0)),
        };
        let (history, now_ms) = (data.history(), self.host().now_ms());
        let ours = self.blocking(move |_| history.header(history.last().unwrap_or(0))).await?;
        match ours.is_some_and(|ours| is_true(&ours, now_ms) && ours.time_ms > theirs) {
            true => Err(Miss::Behind),
            false => Ok(()),
        }
    }

    /// Checks that the state at `offered` descends from the node's last block, if its seal cannot show that.
    pub(super) async fn check_is_linked(&self, data: &Data, offered: &Header) -> Result<()> {
        if !data.may_have_twin() {
            return Ok(());
        }
        let (history, height) = (data.history(), offered.height);
        let ours = self.blocking(move |_| match history.header(history.last().unwrap_or(0).min(height))? {
            None => history.resumption(),
            held => Ok(held),
        });
        let Some(ours) = ours.await? else { return Ok(()) };
        self.note_final(height);
        match self.leads_to(&ours, offered).await {
            Ok(true) => Ok(()),
            Ok(false) | Err(Error::Pruned(_)) => Err(Error::Fault(format!(
                "its peers' headers do not lead back to its block {}, and {UNLINKED}. Restore a snapshot of the live \
                 chain: see docs/disaster-recovery.md",
                ours.height
            ))),
            Err(error) => Err(error),
        }
    }

    /// Whether a peer with this `tip` has another history than ours, and a younger one.
    pub(super) async fn is_outlived_by(&self, peer: Peer, tip: &Header) -> bool {
        let Some(data) = self.data().filter(|data| data.may_have_twin()) else { return false };
        let (history, height) = (data.history(), tip.height);
        let read = move |_: &Self| {
            let last = history.last()?;
            history.header(height.min(last)).transpose().or_else(|| history.header(last).transpose())?.ok()
        };
        let Some(ours) = self.blocking(read).await else { return false };
        let is_younger =
            |theirs: &Header| theirs.time_ms > ours.time_ms && is_true(theirs, self.host().now_ms());
        if tip.height <= ours.height {
            return is_younger(tip);
        }
        match self.ask(peer, Request::Headers { from: ours.height + 1 }).await {
            Ok(Response::Headers(run)) => {
                run.first().is_some_and(|(next, _)| next.parent != ours.hash() && is_younger(next))
            }
            _ => false,
        }
    }

    /// Whether a peer claims a loss of 0.5.0 that this node lacks. Its seals may then hold on either branch.
    pub(super) async fn shows_unknown_loss(&self, peer: Peer) -> bool {
        let request = Request::Handovers { epoch: 0, recoveries: 0 };
        let Ok(Response::Handovers(theirs)) = self.ask(peer, request).await else { return false };
        let epochs = self.epochs();
        let is_known = |loss: &Recovery| epochs.losses().iter().any(|ours| ours.last == loss.last);
        let mut recoveries = theirs.iter().filter_map(Handover::recovery).map(|signed| &signed.recovery);
        recoveries.any(|it| it.may_lose_payments && !it.begins_branch() && !is_known(it))
    }

    /// Checks the stamp of a peer's latest block, or of one just before it.
    pub(super) async fn check_not_outlived(&self, tip: &Header) -> Attempt<()> {
        // An old home may not know of the loss, and may have pruned the height that would show it.
        let is_needed = |data: &&Data| data.may_have_twin() || tip.height < data.history().heights().start;
        let Some(data) = self.data().filter(is_needed).cloned() else { return Ok(()) };
        let (tip, now_ms) = (tip.clone(), self.host().now_ms());
        self.blocking(move |_| data.check_stamps(&tip, now_ms)).await
    }

    /// Checks that a peer which shows a block at `height` has the chain's latest loss, if no seal can show that.
    pub(super) async fn check_shares_loss(&self, peer: Peer, height: Height) -> Attempt<()> {
        let epochs = self.epochs();
        let Some(loss) = epochs.branchless_loss_below(height) else { return Ok(()) };
        let theirs = match self
            .ask(peer, Request::Handovers { epoch: loss.epoch, recoveries: loss.number - 1 })
            .await?
        {
            Response::Handovers(theirs) => theirs,
            other => return Err(Miss::of(other, 0)),
        };
        // It may have taken another draft from that block, which a later recovery stood in for.
        let has_it =
            theirs.first().and_then(Handover::recovery).is_some_and(|it| it.recovery.last == loss.last);
        match has_it && self.blocking(move |peers| peers.epochs().extended(&theirs).is_ok()).await {
            true => Ok(()),
            false => Err(Miss::False(GIVEN_UP)),
        }
    }
}
