//! The queries of Marrow's clients, and the rows that they ask for.

use crate::Error;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use stepwise_engine::State;

/// The fields of a row that say how to ask for it.
#[derive(serde::Deserialize)]
pub struct Address {
    pub account: String,
    pub hold: Option<Value>,
}

impl Address {
    pub fn of_row(row: &str) -> Option<Self> {
        serde_json::from_str(row).ok()
    }

    /// The hold that a call places or releases.
    pub fn of_hold_in(call: &str) -> Option<Self> {
        let call: BTreeMap<String, Self> = serde_json::from_str(call).ok()?;
        call.into_values().find(|address| address.hold.is_some())
    }

    pub fn subject(&self) -> &'static str {
        if self.hold.is_some() { "hold" } else { "account" }
    }

    pub fn named(&self, what: &str) -> String {
        self.hold.as_ref().map_or(what.to_owned(), |hold| format!("{what} of hold {hold}"))
    }

    pub fn request(&self) -> String {
        let account = Value::from(self.account.as_str());
        match &self.hold {
            Some(hold) => format!(r#"{{"hold":{{"account":{account},"hold":{hold}}}}}"#),
            None => format!(r#"{{"account":{{"account":{account}}}}}"#),
        }
    }
}

/// Asks for the page of an account's holds that follows hold `after`.
pub fn holds(account: &str, after: Option<&Value>) -> String {
    let account = Value::from(account);
    match after {
        Some(after) => format!(r#"{{"holds":{{"account":{account},"after":{after}}}}}"#),
        None => format!(r#"{{"holds":{{"account":{account}}}}}"#),
    }
}

pub fn hold_counts(account: &str) -> String {
    json!({"hold_counts": {"account": account}}).to_string()
}

/// Whether a state's code has the query at all.
pub fn is_known(state: &State, request: &str) -> Result<bool, Error> {
    Ok(!matches!(super::answer(state, request)?, Some(Err(_))))
}

/// Whether it has the query `hold_counts`.
pub fn gives_counts(state: &State) -> Result<bool, Error> {
    is_known(state, &hold_counts("any"))
}
