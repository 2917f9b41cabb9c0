//! Finds what another program may have added to ids and memos: its escapes and its guards.
//!
//! No value shows whether `C:\new` is a path or holds a line break, and no other row does, since a file may be joined
//! from two sources. So one that reads in two ways is in doubt until the user names the file's escapes. Other rows count
//! only where a standard says what the text means: for the quotes of CSV, and the backslashes in a JSON memo.

use super::{
    ImportOptions,
    escapes::{CONTROLS, Escape, without_backslashes, without_entities},
    row::{Field, shown},
};
use std::collections::BTreeMap;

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
    /// A database has escaped whole JSON rows.
    EscapedJson,
    Entities,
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
    /// A JSON string that no escaped row can have.
    has_plain_json: bool,
    /// A cell shows that the file's writer adds quotes.
    has_needed_quotes: bool,
    /// If every id is in quotes, the file's writer added them.
    has_bare_id: bool,
}

impl Marks {
    /// Takes in an id or a memo.
    pub fn note(&mut self, line: u64, field: Field, text: &str, spelling: Spelling) {
        let mut sign = |convention, is_there: bool| {
            if is_there {
                let first = || (line, shown(text).replace(r"\\", r"\"), 0);
                self.signs.entry((convention, field)).or_insert_with(first).2 += 1;
            }
        };
        let is_odd =
            text.bytes().fold(false, |any, byte| any | matches!(byte, ..b' ' | b'"' | b'&' | b'\\' | b'_'));
        let may_be_escaped = is_odd && text.contains('\\') && fits_backslashes(text, spelling);
        if spelling == Spelling::Json {
            sign(Convention::EscapedJson, may_be_escaped);
            self.has_plain_json |= is_odd && !may_be_escaped && without_backslashes(text, spelling).is_none();
            return;
        }
        sign(Convention::Backslashes, may_be_escaped);
        let has_control = || CONTROLS.iter().any(|(escape, _)| text.contains(escape));
        sign(Convention::Entities, is_odd && (has_entities(text) || has_control()));
        sign(Convention::Guard, is_guarded(field, text));
        sign(Convention::NoQuoting, spelling == Spelling::MaybeQuoted && !text.is_empty());
        sign(Convention::NullWord, spelling == Spelling::Bare && field == Field::Memo && text == NULL_MEMO);
        self.has_needed_quotes |= spelling == Spelling::Quoted && !text.is_empty();
        self.has_bare_id |= field == Field::Account && spelling == Spelling::Bare && !text.is_empty();
    }

    /// Adds the evidence of later rows.
    pub fn merge(&mut self, later: Self) {
        self.has_plain_json |= later.has_plain_json;
        self.has_needed_quotes |= later.has_needed_quotes;
        self.has_bare_id |= later.has_bare_id;
        for (key, (line, value, count)) in later.signs {
            self.signs.entry(key).or_insert((line, value, 0)).2 += count;
        }
    }

    /// The first line and the cause of each doubt that the whole file and the options leave.
    pub fn doubts(self, options: &ImportOptions) -> Vec<(u64, String)> {
        let describe = |((convention, field), (line, value, count)): ((Convention, Field), Sign)| {
            let is_settled = match (field, convention) {
                (_, Convention::NoQuoting) if !self.has_bare_id => true,
                (Field::Account, _) => options.keep_ids,
                (_, Convention::NoQuoting) => {
                    self.has_needed_quotes || options.memo_escapes.contains(&Escape::Quotes)
                }
                (_, Convention::EscapedJson) if self.has_plain_json => true,
                _ => !options.memo_escapes.is_empty(),
            };
            (!is_settled).then(|| {
                let (name, (cause, escape)) = (field.name(), convention.cause());
                let remedy = match (field, convention) {
                    (Field::Account, Convention::NoQuoting) => "--keep-ids to drop the quotes".to_owned(),
                    (Field::Account, _) => "--keep-ids if the text is meant".to_owned(),
                    (_, Convention::NoQuoting) => format!("`--memo-escapes {escape}` to drop the quotes"),
                    _ => format!("`--memo-escapes {escape}` to undo that, or `--memo-escapes none` if the text is meant"),
                };
                (line, format!("`{name}` is {value}, which {cause}, or give {remedy}. Such values in the file: {count}"))
            })
        };
        let mut doubts = Vec::from_iter(self.signs.into_iter().filter_map(describe));
        doubts.sort();
        doubts
    }
}

impl Convention {
    /// The doubt, and the name of its [`Escape`].
    fn cause(self) -> (&'static str, &'static str) {
        match self {
            Self::Backslashes | Self::EscapedJson => (
                "seems to hold a database's backslash escapes; export the file without them, as `COPY` does with \
                 `FORMAT csv`",
                "backslash",
            ),
            Self::Entities => ("seems to hold escapes of HTML or XML; export the file without them", "html"),
            Self::Guard => (
                "seems to start with a guard against spreadsheets, such as an apostrophe; export the file without guards",
                "guard",
            ),
            Self::NoQuoting => (
                "stands in quotes that may be part of the text, as nothing else shows that the file's writer adds \
                 any; export the file with every cell in quotes",
                "quotes",
            ),
            Self::NullWord => ("may stand for no value; leave such a cell empty", "null"),
        }
    }
}

/// Whether a program that escapes with backslashes can have written the text.
fn fits_backslashes(text: &str, spelling: Spelling) -> bool {
    // The last backslash of a cell may have escaped the delimiter or the line break after it.
    let whole = text.strip_suffix('\\').filter(|_| spelling != Spelling::Json);
    [Some(text), whole].into_iter().flatten().any(|text| without_backslashes(text, spelling).is_some())
}

fn has_entities(text: &str) -> bool {
    text.contains('&') && without_entities(text).is_some()
}

/// The text behind a guard against spreadsheets, if the memo has one.
pub fn guarded_memo(text: &str) -> Option<&str> {
    let needs_guard = |rest: &&str| {
        rest.starts_with(FORMULA_STARTS) || !rest.is_empty() && rest.bytes().all(|it| it.is_ascii_digit())
    };
    in_formula(text).or(text.strip_prefix(['\'', '\t']).filter(needs_guard))
}

fn in_formula(text: &str) -> Option<&str> {
    text.strip_prefix("=\"")?.strip_suffix('"')
}

fn is_guarded(field: Field, text: &str) -> bool {
    match field {
        Field::Account => text.starts_with(['\'', '`', '"']) || in_formula(text).is_some(),
        _ => guarded_memo(text).is_some(),
    }
}

/// Whether an id looks guarded or escaped for HTML.
pub fn is_marked(id: &str) -> bool {
    is_guarded(Field::Account, id) || has_entities(id)
}
