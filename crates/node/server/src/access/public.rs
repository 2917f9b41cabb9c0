//! What is left of the node's own reports for those who are not operators.
//!
//! Notices, findings, motions and the reasons for a halt can all quote an account. So each field that stays is named
//! here, and a new one is left out or fails to compile.

use stepwise_types::{
    RosterChange,
    api::{Cause, Migration, NodeStatus, PendingUpgrade, Problem, ProtocolStatus, Scheduled, Status},
};

/// Of the errors on the node's side, these speak only of the request.
const ABOUT_THE_REQUEST: [Cause; 8] = [
    Cause::Certificates,
    Cause::NotYet,
    Cause::Parked,
    Cause::Converting,
    Cause::Building,
    Cause::Held,
    Cause::Queued,
    Cause::AnswerLost,
];

pub fn public_problem(problem: Problem) -> Problem {
    if problem.status < 500 || ABOUT_THE_REQUEST.iter().any(|cause| problem.is(*cause)) {
        return Problem { node: None, ..problem };
    }
    Problem { node: None, detail: "ask another node; only operators are told more".to_owned(), ..problem }
}

pub fn public_status(status: Status) -> Status {
    let Status { migration, node, rules, .. } = status;
    Status {
        chain_id: status.chain_id,
        height: status.height,
        time_ms: status.time_ms,
        checkpoint: status.checkpoint,
        state_root: status.state_root,
        ledger_root: status.ledger_root,
        code_hash: status.code_hash,
        layout: status.layout,
        block_time_ms: status.block_time_ms,
        budget_ms: status.budget_ms,
        provisional: status.provisional,
        held_calls: status.held_calls,
        overdue: status.overdue,
        void: status.void,
        upgrade: status.upgrade.map(public_upgrade),
        migration: Migration {
            progress: migration.progress,
            permille_done: migration.permille_done,
            is_return: migration.is_return,
            enactment_height: migration.enactment_height,
            finish_height: migration.finish_height,
            time_left: migration.time_left,
            seconds_left: migration.seconds_left,
            ..Migration::default()
        },
        rules: ProtocolStatus {
            protocol: rules.protocol,
            newest_protocol: rules.newest_protocol,
            protocol_change: rules.protocol_change.map(public_change),
            block_time_change: rules.block_time_change.map(public_change),
            capacity: rules.capacity,
            capacity_change: rules.capacity_change.map(public_change),
            ..ProtocolStatus::default()
        },
        node: NodeStatus {
            version: node.version,
            condition: node.condition,
            identity: node.identity,
            voting: node.voting,
            applied_height: node.applied_height,
            applied_time_ms: node.applied_time_ms,
            lag_blocks: node.lag_blocks,
            since_last_block_ms: node.since_last_block_ms,
            is_late: node.is_late,
            validators: node.validators,
            peers: node.peers,
            block_time_ms: node.block_time_ms,
            abridged: true,
            ..NodeStatus::default()
        },
        work: None,
        payments: None,
        machines: None,
        lapsed_upgrade: None,
        motions: Vec::new(),
        roster_change: status.roster_change.map(|change| Scheduled {
            to: RosterChange { height: change.height, ..RosterChange::default() },
            ..public_change(change)
        }),
        correction: None,
    }
}

/// Clients compare a change's dates and ending, also between a member's answer and an operator's.
fn public_change<T>(change: Scheduled<T>) -> Scheduled<T> {
    Scheduled { not_ready: Vec::new(), reason: None, ..change }
}

fn public_upgrade(upgrade: PendingUpgrade) -> PendingUpgrade {
    let PendingUpgrade {
        sequence,
        approvals,
        summary,
        readiness,
        terms,
        stage,
        lock_height,
        ready,
        down,
        needed,
        ..
    } = upgrade;
    let (validators, unlisted) = (Vec::new(), upgrade.validators.len() + upgrade.unlisted);
    PendingUpgrade {
        sequence,
        approvals,
        summary,
        readiness,
        terms,
        stage,
        lock_height,
        ready,
        down,
        needed,
        validators,
        unlisted,
        trial: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reason_for_a_halt_stays_with_the_operators() {
        let shows = |cause| public_problem(Problem::new(cause, "account \"ann\"")).detail.contains("ann");
        assert_eq!([Cause::Halted, Cause::Syncing, Cause::Stale].map(shows), [false; 3]);
        assert_eq!([Cause::BadQuery, Cause::Converting].map(shows), [true; 2]);
    }
}
