//! The file that says how a sheet's columns become a module's rows.

use super::amount::in_smallest_unit;
use crate::{Error, genesis::import::row::shown};
use serde::Deserialize;
use std::{collections::BTreeMap, path::Path};
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_types::PublicKey;

const MAX_DECIMALS: u8 = 18;

/// How to read a sheet. The default takes each column as the field of its name.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Map {
    /// The columns to leave out.
    pub(super) ignore: Vec<String>,
    /// The fields whose cells are JSON, such as `true` or `7`. All others are strings.
    pub(super) json: Vec<String>,
    /// The column of each field that has another name.
    pub(super) columns: BTreeMap<String, String>,
    pub(super) amounts: BTreeMap<String, Amount>,
    owners: BTreeMap<String, PublicKey>,
}

/// How a field with decimal amounts is written.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Amount {
    decimal_mark: char,
    decimals: Decimals,
    /// The field whose value chooses among the `decimals`.
    pub by: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "a number, or a table such as { EUR = 2, JPY = 0 }")]
enum Decimals {
    Always(u8),
    Each(BTreeMap<String, u8>),
}

impl Map {
    /// Reads the file.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = read_text(path, MAX_FILE_BYTES).map_err(|error| Error::Refused(error.to_string()))?;
        Self::parse(&text).map_err(|cause| Error::Refused(format!("{}: {cause}", path.display())))
    }

    pub(super) fn parse(text: &str) -> Result<Self, String> {
        let map: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        for (field, Amount { decimal_mark, decimals, by }) in &map.amounts {
            let most = match (decimals, by) {
                (Decimals::Always(count), None) => *count,
                (Decimals::Each(counts), Some(_)) => counts.values().copied().max().unwrap_or(0),
                _ => {
                    return Err(format!(
                        "`amounts.{field}` needs one number of `decimals`, or a table of them and `by`"
                    ));
                }
            };
            if !matches!(decimal_mark, '.' | ',') || most > MAX_DECIMALS {
                return Err(format!(
                    "`amounts.{field}` needs the mark \".\" or \",\", and at most {MAX_DECIMALS} decimals"
                ));
            }
        }
        Ok(map)
    }

    /// The key of an owner that a cell names or spells out.
    pub(super) fn owner(&self, cell: &str) -> Result<PublicKey, String> {
        let unknown = || {
            format!("the owner {} is neither 64 hex digits nor a name under `[owners]` in --map", shown(cell))
        };
        self.owners.get(cell).copied().or_else(|| cell.parse().ok()).ok_or_else(unknown)
    }
}

impl Amount {
    /// The decimal mark and the number of decimals, where the field `by` is `chooser`.
    pub fn notation(&self, field: &str, chooser: &str) -> Result<(char, u8), String> {
        let decimals = match &self.decimals {
            Decimals::Always(count) => count,
            Decimals::Each(counts) => counts.get(chooser).ok_or_else(|| {
                format!("`amounts.{field}` does not give the decimals for {}", shown(chooser))
            })?,
        };
        Ok((self.decimal_mark, *decimals))
    }

    /// The smallest units in `cell`, where the field `by` is `chooser`.
    pub fn read(&self, field: &str, cell: &str, chooser: &str) -> Result<String, String> {
        let (mark, decimals) = self.notation(field, chooser)?;
        in_smallest_unit(cell, mark, decimals.into())
            .map_err(|cause| format!("`{field}` is {}, {cause}", shown(cell)))
    }
}
