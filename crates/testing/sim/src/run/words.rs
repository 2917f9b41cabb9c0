//! The commands by which the operators speak for a validator. What they say is true, but a command may be killed.

use super::Run;
use crate::cluster::Console;
use futures::FutureExt;
use std::time::Duration;
use stepwise_witness::{Saying, commands::LastWitness};

/// One command in so many is killed.
const CUT_ODDS: usize = 4;

impl Run {
    /// Releases the homes that a validator has left, and starts the command that gives its node a word.
    /// It says whether that may run to its end.
    pub(super) async fn give_word(&mut self, site: usize, saying: Saying) -> bool {
        let (world, console) = (self.world.clone(), self.cluster.console(&self.cluster.sites[site]));
        let receipts = self.release_left_homes(site).await;
        let cut = world.one_in(CUT_ODDS).then(|| world.up_to(Duration::from_millis(world.pick(&[15, 1500]))));
        tracing::info!(site, ?saying, ?cut, "WORD");
        let command = async move {
            let said = say(&console, saying, &receipts);
            match world.host.timeout(cut.unwrap_or(Duration::from_secs(3600)), said).await {
                None => world.count("commands cut short"),
                Some(Some(LastWitness::Receipt(_))) => world.count("words with a receipt"),
                Some(Some(_)) => world.count("words without a receipt"),
                Some(None) => world.count("words refused"),
            }
        };
        self.watches[site].command = Some(self.world.host.spawn("command", command));
        cut.is_none()
    }

    /// Whether a command still runs on a machine.
    pub(super) fn is_typing(&mut self, site: usize) -> bool {
        let command = &mut self.watches[site].command;
        command.take_if(|task| task.now_or_never().is_some());
        command.is_some()
    }

    /// Runs `node release` in each, and reboots the machine if that refuses. It gives the receipts.
    async fn release_left_homes(&mut self, number: usize) -> Vec<String> {
        let (cluster, mut receipts) = (&self.cluster, Vec::new());
        let left = self.watches[number].left_homes.iter_mut();
        for home in left.filter(|it| it.memory.is_some()) {
            let mut site =
                cluster.new_site(cluster.sim.machine(), cluster.sites[number].keys.clone(), home.folders());
            (site.remote_witness, site.fingerprint) = (None, home.fingerprint);
            site.memory.set(home.memory.take());
            if let Ok(receipt) = cluster.console(&site).release(LastWitness::Unknown).await {
                self.world.count("homes released");
                receipts.extend(receipt);
                home.memory = site.memory.get();
            }
        }
        receipts
    }
}

/// Says no more of the last witness than the command asks for, and gives what it took.
async fn say<'a>(console: &Console, saying: Saying, receipts: &'a [String]) -> Option<LastWitness<'a>> {
    let mut answers = Vec::from_iter((saying == Saying::Latest).then_some(LastWitness::Unknown));
    answers.extend(receipts.iter().map(|it| LastWitness::Receipt(it)).chain([LastWitness::Gone]));
    for last in answers {
        let outcome = match saying {
            Saying::Latest => console.vouch_truly(last).await.map(drop),
            Saying::Released => console.release(last).await.map(drop),
        };
        match outcome {
            Err(error)
                if ["receipt", "--last-witness-is-gone"].iter().any(|it| error.to_string().contains(it)) => {}
            outcome => return outcome.ok().map(|()| last),
        }
    }
    None
}
