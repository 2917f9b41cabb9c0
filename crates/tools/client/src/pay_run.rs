//! Pays a list of calls under one payment id, so that no interruption and no repeat pays any twice.
//!
//! The list is cut into envelopes. The first has the id itself, and envelope `n` has `ID#n`. The ledger runs each call under
//! such an id once, so an envelope may be signed afresh at any time, and all progress is read from the ledger.
//!
//! In a list that has been edited, rows may have moved to another envelope. So every nonce begins with a [`Mark`] of the
//! whole list, and no later envelope is sent until the record of the first shows it. The rest of a nonce is random, or a
//! payee could test guesses of the other rows against its call's id.

mod opening;

use crate::{
    Client, Error, Nodes, Tip,
    payment::MemberKey,
    payment_ids::{AT_ONCE, Stop, check_payment_id},
};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_types::{
    Envelope, Hash, Height, Nonce, Transaction,
    api::{Cause, PaymentRecord, TransactionStatus},
    limits::{MAX_ENVELOPE_BYTES, MAX_ENVELOPE_CALLS, MAX_PAYMENT_ID_BYTES, PROMISED_EXPIRY},
    payment_list::{Mark, ONLY_ENVELOPE, id_at},
};

/// What the calls of an envelope may take, each with its length. A repeat must cut its list alike, so this never changes.
const ROOM_BYTES: usize = MAX_ENVELOPE_BYTES - 256;

/// So many blocks' worth of calls are on their way, within these bounds.
const WINDOW_BLOCKS: u64 = 2;
const WINDOW: (u64, u64) = (MAX_ENVELOPE_CALLS as u64, 400_000);

/// An envelope goes to another node after so many blocks in which none of the list ran, or at the latest after so many.
const IDLE_BLOCKS: Height = 3;
const LONGEST_BLOCKS: Height = 10;

/// How long a run that has ended waits to hear whether a recovery has taken its outcomes back.
const LAST_LOOK: Duration = Duration::from_secs(5);

/// A list of calls, and what is known of each.
pub struct PayRun<'a> {
    key: &'a MemberKey,
    calls: &'a [String],
    parts: Vec<Part>,
    /// None if one envelope holds the list.
    mark: Option<Mark>,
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
    /// Whether other calls have its id.
    is_taken: bool,
}

impl Part {
    fn has_record(&self) -> bool {
        self.open < self.rows.len()
    }

    /// Whether a record under its id is its own, in a list with this mark.
    fn owns(&self, record: &PaymentRecord, mark: Option<Mark>) -> bool {
        let is_same_list = match mark {
            Some(mark) => Mark::leading(record.nonce) == mark,
            None => Mark::begun_by(record.nonce, &record.digest).is_none(),
        };
        is_same_list && (record.digest, record.calls.len()) == (self.digest, self.rows.len())
    }
}

impl<'a> PayRun<'a> {
    /// Cuts a list, which must not be empty.
    pub fn new(key: &'a MemberKey, payment_id: &str, calls: &'a [String]) -> Result<Self> {
        const TOO_LONG: &str = "the list is too long; split it";
        check_payment_id(payment_id)?;
        let (mut parts, mut start) = (Vec::<Part>::new(), 0);
        while start < calls.len() {
            let mut bytes = 0;
            let fits = |call: &&String| {
                bytes += size_of::<u32>() + call.len();
                bytes <= ROOM_BYTES
            };
            let count = calls[start..].iter().take(MAX_ENVELOPE_CALLS).take_while(fits).count().max(1);
            let id = id_at(payment_id, parts.len().try_into().context(TOO_LONG)?);
            ensure!(
                id.len() <= MAX_PAYMENT_ID_BYTES,
                "so many calls need a shorter payment id, to which `#N` can be added"
            );
            let rows = start..start + count;
            let digest =
                *Envelope::new(key.member, None, 0, Nonce::default(), None, &calls[rows.clone()])?.digest();
            start = rows.end;
            parts.push(Part { payment_id: id, rows, digest, open: count, sent: None, is_taken: false });
        }
        ensure!(!parts.is_empty(), "there is no call to send");
        let mark = Mark::of(&Vec::from_iter(parts.iter().map(|part| part.digest))).context(TOO_LONG)?;
        let mark = Some(mark).filter(|mark| mark.envelopes() > 1);
        Ok(Self { key, calls, parts, mark, outcomes: vec![None; calls.len()] })
    }

    /// Sends what has not run, until every call has an outcome. The patience of `nodes` starts anew whenever one gets its
    /// own, and `progress` is then told how many have.
    pub async fn finish(
        &mut self,
        nodes: &Nodes,
        chain_id: Hash,
        progress: impl Fn(usize),
    ) -> Result<(), Stop> {
        let mut began = nodes.renewed().agreed_tip(chain_id).await?;
        loop {
            let ended = self.pay(nodes, began, &progress).await;
            let now = match &ended {
                Ok(Some(now)) => Some(*now),
                _ if self.heights().next().is_none() => None,
                _ => tokio::time::timeout(LAST_LOOK, nodes.renewed().agreed_tip(chain_id))
                    .await
                    .ok()
                    .and_then(Result::ok),
            };
            let Some(now) = now.filter(|now| now.follows_loss_since(began)) else { return ended.map(drop) };
            // Any block that showed an outcome may be among the lost.
            began = now;
            self.outcomes.fill(None);
            for part in &mut self.parts {
                (part.open, part.sent, part.is_taken) = (part.rows.len(), None, false);
            }
        }
    }

