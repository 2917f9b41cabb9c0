use super::*;
use crate::Cut;

fn block(parent: &Header, time_ms: u64) -> Arc<Block> {
    let header = Header { height: parent.height + 1, parent: parent.hash(), time_ms, ..parent.clone() };
    Arc::new(Block { header, body: Default::default() })
}

fn first() -> Header {
    BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

fn at(height: Height) -> Option<Header> {
    Some(Header { height, ..first() })
}

/// Five of seven validators, of which the first three are intact.
fn testimonies() -> Vec<Testimony> {
    let testimony = |index| Testimony {
        identity: Some(PublicKey([index; 32])),
        run: Hash([index; 32]),
        validators: 7,
        operators: vec![operator().public()],
        notice_blocks: 3,
        last: Some(first()),
        is_stopped: true,
        is_intact: index < 3,
        join: Some(1),
        ..Testimony::default()
    };
    (0..5).map(testimony).collect()
}

fn operator() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

fn vote(word: &mut Testimony, view: u64, blocks: &[Arc<Block>]) {
    (word.view, word.held_view, word.blocks) = (view, view, blocks.to_vec());
}

fn draft(words: &[Testimony]) -> RecoveryFile {
    Ending::of(words).unwrap().draft().unwrap()
}

fn weigh(word: &Testimony, file: &RecoveryFile) -> Result<(), Objection> {
    word.weigh(&file.signed.recovery, file.basis().unwrap())
}

#[test]
fn a_draft_keeps_the_branch_of_the_highest_vote_and_says_when_payments_may_be_lost() {
    let mut words = testimonies();
    let [earlier, later] = [1, 2].map(|time_ms| block(&first(), time_ms));
    vote(&mut words[0], 8, &[earlier.clone(), block(&earlier.header, 3)]);
    vote(&mut words[1], 9, std::slice::from_ref(&later));
    let recovery = draft(&words).signed.recovery;
    assert_eq!((recovery.kept, recovery.may_lose_payments), (vec![later.header.hash()], false));
    words[2].is_intact = false;
    words.push(words[1].clone());
    assert_eq!(draft(&words).loss().unwrap().to_string(), "payments may be lost from block 1 on");
    words[3].known_height = 5;
    let loss = draft(&words).loss().unwrap().to_string();
    assert_eq!(loss, "blocks 2 to 5 are lost, and payments may be lost from block 1 on");
}

#[test]
fn a_draft_runs_no_transaction_of_a_block_that_a_rival_may_have_replaced() {
    let kept = |change: fn(&mut [Testimony])| {
        let (mut words, mut paying) = (testimonies(), block(&first(), 1));
        let transaction = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        Arc::make_mut(&mut paying).body.transactions.push(transaction);
        words[..2].iter_mut().for_each(|word| vote(word, 8, std::slice::from_ref(&paying)));
        words[2].is_intact = false;
        change(&mut words);
        let file = draft(&words);
        assert!(words.iter().all(|word| weigh(word, &file).is_ok()));
        (file.blocks.len(), file.loss().is_some())
    };
    assert_eq!(kept(|_| ()), (0, true));
    assert_eq!(kept(|words| words[4].final_view = 9), (0, true));
    assert_eq!(kept(|words| words[4].final_view = 8), (1, true));
    assert_eq!(kept(|words| (words[4].held_view, words[4].blocks) = (8, words[0].blocks.clone())), (1, true));
    assert_eq!(kept(|words| words[2].is_intact = true), (1, false));
}

#[test]
fn a_doubt_that_waiting_may_clear_up_says_so() {
    let mut words = testimonies();
    words[4].is_failing = true;
    assert_eq!(Ending::of(&words).unwrap().advice(), None);
    words[0].is_intact = false;
    assert!(Ending::of(&words).unwrap().advice().unwrap().contains("Wait"));
    words[4].is_failing = false;
    assert_eq!(Ending::of(&words).unwrap().advice(), None);
}

#[test]
fn no_draft_lacks_a_quorum_that_has_stopped_on_one_block() {
    let refusal = |spoil: fn(&mut Testimony)| {
        let mut words = testimonies();
        spoil(&mut words[4]);
        Ending::of(&words).and_then(|ending| ending.draft()).unwrap_err().to_string()
    };
    assert!(refusal(|it| it.last = at(1)).starts_with("1 validators hold"));
    assert!(refusal(|it| it.identity = None).starts_with("4 validators hold"));
    assert!(refusal(|it| it.is_stopped = false).ends_with("has stopped"));
    assert!(refusal(|it| it.last = Some(Header { weight: 1, ..first() })).contains("different chains"));
    assert!(refusal(|it| it.join = None).contains("0.7.0"));
    assert!(refusal(|it| it.validators = 1).contains("one of them lies"));
    assert!(refusal(|it| it.last = None).contains("still fetching"));
}

#[test]
fn any_sign_of_a_missing_final_block_is_a_loss_that_its_witness_accepts_once_it_is_signed() {
    let loss = |spoil: fn(&mut Testimony)| {
        let mut words = testimonies();
        let unaware = draft(&words);
        spoil(&mut words[4]);
        let file = draft(&words);
        assert_eq!(weigh(&words[4], &file), Ok(()));
        assert!(!words[4].cuts.is_empty() || matches!(weigh(&words[4], &unaware), Err(Objection::Ahead(_))));
        file.loss().unwrap().to_string()
    };
    assert!(loss(|it| it.known_height = 7).starts_with("blocks 1 to 7 are lost"));
    assert!(loss(|it| it.final_view = 4).ends_with("from block 1 on"));
    assert!(loss(|it| it.cuts.push(Cut { end: 0, recovery: Hash::default() })).ends_with("from block 1 on"));
}

#[test]
fn a_branch_that_may_end_its_epoch_needs_intact_records_of_the_next_roster() {
    let may_lose = |first_height, validators: [u8; 4]| {
        let mut words = testimonies();
        let kept = block(&first(), 1);
        vote(&mut words[0], 8, &[kept]);
        let next = NextRoster { first_height, validators: validators.map(|it| PublicKey([it; 32])).into() };
        words.iter_mut().for_each(|word| word.next_roster = Some(next.clone()));
        draft(&words).loss().is_some()
    };
    assert_eq!(
        [may_lose(2, [2, 3, 4, 9]), may_lose(2, [1, 2, 8, 9]), may_lose(3, [2, 3, 4, 9])],
        [true, false, false]
    );
}

#[test]
fn a_motion_in_a_long_branch_may_have_ended_the_epoch() {
    let may_lose = |length, has_motion: bool| {
        let mut words = testimonies();
        let mut blocks = vec![block(&first(), 1)];
        let messages = has_motion.then(|| stepwise_types::governance::Message::Upload(Vec::new()));
        Arc::make_mut(&mut blocks[0]).body.governance.extend(messages);
        (1..length).for_each(|index| blocks.push(block(&blocks[index - 1].header, 1)));
        vote(&mut words[0], 8, &blocks);
        draft(&words).loss().is_some()
    };
    assert_eq!([may_lose(3, true), may_lose(2, true), may_lose(3, false)], [true, false, false]);
}

#[test]
fn a_vote_since_the_draft_is_an_objection_unless_its_block_is_kept() {
    let mut words = testimonies();
    let kept = block(&first(), 1);
    vote(&mut words[0], 8, std::slice::from_ref(&kept));
    // The block of this vote is lost, so it excuses no other validator's vote in an earlier view.
    words[4].view = 12;
    let file = draft(&words);
    vote(&mut words[1], 9, std::slice::from_ref(&kept));
    assert!(words.iter().all(|word| weigh(word, &file).is_ok()));
    vote(&mut words[1], 10, &[kept.clone(), block(&kept.header, 2)]);
    assert!(matches!(weigh(&words[1], &file), Err(Objection::Ahead(_))));
}

#[test]
fn a_process_that_was_not_heard_needs_an_intact_record() {
    let mut words = testimonies();
    let file = draft(&words);
    words.iter_mut().for_each(|word| word.run = Hash([99; 32]));
    assert_eq!([weigh(&words[0], &file), weigh(&words[4], &file)], [Ok(()), Err(Objection::Unheard)]);
}

#[test]
fn signatures_of_one_draft_do_not_count_for_a_later_one_with_the_same_terms() {
    let mut words = testimonies();
    let mut old = draft(&words);
    old.approve(&operator());
    words[4].view = 5;
    let mut new = draft(&words);
    assert!(new.signed.recovery == old.signed.recovery && !new.merge(old.clone()));
    new.signed = old.signed.clone();
    new.basis.as_mut().unwrap().approvals = old.basis().unwrap().approvals.clone();
    assert_eq!((old.missing(), new.missing()), (0, 1));
}

#[test]
fn only_the_same_processes_draft_the_same_recovery() {
    let mut words = testimonies();
    let first = draft(&words).signed.recovery;
    words.reverse();
    assert_eq!(draft(&words).signed.recovery, first);
    words[0].run = Hash([9; 32]);
    assert_ne!(draft(&words).signed.recovery.hash(), first.hash());
}

#[test]
fn no_draft_hears_a_home_of_another_branch() {
    let cut = |end, name| Cut { end, recovery: Hash([name; 32]) };
    let agrees = |height, cuts: &[Cut]| {
        let mut words = testimonies();
        words.iter_mut().for_each(|word| (word.last, word.cuts) = (at(20), vec![cut(10, 1)]));
        (words[0].last, words[0].cuts) = (at(height), cuts.to_vec());
        Ending::of(&words).is_ok()
    };
    assert!(agrees(10, &[]) && agrees(10, &[cut(10, 2)]) && agrees(15, &[cut(10, 1)]));
    for height in [11, 25] {
        assert!(!agrees(height, &[]) && !agrees(height, &[cut(10, 2)]));
    }
}

#[test]
fn no_two_liars_of_seven_make_a_draft_deny_a_loss() {
    let [sealed, forged] = [1, 2].map(|time_ms| block(&first(), time_ms));
    let mut verdicts = BTreeSet::new();
    // Validators 0 and 1 lie, and any five voted for a final block. Each honest one has its record, or has lost it.
    for voters in (0..1u8 << 7).filter(|voters| voters.count_ones() == 5) {
        for (intact, forges) in (0..1u8 << 7).flat_map(|intact| [(intact, false), (intact, true)]) {
            let word = |index: u8| {
                let (identity, run) = (Some(PublicKey([index; 32])), Hash([index; 32]));
                let is_intact = intact >> index & 1 == 1;
                let mut word = Testimony { identity, run, is_intact, ..TEMPLATE.clone() };
                match index {
                    0 | 1 if forges => vote(&mut word, 9, std::slice::from_ref(&forged)),
                    2.. if is_intact && voters >> index & 1 == 1 => {
                        vote(&mut word, 8, std::slice::from_ref(&sealed))
                    }
                    _ => {}
                }
                word
            };
            let file = draft(&Vec::from_iter((0..7).map(word)));
            assert!(
                file.verdict() != Verdict::NoLoss || file.blocks == [sealed.clone()],
                "{voters:b} {intact:b}"
            );
            verdicts.insert(file.verdict().name());
        }
    }
    assert_eq!(Vec::from_iter(verdicts), ["none", "possible", "unproven"]);
}

static TEMPLATE: std::sync::LazyLock<Testimony> = std::sync::LazyLock::new(|| testimonies().remove(0));

#[test]
fn a_record_is_intact_only_under_the_latest_mark_of_its_key() {
    let verdict = |spoil: fn(&mut Vec<Testimony>)| {
        let mut words = testimonies();
        spoil(&mut words);
        let file = draft(&words);
        assert_eq!(file.signed.recovery.is_bound(), file.loss().is_some());
        file.verdict().name()
    };
    assert_eq!(verdict(|words| words[4].joins = [(PublicKey([0; 32]), 1)].into()), "unproven");
    assert_eq!(verdict(|words| words[4].joins = [(PublicKey([0; 32]), 2)].into()), "possible");
    assert_eq!(verdict(|words| words.push(Testimony { run: Hash([9; 32]), ..words[0].clone() })), "possible");
}

#[test]
fn a_validator_with_no_state_is_heard_and_led_to_the_last_block() {
    let mut words = testimonies();
    words[4] =
        Testimony { last: None, epoch: 1, known_height: 9, knows_later_epoch: true, ..words[4].clone() };
    assert!(Ending::of(&words).unwrap().draft().is_err(), "it has no seat in the epoch that goes on");
    words[4].seats = vec![0, 1];
    let file = draft(&words);
    assert_eq!(words[4].foresee(&file.signed.recovery, file.basis().unwrap()), Ok(()));
    assert_eq!(weigh(&words[4], &file), Err(Objection::Behind(0)));
}

#[test]
fn a_bound_recovery_has_a_flag_that_earlier_releases_refuse() {
    let mut words = testimonies();
    words[0].is_intact = false;
    let recovery = draft(&words).signed.recovery;
    let mut bytes = encode(&recovery);
    let flags = bytes.len() - encode(recovery.occasion.as_ref().unwrap()).len() - 1;
    assert_eq!((bytes[flags], borsh::from_slice(&bytes).ok()), (7, Some(recovery)));
    bytes[flags] = 5;
    assert!(borsh::from_slice::<Recovery>(&bytes[..=flags]).is_err());
}

fn survivors(words: &[Testimony]) -> Vec<Survivor> {
    words.iter().map(|word| Survivor { testimony: Some(word.clone()), ..Survivor::default() }).collect()
}

#[test]
fn a_block_that_a_survivor_voted_for_is_kept_and_only_enough_intact_records_rule_out_more() {
    let mut words = testimonies();
    vote(&mut words[0], 9, &[block(&first(), 1)]);
    let end = |third: &Testimony| {
        Succession::after(&first(), &[], &survivors(&[words[0].clone(), words[1].clone(), third.clone()]))
    };
    let sure = end(&words[2]).unwrap();
    assert_eq!((sure.kept.len(), sure.verdict(), sure.doubts), (1, Verdict::Unproven(0), Vec::new()));
    for third in [&words[3], &words[0]] {
        assert!(end(third).unwrap().doubts[0].starts_with("2 vote records are intact"));
    }
    assert!(end(&Testimony { is_stopped: false, ..words[2].clone() }).is_err());
}

#[test]
fn a_snapshot_of_another_branch_than_a_named_nodes_is_refused() {
    let header = at(8).unwrap();
    let [cut, rival] = [1, 2].map(|name| Cut { end: 3, recovery: Hash([name; 32]) });
    let agree = |snapshot: &[Cut], held, node: &[Cut]| {
        let survivor = Survivor { cuts: Some(node.to_vec()), held, ..Survivor::default() };
        Succession::after(&header, snapshot, &[survivor]).is_ok()
    };
    assert!(agree(&[cut], 5, &[cut]) && agree(&[cut], 3, &[]));
    assert!(!agree(&[], 5, &[cut]) && !agree(&[rival], 5, &[cut]) && !agree(&[cut], 5, &[]));

    let restored = Survivor { cuts: Some(vec![cut]), held: 2, reached: at(5), ..Survivor::default() };
    assert!(Succession::after(&header, &[], &[restored]).is_err());
}

#[test]
fn a_home_with_damaged_handovers_leaves_the_snapshots_branch_in_doubt() {
    for has_unread_handovers in [false, true] {
        let home = Survivor { held: 3, has_unread_handovers, ..Survivor::default() };
        let doubts = Succession::after(&at(8).unwrap(), &[], &[home]).unwrap().doubts;
        assert_eq!(doubts.iter().any(|it| it.contains("damaged handovers")), has_unread_handovers);
    }
}

#[test]
fn a_recovery_is_not_sent_once_restarts_have_left_it_no_quorum() {
    let mut words = testimonies();
    words.push(Testimony { identity: Some(PublicKey([5; 32])), run: Hash([5; 32]), ..words[4].clone() });
    let file = draft(&words);
    for restarted in 3..6 {
        file.check_worth_sending(&words).unwrap();
        words[restarted].run = Hash([99; 32]);
    }
    assert!(file.check_worth_sending(&words).unwrap_err().0.contains("3 cannot take it"));
}

#[test]
fn a_node_that_cannot_tell_how_its_record_was_checked_proves_nothing() {
    let records = |words: &[Testimony]| Ending::of(words).unwrap().assurance().records;
    let of_0_9_0 = |word| {
        let mut fields = serde_json::to_value(word).unwrap();
        fields.as_object_mut().unwrap().remove("rests_on_word");
        serde_json::from_value(fields).unwrap()
    };
    assert_eq!(records(&testimonies()), 3);
    assert_eq!(records(&Vec::from_iter(testimonies().into_iter().map(of_0_9_0))), 0);
}
