//! Replaces one validator of a running devnet by a motion.

use super::{Devnet, Lifetime, Processes, Validator, ports};
use anyhow::{Context, Result, bail, ensure};
use std::{mem, path::Path, slice, time::Duration};
use stepwise_admin::processes::stop;
use stepwise_client::{Nodes, governance};
use stepwise_consensus::Keys;
use stepwise_home::{Config, Home};
use stepwise_types::{Names, Newcomer, RosterChange, api::Ending, governance::Action};
use stepwise_witness::{Memory, Wards, note_new_key};

/// A newcomer that has not fetched the state in time gets twice as long, this often.
const ATTEMPTS: u32 = 7;

impl Devnet {
    /// Gives validator `index`'s seat to one with new keys, a new address and an empty disk. It returns the first
    /// height of the new epoch once the newcomer votes, and the old validator has stopped.
    pub async fn replace(&mut self, index: usize, program: &Path) -> Result<u64> {
        self.settle_seat(program).await?;
        let count = self.nodes.len();
        let old = self
            .nodes
            .get(index)
            .with_context(|| format!("the devnet has nodes 0 to {}", count - 1))?
            .clone();
        let nodes = self.connect()?;
        self.back_up_keys()?;
        let homes = self
            .nodes
            .iter()
            .map(|node| Home::open(&self.key_backup(node)))
            .collect::<Result<Vec<_>, _>>()?;
        let (keys, ports) = (Keys::generate(), ports::claim(&self.dir, 2)?);
        let (api, listen) = (ports[0].address, ports[1].address);
        let listed =
            homes.iter().filter_map(|home| Some((home.identity()?, home.config().listen.to_string())));
        let peers = listed.chain([(keys.identity.public(), listen.to_string())]).collect();
        let config = Config { api, listen, address: None, peers, ..homes[index].config().clone() };

        let is_free =
            |name: &String| !self.dir.join(name).exists() && !self.key_backups().join(name).exists();
        let name = (2..).map(|turn| format!("node{index}-{turn}")).find(is_free).expect("some name is free");
        let home = Home::create(&self.dir.join(&name), &config, homes[index].genesis(), Some(&keys))?;
        note_new_key(&Memory::own()?, &keys.identity)?;
        if let Some(witness) = self.witnesses.get(index) {
            Wards::of(&witness.home).admit(keys.identity.public())?;
        }
        for known in self.nodes.iter().filter_map(|node| Home::open(&node.home).ok()) {
            home.add_names(&known.names()?)?;
        }
        home.add_names(&Names([(keys.identity.public(), name)].into()))?;
        let mut new = Validator::new(&home);
        // Whenever this is interrupted, `down` and `up` must know of both nodes.
        self.rival = Some((index, new.clone()));
        self.save()?;
        let mut started = Processes::start(slice::from_mut(&mut new), program, Lifetime::Detached)?;

        let change = RosterChange {
            remove_validators: homes[index].identity().into_iter().collect(),
            add_validators: vec![Newcomer { validator: keys.validator(), address: listen.to_string() }],
            ..RosterChange::default()
        };
        let height = self.enact(&nodes, change).await?;
        started.release();
        (self.nodes[index], self.rival) = (new.clone(), Some((index, old)));
        self.save()?;
        self.back_up_keys()?;
        let votes = async |_, client: &stepwise_client::Client| {
            ensure!(
                client.status().await?.height >= height && client.node().await?.voting,
                "it does not vote yet"
            );
            Ok(())
        };
        started.await_each(slice::from_ref(&new), self.params.block_time() * 10, votes).await?;
        self.dismiss_rival()?;
        Ok(height)
    }

    /// Ends a replacement that was interrupted: the node that the chain seats stays, and the other stops.
    pub(super) async fn settle_seat(&mut self, program: &Path) -> Result<()> {
        let Some((index, mut rival)) = self.rival.clone() else { return Ok(()) };
        let nodes = self.connect_when_up()?;
        Processes::start(slice::from_mut(&mut rival), program, Lifetime::Detached)?.release();
        let seated = loop {
            let chain = nodes.retry(|client| async move { client.governance().await }).await?;
            if chain.roster_change.is_none_or(|change| change.ending.is_some()) {
                break chain.validators;
            }
            tokio::time::sleep(self.params.block_time()).await;
        };
        if rival.identity.is_some_and(|identity| seated.contains(&identity)) {
            self.rival = Some((index, mem::replace(&mut self.nodes[index], rival)));
            self.back_up_keys()?;
        }
        self.dismiss_rival()
    }

    fn dismiss_rival(&mut self) -> Result<()> {
        stop(&Vec::from_iter(self.rival.take().map(|(_, node)| node)))?;
        self.save()
    }

    /// Has `change` authorized until it is enacted, and gives its height.
    async fn enact(&self, nodes: &Nodes, change: RosterChange) -> Result<u64> {
        let ask = || nodes.retry(|client| async move { client.governance().await });
        let mut reason = None;
        for attempt in 0..ATTEMPTS {
            let chain = ask().await?;
            let height = chain.height + (self.notice_blocks(&chain) << attempt);
            let action = Action::Roster(RosterChange { height, ..change.clone() });
            let number = governance::decide(nodes, action, &self.operator_keys()?).await?.number;
            eprintln!("The change is authorized for height {height}");
            let ended = loop {
                match ask().await?.roster_change.filter(|it| it.sequence >= number && it.ending.is_some()) {
                    Some(ended) => break ended,
                    None => {
                        tokio::time::sleep((self.params.block_time() / 4).min(Duration::from_secs(1))).await
                    }
                }
            };
            if ended.ending == Some(Ending::Enacted) && ended.sequence == number {
                return Ok(height);
            }
            reason = ended.reason;
            eprintln!("It lapsed: {}", reason.as_deref().unwrap_or("no reason is given"));
        }
        bail!("the change lapsed {ATTEMPTS} times: {}", reason.unwrap_or_default())
    }
}
