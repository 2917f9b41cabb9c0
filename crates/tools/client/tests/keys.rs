//! Key folders.

use std::{fs, os::unix::fs::PermissionsExt};
use stepwise_client::keys;
use stepwise_types::SecretKey;

#[test]
fn a_folder_is_private_ordered_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let written: Vec<_> = (0..12).map(|_| keys::generate()).collect();
    keys::write_folder(dir.path(), &written).unwrap();
    assert!(keys::write_folder(dir.path(), &[keys::generate()]).is_err());

    let lines = |keys: &[SecretKey]| keys.iter().map(|key| format!("{}\n", key.public())).collect::<String>();
    assert_eq!(lines(&keys::read_folder(dir.path()).unwrap()), lines(&written));
    assert_eq!(fs::read_to_string(dir.path().join("public.txt")).unwrap(), lines(&written));
    assert_eq!(fs::metadata(dir.path().join("11.key")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_key_file_is_the_seed_in_hex_and_its_errors_quote_nothing() {
    let dir = tempfile::tempdir().unwrap();
    // The first test vector of RFC 8032.
    let seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    keys::write_folder(dir.path(), &[seed.parse().unwrap()]).unwrap();
    let path = dir.path().join("0.key");
    assert_eq!(fs::read_to_string(&path).unwrap(), format!("{seed}\n"));
    let public = keys::read_file(&path).unwrap().public().to_string();
    assert_eq!(public, "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");

    fs::write(&path, &seed[1..]).unwrap();
    assert!(!keys::read_file(&path).unwrap_err().to_string().contains(&seed[8..24]));
}
