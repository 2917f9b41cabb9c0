//! The versions of the node's own rules, and all that differs between them.

use crate::{Hash, reason};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, io, sync::LazyLock};
use utoipa::ToSchema;

/// What one protocol version decides. Code asks for a rule by name, and never compares versions.
#[derive(Debug, PartialEq, Eq, BorshSerialize)]
pub struct Rules {
    /// The version's number.
    pub version: u32,
    /// Its fingerprint, in hex. It is written out, so that a later version's new field cannot change it.
    #[borsh(skip)]
    fingerprint: &'static str,
    /// What nodes store and serve. It changes no block, so it is no part of the fingerprint.
    #[borsh(skip)]
    pub formats: Formats,
    /// A motion can change the validators and the operators.
    pub changes_roster: bool,
    /// The node's own reasons are stored and hashed as codes, and not in words.
    pub coded_reasons: bool,
    /// A decision voids only the open motions on its own subject, and not all of them.
    pub concurrent_motions: bool,
    /// A motion can hold calls back.
    pub holds_calls: bool,
    /// A motion can authorize the calls that correct a conversion.
    pub corrects_conversions: bool,
    /// A call fails if it changes an asset's total without declaring that, in a module that describes its buckets.
    pub checks_totals: bool,
    /// A module may read its block's height and time.
    pub shows_block: bool,
    /// The most that a block's transactions take when encoded.
    pub max_transactions_bytes: usize,
    /// The weight of checking a transaction's signature, looking up its id and writing its receipt, until calls weigh honestly.
    pub transaction_weight: u64,
    /// A block may be stamped before its parent, when a quorum's clocks show the parent's stamp to be in the future.
    pub stamps_return: bool,
    /// What a block's sweep may weigh before it takes weight from calls, in quarters of the block weight.
    pub allowance_quarters: u64,
    /// The same in a fold, where a unit of weight takes longer.
    pub fold_allowance_quarters: u64,
    /// Whether the sweep has the allowances above. They are safe only if every validator stages.
    pub chunk_has_own_allowance: bool,
    /// A large account's turn may weigh a whole step even in the middle of one, so it can be staged.
    pub turns_are_whole: bool,
    /// No correction replaces one that is part done or repeats an earlier one, and no layout changes over an
    /// unfinished one. No call gets past the hold under which one runs.
    pub guards_corrections: bool,
    /// A large account that a signed call waits for is converted before those that were only asked for.
    pub ranks_demands: bool,
    /// A repair reaches a parked large account while the sweep is paused.
    pub repairs_in_pause: bool,
    /// No number of open or decided motions outgrows a record: the first are stored in parts, the others forgotten.
    pub bounds_open_motions: bool,
    /// A cancellation names the change that it withdraws.
    pub names_cancelled_change: bool,
    /// Adding a member voids the older motions to remove it.
    pub orders_members: bool,
    /// Only a module that describes its buckets is enacted, so that every call's totals are checked.
    pub requires_buckets: bool,
    /// Shortly before a change of roster locks in, those who were ready for it must say so again.
    pub dates_readiness: bool,
    /// In a migration only new code gets the short notice of a repair.
    pub keeps_full_notice: bool,
    /// The totals of the released `marrow-v1` are checked too, though it does not describe its buckets.
    pub checks_first_module: bool,
    /// Once a migration has lasted as long as its ceiling on items should make it, only old items count against that.
    pub overtakes_new_items: bool,
    /// After an accepted loss, every approval and report of readiness in a block signs the new branch.
    pub binds_branch: bool,
    /// A rejoining validator of 0.7.0 counts only peers that have a mark. Later releases always do.
    pub requires_marks: bool,
    /// An upgrade can be provisional, and motions can return from it or confirm it.
    pub returns: bool,
    /// Until an upgrade locks in, a validator's objection replaces its report, and nothing replaces the objection.
    pub objections_count: bool,
    /// An overdue cursor skips the new items in front of it, so that no two ceilings keep a migration from ending.
    pub skips_new_items: bool,
    /// A fold begins with a job for each of its largest accounts.
    pub giants_go_first: bool,
    /// A motion can change the block time.
    pub changes_block_time: bool,
    /// A transaction may be signed in the format that lives for more than 100 blocks.
    pub has_long_lives: bool,
    /// A layout may declare indexes, sums and pots, which the node maintains.
    pub keeps_registers: bool,
    /// A block may run the calls that an index schedules by time.
    pub runs_due_calls: bool,
    /// A conversion may change an asset for another at a declared rate.
    pub converts_at_rate: bool,
    /// A block's header commits to its calls' changes of money.
    pub commits_postings: bool,
    /// A member may add and revoke the keys that sign for it.
    pub has_signing_keys: bool,
    /// In a migration, the ceiling that was decided last binds, whether it came alone or with an upgrade.
    pub binds_latest_ceiling: bool,
    /// A block's weight must fit four steps of the size that they will have after the open migration.
    pub fits_later_steps: bool,
    /// While an upgrade is provisional, a call fails if a return would change the owner or an exported value of a
    /// record that it writes.
    pub returns_to_owner: bool,
    /// A long-lived transaction also weighs the outcome that the state keeps for it.
    pub weighs_outcomes: bool,
    /// After a repair, the sweep retries parked items before it works on large accounts.
    pub retries_first: bool,
    /// The state lists each module that an upgrade replaces, so that a trial can tell a rollback from new code.
    pub lists_past_code: bool,
    /// The state lists each account that a call gives to another member.
    pub lists_changes_of_owner: bool,
    /// Voters demand the nonce's tag for good after any accepted loss, also one that 0.5.0 or 0.6.0 signed.
    pub tags_after_any_loss: bool,
    /// A validator that has reported ready for a change of validators may still object, until that locks in.
    pub roster_objections: bool,
    /// A chain on an earlier protocol schedules this one by itself, once every validator has it.
    pub raises_itself: bool,
    /// A transaction runs once, whatever start it is signed with.
    pub has_one_payment_identity: bool,
    /// A decision on an operators' call voids the open ones that parse to the same call.
    pub voids_twin_calls: bool,
    /// Members' calls are held under a module whose totals cannot be checked.
    pub holds_unchecked_modules: bool,
    /// A motion to upgrade names the module that it replaces.
    pub names_replaced_module: bool,
    /// A conversion that changes an owner parks the item, or is listed in the state if its author declared that.
    pub checks_owners: bool,
    /// The state keeps the hashes of some earlier headers, so that any run of old blocks can be proven.
    pub links_headers: bool,
    /// While a correction is prepared or runs, the state lists the records that calls write.
    pub lists_writes_in_correction: bool,
    /// Validators sign a nonce under their marks, so a node that catches up takes no upstream node's word for that.
    pub attests_terms: bool,
    /// A motion can change the capacity from a height.
    pub changes_capacity: bool,
    /// A block names the position at which its sweep ends, and adopting that takes from the block weight.
    pub ends_chunks_at_keys: bool,
    /// Whether new indexes and sums are stored whole after the last item, and not merged from runs of conversions' cells.
    pub builds_registers_whole: bool,
    /// Of the large accounts that only queries wait for, the first and the last that was asked for take turns, and not all.
    pub alternates_demands: bool,
    /// A block may hold calls of envelopes, and the state keeps the records of their payment ids.
    pub has_envelopes: bool,
    /// Calls weigh what they cost, with their signatures, pages and reads from the disk, and a block holds its capacity at most.
    pub weighs_honestly: bool,
    /// A read weighs the disk only if its own part of the ledger may be there, and cells weigh no more pages than they have.
    pub prices_cached_cells: bool,
    /// Every number in a motion has a bound, a block always holds 20 transfers, and a chunk a whole step.
    pub bounds_motions: bool,
    /// A block's sweep rewrites a bounded number of bytes.
    pub bounds_rewritten_bytes: bool,
    /// The text of an error weighs the memory that nodes keep it in, once in each block.
    pub bounds_failures: bool,
    /// A file's records count their time from its latest, and a record outlasts every repeat that had begun when its time was up.
    /// No block holds a call that a search of 256 starts shows to be a copy of a payment from before protocol 6.
    pub keeps_payment_records: bool,
    /// No change of protocol or block time lands between an upgrade's decision and its height.
    pub keeps_upgrade_terms: bool,
    /// In a fold, a call that writes only an account's header leaves the entries to the sweep, and reading entries from the
    /// disk has a room of its own.
    pub defers_entries: bool,
}

