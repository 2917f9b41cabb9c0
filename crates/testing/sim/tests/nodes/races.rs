//! Orders of events that the seeded simulation came upon, set up on purpose.

use futures::{FutureExt, future::BoxFuture};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    task::{Context, Poll, Wake, Waker},
    thread,
    time::Duration,
};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_consensus::{Ancestors, App, Wait};
use stepwise_engine::State;
use stepwise_host::Host;
use stepwise_node::{Node, Reply, Role, Unavailable, Upstream, Validator};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, keys, member, simulate, simulate_on};
use stepwise_types::{
    Height, Protocol, RosterChange, SecretKey, Transaction,
    governance::{Action, Message},
};

const SECOND: Duration = Duration::from_secs(1);

/// For how long a node may answer without news, at this block time.
const STALE_AFTER: Duration = Duration::from_secs(15);

/// Starts a follower on `folders`, with one upstream node.
fn follow(cluster: &Cluster, folders: &Folders, peer: Arc<dyn Source>) -> Node {
    follow_all(cluster, folders, vec![peer])
}

fn follow_all(cluster: &Cluster, folders: &Folders, peers: Vec<Arc<dyn Source>>) -> Node {
    let upstream = peers.into_iter().map(|peer| Arc::new(Ready(peer)) as _).collect();
    let host = cluster.sim.machine().boot();
    let node = Node::new(host.clone(), cluster.genesis.clone(), None, folders.storage());
    let running = node.clone();
    host.spawn("node", async move { running.run(Role::Follower(upstream)).await });
    node
}

/// Hands `node` the blocks after `from`, as consensus would.
async fn deliver(cluster: &Cluster, node: &Node, from: Height, tip: Height) {
    let history = cluster.node(0).history().unwrap();
    for height in from + 1..=tip {
        let (block, seal) = (history.block(height).unwrap().unwrap(), history.seal(height).unwrap());
        node.finalized(Arc::new(block), seal).await;
    }
}

/// A peer whose first answer is a slow "pruned".
struct Late {
    host: Host,
    node: Node,
    has_answered: AtomicBool,
}

impl Source for Late {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            if self.has_answered.swap(true, Ordering::Relaxed) {
                return Ok(self.node.answer(request).await);
            }
            self.host.sleep(BLOCK_TIME).await;
            Ok(Response::Pruned)
        }
        .boxed()
    }

    fn name(&self) -> String {
        "late".to_owned()
    }
}

/// A peer on a bad line. It gives its tip once, and the blocks up to that tip only after `hang`.
/// Nothing else but attestations gets through until the line is mended.
struct Fading {
    host: Host,
    node: Node,
    hang: Duration,
    /// The tip that it gave, and when.
    told: OnceLock<(Height, Duration)>,
    is_mended: AtomicBool,
}

impl Source for Fading {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            match (self.node.answer(request).await, self.told.get()) {
                (answer, _) if self.is_mended.load(Ordering::Relaxed) => Ok(answer),
                (answer @ Response::Attestations(_), _) => Ok(answer),
                (Response::Tip(Some(tip)), None) => {
                    self.told.set((tip.header.height, self.host.elapsed())).unwrap();
                    Ok(Response::Tip(Some(tip)))
                }
                (Response::Headers(mut headers), Some(&(tip, _))) if headers[0].0.height <= tip => {
                    headers.retain(|(header, _)| header.height <= tip);
                    Ok(Response::Headers(headers))
                }
                (piece @ Response::Piece(_), Some(&(_, told))) => {
                    self.host.sleep((told + self.hang).saturating_sub(self.host.elapsed())).await;
                    Ok(piece)
                }
                _ => Err(SourceError("the line is down".to_owned())),
            }
        }
        .boxed()
    }

    fn name(&self) -> String {
        "fading".to_owned()
    }
}

/// A source that always says that it is up to date.
struct Ready(Arc<dyn Source>);

impl Source for Ready {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        self.0.ask(request)
    }

    fn name(&self) -> String {
        self.0.name()
    }
}

impl Upstream for Ready {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async { Ok(()) }.boxed()
    }

    fn submit(&self, _: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        unreachable!("no client uses the follower")
    }

    fn govern(&self, _: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        unreachable!("no client uses the follower")
    }
}

