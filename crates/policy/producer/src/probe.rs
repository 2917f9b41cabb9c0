//! Times the parts of a call and a bare commit on this machine, before any block has shown them.

use crate::{Effort, Machine, machine::timed, pace::Probe};
use stepwise_engine::{Fault, State, all_signed};
use stepwise_state::Range;
use stepwise_types::{Hash, Nonce, SecretKey, Transaction};

/// Enough to keep every core busy, and under a second's reads on a slow, cold disk.
const CALLS: u32 = 2048;

/// Checks signatures, and changes accounts at random on a fork that is then dropped. Each `round` takes other accounts.
pub fn probe(state: &State, round: u64, machine: &dyn Machine) -> Result<Probe, Fault> {
    let signer = SecretKey::from_seed([1; 32]);
    let signed =
        vec![Transaction::sign(state.chain_id(), &signer, 0, Nonce([0; 16]), String::new()); CALLS as usize];
    let (_, signatures) = timed(machine, || {
        machine.charge(Effort::Signatures(CALLS.into()));
        all_signed(state.chain_id(), &signed)
    });

    let key = |index: u32| {
        Hash::of_parts(&[&state.header().hash().0, &round.to_le_bytes(), &index.to_le_bytes()]).0.to_vec()
    };
    let mut keys = Vec::from_iter((0..CALLS).map(key));
    keys.sort_unstable();
    let (changed, accounts) = timed(machine, || {
        machine.charge(Effort::Probe(CALLS.into()));
        state.tree().get_many(Range::Headers, &keys)?;
        state.tree().apply(Range::Headers, keys.into_iter().map(|key| (key, Some(Vec::new()))).collect())
    });
    changed?;
    let ((), commit) = timed(machine, || {
        machine.charge(Effort::Commit { calls: 0, sweep_bytes: 0 });
        machine.sync_disk();
    });
    Ok(Probe { signature: signatures / CALLS, account: accounts / CALLS, commit })
}
