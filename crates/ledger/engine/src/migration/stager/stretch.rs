//! Units in a row that were converted ahead of the cursor.

use crate::{
    Fault, Unfolded,
    migration::unit::{Left, Pass, Sums, Unit, Units},
    registers::{CellList, Entering, Tagged},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{ops::Range as Span, sync::Arc};
use stepwise_state::{Base, Excerpt, Extent, Limit, Range, Seal, Spans, Tree};
use stepwise_types::Height;

/// A step has about this many groups. The one that its edge cuts is weighed in the block.
const GROUPS_PER_STEP: u64 = 256;

/// The same where a block has two edges and not two for each step. Fewer groups take less memory, and less time to save.
pub(super) const GROUPS_PER_STEP_OF_CHUNK: u64 = 16;

/// About what a unit that changed after it was staged adds to the commit: a branch record with a patch.
const REDONE_BYTES: u64 = 1 << 10;

/// The units of one group share about this many of those records.
const GROUP_BRANCHES: u64 = 2;

pub(super) const UNLIMITED: Limit = Limit { weight: u64::MAX, items: u64::MAX };

/// What a pass over some keys makes of one version of the ledger.
#[derive(Clone)]
pub(super) struct Stretch {
    pub range: Range,
    /// Never empty. The first starts where the stretch does.
    pub groups: Vec<Group>,
    /// Where it ends, unless with its range.
    pub until: Option<Vec<u8>>,
    pub left: Vec<Left>,
    /// The cells of the groups as they were staged, in sorted parts of about a step each.
    pub cells: Vec<Arc<Tagged>>,
    /// That version.
    pub base: Tree,
    /// The commit that the stager last brought it level with, and its height.
    pub held: Base,
    pub level_at: Height,
    /// The later commit at which this process took it up, until it is brought level. Write sets reach back no further.
    pub resumed: Option<Base>,
    pub excerpt: Excerpt,
    pub seal: Seal,
    /// What it takes on disk, and what it took before any correction.
    pub bytes: u64,
    pub first_bytes: u64,
}

/// The units from a key up to the next group's.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Group {
    pub from: Vec<u8>,
    pub sums: Sums,
    /// How often one of them has changed since it was last written.
    pub redone: u64,
    /// The tag of its staged cells, unless it has lost its first units.
    tag: Option<u32>,
    /// What its cells are besides those.
    pub amends: CellList,
}

/// A pass over a committed tree, which is yet to become a stretch.
pub(super) struct Converted {
    pub range: Range,
    pub from: Vec<u8>,
    pub pass: Pass,
    pub base: (Height, Base),
}

/// What a pass makes of some of a stretch's keys, before it is laid over the ledger.
pub(super) struct Cut {
    pub excerpt: Excerpt,
    /// Its tree is still the ledger.
    pub pass: Pass,
}

impl Cut {
    /// This one and the next as one.
    pub fn followed_by(mut self, next: Self) -> Result<Self, Fault> {
        let Excerpt { tree, spans, .. } = &mut self.excerpt;
        *tree = tree.overlaid(&next.excerpt)?;
        spans.iter_mut().zip(&next.excerpt.spans).for_each(|(ours, theirs)| *ours = ours.or(theirs));
        self.pass.add(next.pass);
        Ok(self)
    }
}

impl Converted {
    /// Converts about `weight` of an extent of the base, in memory and on all cores.
    pub fn new(
        units: Units<'_>,
        base: &(Height, Base),
        extent: Extent<'_>,
        weight: u64,
    ) -> Result<Self, Fault> {
        let marked = Extent { mark_every: Some(units.step_weight / GROUPS_PER_STEP), ..extent };
        let mut pass = units.pass(base.1.tree(), marked, Limit { weight, ..UNLIMITED })?;
        pass.next = pass.next.as_deref().into_iter().chain(extent.until).min().map(<[u8]>::to_vec);
        Ok(Self { range: extent.range, from: extent.from.to_vec(), pass, base: base.clone() })
    }

