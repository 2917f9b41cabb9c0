//! Wires up the library's actors: shards, marshal (order and repair) and simplex.

use crate::{
    App,
    app::Adapter,
    comeback::journal_partition,
    delivery::Delivery,
    envelope::{
        Certificate, Code, Commitment, EPOCH_BLOCKS, Envelope, Finalization, Marshal, Peer, Variant, Vote,
    },
    inbox::Inbox,
    link::Sender,
    network::{Channels, watch_over},
    relay::Relay,
    runtime::Context,
    scheme::Scheme,
    sim::{Choice, SignedVote},
    voter::Shared,
};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Reporter, Reporters, Viewable,
    marshal::{
        self, Start,
        coding::{
            Marshaled, MarshaledConfig, shards,
            types::{CodedBlock, coding_config_for_participants},
        },
    },
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipBudget, SkipPolicy},
        elector::RoundRobin,
        types::{Activity, Attributable},
    },
    types::{Epoch, FixedEpocher, ViewDelta},
};
use commonware_cryptography::{
    Committable, Sha256,
    certificate::{ConstantProvider, Verifier},
};
use commonware_p2p::{
    CheckedSender, LimitedSender, Recipients, authenticated::lookup, utils::StaticProvider,
};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Handle, IoBufs, Spawner, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::{archive::prunable, translator::EightCap};
use commonware_utils::{NZDuration, NZU64, NZUsize};
use std::{
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::{Duration, SystemTime},
};
use stepwise_types::{Hash, Header};
use tokio::sync::oneshot;

pub const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
const MAILBOX: NonZeroUsize = NZUsize!(256);
/// Files are pruned whole, and each new one costs a sync of its folder.
const BLOCKS_PER_FILE: NonZeroU64 = NZU64!(4);
const FETCH_RETRY: Duration = Duration::from_millis(200);

type Schemes = ConstantProvider<Scheme, Epoch>;
type Shards = shards::Mailbox<Envelope, Code, Sha256, Peer>;
type Automaton = Marshaled<Context, Adapter, Envelope, Code, Sha256, Schemes, Sequential, FixedEpocher>;
type Origins =
    (Start<Scheme, Commitment, Arc<CodedBlock<Envelope, Code, Sha256>>>, Floor<Scheme, Commitment>);

pub enum Anchor {
    Genesis(Header),
    Final(Finalization),
}

pub struct Parts {
    pub shared: Arc<Shared>,
    pub app: Arc<dyn App>,
    pub scheme: Scheme,
    pub oracle: lookup::Oracle<Peer>,
    /// Starts the name of every partition.
    pub prefix: String,
    pub anchor: Anchor,
}

/// The page size is part of the stored format.
pub fn page_cache() -> CacheRef {
    CacheRef::new(page_size(4096), NZUsize!(64))
}

fn epocher() -> FixedEpocher {
    FixedEpocher::new(NZU64!(EPOCH_BLOCKS))
}

impl Parts {
    /// Runs until it is aborted, which ends every actor.
    pub async fn run(self, context: Context, channels: Channels, ready: oneshot::Sender<Marshal>) {
        let (start, floor) = self.origins().await;
        let (shards_task, shards) = self.start_shards(&context, channels.shards);
        let (marshal_task, marshal) =
            self.start_marshal(&context, start, shards.clone(), channels.block_repair).await;
        let _ = ready.send(marshal.clone());
        let config = MarshaledConfig {
            application: Adapter { app: self.app.clone(), shared: self.shared.clone() },
            marshal,
            shards,
            scheme_provider: self.schemes(),
            strategy: Sequential,
            epocher: epocher(),
        };
        let automaton = Marshaled::new(context.child("app"), config);
        let channels = [channels.votes, channels.certificates, channels.certificate_repair];
        let simplex_task =
            context.child("simplex").spawn(|context| self.run_simplex(context, automaton, floor, channels));
        watch_over(
            &context,
            vec![("shard engine", shards_task), ("marshal", marshal_task), ("simplex", simplex_task)],
        )
        .await;
    }

    fn schemes(&self) -> Schemes {
        ConstantProvider::new(self.scheme.clone())
    }

    /// The network's own list would hold only the peers that we dial.
    fn peers(&self) -> StaticProvider<Peer> {
        StaticProvider::new(0, self.shared.committee.peers().clone())
    }

