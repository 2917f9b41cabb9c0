//! The one file that says what the latest commit is.
//!
//! It is replaced by a rename, after everything that it names is durable. So it is never torn, and
//! a bad checksum always means damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use super::{
    record::Location,
    segment::{Stream, Usage},
};
use crate::{Disk, Fault, Range, Result, format::Summary, trie::tidy::Cursor};

/// The name of the file.
pub const NAME: &str = "manifest";
const MAGIC: &[u8] = b"stepwise-state";
const VERSION: u16 = 5;

/// The format of a store without tiles.
const WITHOUT_TILES: u16 = 4;

/// That of one without cells either. It lacks their top record.
const WITHOUT_CELLS: u16 = 3;

type Top = Option<(Summary, Location)>;

/// One commit.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The top record of each range that has items.
    pub tops: [Top; Range::ALL.len()],
    /// The segments in use.
    pub segments: BTreeMap<u32, Usage>,
    /// The segment that each stream appends to.
    pub heads: BTreeMap<Stream, u32>,
    /// The lowest segment number that has never been used.
    pub next_segment: u32,
    /// Where the cleaning of pages goes on.
    pub page_cursor: Cursor,
    /// The caller's own bytes.
    pub note: Vec<u8>,
    /// Where the cleaning of branches goes on. Format 1 ends before this.
    pub branch_cursor: Cursor,
    /// The segments that are known to hold no pages.
    pub branch_segments: BTreeSet<u32>,
    /// Whether the headers' leaves are tiles. The format's number says that.
    #[borsh(skip)]
    pub has_tiles: bool,
}

impl Manifest {
    /// That of a new store.
    pub fn empty() -> Self {
        Self { has_tiles: true, ..Self::default() }
    }

    /// Makes this the latest commit, atomically and durably.
    pub fn save(&self, disk: &dyn Disk) -> Result<()> {
        Ok(disk.replace(NAME, &self.bytes()?)?)
    }

    /// What its file holds.
    pub fn bytes(&self) -> Result<Vec<u8>> {
        let (mut version, mut body) =
            (if self.has_tiles { VERSION } else { WITHOUT_TILES }, stepwise_types::encode(self));
        if !self.has_tiles && self.tops[Range::Cells as usize].is_none() {
            version = WITHOUT_CELLS;
            body.remove(first_tops_bytes(&body)?);
        }
        let mut bytes = [MAGIC, &version.to_le_bytes(), &body].concat();
        bytes.extend(Hash::of(&bytes).0);
        Ok(bytes)
    }

    /// Reads the latest commit.
    pub fn load(disk: &dyn Disk) -> Result<Self> {
        let bytes = disk.read(NAME)?;
        let damaged = |problem: &str| Fault::Damaged(format!("the manifest {problem}"));
        let (version, body) = bytes
            .split_last_chunk()
            .filter(|(body, checksum)| Hash::of(body).0 == **checksum)
            .and_then(|(body, _)| body.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or_else(|| damaged("does not match its checksum"))?;
        let parse = |body: &[u8]| borsh::from_slice(body).map_err(|_| damaged("is malformed"));
        let without_cells = |body: &[u8]| {
            let (tops, rest) = body.split_at(first_tops_bytes(body).map_err(|_| damaged("is malformed"))?);
            parse(&[tops, &stepwise_types::encode(&Top::None), rest].concat())
        };
        match u16::from_le_bytes(*version) {
            // Its records are those of format 2 without any patches.
            1 => without_cells(
                &[body, &stepwise_types::encode(&(Cursor::default(), BTreeSet::<u32>::new()))].concat(),
            ),
            // Format 2 has no deltas.
            2 | WITHOUT_CELLS => without_cells(body),
            WITHOUT_TILES => parse(body),
            VERSION => parse(body).map(|manifest| Self { has_tiles: true, ..manifest }),
            other => {
                let message =
                    format!("the store has format {other}, and this program reads formats up to {VERSION}");
                Err(io::Error::new(io::ErrorKind::Unsupported, message).into())
            }
        }
    }
}

/// The size of the top records that every format begins with.
fn first_tops_bytes(body: &[u8]) -> io::Result<usize> {
    let mut rest = body;
    <[Top; 3]>::deserialize(&mut rest).map(|_| body.len() - rest.len())
}
