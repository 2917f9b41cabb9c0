//! Rewrites a module for reading rows and answers in bulk, where the gas does not matter as long as it is enough.
//!
//! It charges an upper bound of the gas and of the stack, and so needs few counts: a function pays for all its instructions
//! and for the small functions that it calls, and each turn of a loop for all of that loop's. A call that ends within the
//! limits here would have ended alike in the exact module. A trap says nothing, and the exact module must then be asked.
//!
//! None of this is protocol.

use super::body::{self, Counter, Instruction};
use super::cards::{self, Marker, Scratch};
use super::{Counters, integer};
use crate::check::Outline;
use crate::entry_point::EntryPoint;
use crate::gas;
use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::{ElementItems, Operator};

/// The entry points that it keeps.
pub(super) const ENTRY_POINTS: [EntryPoint; 2] = [EntryPoint::Query, EntryPoint::Export];

/// A function that costs more than this, with all that it prepays, pays for itself.
const MOST_PREPAID: u64 = 4_000;

/// What a function may use outside its loops, with the functions that it prepays.
#[derive(Clone, Default)]
struct Cost {
    gas: u64,
    stack: u64,
    /// The gas of one turn of each loop, in order.
    loops: Vec<u64>,
    pays_itself: bool,
}

struct Planner<'a> {
    outline: &'a Outline<'a>,
    /// Those of the functions that have been reached, by index.
    costs: Vec<Option<Cost>>,
    /// The functions that are being costed.
    is_open: Vec<bool>,
}

/// The module's own functions. Those that the entry points cannot reach are empty.
pub(super) fn functions(outline: &Outline, counters: Counters) -> wasmparser::Result<Vec<Function>> {
    let count = outline.function_types.len();
    let mut planner = Planner { outline, costs: vec![None; count], is_open: vec![false; count] };
    let tabled = tabled(outline)?;
    let entries = ENTRY_POINTS.iter().filter_map(|entry| outline.entry_points[*entry as usize]);
    let roots = Vec::from_iter(entries.chain(tabled.iter().copied()).filter(|it| *it >= outline.imports));
    for &root in &roots {
        planner.costs[root as usize] = Some(Cost { pays_itself: true, ..Cost::default() });
    }
    for &root in &roots {
        planner.is_open[root as usize] = true;
        planner.cost(root)?;
    }
    let has_tabled_host = tabled.iter().any(|it| *it < outline.imports);
    let rewritten = (outline.imports..count as u32).map(|index| match &planner.costs[index as usize] {
        Some(cost) => rewrite(outline, index, cost, counters, has_tabled_host),
        None => {
            let mut unused = Function::new([]);
            unused.instructions().unreachable().end();
            Ok(unused)
        }
    });
    rewritten.collect()
}

/// The functions that an indirect call can reach.
fn tabled(outline: &Outline) -> wasmparser::Result<Vec<u32>> {
    let Some(section) = outline.sections[wasm_encoder::SectionId::Element as usize] else {
        return Ok(Vec::new());
    };
    let mut tabled = Vec::new();
    for element in wasmparser::ElementSectionReader::new(wasmparser::BinaryReader::new(section, 0))? {
        if let ElementItems::Functions(functions) = element?.items {
            functions.into_iter().try_for_each(|index| index.map(|index| tabled.push(index)))?;
        }
    }
    Ok(tabled)
}

impl Planner<'_> {
    fn cost(&mut self, index: u32) -> wasmparser::Result<()> {
        let original = &self.outline.functions[(index - self.outline.imports) as usize];
        let instructions = body::read(original)?;
        // The gas outside all loops comes first. Each open block has the place of its innermost loop.
        let (mut gas, mut blocks, mut deepest) = (vec![0], vec![0], 0);
        let runs = instructions.split_inclusive(|instruction| body::ends_a_run(&instruction.operator));
        for (operator, is_dead) in runs.flat_map(|run| run.iter().map(|it| (&it.operator, is_doomed(run)))) {
            let mut cost = gas::instruction(operator);
            let place = *blocks.last().expect("the function's own block ends last");
            match *operator {
                Operator::Loop { .. } => {
                    blocks.push(gas.len());
                    // No turn is free, so every loop ends.
                    gas.push(1);
                }
                Operator::Block { .. } | Operator::If { .. } => blocks.push(place),
                Operator::End => _ = blocks.pop(),
                _ if is_dead => {}
                Operator::Call { function_index: callee } if callee >= self.outline.imports => {
                    if self.costs[callee as usize].is_none() {
                        (self.costs[callee as usize], self.is_open[callee as usize]) =
                            (Some(Cost::default()), true);
                        self.cost(callee)?;
                    }
                    let is_recursive = self.is_open[callee as usize];
                    let callee = self.costs[callee as usize].get_or_insert_default();
                    callee.pays_itself |= is_recursive;
                    if !callee.pays_itself {
                        (cost, deepest) = (cost + callee.gas, callee.stack.max(deepest));
                    }
                }
                _ => {}
            }
            gas[place] += cost;
        }
        let frame = body::frame_bytes(original, self.outline.type_of(index), &instructions)?;
        let cost = self.costs[index as usize].get_or_insert_default();
        (cost.loops, cost.stack) = (gas.split_off(1), frame + deepest);
        (cost.gas, cost.pays_itself) = (gas[0], cost.pays_itself || gas[0] > MOST_PREPAID);
        self.is_open[index as usize] = false;
        Ok(())
    }
}

