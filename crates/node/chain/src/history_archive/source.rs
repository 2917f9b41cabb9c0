//! An archive as a peer, so that whatever reads blocks from nodes can read them from it, with the same checks.

use super::{HistoryArchive, below};
use crate::{
    Error, Request, Response, Result, Sealed, Server, Source, SourceError,
    history::{pack::unpack, window_of},
};
use futures::future::BoxFuture;
use std::{
    iter::successors,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};
use stepwise_host::Host;
use stepwise_trust::Term;
use stepwise_types::{Header, Height, Seal};

struct Reader {
    host: Host,
    archive: HistoryArchive,
    /// The first gap or bad file that a request has met.
    damage: OnceLock<String>,
}

impl HistoryArchive {
    /// Answers requests for blocks and handovers. It has no state to offer.
    pub fn source(&self, host: Host) -> Arc<dyn Source> {
        Arc::new(Reader { host, archive: self.clone(), damage: OnceLock::new() })
    }

    fn answer(&self, request: &Request) -> Result<Response> {
        let last = self.last_file()?;
        let file_at = |height| self.file_at(height)?.ok_or_else(|| self.gap(height));
        Ok(match *request {
            Request::Genesis => Response::Genesis(self.chain(last.index.chain_file)?.1.into()),
            Request::Handovers { epoch, recoveries } => {
                Server::handovers(self.chain(last.index.chain_file)?.0.iter(), Term { epoch, recoveries })
            }
            Request::Tip => {
                let entry = last.entry(last.span.last);
                Response::Tip(
                    entry.seal.clone().map(|seal| Sealed { header: entry.header.clone(), seal }.into()),
                )
            }
            Request::Headers { from: height } | Request::Window(height) | Request::Piece { height, .. }
                if height > last.span.last =>
            {
                Response::Behind
            }
            Request::Headers { from } => {
                let file = file_at(from)?;
                let read =
                    |height| Ok(Some((file.entry(height).header.clone(), file.entry(height).seal.clone())));
                Server::headers(read, from, file.span.last)?
            }
            Request::Window(end) => {
                let lowest = self.around(0)?[1].map_or(0, |span| span.first.min(end));
                let read = window_of(end).map(|height| (height, self.any_header(height)));
                // It gives what it has of a window that begins before its first block.
                let held =
                    read.skip_while(|(height, it)| *height < lowest && matches!(it, Err(Error::Damaged(_))));
                Response::Headers(held.map(|(_, header)| header).collect::<Result<_>>()?)
            }
            Request::Piece { part, height, index } => {
                Server::piece_of(unpack(&self.block(&*file_at(height)?, height)?, part), index)
            }
            _ => Response::Unavailable,
        })
    }

    /// The header at `height`, which may be one of those before a file's first block.
    fn any_header(&self, height: Height) -> Result<(Header, Option<Seal>)> {
        let [below, above] = self.around(height)?;
        let file =
            below.filter(|span| span.last >= height).or(above).map(|span| self.open(span)).transpose()?;
        let header = file.and_then(|file| file.headers().find(|header| header.height == height).cloned());
        Ok((header.ok_or_else(|| self.gap(height))?, None))
    }
}

impl Source for Reader {
    fn ask(&self, request: Request) -> BoxFuture<'_, std::result::Result<Response, SourceError>> {
        Box::pin(async move {
            let archive = self.archive.clone();
            match self.host.blocking(move || archive.answer(&request)).await {
                // Asking again would not help. So it gives what no request accepts, and counts as a false peer.
                Err(Error::Damaged(reason)) => {
                    self.damage.get_or_init(|| reason);
                    Ok(Response::Piece(Vec::new()))
                }
                answer => answer.map_err(|error| SourceError(error.to_string())),
            }
        })
    }

    fn may_hold(&self, heights: RangeInclusive<Height>) -> bool {
        let Some(spans) = &*self.archive.0.spans.lock() else { return true };
        let after =
            |&height: &Height| below(spans, height).filter(|it| it.last >= height).map(|it| it.last + 1);
        successors(Some(*heights.start()), after).any(|next| next > *heights.end())
    }

    fn name(&self) -> String {
        self.damage
            .get()
            .map_or_else(|| format!("{:?}", self.archive), |damage| format!("an archive ({damage})"))
    }
}