    async fn origins(&self) -> Origins {
        match &self.anchor {
            Anchor::Final(finalization) => {
                (Start::Floor(finalization.clone()), Floor::Finalized(finalization.clone()))
            }
            Anchor::Genesis(header) => {
                let peers = self.shared.committee.peers();
                let envelope = Envelope::genesis(header.clone(), peers[0].clone()).digested();
                let coding = coding_config_for_participants(peers.len() as u16);
                let block = CodedBlock::encode(envelope, coding, &Sequential).await;
                let floor = Floor::Genesis(block.commitment());
                (Start::Genesis(Arc::new(block)), floor)
            }
        }
    }

    fn start_shards(&self, context: &Context, channel: (Sender, Inbox)) -> (Handle<()>, Shards) {
        let config = shards::Config {
            scheme_provider: self.schemes(),
            blocker: self.oracle.clone(),
            block_codec_config: (),
            strategy: Sequential,
            mailbox_size: MAILBOX,
            peer_buffer_size: NZUsize!(4),
            records: NZUsize!(6),
            peer_provider: self.peers(),
        };
        let (engine, mailbox) =
            shards::Engine::<_, _, _, _, Code, Sha256, Envelope, _, _>::new(context.child("shards"), config);
        (engine.start(channel), mailbox)
    }

    fn archive<C>(&self, name: &str, codec_config: C) -> prunable::Config<EightCap, C> {
        prunable::Config {
            translator: EightCap,
            metadata_partition: format!("{}-{name}-metadata", self.prefix),
            key_partition: format!("{}-{name}-keys", self.prefix),
            key_page_cache: page_cache(),
            value_partition: format!("{}-{name}-values", self.prefix),
            compression: None,
            codec_config,
            items_per_section: BLOCKS_PER_FILE,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        }
    }

