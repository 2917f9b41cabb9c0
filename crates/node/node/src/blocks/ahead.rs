//! Keeps the disk out of a fold's blocks, where the ledger does not fit in memory.
//!
//! A payment on an old account moves that account's entries. While a leader waits for its slot, it reads them for the calls
//! that it would offer, and has the other validators read the same. Its block then takes only the calls that were read for.
//! The kernel's cache keeps the pages, also for the next leader.

use super::{Heads, Jobs};
use crate::{env::Env, priority::aside, voting::Voting};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    collections::{HashSet, VecDeque},
    convert::Infallible,
    sync::Arc,
};
use stepwise_consensus::Link;
use stepwise_engine::{Fault, State};
use stepwise_types::{Height, Nonce, PublicKey, Transaction, encode};
use tokio::sync::{Notify, broadcast};

/// These messages share the governance link. As the length of a batch this is too large, so 0.8.0 drops them.
const TAG: [u8; 4] = [0xfd, 0xff, 0xff, 0xff];

/// The calls of one round of reads. A round starts small, and is sized to take a tick or two.
const ROUND_CALLS: std::ops::RangeInclusive<usize> = 256..=4096;

/// The pool is asked again after so many rounds, since older calls may have reached it.
const ROUNDS_PER_OFFER: usize = 5;

/// At its slot a leader starts no further round after this part of the budget.
const LAST_PART: u32 = 4;

/// The device gets the reads for so many accounts at once.
const AT_ONCE: usize = 512;

/// A validator keeps so many of a leader's latest wishes.
const MOST_WANTED: usize = 1 << 16;

/// The status names a leader's disk for so many blocks.
const SHOWN_BLOCKS: u64 = 3;

/// What a leader tells the others.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Said {
    /// The starts of the keys of entries that it is reading.
    Wanted(Vec<Vec<u8>>),
    /// Its block leaves so many calls, for which it had no time to read.
    Left(u32),
}

/// A leader whose disk could not read for all the calls that waited.
#[derive(Clone, Copy, Debug)]
pub struct SlowDisk {
    /// The leader.
    pub validator: PublicKey,
    /// About how many calls its block left for that.
    pub calls: u32,
    /// The height that this node had then.
    height: Height,
}

/// Reads for waiting calls.
pub struct Reader {
    env: Arc<Env>,
    voting: Arc<Voting>,
    heads: Arc<Heads>,
    jobs: Arc<Jobs>,
    said: broadcast::Sender<Said>,
    /// The leader that was heard last, and what is yet to be read for it.
    wanted: Mutex<(Option<PublicKey>, VecDeque<Vec<u8>>)>,
    has_heard: Notify,
    /// The height that this node had when another leader last read for its calls.
    heard_at: Mutex<Option<Height>>,
    slow_disk: Mutex<Option<SlowDisk>>,
}

/// The calls that a leader has read for.
#[derive(Default)]
pub struct Read {
    calls: HashSet<(PublicKey, Nonce)>,
}

impl Read {
    fn has(&self, transaction: &Transaction) -> bool {
        self.calls.contains(&(transaction.signer, transaction.nonce))
    }
}

impl Reader {
    pub fn new(env: Arc<Env>, voting: Arc<Voting>, heads: Arc<Heads>, jobs: Arc<Jobs>) -> Self {
        let (wanted, has_heard, heard_at, slow_disk) = Default::default();
        Self {
            env,
            voting,
            heads,
            jobs,
            said: broadcast::Sender::new(8),
            wanted,
            has_heard,
            heard_at,
            slow_disk,
        }
    }

    /// Starts a leader's reading, if the block after `parent` is in a fold that does not fit in its memory, or in an earlier
    /// leader's. Here and below, a fault is for the block that needs the page.
    pub async fn begin(&self, parent: &State) -> Option<Read> {
        stepwise_producer::is_migrating(parent).then_some(())?;
        let heard = self.heard_at.lock().zip(parent.system().open_migration());
        let is_needed = heard.is_some_and(|(height, migration)| height + 1 >= migration.enacted_at);
        let is_due = move |parent: &State| {
            Ok::<_, Fault>(parent.is_folding()? && (is_needed || parent.has_entries_on_disk()?))
        };
        self.env.blocking(parent, is_due).await.ok()?.then(Read::default)
    }

