//! Fetching the tip and blocks from peers that lie, lag or say nothing.

use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_chain::{Error, Options, Peers, Request, Response, Retention, Sealed, Source, SourceError};
use stepwise_fixtures::chain::{
    CHAIN, LARGE, LAST, Machine, advance, delayed, garbling, honest, peer, peers, silent, simulate,
    validators,
};
use stepwise_host::Host;
use stepwise_signer::Keys;
use stepwise_trust::Committee;
use stepwise_types::{Genesis, Height, receipts_hash};

/// Fetches the blocks after `height`, checks each against the chain, and gives the last height.
async fn follow(peers: &Peers, mut height: Height) -> Result<Height, Error> {
    let mut blocks = peers.blocks(CHAIN.header(height).clone());
    while let Some((block, seal)) = blocks.try_next().await? {
        height += 1;
        assert!(block == CHAIN.block(height).0 && seal == CHAIN.block(height).1, "block {height}");
    }
    Ok(height)
}

#[test]
fn blocks_arrive_in_order_up_to_the_last_seal() {
    let (whole, unsealed) = (Machine::at(LAST).open().unwrap(), Machine::at(6).open().unwrap());
    simulate(0, async |host| {
        let all = peers(host, [honest(host, &whole)]);
        assert_eq!(follow(&all, 0).await, Ok(LAST));
        let receipts = all.receipts(CHAIN.header(LARGE)).await.unwrap();
        assert_eq!((receipts.len(), receipts_hash(&receipts)), (421, CHAIN.header(LARGE).receipts_hash));
        assert_eq!(all.first_lie(), None);
        assert_eq!(follow(&peers(host, [honest(host, &unsealed)]), 0).await, Ok(5));
    });
}

#[test]
fn a_changed_bit_never_gets_through_and_an_honest_peer_makes_up_for_it() {
    let data = Machine::at(10).open().unwrap();
    let targets: [fn(&Request) -> bool; 2] =
        [|it| matches!(it, Request::Headers { .. }), |it| matches!(it, Request::Piece { .. })];
    for (is_target, position) in targets.into_iter().flat_map(|it| (1..=40).map(move |step| (it, step * 25)))
    {
        simulate(position as u64, async |host| {
            let alone = follow(&peers(host, [garbling(host, &data, position, is_target)]), 0).await;
            assert!(matches!(alone, Err(Error::Retry(_))), "{position}: {alone:?}");
            let sources =
                [garbling(host, &data, position, is_target), silent(host, &data), honest(host, &data)];
            let mixed = peers(host, sources);
            assert_eq!(mixed.headers(CHAIN.header(0)).await.unwrap().len(), 10);
            assert_eq!(
                mixed.blocks(CHAIN.header(0).clone()).try_next().await.unwrap().as_ref(),
                Some(CHAIN.block(1))
            );
        });
    }
}

#[test]
fn a_silent_peer_costs_one_short_wait() {
    let data = Machine::at(100).open().unwrap();
    simulate(0, async |host| {
        let start = host.elapsed();
        let mixed = peers(host, [silent(host, &data), honest(host, &data), honest(host, &data)]);
        assert_eq!(follow(&mixed, 0).await, Ok(100));
        // The clock is simulated, so this is exact.
        assert!((host.elapsed() - start).as_secs() < 5);
        assert!(matches!(follow(&peers(host, [silent(host, &data)]), 0).await, Err(Error::Retry(_))));
    });
}

#[test]
fn a_slow_link_is_not_asked_for_everything_twice() {
    let (data, requests) = (Machine::at(100).open().unwrap(), Arc::new(AtomicU64::new(0)));
    simulate(0, async |host| {
        let slow = |requests: Arc<AtomicU64>| {
            let count = move |_: &Request, response| {
                requests.fetch_add(1, Relaxed);
                Some(response)
            };
            delayed(host, &data, Duration::from_secs(7), Box::new(count))
        };
        assert_eq!(follow(&peers(host, [(); 4].map(|()| slow(requests.clone()))), 0).await, Ok(100));
    });
    assert!(requests.load(Relaxed) < 120, "{requests:?} requests for 100 blocks");
}

