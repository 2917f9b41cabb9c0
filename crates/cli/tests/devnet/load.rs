//! Scripts, records, and traffic beside others'.

use crate::harness::{Network, count};
use serde_json::{Value, json};
use std::fs;

#[test]
fn a_script_is_judged_beside_foreign_traffic_and_a_changed_record_fails() {
    let network = Network::up(200);
    let others = network.load();
    let script = [
        json!({"call": {"open": {"account": "ours"}}}),
        json!({"wait": "final"}),
        json!({"call": {"transfer": {"from": "ours", "to": "nobody", "amount": "5"}}}),
        json!({"query": {"account": {"account": "ours"}}}),
        json!({"query": {"hold": {"account": "ours", "hold": 1}}}),
    ];
    fs::write(network.path().join("script"), script.map(|line| format!("{line}\n")).concat()).unwrap();
    let nodes = [0, 1, 2, 3].map(|node| network.api(node)).join(",");
    let line = format!("load --node {nodes} --keys genesis/keys --script script --record record");
    let report = network.start(&line).wait().sound_report();
    assert_eq!(
        [&report["writes"]["final"], &report["writes"]["failed"], &report["reads"]["checked"]],
        [2, 1, 2]
    );
    assert!(count(&report["foreign_transactions"]) > 0);
    assert_eq!(others.finish()["foreign_transactions"], 2);

    assert_eq!(network.start("load --judge record").wait().sound_report()["writes"], report["writes"]);
    let record = fs::read_to_string(network.path().join("record")).unwrap();
    let richer = record.lines().map(|line| {
        let mut event: Value = serde_json::from_str(line).unwrap();
        if let Some(balance) = event.pointer_mut("/read/answer/given/result/balance") {
            *balance = "1".into();
        }
        format!("{event}\n")
    });
    fs::write(network.path().join("changed"), richer.collect::<String>()).unwrap();
    let judged = network.start("load --judge changed").wait();
    assert_eq!((judged.code, count(&judged.json["reads"]["wrong"])), (Some(3), 1));
}
