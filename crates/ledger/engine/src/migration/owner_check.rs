//! Checks that a conversion leaves each account with its owner.
//!
//! A layout's first module says who owns a header, for as long as that layout is stored. So new rules cannot move an
//! account by reading its bytes differently. Whether a converter is checked is settled in the block that enacts it, or an
//! item's meaning would depend on when the sweep reached it.

use crate::{Fault, State, System, item::Item, weight};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{Hash, Height, PublicKey, api::row_owner, governance::Upgrade};
use stepwise_vm::{Instance, Runtime, abi::OwnerPlace};

/// The member that owns an account. An account may be nobody's.
pub type Owner = Option<PublicKey>;

/// Which modules say who owns a header. It has its default until an upgrade is enacted under protocol 6.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ownership {
    /// The one for the layout in force. Without it, that is the code that runs.
    pub reader: Option<Hash>,
    /// The one for the layout that the latest migration replaced. Without it, that is the migration's old code.
    pub old_reader: Option<Hash>,
    /// The blocks that enacted the last converters of that migration, which are those that are checked.
    pub checked: Vec<Height>,
}

impl System {
    /// The module that says who owns a header of the layout in force.
    pub fn owner_reader(&self) -> Hash {
        self.ownership.reader.unwrap_or(self.code_hash)
    }

    /// Follows an upgrade, just before its code takes over.
    pub(crate) fn lead_ownership(&mut self, upgrade: &Upgrade, is_repair: bool) {
        if !self.protocols.at(upgrade.height).rules().is_ok_and(|rules| rules.checks_owners) {
            return;
        }
        let (reader, code) = (Some(self.owner_reader()), Some(upgrade.code_hash));
        let ownership = &mut self.ownership;
        if upgrade.layout > self.layout {
            *ownership = Ownership { reader: code, old_reader: reader, checked: vec![upgrade.height] };
        } else if upgrade.layout < self.layout {
            // A return cannot park. Each record was checked for it when it entered the layout.
            *ownership =
                Ownership { reader: ownership.old_reader.or(code), old_reader: reader, checked: Vec::new() };
        } else {
            ownership.reader = reader;
            ownership.checked.extend(is_repair.then_some(upgrade.height));
        }
    }
}

impl State {
    /// The module that says who owns a header of the layout in force.
    pub fn owner_reader(&self) -> Result<Runtime, Fault> {
        self.compiled(&self.system.owner_reader())
    }
}

/// Finds the owners in the headers of one layout.
pub(crate) enum OwnerReader {
    At(OwnerPlace),
    InRow(Box<Instance>),
}

impl OwnerReader {
    pub fn new(module: &Runtime) -> Result<Self, Fault> {
        Ok(match module.owner_place() {
            Some(place) => Self::At(place),
            None => Self::InRow(module.instance()?.into()),
        })
    }

    pub fn owner(&mut self, account: &str, body: &[u8]) -> Result<Owner, Fault> {
        Ok(self.metered(account.as_bytes(), body)?.1)
    }

    /// The same, with the gas that it took.
    #[inline]
    fn metered(&mut self, id: &[u8], body: &[u8]) -> Result<(u64, Owner), Fault> {
        match self {
            Self::At(place) => Ok((0, place.key_in(body).map(|key| PublicKey(*key)))),
            Self::InRow(module) => owner_in_row(module, &String::from_utf8_lossy(id), body),
        }
    }
}

/// The gas of exporting a header, and the key that its row gives as `owner`.
pub(crate) fn owner_in_row(module: &mut Instance, account: &str, body: &[u8]) -> Result<(u64, Owner), Fault> {
    let row = module.export(account, None, body)?;
    Ok((row.gas, row.result.ok().and_then(|row| row_owner(&row))))
}

/// What is asked of one converter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// It was enacted before protocol 6.
    Unchecked,
    Keeps,
    /// Its author has declared that it changes owners, and the state lists each change under this block.
    Lists(Height),
}

/// Compares the owners on both sides of conversions, on one thread.
pub(crate) struct OwnerCheck {
    /// Those of the old layout and of the new.
    readers: [OwnerReader; 2],
    /// One for each converter.
    pub duties: Vec<Duty>,
}

impl OwnerCheck {
    pub fn new([old, new]: &[Runtime; 2], duties: Vec<Duty>) -> Result<Self, Fault> {
        Ok(Self { readers: [OwnerReader::new(old)?, OwnerReader::new(new)?], duties })
    }

    /// The owners of an `old` header and of the `new` body that was made of it, and the gas that it took to find them.
    #[inline]
    pub fn owners(&mut self, old: &Item<'_>, new: &[u8]) -> Result<(u64, [Owner; 2]), Fault> {
        let (old_gas, before) = self.readers[0].metered(old.id(), old.body)?;
        let (new_gas, after) = self.readers[1].metered(old.id(), new)?;
        Ok((old_gas + new_gas, [before, after]))
    }

    /// Whether the converter with this number may make `new` of an `old` item, and what that adds to its weight.
    #[inline(always)]
    pub fn allows(&mut self, converter: usize, old: &Item<'_>, new: &[u8]) -> Result<(u64, bool), Fault> {
        match (&self.readers, self.duties[converter]) {
            _ if old.entry.is_some() => Ok((0, true)),
            ([OwnerReader::At(was), OwnerReader::At(is)], Duty::Keeps)
                if was.key_in(old.body) == is.key_in(new) =>
            {
                Ok((0, true))
            }
            (_, duty) => self.judge(duty, old, new),
        }
    }

    /// The same for any header.
    #[inline(never)]
    fn judge(&mut self, duty: Duty, old: &Item<'_>, new: &[u8]) -> Result<(u64, bool), Fault> {
        if duty == Duty::Unchecked || old.is_settings() {
            return Ok((0, true));
        }
        let (gas, [before, after]) = self.owners(old, new)?;
        Ok(match duty {
            // The block that stores the header reads both owners again.
            Duty::Lists(_) => (
                2 * weight::of_gas(gas)
                    + if before == after { weight::COMPARED_OWNER } else { weight::HANDOVER },
                true,
            ),
            _ => (weight::of_gas(gas), before == after),
        })
    }
}
