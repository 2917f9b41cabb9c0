//! Takes the escapes that the user has named out of a memo.

use super::{
    marks::{NULL_MEMO, Spelling, guarded_memo},
    row::shown,
};
use std::{collections::HashMap, sync::LazyLock};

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

/// The characters that HTML 4 and XML name. In the list, a number is the code of the next name, and the codes count on.
static NAMED: LazyLock<HashMap<&str, u32>> = LazyLock::new(|| {
    let list = "\
        34 quot 38 amp apos 60 lt 62 gt 160 nbsp iexcl cent pound curren yen brvbar sect uml copy ordf laquo not shy \
        reg macr deg plusmn sup2 sup3 acute micro para middot cedil sup1 ordm raquo frac14 frac12 frac34 iquest \
        Agrave Aacute Acirc Atilde Auml Aring AElig Ccedil Egrave Eacute Ecirc Euml Igrave Iacute Icirc Iuml ETH \
        Ntilde Ograve Oacute Ocirc Otilde Ouml times Oslash Ugrave Uacute Ucirc Uuml Yacute THORN szlig agrave \
        aacute acirc atilde auml aring aelig ccedil egrave eacute ecirc euml igrave iacute icirc iuml eth ntilde \
        ograve oacute ocirc otilde ouml divide oslash ugrave uacute ucirc uuml yacute thorn yuml 338 OElig oelig 352 \
        Scaron scaron 376 Yuml 402 fnof 710 circ 732 tilde 913 Alpha Beta Gamma Delta Epsilon Zeta Eta Theta Iota \
        Kappa Lambda Mu Nu Xi Omicron Pi Rho 931 Sigma Tau Upsilon Phi Chi Psi Omega 945 alpha beta gamma delta \
        epsilon zeta eta theta iota kappa lambda mu nu xi omicron pi rho sigmaf sigma tau upsilon phi chi psi omega \
        977 thetasym upsih 982 piv 8194 ensp emsp 8201 thinsp 8204 zwnj zwj lrm rlm 8211 ndash mdash 8216 lsquo \
        rsquo sbquo 8220 ldquo rdquo bdquo 8224 dagger Dagger bull 8230 hellip 8240 permil 8242 prime Prime 8249 \
        lsaquo rsaquo 8254 oline 8260 frasl 8364 euro 8465 image 8472 weierp 8476 real 8482 trade 8501 alefsym 8592 \
        larr uarr rarr darr harr 8629 crarr 8656 lArr uArr rArr dArr hArr 8704 forall 8706 part exist 8709 empty \
        8711 nabla isin notin 8715 ni 8719 prod 8721 sum minus 8727 lowast 8730 radic 8733 prop infin 8736 ang 8743 \
        and or cap cup int 8756 there4 8764 sim 8773 cong 8776 asymp 8800 ne equiv 8804 le ge 8834 sub sup nsub 8838 \
        sube supe 8853 oplus 8855 otimes 8869 perp 8901 sdot 8968 lceil rceil lfloor rfloor 9001 lang rang 9674 loz \
        9824 spades 9827 clubs 9829 hearts diams";
    let (mut named, mut codes) = (HashMap::new(), 0..);
    for word in list.split(' ') {
        match word.parse() {
            Ok(code) => codes = code..,
            Err(_) => named.extend(codes.next().map(|code| (word, code))),
        }
    }
    named
});

/// Nothing if the text has a bare `&` or `<`.
pub fn without_entities(text: &str) -> Option<String> {
    let mut parts = Some(text).filter(|text| !text.contains('<'))?.split('&');
    let mut memo = parts.next()?.to_owned();
    for part in parts {
        let (name, rest) = part.split_once(';')?;
        let code = match name.strip_prefix('#') {
            Some(number) => {
                let (digits, radix) = number.strip_prefix(['x', 'X']).map_or((number, 10), |hex| (hex, 16));
                u32::from_str_radix(digits, radix).ok()?
            }
            None => *NAMED.get(name)?,
        };
        memo.push(char::from_u32(code)?);
        memo.push_str(rest);
    }
    Some(CONTROLS.iter().fold(memo, |memo, (escape, control)| memo.replace(escape, control)))
}
