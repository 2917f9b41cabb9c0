//! Builds a node's parts. Each gets handles only to parts that were built before it, so they form no circle.

use crate::{
    blocks::{Commits, Finalizer, Heads, Hints, Jobs, NewsFeed, Reader, Warmth, WorkLog},
    chain::Chain,
    clock::Clock,
    driver::{Driver, Leader, Sweeper},
    env::Env,
    gossip::{Forwarder, Relay, Reports},
    life::Life,
    membership::{Laggards, Leave, Preparation, Roster, Seating},
    pool::{Keeper, Messages, Pool},
    protocols::Protocols,
    recovery::{Cure, Losses, Recoveries, RecoveryFiles, Seals, Stranded, Testifier},
    run::{Damage, Runner},
    sync::{Answerer, Backlog, CatchUp, Opener, Tips},
    trials::{Coverages, Trials},
    voting::Voting,
};
use std::sync::Arc;

/// Builds a shared part from clones of these handles.
macro_rules! part {
    ($part:ident { $($handle:ident),+ $(,)? }) => { Arc::new($part { $($handle: $handle.clone()),+ }) };
    ($part:ident::new($($handle:ident),+)) => { Arc::new($part::new($($handle.clone()),+)) };
}

/// The parts that have a task, or that the facade uses. No part is given this.
pub struct Parts {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub protocols: Arc<Protocols>,
    pub clock: Arc<Clock>,
    pub work: Arc<WorkLog>,
    pub jobs: Arc<Jobs>,
    pub reader: Arc<Reader>,
    pub hints: Arc<Hints>,
    pub messages: Arc<Messages>,
    pub pool: Arc<Pool>,
    pub keeper: Arc<Keeper>,
    pub driver: Arc<Driver>,
    pub sweeper: Arc<Sweeper>,
    pub forwarder: Arc<Forwarder>,
    pub relay: Arc<Relay>,
    pub reports: Arc<Reports>,
    pub testifier: Arc<Testifier>,
    pub recoveries: Arc<Recoveries>,
    pub seals: Arc<Seals>,
    pub stranded: Arc<Stranded>,
    pub laggards: Arc<Laggards>,
    pub leave: Arc<Leave>,
    pub coverages: Arc<Coverages>,
    pub trials: Arc<Trials>,
    pub preparation: Arc<Preparation>,
    pub roster: Arc<Roster>,
    pub cure: Arc<Cure>,
    pub seating: Arc<Seating>,
    pub tips: Arc<Tips>,
    pub catch_up: Arc<CatchUp>,
    pub answerer: Arc<Answerer>,
    pub runner: Arc<Runner>,
}

impl Parts {
    pub fn new(env: Env) -> Self {
        let env = Arc::new(env);
        let chain = Arc::new(Chain::default());
        let life = part!(Life::new(env, chain));
        let voting = part!(Voting::new(env, life));
        let work = part!(WorkLog::new(life));
        let protocols = part!(Protocols::new(env, work));
        let coverages = part!(Coverages::new(env, life));
        let clock = part!(Clock::new(env, life, voting));

        let heads = part!(Heads::new(life));
        let news = Arc::new(NewsFeed::default());
        let commits = part!(Commits::new(env, chain, life, work, news));
        let jobs = part!(Jobs::new(env, life, heads, work, commits, news));
        let warmth = part!(Warmth::new(env, chain, life, jobs, work));
        let reader = part!(Reader::new(env, voting, heads, jobs));
        let hints = part!(Hints::new(env, chain, voting, heads, jobs, work));
        let finalizer = part!(Finalizer::new(env, chain, life, commits, jobs, warmth));

        let messages = part!(Messages::new(chain, life, voting, protocols, heads));
        let pool = Arc::new(Pool::new(messages.clone(), news, env.host.random()));
        let keeper = part!(Keeper { env, chain, life, voting, clock, heads, jobs, messages, pool });

        let leader =
            part!(Leader { env, chain, life, protocols, clock, heads, jobs, reader, hints, messages, pool });
        let epoch = None;
        let driver = part!(Driver {
            epoch,
            env,
            chain,
            life,
            voting,
            protocols,
            clock,
            heads,
            jobs,
            warmth,
            finalizer,
            leader
        });
        let sweeper = part!(Sweeper { env, life, clock, heads, jobs });
        let forwarder = part!(Forwarder {
            env,
            voting,
            protocols,
            coverages,
            clock,
            heads,
            jobs,
            reader,
            hints,
            messages,
            pool
        });
        let relay = part!(Relay { env, chain, heads, messages, pool });
        let reports = part!(Reports { voting, clock, jobs });

        let files = part!(RecoveryFiles { env });
        let losses = part!(Losses::new(life, pool));
        let testifier = part!(Testifier::new(env, chain, life, voting, files));
        let recoveries = part!(Recoveries { env, chain, life, clock, voting, files, losses, testifier });
        let seals = part!(Seals::new(env, chain, life));
        let stranded = part!(Stranded { env, chain, voting, files });

        let laggards = part!(Laggards::new(env, life, voting));
        let leave = part!(Leave::new(env, chain, life, voting, protocols, laggards));
        let trials = part!(Trials::new(env, chain, life, jobs, coverages));
        let preparation = part!(Preparation { env, chain, life, jobs, protocols, messages, leave, trials });
        let roster = part!(Roster { env, life, voting, messages, preparation });
        let cure = part!(Cure { env, chain, life, clock, testifier });
        let seating = part!(Seating { env, life, voting, clock, pool, driver, files, testifier });

        let tips = part!(Tips::new(env, chain, life, voting, heads, losses));
        let opener = part!(Opener { env, chain, life, heads, jobs, pool });
        let backlog = part!(Backlog { env, life, jobs });
        let catch_up = part!(CatchUp {
            env,
            life,
            voting,
            heads,
            jobs,
            finalizer,
            pool,
            recoveries,
            stranded,
            tips,
            opener,
            backlog
        });
        let answerer = part!(Answerer::new(env, chain, life, voting, heads, jobs, files, seals, leave, tips));

        let damage = part!(Damage { env, life, tips });
        let runner =
            part!(Runner { env, chain, life, voting, commits, warmth, opener, answerer, damage, seals });
        Self {
            env,
            chain,
            life,
            voting,
            protocols,
            clock,
            work,
            jobs,
            reader,
            hints,
            messages,
            pool,
            keeper,
            driver,
            sweeper,
            forwarder,
            relay,
            reports,
            testifier,
            recoveries,
            seals,
            stranded,
            laggards,
            leave,
            coverages,
            trials,
            preparation,
            roster,
            cure,
            seating,
            tips,
            catch_up,
            answerer,
            runner,
        }
    }
}