    /// Does that on the history that `began` is of. It stops early, with the new tip, if a recovery has lost blocks.
    async fn pay(
        &mut self,
        nodes: &Nodes,
        began: Tip,
        progress: impl Fn(usize),
    ) -> Result<Option<Tip>, Stop> {
        self.open(nodes, began).await?;
        let (mut nodes, chain_id) = (nodes.renewed(), began.chain_id);
        let mut tip = nodes.agreed_tip(chain_id).await?;
        let status =
            nodes.renewed().retry(async |client: Client| client.on_chain(chain_id).status().await).await?;
        let block = status.rules.capacity.unwrap_or(0).saturating_mul(status.block_time_ms) / 1000;
        let window = block.saturating_mul(WINDOW_BLOCKS).clamp(WINDOW.0, WINDOW.1) as usize;
        let (post, mut left, mut moved_at) = (Post::new(&nodes, chain_id), usize::MAX, tip.height);
        let mut refusal = None;
        while !tip.follows_loss_since(began) {
            let open = self.parts.iter().map(|part| part.open).sum();
            if std::mem::replace(&mut left, open) > open {
                (nodes, moved_at, refusal) = (nodes.renewed(), tip.height, None);
                progress(self.calls.len() - open);
            }
            if self.parts.iter().all(|part| part.open == 0 || part.is_taken) {
                return self.check_none_is_taken().map(|()| None);
            }
            let due = self.sign_due(tip, window, moved_at).map_err(Stop::Unknown)?;
            let sent = stream::iter(&due).map(|call| post.send(call, tip.height)).buffered(AT_ONCE);
            refusal = sent.fold(refusal, async |last, sent| sent.err().or(last)).await;
            let next = async {
                tip = nodes.tip_after(tip).await?;
                if tip.follows_loss_since(began) {
                    return Ok(());
                }
                let sent = self.parts.iter().enumerate().filter(|(_, part)| part.sent.is_some());
                self.learn(&nodes, tip, Vec::from_iter(sent.map(|(index, _)| index))).await
            };
            if let Err(stop) = next.await {
                let Stop::Unknown(error) = stop else { return Err(stop) };
                let reason = self.reason(&nodes, chain_id).await.map(anyhow::Error::msg);
                return Err(Stop::Unknown(reason.or(refusal.map(Into::into)).unwrap_or(error)));
            }
        }
        Ok(Some(tip))
    }

    fn check_none_is_taken(&self) -> Result<(), Stop> {
        let name = |Part { rows, payment_id, .. }: &Part| {
            format!("payments {} to {} need the id {payment_id:?}", rows.start + 1, rows.end)
        };
        match &Vec::from_iter(self.parts.iter().filter(|part| part.is_taken).map(name))[..] {
            [] => Ok(()),
            taken => Err(Stop::Stuck(format!(
                "{}, which other calls have taken. Send only those under a new id, and this file no more",
                taken.join(", and ")
            ))),
        }
    }

    /// The block of each outcome that is known.
    fn heights(&self) -> impl Iterator<Item = Height> {
        self.outcomes.iter().flatten().filter_map(|call| call.height)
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
        self.parts[0].has_record()
    }

    fn envelope(&self, part: &Part, tip: Tip) -> Arc<Envelope> {
        let mut nonce: [u8; 16] = rand::random();
        let start = self.mark.as_ref().map_or(&ONLY_ENVELOPE[..], |mark| &mark.0);
        nonce[..start.len()].copy_from_slice(start);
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

    /// Takes in the records of these envelopes.
    async fn learn(
        &mut self,
        nodes: &Nodes,
        tip: Tip,
        which: impl IntoIterator<Item = usize>,
    ) -> Result<(), Stop> {
        let (member, parts) = (self.key.member, &self.parts);
        // Nodes that are behind those which showed an outcome would seem to have lost it.
        let tip = Tip { height: self.heights().fold(tip.height, Height::max), ..tip };
        let ask = async |index: usize| {
            let nodes = if parts[index].sent.is_none() { nodes.renewed() } else { nodes.clone() };
            Ok::<_, Error>((index, nodes.payment_record(tip, member, &parts[index].payment_id).await?))
        };
        let records: Vec<_> = stream::iter(which).map(ask).buffered(AT_ONCE).try_collect().await?;
        for (index, record) in records {
            let part = &mut self.parts[index];
            let (is_used, record) = (record.is_some(), record.filter(|it| part.owns(it, self.mark)));
            let open = record
                .as_ref()
                .map_or(part.rows.len(), |it| it.calls.iter().filter(|it| it.is_none()).count());
            if open > part.open {
                return Err(Stop::Stuck(format!(
                    "the record of {:?} has gone while this ran, so sending it again could pay twice; find its payments \
                     in your statements",
                    part.payment_id
                )));
            }
            let Some(record) = record else {
                if is_used && index == 0 {
                    return Err(Stop::Reused(part.payment_id.clone()));
                }
                part.is_taken = is_used;
                part.sent.take_if(|_| is_used);
                continue;
            };
            part.open = open;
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
                None => part.open > 0 && !part.is_taken && flying < window,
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
