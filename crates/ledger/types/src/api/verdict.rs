//! The go or no-go for a pending upgrade. `stepwise upgrade ready` and the dashboard both show this.

use super::{PendingUpgrade, ReadyState, Stage, TrialCoverage};
use crate::governance::Mode;
use serde::Serialize;
use utoipa::ToSchema;

/// What one check, or all of them, say of going on. The gravest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Signal {
    /// Too few validators are ready.
    NoGo,
    /// Enough are ready, but the operators should read a warning before they let it go ahead.
    Caution,
    /// Nothing speaks against it.
    Go,
}

/// One reason for a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct VerdictReason {
    /// What it means for the upgrade.
    pub signal: Signal,
    /// The facts.
    pub detail: String,
    /// What to do, unless the signal is `go`.
    pub next_step: Option<&'static str>,
}

/// Whether the operators should let the pending upgrade go ahead, as one node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Verdict {
    /// The gravest of the reasons' signals.
    pub signal: Signal,
    /// The same in a word.
    pub headline: &'static str,
    /// What the chain does if nobody acts.
    pub outlook: String,
    /// Every check, the gravest first.
    pub reasons: Vec<VerdictReason>,
}

const CURE_OR_CANCEL: &str =
    "Have the cause cured, or withdraw the upgrade with `stepwise upgrade cancel --change upgrade`.";

fn go(detail: impl Into<String>) -> VerdictReason {
    VerdictReason { signal: Signal::Go, detail: detail.into(), next_step: None }
}

impl Signal {
    fn because(self, detail: impl Into<String>, next_step: &'static str) -> VerdictReason {
        VerdictReason { signal: self, detail: detail.into(), next_step: Some(next_step) }
    }
}

impl PendingUpgrade {
    /// Judges it. It is a no-go unless a quorum is ready, and `at_least` so many validators.
    pub fn verdict(&self, at_least: Option<usize>) -> Verdict {
        let mut reasons = Vec::new();
        if self.stage == Stage::Authorized {
            let upload = "Send it with `stepwise upgrade upload --code FILE`.";
            reasons.push(Signal::NoGo.because("The module is not on chain.", upload));
        } else {
            reasons.push(self.judge_count(at_least));
            reasons.extend(self.judge_obstacles().into_iter().chain(self.judge_findings()));
            reasons.extend(self.judge_coverage());
        }
        reasons.sort_by_key(|reason| reason.signal);
        let signal = reasons.first().map_or(Signal::NoGo, |gravest| gravest.signal);
        let headline = match signal {
            Signal::NoGo => "No-go",
            Signal::Caution => "Caution",
            Signal::Go => "Go",
        };
        let (height, lock_height) = (self.terms.height, self.lock_height);
        let outlook = match self.stage {
            Stage::Authorized | Stage::CodeStored => {
                format!("As things stand it lapses at height {lock_height}, and nothing changes.")
            }
            Stage::Ready => {
                format!("It starts at height {height}, unless it is cancelled by height {lock_height}.")
            }
            Stage::LockedIn => format!("It starts at height {height}, and can no longer be cancelled."),
        };
        Verdict { signal, headline, outlook, reasons }
    }

    /// A warning whose remedy holds only until the lock height.
    fn caution(&self, detail: impl Into<String>, remedy: &'static str) -> VerdictReason {
        let too_late = "It is locked in, so keep a quorum of operators at hand for a return or a repair.";
        Signal::Caution.because(detail, if self.stage == Stage::LockedIn { too_late } else { remedy })
    }

    fn judge_count(&self, at_least: Option<usize>) -> VerdictReason {
        let (ready, needed) = (self.ready_now(), self.needed.max(at_least.unwrap_or(0)));
        let all = self.validators.len().saturating_add(self.unlisted);
        let count = format!("{ready} of {all} validators are ready, and {needed} must be.");
        let call = "Validators report once their trial is complete. Call the operators of those that do not.";
        if ready < needed && all - self.blocked().count() < needed {
            Signal::NoGo.because(count, CURE_OR_CANCEL)
        } else if ready < needed {
            Signal::NoGo.because(count, call)
        } else if self.down.is_none() {
            let detail = format!("{count} This node cannot tell whether any of them is down.");
            Signal::Caution.because(detail, "Ask a validator that votes.")
        } else if ready == self.needed && ready < all {
            Signal::Caution
                .because(format!("{count} That leaves no margin."), "Call the operators of the others.")
        } else {
            go(count)
        }
    }

