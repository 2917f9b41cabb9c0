//! What a command prints, and the code with which it exits.

use serde::Serialize;
use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
};

/// With `--json`, stdout holds exactly one document, so an error after a report goes to stderr alone.
static PRINTED: AtomicBool = AtomicBool::new(false);

/// Where results go.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

/// An error with an exit code of its own. Any other error exits with 1, and bad usage with 2.
#[derive(Debug, thiserror::Error)]
pub enum Exit {
    /// The command ran, and what it checks did not hold.
    #[error("{0}")]
    CheckFailed(String),
    /// The same command may work later.
    #[error("{0}")]
    Retryable(String),
    /// A node stopped for safety. Restarting it will not help.
    #[error("{0}")]
    Halted(String),
}

impl Output {
    /// Prints a command's result: `value` as JSON, or `text` for a person.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        PRINTED.store(true, Ordering::Relaxed);
        let mut stdout = io::stdout().lock();
        if self.json {
            writeln!(stdout, "{}", serde_json::to_string_pretty(value)?)?;
        } else {
            writeln!(stdout, "{text}")?;
        }
        Ok(())
    }

    /// Reports an error and picks the exit code.
    pub fn fail(self, error: &anyhow::Error) -> ExitCode {
        let message = format!("{error:#}");
        eprintln!("error: {message}");
        if self.json && !PRINTED.load(Ordering::Relaxed) {
            let _ = self.print(&serde_json::json!({ "error": message }), "");
        }
        ExitCode::from(match error.downcast_ref() {
            Some(Exit::CheckFailed(_)) => 3,
            Some(Exit::Retryable(_)) => 4,
            Some(Exit::Halted(_)) => 5,
            None => 1,
        })
    }
}
