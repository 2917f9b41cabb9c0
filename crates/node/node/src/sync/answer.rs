//! Answers other nodes, whether or not this one serves clients.

use super::Tips;
use crate::{
    blocks::{Heads, Jobs},
    chain::Chain,
    env::Env,
    life::{Life, Status},
    membership::Leave,
    recovery::{RecoveryFiles, Seals},
    voting::Voting,
};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::{Handover, History, Request, Response, Sealed, Server};
use stepwise_lifecycle::Halt;

/// Answers peers' requests.
pub struct Answerer {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    heads: Arc<Heads>,
    jobs: Arc<Jobs>,
    files: Arc<RecoveryFiles>,
    seals: Arc<Seals>,
    leave: Arc<Leave>,
    tips: Arc<Tips>,
    /// The blocks of damaged data, while the node waits for peers that can replace its state.
    salvaged: Mutex<Option<History>>,
}

impl Answerer {
    #[expect(clippy::too_many_arguments, reason = "it answers for all these parts")]
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        voting: Arc<Voting>,
        heads: Arc<Heads>,
        jobs: Arc<Jobs>,
        files: Arc<RecoveryFiles>,
        seals: Arc<Seals>,
        leave: Arc<Leave>,
        tips: Arc<Tips>,
    ) -> Self {
        Self { env, chain, life, voting, heads, jobs, files, seals, leave, tips, salvaged: Mutex::default() }
    }

    pub async fn answer(self: &Arc<Self>, request: Request) -> Response {
        if let Request::Ran = request {
            let knows = self.voting.has_outlived_earlier_votes();
            return if knows { Response::Ran(self.heads.height()) } else { Response::Unavailable };
        }
        if may_mislead(&self.life.status()) {
            return Response::Unavailable;
        }
        if let Request::Attest(challenge) | Request::Gather(challenge) = request {
            let own = self.voting.voter().and_then(|voter| voter.attest(&challenge));
            let answers = match (request, self.tips.peers()) {
                (Request::Gather(_), Some(peers)) => peers.gather(challenge, own).await,
                (Request::Gather(_), None) => None,
                _ => own.map(|own| vec![own]),
            };
            return answers.map_or(Response::Unavailable, Response::Attestations);
        }
        if request.is_bulk() {
            self.jobs.between_blocks(self.env.short_patience()).await;
        }
        let answer = move |this: &Arc<Self>| match request {
            Request::Stays => Response::Stays(this.leave.stays()),
            Request::LeavesWith => Response::Stays(this.leave.leaves_with()),
            Request::StaysAmong(hash) => {
                this.leave.stays_among(hash).map_or(Response::Unavailable, Response::Reach)
            }
            Request::Proposal(part, index) => this.files.proposal_piece(part, index),
            Request::Show(sealed) => this.weigh(Vec::new(), *sealed),
            Request::ShowAfter(recoveries, sealed) => this.weigh(recoveries, *sealed),
            request => this.answer_from_data(&request).unwrap_or(Response::Unavailable),
        };
        self.env.blocking(self, answer).await
    }

    fn weigh(&self, recoveries: Vec<Handover>, sealed: Sealed) -> Response {
        self.seals.weigh(recoveries, sealed).map_or(Response::Unavailable, Response::Shown)
    }

    fn answer_from_data(&self, request: &Request) -> Option<Response> {
        let is_damaged = matches!(self.life.status().halt(), Some(Halt::Fault { damaged: true, .. }));
        let Some(server) = self.chain.server().filter(|_| !is_damaged) else {
            let history = self.salvaged.lock().clone()?;
            return Server::answer_from(&history, request).ok();
        };
        server.answer(request, self.env.host.now()).map_err(|error| self.life.refuse(error)).ok()
    }

    /// Gives peers the blocks of unopened data during `wait`. They may need those to reach this node's height.
    pub async fn serving_history<T>(&self, wait: impl Future<Output = T>) -> T {
        let history =
            self.env.on_disk(|storage| History::open_read_only(storage.disks.history.clone())).await;
        *self.salvaged.lock() = history.ok();
        let result = wait.await;
        *self.salvaged.lock() = None;
        result
    }
}

/// Whether the node's blocks may be those of a branch that was given up, and would lead new nodes astray. One that could
/// not link its peers' state to its own cannot tell.
fn may_mislead(status: &Status) -> bool {
    let is_unlinked = |halt: &Halt| matches!(halt, Halt::Fault { unlinked: true, .. });
    status.halt().is_some_and(|halt| halt.is_given_up() || is_unlinked(halt))
        || status.earlier_halt().is_some_and(is_unlinked)
}
