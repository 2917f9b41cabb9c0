//! Checks many transactions' signatures at once.
//!
//! There are two libraries. Both follow ZIP-215, which leaves no signature open to interpretation, so they agree. The
//! wide one is faster, but young. So it sees only what a validator has vouched for, and neither its "no" nor its panic is
//! final: a bug in it cannot stop the chain, and only a validator could exploit one. `journal/runs/dependencies-runtime.md` has the reasons.

#![allow(
    clippy::disallowed_methods,
    reason = "randomness only blinds a batch, and cannot change its verdict"
)]

use crate::Checked;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use ed25519_zebra::{VerificationKeyBytes, batch::Verifier};
use foldhash::fast::RandomState;
use rayon::prelude::*;
use std::{
    cell::Cell,
    collections::HashMap,
    ops::RangeInclusive,
    panic::{self, UnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use stepwise_state::prefetch;
use stepwise_types::{Block, EnvelopeNumbers, Hash, Transaction};

/// The signatures checked together: each core gets an equal share, within these bounds.
const BATCH: RangeInclusive<usize> = 256..=8192;

/// Hashing about so many calls of an envelope costs as much as a signature.
const CALLS_PER_SIGNATURE: usize = 32;

/// Idle cores take fewer, since the block checks again a batch that they have not finished.
const IDLE_BATCH: usize = 2048;

/// Fewer signatures than this gain nothing from the wide library.
const SMALLEST_WIDE_BATCH: usize = 4;

/// The processor loads this many calls ahead.
const AHEAD: usize = 6;

/// Few signatures cover more.
const USUAL_SIGNED_BYTES: usize = 224;

/// The wide library, until its first panic.
static WIDE: Fuse = Fuse::new();

thread_local! {
    static IS_FUSED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread, at this moment, is caught and does no harm. A panic hook must then return.
pub fn survives_panic() -> bool {
    IS_FUSED.get()
}

/// Guards a check that has a slower stand-in.
struct Fuse {
    is_blown: AtomicBool,
}

impl Fuse {
    const fn new() -> Self {
        Self { is_blown: AtomicBool::new(false) }
    }

    /// Whether `check`, which must stay on this thread, says yes. Once one has panicked, none is run.
    fn accepts(&self, check: impl FnOnce() -> bool + UnwindSafe) -> bool {
        if self.is_blown.load(Relaxed) {
            return false;
        }
        IS_FUSED.set(true);
        let verdict = panic::catch_unwind(check);
        IS_FUSED.set(false);
        verdict.inspect_err(|_| self.is_blown.store(true, Relaxed)).unwrap_or(false)
    }
}

/// A block's signatures. Each is checked once, by whoever gets to it first.
pub struct Signatures {
    chain_id: Hash,
    block: Arc<Block>,
    /// Whether each is known to hold, or is that of an earlier call.
    holds: Box<[AtomicBool]>,
    /// Whether [`Self::all_hold`] has taken over what is left.
    is_closed: AtomicBool,
}

impl Signatures {
    /// Checks nothing yet.
    pub fn new(chain_id: Hash, block: Arc<Block>) -> Self {
        let mut envelopes = EnvelopeNumbers::default();
        let holds = block.body.transactions.iter().map(|it| (!is_first(&mut envelopes, it)).into()).collect();
        Self { chain_id, block, holds, is_closed: false.into() }
    }

    /// How many calls they cover.
    pub fn count(&self) -> usize {
        self.holds.len()
    }

    /// Passes those of transactions that this node has `checked` already. An id does not cover the signature, so
    /// they must be equal in every byte.
    pub fn recognize<'a>(&self, checked: impl Iterator<Item = &'a Checked>) {
        let start = |transaction: &Transaction| u64::from_le_bytes(transaction.signature.0.as_chunks().0[0]);
        let places: HashMap<_, _, RandomState> = self.open().map(|it| (start(it.0), it)).collect();
        for checked in checked {
            if let Some((transaction, holds)) = places.get(&start(checked))
                && !holds.load(Relaxed)
                && transaction.is_signed_like(checked)
            {
                holds.store(true, Relaxed);
            }
        }
    }

    /// Checks what it can until [`Self::all_hold`] is called, which never waits for it.
    pub fn check_ahead(&self) {
        let mut open = Vec::from_iter(self.open());
        open.sort_by_cached_key(|(transaction, _)| by_signer(transaction));
        open.par_chunks(IDLE_BATCH).with_max_len(1).all(|open| {
            let batch = Vec::from_iter(open.iter().map(|(transaction, _)| *transaction));
            let all_hold = !self.is_closed.load(Relaxed) && is_vouched_batch_signed(&self.chain_id, &batch);
            if all_hold {
                open.iter().for_each(|(_, holds)| holds.store(true, Relaxed));
            }
            all_hold
        });
    }

    /// Checks the rest, and says whether every signature holds.
    pub fn all_hold(&self) -> bool {
        self.is_closed.store(true, Relaxed);
        let open = self.open().map(|(transaction, _)| transaction);
        in_batches(open, |batch| is_vouched_batch_signed(&self.chain_id, batch))
    }

    fn open(&self) -> impl Iterator<Item = (&Transaction, &AtomicBool)> {
        self.block.body.transactions.iter().zip(&self.holds).filter(|(_, holds)| !holds.load(Relaxed))
    }
}

/// Whether every signature holds, in a validator's block or in what it forwards.
pub fn all_signed(chain_id: &Hash, transactions: &[Transaction]) -> bool {
    all_vouched_signed(chain_id, &distinct(transactions).0)
}

/// The same for transactions of which no two share an envelope.
pub(crate) fn all_vouched_signed(chain_id: &Hash, transactions: &[&Transaction]) -> bool {
    in_batches(transactions.iter().copied(), |batch| is_vouched_batch_signed(chain_id, batch))
}

fn is_first<'a>(envelopes: &mut EnvelopeNumbers<'a>, transaction: &'a Transaction) -> bool {
    envelopes.of(transaction).is_none_or(|(_, is_new)| is_new)
}

/// One call for each signature, and for each of all the calls, the place of the one that has its signature.
pub(crate) fn distinct(transactions: &[Transaction]) -> (Vec<&Transaction>, Vec<usize>) {
    let (mut envelopes, mut firsts, mut of_envelopes) = (EnvelopeNumbers::default(), Vec::new(), Vec::new());
    let place = |transaction| match envelopes.of(transaction) {
        Some((number, false)) => of_envelopes[number],
        new => {
            of_envelopes.extend(new.map(|_| firsts.len()));
            firsts.push(transaction);
            firsts.len() - 1
        }
    };
    let places = transactions.iter().map(place).collect();
    (firsts, places)
}

fn is_vouched_batch_signed(chain_id: &Hash, batch: &[&Transaction]) -> bool {
    let is_wide = batch.len() >= SMALLEST_WIDE_BATCH && has_wide_lanes();
    is_wide && WIDE.accepts(|| is_signed(chain_id, batch, true)) || is_signed(chain_id, batch, false)
}

/// The same as [`all_vouched_signed`] for what anybody may have sent.
pub(crate) fn all_submitted_signed(chain_id: &Hash, transactions: &[&Transaction]) -> bool {
    in_batches(transactions.iter().copied(), |batch| is_signed(chain_id, batch, false))
}

/// A batch pays once for each distinct key, so one signer's transactions go together.
fn by_signer(transaction: &Transaction) -> u64 {
    u64::from_be_bytes(transaction.signing_key().0.as_chunks().0[0])
}

fn in_batches<'a>(
    transactions: impl IntoIterator<Item = &'a Transaction>,
    holds: impl Fn(&[&Transaction]) -> bool + Send + Sync,
) -> bool {
    let mut transactions = Vec::from_iter(transactions);
    // A client's few transactions must wake no other thread.
    if transactions.len() > *BATCH.end() {
        transactions.par_sort_by_cached_key(|transaction| by_signer(transaction));
    } else {
        transactions.sort_by_cached_key(|transaction| by_signer(transaction));
    }
    let threads = rayon::current_num_threads();
    let batches = transactions.len().div_ceil(*BATCH.end()).max(2 * threads).next_multiple_of(threads);
    // Hashing a large envelope takes as long as checking many signatures.
    let calls: usize = transactions.iter().map(|it| it.envelope().map_or(0, |it| it.count())).sum();
    let least =
        (BATCH.start() * transactions.len()).div_ceil(1 + transactions.len() + calls / CALLS_PER_SIGNATURE);
    transactions.par_chunks(transactions.len().div_ceil(batches).max(least).max(1)).with_max_len(1).all(holds)
}

