//! A node's folder.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};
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
        "api = \"0.0.0.0:1\"\napi_open = false\nlisten = \"0.0.0.0:2\"\nupstream = []\narchive = false\nhistory_gib = 3\nthreads = 4\n\n\
         [peers]\n{peer} = \"bank:5\"\n"
    );
    assert_eq!(toml::to_string(&toml::from_str::<Config>(&text).unwrap()).unwrap(), text);
    let earlier = text.replace("api_open = false\n", "");
    assert_eq!(toml::to_string(&toml::from_str::<Config>(&earlier).unwrap()).unwrap(), text);
}

#[test]
fn names_keep_their_format() {
    let (dir, (_folder, snapshot)) = (TempDir::new().unwrap(), genesis_folder());
    let home = found(dir.path(), snapshot.genesis()).unwrap().remove(0);
    let (path, text) = (home.dir().join("names.toml"), format!("{} = \"Bänk\"\n", "01".repeat(32)));
    fs::write(&path, &text).unwrap();
    home.add_names(&Names::default()).unwrap();
    assert_eq!(home.names().unwrap().0, [(PublicKey([1; 32]), "Bänk".to_owned())].into());
    assert_eq!(fs::read_to_string(path).unwrap(), text);
}
