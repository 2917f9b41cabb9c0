//! The archive of the history, across changes of validators.

use stepwise_chain::{Data, Options, Request, Response};
use stepwise_fixtures::{
    chain::{Machine, RUNTIMES, operators, peer, simulate},
    epochs::{GENESIS, approach_a_change, blocks, first_header, founded, height, peers, recovery, seal},
    objects::MemObjects,
};
use stepwise_state::{Disk, MemDisk};
use stepwise_trust::Handover;
use stepwise_types::{Block, Height, limits::EXPIRY_WINDOW};

/// An archive of three epochs with several files each, and a node at the end of its first file.
fn archived() -> (Data, MemDisk, Machine) {
    let (machine, disk, early) = (founded(), MemDisk::new(), founded());
    blocks(&early.run().unwrap(), 2);
    let options = Options { history_archive: Some(MemObjects::archive(&disk)), ..Options::default() };
    let data = Data::open(machine.disks(), &GENESIS, RUNTIMES.clone(), options).unwrap();
    for file in 1..=9 {
        if [4, 7].contains(&file) {
            approach_a_change(&data);
        }
        blocks(&data, 2);
        assert_eq!(data.archive_history(true), Ok(true));
    }
    (data, disk, early)
}

#[test]
fn every_lost_chain_file_is_written_again() {
    let (data, disk, _) = archived();
    let check = || MemObjects::archive(&disk).check(GENESIS.chain_id(), (None, None), &|_, _| {});
    let chains = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.starts_with("chain-")));
    assert_eq!(chains.len(), 3);
    for name in chains {
        disk.remove(&name).unwrap();
        assert!(check().is_err());
        data.survey_archive().unwrap();
        assert_eq!(check().unwrap().last_height, height(&data));
    }
}

#[test]
fn a_replay_through_a_change_of_validators_needs_no_block_before_its_start() {
    let (data, disk, early) = archived();
    disk.remove(&format!("{:020}-{:020}.blocks", 1, 2)).unwrap();
    let restored = early.run().unwrap();
    simulate(0, async |host| {
        let archive = MemObjects::archive(&disk).source(host.clone());
        peers(host, [archive]).replay(&restored, &|_| {}).await.unwrap();
    });
    assert_eq!(restored.state().unwrap().header(), data.state().unwrap().header());
}

#[test]
fn an_archive_that_ends_before_a_known_change_of_validators_is_run_only_up_to_a_trusted_block() {
    let (data, disk, early) = archived();
    let files = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".blocks"));
    files.skip(3).for_each(|name| disk.remove(&name).unwrap());
    early.disks().start_with(&data.epochs()).unwrap();
    let restored = early.run().unwrap();
    let replay = || {
        simulate(0, async |host| {
            let archive = MemObjects::archive(&disk).source(host.clone());
            peers(host, [archive]).replay(&restored, &|_| {}).await.unwrap();
        });
        height(&restored)
    };
    assert_eq!(replay(), 2);
    restored.lead_to(data.history().header(6).unwrap().unwrap());
    assert_eq!(replay(), 6);
}

#[test]
fn a_gap_in_an_ended_epoch_is_filled_though_no_peer_has_the_headers_up_to_its_end() {
    let (data, disk, _) = archived();
    disk.remove(&format!("{:020}-{:020}.blocks", 3, 4)).unwrap();
    let options = Options { history_archive: Some(MemObjects::archive(&disk)), ..Options::default() };
    let synced = Data::open(Machine::default().disks(), &GENESIS, RUNTIMES.clone(), options).unwrap();
    simulate(0, async |host| {
        let pruned = peer(host, &data, |request, response| match request {
            Request::Piece { part: stepwise_chain::Part::Body, .. } => Some(Response::Pruned),
            _ => Some(response),
        });
        peers(host, [pruned]).sync(&synced, &|_| {}).await.unwrap();
        while synced.archive_history(true).unwrap() {}
        let gapped = peer(host, &data, |request, response| {
            Some(if let Request::Window(_) = request { Response::Pruned } else { response })
        });
        let peers = peers(host, [gapped]);
        peers.attach(&synced);
        peers.note_final(height(&synced));
        let check = || MemObjects::archive(&disk).check(GENESIS.chain_id(), (None, None), &|_, _| {});
        assert!(check().is_err());
        peers.fill_archive(&synced).await.unwrap();
        assert_eq!(check().unwrap().last_height, height(&data));
    });
}

