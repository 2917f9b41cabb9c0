//! Pays a list of calls under one payment id, so that no interruption and no repeat pays any twice.
//!
//! The list is cut into envelopes. The first has the id itself, and envelope `n` has `ID#n`. The ledger runs each call under
//! such an id once, so an envelope may be signed afresh at any time, and all progress is read from the ledger.
//!
//! In a list that has been edited, rows may have moved to another envelope. So every nonce begins with a [`Mark`] of the
//! whole list, and no later envelope is sent until the record of the first shows it. The rest of a nonce is random, or a
//! payee could test guesses of the other rows against its call's id.

use crate::{Client, Error, Nodes, Tip, payment::MemberKey};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};
use stepwise_types::{
    Envelope, Hash, Height, Nonce, PublicKey, Signing, Transaction,
    api::{Cause, Fate, PaymentRecord, Problem, TransactionStatus, Unsigned},
    limits::{MAX_ENVELOPE_BYTES, MAX_ENVELOPE_CALLS, MAX_PAYMENT_ID_BYTES, PROMISED_EXPIRY},
};

/// What the calls of an envelope may take, each with its length. A repeat must cut its list alike, so this never changes.
const ROOM_BYTES: usize = MAX_ENVELOPE_BYTES - 256;

/// The requests to one node at a time.
const AT_ONCE: usize = 8;

/// So many blocks' worth of calls are on their way, within these bounds.
const WINDOW_BLOCKS: u64 = 2;
const WINDOW: (u64, u64) = (MAX_ENVELOPE_CALLS as u64, 400_000);

/// An envelope goes to another node after so many blocks in which none of the list ran, or at the latest after so many.
const IDLE_BLOCKS: Height = 3;
const LONGEST_BLOCKS: Height = 10;

/// The number of a list's envelopes in two bytes, three that tell this from another client's nonce, and three of the
/// list's hash.
type Mark = [u8; 8];

/// The start of that, for a list whose first envelope has this digest.
fn counted(envelopes: u16, first: &Hash) -> [u8; 5] {
    let ([high, low], Hash([a, b, c, ..])) =
        (envelopes.to_be_bytes(), Hash::of_parts(&[&envelopes.to_be_bytes(), &first.0]));
    [high, low, a, b, c]
}

/// The id of the envelope at this place in a list.
fn part_id(payment_id: &str, place: usize) -> String {
    if place == 0 { payment_id.to_owned() } else { format!("{payment_id}#{place}") }
}

/// Why a run has ended before every call had an outcome.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// The nodes would refuse the list, for the call at this place if one is to blame. Nothing was sent.
    #[error("{1}")]
    Refused(Option<usize>, Problem),
    /// The ledger has other calls under this id.
    #[error("the payment id {0:?} has been used for other calls")]
    Reused(String),
    /// Nothing has run for too long, or the key did not sign. The same run is safe to repeat.
    #[error("{0:#}")]
    Unknown(anyhow::Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Unknown(error.into())
    }
}

/// A list of calls, and what is known of each.
pub struct PayRun<'a> {
    key: &'a MemberKey,
    calls: &'a [String],
    parts: Vec<Part>,
    mark: Mark,
    /// The outcome of each call that the deciding nodes have shown.
    pub outcomes: Vec<Option<TransactionStatus>>,
}

/// The calls of one envelope.
struct Part {
    payment_id: String,
    rows: Range<usize>,
    digest: Hash,
    /// How many have no outcome.
    open: usize,
    /// Its first call as it was signed last, and the height at which that was sent.
    sent: Option<(Transaction, Height)>,
}

/// Refuses what cannot be a payment id, or be asked for in a URL.
pub fn check_payment_id(id: &str) -> Result<()> {
    ensure!((1..=MAX_PAYMENT_ID_BYTES).contains(&id.len()), stepwise_types::BadEnvelope::PaymentId);
    ensure!(!matches!(id, "." | ".."), "no URL can name the payment id {id:?}");
    Ok(())
}

