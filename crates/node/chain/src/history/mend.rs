//! What can be done with a history whose files may not open.

use super::{Earlier, History, Kind, Log, RECENT_BLOCKS, Retention, WINDOW_SLACK, decode, synced_end};
use crate::{Error, Result, Sealed};
use std::sync::Arc;
use stepwise_state::Disk;
use stepwise_types::{Header, Height, Seal};

impl History {
    /// Sets all the blocks aside if they do not open, or if one that a state could need is damaged. They can still
    /// be read. Gives what remains: the history whole, or else nothing.
    pub(crate) fn mend(disk: &Arc<dyn Disk>) -> Result<Option<Self>> {
        let opened = Self::open(disk.clone(), Retention::default());
        match opened.and_then(|history| history.check_recent().map(|()| history)) {
            Err(Error::Damaged(reason)) => {
                tracing::warn!(reason, "setting the history aside, to fetch its last blocks again");
                Self::set_aside_on(&**disk).map(|()| None)
            }
            sound => sound.map(Some),
        }
    }

    /// [`History::set_aside`] for files that are not open.
    pub(crate) fn set_aside_on(disk: &dyn Disk) -> Result<()> {
        Earlier::begin_move(disk)?;
        Earlier::finish_move(disk)
    }

    /// It looks a little further back than a read halts for, since blocks may have followed that read.
    fn check_recent(&self) -> Result<()> {
        let mut expected = None;
        for height in self.0.headers.heights().rev().take((RECENT_BLOCKS + WINDOW_SLACK) as usize) {
            let Some(record) = self.0.headers.read(height)? else { break };
            let (header, _): (Header, Option<Seal>) = decode(&record.payload, height)?;
            let mut is_sound = expected.replace(header.parent).is_none_or(|hash| hash == header.hash());
            for kind in [Kind::Receipts, Kind::Bodies] {
                is_sound &= self.log(kind).read(height)?.is_none_or(|it| kind.fits(&header, &it.payload));
            }
            if !is_sound {
                return Err(Error::Damaged(format!("the history's block {height} does not fit the others")));
            }
        }
        Ok(())
    }

    /// The highest height that the headers on `disk` show, and the highest that has a seal of its own, whatever
    /// else is damaged there.
    pub(crate) fn survey(disk: &Arc<dyn Disk>) -> Result<(Option<Height>, Option<Sealed>)> {
        let end = unless_damaged(synced_end(&**disk))?.flatten();
        let Some(headers) = unless_damaged(Log::open(disk.clone(), Kind::Headers, false, end))? else {
            return Ok((None, None));
        };
        let mut last = None;
        for height in headers.heights().rev() {
            let read =
                headers.read(height).and_then(|it| it.map(|it| decode(&it.payload, height)).transpose());
            if let Some(Some((header, seal))) = unless_damaged(read)? {
                last.get_or_insert(height);
                if let Some(seal) = seal {
                    return Ok((last, Some(Sealed { header, seal })));
                }
            }
        }
        Ok((last, None))
    }
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
