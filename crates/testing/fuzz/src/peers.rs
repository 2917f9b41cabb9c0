//! What other nodes send. Whatever is accepted must be true.

use crate::decode;
use std::{
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime},
};
use stepwise_chain::{MAX_RESPONSE_BYTES, Part, Request, Response, Sealed, Server};
use stepwise_consensus::Committee;
use stepwise_engine::Kept;
use stepwise_fixtures::chain::*;
use stepwise_producer::pace::{Calls, Capacity, Next, Plan, Report, Reports, Saved, Staged, Update};
use stepwise_state::{Chunk, ChunkId, ImportError, Importer, MemDisk, Proof, Range, Store, Tree};
use stepwise_types::{Hash, Header, Height, Leg, Position, PublicKey, Seal, Transaction, encode};

pub fn messages() -> Vec<Vec<u8>> {
    let (block, seal) = CHAIN.block(1);
    let capacity = Capacity { transactions: 900, floor: 2, beside_step: vec![800, 500] };
    let report = Report { height: 7, time_ms: 9, capacity };
    let forwarded = vec![(7 as Height, block.body.transactions[0].clone())];
    let kept = Kept { reach: at(20), but_for_turns: at(250) };
    let words = [
        Update::Saved(Saved { kept, rate: 60, levelling_rate: 800 }),
        Update::Staged(Staged { steps: 9, rate: 70 }),
        Update::Reach(at(100), 50),
        Update::Report(Report::new(17, 9, 900)),
    ];
    let said = |number: u8| words.iter().map(move |word| (number, word.encode()));
    vec![
        encode(&(&block.header, seal.as_ref().unwrap())),
        encode(&vec![report; 3]),
        encode(&forwarded),
        encode(&Vec::from_iter((1..5).flat_map(said).chain(said(5).take(1)))),
    ]
}

/// Seals, pace reports and forwarded transactions.
pub fn message(input: &[u8]) {
    static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| Committee::new(&CHAIN.genesis).unwrap());
    if let Some((header, seal)) = decode::<(Header, Seal)>(input) {
        assert!(!COMMITTEE.verify(&header, &seal) || header == *CHAIN.header(1), "a forged seal");
    }
    if let Some(reports) = decode::<Vec<Report>>(input) {
        let keys = (0..=reports.len().min(255)).map(|index| PublicKey([index as u8; 32]));
        let mut heard = Reports::new(keys.clone().next(), keys.clone());
        let next = Next { height: 17, enacted_at: Some(7), is_awaited: false, can_be_staged: true };
        heard.set_own(next, 3, Staged { steps: 3, rate: 9 }, None);
        for (key, report) in keys.skip(1).zip(reports) {
            heard.hear_staged(key, Staged { steps: 0, rate: report.time_ms as u32 });
            heard.hear(key, &report);
        }
        for taken in [0, 700, u32::MAX] {
            assert!(matches!(heard.plan(0, 0), Plan::Steps(..=3)), "more than the leader can take");
            heard.committed(17, (taken, None), true, None);
        }
    }
    if let Some(words) = decode::<Vec<(u8, Vec<u8>)>>(input) {
        plan_by_reaches(&words);
    }
    Update::decode(input);
    decode::<Vec<(Height, Transaction)>>(input);
}

fn at(key: u8) -> Position {
    Position { enacted_at: 7, converters: 1, leg: Leg::Headers, key: vec![key; 32], done: u64::MAX }
}

/// Whatever the validators with these numbers say, a leader goes no further than it has staged itself.
fn plan_by_reaches(words: &[(u8, Vec<u8>)]) {
    let key = |number: u8| PublicKey([number % 7; 32]);
    let mut heard = Reports::new(Some(key(0)), (0..7).map(key));
    let next = Next { height: 17, enacted_at: Some(7), is_awaited: false, can_be_staged: true };
    heard.set_own(next, 30, Staged { steps: 30, rate: 90 }, Some(at(200)));
    heard.set_cursor(Some(at(9)));
    heard.set_calls(Calls { count: 900, weight: 9, limit: 20, follow_h: true });
    for (number, bytes) in words {
        match Update::decode(bytes) {
            Some(Update::Staged(staged)) => heard.hear_staged(key(*number), staged),
            Some(Update::Reach(reach, splice)) => heard.hear_reach(key(*number), reach, splice),
            Some(Update::Saved(saved)) => heard.hear_saved(key(*number), saved),
            Some(Update::Report(report)) => heard.hear(key(*number), &report),
            Some(Update::Clock(_) | Update::Guess(_)) | None => {}
        }
    }
    for taken in [0, 700, u32::MAX] {
        let Plan::Ends(ends) = heard.plan(0, taken.into()) else { panic!("the leader has a reach") };
        assert!(ends.iter().all(|end| end.position <= at(200)), "more than the leader can take");
        heard.committed(17, (taken, Some(&at(50))), true, None);
    }
}

static SERVER: LazyLock<Server> = LazyLock::new(|| Server::new(Machine::at(MIGRATING).open().unwrap()));