    /// Whether it ends at this key or before.
    pub fn is_within(&self, until: Option<&[u8]>) -> bool {
        until.is_none_or(|until| self.pass.next.as_deref().is_some_and(|next| next <= until))
    }
}

impl Stretch {
    /// What a pass has made, still in memory. Its groups have at least that weight, if they can.
    pub fn new(unit: Unit, converted: Converted, group_weight: u64) -> Result<Self, Fault> {
        let Converted { range, from, mut pass, base: (level_at, held) } = converted;
        // Cells are tagged with the numbers of their marks.
        if pass.cells.is_empty() {
            pass.marks.dedup_by(|(_, next), (_, kept)| next.weight - kept.weight < group_weight);
        }
        let (mut groups, mut start) = (Vec::with_capacity(pass.marks.len()), (from.clone(), Sums::default()));
        for end in pass.marks.into_iter().skip(1).chain([(Vec::new(), pass.sums)]) {
            let sums = end.1 - start.1;
            groups.push(Group {
                from: std::mem::replace(&mut start, end).0,
                sums,
                redone: 0,
                tag: Some(groups.len() as u32),
                amends: CellList::default(),
            });
        }
        let (keys, mut spans) =
            (Spans::between(&from, pass.next.as_deref()), <[Spans; Range::ALL.len()]>::default());
        if unit == Unit::Account {
            // An entry's key starts with its header's. Jobs have the entries of large accounts.
            let large = pass.left.iter().filter(|left| left.why == Unfolded::Large);
            spans[Range::Entries as usize] = keys.without(&Spans::under(large.map(|left| &left.key[..])));
        }
        spans[range as usize] = keys;
        let (excerpt, seal) = (pass.tree.excerpt(spans)?, Seal::default());
        Ok(Self {
            range,
            groups,
            until: pass.next,
            left: pass.left,
            cells: pass.cells.loose.into_parts(GROUPS_PER_STEP as u32),
            base: held.tree().clone(),
            held,
            level_at,
            resumed: None,
            excerpt,
            seal,
            bytes: 0,
            first_bytes: 0,
        })
    }

    pub fn from(&self) -> &[u8] {
        &self.groups[0].from
    }

    /// The key at which a group starts. Past the last, where the stretch ends.
    pub fn edge(&self, group: usize) -> Option<&[u8]> {
        self.groups.get(group).map(|group| &group.from[..]).or(self.until.as_deref())
    }

    /// The group that has `key`, which must not be below the stretch.
    pub fn group_of(&self, key: &[u8]) -> usize {
        self.groups.partition_point(|group| &group.from[..] <= key) - 1
    }

    pub fn sums(&self) -> Sums {
        sum(&self.groups)
    }

    pub fn sums_of(&self, groups: Span<usize>) -> Sums {
        sum(&self.groups[groups])
    }

    /// About the memory that it takes.
    pub fn memory(&self) -> u64 {
        let keys = self.groups.len() * size_of::<Group>() + self.left.len() * size_of::<Left>();
        self.cell_bytes() + (keys + (self.groups.len() + self.left.len()) * self.from().len()) as u64
    }

    /// The part of that for cells.
    pub fn cell_bytes(&self) -> u64 {
        let amends = self.groups.iter().map(|group| group.amends.0.len() as u64);
        self.cells.iter().map(|part| part.bytes()).chain(amends).sum()
    }

    /// The cells of its first `count` groups.
    fn cells_of(&self, count: usize) -> Entering {
        let (groups, mut cells) = (&self.groups[..count], Entering::default());
        let tags = groups.iter().filter_map(|group| group.tag);
        if let Some((first, last)) = tags.clone().min().zip(tags.max()) {
            let parts =
                self.cells.iter().filter(|part| *part.span.start() <= last && first <= *part.span.end());
            cells.staged.extend(parts.map(|part| (part.clone(), first..=last)));
        }
        groups.iter().for_each(|group| cells.loose.list.add(&group.amends));
        cells
    }

