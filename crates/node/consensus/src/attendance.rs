//! Who is connected, who votes, and who says that it cannot. Nothing here decides what may be signed.

use crate::{audience::round_of_views, network::Link, pacer::Pacer, protocol::Committee};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use stepwise_host::Host;
use stepwise_signer::Standing;
use stepwise_types::PublicKey;

/// What a validator last said of itself in a roll call.
#[derive(Clone, Copy)]
pub struct Word {
    pub standing: Standing,
    /// Since when it has been informed, or has not.
    pub since: Duration,
    at: Duration,
}

#[derive(Clone, Copy, Default)]
struct Signs {
    voted_at: Option<Duration>,
    word: Option<Word>,
    has_remote_witness: bool,
    /// When it last said that its witness does not answer.
    unwitnessed_at: Option<Duration>,
}

pub struct Attendance {
    host: Host,
    committee: Committee,
    link: Link,
    pacer: Arc<Pacer>,
    /// By the validators' places in the committee.
    signs: Mutex<Vec<Signs>>,
}

impl Attendance {
    pub fn new(host: Host, committee: Committee, link: Link, pacer: Arc<Pacer>) -> Self {
        let signs = Mutex::new(vec![Signs::default(); committee.members().len()]);
        Self { host, committee, link, pacer, signs }
    }

    pub fn voted(&self, validator: usize) {
        self.signs.lock()[validator].voted_at = Some(self.host.elapsed());
    }

    /// Notes that a validator has halted, or is coming back.
    pub fn abstains(&self, validator: usize) {
        self.signs.lock()[validator].voted_at = None;
    }

    pub fn said(&self, validator: usize, standing: Standing) {
        let (at, word) = (self.host.elapsed(), &mut self.signs.lock()[validator].word);
        let is_alike =
            |last: &Word| (last.standing == Standing::Informed) == (standing == Standing::Informed);
        let since =
            word.filter(|last| is_alike(last) && self.still_holds(last)).map_or(at, |last| last.since);
        *word = Some(Word { standing, since, at });
    }

    pub fn set_remotely_witnessed(&self, validator: usize, is_remote: bool) {
        self.signs.lock()[validator].has_remote_witness = is_remote;
    }

    pub fn lacks_witness(&self, validator: usize) {
        self.signs.lock()[validator].unwitnessed_at = Some(self.host.elapsed());
    }

    /// The connected validators that keep saying so.
    pub fn unwitnessed(&self) -> BTreeSet<PublicKey> {
        self.of_connected(|signs| signs.unwitnessed_at.filter(|at| self.is_recent(*at))).into_keys().collect()
    }

    /// How many others last said that their witness is on another machine.
    pub fn remotely_witnessed(&self) -> usize {
        self.signs.lock().iter().filter(|signs| signs.has_remote_witness).count()
    }

    /// A validator calls the roll for as long as it is not informed.
    fn still_holds(&self, word: &Word) -> bool {
        word.standing == Standing::Informed || self.is_recent(word.at)
    }

    fn is_recent(&self, called_at: Duration) -> bool {
        let timeouts = self.pacer.timeouts();
        self.host.elapsed() <= called_at + timeouts.silence + timeouts.last_roll_call
    }

    /// How many more validators are connected than a quorum needs.
    pub fn spare(&self) -> Option<usize> {
        (self.link.connected.borrow().len() + 1).checked_sub(self.committee.quorum())
    }

    pub fn connected(&self) -> Vec<PublicKey> {
        self.link.peers()
    }

    pub fn is_connected(&self, validator: &PublicKey) -> bool {
        self.link.is_connected(validator)
    }

    /// The connected validators that have voted lately, and have not left or said that they abstain since.
    pub fn voters(&self) -> BTreeSet<PublicKey> {
        let timeouts = self.pacer.timeouts();
        let unheard = timeouts.block_time * (round_of_views(&self.committee) as u32 - 1);
        let since = self.host.elapsed().saturating_sub(timeouts.skip() + unheard);
        self.of_connected(|signs| signs.voted_at.filter(|at| *at >= since)).into_keys().collect()
    }

    /// What the connected validators say of themselves.
    pub fn words(&self) -> BTreeMap<PublicKey, Word> {
        self.of_connected(|signs| signs.word.filter(|word| self.still_holds(word)))
    }

    fn of_connected<T>(&self, read: impl Fn(&Signs) -> Option<T>) -> BTreeMap<PublicKey, T> {
        let (mut all, mut found) = (self.signs.lock(), BTreeMap::new());
        for (member, signs) in self.committee.members().iter().zip(all.iter_mut()) {
            if self.is_connected(member) {
                found.extend(read(signs).map(|value| (*member, value)));
            } else {
                // One that comes back halted says nothing, so its last vote is forgotten while it is away.
                signs.voted_at = None;
            }
        }
        found
    }
}
