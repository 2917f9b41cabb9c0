//! The life of a provisional upgrade: what a return would bring back, and the motions that end it.
//!
//! A return is an upgrade to the old hash, and its migration is the first one with the layouts swapped. From its first
//! block the ledger means the inverse of the state before it. [`crate::migration::inverse`] says why that always exists.

use crate::{Fault, Inverse, State, System};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{
    Hash, Height, Layout,
    governance::{Mode, Upgrade},
    reason::Reason,
};
use stepwise_vm::Runtime;

/// What the latest change of layout replaced, if that change was provisional.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WayBack {
    /// The upgrade's H.
    pub enacted_at: Height,
    /// The code that ran before it.
    pub old_code: Hash,
    /// That code's layout.
    pub old_layout: Layout,
    /// The code that changed the layout, then each repair that was enacted while the way was open.
    pub inverses: Vec<Hash>,
    /// Whether the operators can still return. Those converters check the round trip even afterwards, or an item's
    /// meaning would depend on when the sweep reached it.
    pub is_open: bool,
}

impl WayBack {
    /// The terms of a return at `height`.
    pub fn terms(&self, height: Height) -> Upgrade {
        Upgrade { mode: Mode::Return, ..Upgrade::new(self.old_code, height, self.old_layout) }
    }
}

impl System {
    /// The way back, while the upgrade is provisional.
    pub fn provisional(&self) -> Option<&WayBack> {
        self.way_back.as_ref().filter(|way| way.is_open)
    }

    /// The height of the pending upgrade, if enacting it closes the way back. Of a repair that is known once it is uploaded.
    pub fn way_back_closes_at(&self) -> Option<Height> {
        let pending = self.pending.as_ref().filter(|it| it.upgrade.mode != Mode::Return)?;
        let (way, mut next) = (self.provisional()?, self.clone());
        next.lead_way_back(&pending.upgrade, pending.converts_from);
        next.provisional().is_none_or(|it| it.enacted_at != way.enacted_at).then_some(pending.upgrade.height)
    }

    /// The inverse that every written record must pass, while the upgrade is provisional.
    pub(crate) fn inverse(
        &self,
        compiled: impl Fn(&Hash) -> Result<Runtime, Fault>,
    ) -> Result<Option<Inverse>, Fault> {
        let Some(way) = self.provisional() else { return Ok(None) };
        let inverse = inverse_of(&way.old_code, &way.inverses, &self.definers(), compiled)?;
        Ok(Some(inverse.keeping_rows(self.rules().returns_to_owner)))
    }

    /// Whether these terms may be authorized now. At most two layouts ever exist.
    pub(crate) fn allows(&self, upgrade: &Upgrade) -> Result<(), String> {
        let Upgrade { code_hash, layout, mode, replaces, .. } = *upgrade;
        if let Some(other) = replaces.filter(|it| *it != self.code_hash) {
            Err(Reason::OtherReplaced.with(&[&other, &self.code_hash]))
        } else if mode == Mode::Return {
            let WayBack { old_code, old_layout, .. } = self.provisional().ok_or(Reason::NotProvisional)?;
            let is_old = (code_hash, layout) == (*old_code, *old_layout);
            is_old.then_some(()).ok_or_else(|| Reason::OtherReturn.with(&[old_code, old_layout]))
        } else if layout < self.layout {
            Err(Reason::OlderLayout.with(&[&layout, &self.layout]))
        } else if layout > self.layout && self.open_migration().is_some() {
            Err(Reason::MigrationOpen.into())
        } else if layout == self.layout && mode == Mode::Provisional && self.provisional().is_none() {
            Err(Reason::SameLayout.into())
        } else {
            Ok(())
        }
    }

    /// Closes the way back from the upgrade that was enacted at this height.
    pub(crate) fn confirm(&mut self, enacted_at: Height) -> Result<(), String> {
        let way = self.way_back.as_mut().filter(|way| way.is_open).ok_or(Reason::NotProvisional)?;
        if way.enacted_at != enacted_at {
            return Err(Reason::OtherProvisional.with(&[&way.enacted_at]));
        }
        // Calls could then write what that return cannot take back.
        if let Some(pending) = self.pending.as_ref().filter(|it| it.upgrade.mode == Mode::Return) {
            return Err(Reason::ReturnPending.with(&[&pending.upgrade.height]));
        }
        way.is_open = false;
        Ok(())
    }

    /// Tells the migration which of its converters must pass the round trip, and which modules define cells and owners.
    pub(crate) fn inform_migration(&mut self) {
        let definers = self.definers();
        self.migration.iter_mut().for_each(|migration| migration.definers.clone_from(&definers));
        self.migration.iter_mut().for_each(|migration| migration.ownership.clone_from(&self.ownership));
        if let Some((migration, way)) = self.migration.as_mut().zip(self.way_back.as_ref()) {
            migration.reversible = way.inverses.len().min(migration.converters.len());
        }
    }

    /// Opens, extends or closes the way back, just before code takes over that `converts_from` a layout.
    pub(crate) fn lead_way_back(&mut self, upgrade: &Upgrade, converts_from: Option<Layout>) {
        let (is_migrating, reverts) = (self.open_migration().is_some(), self.pending_reverts);
        if upgrade.layout != self.layout {
            self.way_back = (upgrade.mode == Mode::Provisional).then(|| WayBack {
                enacted_at: upgrade.height,
                old_code: self.code_hash,
                old_layout: self.layout,
                inverses: vec![upgrade.code_hash],
                is_open: true,
            });
        } else if let Some(way) = self.way_back.as_mut().filter(|way| way.is_open)
            && converts_from == Some(way.old_layout)
        {
            way.inverses.extend(reverts.then_some(upgrade.code_hash));
            // Nothing checks that what such a repair converts can return.
            way.is_open = reverts || !is_migrating;
        }
    }
}

impl State {
    /// The same items under the code and the conversion with which the next block starts. It is for reading alone.
    pub fn as_enacted(&self) -> Result<Self, Fault> {
        let mut state = self.clone();
        state.system = self.next_system()?.into();
        Ok(state)
    }
}

/// The inverse by these `modules`, of which there is at least one, to the `old` code.
pub(crate) fn inverse_of(
    old: &Hash,
    modules: &[Hash],
    [lower, higher]: &[Vec<Hash>; 2],
    compiled: impl Fn(&Hash) -> Result<Runtime, Fault>,
) -> Result<Inverse, Fault> {
    let first = Inverse::new(compiled(old)?, compiled(&modules[0])?);
    let all = |hashes: &[Hash]| hashes.iter().map(&compiled).collect::<Result<_, _>>();
    let first = first.counted_by([all(lower)?, all(higher)?]);
    modules[1..].iter().try_fold(first, |all, hash| Ok(all.repaired_by(compiled(hash)?)))
}
