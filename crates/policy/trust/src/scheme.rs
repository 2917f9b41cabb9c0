//! BLS multi-signatures behind a gate. Every vote is signed here, so the gate covers them all.

use commonware_codec::Read;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::bls12381_multisig, types::Subject},
};
use commonware_cryptography::{
    Digest,
    bls12381::primitives::variant::MinSig,
    certificate::{self, AssemblyError, Attestation, Membership, Verification, Verifier},
};
use commonware_parallel::Strategy;
use commonware_utils::{iter::NonEmpty, ordered::Set};
use rand::CryptoRng;
use std::{fmt::Debug, sync::Arc};

/// A validator's identity, as the library names it.
pub type Peer = commonware_cryptography::ed25519::PublicKey;
pub type Multisig = bls12381_multisig::Scheme<Peer, MinSig>;

/// What a vote says of its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    /// The leader's block is acceptable.
    Notarize,
    /// The view is given up.
    Nullify,
    /// The block is to be final.
    Finalize,
}

/// Decides which votes a [`Scheme`] signs.
pub trait Guard: Debug + Send + Sync {
    /// Whether this vote may be signed. If so, it counts as signed.
    fn pass(&self, kind: VoteKind, view: u64) -> bool;
}

/// Signs and checks one term's votes.
#[derive(Clone, Debug)]
pub struct Scheme {
    inner: Arc<Multisig>,
    gate: Option<Arc<dyn Guard>>,
}

impl Scheme {
    pub(crate) fn new(inner: Multisig, gate: Option<Arc<dyn Guard>>) -> Self {
        Self { inner: Arc::new(inner), gate }
    }
}

fn cast<A, B>(vote: Attestation<A>) -> Attestation<B>
where
    A: certificate::Scheme,
    B: certificate::Scheme<Signature = A::Signature>,
{
    Attestation { signer: vote.signer, signature: vote.signature }
}

fn cast_all(votes: Verification<Multisig>) -> Verification<Scheme> {
    Verification::new(votes.verified.into_iter().map(cast).collect(), votes.invalid)
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = <Multisig as Verifier>::Faults;
    type PublicKey = Peer;
    type Certificate = <Multisig as Verifier>::Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        certificate: &Self::Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.inner.verify_certificate::<R, D>(random, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        Multisig::is_batchable()
    }

    fn max_certificate_size(validators: u32) -> usize {
        Multisig::max_certificate_size(validators)
    }

    fn certificate_codec_config(&self) -> <Self::Certificate as Read>::Cfg {
        self.inner.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> <Self::Certificate as Read>::Cfg {
        Multisig::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = <Multisig as certificate::Scheme>::Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let kind = match subject {
            Subject::Notarize { .. } => VoteKind::Notarize,
            Subject::Nullify { .. } => VoteKind::Nullify,
            Subject::Finalize { .. } => VoteKind::Finalize,
        };
        if !self.gate.as_ref().is_none_or(|gate| gate.pass(kind, subject.view().get())) {
            return None;
        }
        self.inner.sign::<D>(subject).map(cast)
    }

    fn me(&self) -> Option<Membership> {
        self.inner.me()
    }

    fn participants(&self) -> &Set<Peer> {
        self.inner.participants()
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        vote: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.inner.verify_attestation::<R, D>(random, subject, &cast(vote.clone()), strategy)
    }

    fn verify_attestations<R, D, I>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        votes: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: Send,
    {
        cast_all(self.inner.verify_attestations::<R, D, _>(
            random,
            subject,
            votes.into_iter().map(cast),
            strategy,
        ))
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        random: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: ExactSizeIterator + Send,
        J: IntoIterator<Item = &'a Attestation<Self>>,
        J::IntoIter: Send,
    {
        let verified: Vec<Attestation<Multisig>> = verified.into_iter().cloned().map(cast).collect();
        let pending = pending.into_iter().map(cast);
        self.inner
            .optimistic_assemble::<R, D, _, _>(random, subject, pending, &verified, strategy)
            .map_err(cast_all)
    }

    fn assemble<I>(
        &self,
        votes: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let votes = NonEmpty::try_new(votes.into_iter().map(cast)).expect("the votes were not empty");
        self.inner.assemble(votes, strategy)
    }

    fn is_attributable() -> bool {
        Multisig::is_attributable()
    }
}
