//! Write tracking. Memory is cut into cards, and the first write to a card puts it on a list.
//!
//! The card memory is one page. It starts with the list's length in bytes (32 bits) and the list
//! (16 bits a card), and ends with one flag byte a card. Since the flags end where that memory
//! ends, marking a wild address traps just as the store itself would. Between them lies the *purse*, through which
//! a host function is paid, since reaching the gas counter itself would take it longer than its work.
//!
//! None of this is protocol: it changes neither results nor gas.

use crate::limits::{MAX_MEMORY_PAGES, PAGE_BYTES};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use wasm_encoder::{BlockType, InstructionSink, MemArg, ValType};
use wasmparser::Operator;

pub(super) const MEMORY_INDEX: u32 = 1;

const CARD_BYTES: usize = 256;
const CARD_SHIFT: i32 = CARD_BYTES.ilog2() as i32;
const LIST_START: usize = 4;

/// A store's constant offset is rounded down to this, so that neighbouring fields share one mark.
const GROUP_BYTES: u64 = 56;

/// How far a store can end beyond the card that it marked: the rounding, and its own width.
const OVERHANG_BYTES: usize = GROUP_BYTES as usize + 8;

const RESTORED_BYTES: usize = CARD_BYTES + OVERHANG_BYTES;

/// Between the calls of a run, up to this many cards stay listed.
const KEPT_CARDS: i32 = 6;

/// The same for queries, which write more.
const USUAL_CARDS: usize = 12;

/// A function marks this much behind a steady local at most.
const STEADY_BYTES: u64 = 1024;

/// The gas that was left when the host was called (64 bits), and what it has taken of that (64 bits).
pub(crate) const PURSE: usize = 40 << 10;

const MAX_CARDS: usize = MAX_MEMORY_PAGES * PAGE_BYTES / CARD_BYTES;
const _: () = assert!(LIST_START + 2 * MAX_CARDS <= PURSE && PURSE + 16 <= PAGE_BYTES - MAX_CARDS);

/// Adds the code before a call that may go to the host. `gas` is the counter's global.
pub(super) fn open_purse(code: &mut InstructionSink, gas: u32) {
    code.i32_const(0).global_get(gas).i64_store(in_cards(PURSE));
}

/// Adds the code after it.
pub(super) fn close_purse(code: &mut InstructionSink, gas: u32) {
    code.global_get(gas).i32_const(0).i64_load(in_cards(PURSE + 8)).i64_sub().global_set(gas);
    code.i32_const(0).i64_const(0).i64_store(in_cards(PURSE + 8));
}

fn flags_start(memory_bytes: usize) -> usize {
    PAGE_BYTES - memory_bytes / CARD_BYTES
}

/// Empties the list in the card memory, and tells `written` each range of the module's memory.
#[inline]
pub(crate) fn drain(cards: &mut [u8], memory_bytes: usize, mut written: impl FnMut(Range<usize>)) {
    let (list, flags) = cards.split_at_mut(flags_start(memory_bytes));
    let (length, list) =
        list.split_first_chunk_mut::<LIST_START>().expect("the flags leave room for the list");
    for card in list[..u32::from_le_bytes(std::mem::take(length)) as usize].as_chunks().0 {
        let card = usize::from(u16::from_le_bytes(*card));
        flags[card] = 0;
        // The last card's range is moved back, so that all have one length and their copy is inlined.
        let start = (card * CARD_BYTES).min(memory_bytes - RESTORED_BYTES);
        written(start..start + RESTORED_BYTES);
    }
}

/// The same between the calls of a swift module, whose usual cards stay listed as in a run.
#[inline]
pub(crate) fn drain_rare(cards: &mut [u8], memory_bytes: usize, mut written: impl FnMut(Range<usize>)) {
    let (length, list) = cards.split_first_chunk::<LIST_START>().expect("it has a page");
    let Some(listed) = list[..2 * USUAL_CARDS].get(..u32::from_le_bytes(*length) as usize) else {
        return drain(cards, memory_bytes, written);
    };
    for card in listed.as_chunks().0 {
        let start = (usize::from(u16::from_le_bytes(*card)) * CARD_BYTES).min(memory_bytes - RESTORED_BYTES);
        written(start..start + RESTORED_BYTES);
    }
}

