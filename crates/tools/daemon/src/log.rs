//! The node's log. One thread writes it to stderr, so a reader that stalls holds up nothing else.

use anyhow::Context;
use std::{
    io::{self, IsTerminal, Write},
    mem,
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// The text that may wait for stderr. An event that does not fit is dropped, and counted.
const BACKLOG_BYTES: usize = 4 << 20;

/// How long a process that ends waits for its last words to be read.
pub const LAST_WORDS: Duration = Duration::from_secs(1);

struct Backlog {
    text: Vec<u8>,
    dropped_events: u64,
    is_writing: bool,
}

static BACKLOG: Mutex<Backlog> =
    Mutex::new(Backlog { text: Vec::new(), dropped_events: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

/// Takes each write as one event, and never waits for stderr.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let mut backlog = backlog();
        if backlog.text.len() < BACKLOG_BYTES {
            backlog.text.extend_from_slice(event);
        } else {
            backlog.dropped_events += 1;
        }
        CHANGED.notify_all();
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends `tracing`'s events to stderr, as text or as one JSON object a line.
pub fn start(is_json: bool) -> anyhow::Result<()> {
    let filter = filter(&std::env::var("STEPWISE_LOG").unwrap_or_default())?;
    // The subscriber would report its own errors straight to stderr.
    let log =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Writer).log_internal_errors(false);
    if is_json {
        log.json().flatten_event(true).init();
    } else {
        log.with_ansi(io::stderr().is_terminal()).init();
    }
    thread::Builder::new().name("log".into()).spawn(write_forever)?;
    Ok(())
}

/// Waits until stderr has taken every event so far, for [`LAST_WORDS`] at most.
pub fn flush() {
    drop(CHANGED.wait_timeout_while(backlog(), LAST_WORDS, |it| it.is_writing || !it.text.is_empty()));
}

/// A word that is no level would be read as a target's name, and silence the rest.
fn filter(setting: &str) -> anyhow::Result<EnvFilter> {
    let setting = if setting.is_empty() { "stepwise=info" } else { setting };
    let is_known = setting.split(',').all(|part| part.contains('=') || part.parse::<LevelFilter>().is_ok());
    EnvFilter::try_new(format!("error,{setting}")).ok().filter(|_| is_known).with_context(|| {
        format!("STEPWISE_LOG is {setting:?}; give a level such as `warn`, or a part and its level such as `stepwise=debug`")
    })
}

fn backlog() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_forever() {
    loop {
        let (text, events) = {
            let waiting = CHANGED.wait_while(backlog(), |it| it.text.is_empty());
            let mut backlog = waiting.unwrap_or_else(PoisonError::into_inner);
            backlog.is_writing = true;
            (mem::take(&mut backlog.text), mem::take(&mut backlog.dropped_events))
        };
        if events > 0 {
            tracing::error!(events, "dropped log events, because stderr was not read");
        }
        // A log on a full disk or a closed pipe must not stop the node.
        let _ = io::stderr().write_all(&text);
        backlog().is_writing = false;
        CHANGED.notify_all();
    }
}