impl<'a> PayRun<'a> {
    /// Cuts a list, which must not be empty.
    pub fn new(key: &'a MemberKey, payment_id: &str, calls: &'a [String]) -> Result<Self> {
        check_payment_id(payment_id)?;
        let (mut parts, mut start) = (Vec::<Part>::new(), 0);
        while start < calls.len() {
            let mut bytes = 0;
            let fits = |call: &&String| {
                bytes += size_of::<u32>() + call.len();
                bytes <= ROOM_BYTES
            };
            let count = calls[start..].iter().take(MAX_ENVELOPE_CALLS).take_while(fits).count().max(1);
            let id = part_id(payment_id, parts.len());
            ensure!(
                id.len() <= MAX_PAYMENT_ID_BYTES,
                "so many calls need a shorter payment id, to which `#N` can be added"
            );
            let rows = start..start + count;
            let digest =
                *Envelope::new(key.member, None, 0, Nonce::default(), None, &calls[rows.clone()])?.digest();
            start = rows.end;
            parts.push(Part { payment_id: id, rows, digest, open: count, sent: None });
        }
        ensure!(!parts.is_empty(), "there is no call to send");
        let whole = Hash::of_parts(&Vec::from_iter(parts.iter().map(|part| &part.digest.0[..])));
        let envelopes = parts.len().try_into().context("the list is too long; split it")?;
        let ([a, b, c, d, e], Hash([x, y, z, ..])) = (counted(envelopes, &parts[0].digest), whole);
        Ok(Self { key, calls, parts, mark: [a, b, c, d, e, x, y, z], outcomes: vec![None; calls.len()] })
    }

    /// Sends what has not run, until every call has an outcome. The patience of `nodes` starts anew whenever one gets its
    /// own, and `progress` is then told how many have.
    pub async fn finish(
        &mut self,
        nodes: &Nodes,
        chain_id: Hash,
        progress: impl Fn(usize),
    ) -> Result<(), Stop> {
        let mut nodes = nodes.renewed();
        let mut tip = nodes.tip(|served| *served == chain_id).await?;
        self.learn(&nodes, tip, 0..1).await?;
        if self.is_bound() {
            self.learn(&nodes, tip, 1..self.parts.len()).await?;
        } else {
            self.vet(&nodes, tip).await?;
        }
        let status =
            nodes.renewed().retry(async |client: Client| client.on_chain(chain_id).status().await).await?;
        let block = status.rules.capacity.unwrap_or(0).saturating_mul(status.block_time_ms) / 1000;
        let window = block.saturating_mul(WINDOW_BLOCKS).clamp(WINDOW.0, WINDOW.1) as usize;
        let (post, mut left, mut moved_at) = (Post::new(&nodes, chain_id), usize::MAX, tip.height);
        let mut refusal = None;
        loop {
            let open = self.parts.iter().map(|part| part.open).sum();
            if std::mem::replace(&mut left, open) > open {
                (nodes, moved_at, refusal) = (nodes.renewed(), tip.height, None);
                progress(self.calls.len() - open);
            }
            if open == 0 {
                return Ok(());
            }
            let due = self.sign_due(tip, window, moved_at).map_err(Stop::Unknown)?;
            let sent = stream::iter(&due).map(|call| post.send(call, tip.height)).buffered(AT_ONCE);
            refusal = sent.fold(refusal, async |last, sent| sent.err().or(last)).await;
            let next = async {
                nodes.reach(tip.height + 1).await?;
                // The deciding nodes then show that block, so one node's word for it is enough here.
                let now = nodes.tip(|served| *served == chain_id).await?;
                tip = Tip { height: now.height.max(tip.height + 1), ..now };
                let sent = self.parts.iter().enumerate().filter(|(_, part)| part.sent.is_some());
                self.learn(&nodes, tip, Vec::from_iter(sent.map(|(index, _)| index))).await
            };
            if let Err(stop) = next.await {
                let Stop::Unknown(error) = stop else { return Err(stop) };
                let reason = self.reason(&nodes, chain_id).await.map(anyhow::Error::msg);
                return Err(Stop::Unknown(reason.or(refusal.map(Into::into)).unwrap_or(error)));
            }
        }
    }