/// What a node keeps as 0.8.0 has it under a protocol, so that it can go back, and so that both give clients one answer.
#[derive(Debug, PartialEq, Eq)]
pub struct Formats {
    /// A successor that is founded under this protocol marks the feed's cursors with its id.
    pub marks_successors: bool,
    /// A cursor of the feed has the hash of the last block that was read.
    pub hashes_cursors: bool,
    /// The history packs its blocks.
    pub packs_blocks: bool,
    /// The store keeps its headers in tiles.
    pub has_tiles: bool,
}

impl Rules {
    /// The form in which a reason is stored and hashed.
    pub fn stored(&self, reason: String) -> String {
        if self.coded_reasons { reason } else { reason::in_first_words(reason) }
    }
}

/// A released row never changes, since stored history replays by it. So a new rule is off in the first row, and
/// the newest row turns it on.
static TABLE: [Rules; 7] =
    [PROTOCOL_1, PROTOCOL_2, PROTOCOL_3, PROTOCOL_4, PROTOCOL_5, PROTOCOL_6, PROTOCOL_7];

/// Released with 0.4.0.
const PROTOCOL_1: Rules = Rules {
    version: 1,
    fingerprint: "0000000000000000000000000000000000000000000000000000000000000000",
    formats: Formats {
        marks_successors: false,
        hashes_cursors: false,
        packs_blocks: false,
        has_tiles: false,
    },
    changes_roster: false,
    coded_reasons: false,
    concurrent_motions: false,
    holds_calls: false,
    corrects_conversions: false,
    checks_totals: false,
    shows_block: false,
    max_transactions_bytes: 28 << 20,
    transaction_weight: 20_000,
    stamps_return: false,
    allowance_quarters: 0,
    fold_allowance_quarters: 0,
    chunk_has_own_allowance: false,
    turns_are_whole: false,
    guards_corrections: false,
    ranks_demands: false,
    repairs_in_pause: false,
    bounds_open_motions: false,
    names_cancelled_change: false,
    orders_members: false,
    requires_buckets: false,
    dates_readiness: false,
    keeps_full_notice: false,
    checks_first_module: false,
    overtakes_new_items: false,
    binds_branch: false,
    requires_marks: false,
    returns: false,
    objections_count: false,
    skips_new_items: false,
    giants_go_first: false,
    changes_block_time: false,
    has_long_lives: false,
    keeps_registers: false,
    runs_due_calls: false,
    converts_at_rate: false,
    commits_postings: false,
    has_signing_keys: false,
    binds_latest_ceiling: false,
    fits_later_steps: false,
    returns_to_owner: false,
    weighs_outcomes: false,
    retries_first: false,
    lists_past_code: false,
    lists_changes_of_owner: false,
    tags_after_any_loss: false,
    roster_objections: false,
    raises_itself: false,
    has_one_payment_identity: false,
    voids_twin_calls: false,
    holds_unchecked_modules: false,
    names_replaced_module: false,
    checks_owners: false,
    links_headers: false,
    lists_writes_in_correction: false,
    attests_terms: false,
    changes_capacity: false,
    ends_chunks_at_keys: false,
    builds_registers_whole: false,
    alternates_demands: false,
    has_envelopes: false,
    weighs_honestly: false,
    prices_cached_cells: false,
    bounds_motions: false,
    bounds_rewritten_bytes: false,
    bounds_failures: false,
    keeps_payment_records: false,
    keeps_upgrade_terms: false,
    defers_entries: false,
};

