//! Reads an amount as a spreadsheet writes it, exactly or not at all.

/// What may stand between groups of three digits, besides the mark that is not the decimal one.
const GROUP_MARKS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// The amount in the smallest unit, as digits that may follow a minus. The error says what is wrong with it.
pub fn in_smallest_unit(text: &str, decimal_mark: char, decimals: usize) -> Result<String, String> {
    let unsigned = text.strip_prefix(['-', '\u{2212}']);
    let number = unsigned.unwrap_or(text);
    let (whole, fraction) = number.split_once(decimal_mark).map_or((number, None), |(a, b)| (a, Some(b)));
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let is_mark = |it: &char| GROUP_MARKS.contains(it) || matches!(it, '.' | ',');
    let groups = whole.chars().find(is_mark).map_or(vec![whole], |mark| whole.split(mark).collect());
    let is_grouped = groups.len() == 1
        || groups[0].len() <= 3 && !groups[0].starts_with('0') && groups[1..].iter().all(|it| it.len() == 3);
    if !(is_grouped && groups.iter().copied().chain(fraction).all(is_digits)) {
        return Err(format!(
            "which is no amount with the decimal mark {decimal_mark:?}; write it with no symbol, brackets or exponent"
        ));
    }
    let fraction = fraction.unwrap_or_default();
    let (kept, extra) = fraction.split_at(decimals.min(fraction.len()));
    // With three, the mark may as well group thousands.
    if extra.bytes().any(|it| it != b'0') || !extra.is_empty() && fraction.len() == 3 {
        return Err(format!("which has more than {decimals} decimals, and nothing is rounded"));
    }
    let digits = format!("{}{kept:0<decimals$}", groups.concat());
    Ok(match digits.trim_start_matches('0') {
        "" => "0".to_owned(),
        digits => format!("{}{digits}", if unsigned.is_some() { "-" } else { "" }),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_is_exact_or_refused() {
        for (text, mark, decimals, units) in [
            ("19.811,14", ',', 2, "1981114"),
            ("1\u{202f}234\u{202f}567,5", ',', 2, "123456750"),
            ("1'000", '.', 2, "100000"),
            ("1,000", '.', 0, "1000"),
            ("0.10", '.', 2, "10"),
            ("7.5000", '.', 2, "750"),
            ("1.234", '.', 3, "1234"),
            ("\u{2212}3.07", '.', 2, "-307"),
            ("-0.00", '.', 2, "0"),
            ("99999999999999999999.99", '.', 2, "9999999999999999999999"),
        ] {
            assert_eq!(in_smallest_unit(text, mark, decimals).as_deref(), Ok(units), "{text}");
        }
        let unclear = "12.50 1,000 0.125 1,2,3 1.00,5 1.000 000 1,2E+11 €5 (5) 5- ,5 5, - 1,005 ٣";
        for text in unclear.replace("1.000 000", "1.000\u{a0}000").split(' ') {
            assert!(in_smallest_unit(text, ',', 2).is_err(), "{text}");
        }
    }
}
