//! Whether the host's check of a provisional upgrade's writes is complete.
//!
//! A conversion and its inverse may share a mistake, so a round trip proves nothing about a value. The host also compares
//! a written record's money and its exported row with those that it would return with. A field in neither could be garbled.

use crate::{
    Item, Subject, describe, on_large_stack,
    wasm::{Wasm, record},
};
use stepwise_engine::Inverse;
use stepwise_vm::{Fault, Runtime};

/// The kind of problem that an incomplete check is. No declaration accepts it.
pub const UNCHECKED_RETURN: &str = "return-unchecked";

/// Why a return from `new`, whose file is `code`, could change a field unseen, if it could.
pub fn unchecked_return(old: &Runtime, new: &Runtime, code: &[u8]) -> Result<Option<String>, Fault> {
    let Ok(Some(description)) = describe(code) else {
        return Ok(Some(
            "the module has no schema, so nothing shows that a return keeps every field".to_owned(),
        ));
    };
    let fields = on_large_stack(|| {
        let mut reverter = Inverse::new(old.clone(), new.clone()).reverter()?;
        let subject = Subject { description: &description, module: &Wasm::of(new.clone()) };
        subject.unseen_fields(|account, Item { key, body }, other| {
            reverter.tells_apart(account, record(account, key.unwrap_or_default(), body), other)
        })
    })?;
    Ok((!fields.is_empty()).then(|| {
        format!(
            "a return could change `{}` unseen, since the two modules do not export that under one name and type",
            fields.join("`, `")
        )
    }))
}
