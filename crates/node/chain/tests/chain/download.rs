//! State sync, leases and differences.

use futures::future::BoxFuture;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};
use stepwise_chain::{
    Data, Error, Options, Part, Peers, Request, Response, Retention, Server, Snapshot, Source, SourceError,
};
use stepwise_engine::{State, item};
use stepwise_fixtures::chain::{
    CHAIN, LAST, MIGRATING, Machine, RUNTIMES, Target, advance, assert_state, garbling, honest, peer, peers,
    silent, simulate, unadopted_with,
};
use stepwise_host::Host;
use stepwise_state::{Disk, Range};
use stepwise_types::{Genesis, Height, encode};
use tempfile::TempDir;

const STATE_BYTES: u64 = 4_800_000;

async fn sync(peers: &Peers, data: &Data) -> Result<State, Error> {
    peers.sync(data, &|_| {}).await
}

/// An honest peer that counts the bytes of its chunks, and loses its lease after `limit` of them.
pub fn metered(host: &Host, data: &Data, limit: u64) -> (Arc<dyn Source>, Arc<AtomicU64>) {
    let sent = Arc::new(AtomicU64::new(0));
    let counter = sent.clone();
    let conduct = move |_: &Request, response| match response {
        Response::Chunk(_) if counter.load(Relaxed) >= limit => Some(Response::Unavailable),
        Response::Chunk(ref chunk) => {
            counter.fetch_add(encode(chunk).len() as u64, Relaxed);
            Some(response)
        }
        _ => Some(response),
    };
    (peer(host, data, conduct), sent)
}

#[test]
fn an_empty_node_syncs_from_several_peers_and_follows_to_the_end() {
    for height in [0, 1, MIGRATING] {
        let (source, machine) = (Machine::at(height).open().unwrap(), Machine::default());
        simulate(height, async |host| {
            let (sources, sent): (Vec<_>, Vec<_>) = (0..3).map(|_| metered(host, &source, u64::MAX)).unzip();
            assert_state(&sync(&peers(host, sources), &machine.open().unwrap()).await.unwrap(), height);
            assert!(sent.iter().all(|sent| sent.load(Relaxed) > 0));
        });
        let data = machine.open().unwrap();
        data.store().unwrap().audit().unwrap();
        advance(&data, (height + 20).min(LAST)).unwrap();
    }
}

#[test]
fn a_synced_node_can_serve_the_next() {
    let source = Machine::at(MIGRATING).open().unwrap();
    let [second, third] = [(); 2].map(|()| Machine::default().open().unwrap());
    simulate(0, async |host| {
        sync(&peers(host, [honest(host, &source)]), &second).await.unwrap();
        assert_state(&sync(&peers(host, [honest(host, &second)]), &third).await.unwrap(), MIGRATING);
    });
}

#[test]
fn a_synced_node_holds_the_recent_blocks_that_its_peers_still_have() {
    let source = Machine::at(MIGRATING).open().unwrap();
    for first in [1, 5, 60, MIGRATING + 1] {
        let machine = Machine::default();
        simulate(first, async |host| {
            let pruning = peer(host, &source, move |request: &Request, response| match request {
                Request::Piece { part: Part::Body, height, .. } if *height < first => Some(Response::Pruned),
                _ => Some(response),
            });
            sync(&peers(host, [pruning]), &machine.open().unwrap()).await.unwrap();
        });
        machine.history.crash(first);
        let history = machine.open().unwrap().history();
        assert_eq!(history.first(), (first <= MIGRATING).then_some(first));
        assert_eq!(history.header(0).unwrap().is_some(), first == 1);
        for height in first..=MIGRATING {
            assert_eq!(history.block(height).unwrap().unwrap(), CHAIN.block(height).0);
            assert_eq!(history.receipts(height).unwrap(), source.history().receipts(height).unwrap());
        }
    }
}

#[test]
fn an_old_disk_fetches_only_what_changed_unless_it_lacks_the_room() {
    let source = Machine::at(100).open().unwrap();
    for has_room in [true, false] {
        let machine = Machine::at(1);
        machine.state.set_capacity((!has_room).then(|| machine.state.used_bytes() * 11 / 10));
        simulate(0, async |host| {
            let (source, sent) = metered(host, &source, u64::MAX);
            assert_state(&sync(&peers(host, [source]), &machine.open().unwrap()).await.unwrap(), 100);
            assert_eq!(sent.load(Relaxed) < STATE_BYTES / 10, has_room);
        });
    }
}

