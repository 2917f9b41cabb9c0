//! Validators and witnesses on made-up machines, which talk over real HTTP.

mod copies;
mod formats;

use crate::{
    remote::Remote,
    slot::{Owner, Swap},
    *,
};
use axum::{body::Bytes, http::StatusCode, routing::post};
use parking_lot::Mutex;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, sync::Arc, time::Duration};
use stepwise_client::Client;
use stepwise_home::{Config, Home, Site};
use stepwise_host::{ClockReply, WitnessClock};
use stepwise_signer::{Mark, Signer, Trouble, Witness};
use stepwise_types::{Genesis, Hash, Params, PublicKey, SecretKey};
use tempfile::{TempDir, tempdir, tempdir_in};

const STRANGE: Hash = Hash([0; 32]);

/// A machine's memory. A new one stands for a reboot.
struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempdir_in("/dev/shm").unwrap())
    }

    fn memory(&self) -> Memory {
        Memory::at(self.0.path()).unwrap()
    }

    /// Makes a validator's keys and home here.
    fn found(&self) -> Home {
        let params = Params::for_devnet(Duration::from_secs(1), 1);
        let (hash, keys) =
            (Hash::default(), [1, 2].map(|it| SecretKey::from_seed([it; 32]).public()).to_vec());
        let accounts = Genesis {
            ledger_root: hash,
            code_hash: hash,
            members: vec![SecretKey::from_seed([3; 32]).public()],
            operators: Vec::new(),
            validators: Vec::new(),
            params,
            member_keys: Vec::new(),
            held_calls: Default::default(),
            payment_ids: None,
        };
        let Config { api, listen, .. } = Config::default();
        let site = |it| Site {
            home: self.0.path().join(format!("node{it}")),
            api,
            listen,
            address: format!("a:{it}"),
        };
        let homes =
            stepwise_home::found(&accounts, params, keys, &[1, 2, 3, 4].map(site), &Config::default());
        let home = homes.unwrap().remove(0);
        note_new_key(&self.memory(), &home.keys().unwrap().identity).unwrap();
        home
    }

    /// Starts a process in a home.
    fn run(&self, home: &Home) -> Arc<Custody> {
        Arc::new(Custody::open_in(home, self.memory()).unwrap())
    }

    /// Starts the validator's own process, with its API.
    async fn start(&self, home: &Home) -> (Arc<Custody>, Client) {
        let custody = Arc::new(Custody::open_in(home, self.memory()).unwrap().of_node());
        let desk = Desk::new(home.dir(), self.memory(), Some(custody.clone()), |_, _| false);
        (custody, serve(desk).await.0)
    }

    /// A follower of any chain but [`STRANGE`].
    fn desk(&self, home: &TempDir) -> Desk {
        Desk::new(home.path(), self.memory(), None, |chain_id, _| chain_id != STRANGE)
    }
}

/// A URL, what answers there, and what an eavesdropper has seen.
struct Address {
    desk: Desk,
    seen: Vec<(Bytes, Vec<u8>)>,
    /// Takes the place of the next reply.
    forged: Option<Vec<u8>>,
}

