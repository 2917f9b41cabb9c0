//! Statements, past balances and the search for a payment, which a node with an index of postings answers.

use super::{Amount, FinalCall};
use crate::{Hash, Height, PublicKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The most calls in one page of a statement or a search.
pub const MAX_STATEMENT_CALLS: usize = 1000;

/// The parameters of `GET /v1/statement`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StatementRequest {
    /// The account's id.
    pub account: String,
    /// The period's first height, its first day in UTC, or the RFC 3339 timestamp at which it begins.
    #[param(example = "2027-01-31")]
    pub from: String,
    /// Its last height, its last day, or the timestamp before which it ends. The default is the latest block.
    pub to: Option<String>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most calls to give. The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<usize>,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}

/// The parameters of `GET /v1/balance`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BalanceRequest {
    /// The account's id.
    pub account: String,
    /// The end of this block or this day in UTC, or just before this RFC 3339 timestamp. The default is the latest block.
    pub at: Option<String>,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}

/// The parameters of `GET /v1/payments`. It takes either `id` or `reference`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PaymentsRequest {
    /// A call's id.
    pub id: Option<Hash>,
    /// One of its references.
    pub reference: Option<String>,
    /// Where the search begins, as in a statement. The default is block 1.
    pub from: Option<String>,
    /// Where it ends. The default is the latest block.
    pub to: Option<String>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most calls to give. The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<usize>,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}

/// What all of an account's records hold in one bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The currency or other asset.
    pub asset: String,
    /// The state that the money is in.
    pub bucket: String,
    /// How much.
    pub amount: Amount,
}

/// An account after one block. It is the answer of `GET /v1/balance`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    /// The account's id.
    pub account: String,
    /// The block.
    pub height: Height,
    /// Its hash.
    pub block_hash: Hash,
    /// By asset and bucket. A bucket that is not listed holds nothing.
    pub balances: Vec<Balance>,
    /// The member that owns the account now. A snapshot's balances name it only if they are narrowed to that member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<crate::PublicKey>,
}

/// A page of the calls of a period, in the order in which they ran. It is the answer of `GET /v1/payments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeriodCalls {
    /// The period's first block.
    pub from: Height,
    /// Its last block, which is `from` - 1 if it has none.
    pub to: Height,
    /// The calls.
    pub calls: Vec<FinalCall>,
    /// The `after` of the next page, or null on the last. Any page may be empty.
    pub next: Option<String>,
    /// The member whose certificate has narrowed a search. It then says nothing of calls that do not concern that member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<PublicKey>,
}

/// The answer of `GET /v1/statement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The account's id.
    pub account: String,
    /// Its balances before the period, on every page. A bucket is left out if it is empty at both ends.
    pub opening: Vec<Balance>,
    /// The same buckets after the period.
    pub closing: Vec<Balance>,
    /// The calls that changed its money, each with the postings of this account alone.
    #[serde(flatten)]
    pub page: PeriodCalls,
}

impl Balances {
    /// Takes amounts by asset and bucket.
    pub fn new(
        account: &str,
        height: Height,
        block_hash: Hash,
        totals: impl IntoIterator<Item = ((String, String), u128)>,
    ) -> Self {
        let balances = totals.into_iter().map(|((asset, bucket), amount)| Balance {
            asset,
            bucket,
            amount: Amount(amount),
        });
        Self { owner: None, account: account.to_owned(), height, block_hash, balances: balances.collect() }
    }
}
