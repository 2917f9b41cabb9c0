//! The certificates and votes that a validator has seen in one term, kept to answer those that come back.

use crate::protocol::{Certificate, Commitment, Finalization, Vote, kind, to_seal};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::types::{Attributable, Proposal},
};
use std::collections::BTreeMap;
use stepwise_signer::{MARGIN, Sight};
use stepwise_types::{Header, Height, Seal};

/// How many certificates for blocks are searched for a validator's signature.
const RECENT: usize = 32;

/// The checkable part of an answer to a roll call.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// The highest notarization, nullification and finalization, and the highest certificate for a
    /// block that the caller signed.
    pub certificates: [Option<Vec<u8>>; 4],
    /// The caller's last votes to notarize and to finalize.
    pub votes: [Option<Vec<u8>>; 2],
    /// The highest sealed header.
    pub tip: Option<(Header, Seal)>,
}

pub struct Certificates {
    /// Verified, by kind.
    highest: [Option<Certificate>; 3],
    /// Verified, by view and kind.
    recent: BTreeMap<(u64, usize), Certificate>,
    /// By validator. Their signatures are for the caller to check.
    votes: Vec<[Option<Box<Vote>>; 2]>,
    tip: Option<(Header, Seal)>,
    /// The view in which that was sealed.
    tip_view: u64,
    height: Height,
    start: Start,
}

/// How far the chain may have been final when this run began.
#[derive(Clone, Copy)]
enum Start {
    Unknown,
    /// No later view was final. An absent validator may hold the seal of this one.
    View(u64),
    /// No later block was final.
    Height(Height),
}

pub fn signer(vote: &Vote) -> usize {
    usize::from(match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
    })
}

/// Whether the certificate is for a block, and has a vote of `validator`.
pub fn is_signed_by(certificate: &Certificate, validator: usize) -> bool {
    let signatures = match certificate {
        Certificate::Notarization(inner) => &inner.certificate,
        Certificate::Nullification(_) => return false,
        Certificate::Finalization(inner) => &inner.certificate,
    };
    signatures.signers.iter().any(|signer| usize::from(signer) == validator)
}

impl Certificates {
    pub fn new(validators: usize) -> Self {
        let votes = vec![Default::default(); validators];
        Self {
            highest: Default::default(),
            recent: BTreeMap::new(),
            votes,
            tip: None,
            tip_view: 0,
            height: 0,
            start: Start::Unknown,
        }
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
    pub fn sealed(&mut self, header: &Header, finalization: &Finalization) {
        if self.tip.as_ref().is_none_or(|(tip, _)| tip.height < header.height) {
            self.tip = Some((header.clone(), to_seal(finalization)));
            self.tip_view = finalization.view().get();
        }
        self.heard_of(header.height);
        if let Start::View(view) = self.start {
            self.bound_start(view);
        }
    }

    /// Notes that no view above `view` was final when this run began.
    pub fn bound_start(&mut self, view: u64) {
        self.start = if self.tip_view >= view { Start::Height(self.height) } else { Start::View(view) };
    }

    /// The height that the node must reach before it serves, once a seal has shown it.
    pub fn serves_from(&self) -> Option<Height> {
        let Start::Height(height) = self.start else { return None };
        Some(height)
    }

    pub fn heard_of(&mut self, height: Height) {
        self.height = self.height.max(height);
    }

    /// The highest final height heard of.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The view in which the highest sealed header became final.
    pub fn tip_view(&self) -> u64 {
        self.tip_view
    }

    /// The highest proposal that a validator is known to have voted to finalize.
    pub fn finalize_of(&self, validator: usize) -> Option<Proposal<Commitment>> {
        let Vote::Finalize(vote) = self.votes[validator][1].as_deref()? else { return None };
        Some(vote.proposal.clone())
    }

    /// The highest view that is known to be final.
    pub fn final_view(&self) -> u64 {
        let [.., finalization] = &self.highest;
        finalization.as_ref().map_or(0, |certificate| certificate.view().get())
    }

    /// How far the certificates reach. Each view adds at most one block, and the first ones add none.
    pub fn sight(&self) -> Sight {
        let notarized = self.recent.last_key_value().map_or(0, |((view, _), _)| *view);
        let certified = self.highest().map(|certificate| certificate.view().get()).max().unwrap_or(0);
        let reach = self.height + notarized.saturating_sub(self.tip_view.max(MARGIN));
        Sight { certified, notarized, reach, shown: 0, shown_final: 0 }
    }

    /// The highest certificate of each kind.
    pub fn highest(&self) -> impl Iterator<Item = &Certificate> {
        self.highest.iter().flatten()
    }

    pub fn evidence(&self, caller: Option<usize>) -> Evidence {
        let signed = caller.and_then(|caller| self.recent.values().rev().find(|it| is_signed_by(it, caller)));
        let [notarization, nullification, finalization] = self.highest.each_ref().map(Option::as_ref);
        Evidence {
            certificates: [notarization, nullification, finalization, signed]
                .map(|held| Some(held?.encode().to_vec())),
            votes: [0, 1].map(|kind| Some(self.votes[caller?][kind].as_ref()?.encode().to_vec())),
            tip: self.tip.clone(),
        }
    }
}
