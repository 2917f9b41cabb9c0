//! Bounds the native stack that a call can use, from the frames that the compiler gave each function.
//!
//! Our counter ends a call once its frames count [`STACK_BYTES`]. So they take at most that times the worst ratio
//! of a native frame to its count, and then comes the one frame in which the counter trips.

use crate::limits::STACK_BYTES;
use wasmtime::Module;

/// The frames that we do not count: wasmtime's trampolines, and our wrappers of the entry points.
const ENTRY_BYTES: u64 = 16 << 10;

/// A return address and a saved frame pointer.
const LINK_BYTES: u64 = 16;

/// The bound, given what we count for each of the module's own functions. There is none if a frame cannot be read.
pub(crate) fn native_bound(module: &Module, counted: &[u64]) -> Option<u64> {
    let (mut deepest, mut largest) = (0, 0);
    for (function, counted) in module.functions().zip(counted) {
        let native = LINK_BYTES + checked_bytes(&module.text()[function.offset..][..function.len])?;
        deepest = (native * STACK_BYTES).div_ceil(*counted).max(deepest);
        largest = native.max(largest);
    }
    Some(ENTRY_BYTES + deepest + largest)
}

/// The room that a function's prologue checks for, on x86-64. wasmtime does not tell it in any other way.
fn checked_bytes(code: &[u8]) -> Option<u64> {
    // push rbp; mov rbp, rsp
    let code = code.strip_prefix(&[0x55, 0x48, 0x89, 0xe5])?;
    // mov r10, [rdi + 8]; mov r10, [r10 + limit]. Only a function that has no frame and no call lacks that.
    let [0x4c, 0x8b, 0x57, 0x08, 0x4d, 0x8b, 0x52, _, code @ ..] = code else { return Some(0) };
    // cmp r10, rsp; ja overflow. It comes first if the frame is large.
    let code = if let [0x4c, 0x3b, 0xd4, 0x0f, 0x87, _, _, _, _, code @ ..] = code { code } else { code };
    // add r10, bytes
    match *code {
        [0x49, 0x83, 0xc2, bytes, ..] => Some(bytes.into()),
        [0x49, 0x81, 0xc2, a, b, c, d, ..] => Some(u32::from_le_bytes([a, b, c, d]).into()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "known issue: a module has no bound on arm64")]
    fn known_issue_the_frames_of_arm64_are_read() {
        // A function with no frame: stp x29, x30, [sp, #-16]!; mov x29, sp; ldp x29, x30, [sp], #16; ret
        let code = [0xa9bf_7bfd_u32, 0x9100_03fd, 0xa8c1_7bfd, 0xd65f_03c0].map(u32::to_le_bytes);
        assert_eq!(
            super::checked_bytes(code.as_flattened()),
            Some(0),
            "known issue: a module has no bound on arm64"
        );
    }
}
