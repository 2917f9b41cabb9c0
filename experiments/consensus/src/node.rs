//! Wiring: p2p, block dissemination, marshal (ordering, backfill) and simplex.

use crate::{
    Bls, Opts, Pk, Signing,
    app::{App, Coded, CodedBody, Log, PlainBody, Rs, Watch},
    fanout::Fanout,
    gate::Gated,
    millis,
    pace::{Paced, Slots},
};
use bytes::Bytes;
use commonware_broadcast::buffered;
use commonware_codec::Decode;
use commonware_consensus::{
    Reporters,
    marshal::{
        self, Start,
        coding::{self, Coding, shards, types::CodedBlock},
        standard::{Inline, Standard},
    },
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipBudget, SkipPolicy},
        elector::RoundRobin,
        types::{Context, Finalization},
    },
    types::{Epoch, FixedEpocher, Height, Round, View, ViewDelta},
};
use commonware_cryptography::{
    ChaCha20Poly1305, Committable, Digest, Digested, Digestible, Sha256, Signer,
    bls12381::primitives::{
        group::Private,
        ops,
        variant::{MinSig, Variant},
    },
    certificate::{ConstantProvider, Verifier},
    ed25519, sha256,
};
use commonware_p2p::{
    Address, AddressableManager, CheckedSender, Ingress, LimitedSender, Recipients, authenticated::lookup,
};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Handle, Metrics, Network, Quota, Resolver, Spawner, Storage,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::{archive::prunable, translator::EightCap};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{
    Hostname, NZDuration, NZU32, NZU64, NZUsize,
    ordered::{BiMap, Map},
};
use futures::{StreamExt, channel::mpsc};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use std::{
    marker::PhantomData,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, UNIX_EPOCH},
};

pub const NAMESPACE: &[u8] = b"consensus-spike";

/// Identity keys in participant order, each one's BLS key, and the public committee.
pub fn keys<V: Variant>(n: usize) -> (Vec<ed25519::PrivateKey>, Vec<Private>, BiMap<Pk, V::Public>) {
    let mut ids: Vec<_> = (0..n as u64).map(ed25519::PrivateKey::from_seed).collect();
    ids.sort_by_cached_key(|k| k.public_key());
    let mut rng = StdRng::seed_from_u64(7);
    let (secret, public): (Vec<_>, Vec<_>) = (0..n).map(|_| ops::keypair::<_, V>(&mut rng)).unzip();
    let pairs: Vec<_> = ids.iter().map(|k| k.public_key()).zip(public).collect();
    (ids, secret, pairs.try_into().expect("distinct keys"))
}

fn archive<C>(name: &str, pages: &CacheRef, codec_config: C) -> prunable::Config<EightCap, C> {
    prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-meta"),
        key_partition: format!("{name}-key"),
        key_page_cache: pages.clone(),
        value_partition: format!("{name}-value"),
        compression: None,
        codec_config,
        // One block a file keeps hundreds of nodes within a small disk. Not a production value.
        items_per_section: NZU64!(1),
        key_write_buffer: NZUsize!(16 << 10),
        value_write_buffer: NZUsize!(64 << 10),
        replay_buffer: NZUsize!(64 << 10),
    }
}

