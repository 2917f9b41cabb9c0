//! What an upgrade has come to, by the audited blocks and not by what the command remembers.

use serde::{Deserialize, Serialize};
use std::fmt;
use stepwise_offline::{Audit, EnactmentKind};
use stepwise_types::{Hash, Height};

/// Starts the problem of an audit that has nothing to check.
const NO_UPGRADE: &str = "no upgrade was enacted";

/// The verdict on one authorized upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "verdict", rename_all = "kebab-case")]
pub enum Outcome {
    /// The audit holds, and nothing has undone the upgrade.
    Passed {
        /// The first block and the module of the last upgrade since, such as a repair.
        followed_by: Option<(Height, Hash)>,
    },
    /// The same, but it began after a no-go, or with nothing to show a go.
    WithoutGo,
    /// The audit holds, but the operators have gone back.
    Undone {
        /// The first block after that.
        height: Height,
    },
    /// The audited blocks show no such upgrade.
    NeverRan,
    /// The audit does not hold.
    Failed,
}

/// New code taking over, as far as the verdict needs it.
#[derive(Clone, Copy)]
struct Change {
    decision: u64,
    height: Height,
    kind: EnactmentKind,
    from: Hash,
    to: Hash,
}

impl Outcome {
    /// That of the upgrade which the decision with this number authorized.
    pub fn of(audit: &Audit, decision: u64, has_go: bool) -> Self {
        let changes = audit.upgrades.iter().map(|it| Change {
            decision: it.authorization.number,
            height: it.height,
            kind: it.kind,
            from: it.replaces,
            to: it.code_hash,
        });
        let finds_none = matches!(&audit.problems[..], [only] if only.starts_with(NO_UPGRADE));
        match Self::among(&Vec::from_iter(changes), decision) {
            _ if !audit.passed && !finds_none => Self::Failed,
            Self::Passed { .. } if !has_go => Self::WithoutGo,
            outcome => outcome,
        }
    }

    fn among(changes: &[Change], decision: u64) -> Self {
        let Some(index) = changes.iter().position(|it| it.decision == decision) else {
            return Self::NeverRan;
        };
        let (own, later) = (changes[index], &changes[index + 1..]);
        // A return undoes the latest migration, and all that followed it.
        let mut later_migrations = 0;
        for change in later {
            later_migrations += i32::from(change.kind == EnactmentKind::Migration);
            later_migrations -= i32::from(change.kind == EnactmentKind::Return);
            if later_migrations < 0 || change.to == own.from {
                return Self::Undone { height: change.height };
            }
        }
        Self::Passed { followed_by: later.last().filter(|it| it.to != own.to).map(|it| (it.height, it.to)) }
    }

    /// Whether the upgrade stands, and was done right.
    pub fn is_pass(self) -> bool {
        matches!(self, Self::Passed { .. })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Passed { followed_by: None } => write!(f, "PASSED"),
            Self::Passed { followed_by: Some((height, module)) } => {
                write!(f, "PASSED, together with module {module}, which has replaced it at height {height}")
            }
            Self::WithoutGo => write!(f, "BEGAN WITHOUT A GO. The audit holds, and the upgrade stands"),
            Self::Undone { height } => {
                write!(f, "UNDONE at height {height}. The audit holds for the upgrade and for the way back")
            }
            Self::NeverRan => write!(f, "NEVER RAN. It was cancelled, or has lapsed"),
            Self::Failed => write!(f, "FAILED its audit"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use EnactmentKind::*;

    #[test]
    fn only_a_way_back_past_the_upgrade_undoes_it() {
        let module = |number: u8| Hash::of(&[number]);
        // Each change leads to the module with that number, from module 0. The first is the one that is judged.
        let outcome = |steps: &[(EnactmentKind, u8)], decision| {
            let change = |(index, &(kind, to)): (usize, &(EnactmentKind, u8))| Change {
                decision: index as u64,
                height: 10 * index as u64,
                kind,
                from: module(index.checked_sub(1).map_or(0, |before| steps[before].1)),
                to: module(to),
            };
            Outcome::among(&Vec::from_iter(steps.iter().enumerate().map(change)), decision)
        };
        let (alone, undone) = (Outcome::Passed { followed_by: None }, |height| Outcome::Undone { height });
        let repaired = Outcome::Passed { followed_by: Some((10, module(2))) };
        for (steps, expected) in [
            (&[(Migration, 1)][..], alone),
            (&[(Migration, 1), (Repair, 2)], repaired),
            (&[(Migration, 1), (Return, 0)], undone(10)),
            (&[(Migration, 1), (Repair, 2), (Return, 0)], undone(20)),
            (&[(Migration, 1), (Return, 0), (Migration, 1)], undone(10)),
            (&[(Migration, 1), (Migration, 2), (Return, 1)], alone),
            (&[(LogicOnly, 1), (LogicOnly, 0)], undone(10)),
            (&[(LogicOnly, 1), (Return, 9)], undone(10)),
        ] {
            assert_eq!(outcome(steps, 0), expected, "{steps:?}");
        }
        assert_eq!(outcome(&[(Migration, 1)], 7), Outcome::NeverRan);
    }
}