/// With these instructions the wide library is four times as fast as the other. Without them it is slower.
fn has_wide_lanes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("avx512ifma") }
        _ => { false }
    }
}

fn is_signed(chain_id: &Hash, batch: &[&Transaction], is_wide: bool) -> bool {
    // A signer's transactions lie all over the block.
    let (mut signed, mut ends) = (Vec::with_capacity(batch.len() * USUAL_SIGNED_BYTES), vec![0]);
    for (index, transaction) in batch.iter().enumerate() {
        batch.get(index + 2 * AHEAD).inspect(|later| prefetch(**later));
        batch.get(index + AHEAD).inspect(|later| prefetch(&*later.call));
        transaction
            .signed_parts(chain_id, |parts| parts.iter().for_each(|part| signed.extend_from_slice(part)));
        ends.push(signed.len());
    }
    let (mut wide, mut narrow) =
        (Vec::with_capacity(if is_wide { batch.len() } else { 0 }), None::<Verifier>);
    for (transaction, bytes) in batch.iter().zip(ends.windows(2).map(|ends| &signed[ends[0]..ends[1]])) {
        let (signer, signature) = (transaction.signing_key(), &transaction.signature);
        let Some(parts) = framed(bytes).filter(|_| is_wide) else {
            let key = VerificationKeyBytes::from(signer.0);
            narrow.get_or_insert_default().queue((key, signature.0.into(), bytes));
            continue;
        };
        match (VerifyingKey::decode(Copying(&signer.0)), Signature::decode(Copying(&signature.0))) {
            (Ok(key), Ok(signature)) => wide.push((key, signature, parts)),
            _ => return false,
        }
    }
    narrow.is_none_or(|narrow| narrow.verify(rand::rng()).is_ok())
        && (wide.is_empty()
            || VerifyingKey::verify_batch(
                &mut rand::rng(),
                &wide,
                |_, (public_key, signature, (namespace, message))| BatchEntry {
                    namespace,
                    message,
                    public_key,
                    signature,
                },
                &Sequential,
            ))
}

