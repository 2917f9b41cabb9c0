//! The records of one account, which may be too many for memory.

use crate::{Item, Shape, Value};
use std::{borrow::Cow, fmt};

/// An account's header, if it has one, and then its entries in order of key.
#[derive(Clone, Copy)]
pub enum Items<'a> {
    /// In memory.
    Listed(&'a [Item<'a>]),
    /// With entries that are read one by one.
    Stored(Option<Item<'a>>, &'a dyn Entries),
}

/// An account's entries, in order of key. If one cannot be read it counts as absent, and its owner must discard the result.
pub trait Entries {
    /// How many there are.
    fn count(&self) -> usize;

    /// The key and the body of one.
    fn entry(&self, index: usize) -> Option<(Vec<u8>, Vec<u8>)>;

    /// Which has this key.
    fn position(&self, key: &[u8]) -> Option<usize>;
}

impl<'a> Items<'a> {
    #[inline]
    pub(crate) fn len(self) -> usize {
        match self {
            Self::Listed(items) => items.len(),
            Self::Stored(header, entries) => usize::from(header.is_some()) + entries.count(),
        }
    }

    #[inline]
    pub(crate) fn split_header(self) -> (Option<Item<'a>>, Self) {
        match self {
            Self::Listed([header @ Item { key: None, .. }, entries @ ..]) => {
                (Some(*header), Self::Listed(entries))
            }
            Self::Listed(_) => (None, self),
            Self::Stored(header, entries) => (header, Self::Stored(None, entries)),
        }
    }

    /// Shows `visit` one record.
    #[inline]
    pub(crate) fn with<T>(self, index: usize, visit: impl FnOnce(Item) -> T) -> Option<T> {
        match self {
            Self::Listed(items) => items.get(index).copied().map(visit),
            Self::Stored(Some(header), _) if index == 0 => Some(visit(header)),
            Self::Stored(header, entries) => {
                let (key, body) = entries.entry(index - usize::from(header.is_some()))?;
                Some(visit(Item { key: Some(&key), body: &body }))
            }
        }
    }

    pub(crate) fn for_each(self, mut visit: impl FnMut(Item)) {
        (0..self.len()).for_each(|index| _ = self.with(index, &mut visit));
    }

    /// It ends where `visit` gives nothing, or a record cannot be read.
    #[inline]
    pub(crate) fn try_for_each(self, mut visit: impl FnMut(Item) -> Option<()>) -> Option<()> {
        (0..self.len()).try_for_each(|index| self.with(index, &mut visit)?)
    }

    pub(crate) fn position(self, key: Option<&[u8]>) -> Option<usize> {
        match (self, key) {
            (Self::Listed(items), _) => items.binary_search_by(|item| item.key.cmp(&key)).ok(),
            (Self::Stored(header, _), None) => header.map(|_| 0),
            (Self::Stored(header, entries), Some(key)) => {
                Some(entries.position(key)? + usize::from(header.is_some()))
            }
        }
    }

    /// Of entries alone: one of them, decoded, and its key.
    pub(crate) fn decoded(self, index: usize, shape: &'a Shape) -> Option<(Value<'a>, Cow<'a, [u8]>)> {
        match self {
            Self::Listed(items) => {
                items.get(index).and_then(|item| Some((shape.decode(item.body).ok()?, item.key?.into())))
            }
            Self::Stored(_, entries) => {
                entries.entry(index).and_then(|(key, body)| Some((shape.decode_copy(&body)?, key.into())))
            }
        }
    }
}

impl<'a, 'i: 'a, T: AsRef<[Item<'i>]> + ?Sized> From<&'a T> for Items<'a> {
    fn from(items: &'a T) -> Self {
        Self::Listed(items.as_ref())
    }
}

impl fmt::Debug for Items<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} records", self.len())
    }
}
