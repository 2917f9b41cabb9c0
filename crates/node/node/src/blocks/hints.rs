//! Loads what a block will read while the node waits for it.
//!
//! A leader names the records of the calls that wait in its pool, in rounds, and all validators bring those into memory.
//! These are only hints. The block takes whatever calls it would have taken, and no result depends on them.

use super::{Heads, Jobs, WorkLog, gauge::slack};
use crate::{chain::Chain, env::Env, priority::timed_aside, voting::Voting};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use stepwise_chain::Data;
use stepwise_consensus::Link;
use stepwise_engine::{Fault, Named, State};
use stepwise_host::panics::contain;
use stepwise_producer::pace::fuse;
use stepwise_state::{Range, Store};
use stepwise_types::{Height, PublicKey, Transaction, encode};
use tokio::sync::{Notify, broadcast};

/// Hints share the governance link. As the length of a batch this is too large, so 0.9.0 drops them.
const TAG: [u8; 4] = [0xfc, 0xff, 0xff, 0xff];

/// A leader may name so many records for each transfer that a block holds.
const RECORDS_PER_TRANSFER: u64 = 2;

/// What a leader sends for one block, to all its peers together. It is about twice what it sends of a standard block.
const MOST_SENT_BYTES: usize = 24 << 20;

/// A message counts as so much longer for that, since sending even an empty one takes time.
const MESSAGE_BYTES: usize = 512;

/// A thread loads so many records at a time. A block that comes meanwhile shares the machine with no more.
const PIECE_RECORDS: usize = 512;

/// What a leader tells the others.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Hint {
    /// That of the coming block.
    height: Height,
    named: Named,
}

/// The hints of one view's leader, and what they have cost.
#[derive(Default)]
struct Heard {
    waiting: VecDeque<Hint>,
    bytes: usize,
    records: u64,
    time: Duration,
}

impl Heard {
    /// Counts a message, and says whether it is worth reading.
    fn has_room_for(&mut self, message: &[u8]) -> bool {
        self.bytes = self.bytes.saturating_add(message.len());
        self.bytes <= MOST_SENT_BYTES
    }

    /// Keeps a hint as far as a block of so many `transfers` could need it.
    fn add(&mut self, Hint { height, mut named }: Hint, transfers: u64) {
        let room = (RECORDS_PER_TRANSFER * transfers).saturating_sub(self.records);
        let named = named.take(room.try_into().unwrap_or(usize::MAX));
        self.records += named.count() as u64;
        self.waiting.extend((named.count() > 0).then_some(Hint { height, named }));
    }

    /// Takes up to so many `records` for the block of this `height`, unless the hints have had their `time`.
    fn next(&mut self, height: Height, records: usize, time: Duration) -> Option<Named> {
        self.waiting.retain(|hint| hint.height >= height && self.time < time);
        let piece = self.waiting.front_mut().filter(|hint| hint.height == height)?.named.take(records);
        self.waiting.pop_front_if(|hint| hint.named.count() == 0);
        Some(piece)
    }
}

/// Gives and follows hints.
pub struct Hints {
    env: Arc<Env>,
    chain: Arc<Chain>,
    voting: Arc<Voting>,
    heads: Arc<Heads>,
    jobs: Arc<Jobs>,
    work: Arc<WorkLog>,
    /// By view. It has this one and the next at most.
    heard: Mutex<BTreeMap<u64, Heard>>,
    has_heard: Notify,
    given: broadcast::Sender<Hint>,
}

