//! Makes a transaction so that a repeat of the same request is never a second payment.

use crate::{
    Client, Error, Nodes, Signer, Tip,
    nodes::SURVEY,
    pay_run::PayRun,
    payment_ids::{check_payment_id, check_visible},
};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::{path::Path, time::Duration};
use stepwise_types::{
    Envelope, Hash, Height, Nonce, PublicKey, Signing, Transaction, Void,
    limits::{EXPIRY_WINDOW, MAX_CALL_BYTES, MAX_LIFE_BLOCKS, MAX_PAYMENT_LIFE_BLOCKS, PROMISED_EXPIRY},
    payment_list::ONLY_ENVELOPE,
};

/// A call to sign. With a nonce it may be a repeat.
pub struct Order<'a> {
    /// The call's JSON text.
    pub call: &'a str,
    /// A key file, or a folder in which to find the key that owns the call's account.
    pub keys: &'a Path,
    /// The member to sign for, if the key is not its first.
    pub member: Option<PublicKey>,
    /// The only chain to sign for.
    pub chain_id: Option<Hash>,
    /// The first height at which it may run, which makes it long-lived.
    pub starts: Option<Height>,
    /// For how long from now it may run, unless both heights are given.
    pub life: Option<Duration>,
    /// The last height at which it may run.
    pub expires: Option<Height>,
    /// The nonce.
    pub nonce: Option<Nonce>,
    /// The member's own name for it, under which the ledger runs it once.
    pub payment_id: Option<&'a str>,
}

/// A signed transaction, and the chain that it is for.
pub struct Payment {
    /// The chain.
    pub chain_id: Hash,
    /// The transaction.
    pub transaction: Transaction,
    /// A height that the chain had reached when it was made.
    pub height: Height,
    /// The accepted loss that keeps it out of every new block, if one does.
    pub void: Option<Void>,
}

/// A key, and the member that it signs for.
pub struct MemberKey {
    /// The member's id.
    pub member: PublicKey,
    /// The key.
    pub key: Signer,
}

impl MemberKey {
    /// Without a `member`, the key is taken for a member's first.
    pub fn new(key: Signer, member: Option<PublicKey>) -> Self {
        Self { member: member.unwrap_or(key.public()), key }
    }

    /// The keys of a file or a folder.
    fn read(path: &Path, member: Option<PublicKey>) -> Result<Vec<Self>> {
        let keys = Vec::from_iter(Signer::read(path)?.into_iter().map(|key| Self::new(key, member)));
        ensure!(
            member.is_none() || keys.len() == 1,
            "with --member, name one key file of {}",
            path.display()
        );
        Ok(keys)
    }

    /// The only key at `path`, or that of the member which owns the account that `call` spends from.
    pub async fn find(
        nodes: &Nodes,
        tip: Tip,
        path: &Path,
        member: Option<PublicKey>,
        call: &str,
    ) -> Result<Self> {
        find_key(nodes, tip, Self::read(path, member)?, path, call).await
    }

    /// The nonce for a transaction that is signed with no node. That of a long-lived one names its start, which is easily left out of a repeat.
    pub fn offline_nonce(
        &self,
        chain_id: &Hash,
        starts: Option<Height>,
        given: Option<Nonce>,
        payment_id: Option<&str>,
    ) -> Result<Nonce> {
        check_form(given, payment_id)?;
        if let Some(id) = payment_id {
            check_visible(id)?;
            return Ok(nonce_under_id());
        }
        given.iter().try_for_each(|nonce| self.check_names_start(chain_id, starts, *nonce))?;
        ensure!(
            given.is_none_or(|nonce| suits(nonce, chain_id, self, starts)),
            "the nonce was made for another chain, member or start, so this would be a second payment; give those of the first copy"
        );
        Ok(given
            .unwrap_or_else(|| starts.map_or(Nonce(rand::random()), |_| new_nonce(chain_id, self, starts))))
    }

    /// Nothing could stop a repeat that left the start out, if the nonce did not name it.
    fn check_names_start(&self, chain_id: &Hash, starts: Option<Height>, nonce: Nonce) -> Result<()> {
        ensure!(
            starts.is_none() || nonce.0.starts_with(&Nonce::MARK),
            "the nonce of a new long-lived payment must begin with {}, which names its start. To repeat one that has this \
             nonce, send its stored copy with --signed: another nonce, or no start, would make a second payment",
            hex::encode(Nonce::naming(chain_id, &self.member, starts))
        );
        Ok(())
    }

    /// Signs a transaction of its member. Any earlier signature is replaced, and the id stays.
    pub fn sign(&self, chain_id: &Hash, transaction: Transaction) -> Result<Transaction> {
        let signature = self.key.try_sign(&transaction.signed_bytes(chain_id))?;
        Ok(transaction.with_signature(self.key.public(), signature))
    }
}

