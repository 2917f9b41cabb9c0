//! After an accepted loss, a Byzantine validator makes up a block for the next recovery to keep.

use crate::recoveries::apply;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, member, operators, simulate, transfer};
use stepwise_trust::{Ending, RecoveryFile};
use stepwise_types::{
    Nonce, Transaction,
    governance::{Action, Message, Motion},
};

const ALL: &[usize] = &[0, 1, 2, 3];

async fn draft_without_marks_of(cluster: &mut Cluster, lost: &[usize]) -> RecoveryFile {
    cluster.crash_all(ALL).await;
    lost.iter().for_each(|&index| cluster.lose_mark(index));
    cluster.start_all(ALL).await;
    cluster.draft(ALL).await
}

#[test]
fn a_kept_block_brings_back_no_approval_or_transaction_from_before_a_loss() {
    simulate(3, async |cluster| {
        let loss = draft_without_marks_of(cluster, ALL).await;
        apply(cluster, &loss, ALL).await;
        cluster.reach(cluster.held(0) + 6, ALL).await;
        cluster.pass(BLOCK_TIME / 3).await;
        let state = cluster.node(3).serving().unwrap();
        let (chain_id, expires) = (*state.chain_id(), state.height() + 20);
        let motion = Motion { chain_id, sequence: 0, expires, action: Action::Cancel };
        let approval = Message::Approval(motion.approve(&operators()[0]));
        let call = transfer("a2", "a3", 1).to_string();
        let untagged = Transaction::sign(&chain_id, &member(), expires, Nonce::default(), call);
        let time_ms = state.header().time_ms + state.params().block_time_ms;
        let forged = [(vec![approval], vec![]), (vec![], vec![untagged])].map(|(messages, offered)| {
            state.draft().unwrap().propose(0, time_ms, messages, offered, &|| true).unwrap().block
        });
        drop(state);

        let sound = draft_without_marks_of(cluster, &[0, 1]).await;
        let mut words = cluster.testimonies(ALL).await.unwrap();
        for (block, reason) in forged.into_iter().zip(["another branch", "void"]) {
            (words[3].held_view, words[3].blocks) = (words[3].held_view + 1000, vec![block.into()]);
            let mut file = Ending::of(&words).unwrap().draft().unwrap();
            operators().iter().for_each(|key| file.approve(key));
            assert!(cluster.node(0).recover(file).await.unwrap_err().to_string().contains(reason));
        }
        apply(cluster, &sound, ALL).await;
        cluster.all_vote(ALL).await;
    });
}
