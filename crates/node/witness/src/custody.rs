//! A validator's witness, as its home's settings name it.

use crate::{
    Line, Memory, Parts, RemoteClock, first, line, machine,
    remote::Remote,
    slot::{Owner, Slot, Swap, bounds_votes, is_unused, tombstone},
    trail::{Holder, Trail, UNRELEASED, bar_unwitnessed_votes},
    unusable,
    wire::{self, Answer, Ask, Claim, Deed},
    word::{Saying, Words},
};
use futures::future::BoxFuture;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use stepwise_home::Home;
use stepwise_signer::{Mark, Place, Witness, WitnessError};
use stepwise_state::OsDisk;
use stepwise_types::{Hash, SecretKey, Signature};
use tokio::sync::Mutex;

/// Keeps a validator's mark in this machine's memory, or at the node that `witness` names in its settings.
pub struct Custody {
    parts: Parts,
    owner: Owner,
    local: Slot,
    words: parking_lot::Mutex<Words>,
    /// Whether this is the validator's own process, and no command.
    is_node: bool,
    /// A witness that is a validator does not count, since a power cut on all validators hits it too.
    is_remote: AtomicBool,
    /// Names this process to whoever brings the first mark or a word.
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
}

impl Custody {
    /// The custody of the validator in `home`. It asks nobody yet.
    pub fn open(home: &Home) -> Result<Self, WitnessError> {
        Self::open_in(home, Memory::of(home.dir()).map_err(unusable)?)
    }

    /// The same on a machine with this memory.
    pub fn open_in(home: &Home, memory: Memory) -> Result<Self, WitnessError> {
        Self::new(Parts {
            home: home.dir().to_owned(),
            disk: Box::new(OsDisk::new(home.dir())),
            chain_id: home.genesis().chain_id(),
            identity: home.keys().ok_or_else(|| unusable("only a validator has a mark"))?.identity.clone(),
            witness: home.config().witness.clone(),
            witness_key: home.config().witness_key,
            machine: machine::fingerprint("/".as_ref(), memory.user()),
            memory,
            dial: Box::new(line::over_http),
        })
    }

    /// The same from its parts, which a simulation makes up.
    pub fn new(parts: Parts) -> Result<Self, WitnessError> {
        let (owner, trail) = (parts.owner(), Trail::read(&parts.home, &*parts.disk)?);
        let mut remote =
            parts.witness.as_deref().map(|url| parts.connect(url, parts.witness_key)).transpose()?;
        if let (Some(remote), Some(Trail { holder: Holder::Node { key, .. }, .. })) = (&mut remote, &trail) {
            // 0.7.0 needed no `witness_key`.
            remote.key.get_or_insert(*key);
        }
        let previous = match &trail {
            Some(Trail { holder: Holder::Node { url, key }, .. }) => parts.connect(url, Some(*key)).ok(),
            _ => None,
        };
        let previous = previous.filter(|it| remote.as_ref().is_none_or(|remote| remote.key != it.key));
        Ok(Self {
            owner,
            words: Default::default(),
            is_node: false,
            local: Slot::own(parts.memory.clone(), owner),
            is_remote: remote.is_some().into(),
            run: Hash(rand::random()),
            lacks_mark: AtomicBool::new(true),
            state: Mutex::new(State { remote, trail, is_settled: false, carried: None, previous }),
            parts,
        })
    }

    /// This machine's memory.
    pub fn memory(&self) -> &Memory {
        &self.local.memory
    }

    /// The clock that a remote witness keeps for the validator.
    pub async fn remote_clock(&self) -> Result<Option<RemoteClock>, WitnessError> {
        let key = self.state.lock().await.remote.as_ref().and_then(|remote| remote.key);
        let Some((url, key)) = self.parts.witness.as_deref().zip(key) else { return Ok(None) };
        Ok(Some(RemoteClock::new((self.parts.dial)(url)?, key, self.owner, self.parts.identity.clone())))
    }

