//! A bank that sends files of payments in envelopes, and sends them again as after a restore of its database.

use super::payments::{draw_call, hear_ending};
use crate::{Call, run::World};
use stepwise_engine::Rejection;
use stepwise_node::{Refused, TransactionStatus};
use stepwise_types::{Envelope, Height, Transaction};

/// Calls of one member.
#[derive(Clone)]
struct File {
    /// One of the member's accounts.
    account: usize,
    payment_id: Option<String>,
    calls: Vec<Call>,
    /// As it was last sent.
    sent: Vec<Transaction>,
}

/// Has a few files under way at a time, until the run settles.
pub async fn run(world: &World) {
    let mut files = Vec::<File>::new();
    while !world.is_settling() {
        let earlier = (!files.is_empty()).then(|| files[world.below(files.len())].clone());
        let latest = files.last().cloned();
        let mut file = match (world.below(8), if world.one_in(2) { latest } else { earlier }) {
            // The same bytes, or a copy with another start.
            (0, Some(file)) => file,
            (1, Some(file)) => {
                let Transaction { expires, nonce, .. } = file.sent[0];
                let starts = Some(world.latest().height().clamp(1, expires));
                file.signed(world, Transaction { starts, expires, nonce, ..file.sent[0].clone() })
            }
            (2 | 3, Some(file)) => file.signed_anew(world),
            // Another member may have that id too.
            (4, Some(file)) => File { payment_id: file.payment_id, ..draw(world, None) }.signed_anew(world),
            _ => draw(world, (!world.one_in(4)).then(|| format!("file {}", files.len()))).signed_anew(world),
        };
        // It does not always wait, so that repeats and reused ids race in the pools and in blocks.
        let is_patient = world.one_in(3);
        while send(world, &mut file, is_patient).await && is_patient {}
        files.push(file);
    }
}

fn draw(world: &World, payment_id: Option<String>) -> File {
    let ((account, first), count) = (draw_call(world), world.pick(&[0, 1, 5, 20]));
    let is_own = |(other, _): &(usize, Call)| {
        world.founding.owner(*other).public() == world.founding.owner(account).public()
    };
    let others = std::iter::repeat_with(|| draw_call(world)).filter(is_own).take(count);
    let calls = [first].into_iter().chain(others.map(|(_, call)| call)).collect();
    File { account, payment_id, calls, sent: Vec::new() }
}

impl File {
    fn signed_anew(&self, world: &World) -> Self {
        let blocks: Height = world.pick(&[1, 2, 10, 60, 5000]);
        let starts = (blocks > 60 || world.one_in(4)).then(|| world.latest().height().max(1));
        self.signed(world, Transaction { starts, ..world.sign(self.account, self.calls[0].clone(), blocks) })
    }

    /// In an envelope with the member, the life and the nonce of `like`.
    fn signed(&self, world: &World, like: Transaction) -> Self {
        let Transaction { signer, starts, expires, nonce, .. } = like;
        let texts = self.calls.iter().map(Call::text);
        let envelope = Envelope::new(signer, starts, expires, nonce, self.payment_id.clone(), texts);
        let chain_id = world.founding.state.chain_id();
        let sent = envelope.expect("it is small").sign(chain_id, &world.present_key(&signer));
        let mut record = world.record.lock();
        for (transaction, call) in sent.iter().zip(&self.calls) {
            record.calls.insert(transaction.id(chain_id), call.clone());
            record.enclosed.insert(transaction.id(chain_id), transaction.clone());
        }
        Self { sent, ..self.clone() }
    }
}

/// Sends a file to any node, and asks after its calls. Says whether it should be sent again.
async fn send(world: &World, file: &mut File, is_patient: bool) -> bool {
    let site = world.pick(&world.public());
    // Sometimes only every other call gets in, as when a pool is full. The others must then follow in a later block.
    let offered = file.sent.iter().step_by(world.pick(&[1, 1, 2])).cloned().collect();
    let verdicts = world.submit_all(site, offered).await.unwrap_or_default();
    let is_taken = !verdicts.is_empty() && verdicts.iter().all(Result::is_ok);
    let mut is_over = false;
    for refusal in verdicts.iter().filter_map(|verdict| verdict.as_ref().err()) {
        match refusal {
            Refused::Invalid(Rejection::NotItsKey { .. }) => {
                *file = file.signed(world, file.sent[0].clone());
                world.count("envelopes signed again by another key");
                break;
            }
            Refused::Invalid(Rejection::PaymentIdReused) => world.count("calls refused for a reused id"),
            _ => {}
        }
        is_over |= matches!(
            refusal,
            Refused::Invalid(Rejection::PaymentIdReused | Rejection::Expired { .. }) | Refused::Void(_)
        );
    }
    loop {
        world.host.sleep(world.up_to(world.block_time())).await;
        let (mut is_pending, mut is_unknown, other) = (false, false, world.pick(&world.public()));
        for call in &file.sent {
            let id = call.id(world.founding.state.chain_id());
            match world.status(site, id) {
                Some(TransactionStatus::Pending) => is_pending = true,
                None | Some(TransactionStatus::Unknown) => {
                    is_unknown |= hear_ending(world, site, call).is_none()
                }
                Some(_) => _ = world.status(other, id),
            }
            hear_ending(world, other, call);
        }
        if !(is_patient && is_taken && is_pending) {
            return !is_over && (is_pending || is_unknown);
        }
    }
}
