//! Wires up the library's actors: shards, marshal (order and repair) and simplex.

mod adapter;
mod coder;
mod delivery;
mod ending;
mod observer;
mod outlet;
mod relay;
mod repair;
mod screen;
mod suppliers;
mod supply;

use crate::{
    app::App,
    attendance::Attendance,
    gate::Gate,
    network::{Channels, Inbox, Sender},
    pacer::Pacer,
    progress::Progress,
    protocol::{
        Code, Commitment, Committee, Envelope, Finalization, Marshal, Peer, Scheme, Timeouts, Variant,
    },
    record::{for_blocks, for_votes, journal_partition},
};
use adapter::Adapter;
use commonware_consensus::{
    Reporters,
    marshal::{
        self, Start,
        coding::{
            Marshaled, MarshaledConfig, shards,
            types::{CodedBlock, StoredCodedBlock, coding_config_for_participants},
        },
    },
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipBudget, SkipPolicy},
        elector::RoundRobin,
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{
    Committable, Sha256,
    certificate::{ConstantProvider, Verifier},
};
use commonware_p2p::{authenticated::lookup, utils::StaticProvider};
use commonware_parallel::{Rayon, Sequential};
use commonware_runtime::{Handle, Spawner, Supervisor};
use commonware_storage::{
    archive::{Archive, Identifier, prunable},
    translator::EightCap,
};
use commonware_utils::{NZDuration, NZU64, NZUsize};
use delivery::Delivery;
pub use ending::LastHeight;
use ending::{ENDLESS, Ending};
use observer::Observer;
use outlet::{Inlet, Outlet};
use relay::{Arrivals, Relay};
use repair::Repairs;
use screen::{Screen, Screened};
use std::{
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};
use stepwise_host::{
    Host,
    runtime::{BUFFER_BYTES, Context, page_cache},
};
use stepwise_types::{Block, Hash, Header};
use supply::{Dispatch, Receipts, Supply};
use tokio::sync::oneshot;

const MAILBOX: NonZeroUsize = NZUsize!(256);
/// Files are pruned whole.
const BLOCKS_PER_FILE: NonZeroU64 = NZU64!(4);
const FETCH_RETRY: Duration = Duration::from_millis(200);

type Schemes = ConstantProvider<Scheme, Epoch>;
type Shards = shards::Mailbox<Envelope, Code, Sha256, Peer>;
type Automaton = Marshaled<Context, Adapter, Envelope, Code, Sha256, Schemes, Rayon, Ending>;
type Origins =
    (Start<Scheme, Commitment, Arc<CodedBlock<Envelope, Code, Sha256>>>, Floor<Scheme, Commitment>);

pub enum Anchor {
    Genesis(Header),
    Final(Finalization),
}

pub struct Parts {
    pub host: Host,
    pub committee: Committee,
    /// Our place in the committee.
    pub index: usize,
    pub gate: Gate,
    pub pacer: Arc<Pacer>,
    pub progress: Arc<Progress>,
    pub attendance: Arc<Attendance>,
    pub app: Arc<dyn App>,
    pub scheme: Scheme,
    pub oracle: lookup::Oracle<Peer>,
    /// Starts the name of every partition.
    pub prefix: String,
    pub anchor: Anchor,
    pub kept: Vec<(Hash, Option<Arc<Block>>)>,
    pub last_height: LastHeight,
}

