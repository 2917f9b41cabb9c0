//! Queries whose answer can be checked by someone who has only a header.
//!
//! The prover records all that a query reads: the system record, the modules and the items. The checker
//! runs the same query on that record, so an old item is converted by the code that the chain enacted.

use crate::{Fault, QueryError, Runtimes, State};
use std::sync::Arc;
use stepwise_state::{Proof, Range, empty_root, ledger_root_of};
use stepwise_types::{Genesis, Hash, Header, encode};

/// The first byte of an encoded proof. The roots of the headers and the entries follow, then the nodes,
/// and then the root of the cells if there are any.
const VERSION: u8 = 1;

impl State {
    /// The answer to a query, and the proof of it that [`check_query`] takes.
    pub fn prove_query(&self, request: &str) -> Result<(String, Vec<u8>), QueryError> {
        let answer = |view| {
            let (runtimes, genesis) = (self.runtimes.clone(), self.genesis.clone());
            Self::for_queries(runtimes, view, self.header().clone(), genesis, *self.chain_id())?
                .query_with_code(request)
        };
        let (answer, proof) = self.tree.prove(answer).map_err(Fault::from)?;
        let roots = [Range::Headers, Range::Entries].map(|range| self.tree.root(range));
        let (mut encoded, cells) = (encode(&(VERSION, roots, proof)), self.tree.root(Range::Cells));
        if cells != empty_root() {
            encoded.extend(cells.0);
        }
        Ok((answer?, encoded))
    }

    /// Reads the modules even if they are compiled already, since a checker may have none.
    fn query_with_code(&self, request: &str) -> Result<String, QueryError> {
        let migration = self.system.open_migration();
        let converting = migration
            .into_iter()
            .flat_map(|it| it.converters.iter().chain([&it.old_code]).chain(it.definers.iter().flatten()));
        for hash in converting.chain([&self.system.code_hash]) {
            self.code(hash)?;
        }
        self.query(request)
    }
}

/// The answer to `request` after the block `header`, or why `proof` does not show one. The caller must
/// have checked that the header is final: its roots decide which code runs here.
pub fn check_query(
    runtimes: &Runtimes,
    genesis: &Arc<Genesis>,
    header: &Header,
    request: &str,
    proof: &[u8],
) -> Result<String, String> {
    let mut encoded =
        proof.strip_prefix(&[VERSION]).ok_or("the proof's format is unknown to this version")?;
    let malformed = |error| format!("the proof is malformed: {error}");
    let ([headers, entries], proof): ([Hash; 2], Proof) =
        borsh::BorshDeserialize::deserialize(&mut encoded).map_err(malformed)?;
    let cells =
        if encoded.is_empty() { empty_root() } else { borsh::from_slice(encoded).map_err(malformed)? };
    let roots = [headers, entries, header.system_root, cells];
    if ledger_root_of(&roots) != header.ledger_root {
        return Err("the proof is of another ledger root".to_owned());
    }
    let answer = || {
        let tree = proof.open(roots).map_err(Fault::from)?;
        State::for_queries(runtimes.clone(), tree, header.clone(), genesis.clone(), genesis.chain_id())?
            .query(request)
    };
    answer().map_err(|error| error.to_string())
}
