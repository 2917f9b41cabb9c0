use super::*;
use crate::{
    Expected, MigrateOptions,
    fixture::{exported, key, ledger, module, open},
    migrate,
};
use std::collections::BTreeSet;
use tempfile::TempDir;

const MAP: &str = r#"
ignore = ["Note"]
columns = { account = "IBAN", owner = "Bank" }
amounts.balance = { decimal_mark = ".", decimals = 2 }
owners = { "First, Ltd" = "KEY" }
"#;

const SHEET: &str = "IBAN,Bank,Balance,Note\na,\"First, Ltd\",\"1,234.5\",x\nb,KEY,7,\n";

fn imported(name: &str, map: &str, file: &str, total: Option<u128>) -> Result<(Imported, TempDir), String> {
    let [map, file] = [map, file].map(|text| text.replace("KEY", &key(1).public().to_string()));
    let (out, options) = (
        TempDir::new().unwrap(),
        ImportOptions { expect_total: total.map(Expected::One), ..Default::default() },
    );
    let made = import_from((&module(name), &Map::parse(&map)?), (file.as_bytes(), 0), out.path(), &options);
    made.map(|made| (made, out)).map_err(|error| error.to_string())
}

fn rows(dir: &Path) -> BTreeSet<String> {
    exported(&open(dir), Format::JsonLines).lines().map(|row| row.replace('\t', "")).collect()
}

#[test]
fn an_export_gives_the_records_and_registers_that_migrations_give() {
    let (root, first) = (TempDir::new().unwrap(), ledger());
    let rows_of_first = exported(&first.state(), Format::JsonLines);
    let (made, start) = imported("marrow-v1", "", &rows_of_first, None).unwrap();
    assert_eq!(made.ledger_root, first.state().tree().ledger_root());
    let mut migrated = start.path().to_owned();
    for name in ["marrow-v2", "marrow-v3", "marrow-v4"] {
        migrate(&migrated, &module(name), MigrateOptions::default(), &root.path().join(name)).unwrap();
        migrated = root.path().join(name);
        for format in [Format::JsonLines, Format::Csv] {
            let (again, out) = imported(name, "", &exported(&open(&migrated), format), None).unwrap();
            assert_eq!((rows(out.path()), &again.totals), (rows(&migrated), &made.totals));
            let cells = |dir: &Path| open(dir).tree().root(Range::Cells);
            assert_eq!(cells(out.path()), cells(&migrated));
        }
    }
}