#[test]
fn a_state_is_kept_when_the_pruned_blocks_have_come_another_way() {
    simulate(1, async |cluster| {
        let (old, from) = (cluster.sites[0].folders.copy(), cluster.height(0).unwrap());
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        // No later state will be offered.
        cluster.crash(2).await;
        cluster.crash(3).await;
        cluster.pass(BLOCK_TIME).await;

        let (host, tip) = (cluster.host().clone(), cluster.height(0).unwrap());
        let peer = Late { host, node: cluster.node(0), has_answered: AtomicBool::new(false) };
        let node = follow(cluster, &old, Arc::new(peer));
        cluster.pass(BLOCK_TIME / 2).await;
        deliver(cluster, &node, from, tip).await;
        cluster.until("served", || node.serving().is_ok_and(|state| state.height() == tip)).await;
    });
}

/// A peer that gives a node's answers as they are.
struct Passing(Node);

impl Source for Passing {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move { Ok(self.0.answer(request).await) }.boxed()
    }

    fn name(&self) -> String {
        "passing".to_owned()
    }
}

/// A follower's only upstream node is an old home that claims to be ready. The chain was founded on `protocol`.
/// The follower is empty, unless it `lags`.
fn takes_a_liars_given_up_blocks(protocol: Protocol, lags: bool) -> bool {
    let mut takes = false;
    simulate_on(protocol, 4, 1, async |cluster| {
        let all = crate::branches::FOUNDERS;
        if lags {
            cluster.reach(2, all).await;
        }
        cluster.crash_all(all).await;
        let (folders, kept) =
            if lags { (cluster.sites[3].folders.copy(), 5) } else { (Folders::default(), 0) };
        let backups = Vec::from_iter(all.iter().map(|&index| cluster.back_up(index)));
        cluster.start_all(all).await;
        cluster.reach(10, all).await;
        cluster.crash(3).await;
        let old = cluster.add(cluster.sites[3].folders.copy());
        crate::branches::go_back(cluster, all, &backups).await;
        cluster.sites[old].settings.upstream = Vec::new();
        cluster.start(old).await;
        let node = follow(cluster, &folders, Arc::new(Passing(cluster.node(old))));
        cluster.pass(20 * BLOCK_TIME).await;
        takes = *node.heights().borrow() > kept;
    });
    takes
}

#[test]
fn an_old_home_that_claims_to_be_ready_gives_a_follower_no_block() {
    assert!(!takes_a_liars_given_up_blocks(Protocol::newest(), false));
    assert!(!takes_a_liars_given_up_blocks(Protocol::newest(), true));
}

#[test]
fn a_liar_gives_an_empty_follower_no_given_up_block_on_a_chain_of_0_8_0() {
    assert!(!takes_a_liars_given_up_blocks(Protocol::numbered(5).unwrap(), false), "it took given-up blocks");
}

#[test]
#[should_panic(expected = "known issue: it took given-up blocks")]
fn known_issue_a_liar_gives_a_follower_whose_blocks_are_below_protocol_6_no_given_up_block() {
    let takes = takes_a_liars_given_up_blocks(Protocol::numbered(5).unwrap(), true);
    assert!(!takes, "known issue: it took given-up blocks");
}

/// A peer that knows the tip, but has pruned its blocks and lost its state.
struct Emptied(Node);

impl Source for Emptied {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            Ok(match self.0.answer(request).await {
                Response::Headers(_) | Response::Piece(_) => Response::Pruned,
                Response::Offer(_) => Response::Unavailable,
                answer => answer,
            })
        }
        .boxed()
    }

    fn name(&self) -> String {
        "emptied".to_owned()
    }
}

#[test]
fn a_node_keeps_its_state_for_a_recovery_while_no_peer_offers_a_later_one() {
    simulate(1, async |cluster| {
        cluster.traffic(2, &[0, 1, 2, 3]).await;
        let old = cluster.sites[0].folders.copy();
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        let node = follow(cluster, &old, Arc::new(Emptied(cluster.node(0))));
        cluster.pass(2 * STALE_AFTER).await;
        assert!(node.serving().is_err());
        assert!(node.testify().await.is_ok_and(|testimony| testimony.last.is_some()));
    });
}

/// A peer that has pruned its blocks, and offers its state. It serves that only once it is mended.
struct Withholding(Node, AtomicBool);

impl Source for Withholding {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            Ok(match request {
                Request::Headers { .. } => Response::Pruned,
                _ if request.is_bulk() && !self.1.load(Ordering::Relaxed) => Response::Unavailable,
                _ => self.0.answer(request).await,
            })
        }
        .boxed()
    }

    fn name(&self) -> String {
        "withholding".to_owned()
    }
}

