//! The part of system state that every block reads, and the life of an upgrade in it.

use crate::{Ballots, Cursor, Jobs, Migration};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::{
    Genesis, Hash, Height, Layout, Progress, Protocol, PublicKey, Rules, governance::Upgrade, quorum,
};

/// The chain's current rules and the state of their change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct System {
    /// The code that runs.
    pub code_hash: Hash,
    /// The layout that it stores.
    pub layout: Layout,
    /// The limit on a block's weight.
    pub block_weight: u64,
    /// The motions that operators are voting on.
    pub ballots: Ballots,
    /// The authorized upgrade. There is one at a time.
    pub pending: Option<Pending>,
    /// What became of the last authorization.
    pub ended: Option<Ended>,
    /// The latest migration, open or finished.
    pub migration: Option<Migration>,
    /// The node's own rules. They have a record of their own, which every version can read.
    #[borsh(skip)]
    pub protocol: Protocol,
    /// What only protocol 2 has. Its record is absent while every field has its default.
    #[borsh(skip)]
    pub v2: SinceV2,
}

/// The part of [`System`] that protocol 2 added.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SinceV2 {}

/// An upgrade that is authorized but not enacted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    /// The authorized terms.
    pub upgrade: Upgrade,
    /// The motion that authorized it.
    pub sequence: u64,
    /// The last block for its code, for readiness and for cancelling.
    pub deadline: Height,
    /// Whether the code is on chain.
    pub code_stored: bool,
    /// The layout that the stored code converts from.
    pub converts_from: Option<Layout>,
    /// Each validator that has reported, with its obstacle if it is not ready.
    pub reports: BTreeMap<PublicKey, Option<String>>,
}

impl Pending {
    /// The validators that are ready.
    pub fn ready(&self) -> usize {
        self.reports.values().filter(|obstacle| obstacle.is_none()).count()
    }
}

/// An authorization that is no longer pending.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ended {
    /// How it stood at the end.
    pub pending: Pending,
    /// The block in which it ended.
    pub height: Height,
    /// How it ended.
    pub ending: Ending,
}

/// How an authorization ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// The code took over.
    Enacted,
    /// The operators withdrew it.
    Cancelled,
    /// The deadline passed, for the reason given, and the old code went on.
    Lapsed(String),
}

impl System {
    /// The rules in force. In a draft, those of the block being built.
    pub fn rules(&self) -> &'static Rules {
        self.protocol.rules().expect("no state opens, and no block starts, without its rules")
    }

    /// The migration, while two layouts are stored.
    pub fn open_migration(&self) -> Option<&Migration> {
        self.migration.as_ref().filter(|migration| migration.is_open())
    }

    pub(crate) fn open_migration_mut(&mut self) -> Option<&mut Migration> {
        self.migration.as_mut().filter(|migration| migration.is_open())
    }

    /// The counters of the latest migration.
    pub fn progress(&self) -> Progress {
        self.migration.as_ref().map(|migration| migration.progress).unwrap_or_default()
    }

    /// Whether code that stores `layout` may be authorized now. At most two layouts ever exist.
    pub(crate) fn allows_layout(&self, layout: Layout) -> Result<(), String> {
        if layout < self.layout {
            return Err(format!("layout {layout} is older than the current {}", self.layout));
        }
        if layout > self.layout && self.open_migration().is_some() {
            return Err("the layout cannot change while a migration is open".into());
        }
        Ok(())
    }

    /// Starts block `height`: the pending code takes over if this is its height. The ledger has
    /// `items` items.
    pub(crate) fn enact(&mut self, height: Height, items: u64) {
        let Some(pending) = self.pending.as_ref().filter(|pending| pending.upgrade.height == height) else {
            return;
        };
        let (Upgrade { code_hash, layout, ceiling, .. }, converts_from) =
            (pending.upgrade, pending.converts_from);
        if layout != self.layout {
            self.migration = Some(Migration {
                from: self.layout,
                to: layout,
                old_code: self.code_hash,
                converters: vec![code_hash],
                enacted_at: height,
                finished_at: None,
                ceiling,
                pause: None,
                cursor: Cursor::Headers(Vec::new()),
                retry: None,
                progress: Progress { total: items, remaining: items, ..Progress::default() },
                jobs: Jobs::default(),
            });
        } else if let Some(migration) = self.open_migration_mut()
            && converts_from == Some(migration.from)
        {
            migration.repair(code_hash, ceiling);
        }
        if let Some(migration) = self.open_migration_mut() {
            migration.settle(height);
        }
        (self.code_hash, self.layout) = (code_hash, layout);
        self.end(height, Ending::Enacted);
    }

    /// Ends block `height`: an upgrade whose deadline it is lapses unless the network is ready.
    pub(crate) fn pass_deadline(&mut self, height: Height, genesis: &Genesis) {
        let Some(pending) = self.pending.as_ref().filter(|pending| pending.deadline == height) else {
            return;
        };
        let (ready, needed) = (pending.ready(), quorum(genesis.validators.len()));
        if !pending.code_stored {
            self.end(height, Ending::Lapsed("the code was not uploaded in time".to_owned()));
        } else if ready < needed {
            self.end(height, Ending::Lapsed(format!("{ready} validators were ready, of {needed} needed")));
        }
    }

    pub(crate) fn end(&mut self, height: Height, ending: Ending) {
        self.ended = self.pending.take().map(|pending| Ended { pending, height, ending });
    }
}