/// Adds code that restores the listed cards from the memory `image`, with three locals to work in. A few stay
/// listed, since small items nearly always write the same ones. Those of a large item would burden every later call.
pub(super) fn restore_listed(
    code: &mut InstructionSink,
    memory_bytes: usize,
    image: u32,
    [left, start, stays]: [u32; 3],
) {
    let last = (memory_bytes - RESTORED_BYTES) as i32;
    code.i32_const(0).i32_load(in_cards(0)).local_tee(left).if_(BlockType::Empty);
    code.i32_const(0).local_get(left).i32_const(2 * KEPT_CARDS).i32_le_u().local_tee(stays);
    code.local_get(left).i32_mul().i32_store(in_cards(0)).loop_(BlockType::Empty);
    code.local_get(left).i32_const(2).i32_sub().local_tee(left).i32_load16_u(in_cards(LIST_START));
    code.local_tee(start).local_get(stays).i32_store8(in_cards(flags_start(memory_bytes))).local_get(start);
    code.i32_const(CARD_SHIFT).i32_shl().local_tee(start).i32_const(last);
    code.local_get(start).i32_const(last).i32_lt_u().select().local_set(start);
    for offset in (0..RESTORED_BYTES).step_by(16).map(|offset| offset.min(RESTORED_BYTES - 16) as u64) {
        code.local_get(start).local_get(start).v128_load(MemArg { offset, align: 0, memory_index: image });
        code.v128_store(MemArg { offset, align: 0, memory_index: 0 });
    }
    code.local_get(left).br_if(0).end().end();
}

/// The locals that added code uses.
#[derive(Clone, Copy)]
pub(super) struct Scratch {
    address: u32,
    narrow_value: u32,
    pub length: u32,
    wide_value: u32,
}

impl Scratch {
    pub const LOCALS: [(u32, ValType); 2] = [(3, ValType::I32), (1, ValType::I64)];

    pub const COUNT: u32 = 4;

    pub fn after(locals: u32) -> Self {
        Self { address: locals, narrow_value: locals + 1, length: locals + 2, wide_value: locals + 3 }
    }
}

/// Adds marks to one function. It must be shown every instruction, in order.
pub(super) struct Marker {
    scratch: Scratch,
    flags: MemArg,
    values: Values,
    /// The addresses and offset groups that every path to this instruction has marked.
    marked: BTreeSet<(u32, u64)>,
    /// For each steady local, the highest offset of a store through it. All those are marked once it has its value.
    ahead: BTreeMap<u32, u64>,
}

impl Marker {
    pub fn new(scratch: Scratch, memory_pages: usize) -> Self {
        let flags = in_cards(flags_start(memory_pages * PAGE_BYTES));
        Self { scratch, flags, values: Values::default(), marked: BTreeSet::new(), ahead: BTreeMap::new() }
    }

