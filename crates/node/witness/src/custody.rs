//! A validator's witness, as its home's settings name it.

use crate::{
    Memory, first,
    remote::Remote,
    slot::{Owner, Slot, Swap},
    trail::{Holder, Trail},
    unusable,
    wire::{Answer, Claim, Deed},
    word::Word,
};
use futures::future::BoxFuture;
use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};
use stepwise_client::without_login;
use stepwise_home::Home;
use stepwise_signer::{Mark, Past, Witness, WitnessError};
use stepwise_types::{Hash, SecretKey};
use tokio::sync::Mutex;

/// Keeps a validator's mark in this machine's memory, or at the node that `witness` names in its settings.
pub struct Custody {
    home: PathBuf,
    owner: Owner,
    identity: SecretKey,
    local: Slot,
    word: Word,
    /// A witness that is a validator does not count, since a power cut on all validators hits it too.
    is_remote: AtomicBool,
    /// Names this process to whoever brings the first mark.
    run: Hash,
    /// Whether this process has seen no mark yet. Only then may it take one from elsewhere.
    lacks_mark: AtomicBool,
    state: Mutex<State>,
}

struct State {
    remote: Option<Remote>,
    trail: Option<Trail>,
    /// Whether this process has written a mark, after which none is brought to the witness.
    is_settled: bool,
    /// A mark that was erased here, and that the remote witness has not yet taken.
    carried: Option<Mark>,
    /// The remote witness that last had the mark, until it has been asked for it.
    previous: Option<Remote>,
    /// Whether the next read is to pass on an operator's word.
    has_word: bool,
}

fn bounds_votes(mark: Option<&Mark>) -> bool {
    mark.is_some_and(|mark| mark.past != Past::Unknown)
}

impl Custody {
    /// The custody of the validator in `home`. It asks nobody yet.
    pub fn open(home: &Home) -> Result<Self, WitnessError> {
        Self::open_in(home, Memory::of(home.dir()).map_err(unusable)?)
    }

    /// The same on a machine with this memory.
    pub fn open_in(home: &Home, memory: Memory) -> Result<Self, WitnessError> {
        let identity = home.keys().ok_or_else(|| unusable("only a validator has a mark"))?.identity.clone();
        let owner = Owner { chain_id: home.genesis().chain_id(), identity: identity.public() };
        let (config, trail) = (home.config(), Trail::read(home.dir())?);
        let connect = |url| Remote::new(url, config.witness_key, owner, identity.clone());
        let mut remote = config.witness.as_deref().map(connect).transpose()?;
        if let (Some(remote), Some(Trail { holder: Holder::Node { url, key }, .. })) = (&mut remote, &trail)
            && url == remote.client.secret_url()
        {
            remote.key.get_or_insert(*key);
        }
        let previous = match &trail {
            Some(Trail { holder: Holder::Node { url, key }, .. }) => {
                Remote::new(url, Some(*key), owner, identity.clone()).ok()
            }
            _ => None,
        };
        let previous = previous.filter(|it| remote.as_ref().is_none_or(|remote| remote.key != it.key));
        Ok(Self {
            home: home.dir().to_owned(),
            owner,
            identity,
            word: Word::new(memory.clone(), owner, home.dir()),
            local: Slot::own(memory, owner),
            is_remote: remote.is_some().into(),
            run: Hash(rand::random()),
            lacks_mark: AtomicBool::new(true),
            state: Mutex::new(State {
                remote,
                trail,
                is_settled: false,
                carried: None,
                previous,
                has_word: false,
            }),
        })
    }

    /// This machine's memory.
    pub fn memory(&self) -> &Memory {
        &self.local.memory
    }

    /// Whether the witness holds a mark. Unlike a read, this moves none there.
    pub async fn holds_mark(&self) -> Result<bool, WitnessError> {
        let mark = match &mut self.state.lock().await.remote {
            Some(remote) => remote.read().await?,
            None => self.local.read()?,
        };
        Ok(bounds_votes(mark.as_ref()))
    }

    /// Notes an operator's word that this stopped home, as it is now, is the validator's latest.
    pub fn leave_word(&self) -> Result<(), WitnessError> {
        self.word.give().map_err(unusable)
    }

    /// Whether such a word waits for this home.
    pub fn has_word(&self) -> bool {
        self.word.stands()
    }

    /// Has the first read pass that word on. The node calls this before it opens its consensus data.
    pub fn hearing_word(mut self) -> Self {
        self.state.get_mut().has_word = self.has_word();
        self
    }

    /// Fails if an earlier witness may still hold the mark. `receipt` is from [`Custody::release`].
    pub async fn check_released(&self, receipt: Option<&str>) -> Result<(), WitnessError> {
        self.read().await?;
        let state = self.state.lock().await;
        let is_elsewhere = |trail: &&Trail| !trail.is_released && !trail.holder.is(&self.holder(&state));
        let Some(trail) = state.trail.as_ref().filter(is_elsewhere) else { return Ok(()) };
        let (place, there) = match &trail.holder {
            Holder::Machine(_) => {
                ("in a machine's own memory".to_owned(), "on that machine, as the node's user")
            }
            Holder::Node { url, .. } => (format!("at {}", without_login(url)), "here"),
        };
        match receipt {
            Some(receipt) if receipt == trail.receipt() => Ok(()),
            Some(_) => Err(unusable("that receipt is not from this home's last witness")),
            None => Err(unusable(format_args!(
                "this home's mark was last kept by another witness, {place}, which may still hold it. Stop the \
                 validator, run `stepwise node release` {there}, and give its --receipt. If that machine has \
                 rebooted since, or is gone, give --last-witness-is-gone"
            ))),
        }
    }

