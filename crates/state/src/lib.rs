//! A forkable Merkle trie on an append-only store.
