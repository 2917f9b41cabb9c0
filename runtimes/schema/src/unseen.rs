//! Stored fields whose values a check cannot tell apart.

use crate::example::Shown;
use crate::vary::variations;
use crate::{Item, Subject};
use std::collections::BTreeSet;

impl Subject<'_> {
    /// The paths of the fields in which `notices` finds no change, among the records of the examples. It gets an
    /// account, one of its records, and that record's body with one value changed, and gives nothing if it cannot
    /// be asked about them. A field is left out if the invariants fix its value, since it then repeats other fields.
    pub fn unseen_fields<E>(
        self,
        mut notices: impl FnMut(&str, Item, &[u8]) -> Result<Option<bool>, E>,
    ) -> Result<Vec<String>, E> {
        let mut shown = Shown::default();
        // A review reports the examples that fail.
        self.description.expectations.examples.values().for_each(|it| _ = it.run(self, &mut shown));
        let (mut seen, mut free) = (BTreeSet::new(), BTreeSet::new());
        for records in &shown.states {
            for varied in variations(&self.description.schema, records) {
                let changed = records.iter().zip(varied.records.values()).find(|((_, was), is)| was != is);
                let Some((((account, key), body), other)) = changed else { continue };
                if seen.contains(&varied.path) {
                    continue;
                }
                match notices(account, Item { key: (!key.is_empty()).then_some(key), body }, other)? {
                    Some(true) => _ = seen.insert(varied.path),
                    Some(false) if self.keeps_invariants(&varied.records).is_ok() => {
                        _ = free.insert(varied.path)
                    }
                    _ => {}
                }
            }
        }
        Ok(free.difference(&seen).cloned().collect())
    }
}
