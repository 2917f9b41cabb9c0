//! Finds what another program may have added to ids and memos: its escapes and its guards.
//!
//! One value cannot show whether `C:\new` is a path or holds a line break. A file often can, since a program that
//! escapes does so everywhere. So each convention has a sign and a disproof, and a file that has the sign and no
//! disproof is in doubt. No disproof clears an id: the file may be joined from two sources, and an id can never be
//! renamed. Nothing is ever decoded.

use super::{
    ImportOptions,
    row::{Field, shown},
};
use std::collections::{BTreeMap, BTreeSet};

/// What PostgreSQL and MySQL write after a backslash, besides a quote, a delimiter and a line break.
const ESCAPE_LETTERS: &str = "\\bfnrtv0NZ";

const ENTITIES: [&str; 7] = ["&amp;", "&lt;", "&gt;", "&quot;", "&apos;", "&nbsp;", "&#"];

/// A spreadsheet runs a cell that starts with one of these.
const FORMULA_STARTS: [char; 4] = ['=', '+', '-', '@'];

/// What MySQL writes for a missing memo.
pub const NULL_MEMO: &str = "NULL";

/// How the file spells a value.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Spelling {
    #[default]
    Json,
    Bare,
    Quoted,
    /// In quotes that this import asks for, and which so show nothing of the file's writer.
    Insisted,
    /// In quotes that it does not need, which a program that never quotes may have found in the text.
    MaybeQuoted,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Convention {
    Backslashes,
    Entities,
    Controls,
    Guard,
    NoQuoting,
    NullWord,
}

/// The first line with a sign, its value, and the number of such values.
type Sign = (u64, String, u64);

/// The evidence in some rows.
#[derive(Default)]
pub struct Marks {
    signs: BTreeMap<(Convention, Field), Sign>,
    /// For memos.
    disproved: BTreeSet<Convention>,
    /// If every id is in quotes, the file's writer added them.
    has_bare_id: bool,
}