    async fn start_marshal(
        &self,
        context: &Context,
        start: Start<Scheme, Commitment, Arc<CodedBlock<Envelope, Code, Sha256>>>,
        shards: Shards,
        channel: (Sender, Inbox),
    ) -> (Handle<()>, Marshal) {
        let seals = self.archive("seals", self.scheme.certificate_codec_config());
        let seals =
            prunable::Archive::init(context.child("seals"), seals).await.expect("cannot open the seals");
        let blocks = self.archive("blocks", ());
        let blocks =
            prunable::Archive::init(context.child("blocks"), blocks).await.expect("cannot open the blocks");
        let config = marshal::Config {
            provider: self.schemes(),
            epocher: epocher(),
            start,
            partition_prefix: format!("{}-marshal", self.prefix),
            mailbox_size: MAILBOX,
            view_retention: ViewDelta::new(1),
            prunable_items_per_section: BLOCKS_PER_FILE,
            page_cache: page_cache(),
            replay_buffer: BUFFER_BYTES,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            block_codec_config: (),
            max_repair: NZUsize!(4),
            max_pending_acks: NZUsize!(1),
            strategy: Sequential,
        };
        let (actor, marshal, _) = marshal::core::Actor::<_, Variant, _, _, _, _, _>::init(
            context.child("marshal"),
            seals,
            blocks,
            config,
        )
        .await;
        let config = marshal::resolver::p2p::Config {
            public_key: self.shared.committee.peers()[self.shared.index].clone(),
            peer_provider: self.peers(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX,
            fetch_timeout: NZDuration!(self.shared.timeouts.fetch),
            fetch_retry_delay: FETCH_RETRY,
            priority_requests: false,
            priority_responses: false,
        };
        let resolver = marshal::resolver::p2p::init(context.child("repair"), config, channel);
        let delivery = Delivery::new(self.shared.clone());
        let task = actor.start(delivery.clone(), shards, resolver);
        let (app, mailbox) = (self.app.clone(), marshal.clone());
        context.child("delivery").spawn(|_| delivery.run(app, mailbox));
        (task, marshal)
    }

    async fn run_simplex(
        self,
        context: Context,
        automaton: Automaton,
        floor: Floor<Scheme, Commitment>,
        [votes, certificates, repair]: [(Sender, Inbox); 3],
    ) {
        // Following the chain adds to the journal, which would hide that the disk is an old one.
        let _ = self.shared.answered.subscribe().wait_for(|answered| *answered).await;
        let (shared, timeouts) = (self.shared.clone(), self.shared.timeouts);
        let observer = Observer { shared: shared.clone(), app: self.app };
        if matches!(floor, Floor::Genesis(_)) {
            observer.enter(1, false);
        }
        let config = simplex::Config {
            scheme: self.scheme,
            elector: RoundRobin::<Sha256>::default(),
            blocker: self.oracle,
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: Reporters::from((automaton, observer)),
            track_historical_votes: false,
            strategy: Sequential,
            partition: journal_partition(&self.prefix),
            mailbox_size: MAILBOX,
            epoch: Epoch::zero(),
            floor,
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: page_cache(),
            leader_timeout: timeouts.leader(),
            certification_timeout: timeouts.view(),
            timeout_retry: timeouts.retry,
            view_retention: ViewDelta::new(8),
            skip: SkipPolicy::Enabled { timeout: timeouts.skip(), budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(timeouts.fetch),
            fetch_retry_delay: FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let engine =
            simplex::Engine::new(context.child("engine").with_view_clock(shared.pacer.clock.clone()), config);
        let votes = (Outlet { inner: votes.0, shared: shared.clone() }, votes.1);
        let relay = Relay::new(certificates.0, shared.clone());
        let mut engine = engine.start(votes, (relay.clone(), relay), repair);
        while shared.host.timeout(timeouts.grace / 4, &mut engine).await.is_none() {
            shared.end_if_leaderless();
        }
    }
}

/// Follows what simplex reports.
#[derive(Clone)]
struct Observer {
    shared: Arc<Shared>,
    app: Arc<dyn App>,
}

impl Observer {
    fn enter(&self, view: u64, after_block: bool) {
        if self.shared.pacer.enter(view, after_block) {
            self.shared.changed.notify_one();
            self.app.entered(view);
            self.shared.end_if_hopeless();
            self.shared.end_if_leaderless();
        }
    }
}

impl Shared {
    /// How many more validators are connected than a quorum needs.
    pub fn spare(&self) -> Option<usize> {
        (self.roll_call.connected.lock().len() + 1).checked_sub(self.committee.quorum())
    }

    fn end_if_hopeless(&self) {
        self.pacer.end_if_hopeless(self.spare().unwrap_or(0));
    }

    /// Without a quorum, the fault is more likely ours than the leader's.
    fn end_if_leaderless(&self) {
        let (view, _) = self.pacer.view();
        if self.spare().is_some() && self.gate.is_open(view) {
            let is_connected = self.roll_call.is_connected(&self.committee.leader(view));
            self.pacer.end_if_leaderless(view, self.committee.leader_index(view), is_connected);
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
            Activity::Finalize(vote) => witness.lock().saw(Vote::Finalize(vote)),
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

/// The way out for votes. In a simulation, they are noted as they leave.
#[derive(Clone)]
struct Outlet<S> {
    inner: S,
    shared: Arc<Shared>,
}

impl LimitedSender for Outlet<Sender> {
    type PublicKey = Peer;
    type Checked<'a> = Outlet<Option<<Sender as LimitedSender>::Checked<'a>>>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Outlet { inner: self.inner.check(recipients).ok(), shared: self.shared.clone() })
    }
}

impl<S: CheckedSender<PublicKey = Peer>> CheckedSender for Outlet<Option<S>> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        self.inner.as_ref().map(S::recipients).unwrap_or_default()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        if let Some(boot) = self.shared.host.context().and_then(Context::boot) {
            let vote = Vote::decode(message.clone()).expect("the library sends only votes here");
            let choice = match &vote {
                Vote::Notarize(vote) => Choice::Notarize(Hash::of(&vote.proposal.encode())),
                Vote::Nullify(_) => Choice::Nullify,
                Vote::Finalize(vote) => Choice::Finalize(Hash::of(&vote.proposal.encode())),
            };
            let signer = self.shared.committee.members()[self.shared.index];
            boot.observe(SignedVote { signer, view: vote.view().get(), choice });
        }
        self.inner.map_or(Unreliable::new(Feedback::Ok), |inner| inner.send(message, priority))
    }
}
