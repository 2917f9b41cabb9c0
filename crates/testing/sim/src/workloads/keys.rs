//! Members that add and revoke keys while their payments are under way, and operators that replace them.

use super::motions;
use crate::run::World;
use stepwise_types::{
    Hash, KeyChange, MemberKeys, PublicKey, SecretKey, Signature, Transaction,
    governance::{Action, Message},
};

/// The keys that a member has at hand beside its first.
const SPARE_KEYS: u8 = 3;

/// Changes keys about once a block, until the run settles. It waits for no change, so some race and some are lost.
pub async fn run(world: &World) {
    let (chain_id, mut earlier) = (world.founding.genesis.chain_id(), Vec::new());
    while !world.is_settling() {
        world.host.sleep(world.up_to(2 * world.block_time())).await;
        let member = world.founding.owner(world.below(3)).public();
        let other = world.keys_at_hand(&member)[world.below(usize::from(SPARE_KEYS) + 1)].public();
        if world.one_in(8) {
            motions::decide(world, |_| Action::MemberKeys(MemberKeys { member, keys: [other].into() })).await;
            continue;
        }
        let (mut now, key) = (world.latest().system().keyring.of(&member), world.present_key(&member));
        if other != key.public() && !now.keys.remove(&other) {
            now.keys.insert(other);
        }
        if world.one_in(3) {
            now.keys.retain(|it| [key.public(), other].contains(it));
        }
        let branch = world.endpoints.iter().find_map(|endpoint| endpoint.node()?.present_branch());
        let (to, signature) = (MemberKeys { member, keys: now.keys }, Signature::default());
        let change = KeyChange { to, sequence: now.sequence, branch, key: key.public(), signature };
        earlier.push(KeyChange { signature: key.sign(&change.signed_bytes(&chain_id)), ..change });
        // Whoever has seen an old change can send it again.
        for index in [earlier.len() - 1, world.below(earlier.len())] {
            let change = earlier[index].clone();
            motions::send(world, |_| Message::Keys(change)).await;
        }
    }
}

impl World {
    fn keys_at_hand(&self, member: &PublicKey) -> Vec<SecretKey> {
        let spare =
            (0..SPARE_KEYS).map(|number| SecretKey::from_seed(Hash::of_parts(&[&member.0, &[number]]).0));
        self.founding.members.iter().filter(|key| key.public() == *member).cloned().chain(spare).collect()
    }

    /// One of the keys that sign for a member in the next block. With only one, it draws nothing from the seed.
    pub(super) fn present_key(&self, member: &PublicKey) -> SecretKey {
        let present = self.latest.borrow().system().keyring.of(member).keys;
        let first = self.founding.members.iter().find(|key| present.iter().eq([&key.public()]));
        first.cloned().unwrap_or_else(|| {
            let mut keys = self.keys_at_hand(member);
            keys.retain(|key| present.contains(&key.public()));
            keys.swap_remove(self.below(keys.len()))
        })
    }

    /// Signs a transaction with a present key of its member.
    pub fn with_present_key(&self, transaction: Transaction) -> Transaction {
        let key = self.present_key(&transaction.signer);
        transaction.signed_by(self.founding.state.chain_id(), &key)
    }
}
