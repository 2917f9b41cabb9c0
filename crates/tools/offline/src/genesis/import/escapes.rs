//! Takes the escapes that the user has named out of a memo.

use super::{
    marks::{NULL_MEMO, Spelling, guarded_memo},
    row::shown,
};

/// What the program that wrote a file does to memos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Escape {
    /// Nothing: each memo is meant as it stands
    None,
    /// A backslash before special characters, and \N for no memo, as PostgreSQL and MySQL write
    Backslash,
    /// Entities such as &amp;, and _x000D_ for a line break
    Html,
    /// An apostrophe or a tab before digits and formulas, or ="..." around the text
    Guard,
    /// NULL without quotes for no memo
    Null,
    /// Quotes around memos that need none
    Quotes,
}

/// The memo that `escapes` have turned into `text`. It fails if they cannot have, as in a file from two sources.
pub fn decode(text: &str, spelling: Spelling, escapes: &[Escape]) -> Result<String, String> {
    let unfit = |name| {
        format!(
            "`memo` is {}, which a source with `{name}` escapes cannot have written; if the file is joined from \
             several sources, export them all in one way",
            shown(text).replace(r"\\", r"\")
        )
    };
    let is_null = escapes.contains(&Escape::Null) && spelling == Spelling::Bare && text == NULL_MEMO;
    let mut memo = if is_null { String::new() } else { text.to_owned() };
    if escapes.contains(&Escape::Backslash) {
        memo = without_backslashes(&memo, spelling).ok_or_else(|| unfit("backslash"))?;
    }
    if escapes.contains(&Escape::Html) {
        memo = without_entities(&memo).ok_or_else(|| unfit("html"))?;
    }
    if escapes.contains(&Escape::Guard) {
        let plain = Some(&*memo).filter(|memo| !memo.starts_with('='));
        memo = guarded_memo(&memo).or(plain).ok_or_else(|| unfit("guard"))?.to_owned();
    }
    Ok(memo)
}

/// Nothing if a backslash starts no escape.
pub fn without_backslashes(text: &str, spelling: Spelling) -> Option<String> {
    if spelling == Spelling::Json {
        // The whole row was escaped, so the text is a JSON string's own spelling.
        return serde_json::from_str(&format!("\"{text}\"")).ok();
    }
    if text == r"\N" {
        return Some(String::new());
    }
    let (mut rest, mut memo) = (text.chars(), String::new());
    while let Some(next) = rest.next() {
        memo.push(match next {
            '\\' => match rest.next()? {
                'b' => '\u{8}',
                'f' => '\u{c}',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'v' => '\u{b}',
                '0' => '\0',
                'Z' => '\u{1a}',
                same @ ('\\' | '"' | '\'' | ',' | ';' | '|' | '\t' | '\r' | '\n') => same,
                _ => return None,
            },
            plain => plain,
        });
    }
    Some(memo)
}

/// How spreadsheets write control characters in XML. Some readers decode the entities, and leave these.
pub const CONTROLS: [(&str, &str); 3] = [("_x000D_", "\r"), ("_x000A_", "\n"), ("_x0009_", "\t")];

/// Nothing if the text has a bare `&` or `<`.
pub fn without_entities(text: &str) -> Option<String> {
    let mut parts = Some(text).filter(|text| !text.contains('<'))?.split('&');
    let mut memo = parts.next()?.to_owned();
    for part in parts {
        let (name, rest) = part.split_once(';')?;
        memo.push(match name {
            "amp" => '&',
            "lt" => '<',
            "gt" => '>',
            "quot" => '"',
            "apos" => '\'',
            "nbsp" => '\u{a0}',
            _ => {
                let number = name.strip_prefix('#')?;
                let (digits, radix) = number.strip_prefix(['x', 'X']).map_or((number, 10), |hex| (hex, 16));
                char::from_u32(u32::from_str_radix(digits, radix).ok()?)?
            }
        });
        memo.push_str(rest);
    }
    Some(CONTROLS.iter().fold(memo, |memo, (escape, control)| memo.replace(escape, control)))
}
