//! Runs the signer against its witness.

use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use stepwise_host::Host;
use stepwise_signer::{Signer, Trouble, Witness, WitnessError, Write};
use stepwise_types::{Hash, encode};
use tokio::sync::{Notify, watch};

/// How often an idle witness is read. That finds one which has rebooted, and a mark that an operator has placed.
const READ_PERIOD: Duration = Duration::from_secs(1);

/// Between two tries of a witness that does not answer, or that refuses a write.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The writes whose times show how slow the witness is.
const TIMED_WRITES: usize = 16;

/// The process's signer, and the only task that talks to its witness.
pub struct Keeper {
    host: Host,
    witness: Arc<dyn Witness>,
    signer: Mutex<Signer>,
    /// Says that the signer may have a write to make.
    work: Notify,
    /// Fires when the witness has answered or failed.
    answers: watch::Sender<()>,
    write_times: Mutex<VecDeque<Duration>>,
}

impl Keeper {
    pub fn start(host: &Host, mut signer: Signer, witness: Arc<dyn Witness>) -> Arc<Self> {
        signer.set_unreleased(witness.unreleased());
        let (signer, work, answers) = (Mutex::new(signer), Notify::new(), watch::Sender::default());
        let keeper = Arc::new(Self {
            host: host.clone(),
            witness,
            signer,
            work,
            answers,
            write_times: Mutex::default(),
        });
        host.spawn("witness", keeper.clone().run());
        keeper
    }

    pub fn is_remote(&self) -> bool {
        self.witness.is_remote()
    }

    /// How long the witness took to record a vote, on average over the last few. One stall does not count.
    pub fn write_time(&self) -> Option<Duration> {
        let times = self.write_times.lock();
        (times.iter().sum::<Duration>() - *times.iter().max()?).checked_div(times.len() as u32 - 1)
    }

    pub fn read<T>(&self, read: impl FnOnce(&Signer) -> T) -> T {
        read(&self.signer.lock())
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut Signer) -> T) -> T {
        let result = update(&mut self.signer.lock());
        self.work.notify_one();
        result
    }

    pub fn answers(&self) -> watch::Receiver<()> {
        self.answers.subscribe()
    }

    /// Waits for something that only an answer of the witness brings about.
    pub async fn until(&self, holds: impl Fn(&Signer) -> bool) {
        let mut answers = self.answers();
        while !self.read(&holds) && answers.changed().await.is_ok() {}
    }

    async fn run(self: Arc<Self>) {
        let mut read_at = self.host.elapsed();
        while !self.read(|signer| signer.trouble().is_some_and(Trouble::ends_run)) {
            let write = self.signer.lock().next_write(|| self.token());
            let idle = read_at.saturating_sub(self.host.elapsed());
            match write {
                Some(write) => self.write(write).await,
                None if idle.is_zero() => self.fetch().await,
                None => {
                    self.host.timeout(idle, self.work.notified()).await;
                    continue;
                }
            }
            self.signer.lock().set_unreleased(self.witness.unreleased());
            self.answers.send_replace(());
            read_at = self.host.elapsed() + READ_PERIOD;
        }
    }

    /// A process that is resumed from a snapshot may draw the same numbers again, so the time goes in too.
    fn token(&self) -> [u8; 16] {
        let hash = Hash::of(&encode(&(self.host.random::<16>(), self.host.now_ms())));
        *hash.0.first_chunk().expect("a hash is longer")
    }

    async fn write(&self, write: Write) {
        let start = self.host.elapsed();
        let answer = self.ask(|| self.witness.swap(write.expected.as_ref(), Some(&write.new))).await;
        self.note_write_time(self.host.elapsed().saturating_sub(start));
        match answer {
            Ok(()) => self.signer.lock().written(write),
            Err(WitnessError::Lost) => self.signer.lock().refused(),
            Err(_) => {
                self.host.sleep(RETRY_PAUSE).await;
                self.fetch().await;
            }
        }
    }

    fn note_write_time(&self, time: Duration) {
        let mut times = self.write_times.lock();
        times.push_front(time);
        times.truncate(TIMED_WRITES);
    }

    async fn fetch(&self) {
        let Ok(mark) = self.ask(|| self.witness.read()).await else { return };
        if mark.as_ref().is_some_and(|mark| mark.is_vouched) {
            let Ok(place) = self.ask(|| self.witness.recall()).await else { return };
            self.signer.lock().recalled(place);
        }
        self.signer.lock().found(mark);
    }

    /// Asks until the witness answers. One lost request is no trouble yet.
    async fn ask<T, F: Future<Output = Result<T, WitnessError>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, WitnessError> {
        let mut has_failed = false;
        loop {
            match request().await {
                Err(WitnessError::Unreachable(_)) if !has_failed => has_failed = true,
                Err(WitnessError::Unreachable(reason)) => {
                    self.signer.lock().unreachable(reason);
                    self.answers.send_replace(());
                    self.host.sleep(RETRY_PAUSE).await;
                }
                answer => return answer,
            }
        }
    }
}
