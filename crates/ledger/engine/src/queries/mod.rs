//! What a state tells those who read it, and how they can check that.

pub(crate) mod links;
pub(crate) mod owners;
mod past_rules;
pub(crate) mod privacy;
pub(crate) mod proof;
