//! Applies a block: governance, migration and transactions.
