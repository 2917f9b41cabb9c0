//! An index of the outcomes that are filed by id, with which a start is tried in the time of one hash.
//!
//! No block adds to that table from protocol 6 on, so one pass over it serves all later states.

use crate::{Fault, records::Filed};
use std::ops::{Range, RangeInclusive};
use stepwise_state::Tree;
use stepwise_types::{Hash, Height};

pub(super) struct OlderOutcomes {
    /// Of the state that it was read from.
    pub height: Height,
    groups: Vec<Group>,
    /// The first bytes of each id, in the table's order.
    names: Vec<u32>,
}

/// The outcomes that are kept through one height.
pub(super) struct Group {
    pub through: Height,
    /// The last block in which one of them ran. None has a later start.
    pub last_ran: Height,
    names: Range<usize>,
}

fn short(id: &Hash) -> u32 {
    u32::from_be_bytes([id.0[0], id.0[1], id.0[2], id.0[3]])
}

impl OlderOutcomes {
    pub fn read(tree: &Tree, height: Height) -> Result<Self, Fault> {
        let (mut groups, mut names) = (Vec::<Group>::new(), Vec::new());
        for outcome in Filed::ById.all(tree) {
            let (through, id, ran) = outcome?;
            names.push(short(&id));
            match groups.last_mut().filter(|group| group.through == through) {
                Some(group) => (group.last_ran, group.names.end) = (group.last_ran.max(ran), names.len()),
                None => groups.push(Group { through, last_ran: ran, names: names.len() - 1..names.len() }),
            }
        }
        Ok(Self { height, groups, names })
    }

    pub fn kept_through(&self, heights: RangeInclusive<Height>) -> &[Group] {
        let from = self.groups.partition_point(|group| group.through < *heights.start());
        let to = self.groups.partition_point(|group| group.through <= *heights.end());
        &self.groups[from..to]
    }

    /// False if the group has no outcome with this id.
    pub fn may_have(&self, group: &Group, id: &Hash) -> bool {
        self.names[group.names.clone()].binary_search(&short(id)).is_ok()
    }
}