    /// What a node says that the first call without an outcome waits for.
    async fn reason(&self, nodes: &Nodes, chain_id: Hash) -> Option<String> {
        let part = self.parts.iter().find(|part| part.sent.is_some())?;
        let index = self.outcomes[part.rows.clone()].iter().position(Option::is_none)?;
        let id = part.sent.as_ref()?.0.envelope()?.call_id(&chain_id, index);
        let asked = nodes.clients().iter().map(|client| client.transaction(&id, std::time::Duration::ZERO));
        let reason =
            futures::future::join_all(asked).await.into_iter().find_map(|status| status.ok()?.reason)?;
        Some(format!("payment {} is pending: {reason}", part.rows.start + index + 1))
    }

    /// Whether the ledger has the record of the first envelope, which ties the id to this list.
    fn is_bound(&self) -> bool {
        self.parts[0].open < self.parts[0].rows.len()
    }

    fn envelope(&self, part: &Part, tip: Tip) -> Arc<Envelope> {
        let mut nonce: [u8; 16] = rand::random();
        nonce[..size_of::<Mark>()].copy_from_slice(&self.mark);
        let (expires, id) = (tip.height.saturating_add(PROMISED_EXPIRY), Some(part.payment_id.clone()));
        Envelope::new(
            self.key.member,
            None,
            expires,
            Nonce(nonce).after(tip.void),
            id,
            &self.calls[part.rows.clone()],
        )
        .expect("it was cut to fit")
    }

    /// Has the nodes check every call before any is signed, since an id cannot be tied to a mended list.
    async fn vet(&self, nodes: &Nodes, tip: Tip) -> Result<(), Stop> {
        let check = async |part: &Part| {
            let call = self.envelope(part, tip).calls(Some(self.key.key.public()), Default::default()).next();
            let unsigned = &Unsigned::of(&call.expect("it has one"));
            let ask = async |client: Client| client.on_chain(tip.chain_id).check(unsigned, tip.height).await;
            nodes.renewed().retry(ask).await.map_err(|error| match error {
                error if error.is(Cause::PaymentIdReused) => Stop::Reused(part.payment_id.clone()),
                Error::Refused(problem) if !problem.is_retryable() => {
                    let place = problem.call.map(|it| part.rows.start + usize::from(it));
                    Stop::Refused(place.filter(|it| part.rows.contains(it)), problem)
                }
                error => error.into(),
            })
        };
        stream::iter(&self.parts).map(check).buffered(AT_ONCE).try_collect().await
    }

    /// Takes in the records of these envelopes.
    async fn learn(
        &mut self,
        nodes: &Nodes,
        tip: Tip,
        which: impl IntoIterator<Item = usize>,
    ) -> Result<(), Stop> {
        let (member, parts) = (self.key.member, &self.parts);
        let ask = async |index: usize| {
            Ok::<_, Error>((index, nodes.payment_record(tip, member, &parts[index].payment_id).await?))
        };
        let records: Vec<_> = stream::iter(which).map(ask).buffered(AT_ONCE).try_collect().await?;
        let must_match = self.parts.len() > 1;
        for (index, record) in records {
            let (Some(record), part) = (record, &mut self.parts[index]) else { continue };
            let is_same_list = !must_match || record.nonce.0.starts_with(&self.mark);
            if (record.digest, record.calls.len()) != (part.digest, part.rows.len()) || !is_same_list {
                return Err(Stop::Reused(part.payment_id.clone()));
            }
            part.open = record.calls.iter().filter(|call| call.is_none()).count();
            part.sent.take_if(|_| part.open == 0);
            self.outcomes.splice(part.rows.clone(), record.calls);
        }
        Ok(())
    }

    /// The envelopes to send now: those that are overdue, and new ones while the `window` of calls has room.
    fn sign_due(&mut self, tip: Tip, window: usize, moved_at: Height) -> Result<Vec<Transaction>> {
        let mut flying: usize =
            self.parts.iter().filter(|part| part.sent.is_some()).map(|part| part.open).sum();
        let mut due = Vec::new();
        for index in 0..if self.is_bound() { self.parts.len() } else { 1 } {
            let part = &self.parts[index];
            let is_due = match part.sent {
                Some((_, at)) => tip.height >= (at.max(moved_at) + IDLE_BLOCKS).min(at + LONGEST_BLOCKS),
                None => part.open > 0 && flying < window,
            };
            if !is_due {
                continue;
            }
            flying += if part.sent.is_none() { part.open } else { 0 };
            let is_live = |call: &&Transaction| {
                call.expires > tip.height + LONGEST_BLOCKS && !tip.void.is_some_and(|void| void.covers(call))
            };
            let call = match part.sent.as_ref().map(|(call, _)| call).filter(is_live) {
                Some(call) => call.clone(),
                None => {
                    let first = self.envelope(part, tip).calls(None, Default::default()).next();
                    self.key.sign(&tip.chain_id, first.expect("it has one"))?
                }
            };
            self.parts[index].sent = Some((call.clone(), tip.height));
            due.push(call);
        }
        Ok(due)
    }
}

