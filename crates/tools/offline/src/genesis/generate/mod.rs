//! Synthetic v1 state, from a seed.

mod population;
#[cfg(test)]
mod tests;

use crate::{
    Error, Founded,
    folder::Folder,
    genesis::{Batch, Part, found, is_full},
    meter::Meter,
};
use population::{Account, Population, Slice};
use rayon::prelude::*;
use std::path::Path;
use stepwise_types::SecretKey;

/// The most accounts that can be generated.
const MAX_ACCOUNTS: u64 = 1_000_000_000;

/// The accounts whose keys are sorted in memory at once.
const ACCOUNTS_PER_PASS: u64 = 1 << 20;

/// The shape of generated data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// About as many small holds as accounts, a tenth of them in one account.
    Standin,
    /// 7.5 KB an account on average, very uneven, in random memos.
    Marrow,
}

/// Everything that decides a generated state.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Recipe {
    /// The shape of the accounts
    #[arg(long, default_value = "standin")]
    pub profile: Profile,
    /// How many accounts
    #[arg(long, value_name = "N")]
    pub accounts: u64,
    /// The same seed gives the same state and keys
    #[arg(long, default_value_t = 0)]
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
    let accounts = in_key_order(&population, recipe.accounts, ACCOUNTS_PER_PASS);
    let mut slices = accounts.flat_map(Account::slices).peekable();
    let parts = std::iter::from_fn(|| {
        let continues = !slices.peek()?.starts_account();
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some(slice) = slices.next_if(|slice| !is_full(bytes, slice.starts_account())) {
            bytes += population.bytes(&slice);
            rows.push(slice);
        }
        Some(Ok(Part { continues, rows }))
    });
    let add = |slices: Vec<Slice>, batch: &mut Batch| {
        meter.add(slices.iter().filter(|slice| slice.starts_account()).count() as u64);
        slices.iter().try_for_each(|slice| population.add(slice, batch))
    };
    let founded = found(&folder, (members, Default::default()), parts, add)?;
    folder.keep()?;
    Ok(founded)
}

/// Every account, sorted by key, in up to 256 passes of about `per_pass`. The first byte of each key is
/// kept, so that a pass finds its own accounts without hashing all ids again.
fn in_key_order(
    population: &Population,
    accounts: u64,
    per_pass: u64,
) -> impl Iterator<Item = Account> + Send {
    let passes = accounts.div_ceil(per_pass).min(256) as usize;
    let pass_of = |index| ((usize::from(population::key(index as u64).0[0]) * passes) >> 8) as u8;
    let pass_of: Vec<u8> = (0..accounts as usize).into_par_iter().map(pass_of).collect();
    (0..passes).flat_map(move |pass| {
        let own = pass_of.par_iter().enumerate().filter(|(_, own)| usize::from(**own) == pass);
        let mut accounts: Vec<_> = own.map(|(index, _)| population.account(index as u64)).collect();
        accounts.par_sort_unstable_by_key(Account::order);
        accounts
    })
}
