//! A node's end of `POST /v1/witness`. It needs no ledger, so it answers whatever state its node is in.

use crate::{
    Custody, Memory, Wards,
    clock::WardClocks,
    last_votes::LastVotes,
    slot::{Owner, Slot},
    wire::{Answer, Ask, Claim, Keep, KeepClock, Outcome, Reply, Request},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_signer::{Mark, Past};
use stepwise_types::{
    Hash, PublicKey, SecretKey,
    api::{Cause, Problem},
    encode,
};

type IsValidator = Box<dyn Fn(Hash, PublicKey) -> bool + Send + Sync>;

/// Keeps other validators' marks, and takes the first mark of the node's own validator.
pub struct Desk {
    home: PathBuf,
    memory: Memory,
    is_validator: IsValidator,
    on_service: Box<dyn Fn(PublicKey) + Send + Sync>,
    custody: Option<Arc<Custody>>,
    last_votes: LastVotes,
    /// Opened by the first request, since most nodes are nobody's witness.
    keeper: Mutex<Option<Keeper>>,
}

struct Keeper {
    key: SecretKey,
    /// What the names of this witness's files start with.
    prefix: String,
    /// The challenge for a mark that this process has not yet written.
    first_challenge: Hash,
    /// Each mark and its next challenge, by the name of its file. The files only serve the next process, so a folder
    /// that is cleared under this one loses nothing.
    marks: BTreeMap<String, (Option<Mark>, Hash)>,
    clocks: WardClocks,
}

fn refusal(cause: Cause, reason: impl Display) -> Problem {
    Problem::new(cause, reason.to_string())
}

fn failure(reason: impl Display) -> Problem {
    refusal(Cause::Busy, reason)
}

impl Desk {
    /// The desk of the node in `home`. It serves its [`Wards`], and keys that `is_validator` knows to have a seat on a chain.
    pub fn new(
        home: &Path,
        memory: Memory,
        custody: Option<Arc<Custody>>,
        is_validator: impl Fn(Hash, PublicKey) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            home: home.to_owned(),
            memory,
            is_validator: Box::new(is_validator),
            on_service: Box::new(drop),
            custody,
            last_votes: LastVotes::read(home),
            keeper: Mutex::default(),
        }
    }

    /// Has `hear` told of each validator whose mark it stores.
    pub fn telling(self, hear: impl Fn(PublicKey) + Send + Sync + 'static) -> Self {
        Self { on_service: Box::new(hear), ..self }
    }

    /// Writes to the disk how far its validators have voted. Call it every few seconds, and not while answering.
    pub fn store_last_votes(&self) -> std::io::Result<()> {
        self.last_votes.store()
    }

    /// Answers the body of a request.
    pub fn answer(&self, body: &[u8]) -> Result<Vec<u8>, Problem> {
        self.answer_at(body, stepwise_host::runtime::since_boot())
    }

    /// The same on a machine that has run for this long.
    pub fn answer_at(&self, body: &[u8], since_boot: Duration) -> Result<Vec<u8>, Problem> {
        let request: Request = borsh::from_slice(body).map_err(|error| refusal(Cause::Malformed, error))?;
        let custody =
            || self.custody.as_ref().ok_or_else(|| refusal(Cause::NotFound, "this node is no validator"));
        let (answer, key) = match request.ask {
            Ask::Keep(keep, signature) if Claim::Keep(&keep).is_signed(&keep.owner.identity, &signature) => {
                self.keep(&keep)?
            }
            Ask::KeepClock(ask, signature)
                if Claim::KeepClock(&ask).is_signed(&ask.owner.identity, &signature) =>
            {
                self.keep_clock(&ask, since_boot)?
            }
            Ask::Recall(keep, signature)
                if Claim::Keep(&keep).is_signed(&keep.owner.identity, &signature) =>
            {
                let key = self.keeper_for(&mut self.keeper.lock(), keep.owner)?.0.key.clone();
                (Answer::Recalled(self.last_votes.of(keep.owner)), key)
            }
            Ask::Keep(..) | Ask::KeepClock(..) | Ask::Recall(..) => {
                return Err(refusal(Cause::BadSignature, "the mark's owner did not sign the request"));
            }
            Ask::Greet => custody()?.greeting(),
            Ask::Tell { saying, nonce, signature } => {
                custody()?
                    .hear(saying, nonce, &signature)
                    .map_err(|error| refusal(Cause::BadSignature, error))?;
                custody()?.greeting()
            }
            Ask::Found(deed) => {
                custody()?.accept(&deed).map_err(failure)?;
                custody()?.greeting()
            }
        };
        Ok(encode(&Reply::new(body, answer, &key)))
    }

    /// The keeper, and its name for this validator's mark, if it serves the validator.
    fn keeper_for<'a>(
        &self,
        keeper: &'a mut Option<Keeper>,
        owner @ Owner { chain_id, identity }: Owner,
    ) -> Result<(&'a mut Keeper, String), Problem> {
        let keeper = match keeper {
            Some(keeper) => keeper,
            closed => closed.insert(self.open()?),
        };
        let name = format!("{}{owner}", keeper.prefix);
        // 0.7.0 kept no record of its wards but their marks.
        if !(keeper.marks.contains_key(&name)
            || Wards::of(&self.home).has(owner)
            || (self.is_validator)(chain_id, identity))
        {
            return Err(refusal(
                Cause::Forbidden,
                format_args!(
                    "this witness was not given this validator. On its machine, run `stepwise node witness --home DIR \
                     --validator {identity}`"
                ),
            ));
        }
        Ok((keeper, name))
    }

    fn keep_clock(&self, ask: &KeepClock, since_boot: Duration) -> Result<(Answer, SecretKey), Problem> {
        let mut keeper = self.keeper.lock();
        let (keeper, name) = self.keeper_for(&mut keeper, ask.owner)?;
        Ok((keeper.clocks.answer(&self.memory, name, ask, since_boot.as_millis() as u64), keeper.key.clone()))
    }

    fn keep(&self, keep: &Keep) -> Result<(Answer, SecretKey), Problem> {
        let mut keeper = self.keeper.lock();
        let (keeper, name) = self.keeper_for(&mut keeper, keep.owner)?;
        let (held, mut challenge) =
            keeper.marks.get(&name).cloned().unwrap_or((None, keeper.first_challenge));
        let outcome = match &keep.swap {
            None => Outcome::Holds(held),
            Some(_) if keep.challenge != challenge => Outcome::Outdated,
            // A validator of 0.7.0 writes its mark back after a reboot, and would never stop trying.
            Some(swap) if held.is_some() && !swap.fits(&held) => Outcome::Conflict,
            Some(swap) => {
                if challenge == keeper.first_challenge {
                    Wards::of(&self.home).note_served(keep.owner).map_err(failure)?;
                }
                if let Err(error) = self.slot(&name).put(swap.new.as_ref())
                    && !matches!(self.memory.path().try_exists(), Ok(false))
                {
                    return Err(failure(error));
                }
                if let Some(Mark { past: Past::In(place), .. }) = swap.new {
                    self.last_votes.note(keep.owner, place);
                }
                challenge = Hash(rand::random());
                keeper.marks.insert(name, (swap.new.clone(), challenge));
                swap.new.iter().for_each(|_| (self.on_service)(keep.owner.identity));
                Outcome::Swapped
            }
        };
        let is_peer = self.custody.as_ref().is_some_and(|own| own.chain_id() == keep.owner.chain_id);
        Ok((Answer::Kept { outcome, challenge, is_peer }, keeper.key.clone()))
    }

    fn slot(&self, name: &str) -> Slot {
        Slot::new(self.memory.clone(), name.to_owned())
    }

    fn open(&self) -> Result<Keeper, Problem> {
        let key = stepwise_home::witness_key(&self.home).map_err(failure)?;
        let (prefix, first_challenge) = (Slot::prefix(key.public()), Hash(rand::random()));
        let names = self.memory.names().map_err(failure)?.into_iter();
        let load = |name: String| self.slot(&name).read().map(|mark| (name, (mark, first_challenge)));
        let marks = names.filter(|name| name.starts_with(&prefix) && !name.contains('.')).map(load);
        let marks = marks.collect::<Result<_, _>>().map_err(failure)?;
        Ok(Keeper { key, prefix, first_challenge, marks, clocks: WardClocks::default() })
    }
}