#[test]
fn a_lost_request_costs_seconds_and_a_very_slow_link_still_works() {
    let data = Machine::at(5).open().unwrap();
    simulate(0, async |host| {
        let start = host.elapsed();
        assert!(
            peers(host, [honest(host, &data), silent(host, &data), silent(host, &data)])
                .headers(CHAIN.header(5))
                .await
                .is_err()
        );
        let no_pieces = |it: &Request, response| (!matches!(it, Request::Piece { .. })).then_some(response);
        assert!(follow(&peers(host, [peer(host, &data, no_pieces)]), 0).await.is_err());
        assert!((host.elapsed() - start).as_secs() < 20);

        let slow = peers(host, [delayed(host, &data, Duration::from_secs(30), Box::new(|_, it| Some(it)))]);
        assert!(follow(&slow, 0).await.is_err() && follow(&slow, 0).await.is_err());
        assert_eq!(follow(&slow, 0).await, Ok(5));
    });
}

#[test]
fn one_peer_of_three_cannot_hide_the_tip_or_force_a_state_sync() {
    let data = Machine::at(10).open().unwrap();
    for (claim, seed) in [Response::Behind, Response::Pruned]
        .into_iter()
        .flat_map(|it| (0..6).map(move |seed| (it.clone(), seed)))
    {
        simulate(seed, async |host| {
            let liar = peer(host, &data, move |_, _| Some(claim.clone()));
            assert_eq!(
                follow(&peers(host, [liar.clone(), honest(host, &data), honest(host, &data)]), 0).await,
                Ok(10)
            );
            let cut_off = peers(host, [liar, silent(host, &data), silent(host, &data)]);
            assert!(matches!(follow(&cut_off, 0).await, Err(Error::Retry(_))));
        });
    }
}

#[test]
fn one_peer_of_two_cannot_say_that_a_block_is_pruned_while_the_other_may_hold_it() {
    let data = Machine::at(10).open().unwrap();
    simulate(0, async |host| {
        let saying = |claim: Response| peer(host, &data, move |_, _| Some(claim.clone()));
        // The next block does not exist yet, or has only just become final.
        for final_height in [10, 11] {
            let both = peers(host, [saying(Response::Pruned), honest(host, &data)]);
            both.note_final(final_height);
            assert!(!matches!(follow(&both, 10).await, Err(Error::Pruned(_))));
        }
        assert!(matches!(follow(&peers(host, [saying(Response::Pruned)]), 10).await, Err(Error::Retry(_))));

        let both = peers(host, [saying(Response::Pruned), saying(Response::Unavailable)]);
        both.note_final(10);
        assert!(matches!(follow(&both, 2).await, Err(Error::Retry(_))));
        host.sleep(Duration::from_secs(30)).await;
        assert_eq!(follow(&both, 2).await, Err(Error::Pruned(3)));
    });
}

#[test]
fn a_final_block_near_the_tip_is_lost_once_no_peer_has_come_to_hold_it() {
    let data = Machine::at(10).open().unwrap();
    for (final_height, restored, behind) in [(10, 1, 2), (11, 1, 2), (12, 1, 2), (13, 1, 1), (11, 2, 4)] {
        simulate(0, async |host| {
            let restored = (0..restored).map(|_| peer(host, &data, |_, _| Some(Response::Pruned)));
            let all = peers(host, restored.chain((0..behind).map(|_| honest(host, &data))));
            all.note_final(final_height);
            let is_lost = async || follow(&all, 10).await == Err(Error::Pruned(11));
            assert!(!is_lost().await);
            host.sleep(Duration::from_secs(30)).await;
            assert_eq!(is_lost().await, final_height > 10, "block {final_height} is final");
        });
    }
}

#[test]
fn pruned_blocks_are_reported_as_such() {
    let options = Options { retention: Retention { max_bytes: 1, min_blocks: 2 }, ..Options::default() };
    let pruning = Machine::at(0).open_with(options).unwrap();
    advance(&pruning, 10).unwrap();
    let whole = Machine::at(10).open().unwrap();
    simulate(0, async |host| {
        assert_eq!(follow(&peers(host, [honest(host, &pruning)]), 0).await, Err(Error::Pruned(1)));
        let with_archive =
            peers(host, [honest(host, &pruning), honest(host, &pruning), honest(host, &whole)]);
        assert_eq!(follow(&with_archive, 0).await, Ok(10));
    });
}

#[test]
fn the_one_archive_among_sixty_named_nodes_is_found() {
    let options = Options { retention: Retention { max_bytes: 1, min_blocks: 2 }, ..Options::default() };
    let pruning = Machine::at(0).open_with(options).unwrap();
    advance(&pruning, 10).unwrap();
    let whole = Machine::at(10).open().unwrap();
    for seed in 0..8 {
        simulate(seed, async |host| {
            let all = peers(host, (0..60).map(|_| honest(host, &pruning)).chain([honest(host, &whole)]));
            all.note_final(10);
            assert_eq!(follow(&all, 0).await, Ok(10));
        });
    }
}

