//! Derives a runtime's schema from its types, as the JSON of `stepwise_schema::Schema`.

mod requests;
mod stored;

pub use stored::{Margins, Shape, Stored, size_of_all};

use crate::{Entry, Header, Layout, Result, Runtime, Setting, due, json};
use alloc::{format, string::String};

/// A runtime whose records are all [`Stored`].
pub trait Described: Runtime {
    /// Its schema, but for the errors, which are found in its source.
    fn schema() -> Result<String>;
}

impl<R: Runtime<Layout: Layout<Header: Stored, Entry: Stored, Setting: Stored>>> Described for R {
    fn schema() -> Result<String> {
        let mut calls = requests::describe::<R::Call>()?;
        if due::has_schedule::<R::Layout>() {
            calls.extend(requests::describe::<due::Call>()?);
        }
        Ok(format!(
            r#"{{"name":{},"layout":{},"header":{},"entry":{},"setting":{},"calls":{{{}}},"queries":{{{}}}}}"#,
            json::to_string(&R::NAME)?,
            R::Layout::VERSION,
            Header::<R>::shape().0,
            Entry::<R>::shape().0,
            Setting::<R>::shape().0,
            calls.join(","),
            requests::describe::<R::Query>()?.join(","),
        ))
    }
}
