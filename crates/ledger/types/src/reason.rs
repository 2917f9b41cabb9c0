//! The node's own reasons for a failure that a block records.
//!
//! From protocol 2 on, receipts and state hold a reason's code and values, so rewording one forks nothing.
//! A module's own message is its output, and is stored as it is. It never has a control character, which is
//! what marks a code.

use crate::limits::MAX_ERROR_BYTES;
use std::fmt::{Display, Write};

const MARK: char = '\u{1}';

macro_rules! reasons {
    ($($name:ident = $words:literal,)*) => {
        /// A reason. Its name is its code, and so is protocol.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Reason {
            $(#[doc = $words] $name,)*
        }

        const WORDS: &[(&str, &str)] = &[$((stringify!($name), $words),)*];
    };
}

// Protocol 1 hashes the words of the reasons that it has, and the tests' pinned blocks hold them to that. To
// reword one, first give `in_first_words` a copy.
reasons! {
    NoMigration = "no migration is open",
    NothingPending = "no upgrade is pending",
    LockedIn = "the upgrade was locked in at height {}",
    LightBlock = "the block weight must be at least {}, which is four steps",
    UnusableMember = "{} is not a usable key, or is an operator's or a validator's",
    ManyKeys = "a member may have at most {} keys",
    Pending = "an upgrade at height {} is pending",
    OtherReplaced = "the upgrade replaces module {}, but the chain runs {}",
    OlderLayout = "layout {} is older than the current {}",
    MigrationOpen = "the layout cannot change while a migration is open",
    ShortNotice = "the notice is {} blocks, so the earliest height was {}",
    ZeroCeiling = "a ceiling must be above zero; pause the sweep instead",
    NoCode = "the code was not uploaded in time",
    NotReady = "{} validators were ready, of {} needed",
    ChangePending = "a change at height {} is pending",
    OlderProtocol = "protocol {} is not newer than the current {}",
    BadBlockTime = "the block time must be from {} to {} ms",
    SameBlockTime = "the block time is {} ms already",
    BadCapacity = "with blocks of {} ms, the capacity must be from {} to {} transfers a second",
    CutsNotice = "shorter blocks would cut the notice of the change at height {}, so they must start after it",
    NotOnRoster = "{} is not on the roster",
    UnusableNewcomer = "validator {} has another's vote key, or too long an address",
    SmallRoster = "a network needs at least 4 validators and 2 operators",
    NewcomerNotReady = "the new validator {} was not ready",
    Unconfirmed = "it was ready, but has yet to confirm that",
    OtherMigration = "the latest migration was not enacted at height {}",
    OtherCode = "the correction is for module {}, which does not run",
    NoCorrection = "no correction is under way",
    CorrectionOpen = "a correction is unfinished, with {} of {} calls run: finish it first, or stop it if none has run",
    LayoutPending = "a change of layout is pending for height {}, and would cut the correction short",
    CorrectionHeld = "a correction runs under the hold, and must be finished or stopped before any call runs",
    NotProvisional = "no upgrade is provisional",
    OtherProvisional = "the provisional upgrade was enacted at height {}",
    OtherReturn = "a return must name code {} and layout {}",
    ReturnPending = "a return is pending for height {}: cancel it first",
    SameLayout = "only a change of layout can be provisional; to undo a change of rules, propose the earlier module again",
    Uncorrectable = "only a final or confirmed upgrade can be corrected",
    NotHeld = "no such hold is in force",
    AllHeld = "all calls are held, so lift that hold instead",
    TooManyHolds = "at most {} kinds of call can be held, each named in up to {} bytes",
    Trapped = "the runtime trapped: {}",
    OutOfGas = "the runtime ran out of gas",
    InOldHoldings = "old holdings: {}",
    InConvert = "convert: {}",
    InNewHoldings = "new holdings: {}",
    InRevert = "revert: {}",
    RevertedHoldings = "the old layout cannot hold the record's money",
    NoRoundTrip = "the inverse does not give back the old record",
    ChangedByReturn = "a return would change a record that it writes",
    Provisional = "the upgrade is provisional, and this call cannot run until the operators confirm it: {}",
    InCells = "cells: {}",
    UnfitCell = "a record has over 8 cells, or one that fits none of the layout's registers in kind, length of key or kind of record",
    CarriedCells = "the record's cells change in a register that is carried on, or that starts empty",
    UnfitGift = "only a header may give, up to 8 times, from a bucket of plain money, to a pot that the layout adds and under a key of its length",
    UnbalancedGift = "the gifts are not what the conversion takes from the item's holdings",
    UnfitRequest = "a request fits none of the layout's registers in kind or length of key",
    UnneededGuard = "a guard names the sum {}, which is not in NEEDS",
    ManyGuards = "a call may set guards and take from pots at most {} times",
    Incomplete = "the code needs the register {}, which was still being built",
    InBegin = "begin: {}",
    InStep = "step: {}",
    InFinish = "finish: {}",
    ItemHoldings = "the conversion changes the item's holdings",
    OtherOwner = "the conversion changes the account's owner, and the module does not declare that",
    AccountHoldings = "the conversion changes the account's holdings of {} {}",
    ManyUnsettled = "more than {} holdings differ between old and new entries",
    SameKey = "the conversion gives two entries the same key",
    SameKeyAt = "the conversion gives two entries the same key, {}",
    DeepStack = "the call stack is too deep",
    Unreachable = "unreachable code was reached",
    Division = "invalid division",
    IndirectCall = "invalid indirect call",
    OutsideMemory = "memory access out of bounds",
    NoLedger = "this entry point cannot use the ledger",
    LongBody = "a body may have at most {} bytes",
    LongAccount = "an account id may have at most {} bytes",
    LongKey = "a sub-key may have at most {} bytes",
    AccountNotText = "an account id must be UTF-8",
    HeaderDeleted = "a header cannot be deleted",
    NoHeader = "an entry needs its account's header",
    ManyReads = "a call may make at most {} reads",
    ManyWrites = "a call may make at most {} writes",
    ManyHoldings = "an item may report at most {} holdings",
    LargeHoldings = "holdings pass 2^128-1",
    MalformedPlaces = "malformed places",
    LongInput = "an input may have at most {} bytes",
    MalformedHoldings = "malformed holdings",
    EarlyEntries = "the beginning of a fold gives only an accumulator",
    Creates = "the call would create {}, and does not declare it",
    Destroys = "the call would destroy {}, and does not declare it",
    Unlisted = "the call would change the details of {} by another amount than their sums",
    OffRate = "the call would not keep to the rate of {}",
    UnreadableHoldings = "the holdings of a written item cannot be read: {}",
}

