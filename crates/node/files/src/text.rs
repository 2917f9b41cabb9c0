//! Text files as people save them: UTF-8, or UTF-16 with a byte order mark, and any line ending.

use encoding_rs_io::DecodeReaderBytesBuilder;
use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

/// The largest file that is read whole. A genesis document with two million members fits.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// Why a line could not be read.
#[derive(Debug, thiserror::Error)]
pub enum LineError {
    /// The line with this number is unusable.
    #[error("line {0}: {1}")]
    Unusable(u64, String),
    /// The file could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A whole file's text, with LF for every line ending. A file past `max_bytes` is refused unread.
pub fn read_text(path: &Path, max_bytes: usize) -> io::Result<String> {
    let read = || {
        let file = File::open(path)?;
        if file.metadata()?.len() > max_bytes as u64 {
            return Err(too_large(max_bytes));
        }
        decode(file, max_bytes)
    };
    read().map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
}

/// The same for any source. Its errors name no file.
pub fn decode(source: impl Read + Send, max_bytes: usize) -> io::Result<String> {
    let (mut lines, mut text) = (Lines::new(source, max_bytes).map_err(io::Error::other)?, String::new());
    while let Some(line) = lines.next_line().map_err(io::Error::other)? {
        text.extend([&line.text, "\n"]);
        if lines.bytes() > max_bytes as u64 {
            return Err(too_large(max_bytes));
        }
    }
    Ok(text)
}

fn too_large(max_bytes: usize) -> io::Error {
    io::Error::other(format!("it is larger than the limit of {max_bytes} bytes"))
}

/// One line of text.
pub struct Line {
    /// Counted from 1.
    pub number: u64,
    /// Without its ending.
    pub text: String,
    /// LF, CRLF or CR, as the file has it. Empty if the file stops without one.
    pub ending: &'static str,
}

/// The numbered lines of a file, each of bounded length.
pub struct Lines<'a> {
    source: Box<dyn BufRead + Send + 'a>,
    is_utf16: bool,
    max_bytes: usize,
    number: u64,
    bytes: u64,
}

impl<'a> Lines<'a> {
    /// Refuses a line of more than `max_bytes` as soon as it has read that many.
    pub fn new(mut source: impl Read + Send + 'a, max_bytes: usize) -> Result<Self, LineError> {
        let mut start = Vec::new();
        source.by_ref().take(4).read_to_end(&mut start)?;
        let refuse = |cause: &str| Err(LineError::Unusable(1, cause.to_owned()));
        let is_utf16 = match start[..] {
            [b'P', b'K', 3, 4] | [0xd0, 0xcf, 0x11, 0xe0] => {
                return refuse("this is a workbook or an archive; save it as CSV or text, in UTF-8");
            }
            [0, ..] | [_, 0, ..] | [0xff, 0xfe, 0, 0] => {
                return refuse(
                    "this is not text, or is UTF-32, or UTF-16 without a byte order mark; save it as UTF-8",
                );
            }
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => true,
            _ => false,
        };
        let whole = io::Cursor::new(start).chain(source);
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(whole);
        let source = Box::new(BufReader::with_capacity(64 << 10, text));
        Ok(Self { source, is_utf16, max_bytes, number: 0, bytes: 0 })
    }

    /// The bytes read so far.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The next line, if there is one.
    pub fn next_line(&mut self) -> Result<Option<Line>, LineError> {
        self.number += 1;
        let mut bytes = Vec::new();
        let ending = loop {
            let buffer = self.source.fill_buf()?;
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            let (taken, stop) = (end.unwrap_or(buffer.len()), end.map(|end| buffer[end]));
            bytes.extend_from_slice(&buffer[..taken]);
            self.source.consume(taken + usize::from(stop.is_some()));
            if bytes.len() > self.max_bytes {
                return Err(self.unusable(format!("it is longer than {} bytes", self.max_bytes)));
            }
            match stop {
                Some(b'\n') => break "\n",
                Some(_) if self.source.fill_buf()?.first() == Some(&b'\n') => {
                    self.source.consume(1);
                    break "\r\n";
                }
                Some(_) => break "\r",
                None if taken > 0 => {}
                None if bytes.is_empty() => return Ok(None),
                None => break "",
            }
        };
        self.bytes += (bytes.len() + ending.len()) as u64;
        let text = String::from_utf8(bytes)
            .map_err(|_| self.unusable("it is not UTF-8 text; save the file as UTF-8"))?;
        // The decoder puts this in place of anything malformed, which would change or merge ids.
        if self.is_utf16 && text.contains(char::REPLACEMENT_CHARACTER) {
            return Err(
                self.unusable("it is damaged UTF-16, or holds U+FFFD; check it and save the file as UTF-8")
            );
        }
        Ok(Some(Line { number: self.number, text, ending }))
    }

    fn unusable(&self, cause: impl Into<String>) -> LineError {
        LineError::Unusable(self.number, cause.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Result<String, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_text(file.path(), 64).map_err(|error| error.to_string())
    }

    fn utf16(units: impl IntoIterator<Item = u16>) -> Vec<u8> {
        units.into_iter().flat_map(u16::to_le_bytes).collect()
    }

    #[test]
    fn every_usual_encoding_gives_the_same_text() {
        let marked = "\u{feff}é\r\n🦀";
        let big_endian = utf16(marked.encode_utf16().map(u16::swap_bytes));
        for bytes in ["é\r🦀\n".into(), marked.into(), utf16(marked.encode_utf16()), big_endian] {
            assert_eq!(read(&bytes).unwrap(), "é\n🦀\n");
        }
    }

    #[test]
    fn what_would_be_misread_is_refused_by_name() {
        let cases = [
            (utf16([0xfeff, 10, 0xd800, 97]), "line 2: it is damaged UTF-16"),
            (utf16([0xfeff, 97, 98])[..5].to_vec(), "line 1: it is damaged UTF-16"),
            (utf16("ab".encode_utf16()), "without a byte order mark"),
            (b"a\nM\xfcller".to_vec(), "line 2: it is not UTF-8"),
            (b"PK\x03\x04".to_vec(), "a workbook"),
            (vec![b'a'; 65], "larger than the limit"),
        ];
        for (bytes, cause) in cases {
            assert!(read(&bytes).unwrap_err().contains(cause), "{cause}");
        }
        let endless = Lines::new(io::repeat(b'a'), 64).unwrap().next_line().map(|_| ());
        assert_eq!(endless.unwrap_err().to_string(), "line 1: it is longer than 64 bytes");
    }
}
