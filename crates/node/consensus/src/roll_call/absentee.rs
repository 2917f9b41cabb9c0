//! The part in a roll call of a validator whose consensus cannot start.
//!
//! A word waits for every validator's answer, and this one waits for the chain. So it answers as one without a mark does,
//! which counts towards no quorum, and shows whatever it still holds.

use super::{Inquiry, wire::Reply};
use crate::{
    certificates::Certificates,
    protocol::{Certificate, Committee},
};
use stepwise_signer::Answer;
use stepwise_types::{Header, Height, Seal};

/// Answers the calls of one term, and asks who keeps its blocks.
pub struct Absentee {
    inquiry: Inquiry,
    certificates: Certificates,
}

impl Absentee {
    pub(crate) fn new(inquiry: Inquiry, certificates: Certificates) -> Self {
        Self { inquiry, certificates }
    }

    /// The term's validators.
    pub fn committee(&self) -> &Committee {
        self.inquiry.committee()
    }

    /// Notes a sealed block that the node has held. One of another term is passed over.
    pub fn holds(&mut self, header: &Header, seal: &Seal) {
        if header.height > self.certificates.height()
            && let Some(finalization) = self.committee().open(header, seal)
        {
            self.certificates.sealed(header, &finalization);
            self.certificates.certified(Certificate::Finalization(finalization));
        }
    }

    /// Answers the calls that have come.
    pub fn answer(&mut self) {
        self.inquiry.read(|caller, call| {
            Some(Reply {
                nonce: call.nonce,
                answer: Some(Answer::UNMARKED),
                is_stuck: true,
                has_remote_witness: false,
                joins: Vec::new(),
                evidence: Box::new(self.certificates.evidence(Some(caller))),
            })
        });
    }

    /// Whether more than f validators have shown that their consensus runs. Every quorum has one of them, so they hold
    /// each block that the term may still need. Each call asks the rest.
    pub fn has_keepers(&mut self) -> bool {
        self.answer();
        self.inquiry.is_term_open(Height::MAX);
        self.inquiry.assurances() > self.committee().members().len() - self.committee().quorum()
    }
}
