//! What all validators must agree on: who they are, what they sign, and how long they wait.

mod timeouts;

pub use stepwise_signer::Keys;
pub use stepwise_trust::{simplex::*, *};
pub use timeouts::{Timeouts, longest_view};

#[cfg(test)]
pub mod tests {
    use super::Keys;
    use std::time::Duration;
    use stepwise_types::{Genesis, Hash, Params};

    /// Keys in the order in which their holders lead, and their chain of 6 s blocks.
    pub fn founded(size: usize) -> (Vec<Keys>, Genesis) {
        let mut keys =
            Vec::from_iter((0..size).map(|index| Keys::from_seed(Hash::of(&index.to_le_bytes()).0)));
        keys.sort_by_key(|keys| keys.identity.public());
        let genesis = Genesis {
            ledger_root: Hash::default(),
            code_hash: Hash::default(),
            members: Vec::new(),
            operators: Vec::new(),
            validators: keys.iter().map(Keys::validator).collect(),
            params: Params {
                protocol: stepwise_types::Protocol::FIRST,
                ..Params::for_devnet(Duration::from_secs(6), 1)
            },
            member_keys: Vec::new(),
            held_calls: Default::default(),
            payment_ids: None,
        };
        (keys, genesis)
    }
}