#[test]
fn an_account_that_spans_parts_is_whole_in_any_order_of_rows() {
    let memo = "m".repeat(2000);
    let hold = |id| format!(r#"{{"account":"big","hold":"{id}","amount":"2","memo":"{memo}"}}"#);
    let accounts = ["a", "big", "c"].map(|id| format!(r#"{{"account":"{id}","owner":"KEY","balance":5}}"#));
    let file = Vec::from_iter((0..2500).rev().map(hold).chain(accounts)).join("\n");
    let (made, _) = imported("marrow-v1", "", &file, Some(5015)).unwrap();
    let fixed = crate::fixture::Ledger::import(file.replace("KEY", &key(1).public().to_string())).unwrap();
    assert_eq!(made.ledger_root, fixed.state().tree().ledger_root());
    let twice = imported("marrow-v1", "", &format!("{file}\n{}", hold(7)), None).unwrap_err();
    assert!(twice.starts_with("line 2504: it is a duplicate"), "{twice}");
}

#[test]
fn a_sheet_as_people_save_it_gives_the_clean_rows() {
    let clean = "account,owner,balance\na,KEY,123450\nb,KEY,700\n";
    let root = imported("marrow-v2", "", clean, None).unwrap().0.ledger_root;
    let header = SHEET.lines().next().unwrap();
    for sheet in [
        SHEET.to_owned(),
        format!("\u{feff}Balances of 1 March,,,\r\n\r\n{}", SHEET.replace('\n', "\r\n")),
        SHEET.replace("b,KEY,7,", &format!(",,,\n{header}\nb, KEY , 7.00 ,\"two\nlines\"")),
        "iban\tBANK\tbalance\tnote\nb\tFirst, Ltd\t7\t\na\tKEY\t1 234.50\t\n".to_owned(),
    ] {
        assert_eq!(imported("marrow-v2", MAP, &sheet, None).map(|it| it.0.ledger_root), Ok(root), "{sheet}");
    }
}

#[test]
fn what_would_be_lost_or_misread_is_refused_with_its_cause() {
    for (old, new, cause) in [
        ("\"1,234.5\"", "1,234.5", "line 2: it has 5 cells"),
        ("1,234.5", "1.234,5", "no amount with the decimal mark"),
        ("7,\n", "7,", "line 3: the file stops with no line ending"),
        ("b,KEY", "a,KEY", "whose first row is line 2"),
        ("b,KEY", "1.2E+17,KEY", "scientific notation"),
        ("b,KEY", "b,Second", "the owner \"Second\""),
        ("b,KEY", "Total,", "line 3: the module refuses this row"),
        ("x\nb,KEY,7,", "\"x\nb,KEY,7,y\"", "may be rows of their own"),
        ("ignore = [\"Note\"]", "", "line 2: the module imports no field \"note\""),
        ("\"Note\"]", "\"Notes\"]", "the map names the column \"Notes\""),
        ("owner = \"Bank\"", "owner = \"Bank\", memo = \"Bank\"", "twice"),
        ("amounts.balance", "amounts.saldo", "which no column gives"),
        ("decimals = 2", "decimals = { EUR = 2 }", "a table of them and `by`"),
        ("IBAN,", "Number,", "no header has the column \"IBAN\""),
    ] {
        let refusal =
            imported("marrow-v2", &MAP.replace(old, new), &SHEET.replace(old, new), None).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert!(imported("marrow-v2", MAP, SHEET, Some(1241)).unwrap_err().contains("MRW=124150, not 1241"));
    let other_money = r#"{"account":"a","owner":"KEY","balance":"1","currencies":[{"currency":"USD"}]}"#;
    assert!(imported("marrow-v2", "", other_money, None).unwrap_err().contains("no field \"currencies\""));
    assert!(
        imported("marrow-v2", "", r#"{"currency":"USD"}"#, None)
            .unwrap_err()
            .contains("`account` is missing")
    );
}

const DEPOT: &str = "account,owner,cash,shares,country,limit,pledge,units,note\n";

#[test]
fn a_filled_cell_that_no_record_stores_is_refused() {
    for (rows, cause) in [
        ("a,KEY,100,50,DE,,1,500,loan\n", "line 2: `note` is \"loan\""),
        ("a,KEY,100,50,DE,,,500,\n", "line 2: `units` is \"500\""),
        ("a,KEY,100,50,DE,,,,\na,,900,,,,1,5,\n", "line 3: `cash` is \"900\""),
        ("a,KEY,100,50,DE,,,,\na,,100,,,,1,5,\n", "line 3: `cash` is \"100\""),
        ("a,KEY,100,50,DE,,,,\na,,,,,0,1,5,\n", "line 3: `limit` is \"0\""),
        ("a,KEY,100,50,DE,,,,\na,,,,FR,,1,5,\n", "line 3: `country` is \"FR\""),
        ("a,KEY,100,50,DE,,,,\na,,,,DE,,1,5,\na,,,,FR,,2,5,\n", "line 4: `country` is \"FR\""),
    ] {
        for name in ["faulty/depot", "faulty/depot-rowless"] {
            let refusal = imported(name, "", &format!("{DEPOT}{rows}"), None).unwrap_err();
            assert!(refusal.starts_with(cause), "{name}: {refusal}");
        }
    }
}

#[test]
fn a_space_after_each_separator_is_not_stored_as_text() {
    let file = "account, owner, country, limit\na, KEY, DE, \n";
    let refusal = imported("faulty/depot", "", file, None).unwrap_err();
    assert!(refusal.contains("`country` is \" DE\", and the header has such spaces"), "{refusal}");
    imported("faulty/depot", "", &file.replace(" DE", "DE"), None).unwrap();
}

#[test]
fn a_text_that_repeats_the_accounts_is_no_loss() {
    let [repeated, once] = ["DE", ""].map(|country| {
        let file = format!("{DEPOT}a,KEY,100,50,DE,,,,\na,,,,{country},,1,5,loan\n");
        imported("faulty/depot", "", &file, None).unwrap().0.ledger_root
    });
    assert_eq!(repeated, once);
}

#[test]
fn any_value_under_the_name_of_a_column_comes_back_from_csv() {
    for value in
        ["\"\"", "\" \"", "null", "7", "true", "{\"a\":1}", "340282366920938463463374607431768211455"]
    {
        for name in ["amount", "memo", "units"] {
            let row = format!(r#"{{"account":"a","{name}":{value}}}"#);
            let file = crate::rows_as_csv(std::slice::from_ref(&row)).unwrap();
            let mut read = Vec::new();
            let keep = |rows: Packed| {
                read.extend(rows.iter().map(|row| Row::unpack(row).json.to_owned()));
                Ok(())
            };
            super::super::read(&file[..], 0, Some(&Map::default()), &Default::default(), keep).unwrap();
            assert_eq!(read, [row]);
        }
    }
}

#[test]
fn a_suspended_kind_must_be_one_of_the_modules() {
    let file = |kind| {
        format!(
            "{{\"account\":\"a\",\"owner\":\"KEY\"}}\n{{\"held_calls\":{{\"all\":false,\"kinds\":[\"{kind}\"]}}}}\n"
        )
    };
    for kind in ["deliver", "expiry", "due"] {
        assert!(!imported("faulty/depot", "", &file(kind), None).unwrap().0.held_calls.is_empty());
    }
    let refusal = imported("faulty/depot", "", &file("delivre"), None).unwrap_err();
    assert!(refusal.contains("would not suspend \"delivre\""), "{refusal}");
}
