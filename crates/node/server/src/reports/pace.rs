//! Puts what limits a migration's pace into the API's terms. Commands, the dashboard and metrics all read those.

use crate::App;
use stepwise_engine::Migration;
use stepwise_node::Limiter;
use stepwise_types::{Phase, PublicKey, api::LimitedBy};

/// What limits the pace of a sweep.
pub struct Limit {
    pub by: LimitedBy,
    pub validator: Option<PublicKey>,
    pub because: String,
}

/// It gives nothing unless the sweep runs, and the node can tell.
pub fn of(app: &App, migration: &Migration) -> Option<Limit> {
    let limiter = app.node.staging().limiter.filter(|_| migration.progress.phase == Phase::Migrating)?;
    let (by, validator, words) = match limiter {
        Limiter::Ceiling => (LimitedBy::Ceiling, None, "The operators' ceiling limits the pace."),
        Limiter::Allowance => (LimitedBy::Allowance, None, "The protocol's allowance limits the pace."),
        Limiter::Slow(key) => {
            (LimitedBy::SlowValidator, Some(key), " limits the pace: it is slower than the others.")
        }
        Limiter::CatchingUp(key) => (
            LimitedBy::CatchingUp,
            Some(key),
            " limits the pace: it is away or catching up, and blocks must fit its budget when it replays them.",
        ),
        Limiter::Nobody => {
            (LimitedBy::Nobody, None, "The sweep runs at the validators' speed, and none holds it back.")
        }
    };
    let name = validator.map(|key| app.names.of(&key)).unwrap_or_default();
    Some(Limit { by, validator, because: name + words })
}