async fn serve(desk: Desk) -> (Client, Arc<Mutex<Address>>) {
    let address = Arc::new(Mutex::new(Address { desk, seen: Vec::new(), forged: None }));
    let shared = address.clone();
    let answer = async move |body: Bytes| {
        let mut address = shared.lock();
        let reply = address.desk.answer(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        address.seen.push((body, reply.clone()));
        Ok::<_, StatusCode>(address.forged.take().unwrap_or(reply))
    };
    (listen(post(answer)).await, address)
}

async fn listen(route: axum::routing::MethodRouter) -> Client {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/v1/witness", route)).into_future());
    client
}

fn key_of(witness: impl AsRef<Path>) -> PublicKey {
    stepwise_home::witness_key(witness.as_ref()).unwrap().public()
}

fn witnessed(mut home: Home, client: &Client, folder: impl AsRef<Path>) -> Home {
    let witness_key = Some(key_of(folder));
    home.configure(Config { witness: Some(client.url().to_owned()), witness_key, ..home.config().clone() })
        .unwrap();
    home
}

fn mark(number: u32) -> Mark {
    Mark { number, ..Mark::first() }
}

async fn advance(custody: &Custody, number: u32) {
    let held = custody.read().await.unwrap();
    custody.swap(held.as_ref(), Some(&mark(number))).await.unwrap();
}

async fn lacks_mark(custody: &Custody) -> bool {
    !slot::bounds_votes(custody.read().await.unwrap().as_ref())
}

async fn refusal(custody: &Custody) -> String {
    custody.read().await.unwrap_err().to_string()
}

#[tokio::test]
async fn a_mark_outlasts_its_process_but_no_reboot_and_the_first_never_returns() {
    let machine = Machine::new();
    let home = machine.found();
    assert_eq!(Machine::new().run(&home).read().await, Ok(None));
    assert_eq!(machine.run(&home).read().await, Ok(Some(Mark::first())));
    advance(&machine.run(&home), 1).await;
    assert_eq!(machine.run(&home).read().await, Ok(Some(mark(1))));
    let late = machine.run(&home).swap(Some(&Mark::first()), Some(&mark(2))).await;
    assert_eq!(late, Err(WitnessError::Conflict));
    machine.run(&home).release().await.unwrap();
    assert!(lacks_mark(&machine.run(&home)).await);
}

#[tokio::test]
async fn a_missing_or_shared_memory_folder_is_refused() {
    let machine = Machine::new();
    let home = machine.found();
    let gone = Machine::new().run(&home);
    assert!(refusal(&gone).await.contains(MEMORY_VARIABLE));
    assert!(gone.swap(None, Some(&mark(1))).await.is_err());
    fs::set_permissions(machine.memory().path(), fs::Permissions::from_mode(0o777)).unwrap();
    assert!(refusal(&machine.run(&home)).await.contains("another user"));
}

#[tokio::test]
async fn a_mark_moves_to_a_remote_witness_and_outlasts_the_validators_reboot() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let (client, address) = serve(far.desk(&folder)).await;
    let plain = machine.found();
    advance(&machine.run(&plain), 1).await;
    let home = witnessed(plain.clone(), &client, &folder);
    let running = machine.run(&home);
    assert_eq!(running.read().await, Ok(Some(mark(1))));
    assert!(lacks_mark(&machine.run(&plain)).await, "no copy stays behind");

    address.lock().desk = far.desk(&folder);
    running.swap(Some(&mark(1)), Some(&mark(2))).await.unwrap();
    address.lock().desk = far.desk(&folder);
    let rebooted = Machine::new();
    assert_eq!(rebooted.run(&home).read().await, Ok(Some(mark(2))));
    drop(far);
    advance(&running, 3).await;
    assert_eq!(rebooted.run(&home).read().await, Ok(Some(mark(3))), "its process needs no folder");

    let far = Machine::new();
    address.lock().desk = far.desk(&folder);
    assert!(lacks_mark(&machine.run(&home)).await);
    assert_eq!(running.swap(Some(&mark(3)), Some(&mark(4))).await, Err(WitnessError::Lost));
    advance(&running, 4).await;

    let back = machine.run(&plain);
    assert!(back.check_released(None).await.unwrap_err().to_string().contains("node release"));
    let trail = plain.dir().join("witness.json");
    let earlier_copy = fs::read(&trail).unwrap();
    let receipt = machine.run(&plain).release().await.unwrap();
    assert!(lacks_mark(&machine.run(&home)).await);
    assert_eq!(machine.run(&plain).check_released(None).await, Ok(()));
    fs::write(trail, earlier_copy).unwrap();
    assert!(back.check_released(Some("00")).await.is_err());
    assert_eq!(back.check_released(Some(&receipt)).await, Ok(()));
}

#[tokio::test]
async fn only_an_unused_mark_follows_to_another_witness_and_a_release_stops_the_old_process() {
    let (machine, far, folders) = (Machine::new(), Machine::new(), [tempdir().unwrap(), tempdir().unwrap()]);
    let plain = machine.found();
    let first = witnessed(plain.clone(), &serve(far.desk(&folders[0])).await.0, &folders[0]);
    let second = witnessed(plain.clone(), &serve(far.desk(&folders[1])).await.0, &folders[1]);
    let old = machine.run(&first);
    advance(&old, 0).await;
    let new = machine.run(&second);
    assert_eq!(new.read().await, Ok(Some(mark(0))));
    assert_eq!(old.swap(Some(&mark(0)), Some(&mark(1))).await, Err(WitnessError::Conflict));

    advance(&new, 1).await;
    let moved = machine.run(&plain);
    assert!(lacks_mark(&moved).await && moved.unreleased().unwrap().contains("node release"));
    machine.run(&plain).release().await.unwrap();
    assert!(lacks_mark(&moved).await);
    assert_eq!(new.swap(Some(&mark(1)), Some(&mark(2))).await, Err(WitnessError::Conflict));
}

