//! Replacing some children of many branches at once.
//!
//! A branch's [index](crate::store::index) is edited in place, and only the paths to the new children are hashed again.
//! It is copied first if anything else holds it. The result remembers what it replaces, so that a commit need not
//! compare the two.

use smallvec::SmallVec;

use super::{
    Trie,
    branch::Branch,
    desk::Desk,
    link::{Link, Node, Place, Slot},
};
use crate::{
    format::{Summary, Totals},
    store::{
        index::{self, Index},
        record::Address,
        rehash::{self, Rehash},
    },
};

/// The processor loads this many branches ahead of the one that is being edited.
const AHEAD: usize = 2;

/// A branch, and what becomes of some of its children. Each new one lies under the prefix of the old.
pub struct Revision<'a> {
    pub link: &'a Link,
    /// Its top, [indexed](Branch::indexed).
    pub branch: Branch,
    /// Ascending.
    pub positions: &'a [usize],
    /// One for each position.
    pub children: &'a [Option<Link>],
}

/// A revised branch that waits for its hashes.
struct Draft {
    /// Absent if its children no longer belong in one record.
    totals: Option<Totals>,
    has_new_hash: bool,
    replaces: Option<Address>,
}

impl Trie {
    /// Gives `done` each new branch in turn, or its children if they no longer belong in one record.
    pub(super) fn revise(self, mut revisions: Vec<Revision>, mut done: impl FnMut(Result<Link, Vec<Link>>)) {
        let expect = |revision: &Revision| revision.branch.expect(usize::MAX);
        revisions.iter().take(AHEAD).for_each(expect);
        let mut drafts = Vec::with_capacity(revisions.len());
        Desk::with(|Desk { made, rehash, .. }| {
            let (mut records, mut rest) = (Vec::with_capacity(revisions.len()), &mut revisions[..]);
            while let Some(revision) = rest.split_off_first_mut() {
                rest.get(AHEAD - 1).into_iter().for_each(expect);
                let (draft, bytes) = self.draft(revision, records.len(), made, rehash);
                drafts.push(draft);
                records.push(bytes);
            }
            rehash.finish(&mut records);
        });
        revisions.into_iter().zip(drafts).for_each(|(revision, draft)| done(self.finish(revision, draft)));
    }

    fn draft<'r>(
        self,
        Revision { link, branch, positions, children }: &'r mut Revision,
        number: usize,
        made: &mut Vec<u8>,
        rehash: &mut Rehash,
    ) -> (Draft, &'r mut [u8]) {
        let (mut replaces, tier) = (branch.address(), self.tier(link.summary.totals));
        let (index, outside) = branch.parts();
        let mut old_slots = std::mem::take(&mut outside.slots).into_iter().peekable();
        let (mut changed, mut lengths) =
            (SmallVec::<[usize; 32]>::new(), SmallVec::<[[usize; 2]; 16]>::new());
        let (mut shift, mut growth, mut is_resized) = (0isize, 0, false);
        made.clear();
        for (&position, new) in positions.iter().zip(*children) {
            let (old, new) = (index.child(position), new.as_ref().expect("no child has gone"));
            while let Some((end, slot)) = old_slots.next_if(|(end, _)| *end <= old.end) {
                outside.slots.extend((end < old.end).then(|| (end.strict_add_signed(shift), slot)));
            }
            let start = made.len();
            let summary_bytes = outside.push(made, old.start.strict_add_signed(shift), new);
            lengths.push([made.len() - start, summary_bytes]);
            shift += (made.len() - start) as isize - old.bytes.len() as isize;
            growth = growth.max(shift);
            let source = match &new.place {
                Place::Stored(stored) => Some(stored.address),
                Place::Shared(slot) => slot.replaces,
            };
            replaces = replaces.filter(|_| source == Some(old.address()));
            is_resized |= old.totals != new.summary.totals;
            if *old.hash() != new.summary.hash.0 {
                changed.push(position);
            }
        }
        old_slots.for_each(|(end, slot)| outside.slots.push((end.strict_add_signed(shift), slot)));
        if !changed.is_empty() && index.summary(index.top).is_empty() {
            (changed, is_resized) = ((0..index.count()).collect(), true);
        }

        let (bytes, mut made) = (branch.editable(growth as usize), &made[..]);
        for (&position, &[length, summary_bytes]) in positions.iter().zip(&lengths) {
            index::replace(bytes, position, made.split_off(..length).expect("it was counted"), summary_bytes);
        }
        let totals =
            if is_resized { rehash::resize(bytes, self, tier, &changed) } else { Some(link.summary.totals) };
        if totals.is_some() {
            rehash.add(number, Index::of(bytes), &changed);
        }
        (Draft { totals, has_new_hash: !changed.is_empty(), replaces }, bytes)
    }

    #[inline]
    fn finish(self, Revision { link, mut branch, .. }: Revision, draft: Draft) -> Result<Link, Vec<Link>> {
        let totals =
            draft.totals.ok_or_else(|| Vec::from_iter(branch.children().map(|child| child.link())))?;
        let hash = branch.close(Some(link.summary.hash).filter(|_| !draft.has_new_hash));
        let place = Place::Shared(Slot::new(Node::Branch(hash, branch), totals, self.heat, draft.replaces));
        Ok(Link { summary: Summary { prefix: link.summary.prefix.clone(), totals, hash }, place })
    }
}
