//! The bodies of `POST /v1/witness`, in Borsh.
//!
//! Each reply is signed over the whole request, whose nonce is fresh, so no reply can be replayed. Each write is signed
//! over a challenge that the witness accepts once, so no write can be replayed, or arrive after a later one.

use crate::{
    Line, Saying,
    slot::{Owner, Swap},
    unusable,
};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_signer::{Mark, Place, WitnessError};
use stepwise_types::{Hash, PublicKey, SecretKey, Signature, encode};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub nonce: Hash,
    pub ask: Ask,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// A validator reads its mark, or changes it.
    Keep(Keep, Signature),
    /// Whoever made a key asks which validator this is.
    Greet,
    /// It hands that validator its first mark.
    Found(Deed),
    /// An operator gives a word to one run, with the validator's signature of [`Claim::Word`].
    Tell { saying: Saying, nonce: Hash, signature: Signature },
    /// A validator reads the clock that its witness keeps for it, or sets it. 0.8.0 cannot read this.
    KeepClock(KeepClock, Signature),
    /// A validator asks how far the witness's disk says that it has voted. 0.8.0 cannot read this.
    Recall(Keep, Signature),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KeepClock {
    pub owner: Owner,
    /// From the witness's last reply about the clock. A read needs none.
    pub challenge: Hash,
    /// What the validator's clock is ahead of the time since the witness's boot.
    pub offset_ms: Option<i64>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Keep {
    pub owner: Owner,
    /// From the witness's last reply. A read needs none.
    pub challenge: Hash,
    pub swap: Option<Swap>,
}

/// Gives the first mark to one run of one validator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Deed {
    /// A key that only the memory of the machine which made the validator's key holds.
    pub notary: PublicKey,
    /// The validator's signature of [`Claim::Notary`].
    pub appointment: Signature,
    /// The notary's signature of [`Claim::Unused`].
    pub signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reply {
    pub answer: Answer,
    pub signer: PublicKey,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// `is_peer` says that the witness is itself a validator of the mark's chain.
    Kept { outcome: Outcome, challenge: Hash, is_peer: bool },
    /// Signed by the validator itself. `run` is drawn when its process starts.
    Validator { chain_id: Hash, run: Hash, lacks_mark: bool },
    /// The validator's clock shows `since_boot_ms` plus `offset_ms`.
    Clock { since_boot_ms: u64, offset_ms: Option<i64>, challenge: Hash },
    /// Answers [`Ask::Recall`].
    Recalled(Option<Place>),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Holds(Option<Mark>),
    Swapped,
    Conflict,
    /// The challenge is not the current one.
    Outdated,
}

/// Everything that is signed.
#[derive(BorshSerialize)]
pub enum Claim<'a> {
    Keep(&'a Keep),
    Reply { request: Hash, answer: &'a Answer },
    Notary(PublicKey),
    Unused { owner: Owner, run: Hash },
    Word { saying: Saying, run: Hash, nonce: Hash },
    KeepClock(&'a KeepClock),
}

impl Claim<'_> {
    pub fn sign(&self, key: &SecretKey) -> Signature {
        key.sign(&self.bytes())
    }

    pub fn is_signed(&self, key: &PublicKey, signature: &Signature) -> bool {
        key.signed(&self.bytes(), signature)
    }

    fn bytes(&self) -> Vec<u8> {
        [b"stepwise-witness-v1".as_slice(), &encode(self)].concat()
    }
}

impl Reply {
    pub fn new(request: &[u8], answer: Answer, key: &SecretKey) -> Self {
        let signature = Claim::Reply { request: Hash::of(request), answer: &answer }.sign(key);
        Self { answer, signer: key.public(), signature }
    }
}

/// Gives a reply that its signer made for this very request. The caller judges who that is.
pub async fn exchange(client: &dyn Line, ask: Ask) -> Result<Reply, WitnessError> {
    let request = encode(&Request { nonce: Hash(rand::random()), ask });
    let asked = Hash::of(&request);
    let is_signed =
        |it: &Reply| Claim::Reply { request: asked, answer: &it.answer }.is_signed(&it.signer, &it.signature);
    let reply = borsh::from_slice(&client.post(request).await?).ok();
    reply.filter(is_signed).ok_or_else(|| improper(client))
}

pub fn improper(client: &dyn Line) -> WitnessError {
    unusable(format_args!("{} gave a reply that was not made for the request", client.url()))
}
