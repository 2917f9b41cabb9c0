//! `witness.json`: where a home's mark was last kept. It pins a remote witness's key, and lets `node vouch` notice
//! that another machine may still hold the mark. It is no evidence of any vote.

use crate::{Parts, unusable};
use serde::{Deserialize, Serialize};
use std::{fs, io::ErrorKind, path::Path};
use stepwise_signer::WitnessError;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::{Hash, PublicKey};

const FILE: &str = "witness.json";

/// 0.6.0 needs a folder of this name before it votes, and tells no witness of its votes. So a file takes the folder's
/// place for as long as a witness may hold the mark.
const BAR: &str = "consensus/birthmarks";
const BAR_TEXT: &str = "This file keeps 0.6.0 from voting, since it keeps no mark.\n";

/// Why a recovery gives a validator no mark. No file can rule that out, since it may have come back with a backup.
pub const UNRELEASED: &str = "this witness lacks the validator's mark, and another home may still be able to vote with \
    it. Run `stepwise node release` on the home that voted last, and then here with the --receipt that it prints. If \
    that home's witness has rebooted since, or is gone for good, run `stepwise node release --last-witness-is-gone` here";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trail {
    pub holder: Holder,
    /// Drawn when the mark comes to the holder, so that a receipt serves once.
    pub stay: Hash,
    pub is_released: bool,
    /// The mark's join number. Any mark with a lower one is void.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub number: u32,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    /// A [fingerprint](machine::fingerprint).
    Machine(Hash),
    Node {
        url: String,
        key: PublicKey,
    },
}

impl Holder {
    /// A node is the same under any URL.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Node { key, .. }, Self::Node { key: other, .. }) => key == other,
            _ => self == other,
        }
    }
}

impl Trail {
    pub fn begin(holder: Holder, number: u32) -> Self {
        Self { holder, stay: Hash(rand::random()), is_released: false, number }
    }

    /// A damaged file counts as a missing one, since a damaged disk must need no person.
    pub fn read(home: &Path, disk: &dyn Disk) -> Result<Option<Self>, WitnessError> {
        match disk.read(FILE) {
            Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(named(home, FILE, error)),
            Err(_) => Ok(None),
        }
    }

    pub fn write(self, Parts { home, disk, .. }: &Parts) -> Result<Self, WitnessError> {
        let text = serde_json::to_vec_pretty(&self).map_err(unusable)?;
        disk.replace(FILE, &text).map(|()| self).map_err(|error| named(home, FILE, error))
    }

    /// Notes that the holder has let go of the mark, so that any release may run the home.
    pub fn release(self, parts @ Parts { home, .. }: &Parts) -> Result<Self, WitnessError> {
        let released = Self { is_released: true, ..self }.write(parts)?;
        if home.join(BAR).is_file() {
            fs::remove_file(home.join(BAR)).map_err(|error| named(home, BAR, error))?;
        }
        Ok(released)
    }

    pub fn check_receipt(&self, receipt: Option<&str>) -> Result<(), WitnessError> {
        match receipt {
            Some(receipt) if receipt == self.receipt() => Ok(()),
            Some(_) => Err(unusable("that receipt is not from this home's last witness")),
            None => Err(unusable(self.remedy())),
        }
    }

    fn remedy(&self) -> String {
        let (place, how) = match &self.holder {
            Holder::Machine(_) => (
                "in a machine's own memory".to_owned(),
                "on that machine, as the node's user, and vouch with the --receipt that it prints",
            ),
            Holder::Node { url, .. } => (format!("at {}", stepwise_client::without_login(url)), "here"),
        };
        format!(
            "this home's mark was last kept by another witness, {place}, which may still hold it. Run `stepwise node \
             release` {how}. If that witness's machine has rebooted since, or is gone for good, vouch with \
             --last-witness-is-gone"
        )
    }

    /// Shows a copy of the home that `node release` was run. It guards against a slip, and is no secret.
    pub fn receipt(&self) -> String {
        format!("{:.16}", Hash::of(&self.stay.0))
    }
}

/// Keeps 0.6.0 out of a home, since the mark would lack that program's votes.
pub fn bar_unwitnessed_votes(home: &Path) -> Result<(), WitnessError> {
    let path = home.join(BAR);
    if path.is_dir() {
        fs::remove_dir_all(&path).map_err(|error| named(home, BAR, error))?;
    }
    if !path.exists() {
        let (folder, name) = BAR.split_once('/').expect("it is in a folder");
        fs::create_dir_all(home.join(folder))
            .and_then(|()| OsDisk::new(home.join(folder)).replace(name, BAR_TEXT.as_bytes()))
            .map_err(|error| named(home, BAR, error))?;
    }
    Ok(())
}

fn named(home: &Path, file: &str, error: std::io::Error) -> WitnessError {
    unusable(format_args!("{}: {error}", home.join(file).display()))
}
