//! Leave to stop, which never goes to more validators at once than the chain can spare.
//!
//! A validator first says of itself that it is leaving, and only then asks the others whether they stay. So of those
//! that get leave, the last to ask has counted a quorum that holds none of them. Two that ask at once may both be refused.
//!
//! One function, `judge`, gives every verdict: on the peers' latest answers for display, and on new ones for a leave.
//!
//! A validator stops voting when its witness stops. So the *wards* whose marks a node holds leave with it.
//!
//! The same goes for the roster and the protocol that a pending change would bring. A change that is authorized only after
//! the leave cannot count on the validator either, since one that has leave reports ready for neither.

use super::{
    laggards::Laggards,
    mesh::{Reach, Roll, linked},
};
use crate::{
    chain::Chain,
    env::Env,
    health::Unavailable,
    life::Life,
    links::Exchange,
    protocols::{Protocols, rosters},
    voting::Voting,
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_chain::{Request, Response};
use stepwise_consensus::Wait;
use stepwise_engine::State;
use stepwise_types::{
    Epoch, Hash, Height, PublicKey,
    api::LEAVE_SECONDS,
    lag::{peer_period, stale_after},
    quorum,
};
use tokio::sync::Notify;

/// The time that a peer has for a question.
const PATIENCE: Duration = Duration::from_secs(4);

/// The block times that it has beside that to apply a block. A view whose leader is away yields none.
const PROGRESS_BLOCKS: u32 = 5;

/// How long a leave lasts. The operator hears of it a little after it is given.
const LASTS: Duration = Duration::from_secs(LEAVE_SECONDS + 8);

/// Whether the chain can spare a node.
#[derive(Debug, Default)]
pub struct Staying {
    /// The other validators of the present epoch that vote, have no leave, and would still hear a quorum.
    pub voters: BTreeSet<PublicKey>,
    /// The answer.
    pub may_stop: bool,
    /// Why, unless it follows from `voters`.
    pub reason: Option<String>,
}

/// The peers that stay, each with the validators that it has a link to.
type Answers = BTreeMap<PublicKey, Reach>;

/// This validator's leave to stop.
pub struct Leave {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    protocols: Arc<Protocols>,
    laggards: Arc<Laggards>,
    /// A validator's way to its peers.
    exchange: OnceLock<Arc<Exchange>>,
    /// Held while they are asked.
    asking: tokio::sync::Mutex<()>,
    /// Until when this validator counts as gone, by the steady clock.
    until: Mutex<Duration>,
    /// What each peer said when it last answered.
    latest: Mutex<Answers>,
    /// Tells that a peer has got leave.
    news: Notify,
    /// When this node last served each validator as its witness, and the chain's height then, once it knows that.
    witnessed: Mutex<BTreeMap<PublicKey, (Duration, Option<Height>)>>,
}

impl Leave {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        voting: Arc<Voting>,
        protocols: Arc<Protocols>,
        laggards: Arc<Laggards>,
    ) -> Self {
        Self {
            env,
            chain,
            life,
            voting,
            protocols,
            laggards,
            exchange: OnceLock::new(),
            asking: tokio::sync::Mutex::default(),
            until: Mutex::default(),
            latest: Mutex::default(),
            news: Notify::new(),
            witnessed: Mutex::default(),
        }
    }

    /// Takes a validator's way to its peers.
    pub fn ask_through(&self, exchange: Arc<Exchange>) {
        self.exchange.get_or_init(|| exchange);
    }

    /// Notes that this node holds the mark of a validator that may be running.
    pub fn has_witnessed(&self, ward: PublicKey) {
        let seen = (self.env.host.elapsed(), self.tip());
        self.witnessed.lock().insert(ward, seen);
    }

    fn tip(&self) -> Option<Height> {
        self.life.keeps_up().then(|| self.life.height())
    }

    /// The validators whose witness this node is, and that may be running. One that runs is silent on a stalled chain too,
    /// so the chain must be moving without it. A halted node sees none, and goes by the time alone.
    fn wards(&self) -> Vec<PublicKey> {
        let (tip, is_halted) = (self.tip(), self.is_halted());
        let (mut witnessed, lately) = (self.witnessed.lock(), stale_after(self.env.block_time()));
        let blocks = (lately.as_millis() / self.env.block_time().as_millis() / 2) as u64;
        let may_run = |(ward, (at, height)): (&PublicKey, &mut (Duration, Option<Height>))| {
            *height = height.or(tip);
            let has_moved = tip.zip(*height).is_some_and(|(tip, height)| tip > height + blocks);
            (self.env.host.elapsed() < *at + lately || !(has_moved || is_halted)).then_some(*ward)
        };
        witnessed.iter_mut().filter_map(may_run).collect()
    }

    /// The answer to [`Request::LeavesWith`].
    pub fn leaves_with(&self) -> Vec<PublicKey> {
        self.leaving().map(|_| self.wards()).unwrap_or_default()
    }

    /// The wards of those of these peers that have leave. They do not know of it themselves.
    async fn leaving_with(&self, peers: impl Iterator<Item = PublicKey>) -> BTreeSet<PublicKey> {
        let ask = async |peer| {
            let source = self.exchange.get()?.source(peer);
            match self.env.host.timeout(PATIENCE, source.ask(Request::LeavesWith)).await?.ok()? {
                Response::Stays(wards) => Some(wards),
                _ => None,
            }
        };
        join_all(peers.map(ask)).await.into_iter().flatten().flatten().collect()
    }

    /// Gives [`Self::staying`]. After a yes, this validator has leave to stop for [`LEAVE_SECONDS`], in which no other
    /// counts on it.
    pub async fn ask(&self) -> Staying {
        let _asking = self.asking.lock().await;
        let until =
            self.env.host.elapsed() + 5 * PATIENCE + 2 * PROGRESS_BLOCKS * self.env.block_time() + LASTS;
        let earlier = std::mem::replace(&mut *self.until.lock(), until);
        let staying = self.staying().await;
        *self.until.lock() = if staying.may_stop { self.env.host.elapsed() + LASTS } else { earlier };
        if let Some(exchange) = self.exchange.get().filter(|_| staying.may_stop) {
            // The others' pages and metrics would otherwise count on this one until they ask again.
            let tell = async |peer| exchange.source(peer).ask(Request::Leaving).await;
            self.env
                .host
                .timeout(self.life.retry_pause(), join_all(exchange.peers().into_iter().map(tell)))
                .await;
        }
        staying
    }

    /// Hands what is left of its leave to a process that starts itself `again`. None is given meanwhile.
    pub fn pass_on<T>(&self, again: impl FnOnce(Duration) -> T) -> T {
        let until = self.until.lock();
        again(until.saturating_sub(self.env.host.elapsed()))
    }

    /// Takes over what [`Self::pass_on`] gave. The operator who got that leave has yet to stop the node.
    pub fn resume(&self, left: Duration) {
        *self.until.lock() = self.env.host.elapsed().saturating_add(left);
    }

    /// Asks the other validators whether they stay, and counts only those that then apply another block.
    pub async fn staying(&self) -> Staying {
        let mut others = self.candidates();
        let mut answers = self.answers(&others).await;
        others.retain(|peer| !answers.contains_key(peer));
        let wards = self.leaving_with(others.into_iter()).await;
        answers.retain(|peer, _| !wards.contains(peer));
        self.keep_advancing(&mut answers).await;
        // One that has stopped names no wards. They notice at their next vote, which may be in the block after that one.
        if answers.len() + 1 < self.life.validators() && self.judge(&answers).may_stop {
            self.keep_advancing(&mut answers).await;
            answers = self.answers(&answers.into_keys().collect()).await;
        }
        self.judge(&answers)
    }

    /// Keeps the peers that apply another block, unless they are too few anyway.
    async fn keep_advancing(&self, answers: &mut Answers) {
        if let Some(exchange) = self.exchange.get().filter(|_| self.judge(answers).may_stop) {
            let patience = PATIENCE + PROGRESS_BLOCKS * self.env.block_time();
            let progress = answers.keys().map(|peer| self.laggards.advances(exchange, *peer, patience));
            let mut advanced = join_all(progress).await.into_iter();
            answers.retain(|_, _| advanced.next() == Some(true));
        }
    }

    /// The verdict on what the peers said last. It asks nobody.
    pub fn standing(&self) -> Staying {
        let (candidates, mut answers) = (self.candidates(), self.latest.lock().clone());
        answers.retain(|peer, _| candidates.contains(peer));
        self.judge(&answers)
    }

    /// Keeps [`Self::standing`] up to date.
    pub async fn watch(&self) -> Infallible {
        loop {
            self.answers(&self.candidates()).await;
            let period = peer_period(self.env.block_time(), self.life.validators());
            self.env.rest(period / 50).await;
            let rest = if self.standing().may_stop { period } else { period / 5 };
            tokio::select! {
                biased;
                () = self.news.notified() => {}
                () = self.env.rest(rest) => {}
            }
        }
    }

    /// Has [`Self::watch`] ask again at once, if a peer says that it has got leave.
    pub fn overhear(&self, request: &Request) {
        if let Request::Leaving = request {
            self.news.notify_one();
        }
    }

    /// The validators that this one has a link to, in any phase.
    pub fn links(&self) -> BTreeSet<PublicKey> {
        self.exchange.get().into_iter().flat_map(|exchange| exchange.peers()).collect()
    }

    /// The peers that could stand in for this validator: all of each roster that has it, but for those that it does not
    /// see vote beside it.
    fn candidates(&self) -> BTreeSet<PublicKey> {
        let (Some(state), Some(own), false) = (self.life.state(), self.env.identity, self.is_halted()) else {
            return BTreeSet::new();
        };
        let (present, heard) = (state.epoch(), self.laggards.voters());
        let needing = Vec::from_iter(rosters(&state).filter(|epoch| epoch.has_validator(&own)));
        let is_silent = |peer: &PublicKey| {
            present.has_validator(&own) && present.has_validator(peer) && !heard.contains(peer)
        };
        let peers = needing.iter().flat_map(|it| &it.validators).map(|it| it.identity);
        peers.filter(|peer| *peer != own && !is_silent(peer)).collect()
    }

    fn is_halted(&self) -> bool {
        matches!(self.life.serving(), Err(Unavailable::Halted(_)))
    }

    /// Whether the chain can spare this node and its wards, if these peers say that they stay.
    fn judge(&self, answers: &Answers) -> Staying {
        let (wards, mut answers) = (self.wards(), Cow::Borrowed(answers));
        for ward in &wards {
            answers.to_mut().remove(ward);
        }
        let staying = self.judge_among(&answers);
        // A yes that counted no voters says nothing about the wards.
        if wards.is_empty() || staying.may_stop && staying.voters.len() >= quorum(self.life.validators()) {
            return staying;
        }
        let names = Vec::from_iter(wards.iter().map(|ward| self.env.names.of(ward).to_string())).join(", ");
        let reason = format!(
            "it is the witness of {names}, which cannot vote without it. First stop each of them with leave of its \
             own, or give it another witness. They count as stopped once this node has seen blocks pass without them"
        );
        Staying { may_stop: false, reason: Some(reason), ..staying }
    }

    /// Whether the chain can spare this validator, if exactly these peers stay.
    fn judge_among(&self, answers: &Answers) -> Staying {
        // It needs the leave all the same, since most halts end by themselves.
        if self.is_halted() {
            let reason = Some("it has halted, and does not vote".to_owned());
            return Staying { voters: BTreeSet::new(), may_stop: true, reason };
        }
        let Some(own) = self.env.identity.filter(|_| self.exchange.get().is_some()) else {
            return Staying::default();
        };
        let state = self.life.state();
        let Some(state) = state.filter(|state| rosters(state).any(|epoch| epoch.has_validator(&own))) else {
            return self.staying_without_seat();
        };
        let present = state.epoch();
        let (has_seat, voters) = (present.has_validator(&own), linked(answers, &identities(present)));
        if has_seat && voters.len() < quorum(present.validators.len()) {
            return Staying { voters, may_stop: false, reason: None };
        }
        let mut needing = rosters(&state).filter(|epoch| epoch.has_validator(&own));
        let lack = needing.find_map(|epoch| self.coming_lack(&state, &epoch, answers));
        let spare = || "it has no seat yet, and a quorum of the next roster stays without it".to_owned();
        Staying { voters, may_stop: lack.is_none(), reason: lack.or_else(|| (!has_seat).then(spare)) }
    }

    /// How many of these validators stay. This one is not asked, and counts.
    pub async fn count_staying(&self, mut among: BTreeSet<PublicKey>) -> usize {
        let own = usize::from(self.env.identity.is_some_and(|own| among.remove(&own)));
        own + self.answers(&among).await.len()
    }

    /// Asks these peers whether they stay.
    async fn answers(&self, peers: &BTreeSet<PublicKey>) -> Answers {
        let roll = self.roll();
        let ask = async |&peer: &PublicKey| {
            let source = self.exchange.get()?.source(peer);
            let links = async {
                if let Response::Reach(bits) = source.ask(Request::StaysAmong(roll.hash)).await? {
                    return Ok(Reach::new(&roll, &bits));
                }
                source.ask(Request::Stays).await.map(|answer| match answer {
                    Response::Stays(links) if !links.is_empty() => {
                        Reach::new(&roll, &roll.bits(&links.into_iter().chain([peer]).collect()))
                    }
                    _ => None,
                })
            };
            match self.env.host.timeout(PATIENCE, links).await?.ok()? {
                Some(links) => {
                    self.latest.lock().insert(peer, links.clone());
                    Some((peer, links))
                }
                None => self.latest.lock().remove(&peer).and(None),
            }
        };
        join_all(peers.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Why too few of `epoch` would be left once the pending changes have taken effect.
    fn coming_lack(&self, state: &State, epoch: &Epoch, answers: &Answers) -> Option<String> {
        let (all, needed) = (epoch.validators.len(), quorum(epoch.validators.len()));
        let lack = |answers: &Answers, change: String| {
            let staying = linked(answers, &identities(epoch)).len();
            (staying < needed).then(|| {
                format!("{change}, and then {staying} of {all} validators would vote without it, but {needed} must")
            })
        };
        lack(answers, format!("the roster changes at height {}", epoch.first_height)).or_else(|| {
            // One that lacks the protocol is of no use under it, and has to stop to get it.
            let change = state.system().protocols.pending().filter(|change| change.to.rules().is_ok())?;
            let (lacking, mut able) = (self.protocols.lacking_among(epoch, change.to), answers.clone());
            able.retain(|peer, _| !lacking.contains(peer));
            lack(&able, format!("{} starts at height {}", change.to, change.height))
        })
    }

    /// Those who have just left may be the only ones to hold their epoch's last blocks.
    fn staying_without_seat(&self) -> Staying {
        if !self.lacks_seat() {
            return Staying::default();
        }
        let state = self.life.state();
        let is_handing_over =
            state.is_some_and(|it| it.epoch().number > 0 && it.height() < it.epoch().first_height);
        let reason = match is_handing_over {
            true => "the new roster has made no block yet, and may need the last ones from this node",
            false => "it has no seat, and does not vote",
        };
        Staying { voters: BTreeSet::new(), may_stop: !is_handing_over, reason: Some(reason.to_owned()) }
    }

    /// Whether its key is a validator's neither in its state's epoch, nor in the latest that it has heard of.
    pub fn lacks_seat(&self) -> bool {
        let (Some(own), Some(data)) = (self.env.identity, self.chain.data()) else { return false };
        let state = self.life.state();
        // A state that is stored and not in use yet may give it a seat.
        state.map_or_else(|| data.state().is_none(), |state| !state.epoch().has_validator(&own))
            && !data.epochs().latest().epoch.has_validator(&own)
    }

    /// The obstacle to a change of roster or protocol, while this validator has leave.
    pub fn leaving(&self) -> Option<String> {
        (self.env.host.elapsed() < *self.until.lock()).then(|| "it has leave to stop".to_owned())
    }

    /// The answer to [`Request::Stays`]. One that has no seat stays if it keeps up.
    pub fn stays(&self) -> Vec<PublicKey> {
        let (voting, unavailable) = (self.voting.is_voting(), self.life.serving().err());
        let stands_by =
            matches!(unavailable, Some(Unavailable::Waiting(Wait::NoSeat, _))) && self.life.keeps_up();
        if !(voting || stands_by) || self.leaving().is_some() {
            return Vec::new();
        }
        Vec::from_iter(self.links_that_count(stands_by))
    }

    /// The answer to [`Request::StaysAmong`], if this validator knows the same rosters.
    pub fn stays_among(&self, hash: Hash) -> Option<Vec<u8>> {
        let (roll, links) = (Some(self.roll()).filter(|roll| roll.hash == hash)?, self.stays());
        if links.is_empty() {
            return Some(Vec::new());
        }
        Some(roll.bits(&links.into_iter().chain(self.env.identity).collect()))
    }

    /// The validators of the present roster, and of a pending one.
    fn roll(&self) -> Arc<Roll> {
        Roll::new(self.life.state().iter().flat_map(rosters).flat_map(|epoch| identities(&epoch)).collect())
    }

    fn links_that_count(&self, stands_by: bool) -> BTreeSet<PublicKey> {
        let epoch =
            self.life.state().map_or_else(|| Epoch::first(&self.env.genesis).into(), |it| it.epoch().clone());
        // Consensus knows only of the links within its epoch.
        let (mut links, members) = (self.voting.connected(), identities(&epoch));
        links.extend(self.links().into_iter().filter(|peer| stands_by || !members.contains(peer)));
        links
    }
}

fn identities(epoch: &Epoch) -> BTreeSet<PublicKey> {
    epoch.validators.iter().map(|it| it.identity).collect()
}
