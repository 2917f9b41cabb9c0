//! The store, judged through its public interface against a plain map.

mod edits;
mod model;
mod peers;