/// Released with 0.5.0.
const PROTOCOL_2: Rules = Rules {
    version: 2,
    fingerprint: "48501dbb843142ba37dfa2daf10e084d07c5b82ed80c8b2e4183335bb979a0b3",
    changes_roster: true,
    coded_reasons: true,
    concurrent_motions: true,
    holds_calls: true,
    corrects_conversions: true,
    checks_totals: true,
    shows_block: true,
    max_transactions_bytes: 64 << 20,
    transaction_weight: 6_000,
    stamps_return: true,
    allowance_quarters: 4,
    fold_allowance_quarters: 1,
    chunk_has_own_allowance: true,
    turns_are_whole: true,
    ..PROTOCOL_1
};

/// Released with 0.6.0.
const PROTOCOL_3: Rules = Rules {
    version: 3,
    fingerprint: "4c5c93f28581360521a3407548536de874864f377886a466f336dc193e3284dc",
    formats: Formats { marks_successors: true, ..PROTOCOL_2.formats },
    guards_corrections: true,
    ranks_demands: true,
    repairs_in_pause: true,
    bounds_open_motions: true,
    names_cancelled_change: true,
    orders_members: true,
    requires_buckets: true,
    dates_readiness: true,
    keeps_full_notice: true,
    checks_first_module: true,
    overtakes_new_items: true,
    ..PROTOCOL_2
};

