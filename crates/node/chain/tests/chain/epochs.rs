//! Whoever has only the genesis document follows changes of validators, and recoveries.

use futures::TryStreamExt;
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Epochs, Error, Handover, Request, Response, Snapshot, Source};
use stepwise_engine::Proposal;
use stepwise_fixtures::chain::{
    Machine, RUNTIMES, delayed, garbling, genesis_folder, honest, operators, peer, simulate,
};
use stepwise_fixtures::epochs::{
    GENESIS, NOTICE, after_changes, approach_a_change, block, blocks, first_header, founded, height, next,
    peers, recovery, seal,
};
use stepwise_host::Host;
use stepwise_state::Disk;
use stepwise_trust::{Committee, SignedRecovery};
use stepwise_types::{Height, encode};
use tempfile::TempDir;

/// A peer that shows the first validators' seal on every block, and keeps quiet about their removal.
fn usurper(host: &Host, data: &Data) -> Arc<dyn Source> {
    let first = Committee::new(&GENESIS).unwrap();
    peer(host, data, move |_, mut response| {
        match &mut response {
            Response::Handovers(handovers) => handovers.clear(),
            Response::Headers(run) => {
                run.iter_mut().for_each(|(header, it)| *it = Some(seal(&first, header)))
            }
            Response::Tip(Some(tip)) => tip.seal = seal(&first, &tip.header),
            Response::Offer(offer) => {
                offer.sealed.iter_mut().for_each(|it| it.seal = seal(&first, &it.header))
            }
            _ => {}
        }
        Some(response)
    })
}

fn adopt(data: &Data, signed: SignedRecovery) -> Result<(), Error> {
    data.adopt(&[Handover::Recovery(signed)], || Ok(()))
}