    fn blocked(&self) -> impl Iterator<Item = &super::ValidatorReadiness> {
        self.validators.iter().filter(|it| it.state() == ReadyState::Blocked)
    }

    fn judge_obstacles(&self) -> Option<VerdictReason> {
        let mut blocked = self.blocked();
        let first = blocked.next()?;
        let who = match blocked.count() {
            0 => first.name.clone(),
            more => format!("{} and {more} more are not ready. The first", first.name),
        };
        Some(self.caution(
            format!("{who} reports: {}", first.obstacle.as_deref().unwrap_or_default()),
            CURE_OR_CANCEL,
        ))
    }

    fn judge_findings(&self) -> Option<VerdictReason> {
        let detail = match self.trial.as_ref().and_then(|trial| trial.findings.first()) {
            Some(finding) => format!("This node's trial failed on {finding}"),
            None => {
                let finder = self.validators.iter().find(|it| it.trial.is_some_and(|it| it.findings > 0))?;
                format!("The trial of {} has a finding, which its own node shows.", finder.name)
            }
        };
        Some(self.caution(detail, "Show it to the module's author. Unless it is meant, cancel the upgrade."))
    }

    fn judge_coverage(&self) -> Vec<VerdictReason> {
        if self.terms.skip_trial {
            let detail = "It skips the validators' trial, so a ready validator has not shown that it works.";
            return vec![self.caution(detail, "Unless that is meant, cancel it and propose it again.")];
        } else if self.terms.mode == Mode::Return {
            return vec![go("A return does not wait for its trial.")];
        }
        // A follower hears of no trial but its own.
        let told = Vec::from_iter(self.validators.iter().filter_map(|it| it.trial));
        let known = told.iter().chain(self.trial.as_ref().map(|own| &own.coverage));
        let Some(&TrialCoverage { calls, blocks, compares, .. }) = known.max_by_key(|it| it.calls) else {
            if self.blocked().next().is_some() {
                // No trial begins after the short check has failed.
                return Vec::new();
            }
            let remedy = "Wait for it. A repair gets none, so for that rely on `stepwise rehearse`.";
            return vec![self.caution("No full trial has begun.", remedy)];
        };
        let complete = told.iter().filter(|it| it.complete).count();
        let items = format!("Validators known to have tried every item: {complete}.");
        let items = match complete >= self.needed {
            true => go(items),
            false if self.down.is_none() => Signal::Caution.because(
                "This node does not hear what the validators have tried.",
                "Ask a validator that votes.",
            ),
            false if complete + self.down.unwrap_or(0) >= self.needed => {
                self.caution(items, "Bring back the ready validators that are down.")
            }
            false => self
                .caution(items, "Wait for their trials. If the notice is too short, propose a later height."),
        };
        let shadow = match (compares, calls) {
            (false, _) => self.caution(
                "A module has no schema, so the trial stops only an upgrade that fails to convert an item.",
                "Rely on `stepwise rehearse` for the rest.",
            ),
            (true, 0) => self.caution(
                "The shadow run has compared no calls.",
                "Let members' payments run before the lock height.",
            ),
            (true, _) => go(format!("The longest shadow run has compared {calls} calls in {blocks} blocks.")),
        };
        [items, shadow].into_iter().chain(self.judge_gaps(&told)).collect()
    }

