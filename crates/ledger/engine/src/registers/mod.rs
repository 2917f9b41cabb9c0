//! Indexes, sums and pots, which the host keeps across accounts.
//!
//! All three are *cells*: keys with signed amounts, of which zero is never stored. An index or a sum always means the
//! total of its layout's `cells` over all records, and a pot holds what conversions gave and no call has taken.
//! Every change is an addition, so the order of changes never matters:
//!
//! - A call adds the cells of the records that it leaves, and subtracts those of the records that it found.
//! - From protocol 6 on, the sweep stores new indexes and sums [whole](whole) after the last item.
//! - Before that, and in an upgrade with a new pot, a conversion's cells enter the new registers wherever an old item leaves
//!   storage. They wait in sorted [runs](runs), which the sweep merges after the last item.
//!
//! Nothing can read a register while it is being built.
//!
//! | Key in `Range::Cells` | Value |
//! |---|---|
//! | Sum's number, key | The total |
//! | Index's number, key, 20 bytes of the account's key, sub-key | 1 |
//! | Pot's number, key, asset, bucket | The money |
//! | 0, 0, ... | The [runs](runs) |
//! | 0, 1, ... | The [record of gifts](gifts) |

mod books;
mod catalog;
mod cells;
mod counter;
mod gifts;
mod packed;
mod read;
mod runs;
mod whole;

pub use books::{Books, Effects};
pub use catalog::{Catalog, Defined, misfit};
pub(crate) use cells::Cells;
pub use cells::{Amount, CellList, decode_amount, encode_amount};
pub use counter::{Counter, Recount};
pub(crate) use counter::{Crossing, Plan};
pub use gifts::{Given, PotCell, is_gift_record, visit_pots};
pub(crate) use packed::{Entering, Sorted, Tagged};
pub use read::{Listing, listed};
pub use runs::Filing;
pub(crate) use runs::{Filed, RUNS, add, add_changes};
pub use whole::Whole;
pub(crate) use whole::{CELLS_PER_ITEM, Completed, Recounter, cells_of, complete};
