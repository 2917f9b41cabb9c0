use super::*;
use crate::{Answer, Standing, Standing::*};
use std::time::Duration;
use stepwise_trust::{Occasion, Recovery, VoteKind::*};
use stepwise_types::{Genesis, Header, Params};

const SIGHT: Sight = Sight { certified: 20, notarized: 20, reach: 15, shown: 0, shown_final: 0 };

fn keys(index: u8) -> Keys {
    Keys::from_seed([index; 32])
}

fn identity(index: u8) -> PublicKey {
    keys(index).identity.public()
}

/// Seven validators, so five make a quorum.
fn founders() -> Committee {
    let (ledger_root, code_hash, members, operators) = Default::default();
    let validators = (0..7).map(|index| keys(index).validator()).collect();
    let params = Params::for_devnet(Duration::from_secs(6), 1);
    Committee::new(&Genesis {
        ledger_root,
        code_hash,
        members,
        operators,
        validators,
        params,
        member_keys: Vec::new(),
        held_calls: Default::default(),
        payment_ids: None,
    })
    .unwrap()
}

fn epoch_after(term: &Committee, last: Height) -> Committee {
    let validators = Vec::from_iter((0..7).map(|index| keys(index).validator()));
    term.of_epoch(term.term().epoch + 1, last + 1, &validators).unwrap()
}

fn branch_after(term: &Committee, name: u8) -> Committee {
    let last: Header = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let recovery = Recovery {
        chain_id: term.chain_id(),
        epoch: term.term().epoch,
        number: term.term().recoveries + 1,
        last: Header { height: 5, ..last },
        kept: Vec::new(),
        may_lose_payments: true,
        occasion: Some(Occasion {
            runs: Hash([name; 32]),
            follows: vec![term.id()],
            time_ms: 0,
            is_bound: true,
        }),
    };
    term.recovered(&recovery).unwrap()
}

fn mark(term: &Committee, voted: u64, finalized: u64) -> Option<Mark> {
    Some(Mark::new(Past::In(Place { voted, finalized, ..Place::start(term) }), 0))
}

/// Validator 0, with a witness that takes every write.
impl Signer {
    fn started(mark: Option<Mark>, term: &Committee, recorded: Recorded) -> Self {
        let mut signer = Self::new(keys(0), term.chain_id());
        signer.found(mark);
        signer.sit(term, recorded);
        signer
    }

    fn sit(&mut self, term: &Committee, recorded: Recorded) {
        self.enter(term, Recorded { term: term.term().number(), ..recorded }, false);
        self.caught_up();
        self.settle();
    }

    fn store(&mut self) {
        if let Some(write) = self.next_write(|| [9; 16]) {
            self.written(write);
        }
    }

    fn settle(&mut self) {
        self.review(&SIGHT, 0);
        self.store();
        self.review(&SIGHT, 0);
        self.stored_gap(self.gap());
    }

    fn hears(&mut self, peers: impl IntoIterator<Item = u8>, standing: Standing, acknowledged: u32) {
        for peer in peers {
            self.answered(identity(peer), Answer { standing, number: 0, acknowledged });
        }
        self.settle();
    }

    fn hears_of_join(&mut self, validator: u8, number: u32) {
        assert!(
            self.hear_of(identity(validator), Join::sign(&self.chain_id, &keys(validator).identity, number))
        );
        self.settle();
    }

    /// The first views above the margin that it may nullify, and notarize.
    fn first_views(&self) -> [Option<u64>; 2] {
        [Nullify, Notarize].map(|kind| (3..100).find(|view| self.allows(kind, *view)))
    }
}

fn confirmed() -> Signer {
    let mut signer = Signer::started(mark(&founders(), 21, 20), &founders(), Recorded::default());
    signer.hears(1..5, Informed, 0);
    signer
}

fn joined() -> Signer {
    let mut signer = Signer::started(None, &founders(), Recorded::default());
    signer.hears(1..6, Informed, 0);
    signer.hears(1..6, Informed, 1);
    signer
}

#[test]
fn a_mark_bounds_the_votes_of_an_empty_disk_once_an_informed_quorum_has_answered() {
    let mut signer = Signer::started(mark(&founders(), 40, 30), &founders(), Recorded::default());
    signer.hears(1..4, Informed, 0);
    signer.hears(4..7, Unmarked, 0);
    assert_eq!(signer.first_views(), [None, None]);
    signer.hears([4], Informed, 0);
    assert_eq!(signer.first_views(), [None, None]);
    assert_eq!((signer.standing(&SIGHT), signer.is_current()), (Behind, false));
    signer.hears([5], Informed, 0);
    assert_eq!((signer.first_views(), signer.is_current()), ([Some(31), Some(41)], true));
}