    pub fn redone(&self) -> u64 {
        self.groups.iter().map(|group| group.redone).sum()
    }

    /// What a pass over `tree` gives, up to `until` and `limit` or an edge of a group before those.
    pub fn cut(
        &self,
        units: Units<'_>,
        tree: &Tree,
        Extent { from, until, .. }: Extent<'_>,
        limit: Limit,
    ) -> Result<Cut, Fault> {
        // The limit falls in the group after those that fit, or in the next if calls have made them lighter.
        let start = self.group_of(from);
        let last = until.map_or(self.groups.len() - 1, |until| self.group_of(until));
        let end = 1 + last.min(start + 2 + self.fitting(start + 1, limit));
        let mut part = self.part(start..end);
        if from != part.from() {
            let (sums, amends, _) = units.weigh(
                &self.base,
                Extent { until: part.edge(1), ..Extent::from(self.range, from) },
                UNLIMITED,
            )?;
            part.groups[0] = Group { from: from.to_vec(), sums, tag: None, amends, ..part.groups[0] };
            part = part.part(0..end - start);
        }
        part.excerpt.tree = part.excerpt.tree.for_adoption();
        let part = part.rebased(units, tree)?;

        let is_crossed = until.is_some_and(|until| part.until.as_deref().is_none_or(|end| until < end));
        let whole = part.fitting(0, limit).min(part.groups.len() - usize::from(is_crossed));
        let (mut sums, mut next) = (sum(&part.groups[..whole]), part.until.clone());
        let mut cells = part.cells_of(whole);
        if let Some(group) = part.groups.get(whole) {
            let until = part.edge(whole + 1).into_iter().chain(until).min();
            let extent = Extent { until, ..Extent::from(self.range, &group.from) };
            let (cut, its_cells);
            (cut, its_cells, next) = units.weigh(tree, extent, sums.leave(limit))?;
            cells.loose.list.add(&its_cells);
            sums = sums + cut;
        }
        let keys = Spans::between(from, next.as_deref());
        let pass = Pass {
            tree: tree.clone(),
            left: part.left.iter().filter(|left| keys.contains(&left.key)).cloned().collect(),
            bytes: part.groups[..whole].iter().map(|group| group.redone.min(GROUP_BRANCHES)).sum::<u64>()
                * REDONE_BYTES,
            marks: Vec::new(),
            cells,
            sums,
            next,
        };
        Ok(Cut { excerpt: part.excerpt.within(&keys), pass })
    }

    /// How many groups from `start` on leave some of `limit`, so that a pass would visit all their units.
    fn fitting(&self, start: usize, mut limit: Limit) -> usize {
        let fits = |group: &&Group| {
            limit = group.sums.leave(limit);
            !limit.is_spent()
        };
        self.groups[start..].iter().take_while(fits).count()
    }

    /// Some of the groups.
    pub fn part(&self, groups: Span<usize>) -> Self {
        let until = self.edge(groups.end);
        let keys = Spans::between(&self.groups[groups.start].from, until);
        Self {
            range: self.range,
            until: until.map(<[u8]>::to_vec),
            left: self.left.iter().filter(|left| keys.contains(&left.key)).cloned().collect(),
            base: self.base.clone(),
            held: self.held.clone(),
            level_at: self.level_at,
            resumed: self.resumed.clone(),
            cells: self.cells.clone(),
            excerpt: self.excerpt.within(&keys),
            seal: self.seal.clone(),
            bytes: self.bytes * groups.len() as u64 / self.groups.len() as u64,
            first_bytes: self.first_bytes * groups.len() as u64 / self.groups.len() as u64,
            groups: self.groups[groups].to_vec(),
        }
    }
}

fn sum(groups: &[Group]) -> Sums {
    groups.iter().fold(Sums::default(), |sums, group| sums + group.sums)
}
