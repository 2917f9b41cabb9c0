//! Checks what only the new code gives, as far as that can be done without knowing what its author meant.
//!
//! An added count or sum is worked out twice: by the conversion, and by the rules that keep it up. So converting and
//! then running calls must give the same value as running them on the old code and converting afterwards.

use super::{
    Comparison, answer,
    differences::{Differences, shortened},
    questions::{self, Address},
};
use crate::{Error, Finding};
use serde_json::Value;
use std::collections::BTreeSet;
use stepwise_engine::State;

/// A call or query that no module has. The SDK's refusal lists those that it does have.
const UNKNOWN: &str = r#"{"?":{}}"#;

impl Comparison<'_> {
    /// All three states have had the same calls: `old` and `later` on the old code, and `new` on the new.
    /// The new code has since been enacted on `later`.
    pub(super) fn same_additions(
        &mut self,
        [old, new, later]: [&State; 3],
        named: &[Address],
    ) -> Result<(), Error> {
        let adds_counts = !questions::gives_counts(old)? && questions::gives_counts(new)?;
        let given = |state, request: &str| Ok::<_, Error>(answer(state, request)?.and_then(Result::ok));
        let parsed = |text: &str| serde_json::from_str::<Value>(text).unwrap_or_default();
        for address in named {
            let request = address.request();
            if let (Some(kept_up), Some(converted)) = (given(new, &request)?, given(later, &request)?)
                && kept_up != converted
                && let Some(was) = given(old, &request)?
            {
                let added = [&kept_up, &converted].map(|is| Differences::between(&was, is).added_fields);
                let (kept_up, converted) = (parsed(&kept_up), parsed(&converted));
                for field in BTreeSet::from_iter(added.concat()) {
                    let subject = format!("{}.{field}", address.subject());
                    self.same_either_way(&subject, address, [&kept_up[&field], &converted[&field]]);
                }
            }
            let request = questions::hold_counts(&address.account);
            if adds_counts
                && address.hold.is_none()
                && let (Some(kept_up), Some(converted)) = (given(new, &request)?, given(later, &request)?)
            {
                self.same_either_way("hold_counts", address, [&parsed(&kept_up), &parsed(&converted)]);
            }
        }
        Ok(())
    }

    fn same_either_way(&mut self, subject: &str, address: &Address, values: [&Value; 2]) {
        if values[0] == values[1] {
            return;
        }
        let [kept_up, converted] = values.map(|value| shortened(&value.to_string()));
        let reason = format!(
            "`{subject}` is {kept_up} if the calls follow the upgrade, and {converted} if they precede it"
        );
        if let Some(reason) = self.unaccepted(subject, Differences::whole("-diverges", reason)) {
            self.answers.push(Finding {
                account: address.account.clone(),
                item: address.named("query"),
                reason,
            });
        }
    }
}

/// The calls and the queries that only `new` has, as far as the two modules tell.
pub(super) fn added_names(old: &State, new: &State) -> Result<[Vec<String>; 2], Error> {
    let names = |state: &State| {
        let call = state.runtime()?.instance()?.prepare(UNKNOWN)?.result.err().map(|it| it.to_string());
        Ok::<_, Error>([call, answer(state, UNKNOWN)?.and_then(Result::err)].map(|refusal| {
            let list =
                refusal.as_ref().and_then(|it| it.split_once("expected one of: ")).unwrap_or_default().1;
            BTreeSet::from_iter(list.split(", ").filter_map(|it| it.split(' ').next()).map(str::to_owned))
        }))
    };
    let (old, new) = (names(old)?, names(new)?);
    Ok([0, 1].map(|kind| new[kind].difference(&old[kind]).filter(|it| !it.is_empty()).cloned().collect()))
}
