//! Compares every account's owner before and after an upgrade, and keeps the results in a folder.

use super::{Moved, Upgrades};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_chain::{Error, History, read_record, write_record};
use stepwise_engine::{Ended, Ending, Fault, State};
use stepwise_host::panics;
use stepwise_inspect::describe;
use stepwise_state::{Disk, OsDisk, Range};
use stepwise_types::{
    Hash, Header, Height, Phase,
    governance::{Action, Mode, Upgrade},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// An upgrade that moves more accounts counts as not compared.
const MOST_MOVED: usize = 1_000_000;

const FOLLOWER_THREADS: usize = 4;

/// After this long a node gives up if it is short of room, since the old state that it keeps meanwhile takes some.
const PATIENCE: Duration = Duration::from_secs(120);

const LEAST_FREE_BYTES: u64 = 512 << 20;

const REST_AFTER_FAULT: Duration = Duration::from_secs(10);

#[derive(Clone)]
enum Comparison {
    /// With the height of the upgrade.
    Running(Height),
    /// With the hash of the upgrade's block.
    Done(Hash, Arc<Moved>),
    /// It found too many accounts.
    Abandoned,
    NotEnacted,
}

/// The file of an upgrade that was not enacted has no hash, and that of an abandoned comparison no accounts.
type Stored = (Option<Hash>, Option<Moved>);

/// A node's comparisons.
#[derive(Default)]
pub struct Comparisons {
    pub(super) dir: PathBuf,
    /// By the numbers of the upgrades' decisions, as far as they are read.
    known: watch::Sender<BTreeMap<u64, Comparison>>,
    /// The heights of those that this process need not try again.
    ended: Mutex<BTreeSet<Height>>,
    /// With the hash of the state's block.
    latest: Mutex<Option<(Hash, Arc<Upgrades>)>>,
    /// Whether a module declares a change of owners.
    declared: Mutex<BTreeMap<Hash, bool>>,
}

impl Comparisons {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, ..Self::default() }
    }

    /// Takes the states around the block in which an upgrade was enacted or dropped, before any client can see the second.
    pub fn begin(self: &Arc<Self>, [parent, state]: [&State; 2], is_validator: bool) {
        let Some(ended) = state.system().ended.clone() else { return };
        let number = ended.pending.sequence;
        self.known.send_modify(|known| _ = known.insert(number, Comparison::Running(ended.height)));
        self.ended.lock().remove(&ended.height);
        let (this, parent, state) = (self.clone(), parent.clone(), state.clone());
        std::thread::spawn(move || {
            stepwise_node::give_way_to_blocks();
            let mut found = None;
            // A restart would meet the same bug again.
            let recorded = panics::contain(|| {
                found = this.examine([&parent, &state], &ended, is_validator)?;
                found.iter().try_for_each(|it| this.store(&state, number, it))
            });
            drop((parent, state));
            if let Ok(Err(error)) = &recorded {
                tracing::warn!(%error, "cannot record which accounts the upgrade has moved");
            }
            match recorded {
                Ok(Err(Error::Fault(_))) => std::thread::sleep(REST_AFTER_FAULT),
                _ => _ = this.ended.lock().insert(ended.height),
            }
            let mut latest = this.latest.lock();
            *latest = None;
            this.known.send_modify(|known| match found {
                Some(found) => _ = known.insert(number, found),
                None => _ = known.remove(&number),
            });
        });
    }

    /// It does not if the trial's word will do. To check that would hold up members' feeds, and keep the old state, at every upgrade.
    pub(super) fn needs_record(&self, [parent, state]: [&State; 2]) -> Result<bool, Fault> {
        let Some(Ended { ending, pending, .. }) = &state.system().ended else { return Ok(false) };
        let has_returned = *ending == Ending::Enacted && pending.upgrade.mode == Mode::Return;
        Ok(!has_returned && !self.is_vouched(state, &pending.upgrade, Some(parent.header()))?)
    }

    /// Spares the upgrade's block that work.
    pub(super) fn read_pending_module(&self, state: &State) {
        state.system().pending.iter().for_each(|it| _ = self.is_vouched(state, &it.upgrade, None));
    }

    /// The folder with the states around a block, while they are kept.
    pub(super) fn kept_states(&self, height: Height) -> PathBuf {
        self.dir.join(height.to_string())
    }

    pub(super) fn is_running_at(&self, height: Height) -> bool {
        self.known.borrow().values().any(|it| matches!(it, Comparison::Running(its) if *its == height))
    }

    pub(super) fn has_ended_at(&self, height: Height) -> bool {
        self.ended.lock().contains(&height)
    }

    pub(super) fn free_bytes(&self) -> u64 {
        OsDisk::new(&self.dir).free_bytes().unwrap_or(0)
    }

    fn examine(
        &self,
        around @ [_, state]: [&State; 2],
        ended: &Ended,
        is_validator: bool,
    ) -> Result<Option<Comparison>, Error> {
        if !self.needs_record(around)? {
            return Ok(None);
        } else if ended.ending != Ending::Enacted {
            return Ok(Some(Comparison::NotEnacted));
        }
        let ledger: u64 =
            [Range::Headers, Range::Entries].map(|it| state.tree().totals(it).bytes).iter().sum();
        // A validator must stay ready for a return, which would rewrite the whole ledger beside the old one.
        let (threads, reserve) = if is_validator { (1, 2 * ledger) } else { (FOLLOWER_THREADS, ledger / 16) };
        let began = Instant::now();
        let must_end = || began.elapsed() > PATIENCE && self.free_bytes() < LEAST_FREE_BYTES + reserve;
        Ok(match compare(around, threads, must_end)? {
            moved if moved.len() > MOST_MOVED => Some(Comparison::Abandoned),
            moved => Some(Comparison::Done(state.header().hash(), moved.into())),
        })
    }

    /// Waits until none is running that the blocks from `first` on need, or `deadline` passes.
    pub async fn settle(&self, first: Height, deadline: Instant) {
        let mut known = self.known.subscribe();
        let is_running = |it: &Comparison| matches!(it, Comparison::Running(height) if first <= *height);
        _ = timeout_at(deadline, known.wait_for(|known| !known.values().any(is_running))).await;
    }

    /// What is known of the upgrades up to `state`.
    pub fn upgrades(&self, state: &State, history: &History) -> Result<Arc<Upgrades>, Error> {
        let (mut latest, block) = (self.latest.lock(), state.header().hash());
        if let Some((_, upgrades)) = latest.as_ref().filter(|(its, _)| *its == block) {
            return Ok(upgrades.clone());
        }
        let upgrades = Arc::new(self.survey(state, &history.without_archive())?);
        Ok(latest.insert((block, upgrades)).1.clone())
    }

    fn survey(&self, state: &State, history: &History) -> Result<Upgrades, Error> {
        let (mut upgrades, mut unknown) = (Upgrades::default(), Vec::<Upgrade>::new());
        for (number, terms @ Upgrade { height, .. }) in decided_upgrades(state)? {
            // Before postings, no block can be filtered anyway.
            if height > state.height() || !state.has_postings_at(height) {
                continue;
            }
            let (parent, header) = (history.header(height - 1)?, history.header(height)?);
            if header.as_ref().is_some_and(|it| it.code_hash != terms.code_hash) {
                continue;
            }
            match self.comparison(state, number) {
                Some(Comparison::NotEnacted) => {}
                _ if terms.mode == Mode::Return => unknown.retain(|undone| undone.layout <= terms.layout),
                Some(Comparison::Running(_)) => upgrades.comparing = Some(height),
                // A recovery may have given the compared block up.
                Some(Comparison::Done(block, moved)) if header.is_none_or(|it| it.hash() == block) => {
                    upgrades.compared.insert(height, moved);
                }
                _ if self.kept_states(height).exists() => upgrades.comparing = Some(height),
                Some(Comparison::Abandoned) => unknown.push(terms),
                // 0.7.0 may have run that block, and compared nothing. Its members must keep their history.
                _ if !state
                    .system()
                    .protocols
                    .at(height)
                    .rules()
                    .is_ok_and(|it| it.lists_changes_of_owner) => {}
                _ => unknown.extend((!self.is_vouched(state, &terms, parent.as_ref())?).then_some(terms)),
            }
        }
        Ok(Upgrades { unknown: unknown.iter().map(|it| it.height).max(), ..upgrades })
    }

    /// Whether validators would have objected if the upgrade had changed an owner in their trial.
    fn is_vouched(&self, state: &State, terms: &Upgrade, parent: Option<&Header>) -> Result<bool, Fault> {
        let is_migrating =
            parent.is_some_and(|it| !matches!(it.migration.phase, Phase::None | Phase::Finished));
        if !terms.gets_full_trial(is_migrating) {
            return Ok(false);
        } else if let Some(declares) = self.declared.lock().get(&terms.code_hash) {
            return Ok(!declares);
        }
        // The module may yet be uploaded.
        let Some(code) = state.code(&terms.code_hash)? else { return Ok(true) };
        let declares = describe(&code).ok().flatten().is_some_and(|it| declares_new_owners(&json!(it)));
        self.declared.lock().insert(terms.code_hash, declares);
        Ok(!declares)
    }

    /// A file that cannot be read counts as an abandoned comparison.
    fn comparison(&self, state: &State, number: u64) -> Option<Comparison> {
        if let known @ Some(_) = self.known.borrow().get(&number) {
            return known.cloned();
        }
        let read =
            match read_record::<Stored>(&OsDisk::new(&self.dir), &file_name(state, number)).transpose()? {
                Ok((None, _)) => Comparison::NotEnacted,
                Ok((Some(block), Some(moved))) => Comparison::Done(block, moved.into()),
                _ => return Some(Comparison::Abandoned),
            };
        self.known.send_modify(|known| _ = known.entry(number).or_insert(read.clone()));
        Some(read)
    }

    fn store(&self, state: &State, number: u64, comparison: &Comparison) -> Result<(), Error> {
        let stored = match comparison {
            Comparison::NotEnacted => (None, None),
            Comparison::Done(block, moved) => (Some(*block), Some(&**moved)),
            _ => (Some(state.header().hash()), None),
        };
        write_record(&OsDisk::create_folder(&self.dir)?, &file_name(state, number), &stored)
    }
}

