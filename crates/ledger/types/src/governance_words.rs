//! Motions in words, as operators read them before they sign.

use crate::{
    Names, PublicKey,
    governance::{Action, Authorization, Ceiling, ChangeKind, Mode},
};
use std::fmt;

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.in_words(&Names::default()))
    }
}

impl Action {
    /// What it does. Each key stands in full, followed by its name if it has one.
    pub fn in_words(&self, names: &Names) -> String {
        let named =
            |key: &PublicKey| names.0.get(key).map_or(key.to_string(), |name| format!("{key} ({name})"));
        let list = |keys: &[PublicKey]| keys.iter().map(named).collect::<Vec<_>>().join(", ");
        match self {
            Self::Upgrade(terms) => format!(
                "{} code {} from height {}, with layout {} and {}{}{}",
                match terms.mode {
                    Mode::Final => "run",
                    Mode::Provisional => "provisionally run",
                    Mode::Return => "return to",
                },
                terms.code_hash,
                terms.height,
                terms.layout,
                terms.ceiling,
                terms.replaces.map(|old| format!(", in place of code {old}")).unwrap_or_default(),
                if terms.skip_trial { ", EVEN IF IT FAILS THE VALIDATORS' TRIAL" } else { "" }
            ),
            Self::Confirm(height) => {
                format!("confirm the upgrade of height {height}, and give up the way back")
            }
            Self::Cancel => "cancel the latest pending change".to_owned(),
            Self::Withdraw(target) => format!("cancel {target}"),
            Self::Protocol(terms) => format!(
                "run {} from height {}{}",
                terms.protocol,
                terms.height,
                if terms.leave_behind { ", EVEN IF THAT STOPS VALIDATORS ON OLDER RELEASES" } else { "" }
            ),
            Self::Roster(change) => {
                let joining = change
                    .add_validators
                    .iter()
                    .map(|it| format!("{} at {}", named(&it.validator.identity), it.address));
                let parts = [
                    ("remove the validators", list(&change.remove_validators)),
                    ("add the validators", Vec::from_iter(joining).join(", ")),
                    ("remove the operators", list(&change.remove_operators)),
                    ("add the operators", list(&change.add_operators)),
                ];
                let parts = parts
                    .iter()
                    .filter(|(_, keys)| !keys.is_empty())
                    .map(|(verb, keys)| format!("{verb} {keys}"));
                format!("from height {}, {}", change.height, Vec::from_iter(parts).join("; "))
            }
            Self::BlockTime(terms) => {
                format!("make a block every {} ms from height {}", terms.block_time_ms, terms.height)
            }
            Self::Capacity(terms) => {
                format!("size blocks for {} transfers a second from height {}", terms.capacity, terms.height)
            }
            Self::Hold(None) => "suspend all calls".to_owned(),
            Self::Hold(Some(kind)) => format!("suspend the calls of kind {kind}"),
            Self::Lift(None) => "lift every suspension of calls".to_owned(),
            Self::Lift(Some(kind)) => format!("lift the suspension of calls of kind {kind}"),
            Self::Correct(terms) => format!(
                "correct the migration of height {} as code {} converts, by the {} calls with root {}",
                terms.enactment_height, terms.code_hash, terms.calls, terms.root
            ),
            Self::BeginCorrection => "list the records that calls write, for a correction".to_owned(),
            Self::StopCorrection => "stop the correction".to_owned(),
            Self::Pause => "pause the sweep".to_owned(),
            Self::Resume => "resume the sweep".to_owned(),
            Self::Pace(pace) => format!("sweep with {pace}"),
            Self::BlockWeight(weight) => format!("limit a block's weight to {weight}"),
            Self::AddMembers(keys) => format!("add the members {}", list(keys)),
            Self::RemoveMembers(keys) => format!("remove the members {}", list(keys)),
            Self::MemberKeys(terms) if terms.keys.is_empty() => {
                format!("revoke every key of the member {}", terms.member)
            }
            Self::MemberKeys(terms) => {
                let keys = list(&Vec::from_iter(terms.keys.iter().copied()));
                format!("let only these keys sign for the member {}: {keys}", terms.member)
            }
            Self::Call(call) => format!("run this call as the operators: {call}"),
        }
    }
}

impl fmt::Display for crate::correction::Correcting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} calls have run", self.done(), self.terms.calls)?;
        if self.is_stopped {
            formatter.write_str("; the operators have stopped it")?;
        }
        self.failure
            .iter()
            .try_for_each(|it| write!(formatter, "; call {} FAILED: {:?}", it.index, it.reason))
    }
}

impl fmt::Display for Authorization {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let change = match self.change {
            ChangeKind::Upgrade => "upgrade",
            ChangeKind::Protocol => "change of protocol",
            ChangeKind::BlockTime => "change of block time",
            ChangeKind::Capacity => "change of capacity",
            ChangeKind::Roster => "change of roster",
        };
        write!(formatter, "the {change} that decision {} authorized", self.decision)
    }
}

impl fmt::Display for Ceiling {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match (self.items, self.steps) {
            (None, None) => "no ceiling but the block's weight".to_owned(),
            (Some(items), None) => format!("at most {items} items a block"),
            (None, Some(steps)) => format!("at most {steps} steps a block"),
            (Some(items), Some(steps)) => format!("at most {items} items and {steps} steps a block"),
        })
    }
}