#[test]
fn a_download_waits_for_a_reader_of_the_state_that_it_has_removed() {
    let (source, machine) = (Machine::at(100).open().unwrap(), Machine::at(1));
    machine.state.set_capacity(Some(machine.state.used_bytes() * 11 / 10));
    simulate(0, async |host| {
        let (peers, data) = (peers(host, [metered(host, &source, u64::MAX).0]), machine.open().unwrap());
        let reader = data.store().unwrap();
        for _ in 0..2 {
            let error = peers.sync(&data, &|_| {}).await.err();
            assert!(matches!(error, Some(Error::Retry(_))), "{error:?}");
        }
        drop(reader);
        assert_state(&sync(&peers, &data).await.unwrap(), 100);
    });
}

#[test]
fn a_history_that_is_kept_goes_on_unbroken_unless_the_peers_lack_a_block() {
    let source = Machine::at(MIGRATING).open().unwrap();
    for (lacked, first) in [(0, 1), (3, 1), (9, 10)] {
        let machine = Machine::at(4);
        simulate(lacked, async |host| {
            let pruning = peer(host, &source, move |request: &Request, response| match request {
                Request::Piece { part: Part::Body, height, .. } if *height <= lacked => {
                    Some(Response::Pruned)
                }
                _ => Some(response),
            });
            let data = machine.open().unwrap();
            if lacked == 0 {
                // This attempt loses its lease, and the next goes on from what it has stored.
                let failed = peers(host, [metered(host, &source, 0).0]).sync(&data, &|_| {}).await;
                assert!(matches!(failed, Err(Error::Retry(_))));
            }
            assert_state(&peers(host, [pruning]).sync(&data, &|_| {}).await.unwrap(), MIGRATING);
        });
        machine.history.crash(lacked);
        let data = machine.open().unwrap();
        assert_eq!(data.history().first(), Some(first));
        for height in first..=MIGRATING {
            assert_eq!(data.history().block(height).unwrap().unwrap(), CHAIN.block(height).0);
            assert_eq!(data.history().receipts(height).unwrap(), source.history().receipts(height).unwrap());
        }
        advance(&data, LAST).unwrap();
    }
}

#[test]
fn a_node_keeps_its_state_until_a_later_one_is_on_offer() {
    let (same, data) = (Machine::at(4).open().unwrap(), Machine::at(4).open().unwrap());
    simulate(0, async |host| {
        let result = sync(&peers(host, [honest(host, &same), silent(host, &same)]), &data).await;
        assert!(matches!(result, Err(Error::Retry(_))));
    });
    assert_state(&data.state().unwrap(), 4);
}

#[test]
fn a_changed_bit_never_gets_through_and_an_honest_peer_makes_up_for_it() {
    let targets: [(Height, Target); 5] = [
        (4, |it| matches!(it, Request::Lease(_))),
        (4, Request::is_bulk),
        (4, |it| matches!(it, Request::Window(_))),
        (4, |it| matches!(it, Request::Piece { .. })),
        (0, |it| matches!(it, Request::FirstCode)),
    ];
    for (height, is_target) in targets {
        let source = Machine::at(height).open().unwrap();
        for position in [100, 350, 650, 900] {
            simulate(position as u64, async |host| {
                let (data, liar) =
                    (Machine::default().open().unwrap(), garbling(host, &source, position, is_target));
                assert!(matches!(sync(&peers(host, [liar.clone()]), &data).await, Err(Error::Retry(_))));
                assert!(data.state().is_none());
                host.sleep(Duration::from_secs(1)).await;
                let mixed = peers(host, [liar, silent(host, &source), honest(host, &source)]);
                assert_state(&sync(&mixed, &data).await.unwrap(), height);
            });
        }
    }
}

