//! Tells the compiler that a card is nearly always listed already.
//!
//! The code that lists one would otherwise stand in line after each store, and be jumped over each time.
//!
//! None of this is protocol: it changes neither results nor gas.

use super::cards;
use wasm_encoder::{BranchHint, BranchHints, CodeSection, Encode};
use wasmparser::{BinaryReader, CodeSectionReader, Operator};

/// The hints for the `code` of a module that has so many imported functions.
pub(super) fn of(code: &CodeSection, imports: u32) -> wasmparser::Result<BranchHints> {
    let (mut bytes, mut hints) = (Vec::new(), BranchHints::new());
    code.encode(&mut bytes);
    let bodies = CodeSectionReader::new(BinaryReader::new(&bytes, 0).read_reader()?)?;
    for (index, body) in (imports..).zip(bodies) {
        let (body, mut own, mut tests_flag) = (body?, Vec::new(), false);
        for operator in body.get_operators_reader()?.into_iter_with_offsets() {
            match operator? {
                (Operator::I32Load8U { memarg }, _) => tests_flag = memarg.memory == cards::MEMORY_INDEX,
                (Operator::I32Eqz, _) => {}
                (Operator::If { .. }, offset) if std::mem::take(&mut tests_flag) => {
                    let branch_func_offset = (offset - body.range().start) as u32;
                    own.push(BranchHint { branch_func_offset, branch_hint_value: 0 });
                }
                _ => tests_flag = false,
            }
        }
        if !own.is_empty() {
            hints.function_hints(index, own);
        }
    }
    Ok(hints)
}