#[test]
fn blocks_states_and_snapshots_are_checked_through_several_changes() {
    for later_blocks in [0, 2] {
        let ((_, source), dir, synced) = (after_changes(3), TempDir::new().unwrap(), Machine::default());
        blocks(&source, later_blocks);
        simulate(0, async |host| {
            let fresh = || peers(host, [honest(host, &source)]);
            let followed: Vec<_> = fresh().blocks(first_header()).try_collect().await.unwrap();
            assert_eq!(followed.len() as u64, height(&source));
            fresh().sync(&synced.run().unwrap(), &|_| {}).await.unwrap();
            // It has none of the blocks at which the validators changed, and still passes on the evidence.
            let relay = synced.run().unwrap();
            peers(host, [honest(host, &relay)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await.unwrap();
        });
        let (snapshot, restored) =
            (Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap(), Machine::default());
        restored.run().unwrap().restore(&snapshot, false).unwrap();
        for machine in [synced, restored] {
            let data = machine.run().unwrap();
            assert_eq!(data.epochs().encoded(), source.epochs().encoded());
            blocks(&data, 1);
        }
        std::fs::remove_file(dir.path().join("history/handovers")).unwrap();
        assert!(matches!(Snapshot::open(dir.path(), RUNTIMES.clone()), Err(Error::Damaged(_))));
    }
}

#[test]
fn each_set_seals_its_own_heights_and_no_others() {
    let (_, data) = after_changes(2);
    blocks(&data, 1);
    let epochs = data.epochs();
    for height in 1..=height(&data) {
        let (header, own) = (data.history().header(height).unwrap().unwrap(), (height - 1) / (NOTICE - 1));
        for epoch in 0..3 {
            let forged = seal(&epochs.after(epoch * (NOTICE - 1)).committee, &header);
            assert_eq!(epochs.verify(&header, &forged), epoch == own, "epoch {epoch} at height {height}");
        }
    }
}

#[test]
fn one_honest_peer_or_a_memory_of_the_change_defeats_a_removed_set() {
    let (_, source) = after_changes(1);
    blocks(&source, 2);
    simulate(0, async |host| {
        let mixed = peers(host, [usurper(host, &source), usurper(host, &source), honest(host, &source)]);
        mixed.learn_terms().await.unwrap();
        mixed.set_sources(vec![usurper(host, &source)]);
        assert!(mixed.tip(1).await.is_err() && mixed.headers(&first_header()).await.is_err());
        assert!(mixed.first_lie().unwrap().contains("bad seal"));

        // Even alone, it cannot pass off a state that names the new validators.
        let (alone, dir) = (peers(host, [usurper(host, &source)]), TempDir::new().unwrap());
        assert!(alone.save(dir.path(), RUNTIMES.clone(), &|_| {}).await.is_err());
        let data = Machine::default().run().unwrap();
        assert!(alone.sync(&data, &|_| {}).await.is_err() && data.state().is_none());
    });
}

#[test]
fn no_evidence_replaces_a_known_change_or_skips_one() {
    let ((_, real), rival) = (after_changes(2), founded().run().unwrap());
    blocks(&rival, 1);
    let old_operators = recovery(&rival, &[]);
    approach_a_change(&rival);
    blocks(&rival, 1);
    let (known, first) = (real.epochs(), Epochs::new(&GENESIS).unwrap());
    assert!(matches!(known.extended(rival.epochs().handovers()), Err(stepwise_trust::Error(_))));
    assert!(matches!(first.extended(known.handovers().skip(1)), Err(stepwise_trust::Error(_))));
    real.adopt(&[Handover::Recovery(old_operators.clone())], || panic!("it ended the term")).unwrap();
    assert_eq!(real.epochs().encoded(), known.encoded());
    assert_eq!(known.extended([&Handover::Recovery(old_operators)]).unwrap().encoded(), known.encoded());
}

#[test]
fn a_changed_bit_in_a_handover_never_gives_other_validators() {
    let (_, source) = after_changes(1);
    for position in (1..=40).map(|step| step * 25) {
        simulate(0, async |host| {
            let liar = peers(
                host,
                [garbling(host, &source, position, |it| matches!(it, Request::Handovers { .. }))],
            );
            liar.learn_terms().await.unwrap();
            // The proof also has nodes that nothing reads.
            let learnt = liar.epochs().latest().epoch.clone();
            assert!(learnt.number == 0 || learnt == source.epochs().latest().epoch, "{position}");
        });
    }
}

#[test]
fn a_handover_with_roots_of_its_senders_choosing_is_refused() {
    let (_, source) = after_changes(1);
    let Some(Handover::Epoch { number, last, proof, ledger }) = source.epochs().latest().handover.clone()
    else {
        panic!("the epoch did not change");
    };
    // A proof that is one page of no items, and the true proof under other roots.
    let malformed = borsh::from_slice(&encode(&vec![(0u8, vec![0xffu8])])).unwrap();
    let [of_malformed, empty] = [&[0, 0xff][..], &[0]].map(stepwise_types::Hash::of);
    for (proof, ledger) in [(malformed, [of_malformed, ledger[1]]), (proof, [empty; 2])] {
        let forged = Handover::Epoch { number, last: last.clone(), proof, ledger };
        assert!(Epochs::new(&GENESIS).unwrap().extended([&forged]).is_err());
    }
}

#[test]
fn a_crash_at_any_write_of_an_epochs_last_block_keeps_the_evidence() {
    let machine = founded();
    approach_a_change(&machine.run().unwrap());
    let unsealed = machine.copy().run().unwrap();
    let Proposal { block: last, applied, .. } = next(&unsealed, Vec::new());
    assert!(matches!(unsealed.commit(&last, &applied, None), Err(Error::Refused(_))));

    let job = |machine: &Machine| machine.run().and_then(|data| block(&data, Vec::new())).is_ok();
    machine.crash_at_every_write(job, |machine, _| {
        let data = machine.run().unwrap();
        blocks(&data, 2);
        assert_eq!(data.epochs().after(height(&data)).epoch.number, 1);
    });
}

#[test]
fn the_evidence_outlives_a_reset_unless_it_is_the_damage() {
    let (machine, data) = after_changes(1);
    drop(data);
    Data::reset(&machine.disks()).unwrap();
    assert_eq!(machine.run().unwrap().epochs().term().epoch, 1);
    assert!(machine.history.flip("handovers", machine.history.read("handovers").unwrap().len() as u64 / 2));
    assert!(matches!(machine.run(), Err(Error::Damaged(_))));
    Data::reset(&machine.disks()).unwrap();
    assert_eq!(machine.run().unwrap().epochs().term().epoch, 0);
}

#[test]
fn a_recovery_fences_off_the_old_term_but_for_the_blocks_that_it_keeps() {
    let (machine, data) = after_changes(1);
    blocks(&data, 1);
    let (ahead, old_term) = (machine.copy().run().unwrap(), data.epochs().latest().committee.clone());
    blocks(&ahead, 1);
    let kept = ahead.sealed().unwrap();
    assert!(matches!(adopt(&ahead, recovery(&data, &[])), Err(Error::Refused(_))));
    let begun = [Handover::Recovery(recovery(&data, &[]))];
    assert!(matches!(ahead.learn(&begun), Err(Error::Conflict { theirs: None, .. })));

    let (signed, mut unsigned) = (recovery(&data, &[&kept.header]), recovery(&data, &[]));
    unsigned.approvals.pop();
    assert!(matches!(adopt(&data, unsigned), Err(Error::Refused(_))));
    adopt(&data, signed.clone()).unwrap();
    adopt(&data, signed).unwrap();
    let state = data.state().unwrap();
    let other = state.draft().unwrap().propose(0, 999, Vec::new(), Vec::new(), &|| true).unwrap();
    assert!(matches!(data.commit(&other.block, &other.applied, None), Err(Error::Conflict { .. })));

    // It binds others once a block has followed it.
    let learn = || {
        simulate(0, async |host| {
            let peers = peers(host, [honest(host, &data)]);
            peers.attach(&ahead);
            peers.proposals().await.unwrap().len()
        })
    };
    assert_eq!((learn(), ahead.epochs().term().recoveries), (1, 0));
    blocks(&data, 1);
    assert_eq!((learn(), ahead.epochs().term().recoveries), (0, 1));
    let (epochs, later) = (ahead.epochs(), next(&ahead, Vec::new()).block.header);
    assert!(epochs.verify(&kept.header, &kept.seal) && !epochs.verify(&later, &seal(&old_term, &later)));

    approach_a_change(&data);
    blocks(&data, 2);
    let tip = simulate(0, async |host| peers(host, [honest(host, &data)]).tip(1).await.unwrap());
    assert_eq!(tip.sealed, data.sealed());
}

#[test]
fn after_a_loss_only_the_recoverys_own_seal_ends_the_epoch() {
    let machine = founded();
    approach_a_change(&machine.run().unwrap());
    let [old, live] = [machine.copy(), machine].map(|machine| machine.run().unwrap());
    blocks(&old, 1);
    let mut signed = recovery(&live, &[&old.sealed().unwrap().header]);
    signed.recovery.may_lose_payments = true;
    operators().iter().for_each(|key| signed.approve(key));
    adopt(&live, signed).unwrap();
    assert!(matches!(live.learn(&Vec::from_iter(old.epochs().handovers().cloned())), Err(Error::Refused(_))));
    let fetch = async |host: &Host| {
        let peers = peers(host, [honest(host, &old)]);
        peers.attach(&live);
        peers.headers(live.state().unwrap().header()).await
    };
    assert_eq!(simulate(0, fetch), Ok(Vec::new()));

    // Both enter the epoch by one block, and the seals of neither hold for the other.
    blocks(&live, 2);
    blocks(&old, 1);
    let [ours, theirs] = [&live, &old].map(|data| data.sealed().unwrap());
    assert_eq!(ours.header, theirs.header);
    assert!(
        !live.epochs().verify(&theirs.header, &theirs.seal) && !old.epochs().verify(&ours.header, &ours.seal)
    );
}

#[test]
fn after_a_loss_that_0_5_0_signed_nothing_is_fetched_from_a_peer_that_lacks_it() {
    let ((_, old), live) = (after_changes(1), founded().run().unwrap());
    blocks(&old, 10);
    let mut signed = recovery(&live, &[]);
    (signed.recovery.may_lose_payments, signed.recovery.occasion) = (true, None);
    operators().iter().for_each(|key| signed.approve(key));
    adopt(&live, signed).unwrap();
    blocks(&live, 1);
    approach_a_change(&live);
    blocks(&live, 2);
    let (ours, theirs) = (live.sealed().unwrap(), old.sealed().unwrap());
    assert!(live.epochs().verify(&theirs.header, &theirs.seal));
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &old)]);
        peers.attach(&live);
        assert!(matches!(peers.tip(1).await, Err(Error::Retry(_))));
        assert!(matches!(peers.headers(&ours.header).await, Err(Error::Retry(_))));
        assert!(matches!(peers.sync(&live, &|_| {}).await, Err(Error::Retry(_))));
        peers.set_sources(vec![honest(host, &live)]);
        assert_eq!(peers.tip(1).await.unwrap().sealed, Some(ours));
    });

    // Nor are its later terms, which would follow from ours.
    approach_a_change(&old);
    blocks(&old, 2);
    let later = Vec::from_iter(old.epochs().handovers().skip(1).cloned());
    assert_eq!(live.epochs().extended(&later).unwrap().term().epoch, 2);
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &old)]);
        peers.attach(&live);
        peers.learn_terms().await.unwrap();
        assert_eq!(peers.epochs().term().epoch, 1);
    });
}

