//! Telling old homes from the chain's own nodes after a loss that 0.5.0 signed. [`stepwise_trust::legacy`] has the rules,
//! and this module gathers the facts for them. On any other chain its checks pass.

use super::{
    Peers, Request, Response,
    peers::{Attempt, Miss, Peer},
};
use crate::{Data, Error, Result};
use stepwise_trust::{Relation, Side, legacy};
use stepwise_types::{Header, Height, PublicKey};

const GIVEN_UP: &str = "it is on a branch that a recovery gave up";

impl Data {
    /// Whether seals cannot show that a later block descends from the node's own, so that only its parents can.
    pub fn may_have_twin(&self) -> bool {
        legacy::branchless_loss(&self.epochs()).is_some_and(|loss| self.history().last() > Some(loss.end()))
    }

    /// The node's block at a height, or else its last.
    fn counterpart(&self, height: Height) -> Result<Option<Header>> {
        let history = self.history();
        let last = history.last().unwrap_or(0);
        history.header(height.min(last))?.map_or_else(|| history.header(last), |held| Ok(Some(held)))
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
        if legacy::branchless_loss(&self.epochs()).is_none() {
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
            Response::Tip(tip) => tip.map(|tip| tip.header),
            other => return Err(Miss::of(other, 0)),
        };
        let (history, now_ms) = (data.history(), self.host().now_ms());
        let ours = self.blocking(move |_| history.header(history.last().unwrap_or(0))).await?;
        match ours.is_some_and(|ours| legacy::is_older(theirs.as_ref(), &ours, now_ms)) {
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
        match self.relate(&ours, offered).await {
            Ok(relation) if relation.agrees() => Ok(()),
            Ok(_) | Err(Error::Pruned(_)) => Err(Error::Unlinked(ours.height)),
            Err(error) => Err(error),
        }
    }

    /// Compares our history with that of a peer whose `tip` has a valid seal.
    pub(super) async fn compare_timestamps(&self, peer: Peer, tip: &Header) -> Relation {
        let blocks = async {
            let (data, height) = (self.data().filter(|data| data.may_have_twin())?.clone(), tip.height);
            let ours = self.blocking(move |_| data.counterpart(height)).await.ok()??;
            if height <= ours.height {
                return Some((ours, tip.clone()));
            }
            match self.ask(peer, Request::Headers { from: ours.height + 1 }).await {
                Ok(Response::Headers(run)) => Some((ours, run.into_iter().next()?.0)),
                _ => None,
            }
        };
        let Some((ours, theirs)) = blocks.await else { return Relation::Unknown };
        legacy::compare_timestamps(&ours, &theirs, self.host().now_ms())
    }

    /// Whether a peer claims a loss of 0.5.0 that this node lacks. Its seals may then hold on either branch.
    pub(super) async fn shows_unknown_loss(&self, peer: Peer) -> bool {
        let request = Request::Handovers { epoch: 0, recoveries: 0 };
        let Ok(Response::Handovers(theirs)) = self.ask(peer, request).await else { return false };
        legacy::shows_unknown_loss(&self.epochs(), &theirs)
    }

    /// Checks the stamp of a peer's latest block, or of one just before it.
    pub(super) async fn check_not_outlived(&self, tip: &Header) -> Attempt<()> {
        // An old home may not know of the loss, and may have pruned the height that would show it.
        let is_needed = |data: &&Data| data.may_have_twin() || tip.height < data.history().heights().start;
        let Some(data) = self.data().filter(is_needed).cloned() else { return Ok(()) };
        let (tip, now_ms) = (tip.clone(), self.host().now_ms());
        let check = move |_: &Self| {
            let Some(ours) = data.counterpart(tip.height)? else { return Ok(()) };
            match legacy::compare_timestamps(&ours, &tip, now_ms) {
                Relation::Abandoned(Side::Theirs) if data.may_have_twin() => Err(Miss::False(GIVEN_UP)),
                Relation::Abandoned(Side::Ours) if ours.height > tip.height => Err(Miss::False(
                    "its last block is lower than ours and younger, so a recovery gave up this home",
                )),
                _ => Ok(()),
            }
        };
        self.blocking(check).await
    }

    /// Checks that a peer which shows a block at `height` has the chain's latest loss, if no seal can show that.
    pub(super) async fn check_shares_loss(&self, peer: Peer, height: Height) -> Attempt<()> {
        let epochs = self.epochs();
        let Some(loss) = legacy::branchless_loss_below(&epochs, height).cloned() else { return Ok(()) };
        let theirs = match self
            .ask(peer, Request::Handovers { epoch: loss.epoch, recoveries: loss.number - 1 })
            .await?
        {
            Response::Handovers(theirs) => theirs,
            other => return Err(Miss::of(other, 0)),
        };
        match self.blocking(move |peers| legacy::shares_loss(&peers.epochs(), &loss, &theirs)).await {
            true => Ok(()),
            false => Err(Miss::False(GIVEN_UP)),
        }
    }
}