#[test]
fn a_header_of_another_history_is_a_conflict() {
    let data = Machine::at(5).open().unwrap();
    let mut stranger = CHAIN.header(2).clone();
    stranger.time_ms += 1;
    let result = simulate(0, async |host| peers(host, [honest(host, &data)]).headers(&stranger).await);
    assert!(matches!(result, Err(Error::Conflict { height: 2, ours, .. }) if ours == stranger.hash()));
    assert!(matches!(data.check_agrees(&stranger), Err(Error::Conflict { height: 2, .. })));
    assert_eq!(data.check_agrees(CHAIN.header(2)), Ok(()));
}

#[test]
fn a_block_that_is_known_to_be_final_is_found_on_its_only_holder() {
    let (behind, whole) = (Machine::at(2).open().unwrap(), Machine::at(20).open().unwrap());
    let retention = Retention { max_bytes: 1, min_blocks: 4 };
    let pruning = Machine::at(0).open_with(Options { retention, ..Options::default() }).unwrap();
    advance(&pruning, 20).unwrap();
    for (seed, (holder, expected)) in
        (0..8).flat_map(|seed| [(&whole, Ok(20)), (&pruning, Err(Error::Pruned(3)))].map(|it| (seed, it)))
    {
        simulate(seed, async |host| {
            let all = peers(host, (0..20).map(|_| honest(host, &behind)).chain([honest(host, holder)]));
            all.note_final(20);
            assert_eq!(follow(&all, 2).await, expected);
        });
    }
}

#[test]
fn the_tip_is_the_highest_that_the_validators_sealed() {
    let (behind, ahead) = (Machine::at(4).open().unwrap(), Machine::at(7).open().unwrap());
    let mut impostors = validators();
    impostors[2..].clone_from_slice(&[8, 9].map(|seed| Keys::from_seed([seed; 32])));
    let genesis =
        Genesis { validators: impostors.iter().map(Keys::validator).collect(), ..CHAIN.genesis.clone() };
    let header = CHAIN.header(50).clone();
    let forged =
        Sealed { seal: Committee::new(&genesis).unwrap().seal(&impostors, &header).unwrap(), header };
    simulate(0, async |host| {
        let forger = peer(host, &ahead, move |_, _| Some(Response::Tip(Some(forged.clone().into()))));
        let all = peers(host, [forger, honest(host, &behind), honest(host, &ahead), silent(host, &ahead)]);
        let tip = all.tip(4).await.unwrap();
        assert_eq!((tip.sealed.unwrap().header.height, tip.answers), (7, 2));
        assert!(all.first_lie().unwrap().contains("bad seal"));
    });
}

#[test]
fn an_endless_block_is_cut_off() {
    let data = Machine::at(1).open().unwrap();
    simulate(0, async |host| {
        let flood = |request: &Request, response| match request {
            Request::Piece { .. } => Some(Response::Piece(vec![0; 6 << 20])),
            _ => Some(response),
        };
        let flooder = peers(host, [peer(host, &data, flood)]);
        assert!(matches!(follow(&flooder, 0).await, Err(Error::Retry(_))));
        assert!(flooder.first_lie().unwrap().contains("more than a block can hold"));
    });
}

#[test]
fn a_thousand_peers_say_that_nothing_follows_in_a_few_round_trips() {
    let data = Machine::at(10).open().unwrap();
    simulate(0, async |host| {
        let asked = Arc::new(AtomicU64::new(0));
        let counting = |asked: Arc<AtomicU64>| {
            peer(host, &data, move |_, response| {
                asked.fetch_add(1, Relaxed);
                Some(response)
            })
        };
        let (many, start) = (peers(host, (0..999).map(|_| counting(asked.clone()))), host.elapsed());
        assert_eq!(many.headers(CHAIN.header(10)).await, Ok(Vec::new()));
        // The clock is simulated, and a round trip takes 10 ms.
        assert!(host.elapsed() - start < Duration::from_millis(100), "{:?}", host.elapsed() - start);
        assert!((334..500).contains(&asked.swap(0, Relaxed)));
        assert_eq!(many.headers(CHAIN.header(9)).await.unwrap().len(), 1);
        assert_eq!(asked.load(Relaxed), 1);
    });
}

