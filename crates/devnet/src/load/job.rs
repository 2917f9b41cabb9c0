//! A whole run of `stepwise load`, from finding its starting balances to its report.

use super::{ABSENCE_PATIENCE, Load, Setup, Standard, Step, script, source};
use crate::{blocking, report::Report};
use anyhow::{Context, Result};
use std::{collections::HashSet, fs::File, path::PathBuf, time::Duration};
use stepwise_chain::Snapshot;
use stepwise_client::{Client, Nodes};
use stepwise_engine::{Runtimes, State};
use stepwise_types::{PublicKey, SecretKey};

/// What to send, where, and for how long.
#[derive(Clone)]
pub struct Job {
    /// Nodes of one chain.
    pub nodes: Vec<Client>,
    /// The private keys at hand.
    pub keys: Vec<SecretKey>,
    /// The chain's genesis folder, or a snapshot of it. Without one, the run saves its own.
    pub snapshot: Option<PathBuf>,
    /// Transfers, or lines of the script, a second.
    pub rate: u64,
    /// Seeds standard traffic.
    pub seed: u64,
    /// A script to play in place of standard traffic.
    pub script: Option<PathBuf>,
    /// Steps that fall due after this are not sent.
    pub duration: Option<Duration>,
    /// Whether to stop when a migration ends.
    pub until_finished: bool,
    /// The file to create for the record.
    pub record: PathBuf,
}

struct Schedule {
    steps: Box<dyn Iterator<Item = Step> + Send>,
    giant: Option<String>,
    notes: Vec<String>,
}

impl Job {
    /// Runs the job. If `stop` ends first, the run stops sending and still gives its report.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<Report> {
        let mut stop = std::pin::pin!(stop);
        let scratch = tempfile::Builder::new().prefix("stepwise-load-").tempdir()?;
        let prepare = async {
            let nodes = Nodes::new(self.nodes.clone(), ABSENCE_PATIENCE)?;
            let members = source::members(&nodes).await?;
            let opening = match self.snapshot.clone() {
                Some(dir) => blocking(move || Ok(Snapshot::open(&dir, Runtimes::default())?)).await?,
                None => source::save_snapshot(&nodes, scratch.path()).await?,
            };
            let (job, opening) = (self.clone(), opening.state().clone());
            let (schedule, opening) =
                blocking(move || Ok((job.schedule(&opening, &members)?, opening))).await?;
            let (nodes, keys, record) = (self.nodes.clone(), self.keys.clone(), self.record.clone());
            let load =
                Load::start(Setup { nodes, keys, opening, giant: schedule.giant.clone(), record }).await?;
            anyhow::Ok((load, schedule))
        };
        let (mut load, Schedule { steps, mut notes, .. }) = tokio::select! {
            prepared = prepare => prepared?,
            () = &mut stop => anyhow::bail!("interrupted"),
        };
        notes.push(format!("Every request and answer is in {}.", self.record.display()));
        notes.iter().for_each(|note| eprintln!("{note}"));

        let line = load.show_progress();
        let duration = self.duration.unwrap_or(Duration::MAX);
        let player = load.play(steps.take_while(move |step| step.after < duration));
        let finished = load.migration_finished();
        let sending = async {
            tokio::select! {
                played = player => played?,
                finished = finished, if self.until_finished => finished,
                () = stop => Ok(()),
            }
        };
        let trouble = load.during(sending).await.flatten().err();
        line.say("Waiting for the last transactions, then checking every answer against the books");
        drop(line);
        let mut report = load.finish(trouble).await?;
        report.notes.splice(0..0, notes);
        Ok(report)
    }

    fn schedule(&self, opening: &State, members: &HashSet<PublicKey>) -> Result<Schedule> {
        let held: Vec<PublicKey> = self.keys.iter().map(SecretKey::public).collect();
        if let Some(path) = &self.script {
            let text = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            let steps = script::read(text, &held, self.rate, |account| script::owner_in(opening, account))?;
            return Ok(Schedule { steps: Box::new(steps.into_iter()), giant: None, notes: Vec::new() });
        }
        let members: Vec<PublicKey> = held.iter().copied().filter(|key| members.contains(key)).collect();
        let strangers = held.len() - members.len();
        let traffic = Standard::new(opening, members, self.rate, self.seed)?;
        let mut notes =
            vec![format!("Standard traffic at {} transfers a second, seed {}.", self.rate, self.seed)];
        notes.extend(
            (strangers > 0).then(|| format!("{strangers} of the keys are not members, and send nothing.")),
        );
        notes.extend(traffic.caveat());
        Ok(Schedule { giant: Some(traffic.giant().to_owned()), steps: Box::new(traffic), notes })
    }
}
