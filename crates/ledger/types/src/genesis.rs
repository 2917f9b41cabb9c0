//! The document that founds a chain.

use crate::{Hash, Header, MemberKeys, Protocol, PublicKey, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fmt,
    io::{self, Read},
    time::Duration,
};
use utoipa::ToSchema;

/// Everything that fixes height 0, apart from the accounts and code that it names by hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The root of the first accounts.
    pub ledger_root: Hash,
    /// The first runtime.
    pub code_hash: Hash,
    /// The members, which may send transactions.
    pub members: Vec<PublicKey>,
    /// The keys that govern. Empty in a genesis folder that no network has adopted.
    pub operators: Vec<PublicKey>,
    /// The nodes that vote. Empty in a genesis folder that no network has adopted.
    pub validators: Vec<Validator>,
    /// Timing and limits.
    pub params: Params,
    /// The keys of those members that changed them on the chain before this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_keys: Vec<MemberKeys>,
    /// The calls that the operators of the chain before this one held. They wait here too, until a motion lifts that.
    #[serde(default, skip_serializing_if = "Held::is_empty")]
    pub held_calls: Held,
    /// A hash of the records of payment ids that it takes over from the chain before this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_ids: Option<Hash>,
}

/// Empty fields at the end take no bytes, so older chains keep their ids.
impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            ledger_root,
            code_hash,
            members,
            operators,
            validators,
            params,
            member_keys,
            held_calls,
            payment_ids,
        } = self;
        borsh::to_writer(&mut *writer, &(ledger_root, code_hash, members, operators, validators, params))?;
        if params.cached_bytes.is_some() {
            return borsh::to_writer(writer, &(member_keys, held_calls, payment_ids, params.cached_bytes));
        }
        if let Some(payment_ids) = payment_ids {
            return borsh::to_writer(writer, &(member_keys, held_calls, payment_ids));
        }
        match (member_keys.is_empty(), held_calls.is_empty()) {
            (true, true) => Ok(()),
            (false, true) => borsh::to_writer(writer, member_keys),
            (_, false) => borsh::to_writer(writer, &(member_keys, held_calls)),
        }
    }
}

fn ends_in_empty_field() -> io::Error {
    io::Error::other("an empty field at the end is never written out")
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (ledger_root, code_hash, members, operators, validators, mut params): (_, _, _, _, _, Params) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (mut rest, mut member_keys, mut held_calls) = (Vec::new(), Vec::new(), Held::default());
        let mut payment_ids = None;
        if reader.read_to_end(&mut rest)? > 0 {
            let mut rest = &rest[..];
            member_keys = BorshDeserialize::deserialize(&mut rest)?;
            if !rest.is_empty() {
                let mut last = rest;
                held_calls = BorshDeserialize::deserialize(&mut last)?;
                match last.len() {
                    0 => {}
                    32 => payment_ids = Some(borsh::from_slice(last)?),
                    _ => {
                        (payment_ids, params.cached_bytes) = borsh::from_slice(last)?;
                        params.cached_bytes.ok_or_else(ends_in_empty_field)?;
                    }
                }
            }
            let has_later = payment_ids.is_some() || params.cached_bytes.is_some();
            if !has_later && held_calls.is_empty() && (member_keys.is_empty() || !rest.is_empty()) {
                return Err(ends_in_empty_field());
            }
        }
        Ok(Self {
            ledger_root,
            code_hash,
            members,
            operators,
            validators,
            params,
            member_keys,
            held_calls,
            payment_ids,
        })
    }
}

/// The members' calls that a chain keeps out of its blocks from the start.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Held {
    /// Every call is held.
    pub all: bool,
    /// The kinds that are held.
    pub kinds: BTreeSet<String>,
}

impl Held {
    /// Whether no call is held.
    pub fn is_empty(&self) -> bool {
        !self.all && self.kinds.is_empty()
    }

