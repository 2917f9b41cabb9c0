//! Leaves the time with a remote witness, and takes it back after a boot.

use super::{Clock, JUMP_MS};
use std::{convert::Infallible, future::pending, sync::atomic::Ordering::Relaxed, time::Duration};
use stepwise_host::{ClockReply, WitnessClock};
use stepwise_lifecycle::clock::{Steady, offset_for};

/// How often the two machines' clocks are compared.
const PERIOD: Duration = Duration::from_secs(10);

/// The pause before a silent witness is asked again.
const RETRY: Duration = Duration::from_millis(200);

/// A reply that took longer, as it does if this process was paused, says too little about the time.
const LONGEST_TRIP: Duration = Duration::from_secs(2);

impl Clock {
    /// Keeps the witness's copy of the steady clock right. Delays can only make the time that comes back late.
    pub async fn share_with(&self, witness: Option<Box<dyn WitnessClock>>) -> Infallible {
        let Some(mut witness) = witness else {
            self.has_asked_witness.store(true, Relaxed);
            return pending().await;
        };
        let (host, mut correction) = (&self.env.host, None);
        loop {
            let (steady, dials) = (self.steady(), self.dials());
            let (sent, correcting) = (host.since_boot(), correction.take());
            let pause = match witness.ask(correcting).await {
                ClockReply::Kept { since_boot_ms, offset_ms } if host.since_boot() - sent <= LONGEST_TRIP => {
                    if let Some(own) = steady.map(|it| offset_for(it.read(dials), since_boot_ms)) {
                        let is_off = offset_ms.is_none_or(|held| held.abs_diff(own) > JUMP_MS);
                        correction = is_off.then_some(own);
                    } else if let Some(time) = offset_ms.map(|it| since_boot_ms.saturating_add_signed(it)) {
                        self.take_from_witness(Steady::at(time, self.dials()));
                    }
                    self.has_asked_witness.store(true, Relaxed);
                    match correction {
                        Some(_) if correcting.is_none() => continue,
                        // Stored, but the next reading of the two clocks differs by the link's jitter.
                        Some(_) if offset_ms != correcting => RETRY,
                        _ => PERIOD,
                    }
                }
                ClockReply::Unable => {
                    self.has_asked_witness.store(true, Relaxed);
                    PERIOD
                }
                _ => RETRY,
            };
            correction = None;
            let end = host.elapsed() + pause;
            while host.elapsed() < end && !has_jumped(steady, self.steady()) {
                host.sleep(self.env.tick()).await;
            }
        }
    }

    fn take_from_witness(&self, kept: Steady) {
        self.steady.lock().get_or_insert_with(|| {
            tracing::info!("took the time from its witness");
            kept
        });
    }
}

fn has_jumped(before: Option<Steady>, now: Option<Steady>) -> bool {
    now.is_some_and(|now| before.is_none_or(|before| before.offset_ms.abs_diff(now.offset_ms) > JUMP_MS))
}
