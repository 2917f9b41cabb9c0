//! A toy node: its state is a running hash of the bodies, and it fetches missed blocks from peers.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use stepwise_consensus::{
    Ancestors, App, Committee, Discard, Keys, Link, Network, Seat, StartingPoint, Voter,
};
use stepwise_host::Host;
use stepwise_signer::{Mark, MemoryWitness, Witness, WitnessError};
use stepwise_types::{
    Block, Body, Genesis, Hash, Header, Height, Nonce, Params, Progress, PublicKey, Seal, Transaction, encode,
};

/// Keys in the order in which their holders lead.
pub fn keys(count: usize) -> Vec<Keys> {
    let mut keys: Vec<_> = (0..count).map(|index| Keys::from_seed([index as u8; 32])).collect();
    keys.sort_by_key(|keys| keys.identity.public());
    keys
}

pub fn genesis(keys: &[Keys], block_time: Duration) -> Genesis {
    Genesis {
        ledger_root: Hash::default(),
        code_hash: Hash::default(),
        members: Vec::new(),
        operators: Vec::new(),
        validators: keys.iter().map(Keys::validator).collect(),
        params: Params {
            block_time_ms: block_time.as_millis() as u64,
            budget_ms: block_time.as_millis() as u64 / 3,
            block_weight: 4,
            step_weight: 1,
            notice_blocks: 2,
            repair_notice_blocks: 2,
            lead_blocks: 1,
            epoch_blocks: 1 << 40,
            protocol: stepwise_types::Protocol::FIRST,
            cached_bytes: None,
        },
        member_keys: Vec::new(),
        held_calls: Default::default(),
        payment_ids: None,
    }
}

pub fn first_header(genesis: &Genesis) -> Header {
    Header {
        height: 0,
        parent: genesis.chain_id(),
        time_ms: 0,
        sweep_steps: 0,
        body_hash: Hash::default(),
        receipts_hash: Hash::default(),
        system_root: Hash::default(),
        ledger_root: Hash::default(),
        code_hash: Hash::default(),
        weight: 0,
        migration: Progress::default(),
    }
}

/// A final block as a node stores it.
#[derive(Clone)]
pub struct Entry {
    pub block: Arc<Block>,
    pub seal: Option<Seal>,
    /// On the node's steady clock.
    pub applied_at: Duration,
}

/// A node's durable blocks, from height 1.
pub type Ledger = Arc<Mutex<Vec<Entry>>>;

/// A way to spoil one's own proposals.
pub type Tamper = fn(&mut Block);

#[derive(Clone, Default)]
pub struct Behaviour {
    /// How long building or checking a block takes.
    pub work: Duration,
    /// Added to `work` when checking.
    pub checking: Duration,
    pub body_bytes: usize,
    pub tamper: Option<Tamper>,
    /// Never says that it has caught up.
    pub lagging: bool,
    /// What it removes before it votes.
    pub discard: Option<Discard>,
    /// How long a message to or from its witness takes.
    pub witness_delay: Duration,
    /// Whether the answers of its witness are lost.
    pub is_witness_down: bool,
    /// Whether it tells its peers that its witness is on another machine.
    pub is_witness_remote: bool,
    /// Builds on an epoch's last block, and votes for that.
    pub overruns: bool,
    /// Has no time for repairs, nor to fetch blocks by itself.
    pub is_busy: bool,
}

/// The way to its witness.
impl Witness for Toy {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        Box::pin(self.ask_witness(self.witness.read()))
    }

    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>> {
        Box::pin(self.ask_witness(self.witness.swap(expected, new)))
    }

    fn is_remote(&self) -> bool {
        self.behaviour.lock().is_witness_remote
    }
}

/// A term after the first. Toys know them all without asking.
#[derive(Clone)]
pub struct Term {
    pub committee: Committee,
    pub kept: Vec<Arc<Block>>,
}

#[derive(Clone)]
pub struct Toy {
    pub terms: Arc<Mutex<Vec<Term>>>,
    /// The epoch that this clone votes in, and the height that its term follows.
    pub epoch: u64,
    pub base: Height,
    pub host: Host,
    pub keys: Keys,
    pub genesis: Genesis,
    pub ledger: Ledger,
    pub witness: MemoryWitness,
    pub behaviour: Arc<Mutex<Behaviour>>,
    pub voter: Arc<Mutex<Option<Voter>>>,
}

