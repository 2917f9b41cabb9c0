//! The places that a call says it will touch.

use crate::{Failure, PlaceRef, limits::MAX_PLACES};
use smallvec::SmallVec;
use stepwise_abi::read_short;
use stepwise_types::reason::Reason;

/// The checked output of `prepare`. That of a usual transfer needs no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Places(SmallVec<[u8; 72]>);

impl Places {
    pub(crate) fn checked(output: &[u8]) -> Result<Self, Failure> {
        let (mut rest, mut count) = (output, 0);
        while !rest.is_empty() {
            if count == MAX_PLACES {
                return Err(Failure::Trapped(format!("a call may name at most {MAX_PLACES} places")));
            }
            PlaceRef::read(&mut rest).ok_or_else(|| Failure::trapped(Reason::MalformedPlaces))?;
            count += 1;
        }
        Ok(Self(SmallVec::from_slice(output)))
    }

    /// Each place, in the order in which it was named.
    pub fn iter(&self) -> impl Iterator<Item = PlaceRef<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || PlaceRef::read(&mut rest))
    }

    /// The same as the bytes of the id and the sub-key, which is faster.
    #[inline]
    pub fn names(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (account, key) = (read_short(&mut rest)?, read_short(&mut rest)?);
            Some((account, Some(key).filter(|key| !key.is_empty())))
        })
    }
}
