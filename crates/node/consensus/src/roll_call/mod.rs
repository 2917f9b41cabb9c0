//! The roll call: a validator that enters a term asks the others what they know, and answers those that ask.
//!
//! It carries messages to and from the signer, which decides. `stepwise_signer` has the rules and their argument.

mod absentee;
mod caller;
mod diagnosis;
mod inquiry;
mod replies;
#[cfg(test)]
mod tests;
mod wire;

pub use absentee::Absentee;
pub use caller::RollCall;
pub use diagnosis::{diagnose, only_abstains};
pub use inquiry::Inquiry;
pub use replies::Post;
pub use wire::Message;