    /// Erases a stopped validator's mark where it was last kept, whatever the settings say now. It gives a receipt.
    pub async fn release(&self) -> Result<String, WitnessError> {
        let mut state = self.state.lock().await;
        let trail = state.trail.clone().ok_or_else(|| unusable("this home has never had a mark"))?;
        match &trail.holder {
            Holder::Node { url, key } => {
                Remote::new(url, Some(*key), self.owner, self.identity.clone())?.take().await?;
            }
            holder if *holder == Holder::this_machine(self.memory().user()) => drop(self.local.take()?),
            _ => {
                return Err(unusable(
                    "this home last voted on another machine, or as another user: release it there",
                ));
            }
        }
        Ok(state.trail.insert(Trail { is_released: true, ..trail }.write(&self.home)?).receipt())
    }

    pub(crate) fn chain_id(&self) -> Hash {
        self.owner.chain_id
    }

    pub(crate) fn greeting(&self) -> (Answer, SecretKey) {
        let (chain_id, lacks_mark) = (self.owner.chain_id, self.lacks_mark.load(SeqCst));
        (Answer::Validator { chain_id, run: self.run, lacks_mark }, self.identity.clone())
    }

    /// Takes the first mark, once.
    pub(crate) fn accept(&self, deed: &Deed) -> Result<(), WitnessError> {
        let is_ours = Claim::Notary(deed.notary).is_signed(&self.owner.identity, &deed.appointment)
            && Claim::Unused { owner: self.owner, run: self.run }.is_signed(&deed.notary, &deed.signature);
        if !is_ours {
            return Err(unusable("that first mark is not for this run of this validator"));
        }
        let held = self.local.read()?;
        if self.lacks_mark.swap(false, SeqCst) && !bounds_votes(held.as_ref()) {
            self.local.swap(&Swap::new(held.as_ref(), Some(&Mark::first())))?;
        }
        Ok(())
    }

    fn holder(&self, state: &State) -> Holder {
        let node = |it: &Remote| Holder::Node {
            url: it.client.secret_url().to_owned(),
            key: it.key.unwrap_or_default(),
        };
        state.remote.as_ref().map_or_else(|| Holder::this_machine(self.memory().user()), node)
    }

    /// Reads the mark. A witness that has none is first given any that this machine or the last witness has.
    async fn fetch(&self, state: &mut State) -> Result<Option<Mark>, WitnessError> {
        if !state.is_settled {
            first::redeem(self.memory(), self.owner, &self.local)?;
        }
        if let Some(mut previous) = state.previous.take()
            && self.local.read()?.is_none()
            // If that witness is gone, the validator joins.
            && let Ok(Some(mark)) = previous.take().await
        {
            self.local.swap(&Swap::new(None, Some(&mark)))?;
        }
        let Some(remote) = &mut state.remote else { return self.local.read() };
        if !state.is_settled && bounds_votes(self.local.read()?.as_ref()) {
            self.lacks_mark.store(false, SeqCst);
        }
        let held = remote.read().await?;
        self.is_remote.store(!remote.is_peer, SeqCst);
        if state.is_settled || bounds_votes(held.as_ref()) {
            return Ok(held);
        }
        if state.carried.is_none() {
            state.carried = self.local.take()?;
        }
        let Some(carried) = &state.carried else { return Ok(held) };
        remote.swap(&Swap::new(held.as_ref(), Some(carried))).await?;
        Ok(state.carried.take())
    }

    /// Notes in the home where its mark is, before any vote depends on that witness.
    fn settle(&self, state: &mut State) -> Result<(), WitnessError> {
        self.lacks_mark.store(false, SeqCst);
        let holder = self.holder(state);
        if state.trail.as_ref().is_none_or(|trail| trail.is_released || trail.holder != holder) {
            state.trail = Some(Trail::begin(holder).write(&self.home)?);
        }
        state.is_settled = true;
        Ok(())
    }
}

impl Witness for Custody {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        Box::pin(async {
            let has_word = std::mem::take(&mut self.state.lock().await.has_word);
            if has_word {
                self.word.erase().map_err(unusable)?;
                let passed = stepwise_signer::vouch(self).await;
                self.state.lock().await.has_word = passed.is_err();
                passed?;
            }
            let state = &mut *self.state.lock().await;
            let mark = self.fetch(state).await?;
            if bounds_votes(mark.as_ref()) {
                self.lacks_mark.store(false, SeqCst);
                state.carried = None;
            }
            Ok(mark)
        })
    }

    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>> {
        Box::pin(async move {
            let state = &mut *self.state.lock().await;
            if !state.is_settled && bounds_votes(new) {
                // This uses up the key's ticket, and learns a remote witness's key.
                self.fetch(state).await?;
                self.settle(state)?;
            }
            match &mut state.remote {
                Some(remote) => remote.swap(&Swap::new(expected, new)).await,
                None => self.local.swap(&Swap::new(expected, new)),
            }
        })
    }

    fn is_remote(&self) -> bool {
        self.is_remote.load(SeqCst)
    }
}