#[test]
fn blocks_before_a_gap_are_neither_read_nor_called_false_if_their_epoch_ends_after_it() {
    let (_, disk, _) = archived();
    disk.remove(&format!("{:020}-{:020}.blocks", 5, 6)).unwrap();
    simulate(0, async |host| {
        let reader = peers(host, [MemObjects::archive(&disk).source(host.clone())]);
        reader.learn_terms().await.unwrap();
        assert_eq!(reader.headers(&first_header()).await.unwrap().len(), 0);
        assert_eq!((reader.epochs().term().epoch, reader.first_lie()), (2, None));
    });
}

/// The block 3 that a follower serves, once it has asked `upstream` to fill a gap there. It knows every handover of `data`.
fn filled_from(upstream: &Data, data: &Data, disk: &MemDisk) -> Option<Block> {
    let options = Options { history_archive: Some(MemObjects::archive(disk)), ..Options::default() };
    let synced = Data::open(Machine::default().disks(), &GENESIS, RUNTIMES.clone(), options).unwrap();
    // So the follower has no header of its own in the gap.
    blocks(data, 2 * EXPIRY_WINDOW);
    while data.archive_history(true).unwrap() {}
    disk.remove(&format!("{:020}-{:020}.blocks", 3, 4)).unwrap();
    simulate(0, async |host| {
        let pruned = peer(host, data, |request, response| match request {
            Request::Piece { part: stepwise_chain::Part::Body, .. } => Some(Response::Pruned),
            _ => Some(response),
        });
        peers(host, [pruned]).sync(&synced, &|_| {}).await.unwrap();
        while synced.archive_history(true).unwrap() {}
        let gapped = peer(host, upstream, |request, response| {
            Some(if let Request::Window(_) = request { Response::Pruned } else { response })
        });
        let peers = peers(host, [gapped]);
        peers.attach(&synced);
        peers.note_final(height(&synced));
        _ = peers.fill_archive(&synced).await;
    });
    synced.whole_history().block(3).unwrap()
}

/// A node with other blocks 3 and 4, which the first validators have sealed.
fn rival() -> Data {
    let data = founded().run().unwrap();
    blocks(&data, 2);
    let state = data.state().unwrap();
    let other = state.draft().unwrap().propose(0, 1000, Vec::new(), Vec::new(), &|| true).unwrap();
    let seal = seal(&data.epochs().latest().committee, &other.block.header);
    data.commit(&other.block, &other.applied, Some(&seal)).unwrap();
    blocks(&data, 1);
    data
}

#[test]
fn no_abandoned_block_fills_a_gap_in_an_ended_epoch() {
    for is_abandoned in [false, true] {
        let disk = MemDisk::new();
        let options = Options { history_archive: Some(MemObjects::archive(&disk)), ..Options::default() };
        let data = Data::open(founded().disks(), &GENESIS, RUNTIMES.clone(), options).unwrap();
        blocks(&data, 2);
        data.archive_history(true).unwrap();
        let mut signed = recovery(&data, &[]);
        signed.recovery.may_lose_payments = true;
        operators().iter().for_each(|key| signed.approve(key));
        data.adopt(&[Handover::Recovery(signed)], || Ok(())).unwrap();
        blocks(&data, 2);
        data.archive_history(true).unwrap();
        approach_a_change(&data);
        let upstream = if is_abandoned { rival() } else { data.clone() };
        let kept = data.history().block(3).unwrap();
        assert_eq!(filled_from(&upstream, &data, &disk), kept.filter(|_| !is_abandoned));
    }
}

