//! Finds the last block in which a call may have changed an owner without a record in the state.
//!
//! Protocol 4 lists no such call. Protocol 5 overlooks a payment that changes few bytes of a header, and every call in a
//! block of a correction. Only the operators' calls run in those.

use super::modules::Conduct;
use stepwise_engine::{Fault, State};
use stepwise_types::{Height, correction::CorrectedHeader, governance::Action};

/// A module that may have run from a block on.
pub struct Reign {
    pub from: Height,
    pub conduct: Conduct,
    /// Whether it surely did, and so ended the reigns before it.
    pub is_sure: bool,
}

/// That block, on a chain whose modules before protocol 6 had these `reigns`, in order.
pub fn last_unlisted(state: &State, reigns: &[Reign]) -> Result<Option<Height>, Fault> {
    let Some(end_of_5) = state.last_block_under(|it| it.commits_postings && !it.checks_owners)? else {
        return Ok(None);
    };
    let end_of_4 = state.last_block_under(|it| !it.lists_changes_of_owner)?.unwrap_or(0);
    let (mut last, mut foreign) = (None, Vec::new());
    for (index, reign) in reigns.iter().enumerate().filter(|(_, it)| it.conduct != Conduct::KeepsOwners) {
        let end = reigns[index + 1..].iter().find(|it| it.is_sure).map_or(end_of_5, |next| next.from - 1);
        let unlisted = end.min(if reign.conduct == Conduct::StoresOneKey { end_of_4 } else { end_of_5 });
        last = last.max((reign.from <= unlisted && state.has_postings_at(unlisted)).then_some(unlisted));
        foreign.push(reign.from..=end);
    }

    let mut follows_correction = false;
    for number in 0..state.system().ballots.sequence {
        let Some(decision) = state.decision(number)?.filter(|it| it.refusal.is_none()) else { continue };
        let height = decision.height;
        match decision.motion.action {
            _ if height > end_of_5 => break,
            Action::Correct(_) => follows_correction = true,
            Action::Call(call)
                if state.has_postings_at(height) && (height <= end_of_4 || follows_correction) =>
            {
                let is_foreign = foreign.iter().any(|blocks| blocks.contains(&height));
                last = last.max((is_foreign || !CorrectedHeader::all_in(&call).is_empty()).then_some(height));
            }
            _ => {}
        }
    }
    Ok(last)
}