    /// One call that shows a difference stops the upgrade only if so many have compared it that no quorum is left.
    fn judge_gaps(&self, told: &[TrialCoverage]) -> Option<VerdictReason> {
        let enough = (self.validators.len().saturating_add(self.unlisted) + 1).saturating_sub(self.needed);
        let (thorough, gapped): (Vec<&TrialCoverage>, Vec<_>) =
            told.iter().partition(|it| it.has_every_call());
        let best = gapped.into_iter().min_by_key(|it| (it.skipped_blocks, it.uncompared_calls))?;
        let detail = format!(
            "Validators that have compared every call: {}, and it takes {enough} to stop the upgrade. The best of the \
             others has left out {} calls and {} blocks.",
            thorough.len(),
            best.uncompared_calls,
            best.skipped_blocks
        );
        let remedy =
            "Compare those with `stepwise rehearse --recorded`, on a snapshot from before the upload.";
        (thorough.len() < enough).then(|| self.caution(detail, remedy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{api::ValidatorReadiness, governance::Upgrade};

    fn signal_after(at_least: Option<usize>, change: impl FnOnce(&mut PendingUpgrade)) -> Signal {
        verdict_after(at_least, change).signal
    }

    fn verdict_after(at_least: Option<usize>, change: impl FnOnce(&mut PendingUpgrade)) -> Verdict {
        let report = ValidatorReadiness {
            identity: Default::default(),
            name: String::new(),
            ready: true,
            obstacle: None,
            state: None,
            trial: Some(TrialCoverage { complete: true, compares: true, calls: 9, ..Default::default() }),
            tried: None,
        };
        let mut upgrade = PendingUpgrade {
            sequence: 0,
            approvals: None,
            summary: String::new(),
            readiness: String::new(),
            terms: Upgrade::new(Default::default(), 9, 2),
            stage: Stage::Ready,
            lock_height: 7,
            ready: 7,
            down: Some(0),
            needed: 5,
            validators: vec![report; 7],
            unlisted: 0,
            trial: None,
        };
        change(&mut upgrade);
        upgrade.verdict(at_least)
    }

    #[test]
    fn nobody_is_told_to_wait_for_the_trial_of_a_validator_that_is_down() {
        let verdict = verdict_after(None, |upgrade| {
            upgrade.down = Some(3);
            upgrade.validators[..3]
                .iter_mut()
                .for_each(|it| (it.state, it.trial) = (Some(ReadyState::Down), None));
        });
        let advice = String::from_iter(verdict.reasons.into_iter().filter_map(|it| it.next_step));
        assert!(advice.contains("that are down") && !advice.contains("Wait for their trials"), "{advice}");
    }

    #[test]
    fn nobody_is_told_to_wait_for_a_module_that_all_have_refused() {
        let verdict = verdict_after(None, |upgrade| {
            (upgrade.stage, upgrade.ready) = (Stage::CodeStored, 0);
            upgrade
                .validators
                .iter_mut()
                .for_each(|it| (it.state, it.trial) = (Some(ReadyState::Blocked), None));
        });
        assert_eq!(verdict.signal, Signal::NoGo);
        assert!(verdict.reasons.iter().all(|it| it.next_step == Some(CURE_OR_CANCEL)), "{verdict:?}");
    }

    #[test]
    fn it_is_a_go_only_if_enough_validators_to_stop_it_have_compared_every_call() {
        let gaps: [fn(&mut TrialCoverage); 2] = [|it| it.skipped_blocks = 1, |it| it.uncompared_calls = 1];
        for gap in gaps {
            let signals = [4, 5].map(|count| {
                signal_after(None, |it| {
                    it.validators[..count].iter_mut().flat_map(|it| &mut it.trial).for_each(gap)
                })
            });
            assert_eq!(signals, [Signal::Go, Signal::Caution]);
        }
    }

    #[test]
    fn the_facts_before_a_trial_name_no_repair() {
        let verdict = verdict_after(None, |it| it.validators.iter_mut().for_each(|it| it.trial = None));
        assert_eq!(verdict.reasons[0].detail, "No full trial has begun.");
    }

    #[test]
    fn it_is_a_no_go_without_the_count_and_a_go_only_without_a_warning() {
        assert_eq!(signal_after(None, |it| it.down = Some(1)), Signal::Go);
        assert_eq!(signal_after(Some(7), |it| it.down = Some(1)), Signal::NoGo);
        assert_eq!(signal_after(None, |it| it.down = Some(3)), Signal::NoGo);
        fn trials(upgrade: &mut PendingUpgrade) -> impl Iterator<Item = &mut TrialCoverage> {
            upgrade.validators.iter_mut().flat_map(|it| &mut it.trial)
        }
        let warnings: [fn(&mut PendingUpgrade); 9] = [
            |it| it.down = Some(2),
            |it| it.down = None,
            |it| it.terms.skip_trial = true,
            |it| it.validators[6].state = Some(ReadyState::Blocked),
            |it| it.validators.iter_mut().for_each(|it| it.trial = None),
            |it| trials(it).skip(6).for_each(|it| it.findings = 1),
            |it| trials(it).take(3).for_each(|it| it.complete = false),
            |it| trials(it).for_each(|it| it.calls = 0),
            |it| trials(it).for_each(|it| it.compares = false),
        ];
        assert_eq!(warnings.map(|change| signal_after(None, change)), [Signal::Caution; 9]);
    }
}