#[tokio::test]
async fn no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run() {
    for trail in ["as it was", "released", "missing"] {
        let (machine, elsewhere) = (Machine::new(), Machine::new());
        let home = machine.found();
        advance(&machine.run(&home), 1).await;
        let rebooted = elsewhere.run(&home);
        assert!(lacks_mark(&rebooted).await && rebooted.unreleased().is_some());
        if trail != "as it was" {
            let receipt = machine.run(&home).release().await.unwrap();
            if trail == "missing" {
                fs::remove_file(home.dir().join("witness.json")).unwrap();
            }
            assert!(elsewhere.run(&home).check_receipt(&receipt).await.is_err(), "{trail}");
        }
        let ((running, api), command) = (elsewhere.start(&home).await, elsewhere.run(&home));
        assert!(command.check_receipt("00").await.is_err());
        assert!(lacks_mark(&running).await && running.unreleased().unwrap().contains("is-gone"));
        command.tell(Saying::Released, &api).await.unwrap();
        assert!(lacks_mark(&running).await && running.unreleased().is_none());
        assert!(elsewhere.start(&home).await.0.unreleased().is_some());
        advance(&running, 2).await;
        assert!(running.unreleased().is_some());
    }
}

#[tokio::test]
async fn a_word_that_its_process_did_not_use_passes_to_no_other() {
    let (maker, machine) = (Machine::new(), Machine::new());
    let home = maker.found();
    let (command, (first, api)) = (machine.run(&home), machine.start(&home).await);
    command.tell(Saying::Latest, &api).await.unwrap();
    stepwise_signer::vouch(&*command).await.unwrap();
    assert!(first.read().await.unwrap().unwrap().is_vouched);
    assert!(!machine.start(&home).await.0.read().await.unwrap().unwrap().is_vouched);
}

#[tokio::test]
async fn with_a_remote_witness_a_word_needs_no_shared_memory_and_cannot_be_replayed() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let home = witnessed(machine.found(), &serve(far.desk(&folder)).await.0, &folder);
    let desk = |custody| Desk::new(home.dir(), machine.memory(), Some(custody), |_, _| false);
    let running = machine.run(&home);
    let (api, address) = serve(desk(running.clone())).await;
    Machine::new().run(&home).tell(Saying::Released, &api).await.unwrap();
    assert!(running.unreleased().is_none());
    advance(&running, 1).await;
    let word = address.lock().seen.pop().unwrap().0;
    address.lock().desk.answer(&word).unwrap();
    assert!(running.unreleased().is_some());
    assert!(desk(machine.run(&home)).answer(&word).is_err());
}

#[tokio::test]
async fn a_home_that_moves_back_erases_the_void_mark_of_its_earlier_stay() {
    let (first, second) = (Machine::new(), Machine::new());
    let home = first.found();
    advance(&first.start(&home).await.0, 1).await;
    advance(&second.start(&home).await.0, 2).await;
    assert!(lacks_mark(&first.start(&home).await.0).await);
    assert_eq!(second.start(&home).await.0.read().await, Ok(Some(mark(2))));
}

#[tokio::test]
async fn a_release_fails_unless_it_erases_the_homes_own_mark() {
    let (first, second) = (Machine::new(), Machine::new());
    let home = first.found();
    advance(&first.run(&home), 1).await;
    advance(&second.run(&home), 2).await;
    for other in [&Machine::new(), &first] {
        assert!(other.run(&home).release().await.unwrap_err().to_string().contains("nothing was erased"));
    }
    let receipt = second.run(&home).release().await.unwrap();
    assert!(second.run(&home).release().await.unwrap_err().to_string().contains(&receipt));
}

#[tokio::test]
async fn a_validator_is_no_witness_against_a_power_cut_on_all() {
    let (machine, folder) = (Machine::new(), tempdir().unwrap());
    let home = machine.found();
    let own = Desk::new(home.dir(), machine.memory(), Some(machine.run(&home)), |_, _| true);
    for (desk, dir, is_remote) in [(own, home.dir(), false), (machine.desk(&folder), folder.path(), true)] {
        let custody = machine.run(&witnessed(home.clone(), &serve(desk).await.0, dir));
        custody.read().await.unwrap();
        assert_eq!(custody.is_remote(), is_remote);
    }
}

