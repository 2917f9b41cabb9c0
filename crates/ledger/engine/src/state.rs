//! The state after one block.

use crate::{
    Ballots, Conversion, Draft, Fault, Holds, Inverse, MessageError, Migration, Ownership, Parked,
    QueryError, Rejection, Runtimes, System,
    calls::halted,
    calls::long_lived::LongLives,
    calls::payment_ids::PaymentIds,
    calls::recent::Recent,
    error::clipped,
    governance::Governance,
    ledger::{Halted, Ledger, Stored},
    migration::fold::{KnownGiants, Obstacle},
    migration::way_back::inverse_of,
    queries::privacy::Guard,
    reads::Reads,
    records::{self, Changes},
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Block, Body, Epoch, Genesis, Hash, Header, Height, Params, Progress, PublicKey, Receipt, Receipts, Rules,
    Transaction,
    governance::{Decision, Message},
    limits::{EXPIRY_WINDOW, MAX_CALL_BYTES},
    receipts_hash,
};
use stepwise_vm::Runtime;

/// The state after one block, finalized or not. It never changes, and clones are cheap.
#[derive(Clone)]
pub struct State {
    pub(crate) runtimes: Runtimes,
    chain_id: Hash,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) tree: Tree,
    header: Arc<Header>,
    pub(crate) system: Arc<System>,
    /// The terms of the next block.
    pub(crate) params: Arc<Params>,
    /// Sorted.
    members: Arc<[PublicKey]>,
    pub(crate) recent: Arc<Recent>,
    pub(crate) long_lives: LongLives,
    pub(crate) payment_ids: PaymentIds,
    pub(crate) giants: Arc<KnownGiants>,
    pub(crate) reads: Arc<Mutex<Option<Reads>>>,
}

impl State {
    /// Founds a chain on the accounts in `tree`, replacing any system state there.
    pub fn genesis(runtimes: Runtimes, tree: Tree, genesis: &Genesis, code: &[u8]) -> Result<Self, Fault> {
        if tree.ledger_root() != genesis.ledger_root || Hash::of(code) != genesis.code_hash {
            return Err(Fault::Inconsistent(
                "the genesis document names other accounts or other code".into(),
            ));
        }
        let mut system = System {
            code_hash: genesis.code_hash,
            layout: runtimes.compile(code)?.manifest().layout,
            block_weight: genesis.params.block_weight,
            ballots: Ballots::default(),
            pending: None,
            ended: None,
            migration: None,
            protocols: Default::default(),
            timing: Default::default(),
            capacity: Default::default(),
            holds: Holds::default(),
            correction: None,
            roster_change: None,
            way_back: None,
            pending_reverts: false,
            catalog: Default::default(),
            due: Default::default(),
            ownership: Default::default(),
            correction_follows: None,
            writes_listed_from: None,
            epoch: Arc::new(Epoch::first(genesis)),
            next_epoch: None,
            keyring: Default::default(),
        };
        system.adopt(genesis.params.protocol)?;
        system.holds = Holds::at_genesis(&genesis.held_calls).map_err(Fault::Inconsistent)?;
        let runtime = runtimes.compile(code)?;
        system.catalog.current = crate::registers::Defined::by(genesis.code_hash, runtime.manifest());
        // A genesis folder has no validators, and its protocol is chosen when it founds a network.
        if runtime.manifest().needs_registers()
            && !system.rules().keeps_registers
            && !genesis.validators.is_empty()
        {
            return Err(Fault::Inconsistent(
                "the genesis code has registers, and its protocol has none".into(),
            ));
        }
        let mut changes = Changes::clearing(&tree)?;
        changes.system(&tree, &system)?;
        changes.genesis(genesis);
        if genesis.payment_ids.is_some()
            && crate::calls::payment_ids::carry(&mut changes, &tree)? != genesis.payment_ids
        {
            return Err(Fault::Inconsistent(
                "the genesis document names other records of payment ids".into(),
            ));
        }
        changes.code(code);
        genesis.members.iter().for_each(|key| changes.member(key, true));
        genesis.member_keys.iter().for_each(|keys| system.keyring.set(&mut changes, keys));
        let tree = changes.apply(&tree)?;
        let header = Header {
            height: 0,
            parent: genesis.chain_id(),
            time_ms: 0,
            sweep_steps: 0,
            body_hash: Body::default().hash(),
            receipts_hash: receipts_hash(&Receipts::default()),
            system_root: tree.root(Range::System),
            ledger_root: genesis.ledger_root,
            code_hash: genesis.code_hash,
            weight: 0,
            migration: Progress::default(),
        };
        Self::open(runtimes, tree, header, [])
    }

