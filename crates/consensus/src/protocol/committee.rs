//! The validators of a chain, and the seals that they make.

use super::{
    Certificate, Finalization, Gate, Keys, Peer, Scheme, Vote, envelope, keys::possession_namespace,
    scheme::Multisig,
};
use crate::Error;
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    Epochable,
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    bls12381::primitives::{
        group::{G1, G2},
        ops,
        variant::MinSig,
    },
    certificate::{Scheme as _, Verifier},
};
use commonware_parallel::Sequential;
use commonware_utils::{iter::NonEmpty, ordered::BiMap};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use std::sync::Arc;
use stepwise_types::{Genesis, Hash, Header, Params, PublicKey, Seal, Validator, faults, quorum};

/// The first byte of a seal. The library's finalization certificate follows.
const SEAL_VERSION: u8 = 1;

/// The erasure code needs 4 shards, and makes at most about 49,000.
const SIZES: std::ops::RangeInclusive<usize> = 4..=32_768;

/// The validators of a chain. Cloning is cheap.
#[derive(Clone)]
pub struct Committee(Arc<Members>);

struct Members {
    chain_id: Hash,
    params: Params,
    /// Sorted, which is the order in which they lead.
    identities: Vec<PublicKey>,
    keys: BiMap<Peer, G2>,
    verifier: Scheme,
}

pub(crate) fn to_public(peer: &Peer) -> PublicKey {
    PublicKey(<[u8; 32]>::try_from(&peer[..]).expect("an Ed25519 key has 32 bytes"))
}

fn namespace(chain_id: &Hash) -> Vec<u8> {
    [b"stepwise-consensus-v1".as_slice(), &chain_id.0].concat()
}

/// Checking one signature draws no randomness, but the library's interface asks for a source.
fn unused_randomness() -> ChaCha20Rng {
    ChaCha20Rng::from_seed([0; 32])
}

/// Without a proof of possession, a validator could pick a key that cancels the others' in a sum.
fn admit(validator: &Validator) -> Result<(Peer, G2), Error> {
    let refuse = |what: &str| Error(format!("validator {} has an invalid {what}", validator.identity));
    let peer = Peer::decode(Bytes::copy_from_slice(&validator.identity.0)).map_err(|_| refuse("identity"))?;
    let key = G2::decode(Bytes::copy_from_slice(&validator.vote_key)).map_err(|_| refuse("vote key"))?;
    let namespace = possession_namespace(&validator.identity);
    G1::decode(Bytes::copy_from_slice(&validator.possession))
        .ok()
        .and_then(|proof| ops::verify_proof_of_possession::<MinSig>(&key, &namespace, &proof).ok())
        .ok_or_else(|| refuse("proof of possession"))?;
    Ok((peer, key))
}

impl Committee {
    /// Checks the validators' keys and proofs of possession, which takes about 2 ms of a core each.
    pub fn new(genesis: &Genesis) -> Result<Self, Error> {
        let count = genesis.validators.len();
        if !SIZES.contains(&count) {
            return Err(Error(format!(
                "a network needs {} to {} validators, not {count}",
                SIZES.start(),
                SIZES.end()
            )));
        }
        let pairs: Vec<_> = genesis.validators.par_iter().map(admit).collect();
        let pairs = pairs.into_iter().collect::<Result<Vec<_>, _>>()?;
        let keys = BiMap::try_from(pairs).map_err(|_| Error("two validators share a key".to_owned()))?;
        let chain_id = genesis.chain_id();
        Ok(Self(Arc::new(Members {
            chain_id,
            params: genesis.params,
            identities: keys.keys().iter().map(to_public).collect(),
            verifier: Scheme::new(Multisig::verifier(&namespace(&chain_id), keys.clone()), None),
            keys,
        })))
    }

    /// The validators' identity keys, in the order in which they lead.
    pub fn members(&self) -> &[PublicKey] {
        &self.0.identities
    }

    /// Who proposes in `view`.
    pub fn leader(&self, view: u64) -> PublicKey {
        self.members()[self.leader_index(view)]
    }

    pub(crate) fn leader_index(&self, view: u64) -> usize {
        (view % self.members().len() as u64) as usize
    }

