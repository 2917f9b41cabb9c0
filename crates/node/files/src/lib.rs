//! Files and folders as people have them.

mod folder;
mod text;

pub use folder::{contents, require_empty};
pub use text::{Line, LineError, Lines, MAX_FILE_BYTES, decode, read_text};