/// The wide library checks a signature over a length byte, a namespace of that length, and a message. Signed
/// bytes start with an `s`, which is 115, so they have that form unless the call is under 14 bytes.
fn framed(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = bytes.split_first().filter(|(length, _)| length.is_ascii())?;
    rest.split_at_checked(length.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Body, Nonce, PublicKey, SecretKey};

    const CHAIN: Hash = Hash([1; 32]);

    /// The verdict, which must be the same whichever library this processor would choose.
    fn all_signed(chain_id: &Hash, transactions: &[Transaction]) -> bool {
        let verdict = super::all_signed(chain_id, transactions);
        assert_eq!(all_submitted_signed(chain_id, &Vec::from_iter(transactions)), verdict);
        for is_wide in [false, true] {
            assert_eq!(is_signed(chain_id, &Vec::from_iter(transactions), is_wide), verdict);
        }
        verdict
    }

    /// Calls of 0 to 299 bytes, by 7 signers.
    fn transactions(count: usize) -> Vec<Transaction> {
        let sign = |index: usize| {
            let key = SecretKey::from_seed([(index % 7) as u8; 32]);
            Transaction::sign(&CHAIN, &key, index as u64, Nonce::default(), "x".repeat(index % 300))
        };
        (0..count).map(sign).collect()
    }

    fn of_block(transactions: Vec<Transaction>) -> Signatures {
        let header = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        Signatures::new(CHAIN, Block { header, body: Body { transactions, ..Body::default() } }.into())
    }

    #[test]
    fn only_the_very_same_transaction_goes_unchecked_a_second_time() {
        let good = transactions(40);
        let checked = Vec::from_iter(good[..30].iter().map(|it| Checked::vouched(&CHAIN, it.clone())));
        let changes: [fn(&mut Transaction); 3] =
            [|_| (), |it| it.signature.0[40] ^= 1, |it| it.call.push('x')];
        for (change, open) in changes.into_iter().zip([10, 11, 11]) {
            let mut block = good.clone();
            change(&mut block[7]);
            let signatures = of_block(block);
            signatures.recognize(checked.iter());
            assert_eq!((signatures.open().count(), signatures.all_hold()), (open, open == 10));
        }
    }

    #[test]
    fn checking_ahead_leaves_nothing_but_a_batch_with_a_forgery() {
        let mut block = transactions(40);
        for open in [0, 40] {
            let signatures = of_block(block.clone());
            signatures.check_ahead();
            assert_eq!((signatures.open().count(), signatures.all_hold()), (open, open == 0));
            block[39].expires += 1;
        }
    }

    #[test]
    fn a_panic_counts_as_a_no_and_turns_the_check_off() {
        let fuse = Fuse::new();
        assert!(fuse.accepts(survives_panic) && !fuse.accepts(|| false) && fuse.accepts(|| true));
        assert!(!fuse.accepts(|| panic!("a bug in the library")));
        assert!(!survives_panic() && !fuse.accepts(|| true));
    }

    #[test]
    fn one_changed_transaction_fails_a_batch_of_any_size() {
        let changes: [fn(&mut Transaction); 5] = [
            |it| it.signature.0[3] ^= 1,
            |it| it.signature.0[40] ^= 1,
            |it| it.signer = SecretKey::from_seed([9; 32]).public(),
            |it| it.nonce.0[15] ^= 1,
            |it| it.call.push('x'),
        ];
        for count in [1, 3, 4, 14, 15, 16, 1500] {
            let good = transactions(count);
            assert!(all_signed(&CHAIN, &good) && !all_signed(&Hash([2; 32]), &good));
            for (index, change) in
                [0, count / 2, count - 1].into_iter().flat_map(|at| changes.map(|it| (at, it)))
            {
                let mut bad = good.clone();
                change(&mut bad[index]);
                assert!(!all_signed(&CHAIN, &bad), "{index} of {count}");
            }
        }
    }

    /// The wide library takes (0, 0, 0) for the identity, and a point off the curve could lead there.
    #[test]
    fn no_lane_takes_what_is_not_a_point() {
        let good = transactions(37).split_off(20);
        let not_points = (0..).map(|seed: u64| Hash::of(&seed.to_le_bytes()).0);
        let mut not_points = not_points.filter(|bytes| !PublicKey(*bytes).is_sound());
        for index in (0..good.len()).cycle().take(20 * good.len()) {
            let (mut bad_key, mut bad_nonce) = (good.clone(), good.clone());
            bad_key[index].signer.0 = not_points.next().unwrap();
            bad_nonce[index].signature.0[..32].copy_from_slice(&not_points.next().unwrap());
            assert!(!all_signed(&CHAIN, &bad_key) && !all_signed(&CHAIN, &bad_nonce), "{index}");
        }
    }

    /// Once a sum is (0, 0, 0) it stays so, and the other signatures no longer matter. So each odd encoding stands
    /// beside a forgery. A `y` with one bit set or clear meets every limb's edges, and about half are no point.
    #[test]
    fn no_encoding_of_a_point_hides_a_forgery_beside_it() {
        let with_bit = |rest: u8, bit: usize| {
            std::array::from_fn(|index| if index == bit / 8 { rest ^ 1 << (bit % 8) } else { rest })
        };
        let mut encodings: Vec<[u8; 32]> =
            (0..256).flat_map(|bit| [0, 0xff].map(|it| with_bit(it, bit))).collect();
        // Zero, and from just below the field's order on.
        encodings.push([0; 32]);
        encodings
            .extend((0xec..=0xff).map(|low| std::array::from_fn(|at| [low, 0xff, 0x7f][at.div_ceil(30)])));
        for (count, step) in [(9, 1), (300, 16)] {
            let mut forged = transactions(20 + count).split_off(20);
            forged[0].expires += 1;
            for (turn, encoding) in encodings.iter().enumerate().step_by(step) {
                for (is_key, is_nonce) in [(true, false), (false, true), (true, true)] {
                    let mut batch = forged.clone();
                    let Transaction { signer, signature, .. } = &mut batch[1 + turn % (count - 1)];
                    signer.0 = if is_key { *encoding } else { signer.0 };
                    if is_nonce {
                        signature.0 = [*encoding, [0; 32]].concat().try_into().unwrap();
                    }
                    assert!(!is_signed(&CHAIN, &Vec::from_iter(&batch), true), "{encoding:?}");
                }
            }
        }
    }

    /// Ed25519 libraries differ on points of small order, on unreduced coordinates and on unreduced scalars.
    #[test]
    fn a_batch_agrees_with_single_checks_on_odd_points_and_scalars() {
        let bytes = |text: &str| text.parse::<Hash>().unwrap().0;
        let small = |low: u8| std::array::from_fn(|index| if index == 0 { low } else { 0 });
        let large = |low: u8| std::array::from_fn(|index| [low, 0xff, 0x7f][index.div_ceil(30)]);
        let mut points: Vec<[u8; 32]> = [0, 1, 2, 3].map(small).into();
        points.extend([0xec, 0xed, 0xee, 0xf0].map(large));
        points.push(bytes("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"));
        points.push(bytes("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"));
        for mut point in points.clone() {
            point[31] |= 0x80;
            points.push(point);
        }
        let order = bytes("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");

        let (mut batch, mut accepted) = (transactions(24).split_off(20), 0);
        for key in &points {
            for (point, scalar) in points.iter().flat_map(|it| [small(0), small(1), order].map(|by| (it, by)))
            {
                batch[0].signer = PublicKey(*key);
                batch[0].signature.0 = [*point, scalar].concat().try_into().unwrap();
                let holds = batch[0].is_signed(&CHAIN);
                assert_eq!(all_signed(&CHAIN, &batch), holds, "{:?}", batch[0]);
                accepted += usize::from(holds);
            }
        }
        // ZIP-215 accepts a zero scalar with any two of the 14 encodings of small-order points.
        assert_eq!(accepted, 14 * 14);
    }
}
