//! Rewrites one function.
//!
//! Gas is paid in advance for each run of instructions that no branch enters or leaves. So the gas left at a
//! trap depends only on which run trapped. Whether any is left is checked only where unpaid work could repeat or
//! be seen: in loops, before calls and copies, and when the entry point returns or traps.

use super::cards::{self, Marker, Scratch};
use super::{Counters, Lean, integer};
use crate::gas;
use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::{FuncType, Operator};

pub(super) struct Instruction<'a> {
    pub operator: Operator<'a>,
    pub bytes: &'a [u8],
    /// The height of the operand stack afterwards.
    pub height: usize,
}

/// Where a count is kept.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Counter {
    Global(u32),
    Local(u32),
}

impl Counter {
    fn get<'a, 'b>(self, code: &'a mut InstructionSink<'b>) -> &'a mut InstructionSink<'b> {
        match self {
            Self::Global(index) => code.global_get(index),
            Self::Local(index) => code.local_get(index),
        }
    }

    fn set(self, code: &mut InstructionSink) {
        match self {
            Self::Global(index) => code.global_set(index),
            Self::Local(index) => code.local_set(index),
        };
    }

    fn copy_to(self, other: Self, function: &mut Function) {
        if self != other {
            other.set(self.get(&mut function.instructions()));
        }
    }
}

/// Gives the function or its `lean` copy, and the bytes that its frame counts.
pub(super) fn rewrite(
    original: &crate::check::Function,
    signature: &FuncType,
    memory_pages: usize,
    counters: Counters,
    mut lean: Option<&mut Lean>,
) -> wasmparser::Result<(Function, u64)> {
    let instructions = read(original)?;
    let (mut locals, local_count) = locals(original, signature)?;
    let scratch = Scratch::after(local_count);
    locals.extend(Scratch::LOCALS);
    let shared_gas = Counter::Global(counters.gas);
    let mut gas = shared_gas;
    if lean.is_some() {
        gas = Counter::Local(local_count + Scratch::COUNT);
        locals.push((1, ValType::I64));
    }
    let mut function = Function::new(locals);
    shared_gas.copy_to(gas, &mut function);
    let mut marker = Marker::new(scratch, memory_pages);

    let frame = frame_bytes(original, signature, &instructions)? as i64;
    spend(&mut function.instructions(), Counter::Global(counters.stack), |code| code.i64_const(frame));
    let release_frame = |function: &mut Function| {
        gas.copy_to(shared_gas, function);
        function
            .instructions()
            .global_get(counters.stack)
            .i64_const(frame)
            .i64_add()
            .global_set(counters.stack);
    };

    // The body's last `end` closes this block, so a branch out of the function releases the frame too.
    let result: Option<ValType> = signature.results().first().map(integer);
    function.instructions().block(result.map_or(BlockType::Empty, BlockType::Result));
    let mut starts_loop = false;
    for run in instructions.split_inclusive(|instruction| ends_a_run(&instruction.operator)) {
        // Such code prepares a panic. Lean code traps at once, and so needs no copies of what formats the message.
        let is_doomed = run.last().is_some_and(|last| last.operator == Operator::Unreachable);
        if is_doomed && lean.is_some() {
            function.instructions().unreachable();
            // It is dead now, but may open blocks.
            function.raw(run.iter().flat_map(|instruction| instruction.bytes).copied());
            continue;
        }
        let cost: u64 = run.iter().map(|instruction| gas::instruction(&instruction.operator)).sum();
        if cost > 0 {
            subtract(&mut function.instructions(), gas, |code| code.i64_const(cost as i64));
        }
        if starts_loop || run.iter().any(|instruction| calls(&instruction.operator)) {
            trap_below_zero(&mut function.instructions(), gas);
        }
        starts_loop = run.last().is_some_and(|last| matches!(last.operator, Operator::Loop { .. }));
        for Instruction { operator, bytes, height } in run {
            match operator {
                Operator::Return => release_frame(&mut function),
                Operator::MemoryCopy { .. } | Operator::MemoryFill { .. } => {
                    pay_for_length(&mut function.instructions(), gas, scratch.length);
                }
                _ => {}
            }
            marker.before(operator, &mut function.instructions());
            if calls(operator) {
                gas.copy_to(shared_gas, &mut function);
            }
            let may_call_host = match operator {
                Operator::Call { function_index } => *function_index < counters.imports,
                other => calls(other),
            };
            if may_call_host {
                cards::open_purse(&mut function.instructions(), counters.gas);
            }
            match (operator, &mut lean) {
                (Operator::Call { function_index }, Some(lean)) => {
                    function.instructions().call(lean.copy_of(*function_index));
                }
                _ => _ = function.raw(bytes.iter().copied()),
            }
            if may_call_host {
                cards::close_purse(&mut function.instructions(), counters.gas);
            }
            if calls(operator) {
                shared_gas.copy_to(gas, &mut function);
            }
            marker.after(operator, *height, &mut function.instructions());
        }
    }
    release_frame(&mut function);
    function.instructions().end();
    Ok((function, frame as u64))
}

