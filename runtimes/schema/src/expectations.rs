//! What an author states in `upgrade.toml`. Nothing can record it from a module, since it says what was meant.

use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

/// It stops a circle of `inherits`.
const MAX_FILES: usize = 200;

/// An `upgrade.toml`, with all that it inherits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// The previous version's file, relative to this one.
    #[serde(skip_serializing)]
    inherits: Option<PathBuf>,
    /// Whether that file's examples keep their `writes`, as they can for a variant of the same version.
    #[serde(skip_serializing)]
    inherits_writes: bool,
    /// The rows that this file's examples start from, unless they have their own.
    #[serde(skip_serializing)]
    rows: Vec<String>,
    pub(crate) conversion: Option<Conversion>,
    pub(crate) changes: Option<Changes>,
    /// What always holds of a field, by its path.
    pub(crate) invariants: BTreeMap<String, String>,
    pub(crate) examples: BTreeMap<String, Example>,
    /// The errors that no example can cause, each with the reason.
    pub(crate) untested_errors: BTreeMap<String, String>,
    /// The invariants that earlier files state. They end with their fields, which [`crate::Upgrade`] reports.
    #[serde(skip)]
    pub(crate) inherited_invariants: Vec<String>,
}

/// How the conversion differs from keeping every field under its name. It counts only for `from_layout`, so it
/// cannot excuse the next conversion.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Conversion {
    pub from_layout: u16,
    /// The value of each field that is added or changes.
    #[serde(default)]
    pub values: BTreeMap<String, String>,
    /// The old fields that go.
    #[serde(default)]
    pub dropped: Vec<String>,
    /// A fold's new key for an old entry.
    pub entry_key: Option<String>,
    /// Which old entries have no successor.
    pub dropped_entries: Option<String>,
    /// What holds of each new entry that has no predecessor.
    pub added_entries: Option<String>,
    /// How many of those an account gets.
    pub added_count: Option<String>,
}

/// The differences that clients are meant to see. They count only after the runtimes named in `from`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Changes {
    pub from: Vec<String>,
    #[serde(default)]
    pub accept: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Example {
    pub rows: Option<Vec<String>>,
    pub steps: Vec<Step>,
}

/// A call or a query, with its outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Step {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub call: Option<String>,
    /// Every stored field that the call changes, with its new value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writes: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub answer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The block's height and time, from this step on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<u64>,
}

impl Expectations {
    /// The name of the file, beside a runtime's `Cargo.toml`.
    pub const FILE: &str = "upgrade.toml";

    /// Reads a file and those that it inherits.
    pub fn read(path: &Path) -> Result<Self, String> {
        let (mut files, mut next) = (Vec::new(), Some(path.to_owned()));
        while let Some(path) = next {
            if files.len() == MAX_FILES {
                return Err(format!("{} inherits from itself", path.display()));
            }
            let file = Self::read_one(&path)?;
            next = file.inherits.clone();
            files.push(file);
        }
        Ok(files.into_iter().rfold(Self::default(), |earlier, file| file.inheriting(earlier)))
    }

    /// Reads the text of a file that inherits nothing.
    pub fn parse(text: &str) -> Result<Self, String> {
        Ok(toml::from_str::<Self>(text).map_err(|error| error.to_string())?.inheriting(Self::default()))
    }

    /// The file that this one inherits.
    pub fn inherits(&self) -> Option<&Path> {
        self.inherits.as_deref()
    }

    fn read_one(path: &Path) -> Result<Self, String> {
        let failed = |error: &dyn std::error::Error| format!("cannot read {}: {error}", path.display());
        let text = fs::read_to_string(path).map_err(|error| failed(&error))?;
        let file: Self = toml::from_str(&text).map_err(|error| failed(&error))?;
        Ok(Self { inherits: file.inherits.as_ref().map(|inherited| path.with_file_name(inherited)), ..file })
    }

    fn inheriting(mut self, earlier: Self) -> Self {
        if self.rows.is_empty() {
            self.rows = earlier.rows;
        }
        for example in self.examples.values_mut() {
            example.rows.get_or_insert_with(|| self.rows.clone());
        }
        let is_kept = |kind: String| !self.changes.as_ref().is_some_and(|it| it.accept.contains(&kind));
        for (name, example) in earlier.examples {
            if is_kept(format!("example.{name}")) {
                self.examples.entry(name).or_insert(if self.inherits_writes {
                    example
                } else {
                    example.as_clients_see_it()
                });
            }
        }
        for (field, invariant) in earlier.invariants {
            if is_kept(format!("invariant.{field}-gone")) && !self.invariants.contains_key(&field) {
                self.inherited_invariants.push(field.clone());
                self.invariants.insert(field, invariant);
            }
        }
        self.untested_errors.extend(earlier.untested_errors);
        Self {
            conversion: self.conversion.or(earlier.conversion),
            changes: self.changes.or(earlier.changes),
            ..self
        }
    }
}

impl Example {
    /// Without what it says about stored fields, which belong to one version.
    pub fn as_clients_see_it(&self) -> Self {
        let steps = self.steps.iter().map(|step| Step { writes: None, ..step.clone() });
        Self { rows: self.rows.clone(), steps: steps.collect() }
    }
}

impl Step {
    pub fn is_well_formed(&self) -> bool {
        let [signer, call, query, answer, error] =
            [&self.signer, &self.call, &self.query, &self.answer, &self.error].map(Option::is_some);
        let writes = self.writes.is_some();
        match call {
            true => signer && !(query || answer || error && writes),
            false => query && answer != error && !signer && !writes,
        }
    }
}