#[test]
fn a_silent_quarter_of_a_thousand_peers_costs_a_short_wait() {
    let data = Machine::at(10).open().unwrap();
    simulate(0, async |host| {
        let sources =
            (0..999).map(|index| if index % 4 == 0 { silent(host, &data) } else { honest(host, &data) });
        let (many, start) = (peers(host, sources), host.elapsed());
        assert_eq!(many.headers(CHAIN.header(10)).await, Ok(Vec::new()));
        assert!(host.elapsed() - start < Duration::from_secs(5), "{:?}", host.elapsed() - start);
    });
}

#[test]
fn a_thousand_peers_show_a_later_state_in_a_few_round_trips_though_a_quarter_are_silent() {
    let (behind, ahead) = (Machine::at(2).open().unwrap(), Machine::at(10).open().unwrap());
    simulate(0, async |host| {
        let sources = (0..999).map(|index| if index % 4 == 0 { silent } else { honest }(host, &ahead));
        // It first asks for later terms, and gives the silent peers a second for that.
        let (many, start) = (peers(host, sources.clone()), host.elapsed());
        many.proposals().await.unwrap();
        let for_terms = host.elapsed() - start;
        let (many, start) = (peers(host, sources), host.elapsed());
        assert!(matches!(many.secure(&behind, 3, &|_| ()).await, Ok(stepwise_chain::Supply::Offered)));
        let [whole, rest] = [host.elapsed() - start, host.elapsed() - start - for_terms];
        assert!(
            whole < Duration::from_millis(1100) && rest < Duration::from_millis(100),
            "{rest:?} of {whole:?}"
        );
    });
}

/// A peer behind a line that all peers share. It carries 30 answers a second, wanted or not.
struct Crowded {
    host: Host,
    free_at: Arc<Mutex<Duration>>,
}

impl Source for Crowded {
    fn ask(&self, _: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        let (mut free_at, now) = (self.free_at.lock().unwrap(), self.host.elapsed());
        *free_at = now.max(*free_at) + Duration::from_secs(1) / 30;
        self.host.sleep(*free_at - now).map(|()| Ok(Response::Tip(None))).boxed()
    }

    fn name(&self) -> String {
        "crowded".into()
    }
}

/// Counts its requests, and answers them only if it is awake.
struct Counting {
    is_awake: bool,
    requests: Mutex<u32>,
}

impl Source for Counting {
    fn ask(&self, _: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        *self.requests.lock().unwrap() += 1;
        if self.is_awake {
            async { Ok(Response::Unavailable) }.boxed()
        } else {
            std::future::pending().boxed()
        }
    }

    fn name(&self) -> String {
        self.is_awake.to_string()
    }
}

#[test]
fn a_silent_peer_keeps_no_other_from_being_shown_a_seal() {
    let sealed = Machine::at(1).open().unwrap().sealed();
    simulate(0, async |host| {
        let sources =
            [false, true].map(|is_awake| Arc::new(Counting { is_awake, requests: Mutex::default() }));
        let peers = peers(host, sources.iter().map(|it| it.clone() as Arc<dyn Source>));
        let showing = peers.keep_showing(|| (sealed.clone(), Duration::from_secs(1)));
        host.timeout(Duration::from_millis(9500), showing).await;
        assert_eq!(*sources[1].requests.lock().unwrap(), 10);
    });
}

#[test]
fn a_quorum_of_a_thousand_is_heard_over_a_crowded_line() {
    simulate(0, async |host| {
        let free_at = Arc::<Mutex<Duration>>::default();
        let crowded =
            |_| Arc::new(Crowded { host: host.clone(), free_at: free_at.clone() }) as Arc<dyn Source>;
        assert_eq!(peers(host, (0..999).map(crowded)).tip(666).await.unwrap().answers, 666);
    });
}

#[test]
fn a_third_of_the_peers_falling_silent_together_delays_no_block_by_over_two_waits() {
    for seed in 0..30 {
        let source = Machine::at(1).open().unwrap();
        simulate(seed, async |host| {
            let sources =
                (0..15).map(|index| if index < 5 { silent } else { honest }).map(|it| it(host, &source));
            let (all, mut height) = (peers(host, sources), 1);
            for next in [2, 4, 5] {
                advance(&source, next).unwrap();
                let start = host.elapsed();
                all.blocks(CHAIN.header(height).clone()).try_next().await.unwrap().unwrap();
                let took = host.elapsed() - start;
                assert!(took < Duration::from_secs(5), "seed {seed}: block {next} after {took:?}");
                height = follow(&all, height).await.unwrap();
            }
        });
    }
}
