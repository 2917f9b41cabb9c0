//! Prints the balances of a state's accounts, on all cores.

use crate::{
    Error,
    ledger::{
        parallel::in_order,
        scan::{Key, cuts},
    },
    meter::Meter,
};
use std::io::Write;
use stepwise_engine::State;
use stepwise_state::Range;
use stepwise_types::{PublicKey, api::Balances};

/// Writes a line of JSON for each account, or for each that `owner` has.
pub fn export_balances(state: &State, owner: Option<PublicKey>, out: &mut dyn Write) -> Result<(), Error> {
    let mut cuts = [cuts(state.tree(), Range::Headers)?, cuts(state.tree(), Range::Entries)?].concat();
    cuts.iter_mut().for_each(|cut| cut.truncate(size_of::<Key>()));
    cuts.sort_unstable();
    cuts.dedup();
    let (hash, meter) = (state.header().hash(), Meter::new("reading balances", cuts.len() as u64, "parts"));
    let work = |number: usize| {
        let (keys, mut text) = ((&cuts[number][..], cuts.get(number + 1).map(Vec::as_slice)), Vec::new());
        state.balances_between(keys, owner, |account, totals| {
            let parked =
                || Error::Refused(format!("account {account:?} waits for a repair; use a later snapshot"));
            let balances = Balances::new(account, state.height(), hash, totals.ok_or_else(parked)?);
            // It names the filter, so that a mirror can tell which feed continues these balances.
            serde_json::to_writer(&mut text, &Balances { owner, ..balances }).expect("it has only text keys");
            text.push(b'\n');
            Ok::<_, Error>(())
        })?;
        meter.add(1);
        Ok(text)
    };
    in_order(0..cuts.len(), work, |text| out.write_all(&text).map_err(Error::io("cannot write the balances")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Profile, Recipe, generate};
    use stepwise_chain::Snapshot;

    #[test]
    fn the_parts_give_what_one_reading_gives_with_or_without_an_owner() {
        let dir = tempfile::tempdir().unwrap();
        generate(Recipe { profile: Profile::Standin, accounts: 60_000, seed: 1 }, dir.path()).unwrap();
        let snapshot = Snapshot::open(dir.path(), crate::runtimes()).unwrap();
        let (state, mut all) = (snapshot.state(), Vec::new());
        assert!(cuts(state.tree(), Range::Entries).unwrap().iter().any(|cut| cut.len() > size_of::<Key>()));
        let keep = |account: &str, totals: Option<_>| {
            let balances = Balances::new(account, 0, state.header().hash(), totals.unwrap());
            state.owner_of(account).map(|owner| all.push((owner, balances)))
        };
        state.balances(keep).unwrap();
        let with_holds = all.iter().filter(|(_, it)| it.balances.len() > 1).map(|(owner, _)| *owner);
        for owner in with_holds.take(3).chain([None]) {
            let mut out = Vec::new();
            export_balances(state, owner, &mut out).unwrap();
            let wanted = all.iter().filter(|(its, _)| owner.is_none() || *its == owner);
            let lines = wanted
                .map(|(_, it)| serde_json::to_string(&Balances { owner, ..it.clone() }).unwrap() + "\n");
            assert_eq!(String::from_utf8(out).unwrap(), String::from_iter(lines));
        }
    }
}
