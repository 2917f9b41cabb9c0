//! The signatures that a thread knows to hold, for a simulation in which it plays every validator.
//!
//! A key has exactly one valid signature for each message. So a vote that equals the one that was signed holds, and so
//! does a certificate that equals the sum of such votes. Anything else gets the full check, so no verdict changes.

use crate::{
    Result,
    scheme::{Multisig, Peer},
};
use commonware_cryptography::{bls12381::primitives::group::G2, certificate::Attestation};
use std::{cell::RefCell, collections::BTreeMap};
use stepwise_types::{Hash, Validator, encode};

type Vote = Attestation<Multisig>;

#[derive(Default)]
struct Known {
    /// By what they sign.
    votes: BTreeMap<Hash, Vec<Vote>>,
    /// The keys whose proofs of possession hold, by their validator's encoding.
    keys: BTreeMap<Vec<u8>, (Peer, G2)>,
}

thread_local! {
    static KNOWN: RefCell<Option<Known>> = const { RefCell::new(None) };
}

/// Makes this thread keep the votes that it signs and the keys that it admits, and know those again without a pairing.
///
/// That saves a simulation a quarter of its time: see `journal/runs/seeds-of-0.9.0.md`. A node leaves it off, since
/// it signs only its own votes, and the memory has no bound.
pub fn remember_signatures() {
    KNOWN.set(Some(Known::default()));
}

fn with_known<T>(work: impl FnOnce(&mut Known) -> Option<T>) -> Option<T> {
    KNOWN.with_borrow_mut(|known| work(known.as_mut()?))
}

pub(crate) fn note(subject: impl FnOnce() -> Hash, vote: &Vote) {
    with_known(|known| {
        let votes = known.votes.entry(subject()).or_default();
        votes.retain(|it| it.signer != vote.signer);
        votes.push(vote.clone());
        Some(())
    });
}

/// The votes that this thread has signed on a subject.
pub(crate) fn on(subject: impl FnOnce() -> Hash) -> Vec<Vote> {
    with_known(|known| known.votes.get(&subject()).cloned()).unwrap_or_default()
}

/// What `admit` says of a validator.
pub(crate) fn admitted(
    validator: &Validator,
    admit: fn(&Validator) -> Result<(Peer, G2)>,
) -> Result<(Peer, G2)> {
    if let Some(keys) = with_known(|known| known.keys.get(&encode(validator)).cloned()) {
        return Ok(keys);
    }
    let keys = admit(validator)?;
    with_known(|known| known.keys.insert(encode(validator), keys.clone()));
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Committee, VoteKey, envelope::Certificate, possession_namespace};
    use borsh::BorshDeserialize;
    use commonware_codec::{DecodeExt, Encode};
    use commonware_cryptography::bls12381::primitives::{group::Private, ops, variant::MinSig};
    use stepwise_types::{Genesis, Header, Params, PublicKey, SecretKey};

    struct Key(PublicKey, Private);

    impl VoteKey for Key {
        fn holder(&self) -> PublicKey {
            self.0
        }

        fn secret(&self) -> &Private {
            &self.1
        }
    }

    fn key(identity: u8, vote: u8) -> Key {
        let vote = Private::decode(bytes::Bytes::from(vec![vote; 32])).unwrap();
        Key(SecretKey::from_seed([identity; 32]).public(), vote)
    }

    fn validator(Key(identity, vote): &Key) -> Validator {
        let possession = ops::sign_proof_of_possession::<MinSig>(vote, &possession_namespace(identity));
        let vote_key = ops::compute_public::<MinSig>(vote).encode().to_vec();
        Validator { identity: *identity, vote_key, possession: possession.encode().to_vec() }
    }

    #[test]
    fn what_was_signed_here_holds_for_no_other_block_signers_keys_or_term() {
        remember_signatures();
        let (keys, other_keys) = ([1, 2, 3, 4].map(|it| key(it, it)), [1, 2, 3, 4].map(|it| key(it, it + 4)));
        let mut validators = Vec::from_iter(keys.iter().map(validator));
        let founders = Committee::new(&Genesis {
            ledger_root: Hash::default(),
            code_hash: Hash::default(),
            members: Vec::new(),
            operators: Vec::new(),
            validators: validators.clone(),
            params: Params::for_devnet(std::time::Duration::from_secs(1), 1),
            member_keys: Vec::new(),
            held_calls: Default::default(),
            payment_ids: None,
        });
        let founders = founders.unwrap();
        let committee = founders.of_epoch(1, 0, &validators).unwrap();
        let first = Header::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let second = Header { time_ms: 1, ..first.clone() };
        let sealed =
            |signers: &[Key], header| committee.open(header, &committee.seal(signers, header).unwrap());
        let sound = sealed(&keys[..3], &first).unwrap();

        let (mut of_others, mut of_second) = (sound.clone(), sound.clone());
        of_others.certificate.signers = sealed(&keys[1..], &first).unwrap().certificate.signers;
        of_second.proposal = sealed(&keys[..3], &second).unwrap().proposal;
        let rekeyed = founders.of_epoch(1, 0, &other_keys.each_ref().map(validator)).unwrap();
        for (judge, forged) in
            [(&committee, &of_others), (&committee, &of_second), (&rekeyed, &sound), (&founders, &sound)]
        {
            assert!(!judge.certifies(&Certificate::Finalization(forged.clone())));
        }
        validators[0].possession = validators[1].possession.clone();
        assert!(founders.of_epoch(1, 0, &validators).is_err());
    }
}