    /// Whether the settings name another node as the witness.
    pub(crate) fn names_witness(&self) -> bool {
        self.parts.witness.is_some()
    }

    /// Whether the witness holds a mark. Unlike a read, this moves none there.
    pub async fn holds_mark(&self) -> Result<bool, WitnessError> {
        let mark = match &mut self.state.lock().await.remote {
            Some(remote) => remote.read().await?,
            None => self.local.read()?,
        };
        Ok(bounds_votes(mark.as_ref()))
    }

    /// Gives an operator's word to the run of the validator that answers `client`. It fails unless that takes it.
    pub async fn tell(&self, saying: Saying, client: &dyn Line) -> Result<(), WitnessError> {
        let run = match wire::exchange(client, Ask::Greet).await? {
            wire::Reply { answer: Answer::Validator { chain_id, run, .. }, signer: identity, .. }
                if self.owner == (Owner { chain_id, identity }) =>
            {
                run
            }
            _ => return Err(unusable(format_args!("{} is another node than this home's", client.url()))),
        };
        let nonce = Hash(rand::random());
        let signature = Claim::Word { saying, run, nonce }.sign(&self.parts.identity);
        wire::exchange(client, Ask::Tell { saying, nonce, signature }).await.map(drop)
    }

    /// Makes this the custody of the validator's own process.
    pub fn of_node(self) -> Self {
        Self { is_node: true, ..self }
    }

    /// Fails if an earlier witness may still hold the mark. `receipt` is from [`Custody::release`].
    pub async fn check_released(&self, receipt: Option<&str>) -> Result<(), WitnessError> {
        self.read().await?;
        match self.earlier(&*self.state.lock().await) {
            Some(trail) => trail.check_receipt(receipt),
            None => Ok(()),
        }
    }

    /// Fails unless `receipt` is from the witness that this home last used.
    pub async fn check_receipt(&self, receipt: &str) -> Result<(), WitnessError> {
        // A copy of a released home may have taken the mark to another witness since.
        let trail = self.state.lock().await.trail.clone().filter(|trail| !trail.is_released);
        let unknown = "this home was released or has never had a mark, so no receipt shows where the mark is. Give \
                       --last-witness-is-gone instead, if that is true";
        trail.ok_or_else(|| unusable(unknown))?.check_receipt(Some(receipt))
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
        let is_own = |mark: &Mark| bounds_votes(Some(mark)) && mark.number >= trail.number;
        let erased = match &trail.holder {
            Holder::Node { url, key } => self.parts.connect(url, Some(*key))?.take_if(is_own).await?,
            Holder::Machine(machine) if *machine == self.parts.machine => self.local.take_if(is_own)?,
            _ => {
                return Err(unusable(
                    "this home last voted on another machine, or as another user: release it there",
                ));
            }
        };
        erased.ok_or_else(|| self.nothing_to_release(&trail))?;
        Ok(state.trail.insert(trail.release(&self.parts)?).receipt())
    }

    fn nothing_to_release(&self, trail: &Trail) -> WitnessError {
        if trail.is_released {
            return unusable(format_args!(
                "this home was released before, with the receipt {}",
                trail.receipt()
            ));
        }
        if let Holder::Node { url, .. } = &trail.holder {
            return unusable(format_args!(
                "nothing was erased, since {} does not hold this home's mark. If it has rebooted, the mark is gone, so \
                 give the next home --last-witness-is-gone",
                stepwise_client::without_login(url)
            ));
        }
        unusable(format_args!(
            "nothing was erased, since this home's mark is not in {}. Run this on the node's machine, with its {}. If \
             that machine has rebooted, the mark is gone, so give the next home --last-witness-is-gone",
            self.memory().path().display(),
            crate::MEMORY_VARIABLE
        ))
    }

    pub(crate) fn chain_id(&self) -> Hash {
        self.owner.chain_id
    }

    /// Names this run.
    pub(crate) fn greeting(&self) -> (Answer, SecretKey) {
        let (chain_id, lacks_mark) = (self.owner.chain_id, self.lacks_mark.load(SeqCst));
        (Answer::Validator { chain_id, run: self.run, lacks_mark }, self.parts.identity.clone())
    }

