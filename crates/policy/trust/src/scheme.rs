//! BLS multi-signatures behind a gate. Every vote is signed here, so the gate covers them all.

use crate::signed;
use commonware_codec::{Encode, Read};
use commonware_consensus::{
    Viewable,
    simplex::{scheme::bls12381_multisig, types::Subject},
};
use commonware_cryptography::{
    Digest,
    bls12381::primitives::variant::MinSig,
    certificate::{
        self, AssemblyError, Attestation, Membership, Scheme as _, Subject as _, Verification, Verifier,
    },
};
use commonware_parallel::Strategy;
use commonware_utils::{iter::NonEmpty, ordered::Set};
use rand::CryptoRng;
use std::{fmt::Debug, sync::Arc};
use stepwise_types::Hash;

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
    /// Of the namespace and the keys.
    id: Hash,
    gate: Option<Arc<dyn Guard>>,
}

impl Scheme {
    pub(crate) fn new(inner: Multisig, id: Hash) -> Self {
        Self { inner: Arc::new(inner), id, gate: None }
    }

    /// `inner` must have this one's namespace and keys.
    pub(crate) fn with_signer(&self, inner: Multisig, gate: Option<Arc<dyn Guard>>) -> Self {
        Self { inner: Arc::new(inner), id: self.id, gate }
    }

    /// Covers all that a signature on `subject` depends on, but for the signer's place.
    fn name<D: Digest>(&self, subject: &Subject<'_, D>) -> Hash {
        Hash::of_parts(&[&self.id.0, &[kind_of(subject) as u8], &subject.message()])
    }

    fn signed_here<D: Digest>(&self, subject: &Subject<'_, D>) -> Vec<Attestation<Multisig>> {
        signed::on(|| self.name(subject))
    }
}

fn kind_of<D: Digest>(subject: &Subject<'_, D>) -> VoteKind {
    match subject {
        Subject::Notarize { .. } => VoteKind::Notarize,
        Subject::Nullify { .. } => VoteKind::Nullify,
        Subject::Finalize { .. } => VoteKind::Finalize,
    }
}

/// The one of `votes` that has the same bytes. Comparing those saves decoding a point.
fn find<'a>(
    votes: &'a [Attestation<Multisig>],
    vote: &Attestation<Scheme>,
) -> Option<&'a Attestation<Multisig>> {
    votes.iter().find(|it| it.signer == vote.signer && it.signature.encode() == vote.signature.encode())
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
        let mut votes = self.signed_here(&subject);
        votes.retain(|vote| certificate.signers.iter().any(|signer| signer == vote.signer));
        let sum = NonEmpty::try_new(votes.into_iter()).map(|votes| self.inner.assemble(votes, strategy));
        sum.is_some_and(|sum| sum.is_ok_and(|sum| sum.encode() == certificate.encode()))
            || self.inner.verify_certificate::<R, D>(random, subject, certificate, strategy)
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
        if !self.gate.as_ref().is_none_or(|gate| gate.pass(kind_of(&subject), subject.view().get())) {
            return None;
        }
        let vote = self.inner.sign::<D>(subject)?;
        signed::note(|| self.name(&subject), &vote);
        Some(cast(vote))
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
        find(&self.signed_here(&subject), vote).is_some()
            || self.inner.verify_attestation::<R, D>(random, subject, &cast(vote.clone()), strategy)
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
        let known = self.signed_here(&subject);
        let pending = pending.into_iter().map(|vote| find(&known, &vote).cloned().map_or(vote, cast));
        certificate::optimistic_assemble::<Self, R, D, _, _>(
            self, random, subject, pending, verified, strategy,
        )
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