impl Reason {
    /// The code, with a value for each `{}` of its words. The last value may itself be a reason.
    pub fn with(self, values: &[&dyn Display]) -> String {
        let mut text = format!("{MARK}{}", WORDS[self as usize].0);
        values.iter().for_each(|value| write!(text, "{MARK}{value}").expect("writing to memory cannot fail"));
        text
    }
}

impl From<Reason> for String {
    fn from(reason: Reason) -> Self {
        reason.with(&[])
    }
}

/// A stored reason, for people. Any text but a code stays as it is.
pub fn in_words(reason: String) -> String {
    let Some(coded) = reason.strip_prefix(MARK) else { return reason };
    let (code, values) = coded.split_once(MARK).unwrap_or((coded, ""));
    let Some((_, words)) = WORDS.iter().find(|(name, _)| *name == code) else { return code.to_owned() };
    let mut values = values.splitn(words.matches("{}").count(), MARK);
    let fill = |part| [part, in_words(values.next().unwrap_or_default().to_owned())];
    words.split("{}").map(str::to_owned).flat_map(fill).collect()
}

/// A reason as protocol 1 stores it.
pub(crate) fn in_first_words(reason: String) -> String {
    let mut text = in_words(reason);
    text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
    text
}

/// A text for people in `most` bytes. A longer one ends in `…`, after a whole word unless that would lose half of it.
pub fn shortened(text: &str, most: usize) -> String {
    if text.len() <= most {
        return text.to_owned();
    }
    let end = text.floor_char_boundary(most.saturating_sub(" …".len()));
    let space = text[..text.ceil_char_boundary(end + 1)].rfind(' ').filter(|space| *space >= end / 2);
    format!("{} …", &text[..space.unwrap_or(end)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_objection_ends_after_a_whole_word() {
        for word in ["a", "größer", "balance"] {
            for shift in 0..9 {
                let finding = "x".repeat(shift) + &format!(" {word}").repeat(200);
                let text = crate::governance::Readiness::objection(finding);
                assert!(text.len() <= MAX_ERROR_BYTES && text.ends_with(&format!(" {word} …")), "{text}");
            }
        }
        assert_eq!(shortened("a äääääääää", 13), "a äää …");
        assert_eq!(shortened("it fits", 7), "it fits");
    }

    #[test]
    fn a_code_holds_no_words_and_reads_as_them() {
        let coded = Reason::ShortNotice.with(&[&5, &12]);
        assert_eq!(coded, "\u{1}ShortNotice\u{1}5\u{1}12");
        assert_eq!(in_words(coded), "the notice is 5 blocks, so the earliest height was 12");
        assert_eq!(in_words(Reason::NoMigration.into()), "no migration is open");
        assert_eq!(in_words("a module's {} words".to_owned()), "a module's {} words");
    }
}
