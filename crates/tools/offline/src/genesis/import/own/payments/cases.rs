//! Runs the files of payments that the Python client's reader must treat alike.

use super::{PaymentOptions, Payments, read_payments};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;

const CASES: &str = include_str!("../../../../../../../../clients/python/tests/payment_files.toml");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    text: String,
    decimals: Option<toml::Value>,
    total: Option<toml::Value>,
    #[serde(default)]
    ignore: Vec<String>,
    pays: Option<Vec<Vec<String>>>,
    finishes: Option<Vec<Vec<String>>>,
    refused: Option<String>,
}

impl Case {
    fn payments(&self) -> Result<Payments, crate::Error> {
        let mut map = format!("ignore = {:?}\n", self.ignore);
        let decimals = match &self.decimals {
            Some(each @ toml::Value::Table(_)) => {
                map +=
                    &format!("amounts.amount = {{ decimal_mark = '.', by = 'currency', decimals = {each} }}");
                None
            }
            one => Some(one.as_ref().map_or(2, |it| it.as_integer().unwrap() as u8)),
        };
        let folder = tempfile::tempdir().unwrap();
        let [file, named] = ["file", "map"].map(|name| folder.path().join(name));
        std::fs::write(&file, &self.text).and(std::fs::write(&named, map)).unwrap();
        let expect_total =
            self.total.as_ref().map(|it| it.to_string().replace(['{', '}', ' '], "").parse().unwrap());
        let options = PaymentOptions { decimals, decimal_comma: false, map: Some(named), expect_total };
        read_payments(&file, &options)
    }

    fn read(&self) -> Result<Vec<String>, crate::Error> {
        let payments = self.payments()?;
        payments.check_cells()?;
        payments.check_decimals(&BTreeMap::new())?;
        Ok(payments.calls)
    }
}

fn fields(call: &str) -> Vec<String> {
    let call: Value = serde_json::from_str(call).unwrap();
    let field = |name: &&str| Some(call["transfer"][*name].as_str()?.to_owned());
    ["from", "to", "amount", "currency", "reference"].iter().filter_map(field).collect()
}

#[test]
fn each_file_is_paid_as_it_was_meant_or_refused() {
    for (name, case) in toml::from_str::<BTreeMap<String, Case>>(CASES).unwrap() {
        if let Some(rows) = &case.finishes {
            let calls = case.payments().unwrap().verbatim().unwrap();
            assert_eq!(&Vec::from_iter(calls.iter().map(|it| fields(it))), rows, "{name}");
        }
        match (case.read(), &case.refused) {
            (Ok(calls), _) => {
                assert_eq!(Some(calls.iter().map(|it| fields(it)).collect()), case.pays, "{name}")
            }
            (Err(error), Some(pattern)) => {
                assert!(pattern.split(".*").all(|part| error.to_string().contains(part)), "{name}: {error}")
            }
            (Err(error), None) => panic!("{name}: {error}"),
        }
    }
}
