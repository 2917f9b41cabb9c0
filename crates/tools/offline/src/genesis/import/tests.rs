use super::*;
use crate::{
    Cents, Format, Profile, Recipe,
    fixture::{Ledger, exported, key, open},
    generate,
};
use proptest::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use stepwise_types::Hash;

const HEADER: &str = "account,owner,balance,hold,amount,memo\n";

/// Fills in `KEY`, and the same in upper case for `UPPER`.
fn filled(text: &str) -> String {
    let owner = key(1).public().to_string();
    text.replace("KEY", &owner).replace("UPPER", &owner.to_uppercase())
}

fn rows_of(bytes: impl AsRef<[u8]>) -> Vec<Value> {
    let text = exported(&Ledger::import(bytes).unwrap().state(), Format::JsonLines);
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn escaped(escapes: &[Escape]) -> ImportOptions {
    ImportOptions { memo_escapes: escapes.into(), ..Default::default() }
}

/// The memos of a file, in the order of its holds.
fn memos(file: &str, options: ImportOptions) -> Result<Vec<Value>, String> {
    let root = tempfile::tempdir().unwrap();
    import_from(filled(file).as_bytes(), 0, root.path(), &options, SORT_BYTES)
        .map_err(|it| it.to_string())?;
    let rows = rows_of(exported(&open(root.path()), Format::JsonLines));
    Ok(rows.iter().filter_map(|row| row.get("memo").cloned()).collect())
}

/// An export of a file whose ids and memos were taken as they stand.
fn export_of_kept(file: &str, format: Format) -> String {
    let options = ImportOptions { keep_ids: true, numeric_memos: true, ..escaped(&[Escape::Quotes]) };
    let root = tempfile::tempdir().unwrap();
    import_from(file.as_bytes(), 0, root.path(), &options, SORT_BYTES).unwrap();
    exported(&open(root.path()), format)
}

#[test]
fn named_entities_are_refused_until_they_are_undone() {
    let file = |memo| format!("{HEADER}a,KEY,1,,,\na,,,1,1,{memo}\n");
    let names = file("M&uuml;ller &ndash; 5&nbsp;&euro; &yuml;&apos;&diams;");
    assert!(memos(&names, escaped(&[])).unwrap_err().contains("--memo-escapes html"));
    assert_eq!(memos(&names, escaped(&[Escape::Html])).unwrap(), ["Müller – 5\u{a0}€ ÿ'♦"]);
    assert_eq!(memos(&file("Smith&Sons; rent"), escaped(&[])).unwrap(), ["Smith&Sons; rent"]);
}

#[test]
fn the_older_option_still_keeps_memos() {
    use clap::{Args, FromArgMatches};
    let parsed = |words: &[&str]| {
        let matches = ImportOptions::augment_args(clap::Command::new("import")).get_matches_from(words);
        ImportOptions::from_arg_matches(&matches).unwrap()
    };
    let file = format!("{HEADER}a,KEY,1,,,\na,,,1,1,C:\\temp\n");
    let (older, plain) = (parsed(&["import", "--keep-memos"]), parsed(&["import"]));
    assert!(older.numeric_memos && !plain.numeric_memos && memos(&file, plain).is_err());
    assert_eq!(memos(&file, older).unwrap(), [r"C:\temp"]);
}

#[test]
fn files_as_people_save_them_give_the_same_rows() {
    let expected = [
        json!({"account": "Zoë 1", "owner": key(1).public(), "balance": "9223372036854775807"}),
        json!({"account": "Zoë 1", "hold": "7", "amount": "5", "memo": " a,\"b\";\nc"}),
    ];
    let account = r#"{"account":"Zoë 1","owner":"KEY","balance":9223372036854775807}"#;
    let hold = r#"{"account":"Zoë 1","hold":7,"amount":5,"memo":" a,\"b\";\nc"}"#;
    let memo = "\" a,\"\"b\"\";\nc\"";
    let table = format!("{HEADER}Zoë 1,KEY,9223372036854775807,,,\nZoë 1,,,7,5,{memo}\n");
    let files = [
        format!("{hold}\n{account}"),
        format!("\u{feff}\r\n{account}\r\n \r\n{hold}\r\n\r\n"),
        format!(
            "{hold}\n{}",
            r#"{"Balance":"9223372036854775807","OWNER":"UPPER","account":"Zo\u00eb 1","memo":null}"#
        ),
        format!("\u{feff}{table}"),
        format!("Ledger, January\n,,,,,\n\n{table},,,,,\n{HEADER}"),
        format!(
            "sep=;\r\nMemo;AMOUNT;Hold;Account;Owner;Balance;\r\n{memo};5;007;Zoë 1;;;\r\n;;;Zoë 1;UPPER;9223372036854775807;"
        ),
        format!(
            "\"account\"\t\"owner\"\tbalance\thold\tamount\tmemo\rZoë 1\tKEY\t\"9223372036854775807\"\r\"Zoë 1\"\t\t\t7\t 5 \t{memo}\r"
        ),
    ];
    for file in files {
        assert_eq!(rows_of(filled(&file)), expected, "{file}");
    }
    let utf16: Vec<u8> =
        format!("\u{feff}{}", filled(&table)).encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(rows_of(utf16), expected);
}

#[test]
fn an_export_that_was_cut_after_a_row_is_refused() {
    let whole = Ledger::import(filled(&format!("{HEADER}a,KEY,1,,,\nb,KEY,2,,,\n"))).unwrap();
    let rows = exported(&whole.state(), Format::JsonLines);
    let first = rows.split_inclusive('\n').next().unwrap();
    assert!(Ledger::import(first).is_err(), "a cut export imports");
}

#[test]
fn an_export_that_lacks_either_end_needs_its_total() {
    let whole = Ledger::import(filled(&format!("{HEADER}a,KEY,1,,,\nb,KEY,1,,,\n007,KEY,1,,,\n"))).unwrap();
    for (format, headers) in [(Format::JsonLines, 0), (Format::Csv, 1)] {
        let text = exported(&whole.state(), format);
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        let (header, rows) = lines.split_at(headers);
        for (kept, lacked) in [(0..1, "last"), (0..2, "last"), (1..3, "first"), (2..3, "first")] {
            let file = header.concat() + &rows[kept.clone()].concat();
            let refusal = imported(&file, ImportOptions::default()).unwrap_err().to_string();
            assert!(refusal.contains(&format!("not its {lacked}")), "{refusal}");
            imported(
                &file,
                ImportOptions { expect_total: Some(Expected::One(kept.len() as u128)), ..Default::default() },
            )
            .unwrap();
        }
    }
}

#[test]
fn ids_are_neither_trimmed_nor_merged() {
    let ids = ["a", "a ", " a", "A", "é", "e\u{301}", "007", "7", "'7"];
    let file = filled(&ids.iter().fold(HEADER.to_owned(), |text, id| format!("{text}\"{id}\",KEY,1,,,\n")));
    let rows = rows_of(export_of_kept(&file, Format::JsonLines));
    let found: BTreeSet<_> = rows.iter().map(|row| row["account"].as_str().unwrap()).collect();
    assert_eq!(found, ids.into());
}

#[test]
fn an_owner_that_is_no_usable_key_keeps_its_accounts_and_cannot_sign() {
    let (forgeable, off_curve) = ("0".repeat(64), format!("02{}", "0".repeat(62)));
    let file =
        filled(&format!("{HEADER}a,KEY,1,,,\nb,{forgeable},2,,,\nc,{off_curve},3,,,\nd,{forgeable},4,,,\n"));
    let out = tempfile::tempdir().unwrap();
    let founded = import_from(file.as_bytes(), 0, out.path(), &ImportOptions::default(), SORT_BYTES).unwrap();
    assert_eq!((founded.accounts, founded.frozen), (4, Some(Frozen { accounts: 3, first_line: 3 })));
    assert_eq!(
        stepwise_chain::Snapshot::open(out.path(), crate::runtimes()).unwrap().genesis().members,
        [key(1).public()]
    );
    assert!(rows_of(&file).contains(&json!({"account": "c", "owner": off_curve, "balance": "3"})));
}

#[test]
fn an_exported_row_is_one_line_by_any_definition() {
    let memo = "a\u{85}b\u{2028}c\u{2029}\u{b}\u{1c}";
    let hold = json!({"account": "a", "hold": "1", "amount": "1", "memo": memo});
    let file = filled(&format!("{hold}\n{}", r#"{"account":"a","owner":"KEY","balance":1}"#));
    assert!(exported(&Ledger::import(&file).unwrap().state(), Format::JsonLines).is_ascii());
    assert_eq!(rows_of(&file)[1], hold);
}

#[test]
fn a_bad_row_is_refused_with_its_line_and_cause() {
    let check = |file: String, line: u64, cause: &str| match Ledger::import(filled(&file)) {
        Err(Error::Line { line: found, cause: text }) => {
            assert!(found == line && text.contains(cause), "{file}: line {found}: {text}")
        }
        other => panic!("{file}: {:?}", other.map(|_| ())),
    };
    let long = |bytes| "x".repeat(bytes);
    for (row, cause) in [
        ("a,KEY,2,,,", "duplicate of line 2"),
        ("a,,,1,9,", "duplicate of line 3"),
        ("\"a \",,,2,9,", "has no account row"),
        ("GB01      ,KEY,1,,,", "is padded"),
        ("\u{a0}b,KEY,1,,,", "is padded"),
        ("1.23457E+17,KEY,1,,,", "scientific notation"),
        ("b,KEY,1,NULL,NULL,NULL", "`hold` is \"NULL\"; leave a cell empty"),
        ("b,KEY,1,,,\\N", "leave a cell empty"),
        ("b,KEY,1.5,,,", "whole number of cents"),
        ("b,KEY,12.00,,,", "whole number of cents"),
        ("b,KEY,1e3,,,", "whole number of cents"),
        ("b,KEY,-1,,,", "no overdrafts"),
        ("b,KEY,\"1,000\",,,", "whole number of cents"),
        ("b,KEY,1,000,,", "this row has account, owner, balance, hold"),
        ("b,KEY,9223372036854775808,,,", "2^63-1"),
        ("b,KEY,99999999999999999999999,,,", "2^63-1"),
        ("b,KEY,,,,", "`balance` is missing"),
        (",KEY,1,,,", "`account` is missing"),
        ("b,12ab,1,,,", "64 hex digits"),
        ("a,,,2,9,one,two", "belongs to no field"),
        ("a,,,2,9,\"open\nb,KEY,1,,,", "never closed"),
        ("a,,,2,9,\"open\nb,KEY,1,,,\na,,,3,9,\"again\"", "follows a closing quote"),
        (&format!("{},KEY,1,,,", long(129)), "128 bytes"),
        (&format!("a,,,2,9,{}", long(16_385)), "16384 bytes"),
        (&long(1 << 20), "longer than"),
    ] {
        check(format!("{HEADER}a,KEY,1,,,\na,,,1,5,\"two\nlines\"\n\n{row}\n"), 6, cause);
    }
    for (row, cause) in [
        (r#"{"account":"b","owner":"KEY","balance":1.0}"#, "whole number of cents"),
        (r#"{"account":"b","owner":"KEY","balance":1,"currency":"USD"}"#, "unknown field \"currency\""),
        (r#"{"account":"b","owner":"KEY","balance":1,"balance":2}"#, "appears twice"),
        (r#"{"account":7,"owner":"KEY","balance":1}"#, "must be a JSON string"),
        (r#"{"account":"\ud800","owner":"KEY","balance":1}"#, "no character"),
        (r#"{"account":"b","owner":"KEY","bal"#, "not one whole JSON object"),
    ] {
        check(format!("{}\n{row}", r#"{"account":"a","owner":"KEY","balance":1}"#), 2, cause);
    }
    check("account,owner,balance,currency\na,KEY,1,USD\n".to_owned(), 1, "unknown column");
    check(format!("b,KEY,1,,,\n{HEADER}a,KEY,1,,,\n"), 1, "may be data");
    check("a,KEY,1\n".to_owned(), 1, "CSV header");
    check(format!("{HEADER}a,KEY,1,,,\na,,,1,5"), 3, "cut short");
    check("account, owner, balance\n a, KEY, 1\n".to_owned(), 2, "spaces");
    check("[\n{}\n]".to_owned(), 1, "JSON array");
    assert!(matches!(Ledger::import(b"account,owner,balance\n\xe9,1,1\n"), Err(Error::Line { line: 2, .. })));
    assert!(matches!(Ledger::import(HEADER), Err(Error::Refused(_))));
}

#[test]
fn an_endless_line_is_refused_unread() {
    let out = tempfile::tempdir().unwrap();
    let refusal = import_from(std::io::repeat(b'x'), 0, out.path(), &ImportOptions::default(), SORT_BYTES);
    assert!(matches!(refusal, Err(Error::Line { line: 1, .. })));
    assert_eq!(out.path().read_dir().unwrap().count(), 0);
}

#[test]
fn generated_state_survives_export_shuffle_and_an_import_that_spills() {
    for (profile, accounts) in [(Profile::Standin, 5000), (Profile::Marrow, 200)] {
        let root = tempfile::tempdir().unwrap();
        let founded = generate(Recipe { profile, accounts, seed: 3 }, &root.path().join("first")).unwrap();
        for format in [Format::JsonLines, Format::Csv] {
            let text = exported(&open(&root.path().join("first")), format);
            let mut lines: Vec<_> = text.lines().collect();
            lines[1..].sort_by_key(|line| Hash::of(line.as_bytes()));
            let out = root.path().join(format!("{format:?}"));
            let again =
                import_from(lines.join("\n").as_bytes(), 0, &out, &ImportOptions::default(), 50_000).unwrap();
            assert_eq!((again.ledger_root, again.members), (founded.ledger_root, founded.members));
        }
    }
}

#[test]
fn an_account_that_spans_several_parts_keeps_every_hold_and_shows_a_late_duplicate() {
    let memo = "m".repeat(16_000);
    let holds = (1..=400).map(|hold| format!("giant,,,{hold},{hold},{memo}\n"));
    let others = (0..50).map(|number| format!("a{number},KEY,1,,,\n"));
    let file = filled(&format!("{HEADER}{}giant,KEY,9,,,\n", holds.chain(others).collect::<String>()));
    let rows = rows_of(&file);
    let amounts = rows.iter().filter_map(|row| row["amount"].as_str()?.parse::<u64>().ok());
    assert_eq!((rows.len(), amounts.sum::<u64>()), (451, 80_200));
    assert!(rows.contains(&json!({"account": "giant", "owner": key(1).public(), "balance": "9"})));
    let refusal = Ledger::import(file + "giant,,,399,1,\n").map(drop).unwrap_err().to_string();
    assert!(refusal.contains("453") && refusal.contains("duplicate of line 400"), "{refusal}");
}

#[test]
fn csv_keeps_text_from_a_spreadsheet() {
    let rows = filled(
        r#"{"account":"007","owner":"KEY","balance":1234567890123456}
        {"account":"007","hold":1,"amount":2,"memo":"=1+1"}"#,
    );
    let expected = "\u{feff}account,owner,balance,hold,amount,memo,other,guarded\n\
        '007,KEY,'1234567890123456,,,,,account balance \n'007,,,1,2,'=1+1,,account memo  \n";
    assert_eq!(exported(&Ledger::import(rows).unwrap().state(), Format::Csv), filled(expected));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn any_text_survives_both_formats(texts in prop::collection::btree_map("[-=+@'\",;|\t\r\n\\x00 a1n\\\\é\u{feff}]{1,6}", "(?s).{0,9}", 1..60)) {
        let rows = texts.iter().flat_map(|(id, memo)| [
            json!({"account": id, "owner": key(1).public(), "balance": "1"}),
            json!({"account": id, "hold": "0", "amount": "1", "memo": format!("{id}{memo}")}),
        ]);
        let text: String = rows.clone().map(|row| format!("{row}\n")).collect();
        for format in [Format::JsonLines, Format::Csv] {
            let found: BTreeSet<_> = rows_of(export_of_kept(&text, format)).iter().map(Value::to_string).collect();
            prop_assert_eq!(found, rows.clone().map(|row| row.to_string()).collect());
        }
    }
}

fn imported(file: &str, options: ImportOptions) -> Result<Founded, Error> {
    let out = tempfile::tempdir().unwrap();
    let founded = import_from(filled(file).as_bytes(), 0, out.path(), &options, SORT_BYTES);
    assert_eq!(out.path().read_dir().unwrap().next().is_some(), founded.is_ok());
    founded
}

#[test]
fn a_file_that_is_cut_anywhere_is_refused_or_has_another_total() {
    let file = "account,owner,hold,amount,balance\na,KEY,,,100\na,,7,35,\nb,KEY,,,200";
    let expecting = ImportOptions { expect_total: Some(Expected::One(335)), ..ImportOptions::default() };
    assert_eq!(imported(file, expecting.clone()).unwrap().cents, Cents { balances: 300, holds: 35 });
    for cut in 1..=file.len() {
        assert_eq!(imported(&file[..cut], expecting.clone()).is_ok(), cut == file.len());
        let ends_a_row = file[..cut].ends_with('\n') || file[..cut].ends_with("35,");
        assert!(ends_a_row || imported(&file[..cut], ImportOptions::default()).is_err(), "{}", &file[..cut]);
    }
    let memo = imported(&format!("{HEADER}a,KEY,1,,,\na,,,7,5,ren"), ImportOptions::default()).unwrap();
    assert!(memo.warnings[0].contains("line 3: the file stops in a memo"), "{:?}", memo.warnings);
}

#[test]
fn a_doubtful_id_that_is_spelled_out_is_kept_with_a_warning() {
    let keeping = ImportOptions { keep_ids: true, ..ImportOptions::default() };
    assert_eq!(imported(&format!("{HEADER}a  ,KEY,1,,,\n"), keeping).unwrap().warnings, [""; 0]);
    for (file, cause) in [
        ("account;owner;balance\n\"1,23457E+17\";KEY;1\n", "scientific notation"),
        (r#"{"account":"GB01    ","owner":"KEY","balance":1}"#, "is padded"),
    ] {
        assert!(imported(file, ImportOptions::default()).unwrap().warnings[0].contains(cause), "{file}");
    }
}

#[test]
fn many_bad_lines_are_named_in_one_pass() {
    let refusal = |rows: usize| {
        let file = (0..rows).fold(HEADER.to_owned(), |file, row| format!("{file}a{row},KEY,1.5,,,\n"));
        imported(&file, ImportOptions::default()).unwrap_err().to_string()
    };
    let starts = |text: String| Vec::from_iter(text.lines().map(|line| line[..7].to_owned()));
    assert_eq!(starts(refusal(3)), ["line 2:", "line 3:", "line 4:"]);
    assert_eq!(starts(refusal(50_000)).len(), MAX_BAD_LINES + 1);
}

#[test]
fn a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused() {
    for (rows, total, cause) in [
        ("a,,,7,1,000,\n", 901, "one number"),
        ("a,,,7,1,000\n", 901, "one number"),
        ("a,,,7,12,500\n", 912, "one number"),
        ("a,,,1,007,55\n", 907, "one number"),
        ("a,,,1,250,5\n", 1150, "\"1,250\" may be one number"),
        ("a,,,12,345,67890\n", 1245, "\"12,345\" may be one number"),
        ("a,,,7,12,50,\n", 912, "one number"),
        ("a,,,7, 1,000,\n", 901, "one number"),
        ("a,,,7,1,000.50,\n", 901, "one number"),
        ("a,,,7,5,\"Invoice\nb,KEY,5000,,,\na,,,8,70,pipe\"\n", 905, "a row of its own"),
        ("a,,,7,5,\"Invoice\r\na,,,8,70,pipe 12\"\n", 905, "a row of its own"),
    ] {
        let file = format!("{HEADER}a,KEY,900,,,\n{rows}");
        let refusal = imported(&file, ImportOptions::default()).unwrap_err().to_string();
        assert!(refusal.starts_with("line 3") && refusal.contains(cause), "{refusal}");
        imported(
            &file,
            ImportOptions { expect_total: Some(Expected::One(total)), ..ImportOptions::default() },
        )
        .unwrap();
    }
    let plain =
        format!("{HEADER}a,KEY,900,,,,\na,,,7,1000,,\na,,,8,1,rent,\na,,,9,1,\"000\",\na,,,10,1,2026\n");
    assert_eq!(imported(&plain, ImportOptions::default()).unwrap().cents.total(), 1903);
}

#[test]
fn a_total_does_not_settle_a_split_hold_id_that_leaves_it_unchanged() {
    for file in [
        format!("{HEADER}a,KEY,900\na,,,1,250,250\n"),
        "account,owner,balance,amount,hold,memo\na,KEY,900,,,\na,,,250,1,300,\n".to_owned(),
    ] {
        let options = ImportOptions { expect_total: Some(Expected::One(1150)), ..ImportOptions::default() };
        let refusal = imported(&file, options.clone()).unwrap_err().to_string();
        assert!(refusal.contains("one number") && refusal.contains("--numeric-memos"), "{refusal}");
        assert!(
            imported(&file, ImportOptions { memo_escapes: vec![Escape::None], ..options.clone() }).is_err()
        );
        imported(&file, ImportOptions { numeric_memos: true, ..options }).unwrap();
    }
}

/// The length of the output after each write.
#[derive(Default)]
struct Writes(Vec<u8>, Vec<usize>);

impl std::io::Write for Writes {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.extend(bytes);
        self.1.push(self.0.len());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn an_export_that_stops_after_any_write_is_refused() {
    let holds = (0..40).map(|hold| format!("é{},,,{hold},1,={}\n", hold % 7, "m".repeat(hold * 230)));
    let accounts = (0..200).map(|number| format!("é{number},KEY,1,,,\n"));
    let ledger = Ledger::import(filled(&(HEADER.to_owned() + &String::from_iter(accounts.chain(holds)))));
    for format in [Format::JsonLines, Format::Csv] {
        let mut writes = Writes::default();
        crate::export(&ledger.as_ref().unwrap().state(), format, &mut writes).unwrap();
        let Writes(text, ends) = writes;
        for &end in &ends {
            assert_eq!(read_rows(&text[..end]).is_ok(), end == text.len(), "{format:?} cut at {end}");
        }
        assert!(ends.windows(2).all(|pair| pair[1] - pair[0] <= 4096), "a pipe may cut a longer write");
    }
}

#[test]
fn another_programs_escapes_and_guards_are_refused_unless_they_are_meant() {
    let tabs = |rows: &str| format!("{HEADER}{rows}").replace(',', "\t");
    let memo = |memo: &str| format!("{HEADER}a,KEY,1\na,,,1,1,{memo}\n");
    let id = |id: &str| format!("account;owner;balance\nb;KEY;1\n{id};KEY;1\n");
    let json = r#"{"account":"a","owner":"KEY","balance":1}
        {"account":"a","hold":1,"amount":1,"memo":"one\\ntwo"}"#;
    for (file, kept, cause) in [
        (tabs("a,KEY,1,,,\nN\\\\ops,KEY,1,,,\n"), r"N\\ops", "backslash"),
        (tabs("a,KEY,1,,,\na,,,1,1,one\\ntwo\n"), r"one\ntwo", "backslash"),
        (format!("\n{json}"), r"one\ntwo", "backslash"),
        (memo(r"\N"), r"\N", "backslash"),
        (memo(r#""O\'Brien""#), r"O\'Brien", "backslash"),
        (tabs("a,KEY,1,,,\na,,,1,1,\"urgent\"\n"), "urgent", "quotes"),
        (memo("\"urgent\""), "urgent", "quotes"),
        (memo("\"2026\""), "2026", "quotes"),
        (memo("\"urgent\"\na,,,2,0,\"NULL\""), "urgent", "quotes"),
        (memo("\"urgent\"").replace(',', ";"), "urgent", "quotes"),
        (id("\"north\""), "north", "quotes"),
        (memo("M&amp;S"), "M&amp;S", "HTML"),
        (memo("one_x000D_"), "one_x000D_", "XML"),
        (memo("NULL"), "NULL", "no value"),
        (format!("{HEADER}a,KEY,1,,,\na,,,1,1,NULL\n"), "NULL", "no value"),
        (memo("one_x000D_\na,,,2,0,M&S"), "one_x000D_", "XML"),
        (memo("'=1+1"), "'=1+1", "guard"),
        (id("'0099"), "'0099", "guard"),
        (id("\"'0099\""), "'0099", "guard"),
        (id("`0099"), "`0099", "guard"),
        (id(r#"="0099""#), r#"="0099""#, "guard"),
        (id(r#""=""0099""""#), r#"="0099""#, "guard"),
    ] {
        let options = ImportOptions { expect_total: Some(Expected::One(2)), ..ImportOptions::default() };
        let refusal = imported(&file, options.clone()).unwrap_err().to_string();
        assert!(refusal.starts_with("line 3") && refusal.contains(cause), "{refusal}");
        let keep_ids = refusal.contains("--keep-ids");
        let for_ids = ImportOptions { keep_ids: true, ..options.clone() };
        let escape = if refusal.contains("--memo-escapes quotes") { Escape::Quotes } else { Escape::None };
        let for_memos = ImportOptions { memo_escapes: vec![escape], ..options };
        assert_eq!(
            [for_ids, for_memos].map(|it| imported(&file, it).is_ok()),
            [keep_ids, !keep_ids],
            "{file}"
        );
        assert!(read_rows(filled(&file).as_bytes()).unwrap()[1].contains(&json!(kept).to_string()), "{file}");
    }
    let guarded = imported(r#"{"account":"'0099","owner":"KEY","balance":1}"#, ImportOptions::default());
    assert!(guarded.unwrap().warnings[0].contains("guard"));
}

#[test]
fn no_other_row_decides_whether_a_memo_is_escaped() {
    for (doubtful, plain) in
        [(r"C:\new", r"N\ops"), (r"C:\new", "\"two\nlines\""), ("M&amp;S", "A&E"), ("'=1", "=2")]
    {
        let file = format!("{HEADER}a,KEY,1\na,,,1,1,{doubtful}\na,,,2,1,{plain}\n");
        let refusal = memos(&file, ImportOptions::default()).unwrap_err();
        assert!(refusal.starts_with("line 3") && refusal.contains("--memo-escapes none"), "{refusal}");
        assert_eq!(memos(&file, escaped(&[Escape::None])).unwrap()[0], doubtful);
        memos(&format!("{HEADER}a,KEY,1\na,,,2,1,{plain}\n"), ImportOptions::default()).unwrap();
    }
}

#[test]
fn a_memo_in_json_means_what_json_says_unless_every_row_may_be_escaped() {
    let hold = |hold, memo| json!({"account": "a", "hold": hold, "amount": 1, "memo": memo});
    let escaping =
        format!("{}\n{}\n", json!({"account": "a", "owner": "KEY", "balance": 1}), hold(1, r"C:\new"));
    assert_eq!(memos(&escaping, escaped(&[Escape::Backslash])).unwrap(), ["C:\new"]);
    let plain = format!("{escaping}{}\n", hold(2, "two\nlines"));
    assert_eq!(memos(&plain, ImportOptions::default()).unwrap(), [r"C:\new", "two\nlines"]);
    assert!(memos(&plain, escaped(&[Escape::Backslash])).unwrap_err().starts_with("line 3"));
}

#[test]
fn the_escapes_that_the_user_names_are_undone_and_no_others() {
    use Escape::*;
    let file = |memo: &str| format!("{HEADER}a,KEY,1\na,,,1,1,{memo}\n");
    for (escapes, written, meant) in [
        (&[Backslash][..], r"N\\ops\tO\'B &amp;", "N\\ops\tO'B &amp;"),
        (&[Backslash], r"\N", ""),
        (&[Html], r"M&amp;amp;S &#233;&#xE9;_x000A_\n", "M&amp;S éé\n\\n"),
        (&[Guard], "'=1", "=1"),
        (&[Guard], r#""=""007""""#, "007"),
        (&[Guard], "'tis", "'tis"),
        (&[Null], "NULL", ""),
        (&[Null], "\"NULL\"", "NULL"),
        (&[Backslash, Html, Guard], r"\'=a&lt;b\n", "=a<b\n"),
    ] {
        assert_eq!(memos(&file(written), escaped(escapes)).unwrap(), [meant], "{written}");
    }
    for (escape, written) in
        [(Backslash, r"N\ops"), (Backslash, r"end\"), (Html, "A&E"), (Html, "a<b"), (Guard, "=2")]
    {
        let refusal = memos(&file(written), escaped(&[escape])).unwrap_err();
        assert!(refusal.starts_with("line 3") && refusal.contains("cannot have written"), "{refusal}");
    }
    assert!(memos(&file("\"urgent\""), escaped(&[Backslash])).unwrap_err().contains("--memo-escapes quotes"));
    assert!(memos(&file("rent"), escaped(&[None, Html])).unwrap_err().contains("not both"));
}

#[test]
fn the_report_says_when_nothing_shows_a_file_to_be_whole() {
    let file = format!("{HEADER}a,KEY,1,,,\nb,KEY,2,,,\n");
    let export = exported(&Ledger::import(filled(&file)).unwrap().state(), Format::Csv);
    for (file, expect_total, is_unchecked) in
        [(&file, None, true), (&file, Some(3), false), (&export, None, false)]
    {
        let founded = imported(
            file,
            ImportOptions { expect_total: expect_total.map(Expected::One), ..Default::default() },
        )
        .unwrap();
        assert_eq!([founded.may_be_cut, founded.to_string().contains("UNCHECKED")], [is_unchecked; 2]);
    }
}

#[test]
fn a_row_of_held_calls_is_read_whole_or_refused() {
    let file = |held: &str| {
        format!(
            "{{\"account\":\"held_calls\",\"owner\":\"KEY\",\"balance\":1}}\n{{ \"held_calls\": {held}}}\n"
        )
    };
    let founded = imported(&file(r#"{"all": false, "kinds": ["open"]}"#), ImportOptions::default()).unwrap();
    assert!(founded.accounts == 1 && founded.to_string().contains(r#"calls of the kinds ["open"]"#));
    let too_long = json!({"all": false, "kinds": ["x".repeat(65)]}).to_string();
    for (held, cause) in
        [("true", "line 2: `held_calls`"), (r#"{"all": true}"#, "kinds"), (&too_long, "64 bytes")]
    {
        let refusal = imported(&file(held), ImportOptions::default()).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_file_joined_from_an_escaping_and_a_plain_source_is_refused() {
    let (escaping, plain) = (r"NORTH\\ops,KEY,1,,,", r"SOUTH\ops,KEY,1,,,");
    assert!(Ledger::import(filled(&format!("{HEADER}{escaping}\n"))).is_err());
    let joined = Ledger::import(filled(&format!("{HEADER}{escaping}\n{plain}\n")));
    assert!(joined.is_err(), "a joined file keeps its escapes");
}

#[test]
fn memos_joined_from_an_escaping_and_a_plain_source_are_refused() {
    let escaping = format!("{HEADER}a,KEY,1,,,\n{}\n", r"a,,,1,1,NORTH\\ops");
    assert!(Ledger::import(filled(&escaping)).is_err());
    let joined = Ledger::import(filled(&format!("{escaping}{}\n", r"a,,,2,1,SOUTH\ops")));
    assert!(joined.is_err(), "a joined file's memos keep their escapes");
    let named = memos(&format!("{escaping}{}\n", r"a,,,2,1,SOUTH\ops"), escaped(&[Escape::Backslash]));
    assert!(named.unwrap_err().starts_with("line 4"));
}

#[test]
fn a_file_that_shows_its_quoting_loses_its_quotes_without_doubt() {
    for file in [
        format!("{HEADER}'a','KEY','1',,,\n'a',,,'1','1','urgent'\n"),
        format!("{HEADER}'a',KEY,1,,,\n'a',,,1,1,'urgent'\n"),
        format!("{HEADER}a,KEY,1,,,\na,,,1,1,'urgent'\na,,,2,1,'one, two'\n"),
        format!("{}a,KEY,1,,,\na,,,1,1,'urgent'\n", HEADER.replace("memo", "'memo'")),
    ] {
        for delimiter in [",", "\t"] {
            let file = filled(&file.replace('\'', "\"").replace(',', delimiter));
            assert_eq!(rows_of(&file)[1]["memo"], "urgent", "{file}");
        }
    }
}

#[test]
fn an_export_is_never_in_doubt() {
    let (root, keeping) = (tempfile::tempdir().unwrap(), escaped(&[Escape::None]));
    let file = filled(&format!("{HEADER}a,KEY,1\na,,,1,1,C:\\new\\\\&amp;\na,,,2,1,\"000\"\n"));
    import_from(file.as_bytes(), 0, root.path(), &keeping, SORT_BYTES).unwrap();
    for format in [Format::JsonLines, Format::Csv] {
        assert_eq!(rows_of(exported(&open(root.path()), format))[1]["memo"], r"C:\new\\&amp;");
    }
}

#[test]
fn a_misspelt_suspension_is_refused() {
    let file = "{\"account\":\"a\",\"owner\":\"KEY\",\"balance\":1}\n\
                {\"held_calls\":{\"all\":false,\"kinds\":[\"tranfser\"]}}\n";
    let refusal = imported(file, ImportOptions::default()).unwrap_err().to_string();
    assert!(refusal.contains("would not suspend \"tranfser\""), "{refusal}");
}

#[test]
#[should_panic(expected = "known issue: a plain file that was cut between rows")]
fn known_issue_a_plain_file_that_was_cut_between_rows_is_refused() {
    let whole = format!("{HEADER}a,KEY,1,,,\nb,KEY,2,,,\n");
    let cut = imported(whole.strip_suffix("b,KEY,2,,,\n").unwrap(), ImportOptions::default());
    assert!(cut.is_err(), "known issue: a plain file that was cut between rows");
}

#[test]
#[should_panic(expected = "known issue: joined JSON keeps its escapes")]
fn known_issue_json_joined_from_an_escaping_and_a_plain_source_is_refused() {
    let hold = |hold, memo| json!({"account": "a", "hold": hold, "amount": 1, "memo": memo});
    let account = json!({"account": "a", "owner": "KEY", "balance": 1});
    let file = format!("{account}\n{}\n{}\n", hold(1, r"one\ntwo"), hold(2, "one\ntwo"));
    assert!(imported(&file, ImportOptions::default()).is_err(), "known issue: joined JSON keeps its escapes");
}
