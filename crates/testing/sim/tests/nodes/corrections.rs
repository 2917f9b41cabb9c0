//! The list of writes for a correction, while validators crash and come back empty.

use crate::recoveries::ALL;
use serde_json::{Value, json};
use stepwise_sim::cluster::{Cluster, simulate};
use stepwise_types::{
    Hash, Phase,
    correction::{Correction, Leaves, call_of},
    governance::{Action, Message},
};

const CODE: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v2-correction.wasm");

async fn place(cluster: &mut Cluster, hold: u64) {
    let call =
        json!({"place_hold": {"account": "a5", "hold": hold.to_string(), "amount": "1", "memo": "old"}});
    let transaction = cluster.sign(cluster.held(0) + 20, call);
    cluster.node(0).submit(vec![transaction]).await.remove(0).unwrap();
    cluster.traffic(3, &[0]).await;
}

/// A correction's record that takes the hold for untouched, and gives it a new memo.
fn record(cluster: &Cluster, hold: u64) -> String {
    let name = (b"a5".to_vec(), Some(hold.to_be_bytes().to_vec()));
    let bodies = cluster.node(0).serving().unwrap().bodies([&name]).unwrap().unwrap();
    let wrong = String::from_iter(bodies[&name].iter().flatten().map(|byte| format!("{byte:02x}")));
    let right = wrong.replace("6f6c64", "6e6577");
    json!({"account": "a5", "key": format!("{hold:016x}"), "wrong": wrong, "right": right}).to_string()
}

#[test]
fn a_listed_record_is_spared_on_validators_that_crashed_or_lost_their_disks() {
    simulate(1, async |cluster| {
        let enactment_height = cluster.authorize(CODE, true).await;
        while cluster.phase(0) != Some(Phase::Finished) {
            cluster.traffic(1, ALL).await;
        }
        place(cluster, 1).await;
        cluster.decide(Action::BeginCorrection).await;
        place(cluster, 2).await;
        for index in [2, 3] {
            cluster.crash(index).await;
            if index == 3 {
                cluster.wipe(index);
            }
            cluster.traffic(3, &[0]).await;
            cluster.start(index).await;
            cluster.all_vote(ALL).await;
        }

        let (call, mut leaves) = (call_of(&[record(cluster, 1), record(cluster, 2)]), Leaves::default());
        leaves.push(&call);
        let tree = leaves.finish();
        let terms = Correction { enactment_height, code_hash: Hash::of(CODE), root: tree.root(), calls: 1 };
        cluster.decide(Action::Correct(terms)).await;
        cluster.node(0).govern(Message::Correction(tree.prove(0, call))).await.unwrap();
        cluster.traffic(5, ALL).await;
        cluster.settle(ALL).await;
        for &index in ALL {
            let query = json!({"holds": {"account": "a5"}}).to_string();
            let page: Value =
                serde_json::from_str(&cluster.node(index).query(query).await.unwrap().1).unwrap();
            assert_eq!([0, 1].map(|at| &page["holds"][at]["memo"]), ["new", "old"], "node {index}");
            assert_eq!(cluster.node(index).serving().unwrap().system().writes_listed_from, None);
        }
    });
}
