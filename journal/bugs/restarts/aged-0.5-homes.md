# Original homes of 0.5.0 counted as old images

Found by a model that wrote none of the code, before 0.6.0 was released.

**How it showed.** The homes' last block was over ten minutes old, and no machine had rebooted. With all four started, they resumed. With one off, they waited for a person. With two disks lost, a draft found no intact record, and asked for `--accept-loss`.

**Cause.** 0.5.0 leaves nothing in the machine's memory, and that was read as a reboot.

**Fix.** A mark of 0.5.0 counts at any age if it was written since the machine booted, on the filesystem that the machine runs from. No image can have replaced that one meanwhile.

**Test.** `an_old_home_of_0_5_0_is_an_original_if_the_machine_has_run_from_its_disk_ever_since`, in `home/src/provenance.rs`.

**What stays.** On any other filesystem such a home still counts only once all have answered with a record, or by `node vouch`. A volume that was put back from last night's snapshot has the same files and times as one that
sat idle, and the machine knows nothing of either. Trusting the uptime alone would have let a quorum of those fork the chain, just when operators upgrade in order to recover. So safety won.

**Cost.** At its first start under 0.6.0, a home that 0.5.0 [left behind](left-behind-homes.md) on the root filesystem passes as an original, as it did under 0.5.0. So does one on a root filesystem that is rolled back while it runs, as ZFS allows.

**Later.** A draft [no longer takes such a home for intact](backup-started-by-0.5.md) unless it is vouched for. Then the rule above was removed, since it let backups that 0.5.0 had started fork the chain.
