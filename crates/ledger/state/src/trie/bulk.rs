//! Reading many items in a row, with few reads and with their pages checked side by side.

use super::totals;
use crate::{Batch, Range, Result, Tree, format::page::Reader};

impl Tree {
    /// The first `most` items from `from` on that are below `until`.
    pub fn batch(&self, range: Range, from: &[u8], until: Option<&[u8]>, most: usize) -> Result<Batch> {
        let is_due = |key: &[u8]| until.is_none_or(|end| key < end);
        let (mut walk, mut links, mut count) = (self.walk(range, from), Vec::new(), 0);
        while count < most
            && walk.peek().is_some_and(|next| is_due(next.summary.prefix.lowest()))
            && let Some(link) = walk.next_subtree(0)?
        {
            let passed = link.summary.prefix.lowest() < from;
            count += if passed { 0 } else { link.summary.totals.items as usize };
            links.push(link);
        }
        let (mut batch, mut records) = (Batch::with_capacity(totals(&links).bytes as usize), Vec::new());
        for (index, page) in self.trie(range).read_leaves(&links, &mut records)?.iter().enumerate() {
            let (mut reader, is_inner) = (Reader::new(&page.content), (1..links.len() - 1).contains(&index));
            while let Some((key, value)) = reader.next_item() {
                if batch.len() < most && (is_inner || key >= from && is_due(key)) {
                    batch.push(key, value);
                }
            }
        }
        Ok(batch)
    }
}