#[test]
fn a_node_keeps_its_state_for_a_recovery_until_a_lone_peer_has_served_a_later_one() {
    simulate(1, async |cluster| {
        cluster.traffic(2, &[0, 1, 2, 3]).await;
        let old = cluster.sites[0].folders.copy();
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        let holder = Arc::new(Withholding(cluster.node(0), false.into()));
        let [one, two] = [1, 2].map(|index| Arc::new(Emptied(cluster.node(index))));
        let node = follow_all(cluster, &old, vec![holder.clone(), one, two]);
        cluster.pass(2 * STALE_AFTER).await;
        assert!(node.serving().is_err());
        assert!(node.testify().await.is_ok_and(|testimony| testimony.last.is_some()));
        let before = *node.heights().borrow();
        holder.1.store(true, Ordering::Relaxed);
        cluster.until("took the state", || *node.heights().borrow() > before).await;
    });
}

/// A node hears of a tip, and its fetch of those blocks hangs while the chain moves on. Gives the last
/// moment at which it answered, counted from that tip. With `is_overtaken`, consensus brings the blocks at once.
fn last_answer_after_a_hung_fetch(hang: Duration, is_overtaken: bool) -> Option<Duration> {
    let mut last = None;
    simulate(1, async |cluster| {
        let (old, from) = (cluster.sites[0].folders.copy(), cluster.height(0).unwrap());
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        let (host, (told, is_mended)) = (cluster.host().clone(), Default::default());
        let peer = Arc::new(Fading { host, node: cluster.node(0), hang, told, is_mended });
        let node = follow(cluster, &old, peer.clone());
        cluster.until("asked for the tip", || peer.told.get().is_some()).await;
        let (tip, told) = *peer.told.get().unwrap();
        if is_overtaken {
            cluster.pass(BLOCK_TIME / 10).await;
            deliver(cluster, &node, from, tip).await;
        }
        while cluster.host().elapsed() < told + hang + 2 * STALE_AFTER {
            cluster.pass(BLOCK_TIME / 20).await;
            last = node.serving().ok().map(|_| cluster.host().elapsed() - told).or(last);
        }
        assert_eq!(*node.heights().borrow(), tip);

        peer.is_mended.store(true, Ordering::Relaxed);
        let now = cluster.height(0).unwrap();
        cluster.until("served", || node.serving().is_ok()).await;
        assert!(node.serving().unwrap().height() >= now && now > tip + 10);
    });
    last
}

#[test]
fn a_node_does_not_answer_from_a_tip_that_grew_old_while_its_fetch_hung() {
    assert_eq!(last_answer_after_a_hung_fetch(35 * SECOND, false), None);
}

#[test]
fn a_shorter_hang_does_not_lengthen_the_time_for_which_a_node_answers() {
    let last = last_answer_after_a_hung_fetch(7 * SECOND, true).expect("the tip is fresh enough");
    assert!(last < STALE_AFTER + SECOND, "it answered {last:?} after its last news");
}

#[test]
fn commits_that_overtake_a_verification_at_any_point_leave_its_verdict() {
    for polls in 0..8 {
        simulate(13, async |cluster| {
            let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
            cluster.sim.partition(&machines[..3], &machines[3..]);
            cluster.pass(BLOCK_TIME).await;
            let (node, ahead, held) = (cluster.node(3), cluster.node(0), cluster.height(3).unwrap());
            cluster.reach(held + 5, &[0, 1, 2]).await;
            let history = ahead.history().unwrap();
            let block = |distance: u64| Arc::new(history.block(held + distance).unwrap().unwrap());

            let ancestors = Ancestors::from_blocks([4, 3, 2, 1].map(block).into());
            let verdict = node.verify(block(5), ancestors).shared();
            for _ in 0..polls {
                verdict.clone().now_or_never();
                cluster.pass(BLOCK_TIME / 20).await;
            }
            for distance in 1..=3 {
                node.finalized(block(distance), history.seal(held + distance).unwrap()).await;
            }
            let what = format!("a verdict after {polls} polls");
            cluster.until(&what, || verdict.clone().now_or_never() == Some(true)).await;
        });
    }
}