    /// The state that `header` names. `window` holds the receipts of that block and of those before
    /// it, `EXPIRY_WINDOW` in all, which the caller has checked against their headers.
    pub fn open(
        runtimes: Runtimes,
        tree: Tree,
        header: Header,
        window: impl IntoIterator<Item = (Height, Receipts)>,
    ) -> Result<Self, Fault> {
        if (tree.root(Range::System), tree.ledger_root()) != (header.system_root, header.ledger_root) {
            return Err(Fault::Inconsistent(format!(
                "the stored roots are not those of block {}",
                header.height
            )));
        }
        let needed = header.height.saturating_sub(EXPIRY_WINDOW) + 1..=header.height;
        let (mut recent, mut missing) = (Recent::default(), Vec::from_iter(needed));
        for (height, receipts) in window {
            missing.retain(|needed| *needed != height);
            recent.add(header.height, &receipts);
        }
        if let Some(height) = missing.first() {
            return Err(Fault::Inconsistent(format!("the receipts of block {height} are missing")));
        }
        let genesis = records::genesis(&tree)?;
        let system = records::system(&tree, &genesis)?;
        Ok(Self {
            runtimes,
            chain_id: genesis.chain_id(),
            params: Arc::new(system.params_after(&genesis.params, header.height)),
            system: Arc::new(system),
            genesis: Arc::new(genesis),
            members: records::members(&tree)?,
            long_lives: LongLives::after(None, &tree, header.height, Vec::new())?,
            payment_ids: PaymentIds::default(),
            tree,
            header: Arc::new(header),
            recent: Arc::new(recent),
            giants: Arc::default(),
            reads: Arc::default(),
        })
    }

    /// A state that only answers queries, and so reads neither members nor receipts.
    pub(crate) fn for_queries(
        runtimes: Runtimes,
        tree: Tree,
        header: Header,
        genesis: Arc<Genesis>,
        chain_id: Hash,
    ) -> Result<Self, Fault> {
        let (system, header) = (Arc::new(records::system_for_queries(&tree)?), Arc::new(header));
        let (members, recent, long_lives, payment_ids, giants) = Default::default();
        let params = Arc::new(genesis.params);
        Ok(Self {
            runtimes,
            chain_id,
            genesis,
            params,
            tree,
            header,
            system,
            members,
            recent,
            long_lives,
            payment_ids,
            giants,
            reads: Arc::default(),
        })
    }

    pub(crate) fn child(
        &self,
        tree: Tree,
        header: Header,
        system: System,
        recent: Recent,
        (by_identity, payment_keys): (Vec<Receipt>, Vec<Hash>),
    ) -> Result<Self, Fault> {
        let long_lives = LongLives::after(Some(self), &tree, header.height, by_identity)?;
        let has_decided = system.ballots.sequence > self.system.ballots.sequence;
        let members = if has_decided { records::members(&tree)? } else { self.members.clone() };
        let params = Arc::new(system.params_after(&self.genesis.params, header.height));
        let (header, system, recent) = (Arc::new(header), Arc::new(system), Arc::new(recent));
        Ok(Self {
            tree,
            header,
            system,
            params,
            members,
            recent,
            long_lives,
            payment_ids: PaymentIds::after(payment_keys),
            giants: Arc::default(),
            reads: Arc::default(),
            ..self.clone()
        })
    }

    /// All stored items.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The header of the block that led here.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// That block's height.
    pub fn height(&self) -> Height {
        self.header.height
    }

    /// The chain's id.
    pub fn chain_id(&self) -> &Hash {
        &self.chain_id
    }

    /// The document that founded the chain.
    pub fn genesis_document(&self) -> &Genesis {
        &self.genesis
    }

    /// The terms of the next block. A motion may have set another block weight and protocol: see [`Self::system`].
    pub fn params(&self) -> &Params {
        &self.params
    }

    /// The rules in force, the pending upgrade and the migration.
    pub fn system(&self) -> &System {
        &self.system
    }

