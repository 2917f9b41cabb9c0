//! A call's reads of the registers, and its effects on them.

use super::{Halted, Ledger};
use crate::{Fault, registers::Effects};
use stepwise_vm::{
    Failure,
    abi::{Ask, Listed, Register, Request},
};

impl Ledger<'_> {
    /// Charges the current call for a read, which sees the effects of all earlier calls.
    pub fn read_register(
        &mut self,
        register: &Register,
        request: Request<'_>,
    ) -> Result<Option<Vec<u8>>, Halted> {
        if self.is_building(register) {
            return Err(Halted::Building(register.name().to_owned()));
        }
        let (weight, answer) =
            self.books.answer(self.stored.tree, register, request).map_err(Halted::Fault)?;
        self.usage.registers += weight;
        Ok(answer)
    }

    /// The next record of a complete index, for the host. No call is charged.
    pub fn next_listed(
        &mut self,
        index: &Register,
        after: Option<Listed<'_>>,
    ) -> Result<Option<Vec<u8>>, Fault> {
        let request = Request { register: index.number, key: &[], ask: Ask::Next(after) };
        Ok(self.books.answer(self.stored.tree, index, request)?.1)
    }

    /// Whether no call of this block can read the register. That holds to the end of the block that completes it.
    pub fn is_building(&self, register: &Register) -> bool {
        self.stored.conversion.is_some_and(|conversion| conversion.builds(register.number))
    }

    /// Charges the current call for its effects, and gives its failure if a guard does not hold.
    #[inline]
    pub fn judge(&mut self, effects: &Effects) -> Result<Option<Failure>, Fault> {
        let (weight, failure) = self.books.judge(self.stored.tree, effects)?;
        self.usage.registers += weight;
        Ok(failure)
    }

    /// Keeps the effects of the current call, which has succeeded.
    #[inline]
    pub fn keep_effects(&mut self, effects: &Effects) {
        self.written_bytes += self.books.keep(effects);
    }
}
