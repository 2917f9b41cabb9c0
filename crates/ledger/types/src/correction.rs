//! Operators' calls that correct what a conversion got wrong.
//!
//! They are computed offline from the ledger of H-1, so no node needs that any more. One motion commits to
//! all of them by a Merkle root. Anybody can then send each with its proof, and it runs once.

use crate::{Hash, Height};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::{borrow::Cow, collections::BTreeSet};
use utoipa::ToSchema;

/// How far a call may be ahead of the first that has not run.
pub const WINDOW: u64 = 128;

/// The terms of a correction.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Correction {
    /// H of the migration that it corrects.
    pub enactment_height: Height,
    /// The module whose conversion is the right one.
    pub code_hash: Hash,
    /// The Merkle root of its calls.
    pub root: Hash,
    /// Their number.
    pub calls: u64,
}

/// One call of the authorized correction. Its proof stands in for a signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CorrectionCall {
    /// Its place among the calls, from 0.
    pub index: u64,
    /// Its JSON text.
    pub call: String,
    /// The siblings on its path to the root, lowest first.
    pub proof: Vec<Hash>,
}

impl CorrectionCall {
    /// The root that its proof leads to.
    pub fn root(&self) -> Hash {
        let climb = |(hash, index): (Hash, u64), sibling: &Hash| {
            (if index % 2 == 0 { pair(&hash, sibling) } else { pair(sibling, &hash) }, index / 2)
        };
        self.proof.iter().fold((leaf(self.index, &self.call), self.index), climb).0
    }
}

/// An account's header, as the wrong and the right conversion made it. One that is absent is empty.
pub struct CorrectedHeader {
    /// The account's id.
    pub account: String,
    /// What the chain got.
    pub wrong: Vec<u8>,
    /// What it should have got.
    pub right: Vec<u8>,
}

impl CorrectedHeader {
    /// Those in the text of a call that `correction prepare` wrote.
    pub fn all_in(call: &str) -> Vec<Self> {
        let call: serde_json::Value = serde_json::from_str(call).unwrap_or_default();
        let records = call["correct"]["records"].as_array().into_iter().flatten();
        Vec::from_iter(records.filter(|record| record["key"].is_null()).filter_map(|record| {
            let bytes =
                |name: &str| record[name].as_str().and_then(|it| hex::decode(it).ok()).unwrap_or_default();
            Some(Self {
                account: record["account"].as_str()?.to_owned(),
                wrong: bytes("wrong"),
                right: bytes("right"),
            })
        }))
    }
}

/// The text of a call that `correction prepare` wrote, with a mark on each record that `is_written`, by its account
/// and sub-key. The module then merges that record, whatever its bytes. Blocks depend on the exact result.
pub fn with_marks<E>(
    call: &str,
    is_written: impl Fn(&str, Option<&[u8]>) -> Result<bool, E>,
) -> Result<Cow<'_, str>, E> {
    #[derive(Deserialize)]
    struct Call<'a> {
        #[serde(borrow)]
        correct: Records<'a>,
    }
    #[derive(Deserialize)]
    struct Records<'a> {
        #[serde(borrow)]
        records: Vec<&'a RawValue>,
    }
    #[derive(Deserialize)]
    struct Name {
        account: String,
        key: Option<Key>,
        #[serde(default)]
        written: bool,
    }
    #[derive(Deserialize)]
    struct Key(#[serde(with = "hex")] Vec<u8>);

    let Ok(Call { correct }) = serde_json::from_str(call) else { return Ok(call.into()) };
    let (mut records, mut has_changed) = (Vec::new(), false);
    for text in correct.records.into_iter().map(RawValue::get) {
        records.push(match (serde_json::from_str(text), text.strip_suffix('}')) {
            (Ok(Name { account, key, written: false }), Some(open))
                if is_written(&account, key.as_ref().map(|key| &key.0[..]))? =>
            {
                has_changed = true;
                format!(r#"{open},"written":true}}"#)
            }
            _ => text.to_owned(),
        });
    }
    Ok(if has_changed { call_of(&records).into() } else { call.into() })
}

/// The text of a call with these records.
pub fn call_of(records: &[String]) -> String {
    format!(r#"{{"correct":{{"records":[{}]}}}}"#, records.join(","))
}

/// How far the latest correction has come.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Correcting {
    /// What was authorized.
    pub terms: Correction,
    /// The first call that has not run.
    pub next: u64,
    /// The later ones that have. No two calls touch one record, so their order is free.
    pub ahead: BTreeSet<u64>,
    /// Whether the operators have stopped it. Authorizing it again lets it go on.
    pub is_stopped: bool,
    /// The call that failed last. Nothing more runs until the code changes, or it is authorized again.
    pub failure: Option<CorrectionFailure>,
}

/// A call of a correction that failed, and so has not run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct CorrectionFailure {
    /// Its place among the calls.
    pub index: u64,
    /// The code that it failed under.
    pub code_hash: Hash,
    /// Why.
    pub reason: String,
}

