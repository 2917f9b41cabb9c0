//! Prints the balances of a state's accounts, on all cores.

use super::{CUT_SHORT, unfinished::Pieces, write_privately};
use crate::{
    Error, Uncorrected,
    ledger::{
        parallel::in_order,
        scan::{Key, cuts},
    },
    meter::Meter,
};
use std::{fs::File, io::Write};
use stepwise_engine::State;
use stepwise_state::Range;
use stepwise_types::{PublicKey, api::Balances};

/// Writes a line of JSON for each account, or for each that `owner` has. Unless it succeeds, the last line is not JSON.
pub fn export_balances(
    state: &State,
    owner: Option<PublicKey>,
    uncorrected: Uncorrected,
    file: File,
) -> Result<(), Error> {
    uncorrected.check(state)?;
    write_privately(file, |out| write_balances(state, owner, out))
}

fn write_balances(state: &State, owner: Option<PublicKey>, out: &mut dyn Write) -> Result<(), Error> {
    let mut cuts = [cuts(state.tree(), Range::Headers)?, cuts(state.tree(), Range::Entries)?].concat();
    cuts.iter_mut().for_each(|cut| cut.truncate(size_of::<Key>()));
    cuts.sort_unstable();
    cuts.dedup();
    let (hash, meter) = (state.header().hash(), Meter::new("reading balances", cuts.len() as u64, "parts"));
    let work = |number: usize| {
        let (keys, mut text) = ((&cuts[number][..], cuts.get(number + 1).map(Vec::as_slice)), Vec::new());
        state.balances_between(keys, owner, |account, totals| {
            let parked =
                || Error::Refused(format!("account {account:?} waits for a repair, or has another owner after a return; use a later snapshot"));
            let balances = Balances::new(account, state.height(), hash, totals.ok_or_else(parked)?);
            // It names the filter, so that a mirror can tell which feed continues these balances.
            serde_json::to_writer(&mut text, &Balances { owner, ..balances }).expect("it has only text keys");
            text.push(b'\n');
            Ok::<_, Error>(())
        })?;
        meter.add(1);
        Ok(text)
    };
    let (mut out, failed) = (Pieces::new(out), || Error::io("cannot write the balances"));
    let (mut last, mut accounts) = (Vec::new(), 0);
    let scanned = in_order(0..cuts.len(), work, |text| {
        for line in text.split_inclusive(|byte| *byte == b'\n') {
            if accounts > 0 {
                out.add(&last).map_err(failed())?;
            }
            line.clone_into(&mut last);
            accounts += 1;
        }
        Ok(())
    });
    let last = if scanned.is_ok() { with_end(&last, accounts, state) } else { CUT_SHORT.into() };
    let finished = out.add(&last).and_then(|()| out.finish());
    scanned.and(finished.map_err(failed()))
}

/// Adds the field by which a reader knows that it has every line, and of which ledger. A line of its own would pass for an account.
fn with_end(lines: &[u8], accounts: usize, state: &State) -> Vec<u8> {
    let end = serde_json::json!({"accounts": accounts, "ledger_root": state.header().ledger_root});
    let open = lines.strip_suffix(b"}\n");
    open.map(|open| [open, format!(",\"end\":{end}}}\n").as_bytes()].concat()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Profile, Recipe, generate};
    use stepwise_chain::Snapshot;

    #[test]
    fn the_balances_are_private_and_end_with_a_whole_line_only_when_finished() {
        use std::os::unix::fs::PermissionsExt;
        struct Ends(Vec<u8>);
        impl Write for Ends {
            fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
                self.0.extend(bytes.last());
                Ok(bytes.len())
            }
            fn flush(&mut self) -> std::io::Result<()> {
                Ok(())
            }
        }
        let (dir, mut ends) = (tempfile::tempdir().unwrap(), Ends(Vec::new()));
        generate(Recipe { profile: Profile::Standin, accounts: 20_000, seed: 1 }, dir.path()).unwrap();
        let snapshot = Snapshot::open(dir.path(), crate::runtimes()).unwrap();
        write_balances(snapshot.state(), None, &mut ends).unwrap();
        assert_eq!(ends.0.pop(), Some(b'\n'));
        assert!(!ends.0.is_empty() && ends.0.iter().all(|end| *end == b'{'));

        let file = tempfile::tempfile().unwrap();
        file.set_permissions(PermissionsExt::from_mode(0o644)).unwrap();
        export_balances(snapshot.state(), None, Uncorrected::default(), file.try_clone().unwrap()).unwrap();
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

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
            write_balances(state, owner, &mut out).unwrap();
            let wanted = all.iter().filter(|(its, _)| owner.is_none() || *its == owner);
            let lines = wanted
                .map(|(_, it)| serde_json::to_string(&Balances { owner, ..it.clone() }).unwrap() + "\n");
            let whole = with_end(String::from_iter(lines.clone()).as_bytes(), lines.count(), state);
            assert_eq!(String::from_utf8(out), String::from_utf8(whole));
        }
    }
}