fn answer(request: &Request) -> Vec<u8> {
    // A failure here would halt the node.
    encode(&SERVER.answer(request, SystemTime::UNIX_EPOCH).unwrap())
}

pub fn exchanges() -> Vec<Vec<u8>> {
    let id = Importer::new(empty(), [Hash::default(); _]).wanted(1).remove(0);
    let (block, seal) = CHAIN.block(1);
    let requests = [
        Request::Genesis,
        Request::Tip,
        Request::Headers { from: MIGRATING - 1 },
        Request::Window(1),
        Request::Piece { part: Part::Receipts, height: 1, index: 0 },
        Request::Lease(None),
        Request::Chunk(MIGRATING, id),
        Request::Show(Box::new(Sealed { header: block.header.clone(), seal: seal.clone().unwrap() })),
    ];
    let both = requests.iter().flat_map(|request| [encode(request), answer(request)]);
    both.filter(|bytes| bytes.len() < 4096).collect()
}

/// A request to a serving node, and a peer's only answer to each question of its kind.
pub fn exchange(input: &[u8]) {
    static SOURCE: LazyLock<stepwise_chain::Data> = LazyLock::new(|| Machine::at(MIGRATING).open().unwrap());
    if let Ok(request) = Request::decode(input) {
        assert!(answer(&request).len() <= MAX_RESPONSE_BYTES);
    }
    let Ok(lie) = Response::decode(input) else { return };
    simulate(0, async |host| {
        let liar = peers(host, [peer(host, &SOURCE, move |_, _| Some(lie.clone()))]);
        let is_true = |header: &Header| header.height <= LAST && header == CHAIN.header(header.height);
        assert!(liar.tip(1).await.ok().and_then(|tip| tip.sealed).is_none_or(|tip| is_true(&tip.header)));
        let headers = liar.headers(CHAIN.header(MIGRATING - 2)).await.unwrap_or_default();
        assert!(headers.iter().all(|(header, _)| is_true(header)));
        if let Ok(receipts) = liar.receipts(CHAIN.header(1)).await {
            assert_eq!(stepwise_types::receipts_hash(&receipts), CHAIN.header(1).receipts_hash);
        }
        // No single answer serves for a whole download.
        let data = Machine::default().open().unwrap();
        let synced = host.timeout(Duration::from_secs(5), liar.sync(&data, &|_| {})).await;
        assert!(!matches!(synced, Some(Ok(_))));
    });
}

fn empty() -> Tree {
    static EMPTY: LazyLock<Tree> = LazyLock::new(|| Store::create(Arc::new(MemDisk::new())).unwrap().empty());
    EMPTY.clone()
}

fn key(index: u8) -> Vec<u8> {
    Hash::of(&[index]).0[..usize::from(2 + index % 5)].to_vec()
}

/// A few pages of headers, and entries that are too large for one chunk.
static TREE: LazyLock<Tree> = LazyLock::new(|| {
    let items = |count, bytes| {
        let mut items = Vec::from_iter((0..count).map(|index| (key(index), Some(vec![index; bytes]))));
        items.sort();
        items
    };
    empty().apply(Range::Headers, items(60, 30)).unwrap().apply(Range::Entries, items(5, 600_000)).unwrap()
});

pub fn chunks() -> Vec<Vec<u8>> {
    let ids = Importer::new(empty(), TREE.roots()).wanted(2);
    ids.iter().flat_map(|id| [encode(id), encode(&TREE.chunk(id).unwrap().unwrap())]).collect()
}

/// A chunk's name, and its content: an outline, or items in the encoding of a page.
pub fn chunk(input: &[u8]) {
    if let Some(id) = decode::<ChunkId>(input) {
        TREE.chunk(&id).unwrap();
    }
    let Some(chunk) = decode::<Chunk>(input) else { return };
    let mut importer = Importer::new(empty(), TREE.roots());
    for id in importer.wanted(2) {
        if let Err(ImportError::Fault(fault)) = importer.accept(&id, &chunk) {
            panic!("{fault}");
        }
    }
    for range in Range::ALL {
        for (key, value) in importer.tree().items(range, &[]).map(Result::unwrap) {
            assert_eq!(TREE.get(range, &key).unwrap(), Some(value));
        }
    }
}

pub fn proofs() -> Vec<Vec<u8>> {
    let prove = |index| TREE.prove(|view| view.get(Range::Headers, &key(index))).unwrap().1;
    [0, 7, 99].map(|index| encode(&prove(index))).into()
}

/// A proof shows the truth or nothing, about keys that are present and absent.
pub fn proof(input: &[u8]) {
    let Some(Ok(shown)) = decode::<Proof>(input).map(|proof| proof.open(TREE.roots())) else { return };
    for key in (0..100).step_by(3).map(key) {
        let read = |tree: &Tree| -> stepwise_state::Result<_> {
            let next = tree.items(Range::Headers, &key).next().transpose()?;
            Ok((tree.get(Range::Headers, &key)?, next))
        };
        assert!(read(&shown).ok().is_none_or(|found| found == read(&TREE).unwrap()));
    }
}
