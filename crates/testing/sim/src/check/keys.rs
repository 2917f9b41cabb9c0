//! Only a member's present keys sign for it, and no node refuses one of them. The keys are followed from the
//! blocks alone.

use crate::{Answer, Record, Said};
use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::Rejection;
use stepwise_types::governance::{Action, Message};

pub fn check(record: &Record) -> Result<()> {
    let mut keys = BTreeMap::from_iter(record.first.members().iter().map(|id| (*id, BTreeSet::from([*id]))));
    let (mut by_height, mut applied) = (vec![keys.clone()], BTreeSet::new());
    for (height, entry) in (1..).zip(&record.chain) {
        for sent in &entry.block.body.transactions {
            let (member, key) = (sent.signer, sent.signing_key());
            ensure!(keys[&member].contains(key), "{key} signed for {member} at {height}");
        }
        let decisions = entry.state.decisions_of(&entry.block)?;
        for message in &entry.block.body.governance {
            let to = match message {
                Message::Keys(change) => {
                    ensure!(keys[&change.to.member].contains(&change.key), "a stranger signed {change:?}");
                    ensure!(applied.insert(message.id()), "block {height} repeats {change:?}");
                    &change.to
                }
                Message::Approval(vote) => {
                    let decides = decisions
                        .iter()
                        .any(|it| it.approvals.last() == Some(&(vote.operator, vote.signature)));
                    let (true, Action::MemberKeys(to)) = (decides, &vote.motion.action) else { continue };
                    to
                }
                _ => continue,
            };
            keys.insert(to.member, to.keys.clone());
        }
        let keyring = &entry.state.system().keyring;
        ensure!(
            keys.iter().all(|(id, keys)| keyring.of(id).keys == *keys),
            "block {height} leaves other keys"
        );
        by_height.push(keys.clone());
    }
    for answer @ Answer { height, said, .. } in &record.answers {
        let Said::Rejected(_, Rejection::NotItsKey { key, member }, sent_at) = said else { continue };
        let mut lately = by_height.iter().take(*height as usize + 1).skip(*sent_at as usize);
        ensure!(lately.any(|keys| !keys[member].contains(key)), "the key was in force, against {answer:?}");
    }
    Ok(())
}
