//! The validators of one term, and the seals that they make.

use crate::{
    Error, Guard, Recovery,
    envelope::{self, Certificate, Finalization, Vote},
    scheme::{Multisig, Peer, Scheme},
    signed,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    Epochable,
    simplex::types::{Finalize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    bls12381::primitives::{
        group::{G1, G2, Private},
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
use stepwise_types::{Genesis, Hash, Header, Height, Params, PublicKey, Seal, Validator, faults, quorum};

/// The first byte of a seal. The library's finalization certificate follows.
const SEAL_VERSION: u8 = 1;

/// The erasure code needs 4 shards, and makes at most about 49,000.
const SIZES: std::ops::RangeInclusive<usize> = 4..=32_768;

/// A view's number within its term takes the low bits of [`Committee::chain_view`].
const VIEW_BITS: u32 = 36;

/// A stretch of the chain that one run of consensus decides. Each epoch begins one, and so does each recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// The number of the set of validators.
    pub epoch: u64,
    /// How often the chain has been recovered in that epoch.
    pub recoveries: u8,
}

impl Term {
    /// Rises from term to term, and is zero for a chain's first.
    pub fn number(self) -> u64 {
        self.epoch << u8::BITS | u64::from(self.recoveries)
    }
}

/// A header and the proof that it is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sealed {
    /// The header.
    pub header: Header,
    /// The validators' seal on it.
    pub seal: Seal,
}

/// A validator's key for votes.
pub trait VoteKey {
    /// The validator's identity.
    fn holder(&self) -> PublicKey;
    /// The key.
    fn secret(&self) -> &Private;
}

/// The validators of one term. Nothing that they sign in it counts in another. Cloning is cheap.
#[derive(Clone)]
pub struct Committee(Arc<Members>);

struct Members {
    chain_id: Hash,
    params: Params,
    term: Term,
    first_height: Height,
    /// What every vote's signature covers first.
    namespace: Vec<u8>,
    /// The recoveries that [began a branch](Recovery::begins_branch), oldest first.
    branches: Vec<Hash>,
    /// Whether a recovery of 0.6.0 or later began the term. Two of those can have one number.
    has_occasion: bool,
    /// Sorted, which is the order in which they lead.
    identities: Vec<PublicKey>,
    keys: BiMap<Peer, G2>,
    verifier: Scheme,
}

/// A key of the library's as the ledger names it.
pub fn to_public(peer: &Peer) -> PublicKey {
    PublicKey(<[u8; 32]>::try_from(&peer[..]).expect("an Ed25519 key has 32 bytes"))
}

/// An identity as the library names it, if it is a usable key.
pub fn to_peer(identity: &PublicKey) -> Option<Peer> {
    Peer::decode(Bytes::copy_from_slice(&identity.0)).ok()
}

/// A proof of possession names its validator, so that nobody else can list it as their own.
pub fn possession_namespace(identity: &PublicKey) -> Vec<u8> {
    [b"stepwise-possession-v1".as_slice(), &identity.0].concat()
}

/// What the votes and connections of one chain sign first.
pub fn chain_namespace(chain_id: &Hash) -> Vec<u8> {
    [b"stepwise-consensus-v1".as_slice(), &chain_id.0].concat()
}

/// Checking one signature draws no randomness, but the library's interface asks for a source.
fn unused_randomness() -> ChaCha20Rng {
    ChaCha20Rng::from_seed([0; 32])
}

/// Without a proof of possession, a validator could pick a key that cancels the others' in a sum.
fn admit(validator: &Validator) -> Result<(Peer, G2), Error> {
    let refuse = |what: &str| Error(format!("validator {} has an invalid {what}", validator.identity));
    let peer = to_peer(&validator.identity).ok_or_else(|| refuse("identity"))?;
    let key = G2::decode(Bytes::copy_from_slice(&validator.vote_key)).map_err(|_| refuse("vote key"))?;
    let namespace = possession_namespace(&validator.identity);
    G1::decode(Bytes::copy_from_slice(&validator.possession))
        .ok()
        .and_then(|proof| ops::verify_proof_of_possession::<MinSig>(&key, &namespace, &proof).ok())
        .ok_or_else(|| refuse("proof of possession"))?;
    Ok((peer, key))
}

fn admit_all(validators: &[Validator]) -> Result<BiMap<Peer, G2>, Error> {
    let count = validators.len();
    if !SIZES.contains(&count) {
        return Err(Error(format!(
            "a network needs {} to {} validators, not {count}",
            SIZES.start(),
            SIZES.end()
        )));
    }
    let pairs: Vec<_> = validators.par_iter().map(|it| signed::admitted(it, admit)).collect();
    let pairs = pairs.into_iter().collect::<Result<Vec<_>, _>>()?;
    BiMap::try_from(pairs).map_err(|_| Error("two validators share a key".to_owned()))
}

fn scheme_id(namespace: &[u8], keys: &BiMap<Peer, G2>) -> Hash {
    Hash::of_parts(&[&Hash::of(namespace).0, &keys.values().encode()])
}

impl Committee {
    /// The validators that found a chain.
    pub fn new(genesis: &Genesis) -> Result<Self, Error> {
        let (chain_id, keys) = (genesis.chain_id(), admit_all(&genesis.validators)?);
        let namespace = chain_namespace(&chain_id);
        Ok(Self(Arc::new(Self::assemble(
            chain_id,
            genesis.params,
            Term::default(),
            0,
            namespace,
            Vec::new(),
            keys,
        ))))
    }

    /// The validators of a later epoch on this term's branch, which begins at `first_height`. Checking their keys and
    /// proofs of possession takes about 2 ms of a core each.
    pub fn of_epoch(
        &self,
        epoch: u64,
        first_height: Height,
        validators: &[Validator],
    ) -> Result<Self, Error> {
        let Members { chain_id, params, ref branches, .. } = *self.0;
        let mut namespace = [chain_namespace(&chain_id).as_slice(), &epoch.to_be_bytes()].concat();
        namespace.extend(branches.last().into_iter().flat_map(|recovery| recovery.0));
        let term = Term { epoch, recoveries: 0 };
        let keys = admit_all(validators)?;
        Ok(Self(Arc::new(Self::assemble(
            chain_id,
            params,
            term,
            first_height,
            namespace,
            branches.clone(),
            keys,
        ))))
    }

    /// The same validators in the term that `recovery` begins, if it is this term's successor.
    /// Its approvals are for the caller to check.
    pub fn recovered(&self, recovery: &Recovery) -> Result<Self, Error> {
        let Members { chain_id, params, term, first_height, branches, keys, .. } = &*self.0;
        let named = Term { epoch: recovery.epoch, recoveries: recovery.number };
        let first = recovery.last.height.saturating_add(1);
        let follows = match recovery.occasion {
            Some(_) => named > *term && recovery.follows(&self.id()),
            // 0.5.0 cannot read the recovery that began a branch, so it has drafted none on that branch.
            None => branches.is_empty() && term.recoveries.checked_add(1) == Some(named.recoveries),
        };
        if recovery.chain_id != *chain_id || named.epoch != term.epoch || !follows || first < *first_height {
            return Err(Error("the recovery does not follow this chain's present term".to_owned()));
        }
        let namespace = [chain_namespace(chain_id).as_slice(), &recovery.hash().0].concat();
        let branches =
            branches.iter().copied().chain(recovery.begins_branch().then(|| recovery.hash())).collect();
        let members = Self::assemble(*chain_id, *params, named, first, namespace, branches, keys.clone());
        Ok(Self(Arc::new(Members { has_occasion: recovery.occasion.is_some(), ..members })))
    }

    fn assemble(
        chain_id: Hash,
        params: Params,
        term: Term,
        first_height: Height,
        namespace: Vec<u8>,
        branches: Vec<Hash>,
        keys: BiMap<Peer, G2>,
    ) -> Members {
        let identities = keys.keys().iter().map(to_public).collect();
        let verifier =
            Scheme::new(Multisig::verifier(&namespace, keys.clone()), scheme_id(&namespace, &keys));
        Members {
            has_occasion: false,
            chain_id,
            params,
            term,
            first_height,
            namespace,
            branches,
            identities,
            keys,
            verifier,
        }
    }

    /// The term in which they vote.
    pub fn term(&self) -> Term {
        self.0.term
    }

    /// Tells the term from any other, even from one with its number on another branch.
    pub fn id(&self) -> Hash {
        Hash::of(&self.0.namespace)
    }

    /// The hash of the latest recovery that [began a branch](Recovery::begins_branch), up to this term.
    pub fn branch(&self) -> Option<Hash> {
        self.0.branches.last().copied()
    }

    /// Whether `branch` is this term's, or one that it has left. `None` is the chain before any loss.
    pub fn descends_from(&self, branch: Option<Hash>) -> bool {
        branch.is_none_or(|branch| self.0.branches.contains(&branch))
    }

    /// What tells this term's messages from those of another with its number. The terms that 0.5.0 knows have nothing.
    pub fn distinction(&self) -> Option<Hash> {
        if self.0.has_occasion { Some(self.id()) } else { self.branch() }
    }

    /// The first height that they may seal.
    pub fn first_height(&self) -> Height {
        self.0.first_height
    }

    /// The height of the block that the term follows.
    pub fn base(&self) -> Height {
        self.0.first_height.saturating_sub(1)
    }

    /// Whether `identity` is one of them.
    pub fn has(&self, identity: &PublicKey) -> bool {
        self.index(identity).is_some()
    }

    /// Views restart in each term. Outside consensus they carry their term too, and so only rise.
    pub fn chain_view(&self, view: u64) -> u64 {
        self.term().number() << VIEW_BITS | view
    }

    /// The view in this term that [`Self::chain_view`] numbers so, or zero for one of an earlier term. `None` means
    /// a later term.
    pub fn own_view(&self, chain_view: u64) -> Option<u64> {
        Some(chain_view.saturating_sub(self.chain_view(0))).filter(|view| view >> VIEW_BITS == 0)
    }

    /// The validators' identity keys, in the order in which they lead.
    pub fn members(&self) -> &[PublicKey] {
        &self.0.identities
    }

    /// Who proposes in `view`.
    pub fn leader(&self, view: u64) -> PublicKey {
        self.members()[self.leader_index(view)]
    }

    /// That leader's place among the members.
    pub fn leader_index(&self, view: u64) -> usize {
        (view % (1 << VIEW_BITS) % self.members().len() as u64) as usize
    }

    /// How many validators may fail or lie.
    pub fn faults(&self) -> usize {
        faults(self.members().len())
    }

    /// How many votes make a certificate.
    pub fn quorum(&self) -> usize {
        quorum(self.members().len())
    }

    /// Whether a quorum finalized `header` in this term. The caller knows where the term ended.
    pub fn verify(&self, header: &Header, seal: &Seal) -> bool {
        self.open(header, seal).is_some()
    }

    /// The view in which they did, as [`Committee::chain_view`] numbers it.
    pub fn sealed_view(&self, header: &Header, seal: &Seal) -> Option<u64> {
        Some(self.chain_view(self.open(header, seal)?.proposal.round.view().get()))
    }

    /// Seals a header without running consensus, for tests that hold a quorum's keys.
    pub fn seal(&self, signers: &[impl VoteKey], header: &Header) -> Result<Seal, Error> {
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
    pub fn open(&self, header: &Header, seal: &Seal) -> Option<Finalization> {
        let bytes = Bytes::copy_from_slice(seal.0.strip_prefix(&[SEAL_VERSION])?);
        let finalization =
            Finalization::decode_cfg(bytes, &self.0.verifier.certificate_codec_config()).ok()?;
        let commitment = finalization.proposal.payload;
        let named = commitment.block() == envelope::digest(&commitment.context(), header);
        (named
            && header.height >= self.first_height()
            && self.certifies(&Certificate::Finalization(finalization.clone())))
        .then_some(finalization)
    }

    /// Whether this term sealed `header` with the votes of more than f members of `now`, of whom one is honest.
    pub(crate) fn sealed_with_members_of(&self, now: &Self, Sealed { header, seal }: &Sealed) -> bool {
        let Some(Finalization { certificate, .. }) = self.open(header, seal) else { return false };
        let keys = certificate.signers.iter().map(|index| &self.0.keys.values()[usize::from(index)]);
        keys.filter(|key| now.0.keys.values().contains(key)).count() > now.faults()
    }

    /// Decodes a certificate, without checking it.
    pub fn read_certificate(&self, bytes: Vec<u8>) -> Option<Certificate> {
        Certificate::decode_cfg(Bytes::from(bytes), &self.0.verifier.certificate_codec_config()).ok()
    }

    /// Whether a quorum of this term signed it.
    pub fn certifies(&self, certificate: &Certificate) -> bool {
        certificate.epoch() == Epoch::zero()
            && certificate.verify(&mut unused_randomness(), &self.0.verifier, &Sequential)
    }

    /// Whether a member signed it in this term.
    pub fn is_signed(&self, vote: &Vote) -> bool {
        let (random, scheme) = (&mut unused_randomness(), &self.0.verifier);
        vote.epoch() == Epoch::zero()
            && match vote {
                Vote::Notarize(vote) => vote.verify(random, scheme, &Sequential),
                Vote::Nullify(vote) => vote.verify::<_, envelope::Commitment>(random, scheme, &Sequential),
                Vote::Finalize(vote) => vote.verify(random, scheme, &Sequential),
            }
    }

    /// The scheme that signs with `keys`, as far as `gate` allows.
    pub fn signer(&self, keys: &impl VoteKey, gate: Option<Arc<dyn Guard>>) -> Result<Scheme, Error> {
        let identity = keys.holder();
        let listed = self.index(&identity).map(|index| self.0.keys.values()[index]);
        Multisig::signer(&self.0.namespace, self.0.keys.clone(), keys.secret().clone())
            .filter(|_| listed == Some(ops::compute_public::<MinSig>(keys.secret())))
            .map(|multisig| self.0.verifier.with_signer(multisig, gate))
            .ok_or_else(|| Error(format!("the keys of {identity} are not a validator's in this epoch")))
    }

    /// A validator's place among the members.
    pub fn index(&self, identity: &PublicKey) -> Option<usize> {
        self.members().binary_search(identity).ok()
    }

    /// The members, as the library names them.
    pub fn peers(&self) -> &commonware_utils::ordered::Set<Peer> {
        self.0.keys.keys()
    }

    /// The chain.
    pub fn chain_id(&self) -> Hash {
        self.0.chain_id
    }

    /// The parameters in its genesis document.
    pub fn params(&self) -> &Params {
        &self.0.params
    }
}

/// A finality certificate as blocks store it.
pub fn to_seal(finalization: &Finalization) -> Seal {
    Seal([&[SEAL_VERSION], &finalization.encode()[..]].concat())
}