#[test]
fn chunks_of_another_height_are_refused() {
    let (source, other) = (Machine::at(5).open().unwrap(), Server::new(Machine::at(4).open().unwrap()));
    simulate(0, async |host| {
        let now = host.now();
        other.answer(&Request::Lease(None), now).unwrap();
        let substitute = move |request: &Request, response| match request {
            Request::Chunk(_, id) => other.answer(&Request::Chunk(4, id.clone()), now).ok(),
            _ => Some(response),
        };
        let liar = peers(host, [peer(host, &source, substitute)]);
        assert!(matches!(sync(&liar, &Machine::default().open().unwrap()).await, Err(Error::Retry(_))));
        assert!(liar.first_lie().unwrap().contains("chunk"));
    });
}

#[test]
fn after_a_lost_lease_and_a_power_cut_a_sync_goes_on_at_a_later_height() {
    let (early, late) = (Machine::at(4).open().unwrap(), Machine::at(100).open().unwrap());
    let machine = Machine::default();
    simulate(0, async |host| {
        let (flaky, _) = metered(host, &early, STATE_BYTES / 2);
        assert!(matches!(sync(&peers(host, [flaky]), &machine.open().unwrap()).await, Err(Error::Retry(_))));
        machine.state.crash(1);
        machine.history.crash(1);
        let data = machine.open().unwrap();
        assert!(data.state().is_none());
        let (steady, sent) = metered(host, &late, u64::MAX);
        assert_state(&sync(&peers(host, [steady]), &data).await.unwrap(), 100);
        assert!(sent.load(Relaxed) < STATE_BYTES * 2 / 3);
    });
}

/// On real threads, so that chunks come in while a checkpoint is written.
#[tokio::test(flavor = "multi_thread")]
async fn a_state_of_several_checkpoints_keeps_them_through_a_power_cut() {
    const BYTES: u64 = 7000 * 16_000;
    let dir = TempDir::new().unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    let founder = unadopted_with(writer.store(), 7000);
    writer.finish(&founder).unwrap();
    let genesis = Genesis { ledger_root: founder.header().ledger_root, ..CHAIN.genesis.clone() };
    let open =
        |machine: &Machine| Data::open(machine.disks(), &genesis, RUNTIMES.clone(), Default::default());
    let (host, source, machine) = (Host::current(), open(&Machine::default()).unwrap(), Machine::default());
    source.found(&Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap()).unwrap();
    let through = |peer| Peers::new(host.clone(), &genesis, vec![peer]).unwrap();

    // The disk fails in the third checkpoint.
    machine.state.set_capacity(Some(BYTES * 3 / 4));
    assert!(sync(&through(honest(&host, &source)), &open(&machine).unwrap()).await.is_err());
    let survivor = machine.copy();
    survivor.state.set_capacity(None);
    survivor.state.crash(1);
    survivor.history.crash(1);

    let ((steady, sent), data) = (metered(&host, &source, u64::MAX), open(&survivor).unwrap());
    let state = sync(&through(steady), &data).await.unwrap();
    assert_eq!(state.header(), source.state().unwrap().header());
    assert!(sent.load(Relaxed) < BYTES * 3 / 4);
    data.store().unwrap().audit().unwrap();
}

#[test]
fn one_peer_cannot_hold_a_sync_to_a_height_that_it_never_serves() {
    let (early, late) = (Machine::at(4).open().unwrap(), Machine::at(100).open().unwrap());
    let data = Machine::default().open().unwrap();
    simulate(0, async |host| {
        let (withholding, _) = metered(host, &early, STATE_BYTES / 2);
        assert!(matches!(sync(&peers(host, [withholding.clone()]), &data).await, Err(Error::Retry(_))));
        let mixed = peers(host, [withholding, honest(host, &late), honest(host, &late)]);
        assert_state(&sync(&mixed, &data).await.unwrap(), 100);
    });
}

#[test]
fn the_only_peer_that_is_ahead_is_not_made_the_only_source() {
    let (level, ahead) = (Machine::at(4).open().unwrap(), Machine::at(100).open().unwrap());
    let data = Machine::default().open().unwrap();
    simulate(0, async |host| {
        let mixed = peers(host, [metered(host, &ahead, 0).0, honest(host, &level), honest(host, &level)]);
        assert_state(&sync(&mixed, &data).await.unwrap(), 4);
    });
}

