//! What the blocks that a successor keeps have done. No node of either chain can show that.

use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use stepwise_chain::Snapshot;
use stepwise_types::{
    Block, Hash, Header, Height, PublicKey,
    api::{Fate, FinalCall, Posting, RanCall},
};

/// The outcome of a call in a kept block.
#[derive(Clone, Debug, Serialize)]
pub struct KeptResult {
    id: Hash,
    height: Height,
    status: Fate,
    error: Option<String>,
    /// None before protocol 4.
    postings: Option<Vec<Posting>>,
}

/// The outcomes of all calls, for the operators, and each member's part of them.
#[derive(Default)]
pub struct KeptResults {
    /// In the order in which they ran.
    pub all: Vec<KeptResult>,
    /// The calls that a member signed or that post to its accounts, with those accounts' postings alone.
    pub by_member: BTreeMap<PublicKey, Vec<KeptResult>>,
}

impl KeptResults {
    /// Runs the next block on a snapshot, and adds its calls.
    pub fn run(&mut self, snapshot: &mut Snapshot, block: &Block) -> Result<()> {
        let receipts = snapshot.run(block)?;
        let (state, header) = (snapshot.state(), &block.header);
        let mut owners = state.owners()?;
        self.add(header, &state.calls_of(block.clone(), receipts)?, |account| Ok(owners.of(account)?))
    }

    fn add(
        &mut self,
        header: &Header,
        calls: &[RanCall],
        mut owner_of: impl FnMut(&str) -> Result<Option<PublicKey>>,
    ) -> Result<()> {
        for (index, call) in calls.iter().enumerate() {
            let FinalCall { id, height, signer, status, error, postings, .. } =
                call.at(header.height, index, header.time_ms);
            let mut shares = BTreeMap::from_iter(signer.map(|member| (member, Vec::new())));
            for posting in postings.iter().flatten() {
                if let Some(owner) = owner_of(&posting.account)? {
                    shares.entry(owner).or_default().push(posting.clone());
                }
            }
            for (member, own) in shares {
                let error = error.clone().filter(|_| signer == Some(member));
                let postings = postings.is_some().then_some(own);
                self.by_member.entry(member).or_default().push(KeptResult {
                    id,
                    height,
                    status,
                    error,
                    postings,
                });
            }
            self.all.push(KeptResult { id, height, status, error, postings });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_fixtures::ledger::{Chain, accounts, member, transfer};

    #[test]
    fn a_payee_gets_its_postings_and_no_outcome_of_another_member() {
        let (mut chain, payee) = (Chain::new(&accounts(3, 0)), PublicKey([7; 32]));
        chain.block(0, &[transfer("a0", "a1", 5), transfer("a0", "a2", 6), transfer("a0", "a1", 5000)]);
        let ((block, receipts, _), mut results) = (chain.history[0].clone(), KeptResults::default());
        let calls = chain.state.calls_of(block.clone(), receipts).unwrap();
        let owner_of = |account: &str| Ok(Some(if account == "a1" { payee } else { member().public() }));
        results.add(&block.header, &calls, owner_of).unwrap();

        let posted = |results: &[KeptResult]| {
            let accounts =
                |it: &KeptResult| it.postings.iter().flatten().map(|it| it.account.clone()).collect();
            Vec::<String>::from_iter(results.iter().map(accounts))
        };
        assert_eq!(posted(&results.all), ["a0a1", "a0a2", ""]);
        assert_eq!(posted(&results.by_member[&member().public()]), ["a0", "a0a2", ""]);
        assert_eq!(posted(&results.by_member[&payee]), ["a1"]);
    }
}
