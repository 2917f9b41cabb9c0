//! Queries whose answer can be checked by someone who has only a header.
//!
//! The prover records all that a query reads: the system record, the modules and the items. The checker
//! runs the same query on that record, so an old item is converted by the code that the chain enacted.
//!
//! A proof is its form's byte, the roots of the headers and the entries, the nodes, and the root of the cells if there are any.

use crate::{Fault, QueryError, Runtimes, State};
use std::sync::Arc;
use stepwise_state::{Proof, Range, empty_root, ledger_root_of};
use stepwise_types::{Genesis, Hash, Header, api::ProofForm, encode};

impl State {
    /// The answer to a query, and the proof of it that [`check_query`] takes.
    pub fn prove_query(&self, request: &str) -> Result<(String, Vec<u8>), QueryError> {
        self.prove(ProofForm::Full, |view| {
            // They are read even if they are compiled already, since a checker may have none.
            view.query_modules().try_for_each(|hash| view.code(hash).map(drop))?;
            view.query(request)
        })
    }

    /// The same for a checker that has compiled the [`modules_of_proof`].
    pub fn prove_query_without_code(&self, request: &str) -> Result<(String, Vec<u8>), QueryError> {
        self.query_modules().try_for_each(|hash| self.compiled(hash).map(drop))?;
        self.prove(ProofForm::Compact, |view| view.query(request))
    }

    fn prove(
        &self,
        form: ProofForm,
        ask: impl FnOnce(Self) -> Result<String, QueryError>,
    ) -> Result<(String, Vec<u8>), QueryError> {
        let answer = |view| {
            let (runtimes, genesis) = (self.runtimes.clone(), self.genesis.clone());
            ask(Self::for_queries(runtimes, view, self.header().clone(), genesis, *self.chain_id())?)
        };
        let (answer, proof) = self.tree.prove(answer).map_err(Fault::from)?;
        let roots = [Range::Headers, Range::Entries].map(|range| self.tree.root(range));
        let (mut encoded, cells) = (encode(&(form as u8, roots, proof)), self.tree.root(Range::Cells));
        if cells != empty_root() {
            encoded.extend(cells.0);
        }
        Ok((answer?, encoded))
    }

    /// The modules that a query may run.
    fn query_modules(&self) -> impl Iterator<Item = &Hash> {
        let converting = self.system.open_migration().into_iter().flat_map(|it| {
            let readers = it.ownership.reader.iter().chain(&it.ownership.old_reader);
            it.converters.iter().chain([&it.old_code]).chain(it.definers.iter().flatten()).chain(readers)
        });
        converting.chain([&self.system.code_hash])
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
    proven_state(runtimes, genesis, header, proof)?.query(request).map_err(|error| error.to_string())
}

/// The hashes of the modules that checking a proof may run. The header must be known to be final.
pub fn modules_of_proof(genesis: &Arc<Genesis>, header: &Header, proof: &[u8]) -> Result<Vec<Hash>, String> {
    Ok(proven_state(&Runtimes::default(), genesis, header, proof)?.query_modules().copied().collect())
}

fn proven_state(
    runtimes: &Runtimes,
    genesis: &Arc<Genesis>,
    header: &Header,
    proof: &[u8],
) -> Result<State, String> {
    let malformed = |error| format!("the proof is malformed: {error}");
    let mut encoded = [ProofForm::Full, ProofForm::Compact]
        .into_iter()
        .find_map(|form| proof.strip_prefix(&[form as u8]))
        .ok_or("the proof's format is unknown to this version")?;
    let ([headers, entries], proof): ([Hash; 2], Proof) =
        borsh::BorshDeserialize::deserialize(&mut encoded).map_err(malformed)?;
    let cells =
        if encoded.is_empty() { empty_root() } else { borsh::from_slice(encoded).map_err(malformed)? };
    let roots = [headers, entries, header.system_root, cells];
    if ledger_root_of(&roots) != header.ledger_root {
        return Err("the proof is of another ledger root".to_owned());
    }
    let tree = proof.open(roots).map_err(|fault| fault.to_string())?;
    State::for_queries(runtimes.clone(), tree, header.clone(), genesis.clone(), genesis.chain_id())
        .map_err(|error| error.to_string())
}
