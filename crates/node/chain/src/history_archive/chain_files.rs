//! Writing the files with a chain's genesis and handovers, and writing them again if they are lost.

use super::{
    HistoryArchive, chain_file_name,
    file::{Entry, Span},
};
use crate::{Epochs, Error, Handover, Result, Sealed};
use stepwise_types::{Genesis, Hash, encode};

impl HistoryArchive {
    /// Writes a chain file, and gives its hash.
    pub(super) fn add_chain(&self, handovers: &[&Handover], genesis: &Genesis) -> Result<Hash> {
        let chain = encode(&(handovers, genesis));
        let hash = Hash::of(&chain);
        self.create(&chain_file_name(hash), chain).map(|()| hash)
    }

    /// The same for the file of blocks that ends in `last`, with the terms that it holds.
    pub(super) fn add_chain_for(
        &self,
        last: &Entry,
        epochs: &Epochs,
        genesis: &Genesis,
    ) -> Result<(Hash, Epochs)> {
        let sealed = last.seal.clone().map(|seal| Sealed { header: last.header.clone(), seal });
        let epochs = epochs.reached_at(last.header.height).without_proposals(sealed.as_ref());
        Ok((self.add_chain(&Vec::from_iter(epochs.handovers()), genesis)?, epochs))
    }

    /// Writes each chain file that a file of blocks names and the archive lacks. The files that name one stand in a
    /// row, so few are read.
    pub(super) fn mend_chains(&self, epochs: &Epochs, genesis: &Genesis) -> Result<()> {
        let spans =
            Vec::from_iter(self.0.spans.lock().iter().flatten().map(|(&first, &last)| Span { first, last }));
        let (mut rest, mut outcome) = (&spans[..], Ok(()));
        while let Some(&span) = rest.split_off_first() {
            let file = match self.open(span) {
                Err(Error::Damaged(_)) => continue,
                file => file?,
            };
            let named = file.index.chain_file;
            if self.chain(named).is_err() {
                self.add_chain_for(file.entry(span.last), epochs, genesis)?;
                outcome = outcome.and(self.chain(named).map(drop));
            }
            let names_it = |span: &Span| self.open(*span).is_ok_and(|it| it.index.chain_file == named);
            rest = &rest[rest.partition_point(names_it)..];
        }
        outcome
    }
}
