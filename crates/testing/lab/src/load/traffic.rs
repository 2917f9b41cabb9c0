//! What a run sends unless it has a script: the module's own typical traffic, or else Marrow's standard one.

use super::{Action, Step, standard::Standard};
use anyhow::{Context, Result, ensure};
use std::{collections::HashSet, time::Duration};
use stepwise_engine::State;
use stepwise_offline::traffic::{Account, OwnTraffic, TRANSFERS_PER_READ, Typical};
use stepwise_types::PublicKey;

/// An endless schedule.
pub enum Traffic {
    /// Marrow's.
    Standard(Box<Standard>),
    /// That which the module describes.
    Own(Box<Own>),
}

/// A module's typical calls, with as many reads as standard traffic has.
pub struct Own {
    traffic: OwnTraffic,
    rate: u64,
    sends: bool,
    calls: u64,
    reads: u64,
}

impl Traffic {
    /// `rate` payments a second among the accounts of `state`. With no `signers`, there are only reads.
    pub fn new(state: &State, signers: Vec<PublicKey>, rate: u64, seed: u64) -> Result<Self> {
        let Some(typical) = Typical::of(state)? else {
            return Ok(Self::Standard(Standard::new(state, signers, rate, seed)?.into()));
        };
        ensure!(rate > 0, "the rate must be above zero");
        let held: HashSet<_> = signers.into_iter().collect();
        let traffic =
            OwnTraffic::over(state, &typical, seed, &|owner| held.is_empty() || held.contains(owner))?
                .context(
                    "the keys own no account, so nothing could be sent; give their owners' keys as --keys",
                )?;
        Ok(Self::Own(Own { traffic, rate, sends: !held.is_empty(), calls: 0, reads: 0 }.into()))
    }

    /// The busiest account.
    pub fn giant(&self) -> &str {
        match self {
            Self::Standard(it) => it.giant(),
            Self::Own(it) => it.traffic.busiest(),
        }
    }

    /// The busiest accounts of Marrow that our keys own, in order.
    pub fn owned(&self) -> &[Account] {
        if let Self::Standard(it) = self { it.owned() } else { &[] }
    }

    /// How the keys at hand limit the traffic, if they do.
    pub fn caveat(&self) -> Option<String> {
        match self {
            Self::Standard(it) => it.caveat(),
            Self::Own(it) => {
                (!it.sends).then(|| "No member's key was given, so the run only reads.".to_owned())
            }
        }
    }

    /// What it is, for a report.
    pub fn describe(&self, rate: u64) -> String {
        match self {
            Self::Standard(_) => format!("Standard traffic at {rate} transfers a second"),
            Self::Own(_) => format!("The module's typical traffic at {rate} calls a second"),
        }
    }
}

impl Iterator for Traffic {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        let own = match self {
            Self::Standard(it) => return it.next(),
            Self::Own(own) => own,
        };
        let read_due = own.reads * TRANSFERS_PER_READ;
        let (due, action) = if own.sends && own.calls <= read_due {
            let (signer, call) = own.traffic.next_call();
            own.calls += 1;
            (own.calls - 1, Action::Call { signer, call })
        } else {
            own.reads += 1;
            (read_due, Action::Read(own.traffic.next_read()))
        };
        Some(Step { after: Duration::from_secs_f64(due as f64 / own.rate as f64), action })
    }
}
