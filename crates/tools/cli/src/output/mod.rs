//! What a command prints, and the code with which it exits.

mod exit;
pub mod postings;
pub mod status;
pub mod text;

pub use exit::{Exit, is_retryable, request};

use serde::Serialize;
use serde_json::json;
use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
};

/// With `--json`, stdout holds exactly one document, so an error after a report goes to stderr alone.
static PRINTED: AtomicBool = AtomicBool::new(false);

/// Writes a line to stderr. Unlike `eprintln!` it does not panic on a full disk or a closed pipe.
pub fn note(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Where results go.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
    pub is_step: bool,
}

impl Output {
    /// For a command that runs as a step of another. Its result is only progress.
    pub const STEP: Self = Self { json: false, is_step: true };

    pub fn new(json: bool) -> Self {
        Self { json, is_step: false }
    }

    /// Prints a command's result: `value` as JSON, or `text` for a person.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.is_step {
            note(text);
            return Ok(());
        }
        PRINTED.store(true, Ordering::Relaxed);
        let mut stdout = io::stdout().lock();
        if self.json {
            writeln!(stdout, "{}", serde_json::to_string_pretty(value)?)?;
        } else {
            writeln!(stdout, "{text}")?;
        }
        Ok(())
    }

    /// Prints the result of something that cannot be taken back. A failure to print must not hide that it was done.
    pub fn announce(self, value: &impl Serialize, text: impl Display) {
        if let Err(error) = self.print(value, &text) {
            note(format_args!("{text}\nwarning: cannot print that result: {error}"));
        }
    }

    /// Reports an error and picks the exit code. With `--json`, a node's refusal keeps its fields.
    pub fn fail(self, error: &anyhow::Error) -> ExitCode {
        let (message, request) = (format!("{error:#}"), exit::request(error));
        // A node's words get no lines of their own.
        let lines = message.split(|it| it == '\n' && request.is_none()).map(text::plain);
        note(format_args!("error: {}", Vec::from_iter(lines).join("\n")));
        if self.json && !PRINTED.load(Ordering::Relaxed) {
            let mut document =
                request.and_then(|it| it.problem()).map_or(json!({}), |problem| json!(problem));
            document["error"] = message.into();
            let _ = self.print(&document, "");
        }
        exit::code(error).into()
    }
}