fn root(parent: &Header, body: &Body) -> Hash {
    Hash::of_parts(&[&parent.ledger_root.0, &body.hash().0])
}

impl Toy {
    pub fn height(&self) -> Height {
        self.ledger.lock().len() as Height
    }

    async fn ask_witness<T>(
        &self,
        request: BoxFuture<'_, Result<T, WitnessError>>,
    ) -> Result<T, WitnessError> {
        let delay = self.behaviour.lock().witness_delay;
        let travel = async || {
            if !delay.is_zero() {
                self.host.sleep(delay).await;
            }
        };
        travel().await;
        let answer = request.await;
        travel().await;
        if self.behaviour.lock().is_witness_down {
            Err(WitnessError::Unreachable("it is down".into()))
        } else {
            answer
        }
    }

    pub async fn run(self, listen: SocketAddr, peers: BTreeMap<PublicKey, String>) {
        let (network, links) =
            Network::start(&self.host, &self.keys, &self.genesis, listen, &peers).await.unwrap();
        let network = network.with_witness(Arc::new(Self { voter: Arc::default(), ..self.clone() }));
        let discard = self.behaviour.lock().discard;
        if let Some(what) = discard {
            network.discard(what).await.unwrap();
        }
        self.host.spawn("sync", self.clone().sync(links.sync.clone()));
        let first = Term { committee: network.committee().clone(), kept: Vec::new() };
        let (mut joined, mut behind, block_time) = (None, false, self.genesis.params.block_time());
        let (mut inquiry, known_at_start) = (None, self.terms.lock().len());
        loop {
            let (terms, height) = (self.terms.lock().clone(), self.height());
            let (begun, coming) =
                terms.split_at(terms.partition_point(|it| it.committee.first_height() <= height + 1));
            let term = begun.last().unwrap_or(&first);
            coming.iter().take(1).for_each(|next| network.expect(&next.committee));
            if joined.replace(term.committee.term()) != Some(term.committee.term()) {
                let voter = self.join(&network, term, begun.len() > known_at_start).await;
                *self.voter.lock() = voter;
                inquiry = None;
            }
            let age = Duration::from_millis(self.host.now_ms().saturating_sub(self.header(height).time_ms));
            let voter = self.voter.lock().clone();
            if let Some(next) = coming.first().filter(|_| !term.committee.has(&self.keys.identity.public())) {
                let inquiry = inquiry.get_or_insert_with(|| network.inquire(&term.committee));
                drop(network.stand_by(inquiry, next.committee.base()).await);
            }
            let tip = voter.as_ref().and_then(|voter| voter.status().tip);
            let was_behind = std::mem::replace(&mut behind, tip > Some(self.height()));
            // Those who have gone on to a later term answer no roll call of this one.
            let is_due = behind && was_behind && !self.behaviour.lock().is_busy;
            if is_due || voter.is_none() || !coming.is_empty() && age > 2 * block_time {
                links.sync.broadcast(encode(&(self.height() + 1, None::<()>)).into());
            }
            voter.iter().for_each(|voter| voter.expect_end(coming.first().map(|next| next.committee.base())));
            if tip.is_some() && !behind && !self.behaviour.lock().lagging {
                voter.inspect(Voter::caught_up);
            }
            self.host.sleep(Duration::from_millis(200)).await;
        }
    }

    async fn join(&self, network: &Network, Term { committee, kept }: &Term, is_new: bool) -> Option<Voter> {
        if !committee.has(&self.keys.identity.public()) {
            network.leave();
            network.follow(committee);
            return None;
        }
        let base = committee.first_height().saturating_sub(1);
        let sealed =
            |entry: &Entry| Some(StartingPoint::Sealed(entry.block.header.clone(), entry.seal.clone()?));
        let start = self.ledger.lock()[base as usize..].iter().rev().find_map(sealed);
        let toy = Arc::new(Self { epoch: committee.term().epoch, base, ..self.clone() });
        let ending = toy.clone();
        let params = *committee.params();
        let seat = Seat {
            params: Arc::new(move || params),
            committee: committee.clone(),
            start: start.unwrap_or_else(|| StartingPoint::Anchor(self.header(base))),
            last_height: Arc::new(move || ending.last_height()),
            kept: kept.iter().map(|block| (block.header.hash(), Some(block.clone()))).collect(),
            is_named: committee.term().recoveries > 0 && is_new,
        };
        network.vote(toy, seat).await.unwrap()
    }

