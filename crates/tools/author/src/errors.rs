//! Finds the texts of a runtime's errors in its source.
//!
//! An error is a plain string, so no type lists them. They are the strings that the source hands to `Err`,
//! `require` and the like, directly or through a constant, and that the compiler has kept in the module.

use proc_macro2::{TokenStream, TokenTree};
use std::collections::{BTreeMap, BTreeSet};

/// The functions whose last argument becomes an error.
const MAKERS: [&str; 7] =
    ["Err", "require", "require_at_least", "require_at_most", "ok_or", "ok_or_else", "map_err"];

/// The errors in `sources` that `code` contains, with `{}` for each part that is formatted.
pub(crate) fn find(sources: &[String], code: &[u8]) -> BTreeSet<String> {
    let mut found = Found::default();
    sources.iter().filter_map(|source| source.parse().ok()).for_each(|tokens| found.scan(tokens, false));
    let named = found.names.iter().filter_map(|name| found.constants.get(name)).flatten();
    let is_kept =
        |text: &String| text.split("{}").all(|part| memchr::memmem::find(code, part.as_bytes()).is_some());
    let texts = found.texts.iter().chain(named).map(|text| without_arguments(text));
    texts.filter(|text| text.contains(char::is_alphabetic)).filter(is_kept).collect()
}

#[derive(Default)]
struct Found {
    /// The strings and the names in errors.
    texts: Vec<String>,
    names: BTreeSet<String>,
    /// The constants of type `&str`.
    constants: BTreeMap<String, Vec<String>>,
}

impl Found {
    fn scan(&mut self, tokens: TokenStream, is_error: bool) {
        use TokenTree::{Group, Ident, Literal, Punct};
        let tokens = Vec::from_iter(tokens);
        for end in 1..=tokens.len() {
            match &tokens[..end] {
                [.., Ident(name), Group(arguments)] if MAKERS.iter().any(|maker| name == maker) => {
                    let arguments = Vec::from_iter(arguments.stream());
                    let is_comma = |token: &TokenTree| matches!(token, Punct(mark) if mark.as_char() == ',');
                    for (index, argument) in
                        arguments.rsplit(is_comma).filter(|it| !it.is_empty()).enumerate()
                    {
                        self.scan(argument.iter().cloned().collect(), index == 0);
                    }
                }
                [.., Group(group)] => self.scan(group.stream(), is_error),
                [.., Ident(name), Punct(_), Punct(_), Ident(sort), Punct(_), Literal(value)]
                    if sort == "str" =>
                {
                    self.constants.entry(name.to_string()).or_default().extend(text_of(value));
                }
                [.., Literal(value)] if is_error => self.texts.extend(text_of(value)),
                [.., Ident(name)] if is_error => _ = self.names.insert(name.to_string()),
                _ => {}
            }
        }
    }
}

fn text_of(literal: &proc_macro2::Literal) -> Option<String> {
    syn::parse_str::<syn::LitStr>(&literal.to_string()).ok().map(|text| text.value())
}

fn without_arguments(template: &str) -> String {
    let mut parts = template.split('{');
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |text, part| text + "{" + part.find('}').map_or(part, |end| &part[end..]))
}

#[test]
fn errors_are_found_however_they_are_made() {
    let source = r#"
        const LATE: &str = "too late";
        const ASSET: &str = "MRW";
        fn call() -> Result<()> {
            require(id != "reserved" && check(ASSET, 2), "not allowed",)?;
            require(now < end, LATE)?;
            let account = ledger.header(id)?.ok_or("no account")?;
            if false { return Err("compiled away".into()); }
            Err(format!("over by {} of {limit:?}", 1).into())
        }"#;
    let found = find(&[source.to_owned()], b"reserved MRW not allowed too late no account over by  of ");
    assert_eq!(Vec::from_iter(found), ["no account", "not allowed", "over by {} of {}", "too late"]);
}
