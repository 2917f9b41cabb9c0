//! What a validator tells those that call the roll, and newcomers that inquire.

use super::wire::{Call, JOINS_AT_ONCE, Message, Nonce, Reply};
use crate::{
    attendance::Attendance, gate::Gate, network::Link, pacer::Pacer, progress::Progress, protocol::Committee,
};
use std::sync::Arc;
use stepwise_host::Host;
use stepwise_signer::{Answer, Sight, Signer, Standing};
use stepwise_types::{Height, PublicKey, encode};

/// A validator's post in one term: the parts that the roll call consults. Each owns its state.
#[derive(Clone)]
pub struct Post {
    pub host: Host,
    pub committee: Committee,
    /// Our place in the committee.
    pub index: usize,
    pub link: Link,
    pub gate: Gate,
    pub pacer: Arc<Pacer>,
    pub progress: Arc<Progress>,
    pub attendance: Arc<Attendance>,
}

/// A message that gets its reply only after a write to the witness.
pub enum Question {
    Call(Call),
    Inquiry(Nonce, Height),
}

impl Post {
    pub fn standing(&self) -> Standing {
        let sight = self.progress.certificates().sight();
        self.gate.read(|signer| Some(signer.standing(&sight))).unwrap_or(Standing::Unmarked)
    }

    /// Replies to a question that came before the write with this `revision`. Without that write it has no mark to show.
    pub(super) fn reply(&self, peer: PublicKey, question: Question, revision: u64) {
        let ((view, idle), timeouts) = (self.pacer.view(), self.pacer.timeouts());
        let is_stuck = !self.gate.is_open(view) || idle >= timeouts.leader() + timeouts.grace;
        // Certificates only rise, so the evidence below reaches at least as far as this.
        let sight = self.progress.certificates().sight();
        let (answer, is_current) = self.answer(&peer, &sight, revision);
        let is_informed = answer.standing == Standing::Informed;
        let evidence = || Box::new(self.progress.certificates().evidence(self.committee.index(&peer)));
        let message = match question {
            Question::Call(Call { nonce, numbers, .. }) => {
                let mut joins = self.gate.read(|signer| {
                    let theirs = self.committee.members().iter().zip(numbers);
                    let higher = theirs.filter_map(|(member, number)| {
                        Some((*member, signer.joins().0.get(member).filter(|it| it.number > number)?.clone()))
                    });
                    Vec::from_iter(higher.take(JOINS_AT_ONCE + 1))
                });
                let answer = (joins.len() <= JOINS_AT_ONCE).then_some(answer);
                joins.truncate(JOINS_AT_ONCE);
                let has_remote_witness = self.gate.keeper.is_remote();
                Message::Reply(Reply {
                    nonce,
                    answer,
                    is_stuck,
                    has_remote_witness,
                    joins,
                    evidence: evidence(),
                })
            }
            Question::Inquiry(nonce, end) if is_informed && is_current && sight.reach < end => {
                Message::TermIsOpen { nonce }
            }
            Question::Inquiry(..) => return,
        };
        self.link.send(peer, encode(&message).into());
    }

    fn answer(&self, peer: &PublicKey, sight: &Sight, revision: u64) -> (Answer, bool) {
        let answer = |signer: &Signer| {
            signer.has_stored(revision).then(|| (signer.answer(peer, sight), signer.is_current()))
        };
        self.gate.read(answer).unwrap_or((Answer::UNMARKED, false))
    }

    /// Tells the others not to count on this validator's votes.
    pub fn say_stopped(&self) {
        self.link.broadcast(encode(&Message::Stopped).into());
    }
}
