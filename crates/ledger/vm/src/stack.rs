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

/// The room that a function's prologue checks for. wasmtime does not tell it in any other way.
fn checked_bytes(code: &[u8]) -> Option<u64> {
    on_x86_64(code).or_else(|| on_arm64(code))
}

fn on_x86_64(code: &[u8]) -> Option<u64> {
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

fn on_arm64(code: &[u8]) -> Option<u64> {
    let words =
        Vec::from_iter(code.as_chunks().0.iter().take(12).map(|it| u64::from(u32::from_le_bytes(*it))));
    // stp x29, x30, [sp, #-16]!; mov x29, sp. A hint that guards the return address may come first.
    let ([0xa9bf_7bfd, 0x9100_03fd, code @ ..] | [_, 0xa9bf_7bfd, 0x9100_03fd, code @ ..]) = &words[..]
    else {
        return None;
    };
    // ldur x16, [x2, #8]; ldur x16, [x16, #limit]
    let [0xf840_8050, _, code @ ..] = code else { return Some(0) };
    // cmp sp, x16; b.lo overflow
    let code = if let [0xeb30_63ff, _, code @ ..] = code { code } else { code };
    let mut x17 = 0;
    for &word in code {
        let field = |from: u32, bits: u32| word >> from & ((1 << bits) - 1);
        match word {
            // add x16, x16, #bytes
            _ if word & 0xff80_03ff == 0x9100_0210 => return Some(field(10, 12) << (12 * field(22, 1))),
            // add x16, x16, x17
            0x8b31_6210 => return Some(x17),
            // movz or movk x17, #part
            _ if word & 0x5f80_001f == 0x5280_0011 => x17 |= field(5, 16) << (16 * field(21, 2)),
            // orr x17, xzr, #ones
            _ if word & 0xffc0_03ff == 0xb240_03f1 => {
                x17 = (u64::MAX >> (63 - field(10, 6))).rotate_right(field(16, 6) as u32);
            }
            _ => return None,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    /// All but the last are from wasmtime 48 on arm64.
    #[test]
    fn the_frames_of_arm64_are_read() {
        let read = |parts: &[&[u32]]| {
            let words = [0xa9bf_7bfd, 0x9100_03fd].into_iter().chain(parts.concat());
            super::checked_bytes(&Vec::from_iter(words.flat_map(u32::to_le_bytes)))
        };
        assert_eq!(read(&[&[0xa8c1_7bfd, 0xd65f_03c0]]), Some(0));
        let checks: [(&[u32], _); 6] = [
            (&[0x9103_8210], Some(0xe0)),
            (&[0x9140_0610], Some(0x1000)),
            (&[0xeb30_63ff, 0x5408_59c3, 0xd290_6a11, 0x8b31_6210], Some(0x8350)),
            (&[0xeb30_63ff, 0x5419_ee63, 0x5283_2a11, 0x72a0_0031, 0x8b31_6210], Some(0x1_1950)),
            (&[0xd65f_03c0], None),
            (&[0xeb30_63ff, 0x5419_ee63, 0xb278_23f1, 0x8b31_6210], Some(0x1_ff00)),
        ];
        for (check, bytes) in checks {
            assert_eq!(read(&[&[0xf840_8050, 0xf841_8210], check]), bytes);
        }
    }
}
