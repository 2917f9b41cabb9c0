//! A validator's end of the talk with a remote witness.

use crate::{
    Line,
    slot::{Owner, Swap, tombstone},
    unusable,
    wire::{self, Answer, Ask, Claim, Keep, Outcome},
};
use stepwise_signer::{Mark, Place, WitnessError};
use stepwise_types::{Hash, PublicKey, SecretKey};

const KEYLESS: &str = "config.toml names a witness but no `witness_key`. Set it to the key that `stepwise node witness \
    --home DIR` prints on the witness's machine, and restart this node";

pub struct Remote {
    pub client: Box<dyn Line>,
    /// The witness's key. Without it, nothing is asked.
    pub key: Option<PublicKey>,
    /// Whether it last said that it is a validator of the same chain.
    pub is_peer: bool,
    owner: Owner,
    identity: SecretKey,
    /// It serves for one write, and only while the witness holds what it held when it gave it.
    challenge: Hash,
    /// Whether that was nothing.
    is_empty: bool,
}

impl Remote {
    pub fn new(client: Box<dyn Line>, key: Option<PublicKey>, owner: Owner, identity: SecretKey) -> Self {
        Self { client, key, is_peer: false, owner, identity, challenge: Hash::default(), is_empty: false }
    }

    pub async fn read(&mut self) -> Result<Option<Mark>, WitnessError> {
        match self.ask(None).await? {
            Outcome::Holds(mark) => Ok(mark),
            _ => Err(wire::improper(&*self.client)),
        }
    }

    /// It takes one round trip, or three if the witness has restarted or a reply was lost.
    ///
    /// A witness that has lost the mark never gets it back. Another process may have taken over meanwhile, and only
    /// a disk could tell, which may be an old image. See `journal/decisions/what-no-node-can-tell.md`.
    pub async fn swap(&mut self, swap: &Swap) -> Result<(), WitnessError> {
        for _ in 0..2 {
            if self.is_empty && !swap.fits(&None) {
                return Err(WitnessError::Lost);
            }
            match self.ask(Some(swap.clone())).await? {
                Outcome::Swapped => return Ok(()),
                Outcome::Conflict => return Err(WitnessError::Conflict),
                Outcome::Outdated => drop(self.read().await?),
                Outcome::Holds(_) => return Err(wire::improper(&*self.client)),
            }
        }
        Err(unusable(format_args!("another process is writing this key's mark at {}", self.client.url())))
    }

    /// Erases the mark, and gives it. The write is not repeated, so of several callers only one gets it.
    pub async fn take_if(&mut self, is_wanted: impl Fn(&Mark) -> bool) -> Result<Option<Mark>, WitnessError> {
        let Some(held) = self.read().await?.filter(is_wanted) else { return Ok(None) };
        self.swap_once(&Swap::new(Some(&held), Some(&tombstone()))).await.map(|()| Some(held))
    }

    /// Fails if the witness has restarted or taken any write since its last reply.
    pub async fn swap_once(&mut self, swap: &Swap) -> Result<(), WitnessError> {
        match self.ask(Some(swap.clone())).await? {
            Outcome::Swapped => Ok(()),
            _ => Err(WitnessError::Conflict),
        }
    }

    /// How far the witness's disk says that the validator has voted. A witness of 0.8.0 has no such record.
    pub async fn recall(&self) -> Result<Option<Place>, WitnessError> {
        let keep = Keep { owner: self.owner, challenge: Hash::default(), swap: None };
        let signature = Claim::Keep(&keep).sign(&self.identity);
        match wire::exchange(&*self.client, Ask::Recall(keep, signature)).await {
            Ok(wire::Reply { answer: Answer::Recalled(place), signer, .. }) if Some(signer) == self.key => {
                Ok(place)
            }
            Ok(_) => Err(wire::improper(&*self.client)),
            Err(error) if error == crate::line::unreadable(self.client.url()) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn ask(&mut self, swap: Option<Swap>) -> Result<Outcome, WitnessError> {
        let key = self.key.ok_or_else(|| unusable(KEYLESS))?;
        let keep = Keep { owner: self.owner, challenge: self.challenge, swap };
        let signature = Claim::Keep(&keep).sign(&self.identity);
        let reply = wire::exchange(&*self.client, Ask::Keep(keep, signature)).await?;
        let Answer::Kept { outcome, challenge, is_peer } = reply.answer else {
            return Err(wire::improper(&*self.client));
        };
        if key != reply.signer {
            return Err(unusable(format_args!(
                "another node than this validator's witness answers at {}. If you have replaced the witness, set \
                 `witness_key` in config.toml to the new one's key",
                self.client.url()
            )));
        }
        self.is_peer = is_peer;
        if let Outcome::Holds(_) | Outcome::Swapped = outcome {
            (self.challenge, self.is_empty) = (challenge, matches!(outcome, Outcome::Holds(None)));
        }
        Ok(outcome)
    }
}