    /// The rules of the next block. If this binary lacks them, those in force: that block will not start.
    pub fn rules(&self) -> &'static Rules {
        self.system.protocols.at(self.height() + 1).rules().unwrap_or(self.system.rules())
    }

    /// The epoch of the next block.
    pub fn epoch(&self) -> &Arc<Epoch> {
        let next = self.system.next_epoch.as_ref().filter(|epoch| epoch.first_height == self.height() + 1);
        next.unwrap_or(&self.system.epoch)
    }

    /// An epoch that has begun, or is locked in.
    pub fn epoch_numbered(&self, number: u64) -> Result<Option<Epoch>, Fault> {
        records::epoch(&self.tree, &self.genesis, number)
    }

    /// The calls that the next block must leave out.
    pub fn holds(&self) -> &Holds {
        &self.system.holds
    }

    /// The members' ids, in order.
    pub fn members(&self) -> &[PublicKey] {
        &self.members
    }

    /// Whether this is a member's id.
    pub fn is_member(&self, id: &PublicKey) -> bool {
        self.members.binary_search_by_key(&halves(id), halves).is_ok()
    }

    /// The parked items, in key order, with their reasons in words.
    pub fn parked(&self) -> impl Iterator<Item = Result<Parked, Fault>> {
        records::parked(&self.tree, &[]).map(|record| {
            record.map(|(_, it)| Parked { reason: stepwise_types::reason::in_words(it.reason), ..it })
        })
    }

    /// The decision with this number.
    pub fn decision(&self, number: u64) -> Result<Option<Decision>, Fault> {
        records::decision(&self.tree, number)
    }

    /// The decisions of this state's block or an earlier one, in order.
    pub fn decisions_of(&self, block: &Block) -> Result<Vec<Decision>, Fault> {
        let drafted = block.body.governance.iter().filter_map(|message| match message {
            Message::Approval(approval) => Some(approval.motion.sequence),
            Message::Raise(_) => Some(0),
            _ => None,
        });
        let numbers = drafted.min().unwrap_or(u64::MAX)..self.system.ballots.sequence;
        let mut decisions = Vec::new();
        for number in numbers {
            match self.decision(number)? {
                Some(decision) if decision.height > block.header.height => break,
                decision => decisions.extend(decision.filter(|it| it.height == block.header.height)),
            }
        }
        Ok(decisions)
    }

    /// A module that is on chain. None is ever removed.
    pub fn code(&self, hash: &Hash) -> Result<Option<Bytes>, Fault> {
        records::code(&self.tree, hash)
    }

    /// Whether the state shows that the chain has run this module.
    pub fn is_past_code(&self, hash: &Hash) -> Result<bool, Fault> {
        // Before protocol 5 only these are known.
        let mut migrated =
            self.system.migration.iter().flat_map(|it| it.converters.iter().chain([&it.old_code]));
        Ok(self.genesis.code_hash == *hash
            || migrated.any(|it| it == hash)
            || records::is_past_code(&self.tree, hash)?)
    }

    /// A module that is on chain, compiled.
    pub fn compiled(&self, hash: &Hash) -> Result<Runtime, Fault> {
        if let Some(runtime) = self.runtimes.get(hash) {
            return Ok(runtime);
        }
        match self.code(hash)? {
            Some(code) if Hash::of(&code) == *hash => self.runtimes.compile(&code),
            _ => Err(Fault::Inconsistent(format!("module {hash} is not on chain"))),
        }
    }

    /// The code in force.
    pub fn runtime(&self) -> Result<Runtime, Fault> {
        self.compiled(&self.system.code_hash)
    }

    /// Compiles every module that the coming blocks may run, so that none of them has to.
    pub fn compile_ahead(&self) -> Result<(), Fault> {
        self.runtime()?;
        self.owner_reader()?;
        self.conversion()?;
        self.inverse()?;
        let pending = self.system.pending.as_ref().filter(|pending| pending.code_stored);
        match pending.map(|pending| self.compiled(&pending.upgrade.code_hash)) {
            // Code that does not compile is for the trial to report. It may never be enacted.
            None | Some(Ok(_) | Err(Fault::Vm(_))) => Ok(()),
            Some(Err(fault)) => Err(fault),
        }
    }

    /// Frees the compiled modules that nothing has used since the last call, and gives their hashes. It keeps those
    /// that a later block may start to run, so at least one block must have run since that call.
    pub fn free_unused_modules(&self) -> Vec<Hash> {
        let pending = self.system.pending.as_ref().map(|pending| pending.upgrade.code_hash);
        self.runtimes.free_unused(pending.as_slice())
    }

    /// The enacted conversion, while a migration is open.
    pub fn conversion(&self) -> Result<Option<Conversion>, Fault> {
        self.system.open_migration().map(|migration| self.conversion_of(migration)).transpose()
    }

    /// What a return would convert by, while an upgrade is provisional.
    pub fn inverse(&self) -> Result<Option<Inverse>, Fault> {
        self.system.inverse(|hash| self.compiled(hash))
    }

    /// The conversion of a migration whose modules are on chain.
    pub fn conversion_of(&self, migration: &Migration) -> Result<Conversion, Fault> {
        let (Migration { old_code, converters, reversible, definers, .. }, compiled) =
            (migration, |hash: &Hash| self.compiled(hash));
        if migration.is_return() {
            return Ok(Conversion::back(
                compiled(old_code)?,
                inverse_of(&converters[0], &converters[1..], definers, compiled)?,
            ));
        }
        let mut first = Conversion::new(compiled(old_code)?, compiled(&converters[0])?)
            .counted_by(definers[0].iter().map(compiled).collect::<Result<_, _>>()?);
        first.makes_runs = migration.whole().is_none();
        if *reversible > 0 {
            first = first.checked_by(inverse_of(old_code, &converters[..*reversible], definers, compiled)?);
        }
        let all = converters[1..]
            .iter()
            .try_fold(first, |all, hash| compiled(hash).map(|it| all.repaired_by(it)))?;
        let Ownership { reader: Some(reader), old_reader, checked } = &migration.ownership else {
            return Ok(all);
        };
        Ok(all.checking_owners(
            [compiled(old_reader.as_ref().unwrap_or(old_code))?, compiled(reader)?],
            checked,
        ))
    }

    /// Starts the next block. If that block enacts code that is not compiled yet, this compiles it.
    pub fn draft(&self) -> Result<Draft, Fault> {
        Draft::new(self)
    }

    /// Whether the next block can hold this message without harm.
    pub fn check_message(&self, message: &Message) -> Result<Result<(), MessageError>, Fault> {
        if matches!(message, Message::Urge(_) | Message::Raise(_)) {
            return Ok(Err(MessageError::Invalid("only a block's leader makes such a message".into())));
        }
        let conversion = self.conversion()?;
        let checked =
            self.next_governance().check(&self.system, &self.stored(conversion.as_ref()), message)?;
        if let Err(refusal) = checked {
            return Ok(Err(refusal));
        }
        let harmless =
            crate::governance::caution::caution(&self.system, |number| self.decision(number), message)?;
        let harmless = harmless.and(crate::governance::schedule::terms::check(&self.system, message));
        let harmless = harmless.and(self.check_keyed_member(message)?);
        Ok(harmless.and(self.check_hold(message)?).and_then(|()| self.check_admission(message)))
    }

    /// Has the runtime answer a request, from the fully converted state.
    pub fn query(&self, request: &str) -> Result<String, QueryError> {
        self.query_as(None, request)
    }

    /// The same, reading `only` what is one member's, if one is named.
    pub fn query_as(&self, only: Option<PublicKey>, request: &str) -> Result<String, QueryError> {
        if request.len() > MAX_CALL_BYTES {
            return Err(QueryError::Rejected(format!(
                "the query is longer than the limit of {MAX_CALL_BYTES} bytes"
            )));
        }
        let conversion = self.conversion()?;
        let block = stepwise_vm::Block { height: self.height(), time_ms: self.header.time_ms };
        let mut ledger = Ledger::new(self.stored(conversion.as_ref()), block);
        let runtime = &self.runtime()?;
        let mut instance = runtime.instance().map_err(Fault::from)?;
        let ran = match only {
            None => instance.query(request, &mut ledger),
            Some(member) => {
                let (ledger, owners) = (&mut ledger, self.owners()?);
                let mut guard = Guard {
                    ledger,
                    member,
                    owners,
                    runtime,
                    owned: None,
                    sees_all_settings: false,
                    stopped: None,
                };
                let ran = instance.query(request, &mut guard);
                guard.stopped.transpose()?.map_or(Ok(ran), |()| Err(QueryError::Private))?
            }
        };
        match ran.map_err(|stop| halted(stop, &mut ledger)) {
            Ok(answer) => answer.result.map_err(|failure| QueryError::Rejected(clipped(failure))),
            Err(Halted::Blocked(account, Obstacle::Parked)) => Err(QueryError::Parked(account)),
            Err(Halted::Blocked(account, Obstacle::Converting)) => Err(QueryError::Converting(account)),
            Err(Halted::Building(register)) => Err(QueryError::Building(register)),
            Err(Halted::Fault(fault)) => Err(fault.into()),
        }
    }

    /// Checks a transaction's size, expiry and signer for the next block.
    pub(crate) fn check_unsigned(&self, transaction: &Transaction) -> Result<(), Rejection> {
        if transaction.call.len() > MAX_CALL_BYTES {
            Err(Rejection::TooLarge)
        } else if let Err(rejection) = self.check_life(transaction) {
            Err(rejection)
        } else {
            self.check_signer(transaction)
        }
    }

    pub(crate) fn stored<'a>(&'a self, conversion: Option<&'a Conversion>) -> Stored<'a> {
        Stored {
            tree: &self.tree,
            layout: self.system.layout,
            conversion,
            step_weight: self.params().step_weight,
            defers_entries: self.rules().defers_entries,
            census: None,
        }
    }

    pub(crate) fn next_governance(&self) -> Governance<'_> {
        Governance { chain_id: &self.chain_id, genesis: &self.genesis, height: self.height() + 1 }
    }
}

/// A key as numbers, which have its order and compare faster than bytes.
fn halves(key: &PublicKey) -> (u128, u128) {
    let halves = key.0.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}