impl Correcting {
    /// The calls that have run.
    pub fn done(&self) -> u64 {
        self.next + self.ahead.len() as u64
    }

    /// Whether all have.
    pub fn is_finished(&self) -> bool {
        self.next == self.terms.calls
    }

    /// Whether more may run without a motion.
    pub fn is_running(&self) -> bool {
        !self.is_finished() && !self.is_stopped
    }

    /// Whether another correction, or another layout, may follow: all calls have run, or none has and none will.
    pub fn is_settled(&self) -> bool {
        self.is_finished() || self.is_stopped && self.done() == 0
    }

    /// Names it and its progress. The next correction of its migration has this in its root, and so fits only
    /// the records that this one has left.
    pub fn mark(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-correction-follows", &self.terms.root.0, &self.done().to_be_bytes()])
    }

    /// Whether this call has run.
    pub fn has_run(&self, index: u64) -> bool {
        index < self.next || self.ahead.contains(&index)
    }
}

/// Hashes calls in order, for their root and their proofs.
#[derive(Default)]
pub struct Leaves(Vec<Hash>);

impl Leaves {
    /// Adds the next call.
    pub fn push(&mut self, call: &str) {
        self.0.push(leaf(self.0.len() as u64, call));
    }

    /// The tree over them.
    pub fn finish(self) -> CallTree {
        let above = |level: &Vec<Hash>| {
            let parent = |two: &[Hash]| pair(&two[0], two.get(1).unwrap_or(&Hash::default()));
            (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
        };
        CallTree { calls: self.0.len() as u64, levels: std::iter::successors(Some(self.0), above).collect() }
    }
}

/// A Merkle tree, leaves first. A missing sibling counts as zero.
pub struct CallTree {
    levels: Vec<Vec<Hash>>,
    calls: u64,
}

impl CallTree {
    /// The number of calls.
    pub fn calls(&self) -> u64 {
        self.calls
    }

    /// Puts the [mark](Correcting::mark) of an earlier correction beside the root, so that it ends every proof.
    pub fn following(mut self, mark: Option<Hash>) -> Self {
        if let (Some(mark), Some(top)) = (mark.filter(|_| self.calls > 0), self.levels.last_mut()) {
            let root = pair(&top[0], &mark);
            top.push(mark);
            self.levels.push(vec![root]);
        }
        self
    }

    /// Its root, which is zero if there is no call.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// Call number `index`, with its proof.
    pub fn prove(&self, index: u64, call: String) -> CorrectionCall {
        let below_root = self.levels.iter().take(self.levels.len() - 1).enumerate();
        let sibling = |(height, level): (usize, &Vec<Hash>)| {
            level.get((index as usize >> height) ^ 1).copied().unwrap_or_default()
        };
        CorrectionCall { index, call, proof: below_root.map(sibling).collect() }
    }
}

fn leaf(index: u64, call: &str) -> Hash {
    Hash::of_parts(&[b"stepwise-correction-call", &index.to_be_bytes(), call.as_bytes()])
}

fn pair(left: &Hash, right: &Hash) -> Hash {
    Hash::of_parts(&[b"stepwise-correction-pair", &left.0, &right.0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_added_once_and_changes_no_other_byte() {
        let call = |marks: [&str; 3]| {
            let records = [r#""account":"\u00e9""#, r#""account":"é","key":"0a""#, r#""account":"b""#];
            call_of(&Vec::from_iter(records.iter().zip(marks).map(|(it, mark)| format!("{{{it}{mark}}}"))))
        };
        let marked = |call: &str| {
            let is_written =
                |account: &str, key: Option<&[u8]>| Ok::<_, ()>(account == "b" || key == Some(&[10]));
            with_marks(call, is_written).unwrap().into_owned()
        };
        let mark = r#","written":true"#;
        assert_eq!(marked(&call(["", "", mark])), call(["", mark, mark]));
        assert_eq!(marked("no call"), "no call");
    }

    #[test]
    fn a_proof_holds_for_its_own_call_and_place_only() {
        for (count, mark) in (1..=9).flat_map(|count| [(count, None), (count, Some(Hash([7; 32])))]) {
            let mut leaves = Leaves::default();
            (0..count).for_each(|_| leaves.push("same"));
            let tree = leaves.finish().following(mark);
            assert_eq!(tree.calls(), count);
            for index in 0..count {
                let proven = tree.prove(index, "same".to_owned());
                assert_eq!(proven.root(), tree.root());
                assert!(mark.is_none() || proven.proof.last() == mark.as_ref());
                assert_ne!(CorrectionCall { index: index + 16, ..proven.clone() }.root(), tree.root());
                assert_ne!(CorrectionCall { call: "other".to_owned(), ..proven }.root(), tree.root());
            }
        }
    }
}
