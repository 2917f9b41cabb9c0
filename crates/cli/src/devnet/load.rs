//! `stepwise load`.

use super::{Interruptions, print_report, rate};
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};
use stepwise_client::{Client, keys};
use stepwise_devnet::{
    judge::Pause,
    load::{self, Job},
    network::Devnet,
};
use stepwise_offline::traffic::STANDARD_RATE;

#[derive(clap::Args)]
pub struct Arguments {
    /// A node's URL. Repeat it, or separate URLs with commas
    #[arg(long, value_name = "URL", value_delimiter = ',', required_unless_present_any = ["dir", "judge"])]
    node: Vec<Client>,
    /// Take the nodes and keys of this devnet, unless they are given
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Members' private keys: a folder or one file. Without any, the run only reads
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// The genesis folder or a snapshot, for starting balances [default: a new snapshot from the nodes]
    #[arg(long, value_name = "DIR", visible_alias = "genesis")]
    snapshot: Option<PathBuf>,
    /// Transfers a second, or lines of a script a second
    #[arg(long, value_name = "R", value_parser = rate(), default_value_t = STANDARD_RATE)]
    rate: u64,
    /// How long to send [default: 1m, or the whole script]. Ctrl-C ends the run early, with its report
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Send until a migration has finished. It fails after 100 blocks with no upgrade pending and no sweep
    #[arg(long, conflicts_with_all = ["duration", "script"])]
    until_finished: bool,
    /// Seeds the traffic [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Play this file in place of standard traffic. Each line is {"call": {..}}, {"query": {..}} or
    /// {"wait": "final"}, and may have "at" (seconds) and "signer"
    #[arg(long, value_name = "FILE")]
    script: Option<PathBuf>,
    /// Write every request and answer here [default: load-TIME.jsonl, in --dir or the current folder]
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Send nothing, and judge this earlier record, or those of several machines as one
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["node", "dir", "script", "record"])]
    judge: Vec<PathBuf>,
    /// You had this node paused, from block FIRST until it had caught up in LAST. That excuses its time on
    /// those blocks, and nothing else. Repeat it, or use commas
    #[arg(long, value_name = "URL=FIRST-LAST", value_delimiter = ',', value_parser = pause, requires = "judge")]
    paused: Vec<Pause>,
}

fn pause(text: &str) -> Result<Pause> {
    let parts = text.rsplit_once('=').and_then(|(url, blocks)| Some((url, blocks.split_once('-')?)));
    let (url, (first, last)) = parts.context("write it as http://host:7700=44-52")?;
    let pause = Pause { url: Client::new(url)?.url().to_owned(), first: first.parse()?, last: last.parse()? };
    ensure!(pause.first <= pause.last, "the pause ends before it begins");
    Ok(pause)
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    if !arguments.judge.is_empty() {
        return print_report(&load::judge_records(&arguments.judge, &arguments.paused)?, output);
    }
    let job = job(arguments)?;
    let mut interruptions = Interruptions::listen()?;
    let (stop, stopped) = tokio::sync::oneshot::channel();
    let second_interruption = async {
        interruptions.next().await;
        let _ = stop.send(());
        interruptions.next().await;
    };
    tokio::select! {
        report = job.run(async { drop(stopped.await) }) => print_report(&report?, output),
        () = second_interruption => anyhow::bail!("interrupted"),
    }
}

fn job(arguments: Arguments) -> Result<Job> {
    let Arguments {
        mut node,
        dir,
        mut keys,
        snapshot,
        rate,
        duration,
        until_finished,
        seed,
        script,
        record,
        ..
    } = arguments;
    if let Some(dir) = &dir {
        let devnet = Devnet::open(dir)?;
        if node.is_empty() {
            node = devnet.connect()?.clients().to_vec();
        }
        keys.get_or_insert(devnet.keys);
    }
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
    Ok(Job {
        nodes: node,
        keys: keys.as_deref().map(keys::read).transpose()?.unwrap_or_default(),
        snapshot,
        rate,
        seed: seed.unwrap_or_else(rand::random),
        duration: duration.or((script.is_none() && !until_finished).then_some(Duration::from_secs(60))),
        until_finished,
        script,
        record: record.unwrap_or_else(|| dir.unwrap_or_default().join(format!("load-{now}.jsonl"))),
    })
}
