//! How a newcomer learns that the present term has not ended. Blocks cannot show that, since a peer may bring old ones.

use super::wire::{Message, Nonce};
use crate::{network::Link, protocol::Committee};
use std::collections::BTreeSet;
use stepwise_types::{Hash, Height, PublicKey, encode};

/// A newcomer's question to the validators of one term.
pub struct Inquiry {
    committee: Committee,
    link: Link,
    nonce: Nonce,
    /// The height that it asks about.
    end: Height,
    /// Those who have answered that the term goes on.
    assured_by: BTreeSet<PublicKey>,
}

impl Inquiry {
    pub(crate) fn new(committee: Committee, link: Link, nonce: Nonce) -> Self {
        Self { committee, link, nonce, end: 0, assured_by: BTreeSet::new() }
    }

    /// The validators that it asks.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// Whether more than f validators have shown that their consensus runs. Every quorum has one of them, so they hold
    /// each block that the term may still need. Each call asks the rest.
    pub fn has_keepers(&mut self) -> bool {
        self.is_term_open(Height::MAX);
        self.assured_by.len() > self.committee.members().len() - self.committee.quorum()
    }

    /// Whether a quorum has ruled out, since the inquiry began, that the term's last block was notarized. Until then,
    /// each call asks the rest.
    pub(crate) fn is_term_open(&mut self, end: Height) -> bool {
        // An answer about one height says nothing of a lower one.
        if std::mem::replace(&mut self.end, end) != end {
            (self.nonce, self.assured_by) = (Hash::of(&self.nonce).0, BTreeSet::new());
        }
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