/// The locals that a function declares, and their number with its parameters.
pub(super) fn locals(
    original: &crate::check::Function,
    signature: &FuncType,
) -> wasmparser::Result<(Vec<(u32, ValType)>, u32)> {
    let mut locals = Vec::new();
    for group in original.body.get_locals_reader()? {
        let (count, kind) = group?;
        locals.push((count, integer(&kind)));
    }
    let count = signature.params().len() as u32 + locals.iter().map(|(count, _)| count).sum::<u32>();
    Ok((locals, count))
}

/// What its frame counts on the stack.
pub(super) fn frame_bytes(
    original: &crate::check::Function,
    signature: &FuncType,
    instructions: &[Instruction],
) -> wasmparser::Result<u64> {
    let computations = instructions.iter().filter(|instruction| !names_a_local(&instruction.operator));
    Ok(gas::frame_bytes(locals(original, signature)?.1.into(), computations.count() as u64))
}

pub(super) fn read<'a>(function: &crate::check::Function<'a>) -> wasmparser::Result<Vec<Instruction<'a>>> {
    let (body, base) = (function.body.as_bytes(), function.body.range().start);
    let mut operators = function.body.get_operators_reader()?;
    let read_one = |&height: &u16| {
        let (operator, start) = operators.read_with_offset()?;
        let bytes = &body[start - base..operators.original_position() - base];
        Ok(Instruction { operator, bytes, height: height.into() })
    };
    function.heights.iter().map(read_one).collect()
}

/// Whether the next instruction can be reached without this one, or this one without the next.
pub(super) fn ends_a_run(operator: &Operator) -> bool {
    use Operator::*;
    matches!(
        operator,
        Loop { .. }
            | If { .. }
            | Else
            | End
            | Br { .. }
            | BrIf { .. }
            | BrTable { .. }
            | Return
            | Unreachable
    )
}

fn calls(operator: &Operator) -> bool {
    matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. })
}

fn names_a_local(operator: &Operator) -> bool {
    matches!(operator, Operator::LocalGet { .. } | Operator::LocalSet { .. } | Operator::LocalTee { .. })
}

/// Charges for the byte count on top of the stack, and leaves it there.
pub(super) fn pay_for_length(code: &mut InstructionSink, gas: Counter, length: u32) {
    const SHIFT: i64 = gas::COPIED_BYTES_PER_UNIT.ilog2() as i64;
    code.local_tee(length);
    spend(code, gas, |code| code.local_get(length).i64_extend_i32_u().i64_const(SHIFT).i64_shr_u());
}

/// Subtracts from a counter, and traps if that takes it below zero.
pub(super) fn spend<'a>(
    code: &mut InstructionSink<'a>,
    counter: Counter,
    amount: impl for<'b> FnOnce(&'b mut InstructionSink<'a>) -> &'b mut InstructionSink<'a>,
) {
    subtract(code, counter, amount);
    trap_below_zero(code, counter);
}

fn subtract<'a>(
    code: &mut InstructionSink<'a>,
    counter: Counter,
    amount: impl for<'b> FnOnce(&'b mut InstructionSink<'a>) -> &'b mut InstructionSink<'a>,
) {
    counter.set(amount(counter.get(code)).i64_sub());
}

pub(super) fn trap_below_zero(code: &mut InstructionSink, counter: Counter) {
    counter.get(code).i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end();
}
