//! Joins a finalized block's body, receipts and postings into the list of its calls.

use crate::{Fault, State};
use std::{collections::VecDeque, mem::discriminant};
use stepwise_types::{
    Block, Hash, Height, Outcome, Part, Receipts,
    api::{CallOrigin, Enclosure, RanCall},
    encode,
    governance::{Action, Message},
    postings::{Origin, Posted},
};

impl State {
    /// Whether the protocol of a past block commits to its postings.
    pub fn has_postings_at(&self, height: Height) -> bool {
        self.system.protocols.at(height).rules().is_ok_and(|rules| rules.commits_postings)
    }

    /// The calls of this state's block or an earlier one, in the order in which they ran. Before protocol 4 they have
    /// no postings, and those of a correction have no outcome, so they count as succeeded.
    pub fn calls_of(&self, block: Block, receipts: Receipts) -> Result<Vec<RanCall>, Fault> {
        let (height, Receipts { list, postings }) = (block.header.height, receipts);
        let unfit = || Fault::Inconsistent(format!("the postings of block {height} do not fit its calls"));
        let mut motions =
            VecDeque::from_iter(self.decisions_of(&block)?.into_iter().filter_map(|decision| {
                let (id, expires) = (decision.motion.hash(), decision.motion.expires);
                let Action::Call(call) = decision.motion.action else { return None };
                let outcome = decision.refusal.map_or(Outcome::Succeeded, Outcome::Failed);
                Some(RanCall {
                    id,
                    expires,
                    outcome,
                    ..self.unsigned(CallOrigin::Operators, height, &[], call)
                })
            }));
        let mut calls = Vec::with_capacity(list.len());
        let mut transactions = block.body.transactions.into_iter().zip(list).map(|(sent, receipt)| RanCall {
            origin: CallOrigin::Member,
            id: receipt.id,
            signer: Some(sent.signer),
            nonce: Some(sent.nonce),
            starts: sent.starts,
            expires: sent.expires,
            call: sent.call,
            outcome: receipt.outcome,
            postings: None,
            envelope: sent.part.map(|Part { envelope, index }| Enclosure {
                id: envelope.id(self.chain_id()),
                index,
                payment_id: envelope.payment_id().map(String::from),
            }),
        });
        let mut corrections =
            VecDeque::from_iter(block.body.governance.into_iter().filter_map(|message| match message {
                Message::Correction(proven) => {
                    Some(self.unsigned(CallOrigin::Correction, height, &encode(&proven.index), proven.call))
                }
                _ => None,
            }));

        for posted in postings.calls() {
            let Posted { origin, unsigned, postings } = posted.map_err(|_| unfit())?;
            let call = match unsigned {
                None => transactions.next(),
                Some((call, outcome)) if origin == Origin::Schedule => Some(RanCall {
                    outcome,
                    ..self.unsigned(CallOrigin::Schedule, height, &encode(&calls.len()), call)
                }),
                Some((call, outcome)) => {
                    // A decision gives its reason in words, and the postings give the reason's code.
                    let is_it =
                        |it: &RanCall| it.call == call && discriminant(&it.outcome) == discriminant(&outcome);
                    match motions.iter().position(is_it) {
                        Some(position) => motions.remove(position),
                        // Its postings point into the text that ran, which has the chain's marks.
                        None => {
                            corrections.pop_front().map(|correction| RanCall { call, outcome, ..correction })
                        }
                    }
                }
            };
            let call =
                call.filter(|call| postings.iter(&call.call).all(|it| it.is_ok())).ok_or_else(unfit)?;
            calls.push(RanCall { postings: Some(postings), ..call });
        }
        // What is left is older than protocol 4, or is a motion that was refused before its call ran.
        let refused = |motion: RanCall| {
            let is_known = self.rules().commits_postings && motion.outcome != Outcome::Succeeded;
            RanCall { postings: is_known.then(Default::default), ..motion }
        };
        calls.extend(motions.into_iter().map(refused).chain(transactions).chain(corrections));
        Ok(calls)
    }

    /// A call that no member signed. `place` tells it from the block's others of its origin.
    pub(super) fn unsigned(&self, origin: CallOrigin, height: Height, place: &[u8], call: String) -> RanCall {
        let id = Hash::of_parts(&[b"stepwise-call-v1", &encode(&(self.chain_id(), height, origin, place))]);
        RanCall {
            origin,
            id,
            signer: None,
            nonce: None,
            starts: None,
            expires: height,
            call,
            outcome: Outcome::Succeeded,
            postings: None,
            envelope: None,
        }
    }
}
