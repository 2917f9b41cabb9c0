//! Removes what a home's `owners/` holds of the blocks that a restore gives up.
//!
//! Its folders are named after heights and its files after decisions, and a new branch uses both again.

use anyhow::Result;
use std::{fs, path::Path};
use stepwise_chain::{Disks, Snapshot};
use stepwise_types::{Height, governance::Action};

/// The last block that was kept by a loss which only the snapshot knows, if `disks` hold later ones.
pub fn new_cut(disks: &Disks, snapshot: &Snapshot) -> Option<Height> {
    let known = disks.handovers().ok()?;
    let recoveries = snapshot.handovers().iter().filter_map(|it| Some(&it.recovery()?.recovery));
    let news =
        recoveries.filter(|it| known.iter().filter_map(|own| own.recovery()).all(|own| own.recovery != **it));
    let cut = news.filter(|it| it.may_lose_payments).map(|it| it.end()).min()?;
    disks.last_height().is_none_or(|last| last > cut).then_some(cut)
}

/// Forgets the upgrades above `cut`, and the states that are kept for blocks after the snapshot.
pub fn forget_given_up(home: &Path, snapshot: &Snapshot, cut: Option<Height>) -> Result<()> {
    let state = snapshot.state();
    let upgrade_height = |number| {
        Ok(match state.decision(number)?.map(|it| it.motion.action) {
            Some(Action::Upgrade(terms)) => Some(terms.height),
            _ => None,
        })
    };
    forget(&home.join("owners"), state.height(), cut, upgrade_height)
}

fn forget(
    dir: &Path,
    restored: Height,
    cut: Option<Height>,
    upgrade_height: impl Fn(u64) -> Result<Option<Height>>,
) -> Result<()> {
    if !dir.is_dir() {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        let Some(number) = name.to_str().and_then(|it| it.rsplit('-').next()?.parse::<u64>().ok()) else {
            continue;
        };
        if path.is_dir() {
            if number > cut.unwrap_or(restored).min(restored) {
                fs::remove_dir_all(path)?;
            }
        } else if let Some(cut) = cut
            && upgrade_height(number)?.is_none_or(|height| height > cut)
        {
            fs::remove_file(path)?;
        }
    }
    Ok(fs::File::open(dir)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_forgets_only_the_comparisons_of_blocks_that_it_gives_up() {
        let left = |restored, cut| {
            let dir = tempfile::tempdir().unwrap();
            let names = ["10", "30", "v1-ab-0", "v1-ab-1", "v1-ab-2"];
            names[..2]
                .iter()
                .for_each(|name| fs::create_dir_all(dir.path().join(name).join("before")).unwrap());
            names[2..].iter().for_each(|name| fs::write(dir.path().join(name), []).unwrap());
            forget(dir.path(), restored, cut, |number| Ok([10, 33].get(number as usize).copied())).unwrap();
            Vec::from_iter(names.into_iter().filter(|name| dir.path().join(name).exists())).join(" ")
        };
        assert_eq!(left(30, None), "10 30 v1-ab-0 v1-ab-1 v1-ab-2");
        assert_eq!(left(29, None), "10 v1-ab-0 v1-ab-1 v1-ab-2");
        assert_eq!(left(50, Some(10)), "10 v1-ab-0");
        assert_eq!(left(50, Some(9)), "");
    }
}
