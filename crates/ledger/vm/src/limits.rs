//! Bounds on a module and on one call. All but the native stacks are protocol.

pub use stepwise_abi::{MAX_BODY_BYTES, MAX_FOLD_ENTRIES, MAX_KEY_BYTES};

const _: () = assert!(stepwise_abi::MAX_ACCOUNT_BYTES == stepwise_types::limits::MAX_ACCOUNT_ID_BYTES);

/// The size of a page of Wasm memory.
pub const PAGE_BYTES: usize = 64 << 10;

/// The smallest memory, in pages. It holds the longest input.
pub const MIN_MEMORY_PAGES: usize = 4;

/// The largest memory, in pages. A small memory keeps the time of a unit of gas within bounds.
pub const MAX_MEMORY_PAGES: usize = 64;

/// The functions that a module defines.
pub const MAX_FUNCTIONS: usize = 4096;

/// The size of one function.
pub const MAX_FUNCTION_BYTES: usize = 128 << 10;

/// The parameters of one function.
pub const MAX_PARAMETERS: usize = 32;

/// The locals of one function, parameters included.
pub const MAX_LOCALS: usize = 512;

/// The depth of nested blocks, and the height of the operand stack, in one function.
pub const MAX_NESTING: usize = 1024;

/// One function's size in bytes, times its locals and its most operands. It bounds the values that
/// branches carry.
pub const MAX_FUNCTION_AREA: usize = 4 << 20;

/// The sum, over one function's blocks, of the assignments in each, up to the number of locals.
/// Each can become a value of its own in the compiler, at several kilobytes.
pub const MAX_MERGES: usize = 64 << 10;

/// The targets of one `br_table`, besides its default.
pub const MAX_BRANCH_TARGETS: usize = 4096;

/// The function types in a module.
pub const MAX_TYPES: usize = 512;

/// Each of a module's imports, exports, globals, data segments and element segments.
pub const MAX_DECLARATIONS: usize = 64;

/// The slots in a module's table.
pub const MAX_TABLE_SLOTS: usize = 4096;

/// The longest input of a call.
pub const MAX_INPUT_BYTES: usize = MIN_MEMORY_PAGES * PAGE_BYTES;

/// The longest answer to a query, and the longest exported row.
pub const MAX_TEXT_BYTES: usize = 512 << 10;

/// The holdings that one item reports.
pub const MAX_HOLDINGS: usize = 256;

/// The places that `prepare` names.
pub const MAX_PLACES: usize = 64;

/// How much of the output of `execute` is read for the assets whose totals may change.
pub const MAX_DECLARED_BYTES: usize = 4096;

/// The reads in one call or query.
pub const MAX_READS: usize = 1024;

/// The writes and deletions in one call.
pub const MAX_WRITES: usize = 256;

/// The sum of the frames on the call stack, as [`gas::frame_bytes`](crate::gas::frame_bytes) counts them.
pub const STACK_BYTES: u64 = 512 << 10;

/// The native stack that a call may use. Passing it is a `Fault`, so no validator is ready for a
/// module that [could](crate::Runtime::native_stack_bytes). The worst known one takes seven times what it is counted.
pub const NATIVE_STACK_BYTES: usize = 12 * STACK_BYTES as usize;

/// The stack of a thread that calls a module: a call, a conversion of what it reads, and the host's own frames.
pub const THREAD_STACK_BYTES: usize = 2 * NATIVE_STACK_BYTES + (4 << 20);