    /// How many validators may fail or lie.
    pub fn faults(&self) -> usize {
        faults(self.members().len())
    }

    /// How many votes make a certificate.
    pub fn quorum(&self) -> usize {
        quorum(self.members().len())
    }

    /// Whether a quorum of this chain finalized `header`.
    pub fn verify(&self, header: &Header, seal: &Seal) -> bool {
        self.open(header, seal).is_some()
    }

    /// Seals a header without running consensus, for tests that hold a quorum's keys.
    pub fn seal(&self, signers: &[Keys], header: &Header) -> Result<Seal, Error> {
        let round = Round::new(Epoch::zero(), View::new(header.height.max(1)));
        let proposal = Proposal::new(round, View::zero(), envelope::bare_commitment(header));
        let mut votes = Vec::new();
        for keys in signers {
            let vote = Finalize::sign(&self.signer(keys, None)?, proposal.clone());
            votes.extend(vote.map(|vote| vote.attestation));
        }
        let certificate = NonEmpty::try_new(votes.into_iter())
            .and_then(|votes| self.0.verifier.assemble(votes, &Sequential).ok())
            .ok_or_else(|| Error(format!("a seal needs {} different validators", self.quorum())))?;
        Ok(to_seal(&Finalization { proposal, certificate }))
    }

    /// The certificate in a seal, if it is valid and names `header`.
    pub(crate) fn open(&self, header: &Header, seal: &Seal) -> Option<Finalization> {
        let bytes = Bytes::copy_from_slice(seal.0.strip_prefix(&[SEAL_VERSION])?);
        let finalization =
            Finalization::decode_cfg(bytes, &self.0.verifier.certificate_codec_config()).ok()?;
        let commitment = finalization.proposal.payload;
        let named = commitment.block() == envelope::digest(&commitment.context(), header);
        (named && self.certifies(&Certificate::Finalization(finalization.clone()))).then_some(finalization)
    }

    pub(crate) fn read_certificate(&self, bytes: Vec<u8>) -> Option<Certificate> {
        Certificate::decode_cfg(Bytes::from(bytes), &self.0.verifier.certificate_codec_config()).ok()
    }

    pub(crate) fn certifies(&self, certificate: &Certificate) -> bool {
        certificate.epoch() == Epoch::zero()
            && certificate.verify(&mut unused_randomness(), &self.0.verifier, &Sequential)
    }

    pub(crate) fn is_signed(&self, vote: &Vote) -> bool {
        let (random, scheme) = (&mut unused_randomness(), &self.0.verifier);
        vote.epoch() == Epoch::zero()
            && match vote {
                Vote::Notarize(vote) => vote.verify(random, scheme, &Sequential),
                Vote::Nullify(vote) => vote.verify::<_, envelope::Commitment>(random, scheme, &Sequential),
                Vote::Finalize(vote) => vote.verify(random, scheme, &Sequential),
            }
    }

    /// The scheme that signs with `keys`, as far as `gate` allows.
    pub(crate) fn signer(&self, keys: &Keys, gate: Option<Arc<Gate>>) -> Result<Scheme, Error> {
        let identity = keys.identity.public();
        let listed = self.index(&identity).map(|index| self.0.keys.values()[index]);
        Multisig::signer(&self.namespace(), self.0.keys.clone(), keys.vote.clone())
            .filter(|_| listed == Some(ops::compute_public::<MinSig>(&keys.vote)))
            .map(|multisig| Scheme::new(multisig, gate))
            .ok_or_else(|| Error(format!("the keys of {identity} are not a validator's in this genesis")))
    }

    pub(crate) fn index(&self, identity: &PublicKey) -> Option<usize> {
        self.members().binary_search(identity).ok()
    }

    /// The members, as the library names them.
    pub(crate) fn peers(&self) -> &commonware_utils::ordered::Set<Peer> {
        self.0.keys.keys()
    }

    pub(crate) fn namespace(&self) -> Vec<u8> {
        namespace(&self.0.chain_id)
    }

    pub(crate) fn params(&self) -> &Params {
        &self.0.params
    }
}

pub(crate) fn to_seal(finalization: &Finalization) -> Seal {
    Seal([&[SEAL_VERSION], &finalization.encode()[..]].concat())
}