impl Hints {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        voting: Arc<Voting>,
        heads: Arc<Heads>,
        jobs: Arc<Jobs>,
        work: Arc<WorkLog>,
    ) -> Self {
        let (heard, has_heard) = Default::default();
        Self { env, chain, voting, heads, jobs, work, heard, has_heard, given: broadcast::Sender::new(8) }
    }

    /// Has all validators load what these calls name, for this leader's block on `parent`.
    pub async fn give(&self, parent: &State, calls: Vec<Transaction>) {
        let height = parent.height() + 1;
        let find = move |parent: &State| parent.named_by(&calls).ok();
        let (named, _) = self.work_on(parent, find).await;
        if let Some(hint) = named.flatten().map(|named| Hint { height, named }) {
            drop(self.given.send(hint.clone()));
            self.take(self.voting.view(), hint);
        }
    }

    /// Takes a message from the governance link if it is a hint. Only a coming leader is heard.
    pub fn hear(&self, peer: PublicKey, message: &[u8]) -> bool {
        let Some(hint) = message.strip_prefix(&TAG) else { return false };
        let (view, committee) = (self.voting.view(), self.voting.committee());
        if let Some(view) = committee.and_then(|it| (view..=view + 1).find(|view| it.leader(*view) == peer))
            && self.of_view(view, |heard| heard.has_room_for(message))
            && let Ok(hint) = borsh::from_slice::<Hint>(hint)
        {
            self.work.note_ahead(hint.height, Duration::ZERO, message.len());
            self.take(view, hint);
        }
        true
    }

    fn take(&self, view: u64, hint: Hint) {
        let transfers = self.heads.get().map_or(0, |head| head.state.limits().transfers());
        self.of_view(view, |heard| heard.add(hint, transfers));
    }

    /// Changes what was heard in a view. The follower then wakes, and forgets earlier ones.
    fn of_view<T>(&self, view: u64, change: impl FnOnce(&mut Heard) -> T) -> T {
        let result = change(self.heard.lock().entry(view).or_default());
        self.has_heard.notify_one();
        result
    }

    /// Sends this validator's hints, and follows those of the leader.
    pub async fn run(&self, link: &Link) -> Infallible {
        together!(self.send(link), self.follow())
    }

    async fn send(&self, link: &Link) -> Infallible {
        let (mut given, mut view, mut room) = (self.given.subscribe(), 0, MOST_SENT_BYTES);
        loop {
            let Ok(hint) = given.recv().await else { continue };
            if std::mem::replace(&mut view, self.voting.view()) != view {
                room = MOST_SENT_BYTES;
            }
            let message = encode(&(TAG, &hint));
            if let Some(left) = room.checked_sub((message.len() + MESSAGE_BYTES) * link.peers().len()) {
                room = left;
                let bytes = message.len() * link.broadcast(message.into());
                self.work.note_ahead(hint.height, Duration::ZERO, bytes);
            }
        }
    }

    async fn follow(&self) -> Infallible {
        loop {
            let view = self.voting.view();
            if let Some((parent, named)) = self.next_piece(view) {
                let store = self.chain.data().and_then(Data::store);
                let (_, time) = self.work_on(&parent, move |parent| load(store, parent, named)).await;
                self.heard.lock().entry(view).or_default().time += time;
            } else if self.heard.lock().values().any(|heard| !heard.waiting.is_empty()) {
                self.env.host.timeout(self.env.tick(), self.has_heard.notified()).await;
            } else {
                self.has_heard.notified().await;
            }
        }
    }

    /// What to load now, and on which state. A hint waits for its view and its parent, and while a block is worked on.
    ///
    /// A leader gets no more time than a full block takes on the minimum machine.
    fn next_piece(&self, view: u64) -> Option<(State, Named)> {
        let is_taken = self.jobs.producer(|it| it.is_busy() || it.awaits_staging());
        let (head, mut heard) = (self.heads.get(), self.heard.lock());
        heard.retain(|of, _| *of >= view);
        let parent = head.filter(|_| !is_taken)?.state;
        let records = PIECE_RECORDS * rayon::current_num_threads();
        let piece = heard.get_mut(&view)?.next(parent.height() + 1, records, fuse(parent.params()))?;
        Some((parent, piece))
    }

    /// Does some work for the block after `parent` on threads that give way, and notes its time. A fault or a bug is for the
    /// block that meets it.
    async fn work_on<T: Send + 'static>(
        &self,
        parent: &State,
        work: impl FnOnce(&State) -> T + Send + 'static,
    ) -> (Option<T>, Duration) {
        let host = self.env.host.clone();
        let timed = move |parent: &State| {
            let start = host.elapsed();
            (contain(|| timed_aside(|| work(parent))).ok(), host.elapsed().saturating_sub(start))
        };
        let (done, time) = self.env.blocking(parent, timed).await;
        let (result, core_time) = done.unzip();
        self.work.note_ahead(parent.height() + 1, time, 0);
        self.work.note_slack(
            parent.height() + 1,
            slack(time, core_time.unwrap_or_default(), rayon::current_num_threads()),
        );
        (result, time)
    }
}

/// Where nearly all headers are in memory, looking them up would only do the block's work twice.
fn load(store: Option<Store>, parent: &State, mut named: Named) -> Result<(), Fault> {
    if store.is_some_and(|it| it.header_memory_bytes() >= parent.tree().totals(Range::Headers).bytes) {
        named.headers.clear();
    }
    parent.load_named(named)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME: Duration = Duration::from_secs(1);

    fn hint(height: Height, headers: usize) -> Hint {
        Hint { height, named: Named { headers: vec![[7; 4]; headers], entries: vec![vec![7]] } }
    }

    fn pieces(heard: &mut Heard, height: Height) -> Vec<usize> {
        std::iter::from_fn(|| heard.next(height, 50, TIME)).map(|it| it.count()).collect()
    }

    #[test]
    fn a_hint_waits_for_its_parent_and_goes_with_its_block() {
        let mut heard = Heard::default();
        [hint(5, 9), hint(7, 59), hint(8, 9)].into_iter().for_each(|it| heard.add(it, 100));
        assert_eq!([6, 7, 9].map(|height| pieces(&mut heard, height)), [vec![], vec![50, 10], vec![]]);
        assert!(heard.waiting.is_empty());
    }

    #[test]
    fn a_leader_gets_only_so_many_records_bytes_and_seconds() {
        let mut heard = Heard::default();
        for expected in [vec![50, 50, 20], vec![50, 30], vec![]] {
            heard.add(hint(1, 119), 100);
            assert_eq!(pieces(&mut heard, 1), expected);
        }
        let half = vec![0; MOST_SENT_BYTES / 2];
        assert_eq!([(); 3].map(|()| heard.has_room_for(&half)), [true, true, false]);

        let mut heard = Heard { time: TIME, ..Heard::default() };
        heard.add(hint(1, 9), 100);
        assert!(pieces(&mut heard, 1).is_empty() && heard.waiting.is_empty());
    }

    #[test]
    fn the_message_is_pinned() {
        let hint = Hint { height: 9, named: Named { headers: vec![*b"head"], entries: vec![vec![7]] } };
        assert_eq!(
            encode(&(TAG, hint)),
            b"\xfc\xff\xff\xff\x09\0\0\0\0\0\0\0\x01\0\0\0head\x01\0\0\0\x01\0\0\0\x07"
        );
    }
}