macro_rules! node {
    ($name:ident, $body:ident, $payload:ty, $variant:ty, $empty:expr, $genesis:expr, $buffer:expr, $automaton:expr) => {
        pub async fn $name<E>(rt: E, o: Opts) -> Handle<()>
        where
            E: Spawner + Clock + CryptoRng + Network + Resolver + Metrics + Storage,
        {
            let (ids, secrets, committee) = keys::<MinSig>(o.n);
            let me = ids[o.index].public_key();
            let inner = Bls::signer(NAMESPACE, committee, secrets[o.index].clone()).expect("member");
            let scheme = Gated { inner, first_view: Arc::new(AtomicU64::new(o.first_view)) };
            let provider = ConstantProvider::<Signing, Epoch>::new(scheme.clone());
            let (clock, index) = (rt.child("log"), o.index);
            let log: Log = Arc::new(move |line| println!("{} {index} {line}", millis(clock.current())));

            let address = |i: usize| match o.peers.is_empty() {
                true => SocketAddr::from(([127, 0, 0, 1], o.port + i as u16)),
                false => o.peers[i],
            };
            let listen = match o.peers.is_empty() {
                true => address(o.index),
                false => SocketAddr::from(([0, 0, 0, 0], address(o.index).port())),
            };
            let handshake = Sake {
                signer: ids[o.index].clone(),
                synchrony_bound: Duration::from_secs(5),
                max_handshake_age: Duration::from_secs(10),
                version: sake::Version::V1,
            };
            let mut p2p = lookup::Config::recommended(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                NAMESPACE,
                listen,
                NZUsize!(o.n),
                marshal::max_payload_size::<$variant, Signing>(o.n as u32, &o.body) as u32 + 1024,
                NZUsize!(o.mailbox),
            );
            p2p.allow_private_ips = true;
            p2p.allow_dns = false;
            p2p.tracked_peer_sets = NZUsize!(1);
            // Many peers share an address here.
            p2p.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(2048));
            p2p.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(2048));
            if o.dial_ms > 0 {
                p2p.dial_frequency = Duration::from_millis(o.dial_ms);
                p2p.peer_connection_cooldown = Duration::from_millis(o.cooldown_ms);
            }
            p2p.handshake_timeout = Duration::from_millis(o.handshake_ms);
            p2p.ping_frequency = Duration::from_millis(o.ping_ms);
            let (mut network, mut oracle) = lookup::Network::new(rt.child("p2p"), p2p);
            // With DNS off, a peer whose ingress is a name is accepted but never dialed.
            let entry = |i: usize| match o.one_dialer && (i < o.index) == ((i + o.index) % 2 == 0) {
                true => {
                    let host = Hostname::new("never.invalid").expect("host name");
                    Address::Asymmetric { ingress: Ingress::Dns { host, port: 1 }, egress: address(i) }
                }
                false => address(i).into(),
            };
            let peers: Vec<(Pk, Address)> =
                ids.iter().enumerate().map(|(i, k)| (k.public_key(), entry(i))).collect();
            oracle.track(0, Map::try_from(peers).expect("distinct peers"));
            let [votes, certificates, repair, blocks, backfill] =
                [0, 1, 2, 3, 4].map(|channel| network.register(channel, Quota::per_second(NZU32!(o.quota))));
            network.start();
            let spread = |k: usize| ids[(o.index + 1 + k * (o.n - 1) / o.cert_fanout) % o.n].public_key();
            let few = (o.cert_fanout > 0).then(|| (0..o.cert_fanout).map(spread).collect());
            let certificates = (Fanout { inner: certificates.0, few }, certificates.1);
            if !o.simulated {
                // Log the number of authenticated peers when it changes.
                let (mut probe, log, metrics) = (backfill.0.clone(), log.clone(), o.metrics.clone());
                rt.child("mesh").spawn(move |rt| async move {
                    let mut last = usize::MAX;
                    for tick in 1u64.. {
                        let count = probe.check(Recipients::All).map_or(0, |c| c.recipients().len());
                        if std::mem::replace(&mut last, count) != count {
                            log(format!("peers {count}"));
                        }
                        if let Some(path) = metrics.as_ref().filter(|_| tick % 20 == 0) {
                            std::fs::write(path, rt.encode()).expect("write metrics");
                        }
                        rt.sleep(Duration::from_secs(1)).await;
                    }
                });
            }

            let pages = CacheRef::new(page_size(4096), NZUsize!(64));
            let part = |name: &str| format!("n{index}-{name}");
            let unbounded = Signing::certificate_codec_config_unbounded();
            let finals =
                prunable::Archive::init(rt.child("finals"), archive(&part("finals"), &pages, unbounded));
            let finals = finals.await.expect("certificate archive");
            let bodies =
                prunable::Archive::init(rt.child("bodies"), archive(&part("bodies"), &pages, o.body));
            let bodies = bodies.await.expect("block archive");

            // `Commitment::EMPTY` and `default()` encode but do not decode: use a real coding config.
            let empty: $payload = $empty;
            let genesis = $body {
                context: Context {
                    round: Round::zero(),
                    leader: ids[0].public_key(),
                    parent: (View::zero(), empty),
                },
                parent: sha256::Digest::EMPTY,
                height: Height::zero(),
                time: 0,
                body: Bytes::new(),
            };
            let digest = genesis.digest();
            let (genesis, genesis_id) = $genesis(Digested::precomputed(genesis, digest), o.n).await;
            // A snapshot start hands the same certificate to marshal and to simplex.
            let (start, floor) = match &o.floor {
                None => (Start::Genesis(genesis), Floor::Genesis(genesis_id)),
                Some(path) => {
                    let raw = Bytes::from(std::fs::read(path).expect("floor file"));
                    let f = Finalization::<Signing, $payload>::decode_cfg(
                        raw,
                        &scheme.certificate_codec_config(),
                    );
                    let f = f.expect("floor certificate");
                    (Start::Floor(f.clone()), Floor::Finalized(f))
                }
            };

            let epocher = FixedEpocher::new(NZU64!(1 << 40));
            let config = marshal::Config {
                provider: provider.clone(),
                epocher: epocher.clone(),
                start,
                partition_prefix: part("marshal"),
                mailbox_size: NZUsize!(1024),
                view_retention: ViewDelta::new(1),
                prunable_items_per_section: NZU64!(1),
                page_cache: pages.clone(),
                replay_buffer: NZUsize!(64 << 10),
                key_write_buffer: NZUsize!(16 << 10),
                value_write_buffer: NZUsize!(64 << 10),
                block_codec_config: o.body,
                max_repair: NZUsize!(8),
                max_pending_acks: NZUsize!(1),
                strategy: Sequential,
            };
            let (actor, mailbox, _) = marshal::core::Actor::<_, $variant, _, _, _, _, _>::init(
                rt.child("marshal"),
                finals,
                bodies,
                config,
            )
            .await;
            let config = marshal::resolver::p2p::Config {
                public_key: me.clone(),
                peer_provider: oracle.clone(),
                blocker: oracle.clone(),
                mailbox_size: NZUsize!(1024),
                fetch_timeout: NZDuration!(Duration::from_secs(3)),
                fetch_retry_delay: Duration::from_millis(100),
                priority_requests: false,
                priority_responses: false,
            };
            let resolver = marshal::resolver::p2p::init(rt.child("backfill"), config, backfill);
            let (engine, buffer) = $buffer(rt.child("buffer"), &me, &oracle, &provider, o.body);
            engine.start(blocks);

            let slots = Slots::default();
            let (delivered, mut heights) = mpsc::unbounded();
            let app = App::<$body> {
                opts: o.clone(),
                me,
                log: log.clone(),
                delivered,
                slots: slots.clone(),
                block: PhantomData,
            };
            actor.start(app.clone(), buffer.clone(), resolver);
            let (pruner, keep) = (mailbox.clone(), o.keep);
            rt.child("prune").spawn(move |_| async move {
                while let Some(height) = heights.next().await {
                    pruner.prune(Height::new(height.saturating_sub(keep)));
                }
            });

            let automaton = $automaton(rt.child("app"), app, mailbox, buffer, provider, epocher);
            let watch = Watch { opts: o.clone(), log: log.clone(), payload: PhantomData };
            let config = simplex::Config {
                scheme,
                elector: RoundRobin::<Sha256>::default(),
                blocker: oracle,
                automaton: Paced { inner: automaton.clone(), rt: Arc::new(rt.child("pace")), slots },
                relay: automaton.clone(),
                reporter: Reporters::from((automaton, watch)),
                track_historical_votes: true,
                strategy: Sequential,
                partition: part("simplex"),
                mailbox_size: NZUsize!(1024),
                epoch: Epoch::zero(),
                floor,
                replay_buffer: NZUsize!(64 << 10),
                write_buffer: NZUsize!(16 << 10),
                page_cache: pages,
                leader_timeout: Duration::from_millis(o.leader_ms),
                certification_timeout: Duration::from_millis(o.certify_ms),
                timeout_retry: Duration::from_millis(o.retry_ms),
                view_retention: ViewDelta::new(8),
                skip: SkipPolicy::Enabled {
                    timeout: Duration::from_millis(o.skip_ms),
                    budget: SkipBudget::Participants,
                },
                fetch_timeout: NZDuration!(Duration::from_secs(2)),
                fetch_retry_delay: Duration::from_millis(100),
                forward: ForwardPolicy::Disabled,
            };
            log("up".into());
            // Run no view timers while the mesh is given time to connect.
            rt.sleep_until(UNIX_EPOCH + Duration::from_millis(o.start_ms.saturating_sub(1000))).await;
            simplex::Engine::new(rt.child("simplex"), config).start(votes, certificates, repair)
        }
    };
}

