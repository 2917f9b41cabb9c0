//! Follows what simplex reports, for the pacer, the witness and the app.

use crate::{
    App,
    protocol::{Certificate, Commitment, Scheme, Vote},
    shared::Shared,
};
use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{Activity, Attributable},
};
use std::sync::Arc;

#[derive(Clone)]
pub struct Observer {
    pub shared: Arc<Shared>,
    pub app: Arc<dyn App>,
}

impl Observer {
    pub fn enter(&self, view: u64, after_block: bool) {
        if self.shared.pacer.enter(view, after_block) {
            self.shared.changed.notify_one();
            self.app.entered(self.shared.committee.chain_view(view));
            self.shared.end_if_hopeless();
            self.shared.end_if_leaderless();
        }
    }
}

impl Reporter for Observer {
    type Activity = Activity<Scheme, Commitment>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (view, witness, pacer) = (activity.view().get(), &self.shared.witness, &self.shared.pacer);
        match activity {
            Activity::Notarize(vote) => {
                pacer.heard(view, vote.signer().into());
                witness.lock().saw(Vote::Notarize(vote));
            }
            Activity::Finalize(vote) => {
                let mut own = self.shared.finalize.lock();
                if usize::from(vote.signer()) == self.shared.index
                    && own.as_ref().is_none_or(|it| it.view().get() < view)
                {
                    *own = Some(vote.proposal.clone());
                }
                witness.lock().saw(Vote::Finalize(vote));
            }
            Activity::Nullify(vote) => {
                pacer.heard(view, vote.signer().into());
                pacer.gave_up(view, vote.signer().into());
                self.shared.end_if_hopeless();
            }
            Activity::Notarization(certificate) => {
                witness.lock().certified(Certificate::Notarization(certificate));
                pacer.notarized(view);
            }
            Activity::Certification(_) => self.enter(view + 1, true),
            Activity::Nullification(certificate) => {
                witness.lock().certified(Certificate::Nullification(certificate));
                self.enter(view + 1, false);
            }
            Activity::Finalization(certificate) => {
                witness.lock().certified(Certificate::Finalization(certificate));
                pacer.finalized();
                self.enter(view + 1, true);
            }
            _ => {}
        }
        Feedback::Ok
    }
}
