//! The stored handovers, and the making of one from an epoch's last state.

use crate::{
    Result,
    disks::{read_record, write_record},
};
use stepwise_engine::{State, epoch_key};
use stepwise_state::{Disk, Range};
use stepwise_trust::{Epochs, Handover, Sealed};
use stepwise_types::{Genesis, Seal};

/// The file in a history's folder that lists the handovers.
pub(crate) const FILE: &str = "handovers";

/// Reads and checks what [`save`] wrote.
pub(crate) fn load(disk: &dyn Disk, genesis: &Genesis) -> Result<Epochs> {
    let handovers: Vec<Handover> = read_record(disk, FILE)?.unwrap_or_default();
    Ok(Epochs::new(genesis)?.extended(&handovers)?)
}

/// Stores the handovers durably. A chain that has had none gets no file.
pub(crate) fn save(epochs: &Epochs, disk: &dyn Disk) -> Result<()> {
    let handovers = Vec::from_iter(epochs.handovers());
    if !handovers.is_empty() {
        write_record(disk, FILE, &handovers)?;
    }
    Ok(())
}

/// `known`, with the epoch that follows `state` if that is an epoch's last. See [`Epochs::through`].
pub(crate) fn through(known: &Epochs, state: &State, seal: Option<&Seal>) -> Result<Epochs> {
    let is_last = state.epoch().number > known.term().epoch && state.epoch().first_height > state.height();
    let handover = seal.filter(|_| is_last).map(|seal| handover_after(state, seal)).transpose()?;
    Ok(known.through(state, handover.as_ref())?)
}

fn handover_after(last: &State, seal: &Seal) -> Result<Handover> {
    let number = last.epoch().number;
    let (read, proof) =
        last.tree().cleared(Range::Cells).prove(|view| view.get(Range::System, &epoch_key(number)))?;
    read?;
    let ledger = stepwise_state::ledger_halves(&last.tree().roots());
    let last = Sealed { header: last.header().clone(), seal: seal.clone() };
    Ok(Handover::Epoch { number, last, proof, ledger })
}