type Oracle = lookup::Oracle<Pk>;
type Schemes = ConstantProvider<Signing, Epoch>;

node!(
    coded,
    CodedBody,
    Coded,
    Coding<CodedBody, Rs, Sha256, Pk>,
    {
        let zero = sha256::Digest::EMPTY;
        Coded::from((zero, zero, zero, coding::types::coding_config_for_participants(4)))
    },
    |block, n: usize| async move {
        let config = coding::types::coding_config_for_participants(n as u16);
        let block = CodedBlock::<CodedBody, Rs, Sha256>::encode(block, config, &Sequential).await;
        let id = block.commitment();
        (Arc::new(block), id)
    },
    |rt, _: &Pk, oracle: &Oracle, schemes: &Schemes, body| {
        let config = shards::Config {
            scheme_provider: schemes.clone(),
            blocker: oracle.clone(),
            block_codec_config: body,
            strategy: Sequential,
            mailbox_size: NZUsize!(1024),
            peer_buffer_size: NZUsize!(4),
            records: NZUsize!(6),
            peer_provider: oracle.clone(),
        };
        shards::Engine::<_, _, _, _, Rs, Sha256, CodedBody, _, _>::new(rt, config)
    },
    |rt, application, marshal, shards, scheme_provider, epocher| {
        let config = coding::MarshaledConfig { application, marshal, shards, scheme_provider, strategy: Sequential, epocher };
        coding::Marshaled::new(rt, config)
    }
);

node!(
    plain,
    PlainBody,
    sha256::Digest,
    Standard<PlainBody>,
    sha256::Digest::EMPTY,
    |block: Digested<PlainBody>, _| async move {
        let id = block.digest();
        (block, id)
    },
    |rt, me: &Pk, oracle: &Oracle, _: &Schemes, body| {
        let config = buffered::Config {
            public_key: me.clone(),
            mailbox_size: NZUsize!(1024),
            deque_size: 1,
            priority: false,
            codec_config: body,
            peer_provider: oracle.clone(),
            strategy: Sequential,
        };
        buffered::Engine::new(rt, config)
    },
    |rt, app, marshal, _, _, epocher| Inline::new(rt, app, marshal, epocher)
);
