//! The rules for one function. Most of them bound the time and memory that compiling it takes.

use super::{Refusal, at_most, refuse};
use crate::limits::*;
use wasmparser::{FuncToValidate, FunctionBody, Operator, ValidatorResources};

/// A function that the module defines.
pub(crate) struct Function<'a> {
    pub body: FunctionBody<'a>,
    /// The height of the operand stack after each instruction.
    pub heights: Vec<u16>,
}

impl<'a> Function<'a> {
    pub(super) fn check(
        function: FuncToValidate<ValidatorResources>,
        body: FunctionBody<'a>,
    ) -> Result<Self, Refusal> {
        let bytes = body.range().len();
        at_most(bytes, MAX_FUNCTION_BYTES, "bytes in one function")?;
        let mut validator = function.into_validator(Default::default());
        validator.read_locals(&mut body.get_binary_reader())?;
        let locals = validator.len_locals() as usize;
        at_most(locals, MAX_LOCALS, "locals in one function")?;

        let mut heights = Vec::new();
        let mut merges = Merges::default();
        let mut operators = body.get_operators_reader()?;
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            validator.op(offset, &operator)?;
            check_instruction(&operator)?;
            at_most(validator.control_stack_height() as usize, MAX_NESTING, "nested blocks")?;
            at_most(validator.operand_stack_height() as usize, MAX_NESTING, "operands on the stack")?;
            heights.push(validator.operand_stack_height() as u16);
            merges.step(&operator, locals);
        }
        operators.finish()?;

        let values = locals + usize::from(heights.iter().copied().max().unwrap_or(0));
        at_most(bytes * values, MAX_FUNCTION_AREA, "bytes times values in one function")?;
        at_most(merges.count, MAX_MERGES, "merges of locals in one function")?;
        Ok(Self { body, heights })
    }
}

fn check_instruction(operator: &Operator) -> Result<(), Refusal> {
    match operator {
        Operator::MemoryGrow { .. } => refuse("`memory.grow` is not allowed: memory is fixed"),
        Operator::BrTable { targets } => {
            at_most(targets.len() as usize, MAX_BRANCH_TARGETS, "targets in one branch")
        }
        _ => Ok(()),
    }
}

/// Counts what [`MAX_MERGES`] bounds.
#[derive(Default)]
struct Merges {
    count: usize,
    assignments: usize,
    /// The assignments that came before each open block.
    open_blocks: Vec<usize>,
}

impl Merges {
    fn step(&mut self, operator: &Operator, locals: usize) {
        match operator {
            Operator::LocalSet { .. } | Operator::LocalTee { .. } => self.assignments += 1,
            Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                self.open_blocks.push(self.assignments)
            }
            Operator::End => {
                self.count += self.open_blocks.pop().map_or(0, |before| locals.min(self.assignments - before))
            }
            _ => {}
        }
    }
}
