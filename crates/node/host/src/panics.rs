//! Keeps a bug in one request, or in the pool, from stopping the node.
//!
//! A panic aborts the process unless it is contained. In a simulation none is, so that no run hides a bug.

use crate::sim::is_simulating;
use futures::FutureExt;
use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
};

tokio::task_local! {
    static IS_CONTAINED: bool;
}

thread_local! {
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
}

/// Contained work has panicked, and the log says where.
#[derive(Debug, PartialEq, Eq)]
pub struct Panicked;

/// Whether the process survives a panic here and now.
pub fn is_contained() -> bool {
    IS_CONTAINED.try_with(|it| *it).unwrap_or_else(|_| IS_HELPER.get())
}

/// Turns a panic in `work` into an error.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    survive(IS_CONTAINED.sync_scope(true, || catch_unwind(AssertUnwindSafe(work))))
}

/// The same for a task, and the work that it hands on with [`as_here`].
pub async fn contain_task<F: Future>(work: F) -> Result<F::Output, Panicked> {
    survive(IS_CONTAINED.scope(true, AssertUnwindSafe(work).catch_unwind()).await)
}

/// Marks a thread of a pool that only contained work uses. The pool passes a panic on to that work.
pub fn mark_helper() {
    IS_HELPER.set(true);
}

/// Marks a change that the node must not outlive half made.
pub fn fatal<T>(change: impl FnOnce() -> T) -> T {
    IS_CONTAINED.sync_scope(false, change)
}

/// Makes `work` as contained on another thread as it would be here.
pub fn as_here<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> Result<T, Panicked> {
    let is_contained = is_contained();
    move || if is_contained { contain(work) } else { Ok(work()) }
}

fn survive<T>(ended: thread::Result<T>) -> Result<T, Panicked> {
    ended.map_err(|panic| if is_simulating() { resume_unwind(panic) } else { Panicked })
}
