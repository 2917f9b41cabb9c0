//! Reads a module's schema, and checks the module against its author's expectations.
//!
//! The checks themselves are in `runtimes/schema`, which an author's native tests share. This crate applies them
//! to WebAssembly.

mod section;
mod wasm;
mod way_back;

pub use section::{append_section, describe, embed, sections};
pub use stepwise_schema::{
    Description, Entries, Expectations, InParts, Item, Items, Problem, Review, Schema, Shape, UNCHECKED,
    Upgrade, Value, accepts, accepts_in_call, changed_outcome, is_same_error, is_trap,
};
pub use way_back::{UNCHECKED_RETURN, unchecked_return};

use stepwise_schema::Subject;
use wasm::Wasm;

/// Runs the examples of `new`, and compares it with the module that it replaces. Whatever needs a schema that a
/// module lacks is left out, so the caller must not count that as a pass.
pub fn review(old: Option<&[u8]>, new: &[u8]) -> Result<Review, String> {
    on_large_stack(|| review_here(old, new))
}

fn on_large_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(stepwise_vm::limits::THREAD_STACK_BYTES);
        // A node goes by a thread's name to contain its panic.
        let thread = thread.name(std::thread::current().name().unwrap_or_default().to_owned());
        let working = thread.spawn_scoped(scope, work).expect("threads can be started");
        working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn review_here(old: Option<&[u8]>, new: &[u8]) -> Result<Review, String> {
    let open =
        |code| describe(code)?.map(|description| Wasm::compile(code).map(|it| (description, it))).transpose();
    let Some((description, module)) = &open(new)? else { return Ok(Review::default()) };
    let old = old.map(open).transpose()?.flatten();
    let replaced = old.as_ref().map(|(description, module)| Subject { description, module });
    let mut review = Review::of(replaced, Subject { description, module });
    if let Some((_, old)) = &old {
        let objection = module.recount(old).map_err(|fault| fault.to_string())?;
        review.undeclared.extend(objection.map(|reason| Problem {
            kind: "cells-differ".into(),
            key: None,
            reason,
        }));
    }
    Ok(review)
}
