//! How a newcomer learns that the present term has not ended. Blocks cannot show that, since a peer may bring old ones.

use super::Message;
use crate::{Committee, Link, Network};
use std::collections::BTreeSet;
use stepwise_types::{Height, PublicKey, encode};

/// A newcomer's question to the validators of one term.
pub struct Inquiry {
    committee: Committee,
    link: Link,
    nonce: [u8; 32],
    /// Those who have answered that the term goes on.
    assured_by: BTreeSet<PublicKey>,
}

impl Network {
    /// Begins an inquiry in a term in which this node has no seat.
    pub fn inquire(&self, committee: &Committee) -> Inquiry {
        let (link, nonce) = (self.open_roll_call(committee), self.host.random());
        Inquiry { committee: committee.clone(), link, nonce, assured_by: BTreeSet::new() }
    }
}

/// Whether a message of the roll call is a newcomer's question.
pub fn is_inquiry(message: &[u8]) -> bool {
    matches!(borsh::from_slice(message), Ok(Message::Inquiry { .. }))
}

impl Inquiry {
    /// Whether a quorum has ruled out, since the inquiry began, that the term's last block was notarized. Until then,
    /// each call asks the rest. Validators that run 0.5.0 never answer.
    pub fn is_term_open(&mut self, end: Height) -> bool {
        while let Some((peer, message)) = self.link.try_recv() {
            if matches!(borsh::from_slice(&message), Ok(Message::TermIsOpen { nonce }) if nonce == self.nonce)
                && self.committee.has(&peer)
            {
                self.assured_by.insert(peer);
            }
        }
        let is_open = self.assured_by.len() >= self.committee.quorum();
        for peer in self.committee.members().iter().filter(|it| !is_open && !self.assured_by.contains(it)) {
            self.link.send(*peer, encode(&Message::Inquiry { nonce: self.nonce, end }).into());
        }
        is_open
    }
}
