//! What things cost, and how much each entry point may spend. This is protocol: a change needs a
//! new ABI version, and `tests/golden.rs` pins it.

use wasmparser::Operator;

/// The limit of `prepare`. It must read even the longest bad call far enough to say what is wrong.
pub const PREPARE_LIMIT: u64 = 20_000_000;

/// The limit of `execute`.
pub const EXECUTE_LIMIT: u64 = 10_000_000;

/// The limit of `query`.
pub const QUERY_LIMIT: u64 = 50_000_000;

/// The limit of `convert`.
pub const CONVERT_LIMIT: u64 = 5_000_000;

/// The limit of `holdings`.
pub const HOLDINGS_LIMIT: u64 = 2_000_000;

/// The limit of `import` and of `export`.
pub const ROW_LIMIT: u64 = 20_000_000;

/// Entering a module and resetting it afterwards.
pub const ENTRY: u64 = 500;

/// A trap, which unwinds through a signal handler. It never takes a call past its limit.
pub const TRAP: u64 = 50_000;

/// One unit pays for copying this many bytes: input, `memory.copy` and `memory.fill`.
pub const COPIED_BYTES_PER_UNIT: u64 = 4;

/// Reading an item, besides its bytes.
pub const READ: u64 = 2_000;

/// Each byte of id, sub-key and body that is read.
pub const READ_BYTE: u64 = 1;

/// Writing or deleting an item, besides its bytes.
pub const WRITE: u64 = 4_000;

/// Each byte of id, sub-key and body that is written.
pub const WRITE_BYTE: u64 = 10;

/// Reading the block's height and time, besides their bytes.
pub const BLOCK: u64 = 200;

/// Each byte of holdings that the check of a call's totals adds up. That check may use [`EXECUTE_LIMIT`] too.
pub const TOTALLED_BYTE: u64 = 10;

/// The cost of one instruction.
pub(crate) fn instruction(operator: &Operator) -> u64 {
    use Operator::*;
    match operator {
        Block { .. } | Loop { .. } | Else | End => 0,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => 16,
        Call { .. } | BrTable { .. } => 8,
        CallIndirect { .. } => 16,
        MemoryCopy { .. } | MemoryFill { .. } => 32,
        _ => 1,
    }
}

/// What a function's frame counts against the stack limit.
///
/// An optimizing compiler can keep any value that it has computed alive across a call, so locals
/// and operand height do not bound a native frame. The count of instructions does, within a small
/// factor. `computations` leaves out those that only name a local.
pub fn frame_bytes(locals: u64, computations: u64) -> u64 {
    128 + 8 * (locals + computations)
}
