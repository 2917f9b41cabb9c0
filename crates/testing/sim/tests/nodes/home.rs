//! A node's folder.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    time::UNIX_EPOCH,
};
use stepwise_consensus::Provenance;
use stepwise_home::{self as home, Config, Home, HomeError, Site};
use stepwise_sim::cluster::{genesis_folder, operators};
use stepwise_types::{Genesis, Names, PublicKey};
use tempfile::TempDir;

fn found(dir: &Path, accounts: &Genesis) -> Result<Vec<Home>, HomeError> {
    let site = |index: u16| {
        let listen = ([127, 0, 0, 1], 7000 + index).into();
        Site {
            home: dir.join(format!("node{index}")),
            api: Config::default().api,
            listen,
            address: listen.to_string(),
        }
    };
    let operators = operators().map(|key| key.public()).into();
    home::found(accounts, accounts.params, operators, &[0, 1, 2, 3].map(site), &Config::default())
}

#[test]
fn a_founded_home_opens_and_is_never_overwritten() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    let founded = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    assert!(found(dir.path(), snapshot.genesis()).is_err());
    let opened = Home::open(founded.dir()).unwrap();
    assert_eq!((opened.config(), opened.genesis()), (founded.config(), founded.genesis()));
    assert_eq!(opened.identity(), Some(opened.genesis().validators[0].identity));
    assert_eq!(fs::metadata(opened.dir().join("validator.key")).unwrap().permissions().mode() & 0o777, 0o600);
    opened.seed(&snapshot).unwrap();
    assert!(opened.seed(&snapshot).unwrap_err().to_string().contains("already has state"));
}

#[test]
fn a_home_with_a_damaged_state_has_begun_and_needs_no_seed() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    assert!(!home.has_begun().unwrap());
    home.seed(&snapshot).unwrap();
    for file in fs::read_dir(home.dir().join("state")).unwrap().map(|entry| entry.unwrap().path()) {
        fs::write(&file, Vec::from_iter(fs::read(&file).unwrap().iter().map(|byte| !byte))).unwrap();
    }
    assert!(home.seed(&snapshot).unwrap_err().to_string().contains("damaged"));
    assert!(home.has_begun().unwrap());
}

#[test]
fn a_missing_home_or_an_unknown_setting_is_an_error() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    assert!(Home::open(&dir.path().join("node0")).is_err());
    assert!(!dir.path().join("node0").exists());
    let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    fs::write(home.dir().join("config.toml"), "thraeds = 2").unwrap();
    assert!(Home::open(home.dir()).err().unwrap().to_string().contains("thraeds"));
}

#[test]
fn the_lock_names_its_holder() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    let lock = home.lock().unwrap();
    assert_eq!(home::running_pid(home.dir()).unwrap(), Some(std::process::id()));
    drop(lock);
    assert_eq!(home::running_pid(home.dir()).unwrap(), None);
}

#[test]
fn the_settings_keep_their_format() {
    let peer = "01".repeat(32);
    let text = format!(
        "api = \"0.0.0.0:1\"\nlisten = \"0.0.0.0:2\"\nupstream = []\narchive = false\nhistory_gib = 3\nthreads = 4\n\n\
         [peers]\n{peer} = \"bank:5\"\n"
    );
    assert_eq!(toml::to_string(&toml::from_str::<Config>(&text).unwrap()).unwrap(), text);
}

#[test]
fn names_and_birthmarks_keep_their_format() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    let (path, text) = (home.dir().join("names.toml"), format!("{} = \"Bänk\"\n", "01".repeat(32)));
    fs::write(&path, &text).unwrap();
    home.add_names(&Names::default()).unwrap();
    assert_eq!(home.names().unwrap().0, [(PublicKey([1; 32]), "Bänk".to_owned())].into());
    assert_eq!(fs::read_to_string(path).unwrap(), text);

    let before = UNIX_EPOCH.elapsed().unwrap().as_millis();
    home.mark_original(7).unwrap();
    let mut kinds = Vec::new();
    for mark in fs::read_dir(home.dir().join("consensus/birthmarks")).unwrap().map(Result::unwrap) {
        let (name, metadata) = (mark.file_name().into_string().unwrap(), mark.metadata().unwrap());
        let born = metadata.created().map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos().to_string());
        kinds.push(name.replace(&born.unwrap_or(format!("{}.{}", metadata.ino(), metadata.mtime())), "TIME"));
    }
    kinds.sort();
    let cast = kinds[1].split(['.', '-']).nth(2).unwrap().parse::<u128>().unwrap();
    assert!((before..=UNIX_EPOCH.elapsed().unwrap().as_millis()).contains(&cast));
    assert_eq!(kinds, ["first-TIME".to_owned(), format!("last.7.{cast}-TIME")]);

    let joined = format!("joined-{}", &home.genesis().chain_id().to_string()[..16]);
    fs::write(dir.path().join(joined), "").unwrap();
    assert!(!home.dir().join("served").exists());
    home.inherit_from(dir.path()).unwrap();
    assert!(home.dir().join("served").exists());
}

#[test]
fn birthmarks_of_0_5_0_still_tell_a_copy_from_a_home_that_may_be_an_original() {
    for (offset, provenance) in [(0, Provenance::Aged), (1, Provenance::Copy)] {
        let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
        let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
        let folder = home.dir().join("consensus/birthmarks");
        fs::remove_dir_all(&folder).unwrap();
        fs::create_dir(&folder).unwrap();
        for (kind, offset) in [("first", 0), ("last", offset)] {
            let metadata = fs::File::create(folder.join("new")).unwrap().metadata().unwrap();
            let born = metadata.created().map(|time| time.duration_since(UNIX_EPOCH).unwrap().as_nanos());
            let name = format!("{kind}-{}", born.unwrap_or(metadata.ino().into()) + offset);
            fs::rename(folder.join("new"), folder.join(name)).unwrap();
        }
        let findings = home.examine().unwrap();
        assert_eq!((findings.provenance, findings.last_vote), (provenance, 0));
    }
}