/// Released with 0.7.0.
const PROTOCOL_4: Rules = Rules {
    version: 4,
    fingerprint: "9e064d0c3aed7055b16e505d38193f5756f1bde0d2ed9a1e53ac8e6d0025b292",
    formats: Formats { hashes_cursors: true, packs_blocks: true, ..PROTOCOL_3.formats },
    binds_branch: true,
    requires_marks: true,
    returns: true,
    objections_count: true,
    allowance_quarters: 28,
    fold_allowance_quarters: 28,
    skips_new_items: true,
    giants_go_first: true,
    changes_block_time: true,
    has_long_lives: true,
    keeps_registers: true,
    runs_due_calls: true,
    converts_at_rate: true,
    commits_postings: true,
    has_signing_keys: true,
    ..PROTOCOL_3
};

/// Released with 0.8.0.
const PROTOCOL_5: Rules = Rules {
    version: 5,
    fingerprint: "981f930c59bc0dcc6567d9a9e4b0f8b2b0bda196df86b8617e8393c1f1f5a876",
    binds_latest_ceiling: true,
    fits_later_steps: true,
    returns_to_owner: true,
    weighs_outcomes: true,
    retries_first: true,
    lists_past_code: true,
    lists_changes_of_owner: true,
    tags_after_any_loss: true,
    roster_objections: true,
    ..PROTOCOL_4
};

/// Released with 0.9.0.
const PROTOCOL_6: Rules = Rules {
    version: 6,
    fingerprint: "57477085ee061a31ee2924fe76b9e36bb418dea7e3816f0035740ec4e1700126",
    formats: Formats { has_tiles: true, ..PROTOCOL_5.formats },
    raises_itself: true,
    has_one_payment_identity: true,
    voids_twin_calls: true,
    holds_unchecked_modules: true,
    names_replaced_module: true,
    checks_owners: true,
    links_headers: true,
    lists_writes_in_correction: true,
    attests_terms: true,
    changes_capacity: true,
    ends_chunks_at_keys: true,
    builds_registers_whole: true,
    alternates_demands: true,
    has_envelopes: true,
    allowance_quarters: 64,
    fold_allowance_quarters: 64,
    weighs_honestly: true,
    max_transactions_bytes: crate::limits::MAX_TRANSACTIONS_BYTES,
    ..PROTOCOL_5
};

/// Not yet released.
const PROTOCOL_7: Rules = Rules {
    version: 7,
    fingerprint: "b2543df25027b78f98fbc8794c10fcf94a1522c62c7ef7a69c2068e58a88969b",
    prices_cached_cells: true,
    bounds_motions: true,
    bounds_rewritten_bytes: true,
    bounds_failures: true,
    keeps_payment_records: true,
    keeps_upgrade_terms: true,
    defers_entries: true,
    ..PROTOCOL_6
};

/// Names a set of rules. Two builds with different drafts of a version give it different fingerprints, so
/// neither runs the other's blocks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Protocol {
    /// The version's number.
    pub version: u32,
    /// A hash of the version's rules. Zero for version 1.
    pub fingerprint: Hash,
}

/// This binary cannot run the blocks of a protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "stepwise {} lacks {}: install a release that has it; `stepwise upgrade protocol --help` lists them",
    env!("CARGO_PKG_VERSION"),
    .0
)]
pub struct Unsupported(pub Protocol);

impl Protocol {
    /// The protocol of every chain that was founded before versions existed.
    pub const FIRST: Self = Self { version: 1, fingerprint: Hash([0; 32]) };

    /// The protocols that this binary has, oldest first.
    pub fn known() -> &'static [Self] {
        static KNOWN: LazyLock<Vec<Protocol>> = LazyLock::new(|| {
            let name = |rules: &Rules| Protocol {
                version: rules.version,
                fingerprint: rules.fingerprint.parse().expect("it is a hash"),
            };
            TABLE.iter().map(name).collect()
        });
        &KNOWN
    }

    /// The protocol with this version, if this binary has it.
    pub fn numbered(version: u32) -> Option<Self> {
        Self::known().iter().copied().find(|protocol| protocol.version == version)
    }

    /// The protocol with which new chains start.
    pub fn newest() -> Self {
        Self::known()[TABLE.len() - 1]
    }

    /// Its rules, if this binary has them.
    pub fn rules(self) -> Result<&'static Rules, Unsupported> {
        let row = Self::known().iter().position(|known| *known == self);
        row.map(|row| &TABLE[row]).ok_or(Unsupported(self))
    }

    /// Whether this is [`Self::FIRST`].
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }

    /// As the last field of an encoding, the first protocol takes no bytes. So older chains keep their ids.
    pub(crate) fn write_last(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if self.is_first() { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }

    pub(crate) fn read_last(reader: &mut impl io::Read) -> io::Result<Self> {
        let mut rest = Vec::new();
        io::Read::read_to_end(&mut io::Read::take(reader, 4 + 32), &mut rest)?;
        if rest.is_empty() {
            return Ok(Self::FIRST);
        }
        let protocol = Some(borsh::from_slice::<Self>(&rest)?).filter(|protocol| !protocol.is_first());
        protocol.ok_or_else(|| io::Error::other("the first protocol is never written out"))
    }
}

