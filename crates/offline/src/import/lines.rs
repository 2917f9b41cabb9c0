//! Cuts a file into numbered lines of bounded length.

use crate::Error;
use std::io::BufRead;
use stepwise_types::limits::MAX_CALL_BYTES;

/// The longest row. It fits the longest memo with every byte escaped.
pub const MAX_ROW_BYTES: usize = MAX_CALL_BYTES;

/// One line of text.
pub struct Line {
    /// Counted from 1.
    pub number: u64,
    /// Without its ending.
    pub text: String,
    /// LF, CRLF or CR, as the file has it. Empty if the file stops without one.
    pub ending: &'static str,
}

/// The lines of a file.
pub struct Lines<'a> {
    source: Box<dyn BufRead + Send + 'a>,
    number: u64,
    bytes: u64,
}

impl<'a> Lines<'a> {
    pub fn new(source: impl BufRead + Send + 'a) -> Self {
        Self { source: Box::new(source), number: 0, bytes: 0 }
    }

    /// The bytes read so far.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn next(&mut self) -> Result<Option<Line>, Error> {
        self.number += 1;
        let mut bytes = Vec::new();
        let ending = loop {
            let buffer = self.fill()?;
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            let (taken, stop) = (end.unwrap_or(buffer.len()), end.map(|end| buffer[end]));
            bytes.extend_from_slice(&buffer[..taken]);
            self.source.consume(taken + usize::from(stop.is_some()));
            if bytes.len() > MAX_ROW_BYTES {
                return Err(Error::line(self.number, format!("it is longer than {MAX_ROW_BYTES} bytes")));
            }
            match stop {
                Some(b'\n') => break "\n",
                Some(_) if self.fill()?.first() == Some(&b'\n') => {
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
            .map_err(|_| Error::line(self.number, "it is not UTF-8 text; save the file as UTF-8"))?;
        Ok(Some(Line { number: self.number, text, ending }))
    }

    fn fill(&mut self) -> Result<&[u8], Error> {
        self.source.fill_buf().map_err(Error::io("cannot read the rows"))
    }
}
