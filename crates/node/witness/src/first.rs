//! The first mark, which says that a key has signed nothing on a chain.
//!
//! That is a fact only when the key is made, before its chain has an id. So the machine that makes a key keeps a
//! *ticket* in its memory, and gives one first mark for each chain: to a node there, or over the network.

use crate::{
    Memory,
    memory::Folder,
    slot::{Owner, Slot, Swap, bounds_votes, is_unused},
    unusable,
    wire::{self, Answer, Ask, Claim, Deed},
};
use std::{io, path::Path};
use stepwise_client::Client;
use stepwise_home::Home;
use stepwise_signer::{Mark, WitnessError};
use stepwise_types::{Hash, PublicKey, SecretKey, Signature, encode};

/// The notary's seed, and its appointment.
type Ticket = ([u8; 32], Signature);

fn ticket(identity: PublicKey) -> String {
    format!("ticket-{identity}")
}

/// Releases up to 0.8.0 wrote this file, which has no stamp.
fn plain_ticket(identity: PublicKey) -> String {
    format!("new-{identity}")
}

fn read_ticket(folder: &Folder, identity: PublicKey) -> io::Result<Option<Ticket>> {
    let Some((bytes, stamp)) = folder.read_stamped(&ticket(identity))? else {
        return folder.read(&plain_ticket(identity))?.map(|bytes| borsh::from_slice(&bytes)).transpose();
    };
    let (ticket, written): (Ticket, Hash) = borsh::from_slice(&bytes)?;
    Ok((written == stamp).then_some(ticket))
}

fn write_ticket(folder: &Folder, identity: PublicKey, new: &Ticket) -> io::Result<()> {
    folder.write_stamped(&ticket(identity), None, |stamp| encode(&(new, stamp)))?;
    folder.remove(&plain_ticket(identity))
}

fn has_ticket(memory: &Memory, identity: PublicKey) -> bool {
    memory.with(|folder| read_ticket(folder, identity)).is_ok_and(|it| it.is_some())
}

fn spent(owner: Owner) -> String {
    format!("spent-{owner}")
}

/// Notes that this key has only just been made.
pub fn note_new_key(memory: &Memory, identity: &SecretKey) -> Result<(), WitnessError> {
    // The validator's key will leave this machine, so it appoints another to speak for the ticket.
    let notary = SecretKey::from_seed(rand::random());
    let ticket = (notary.reveal_seed(), Claim::Notary(notary.public()).sign(identity));
    memory.with(|folder| write_ticket(folder, identity.public(), &ticket)).map_err(unusable)
}

/// Gives the first mark for a chain to `run`, unless another has had it. The same run may ask again.
pub(crate) fn spend(memory: &Memory, owner: Owner, run: Hash) -> Result<Option<Deed>, WitnessError> {
    let Some(held) = memory.with(|folder| read_ticket(folder, owner.identity)).map_err(unusable)? else {
        return Ok(None);
    };
    let is_first =
        memory.locked(&plain_ticket(owner.identity), |folder| match folder.read(&spent(owner))? {
            Some(receiver) => Ok(receiver == run.0),
            // A new file, so that a copy of the folder from before this holds no ticket.
            None => write_ticket(folder, owner.identity, &held)
                .and_then(|()| folder.write(&spent(owner), &run.0))
                .map(|()| true),
        });
    let (seed, appointment) = held;
    let notary = SecretKey::from_seed(seed);
    let signature = Claim::Unused { owner, run }.sign(&notary);
    Ok(is_first.map_err(unusable)?.then(|| Deed { notary: notary.public(), appointment, signature }))
}

/// Moves the first mark from the memory that has the ticket to a slot on the same machine, if that is empty.
pub(crate) fn redeem(from: &Memory, owner: Owner, slot: &Slot) -> Result<(), WitnessError> {
    let held = slot.read()?;
    match spend(from, owner, Hash(rand::random()))? {
        Some(_) if !bounds_votes(held.as_ref()) => slot.swap(&Swap::new(held.as_ref(), Some(&Mark::first()))),
        _ => Ok(()),
    }
}

/// Gives the first mark to the user of a new home, if another user of this machine made its keys, in the folder `keys`.
/// It says whether this machine made the keys or holds their mark.
pub fn pass_first_mark(keys: &Path, home: &Home) -> Result<bool, WitnessError> {
    let Some(identity) = home.identity() else { return Ok(false) };
    let owner = Owner { chain_id: home.genesis().chain_id(), identity };
    let maker = Memory::of(keys).map_err(unusable)?;
    let slot = Slot::own(Memory::of(home.dir()).map_err(unusable)?, owner);
    if maker.user() != slot.memory.user() && has_ticket(&maker, identity) {
        redeem(&maker, owner, &slot)?;
    }
    Ok(has_ticket(&slot.memory, identity) || slot.read().is_ok_and(|mark| bounds_votes(mark.as_ref())))
}

/// Returns a first mark to its ticket, if a node on this machine took it and did nothing under it.
fn take_back(memory: &Memory, owner: Owner) -> Result<(), WitnessError> {
    if has_ticket(memory, owner.identity) && Slot::own(memory.clone(), owner).take_if(is_unused)?.is_some() {
        memory.with(|folder| folder.remove(&spent(owner))).map_err(unusable)?;
    }
    Ok(())
}

/// What became of an offer of the first mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Delivery {
    /// The validator has taken it.
    Delivered,
    /// The validator has a mark already.
    NotNeeded,
    /// This machine has none: it did not make the key, has rebooted, or gave the mark to an earlier run.
    Missing,
}

/// Hands the first mark from the machine that made a key to the running validator behind `client`.
pub async fn deliver_first_mark(memory: &Memory, client: &Client) -> Result<Delivery, WitnessError> {
    let greeting = wire::exchange(client, Ask::Greet).await?;
    let Answer::Validator { chain_id, run, lacks_mark } = greeting.answer else {
        return Err(wire::improper(client));
    };
    if !lacks_mark {
        return Ok(Delivery::NotNeeded);
    }
    let owner = Owner { chain_id, identity: greeting.signer };
    take_back(memory, owner)?;
    match spend(memory, owner, run)? {
        Some(deed) => wire::exchange(client, Ask::Found(deed)).await.map(|_| Delivery::Delivered),
        None => Ok(Delivery::Missing),
    }
}
