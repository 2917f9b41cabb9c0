//! Stamps log lines with simulated time.

use std::{cell::RefCell, fmt, time::Duration};
use stepwise_host::Host;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

thread_local! {
    /// The host of the run on this thread, and when the run began.
    static CLOCK: RefCell<Option<(Host, Duration)>> = const { RefCell::new(None) };
}

/// A timer for `tracing_subscriber` that gives the seconds since the run began.
pub struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        let now = CLOCK.with_borrow(|clock| clock.as_ref().map(|(host, start)| host.elapsed() - *start));
        write!(writer, "{:8.3}", now.unwrap_or_default().as_secs_f64())
    }
}

/// Lends a run's clock to the log until it is dropped.
pub struct Lent(());

pub fn lend(host: &Host) -> Lent {
    CLOCK.set(Some((host.clone(), host.elapsed())));
    Lent(())
}

impl Drop for Lent {
    fn drop(&mut self) {
        CLOCK.set(None);
    }
}
