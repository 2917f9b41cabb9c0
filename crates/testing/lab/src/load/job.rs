//! A whole run of `stepwise load`, from finding its starting balances to its report.

use super::{ABSENCE_PATIENCE, Load, Packing, Setup, Step, Traffic, payday::with_payday, script, source};
use crate::{
    MAX_RATE, blocking,
    network::Devnet,
    record::{Event, Fault},
    report::Report,
};
use anyhow::{Context, Result};
use std::{
    collections::HashSet,
    fs::File,
    path::PathBuf,
    time::{Duration, SystemTime},
};
use stepwise_chain::Snapshot;
use stepwise_client::{Client, Nodes, keys};
use stepwise_engine::{Runtimes, State};
use stepwise_offline::traffic::STANDARD_RATE;
use stepwise_types::{PublicKey, SecretKey};

/// How long a run sends standard traffic, unless it is told.
const DEFAULT_DURATION: Duration = Duration::from_secs(60);

/// What to send, where, and for how long.
#[derive(Clone, clap::Args)]
pub struct Job {
    /// A node's URL. Repeat it, or separate URLs with commas
    #[arg(long, value_name = "URL", value_delimiter = ',', required_unless_present_any = ["dir", "judge"])]
    pub node: Vec<Client>,
    /// Take the nodes and keys of this devnet, unless they are given
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// This node is down on purpose, so the run passes though it does not show the last block. Repeat it, or use commas
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub down: Vec<Client>,
    /// The module has rules of its own besides Marrow's. What they refuse, and the money that they move, is then listed
    /// as not judged, and does not fail the run
    #[arg(long)]
    pub own_rules: bool,
    /// Every fault that you cause, one a line: {"node": URL, "kind": "outage", "pause" or "data_loss", "from" and
    /// "until": Unix seconds}. It is read again when sending ends. Only these faults then excuse a wait for staging
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Members' private keys: a folder or one file. Without any, the run only reads
    #[arg(long, value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// The genesis folder or a snapshot, for starting balances [default: a new snapshot from the nodes]
    #[arg(long, value_name = "DIR", visible_alias = "genesis")]
    pub snapshot: Option<PathBuf>,
    /// Transfers a second, or lines of a script a second
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u64).range(1..=MAX_RATE), default_value_t = STANDARD_RATE)]
    pub rate: u64,
    /// How long to send [default: 1m, or the whole script]. Ctrl-C ends the run early, with its report
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Send until a migration has finished. It fails after 100 blocks with no upgrade pending and no sweep
    #[arg(long, conflicts_with_all = ["duration", "script"])]
    pub until_finished: bool,
    /// Double the traffic for this long, from a few seconds after the first migration has finished
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with_all = ["until_finished", "script"])]
    pub payday: Option<Duration>,
    /// The form of the calls.
    #[command(flatten)]
    pub packing: Packing,
    /// Seeds the traffic [default: random]
    #[arg(long, value_name = "S", default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
    /// Play this file in place of standard traffic. Each line is {"call": {..}}, {"query": {..}} or
    /// {"wait": "final"}, and may have "at" (seconds) and "signer"
    #[arg(long, value_name = "FILE")]
    pub script: Option<PathBuf>,
    /// Write every request and answer here [default: load-TIME.jsonl, in --dir or the current folder]
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
}

struct Schedule {
    steps: Box<dyn Iterator<Item = Step> + Send>,
    giant: Option<String>,
    notes: Vec<String>,
}

