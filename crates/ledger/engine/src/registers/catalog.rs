//! Which registers the chain has, which modules define them, and which changes to them it accepts.

use super::{Filing, Plan, Whole, counter::has};
use crate::{Fault, State, System};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Hash, Layout,
    governance::{Mode, Upgrade},
    reason::Reason,
};
use stepwise_vm::{
    Manifest, Runtime,
    abi::{Register, RegisterKind},
};

/// The repairs that a layout with registers may have, since a write may have to ask each for its cells.
const MAX_REPAIRS: usize = 16;

/// The registers in system state. It has its default on a chain that has had none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// Those of the layout in force.
    pub current: Defined,
    /// Those of the layout that it replaced.
    pub previous: Defined,
    /// Those that the pending code declares, once it is stored.
    pub pending: Defined,
}

/// A layout's registers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Defined {
    /// Their declarations.
    #[borsh(serialize_with = "write_registers", deserialize_with = "read_registers")]
    pub registers: Vec<Register>,
    /// If there are any, the layout's first module and then each repair.
    pub modules: Vec<Hash>,
}

impl Defined {
    /// Those modules, compiled.
    pub(crate) fn compiled(
        &self,
        compiled: impl Fn(&Hash) -> Result<Runtime, Fault>,
    ) -> Result<Vec<Runtime>, Fault> {
        self.modules.iter().map(compiled).collect()
    }

    /// What the module with this hash declares.
    pub(crate) fn by(hash: Hash, manifest: &Manifest) -> Self {
        let registers = manifest.registers.clone();
        Self { modules: Vec::from_iter((!registers.is_empty()).then_some(hash)), registers }
    }
}

impl System {
    /// The registers of the layout in force.
    pub fn registers(&self) -> &[Register] {
        &self.catalog.current.registers
    }

    /// Whether the open migration builds the register with this number, so that nothing can read it yet.
    pub fn is_building(&self, number: u8) -> bool {
        self.open_migration().is_some()
            && has(&Plan::between(&self.catalog.previous.registers, self.registers()).built, number)
    }

    /// The modules that define the cells of the lower and of the higher layout, in the latest change between two.
    pub(crate) fn definers(&self) -> [Vec<Hash>; 2] {
        let Catalog { current, previous, .. } = &self.catalog;
        let has_returned = self.migration.as_ref().is_some_and(crate::Migration::is_return);
        if has_returned { [current, previous] } else { [previous, current] }
            .map(|layout| layout.modules.clone())
    }

    /// Why the pending upgrade cannot lock in, if it needs a register that is incomplete.
    pub(crate) fn unmet_need(&self) -> Option<String> {
        let unmet =
            self.catalog.pending.registers.iter().find(|it| it.is_needed() && self.is_building(it.number));
        unmet.map(|register| Reason::Incomplete.with(&[&register.name()]))
    }

    /// Updates the catalog just before code takes over. Gives the filing of the migration that it opens, if that has any.
    pub(crate) fn lead_registers(
        &mut self,
        upgrade: &Upgrade,
        converts_from: Option<Layout>,
    ) -> Option<Filing> {
        let (is_repair, is_allowed) = (self.is_repair(converts_from), self.rules().builds_registers_whole);
        let Catalog { current, previous, pending } = &mut self.catalog;
        if upgrade.layout == self.layout {
            current.modules.extend((is_repair && !current.registers.is_empty()).then_some(upgrade.code_hash));
            return None;
        }
        let next = std::mem::take(if upgrade.mode == Mode::Return { previous } else { pending });
        *previous = std::mem::replace(current, next);
        let Plan { built, retired, .. } = Plan::between(&previous.registers, &current.registers);

        // No count of the records gives what conversions have put into a pot.
        let is_whole = is_allowed && !built.is_empty() && built.iter().all(|it| it.kind != RegisterKind::Pot);
        (built.len() + retired.len() > 0)
            .then(|| Filing { whole: is_whole.then(Whole::default), ..Filing::default() })
    }

    /// Whether a module of the layout in force, which converts from that one, would join those that define its cells.
    fn is_repair(&self, converts_from: Option<Layout>) -> bool {
        converts_from.is_some_and(|from| self.open_migration().is_none_or(|open| open.from == from))
    }

