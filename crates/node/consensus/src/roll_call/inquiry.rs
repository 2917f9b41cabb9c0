//! How a newcomer learns that the present term has not ended. Blocks cannot show that, since a peer may bring old ones.

use super::wire::{Call, Message, Nonce, Reply};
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

    /// How many validators have given their assurance.
    pub(super) fn assurances(&self) -> usize {
        self.assured_by.len()
    }

    /// Notes the answers that have come, and gives every call that came with them its `reply`.
    pub(super) fn read(&mut self, reply: impl Fn(usize, Call) -> Option<Reply>) {
        while let Some((peer, message)) = self.link.try_recv() {
            match (self.committee.index(&peer), borsh::from_slice(&message)) {
                (Some(_), Ok(Message::TermIsOpen { nonce })) if nonce == self.nonce => {
                    self.assured_by.insert(peer);
                }
                (Some(index), Ok(Message::Call(call))) => {
                    if let Some(reply) = reply(index, call) {
                        self.link.send(peer, encode(&Message::Reply(reply)).into());
                    }
                }
                _ => {}
            }
        }
    }

    /// Whether a quorum has ruled out, since the inquiry began, that the term's last block was notarized. Until then,
    /// each call asks the rest.
    pub(crate) fn is_term_open(&mut self, end: Height) -> bool {
        // An answer about one height says nothing of a lower one.
        if std::mem::replace(&mut self.end, end) != end {
            (self.nonce, self.assured_by) = (Hash::of(&self.nonce).0, BTreeSet::new());
        }
        self.read(|_, _| None);
        let is_open = self.assured_by.len() >= self.committee.quorum();
        for peer in self.committee.members().iter().filter(|it| !is_open && !self.assured_by.contains(it)) {
            self.link.send(*peer, encode(&Message::Inquiry { nonce: self.nonce, end }).into());
        }
        is_open
    }
}
