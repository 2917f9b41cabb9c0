//! Doubles a schedule's traffic for a while.

use super::Step;
use std::time::Duration;

/// Plays `steps` twice as fast for `length`, from the first one that is drawn once `has_begun` holds.
pub fn with_payday(
    steps: impl Iterator<Item = Step>,
    length: Duration,
    mut has_begun: impl FnMut() -> bool,
) -> impl Iterator<Item = Step> {
    let mut start = None;
    steps.map(move |Step { after, action }| {
        start = start.or_else(|| has_begun().then_some(after));
        let gained = (after.saturating_sub(start.unwrap_or(after)) / 2).min(length);
        Step { after: after - gained, action }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Action;

    #[test]
    fn traffic_doubles_once_and_then_keeps_its_usual_rate() {
        let steps = (0..9).map(|it| Step { after: Duration::from_secs(2 * it), action: Action::Settle });
        let mut signs = [false, false].into_iter();
        let played = with_payday(steps, Duration::from_secs(3), || signs.next().unwrap_or(true));
        assert_eq!(Vec::from_iter(played.map(|it| it.after.as_secs())), [0, 2, 4, 5, 6, 7, 9, 11, 13]);
    }
}
