//! The record of why a node has halted.

use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use stepwise_chain::Differences;
use stepwise_lifecycle::{Fork, Halt};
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
    read_record(home).map(|record| with_types(record.halt))
}

/// The records of 0.7.0 and before tell these halts only by the words with which their reasons begin.
fn with_types(mut halt: Halt) -> Halt {
    match &mut halt {
        Halt::Disagreement { reason, fork: fork @ None, .. }
            if reason.starts_with("the validators have sealed two histories") =>
        {
            let is_given_up = reason.contains("A recovery gave up the branch that this home is on");
            *fork = Some(if is_given_up { Fork::GivenUp } else { Fork::Rival });
        }
        Halt::Disagreement { .. } => {}
        Halt::Fault { reason, unlinked, .. } => {
            *unlinked |= reason.starts_with("its peers' headers do not lead back to its block");
        }
    }
    halt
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
    fn a_fork_is_known_by_its_type_and_in_an_old_record_by_its_first_words() {
        let read = |fields: &str| {
            let root = "01".repeat(32);
            let text = format!(r#"{{"cause":"disagreement","height":7,"finalized_root":"{root}",{fields}}}"#);
            let halt = with_types(serde_json::from_str(&text).unwrap());
            (halt.is_fork(), halt.is_given_up())
        };
        let rival = "the validators have sealed two histories: block 7";
        let given_up = format!("{rival}. A recovery gave up the branch that this home is on");
        assert_eq!(read(r#""reason":"other words","fork":"rival""#), (true, false));
        assert_eq!(read(r#""reason":"other words","fork":"given_up""#), (true, true));
        assert_eq!(read(&format!(r#""reason":"{rival}""#)), (true, false));
        assert_eq!(read(&format!(r#""reason":"{given_up}""#)), (true, true));
        assert_eq!(read(&format!(r#""reason":"malformed call: {given_up}""#)), (false, false));
    }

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
            fork: None,
        };
        let record = Record { version: VERSION, in_a_row: 1, halt };
        assert_eq!(serde_json::to_string(&record).unwrap(), text);
        assert_eq!(serde_json::from_str::<Record>(&text).unwrap(), record);
    }
}
