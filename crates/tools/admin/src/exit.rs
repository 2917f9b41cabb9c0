//! The verdicts that decide a command's exit code.

/// A command's own verdict, where no library's error implies one. Bad usage exits with 2.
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
