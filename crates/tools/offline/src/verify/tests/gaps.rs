//! Audits from an archive that lacks a block after the upgrade.

use super::*;
use stepwise_fixtures::objects::MemObjects;
use stepwise_state::{Disk, MemDisk};

async fn audit_until_the_finish(has_gap: bool, changes_validators: bool) -> Result<Audit, Error> {
    let disk = MemDisk::new();
    let mut chain = Chain::with_history_archive(MemObjects::archive(&disk));
    let end_file = |chain: &mut Chain| {
        (0..5).for_each(|_| chain.block(Vec::new()));
        while chain.data.archive_history(true).unwrap() {}
        disk.list().unwrap().into_iter().filter(|name| name.ends_with(".blocks")).max().unwrap()
    };
    chain.authorize(MARROW_V2);
    let until = Some(chain.sweep());
    end_file(&mut chain);
    let later = end_file(&mut chain);
    if changes_validators {
        chain.replace_validators();
    }
    end_file(&mut chain);
    if has_gap {
        disk.remove(&later).unwrap();
    }
    let options = VerifyOptions { until, ..pinned(&chain) };
    verify_archive(&chain.ledger.path, &MemObjects::archive(&disk), &options).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_audit_rests_on_the_seals_of_validators_that_it_knows_to_have_left() {
    for (has_gap, changes_validators) in [(true, false), (false, true)] {
        let audit = audit_until_the_finish(has_gap, changes_validators).await.unwrap();
        assert!(audit.passed, "{audit}");
    }
    let passed = audit_until_the_finish(true, true).await.map(|audit| audit.passed);
    assert!(matches!(&passed, Err(Error::Refused(why)) if why.contains("validators changed")), "{passed:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: no headers lead back from the epoch's end")]
async fn known_issue_an_upgrade_is_audited_before_a_gap_and_a_change_of_validators() {
    let audit = audit_until_the_finish(true, true).await;
    assert!(audit.expect("known issue: no headers lead back from the epoch's end").passed);
}