    /// One that marks the stores through a *steady* local once, and not on each path. Such a local is a parameter that is
    /// never set, or is set only before the first branch, as a frame's address is. It may mark what no store writes, and so
    /// trap where the function would not. This adds the code for the function's start.
    pub fn ahead<'a>(
        mut self,
        instructions: impl Iterator<Item = (&'a Operator<'a>, usize)> + Clone,
        parameters: u32,
        code: &mut InstructionSink,
    ) -> Self {
        let (mut is_steady, mut is_first_run) =
            (BTreeMap::from_iter((0..parameters).map(|it| (it, true))), true);
        for (operator, _) in instructions.clone() {
            match *operator {
                Operator::LocalGet { local_index } => _ = is_steady.entry(local_index).or_insert(false),
                Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                    is_steady.entry(local_index).and_modify(|it| *it = false).or_insert(is_first_run);
                }
                _ => is_first_run &= !super::body::ends_a_run(operator),
            }
        }
        self.values.steady = is_steady.into_iter().filter_map(|(local, is)| is.then_some(local)).collect();
        let mut values = Values { steady: self.values.steady.clone(), ..Values::default() };
        for (operator, height) in instructions {
            if let Some((local, offset)) = values.steady_address().zip(store_offset(operator))
                && offset < STEADY_BYTES
            {
                self.ahead.entry(local).and_modify(|most| *most = offset.max(*most)).or_insert(offset);
            }
            values.step(operator, height);
        }
        (0..parameters).for_each(|local| self.mark_ahead(local, code));
        self
    }

    fn mark_ahead(&self, local: u32, code: &mut InstructionSink) {
        let Some(&most) = self.ahead.get(&local) else { return };
        // The first mark's overhang covers small offsets. Otherwise there is one in each card up to the last store's.
        for offset in
            (0..most).step_by(CARD_BYTES).chain([most]).take(if most < GROUP_BYTES { 1 } else { usize::MAX })
        {
            code.local_get(local).i32_const(offset as i32).i32_add().i32_const(CARD_SHIFT).i32_shr_u();
            self.mark_card(self.scratch.address, code.local_set(self.scratch.address));
        }
    }

    /// These nine are the only accepted instructions that write memory.
    pub fn before(&mut self, operator: &Operator, code: &mut InstructionSink) {
        use Operator::*;
        let Scratch { address, narrow_value, length, wide_value } = self.scratch;
        match operator {
            I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                self.mark_store(memarg.offset, narrow_value, code);
            }
            I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
                self.mark_store(memarg.offset, wide_value, code);
            }
            MemoryCopy { .. } | MemoryFill { .. } => {
                code.local_set(length).local_set(narrow_value).local_tee(address);
                code.local_get(narrow_value).local_get(length);
            }
            _ => {}
        }
    }

    pub fn after(&mut self, operator: &Operator, height: usize, code: &mut InstructionSink) {
        match operator {
            // These write all or nothing, so the range is in bounds once they have returned.
            Operator::MemoryCopy { .. } | Operator::MemoryFill { .. } => self.mark_range(code),
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                self.mark_ahead(*local_index, code)
            }
            _ if joins(operator) => self.marked.clear(),
            _ => {}
        }
        self.values.step(operator, height);
    }

    /// Runs with the address and the value on the stack, and leaves them there.
    fn mark_store(&mut self, offset: u64, value: u32, code: &mut InstructionSink) {
        if offset < STEADY_BYTES && self.values.steady_address().is_some() {
            return;
        }
        let group = offset - offset % GROUP_BYTES;
        if self.values.second().is_some_and(|address| !self.marked.insert((address, group))) {
            return;
        }
        let address = self.scratch.address;
        code.local_set(value).local_tee(address).local_get(address).i32_const(group as i32).i32_add();
        code.i32_const(CARD_SHIFT).i32_shr_u().local_set(address);
        self.mark_card(address, code);
        code.local_get(value);
    }

    fn mark_range(&self, code: &mut InstructionSink) {
        let Scratch { address: card, length: last, .. } = self.scratch;
        code.local_get(last).if_(BlockType::Empty);
        code.local_get(card).local_get(last).i32_add().i32_const(1).i32_sub();
        code.i32_const(CARD_SHIFT).i32_shr_u().local_set(last);
        code.local_get(card).i32_const(CARD_SHIFT).i32_shr_u().local_set(card).loop_(BlockType::Empty);
        self.mark_card(card, code);
        code.local_get(card).i32_const(1).i32_add().local_tee(card).local_get(last).i32_le_u().br_if(0);
        code.end().end();
    }

    fn mark_card(&self, card: u32, code: &mut InstructionSink) {
        let (length, list) = (in_cards(0), in_cards(LIST_START));
        code.local_get(card).i32_load8_u(self.flags).i32_eqz().if_(BlockType::Empty);
        code.local_get(card).i32_const(1).i32_store8(self.flags);
        code.i32_const(0).i32_load(length).local_get(card).i32_store16(list);
        code.i32_const(0).i32_const(0).i32_load(length).i32_const(2).i32_add().i32_store(length).end();
    }
}

/// Whether another path joins after it.
fn joins(operator: &Operator) -> bool {
    matches!(operator, Operator::Loop { .. } | Operator::Else | Operator::End)
}

fn store_offset(operator: &Operator) -> Option<u64> {
    use Operator::*;
    match operator {
        I32Store { memarg }
        | I32Store8 { memarg }
        | I32Store16 { memarg }
        | I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => Some(memarg.offset),
        _ => None,
    }
}

fn in_cards(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: MEMORY_INDEX }
}

/// Numbers the operands and locals, so that two with the same number are certainly equal.
#[derive(Default)]
struct Values {
    stack: Vec<u32>,
    locals: BTreeMap<u32, u32>,
    last_number: u32,
    /// The locals that keep one value. Each has the complement of its index as its number.
    steady: BTreeSet<u32>,
}

impl Values {
    /// The operand below the top one, which is a store's address. Dead code may have none.
    fn second(&self) -> Option<u32> {
        self.stack.iter().nth_back(1).copied()
    }

    /// The steady local whose value that is, if any.
    fn steady_address(&self) -> Option<u32> {
        self.second().map(|number| !number).filter(|local| self.steady.contains(local))
    }

    fn step(&mut self, operator: &Operator, height: usize) {
        if joins(operator) {
            self.stack.clear();
            self.locals.clear();
        }
        let mut fresh = || {
            self.last_number += 1;
            self.last_number
        };
        let top = match *operator {
            Operator::LocalGet { local_index } | Operator::LocalTee { local_index }
                if self.steady.contains(&local_index) =>
            {
                !local_index
            }
            Operator::LocalGet { local_index } => *self.locals.entry(local_index).or_insert_with(&mut fresh),
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                let value = self.stack.last().copied().unwrap_or_else(&mut fresh);
                self.locals.insert(local_index, value);
                if matches!(operator, Operator::LocalTee { .. }) { value } else { fresh() }
            }
            _ => fresh(),
        };
        // No instruction pushes more than one value, so only the top one can be new.
        self.stack.resize_with(height, fresh);
        if let Some(slot) = self.stack.last_mut() {
            *slot = top;
        }
    }
}
