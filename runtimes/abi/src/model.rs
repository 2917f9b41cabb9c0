//! The registers of a small ledger in memory, for tests and examples. Indexes and sums are counted afresh from the records.

use crate::{self as abi, Ask, Gift, Holding, Place, Register, RegisterKind, Request, Term};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{string::String, vec::Vec};

type Result<T> = core::result::Result<T, String>;

fn require(condition: bool, otherwise: &str) -> Result<()> {
    condition.then_some(()).ok_or_else(|| otherwise.into())
}

/// The money in pots, by number, key, asset and bucket.
pub type Pots = BTreeMap<(u8, [Vec<u8>; 3]), u128>;

/// An index's number, a key, an account and a sub-key.
type Listing = (u8, Vec<u8>, String, Option<Vec<u8>>);

/// What some records add up to.
#[derive(Clone, Default, PartialEq)]
pub struct Counted {
    listed: BTreeSet<Listing>,
    /// Each sum's low and high half.
    sums: BTreeMap<(u8, Vec<u8>), (u128, i128)>,
}

/// The registers as one call or query finds them, and what it does with them.
#[derive(Clone, Default)]
pub struct Session {
    declared: Vec<Register>,
    counted: Counted,
    /// What is left in the pots.
    pub pots: Pots,
    /// The holdings that left pots.
    pub taken: Vec<u8>,
    guards: Vec<Vec<u8>>,
}

impl Counted {
    /// Adds the `output` of `cells` for a record, in those of the `declared` registers that are `wanted`.
    pub fn add(
        &mut self,
        declared: &[Register],
        place: Place,
        mut output: &[u8],
        wanted: impl Fn(&Register) -> bool,
    ) -> Result<()> {
        let cells = Vec::from_iter(core::iter::from_fn(|| abi::Cell::read(&mut output)));
        require(cells.len() <= abi::MAX_CELLS, "a record has at most 8 cells")?;
        for cell in cells {
            let register = declared.iter().find(|it| cell.fits(it, place.entry.is_some()));
            if !wanted(register.ok_or("a cell fits none of the layout's registers")?) {
                continue;
            }
            let name = (cell.register, cell.key.to_vec());
            let (low, high) = self.sums.get(&name).copied().unwrap_or_default();
            let ((low, carries), sign) = match cell.term {
                Term::Plus(amount) => (low.overflowing_add(amount), 1),
                Term::Minus(amount) => (low.overflowing_sub(amount), -1),
                Term::Listed => {
                    self.listed.insert((name.0, name.1, place.account.into(), place.entry.map(Vec::from)));
                    continue;
                }
            };
            match (low, high + sign * i128::from(carries)) {
                (0, 0) => self.sums.remove(&name),
                sum => self.sums.insert(name, sum),
            };
        }
        Ok(())
    }

    /// The records that are due, each with its schedule.
    pub fn due<'a>(
        &'a self,
        declared: &'a [Register],
        time_ms: u64,
    ) -> impl Iterator<Item = (&'a Register, Place<'a>)> {
        self.listed.iter().filter_map(move |(number, key, account, entry)| {
            let schedule = declared.iter().find(|it| it.number == *number && it.is_due())?;
            (key.first_chunk() <= Some(&time_ms.to_be_bytes()))
                .then_some((schedule, Place { account, entry: entry.as_deref() }))
        })
    }

    fn listed(&self, request: Request) -> impl Iterator<Item = abi::Listed<'_>> {
        let all =
            self.listed.iter().filter(move |it| it.0 == request.register && it.1.starts_with(request.key));
        all.map(|(_, key, account, entry)| abi::Listed {
            key,
            place: Place { account, entry: entry.as_deref() },
        })
    }

    fn total(&self, request: Request) -> (u128, i128) {
        let sum = self.sums.get(&(request.register, request.key.to_vec()));
        sum.copied().unwrap_or_else(|| (self.listed(request).count() as u128, 0))
    }
}

impl Session {
    /// Starts a call or a query.
    pub fn new(declared: Vec<Register>, counted: Counted, pots: Pots) -> Self {
        Self { declared, counted, pots, ..Self::default() }
    }

    /// Answers as the host does, but lists the records of one key by their ids. It panics where the host would trap.
    pub fn answer(&mut self, request: Request) -> Option<Vec<u8>> {
        let register = self.declared.iter().find(|it| request.fits(it));
        let register = register.expect("a request fits none of the layout's registers");
        let (low, high) = match request.ask {
            Ask::Total => self.counted.total(request),
            Ask::Next(after) => {
                fn order(it: abi::Listed<'_>) -> (&[u8], &str, Option<&[u8]>) {
                    (it.key, it.place.account, it.place.entry)
                }
                let mut out = Vec::new();
                self.counted.listed(request).find(|it| Some(order(*it)) > after.map(order))?.write(&mut out);
                return Some(out);
            }
            Ask::Look(money) => {
                (*self.pots.get(&name(request.register, request.key, money)).unwrap_or(&0), 0)
            }
            Ask::Take(money) => {
                let amount = self.pots.remove(&name(request.register, request.key, money)).unwrap_or(0);
                Holding { amount, ..money }.write(&mut self.taken);
                (amount, 0)
            }
            Ask::AtLeast(..) | Ask::AtMost(..) => {
                assert!(register.is_needed(), "a guard's sum must be in `NEEDS`");
                self.guards.push(request.encode());
                return None;
            }
        };
        Some([low.to_le_bytes(), high.to_le_bytes()].concat())
    }

    /// Fails with the reason of the first guard that does not hold `after` the call.
    pub fn judge(&self, after: &Counted) -> Result<()> {
        for guard in self.guards.iter().filter_map(|it| Request::decode(it)) {
            let (low, high) = after.total(guard);
            let order = |bound: i128| (high, low).cmp(&(bound >> 127, bound.cast_unsigned()));
            let reason = match guard.ask {
                Ask::AtLeast(bound, reason) if order(bound).is_lt() => reason,
                Ask::AtMost(bound, reason) if order(bound).is_gt() => reason,
                _ => continue,
            };
            return Err(String::from_utf8_lossy(reason).into_owned());
        }
        Ok(())
    }
}

/// Puts a conversion's `gifts` in pots, which must be among the `new` registers, and gives them as holdings.
pub fn give(pots: &mut Pots, new: &[Register], mut gifts: &[u8]) -> Result<Vec<u8>> {
    let mut given = Vec::new();
    while let Some(Gift { pot, key, money }) = Gift::read(&mut gifts) {
        let fits =
            |it: &Register| (it.number, it.kind, it.key_bytes.into()) == (pot, RegisterKind::Pot, key.len());
        require(new.iter().any(fits), "a gift fits none of the pots that the layout adds")?;
        *pots.entry(name(pot, key, money)).or_default() += money.amount;
        money.write(&mut given);
    }
    Ok(given)
}

fn name(pot: u8, key: &[u8], money: Holding) -> (u8, [Vec<u8>; 3]) {
    (pot, [key, money.asset, money.bucket].map(Vec::from))
}
