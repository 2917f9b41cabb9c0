//! The memory allocator and the threads' stacks.

use stepwise_vm::limits::THREAD_STACK_BYTES;

// A sweep allocates on every core at once, and frees on others.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in mimalloc.h. The bindings do not name it, so their version is pinned.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// Stops the allocator from returning memory to the system. By default it does so between two blocks,
/// and each block then pays for the page faults again, which are slow on virtual machines.
#[allow(unsafe_code)]
pub fn keep_freed_memory() {
    // SAFETY: options may be set while no other thread runs, and `main` calls this first.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) }
}

/// Gives every later thread room to call a module. rayon, tokio and commonware all start theirs at this size.
#[allow(unsafe_code)]
pub fn widen_thread_stacks() {
    // SAFETY: no other thread runs yet, so none reads the environment.
    unsafe { std::env::set_var("RUST_MIN_STACK", THREAD_STACK_BYTES.to_string()) }
}
