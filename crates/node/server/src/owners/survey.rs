//! Finds out what the upgrades before protocol 6 did to owners, from the state, their blocks' headers and `owners/`.
//!
//! Only what one of those shows counts as known. A header or a file that is missing shows nothing.

use super::{
    Moved, Upgrades,
    calls::{self, Reign},
    modules::Conduct,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc};
use stepwise_chain::{Error, History, inherited_height, read_record};
use stepwise_engine::{Ending, Fault, State};
use stepwise_state::OsDisk;
use stepwise_types::{
    Hash, Header, Height, Layout, Phase,
    governance::{Action, Mode, Upgrade},
};

/// What 0.8.0 found when it compared the owners around an upgrade.
#[derive(Clone)]
enum Comparison {
    /// With the hash of the upgrade's block.
    Done(Hash, Arc<Moved>),
    /// It found too many accounts, or its file is damaged.
    Unusable,
    NotEnacted,
}

/// The file of an upgrade that was not enacted has no hash, and that of an abandoned comparison no accounts.
type Stored = (Option<Hash>, Option<Moved>);

/// A node's knowledge of the upgrades before protocol 6.
#[derive(Default)]
pub struct EarlyUpgrades {
    dir: PathBuf,
    /// The sound files, by the numbers of the upgrades' decisions.
    files: Mutex<BTreeMap<u64, Comparison>>,
    /// The headers around those upgrades, as far as they have been found.
    headers: Mutex<BTreeMap<Height, Header>>,
    /// That of each module that has been looked at.
    conducts: Mutex<BTreeMap<Hash, Conduct>>,
    /// With the hash of the state's block.
    latest: Mutex<Option<(Hash, Arc<Upgrades>)>>,
}

/// One look at a chain.
struct Survey<'a> {
    known: &'a EarlyUpgrades,
    state: &'a State,
    history: &'a History,
    /// The last block that every accepted loss has kept. A file on a later one may be of an abandoned branch.
    shared_until: Height,
}

impl EarlyUpgrades {
    /// It reads the files in `dir`, and never writes there.
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, ..Self::default() }
    }

    /// What is known of the upgrades up to `state`, on a chain whose accepted losses have all kept the blocks up to `shared_until`.
    /// It asks the history archive only if the blocks from `first` on would otherwise be refused.
    pub fn upgrades(
        &self,
        state: &State,
        history: &History,
        shared_until: Height,
        first: Height,
    ) -> Result<Arc<Upgrades>, Error> {
        let survey =
            |history: &History| Survey { known: self, state, history, shared_until }.run().map(Arc::new);
        let block = state.header().hash();
        let cached = self.latest.lock().clone().filter(|(its, _)| *its == block);
        let mut upgrades = cached.map_or_else(|| survey(&history.without_archive()), |(_, it)| Ok(it))?;
        if upgrades.are_known_from(first).is_err() {
            upgrades = survey(history)?;
        }
        *self.latest.lock() = Some((block, upgrades.clone()));
        Ok(upgrades)
    }
}

