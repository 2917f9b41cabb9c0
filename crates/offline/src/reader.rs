//! Reads stored items as rows, in the meaning that the ledger gives them.

use crate::Error;
use bytes::Bytes;
use stepwise_engine::{Conversion, Converter, State, item::Item};
use stepwise_state::{Range, Tree};
use stepwise_types::Layout;
use stepwise_vm::{Abort, Instance, Ledger, Manifest, Place, Runtime, Stop};

/// The code that gives a state's items their meaning.
pub struct Logic {
    /// The code that runs.
    pub current: Runtime,
    /// While a migration is open: the code of the old layout, and the way out of it.
    pub migration: Option<(Runtime, Conversion)>,
}

impl Logic {
    pub fn of(state: &State) -> Result<Self, Error> {
        let migration = match state.system().open_migration() {
            Some(migration) => Some((state.compiled(&migration.old_code)?, state.conversion_of(migration)?)),
            None => None,
        };
        Ok(Self { current: state.runtime()?, migration })
    }

    /// The logic once `next` is enacted: a new migration, a repair of the open one, or only new rules.
    pub fn upgraded(self, next: Runtime) -> Result<Self, Error> {
        let (layout, Manifest { layout: to, converts_from, .. }) =
            (self.current.manifest().layout, next.manifest());
        let migration = match self.migration {
            None if *to == layout => None,
            None if *to > layout && *converts_from == Some(layout) => {
                Some((self.current.clone(), Conversion::new(self.current, next.clone())))
            }
            Some((old, conversion)) if *to == layout && *converts_from == Some(conversion.from()) => {
                Some((old, conversion.repaired_by(next.clone())))
            }
            Some(open) if *to == layout => Some(open),
            Some(_) => {
                let cause =
                    format!("the module stores layout {to}, but a migration to layout {layout} is open");
                return Err(Error::Refused(cause));
            }
            None => {
                let cause =
                    format!("the module stores layout {to}, and does not convert from layout {layout}");
                return Err(Error::Refused(cause));
            }
        };
        Ok(Self { current: next, migration })
    }

    /// The instances that one thread needs to read `tree`.
    pub fn reader<'a>(&self, tree: &'a Tree) -> Result<Reader<'a>, Error> {
        let old = match &self.migration {
            Some((old, conversion)) => Some((old.instance()?, conversion.converter()?)),
            None => None,
        };
        let (layout, current) = (self.current.manifest().layout, self.current.instance()?);
        Ok(Reader { names: Names::new(tree), layout, current, old, converted: Vec::new() })
    }
}

/// Turns items into rows on one thread.
pub struct Reader<'a> {
    names: Names<'a>,
    layout: Layout,
    current: Instance,
    old: Option<(Instance, Converter)>,
    converted: Vec<u8>,
}

/// An item in the layout that gives it its meaning, with the code that reads that layout.
pub struct Opened<'a> {
    account: &'a str,
    item: Item<'a>,
    instance: &'a mut Instance,
    /// Whether it is old and cannot be converted.
    pub is_parked: bool,
}

impl Reader<'_> {
    /// Converts an item if it is old and can be.
    pub fn open<'a>(&'a mut self, range: Range, key: &'a [u8], value: &'a [u8]) -> Result<Opened<'a>, Error> {
        let item = Item::parse(range, key, value)?;
        let account = self.names.of(&item)?;
        let current = Opened { account, item, instance: &mut self.current, is_parked: false };
        if item.layout == self.layout {
            return Ok(current);
        }
        let stray = || Error::Fault(format!("account {account:?} has an item of layout {}", item.layout));
        let (old, converter) = self.old.as_mut().ok_or_else(stray)?;
        self.converted.clear();
        Ok(match converter.convert(&item, &mut self.converted)?.failure {
            None => Opened { item: Item::parse(range, key, &self.converted)?, ..current },
            Some(_) => Opened { instance: old, is_parked: true, ..current },
        })
    }

    /// See [`Opened::row`].
    pub fn row(&mut self, range: Range, key: &[u8], value: &[u8]) -> Result<String, Error> {
        self.open(range, key, value)?.row()
    }
}

impl Opened<'_> {
    /// Its row. Empty if the runtime has none for it.
    pub fn row(&mut self) -> Result<String, Error> {
        let Self { account, item, .. } = *self;
        (self.instance.export(account, item.entry, item.body)?.result).map_err(|failure| {
            Error::Fault(format!("the runtime cannot export an item of account {account:?}: {failure}"))
        })
    }

    /// The answer to a query that reads this item alone, which saves looking it up again. Nothing if the
    /// query needs another.
    pub fn answer(&mut self, request: &str) -> Result<Option<Result<String, String>>, Error> {
        match self.instance.query(request, &mut OneItem { account: self.account, item: self.item }) {
            Ok(answer) => Ok(Some(answer.result.map_err(|failure| failure.to_string()))),
            Err(Stop::Aborted) => Ok(None),
            Err(Stop::Fault(fault)) => Err(fault.into()),
        }
    }
}

struct OneItem<'a> {
    account: &'a str,
    item: Item<'a>,
}

impl Ledger for OneItem<'_> {
    fn get(&mut self, place: &Place) -> Result<Option<Bytes>, Abort> {
        let is_it = place.account == self.account && place.entry.as_deref() == self.item.entry;
        is_it.then(|| Some(Bytes::copy_from_slice(self.item.body))).ok_or(Abort)
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Err(Abort)
    }
}

/// Finds the account id of an item. Only headers store it.
pub struct Names<'a> {
    tree: &'a Tree,
    key: Option<[u8; 32]>,
    id: String,
}

impl<'a> Names<'a> {
    pub fn new(tree: &'a Tree) -> Self {
        Self { tree, key: None, id: String::new() }
    }

    pub fn of(&mut self, item: &Item) -> Result<&str, Error> {
        if item.entry.is_none() {
            item.account()?.0.clone_into(&mut self.id);
        } else if self.key != Some(*item.account_key) {
            let header = self.tree.get(Range::Headers, item.account_key)?;
            let header = header.ok_or_else(|| Error::Fault("an entry has no header".to_owned()))?;
            Item::parse(Range::Headers, item.account_key, &header)?.account()?.0.clone_into(&mut self.id);
        }
        self.key = Some(*item.account_key);
        Ok(&self.id)
    }
}
