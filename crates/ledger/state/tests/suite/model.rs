//! A plain map to compare trees with, and random changes to both.

use std::{collections::BTreeMap, sync::Arc};

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stepwise_state::{
    Batch, Change, Disk, Extent, Fault, Limit, MemDisk, Range, Replacement, Rewriter, RootBuilder, Roots,
    Store, Tree, Verdict,
};
use stepwise_types::Hash;

pub type Random = ChaCha8Rng;
pub type Items = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

pub fn new_store() -> (MemDisk, Store) {
    let disk = MemDisk::new();
    let store = Store::create(Arc::new(disk.clone())).unwrap();
    (disk, store)
}

/// An empty store without tiles, as 0.8.0 made it.
pub fn old_store() -> (MemDisk, Store) {
    let (disk, manifest) = (MemDisk::new(), [&b"stepwise-state\x03\x00"[..], &[0; 33]].concat());
    disk.replace("manifest", &[&manifest[..], &Hash::of(&manifest).0].concat()).unwrap();
    let store = Store::open_unchanged(Arc::new(disk.clone())).unwrap();
    (disk, store)
}

pub fn bytes(random: &mut Random, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Keys that are spread out, that are prefixes of each other, or that share a long start.
pub fn key(random: &mut Random) -> Vec<u8> {
    let few = |random: &mut Random| {
        let length = random.random_range(1..6);
        (0..length).map(|_| [0, 1, 0x80, 0xff][random.random_range(0..4)]).collect()
    };
    match random.random_range(0..5) {
        0 => few(random),
        1 => [vec![7; 123], few(random)].concat(),
        2 => vec![0; random.random_range(1..=128)],
        3 => [vec![0x80; 32], bytes(random, 2)].concat(),
        _ => bytes(random, 32),
    }
}

/// Mostly small values, and some that are empty or larger than a page.
pub fn value(random: &mut Random, range: Range) -> Vec<u8> {
    let page = range.page_bytes() as usize;
    let length = match random.random_range(0..40) {
        0 => random.random_range(page - 130..2 * page),
        1..4 => 0,
        _ => random.random_range(0..page / 8),
    };
    bytes(random, length)
}

/// A tree, and what it should hold.
#[derive(Clone)]
pub struct Version {
    pub tree: Tree,
    pub items: [Items; Range::ALL.len()],
}

impl Version {
    pub fn empty(store: &Store) -> Self {
        Self { tree: store.empty(), items: Default::default() }
    }

    /// About `count` random items in each range.
    pub fn filled(store: &Store, random: &mut Random, count: usize) -> Self {
        Range::ALL.into_iter().fold(Self::empty(store), |version, range| {
            let changes: BTreeMap<_, _> =
                (0..count).map(|_| (key(random), Some(value(random, range)))).collect();
            version.apply(range, changes.into_iter().collect())
        })
    }

    pub fn apply(&self, range: Range, changes: Vec<Change>) -> Self {
        let mut items = self.items.clone();
        for (key, value) in changes.clone() {
            match value {
                Some(value) => items[range as usize].insert(key, value),
                None => items[range as usize].remove(&key),
            };
        }
        let apply = if changes.len().is_multiple_of(3) { Tree::apply_bulk } else { Tree::apply };
        Self { tree: apply(&self.tree, range, changes).unwrap(), items }
    }

    pub fn without(&self, range: Range, prefix: &[u8]) -> Self {
        let mut items = self.items.clone();
        items[range as usize].retain(|key, _| !key.starts_with(prefix));
        Self { tree: self.tree.without(range, prefix).unwrap(), items }
    }

    /// Puts a few new items, or none, in place of those under some prefixes.
    pub fn replace(&self, random: &mut Random, range: Range) -> Self {
        let (mut items, mut replacements) = (self.items.clone(), Vec::<Replacement>::new());
        let stored = self.items[range as usize].keys().filter(|_| random.random_bool(0.3));
        let mut prefixes = Vec::from_iter(stored.cloned());
        prefixes.extend((0..10).map(|_| key(random)));
        prefixes.iter_mut().for_each(|prefix| prefix.truncate(random.random_range(2..=126)));
        prefixes.sort();
        prefixes.dedup_by(|later, first| later.starts_with(first));
        for prefix in prefixes {
            let (mut batch, items) = (Batch::default(), &mut items[range as usize]);
            let old_items = items.extract_if(.., |key, _| key.starts_with(&prefix)).count() as u64;
            for last in 0..[0, 1, 3, 20][random.random_range(0..4)] {
                let (key, value) = ([&prefix[..], &[last * 12]].concat(), value(random, range));
                batch.push(&key, &value);
                items.insert(key, value);
            }
            let all = 0..batch.len();
            replacements.push(Replacement {
                prefix,
                old_items,
                items: stepwise_state::Slice(batch.into(), all),
            });
        }
        Self { tree: self.tree.replace_under(range, &replacements).unwrap(), items }
    }

    /// Inserts, replaces and deletes. Now and then nearly everything goes, so that pages merge.
    pub fn churn(&self, random: &mut Random, range: Range, inserts: usize) -> Self {
        let (touched, deleted) =
            [(0.02, 0.5), (0.3, 0.2), (0.3, 0.5), (0.95, 0.95)][random.random_range(0..4)];
        let mut changes = BTreeMap::new();
        for key in self.items[range as usize].keys() {
            if random.random_bool(touched) {
                changes.insert(key.clone(), (!random.random_bool(deleted)).then(|| value(random, range)));
            }
        }
        for _ in 0..random.random_range(0..=inserts) {
            changes.insert(key(random), random.random_bool(0.9).then(|| value(random, range)));
        }
        self.apply(range, changes.into_iter().collect())
    }

    /// Changes a few bytes of some values and moves a few keys, as payments do. Pages get patches.
    pub fn nudge(&self, random: &mut Random, range: Range) -> Self {
        let mut changes = BTreeMap::new();
        for (key, value) in &self.items[range as usize] {
            let (mut key, mut value) = (key.clone(), value.clone());
            match random.random_range(0..40) {
                0 => _ = changes.insert(key, None),
                1 => {
                    *key.last_mut().unwrap() ^= 1;
                    changes.insert(key, Some(bytes(random, 8)));
                }
                2..8 => {
                    let start = random.random_range(0..=value.len());
                    let end = value.len().min(start + random.random_range(0..4));
                    let length = random.random_range(0..4);
                    value.splice(start..end, bytes(random, length));
                    value.truncate(stepwise_state::MAX_VALUE_BYTES);
                    changes.insert(key, Some(value));
                }
                _ => {}
            }
        }
        self.apply(range, changes.into_iter().collect())
    }

    /// Rewrites the tree, and checks the result against one thread going through the map.
    pub fn rewrite(&self, range: Range, from: &[u8], limit: Limit, resize: Resize) -> Self {
        let result = self.tree.rewrite(Extent::from(range, from), limit, || Ok(resize)).unwrap();
        let mut items = self.items.clone();
        let (mut weight, mut visited, mut replaced, mut flagged, mut next) = (0, 0, 0, Vec::new(), None);
        let mut bytes = 0;
        for (key, value) in items[range as usize].range_mut(from.to_vec()..) {
            if weight >= limit.weight || visited >= limit.items {
                next = Some(key.clone());
                break;
            }
            let mut out = Vec::new();
            let (cost, verdict) = { resize }.item(key, value, &mut out).unwrap();
            (weight, visited) = (weight + cost, visited + 1);
            if let Verdict::Replace | Verdict::ReplaceAndFlag(_) = verdict {
                (replaced, bytes) = (replaced + 1, bytes + (key.len() + out.len()) as u64);
                *value = out;
            }
            if let Verdict::Flag(note) | Verdict::ReplaceAndFlag(note) = verdict {
                flagged.push((key.clone(), note));
            }
        }
        assert_eq!((result.weight, result.visited, result.replaced), (weight, visited, replaced));
        assert_eq!((result.bytes, result.next, result.flagged), (bytes, next, flagged));
        Self { tree: result.tree, items }
    }

    /// One random edit of any kind.
    pub fn step(&self, random: &mut Random, inserts: usize) -> Self {
        let range = Range::ALL[random.random_range(0..6) % 4];
        match random.random_range(0..8) {
            0 => {
                let from = if random.random() { key(random) } else { Vec::new() };
                let limit =
                    Limit { weight: random.random_range(0..20_000), items: random.random_range(0..1000) };
                self.rewrite(range, &from, limit, Resize { percent: random.random_range(0..200) })
            }
            1 => self.tidy(),
            2 => {
                let key = key(random);
                self.without(range, &key[..random.random_range(1..=key.len())])
            }
            3 | 4 => self.nudge(random, range),
            _ => self.churn(random, range, inserts),
        }
    }

    pub fn tidy(&self) -> Self {
        Self { tree: self.tree.tidy().unwrap(), items: self.items.clone() }
    }

    pub fn roots_from_scratch(&self) -> Roots {
        let mut builder = RootBuilder::new();
        for (range, items) in Range::ALL.into_iter().zip(&self.items) {
            items.iter().for_each(|(key, value)| builder.push(range, key, value).unwrap());
        }
        builder.finish()
    }

    /// Checks that `tree` has exactly this version's items, and their roots.
    pub fn check_tree(&self, tree: &Tree) {
        assert_eq!(tree.roots(), self.roots_from_scratch());
        for (range, items) in Range::ALL.into_iter().zip(&self.items) {
            let stored =
                tree.items(range, &[]).map(|item| item.map(|(key, value)| (key, value.to_vec())).unwrap());
            assert!(stored.eq(items.clone()), "the items of {range:?} differ");
            let bytes: usize = items.iter().map(|(key, value)| key.len() + value.len()).sum();
            let totals = tree.totals(range);
            assert_eq!((totals.items, totals.bytes), (items.len() as u64, bytes as u64));
        }
    }

    pub fn check(&self) {
        self.check_tree(&self.tree);
    }
}

/// Scales most values, keeps some and flags a few, with uneven weights.
#[derive(Clone, Copy)]
pub struct Resize {
    pub percent: usize,
}

impl Rewriter for Resize {
    type Note = usize;
    type Error = Fault;

    fn item(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<usize>), Fault> {
        assert!(out.is_empty());
        let verdict = match (key.len() + value.len()) % 11 {
            0 => Verdict::Keep,
            1 => Verdict::Flag(value.len()),
            kind => {
                out.extend(value.iter().rev().cycle().take(value.len() * self.percent / 100));
                if kind == 2 { Verdict::ReplaceAndFlag(out.len()) } else { Verdict::Replace }
            }
        };
        Ok((value.len() as u64 % 50, verdict))
    }
}
