//! A member's own changes of its keys.

use crate::{Client, Error, Nodes, Signer};
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use stepwise_types::{
    Hash, Height, KeyChange, PublicKey, Signing,
    api::{Cause, Member, Problem},
};

impl Nodes {
    /// The keys of a member on the only chain that the nodes serve, or on this one, as the witnesses show them.
    pub async fn member(&self, member: PublicKey, chain_id: Option<Hash>) -> Result<Member, Error> {
        let tip = self.tip(|served| chain_id.is_none_or(|named| named == *served)).await?;
        self.member_from(member, tip.chain_id, tip.height, 0).await
    }

    /// The same from a height on, once its keys have changed `sequence` times.
    pub(crate) async fn member_from(
        &self,
        member: PublicKey,
        chain_id: Hash,
        height: Height,
        sequence: u64,
    ) -> Result<Member, Error> {
        let ask = async |client: Client| {
            let shown = client.on_chain(chain_id).member(&member, height).await?;
            has_changed(&shown, sequence).map(|()| Member { height, ..shown })
        };
        self.seconded(Some(chain_id), async |nodes: Self| nodes.agree(&ask).await, |_| true).await
    }

    /// Edits the keys of the member that is shown, and waits until that is final. If another change comes first, it
    /// edits the keys that this leaves. It signs nothing where the edit changes nothing, so it is safe to repeat.
    ///
    /// After several changes it cannot tell whether its own ran and was undone, so it then signs no other.
    pub async fn change_keys(
        &self,
        mut shown: Member,
        key: &Signer,
        edit: impl Fn(&mut BTreeSet<PublicKey>),
    ) -> Result<Member> {
        let Member { chain_id, member, height, .. } = shown;
        let mut signed = shown.sequence;
        loop {
            let mut change = shown.change(shown.keys.clone(), key.public());
            edit(&mut change.to.keys);
            if change.to.keys == shown.keys {
                return Ok(shown);
            }
            ensure!(
                shown.sequence <= signed + 1,
                "the keys have changed {} times since this change was signed, so it may have run and been undone. \
                 It was not signed again; see `stepwise keys list`",
                shown.sequence - signed
            );
            signed = shown.sequence;
            change.signature = key.try_sign(&change.signed_bytes(&chain_id))?;
            let sent =
                self.retry(async |client: Client| send(client.on_chain(chain_id), &change).await).await;
            sent.context("the change is not known to be final, and the same command is safe to repeat")?;
            shown = self.member_from(member, chain_id, height, change.sequence + 1).await?;
        }
    }
}

/// Succeeds once this change, or another in its place, is on chain.
async fn send(client: Client, change: &KeyChange) -> Result<(), Error> {
    let sent = client.change_keys(change).await;
    has_changed(&client.member(&change.to.member, 0).await?, change.sequence + 1)
        .or_else(|not_yet| sent.and(Err(not_yet)))
}

fn has_changed(shown: &Member, sequence: u64) -> Result<(), Error> {
    let not_yet = || Problem::new(Cause::NotYet, "the change of keys is in no block yet").into();
    (shown.sequence >= sequence).then_some(()).ok_or_else(not_yet)
}