impl Survey<'_> {
    fn run(&self) -> Result<Upgrades, Error> {
        let (state, mut compared, mut unknown) = (self.state, BTreeMap::new(), Vec::<Upgrade>::new());
        // The layouts of the upgrades that may have been enacted so far.
        let mut layouts = Vec::new();
        let first = self.conduct(&state.genesis_document().code_hash)?;
        let mut reigns = vec![Reign { from: 1, conduct: first, is_sure: true }];
        for (number, terms @ Upgrade { height, layout, mode, .. }) in decided_upgrades(state)? {
            let rules = state.system().protocols.at(height).rules().map_err(Fault::from)?;
            if rules.checks_owners && (mode != Mode::Return || unknown.is_empty()) {
                continue;
            }
            // Before postings, no block can be filtered anyway.
            let header = if rules.commits_postings { self.header(height) } else { None };
            let (file, is_shared) = (self.file(number), height <= self.shared_until);
            let by_file = matches!(file, Some(Comparison::NotEnacted) if is_shared).then_some(false);
            let is_enacted = self.is_enacted(number, &terms, header.as_ref())?.or(by_file);
            if is_enacted == Some(false) {
                continue;
            }
            let conduct = self.conduct(&terms.code_hash)?;
            reigns.push(Reign { from: height, conduct, is_sure: is_enacted.is_some() });
            match file {
                _ if mode == Mode::Return && is_enacted.is_some() => {
                    unknown.retain(|undone| undone.layout <= layout);
                    layouts.retain(|undone| *undone <= layout);
                }
                _ if mode == Mode::Return || !rules.commits_postings => {}
                Some(Comparison::Done(block, moved)) if header.map_or(is_shared, |it| it.hash() == block) => {
                    compared.insert(height, moved);
                }
                Some(Comparison::Unusable) => unknown.push(terms),
                // A trial tries no item that is written after it, so its word is not enough.
                _ if conduct != Conduct::KeepsOwners => unknown.push(terms),
                _ if !terms.skip_trial
                    && terms.gets_full_trial(self.may_be_in_migration(&terms, &layouts)?) => {}
                // 0.7.0 compared nothing, and its members must keep the history that 0.8.0 gave them.
                _ if !rules.lists_changes_of_owner
                    && height <= inherited_height(&self.known.dir, state.chain_id()) => {}
                _ => unknown.push(terms),
            }
            layouts.push(layout);
        }
        // Only a return leads to a lower layout.
        if let Some(latest) = &state.system().migration {
            unknown.retain(|it| latest.enacted_at <= it.height || it.layout <= latest.from.min(latest.to));
        }
        let by_call = calls::last_unlisted(state, &reigns)?;
        Ok(Upgrades { compared, unknown: unknown.iter().map(|it| it.height).chain(by_call).max() })
    }

    /// Whether an upgrade was enacted, if the state or the `header` of its block shows that.
    fn is_enacted(
        &self,
        number: u64,
        terms: &Upgrade,
        header: Option<&Header>,
    ) -> Result<Option<bool>, Fault> {
        let (system, code) = (self.state.system(), &terms.code_hash);
        let migrated_at = system.migration.as_ref().map_or(0, |it| it.enacted_at);
        let lists_past_code = system.protocols.at(terms.height).rules()?.lists_past_code;
        Ok(if let Some(ended) = system.ended.as_ref().filter(|it| it.pending.sequence == number) {
            Some(ended.ending == Ending::Enacted)
        } else if let Some(header) = header {
            Some(header.code_hash == *code)
        } else if migrated_at == terms.height {
            Some(true)
        } else if migrated_at < terms.height && terms.layout != system.layout
            || lists_past_code && system.code_hash != *code && !self.state.is_past_code(code)?
        {
            Some(false)
        } else {
            None
        })
    }

    fn conduct(&self, code: &Hash) -> Result<Conduct, Fault> {
        if let Some(known) = self.known.conducts.lock().get(code) {
            return Ok(*known);
        }
        let conduct = Conduct::of(self.state, code)?;
        self.known.conducts.lock().extend(conduct.map(|it| (*code, it)));
        Ok(conduct.unwrap_or(Conduct::KeepsOwners))
    }

    /// Whether a migration may have been open just before an upgrade, which follows those to the `earlier` layouts.
    fn may_be_in_migration(&self, terms: &Upgrade, earlier: &[Layout]) -> Result<bool, Fault> {
        let Some(latest) = &self.state.system().migration else { return Ok(false) };
        Ok(if latest.enacted_at <= terms.height {
            latest.enacted_at < terms.height && latest.finished_at.is_none_or(|end| terms.height <= end)
        } else if !earlier.contains(&terms.layout) {
            // The layout cannot change in a migration.
            false
        } else if let Some(parent) = self.header(terms.height - 1) {
            !matches!(parent.migration.phase, Phase::None | Phase::Finished)
        } else {
            let first = self.state.compiled(&self.state.genesis_document().code_hash)?.manifest().layout;
            earlier.iter().any(|layout| *layout != first)
        })
    }

    /// One that cannot be read counts as missing, so that it stops no request for later blocks.
    fn header(&self, height: Height) -> Option<Header> {
        let seen = self.known.headers.lock().get(&height).cloned();
        let header = seen.or_else(|| self.history.header(height).ok()?)?;
        self.known.headers.lock().insert(height, header.clone());
        Some(header)
    }

    fn file(&self, number: u64) -> Option<Comparison> {
        if let known @ Some(_) = self.known.files.lock().get(&number) {
            return known.cloned();
        }
        let name = format!("v1-{}-{number}", self.state.chain_id());
        let read = match read_record::<Stored>(&OsDisk::new(&self.known.dir), &name).transpose()? {
            Ok((None, _)) => Comparison::NotEnacted,
            Ok((Some(block), Some(moved))) => Comparison::Done(block, moved.into()),
            _ => return Some(Comparison::Unusable),
        };
        self.known.files.lock().insert(number, read.clone());
        Some(read)
    }
}

/// The upgrades that may have been enacted, by the numbers of their decisions. Only one can be pending, so one was
/// dropped if the next was decided before its height.
fn decided_upgrades(state: &State) -> Result<Vec<(u64, Upgrade)>, Error> {
    let mut upgrades = Vec::<(u64, Upgrade)>::new();
    for number in 0..state.system().ballots.sequence {
        let Some(decision) = state.decision(number)?.filter(|it| it.refusal.is_none()) else { continue };
        match decision.motion.action {
            Action::Upgrade(terms) => {
                upgrades.pop_if(|(_, earlier)| decision.height < earlier.height);
                upgrades.push((number, terms));
            }
            Action::Withdraw(target) => _ = upgrades.pop_if(|(earlier, _)| *earlier == target.decision),
            _ => {}
        }
    }
    upgrades.pop_if(|(_, pending)| state.height() < pending.height);
    Ok(upgrades)
}
