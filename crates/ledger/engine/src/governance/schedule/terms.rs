//! Keeps changes of protocol and block time out of the blocks between an upgrade's decision and its height.
//!
//! Validators try the upgrade and convert the ledger ahead under the rules of those blocks. A repair and a return are
//! urgent and have no trial, so they wait for no change.

use crate::{
    MessageError::{self, Early, Invalid},
    System,
};
use stepwise_types::governance::{Action, Message, Mode, Upgrade};

/// Refuses a message that could change the terms of a decided upgrade.
pub(crate) fn check(system: &System, message: &Message) -> Result<(), MessageError> {
    let pending = system.pending.as_ref().map(|it| it.upgrade);
    let is_urgent = |upgrade: &Upgrade| upgrade.mode == Mode::Return || system.open_migration().is_some();
    let action = match (message, pending) {
        (Message::Raise(_), Some(Upgrade { height, .. })) => {
            return Err(Early(format!("the raise waits for the upgrade at height {height}")));
        }
        // Below protocol 3, a change of protocol is what makes a pending upgrade safe.
        (Message::Approval(approval), _) if system.rules().guards_corrections => &approval.motion.action,
        _ => return Ok(()),
    };
    match (action, pending) {
        (Action::Protocol(_) | Action::BlockTime(_), Some(upgrade))
            if !is_urgent(&upgrade) && action.height() <= Some(upgrade.height) =>
        {
            Err(Invalid(format!(
                "it would change the terms of the upgrade at height {}. Choose a later height, or cancel that first",
                upgrade.height
            )))
        }
        (Action::Upgrade(upgrade), None) if !is_urgent(upgrade) => {
            let changes =
                [system.protocols.pending().map(|it| it.height), system.timing.pending().map(|it| it.height)];
            match changes.into_iter().flatten().filter(|height| *height <= upgrade.height).max() {
                Some(height) => Err(Early(format!(
                    "the upgrade waits for the change of protocol or block time at height {height}. Send it again then, or \
                     cancel that change"
                ))),
                None => Ok(()),
            }
        }
        _ => Ok(()),
    }
}
