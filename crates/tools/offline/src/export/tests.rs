//! Round trips of a ledger that is not Marrow's.

use super::*;
use crate::{
    ImportOptions,
    fixture::{Chain, Ledger, depot_account, exported, faulty_module, key, module, open},
    ledger::reader::Logic,
    traffic::transfer,
};
use serde_json::{Value, json};
use std::fs;
use stepwise_engine::item::Item;
use stepwise_state::Range;
use stepwise_types::{Nonce, Transaction};

fn pledge(account: &str, id: u64, note: Option<&str>) -> Value {
    json!({"account": account, "pledge": id.to_string(), "units": "4", "until_ms": u64::MAX, "note": note})
}

fn refusal(name: &str, file: &str) -> String {
    Ledger::import_for(&faulty_module(name), file).map(drop).unwrap_err().to_string()
}

/// What a program that reads and writes JSON makes of an export.
fn rewritten(text: &str, format: Format) -> String {
    let rows: Vec<Value> = match format {
        Format::JsonArray => serde_json::from_str(text).unwrap(),
        _ => text.lines().map(|row| serde_json::from_str(row).unwrap()).collect(),
    };
    rows.iter().map(|row| format!("{row}\n")).collect()
}

/// Imports an export that lacks these kinds, after a program has rewritten it.
fn import_rewritten(format: Format, lacked: &[Dropped], drop: &[Dropped]) -> Result<(), String> {
    let (ledger, mut text) = (crate::fixture::ledger(), Vec::new());
    export_lacking(&ledger.state(), format, lacked, &mut text).unwrap();
    let [file, out] = ["rewritten", "out"].map(|name| ledger.root.path().join(name));
    fs::write(&file, rewritten(str::from_utf8(&text).unwrap(), format)).unwrap();
    let options = ImportOptions { drop: drop.into(), ..Default::default() };
    crate::import(&file, &out, &options).map(|_| ()).map_err(|error| error.to_string())
}

#[test]
fn optional_fields_and_registers_come_back_with_the_same_root() {
    let notes = [None, Some(""), Some(" "), Some("=1,\"\n")];
    let pledges = (0..).zip(notes).map(|(id, note)| pledge("007", id, note));
    let rows =
        Vec::from_iter([depot_account("007", "DE"), depot_account("b", "")].into_iter().chain(pledges));
    for name in ["depot", "depot-2", "depot-3"] {
        let state = Ledger::of_rows(name, &rows);
        for format in [Format::JsonLines, Format::Csv] {
            let again = Ledger::import_for(&faulty_module(name), &exported(&state.state(), format)).unwrap();
            assert_eq!(again.state().tree().ledger_root(), state.state().tree().ledger_root(), "{name}");
        }
    }
}

#[test]
fn a_record_without_a_row_is_named_in_an_account_of_any_size() {
    let long = "n".repeat(1000);
    for pledges in [1, 3000] {
        let pledges = (0..pledges).map(|id| pledge("a", id, Some(&long)));
        let rows =
            Vec::from_iter([depot_account("a", "DE"), depot_account("b", "DE")].into_iter().chain(pledges));
        let whole = exported(&Ledger::of_rows("depot", &rows).state(), Format::JsonLines);
        assert_eq!(whole.lines().count(), rows.len());
        let ledger = Ledger::of_rows("depot-rowless", &rows);
        let [lines, csv, array] =
            [Format::JsonLines, Format::Csv, Format::JsonArray].map(|it| exported(&ledger.state(), it));
        let loss = "the entry 0000000000000000 of account \"a\" has no row (such accounts: 1)";
        for file in [rewritten(&lines, Format::JsonLines), rewritten(&array, Format::JsonArray), lines, csv] {
            let refusal = refusal("depot-rowless", &file);
            assert!(refusal.contains(loss), "{refusal}");
        }
    }
}

#[test]
fn a_stored_field_that_the_row_leaves_out_is_imported_and_then_missed() {
    let ledger = Ledger::of_rows("depot-terse", &[depot_account("a", "DE"), depot_account("b", "")]);
    let file = ledger.root.path().join("exported");
    let names = export_snapshot(&ledger.path, Format::Csv, Default::default(), File::create(&file).unwrap());
    let loss =
        "the header of account \"a\" stores something that its row does not give back (such accounts: 1)";
    assert!(names.unwrap().concat().contains(loss));
    assert!(refusal("depot-terse", &fs::read_to_string(file).unwrap()).contains(loss));
}

#[test]
fn an_open_migration_gives_the_converted_ledger() {
    let accounts = (0..150).map(|at| depot_account(&format!("a{at}"), "DE"));
    let rows = Vec::from_iter(accounts.chain((0..150).map(|at| pledge(&format!("a{at}"), at, None))));
    for (old, new) in [("depot", "depot-2"), ("depot-2", "depot-3")] {
        let mut chain = Chain::quiet_on(Ledger::of_rows(old, &rows));
        chain.authorize(&faulty_module(new));
        chain.block(Vec::new());
        assert!(chain.state.system().open_migration().is_some());
        let again = Ledger::import_for(&faulty_module(new), &exported(&chain.state, Format::Csv)).unwrap();
        let meant = Ledger::of_rows(new, &rows);
        assert_eq!(again.state().tree().ledger_root(), meant.state().tree().ledger_root());
    }
}