#[test]
fn a_node_that_has_only_the_terms_of_a_given_up_branch_finds_that_out() {
    let ((_, old), live) = (after_changes(1), founded().run().unwrap());
    let mut signed = recovery(&live, &[]);
    signed.recovery.may_lose_payments = true;
    operators().iter().for_each(|key| signed.approve(key));
    adopt(&live, signed).unwrap();
    blocks(&live, 2);
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &live)]);
        assert_eq!(peers.check_branch(None).await, Ok(()));
        peers.learn(&Vec::from_iter(old.epochs().handovers().cloned())).unwrap();
        assert!(matches!(peers.check_branch(None).await, Err(Error::Conflict { theirs: None, .. })));
    });
}

fn snapshot_of(data: &Data) -> (TempDir, Snapshot) {
    let dir = TempDir::new().unwrap();
    let save = async |host: &Host| {
        peers(host, [honest(host, data)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await
    };
    let snapshot = simulate(0, save).unwrap();
    (dir, snapshot)
}

#[test]
fn a_restore_refuses_a_higher_history_that_lacks_a_final_block_and_says_when_it_cannot_tell() {
    for is_recovered in [false, true] {
        let (ours, theirs) = (founded().run().unwrap(), founded().run().unwrap());
        let other = ours.state().unwrap().draft().unwrap().propose(0, 999, Vec::new(), Vec::new(), &|| true);
        let Proposal { block, applied, .. } = other.unwrap();
        ours.commit(&block, &applied, Some(&seal(&ours.epochs().latest().committee, &block.header))).unwrap();
        if is_recovered {
            adopt(&theirs, recovery(&theirs, &[])).unwrap();
        }
        let is_refused = || matches!(ours.restore(&snapshot_of(&theirs).1, false), Err(Error::Refused(_)));
        blocks(&theirs, 3);
        assert!(is_refused());
        blocks(&theirs, 2 * stepwise_types::limits::EXPIRY_WINDOW);
        assert!(if is_recovered {
            is_refused()
        } else {
            !ours.is_continued_by(&snapshot_of(&theirs).1).unwrap()
        });
        assert_eq!(ours.history().header(1).unwrap(), Some(block.header));
        ours.restore(&snapshot_of(&theirs).1, true).unwrap();
    }
}

#[test]
fn blocks_that_outlived_their_state_are_not_seeded_over_and_a_restore_remembers_them() {
    let machine = founded();
    blocks(&machine.run().unwrap(), 3);
    machine.state.list().unwrap().iter().for_each(|name| machine.state.remove(name).unwrap());
    let (data, (_dir, folder)) = (machine.run().unwrap(), genesis_folder());
    assert_eq!(data.reached().unwrap().header.height, 3);
    assert!(data.has_begun() && matches!(data.found(&folder), Err(Error::Refused(_))));
    data.restore(&folder, true).unwrap();
    drop(data);
    assert_eq!(machine.run().unwrap().reached().unwrap().header.height, 3);
}

#[test]
fn a_block_that_was_given_up_does_not_hide_the_one_in_its_place() {
    let (machine, (_dir, folder)) = (founded(), genesis_folder());
    let data = machine.run().unwrap();
    blocks(&data, 5);
    data.restore(&folder, true).unwrap();
    let mut signed = recovery(&data, &[]);
    signed.recovery.may_lose_payments = true;
    operators().iter().for_each(|key| signed.approve(key));
    drop(data);
    let take = |machine: &Machine| machine.run().and_then(|data| adopt(&data, signed.clone())).is_ok();
    machine.crash_at_every_write(take, |machine, _| {
        assert!(take(machine));
        let data = machine.run().unwrap();
        blocks(&data, 2);
        data.restore(&folder, true).unwrap();
        drop(data);
        assert_eq!(machine.run().unwrap().reached().unwrap().header.height, 2);
    });
}

#[test]
fn the_encoding_is_pinned() {
    let (machine, data) = after_changes(1);
    let Some(handover @ Handover::Epoch { last, proof, ledger, .. }) =
        &data.epochs().latest().handover.clone()
    else {
        panic!("the epoch did not change");
    };
    assert_eq!(encode(handover), encode(&(0u8, 1u64, &last.header, &last.seal, proof, ledger)));
    let term = encode(&(b"stepwise-term-v1", 1u64, 0u8, last.header.hash(), 0u8));
    assert_eq!(handover.checkpoint(), stepwise_types::Hash::of(&term));
    let list = encode(&(1u32, handover));
    assert_eq!(
        machine.history.read("handovers").unwrap(),
        [&list[..], &stepwise_types::Hash::of(&list).0].concat()
    );
    let signed = recovery(&data, &[]);
    let response = Response::Handovers(vec![Handover::Recovery(signed.clone())]);
    assert_eq!(encode(&response), encode(&(9u8, 1u32, 1u8, signed)));
}

/// The founders' copy of the chain, which parts from the real one at block 1, and which shows the real handovers.
fn former_quorum(host: &Host, real: &Data, count: Height) -> Arc<dyn Source> {
    let rival = founded().run().unwrap();
    let other = rival.state().unwrap().draft().unwrap().propose(0, 999, Vec::new(), Vec::new(), &|| true);
    let Proposal { block, applied, .. } = other.unwrap();
    rival.commit(&block, &applied, Some(&seal(&rival.epochs().latest().committee, &block.header))).unwrap();
    blocks(&rival, count - 1);
    let shown = Vec::from_iter(real.epochs().handovers().cloned());
    peer(host, &rival, move |request, response| match request {
        Request::Handovers { epoch: 0, .. } => Some(Response::Handovers(shown.clone())),
        _ => Some(response),
    })
}

#[test]
fn a_removed_set_that_shows_its_removal_passes_off_no_block_and_no_state_before_it() {
    for length in [0, 3 * stepwise_types::limits::EXPIRY_WINDOW + 7] {
        let real = founded().run().unwrap();
        blocks(&real, length);
        approach_a_change(&real);
        blocks(&real, 3);
        let (handovers, tip) = (Vec::from_iter(real.epochs().handovers().cloned()), real.sealed().unwrap());
        let truth =
            Vec::from_iter((1..=tip.header.height).map(|it| real.history().header(it).unwrap().unwrap()));
        simulate(0, async |host| {
            let liar = former_quorum(host, &real, length + 2);
            let alone = peers(host, [liar.clone()]);
            alone.learn(&handovers).unwrap();
            assert!(matches!(alone.headers(&first_header()).await, Err(Error::Retry(_))));
            let synced = alone.sync(&Machine::default().run().unwrap(), &|_| {}).await;
            assert!(matches!(synced, Err(Error::Retry(_))));

            let slow = delayed(host, &real, Duration::from_millis(50), Box::new(|_, it| Some(it)));
            let both = peers(host, [liar.clone(), liar, slow]);
            both.learn(&handovers).unwrap();
            let taken = both.blocks(first_header()).map_ok(|(block, _)| block.header);
            assert_eq!(taken.try_collect::<Vec<_>>().await.unwrap(), truth);
        });
    }
}

#[test]
fn after_a_loss_of_0_5_0_the_very_state_that_is_taken_must_follow_from_the_nodes_last_block() {
    let machine = founded();
    let data = machine.run().unwrap();
    let mut signed = recovery(&data, &[]);
    (signed.recovery.may_lose_payments, signed.recovery.occasion) = (true, None);
    operators().iter().for_each(|key| signed.approve(key));
    adopt(&data, signed).unwrap();
    let twin = machine.copy().run().unwrap();
    let other = twin.state().unwrap().draft().unwrap().propose(0, 999, Vec::new(), Vec::new(), &|| true);
    let Proposal { block, applied, .. } = other.unwrap();
    twin.commit(&block, &applied, Some(&seal(&twin.epochs().latest().committee, &block.header))).unwrap();
    blocks(&data, 3);
    let live = machine.copy().run().unwrap();
    for length in [10, 2 * stepwise_types::limits::EXPIRY_WINDOW] {
        [&twin, &live].into_iter().for_each(|data| blocks(data, length));
        simulate(0, async |host| {
            let sync = async |sources: Vec<Arc<dyn Source>>| {
                let data = machine.copy().run().unwrap();
                let peers = peers(host, sources);
                peers.attach(&data);
                let synced = peers.sync(&data, &|_| {}).await.map(|state| state.header().clone());
                assert!(synced.is_ok() || height(&data) == 3);
                synced
            };
            let without = |data: &Data, is_withheld: fn(&Request) -> bool, answer: fn() -> Response| {
                peer(host, data, move |request, it| Some(if is_withheld(request) { answer() } else { it }))
            };
            let lacking_blocks =
                |data| without(data, |it| matches!(it, Request::Headers { .. }), || Response::Pruned);
            assert_eq!(sync(vec![lacking_blocks(&live)]).await.as_ref(), Ok(live.state().unwrap().header()));

            let busy = without(&live, |it| matches!(it, Request::Window(_)), || Response::Unavailable);
            assert!(matches!(sync(vec![busy]).await, Err(Error::Retry(_))));

            // The live peer gives the tip and the headers, and only the other a state.
            let is_withheld = |it: &Request| matches!(it, Request::Lease(_) | Request::Headers { .. });
            let mixed = vec![without(&live, is_withheld, || Response::Pruned), lacking_blocks(&twin)];
            assert!(matches!(sync(mixed).await, Err(Error::Unlinked(_))));
        });
    }
}
