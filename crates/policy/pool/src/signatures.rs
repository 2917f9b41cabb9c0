//! An id does not cover the signature. So a call keeps one for each key that signed it, and outlives all but the last.

use crate::queue::Queue;
use stepwise_engine::Checked;
use stepwise_types::PublicKey;

impl Queue {
    /// Whether a client has sent this transaction here under the same key.
    pub fn has_signature(&self, checked: &Checked) -> bool {
        let key = checked.signing_key();
        self.own(&checked.id()).is_some_and(|it| {
            it.checked.signing_key() == key || it.spares.iter().any(|spare| spare.0 == *key)
        })
    }

    /// Drops a copy that no validator has taken after all. One under an earlier key stays.
    pub fn withdraw(&mut self, checked: &Checked) {
        let key = checked.signing_key();
        if let Some(mut entry) = self.take(&checked.id()).filter(|it| it.checked.signing_key() != key) {
            entry.spares.retain(|spare| spare.0 != *key);
            self.put(entry);
        }
    }

    /// Where a call's key no longer `signs_for` its member, it takes a spare signature that does, and is sent again.
    pub fn revoke(&mut self, signs_for: impl Fn(&PublicKey, &PublicKey) -> bool) {
        let spared = self.entries.values().filter(|entry| !entry.spares.is_empty());
        for id in Vec::from_iter(spared.map(|entry| entry.checked.id())) {
            let mut entry = self.take(&id).expect("it was just found");
            let member = entry.checked.signer;
            entry.spares.retain(|(key, _)| signs_for(key, &member));
            if !signs_for(entry.checked.signing_key(), &member)
                && let Some((key, signature)) = entry.spares.pop()
            {
                entry.checked = entry.checked.signed_as(key, signature).into();
                for outbox in self.outboxes.values_mut() {
                    outbox.sent.remove(&entry.number);
                }
                self.reopen_fronts();
            }
            self.put(entry);
        }
    }
}