#[tokio::test]
async fn neither_end_takes_a_replay_or_a_stranger() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let (client, address) = serve(far.desk(&folder)).await;
    let home = witnessed(machine.found(), &client, &folder);
    advance(&machine.run(&home), 1).await;
    machine.run(&home).release().await.unwrap();
    let seen = address.lock().seen.clone();
    for restarts in [false, true] {
        if restarts {
            address.lock().desk = far.desk(&folder);
        }
        for (request, reply) in &seen {
            address.lock().desk.answer(request).unwrap();
            assert!(lacks_mark(&machine.run(&home)).await);
            address.lock().forged = Some(reply.clone());
            assert!(refusal(&machine.run(&home)).await.contains("not made for the request"));
            let mut altered = request.to_vec();
            altered[40] ^= 1;
            assert!(address.lock().desk.answer(&altered).is_err());
        }
    }
    let other = tempdir().unwrap();
    address.lock().desk = far.desk(&other);
    assert!(refusal(&machine.run(&home)).await.contains("witness_key"));
    let (mut home, key) = (home, stepwise_home::witness_key(other.path()).unwrap().public());
    home.configure(Config { witness_key: Some(key), ..home.config().clone() }).unwrap();
    assert!(lacks_mark(&machine.run(&home)).await);
}

#[tokio::test]
async fn a_witness_serves_only_its_chains_validators_those_it_was_given_and_those_it_had() {
    let (far, rebooted, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let (client, address) = serve(far.desk(&folder)).await;
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let store = async |chain_id, seed| {
        let owner = Owner { chain_id, identity: key(seed).public() };
        let mut remote = Remote::new(Box::new(client.clone()), Some(key_of(&folder)), owner, key(seed));
        remote.swap(&Swap::new(None, Some(&mark(1)))).await.is_ok()
    };
    far.memory().check().unwrap();
    let left_by_0_7_0 = format!("by-{}-{}-on-{STRANGE}", key_of(&folder), key(2).public());
    fs::write(far.memory().path().join(left_by_0_7_0), stepwise_types::encode(&mark(1))).unwrap();
    assert_eq!(
        [store(STRANGE, 1).await, store(STRANGE, 2).await, store(Hash([7; 32]), 3).await],
        [false, true, true]
    );
    Wards::of(folder.path()).admit(key(1).public()).unwrap();
    assert!(store(STRANGE, 1).await);
    address.lock().desk = rebooted.desk(&folder);
    assert_eq!(
        [store(STRANGE, 1).await, store(STRANGE, 2).await, store(STRANGE, 3).await],
        [true, true, false]
    );
}

#[tokio::test]
async fn the_first_mark_is_handed_over_once() {
    let (maker, machines) = (Machine::new(), [Machine::new(), Machine::new()]);
    let (home, memory) = (maker.found(), maker.memory());
    let start = async |machine: &Machine| {
        let custody = machine.run(&home);
        let (client, address) =
            serve(Desk::new(home.dir(), machine.memory(), Some(custody.clone()), |_, _| false)).await;
        (custody, client, address)
    };
    // It is started once where its key was made, and then moved.
    assert_eq!(maker.run(&home).read().await, Ok(Some(Mark::first())));
    let (first, client, address) = start(&machines[0]).await;
    assert_eq!(deliver_first_mark(&machines[1].memory(), &client).await, Ok(Delivery::Missing));
    assert_eq!(deliver_first_mark(&memory, &client).await, Ok(Delivery::Delivered));
    let deed = address.lock().seen.pop().unwrap().0;
    assert_eq!(deliver_first_mark(&memory, &client).await, Ok(Delivery::NotNeeded));
    assert_eq!(first.read().await, Ok(Some(Mark::first())));
    first.swap(Some(&Mark::first()), None).await.unwrap();
    address.lock().desk.answer(&deed).unwrap();
    assert_eq!(first.read().await, Ok(None));

    let (second, client, address) = start(&machines[1]).await;
    assert_eq!(deliver_first_mark(&memory, &client).await, Ok(Delivery::Missing));
    assert!(address.lock().desk.answer(&deed).is_err());
    assert!(lacks_mark(&second).await && lacks_mark(&maker.run(&home)).await);
}

#[tokio::test]
async fn a_release_at_a_remote_witness_fails_unless_it_erases_a_mark() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let home = witnessed(machine.found(), &serve(far.desk(&folder)).await.0, &folder);
    advance(&machine.run(&home), 1).await;
    let copy = machine.run(&home);
    machine.run(&home).release().await.unwrap();
    assert!(copy.release().await.unwrap_err().to_string().contains("nothing was erased"));
}

