//! The record of why a node has halted.

use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use stepwise_chain::Differences;
use stepwise_lifecycle::Halt;
use stepwise_state::Disk;

/// The record's name in the home.
const FILE: &str = "halted.json";
const VERSION: u32 = 1;

/// Holds the keys on which a halted node disagreed.
const DIFFERENCES: &str = "halted.differences";

/// The pause before a restart doubles with each fault in a row, up to a minute.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// What `halted.json` holds.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    version: u32,
    /// The halts since the node last ran well, this one included.
    in_a_row: u32,
    #[serde(flatten)]
    pub halt: Halt,
}

/// Removes the record from a home, if it has one.
pub fn remove_record(home: &dyn Disk) -> io::Result<()> {
    [DIFFERENCES, FILE].into_iter().try_for_each(|name| match home.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| home.sync()),
    })
}

/// Why the node in `home` halted. An unreadable record is dropped: the node meets the same block or page
/// again, and halts again.
pub fn recorded_halt(home: &dyn Disk) -> Option<Halt> {
    read_record(home).map(|record| record.halt)
}

fn read_record(home: &dyn Disk) -> Option<Record> {
    let bytes = home.read(FILE).ok()?;
    serde_json::from_slice(&bytes).inspect_err(|error| tracing::warn!(%error, "ignoring {FILE}")).ok()
}

/// The keys on which the node in `home` differed from the block that halted it, if it could list them.
pub fn recorded_differences(home: &dyn Disk) -> stepwise_chain::Result<Option<Differences>> {
    match home.read(DIFFERENCES) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Differences::decode(&read?).map(Some),
    }
}

/// Records the halt, and says how long to pause before starting again.
pub(crate) fn write_record(home: &dyn Disk, halt: Halt) -> Duration {
    let earlier = read_record(home).map_or(0, |record| record.in_a_row);
    let record = Record { version: VERSION, in_a_row: earlier.saturating_add(1), halt };
    let text = serde_json::to_string_pretty(&record).expect("a record has only text keys") + "\n";
    if let Err(error) = home.replace(FILE, text.as_bytes()) {
        tracing::warn!(%error, "could not write {FILE}");
    }
    FIRST_PAUSE.saturating_mul(2u32.saturating_pow(earlier)).min(MAX_PAUSE)
}

/// Records the keys on which a halted node differs from its peers.
pub(crate) fn write_differences(home: &dyn Disk, found: &Differences) -> io::Result<()> {
    home.replace(DIFFERENCES, &found.encode())
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::Hash;

    #[test]
    fn the_record_keeps_its_format() {
        let root = "01".repeat(32);
        let text = format!(
            r#"{{"version":1,"in_a_row":1,"cause":"disagreement","height":7,"finalized_root":"{root}","our_root":null,"reason":"why"}}"#
        );
        let halt = Halt::Disagreement {
            height: 7,
            finalized_root: Hash([1; 32]),
            our_root: None,
            reason: "why".into(),
        };
        let record = Record { version: VERSION, in_a_row: 1, halt };
        assert_eq!(serde_json::to_string(&record).unwrap(), text);
        assert_eq!(serde_json::from_str::<Record>(&text).unwrap(), record);
    }
}