impl Order<'_> {
    /// Signs it, and sends no signature. A first copy with a flaw is refused.
    pub async fn sign(&self, nodes: &Nodes) -> Result<Payment> {
        let Self { call, keys: path, member, chain_id, starts, life, expires, nonce, payment_id } = *self;
        check_form(nonce, payment_id)?;
        let keys = MemberKey::read(path, member)?;
        let has_one_key = keys.len() == 1;
        let (mut tip, key) = match nonce {
            Some(nonce) => find_first_signer(nodes, nonce, starts, chain_id, keys, path).await?,
            None => {
                let tip = nodes.tip(|served| chain_id.is_none_or(|named| named == *served)).await?;
                (tip, find_key(&nodes.renewed(), tip, keys, path, call).await?)
            }
        };
        let mut has_run = false;
        if nonce.is_none() && nodes.clients().len() == 2 {
            // While one of two is away, the other still finds a flaw, and takes the payment.
            let agreed = tokio::time::timeout(2 * SURVEY, nodes.renewed().agreed_tip(tip.chain_id)).await;
            tip = agreed.ok().and_then(Result::ok).unwrap_or(tip);
        }
        if let Some(id) = payment_id {
            let calls = [call.to_owned()];
            let mut run = PayRun::new(&key, id, &calls)?;
            run.open(nodes, tip).await?;
            has_run = run.outcomes[0].is_some();
        }
        let (starts, expires) = match life.filter(|_| starts.is_none()) {
            Some(life) => (Some(tip.height), tip.height.saturating_add(blocks_in(nodes, tip, life).await?)),
            None => (starts, expires.unwrap_or(tip.height.saturating_add(PROMISED_EXPIRY))),
        };
        check_life(starts, expires)?;
        let nonce = match nonce {
            Some(nonce) => nonce,
            None if payment_id.is_some() => nonce_under_id().after(tip.void),
            // Beside a tag, a name would leave so little to chance that a batch's payee could guess its other legs.
            None if tip.void.is_some() && has_one_key && starts.is_none() => {
                Nonce(rand::random()).after(tip.void)
            }
            None => new_nonce(&tip.chain_id, &key, starts).after(tip.void),
        };
        if self.nonce.is_some() {
            key.check_names_start(&tip.chain_id, starts, nonce)?;
            ensure!(
                nonce.0.starts_with(&Nonce::MARK) || expires <= tip.height.saturating_add(2 * EXPIRY_WINDOW),
                "with so late an expiry, the first copy may be a long-lived payment of 0.7.0, and this would be a second payment. \
                 Send the stored copy with --signed. If the first named no start, `stepwise tx sign` makes it again"
            );
        }
        let unsigned = Transaction::unsigned(key.member, expires, nonce, call.to_owned());
        let transaction = key.sign(&tip.chain_id, named(Transaction { starts, ..unsigned }, payment_id)?)?;
        if self.nonce.is_none() && !has_run {
            nodes.renewed().vet(tip, &transaction).await.map_err(Error::from)?;
        }
        Ok(Payment::at(tip, transaction))
    }
}

impl Payment {
    /// Finds the chain that a stored transaction is signed for.
    pub async fn stored(nodes: &Nodes, transaction: Transaction) -> Result<Self, Error> {
        Ok(Self::at(nodes.tip(|chain_id| transaction.is_signed(chain_id)).await?, transaction))
    }

    fn at(tip: Tip, transaction: Transaction) -> Self {
        let void = tip.void.filter(|void| void.covers(&transaction));
        Self { chain_id: tip.chain_id, height: tip.height, void, transaction }
    }

    /// Whether its nonce names its chain, so that a repeat need not.
    pub fn names_chain(&self) -> bool {
        self.transaction.nonce.0.starts_with(&Nonce::MARK)
    }
}

/// The blocks that take at least so much time, even if a pending change makes them shorter.
async fn blocks_in(nodes: &Nodes, tip: Tip, life: Duration) -> Result<Height> {
    let ask = async |client: Client| {
        let status = client.on_chain(tip.chain_id).status().await?;
        let pending = status.rules.block_time_change.filter(|change| change.ending.is_none());
        Ok(status.block_time_ms.min(pending.map_or(u64::MAX, |change| change.to.block_time_ms)))
    };
    let blocks = life.as_millis().div_ceil(nodes.renewed().agree(ask).await?.max(1).into());
    ensure!(
        blocks <= u128::from(MAX_LIFE_BLOCKS),
        "that life is {blocks} blocks, and the limit is {MAX_LIFE_BLOCKS}"
    );
    Ok((blocks as Height).max(PROMISED_EXPIRY))
}

/// An unsigned transaction under a payment id, if there is one. It is then an envelope of one call.
pub fn named(unsigned: Transaction, payment_id: Option<&str>) -> Result<Transaction> {
    let Some(id) = payment_id else { return Ok(unsigned) };
    check_payment_id(id)?;
    let Transaction { signer, starts, expires, nonce, call, signature, .. } = unsigned;
    let life = expires.saturating_sub(starts.unwrap_or(expires));
    ensure!(
        life <= MAX_PAYMENT_LIFE_BLOCKS,
        "a payment with an id lives for {MAX_PAYMENT_LIFE_BLOCKS} blocks at most"
    );
    let envelope = Envelope::new(signer, starts, expires, nonce, Some(id.to_owned()), [call])?;
    envelope.calls(None, signature).next().context("it has a call")
}

