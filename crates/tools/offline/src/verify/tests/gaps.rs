//! Audits from an archive that lacks a block after the upgrade.

use super::*;
use stepwise_fixtures::objects::MemObjects;
use stepwise_state::{Disk, MemDisk};

/// Which files of blocks after the upgrade's finish are gone.
enum Lost {
    Nothing,
    OneFile,
    AllFromThere,
}

async fn audit_without(lost: Lost, changes_validators: bool) -> Result<Audit, Error> {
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
    let is_lost = |name: &String| match lost {
        Lost::Nothing => false,
        Lost::OneFile => *name == later,
        Lost::AllFromThere => name.ends_with(".blocks") && *name >= later,
    };
    disk.list().unwrap().into_iter().filter(is_lost).for_each(|name| disk.remove(&name).unwrap());
    let options = VerifyOptions { until, ..pinned(&chain) };
    verify_archive(&chain.ledger.path, &MemObjects::archive(&disk), &options).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_audit_rests_on_the_seals_of_validators_that_it_knows_to_have_left() {
    for (lost, changes_validators) in [(Lost::OneFile, false), (Lost::Nothing, true)] {
        let audit = audit_without(lost, changes_validators).await.unwrap();
        assert!(audit.passed, "{audit}");
    }
    let passed = audit_without(Lost::OneFile, true).await.map(|audit| audit.passed);
    assert!(matches!(&passed, Err(Error::Refused(why)) if why.contains("validators changed")), "{passed:?}");
}

/// A stated limit. No header ties the blocks before the gap to the change, so retired keys could have made them.
#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_before_a_gap_and_a_change_of_validators_is_audited_only_from_a_copy_that_ends_at_the_gap()
{
    let refused = audit_without(Lost::OneFile, true).await.map(|audit| audit.passed);
    assert!(matches!(&refused, Err(Error::Refused(_))), "{refused:?}");
    let audit = audit_without(Lost::AllFromThere, true).await.unwrap();
    assert!(audit.passed, "{audit}");
}