impl Default for Protocol {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "protocol {}", self.version)?;
        if self.is_first() {
            Ok(())
        } else {
            write!(formatter, " ({})", hex::encode(&self.fingerprint.0[..6]))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    /// Each version lists its fields, so that a later one leaves its hash alone.
    fn rules_of_protocol_2(rules: &Rules) -> Vec<u8> {
        let switches = [
            rules.changes_roster,
            rules.coded_reasons,
            rules.concurrent_motions,
            rules.holds_calls,
            rules.corrects_conversions,
            rules.checks_totals,
            rules.shows_block,
            rules.stamps_return,
            rules.chunk_has_own_allowance,
            rules.turns_are_whole,
        ];
        let amounts = (
            rules.max_transactions_bytes,
            rules.transaction_weight,
            rules.allowance_quarters,
            rules.fold_allowance_quarters,
        );
        encode(&(rules.version, switches, amounts))
    }

    #[test]
    fn the_fingerprint_of_protocol_2_is_the_hash_of_its_pinned_rules() {
        let hash = Hash::of_parts(&[b"stepwise-rules-v1", &rules_of_protocol_2(&TABLE[1])]);
        assert_eq!(hash.to_string(), TABLE[1].fingerprint);
        assert_eq!(Protocol::known()[0], Protocol::FIRST);
    }

    #[test]
    fn the_fingerprint_of_protocol_3_is_the_hash_of_its_pinned_rules() {
        let hash = Hash::of_parts(&[b"stepwise-rules-v2", &rules_of_protocol_3(&TABLE[2])]);
        assert_eq!(hash.to_string(), TABLE[2].fingerprint);
    }

    #[test]
    fn the_fingerprint_of_protocol_4_is_the_hash_of_its_pinned_rules() {
        // Later rules are declared after these.
        const PINNED_BYTES: usize = 4 + 4 * 8 + 34;
        let hash = Hash::of_parts(&[b"stepwise-rules-v3", &encode(&TABLE[3])[..PINNED_BYTES]]);
        assert_eq!(hash.to_string(), TABLE[3].fingerprint);
    }

    #[test]
    fn the_fingerprint_of_protocol_5_is_the_hash_of_its_pinned_rules() {
        const PINNED_BYTES: usize = 4 + 4 * 8 + 43;
        let hash = Hash::of_parts(&[b"stepwise-rules-v4", &encode(&TABLE[4])[..PINNED_BYTES]]);
        assert_eq!(hash.to_string(), TABLE[4].fingerprint);
    }

    #[test]
    fn the_fingerprint_of_protocol_6_is_the_hash_of_its_pinned_rules() {
        const PINNED_BYTES: usize = 4 + 4 * 8 + 58;
        let hash = Hash::of_parts(&[b"stepwise-rules-v5", &encode(&TABLE[5])[..PINNED_BYTES]]);
        assert_eq!(hash.to_string(), TABLE[5].fingerprint);
    }

    #[test]
    fn the_newest_fingerprint_leaves_no_rule_out() {
        let hash = Hash::of_parts(&[b"stepwise-rules-v6", &encode(&TABLE[6])]);
        assert_eq!(hash.to_string(), TABLE[6].fingerprint);
    }

    fn rules_of_protocol_3(rules: &Rules) -> Vec<u8> {
        let switches = [
            rules.guards_corrections,
            rules.ranks_demands,
            rules.repairs_in_pause,
            rules.bounds_open_motions,
            rules.names_cancelled_change,
            rules.orders_members,
            rules.requires_buckets,
            rules.dates_readiness,
            rules.keeps_full_notice,
            rules.checks_first_module,
            rules.overtakes_new_items,
        ];
        [rules_of_protocol_2(rules), encode(&switches)].concat()
    }
}
