//! Reads a module's schema, and checks the module against its author's expectations.
//!
//! The checks themselves are in `runtimes/schema`, which an author's native tests share. This crate applies them
//! to WebAssembly.

mod section;
mod timetable;
mod wasm;
mod way_back;

pub use section::{append_section, describe, embed, sections};
pub use stepwise_schema::{
    Description, Entries, Expectations, InParts, Item, Items, Problem, ROWS, Review, Schema, Shape,
    UNCHECKED, Upgrade, Value, accepts, accepts_in_call, changed_outcome, gained_fields, given_fields,
    includes, is_same_error, is_trap,
};
pub use timetable::Timetable;
pub use way_back::{UNCHECKED_RETURN, unchecked_return};

use stepwise_schema::Subject;
use stepwise_vm::abi::{Register, RegisterKind};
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

/// A line for each register that goes or comes.
fn register_lines(old: &[Register], new: &[Register]) -> Vec<String> {
    let line = |sign, it: &Register| {
        let sort = match it.kind {
            RegisterKind::Index if it.is_due() => "schedule",
            RegisterKind::Index => "index",
            RegisterKind::Sum => "sum",
            RegisterKind::Pot => "pot",
        };
        format!("{sign} {sort} {} (register {})", it.name(), it.number)
    };
    let gone = old.iter().filter(|old| !new.iter().any(|it| it.continues(old))).map(|it| line('-', it));
    let added = new.iter().filter(|new| !old.iter().any(|it| new.continues(it))).map(|it| line('+', it));
    gone.chain(added).collect()
}

/// The schedules that go undeclared. No call of theirs would ever run again.
fn lost_schedules(old: &[Register], new: &[Register], accepted: &[String]) -> Vec<Problem> {
    let stays = |old: &Register| new.iter().any(|it| it.is_due() && it.name() == old.name());
    let problem = |it: &Register| Problem {
        kind: format!("schedule.{}-gone", it.name()),
        key: None,
        reason: format!("the schedule `{}` goes, and `[changes]` does not accept that", it.name()),
    };
    let lost = old.iter().filter(|it| it.is_due() && !stays(it)).map(problem);
    let may_all_go = accepts(accepted, "call.due-gone") && !new.iter().any(Register::is_due);
    lost.filter(|it| !may_all_go && !accepts(accepted, &it.kind)).collect()
}

fn review_here(old: Option<&[u8]>, new: &[u8]) -> Result<Review, String> {
    let open =
        |code| describe(code)?.map(|description| Wasm::compile(code).map(|it| (description, it))).transpose();
    let Some((description, module)) = &open(new)? else { return Ok(Review::default()) };
    let old = old.map(open).transpose()?.flatten();
    let replaced = old.as_ref().map(|(description, module)| Subject { description, module });
    let mut review = Review::of(replaced, Subject { description, module });
    if let Some((old_description, old)) = &old {
        review.differences.extend(register_lines(old.registers(), module.registers()));
        let upgrade = Upgrade::between(old_description, description);
        review.undeclared.extend(lost_schedules(old.registers(), module.registers(), upgrade.accepted()));
        let objection = module.recount(old).map_err(|fault| fault.to_string())?;
        review.undeclared.extend(objection.map(|reason| Problem {
            kind: "cells-differ".into(),
            key: None,
            reason,
        }));
    }
    Ok(review)
}