/// Refuses what no chain would ever run.
pub fn check_text(call: &str) -> Result<()> {
    ensure!(call.len() <= MAX_CALL_BYTES, "the call is over {MAX_CALL_BYTES} bytes");
    serde_json::from_str::<Value>(call).map(drop).context("the call is not JSON")
}

/// Refuses a life in which no block could run a transaction.
pub fn check_life(starts: Option<Height>, expires: Height) -> Result<()> {
    let life = expires.checked_sub(starts.unwrap_or(expires));
    ensure!(life.is_some_and(|blocks| blocks <= MAX_LIFE_BLOCKS), stepwise_engine::Rejection::BadLife);
    Ok(())
}

/// A nonce that names its chain, member and start. A repeat signs anew, and with others it would be a second payment.
fn new_nonce(chain_id: &Hash, key: &MemberKey, starts: Option<Height>) -> Nonce {
    let mut nonce: [u8; 16] = rand::random();
    nonce[..8].copy_from_slice(&Nonce::naming(chain_id, &key.member, starts));
    Nonce(nonce)
}

/// The nonce of a payment that has an id, which shows that it has.
fn nonce_under_id() -> Nonce {
    let mut nonce: [u8; 16] = rand::random();
    nonce[..ONLY_ENVELOPE.len()].copy_from_slice(&ONLY_ENVELOPE);
    Nonce(nonce)
}

/// A call with a payment id and the same call without one are two payments, whatever their nonce.
fn check_form(given: Option<Nonce>, payment_id: Option<&str>) -> Result<()> {
    let Some(nonce) = given else { return Ok(()) };
    ensure!(
        payment_id.is_none(),
        "a payment id cannot be added to a payment that has a nonce, since that would be a second payment. To repeat \
         one that had no id, leave out --payment-id; otherwise leave out --nonce"
    );
    ensure!(
        !nonce.0.starts_with(&ONLY_ENVELOPE),
        "the nonce is of a payment that has a payment id, so this would be a second payment; give that id in its place"
    );
    Ok(())
}

/// Whether a nonce names this chain, member and start, or none.
fn suits(nonce: Nonce, chain_id: &Hash, key: &MemberKey, starts: Option<Height>) -> bool {
    !nonce.0.starts_with(&Nonce::MARK) || nonce.0.starts_with(&Nonce::naming(chain_id, &key.member, starts))
}

/// Finds the chain and the key of what may be a repeat. The account's owner may have changed since the first copy.
async fn find_first_signer(
    nodes: &Nodes,
    nonce: Nonce,
    starts: Option<Height>,
    named: Option<Hash>,
    mut keys: Vec<MemberKey>,
    path: &Path,
) -> Result<(Tip, MemberKey)> {
    ensure!(
        named.is_some() || nonce.0.starts_with(&Nonce::MARK),
        "the nonce does not say which chain it is for; give --chain-id, with the chain of the first try"
    );
    let is_wanted = |chain_id: &Hash| {
        named.is_none_or(|named| named == *chain_id)
            && keys.iter().any(|key| suits(nonce, chain_id, key, starts))
    };
    let tip = nodes.tip(is_wanted).await;
    let tip = tip.with_context(|| {
        format!("cannot find a chain that suits the nonce, the start if any, and {}", path.display())
    })?;
    keys.retain(|key| suits(nonce, &tip.chain_id, key, starts));
    keys.dedup_by_key(|key| key.member);
    ensure!(
        keys.len() == 1,
        "the nonce does not say which key of {} to use; name one key file",
        path.display()
    );
    Ok((tip, keys.remove(0)))
}

/// Picks from the keys at `path` the only one, or the owner of the account that the call spends from.
async fn find_key(
    nodes: &Nodes,
    tip: Tip,
    mut keys: Vec<MemberKey>,
    path: &Path,
    call: &str,
) -> Result<MemberKey> {
    let call: Value = serde_json::from_str(call)?;
    if keys.len() == 1 {
        return Ok(keys.remove(0));
    }
    let advice = || format!("cannot tell which key of {} to use; name one key file", path.display());
    let fields = call.as_object().and_then(|call| call.values().next()).with_context(advice)?;
    let account = fields.get("from").or(fields.get("account")).with_context(advice)?;
    let request = &json!({ "account": { "account": account } }).to_string();
    let ask = async |client: Client| {
        let answer = client.on_chain(tip.chain_id).query(request, tip.height).await?;
        Ok(serde_json::from_str::<Value>(answer.result.get()).unwrap_or_default()["owner"].clone())
    };
    let owner = nodes.agree(ask).await?;
    let owner = owner.as_str().with_context(|| format!("account {account} does not exist"));
    let owner: PublicKey = owner.with_context(advice)?.parse()?;
    let key = keys.into_iter().find(|key| key.member == owner);
    key.with_context(|| format!("{} has no key for {owner}, which owns {account}", path.display()))
}
