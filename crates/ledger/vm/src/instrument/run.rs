//! Writes the loop that calls an entry point on many inputs in a row, each as on a fresh instance.
//!
//! Entering a module from the host costs as much as a small conversion, so the loop does in Wasm what the host
//! does between two calls. It works from a third memory, the *tray*: a copy of the initial memory, then the
//! inputs, then the outputs. An input is its length (32 bits) and its bytes. An output is the gas left (64 bits),
//! its length (32 bits) and its bytes.
//!
//! None of this is protocol: it changes neither results nor gas.

use super::cards;
use crate::limits::PAGE_BYTES;
use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};

pub(super) const MEMORY_INDEX: u32 = 2;

/// The pages of the tray after the image.
pub(super) const EXTRA_PAGES: usize = 3;

/// The room for inputs.
pub(crate) const INPUT_BYTES: usize = PAGE_BYTES;

/// What the loop copies at once. It may overshoot an input by less than this.
pub(crate) const LANE_BYTES: i32 = 16;

/// The host copies more than this faster, although calling it takes time.
const LONG_BYTES: i32 = 256;

/// Where the parts of a tray are.
#[derive(Clone, Copy)]
pub(crate) struct Tray {
    /// The address after the last output (32 bits). It holds even if a later call traps.
    pub done: usize,
    pub inputs: usize,
    pub outputs: usize,
}

impl Tray {
    pub fn after(image_bytes: usize) -> Self {
        let inputs = image_bytes + LANE_BYTES as usize;
        Self { done: image_bytes, inputs, outputs: inputs + INPUT_BYTES }
    }
}

// The parameters, and then the locals.
const INPUTS_END: u32 = 0;
const GAS: u32 = 1;
const INPUT: u32 = 2;
const OUTPUT: u32 = 3;
const ADDRESS: u32 = 4;
const LENGTH: u32 = 5;
const LOWEST: u32 = 6;
const FROM: u32 = 7;
const TO: u32 = 8;
const COPIED: u32 = 9;
const REPLY: u32 = 10;
const LEFT: u32 = 11;

/// A function of (end of the inputs, gas for each call), for the wrapper with this index. The memory must be in its
/// initial state, and there must be an input. It ends before the first call that is rejected.
pub(super) fn function(wrapper: u32, memory_pages: usize) -> Function {
    let (top, tray) = ((memory_pages * PAGE_BYTES) as i32, Tray::after(memory_pages * PAGE_BYTES));
    let mut function = Function::new([(8, ValType::I32), (2, ValType::I64)]);
    let code = &mut function.instructions();
    code.i32_const(tray.inputs as i32).local_set(INPUT).i32_const(tray.outputs as i32).local_set(OUTPUT);
    code.i32_const(top).local_set(ADDRESS).loop_(BlockType::Empty);
    load_input(code, top);
    code.local_get(ADDRESS).local_get(LENGTH).local_get(GAS).call(wrapper).local_set(LEFT).local_tee(REPLY);
    // The reply's top bit says that the logic refused.
    code.local_get(LEFT).i64_or().i64_const(0).i64_lt_s().br_if(1);
    store_output(code, tray);
    code.local_get(INPUT).local_get(INPUTS_END).i32_ge_u().br_if(1);
    cards::restore_listed(code, top as usize, MEMORY_INDEX, [FROM, TO, COPIED]);
    code.br(0).end().end();
    function
}

/// Puts the next input at the top of memory, and restores what lies below it of the last one.
fn load_input(code: &mut InstructionSink, top: i32) {
    code.local_get(INPUT).i32_load(in_tray(0)).local_tee(LENGTH);
    code.local_get(INPUT).i32_add().i32_const(4).i32_add().local_tee(INPUT).local_set(FROM);
    code.local_get(ADDRESS).local_set(LOWEST);
    code.i32_const(top).local_tee(TO).local_get(LENGTH).i32_sub().local_set(ADDRESS);
    copy_down(code, ADDRESS);
    // That went up to a lane too far.
    code.local_get(TO)
        .local_get(LOWEST)
        .local_get(TO)
        .local_get(LOWEST)
        .i32_lt_u()
        .select()
        .local_set(LOWEST);
    code.local_get(ADDRESS).local_tee(TO).local_set(FROM);
    copy_down(code, LOWEST);
}

/// Copies the tray's bytes below `FROM` to the memory below `TO`, until `TO` is down to the local `end`.
fn copy_down(code: &mut InstructionSink, end: u32) {
    code.local_get(TO).local_get(end).i32_sub().local_tee(COPIED).i32_const(LONG_BYTES).i32_gt_u();
    code.if_(BlockType::Empty).local_get(end).local_tee(TO).local_get(FROM).local_get(COPIED).i32_sub();
    code.local_get(COPIED).memory_copy(0, MEMORY_INDEX).else_().loop_(BlockType::Empty);
    code.local_get(TO).i32_const(LANE_BYTES).i32_sub().local_tee(TO);
    code.local_get(FROM).i32_const(LANE_BYTES).i32_sub().local_tee(FROM).v128_load(in_tray(0));
    code.v128_store(in_memory()).local_get(TO).local_get(end).i32_gt_u().br_if(0).end().end();
}

/// An output that does not fit the tray, or that ends near the top of memory, traps.
fn store_output(code: &mut InstructionSink, tray: Tray) {
    code.local_get(OUTPUT).local_get(LEFT).i64_store(in_tray(0));
    code.local_get(OUTPUT).local_get(REPLY).i64_const(32).i64_shr_u().i32_wrap_i64().local_tee(LENGTH);
    code.i32_store(in_tray(8)).local_get(REPLY).i32_wrap_i64().local_set(FROM);
    code.local_get(OUTPUT)
        .i32_const(12)
        .i32_add()
        .local_tee(TO)
        .local_get(LENGTH)
        .i32_add()
        .local_set(OUTPUT);
    code.local_get(LENGTH).i32_const(LONG_BYTES).i32_gt_u().if_(BlockType::Empty);
    code.local_get(TO).local_get(FROM).local_get(LENGTH).memory_copy(MEMORY_INDEX, 0).else_();
    code.loop_(BlockType::Empty).local_get(TO).local_get(FROM).v128_load(in_memory()).v128_store(in_tray(0));
    code.local_get(FROM).i32_const(LANE_BYTES).i32_add().local_set(FROM);
    code.local_get(TO)
        .i32_const(LANE_BYTES)
        .i32_add()
        .local_tee(TO)
        .local_get(OUTPUT)
        .i32_lt_u()
        .br_if(0)
        .end()
        .end();
    code.i32_const(0).local_get(OUTPUT).i32_store(in_tray(tray.done));
}

fn in_tray(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: MEMORY_INDEX }
}

fn in_memory() -> MemArg {
    MemArg { offset: 0, align: 0, memory_index: 0 }
}
