//! The step of `node vouch` that gives the time to a validator which has lost it.

use crate::commands::{PATIENCE, POLL, Premises};
use anyhow::{Context, Result, bail, ensure};
use humantime::format_duration;
use std::time::Duration;
use stepwise_types::{
    api::{TimeDoubt, TimeGuess},
    faults, quorum,
};

/// How long a node that has just started may take to hear the others' clocks.
const HEARING: Duration = Duration::from_secs(5);

const BY_ANOTHER_CLOCK: &str = "Check that against a clock that did not reboot";

/// Has the operator confirm the node's wall clock, by the length of the outage that follows from it. They may have
/// `said` that already. Nobody need confirm a brief outage, which the node takes once a quorum's clocks agree.
pub async fn confirm_outage(home: &impl Premises, said: Option<Duration>) -> Result<()> {
    let start = home.elapsed();
    // The outage goes on while the command waits.
    let said_now = || said.map(|said| said.saturating_add(home.elapsed() - start));
    let is_plain = |guess: &TimeGuess| guess.is_evident() || guess.is_brief() && guess.disagreeing == 0;
    let is_heard = |guess: &TimeGuess| guess.doubt(said_now()).is_none() || said.is_none() && is_plain(guess);
    let Some(guess) = await_guess(home, is_heard).await?.filter(|guess| guess.last_block_ms > 0) else {
        return Ok(());
    };
    let outage = guess.outage().context(
        "this machine's clock is behind the last block. Correct it, and vouch again. If it is right, first run \
         `stepwise node accept-clock`",
    )?;
    let by_clock = format!("by this machine's clock, the chain has stood for {}", format_duration(outage));
    let is_confirmed = match said {
        Some(_) => Some(true),
        None => {
            home.ask_operator(&format!("The time is lost, and {by_clock}. {BY_ANOTHER_CLOCK}. Is it right?"))?
        }
    };
    let doubt = if is_confirmed == Some(false) { Some(TimeDoubt::Denied) } else { guess.doubt(said_now()) };
    match doubt {
        None | Some(TimeDoubt::Alone | TimeDoubt::Unheard)
            if is_plain(&guess) && (doubt.is_some() || is_confirmed.is_none()) =>
        {
            return Ok(());
        }
        Some(doubt) => bail!("{by_clock}, {}", explain(doubt, &guess)),
        None if is_confirmed.is_none() => {
            bail!("{by_clock}. {BY_ANOTHER_CLOCK}, and vouch again with the outage's length as --outage")
        }
        None => {}
    }
    // The question may have stood for long, and the clock may have been set meanwhile.
    let Some(now) = home.time_guess().await? else { return Ok(()) };
    ensure!(
        now.doubt(said_now()).is_none()
            && u128::from(now.time_ms.abs_diff(guess.time_ms)) <= TimeGuess::LEEWAY.as_millis(),
        "the clocks have moved since you were asked: vouch again"
    );
    home.accept_time(now.time_ms)
}

fn explain(doubt: TimeDoubt, guess: &TimeGuess) -> String {
    let TimeGuess { agreeing, disagreeing, validators, .. } = *guess;
    match doubt {
        TimeDoubt::Denied => "which you do not confirm. Correct the clock, and vouch again".to_owned(),
        TimeDoubt::Alone => format!(
            "but only {agreeing} of the validators' clocks say so, and {} must. {disagreeing} say otherwise. Correct \
             the wrong ones, or start more validators, and vouch again",
            faults(validators) + 1
        ),
        TimeDoubt::Unheard => format!(
            "but only {} validators show their clocks, and {} must. Start more of them, and vouch again",
            agreeing + disagreeing,
            quorum(validators)
        ),
        TimeDoubt::Rival(time_ms) => format!(
            "but another validator's clock is {} {}, and your word does not rule that one out. Correct the wrong \
             clocks, and vouch again. If this one is right, you can instead give --outage to the second",
            format_duration(Duration::from_secs(time_ms.abs_diff(guess.time_ms) / 1000)),
            if time_ms < guess.time_ms { "behind it" } else { "ahead of it" }
        ),
    }
}

/// The node's guess, once it `is_heard` or the others have had time to show their clocks. It fails if the node cannot say.
async fn await_guess(
    home: &impl Premises,
    is_heard: impl Fn(&TimeGuess) -> bool,
) -> Result<Option<TimeGuess>> {
    let (start, mut first_answer) = (home.elapsed(), None);
    loop {
        match home.time_guess().await {
            Ok(None) => return Ok(None),
            Ok(Some(guess)) => {
                let since = *first_answer.get_or_insert(home.elapsed());
                if is_heard(&guess) || home.elapsed() > since + HEARING {
                    return Ok(Some(guess));
                }
            }
            Err(error) if home.elapsed() > start + PATIENCE => {
                return Err(error.context(
                    "the node cannot say yet how long the chain has stood, so your word was not given. Vouch again once it \
                     has its state",
                ));
            }
            Err(_) => {}
        }
        home.sleep(((home.elapsed() - start) / 4).clamp(Duration::from_millis(1), POLL)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Custody, Line};
    use std::cell::Cell;
    use stepwise_signer::{Mark, Refusal, WitnessError};

    /// A running node that never gets its state.
    struct Stateless(Cell<Duration>);

    impl Premises for Stateless {
        type Lock = ();

        async fn time_guess(&self) -> Result<Option<TimeGuess>> {
            bail!("the node has no state")
        }
        fn elapsed(&self) -> Duration {
            self.0.get()
        }
        async fn sleep(&self, time: Duration) {
            self.0.set(self.0.get() + time);
        }
        fn custody(&self) -> Result<Custody, WitnessError> {
            unreachable!()
        }
        fn is_running(&self) -> Result<bool> {
            unreachable!()
        }
        fn lock(&self) -> Result<()> {
            unreachable!()
        }
        async fn refusal(&self, _: Option<Mark>) -> Result<Option<Refusal>> {
            unreachable!()
        }
        async fn api(&self, _: Duration) -> Result<impl Line> {
            Err::<stepwise_client::Client, _>(anyhow::anyhow!("it has none"))
        }
        async fn vouch_refusal(&self) -> Result<Option<String>> {
            unreachable!()
        }
        fn accept_time(&self, _: u64) -> Result<()> {
            unreachable!()
        }
        fn ask_operator(&self, _: &str) -> Result<Option<bool>> {
            unreachable!()
        }
        async fn block_time(&self) -> Result<Duration> {
            unreachable!()
        }
    }

    #[tokio::test]
    async fn a_node_without_state_does_not_pass_for_one_that_knows_the_time() {
        let refusal = confirm_outage(&Stateless(Cell::default()), Some(Duration::from_secs(3600))).await;
        assert!(refusal.unwrap_err().to_string().contains("your word was not given"));
    }
}
