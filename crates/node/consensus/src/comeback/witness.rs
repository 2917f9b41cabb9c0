//! What a validator has seen, kept to answer those that come back.

use super::rules::Ballot;
use crate::protocol::{Certificate, Commitment, Vote, kind};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::types::{Attributable, Proposal},
};
use std::collections::BTreeMap;
use stepwise_types::{Hash, Header, Height, Seal};

/// How many certificates for blocks are searched for a validator's signature.
const RECENT: usize = 32;

/// The checkable part of an answer to a roll call.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// The highest notarization, nullification and finalization, and the highest certificate for a
    /// block that the caller signed.
    pub certificates: [Option<Vec<u8>>; 4],
    /// The caller's last votes to notarize and to finalize.
    pub votes: [Option<Vec<u8>>; 2],
    /// The highest sealed header.
    pub tip: Option<(Header, Seal)>,
}

pub struct Witness {
    /// Verified, by kind.
    highest: [Option<Certificate>; 3],
    /// Verified, by view and kind.
    recent: BTreeMap<(u64, usize), Certificate>,
    /// By validator. Their signatures are for the caller to check.
    votes: Vec<[Option<Box<Vote>>; 2]>,
    tip: Option<(Header, Seal)>,
    height: Height,
}

fn ballot(proposal: &Proposal<Commitment>, finalize: bool) -> Ballot {
    Ballot { view: proposal.view().get(), finalize, proposal: Hash::of(&proposal.encode()) }
}

pub fn signer(vote: &Vote) -> usize {
    usize::from(match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
    })
}

/// The vote, if it is for a block and `validator` cast it.
pub fn ballot_in_vote(vote: &Vote, validator: usize) -> Option<Ballot> {
    match vote {
        _ if signer(vote) != validator => None,
        Vote::Notarize(vote) => Some(ballot(&vote.proposal, false)),
        Vote::Nullify(_) => None,
        Vote::Finalize(vote) => Some(ballot(&vote.proposal, true)),
    }
}

/// The vote for a block that `validator` contributed to the certificate.
pub fn ballot_in_certificate(certificate: &Certificate, validator: usize) -> Option<Ballot> {
    let (proposal, signatures, finalize) = match certificate {
        Certificate::Notarization(inner) => (&inner.proposal, &inner.certificate, false),
        Certificate::Nullification(_) => return None,
        Certificate::Finalization(inner) => (&inner.proposal, &inner.certificate, true),
    };
    signatures
        .signers
        .iter()
        .any(|signer| usize::from(signer) == validator)
        .then(|| ballot(proposal, finalize))
}

impl Witness {
    pub fn new(validators: usize) -> Self {
        let votes = vec![Default::default(); validators];
        Self { highest: Default::default(), recent: BTreeMap::new(), votes, tip: None, height: 0 }
    }

    /// Whether the certificate is above the highest of its kind.
    pub fn is_news(&self, certificate: &Certificate) -> bool {
        self.highest[kind(certificate)].as_ref().is_none_or(|highest| highest.view() < certificate.view())
    }

    /// Notes a verified certificate.
    pub fn certified(&mut self, certificate: Certificate) {
        if self.is_news(&certificate) {
            self.highest[kind(&certificate)] = Some(certificate.clone());
        }
        if !matches!(certificate, Certificate::Nullification(_)) {
            self.recent.insert((certificate.view().get(), kind(&certificate)), certificate);
            if self.recent.len() > RECENT {
                self.recent.pop_first();
            }
        }
    }

    /// Notes a vote for a block.
    pub fn saw(&mut self, vote: Vote) {
        let Some(votes) = self.votes.get_mut(signer(&vote)) else { return };
        let last = &mut votes[usize::from(matches!(vote, Vote::Finalize(_)))];
        if last.as_ref().is_none_or(|last| last.view() < vote.view()) {
            *last = Some(Box::new(vote));
        }
    }

    /// Notes a header whose seal is verified.
    pub fn sealed(&mut self, header: &Header, seal: &Seal) {
        if self.tip.as_ref().is_none_or(|(tip, _)| tip.height < header.height) {
            self.tip = Some((header.clone(), seal.clone()));
        }
        self.heard_of(header.height);
    }

    pub fn heard_of(&mut self, height: Height) {
        self.height = self.height.max(height);
    }

    /// The highest final height heard of.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The highest sealed header.
    pub fn tip(&self) -> Option<&(Header, Seal)> {
        self.tip.as_ref()
    }

    /// The highest view that is known to be final.
    pub fn final_view(&self) -> u64 {
        let [.., finalization] = &self.highest;
        finalization.as_ref().map_or(0, |certificate| certificate.view().get())
    }

    /// The highest view that is known to be notarized.
    pub fn notarized_view(&self) -> u64 {
        self.recent.last_key_value().map_or(0, |((view, _), _)| *view)
    }

    /// The highest certificate of each kind.
    pub fn highest(&self) -> impl Iterator<Item = &Certificate> {
        self.highest.iter().flatten()
    }

    pub fn testify(&self, caller: usize) -> Testimony {
        let signed =
            self.recent.values().rev().find(|recent| ballot_in_certificate(recent, caller).is_some());
        let [notarization, nullification, finalization] = self.highest.each_ref().map(Option::as_ref);
        Testimony {
            certificates: [notarization, nullification, finalization, signed]
                .map(|held| Some(held?.encode().to_vec())),
            votes: self.votes[caller].each_ref().map(|held| Some(held.as_ref()?.encode().to_vec())),
            tip: self.tip.clone(),
        }
    }
}
