//! A trie as a revision of an earlier one: the subtrees that it keeps, and the leaves that it drops or adds.

use super::{Trie, link::Link, walk::Walk};
use crate::{Batch, Range, Result, Tree, format::Summary};

/// A revision ends at the first place after so many steps where both tries have a subtree's edge.
const STEPS: usize = 256;

/// A stretch of keys in two tries, whose leaves are not read yet.
pub struct Revision {
    tries: [Trie; 2],
    /// The leaves that only the earlier trie has, and those of the later one.
    leaves: [Vec<Link>; 2],
    /// The subtrees of both, each with the number of the later trie's leaves before it.
    kept: Vec<(usize, Summary)>,
}

/// The same once they are.
pub struct Revised {
    pub(crate) range: Range,
    /// The items in those leaves, of the earlier trie and of the later.
    pub items: [Batch; 2],
    /// Each subtree of both, with the number of the later trie's items before it.
    pub(crate) kept: Vec<(usize, Summary)>,
}

impl Tree {
    /// All of a range, in order, as revisions of an `earlier` tree. It reads only branches that differ.
    pub fn revisions(&self, earlier: &Self, range: Range) -> impl Iterator<Item = Result<Revision>> + use<> {
        let (tries, mut walks) =
            ([earlier, self].map(|it| it.trie(range)), Some([earlier, self].map(|it| it.walk(range, &[]))));
        std::iter::from_fn(move || {
            let mut revision = Revision { tries, leaves: Default::default(), kept: Vec::new() };
            let goes_on = revision.take(walks.as_mut()?);
            walks.take_if(|_| !matches!(goes_on, Ok(true)));
            Some(goes_on.map(|_| revision))
        })
    }
}

impl Revision {
    /// Takes the next steps, and says whether more follow.
    fn take(&mut self, walks: &mut [Walk; 2]) -> Result<bool> {
        loop {
            let [was, is] = walks.each_ref().map(|walk| walk.peek().map(|link| &link.summary));
            let is_due = match (was, is) {
                (None, None) => return Ok(false),
                (Some(was), Some(is)) => [was.prefix <= is.prefix, is.prefix <= was.prefix],
                (was, is) => [was.is_some(), is.is_some()],
            };
            if is_due == [true; 2] && self.kept.len() + self.leaves[1].len() >= STEPS {
                return Ok(true);
            }
            if let Some(same) = was.filter(|_| was == is) {
                self.kept.push((self.leaves[1].len(), same.clone()));
                walks.iter_mut().for_each(|walk| drop(walk.skip()));
            } else if !(is_due[0] && walks[0].descend()? || is_due[1] && walks[1].descend()?) {
                for side in (0..2).filter(|side| is_due[*side]) {
                    self.leaves[side].extend(walks[side].skip());
                }
            }
        }
    }

    /// Reads its leaves.
    pub fn read(mut self) -> Result<Revised> {
        let (mut items, mut starts) = (<[Batch; 2]>::default(), vec![0]);
        for (side, items) in items.iter_mut().enumerate() {
            let mut walk = Walk::over(self.tries[side], &self.leaves[side]);
            while let Some(leaf) = walk.next_leaf()? {
                items.push_page(leaf, |_| true);
                starts.extend((side == 1).then(|| items.len()));
            }
        }
        self.kept.iter_mut().for_each(|(before, _)| *before = starts[*before]);
        Ok(Revised { range: self.tries[0].range, items, kept: self.kept })
    }
}

impl Revised {
    /// Each key whose value differs, with that of the earlier trie and of the later.
    pub fn differences(&self) -> impl Iterator<Item = (&[u8], [Option<&[u8]>; 2])> {
        let mut sides = self.items.each_ref().map(|items| items.iter().peekable());
        let pairs = std::iter::from_fn(move || {
            let key = sides.iter_mut().filter_map(|side| Some(side.peek()?.0)).min()?;
            Some((key, sides.each_mut().map(|side| Some(side.next_if(|item| item.0 == key)?.1))))
        });
        pairs.filter(|(_, [was, is])| was != is)
    }
}