impl Parts {
    /// Runs until it is aborted, which ends every actor. Simplex starts on the signal that comes with the marshal.
    pub async fn run(
        self,
        context: Context,
        channels: Channels,
        ready: oneshot::Sender<(Marshal, oneshot::Sender<()>)>,
    ) {
        let (start, floor) = self.origins().await;
        let supply = self.start_supply(&context, channels.shards.0, channels.orders);
        let (shards_task, shards) = self.start_shards(&context, &supply, channels.shards.1);
        let (marshal_task, marshal) =
            self.start_marshal(&context, start, shards.clone(), supply.clone(), channels.block_repair).await;
        let (signal, signalled) = oneshot::channel();
        let _ = ready.send((marshal.clone(), signal));
        let screen = Arc::new(Screen::new(self.app.clone(), self.host.clone(), self.committee.faults()));
        let config = MarshaledConfig {
            application: Adapter {
                app: self.app.clone(),
                base: self.committee.base(),
                gate: self.gate.clone(),
                pacer: self.pacer.clone(),
                screen: screen.clone(),
                supply: supply.clone(),
                kept: self.kept.clone().into(),
            },
            marshal,
            shards,
            scheme_provider: self.schemes(),
            strategy: coder::coder(&context),
            epocher: Ending { base: self.committee.base(), last_height: self.last_height.clone() },
        };
        let automaton = Screened { inner: Marshaled::new(context.child("app"), config), screen };
        let channels = [channels.votes, channels.certificates, channels.certificate_repair];
        let simplex_task = context.child("simplex").spawn(|context| async {
            if signalled.await.is_err() {
                std::future::pending().await
            }
            self.run_simplex(context, automaton, floor, supply, channels).await
        });
        context
            .watch_over(vec![
                ("shard engine", shards_task),
                ("marshal", marshal_task),
                ("simplex", simplex_task),
            ])
            .await;
    }

    fn schemes(&self) -> Schemes {
        ConstantProvider::new(self.scheme.clone())
    }

    /// The network's own list would hold only the peers that we dial.
    fn peers(&self) -> StaticProvider<Peer> {
        StaticProvider::new(0, self.committee.peers().clone())
    }

    async fn origins(&self) -> Origins {
        match &self.anchor {
            Anchor::Final(finalization) => {
                (Start::Floor(finalization.clone()), Floor::Finalized(finalization.clone()))
            }
            Anchor::Genesis(header) => {
                let peers = self.committee.peers();
                let envelope = Envelope::genesis(header.clone(), peers[0].clone()).digested();
                let coding = coding_config_for_participants(peers.len() as u16);
                let block = CodedBlock::encode(envelope, coding, &Sequential).await;
                let floor = Floor::Genesis(block.commitment());
                (Start::Genesis(Arc::new(block)), floor)
            }
        }
    }

    fn start_supply(
        &self,
        context: &Context,
        shards: Sender,
        (orders, inbox): (Sender, Inbox),
    ) -> Arc<Supply> {
        let (host, committee, pacer) = (self.host.clone(), self.committee.clone(), self.pacer.clone());
        let supply = Arc::new(Supply::new(host, committee, self.index, pacer, [shards, orders]));
        let running = supply.clone();
        context.child("supply").spawn(|_| async move { running.run(inbox).await });
        supply
    }

