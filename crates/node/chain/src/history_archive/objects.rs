//! Where an archive's files are.

use std::{io, ops::Range};

/// How the names of an archive's files begin, in order. A height is padded with zeros.
pub const NAME_STARTS: [&str; 2] = ["0", super::CHAIN_FILE];

/// Named files that are written once and never change. Calls block.
pub trait Objects: Send + Sync {
    /// The names that sort after `after`, in any order. It may leave out those that begin with none of [`NAME_STARTS`].
    fn list(&self, after: &str) -> io::Result<Vec<String>>;

    /// Some bytes of a file, as far as it reaches, and its whole size. A missing one is [`io::ErrorKind::NotFound`].
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<(Vec<u8>, u64)>;

    /// Adds a file durably, whole or not at all. If the name is taken, that is [`io::ErrorKind::AlreadyExists`].
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// What to call the place in messages.
    fn location(&self) -> &str;
}