#[test]
fn a_join_needs_a_quorum_of_informed_others_that_have_stored_its_number() {
    let mut signer = Signer::started(None, &founders(), Recorded::default());
    signer.hears(1..5, Informed, 0);
    signer.hears([5], Behind, 0);
    signer.hears([6], Joining, 0);
    assert_eq!(signer.joins.number(&identity(0)), 0);
    signer.hears([5], Informed, 0);
    signer.hears(1..5, Informed, 1);
    assert_eq!((signer.joins.number(&identity(0)), signer.standing(&SIGHT)), (1, Unmarked));
    signer.hears([5], Informed, 1);
    assert_eq!((signer.first_views(), signer.standing(&SIGHT)), ([Some(23); 2], Joining));
    assert_eq!([21, 22].map(|view| signer.is_intact(&founders(), view, view)), [false, true]);
}

#[test]
fn a_higher_join_number_voids_an_answer_and_the_own_mark_unless_it_is_forged() {
    let mut signer = Signer::started(mark(&founders(), 21, 20), &founders(), Recorded::default());
    signer.hears_of_join(1, 1);
    signer.hears(1..5, Informed, 0);
    assert_eq!(signer.first_views(), [None, None]);
    assert!(!signer.hear_of(identity(0), Join::sign(&signer.chain_id, &keys(6).identity, 1)));
    assert!(!signer.hear_of(identity(0), Join::sign(&Hash::default(), &keys(0).identity, 1)));
    signer.hears([5], Informed, 0);
    assert_eq!(signer.first_views(), [Some(21), Some(23)]);
    signer.hears_of_join(0, 1);
    assert_eq!((signer.first_views(), signer.standing(&SIGHT)), ([None, None], Unmarked));
}

#[test]
fn a_join_is_acknowledged_only_once_the_witness_has_it() {
    let mut signer = confirmed();
    signer.hear_of(identity(1), Join::sign(&signer.chain_id, &keys(1).identity, 4));
    assert_eq!(signer.answer(&identity(1), &SIGHT).acknowledged, 0);
    signer.store();
    assert_eq!(signer.answer(&identity(1), &SIGHT).acknowledged, 4);
}

#[test]
fn a_mark_holds_only_in_its_own_term_and_those_that_descend_from_it() {
    let first = founders();
    let (second, branch, rival) = (epoch_after(&first, 9), branch_after(&first, 1), branch_after(&first, 2));
    let terms = [first, second, branch.clone(), branch_after(&branch, 3), rival];
    let holds = terms.each_ref().map(|own| {
        let holds =
            |term| Signer::started(mark(own, 5, 4), term, Recorded::default()).standing(&SIGHT) > Unmarked;
        terms.each_ref().map(|term| u8::from(holds(term)))
    });
    assert_eq!(holds, [[1, 1, 1, 1, 1], [0, 1, 1, 1, 1], [0, 0, 1, 1, 0], [0, 0, 0, 1, 0], [0, 0, 0, 0, 1]]);
}

#[test]
fn a_new_mark_does_not_hold_in_an_epoch_that_may_have_begun_before_it() {
    for (last, standing) in [(SIGHT.reach, Unmarked), (SIGHT.reach + 1, Informed)] {
        let mut signer = joined();
        signer.sit(&epoch_after(&founders(), last), Recorded::default());
        assert_eq!((signer.standing(&SIGHT), signer.is_current()), (standing, standing == Informed));
    }
}

#[test]
fn a_mark_of_a_later_epoch_is_kept_and_its_old_disk_does_not_serve() {
    let later = mark(&epoch_after(&founders(), 9), 5, 4);
    let mut signer = Signer::started(later.clone(), &founders(), Recorded::default());
    signer.hears(1..7, Informed, 9);
    assert_eq!(signer.custody.claimed().map(|it| it.past), later.map(|it| it.past));
    assert_eq!((signer.first_views(), signer.is_current()), ([None, None], false));
}