/// Hands each envelope to one node, and the next to another.
struct Post {
    /// Each with the height until which it is passed over, since it has failed.
    nodes: Vec<(Client, AtomicU64)>,
    turn: AtomicUsize,
}

impl Post {
    fn new(nodes: &Nodes, chain_id: Hash) -> Self {
        let nodes = nodes.clients().iter().map(|client| (client.on_chain(chain_id), 0.into())).collect();
        Self { nodes, turn: 0.into() }
    }

    async fn send(&self, call: &Transaction, height: Height) -> Result<(), Error> {
        // Any fixed turn could bring an envelope back to the node that has lost it.
        let first = self.turn.fetch_add(1, Relaxed) + Hash::of(&height.to_be_bytes()).0[0] as usize;
        let mut nodes = Vec::from_iter(&self.nodes);
        nodes.rotate_left(first % self.nodes.len());
        nodes.sort_by_cached_key(|(_, rests)| rests.load(Relaxed) > height);
        let mut last = Ok(());
        for (client, rests) in nodes {
            last = client
                .submit(call)
                .await
                .map(drop)
                .or_else(|it| if it.is(Cause::Queued) { Ok(()) } else { Err(it) });
            if last.is_ok() {
                break;
            }
            rests.store(height + LONGEST_BLOCKS, Relaxed);
        }
        last
    }
}

impl Nodes {
    /// The outcome of each call under a payment id, with those of a list's later envelopes. An envelope of which nothing
    /// has run stands as one call without an outcome.
    pub async fn paid(
        &self,
        tip: Tip,
        member: PublicKey,
        id: &str,
    ) -> Result<Vec<Option<TransactionStatus>>, Error> {
        let Some(first) = self.payment_record(tip, member, id).await? else { return Ok(vec![None]) };
        let envelopes = u16::from_be_bytes(first.nonce.0.as_chunks().0[0]);
        let is_list = first.nonce.0.starts_with(&counted(envelopes, &first.digest));
        let ask = async |place| {
            let record = self.renewed().payment_record(tip, member, &part_id(id, place)).await?;
            Ok::<_, Error>(record.map_or(vec![None], |it| it.calls))
        };
        let later = stream::iter(1..if is_list { envelopes.into() } else { 1 }).map(ask).buffered(AT_ONCE);
        Ok([first.calls, later.try_concat().await?].concat())
    }

    /// What has run under a member's payment id, at `tip` or later. It counts once the deciding nodes give the same.
    pub async fn payment_record(
        &self,
        tip: Tip,
        member: PublicKey,
        id: &str,
    ) -> Result<Option<PaymentRecord>, Error> {
        let ask = async |client: Client| {
            let shown = client.on_chain(tip.chain_id).payment_id(&member, id, tip.height).await?;
            Ok(shown.record.map(|mut record| {
                record
                    .calls
                    .iter_mut()
                    .flatten()
                    .for_each(|it| *it = crate::sending::comparable(it.id, it.clone()));
                record.calls.iter_mut().for_each(|call| drop(call.take_if(|it| it.height.is_none())));
                record
            }))
        };
        let concur = async |nodes: Self| {
            Ok(nodes.concur(&ask, Clone::clone, false).await?.swap_remove(0).swap_remove(0))
        };
        // A failure invites another payment.
        let may_stand_alone = |record: &Option<PaymentRecord>| {
            record.iter().flat_map(|it| &it.calls).flatten().all(|call| call.status == Fate::Succeeded)
        };
        let record = self.seconded(Some(tip.chain_id), concur, may_stand_alone).await?;
        let heights = record.iter().flat_map(|it| &it.calls).flatten().filter_map(|call| call.height);
        self.cover(heights.max().unwrap_or(0)).await;
        Ok(record)
    }
}
