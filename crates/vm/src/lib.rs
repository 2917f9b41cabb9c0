//! Metered, deterministic WebAssembly.
