//! The signer of one process. It outlives the terms, and has a sitting in the present one.

mod rejoin;
#[cfg(test)]
mod tests;
mod votes;

use crate::{
    Join, Joins, Keys, Mark, Past, Place, Recorded, Trouble, Write, answers::Answers, custody::Custody,
};
use stepwise_trust::Committee;
use stepwise_types::{Hash, Height, PublicKey};

/// Join numbers follow the clock up to here, which leaves room to count on whatever a clock says.
const LAST_DATED_NUMBER: u64 = 0xf000_0000;

const OTHER_BRANCH: &str = "its witness holds a mark of another branch than the one that its peers are on. If a \
    recovery gave up the peers' branch, stop them and this node. If it gave up the mark's, run `stepwise node release \
    --last-witness-is-gone` here";

/// What consensus has seen of the present term.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sight {
    /// The highest view with a certificate.
    pub certified: u64,
    /// The highest view with a certificate for a block.
    pub notarized: u64,
    /// The greatest height that such a block can have.
    pub reach: Height,
    /// The highest view in which a peer has shown a signature of this key.
    pub shown: u64,
    /// The highest in which that was a vote to finalize.
    pub shown_final: u64,
}

/// Decides what one key may sign. Events go in, and permissions and writes for the witness come out.
pub struct Signer {
    keys: Keys,
    identity: PublicKey,
    chain_id: Hash,
    custody: Custody,
    joins: Joins,
    /// Whether a quorum has shown this process all that was final when it started.
    is_current: bool,
    unreleased: Option<String>,
    defers_word: bool,
    /// See [`crate::Witness::recall`].
    recalled: Option<Place>,
    /// The latest term that the node has named.
    known: Option<Committee>,
    sitting: Option<Sitting>,
}

/// The signer's part in one term.
struct Sitting {
    committee: Committee,
    /// With the votes of this run.
    recorded: Recorded,
    /// The gap as the disk has it. No vote may make the home look complete before it has the whole.
    stored_gap: u64,
    answers: Answers,
    entry: Entry,
    /// The join number that a quorum has yet to acknowledge.
    joining: Option<u32>,
    /// Blocks get votes above this view, once a quorum has answered.
    bound: Option<u64>,
    activity: Activity,
    /// Whether it has testified to a recovery, and no quorum has answered since.
    has_testified: bool,
    testimonies: u32,
    /// The last view that the library has asked to nullify, and the last that went to the witness or out.
    asked_nullify: u64,
    noted_nullify: u64,
    sent_nullify: u64,
    /// The highest view that this run has voted to finalize.
    finalized: u64,
}

/// How a process came to a term.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    /// An earlier run may have been in it.
    Started,
    /// It was current in an earlier term, and its mark holds for this one.
    Continued,
    /// The term's recovery names it, so it has held the key since before the term existed.
    Named,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    CatchingUp,
    Voting,
    Stopped,
}

/// Whether a mark is of a branch that does not lead to the term.
fn is_foreign(mark: Option<&Mark>, term: Option<&Committee>) -> bool {
    let Some(Mark { past: Past::In(place), .. }) = mark else { return false };
    place.branch.is_some() && !term.is_some_and(|term| term.descends_from(place.branch))
}

impl Signer {
    /// A signer that has yet to read its witness.
    pub fn new(keys: Keys, chain_id: Hash) -> Self {
        let (identity, custody, joins) = (keys.identity.public(), Custody::default(), Joins::default());
        let (is_current, unreleased, defers_word, recalled, known, sitting) = Default::default();
        Self {
            keys,
            identity,
            chain_id,
            custody,
            joins,
            is_current,
            unreleased,
            defers_word,
            recalled,
            known,
            sitting,
        }
    }

    /// Notes what the witness holds.
    pub fn found(&mut self, mark: Option<Mark>) {
        let joins = mark.as_ref().map(|mark| mark.joins.clone()).unwrap_or_default();
        self.custody.found(mark);
        joins.0.into_iter().for_each(|(validator, join)| self.raise(validator, join));
    }

    /// Notes the answer of [`crate::Witness::unreleased`].
    pub fn set_unreleased(&mut self, remedy: Option<String>) {
        self.unreleased = remedy;
    }

    /// The remedy, if that answer keeps a recovery or a join from giving this validator a mark.
    pub fn awaited_release(&self) -> Option<String> {
        let Sitting { committee, entry, .. } = self.sitting.as_ref()?;
        if *entry == Entry::Named && self.place_of(self.custody.wanted(), committee).is_none() {
            return self.unreleased.clone();
        }
        (self.guards_mark(committee) && self.has_informed_quorum(0)).then(|| OTHER_BRANCH.to_owned())
    }

    /// The same for a key that has no seat in `committee`.
    pub fn awaited_release_to_stand_by(&self, committee: &Committee) -> Option<String> {
        self.guards_mark(committee).then(|| OTHER_BRANCH.to_owned())
    }

    /// Whether the mark holds votes on another branch than the committee's. Only an operator knows which is live.
    fn guards_mark(&self, committee: &Committee) -> bool {
        self.unreleased.is_some() && is_foreign(self.custody.wanted(), Some(committee))
    }

    /// The write that the witness is to make next. No earlier one may have had the `token`.
    pub fn next_write(&mut self, token: impl FnOnce() -> [u8; 16]) -> Option<Write> {
        if self.finds_foreign_mark() {
            self.custody.leave_alone();
        }
        self.custody.next_write(|mark| Mark { token: token(), joins: self.joins.clone(), ..mark })
    }

    /// Whether the mark is of a branch that this home does not know. To claim it would only stop the home that does.
    fn finds_foreign_mark(&self) -> bool {
        is_foreign(self.custody.untouched(), self.known.as_ref())
    }

