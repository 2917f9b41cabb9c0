//! Synthetic v1 state, from a seed.

mod population;
#[cfg(test)]
mod tests;

use crate::{
    Error, Founded,
    folder::Folder,
    founding::{BATCH_BYTES, Part, found},
    meter::Meter,
};
use population::{Population, Slice};
use rayon::prelude::*;
use std::{fmt, path::Path, str::FromStr};
use stepwise_engine::item::account_key;
use stepwise_types::{Hash, SecretKey};

/// The most accounts that can be generated.
pub const MAX_ACCOUNTS: u64 = 1_000_000_000;

/// The accounts whose keys are sorted in memory at once.
const ACCOUNTS_PER_PASS: u64 = 4 << 20;

/// The shape of generated data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// About as many small holds as accounts, a tenth of them in one account.
    Standin,
    /// 7.5 KB an account on average, very uneven, in random memos.
    Marrow,
}

impl FromStr for Profile {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "standin" => Ok(Self::Standin),
            "marrow" => Ok(Self::Marrow),
            _ => Err("the profiles are standin and marrow"),
        }
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Standin => "standin",
            Self::Marrow => "marrow",
        })
    }
}

/// Everything that decides a generated state.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    /// The shape.
    pub profile: Profile,
    /// From 1 to [`MAX_ACCOUNTS`].
    pub accounts: u64,
    /// Decides balances, holds and keys.
    pub seed: u64,
}

/// Writes a genesis folder, with its members' private keys in `keys/`.
pub fn generate(recipe: Recipe, out: &Path) -> Result<Founded, Error> {
    if !(1..=MAX_ACCOUNTS).contains(&recipe.accounts) {
        return Err(Error::Refused(format!("the number of accounts must be from 1 to {MAX_ACCOUNTS}")));
    }
    let folder = Folder::output(out)?;
    let keys = population::member_keys(recipe);
    let members: Vec<_> = keys.iter().map(SecretKey::public).collect();
    let population = Population::new(recipe, members.clone());
    folder.require_space(population.expected_bytes())?;
    stepwise_client::keys::write_folder(&out.join(stepwise_client::keys::MEMBERS_FOLDER), &keys)
        .map_err(Error::io("cannot write the keys"))?;
    let meter = Meter::new("generating", recipe.accounts, "accounts");
    let mut slices = in_key_order(recipe.accounts).flat_map(|(key, index)| population.slices(key, index));
    let batches = std::iter::from_fn(|| {
        let mut bytes = 0;
        let mut batch: Vec<Slice> = Vec::new();
        while bytes < BATCH_BYTES
            && let Some(slice) = slices.next()
        {
            bytes += population.bytes(&slice);
            batch.push(slice);
        }
        meter.add(batch.iter().filter(|slice| slice.holds.start == 0).count() as u64);
        let parts: Vec<Part> = batch.par_iter().map(|slice| population.part(slice)).collect();
        (!parts.is_empty()).then_some(Ok(parts))
    });
    let founded = found(&folder, members, batches)?;
    folder.keep()?;
    Ok(founded)
}

/// Every account's key and number, sorted. Each pass hashes all ids again and keeps one span of keys,
/// which costs less than the disk that an external sort would need.
fn in_key_order(accounts: u64) -> impl Iterator<Item = (Hash, u64)> + Send {
    let passes = accounts.div_ceil(ACCOUNTS_PER_PASS);
    (0..passes).flat_map(move |pass| {
        let keyed = (0..accounts).into_par_iter().map(|index| (account_key(&population::id(index)), index));
        let span = |key: &Hash| (u64::from(u16::from_be_bytes([key.0[0], key.0[1]])) * passes) >> 16;
        let mut keys: Vec<_> = keyed.filter(|(key, _)| span(key) == pass).collect();
        keys.par_sort_unstable();
        keys
    })
}