    /// Answers requests for a height, and applies the answers to its own. Toy peers do not lie here.
    async fn sync(self, link: Link) {
        loop {
            let (peer, message) = link.recv().await;
            match borsh::from_slice::<(Height, Option<(Block, Option<Seal>)>)>(&message).unwrap() {
                (height, None) => {
                    if let Some(entry) = self.ledger.lock().get(height as usize - 1) {
                        link.send(peer, encode(&(height, Some((&*entry.block, &entry.seal)))).into());
                    }
                }
                (height, Some((block, seal))) if height == self.height() + 1 => {
                    self.apply(Arc::new(block.clone()), seal.clone());
                    if let Some((voter, seal)) = self.voter.lock().as_ref().zip(seal) {
                        voter.raise_floor(block.header.clone(), seal);
                    }
                    link.send(peer, encode(&(height + 1, None::<()>)).into());
                }
                _ => {}
            }
        }
    }

    fn apply(&self, block: Arc<Block>, seal: Option<Seal>) {
        let mut ledger = self.ledger.lock();
        let index = block.header.height as usize - 1;
        assert!(index <= ledger.len(), "block {} skips a height", block.header.height);
        match ledger.get(index) {
            Some(held) => assert_eq!(held.block.header, block.header, "two final blocks at one height"),
            None => {
                let parent =
                    ledger.last().map_or(first_header(&self.genesis), |last| last.block.header.clone());
                assert_eq!(block.header.parent, parent.hash());
                assert_eq!(block.header.ledger_root, root(&parent, &block.body), "an invalid block is final");
                ledger.push(Entry { block, seal, applied_at: self.host.elapsed() });
            }
        }
    }

    async fn parent(&self, mut ancestors: Ancestors) -> Header {
        ancestors.next().await.map_or_else(|| self.header(self.base), |block| block.header.clone())
    }

    fn header(&self, height: Height) -> Header {
        let index = (height as usize).checked_sub(1);
        index.map_or_else(
            || first_header(&self.genesis),
            |index| self.ledger.lock()[index].block.header.clone(),
        )
    }

    fn last_height(&self) -> Option<Height> {
        (!self.behaviour.lock().overruns).then_some(())?;
        let terms = self.terms.lock();
        Some(terms.iter().find(|term| term.committee.term().epoch > self.epoch)?.committee.first_height() - 1)
    }

    async fn wait_for(&self, time_ms: u64) {
        self.host
            .sleep(
                (UNIX_EPOCH + Duration::from_millis(time_ms))
                    .duration_since(self.host.now())
                    .unwrap_or_default(),
            )
            .await;
    }
}

impl App for Toy {
    fn propose(&self, ancestors: Ancestors, parent_hash: Hash) -> BoxFuture<'_, Option<Block>> {
        Box::pin(async move {
            let (parent, behaviour) = (self.parent(ancestors).await, self.behaviour.lock().clone());
            assert_eq!(parent.hash(), parent_hash);
            if self.last_height() == Some(parent.height) {
                return None;
            }
            self.host.sleep(behaviour.work).await;
            let transaction = Transaction::unsigned(
                self.keys.identity.public(),
                0,
                Nonce(self.host.random()),
                "x".repeat(behaviour.body_bytes),
            );
            let body = Body { governance: Vec::new(), transactions: vec![transaction] };
            let header = Header {
                height: parent.height + 1,
                parent: parent_hash,
                time_ms: (parent.time_ms + self.genesis.params.block_time_ms).max(self.host.now_ms()),
                body_hash: body.hash(),
                ledger_root: root(&parent, &body),
                ..parent
            };
            self.wait_for(header.time_ms).await;
            let mut block = Block { header, body };
            behaviour.tamper.inspect(|tamper| tamper(&mut block));
            Some(block)
        })
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let (parent, behaviour) = (self.parent(ancestors).await, self.behaviour.lock().clone());
            self.wait_for(block.header.time_ms).await;
            self.host.sleep(behaviour.work + behaviour.checking).await;
            block.header.ledger_root == root(&parent, &block.body)
                && self.last_height() != Some(parent.height)
        })
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.apply(block, seal) })
    }

    fn entered(&self, _: u64) {}

    fn before_repair(&self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            while self.behaviour.lock().is_busy {
                self.host.sleep(Duration::from_millis(100)).await;
            }
        })
    }
}
