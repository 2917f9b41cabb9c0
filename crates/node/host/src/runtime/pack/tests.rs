use crate::{runtime::Context, sim};
use commonware_runtime::{Blob, ReadOptions, Storage, Supervisor, WriteOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Files = [Vec<u8>; 3];

async fn packed(plain: &Context) -> Context {
    plain.child("test").with_pack("pack", |name| name == "old").await.unwrap()
}

async fn read(context: &Context, partition: &str, name: u8) -> Vec<u8> {
    let (file, size) = context.open(partition, &[name]).await.unwrap();
    file.read_at(0, size as usize, ReadOptions::default()).await.unwrap().coalesce().as_ref().to_vec()
}

async fn slots(plain: &Context) -> Vec<Vec<u8>> {
    let mut slots = Vec::new();
    for name in plain.scan("pack").await.unwrap_or_default() {
        let (file, size) = plain.open("pack", &name).await.unwrap();
        slots.push(super::frame::read(&file, 0, size).await.unwrap().as_ref().to_vec());
    }
    slots
}

/// Puts back some of what the slots held `before` the last frame, and says whether that changed anything.
async fn tear(plain: &Context, before: &[Vec<u8>], random: &mut ChaCha8Rng) -> bool {
    let mut is_torn = false;
    for (number, now) in (0u32..).zip(slots(plain).await) {
        let old = |at: usize| before.get(number as usize).and_then(|it| it.get(at)).copied().unwrap_or(0);
        let (start, mut torn) = (random.random_range(0..now.len()), now.clone());
        (start..now.len().min(start + 64)).for_each(|at| torn[at] = old(at));
        is_torn |= torn != now;
        plain
            .open("pack", &number.to_be_bytes())
            .await
            .unwrap()
            .0
            .write_at(0, torn, WriteOptions::SYNC)
            .await
            .unwrap();
    }
    is_torn
}

fn on_disk(seed: u64, test: impl AsyncFnOnce(&Context)) {
    sim::run(seed, |sim| async move { test(sim.machine().boot().context().unwrap()).await });
}

#[test]
fn a_crash_leaves_the_files_as_of_the_last_sync_or_of_the_one_before_if_that_was_torn() {
    on_disk(0, async |plain| {
        let (random, mut synced) = (&mut ChaCha8Rng::seed_from_u64(1), Files::default());
        for _ in 0..300 {
            let (context, mut written) = (packed(plain).await, synced.clone());
            for name in 0..3 {
                assert_eq!(read(&context, "files", name).await, synced[usize::from(name)]);
            }
            let (mut earlier, mut before) = (synced.clone(), slots(plain).await);
            let opened =
                futures::future::try_join_all([&[0], &[1], &[2]].map(|name| context.open("files", name)));
            let files = opened.await.unwrap();
            for _ in 0..random.random_range(1..12) {
                let (name, at) = (random.random_range(0..3), random.random_range(0..300));
                let (file, model) = (&files[name].0, &mut written[name]);
                if random.random_ratio(1, 5) {
                    file.resize(at as u64).await.unwrap();
                    model.resize(at, 0);
                }
                let bytes = vec![random.random::<u8>(); random.random_range(1..100)];
                model.resize(model.len().max(at + bytes.len()), 0);
                model[at..][..bytes.len()].copy_from_slice(&bytes);
                file.write_at(at as u64, bytes, WriteOptions::default()).await.unwrap();
                assert_eq!(
                    super::frame::read(file, 0, model.len() as u64).await.unwrap().as_ref(),
                    &model[..]
                );
                if random.random() {
                    (earlier, before) = (synced.clone(), slots(plain).await);
                    file.sync().await.unwrap();
                    synced[name] = model.clone();
                }
            }
            if random.random() && tear(plain, &before, random).await {
                synced = earlier;
            }
        }
        assert!(slots(plain).await.len() < 40, "slots are not used again");
    });
}

#[test]
fn files_that_are_synced_together_share_a_frame_and_a_removed_one_can_still_be_read() {
    on_disk(0, async |plain| {
        let context = packed(plain).await;
        let (one, other) =
            (context.open("a", &[0]).await.unwrap().0, context.open("b", &[0]).await.unwrap().0);
        one.write_at(0, vec![1; 9], WriteOptions::default()).await.unwrap();
        futures::try_join!(one.sync(), other.write_at(0, vec![2; 9], WriteOptions::SYNC)).unwrap();
        assert_eq!(slots(plain).await.len(), 1);
        context.remove("a", Some(&[0])).await.unwrap();
        for byte in 3..9 {
            other.write_at(0, vec![byte; 9], WriteOptions::SYNC).await.unwrap();
        }
        assert_eq!(super::frame::read(&one, 0, 9).await.unwrap().as_ref(), [1; 9]);
        assert!(packed(plain).await.scan("a").await.unwrap().is_empty());
    });
}

#[test]
fn plain_partitions_of_an_earlier_release_move_in() {
    on_disk(0, async |plain| {
        plain.open("old", &[7]).await.unwrap().0.write_at(0, vec![5; 9], WriteOptions::SYNC).await.unwrap();
        drop(packed(plain).await);
        assert_eq!(plain.partitions().unwrap(), ["pack"]);
        assert_eq!(read(&packed(plain).await, "old", 7).await, [5; 9]);
    });
}
