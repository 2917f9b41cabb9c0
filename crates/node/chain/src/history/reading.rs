//! Finding a block: in the present run, in an earlier one, or in an archive.

use super::{History, Kind, RECENT_BLOCKS, decode, log::Record, pack};
use crate::{Error, Part, Result};
use stepwise_types::{Block, Header, Height, Receipts, Seal, encode};

impl History {
    /// The header at `height`, and its seal if it has one of its own.
    pub fn header_and_seal(&self, height: Height) -> Result<Option<(Header, Option<Seal>)>> {
        self.record(height, Kind::Headers)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    /// The header at `height`.
    pub fn header(&self, height: Height) -> Result<Option<Header>> {
        Ok(self.header_and_seal(height)?.map(|(header, _)| header))
    }

    /// The seal at `height`. A block that became final through a descendant has none.
    pub fn seal(&self, height: Height) -> Result<Option<Seal>> {
        Ok(self.header_and_seal(height)?.and_then(|(_, seal)| seal))
    }

    /// The seal of a block, also if only an earlier run has it. The headers that come with a state have none.
    pub(crate) fn any_seal(&self, header: &Header) -> Result<Option<Seal>> {
        if let Some(seal) = self.seal(header.height)? {
            return Ok(Some(seal));
        }
        let earlier = self.0.earlier.read(Kind::Headers, header.height)?;
        let earlier: Option<(Header, _)> = earlier.map(|bytes| decode(&bytes, header.height)).transpose()?;
        Ok(earlier.filter(|(sealed, _)| sealed == header).and_then(|(_, seal)| seal))
    }

    /// The block at `height`. Height 0 has only a header.
    pub fn block(&self, height: Height) -> Result<Option<Block>> {
        let Some(header) = self.header(height)? else { return Ok(None) };
        let Some(body) = self.encoded_body(height)? else { return Ok(None) };
        Ok(Some(Block { header, body: decode(&body, height)? }))
    }

    /// The receipts at `height`.
    pub fn receipts(&self, height: Height) -> Result<Option<Receipts>> {
        self.encoded_receipts(height)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    pub(crate) fn encoded_body(&self, height: Height) -> Result<Option<Vec<u8>>> {
        match self.record(height, Kind::Bodies)? {
            Some(packed) if packed.starts_with(&pack::MARK) => unpack(&packed, Part::Body, height).map(Some),
            plain => Ok(plain),
        }
    }

    pub(crate) fn encoded_receipts(&self, height: Height) -> Result<Option<Vec<u8>>> {
        if let Some(receipts) = self.record(height, Kind::Receipts)? {
            return Ok(Some(receipts));
        }
        let packed = match self.record(height, Kind::Bodies)? {
            Some(plain) if !plain.starts_with(&pack::MARK) => self.archived_record(height, Kind::Bodies)?,
            packed => packed,
        };
        packed.map(|packed| unpack(&packed, Part::Receipts, height)).transpose()
    }

    /// The header at `height`, unless only an archive has it.
    pub(crate) fn own_header(&self, height: Height) -> Result<Option<Header>> {
        let decode = |bytes: Vec<u8>| decode::<(Header, Option<Seal>)>(&bytes, height);
        Ok(self.own_record(height, Kind::Headers)?.map(decode).transpose()?.map(|(header, _)| header))
    }

    fn record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        if let Some(payload) = self.own_record(height, kind)? {
            return Ok(Some(payload));
        }
        let archives = self.0.archives.read().clone();
        for archive in archives {
            match archive.present_record(height, kind) {
                Ok(Some(payload)) if self.fits(height, kind, &payload)? => return Ok(Some(payload)),
                Ok(_) => {}
                // No state needs it, so no client's request may halt the node.
                Err(Error::Damaged(reason)) => {
                    tracing::error!(
                        "in an archive, {reason}, so that block counts as pruned; check the disk"
                    );
                }
                Err(error) => return Err(error),
            }
        }
        self.archived_record(height, kind)
    }

    fn archived_record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        let Some((archive, epochs)) = self.1.as_ref().filter(|_| height < self.heights().end) else {
            return Ok(None);
        };
        let record = match kind {
            Kind::Headers => archive.header(height, epochs).map(|found| found.as_ref().map(encode)),
            Kind::Bodies => archive.packed(height, self.own_header(height)?.as_ref(), epochs),
            Kind::Receipts => Ok(None),
        };
        record.map_err(|error| Error::Retry(error.to_string()))
    }

    fn own_record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        let is_old = || height.saturating_add(RECENT_BLOCKS) < self.heights().end;
        match self.present_record(height, kind) {
            Ok(None) => {}
            // No state needs it, so it is not worth a halt.
            Err(Error::Damaged(reason)) if self.0.writable && is_old() => {
                tracing::error!("{reason}, so that block counts as pruned; check the disk");
            }
            result => return result,
        }
        let heights = self.heights();
        if (heights.is_empty() || height < heights.end)
            && let Some(payload) = self.0.earlier.read(kind, height)?
            && self.fits(height, kind, &payload)?
        {
            return Ok(Some(payload));
        }
        Ok(None)
    }

    fn present_record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        if !self.heights().contains(&height) {
            return Ok(None);
        }
        match self.log(kind).read(height)? {
            Some(Record { payload, is_doubtful: true }) if !self.fits(height, kind, &payload)? => {
                Err(Error::Damaged(format!("the history's block {height} does not fit its header")))
            }
            record => Ok(record.map(|record| record.payload)),
        }
    }

    /// Whether the header at `height` vouches for `payload`. No client chooses a header's bytes.
    fn fits(&self, height: Height, kind: Kind, payload: &[u8]) -> Result<bool> {
        Ok(kind == Kind::Headers || self.header(height)?.is_some_and(|header| kind.fits(&header, payload)))
    }
}

fn unpack(packed: &[u8], part: Part, height: Height) -> Result<Vec<u8>> {
    let unreadable = || Error::Damaged(format!("the history's block {height} cannot be unpacked"));
    pack::unpack(packed, part).ok_or_else(unreadable)
}
