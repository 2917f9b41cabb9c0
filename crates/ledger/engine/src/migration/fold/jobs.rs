//! The large accounts that are being converted, and the order in which they get steps.

use crate::{
    Fault,
    MessageError::{self, Early, Invalid, Stale},
    System,
    ledger::Stored,
};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{Rules, governance::Message};

/// The most accounts that can be in demand at once, and again that can be urged.
pub const MAX_DEMANDED: usize = 64;

/// Where demands have no ranks, a leader takes no demand from others once so many accounts are in demand.
const MAX_UNRANKED: usize = 8;

/// A large account whose conversion has been taken up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    /// The account's id.
    pub account: String,
    /// Whether a call or a query has waited for it. Otherwise the sweep came upon it.
    pub is_demanded: bool,
}

/// The jobs in the order of their next turns. The urged take turns first, and then the others in demand.
///
/// Anyone can demand an account. From protocol 6 on the oldest and the newest demand have every other turn, so demands that
/// all come before a query's, or all after, double its wait at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Jobs {
    all: Vec<Job>,
    /// How many are urged. It has a record of its own.
    #[borsh(skip)]
    pub(crate) urged: u32,
    /// Whether the other demands are listed from the newest to the oldest. So has this.
    #[borsh(skip)]
    pub(crate) is_newest_first: bool,
}

impl Jobs {
    /// All of them.
    pub fn all(&self) -> &[Job] {
        &self.all
    }

    /// Those that somebody waits for.
    pub fn demanded(&self) -> &[Job] {
        &self.all[..self.all.partition_point(|job| job.is_demanded)]
    }

    /// Those among them that a signed call waits for, from protocol 3 on.
    pub fn urged(&self) -> &[Job] {
        &self.all[..self.urged as usize]
    }

    /// Whether somebody waits for this account.
    pub fn is_demanded(&self, account: &str) -> bool {
        self.demanded().iter().any(|job| job.account == account)
    }

    /// Gives a job the next turn after those in demand, in place of any other for its account.
    pub(crate) fn add(&mut self, job: Job) {
        self.remove(&job.account);
        let is_first = job.is_demanded && self.is_newest_first;
        self.all.insert(if is_first { self.urged as usize } else { self.demanded().len() }, job);
    }

    /// Ends the turn of the first job, which has another if it `goes_on`.
    pub(crate) fn end_turn(&mut self, goes_on: bool, rules: &Rules) {
        let (job, is_urged) = (self.all[0].clone(), self.urged > 0);
        let alternates = rules.alternates_demands && job.is_demanded && !is_urged;
        match goes_on {
            false => self.remove(&job.account),
            true if is_urged => self.urge(&job.account),
            true if alternates => {}
            true => self.add(job),
        }
        if alternates {
            let demanded = self.demanded().len();
            self.all[..demanded].reverse();
            self.is_newest_first = !self.is_newest_first && demanded > 0;
        }
    }

    /// Gives an account the next turn after the urged ones, and counts it among them.
    pub(crate) fn urge(&mut self, account: &str) {
        self.remove(account);
        self.all.insert(self.urged as usize, Job { account: account.to_owned(), is_demanded: true });
        self.urged += 1;
    }

    fn is_urged(&self, account: &str) -> bool {
        self.urged().iter().any(|job| job.account == account)
    }

    fn remove(&mut self, account: &str) {
        self.urged -= u32::from(self.is_urged(account));
        self.all.retain(|job| job.account != account);
    }
}

impl System {
    /// The jobs that have the place which a leader would ask for, if it left out a call for their account.
    pub fn jobs_for_calls(&self) -> &[Job] {
        let jobs = self.open_migration().map(|migration| &migration.jobs);
        jobs.map_or(&[], |jobs| if self.rules().ranks_demands { jobs.urged() } else { jobs.demanded() })
    }

    /// The message by which it asks.
    pub(crate) fn ask_for(&self, account: String) -> Message {
        if self.rules().ranks_demands { Message::Urge(account) } else { Message::Demand(account) }
    }

    /// Drops the unsigned demands that would slow a payment's job too much, under rules that treat all alike.
    pub(crate) fn ration_demands(&self, messages: &mut Vec<Message>) {
        if !self.rules().ranks_demands {
            let mut places = self.jobs_for_calls().len()..MAX_UNRANKED;
            messages.retain(|message| !matches!(message, Message::Demand(_)) || places.next().is_some());
        }
    }

    /// Only an account that no call can use may get a job, so a demand never makes anybody wait.
    pub(crate) fn check_demand(
        &self,
        stored: &Stored<'_>,
        account: &str,
        is_urgent: bool,
    ) -> Result<Result<(), MessageError>, Fault> {
        if is_urgent && !self.rules().ranks_demands {
            return Ok(Err(Invalid(format!("{} has no such message", self.protocols.current))));
        }
        let Some(jobs) = self.open_migration().map(|migration| &migration.jobs) else {
            return Ok(Err(Stale("no migration is open".into())));
        };
        let (has_place, taken) = match is_urgent {
            true => (jobs.is_urged(account), jobs.urged().len()),
            false => (jobs.is_demanded(account), jobs.demanded().len() - jobs.urged().len()),
        };
        Ok(if has_place {
            Err(Stale("the account is in demand already".into()))
        } else if taken == MAX_DEMANDED {
            Err(Early(format!("{MAX_DEMANDED} accounts are in demand already")))
        } else if !stored.needs_job(account)? {
            Err(Stale("the account does not wait for its conversion".into()))
        } else {
            Ok(())
        })
    }
}
