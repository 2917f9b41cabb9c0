//! A path-compressed binary Merkle trie whose leaves are pages, over three storage layouts:
//! a record per page, a record per item ("item"), or pages in flat files with patches ("flat").
//! Only updates and growth are implemented: no inserts, deletes or page merges.
use crate::{data::*, store::*};
use std::sync::{
    Mutex, RwLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use std::{
    collections::HashMap,
    fs::File,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
};

#[derive(Default)]
pub struct Node {
    pub hash: Hash,
    first: Key,
    kids: Option<Box<[Node; 2]>>,
    pub count: u32,
    bit: u8,
    /// An interior node whose children were dropped; they are rebuilt from page records on use.
    folded: bool,
}
fn crit(a: &Key, b: &Key) -> u8 {
    let i = (0..24).find(|&i| a[i] != b[i]).unwrap();
    i as u8 * 8 + (a[i] ^ b[i]).leading_zeros() as u8
}
fn bit(k: &Key, b: u8) -> bool {
    k[b as usize / 8] >> (7 - b % 8) & 1 == 1
}
fn pair(b: u8, k: &[Node; 2]) -> Hash {
    let mut m = [0; 64];
    m[..32].copy_from_slice(&k[0].hash);
    m[32..].copy_from_slice(&k[1].hash);
    hash(&[1, b], &m)
}
fn inner(bit: u8, k: [Node; 2]) -> Node {
    Node {
        hash: pair(bit, &k),
        first: k[0].first,
        count: k[0].count + k[1].count,
        bit,
        folded: false,
        kids: Some(Box::new(k)),
    }
}
/// The canonical trie of sorted items: a page if they fit, else split at the first differing bit.
pub fn build(b: &[u8], emit: &mut dyn FnMut(&Node, Range<usize>)) -> Node {
    fn go(b: &[u8], at: &[u32], emit: &mut dyn FnMut(&Node, Range<usize>)) -> Node {
        let n = at.len() - 1;
        let k = |p: u32| pad(item(b, p as usize).0);
        let (first, r) = (k(at[0]), at[0] as usize..at[n] as usize);
        if n == 1 || r.len() <= if is_hot(&first) { C.hot } else { C.t } {
            let leaf = Node { hash: hash(&[0], &b[r.clone()]), first, count: n as u32, ..Default::default() };
            emit(&leaf, r);
            return leaf;
        }
        let c = crit(&first, &k(at[n - 1]));
        let m = at[..n].partition_point(|&p| !bit(&k(p), c));
        inner(c, [go(b, &at[..=m], emit), go(b, &at[m..], emit)])
    }
    let (mut at, mut p) = (vec![0], 0);
    while p < b.len() {
        p = item(b, p).2;
        at.push(p as u32);
    }
    go(b, &at, emit)
}
pub fn join(l: &mut [Node]) -> Node {
    if l.len() == 1 {
        return std::mem::take(&mut l[0]);
    }
    let c = crit(&l[0].first, &l[l.len() - 1].first);
    let big = l.len() > 4096;
    let (a, b) = l.split_at_mut(l.partition_point(|n| !bit(&n.first, c)));
    inner(c, if big { rayon::join(|| join(a), || join(b)).into() } else { [join(a), join(b)] })
}
impl Node {
    fn fold(&mut self) {
        match &mut self.kids {
            Some(_) if self.count <= C.group => (self.kids, self.folded) = (None, true),
            Some(k) if C.group > 0 => k.iter_mut().for_each(Node::fold),
            _ => (),
        }
    }
    /// Rounds an item rank up to a page boundary.
    pub fn boundary(&self, r: u64) -> u64 {
        match &self.kids {
            _ if r == 0 => 0,
            None => self.count as u64,
            Some(k) if r <= k[0].count as u64 => k[0].boundary(r),
            Some(k) => k[0].count as u64 + k[1].boundary(r - k[0].count as u64),
        }
    }
    pub fn pages(&self) -> u64 {
        self.kids.as_ref().map_or(1, |k| k[0].pages() + k[1].pages())
    }
    /// Sibling hashes on the path to `key`.
    pub fn depth(&self, key: &Key) -> u64 {
        self.kids.as_ref().map_or(0, |k| 1 + k[bit(key, self.bit) as usize].depth(key))
    }
}

// Page record: hash (32), item count (4); flat layout adds file, offset, length (4 each), patch.
fn u32_at(v: &[u8], p: usize) -> u32 {
    u32::from_le_bytes(v[p..p + 4].try_into().unwrap())
}
fn record(n: &Node) -> Vec<u8> {
    [&n.hash[..], &n.count.to_le_bytes()].concat()
}
fn leaf(k: &[u8], v: &[u8]) -> Node {
    Node { hash: v[..32].try_into().unwrap(), first: pad(k), count: u32_at(v, 32), ..Default::default() }
}
pub const HEAD: Key = [0xff; 24];
const RUN: u32 = 4096;

pub struct Db {
    pub kv: Box<dyn Store>,
    flat: bool,
    per_item: bool,
    files: RwLock<HashMap<u32, File>>,
    live: Mutex<HashMap<u32, u64>>,
    current: u32,
    end: AtomicU64,
}
fn path(id: u32) -> String {
    format!("{}/{id}.pages", C.dir)
}
fn page_file(id: u32) -> File {
    let f = File::options().read(true).write(true).create(true).truncate(false).open(path(id)).unwrap();
    unsafe { libc::posix_fadvise(f.as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
    f
}
/// Overwrites the items of `page` that `patch` also holds. Both are sorted; sizes are equal.
fn overlay(page: &mut [u8], patch: &[u8]) {
    let mut p = 0;
    for (k, v) in items(patch) {
        loop {
            let (pk, _, next) = item(page, p);
            p = next;
            if pk == k {
                page[next - v.len()..next].copy_from_slice(v);
                break;
            }
        }
    }
}
/// Applies transfers and returns the changed items.
fn pay(b: &mut [u8], txs: &[(Key, i64)]) -> Vec<u8> {
    let (mut p, mut changed) = (0, vec![]);
    for (key, d) in txs {
        loop {
            let (k, v, next) = item(b, p);
            let (start, hit, n) = (p, k == &key[..16], v.len());
            p = next;
            if hit {
                credit(&mut b[next - n..], *d);
                changed.extend_from_slice(&b[start..next]);
                break;
            }
        }
    }
    changed
}
impl Db {
    pub fn new() -> Db {
        Db {
            kv: open(),
            flat: C.store == "flat",
            per_item: C.store == "item",
            files: Default::default(),
            live: Default::default(),
            current: 0,
            end: 0.into(),
        }
    }
    /// Rebuilds the interior from the page records.
    pub fn root(&mut self) -> Node {
        let (mut leaves, live, flat) = (vec![], self.live.get_mut().unwrap(), self.flat);
        let mut tops = vec![];
        let mut close = |leaves: &mut Vec<Node>| {
            let mut top = join(leaves);
            top.fold();
            tops.push(top);
            leaves.clear();
        };
        self.kv.scan(META, &[0], &mut |k, v| {
            if k != HEAD {
                if leaves.last().is_some_and(|l: &Node| l.first[0] != k[0]) {
                    close(&mut leaves);
                }
                leaves.push(leaf(k, v));
                if flat && u32_at(v, 44) > 0 {
                    *live.entry(u32_at(v, 36)).or_default() += u32_at(v, 44) as u64;
                }
            }
            true
        });
        self.current = live.keys().copied().max().unwrap_or(0);
        *self.files.get_mut().unwrap() = live.keys().map(|&id| (id, page_file(id))).collect();
        close(&mut leaves);
        join(&mut tops)
    }
    pub fn begin(&mut self) {
        if self.flat {
            self.current += 1;
            self.end = 0.into();
            self.files.get_mut().unwrap().insert(self.current, page_file(self.current));
            self.live.get_mut().unwrap().insert(self.current, 0);
        }
    }
    /// Page file first, then the atomic batch that points into it, then dead files go.
    pub fn commit(&mut self, o: Out, durable: bool) {
        let files = self.files.get_mut().unwrap();
        if self.flat && self.end.load(Relaxed) > 0 {
            files[&self.current].sync_data().unwrap();
            File::open(&C.dir).unwrap().sync_all().unwrap();
        }
        self.kv.commit(o, durable);
        self.live.get_mut().unwrap().retain(|&id, n| {
            *n > 0 || {
                files.remove(&id);
                std::fs::remove_file(path(id)).unwrap();
                false
            }
        });
    }
    fn pread(&self, id: u32, off: u32, into: &mut [u8]) {
        self.files.read().unwrap()[&id].read_exact_at(into, off as u64).unwrap();
    }
    /// All items under `n`. With `retire`, their old pages are counted as dead.
    fn read(&self, n: &Node, retire: bool) -> Vec<u8> {
        let (mut b, mut left) = (vec![], n.count);
        if self.per_item {
            let from = if n.first[16..] == [0; 8] { &n.first[..16] } else { &n.first[..] };
            self.kv.scan(DATA, from, &mut |k, v| {
                push(&mut b, k, v);
                left -= 1;
                left > 0
            });
        } else if !self.flat {
            if n.kids.is_none() && !n.folded {
                return self.kv.get(DATA, &n.first);
            }
            self.kv.scan(DATA, &n.first, &mut |_, v| {
                b.extend_from_slice(v);
                left -= items(v).count() as u32;
                left > 0
            });
        } else {
            let (mut runs, mut patch) = (Vec::<[u32; 3]>::new(), vec![]);
            self.kv.scan(META, &n.first, &mut |_, v| {
                let [id, off, len] = [36, 40, 44].map(|p| u32_at(v, p));
                match runs.last_mut() {
                    Some(r) if r[0] == id && r[1] + r[2] == off => r[2] += len,
                    _ => runs.push([id, off, len]),
                }
                patch.extend_from_slice(&v[48..]);
                left -= u32_at(v, 32);
                left > 0
            });
            if is_hot(&n.first) {
                return patch;
            }
            for [id, off, len] in runs {
                let p = b.len();
                b.resize(p + len as usize, 0);
                self.pread(id, off, &mut b[p..]);
                if retire {
                    *self.live.lock().unwrap().get_mut(&id).unwrap() -= len as u64;
                }
            }
            overlay(&mut b, &patch);
        }
        b
    }
    /// Builds the subtree of `b` and stages all of its pages.
    pub fn write(&self, b: &[u8], o: &mut Out) -> Node {
        let (hot, mut base) = (is_hot(&pad(item(b, 0).0)), 0);
        if self.flat && !hot {
            base = self.end.fetch_add(b.len() as u64, Relaxed);
            let f = &self.files.read().unwrap()[&self.current];
            f.write_all_at(b, base).unwrap();
            unsafe {
                libc::sync_file_range(f.as_raw_fd(), base as _, b.len() as _, libc::SYNC_FILE_RANGE_WRITE)
            };
            *self.live.lock().unwrap().get_mut(&self.current).unwrap() += b.len() as u64;
        }
        build(b, &mut |n, r| {
            let mut m = record(n);
            if !self.flat {
                o.puts[DATA].push((n.first, b[r].to_vec()));
            } else if hot {
                m.extend([0; 12]);
                m.extend_from_slice(&b[r]);
            } else {
                m.extend(
                    [self.current, base as u32 + r.start as u32, r.len() as u32]
                        .map(u32::to_le_bytes)
                        .as_flattened(),
                );
            }
            o.puts[META].push((n.first, m));
        })
    }
    fn transfer(&self, n: &mut Node, txs: &[(Key, i64)], o: &mut Out) {
        let mut m = if self.flat { self.kv.get(META, &n.first) } else { vec![] };
        let hot = is_hot(&n.first);
        let mut b = if !self.flat {
            self.read(n, false)
        } else if hot {
            m[48..].to_vec()
        } else {
            let mut b = vec![0; u32_at(&m, 44) as usize];
            self.pread(u32_at(&m, 36), u32_at(&m, 40), &mut b);
            overlay(&mut b, &m[48..]);
            b
        };
        let changed = pay(&mut b, txs);
        o.logical += changed.len() as u64;
        n.hash = hash(&[0], &b);
        if self.flat {
            let old = m.split_off(48);
            m[..32].copy_from_slice(&n.hash);
            if hot {
                m.extend(b);
            } else {
                let mut all: Vec<_> = items(&changed).chain(items(&old)).collect();
                all.sort_by_key(|i| i.0);
                all.dedup_by_key(|i| i.0);
                all.into_iter().for_each(|(k, v)| push(&mut m, k, v));
            }
        } else {
            m = record(n);
            o.puts[DATA].push((n.first, if self.per_item { changed } else { b }));
        }
        o.puts[META].push((n.first, m));
    }
    /// One pass: applies `txs` and migrates the items whose rank is in `sweep`.
    pub fn block(&self, n: &mut Node, rank: u64, txs: &[(Key, i64)], sweep: &Range<u64>, o: &mut Out) {
        let swept = sweep.end.min(rank + n.count as u64).saturating_sub(sweep.start.max(rank));
        if swept == 0 && txs.is_empty() {
            return;
        }
        if swept == n.count as u64 && n.count <= RUN {
            let mut b = self.read(n, true);
            pay(&mut b, txs);
            let b = migrate(&b);
            o.logical += b.len() as u64;
            *n = self.write(&b, o);
            return n.fold();
        }
        if n.folded {
            let (mut leaves, mut left) = (vec![], n.count);
            self.kv.scan(META, &n.first, &mut |k, v| {
                leaves.push(leaf(k, v));
                left -= u32_at(v, 32);
                left > 0
            });
            *n = join(&mut leaves);
            self.block(n, rank, txs, sweep, o);
            return n.fold();
        }
        let Some(k) = &mut n.kids else { return self.transfer(n, txs, o) };
        let [l, r] = &mut **k;
        let (a, b) = txs.split_at(txs.partition_point(|t| !bit(&t.0, n.bit)));
        let mid = rank + l.count as u64;
        if txs.len() > 64 || swept > RUN as u64 {
            let mut o2 = Out::default();
            rayon::join(|| self.block(l, rank, a, sweep, o), || self.block(r, mid, b, sweep, &mut o2));
            o.append(o2);
        } else {
            self.block(l, rank, a, sweep, o);
            self.block(r, mid, b, sweep, o);
        }
        n.hash = pair(n.bit, k);
    }
    /// Re-reads every stored item and checks it against the trie.
    pub fn audit(&self, n: &Node) -> bool {
        match &n.kids {
            Some(k) if n.count > RUN => {
                rayon::join(|| self.audit(&k[0]), || self.audit(&k[1])) == (true, true)
            }
            _ => build(&self.read(n, false), &mut |_, _| ()).hash == n.hash,
        }
    }
}
