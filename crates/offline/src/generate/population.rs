//! The rows of generated accounts. Each is a function of the recipe and the account's number alone,
//! in integer arithmetic, so neither threads nor platforms change it.

use super::{Profile, Recipe};
use crate::{
    founding::Part,
    import::row::{Kind, Row},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use stepwise_types::{Hash, PublicKey, SecretKey};

/// The number of the account with the most holds.
const GIANT: u64 = 0;

/// The most holds of the giant in the `marrow` profile: 2 GB.
const MAX_MARROW_GIANT_HOLDS: u64 = 2_000_000;

/// The holds that are generated together.
const SLICE_HOLDS: u64 = 4096;

const MAX_MEMBERS: u64 = 4000;
const ACCOUNTS_PER_MEMBER: u64 = 250;
const MIN_MEMBERS: u64 = 4;

/// What a row takes in memory beside its memo.
const ROW_BYTES: u64 = 200;

/// The members' keys. Anyone who knows the seed can derive them, so they are for tests only.
pub fn member_keys(recipe: Recipe) -> Vec<SecretKey> {
    let count = (recipe.accounts / ACCOUNTS_PER_MEMBER).clamp(MIN_MEMBERS, MAX_MEMBERS).min(recipe.accounts);
    let seed =
        |index: u64| Hash::of_parts(&[b"stepwise-member", &recipe.seed.to_be_bytes(), &index.to_be_bytes()]);
    (0..count).map(|index| SecretKey::from_seed(seed(index).0)).collect()
}

/// An account's id: a German IBAN with valid check digits.
pub fn id(index: u64) -> String {
    let number = 100_000_000_000_000_000 + index;
    let check = 98 - (u128::from(number) * 1_000_000 + 131_400) % 97;
    format!("DE{check:02}{number}")
}

/// Consecutive holds of one account. The first slice brings the account's own row.
pub struct Slice {
    key: Hash,
    account: u64,
    pub holds: Range<u64>,
}

/// All accounts of a recipe.
pub struct Population {
    recipe: Recipe,
    members: Vec<PublicKey>,
}

impl Population {
    pub fn new(recipe: Recipe, members: Vec<PublicKey>) -> Self {
        Self { recipe, members }
    }

    /// A little less than the state will take on disk.
    pub fn expected_bytes(&self) -> u64 {
        self.recipe.accounts * if self.recipe.profile == Profile::Standin { 140 } else { 7000 }
    }

    /// Cuts an account into slices.
    pub fn slices(&self, key: Hash, account: u64) -> impl Iterator<Item = Slice> + use<> {
        let count = self.hold_count(account);
        (0..count.div_ceil(SLICE_HOLDS).max(1)).map(move |slice| Slice {
            key,
            account,
            holds: slice * SLICE_HOLDS..count.min((slice + 1) * SLICE_HOLDS),
        })
    }

    /// About the size of a slice's rows.
    pub fn bytes(&self, slice: &Slice) -> usize {
        let memo = if self.recipe.profile == Profile::Standin { 0 } else { 1000 };
        (ROW_BYTES + (slice.holds.end - slice.holds.start) * (ROW_BYTES + memo)) as usize
    }

    /// A slice's rows.
    pub fn part(&self, slice: &Slice) -> Part {
        let account = id(slice.account);
        let own = (slice.holds.start == 0).then(|| self.account(slice.account));
        let kinds = own.into_iter().chain(slice.holds.clone().map(|hold| self.hold(slice.account, hold)));
        let rows = kinds.map(|kind| (0, Row { account: account.clone(), kind }.to_json())).collect();
        Part { key: slice.key, account, rows }
    }

    /// Balances start at 100,000.00, so that standard traffic does not overdraw them.
    fn account(&self, account: u64) -> Kind {
        let random = self.random(b'a', account, 0);
        let least = if account == GIANT { 1_000_000_000_000 } else { 10_000_000 << (random[0] % 8) };
        let owner = self.members[(account % self.members.len() as u64) as usize];
        Kind::Account { owner, balance: least + random[1] % least }
    }

    /// Hold ids rise with gaps. Amounts are multiples of 5, so no sum of them is the 424242 on which
    /// the planted-bug runtimes fail.
    fn hold(&self, account: u64, index: u64) -> Kind {
        let random = self.random(b'h', account, index);
        let length = match self.recipe.profile {
            Profile::Standin => random[2] % 25,
            Profile::Marrow if random[2].is_multiple_of(64) => 1 + random[3] % 16_384,
            Profile::Marrow => 1 + random[3] % 1_650,
        };
        Kind::Hold {
            id: index * 8 + 1 + random[0] % 8,
            amount: 5 * (1 + random[1] % 10_000),
            memo: memo(random[3], length),
        }
    }

    /// Pareto with shape 2, from zero: P(count >= k) = (scale / (scale + k))^2, in thousandths.
    fn hold_count(&self, account: u64) -> u64 {
        let accounts = self.recipe.accounts;
        let (giant, scale) = match self.recipe.profile {
            Profile::Standin => (accounts.div_ceil(10), 1_282),
            Profile::Marrow => (accounts.div_ceil(10).min(MAX_MARROW_GIANT_HOLDS), 7_650),
        };
        if account == GIANT {
            return giant;
        }
        let root = (self.random(b'c', account, 0)[0] | 1).isqrt();
        let most = if self.recipe.profile == Profile::Standin { giant - 1 } else { giant.max(200) - 1 };
        (((scale << 32) / root - scale) / 1000).min(most)
    }

    fn random(&self, purpose: u8, account: u64, index: u64) -> [u64; 4] {
        let numbers = [self.recipe.seed, account, index].map(u64::to_be_bytes);
        let hash = Hash::of_parts(&[&[purpose], numbers.as_flattened()]);
        std::array::from_fn(|word| u64::from_be_bytes(hash.0.as_chunks().0[word]))
    }
}

/// Random printable text that JSON need not escape. No compressor saves more than a fifth of it.
fn memo(seed: u64, length: u64) -> String {
    const LETTERS: &[u8] =
        b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 !#$%&'()*+,-./:;<=>?@[]^_`{|}~";
    let mut bytes = vec![0; length as usize];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = LETTERS[(usize::from(*byte) * LETTERS.len()) >> 8]);
    String::from_utf8(bytes).expect("the letters are ASCII")
}
