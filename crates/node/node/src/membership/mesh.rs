//! Which validators each peer is connected to, as one bit for each.
//!
//! All ask all for this, and every status counts it. As lists of keys it would take 32 MB among 1,000 validators.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_types::{Hash, PublicKey, encode, quorum};

/// The validators that the bits stand for.
pub struct Roll {
    keys: BTreeSet<PublicKey>,
    pub hash: Hash,
}

impl Roll {
    pub fn new(keys: BTreeSet<PublicKey>) -> Arc<Self> {
        Arc::new(Self { hash: Hash::of(&encode(&keys)), keys })
    }

    /// A bit for each of its validators, in order, which is set for those `among` these.
    pub fn bits(&self, among: &BTreeSet<PublicKey>) -> Vec<u8> {
        let mut bits = vec![0; self.keys.len().div_ceil(8)];
        for (place, key) in self.keys.iter().enumerate() {
            bits[place / 8] |= u8::from(among.contains(key)) << (place % 8);
        }
        bits
    }
}

/// One peer, and the validators that it says it is connected to.
#[derive(Clone)]
pub struct Reach {
    roll: Arc<Roll>,
    bits: Arc<[u8]>,
}

impl Reach {
    /// Takes what [`Roll::bits`] gave on that peer, unless its length is wrong.
    pub fn new(roll: &Arc<Roll>, bits: &[u8]) -> Option<Self> {
        (bits.len() == roll.keys.len().div_ceil(8)).then(|| Self { roll: roll.clone(), bits: bits.into() })
    }
}

/// Those of the `validators` that have answered, and would hear a quorum if all others stopped.
pub fn linked(answers: &BTreeMap<PublicKey, Reach>, validators: &BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
    let mut staying = BTreeSet::from_iter(answers.keys().copied().filter(|peer| validators.contains(peer)));
    let quorum = quorum(validators.len());
    loop {
        // Answers from before a change of roster have another roll.
        let mut masks = BTreeMap::new();
        let mut heard = |Reach { roll, bits }: &Reach| {
            let mask = masks.entry(roll.hash).or_insert_with(|| roll.bits(&staying));
            bits.iter().zip(&*mask).map(|(bits, mask)| (bits & mask).count_ones() as usize).sum::<usize>()
        };
        let linked = BTreeSet::from_iter(staying.iter().filter(|it| heard(&answers[it]) >= quorum).copied());
        if staying.len() < quorum || linked == staying {
            return staying;
        }
        staying = linked;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(numbers: impl IntoIterator<Item = u32>) -> BTreeSet<PublicKey> {
        numbers.into_iter().map(|number| PublicKey(Hash::of(&encode(&number)).0)).collect()
    }

    fn all_reach(
        peers: BTreeSet<PublicKey>,
        reached: &BTreeSet<PublicKey>,
        roll: &Arc<Roll>,
    ) -> BTreeMap<PublicKey, Reach> {
        let reach = Reach::new(roll, &roll.bits(reached)).unwrap();
        peers.into_iter().map(|peer| (peer, reach.clone())).collect()
    }

    #[test]
    fn among_a_thousand_one_counts_only_while_it_hears_a_quorum_that_counts() {
        let (all, earlier) = (keys(0..1000), Roll::new(keys(0..1010)));
        let roll = Roll::new(all.clone());
        assert_eq!(roll.bits(&all).len(), 125);
        let mut answers = all_reach(keys(0..750), &all, &roll);
        answers.extend(all_reach(keys([1]), &keys(0..667), &earlier));
        assert_eq!(linked(&answers, &all), keys(0..750));
        answers.extend(all_reach(keys([0]), &keys((0..666).chain(750..1000)), &roll));
        assert_eq!(linked(&answers, &all), keys(2..750));
    }

    #[test]
    fn bits_are_pinned_and_must_fit_the_roll() {
        let key = |byte| PublicKey([byte; 32]);
        let roll = Roll::new((0..10).map(key).collect());
        assert_eq!(roll.bits(&[0, 2, 9, 10].map(key).into()), [0b101, 0b10]);
        assert_eq!(
            [0, 1, 2, 3].map(|bytes| Reach::new(&roll, &vec![0; bytes]).is_some()),
            [false, false, true, false]
        );
    }
}