    /// Why a module's registers cannot follow those in `tree` under these terms, if they cannot.
    pub(crate) fn refuses_registers(
        &self,
        tree: &Tree,
        manifest: &Manifest,
        mode: Mode,
    ) -> Result<Option<String>, Fault> {
        if manifest.needs_registers() && !self.rules().keeps_registers {
            return Ok(Some(
                "the module uses registers or a conversion's context: run `stepwise upgrade protocol` first"
                    .into(),
            ));
        }
        if manifest.layout == self.layout
            && self.is_repair(manifest.converts_from)
            && self.catalog.current.modules.len() > MAX_REPAIRS
        {
            return Ok(Some(format!(
                "a layout with registers takes at most {MAX_REPAIRS} repairs: export the rules without their conversion"
            )));
        }
        refusal(tree, (self.layout, self.registers()), manifest, mode)
    }
}

/// Why a module cannot follow a layout with the `old` registers, if it cannot.
fn refusal(
    tree: &Tree,
    (layout, old): (Layout, &[Register]),
    manifest: &Manifest,
    mode: Mode,
) -> Result<Option<String>, Fault> {
    let (new, misfit) = (&manifest.registers, misfit((layout, old), manifest, mode));
    if mode == Mode::Return || manifest.layout == layout {
        return Ok(misfit);
    }
    let plan = Plan::between(old, new);
    for pot in plan.retired.iter().filter(|it| it.kind == RegisterKind::Pot) {
        if tree.totals_under(Range::Cells, &[pot.number])?.items > 0 {
            return Ok(Some(format!(
                "the module retires the pot `{}`, which still has money: take that first",
                pot.name()
            )));
        }
    }
    Ok(misfit)
}

/// Why a module cannot follow a layout with the `old` registers, as far as the declarations alone show.
pub fn misfit((layout, old): (Layout, &[Register]), manifest: &Manifest, mode: Mode) -> Option<String> {
    let (new, is_provisional) = (&manifest.registers, mode == Mode::Provisional);
    if mode == Mode::Return {
        return None;
    } else if manifest.layout == layout {
        let is_same = old.len() == new.len()
            && old.iter().all(|old| new.iter().any(|it| it.in_layout() == old.in_layout()));
        return (!is_same).then(|| {
            format!(
                "the module keeps layout {layout} but declares other registers, so it needs a higher layout"
            )
        });
    }
    let plan = Plan::between(old, new);
    let flaws = [
        (plan.retired.iter().find(|it| has(new, it.number)), "has changed, so it needs a new number"),
        (
            new.iter().find(|it| manifest.folds && it.is_of_entries()),
            "is fed by entries, so a fold cannot have it: leave it out, and build it in a later layout",
        ),
        (
            plan.built.iter().find(|it| it.is_needed()),
            "is in `NEEDS`, and this upgrade only starts to build it: propose the rules that need it afterwards",
        ),
        (
            plan.retired.first().filter(|_| is_provisional),
            "would be deleted, so the upgrade cannot be provisional",
        ),
        (
            plan.first_pot().filter(|_| is_provisional),
            "is a new pot, and money that has moved cannot return, so the upgrade cannot be provisional",
        ),
    ];
    flaws.into_iter().find_map(|(register, flaw)| Some(format!("the register `{}` {flaw}", register?.name())))
}

impl State {
    /// Why no protocol would let a module's registers follow this state's, if that is so.
    pub fn refuses_registers(&self, manifest: &Manifest) -> Result<Option<String>, Fault> {
        refusal(self.tree(), (self.system().layout, self.system().registers()), manifest, Mode::Final)
    }

    /// The modules that define the cells of the layout in force, in order. There are none if it has no registers.
    pub fn definers(&self) -> Result<Vec<Runtime>, Fault> {
        self.system().catalog.current.compiled(|hash| self.compiled(hash))
    }
}

fn write_registers(registers: &[Register], writer: &mut impl io::Write) -> io::Result<()> {
    Vec::from_iter(registers.iter().flat_map(Register::to_bytes)).serialize(writer)
}

fn read_registers(reader: &mut impl io::Read) -> io::Result<Vec<Register>> {
    Register::decode(&Vec::<u8>::deserialize_reader(reader)?).map_err(io::Error::other)
}
