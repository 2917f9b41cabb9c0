//! The client of scripted tests, which keeps its own books.

use super::{BALANCE, BLOCK_TIME, Cluster, member};
use serde_json::{Value, json};
use stepwise_node::TransactionStatus;
use stepwise_types::{Hash, Height, Nonce, Transaction};

impl Cluster {
    /// Signs a call with a new nonce.
    pub fn sign(&mut self, expires: Height, call: impl ToString) -> Transaction {
        self.nonce += 1;
        let void = self.sites.iter().find_map(|site| {
            let node = site.endpoint.node()?;
            node.void_after(node.serving().ok()?.header())
        });
        let nonce = Nonce((self.nonce << if void.is_some() { 32 } else { 0 }).to_be_bytes()).after(void);
        Transaction::sign(&self.genesis.chain_id(), &member(), expires, nonce, call.to_string())
    }

    /// Sends a transfer to a node that serves.
    pub async fn pay(&mut self, index: usize) -> Hash {
        let transaction = self.sign(self.height(index).unwrap() + 90, transfer("a0", "a1", 1));
        self.accepted.push(transaction.clone());
        self.node(index).submit(vec![transaction]).await.remove(0).unwrap()
    }

    /// Sends transfers to `nodes` in turn, until each has moved on by `blocks`.
    pub async fn traffic(&mut self, blocks: u64, nodes: &[usize]) {
        let first = self.height(nodes[0]).unwrap();
        for turn in 0..600 {
            if nodes.iter().all(|&index| self.height(index) >= Some(first + blocks)) {
                return;
            }
            self.pay(nodes[turn % nodes.len()]).await;
            self.pass(BLOCK_TIME / 5).await;
        }
        panic!("the chain does not move");
    }

    /// Makes about this many blocks, each with payments, on the founders.
    pub async fn grow(&mut self, blocks: u64) {
        for _ in 0..blocks.div_ceil(10) {
            self.traffic(10, &[0, 1, 2, 3]).await;
        }
    }

    /// Checks that these nodes agree, and that each accepted transfer ran exactly once.
    pub async fn settle(&self, nodes: &[usize]) {
        self.reach(0, nodes).await;
        let height = nodes.iter().filter_map(|&index| self.height(index)).max().unwrap() + 3;
        self.reach(height, nodes).await;
        let header = |index| self.node(index).history().unwrap().header(height).unwrap();
        for &index in nodes {
            assert_eq!(header(index), header(nodes[0]));
            for transaction in &self.accepted {
                let status = self.node(index).transaction(&transaction.id(&self.genesis.chain_id()));
                assert!(
                    matches!(status, Ok(TransactionStatus::Succeeded { .. })),
                    "node {index}: {status:?}"
                );
            }
            assert_eq!(self.balance(index, "a1").await, Some(BALANCE + self.accepted.len() as u64));
        }
    }

    /// An account's balance on a node, if that answers.
    pub async fn balance(&self, index: usize, account: &str) -> Option<u64> {
        let (_, answer) =
            self.node(index).query(json!({"account": {"account": account}}).to_string()).await.ok()?;
        Some(serde_json::from_str::<Value>(&answer).unwrap()["balance"].as_str().unwrap().parse().unwrap())
    }
}

/// The call that pays `amount` cents.
pub fn transfer(from: &str, to: &str, amount: u64) -> Value {
    json!({"transfer": {"from": from, "to": to, "amount": amount.to_string()}})
}
