//! The queries that are put to both modules.
//!
//! A query is asked for every record whose row has its arguments. So a network's own `limit(account)` is compared on
//! each account, just as `hold(account, hold)` is on each hold.

use super::{LISTING, modules::query_names};
use crate::{Error, genesis::import::row::members};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::State;
use stepwise_inspect::Description;

/// The queries that are tried on a module without a schema, with their arguments.
const STANDARD: [(&str, &[&str]); 4] = [
    ("account", &["account"]),
    ("currency", &["currency"]),
    ("hold", &["account", "hold"]),
    ("hold_counts", &["account"]),
];

/// No record stands for Marrow's first currency.
const ORIGINAL_CURRENCY: &str = r#"{"currency":{"currency":"MRW"}}"#;

/// One module's queries.
pub struct Questions {
    /// Each name, with the arguments that it requires.
    of_rows: Vec<(String, Vec<String>)>,
    /// Whole requests, which are made once.
    pub fixed: Vec<String>,
    /// Whether it lists holds.
    pub lists: bool,
}

impl Questions {
    pub fn of(state: &State, description: Option<&Description>) -> Result<Self, Error> {
        let Some(description) = description else {
            return Ok(Self::standard(&query_names(&state.runtime()?)?));
        };
        let paths = &description.schema.queries;
        let with_arguments = |name: &String| {
            let required = paths.iter().filter(|(_, shape)| !shape.starts_with("optional "));
            let inner = required.filter_map(|(path, _)| path.strip_prefix(name)?.strip_prefix('.'));
            (name.clone(), Vec::from_iter(inner.filter(|it| !it.contains(['.', '['])).map(str::to_owned)))
        };
        let names = paths.keys().filter(|name| !name.contains(['.', '[']) && *name != LISTING);
        let (mut of_rows, fixed) =
            (BTreeSet::from_iter(names.map(with_arguments)), Vec::from_iter(description.example_queries()));
        // A schema cannot show that an argument has a default, but an example that leaves it out does.
        let examples = fixed
            .iter()
            .filter_map(|it| serde_json::from_str::<BTreeMap<String, BTreeMap<String, Value>>>(it).ok());
        for (name, given) in examples.flatten().filter(|(name, _)| name != LISTING) {
            let (_, required) = with_arguments(&name);
            of_rows.insert((name, required.into_iter().filter(|it| given.contains_key(it)).collect()));
        }
        Ok(Self {
            of_rows: of_rows.into_iter().filter(|(_, arguments)| !arguments.is_empty()).collect(),
            fixed,
            lists: paths.contains_key(LISTING),
        })
    }

    fn standard(known: &BTreeSet<String>) -> Self {
        let owned = |(name, arguments): &(&str, &[&str])| {
            (name.to_string(), arguments.iter().map(ToString::to_string).collect())
        };
        // A module that the SDK did not build lists no names.
        let has = |name: &str| known.is_empty() || known.contains(name);
        Self {
            of_rows: STANDARD.iter().filter(|(name, _)| has(name)).map(owned).collect(),
            fixed: Vec::from_iter(has("currency").then(|| ORIGINAL_CURRENCY.to_owned())),
            lists: has(LISTING),
        }
    }

    /// The name and the text of each query for a row. An entry's row leaves those about its account to the header's.
    pub fn about(&self, row: &str, is_entry: bool) -> Vec<(&str, String)> {
        let mut requests = Vec::new();
        self.each_about(row, is_entry, &mut String::new(), |name, request| {
            requests.push((name, request.to_owned()))
        });
        requests
    }

    /// Shows `visit` each of those, as it is written in `request`.
    pub fn each_about<'q>(
        &'q self,
        row: &str,
        is_entry: bool,
        request: &mut String,
        mut visit: impl FnMut(&'q str, &str),
    ) {
        let fields = members(row).unwrap_or_default();
        let wanted = self.of_rows.iter().filter(|(_, arguments)| !(is_entry && arguments == &["account"]));
        for (name, arguments) in wanted {
            request.clear();
            request.extend(["{\"", name, "\":{"]);
            let has_all = arguments.iter().all(|argument| {
                let field = fields.iter().find(|(field, _)| field == argument);
                field.map(|(_, value)| request.extend(["\"", argument, "\":", value.get(), ","])).is_some()
            });
            if has_all {
                request.pop();
                request.push_str("}}");
                visit(name, request);
            }
        }
    }
}

/// The name at the top of a call or a query.
pub fn name_of(request: &str) -> String {
    match serde_json::from_str(request) {
        Ok(Value::Object(request)) => request.into_iter().next().unwrap_or_default().0,
        Ok(Value::String(name)) => name,
        _ => String::new(),
    }
}

/// The id in a hold's row.
pub fn hold_in(row: &str) -> Option<&str> {
    members(row).ok()?.into_iter().find(|(name, _)| name == "hold").map(|(_, id)| id.get())
}