#[test]
#[should_panic(expected = "known issue: the root tells how often an account was folded")]
fn known_issue_a_folded_ledger_comes_back_with_the_same_root() {
    let ledger = Ledger::of_rows("depot-2", &[depot_account("a", "DE"), pledge("a", 1, None)]);
    let (code, folded) = (faulty_module("depot-3"), ledger.root.path().join("folded"));
    crate::migrate(&ledger.path, &code, Default::default(), &folded).unwrap();
    let rows = exported(&open(&folded), Format::JsonLines);
    let again = Ledger::import_for(&code, &rows).unwrap();
    assert_eq!(exported(&again.state(), Format::JsonLines), rows);
    assert!(
        again.state().tree().ledger_root() == open(&folded).tree().ledger_root(),
        "known issue: the root tells how often an account was folded"
    );
}

#[test]
fn rewritten_rows_still_tell_of_payment_ids_and_an_array_of_every_decision() {
    for (format, lacked, option) in [
        (Format::JsonArray, &[Dropped::PaymentIds][..], "--drop payment-ids`"),
        (Format::JsonArray, &[Dropped::Changes, Dropped::WayBack], "--drop changes,way-back`"),
        (Format::JsonLines, &[Dropped::Pause, Dropped::PaymentIds], "--drop pause,payment-ids`"),
    ] {
        let refusal = import_rewritten(format, lacked, &lacked[1..]).unwrap_err();
        assert!(refusal.contains(option), "{refusal}");
        import_rewritten(format, lacked, lacked).unwrap();
    }
}

#[test]
#[should_panic(expected = "known issue: rewritten lines lose the note of decisions")]
fn known_issue_rewritten_lines_still_tell_of_a_pending_upgrade() {
    let imported = import_rewritten(Format::JsonLines, &[Dropped::Changes], &[]);
    assert!(imported.is_err(), "known issue: rewritten lines lose the note of decisions");
}

/// An export in CSV with its last column first, its names in capitals, and tabs between its cells.
fn rearranged(state: &State, lacked: &[Dropped]) -> String {
    let mut text = Vec::new();
    export_lacking(state, Format::Csv, lacked, &mut text).unwrap();
    let text = String::from_utf8(text).unwrap();
    let (header, rows) = text.trim_start_matches('\u{feff}').split_once('\n').unwrap();
    let line = |row: &str| {
        let (rest, guarded) = row.rsplit_once(',').unwrap();
        let cells = [format!("\"{guarded}\"")].into_iter();
        Vec::from_iter(cells.chain(rest.splitn(7, ',').map(String::from))).join("\t") + "\n"
    };
    [&header.to_uppercase()[..]].into_iter().chain(rows.lines()).map(line).collect()
}

#[test]
fn an_export_that_a_spreadsheet_has_rearranged_keeps_its_root_and_its_note() {
    let depot = Ledger::of_rows("depot", &[depot_account("007", "DE"), pledge("007", 1, Some("a, b"))]);
    for (ledger, name) in [(crate::fixture::ledger(), "marrow-v1"), (depot, "faulty/depot")] {
        let (state, code) = (ledger.state(), crate::fixture::module(name));
        let again = Ledger::import_for(&code, &rearranged(&state, &[])).unwrap();
        assert_eq!(again.state().tree().ledger_root(), state.tree().ledger_root());
        let noted = rearranged(&state, &[Dropped::Pause]);
        let own = Ledger::import_for(&code, &noted);
        for imported in [own].into_iter().chain((name == "marrow-v1").then(|| Ledger::import(&noted))) {
            assert!(imported.map(drop).unwrap_err().to_string().contains("--drop pause`"));
        }
    }
}

#[test]
fn amended_accounts_have_the_rows_that_the_sweep_will_give_them() {
    let mut chain = Chain::on_v2();
    chain.authorize(&module("marrow-v3"));
    let (expires, call) = (chain.state.height() + 5, transfer("a1", "a2", 7));
    let calls = vec![Transaction::unsigned(key(1).public(), expires, Nonce([0; 16]), call)];
    let amended =
        chain.state.draft().unwrap().propose(0, 0, Vec::new(), calls, &|| true).unwrap().applied.state;
    let mut swept = amended.clone();
    while swept.system().open_migration().is_some() {
        let mut draft = swept.draft().unwrap();
        while draft.can_step() {
            draft.step().unwrap();
        }
        swept = draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().applied.state;
    }
    let headers = amended.tree().items(Range::Headers, &[]).map(Result::unwrap);
    let keys =
        headers.filter(|(key, value)| Item::parse(Range::Headers, key, value).unwrap().amendment().is_some());
    let keys = Vec::from_iter(keys.map(|(key, _)| key));
    assert_eq!(keys.len(), 2);

    let [early, late] = [&amended, &swept].map(|state| {
        let (logic, tree) = (Logic::of(state).unwrap(), state.tree());
        let mut reader = logic.reader(tree).unwrap();
        let row =
            |key: &Vec<u8>| reader.row(Range::Headers, key, &tree.get(Range::Headers, key).unwrap().unwrap());
        let alone = keys.iter().map(row).collect::<Result<Vec<_>, _>>().unwrap();
        // In a fold an export has another order.
        let text = rewritten(&exported(state, Format::JsonLines), Format::JsonLines);
        let mut rows =
            Vec::from_iter(text.lines().filter(|row| row.contains("\"account\"")).map(String::from));
        rows.sort();
        (alone, rows)
    });
    assert_eq!(early.0, late.0);
    assert!(early.1.len() > 6000 && early.1 == late.1);
}
