//! A validator's witness, as its home's settings name it.

use crate::{
    Memory, first,
    remote::Remote,
    slot::{Owner, Slot, Swap, bounds_votes, is_unused},
    trail::{Holder, NO_TRAIL, Trail, bar_unwitnessed_votes},
    unusable,
    wire::{Answer, Claim, Deed},
    word::Word,
};
use futures::future::BoxFuture;
use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};
use stepwise_home::Home;
use stepwise_signer::{Mark, Witness, WitnessError};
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
    /// As of the last read.
    unreleased: parking_lot::Mutex<Option<String>>,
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
            unreleased: Default::default(),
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
        match self.earlier(&*self.state.lock().await) {
            Some(trail) => trail.check_receipt(receipt),
            None => Ok(()),
        }
    }

    /// Notes in the home that no other witness holds the mark: by the last one's receipt, or else on an operator's word.
    pub async fn note_released(&self, receipt: Option<&str>) -> Result<(), WitnessError> {
        self.holds_mark().await?;
        let state = self.state.lock().await;
        let Some(remedy) = self.doubt(&state) else { return Ok(()) };
        if receipt.is_some() {
            self.earlier(&state).ok_or_else(|| unusable(remedy))?.check_receipt(receipt)?;
        }
        Trail::begin(self.holder(&state)).write(&self.home).map(drop)
    }

    /// Says what to do, unless the home shows that the mark came to this witness, or that the last one let go of it.
    fn doubt(&self, state: &State) -> Option<String> {
        match &state.trail {
            Some(trail) if trail.is_released != trail.holder.is(&self.holder(state)) => None,
            Some(trail) if !trail.is_released => Some(trail.remedy()),
            _ => Some(NO_TRAIL.to_owned()),
        }
    }

    /// Whether the last witness is another than the settings name, so that no running node uses it.
    pub async fn has_changed_witness(&self) -> bool {
        self.holds_mark().await.is_ok() && self.earlier(&*self.state.lock().await).is_some()
    }

    /// The trail, if it leads to another witness that may still hold the mark.
    fn earlier(&self, state: &State) -> Option<Trail> {
        state.trail.clone().filter(|trail| !trail.is_released && !trail.holder.is(&self.holder(state)))
    }

    /// Erases the validator's mark where it was last kept, whatever the settings say now. It gives a receipt.
    pub async fn release(&self) -> Result<String, WitnessError> {
        let mut state = self.state.lock().await;
        let trail = state.trail.clone().ok_or_else(|| unusable("this home has never had a mark"))?;
        match &trail.holder {
            Holder::Node { url, key } => {
                Remote::new(url, Some(*key), self.owner, self.identity.clone())?.take_if(|_| true).await?;
            }
            holder if *holder == Holder::this_machine(self.memory().user()) => drop(self.local.take()?),
            _ => {
                return Err(unusable(
                    "this home last voted on another machine, or as another user: release it there",
                ));
            }
        }
        Ok(state.trail.insert(trail.release(&self.home)?).receipt())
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

    /// Reads the mark. A witness that has none is first given any that this machine has, or an unused one from the last witness.
    async fn fetch(&self, state: &mut State) -> Result<Option<Mark>, WitnessError> {
        if !state.is_settled {
            first::redeem(self.memory(), self.owner, &self.local)?;
        }
        if let Some(mut previous) = state.previous.take()
            && let held = self.local.read()?
            && !bounds_votes(held.as_ref())
            // A validator that has voted can join instead.
            && let Ok(Some(mark)) = previous.take_if(is_unused).await
        {
            self.local.swap(&Swap::new(held.as_ref(), Some(&mark)))?;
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
        bar_unwitnessed_votes(&self.home)?;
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
            if self.doubt(state).is_some() {
                // `node release` may have run since.
                state.trail = Trail::read(&self.home)?;
            }
            *self.unreleased.lock() = self.doubt(state);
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

    fn unreleased(&self) -> Option<String> {
        self.unreleased.lock().clone()
    }
}
