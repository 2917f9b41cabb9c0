//! The rows of generated accounts. Each is a function of the recipe and the account's number alone,
//! in integer arithmetic, so neither threads nor platforms change it.

use super::{Profile, Recipe};
use crate::{
    Error,
    genesis::{
        Batch,
        import::row::{Kind, Row},
    },
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use stepwise_engine::item::account_key;
use stepwise_types::{Hash, PublicKey, SecretKey};

/// The number of the account with the most holds.
const GIANT: u64 = 0;

/// The most holds of the giant in the `marrow` profile: 2 GB.
const MAX_MARROW_GIANT_HOLDS: u64 = 2_000_000;

/// The holds that are generated together.
const SLICE_HOLDS: u64 = 256;

const MAX_MEMBERS: u64 = 4000;
const ACCOUNTS_PER_MEMBER: u64 = 250;
const MIN_MEMBERS: u64 = 4;

/// About the size of a row, beside a long memo.
const ROW_BYTES: u64 = 100;

/// The members' keys. Anyone who knows the seed can derive them, so they are for tests only.
pub fn member_keys(recipe: Recipe) -> Vec<SecretKey> {
    let count = (recipe.accounts / ACCOUNTS_PER_MEMBER).clamp(MIN_MEMBERS, MAX_MEMBERS).min(recipe.accounts);
    let seed =
        |index: u64| Hash::of_parts(&[b"stepwise-member", &recipe.seed.to_be_bytes(), &index.to_be_bytes()]);
    (0..count).map(|index| SecretKey::from_seed(seed(index).0)).collect()
}

/// An account's id: a German IBAN with valid check digits.
fn id(index: u64) -> String {
    let number = 100_000_000_000_000_000 + index;
    let check = 98 - (u128::from(number) * 1_000_000 + 131_400) % 97;
    format!("DE{check:02}{number}")
}

/// The hash of an account's id.
pub fn key(index: u64) -> Hash {
    account_key(&id(index))
}

/// An account whose rows are still to be made.
pub struct Account {
    key: Hash,
    index: u64,
    holds: u64,
}

impl Account {
    /// Its key, in a form that compares quickly.
    pub fn order(&self) -> [u128; 2] {
        std::array::from_fn(|half| u128::from_be_bytes(self.key.0.as_chunks().0[half]))
    }

    pub fn slices(self) -> impl Iterator<Item = Slice> {
        (0..self.holds.div_ceil(SLICE_HOLDS).max(1)).map(move |slice| Slice {
            key: self.key,
            account: self.index,
            holds: slice * SLICE_HOLDS..self.holds.min((slice + 1) * SLICE_HOLDS),
        })
    }
}

/// Consecutive holds of one account.
pub struct Slice {
    key: Hash,
    account: u64,
    holds: Range<u64>,
}

impl Slice {
    /// Whether it brings the account's own row.
    pub fn starts_account(&self) -> bool {
        self.holds.start == 0
    }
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

    /// The account with this number.
    pub fn account(&self, index: u64) -> Account {
        Account { key: key(index), index, holds: self.hold_count(index) }
    }

    /// About the size of a slice's rows.
    pub fn bytes(&self, slice: &Slice) -> usize {
        let memo = if self.recipe.profile == Profile::Standin { 0 } else { 1000 };
        (ROW_BYTES + (slice.holds.end - slice.holds.start) * (ROW_BYTES + memo)) as usize
    }

    /// Makes a slice's rows.
    pub fn add(&self, slice: &Slice, batch: &mut Batch) -> Result<(), Error> {
        let account = id(slice.account);
        let own = slice.starts_account().then(|| self.own_row(slice.account));
        let mut kinds = own.into_iter().chain(slice.holds.clone().map(|hold| self.hold(slice.account, hold)));
        kinds.try_for_each(|kind| batch.add(slice.key, 0, &Row { account: account.as_str().into(), kind }))
    }

    /// Balances start at 100,000.00, so that standard traffic does not overdraw them.
    fn own_row(&self, account: u64) -> Kind<'static> {
        let random = self.random(b'a', account, 0);
        let least = if account == GIANT { 1_000_000_000_000 } else { 10_000_000 << (random[0] % 8) };
        let owner = self.members[(account % self.members.len() as u64) as usize];
        Kind::Account { owner, balance: least + random[1] % least }
    }

    /// Hold ids rise with gaps. Amounts are multiples of 5, so no sum of them is the 424242 on which
    /// the planted-bug runtimes fail.
    fn hold(&self, account: u64, index: u64) -> Kind<'static> {
        let random = self.random(b'h', account, index);
        let length = match self.recipe.profile {
            Profile::Standin => random[2] % 25,
            Profile::Marrow if random[2].is_multiple_of(64) => 1 + random[3] % 16_384,
            Profile::Marrow => 1 + random[3] % 1_650,
        };
        Kind::Hold {
            id: index * 8 + 1 + random[0] % 8,
            amount: 5 * (1 + random[1] % 10_000),
            memo: memo(random[3], length).into(),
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