#[tokio::test]
async fn a_validator_trusts_only_a_witness_whose_key_it_was_given_or_has_used() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let home = witnessed(machine.found(), &serve(far.desk(&folder)).await.0, &folder);
    let mut keyless = home.clone();
    keyless.configure(Config { witness_key: None, ..home.config().clone() }).unwrap();
    assert!(refusal(&machine.run(&keyless)).await.contains("no `witness_key`"));
    advance(&machine.run(&home), 1).await;
    assert_eq!(machine.run(&keyless).read().await, Ok(Some(mark(1))));
}

#[test]
fn a_named_memory_folder_must_be_on_a_tmpfs() {
    let beside_the_program = tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let kind = |path: &Path| rustix::fs::statfs(path).unwrap().f_type;
    let is_on_disk = kind(beside_the_program.path()) != kind("/dev/shm".as_ref());
    let verdict = Memory::at(beside_the_program.path()).unwrap().check();
    assert_eq!(verdict.is_err_and(|error| error.to_string().contains("on a disk")), is_on_disk);
}

#[tokio::test]
async fn a_memory_is_usable_although_something_else_took_its_name_first() {
    let (machine, other) = (Machine::new(), Machine::new());
    let taken = machine.memory().path().to_owned();
    // Only root can make a folder of another user.
    fs::create_dir(&taken).unwrap();
    if std::os::unix::fs::chown(&taken, Some(machine.memory().user() + 1), None).is_err() {
        fs::remove_dir(&taken).unwrap();
        std::os::unix::fs::symlink(other.0.path(), &taken).unwrap();
    }
    let home = machine.found();
    advance(&machine.run(&home), 1).await;
    assert_eq!(fs::read_dir(&taken).unwrap().count(), 0);
    fs::remove_dir_all(taken).unwrap();
    assert_eq!(machine.run(&home).read().await, Ok(Some(mark(1))));
}

#[tokio::test]
async fn a_word_for_a_node_that_cannot_read_it_names_the_remedy() {
    use stepwise_types::api::{Cause, Problem};

    let problem =
        serde_json::to_string(&Problem::new(Cause::Malformed, "Unexpected variant tag: 3")).unwrap();
    let refuse =
        async move || (StatusCode::BAD_REQUEST, [("content-type", "application/problem+json")], problem);
    let (machine, api) = (Machine::new(), listen(post(refuse)).await);
    let error = machine.run(&machine.found()).tell(Saying::Released, &api).await.unwrap_err();
    assert!(error.to_string().contains("Restart it with this one"), "{error}");
}

fn offset_in(reply: ClockReply) -> Option<i64> {
    let ClockReply::Kept { offset_ms, .. } = reply else { panic!("{reply:?}") };
    offset_ms
}

#[tokio::test]
async fn a_witness_keeps_a_clock_through_a_restart_and_takes_no_replayed_or_late_one() {
    let (machine, other, folder) = (Machine::new(), Machine::new(), TempDir::new().unwrap());
    let (client, address) = serve(other.desk(&folder)).await;
    let custody = machine.run(&witnessed(machine.found(), &client, &folder));
    let mut clock = custody.remote_clock().await.unwrap().unwrap();
    assert_eq!(offset_in(clock.ask(Some(5)).await), None, "it had no challenge");
    assert_eq!(offset_in(clock.ask(Some(6)).await), Some(6));
    let (request, reply) = address.lock().seen.last().cloned().unwrap();
    assert_eq!(offset_in(clock.ask(Some(7)).await), Some(7));
    client.witness(request.to_vec()).await.unwrap();
    address.lock().forged = Some(reply);
    assert_eq!(clock.ask(None).await, ClockReply::Silent);
    address.lock().desk = other.desk(&folder);
    assert_eq!(offset_in(clock.ask(Some(8)).await), Some(7));
    other.memory().forget(&key_of(&folder)).unwrap();
    address.lock().desk = other.desk(&folder);
    assert_eq!(offset_in(clock.ask(Some(9)).await), None, "that was measured before the reboot");
}

#[tokio::test]
async fn only_its_witness_tells_a_validator_the_time() {
    let (machine, folders) = (Machine::new(), [(); 2].map(|()| TempDir::new().unwrap()));
    let (client, _) = serve(machine.desk(&folders[0])).await;
    let custody = machine.run(&witnessed(machine.found(), &client, &folders[1]));
    assert_eq!(custody.remote_clock().await.unwrap().unwrap().ask(None).await, ClockReply::Silent);
}