#[test]
fn no_forgery_of_a_former_quorum_fills_a_gap() {
    let (data, disk, _) = archived();
    let forger = rival();
    let forged = forger.history().block(3).unwrap();
    assert_ne!(forged, data.history().block(3).unwrap());
    assert_ne!(filled_from(&forger, &data, &disk), forged);
}

/// A follower that has none of the first epoch's blocks but the first two, and a node that has all. That epoch is long.
fn follower_with_a_long_gap(disk: &MemDisk) -> (Data, Data) {
    let options = Options { history_archive: Some(MemObjects::archive(disk)), ..Options::default() };
    let open = |machine: Machine| Data::open(machine.disks(), &GENESIS, RUNTIMES.clone(), options.clone());
    let (early, whole) = (open(founded()).unwrap(), founded().run().unwrap());
    blocks(&early, 2);
    early.archive_every_block().unwrap();
    blocks(&whole, 150);
    approach_a_change(&whole);
    blocks(&whole, 2 * EXPIRY_WINDOW);
    let follower = open(Machine::default()).unwrap();
    simulate(0, async |host| {
        let pruned = peer(host, &whole, |request, response| match request {
            Request::Piece { part: stepwise_chain::Part::Body, .. } => Some(Response::Pruned),
            _ => Some(response),
        });
        peers(host, [pruned]).sync(&follower, &|_| {}).await.unwrap();
    });
    blocks(&follower, 1);
    follower.archive_every_block().unwrap();
    (follower, whole)
}

/// Has a follower ask a peer that holds the blocks up to `last`, and perhaps all later headers.
fn fill(follower: &Data, upstream: &Data, last: Height, has_headers: bool) {
    simulate(0, async |host| {
        let holder = peer(host, upstream, move |request, response| match *request {
            Request::Window(_) if !has_headers => Some(Response::Pruned),
            Request::Headers { from } if !has_headers && from > last => Some(Response::Pruned),
            Request::Piece { height, .. } if height > last => Some(Response::Pruned),
            Request::NextHeld(height) if height >= last => Some(Response::Behind),
            _ => Some(response),
        });
        let peers = peers(host, [holder]);
        peers.attach(follower);
        peers.note_final(height(follower));
        assert!(peers.fill_archive(follower).await.is_err(), "some of the gap stays");
    });
}

fn kept_apart(disk: &MemDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.ends_with(".unproven")).count()
}

#[test]
fn true_blocks_are_served_up_to_a_link_in_the_state_and_the_rest_once_headers_prove_them() {
    let disk = MemDisk::new();
    let (follower, whole) = follower_with_a_long_gap(&disk);
    let serves = |height| {
        let block = follower.whole_history().block(height).unwrap();
        block.inspect(|it| assert_eq!(whole.history().block(height).unwrap().as_ref(), Some(it))).is_some()
    };
    for _ in 0..2 {
        fill(&follower, &whole, 120, false);
        assert_eq!(([3, 100, 101, 120].map(serves), kept_apart(&disk)), ([true, true, false, false], 1));
        let check = MemObjects::archive(&disk).check(GENESIS.chain_id(), (None, Some(101)), &|_, _| {});
        assert!(check.unwrap_err().to_string().contains("lacks blocks 101 to"));
    }
    fill(&follower, &whole, 0, true);
    assert_eq!([101, 120, 121].map(serves), [true, true, false]);
}

#[test]
fn a_forgery_stays_apart_and_keeps_no_true_block_out() {
    let disk = MemDisk::new();
    let (follower, whole) = follower_with_a_long_gap(&disk);
    fill(&follower, &rival(), 4, false);
    fill(&follower, &whole, 4, false);
    assert_eq!((follower.whole_history().block(3), kept_apart(&disk)), (Ok(None), 2));
    fill(&follower, &whole, 0, true);
    assert_eq!(follower.whole_history().block(3), whole.history().block(3));
}
