//! What a seed decides before its run begins.

use crate::{
    costs::Costs,
    faults::Fault,
    modules::{self, Release},
};
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_chain::Retention;
use stepwise_types::{Params, faults, governance::Ceiling};

/// How far a machine can be relied on. At most f validators are other than steady.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Character {
    /// An honest validator that keeps what it has synced.
    Steady,
    /// An honest validator whose disks may be emptied, rolled back or damaged.
    Frail,
    /// A validator that lies.
    Liar,
    /// A second machine with the first liar's keys.
    Twin,
    /// A node that does not vote. Its disks are frail.
    Follower,
}

/// The shape of one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) validators: usize,
    /// The validators, and then any other machines.
    pub(crate) cast: Vec<Character>,
    /// The chain's parameters.
    pub params: Params,
    pub(crate) retention: Retention,
    pub(crate) longest_delay: Duration,
    /// The longest that a blocking call takes on a machine that is not overloaded.
    pub(crate) work_time: Duration,
    pub(crate) costs: Costs,
    pub(crate) accounts: usize,
    pub(crate) giant_holds: u64,
    pub(crate) longest_memo: usize,
    /// The height at which the operators start on the upgrade.
    pub(crate) upgrade_from: u64,
    /// Whether v3 follows a plain v2, and gets the ceiling, the faulty runtime and the pause in its place.
    pub(crate) folds: bool,
    pub(crate) ceiling: Ceiling,
    /// Which faulty runtime is enacted in place of the sound one, to be repaired later.
    pub(crate) faulty_runtime: Option<usize>,
    /// Whether the repair comes while the sweep still runs.
    pub(crate) repairs_early: bool,
    pub(crate) pauses: bool,
    /// A few kinds of fault at a time reach states that all kinds together would not.
    pub(crate) faults: Vec<Fault>,
    pub(crate) longest_calm: Duration,
}

impl Scenario {
    pub(crate) fn draw(seed: u64, random: &mut ChaCha8Rng) -> Self {
        let validators = pick(random, &[4, 4, 4, 4, 4, 5, 6, 7, 7]);
        let block_time = Duration::from_millis(pick(random, &[1000, 1000, 2000]));
        // Large memos make a state of several chunks.
        let longest_memo = if random.random_ratio(1, 10) { 16_000 } else { 200 };
        let ceiling = match longest_memo < 1000 && random.random() {
            true => Ceiling { steps: Some(random.random_range(2..5)), items: None },
            false => Ceiling { steps: None, items: Some(random.random_range(15..40)) },
        };
        let short_history = Retention { max_bytes: 4096, min_blocks: random.random_range(2..12) };
        let mut faults = Fault::ALL.to_vec();
        faults.shuffle(random);
        faults.truncate(random.random_range(3..=faults.len()));
        let cast = draw_cast(random, validators);
        let params =
            Params { step_weight: random.random_range(8_000..16_000), ..Params::for_devnet(block_time, 1) };
        Self {
            validators,
            costs: Costs::draw(seed, &params, cast.len()),
            cast,
            params,
            retention: if random.random_ratio(2, 3) { short_history } else { Retention::default() },
            longest_delay: Duration::from_millis(pick(random, &[2, 20, 120])),
            work_time: Duration::from_millis(pick(random, &[0, 2, 30])),
            accounts: random.random_range(20..80),
            giant_holds: random.random_range(150..300),
            longest_memo,
            // A late upgrade falls where the window of remembered transactions starts to slide.
            upgrade_from: if random.random_ratio(1, 20) { 100 } else { random.random_range(0..8) },
            folds: seed % 5 % 2 == 1,
            ceiling,
            faulty_runtime: random.random_ratio(1, 4).then(|| random.random_range(0..modules::FAULTY)),
            repairs_early: random.random(),
            pauses: random.random_ratio(1, 8),
            faults,
            longest_calm: block_time * pick(random, &[3, 8, 20]),
        }
    }

    /// The last change of layout.
    pub(crate) fn release(&self) -> Release {
        if self.folds { modules::V3 } else { modules::V2 }
    }

    /// The code that opens the last migration.
    pub(crate) fn enacted(&self) -> &'static [u8] {
        self.faulty_runtime.map_or(self.release().sound, |index| self.release().faulty[index])
    }

    /// The machines that play one of these parts.
    pub(crate) fn playing(&self, parts: &[Character]) -> Vec<usize> {
        (0..self.cast.len()).filter(|&site| parts.contains(&self.cast[site])).collect()
    }

    /// Every machine that clients know.
    pub(crate) fn public(&self) -> Vec<usize> {
        (0..self.cast.len()).filter(|&site| self.cast[site] != Character::Twin).collect()
    }

    pub(crate) fn honest(&self) -> Vec<usize> {
        self.playing(&[Character::Steady, Character::Frail, Character::Follower])
    }
}

fn draw_cast(random: &mut ChaCha8Rng, validators: usize) -> Vec<Character> {
    let mut cast = vec![Character::Steady; validators];
    for part in &mut cast[..faults(validators)] {
        *part = pick(random, &[Character::Frail, Character::Liar]);
    }
    cast.extend(cast.contains(&Character::Liar).then_some(Character::Twin));
    cast.extend(random.random_ratio(1, 3).then_some(Character::Follower));
    cast
}

/// One of `choices`, which must not be empty.
pub fn pick<T: Copy>(random: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(random).expect("there is a choice")
}