    /// Reads for the calls that the pool would `offer`, in their order.
    pub async fn read_for<F>(&self, parent: &State, read: &mut Read, offer: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = Vec<Transaction>>,
    {
        let (mut size, tick) = (*ROUND_CALLS.start(), self.env.tick());
        loop {
            let mut unread = VecDeque::from_iter(offer().await.into_iter().filter(|it| !read.has(it)));
            for _ in 0..ROUNDS_PER_OFFER {
                let (start, round) =
                    (self.env.host.elapsed(), Vec::from_iter(unread.drain(..size.min(unread.len()))));
                self.round(parent, round, read).await;
                let took = self.env.host.elapsed() - start;
                size = if took < tick {
                    size * 2
                } else if took > 3 * tick {
                    size / 2
                } else {
                    size
                };
                size = size.clamp(*ROUND_CALLS.start(), *ROUND_CALLS.end());
                // The link takes few messages a second.
                self.env.host.sleep(tick.saturating_sub(took)).await;
                if unread.is_empty() {
                    break;
                }
            }
        }
    }

    /// Keeps those of a block's calls that were read for. It first goes on for a moment: some calls have just come, or the
    /// leader has had no time at all.
    pub async fn keep_read(&self, parent: &State, mut read: Read, offered: &mut Vec<Transaction>) {
        let mut unread = VecDeque::from_iter(offered.iter().filter(|it| !read.has(it)).cloned());
        let (mut size, end) =
            (*ROUND_CALLS.start(), self.env.host.elapsed() + parent.params().budget() / LAST_PART);
        while !unread.is_empty() && self.env.host.elapsed() < end {
            self.round(parent, unread.drain(..size.min(unread.len())).collect(), &mut read).await;
            size = (size * 2).min(*ROUND_CALLS.end());
        }
        let count = offered.len();
        offered.retain(|it| read.has(it));
        if let Some(validator) = self.env.identity.filter(|_| !unread.is_empty()) {
            let left = Said::Left((count - offered.len()) as u32);
            self.take(validator, left.clone());
            drop(self.said.send(left));
        }
    }

    async fn round(&self, parent: &State, calls: Vec<Transaction>, read: &mut Read) {
        if calls.is_empty() {
            return;
        }
        let names = Vec::from_iter(calls.iter().map(|it| (it.signer, it.nonce)));
        let find = move |parent: &State| {
            let calls = Vec::from_iter(calls.iter().map(|it| &*it.call));
            aside(calls.len(), || parent.entries_wanted(&calls)).unwrap_or_default()
        };
        let wanted = self.env.blocking(parent, find).await;
        drop((!wanted.is_empty()).then(|| self.said.send(Said::Wanted(wanted.clone()))));
        self.read(parent, wanted).await;
        read.calls.extend(names);
    }

    /// These reads go after a block's, and before the stager's.
    async fn read(&self, state: &State, wanted: Vec<Vec<u8>>) {
        let jobs = self.jobs.clone();
        let _ =
            self.env.blocking(state, move |state| jobs.before_staging(|| state.read_ahead(&wanted))).await;
    }

    /// Sends what this validator says as a leader, and reads what other leaders want.
    pub async fn run(&self, link: &Link) -> Infallible {
        let mut said = self.said.subscribe();
        let tell = async {
            loop {
                if let Ok(said) = said.recv().await {
                    link.broadcast(encode(&(TAG, said)).into());
                }
            }
        };
        together!(tell, self.follow())
    }

    async fn follow(&self) -> Infallible {
        loop {
            let wanted = {
                let all = &mut self.wanted.lock().1;
                let count = all.len().min(AT_ONCE);
                Vec::from_iter(all.drain(..count))
            };
            match self.heads.get().filter(|_| !wanted.is_empty()) {
                Some(head) => self.read(&head.state, wanted).await,
                None => self.has_heard.notified().await,
            }
        }
    }

    /// Takes a message from the governance link if it is of this kind. Only a coming leader is heard, and only in a migration.
    pub fn hear(&self, peer: PublicKey, message: &[u8]) -> bool {
        let Some(said) = message.strip_prefix(&TAG) else { return false };
        let view = self.voting.view();
        let leads =
            self.voting.committee().is_some_and(|it| (view..=view + 1).any(|view| it.leader(view) == peer));
        if leads && let Ok(said) = borsh::from_slice(said) {
            self.take(peer, said);
        }
        true
    }

    fn take(&self, validator: PublicKey, said: Said) {
        // The leader may be a block ahead.
        let is_due =
            |state: &State| state.system().open_migration().is_some() || state.system().pending.is_some();
        let Some(head) = self.heads.get().filter(|head| is_due(&head.state)) else { return };
        match said {
            Said::Wanted(new) => {
                let (leader, all) = &mut *self.wanted.lock();
                if leader.replace(validator) != Some(validator) {
                    all.clear();
                }
                all.extend(new.into_iter().filter(|it| it.len() <= stepwise_state::MAX_KEY_BYTES));
                let excess = all.len().saturating_sub(MOST_WANTED);
                all.drain(..excess);
                *self.heard_at.lock() = Some(head.state.height());
                self.has_heard.notify_one();
            }
            Said::Left(calls) => {
                *self.slow_disk.lock() = Some(SlowDisk { validator, calls, height: head.state.height() })
            }
        }
    }

    /// The latest leader whose disk held payments up, if that was one of the last few.
    pub fn slow_disk(&self) -> Option<SlowDisk> {
        let height = self.heads.get()?.state.height();
        self.slow_disk.lock().filter(|it| height <= it.height + SHOWN_BLOCKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_are_pinned() {
        assert_eq!(
            encode(&(TAG, Said::Wanted(vec![vec![7]]))),
            b"\xfd\xff\xff\xff\0\x01\0\0\0\x01\0\0\0\x07"
        );
        assert_eq!(encode(&(TAG, Said::Left(9))), b"\xfd\xff\xff\xff\x01\x09\0\0\0");
    }
}
