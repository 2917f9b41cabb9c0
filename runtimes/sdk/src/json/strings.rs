//! JSON strings, in both directions.

use crate::{Result, require};
use alloc::{borrow::Cow, string::String};

/// How many bytes at the start of `text` stand for themselves inside a string.
#[inline]
fn plain_length(text: &str) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let has_byte_below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word;
    let mut length = 0;
    // Eight bytes at a time. The lowest flag is always right, though a borrow may set higher ones.
    for chunk in text.as_bytes().as_chunks().0 {
        let word = u64::from_le_bytes(*chunk);
        let [quotes, backslashes] = [b'"', b'\\'].map(|byte| word ^ (ONES * u64::from(byte)));
        let flags = has_byte_below(word, 0x20) | has_byte_below(quotes, 1) | has_byte_below(backslashes, 1);
        match flags & (ONES << 7) {
            0 => length += 8,
            flags => return length + flags.trailing_zeros() as usize / 8,
        }
    }
    let rest = &text.as_bytes()[length..];
    length + rest.iter().take_while(|&&byte| byte >= 0x20 && byte != b'"' && byte != b'\\').count()
}

/// Reads from just after a string's opening quote to just after its closing one.
pub(super) fn read<'a>(rest: &mut &'a str) -> Result<Cow<'a, str>> {
    let mut unescaped = String::new();
    loop {
        let (plain, after) = rest.split_at(plain_length(rest));
        if let Some(after) = after.strip_prefix('"') {
            *rest = after;
            return Ok(if unescaped.is_empty() { plain.into() } else { (unescaped + plain).into() });
        }
        require(!after.is_empty(), "a string has no end")?;
        require(after.starts_with('\\'), "a control character must be escaped")?;
        unescaped.push_str(plain);
        *rest = after;
        while let Some(mut escape) = rest.strip_prefix('\\') {
            unescaped.push(read_escape(&mut escape).ok_or("invalid escape in a string")?);
            *rest = escape;
        }
    }
}

/// Reads what follows a backslash. Half of a surrogate pair is not a character.
fn read_escape(rest: &mut &str) -> Option<char> {
    let (letter, after) = rest.split_at_checked(1)?;
    *rest = after;
    match letter.as_bytes()[0] {
        letter @ (b'"' | b'\\' | b'/') => Some(letter.into()),
        b'b' => Some('\x08'),
        b'f' => Some('\x0c'),
        b'n' => Some('\n'),
        b'r' => Some('\r'),
        b't' => Some('\t'),
        b'u' => match read_unit(rest)? {
            high @ 0xd800..0xdc00 => {
                *rest = rest.strip_prefix("\\u")?;
                char::decode_utf16([high, read_unit(rest)?]).next()?.ok()
            }
            unit => char::from_u32(unit.into()),
        },
        _ => None,
    }
}

fn read_unit(rest: &mut &str) -> Option<u16> {
    let (digits, after) = rest.split_at_checked(4)?;
    *rest = after;
    digits.bytes().try_fold(0, |unit, digit| Some(unit << 4 | char::from(digit).to_digit(16)? as u16))
}

/// Appends `text` with the escapes that JSON needs, and no others.
pub(super) fn escape(mut text: &str, out: &mut String) {
    loop {
        let (plain, after) = text.split_at(plain_length(text));
        out.push_str(plain);
        let Some(&byte) = after.as_bytes().first() else { return };
        out.push('\\');
        match byte {
            b'"' | b'\\' => out.push(byte.into()),
            b'\x08' => out.push('b'),
            b'\x0c' => out.push('f'),
            b'\n' => out.push('n'),
            b'\r' => out.push('r'),
            b'\t' => out.push('t'),
            _ => {
                out.push_str(if byte < 16 { "u000" } else { "u001" });
                out.push(b"0123456789abcdef"[usize::from(byte & 15)].into());
            }
        }
        text = &after[1..];
    }
}
