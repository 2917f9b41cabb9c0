//! One machine's share of a network that spans many: a folder of homes.

use crate::{
    processes::{self, Lifetime, Processes, Validator},
    seeding,
};
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_chain::Snapshot;
use stepwise_client::Client;
use stepwise_engine::Runtimes;
use stepwise_home::{Home, running_pid};
use stepwise_offline::Recipe;

/// The validators whose homes are in one folder.
pub struct Machine {
    /// In the order of their names.
    pub nodes: Vec<Validator>,
    homes: Vec<Home>,
    dir: PathBuf,
}

impl Machine {
    /// Reads every home in `dir` whose name is `node` and a number. So a copy such as `node0.bak` is left alone.
    pub fn open(dir: &Path) -> Result<Self> {
        let dir = dir.canonicalize().with_context(|| format!("cannot open {}", dir.display()))?;
        let mut paths = fs::read_dir(&dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        let number = |path: &Path| path.file_name()?.to_str()?.strip_prefix("node")?.parse::<u32>().ok();
        paths.retain(|path| number(path).is_some());
        paths.sort_by_key(|path| number(path));
        ensure!(!paths.is_empty(), "{} holds no homes: `stepwise deploy init` writes them", dir.display());
        let homes = paths.par_iter().map(|path| Home::open(path)).collect::<Result<Vec<_>, _>>()?;
        let node = |home: &Home| Ok(Validator { pid: running_pid(home.dir())?, ..Validator::new(home) });
        Ok(Self { nodes: homes.iter().map(node).collect::<Result<_>>()?, homes, dir })
    }

    /// Gives each stopped validator that has no state its own copy of a genesis folder's.
    pub fn seed(&self, genesis: &Path) -> Result<()> {
        let snapshot = Snapshot::open(genesis, Runtimes::default())?;
        seeding::seed(&self.unseeded()?, &snapshot)
    }

    /// The same from accounts that are generated here, and removed afterwards.
    pub fn generate(&self, recipe: Recipe) -> Result<()> {
        if self.unseeded()?.is_empty() {
            return Ok(());
        }
        let scratch = tempfile::Builder::new().prefix("genesis-").tempdir_in(&self.dir)?;
        stepwise_offline::generate(recipe, scratch.path())?;
        self.seed(scratch.path())
    }

    fn unseeded(&self) -> Result<Vec<&Home>> {
        let mut unseeded = Vec::new();
        for (home, node) in self.homes.iter().zip(&self.nodes) {
            if node.pid.is_none() && !home.has_begun()? {
                unseeded.push(home);
            }
        }
        Ok(unseeded)
    }

    /// Starts the validators that are not running, and returns when each answers as itself. It does not
    /// wait for them to be ready, which takes the other machines.
    pub async fn start(&mut self, program: &Path) -> Result<()> {
        let mut seen = BTreeMap::new();
        for home in &self.homes {
            if let Some(twin) = seen.insert(home.identity(), home.dir()) {
                bail!(
                    "{} and {} hold one validator's key. Move the copy out of {}",
                    twin.display(),
                    home.dir().display(),
                    self.dir.display()
                );
            }
        }
        let mut started = Processes::start(&mut self.nodes, program, Lifetime::Detached)?;
        let is_itself = async |index: usize, client: &Client| {
            ensure!(
                client.node().await?.identity == self.homes[index].identity(),
                "another node has its port"
            );
            Ok(())
        };
        started.await_each(&self.nodes, Duration::ZERO, is_itself).await?;
        started.check_alive(&self.nodes)?;
        started.release();
        Ok(())
    }

    /// Stops every running validator, and says how many there were.
    pub fn stop(&self) -> Result<usize> {
        processes::stop(&self.nodes)
    }
}
