//! Which keys sign for which member.
//!
//! A change counts from the block after the one that holds it, as a change of members does.

use crate::{
    Fault,
    MessageError::{self, Early, Invalid, Stale},
    Rejection, State, System,
    governance::can_be_member,
    records::{self, Changes},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_types::{
    Hash, KeyChange, MemberKeys, PublicKey, Transaction,
    governance::{Action, Message},
    limits::MAX_MEMBER_KEYS,
    reason::{Reason, in_words},
};

/// One member's keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningKeys {
    /// How often they have changed.
    pub sequence: u64,
    /// Any one of these signs for the member.
    pub keys: BTreeSet<PublicKey>,
}

/// The keys of the members that have ever changed them. Any other member signs with its id. A removed member keeps
/// its entry, so adding it again revives no revoked key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keyring(pub(crate) Arc<BTreeMap<PublicKey, SigningKeys>>);

impl Keyring {
    /// The keys of a member.
    pub fn of(&self, member: &PublicKey) -> SigningKeys {
        self.0.get(member).cloned().unwrap_or_else(|| SigningKeys { sequence: 0, keys: [*member].into() })
    }

    /// Every entry, as a genesis document lists them.
    pub fn changed(&self) -> Vec<MemberKeys> {
        self.0.iter().map(|(member, it)| MemberKeys { member: *member, keys: it.keys.clone() }).collect()
    }

    /// Whether `key` is one of the member's.
    pub fn signs_for(&self, key: &PublicKey, member: &PublicKey) -> bool {
        self.0.get(member).map_or(key == member, |it| it.keys.contains(key))
    }

    pub(crate) fn set(&mut self, changes: &mut Changes, MemberKeys { member, keys }: &MemberKeys) {
        let changed = SigningKeys { sequence: self.of(member).sequence + 1, keys: keys.clone() };
        changes.signing_keys(member, &changed);
        Arc::make_mut(&mut self.0).insert(*member, changed);
    }
}

impl System {
    /// Why these cannot be a member's keys.
    pub(crate) fn check_keys(&self, MemberKeys { keys, .. }: &MemberKeys) -> Result<(), String> {
        if keys.len() > MAX_MEMBER_KEYS {
            return Err(Reason::ManyKeys.with(&[&MAX_MEMBER_KEYS]));
        }
        let unusable = keys.iter().find(|key| !can_be_member(self, key));
        unusable.map_or(Ok(()), |key| Err(Reason::UnusableMember.with(&[key])))
    }

    /// Whether a block can hold a member's own change.
    pub(crate) fn check_key_change(
        &self,
        chain_id: &Hash,
        change: &KeyChange,
        is_member: bool,
    ) -> Result<(), MessageError> {
        let KeyChange { to: to @ MemberKeys { member, keys }, sequence, key, .. } = change;
        let now = self.keyring.of(member);
        if !self.rules().has_signing_keys {
            Err(Invalid(format!("members cannot change their keys under {}", self.protocols.current)))
        } else if !is_member {
            Err(Invalid(format!("{member} is not a member")))
        } else if *sequence < now.sequence {
            Err(Stale(format!(
                "the member's keys have changed since, and the next change is {}",
                now.sequence
            )))
        } else if *sequence > now.sequence {
            Err(Early(format!("change {} of the member's keys must come first", now.sequence)))
        } else if !now.keys.contains(key) {
            Err(Invalid(Rejection::NotItsKey { key: *key, member: *member }.to_string()))
        } else if !keys.contains(key) {
            Err(Invalid(format!("{key} cannot revoke itself: sign with a key that stays")))
        } else if !change.is_signed(chain_id) {
            Err(Invalid("the signature does not match the key, the chain and the change".into()))
        } else {
            self.check_keys(to).map_err(|reason| Invalid(in_words(reason)))
        }
    }
}

impl State {
    /// Whether the next block takes transactions of this signer with this key.
    pub fn check_signer(&self, transaction: &Transaction) -> Result<(), Rejection> {
        let (member, key) = (&transaction.signer, transaction.signing_key());
        if !self.is_member(member) {
            Err(Rejection::NotMember(*member))
        } else if !self.system.keyring.signs_for(key, member) {
            Err(Rejection::NotItsKey { key: *key, member: *member })
        } else {
            Ok(())
        }
    }

    /// Only a pool refuses this: a motion on the keys of a mistyped id would pass, and leave a stolen key in force.
    pub(crate) fn check_keyed_member(&self, message: &Message) -> Result<Result<(), MessageError>, Fault> {
        let Message::Approval(approval) = message else { return Ok(Ok(())) };
        let Action::MemberKeys(MemberKeys { member, .. }) = &approval.motion.action else {
            return Ok(Ok(()));
        };
        if self.is_member(member) || self.system.keyring.0.contains_key(member) {
            return Ok(Ok(()));
        }
        for decision in records::decisions(&self.tree) {
            if matches!(decision?.motion.action, Action::RemoveMembers(keys) if keys.contains(member)) {
                return Ok(Ok(()));
            }
        }
        Ok(Err(Invalid(format!("{member} has never been a member; a member's id is its first key"))))
    }
}