/// Such code prepares a panic. It may as well trap at once.
fn is_doomed(run: &[Instruction]) -> bool {
    run.last().is_some_and(|last| last.operator == Operator::Unreachable)
}

fn copies(operator: &Operator) -> bool {
    matches!(operator, Operator::MemoryCopy { .. } | Operator::MemoryFill { .. })
}

fn rewrite(
    outline: &Outline,
    index: u32,
    cost: &Cost,
    counters: Counters,
    has_tabled_host: bool,
) -> wasmparser::Result<Function> {
    let (original, signature) =
        (&outline.functions[(index - outline.imports) as usize], outline.type_of(index));
    let (mut locals, count) = body::locals(original, signature)?;
    let (scratch, gas, stack) =
        (Scratch::after(count), Counter::Global(counters.gas), Counter::Global(counters.stack));
    // What this function's loops and copies may still use. It is settled when the function returns.
    let (left, allowance) = (count + Scratch::COUNT, gas::QUERY_LIMIT as i64);
    locals.extend(Scratch::LOCALS.into_iter().chain([(1, ValType::I64)]));
    let mut function = Function::new(locals);
    let (own, mut loops, instructions) =
        (cost.pays_itself.then_some(cost), cost.loops.iter(), body::read(original)?);
    let settles = !cost.loops.is_empty() || instructions.iter().any(|it| copies(&it.operator));
    let code = &mut function.instructions();
    if let Some(own) = own {
        body::spend(code, stack, |code| code.i64_const(own.stack as i64));
        body::spend(code, gas, |code| code.i64_const(own.gas as i64));
    }
    code.i64_const(allowance).local_set(left);
    let (operators, parameters) =
        (instructions.iter().map(|it| (&it.operator, it.height)), signature.params().len());
    let mut marker = Marker::new(scratch, outline.memory_pages).ahead(operators, parameters as u32, code);
    let leave = |code: &mut InstructionSink| {
        if let Some(own) = own {
            code.global_get(counters.stack).i64_const(own.stack as i64).i64_add().global_set(counters.stack);
        }
        if settles {
            body::spend(code, gas, |code| code.i64_const(allowance).local_get(left).i64_sub());
        }
    };
    // The body's last `end` closes this block, so a branch out of the function leaves it properly too.
    code.block(signature.results().first().map_or(BlockType::Empty, |it| BlockType::Result(integer(it))));
    for run in instructions.split_inclusive(|instruction| body::ends_a_run(&instruction.operator)) {
        if is_doomed(run) {
            function.instructions().unreachable();
            // It is dead now, but may open blocks.
            function.raw(run.iter().flat_map(|instruction| instruction.bytes).copied());
            run.iter().for_each(|it| marker.after(&it.operator, it.height, &mut function.instructions()));
            continue;
        }
        for Instruction { operator, bytes, height } in run {
            let code = &mut function.instructions();
            let is_paid = match *operator {
                Operator::Call { function_index } => function_index < counters.imports,
                Operator::CallIndirect { .. } => has_tabled_host,
                _ => false,
            };
            match operator {
                _ if copies(operator) => body::pay_for_length(code, Counter::Local(left), scratch.length),
                Operator::Return => leave(code),
                _ if is_paid => cards::open_purse(code, counters.gas),
                _ => {}
            }
            marker.before(operator, code);
            function.raw(bytes.iter().copied());
            let code = &mut function.instructions();
            if is_paid {
                cards::close_purse(code, counters.gas);
            }
            marker.after(operator, *height, code);
            if let Operator::Loop { .. } = operator {
                let turn = *loops.next().expect("each was costed");
                body::spend(code, Counter::Local(left), |code| code.i64_const(turn as i64));
            }
        }
    }
    leave(&mut function.instructions());
    function.instructions().end();
    Ok(function)
}
