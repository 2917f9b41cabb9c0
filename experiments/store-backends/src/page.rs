//! Prefix-compressed pages, each followed by its SHA-256.

use sha2::{Digest, Sha256};

use crate::workload;

/// A page being written.
#[derive(Default)]
pub struct Page {
    bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl Page {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = self.last_key.iter().zip(key).take_while(|(a, b)| a == b).count();
        self.bytes.extend([shared as u8, (key.len() - shared) as u8, value.len() as u8]);
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
    }

    pub fn seal(mut self) -> Vec<u8> {
        self.bytes.extend(Sha256::digest(&self.bytes));
        self.bytes
    }
}

/// Checks a page's hash, and shows `visit` its items.
fn each(page: &[u8], mut visit: impl FnMut(&[u8], &[u8])) {
    let (mut rest, hash) = page.split_at(page.len() - 32);
    assert_eq!(Sha256::digest(rest)[..], *hash, "damaged page");
    let mut key = Vec::with_capacity(64);
    while let [shared, added, length, tail @ ..] = rest {
        let (suffix, tail) = tail.split_at(usize::from(*added));
        key.truncate(usize::from(*shared));
        key.extend_from_slice(suffix);
        visit(&key, &tail[..usize::from(*length)]);
        rest = &tail[usize::from(*length)..];
    }
}

fn successor(page: &[u8]) -> Page {
    Page { bytes: Vec::with_capacity(page.len() * 3 / 2), last_key: Vec::with_capacity(64) }
}

pub fn find(page: &[u8], wanted: &[u8]) -> Option<Vec<u8>> {
    let mut found = None;
    each(page, |key, value| {
        if key == wanted {
            found = Some(value.to_vec());
        }
    });
    found
}

pub fn convert(page: &[u8]) -> Vec<u8> {
    let (mut new, mut out) = (successor(page), Vec::with_capacity(128));
    each(page, |key, value| {
        out.clear();
        let converted = workload::convert(value, &mut out);
        new.push(key, if converted { &out } else { value });
    });
    new.seal()
}

pub fn edit<'a>(page: &[u8], changes: impl Iterator<Item = &'a (Vec<u8>, Option<Vec<u8>>)>) -> Vec<u8> {
    let (mut new, mut changes) = (successor(page), changes.peekable());
    each(page, |key, value| {
        let mut replaced = false;
        while let Some((changed, value)) = changes.next_if(|(changed, _)| &changed[..] <= key) {
            replaced = changed == key;
            value.iter().for_each(|value| new.push(changed, value));
        }
        if !replaced {
            new.push(key, value);
        }
    });
    for (key, value) in changes {
        value.iter().for_each(|value| new.push(key, value));
    }
    new.seal()
}
