//! Follows what simplex reports, for the pacer, the certificates and the app.

use super::supply::Supply;
use crate::{
    app::App,
    attendance::Attendance,
    gate::Gate,
    pacer::Pacer,
    progress::Progress,
    protocol::{Certificate, Commitment, Committee, Scheme, Vote},
};
use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{Activity, Attributable},
};
use std::sync::Arc;

#[derive(Clone)]
pub struct Observer {
    pub committee: Committee,
    pub gate: Gate,
    pub pacer: Arc<Pacer>,
    pub progress: Arc<Progress>,
    pub attendance: Arc<Attendance>,
    pub supply: Arc<Supply>,
    pub app: Arc<dyn App>,
}

impl Observer {
    pub fn enter(&self, view: u64, after_block: bool) {
        if self.pacer.enter(view, after_block) {
            self.app.entered(self.committee.chain_view(view));
            self.supply.entered(view);
            self.end_if_hopeless();
            self.end_if_leaderless();
        }
    }

    fn end_if_hopeless(&self) {
        self.pacer.end_if_hopeless(self.attendance.spare().unwrap_or(0));
    }

    /// Without a quorum, the fault is more likely ours than the leader's.
    pub fn end_if_leaderless(&self) {
        let (view, _) = self.pacer.view();
        if self.attendance.spare().is_some() && self.gate.is_open(view) {
            let is_connected = self.attendance.is_connected(&self.committee.leader(view));
            self.pacer.end_if_leaderless(view, self.committee.leader_index(view), is_connected);
        }
    }
}

impl Reporter for Observer {
    type Activity = Activity<Scheme, Commitment>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (view, progress, pacer) = (activity.view().get(), &self.progress, &self.pacer);
        match activity {
            Activity::Notarize(vote) => {
                pacer.heard(view, vote.signer().into());
                self.supply.proposed(view);
                progress.certificates().saw(Vote::Notarize(vote));
            }
            Activity::Finalize(vote) => progress.certificates().saw(Vote::Finalize(vote)),
            Activity::Nullify(vote) => {
                pacer.heard(view, vote.signer().into());
                pacer.gave_up(view, vote.signer().into());
                self.end_if_hopeless();
            }
            Activity::Notarization(certificate) => {
                progress.certificates().certified(Certificate::Notarization(certificate));
                self.supply.proposed(view);
                pacer.notarized(view);
            }
            Activity::Certification(_) => self.enter(view + 1, true),
            Activity::Nullification(certificate) => {
                progress.certificates().certified(Certificate::Nullification(certificate));
                self.enter(view + 1, false);
            }
            Activity::Finalization(certificate) => {
                progress.certificates().certified(Certificate::Finalization(certificate));
                pacer.finalized();
                self.enter(view + 1, true);
            }
            _ => {}
        }
        Feedback::Ok
    }
}
