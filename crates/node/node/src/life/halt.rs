//! Stopping, and the record of why.

use crate::{Halt, Node, Unavailable, health::GIVEN_UP};
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use stepwise_chain::{Differences, Error, Peers};
use stepwise_state::Disk;

/// The record's name in the home.
const FILE: &str = "halted.json";
const VERSION: u32 = 1;

/// Holds the keys on which a halted node disagreed, up to the count below.
const DIFFERENCES: &str = "halted.differences";
const LISTED_DIFFERENCES: usize = 1000;

/// How often peers are asked for the disputed state, half a block time apart. They may not have it yet.
const COMPARISONS: u32 = 6;

/// The free space without which a node does not start.
pub const MIN_FREE_BYTES: u64 = 64 << 20;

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

impl Node {
    /// Stops voting and serving. The first reason stands, unless a later one needs more.
    pub(crate) fn halt(&self, halt: Halt) -> Unavailable {
        let gravity = |halt: &Halt| match halt {
            Halt::Fault { damaged, .. } => u8::from(*damaged),
            Halt::Disagreement { .. } => 2 + u8::from(halt.is_given_up()),
        };
        let mut condition = self.condition.lock();
        if let Some(earlier) = condition.halt.as_ref().filter(|earlier| gravity(earlier) >= gravity(&halt)) {
            return Unavailable::Halted(earlier.clone());
        }
        tracing::error!("halted: {halt}");
        condition.halt = Some(halt.clone());
        drop(condition);
        self.heights.send_modify(|_| ());
        Unavailable::Halted(halt)
    }

    /// Halts for an error of catching up. Two sealed histories are no fault of this machine, and starting
    /// again would not help.
    pub(super) fn stop_for(&self, error: Error) {
        let doubt = match self.opened.get().is_some_and(|(data, _)| data.may_have_twin()) {
            true => ", or the chain has forked, which can look the same after a loss that 0.5.0 signed",
            false => "",
        };
        match &error {
            Error::Conflict { evidence, theirs, .. } => self.halt(Halt::Disagreement {
                height: evidence.height,
                finalized_root: evidence.state_root(),
                our_root: None,
                reason: match theirs {
                    Some(_) => format!("{error}. Stop all payments, and follow docs/disaster-recovery.md"),
                    None => format!(
                        "{error}. {GIVEN_UP}{doubt}: keep it, make a new one, and see docs/disaster-recovery.md"
                    ),
                },
            }),
            _ => self.fault(error),
        };
    }

    /// Stays halted. What looked like a fork may turn out to be a branch that was given up, since an old home can meet
    /// one block of the live chain before it has heard enough peers.
    pub(super) async fn stay_halted(&self, peers: Option<&Peers>) -> Halt {
        let halt = || self.condition.lock().halt.clone().expect("the node has halted");
        while let Some(((data, _), peers)) = self.opened.get().zip(peers)
            && halt().is_fork()
            && !halt().is_given_up()
        {
            peers.attach(data);
            if let Err(error) = peers.check_branch(data.sealed()).await {
                self.stop_for(error);
                self.write_record(halt());
            }
            self.host.sleep(2 * self.block_time()).await;
        }
        std::future::pending().await
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.condition.lock().halt.is_some()
    }

    /// Waits for a halt.
    pub(super) async fn halted(&self) {
        // The node holds the sender, so this never fails.
        let mut heights = self.heights();
        while !self.is_halted() && heights.changed().await.is_ok() {}
    }

    /// Records the halt, and says how long to pause before starting again.
    pub(super) fn write_record(&self, halt: Halt) -> Duration {
        let earlier = read_record(&*self.storage.home).map_or(0, |record| record.in_a_row);
        let record = Record { version: VERSION, in_a_row: earlier.saturating_add(1), halt };
        let text = serde_json::to_string_pretty(&record).expect("a record has only text keys") + "\n";
        if let Err(error) = self.storage.home.replace(FILE, text.as_bytes()) {
            tracing::warn!(%error, "could not write {FILE}");
        }
        FIRST_PAUSE.saturating_mul(2u32.saturating_pow(earlier)).min(MAX_PAUSE)
    }

    /// Records the keys on which this node's result differs from the finalized one. It cannot wait for an
    /// operator: the result is only in memory, and peers keep a state for two blocks.
    pub(super) async fn record_differences(&self, peers: &Peers) {
        let Some(ours) = self.condition.lock().disputed.take() else { return };
        let compare = async {
            for _ in 1..COMPARISONS {
                match peers.differences_at(ours.tree(), ours.height(), LISTED_DIFFERENCES).await {
                    Err(Error::Retry(_)) => self.host.sleep(self.block_time() / 2).await,
                    result => return result,
                }
            }
            peers.differences_at(ours.tree(), ours.height(), LISTED_DIFFERENCES).await
        };
        let write = |found: Differences| Ok(self.storage.home.replace(DIFFERENCES, &found.encode())?);
        if let Err(error) = compare.await.and_then(write) {
            tracing::warn!(%error, "could not record the keys that differ");
        }
    }

    /// Stays halted while the disk is full.
    pub(super) async fn wait_for_room(&self) {
        if self.free_bytes() >= MIN_FREE_BYTES {
            return;
        }
        let reason = format!("its disk has less than {} MiB free", MIN_FREE_BYTES >> 20);
        tracing::error!("waiting: {reason}");
        let height = recorded_halt(&*self.storage.home).map_or(0, |halt| halt.height());
        self.condition.lock().obstacle = Some(Halt::Fault { height, reason, damaged: false });
        while self.free_bytes() < MIN_FREE_BYTES {
            self.host.sleep(Duration::from_secs(1)).await;
        }
        self.condition.lock().obstacle = None;
    }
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