impl Marks {
    /// Takes in an id or a memo.
    pub fn note(&mut self, line: u64, field: Field, text: &str, spelling: Spelling) {
        let is_table = spelling != Spelling::Json;
        let mut weigh = |convention, fits: Option<bool>| match fits {
            Some(true) => {
                self.signs
                    .entry((convention, field))
                    .or_insert_with(|| (line, shown(text).replace(r"\\", r"\"), 0))
                    .2 += 1
            }
            // A program guards the columns that it is told to, and escapes all.
            Some(false) if convention == Convention::Guard && field == Field::Account => {}
            Some(false) => _ = self.disproved.insert(convention),
            None => {}
        };
        if text
            .bytes()
            .fold(false, |any, byte| any | matches!(byte, ..b' ' | b'"' | b'&' | b'<' | b'\\' | b'_'))
        {
            weigh(Convention::Backslashes, fits_backslashes(text, spelling));
            weigh(Convention::Entities, fits_entities(text).filter(|_| is_table));
            // Some readers of spreadsheets decode the entities, and leave these.
            let has_control = ["_x000D_", "_x000A_", "_x0009_"].iter().any(|it| text.contains(it));
            weigh(Convention::Controls, (is_table && has_control).then_some(true));
        }
        if is_table && !text.is_empty() {
            weigh(Convention::Guard, fits_guard(field, text));
            let tells = matches!(spelling, Spelling::Quoted | Spelling::MaybeQuoted);
            weigh(Convention::NoQuoting, tells.then_some(spelling == Spelling::MaybeQuoted));
            self.has_bare_id |= field == Field::Account && spelling == Spelling::Bare;
        }
        if spelling == Spelling::Bare && field == Field::Memo && text == NULL_MEMO {
            weigh(Convention::NullWord, Some(true));
        }
    }

    /// Adds the evidence of later rows.
    pub fn merge(&mut self, later: Self) {
        self.disproved.extend(later.disproved);
        self.has_bare_id |= later.has_bare_id;
        for (key, (line, value, count)) in later.signs {
            self.signs.entry(key).or_insert((line, value, 0)).2 += count;
        }
    }

    /// The first line and the cause of each doubt that the whole file and the options leave.
    pub fn doubts(self, options: &ImportOptions) -> Vec<(u64, String)> {
        let describe = |((convention, field), (line, value, count)): ((Convention, Field), Sign)| {
            let (is_kept, option) = match field {
                Field::Account => (options.keep_ids, "--keep-ids"),
                _ => (options.keep_memos, "--keep-memos"),
            };
            let is_disproved = field == Field::Memo && self.disproved.contains(&convention)
                || convention == Convention::NoQuoting && !self.has_bare_id;
            (!is_kept && !is_disproved).then(|| {
                let (name, cause) = (field.name(), convention.cause());
                let effect = if convention == Convention::NoQuoting {
                    "to drop the quotes"
                } else {
                    "if the text is meant"
                };
                let rest = format!("or give {option} {effect}. Such values in the file: {count}");
                (line, format!("`{name}` is {value}, which {cause}, {rest}"))
            })
        };
        let mut doubts = Vec::from_iter(self.signs.into_iter().filter_map(describe));
        doubts.sort();
        doubts
    }
}

impl Convention {
    fn cause(self) -> &'static str {
        match self {
            Self::Backslashes => {
                "seems to hold a database's backslash escapes; export the file without them, as `COPY` does with \
                 `FORMAT csv`"
            }
            Self::Entities | Self::Controls => {
                "seems to hold escapes of HTML or XML; export the file without them"
            }
            Self::Guard => {
                "seems to start with a guard against spreadsheets, such as an apostrophe; export the file without guards"
            }
            Self::NoQuoting => {
                "stands in quotes that may be part of the text, as nothing else shows that the file's writer adds \
                 any; export the file with every cell in quotes"
            }
            Self::NullWord => "may stand for no value; leave such a cell empty",
        }
    }
}

/// Whether a program that escapes with backslashes can have written the text. Nothing if it shows neither.
fn fits_backslashes(text: &str, spelling: Spelling) -> Option<bool> {
    let (mut rest, mut fits) = (text.chars(), None);
    while let Some(next) = rest.next() {
        let is_escape = match (next, spelling) {
            // It is then a JSON string's own spelling.
            ('\\', Spelling::Json) => {
                return Some(serde_json::from_str::<String>(&format!("\"{text}\"")).is_ok());
            }
            ('\\', _) => {
                rest.next().is_none_or(|it| ESCAPE_LETTERS.contains(it) || "\"',;|\t\r\n".contains(it))
            }
            ('"' | ..' ', Spelling::Json) | ('"' | '\n', Spelling::Quoted) => false,
            _ => continue,
        };
        if !is_escape {
            return Some(false);
        }
        fits = Some(true);
    }
    fits
}

fn fits_entities(text: &str) -> Option<bool> {
    let is_entity =
        |(at, _)| ENTITIES.iter().any(|it| text[at..].starts_with(it)) && text[at..].contains(';');
    text.contains(['&', '<']).then(|| text.match_indices(['&', '<']).all(is_entity))
}

/// Whether the text starts with a guard, or lacks one that any guarding program would have given it.
fn fits_guard(field: Field, text: &str) -> Option<bool> {
    let is_formula = text.starts_with("=\"") && text.ends_with('"');
    let is_guarded = match field {
        Field::Account => text.starts_with(['\'', '`', '"']),
        _ => text.strip_prefix(['\'', '\t']).is_some_and(|rest| {
            rest.starts_with(FORMULA_STARTS) || !rest.is_empty() && rest.bytes().all(|it| it.is_ascii_digit())
        }),
    };
    let needs_guard = text.starts_with('=');
    (is_formula || is_guarded).then_some(true).or(needs_guard.then_some(false))
}

/// Whether an id looks guarded or escaped for HTML, whatever the rest of its file shows.
pub fn is_marked(id: &str) -> bool {
    fits_guard(Field::Account, id) == Some(true) || id.contains('&') && fits_entities(id) == Some(true)
}