    /// Takes a word that the validator's key has signed for this run, once.
    pub(crate) fn hear(
        &self,
        saying: Saying,
        nonce: Hash,
        signature: &Signature,
    ) -> Result<(), WitnessError> {
        if !(Claim::Word { saying, run: self.run, nonce }).is_signed(&self.owner.identity, signature) {
            return Err(unusable("the node did not take your word, since it has just restarted"));
        }
        self.words.lock().hear(saying, nonce);
        Ok(())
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
        state.remote.as_ref().map_or(Holder::Machine(self.parts.machine), node)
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

    async fn store(&self, state: &mut State, swap: &Swap) -> Result<(), WitnessError> {
        match &mut state.remote {
            Some(remote) => remote.swap(swap).await,
            None => self.local.swap(swap),
        }
    }

    /// What the node puts in place of a mark that it must not take as it is: one from an earlier stay at this witness,
    /// or one that bears a word for another process.
    fn correction(&self, state: &State, mark: &Mark) -> Option<Mark> {
        let is_void = state.trail.as_ref().is_some_and(|trail| mark.number < trail.number);
        if is_void && !state.is_settled && bounds_votes(Some(mark)) {
            return Some(tombstone());
        }
        (mark.is_vouched && !self.words.lock().has(Saying::Latest))
            .then(|| Mark { is_vouched: false, ..mark.clone() })
    }

    /// Notes in the home where its mark is, before any vote depends on that witness.
    fn settle(&self, state: &mut State) -> Result<(), WitnessError> {
        self.lacks_mark.store(false, SeqCst);
        let holder = self.holder(state);
        if state.trail.as_ref().is_none_or(|trail| trail.is_released || trail.holder != holder) {
            let number = state.trail.as_ref().map_or(0, |trail| trail.number);
            state.trail = Some(Trail::begin(holder, number).write(&self.parts)?);
        }
        bar_unwitnessed_votes(&self.parts.home)?;
        state.is_settled = true;
        Ok(())
    }
}

impl Witness for Custody {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        Box::pin(async {
            let state = &mut *self.state.lock().await;
            let mut mark = self.fetch(state).await?;
            if let Some(right) =
                mark.as_ref().filter(|_| self.is_node).and_then(|it| self.correction(state, it))
            {
                self.store(state, &Swap::new(mark.as_ref(), Some(&right))).await?;
                mark = Some(right);
            }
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
            let number = |mark: Option<&Mark>| mark.filter(|it| bounds_votes(Some(it))).map(|it| it.number);
            if !state.is_settled && bounds_votes(new) {
                // This uses up the key's ticket.
                self.fetch(state).await?;
                self.settle(state)?;
            }
            let is_vouched = |mark: Option<&Mark>| mark.is_some_and(|it| it.is_vouched);
            self.store(state, &Swap::new(expected, new)).await?;
            // A write that failed must not void the mark that stays.
            if let Some(number) = number(new)
                && state.trail.as_ref().is_some_and(|trail| trail.number != number)
            {
                state.trail = Some(Trail::begin(self.holder(state), number).write(&self.parts)?);
            }
            if number(new) > number(expected) {
                self.words.lock().use_up(Saying::Released);
            }
            if is_vouched(expected) && !is_vouched(new) {
                self.words.lock().use_up(Saying::Latest);
            }
            Ok(())
        })
    }

    fn recall(&self) -> BoxFuture<'_, Result<Option<Place>, WitnessError>> {
        Box::pin(async {
            let Some(remote) = &self.state.lock().await.remote else { return Ok(None) };
            remote.recall().await
        })
    }

    fn is_remote(&self) -> bool {
        self.is_remote.load(SeqCst)
    }

    fn unreleased(&self) -> Option<String> {
        (!self.words.lock().has(Saying::Released)).then(|| UNRELEASED.to_owned())
    }
}