    /// Also holds what `other` does.
    pub fn add(&mut self, other: Self) {
        self.all |= other.all;
        self.kinds.extend(other.kinds);
    }
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.all {
            true => f.write_str("all calls")?,
            false => write!(f, "calls of the kinds {:?}", Vec::from_iter(&self.kinds))?,
        }
        f.write_str(", until the operators pass `stepwise upgrade lift`")
    }
}

/// A validator's public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// Authenticates its connections and its readiness reports.
    pub identity: PublicKey,
    /// The BLS key that signs its votes.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub vote_key: Vec<u8>,
    /// Shows that it holds the private half of `vote_key`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub possession: Vec<u8>,
}

/// A chain's timing and limits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Params {
    /// The least time between two blocks.
    pub block_time_ms: u64,
    /// The wall time that a validator may spend on one block.
    pub budget_ms: u64,
    /// The first limit on a block's weight. A standard transfer weighs 100,000.
    pub block_weight: u64,
    /// The weight of one sweep step.
    pub step_weight: u64,
    /// The least number of blocks from an authorization to its enactment.
    pub notice_blocks: u64,
    /// The same for code that keeps the layout while a migration is open.
    pub repair_notice_blocks: u64,
    /// An upgrade is locked in, or lapses, this many blocks before its height.
    pub lead_blocks: u64,
    /// Has no effect but on the chain id. It sets a chain apart from one whose snapshot it was founded on.
    pub epoch_blocks: u64,
    /// The protocol of the first block. Absent for protocol 1.
    #[serde(default, skip_serializing_if = "Protocol::is_first")]
    #[borsh(serialize_with = "Protocol::write_last", deserialize_with = "Protocol::read_last")]
    pub protocol: Protocol,
    /// For tests: a smaller page cache than the minimum machine's, so that a small ledger weighs as a large one does.
    // The genesis document encodes it last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub cached_bytes: Option<u64>,
}

/// A minimum machine's page cache holds all headers, and so many bytes of everything else.
const CACHED_BYTES: u64 = 4 << 30;

/// Why a genesis document cannot found a network.
#[derive(Debug, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(String);

impl Genesis {
    /// The id that every signature on this chain covers.
    pub fn chain_id(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-genesis-v1", &encode(self)])
    }

    /// Checks that a network can run on this document. The consensus crate checks the vote keys.
    pub fn check(&self) -> Result<(), GenesisError> {
        let fail = |reason: &str| Err(GenesisError(reason.to_owned()));
        if self.validators.len() < 4 {
            return fail("a network needs at least 4 validators");
        }
        if self.operators.len() < 2 {
            return fail("a network needs at least 2 operators, so that no single key governs");
        }
        let identities = self.validators.iter().map(|validator| &validator.identity);
        let mut seen = BTreeSet::new();
        for key in identities.chain(&self.operators).chain(&self.members) {
            if !key.is_sound() {
                return fail(&format!("{key} is not a usable Ed25519 key"));
            }
            if !seen.insert(key) {
                return fail(&format!("{key} is listed twice"));
            }
        }
        let params = &self.params;
        let rules = params.protocol.rules().map_err(|lack| GenesisError(lack.to_string()))?;
        if !self.member_keys.is_empty() && !rules.has_signing_keys {
            return fail(&format!(
                "members have changed their keys, which {} does not know",
                params.protocol
            ));
        }
        if !self.held_calls.is_empty() && !rules.holds_calls {
            return fail(&format!("calls are held, which {} does not know", params.protocol));
        }
        if self.payment_ids.is_some() && !rules.has_envelopes {
            return fail(&format!("members have used payment ids, which {} does not know", params.protocol));
        }
        if params.cached_bytes.is_some_and(|bytes| bytes >= CACHED_BYTES || !rules.prices_cached_cells) {
            return fail("`cached_bytes` must be under 4 GiB, and needs protocol 7");
        }
        if let Some(unsound) = self.member_keys.iter().find(|it| !it.are_sound()) {
            return fail(&format!("the member {} has too many keys, or an unusable one", unsound.member));
        }
        if params.budget_ms == 0 || params.budget_ms > params.block_time_ms {
            return fail("the budget must be above zero and at most the block time");
        }
        if params.step_weight == 0 || params.step_weight > params.block_weight / 4 {
            return fail("the step weight must be above zero and at most a quarter of the block weight");
        }
        if params.lead_blocks == 0
            || params.lead_blocks >= params.notice_blocks.min(params.repair_notice_blocks)
        {
            return fail("the lead must be above zero and shorter than both notices");
        }
        if rules.bounds_motions { params.check_bounds().map_err(GenesisError) } else { Ok(()) }
    }