#[test]
fn a_rival_that_pushes_out_the_parent_at_any_point_leaves_the_verdict() {
    for polls in 0..10 {
        simulate(14, async |cluster| {
            let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
            cluster.sim.partition(&machines[..2], &machines[2..]);
            cluster.pass(2 * BLOCK_TIME).await;
            let (node, held) = (cluster.node(3), cluster.node(3).serving().unwrap());
            let child = |parent: &State, late_ms: u64| {
                let time_ms = parent.header().time_ms + BLOCK_TIME.as_millis() as u64 + late_ms;
                parent.draft().unwrap().propose(0, time_ms, Vec::new(), Vec::new(), &|| true).unwrap()
            };
            let rival = |late_ms| {
                node.verify(Arc::new(child(&held, late_ms).block), Ancestors::from_blocks(Vec::new()))
            };
            for late_ms in 1..=5 {
                assert!(rival(late_ms).await);
            }

            let parent = child(&held, 6);
            let block = Arc::new(child(&parent.applied.state, 0).block);
            let verdict = node.verify(block, Ancestors::from_blocks(vec![Arc::new(parent.block)])).shared();
            for _ in 0..polls {
                verdict.clone().now_or_never();
                cluster.pass(BLOCK_TIME / 20).await;
            }
            assert!(rival(7).await);
            let what = format!("a verdict after {polls} polls");
            cluster.until(&what, || verdict.clone().now_or_never() == Some(true)).await;
        });
    }
}

/// Asks a node for its condition from another thread, at the moment that it announces a height.
struct Listener {
    node: Node,
    was_woken: AtomicBool,
}

impl Wake for Listener {
    fn wake(self: Arc<Self>) {
        let (node, (answer, answered)) = (self.node.clone(), mpsc::channel());
        // These need the lock on what consensus reports, and the lifecycle's.
        let asking = thread::spawn(move || answer.send((node.is_rejoining(), node.validators())));
        answered.recv_timeout(60 * SECOND).expect("the condition is not locked during an announcement");
        // The simulation must not end while that thread still holds the node.
        asking.join().unwrap().unwrap();
        self.was_woken.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_validator_without_a_seat_announces_that_with_no_lock_held() {
    simulate(1, async |cluster| {
        cluster.crash(3).await;
        let (site, [.., keys]) = (&cluster.sites[3], keys());
        let host = site.machine.boot();
        let (network, links) = cluster.connect(&host, 3).await;
        let stranger = Some(member().public());
        let node = Node::new(host, cluster.genesis.clone(), stranger, site.folders.storage());
        let role = Role::Validator(Box::new(Validator {
            keys,
            network,
            links,
            failed_runs: 0,
            keeps_protocol: false,
            clock_memory: site.machine.clock_memory(),
            witness_clock: None,
        }));

        let listener = Arc::new(Listener { node: node.clone(), was_woken: AtomicBool::new(false) });
        let waker = Waker::from(listener.clone());
        let mut run = node.run(role).boxed_local();
        let has_no_seat = || matches!(node.serving(), Err(Unavailable::Waiting(Wait::NoSeat, _)));
        std::future::poll_fn(|context| {
            let mut heights = node.heights();
            let mut changed = heights.changed().boxed();
            assert!(changed.poll_unpin(&mut Context::from_waker(&waker)).is_pending());
            assert!(run.poll_unpin(context).is_pending());
            if has_no_seat() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        assert!(listener.was_woken.load(Ordering::Relaxed));
    });
}

#[test]
fn an_epochs_last_block_that_comes_without_its_seal_waits_for_the_peers_and_halts_nothing() {
    simulate(9, async |cluster| {
        let (first, added) = (cluster.height(0).unwrap() + 9, SecretKey::from_seed([9; 32]).public());
        let change = RosterChange { height: first, add_operators: vec![added], ..RosterChange::default() };
        cluster.decide(Action::Roster(change)).await;
        cluster.reach(first - 2, &[3]).await;
        let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
        cluster.sim.partition(&machines[..3], &machines[3..]);
        cluster.reach(first, &[0, 1, 2]).await;
        assert_eq!(cluster.node(0).health().epoch.number, 1);

        let (node, last) =
            (cluster.node(3), cluster.node(0).history().unwrap().block(first - 1).unwrap().unwrap());
        assert!(cluster.host().timeout(SECOND, node.finalized(Arc::new(last), None)).await.is_none());
        assert_eq!(node.serving().map(|state| state.height()), Ok(first - 2));
        cluster.sim.heal();
        cluster.settle(&[0, 3]).await;
    });
}
