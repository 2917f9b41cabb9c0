//! Tells a machine that has rebooted from another machine, whose memory may still hold a mark.

use std::{collections::BTreeSet, fs, path::Path};
use stepwise_types::{Hash, encode};

/// Names a user of the machine whose files are under `root`. Clones of one image share a machine id, and containers
/// have none, so the host name and the network cards count too. If one of those changes, operators are asked once.
pub fn fingerprint(root: &Path, user: u32) -> Hash {
    let read = |path: &Path| fs::read(root.join(path)).unwrap_or_default();
    let interfaces = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
    // Virtual interfaces come and go while a machine runs.
    let cards = interfaces.map(|it| it.path()).filter(|it| it.join("device").exists());
    let addresses = BTreeSet::from_iter(cards.map(|card| read(&card.join("address"))));
    let names = ["etc/machine-id", "proc/sys/kernel/hostname"].map(|path| read(path.as_ref()));
    Hash::of_parts(&[b"stepwise-machine", &encode(&(names, addresses, user))])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clone_with(changed: &str) -> Hash {
        let root = tempfile::tempdir().unwrap();
        let card = ["sys/class/net/eth0/address", "sys/class/net/eth0/device"];
        let image = ["etc/machine-id", "proc/sys/kernel/hostname"].into_iter().chain(card);
        for (path, content) in image.map(|path| (path, "same")).chain([(changed, "other")]) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        fingerprint(root.path(), 0)
    }

    #[test]
    fn machines_with_one_id_differ_and_a_rebooted_one_does_not() {
        let rebooted = clone_with("proc/sys/kernel/random/boot_id");
        assert_eq!(rebooted, clone_with("sys/class/net/veth1/address"));
        for path in ["etc/machine-id", "proc/sys/kernel/hostname", "sys/class/net/eth0/address"] {
            assert_ne!(rebooted, clone_with(path), "{path}");
        }
    }
}