#[test]
fn a_word_is_taken_only_for_a_home_that_has_voted_and_lacks_no_known_vote() {
    let home = Recorded { complete_from: Some(3), voted: 21, finalized: 20, ..Recorded::default() };
    let first_views = |held: Option<Mark>, recorded: &Recorded| {
        let vouched = Mark { is_vouched: true, ..held.unwrap_or(Mark::new(Past::Unknown, 0)) };
        let mut signer = Signer::started(Some(vouched), &founders(), recorded.clone());
        signer.hears(1..6, Informed, 0);
        signer.first_views()
    };
    assert_eq!(first_views(None, &home), [Some(21), Some(23)]);
    assert_eq!(first_views(None, &Recorded::default()), [None, None]);
    assert_eq!(first_views(None, &Recorded { complete_from: Some(30), ..home.clone() }), [Some(30); 2]);
    assert_eq!(first_views(mark(&founders(), 21, 21), &home), [Some(22), Some(23)]);
    assert_eq!(first_views(mark(&epoch_after(&founders(), 9), 1, 0), &home), [None, None]);
}

#[test]
fn a_nullify_that_the_library_repeats_without_a_sync_passes_only_once_it_is_witnessed() {
    let mut signer = confirmed();
    signer.unreachable("it is down".into());
    assert!(!signer.pass(Nullify, 21));
    signer.found(None);
    assert!(!signer.pass(Nullify, 21) && !signer.owes_nullify(21, false));
    signer.store();
    assert!(signer.owes_nullify(21, false) && signer.pass(Nullify, 21) && signer.has_stored_votes());
    assert!(signer.pass(Nullify, 22) && !signer.has_stored_votes());
}

#[test]
fn a_vote_is_never_released_after_another_process_has_written() {
    let mut signer = confirmed();
    assert!(signer.pass(Notarize, 23));
    signer.found(mark(&founders(), 23, 22));
    signer.found(None);
    signer.settle();
    assert_eq!((signer.trouble(), signer.has_stored_votes()), (Some(&Trouble::Superseded), false));
    assert_eq!((signer.first_views(), signer.standing(&SIGHT)), ([None, None], Unmarked));
}

#[test]
fn after_a_testimony_earlier_answers_allow_no_vote_to_finalize() {
    let mut signer = confirmed();
    signer.testify();
    signer.hears(1..4, Informed, 0);
    assert!(signer.allows(Notarize, 23) && !signer.allows(Finalize, 23));
    signer.hears([5], Informed, 0);
    assert!(signer.allows(Finalize, 23));
}

#[test]
fn a_word_for_a_restored_home_that_has_joined_and_voted_keeps_its_floor() {
    let image = Recorded { complete_from: Some(3), voted: 7, finalized: 6, ..Recorded::default() };
    let mut signer = Signer::started(None, &founders(), image);
    signer.hears(1..6, Informed, 0);
    signer.hears(1..6, Informed, 1);
    assert!(signer.pass(Nullify, 23));

    let word = Mark { is_vouched: true, ..Mark::new(Past::Unknown, 0) };
    let mut rebooted = Signer::started(Some(word), &founders(), signer.sitting().recorded.clone());
    rebooted.hears(1..6, Informed, 1);
    assert_eq!(rebooted.first_views(), [Some(23), Some(24)]);
    assert!(!rebooted.is_intact(&founders(), 6, 6));
}

fn vouched_for(recorded: Recorded) -> Signer {
    Signer::started(Some(Mark { is_vouched: true, ..Mark::new(Past::Unknown, 0) }), &founders(), recorded)
}

#[test]
fn a_home_that_lacks_votes_casts_none_before_its_disk_says_so() {
    for (mut signer, gap) in [(joined(), 22), (confirmed(), 20)] {
        signer.stored_gap(gap - 1);
        assert_eq!((signer.gap(), signer.first_views()), (gap, [None, None]));
        signer.stored_gap(gap);
        assert!(signer.allows(Notarize, 23));
    }
}

#[test]
fn a_word_frees_a_joiner_to_vote_but_does_not_make_its_record_intact() {
    let image = Recorded { complete_from: Some(3), voted: 7, finalized: 6, ..Recorded::default() };
    let mut signer = Signer::started(None, &founders(), image);
    signer.hears(1..6, Informed, 0);
    signer.hears(1..6, Informed, 1);
    let mut freed = vouched_for(signer.sitting().recorded.clone());
    freed.hears(1..6, Informed, 1);
    assert!(freed.allows(Nullify, 21));
    assert_eq!([21, 22].map(|view| freed.is_intact(&founders(), 6, view)), [false, true]);
}

#[test]
fn certificates_that_a_home_only_heard_do_not_cover_a_vote_to_finalize_that_a_peer_shows() {
    for (shown_final, standing) in [(6, Informed), (19, Unmarked)] {
        let mut signer =
            vouched_for(Recorded { complete_from: Some(3), voted: 21, finalized: 6, ..Recorded::default() });
        signer.hears(1..7, Unmarked, 0);
        signer.review(&Sight { shown: 19, shown_final, ..SIGHT }, 0);
        assert_eq!(signer.standing(&SIGHT), standing);
    }
}