    fn start_shards(&self, context: &Context, supply: &Arc<Supply>, inbox: Inbox) -> (Handle<()>, Shards) {
        let config = shards::Config {
            scheme_provider: self.schemes(),
            blocker: self.oracle.clone(),
            block_codec_config: self.committee.base(),
            strategy: coder::coder(context),
            mailbox_size: MAILBOX,
            peer_buffer_size: NZUsize!(4),
            records: NZUsize!(6),
            peer_provider: self.peers(),
        };
        let (engine, mailbox) =
            shards::Engine::<_, _, _, _, Code, Sha256, Envelope, _, _>::new(context.child("shards"), config);
        (engine.start((Dispatch(supply.clone()), Receipts { inbox, supply: supply.clone() })), mailbox)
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
        supply: Arc<Supply>,
        channel: (Sender, Inbox),
    ) -> (Handle<()>, Marshal) {
        let packed = for_blocks(context.child("packed"), &self.prefix).await;
        let seals = self.archive("seals", self.scheme.certificate_codec_config());
        let seals =
            prunable::Archive::init(packed.child("seals"), seals).await.expect("cannot open the seals");
        let blocks = self.archive("blocks", self.committee.base());
        let blocks =
            prunable::Archive::init(packed.child("blocks"), blocks).await.expect("cannot open the blocks");
        // The node's own data may have been put back to an earlier height.
        if let Some(height) = seals.last_index() {
            let seal: Option<Finalization> =
                seals.get(Identifier::Index(height)).await.expect("cannot read the seals");
            let block: Option<StoredCodedBlock<Envelope, Code, Sha256>> =
                blocks.get(Identifier::Index(height)).await.expect("cannot read the blocks");
            if let Some((seal, block)) = seal.zip(block) {
                self.progress.certificates().sealed(&block.inner().block.header, &seal);
            }
        }
        let config = marshal::Config {
            provider: self.schemes(),
            epocher: ENDLESS,
            start,
            partition_prefix: format!("{}-marshal", self.prefix),
            mailbox_size: MAILBOX,
            view_retention: ViewDelta::new(1),
            prunable_items_per_section: BLOCKS_PER_FILE,
            page_cache: page_cache(),
            replay_buffer: BUFFER_BYTES,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            block_codec_config: self.committee.base(),
            max_repair: NZUsize!(4),
            max_pending_acks: NZUsize!(1),
            strategy: Sequential,
        };
        let (actor, marshal, _) = marshal::core::Actor::<_, Variant, _, _, _, _, _>::init(
            packed.child("marshal"),
            seals,
            blocks,
            config,
        )
        .await;
        let config = marshal::resolver::p2p::Config {
            public_key: self.committee.peers()[self.index].clone(),
            peer_provider: self.peers(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX,
            fetch_timeout: NZDuration!(Timeouts::new(&self.committee).fetch),
            fetch_retry_delay: FETCH_RETRY,
            priority_requests: false,
            priority_responses: false,
        };
        let channel = (channel.0, Repairs::new(channel.1, self.app.clone()));
        let resolver = marshal::resolver::p2p::init(context.child("repair"), config, channel);
        let delivery = Delivery::new(self.host.clone(), self.committee.base(), self.progress.clone(), supply);
        let task = actor.start(delivery.clone(), shards, resolver);
        let (app, mailbox) = (self.app.clone(), marshal.clone());
        context.child("delivery").spawn(|_| delivery.run(app, mailbox));
        (task, marshal)
    }

    async fn run_simplex(
        self,
        context: Context,
        automaton: Screened<Automaton>,
        floor: Floor<Scheme, Commitment>,
        supply: Arc<Supply>,
        [votes, certificates, repair]: [(Sender, Inbox); 3],
    ) {
        let context = for_votes(context, &self.prefix).await.expect("cannot open the vote journal");
        let Self { host, committee, index, gate, pacer, progress, attendance, app, .. } = self;
        let timeouts = Timeouts::new(&committee);
        let observer = Observer {
            committee: committee.clone(),
            gate: gate.clone(),
            pacer: pacer.clone(),
            progress: progress.clone(),
            attendance: attendance.clone(),
            supply,
            app,
        };
        if matches!(floor, Floor::Genesis(_)) {
            observer.enter(1, false);
        }
        let config = simplex::Config {
            scheme: self.scheme,
            elector: RoundRobin::<Sha256>::default(),
            blocker: self.oracle,
            automaton: automaton.clone(),
            relay: automaton.inner.clone(),
            reporter: Reporters::from((automaton.inner, observer.clone())),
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
        let simulated = context.boot().map(|boot| (boot.clone(), committee.members()[index]));
        let context =
            context.child("engine").with_view_clock(pacer.clock.clone()).with_barrier(gate.barrier());
        let outlet =
            Outlet { inner: votes.0, gate: gate.clone(), committee: committee.clone(), observer: simulated };
        let inlet = Inlet {
            inner: votes.1,
            committee: committee.clone(),
            progress: progress.clone(),
            attendance: attendance.clone(),
        };
        let (sender, inbox) = certificates;
        let arrivals = Arrivals { inbox, committee: committee.clone(), pacer: pacer.clone(), progress };
        let relay =
            Relay { sender, host: host.clone(), committee, index, gate, pacer, attendance, sent: [0; 3] };
        let mut engine =
            simplex::Engine::new(context, config).start((outlet, inlet), (relay, arrivals), repair);
        while host.timeout(observer.pacer.timeouts().grace / 4, &mut engine).await.is_none() {
            observer.end_if_leaderless();
        }
    }
}