    /// Notes that the node has reached a term. If the mark is only now claimed, it gives the revision of that write.
    pub fn reach(&mut self, committee: &Committee) -> Option<u64> {
        let was_foreign = self.finds_foreign_mark();
        self.known = Some(committee.clone());
        (was_foreign && !self.finds_foreign_mark()).then(|| self.touch())
    }

    /// Notes that the witness has made a write.
    pub fn written(&mut self, write: Write) {
        self.custody.written(write);
    }

    /// Notes [`crate::WitnessError::Lost`].
    pub fn refused(&mut self) {
        self.custody.refused();
    }

    /// Notes that the witness does not answer.
    pub fn unreachable(&mut self, reason: String) {
        self.custody.unreachable(reason);
    }

    /// Why the witness stores nothing.
    pub fn trouble(&self) -> Option<&Trouble> {
        self.custody.trouble()
    }

    /// Asks for a write, which shows that no other process has the mark. [`Self::has_stored`] takes the result.
    pub fn touch(&mut self) -> u64 {
        self.custody.touch()
    }

    /// Whether the witness has made that write.
    pub fn has_stored(&self, revision: u64) -> bool {
        self.custody.is_usable() && self.custody.has_stored(revision)
    }

    /// Whether the witness has every vote that was signed. None may leave the process before.
    pub fn has_stored_votes(&self) -> bool {
        self.custody.has_stored_votes()
    }

    /// The join numbers that it knows.
    pub fn joins(&self) -> &Joins {
        &self.joins
    }

    /// The join number of its own mark.
    pub fn number(&self) -> u32 {
        self.custody.wanted().map_or(0, |mark| mark.number)
    }

    /// Notes a join that a peer has sent. `false` means that it is forged.
    pub fn hear_of(&mut self, validator: PublicKey, join: Join) -> bool {
        if join.number > self.joins.number(&validator) && !join.is_signed(&self.chain_id, &validator) {
            return false;
        }
        self.raise(validator, join);
        true
    }

    fn raise(&mut self, validator: PublicKey, join: Join) {
        if self.joins.raise(validator, join) {
            self.custody.touch();
        }
    }

    /// Voids all earlier marks. The clock also puts the number above those that nobody remembers after a disaster.
    fn take_number(&mut self, now_ms: u64) -> u32 {
        let dated = (now_ms / 1000).min(LAST_DATED_NUMBER) as u32;
        let number = dated.max(self.joins.number(&self.identity).saturating_add(1));
        self.raise(self.identity, Join::sign(&self.chain_id, &self.keys.identity, number));
        number
    }

    /// What a mark shows of a term, unless it is void.
    fn place_of(&self, mark: Option<&Mark>, committee: &Committee) -> Option<Place> {
        mark.filter(|mark| mark.number >= self.joins.number(&self.identity))?.past.place_in(committee)
    }

    /// The mark's place in the present term, once the witness holds one there.
    fn place(&self) -> Option<Place> {
        let (committee, claimed) = (&self.sitting.as_ref()?.committee, self.custody.claimed()?);
        let is_here = claimed.past == Past::In(self.place_of(Some(claimed), committee)?);
        self.place_of(self.custody.wanted(), committee).filter(|_| is_here)
    }

    /// Prepares a key that has no seat in `committee` for the epoch after block `last`, and says whether its witness
    /// holds a mark for that. `is_open` means that a quorum has told this run that the block is not notarized.
    pub fn stand_by(&mut self, committee: &Committee, last: Height, is_open: bool, now_ms: u64) -> bool {
        self.reach(committee);
        let holds = |place: Option<Place>| place.is_some_and(|place| place.horizon < last);
        if is_open && self.custody.is_usable() && !self.guards_mark(committee) {
            self.is_current = true;
            if !holds(self.place_of(self.custody.wanted(), committee)) {
                let place = Place { horizon: last.saturating_sub(1), ..Place::start(committee) };
                let number = self.take_number(now_ms);
                self.custody.want(Past::In(place), number);
            }
        }
        holds(self.place_of(self.custody.claimed(), committee))
    }

    /// Enters a term, and leaves any other. `is_named` means that its recovery names this process.
    pub fn enter(&mut self, committee: &Committee, mut recorded: Recorded, is_named: bool) {
        assert!(committee.has(&self.identity) && recorded.term == committee.term().number());
        self.reach(committee);
        let joins = std::mem::take(&mut recorded.joins);
        joins.0.into_iter().for_each(|(validator, join)| self.raise(validator, join));
        let has_place = self.place_of(self.custody.wanted(), committee).is_some();
        if has_place {
            self.joins.0.retain(|validator, _| committee.has(validator));
        }
        self.is_current &= has_place;
        self.sitting = Some(Sitting {
            committee: committee.clone(),
            answers: Answers::default(),
            entry: match (self.is_current, is_named) {
                (true, _) => Entry::Continued,
                (false, true) => Entry::Named,
                (false, false) => Entry::Started,
            },
            joining: None,
            bound: None,
            activity: Activity::CatchingUp,
            has_testified: false,
            testimonies: 0,
            asked_nullify: recorded.nullified,
            noted_nullify: 0,
            sent_nullify: 0,
            finalized: 0,
            stored_gap: recorded.gap,
            recorded,
        });
    }

    /// Whether this is the term that it entered last.
    pub fn is_in(&self, committee: &Committee) -> bool {
        self.sitting.as_ref().is_some_and(|sitting| sitting.committee.id() == committee.id())
    }

    fn sitting(&self) -> &Sitting {
        self.sitting.as_ref().expect("a term has been entered")
    }

    fn sitting_mut(&mut self) -> &mut Sitting {
        self.sitting.as_mut().expect("a term has been entered")
    }
}