#[test]
fn an_old_home_leaves_alone_a_mark_of_a_branch_that_it_does_not_know() {
    let mut old = Signer::new(keys(0), founders().chain_id());
    old.found(mark(&branch_after(&founders(), 1), 5, 4));
    old.enter(&founders(), Recorded::default(), false);
    old.review(&SIGHT, 0);
    assert!(old.next_write(|| [9; 16]).is_none(), "an old home takes its successor's mark");
    assert!(old.reach(&branch_after(&founders(), 1)).is_some() && old.next_write(|| [9; 16]).is_some());
}

#[test]
fn a_process_whose_witness_reboots_before_its_first_write_has_no_mark() {
    let mut signer = Signer::new(keys(0), founders().chain_id());
    signer.found(mark(&founders(), 5, 4));
    signer.next_write(|| [1; 16]).unwrap();
    signer.refused();
    assert!(signer.trouble().is_none() && signer.next_write(|| [2; 16]).is_none());
}

#[test]
fn an_old_home_that_joins_an_abandoned_quorum_keeps_the_live_mark() {
    let live = mark(&branch_after(&founders(), 1), 5, 4);
    let mut old = Signer::started(live.clone(), &founders(), Recorded::default());
    old.set_unreleased(Some("no operator has said anything".into()));
    assert_eq!(old.awaited_release(), None);
    old.hears(1..6, Informed, 0);
    old.hears(1..6, Informed, 1);
    assert!(!old.stand_by(&founders(), 30, true, 0));
    assert_eq!((old.custody.wanted(), old.joins.number(&identity(0))), (live.as_ref(), 0));
    assert!(old.awaited_release().unwrap().contains("another branch"));
    old.set_unreleased(None);
    (0..2).for_each(|_| old.settle());
    assert_eq!(old.standing(&SIGHT), Joining);
}

#[test]
fn only_a_mark_in_a_term_attests_it_and_only_a_quorum_meets_a_challenge() {
    let (first, branch) = (founders(), branch_after(&founders(), 1));
    let challenge = stepwise_trust::Challenge { term: first.id(), nonce: Hash([1; 32]) };
    let attest = |mark| Signer::started(mark, &first, Recorded::default()).attest(&challenge);
    assert_eq!([attest(None), attest(mark(&branch, 9, 9))], [None, None]);
    let own = attest(mark(&first, 9, 9)).unwrap();
    let with = |others: [u8; 4]| {
        Vec::from_iter(others.map(|it| challenge.attest(&keys(it).identity)).into_iter().chain([own.clone()]))
    };
    assert!(challenge.is_met(&first, &with([1, 2, 3, 4])));
    assert!(!challenge.is_met(&branch, &with([1, 2, 3, 4])));
    assert!(!challenge.is_met(&first, &with([1, 2, 3, 3])) && !challenge.is_met(&first, &with([1, 2, 3, 7])));
    let later = stepwise_trust::Challenge { nonce: Hash([2; 32]), ..challenge };
    assert!(!later.is_met(&first, &with([1, 2, 3, 4])));
}

#[test]
fn a_word_waits_for_all_answers_or_over_f_informed_ones_and_outlasts_a_restart_and_an_epoch() {
    let recorded = Recorded { complete_from: Some(3), voted: 20, finalized: 20, ..Recorded::default() };
    let vouched = || {
        let word = Mark { is_vouched: true, ..Mark::new(Past::Unknown, 0) };
        let made = Signer::started(Some(word), &founders(), recorded.clone()).custody.claimed().cloned();
        Signer::started(made, &founders(), recorded.clone())
    };
    for (informed, unmarked, standing) in
        [(1..3, 3..6, Joining), (1..4, 4..4, Informed), (1..1, 1..7, Informed)]
    {
        let mut signer = vouched();
        signer.hears(informed, Informed, 0);
        signer.hears(unmarked, Unmarked, 0);
        assert_eq!(signer.standing(&SIGHT), standing);
    }
    let (epoch, branch) = (epoch_after(&founders(), 30), branch_after(&founders(), 1));
    for (term, is_named, standing) in
        [(&epoch, false, Joining), (&branch, false, Joining), (&branch, true, Informed)]
    {
        let mut signer = vouched();
        signer.enter(term, Recorded { term: term.term().number(), ..Recorded::default() }, is_named);
        signer.settle();
        assert_eq!(signer.standing(&SIGHT), standing);
    }
}
