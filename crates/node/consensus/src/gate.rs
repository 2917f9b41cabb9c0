//! The signer, as one term sees it. The tasks of a term that has been left find it shut.

use crate::{
    keeper::Keeper,
    protocol::{Committee, Guard, VoteKind},
};
use futures::FutureExt;
use std::{fmt, sync::Arc};
use stepwise_host::runtime::Barrier;
use stepwise_signer::Signer;

#[derive(Clone)]
pub struct Gate {
    pub keeper: Arc<Keeper>,
    committee: Committee,
}

impl Gate {
    pub fn new(keeper: Arc<Keeper>, committee: Committee) -> Self {
        Self { keeper, committee }
    }

    /// Gives the default value once the signer is in another term.
    pub fn read<T: Default>(&self, read: impl FnOnce(&Signer) -> T) -> T {
        self.keeper.read(|signer| if signer.is_in(&self.committee) { read(signer) } else { T::default() })
    }

    /// Does nothing once the signer is in another term.
    pub fn update<T: Default>(&self, update: impl FnOnce(&mut Signer) -> T) -> T {
        self.keeper.update(|signer| if signer.is_in(&self.committee) { update(signer) } else { T::default() })
    }

    /// Whether a block may get a vote in `view`.
    pub fn is_open(&self, view: u64) -> bool {
        self.read(|signer| signer.allows(VoteKind::Notarize, view))
    }

    /// Whether no vote may be signed in `view`.
    pub fn is_silent(&self, view: u64) -> bool {
        !self.is_open(view) && !self.read(|signer| signer.allows(VoteKind::Nullify, view))
    }

    /// Holds the library at each sync of its journal until the witness has every vote. Neither the network nor the
    /// library's own counting of votes has seen the new ones by then.
    pub fn barrier(&self) -> Barrier {
        let keeper = self.keeper.clone();
        Arc::new(move || {
            let keeper = keeper.clone();
            async move { keeper.until(Signer::has_stored_votes).await }.boxed()
        })
    }
}

impl Guard for Gate {
    fn pass(&self, kind: VoteKind, view: u64) -> bool {
        self.update(|signer| signer.pass(kind, view))
    }
}

impl fmt::Debug for Gate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Gate").finish_non_exhaustive()
    }
}
