//! How much each validator's trial has covered, by its own word. It is shown, and decides nothing.

use crate::{env::Env, life::Life};
use borsh::BorshDeserialize;
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, sync::Arc};
use stepwise_consensus::Link;
use stepwise_types::{PublicKey, api::TrialCoverage, encode};

/// These messages share the governance link. As the length of a batch this is too large, so neither is taken for the other.
const TAG: [u8; 4] = [0xfe, 0xff, 0xff, 0xff];

/// The number of the decision that authorized an upgrade, and the coverage of its trial.
type Said = (u64, TrialCoverage);

pub struct Coverages {
    env: Arc<Env>,
    life: Arc<Life>,
    own: Mutex<Option<Said>>,
    heard: Mutex<BTreeMap<PublicKey, Said>>,
}

impl Coverages {
    pub fn new(env: Arc<Env>, life: Arc<Life>) -> Self {
        Self { env, life, own: Mutex::default(), heard: Mutex::default() }
    }

    pub fn set_own(&self, sequence: u64, coverage: TrialCoverage) {
        *self.own.lock() = Some((sequence, coverage));
    }

    /// What a node has covered of the upgrade that decision `sequence` authorized. A follower has no identity.
    pub fn of(&self, node: Option<PublicKey>, sequence: u64) -> Option<TrialCoverage> {
        let said =
            if node == self.env.identity { *self.own.lock() } else { self.heard.lock().get(&node?).copied() };
        said.filter(|said| said.0 == sequence).map(|said| said.1)
    }

    /// Takes a message from the governance link if it is of this kind.
    pub fn hear(&self, peer: PublicKey, message: &[u8]) -> bool {
        let Some(mut rest) = message.strip_prefix(&TAG) else { return false };
        if let Ok((sequence, coverage)) = Said::deserialize(&mut rest) {
            self.heard.lock().insert(peer, (sequence, coverage.with_trailer(rest)));
        }
        true
    }

    /// Tells the peers while the upgrade is pending. A large network does that less often.
    pub async fn tell(&self, link: &Link) -> Infallible {
        loop {
            self.env.rest(self.env.block_time() * (1 + self.life.validators() as u32 / 20)).await;
            let pending = self.life.state().and_then(|state| Some(state.system().pending.as_ref()?.sequence));
            if let Some(said) = self.own.lock().filter(|said| Some(said.0) == pending) {
                link.broadcast([encode(&(TAG, said)), said.1.trailer()].concat().into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_message_is_pinned() {
        let coverage = TrialCoverage {
            items: 2,
            total_items: 3,
            complete: true,
            compares: false,
            blocks: 4,
            skipped_blocks: 5,
            calls: 6,
            skipped_calls: 7,
            uncompared_calls: 6,
            findings: 8,
        };
        let said: Said = (1, coverage);
        assert_eq!(encode(&(TAG, said)), encode(&(u32::MAX - 1, [1u64, 2, 3], [1u8, 0], [4u64, 5, 6, 7, 8])));
        assert_eq!(coverage.trailer(), encode(&6u64));
        assert_eq!(coverage.with_trailer(&[]).uncompared_calls, 7, "an older release's word");
    }
}