impl Job {
    /// Runs the job. If `stop` ends first, the run stops sending and still gives its report. After `hurry`
    /// it no longer waits for what it has sent.
    pub async fn run(
        self,
        stop: impl Future<Output = ()>,
        hurry: impl Future<Output = ()>,
    ) -> Result<Report> {
        let mut stop = std::pin::pin!(stop);
        let scratch = tempfile::Builder::new().prefix("stepwise-load-").tempdir()?;
        let (clients, keys) = self.nodes_and_keys()?;
        let place = |down: &Client| {
            let node = clients.iter().position(|client| client.url() == down.url());
            node.with_context(|| format!("--down names {}, which is no node of this run", down.url()))
        };
        let down = self.down.iter().map(place).collect::<Result<Vec<_>>>()?;
        let urls = Vec::from_iter(clients.iter().map(|client| client.url().to_owned()));
        self.listed_faults(&urls)?;
        let name = format!("load-{}.jsonl", SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
        let record = self.record.clone().unwrap_or_else(|| self.dir.clone().unwrap_or_default().join(name));
        let prepare = async {
            let nodes = Nodes::new(clients.clone(), ABSENCE_PATIENCE)?;
            let held = Vec::from_iter(keys.iter().map(SecretKey::public));
            let mut members = source::members(&nodes).await?;
            let opening = match self.snapshot.clone() {
                Some(dir) => blocking(move || Ok(Snapshot::open(&dir, Runtimes::default())?)).await?,
                None => source::save_snapshot(&nodes, scratch.path()).await?,
            };
            let (job, opening) = (self.clone(), opening.state().clone());
            // It signs only with first keys.
            members.retain(|id| opening.system().keyring.of(id).keys.contains(id));
            let (schedule, opening) =
                blocking(move || Ok((job.schedule(&opening, &held, &members)?, opening))).await?;
            let (giant, record) = (schedule.giant.clone(), record.clone());
            let load = Load::start(Setup { nodes: clients, keys, opening, giant, record }).await?;
            anyhow::Ok((load, schedule))
        };
        let (mut load, Schedule { steps, mut notes, .. }) = tokio::select! {
            prepared = prepare => prepared?,
            () = &mut stop => anyhow::bail!("interrupted"),
        };
        down.into_iter().for_each(|node| load.session.recorder.add(Event::Down { node }));
        load.session.packing.get_or_init(|| self.packing);
        if self.own_rules {
            load.session.recorder.add(Event::OwnRules);
        }
        if let Some(dir) = self.dir.clone().filter(|_| self.node.is_empty()) {
            load.follow_devnet(dir);
        }
        notes.push(format!("Every request and answer is in {}.", record.display()));
        notes.iter().for_each(|note| eprintln!("{note}"));

        let line = load.show_progress();
        let ends_by_itself = self.script.is_some() || self.until_finished;
        let duration = self.duration.unwrap_or(if ends_by_itself { Duration::MAX } else { DEFAULT_DURATION });
        let steps = with_payday(steps, self.payday.unwrap_or_default(), load.has_migrated());
        let player = load.play(steps.take_while(move |step| step.after < duration));
        let finished = load.migration_finished();
        let recorder = load.session.recorder.clone();
        let sending = async {
            tokio::select! {
                played = player => played?,
                finished = finished, if self.until_finished => finished,
                () = stop => {
                    anyhow::ensure!(!self.until_finished, "a signal stopped it before a migration had finished");
                    anyhow::ensure!(self.script.is_none(), "a signal stopped it before the end of its script");
                    recorder.add(Event::Interrupted);
                    Ok(())
                }
            }
        };
        let trouble = load.during(sending).await.flatten().err();
        let listed = self.listed_faults(&urls).map(|it| it.into_iter().for_each(|event| recorder.add(event)));
        let trouble = trouble.or(listed.err());
        line.say("Waiting for the last transactions, then checking every answer against the books");
        drop(line);
        let mut report = load.finish(trouble, hurry).await?;
        report.notes.splice(0..0, notes);
        Ok(report)
    }

    /// The tester's list, if there is one. It may name other runs' nodes too, which are left out.
    fn listed_faults(&self, urls: &[String]) -> Result<Option<Event>> {
        let faults = self.faults.as_deref().map(Fault::read_file).transpose()?;
        Ok(faults.map(|all| Event::Faults(all.into_iter().filter(|it| urls.contains(&it.node)).collect())))
    }

    fn nodes_and_keys(&self) -> Result<(Vec<Client>, Vec<SecretKey>)> {
        let devnet = self.dir.as_deref().map(Devnet::open).transpose()?;
        let clients = match &devnet {
            Some(devnet) if self.node.is_empty() => devnet.connect()?.clients().to_vec(),
            _ => self.node.clone(),
        };
        let folder = self.keys.clone().or(devnet.map(|devnet| devnet.keys));
        Ok((clients, folder.as_deref().map(keys::read).transpose()?.unwrap_or_default()))
    }

    fn schedule(
        &self,
        opening: &State,
        held: &[PublicKey],
        members: &HashSet<PublicKey>,
    ) -> Result<Schedule> {
        if let Some(path) = &self.script {
            let text = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            let steps = script::read(text, held, self.rate, |account| script::owner_in(opening, account))?;
            let late = steps.iter().filter(|step| self.duration.is_some_and(|end| step.after >= end)).count();
            anyhow::ensure!(
                late == 0,
                "--duration ends before {late} of the script's lines; raise it, or leave it out"
            );
            return Ok(Schedule { steps: Box::new(steps.into_iter()), giant: None, notes: Vec::new() });
        }
        let members: Vec<PublicKey> = held.iter().copied().filter(|key| members.contains(key)).collect();
        let strangers = held.len() - members.len();
        anyhow::ensure!(
            held.is_empty() || !members.is_empty(),
            "none of the keys is a member's, so nothing could be sent"
        );
        let traffic = Traffic::new(opening, members, self.rate, self.seed)?;
        let mut notes = vec![format!("{}, seed {}.", traffic.describe(self.rate), self.seed)];
        notes.extend(
            (strangers > 0).then(|| format!("{strangers} of the keys are not members, and send nothing.")),
        );
        notes.extend(traffic.caveat());
        Ok(Schedule { giant: Some(traffic.giant().to_owned()), steps: Box::new(traffic), notes })
    }
}
