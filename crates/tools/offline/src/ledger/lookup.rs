//! Answers a query from a snapshot, also where a node would have to refuse it for now.

use crate::{Error, ledger::reader::Logic};
use bytes::Bytes;
use std::borrow::Cow;
use stepwise_engine::{
    QueryError, State,
    item::{Item, account_key},
};
use stepwise_state::{Range, Tree};
use stepwise_types::Layout;
use stepwise_vm::{Abort, Block, Ledger, PlaceRef, Stop};

/// The answer to a query for one account or hold, or nothing if the runtime gives none.
///
/// A large account that waits for its job, or a parked item, is as it was before the upgrade, since no
/// call can touch it. So the old code answers for it.
pub fn look_up(state: &State, request: &str) -> Result<Option<String>, Error> {
    match state.query(request) {
        Ok(answer) => return Ok(Some(answer)),
        Err(QueryError::Rejected(_) | QueryError::Private) => return Ok(None),
        Err(QueryError::Fault(fault)) => return Err(fault.into()),
        Err(QueryError::Parked(_) | QueryError::Converting(_)) => {}
        Err(error @ QueryError::Building(_)) => return Err(Error::Refused(error.to_string())),
    }
    let Some((old, _)) = Logic::of(state)?.migration else { return Ok(None) };
    let mut items =
        OldItems { tree: state.tree(), block: block_of(state), layout: old.manifest().layout, error: None };
    match old.instance()?.query(request, &mut items) {
        Ok(answer) => Ok(answer.result.ok()),
        Err(Stop::Aborted) => items.error.map_or(Ok(None), Err),
        Err(Stop::Fault(fault)) => Err(fault.into()),
    }
}

/// The block that a query on `state` sees.
pub fn block_of(state: &State) -> Block {
    Block { height: state.height(), time_ms: state.header().time_ms }
}

/// Stored items, unconverted. It ends a query that meets another layout, or that lists entries.
struct OldItems<'a> {
    tree: &'a Tree,
    block: Block,
    layout: Layout,
    error: Option<Error>,
}

impl OldItems<'_> {
    fn stored(&self, place: PlaceRef<'_>) -> Result<Option<(Layout, Bytes)>, Error> {
        let (mut range, mut key) = (Range::Headers, account_key(place.account).0.to_vec());
        let mut value = self.tree.get(range, &key)?;
        if let (Some(header), Some(sub_key)) = (&value, place.entry) {
            key = [&Item::parse(range, &key, header)?.entry_prefix(0)?[..], sub_key].concat();
            range = Range::Entries;
            value = self.tree.get(range, &key)?;
        }
        let Some(value) = value else { return Ok(None) };
        let item = Item::parse(range, &key, &value)?.latest();
        Ok(Some((item.layout, value.slice_ref(item.body))))
    }
}

impl Ledger for OldItems<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        match self.stored(place) {
            Ok(Some((layout, _))) if layout != self.layout => Err(Abort),
            Ok(found) => Ok(found.map(|(_, body)| Vec::from(body).into())),
            Err(error) => {
                self.error = Some(error);
                Err(Abort)
            }
        }
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Err(Abort)
    }

    fn block(&self) -> Block {
        self.block
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixture::{Chain, MARKED, MORE_HOLDS, faulty, module},
        traffic::account_query,
    };
    use std::time::Duration;
    use stepwise_types::governance::{Action, Ceiling};

    #[test]
    fn a_large_account_has_its_rows_at_every_block_of_its_job() {
        let mut chain = Chain::on_v2_at(Duration::from_millis(600));
        chain.authorize(&module("marrow-v3"));
        let hold = |id: u64| format!(r#"{{"hold":{{"account":"a0","hold":{id}}}}}"#);
        let requests = [account_query("a0"), hold(1000 + MORE_HOLDS), hold(999)];
        let before = requests.each_ref().map(|request| chain.state.query(request).ok());
        assert!(before[1].as_ref().unwrap().contains("424242") && before[2].as_deref() == Some("null"));
        chain.decide(Action::Pace(Ceiling { steps: Some(1), items: None }));
        let mut refused = 0;
        while matches!(chain.state.query(&requests[0]), Err(QueryError::Converting(_))) {
            assert_eq!(requests.each_ref().map(|request| look_up(&chain.state, request).unwrap()), before);
            chain.block(Vec::new());
            refused += 1;
        }
        assert!(refused > 1, "the job took only {refused} blocks");
    }

    #[test]
    fn a_parked_item_has_its_old_row() {
        let (mut chain, request) = (Chain::new(), account_query(MARKED));
        let before = chain.state.query(&request).unwrap();
        chain.authorize(&faulty("trap-one"));
        chain.sweep();
        assert!(matches!(chain.state.query(&request), Err(QueryError::Parked(_))));
        assert_eq!(look_up(&chain.state, &request).unwrap(), Some(before));
        assert_eq!(look_up(&chain.state, "{}").unwrap(), None);
    }
}