    /// The same for a chain that is yet to be founded, whose numbers keep to their bounds under any protocol.
    pub fn check_new(&self) -> Result<(), GenesisError> {
        self.check()?;
        self.params.check_bounds().map_err(GenesisError)
    }
}

impl Params {
    /// Settings for validators with `cores` cores, and the short notices that suit a test network.
    pub fn for_devnet(block_time: Duration, cores: u64) -> Self {
        let block_time_ms = block_time.as_millis() as u64;
        let budget_ms = block_time_ms / 3;
        let budget_ns = budget_ms * 1_000_000;
        Self {
            block_time_ms,
            budget_ms,
            block_weight: budget_ns * cores,
            step_weight: crate::capacity::step_weight(budget_ns * cores, 2_000_000_000 * cores),
            notice_blocks: 5,
            repair_notice_blocks: 3,
            lead_blocks: 2,
            epoch_blocks: 1 << 40,
            protocol: Protocol::newest(),
            cached_bytes: None,
        }
    }

    /// These terms for a chain that takes over after the block `last` of another. Its id is then new even if
    /// accounts, keys and terms are the same, so that nothing signed for the old chain is valid on it.
    pub fn succeeding(self, last: &Header) -> Self {
        // JSON readers keep 53 bits.
        let epoch_blocks = last.hash().0[..6].iter().fold(1, |mark, byte| mark << 8 | u64::from(*byte));
        Self { epoch_blocks, ..self }
    }

    /// Whether these are terms that [`Params::succeeding`] gave.
    pub fn is_successor(&self) -> bool {
        self.epoch_blocks >> 48 == 1
    }

    /// These terms for a network that adopts the genesis folder whose document is `folder`.
    pub fn adopting(self, folder: &Genesis) -> Self {
        Self { epoch_blocks: folder.params.epoch_blocks, ..self }
    }

    /// The bytes besides the headers that every validator keeps cached.
    pub fn cached_bytes(&self) -> u64 {
        self.cached_bytes.unwrap_or(CACHED_BYTES)
    }

    /// The least time between two blocks.
    pub fn block_time(&self) -> Duration {
        Duration::from_millis(self.block_time_ms)
    }

    /// The wall time that a validator may spend on one block.
    pub fn budget(&self) -> Duration {
        Duration::from_millis(self.budget_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_has_4_gib_unless_the_document_says_otherwise() {
        let params = Params::for_devnet(Duration::from_secs(6), 2);
        assert_eq!(params.cached_bytes(), 4 << 30);
        let mut ids = BTreeSet::new();
        for (payment_ids, cached_bytes) in [None, Some(Hash([3; 32]))]
            .into_iter()
            .flat_map(|ids| [None, Some(0), Some(9)].map(|it| (ids, it)))
        {
            let genesis = Genesis {
                ledger_root: Hash([1; 32]),
                code_hash: Hash([2; 32]),
                members: Vec::new(),
                operators: Vec::new(),
                validators: Vec::new(),
                params: Params { cached_bytes, ..params },
                member_keys: Vec::new(),
                held_calls: Held::default(),
                payment_ids,
            };
            assert_eq!(borsh::from_slice::<Genesis>(&encode(&genesis)).unwrap(), genesis);
            assert!(ids.insert(genesis.chain_id()));
        }
    }
}
