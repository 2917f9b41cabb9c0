//! Who votes, and whether this node may stop. Every surface takes both from here.

use crate::{App, reports::views::named};
use std::{collections::BTreeSet, time::Duration};
use stepwise_node::{Health, Staying, Unavailable};
use stepwise_types::{
    Epoch, PublicKey,
    api::{Leave, Voters},
    quorum,
};

/// The validators that do not vote, if this node can tell.
pub struct Absent(Option<BTreeSet<PublicKey>>);

impl Absent {
    pub const UNKNOWN: Self = Self(None);

    pub fn of(app: &App, health: &Health) -> Self {
        let Some(own) = health.identity else { return Self::UNKNOWN };
        let all = BTreeSet::from_iter(health.epoch.validators.iter().map(|it| it.identity));
        let is_quorum =
            |others: &BTreeSet<PublicKey>| all.intersection(others).count() + 1 >= quorum(all.len());
        let (is_linked, is_late) = (is_quorum(&health.connected), is_late(app, health));
        let others = match health.unavailable {
            // One that has just started has links and blocks before it has heard a round of votes.
            None | Some(Unavailable::Stale) if is_quorum(&health.voters) || is_late || !is_linked => {
                &health.voters
            }
            None | Some(Unavailable::Stale | Unavailable::Halted(_)) => return Self::UNKNOWN,
            // Before it takes part it hears no votes. But it cannot catch up without links to a quorum.
            Some(_) if is_late && !is_linked && all.contains(&own) && !app.node.lacks_seat() => {
                &health.connected
            }
            Some(_) => return Self::UNKNOWN,
        };
        let mut absent = &all - others;
        // Without a quorum no validator counts as voting, though this one is not to blame.
        if health.voting || !is_quorum(others) && !app.node.is_rejoining() {
            absent.remove(&own);
        }
        Self(Some(absent))
    }

    pub fn is_known(&self) -> bool {
        self.0.is_some()
    }

    pub fn has(&self, validator: &PublicKey) -> bool {
        self.0.as_ref().is_some_and(|absent| absent.contains(validator))
    }
}

/// Whether no block has come for one and a half block times, and a second.
pub fn is_late(app: &App, health: &Health) -> bool {
    health.since_last_block > Some(app.node.params().block_time() * 3 / 2 + Duration::from_secs(1))
}

/// Whether the peers' answers could lead to a yes.
pub fn is_in_question(app: &App, health: &Health, absent: &Absent) -> bool {
    absent.is_known() || matches!(health.unavailable, Some(Unavailable::Halted(_))) || app.node.lacks_seat()
}

/// How many more of a pending roster may fail. Its newcomers count as voting, since it lapses unless they are ready.
fn spare_of(coming: &Epoch, absent: &[PublicKey]) -> usize {
    let voting = coming.validators.iter().filter(|it| !absent.contains(&it.identity)).count();
    voting.saturating_sub(quorum(coming.validators.len()))
}

/// Who votes, and the verdict of `staying` with its reason.
pub fn with_verdict(
    app: &App,
    health: &Health,
    absent: &Absent,
    staying: Staying,
) -> (Option<Voters>, Leave) {
    let Staying { voters, may_stop, reason } = staying;
    let coming = app.node.serving().ok().and_then(|state| state.system().proposed_epoch());
    let count = |may_stop, is_absent: &dyn Fn(&PublicKey) -> bool| {
        let validators = health.epoch.validators.len();
        let absent = Vec::from_iter(health.epoch.validators.iter().map(|it| it.identity).filter(is_absent));
        let (quorum, voting) = (quorum(validators), validators - absent.len());
        let spare =
            coming.iter().map(|it| spare_of(it, &absent)).fold(voting.saturating_sub(quorum), usize::min);
        let not_voting = named(app, absent.into_iter());
        Voters { validators, quorum, voting, spare, may_stop, not_voting }
    };
    let present = count(false, &|key| absent.has(key));
    let leave = match reason {
        None if health.identity.is_none() => Leave::yes("a follower does not vote"),
        Some(reason) if health.identity.is_none() || is_in_question(app, health, absent) => {
            Leave { may_stop, reason }
        }
        _ if !absent.is_known() => Leave::no("it cannot tell yet who votes"),
        // No block comes, so the validators that are up cannot show that they apply one.
        _ if !may_stop && present.voting < present.quorum => Leave::no(present.to_string()),
        _ => {
            let is_gone = |key: &PublicKey| {
                if Some(*key) == health.identity { absent.has(key) } else { !voters.contains(key) }
            };
            match count(may_stop, &is_gone) {
                staying if may_stop => Leave::yes(staying.to_string()),
                staying => Leave::no(format!(
                    "{staying}. One that has leave to stop, gives no answer, applies no block or lacks links to the \
                     others counts as not voting"
                )),
            }
        }
    };
    (absent.is_known().then(|| count(leave.may_stop, &|key| absent.has(key))), leave)
}