/// The upgrades that may have been enacted, by the numbers of their decisions. Only one can be pending, so one was
/// dropped if the next was decided before its height.
fn decided_upgrades(state: &State) -> Result<Vec<(u64, Upgrade)>, Error> {
    let mut upgrades = Vec::<(u64, Upgrade)>::new();
    for number in 0..state.system().ballots.sequence {
        if let Some(decision) = state.decision(number)?.filter(|it| it.refusal.is_none())
            && let Action::Upgrade(terms) = decision.motion.action
        {
            upgrades.pop_if(|(_, earlier)| decision.height < earlier.height);
            upgrades.push((number, terms));
        }
    }
    Ok(upgrades)
}

fn file_name(state: &State, number: u64) -> String {
    format!("v1-{}-{number}", state.chain_id())
}

/// Whether a module's description declares a conversion rule, or accepts a difference, for a field whose name ends in `owner`.
fn declares_new_owners(description: &Value) -> bool {
    ["conversion", "changes"]
        .iter()
        .any(|part| description["expectations"][part].to_string().contains("owner\""))
}

/// It ends soon after it has found more than [`MOST_MOVED`].
fn compare(
    [parent, state]: [&State; 2],
    threads: usize,
    must_end: impl Fn() -> bool + Sync,
) -> Result<Moved, Error> {
    let found = AtomicUsize::new(0);
    let part = |byte| {
        if must_end() {
            return Err(Error::Refused("the disk has too little room for the old state".to_owned()));
        }
        let moved =
            parent.moved_accounts(state, byte, (MOST_MOVED + 1).saturating_sub(found.load(Relaxed)))?;
        found.fetch_add(moved.len(), Relaxed);
        Ok(moved)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| panics::mark_helper());
    let pool = pool.build().map_err(std::io::Error::other)?;
    let parts =
        pool.install(|| (0..=u8::MAX).into_par_iter().map(part).collect::<Result<Vec<_>, Error>>())?;
    Ok(parts.into_iter().flatten().map(|it| (it.account, it.owner)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_fixtures::ledger::code;

    #[test]
    fn only_a_module_that_says_so_declares_new_owners() {
        for name in ["marrow-v2", "marrow-v2.1", "marrow-v3", "marrow-v4", "marrow-v4.1", "marrow-jobs"] {
            let mut description = json!(describe(&code(name)).unwrap().unwrap());
            assert!(!declares_new_owners(&description), "{name}");
            *description.pointer_mut("/expectations/changes").unwrap() = json!({"accept": ["header.owner"]});
            assert!(declares_new_owners(&description));
        }
    }
}
