//! Lists the accounts that a conversion gives to another member, if its author has declared that it may.
//!
//! A change counts from the block that enacted its converter, and is listed by the block that stores the new header.
//! Until then the old header shows it.

use crate::{
    Conversion, Converter, Cursor, Fault, State, Unfolded,
    item::{Item, account_key},
    migration::fold::Accounts,
    migration::owner_check::{Duty, Owner},
    records::{self, Changes},
};
use rayon::prelude::*;
use stepwise_state::{Difference, Range, Spans, Tree};
use stepwise_types::{Height, PublicKey};

/// The headers that a thread takes at a time.
const SHARE: usize = 512;

/// About what the three records of a handover take, besides two copies of its account's id.
const RECORDS_BYTES: u64 = 350;

/// An upgrade's change of one account's owner.
pub(crate) struct Handover {
    pub account: String,
    pub height: Height,
    /// Before and after.
    pub owners: [Owner; 2],
}

/// Finds the handovers among the old headers of one tree.
#[derive(Clone, Copy)]
pub(crate) struct Handovers<'a> {
    conversion: &'a Conversion,
    tree: &'a Tree,
    step_weight: u64,
}

impl<'a> Handovers<'a> {
    /// Nothing, unless one of the converters may change an owner.
    pub fn of(conversion: &'a Conversion, tree: &'a Tree, step_weight: u64) -> Option<Self> {
        conversion.handover_heights().next().map(|_| Self { conversion, tree, step_weight })
    }

    /// Lists those of the headers that the sweep has converted on its way to the `swept` tree.
    pub fn list_swept(self, swept: &Tree, changes: &mut Changes) -> Result<(), Fault> {
        let headers = self.tree.differences_in(swept, Range::Headers, &Spans::between(&[], None))?;
        self.list(&headers, changes, |converter, Difference { key, ours, theirs }| {
            let Some((old, new)) = ours.as_ref().zip(theirs.as_ref()) else { return Ok(None) };
            let new = Item::parse(Range::Headers, key, new)?.body;
            self.find(converter, &Item::parse(Range::Headers, key, old)?, Some(new))
        })
    }

    /// Lists those of the old items with these keys, which calls have overwritten.
    pub fn list_written(self, keys: &[&[u8]], changes: &mut Changes) -> Result<(), Fault> {
        self.list(keys, changes, |converter, key| self.at(converter, key))
    }

    /// About what listing an old item adds to the state.
    pub fn bytes_for(self, converter: &mut Converter, old: &Item<'_>) -> Result<u64, Fault> {
        let handover = if old.entry.is_none() { self.find(converter, old, None)? } else { None };
        Ok(handover.map_or(0, |it| RECORDS_BYTES + 2 * it.account.len() as u64))
    }

    fn list<T: Sync>(
        self,
        headers: &[T],
        changes: &mut Changes,
        find: impl Fn(&mut Converter, &T) -> Result<Option<Handover>, Fault> + Sync,
    ) -> Result<(), Fault> {
        let share = |headers: &[T]| {
            let mut converter = self.conversion.converter()?;
            headers.iter().filter_map(|header| find(&mut converter, header).transpose()).collect()
        };
        let shares: Vec<Vec<_>> = headers.par_chunks(SHARE).map(share).collect::<Result<_, Fault>>()?;
        shares.iter().flatten().for_each(|handover| changes.handover(handover));
        Ok(())
    }

    /// That of the header with this key, if there is one and it is old.
    fn at(self, converter: &mut Converter, key: &[u8]) -> Result<Option<Handover>, Fault> {
        let Some(value) = self.tree.get(Range::Headers, key)? else { return Ok(None) };
        let header = Item::parse(Range::Headers, key, &value)?;
        if header.layout == self.conversion.to() { Ok(None) } else { self.find(converter, &header, None) }
    }

    /// The conversion runs again, unless the caller has its `stored` result and only one converter can have made that.
    fn find(
        self,
        converter: &mut Converter,
        old: &Item<'_>,
        stored: Option<&[u8]>,
    ) -> Result<Option<Handover>, Fault> {
        // What calls have done to an amended header is no part of the conversion.
        let (stored, old) = (stored.filter(|_| old.amendment().is_none()), &old.unamended());
        let mut value = Vec::new();
        converter.succeeded = 0;
        if stored.is_none() || converter.converters() > 1 {
            if !self.conversion.folds() {
                converter.convert(old, &mut value)?;
            } else {
                match Accounts::new(self.tree, self.step_weight).convert(converter, old)?.result {
                    Ok(folded) => value = folded.header,
                    Err(Unfolded::Large) => {
                        converter.succeeded = records::bookmark(self.tree, old.account_key)?.converter()
                    }
                    Err(Unfolded::Failed(_)) => {}
                }
            }
        }
        let new = stored.or(Item::split(Range::Headers, old.account_key, &value).map(|it| it.body));
        let (Some(new), Some(check)) = (new.filter(|_| !old.is_settings()), &mut converter.owners) else {
            return Ok(None);
        };
        let Duty::Lists(height) = check.duties[converter.succeeded] else { return Ok(None) };
        let ((account, _), (_, owners)) = (old.account()?, check.owners(old, new)?);
        Ok((owners[0] != owners[1]).then(|| Handover { account: account.to_owned(), height, owners }))
    }
}

impl State {
    /// The upgrades under protocol 6 that gave an account to another member, in order, each with its owner before.
    pub fn handovers_of(&self, account: &str) -> Result<Vec<(Height, Owner)>, Fault> {
        let key = account_key(account);
        let mut all = records::handovers(&self.tree, &key)?;
        if let Some(conversion) = &self.conversion()?
            && let Some(handovers) = Handovers::of(conversion, &self.tree, self.params().step_weight)
        {
            let unlisted = handovers.at(&mut conversion.converter()?, &key.0)?;
            all.extend(unlisted.map(|it| (it.height, it.owners[0])));
        }
        Ok(all)
    }

    /// Whether any account may have [`Self::handovers_of`].
    pub fn has_handovers(&self) -> Result<bool, Fault> {
        let may_hand_over = self.conversion()?.is_some_and(|it| it.handover_heights().next().is_some());
        Ok(may_hand_over || records::has_handovers(&self.tree)?)
    }

    /// Whether the sweep has yet to find all the accounts that the upgrade in this block hands over.
    pub fn is_listing_handovers_of(&self, height: Height) -> Result<bool, Fault> {
        let is_listing = self.system.open_migration().filter(|it| {
            let has_headers = matches!(it.cursor, Cursor::Headers(_)) || !it.jobs.all().is_empty();
            it.ownership.checked.contains(&height)
                && (it.retry.is_some() || has_headers && it.progress.remaining > 0)
        });
        let conversion = is_listing.map(|migration| self.conversion_of(migration)).transpose()?;
        Ok(conversion.is_some_and(|it| it.handover_heights().any(|its| its == height)))
    }

    /// The listed accounts that the upgrade in this block gave the member or took from it, each with its owner before.
    pub fn handed_over(
        &self,
        member: &PublicKey,
        height: Height,
    ) -> impl Iterator<Item = Result<(String, Owner), Fault>> {
        records::handed_over(&self.tree, member, height)
    }
}
