//! Replacing some children of many branches at once.
//!
//! Each new branch is one copy of the old one's [index](crate::store::index), in which only the paths to the new
//! children are hashed again. It remembers what it replaces, so that a commit need not compare the two.

use smallvec::SmallVec;

use super::{
    Trie,
    branch::{Branch, Outside},
    desk::Desk,
    link::{Link, Node, Place, Slot},
};
use crate::{
    format::Summary,
    store::{
        delta,
        index::{self, Index, Rehash},
        record::{self, Address, tier},
    },
};

/// So many fill the hashes' lanes, and their bytes stay near the processor.
const AT_ONCE: usize = 32;

/// The processor loads this many branches ahead of the one that is being copied.
const AHEAD: usize = 2;

/// A branch, and what becomes of some of its children. Each new one lies under the prefix of the old.
pub struct Revision<'a> {
    pub link: &'a Link,
    /// Its top, [indexed](Branch::indexed).
    pub branch: &'a Branch,
    /// Ascending.
    pub positions: &'a [usize],
    /// One for each position.
    pub children: &'a [Option<Link>],
}

/// A revised branch that waits for its hashes.
struct Draft {
    /// Where it is in the buffer.
    bytes: std::ops::Range<usize>,
    outside: Outside,
    /// Where its hash and size will be, if they change.
    sum: Option<usize>,
    replaces: Option<Address>,
}

impl Trie {
    /// Gives `done` each new branch in turn, or `None` if its children no longer belong in one record.
    pub(super) fn revise(self, revisions: &[Revision], mut done: impl FnMut(Option<Link>)) {
        let expect = |revision: &Revision| revision.branch.expect(usize::MAX);
        revisions.iter().take(AHEAD).for_each(expect);
        let (mut ahead, mut drafts) =
            (revisions.iter().skip(AHEAD), Vec::with_capacity(revisions.len().min(AT_ONCE)));
        Desk::with(|Desk { made, rehash, .. }| {
            for revisions in revisions.chunks(AT_ONCE) {
                made.clear();
                for revision in revisions {
                    ahead.next().into_iter().for_each(expect);
                    drafts.push(self.draft(revision, made, rehash));
                }
                rehash.finish(made);
                for (revision, draft) in revisions.iter().zip(drafts.drain(..)) {
                    done(draft.map(|draft| self.finish(revision, draft, made)));
                }
            }
        });
    }

    fn draft(self, revision: &Revision, buffer: &mut Vec<u8>, rehash: &mut Rehash) -> Option<Draft> {
        let Revision { link, branch, positions, children } = *revision;
        let (start, index, mut outside) = (buffer.len(), branch.index(), branch.outside().without_slots());
        let (mut old_slots, mut shift) = (branch.outside().slots.iter().peekable(), 0);
        let (mut replaces, mut changed) = (branch.address(), SmallVec::<[usize; 16]>::new());
        index.copy(positions, buffer, |at, record, buffer| {
            let (old, new) = (index.child(positions[at]), children[at].as_ref().expect("no child has gone"));
            while let Some((end, slot)) = old_slots.next_if(|(end, _)| *end <= old.end) {
                outside.slots.extend((*end < old.end).then(|| (end.wrapping_add(shift), slot.clone())));
            }
            outside.push(buffer, record, new);
            shift = (buffer.len() - record).wrapping_sub(old.start + old.bytes.len());
            let source = match &new.place {
                Place::Stored(stored) => Some(stored.address),
                Place::Shared(slot) => slot.replaces,
            };
            replaces = replaces.filter(|_| source == Some(old.address()));
            changed.extend((*old.hash() != new.summary.hash.0).then_some(positions[at]));
        });
        outside.slots.extend(old_slots.map(|(end, slot)| (end.wrapping_add(shift), slot.clone())));
        let class = (self.range, tier(self.range, link.summary.totals));
        let sum = if changed.is_empty() { None } else { Some(rehash.add(class, buffer, start, &changed)?) };
        Some(Draft { bytes: start..buffer.len(), outside, sum, replaces })
    }

    fn finish(self, revision: &Revision, draft: Draft, buffer: &mut [u8]) -> Link {
        let old = &revision.link.summary;
        let (hash, totals) = draft.sum.map_or((old.hash, old.totals), |at| Rehash::sum(buffer, at));
        let bytes = &mut buffer[draft.bytes];
        let delta = revision.branch.base().and_then(|base| Some((base, delta::size(Index::of(bytes))?)));
        if delta.is_none() {
            index::forget_changes(bytes);
        }
        if draft.outside.slots.is_empty() {
            let record = index::record_span(bytes);
            record::seal(&mut bytes[record], &hash, std::iter::empty());
        }
        let node = Node::Branch(hash, revision.branch.revised((*bytes).into(), draft.outside, delta));
        let place = Place::Shared(Slot::new(node, totals, self.heat, draft.replaces));
        Link { summary: Summary { prefix: old.prefix.clone(), totals, hash }, place }
    }
}