#[test]
fn an_interrupted_save_goes_on_with_its_lease_while_the_chain_moves() {
    let (source, dir) = (Machine::at(MIGRATING).open().unwrap(), TempDir::new().unwrap());
    simulate(0, async |host| {
        let (flaky, _) = metered(host, &source, STATE_BYTES / 2);
        assert!(peers(host, [flaky]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await.is_err());
        advance(&source, LAST).unwrap();
        let (steady, sent) = metered(host, &source, u64::MAX);
        let snapshot = peers(host, [steady]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await.unwrap();
        assert_state(snapshot.state(), MIGRATING);
        assert!(sent.load(Relaxed) < STATE_BYTES * 2 / 3);
    });
}

#[test]
fn an_interrupted_save_keeps_nothing_that_has_been_damaged_since() {
    let (source, dir) = (Machine::at(MIGRATING).open().unwrap(), TempDir::new().unwrap());
    simulate(0, async |host| {
        let (flaky, _) = metered(host, &source, STATE_BYTES / 2);
        assert!(peers(host, [flaky]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await.is_err());
        let files = std::fs::read_dir(dir.path().join("state")).unwrap().map(|entry| entry.unwrap().path());
        let largest = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut bytes = std::fs::read(&largest).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(largest, bytes).unwrap();
        let snapshot = peers(host, [honest(host, &source)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await;
        snapshot.unwrap().check(&|_| {}).unwrap();
    });
}

#[test]
fn a_crash_at_any_write_of_a_sync_leaves_the_old_state_the_new_or_none() {
    let source = Machine::at(4).open().unwrap();
    let run = |data: &Data| simulate(0, async |host| sync(&peers(host, [honest(host, &source)]), data).await);
    for start in [Machine::default(), Machine::at(2)] {
        let job = |machine: &Machine| machine.open().and_then(|data| run(&data)).is_ok();
        start.crash_at_every_write(job, |machine, has_succeeded| {
            let data = machine.open().unwrap();
            if data.state().is_none_or(|state| state.height() == 2) {
                assert!(!has_succeeded);
                run(&data).unwrap();
            }
            assert_state(&data.state().unwrap(), 4);
            advance(&data, 5).unwrap();
        });
    }
}

fn lease(server: &Server, height: Option<Height>, seconds: u64) -> Option<Height> {
    match server.answer(&Request::Lease(height), SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)) {
        Ok(Response::Offer(offer)) => Some(offer.height()),
        _ => None,
    }
}

#[test]
fn leases_are_bounded_in_number_and_age() {
    let data = Machine::at(0).open().unwrap();
    let server = Server::new(data.clone());
    let latest = |height, seconds| advance(&data, height).map(|()| lease(&server, None, seconds)).unwrap();
    assert_eq!([1, 2, 4, 5].map(|height| latest(height, 0)), [1, 2, 4, 5].map(Some));
    assert_eq!(latest(7, 1), Some(5), "a fifth peer shares the newest");
    assert_eq!([1, 2, 5].map(|height| lease(&server, Some(height), 9)), [1, 2, 5].map(Some));
    assert_eq!(latest(10, 10), Some(10), "the idle lease gives way");
    assert_eq!(lease(&server, Some(4), 10), None);

    let renewals = (1..).take_while(|minutes| lease(&server, Some(1), minutes * 60).is_some()).count();
    assert_eq!(renewals, 12 * 60);
    assert_eq!(lease(&server, Some(2), 12 * 3600), None, "it was idle");
}

#[test]
fn a_lease_ends_before_it_fills_the_disk() {
    let machine = Machine::at(1);
    machine.state.set_capacity(Some(machine.state.used_bytes() + 1_000_000));
    let data = machine.open().unwrap();
    let server = Server::new(data.clone());
    assert_eq!(lease(&server, None, 0), Some(1));
    advance(&data, 4).unwrap();
    assert_eq!(lease(&server, Some(1), 0), Some(1));
    machine.state.replace("ballast", &[0; 600_000]).unwrap();
    assert_eq!(lease(&server, Some(1), 0), None);
}

#[test]
fn leases_that_follow_each_other_take_no_more_than_half_of_the_free_space_together() {
    const FREE: u64 = 8_000_000;
    let machine = Machine::at(1);
    machine.state.set_capacity(Some(machine.state.used_bytes() + FREE));
    let data = machine.open().unwrap();
    let server = Server::new(data.clone());
    // Each block pins another tenth, and a peer leases it.
    let pins = |tenths: &u64| {
        let height = [1, 2, 4, 5, 7, 8, 10, 11, 13, 14][*tenths as usize];
        let earlier = lease(&server, None, 10 * tenths);
        advance(&data, height).unwrap();
        assert_eq!(lease(&server, None, 10 * tenths + 6), Some(height));
        machine.state.replace(&format!("pinned-{tenths}"), &[0; FREE as usize / 10]).unwrap();
        advance(&data, height + 1).unwrap();
        server.expire(SystemTime::UNIX_EPOCH + Duration::from_secs(10 * tenths + 6));
        let id = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(10 * tenths + 6);
        earlier.is_some() && matches!(server.answer(&Request::Chunk(height, id), now), Ok(Response::Chunk(_)))
    };
    assert_eq!((0..9).take_while(pins).count(), 3);
}

#[test]
fn an_old_disk_gets_only_the_changed_pages_and_whole_chunks_from_a_peer_that_knows_no_better() {
    let source = Machine::at(100).open().unwrap();
    let [changes, whole] = [true, false].map(|knows_changes| {
        let sent = Arc::new(AtomicU64::new(0));
        let counter = sent.clone();
        let conduct = move |request: &Request, response| {
            let is_known = knows_changes || !matches!(request, Request::Changes(..));
            let response = if is_known { response } else { Response::Unavailable };
            counter.fetch_add(if request.is_bulk() { encode(&response).len() as u64 } else { 0 }, Relaxed);
            Some(response)
        };
        simulate(0, async |host| {
            let (peers, data) =
                (peers(host, [peer(host, &source, conduct)]), Machine::at(98).open().unwrap());
            assert_state(&sync(&peers, &data).await.unwrap(), 100);
            data.store().unwrap().audit().unwrap();
        });
        sent.load(Relaxed)
    });
    assert!(changes < whole / 4, "{changes} of {whole} bytes");
}

#[test]
fn differences_name_the_accounts_and_fetch_little() {
    let source = Machine::at(4).open().unwrap();
    let tree = source.state().unwrap().tree().clone();
    let key = |id| item::account_key(id);
    let wrong = tree.apply(Range::Headers, vec![(key("a7").0.to_vec(), None)]).unwrap();
    let extra = (item::entry_key(&key("a9"), 0, b"extra"), Some(item::entry_value(1, b"x")));
    let wrong = wrong.apply(Range::Entries, vec![extra]).unwrap();
    simulate(0, async |host| {
        let (source, sent) = metered(host, &source, u64::MAX);
        let peers = peers(host, [source]);
        let same = peers.differences(&tree, 4, 10).await.unwrap();
        assert!(same.is_complete && same.listed.is_empty() && sent.load(Relaxed) == 0);

        let found = peers.differences(&wrong, 4, 10).await.unwrap();
        let named =
            found.listed.iter().map(|it| (it.account.as_deref(), it.ours.is_some(), it.theirs.is_some()));
        assert_eq!(Vec::from_iter(named), [(Some("a7"), false, true), (Some("a9"), true, false)]);
        assert!(found.is_complete && sent.load(Relaxed) < STATE_BYTES / 3);
        assert!(!peers.differences(&wrong, 4, 1).await.unwrap().is_complete);
        assert_eq!(peers.differences(&tree, 1, 10).await.unwrap().height, CHAIN.header(4).height);
    });
}

#[test]
fn no_request_panics_a_server() {
    let server = Server::new(Machine::at(4).open().unwrap());
    lease(&server, None, 0);
    let mut answered = 0;
    for (variant, length, fill) in
        (0..11u8).flat_map(|a| (0..48).flat_map(move |b| [0, 1, 255].map(|c| (a, b, c))))
    {
        for height in [vec![], 4u64.to_le_bytes().to_vec()] {
            let Ok(request) = Request::decode(&[vec![variant], height, vec![fill; length]].concat()) else {
                continue;
            };
            server.answer(&request, SystemTime::UNIX_EPOCH).unwrap();
            answered += 1;
        }
    }
    assert!(answered > 20);
}

/// A peer that connects at a given time.
struct Late(Host, Duration, Arc<dyn Source>);

impl Source for Late {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        match self.is_reachable() {
            true => self.2.ask(request),
            false => Box::pin(async { Err(SourceError("it is not connected".into())) }),
        }
    }

    fn is_reachable(&self) -> bool {
        self.0.elapsed() >= self.1
    }

    fn name(&self) -> String {
        self.2.name()
    }
}

#[test]
fn the_first_peer_to_connect_is_not_made_the_only_source() {
    let source = Machine::at(4).open().unwrap();
    simulate(0, async |host| {
        let (sources, sent): (Vec<_>, Vec<_>) = (0..3).map(|_| metered(host, &source, u64::MAX)).unzip();
        let late = |(source, millis)| {
            Arc::new(Late(host.clone(), host.elapsed() + Duration::from_millis(millis), source)) as _
        };
        let all = peers(host, sources.into_iter().zip([0, 25, 25]).map(late));
        let data = Machine::default().open().unwrap();
        assert!(matches!(sync(&all, &data).await, Err(Error::Retry(_))));
        assert_state(&sync(&all, &data).await.unwrap(), 4);
        assert!(sent.iter().all(|sent| sent.load(Relaxed) > 0));
    });
}

/// A peer that takes 4 s for each chunk.
struct SlowChunks(Host, Arc<dyn Source>);

impl Source for SlowChunks {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        Box::pin(async move {
            self.0.sleep(Duration::from_secs(if request.is_bulk() { 4 } else { 0 })).await;
            self.1.ask(request).await
        })
    }

    fn name(&self) -> String {
        self.1.name()
    }
}

#[test]
fn blocks_that_came_before_the_state_give_way_as_it_fills_the_disk() {
    let source = Machine::at(100).open().unwrap();
    for is_filling in [false, true] {
        let machine = Machine::at(0);
        let retention = Retention { max_bytes: 2 * source.history().disk_bytes(), ..Retention::default() };
        let options = Options { retention, ..Options::default() };
        let data = Data::open(machine.disks(), &CHAIN.genesis, RUNTIMES.clone(), options).unwrap();
        simulate(0, async |host| {
            let fill = async {
                while data.history().last() < Some(100) {
                    host.sleep(Duration::from_millis(100)).await;
                }
                host.sleep(Duration::from_millis(100)).await;
                machine.history.set_capacity(is_filling.then(|| 2 * machine.history.used_bytes()));
            };
            let peers = peers(host, [Arc::new(SlowChunks(host.clone(), honest(host, &source))) as _]);
            assert_state(&futures::join!(sync(&peers, &data), fill).0.unwrap(), 100);
        });
        assert_eq!(data.history().first() > Some(1), is_filling);
    }
}

/// A peer that turns slow after a quarter of the state, and counts the answers that it still owes.
struct Tiring {
    host: Host,
    peer: Arc<dyn Source>,
    sent: Arc<AtomicU64>,
    owed: AtomicU64,
}

impl Source for Tiring {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        Box::pin(async move {
            self.owed.fetch_add(1, Relaxed);
            let answer = self.peer.ask(request).await;
            if self.sent.load(Relaxed) > STATE_BYTES / 4 {
                self.host.sleep(Duration::from_secs(6)).await;
            }
            self.owed.fetch_sub(1, Relaxed);
            answer
        })
    }

    fn name(&self) -> String {
        self.peer.name()
    }
}

#[test]
fn a_sample_of_the_state_leaves_no_request_open() {
    let (source, data) = (Machine::at(4).open().unwrap(), Machine::at(0).open().unwrap());
    simulate(0, async |host| {
        let (peer, sent) = metered(host, &source, u64::MAX);
        let peer = Arc::new(Tiring { host: host.clone(), peer, sent, owed: AtomicU64::new(0) });
        let began = host.elapsed();
        peers(host, [peer.clone() as _]).time_sync(&data).await.unwrap();
        assert!(host.elapsed() - began >= Duration::from_secs(4), "the sample was not cut short");
        assert_eq!(peer.owed.load(Relaxed), 0);
    });
}
