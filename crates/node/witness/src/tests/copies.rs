//! Processes that were replaced, and memory that was copied or restored.

use super::*;

/// A validator's process: its signer, and the custody that takes its writes.
struct Process(Signer, Arc<Custody>);

impl Process {
    async fn start(machine: &Machine, home: &Home) -> Self {
        let custody = machine.start(home).await.0;
        let mut signer = Signer::new(home.keys().unwrap().clone(), home.genesis().chain_id());
        signer.found(custody.read().await.unwrap());
        let mut process = Self(signer, custody);
        assert!(process.writes().await);
        process
    }

    async fn writes(&mut self) -> bool {
        let revision = self.0.touch();
        let write = self.0.next_write(rand::random).unwrap();
        match self.1.swap(write.expected.as_ref(), Some(&write.new)).await {
            Ok(()) => self.0.written(write),
            Err(WitnessError::Lost) => self.0.refused(),
            Err(error) => panic!("{error}"),
        }
        self.0.has_stored(revision)
    }
}

#[tokio::test]
async fn a_process_that_was_replaced_while_cut_off_does_not_refill_a_rebooted_witness() {
    for is_remote in [true, false] {
        let (machine, far, rebooted, folder) =
            (Machine::new(), Machine::new(), Machine::new(), tempdir().unwrap());
        let (client, address) = serve(far.desk(&folder)).await;
        let home = if is_remote { witnessed(machine.found(), &client, &folder) } else { machine.found() };
        let (mut old, mut new) =
            (Process::start(&machine, &home).await, Process::start(&machine, &home).await);
        assert!(new.writes().await);
        address.lock().desk = rebooted.desk(&folder);
        fs::remove_dir_all(machine.memory().path()).unwrap();
        assert!(!old.writes().await && lacks_mark(&machine.run(&home)).await);
        assert_eq!(old.0.trouble(), Some(&Trouble::Lost));
        assert_eq!((new.writes().await, lacks_mark(&machine.run(&home)).await), (!is_remote, is_remote));
    }
}

#[tokio::test]
async fn a_replaced_process_does_not_refill_a_witness_that_boots_an_image_of_its_time() {
    let (machine, far, rebooted, folder) =
        (Machine::new(), Machine::new(), Machine::new(), tempdir().unwrap());
    let (client, address) = serve(far.desk(&folder)).await;
    let home = witnessed(machine.found(), &client, &folder);
    let mut old = Process::start(&machine, &home).await;
    let record = fs::read_dir(folder.path().join("wards")).unwrap().next().unwrap().unwrap().path();
    let image = fs::read(&record).unwrap();
    Process::start(&machine, &home).await;
    fs::write(record, image).unwrap();
    address.lock().desk = rebooted.desk(&folder);
    assert!(!old.writes().await && lacks_mark(&machine.run(&home)).await);
}

/// It looks like its original after a reboot, so whether it may vote is for its operator to say.
#[tokio::test]
async fn an_exact_clone_has_no_mark_and_can_release_none() {
    let (machine, clone) = (Machine::new(), Machine::new());
    let home = machine.found();
    advance(&machine.run(&home), 1).await;
    assert!(lacks_mark(&clone.run(&home)).await && clone.run(&home).unreleased().is_some());
    assert!(clone.run(&home).release().await.unwrap_err().to_string().contains("nothing was erased"));
    assert_eq!(machine.run(&home).read().await, Ok(Some(mark(1))));
}

#[tokio::test]
async fn a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark() {
    let machine = Machine::new();
    let home = machine.found();
    advance(&machine.run(&home), 1).await;
    let paths = fs::read_dir(machine.memory().path()).unwrap().map(|it| it.unwrap().path());
    let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    advance(&machine.run(&home), 2).await;
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert!(lacks_mark(&machine.run(&home)).await, "a restored folder brings back an old mark");
}

#[tokio::test]
async fn a_memory_folder_that_is_restored_from_hard_links_holds_no_mark() {
    let machine = Machine::new();
    let home = machine.found();
    advance(&machine.run(&home), 1).await;
    let folder = machine.memory().path().to_owned();
    let backup = tempfile::tempdir_in(folder.parent().unwrap()).unwrap();
    for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
        fs::hard_link(file.path(), backup.path().join(file.file_name())).unwrap();
    }
    advance(&machine.run(&home), 2).await;
    for file in fs::read_dir(&backup).unwrap().map(Result::unwrap) {
        fs::rename(file.path(), folder.join(file.file_name())).unwrap();
    }
    assert!(lacks_mark(&machine.run(&home)).await, "a link brings back an old mark");
}

#[tokio::test]
async fn a_memory_folder_that_is_moved_away_and_back_between_votes_holds_no_old_mark() {
    let machine = Machine::new();
    let home = machine.found();
    let (running, folder) = (machine.run(&home), machine.memory().path().to_owned());
    advance(&running, 1).await;
    let away = folder.with_extension("away");
    fs::rename(&folder, &away).unwrap();
    running.swap(Some(&mark(1)), Some(&mark(2))).await.unwrap();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&away, &folder).unwrap();
    assert!(lacks_mark(&machine.run(&home)).await, "the folder brings back an old mark");
}

/// Gives a step that makes the machine's memory folder look as it does now. It leaves unchanged files alone.
fn back_up(machine: &Machine) -> impl FnOnce() + use<> {
    let folder = machine.memory().path().to_owned();
    let files = move || {
        let paths = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)))
    };
    let backup = files();
    move || {
        let now = files();
        now.iter().filter(|it| !backup.contains(it)).for_each(|it| fs::remove_file(&it.1).unwrap());
        backup.iter().filter(|it| !now.contains(it)).for_each(|it| fs::write(&it.1, &it.0).unwrap());
    }
}

#[tokio::test]
async fn a_copy_from_before_the_first_mark_does_not_give_that_again() {
    let machine = Machine::new();
    let home = machine.found();
    let restore = back_up(&machine);
    advance(&machine.run(&home), 1).await;
    restore();
    assert!(lacks_mark(&machine.run(&home)).await);
}

#[tokio::test]
async fn a_remote_witness_that_restarts_keeps_its_marks_and_takes_no_copy() {
    let (machine, far, folder) = (Machine::new(), Machine::new(), tempdir().unwrap());
    let (client, address) = serve(far.desk(&folder)).await;
    let home = witnessed(machine.found(), &client, &folder);
    advance(&machine.run(&home), 1).await;
    let restore = back_up(&far);
    advance(&machine.run(&home), 2).await;
    address.lock().desk = far.desk(&folder);
    assert_eq!(machine.run(&home).read().await, Ok(Some(mark(2))));
    restore();
    address.lock().desk = far.desk(&folder);
    assert!(lacks_mark(&machine.run(&home)).await);
}

#[test]
fn a_release_that_knows_no_stamps_reads_the_same_mark_from_a_stamped_file() {
    let read: Mark = borsh::from_slice(&stamp::stamped(&mark(7), Hash([1; 32]))).unwrap();
    let mut signer = Signer::new(stepwise_signer::Keys::from_seed([1; 32]), Hash([2; 32]));
    signer.found(Some(read));
    assert_eq!(signer.next_write(|| [0; 16]).map(|it| Mark { token: [0; 16], ..it.new }), Some(mark(7)));
}
