//! Scripts, records, and traffic beside others'.

use crate::harness::{Network, count, own_address, signal};
use serde_json::{Value, json};
use std::fs;
use stepwise_lab::record::{Event, Recorder};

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
    let others = others.finish();
    assert_eq!(others["foreign_transactions"], 2);
    assert!(others["notes"].to_string().contains("stopped early"));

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

    for kind in ["read", "submitted"] {
        let kept = record.split_inclusive('\n').filter(|line| !line.starts_with(&format!("{{\"{kind}\"")));
        fs::write(network.path().join("thinned"), String::from_iter(kept)).unwrap();
        let judged = network.start("load --judge thinned").wait();
        assert!(
            judged.code == Some(3) && judged.json["problems"].to_string().contains("not whole"),
            "{kind}"
        );
    }
}

#[test]
fn a_node_that_never_answers_fails_the_run_unless_it_is_down_on_purpose() {
    let network = Network::up(50);
    let dead = format!("http://{}", own_address());
    let line = format!(
        "load --node {},{dead} --keys genesis/keys --snapshot genesis --rate 10 --duration 1s",
        network.apis()
    );
    let [unsaid, said] = ["--record record".to_owned(), format!("--down {dead}")]
        .map(|more| network.start(&format!("{line} {more}")));
    for ended in [unsaid.wait(), network.start("load --judge record").wait()] {
        assert!(
            ended.code == Some(3) && ended.json["problems"].to_string().contains(&format!("--down {dead}")),
            "{}",
            ended.json
        );
    }
    said.wait().sound_report();
    network.start(&format!("load --judge record --down {dead}")).wait().sound_report();
    assert_eq!(network.start(&format!("{line} --down {}", own_address())).wait().code, Some(1));
}

#[test]
fn a_load_that_waits_for_a_migration_gives_up_when_no_upgrade_comes() {
    let network = Network::up(200);
    let ended =
        network.start("load --dir net --snapshot genesis --rate 10 --until-finished --record record").wait();
    assert_eq!(ended.code, Some(3), "{}", ended.stderr);
    assert!(
        ended.json["problems"].to_string().contains("no upgrade was pending"),
        "{}",
        ended.json["problems"]
    );
    assert!(count(&ended.json["writes"]["final"]) > 0);
    for records in ["record", "record record"] {
        let judged = network.start(&format!("load --judge {records}")).wait();
        assert_eq!(judged.code, Some(3));
        assert!(judged.json["problems"].to_string().contains("no upgrade was pending"), "{records}");
    }

    let mut load = network.start("load --dir net --snapshot genesis --rate 10 --until-finished");
    load.wait_for("block ");
    signal(load.0.id().into(), "INT");
    assert!(load.wait().json["problems"].to_string().contains("the run was cut short"));
}

#[test]
fn a_pause_excuses_only_the_node_and_the_blocks_that_the_tester_names() {
    let network = Network::up(200);
    network
        .start("load --dir net --snapshot genesis --rate 10 --duration 3s --record record")
        .wait()
        .sound_report();
    let record = fs::read_to_string(network.path().join("record")).unwrap();
    let mut events: Vec<Value> = record.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let slow = count(&events[0]["start"]["height"]) + 2;
    for event in &mut events {
        let is_slow = event["block"]["node"] == 1 && event["block"]["height"] == slow;
        if let Some(work_ms) = event.pointer_mut("/block/answer/given/final/work_ms") {
            *work_ms = if is_slow { 45_000 } else { 1 }.into();
        }
    }
    let (recorder, recording) = Recorder::start(fs::File::create(network.path().join("paused")).unwrap());
    let events = events.into_iter().map(|event| serde_json::from_value(event).unwrap());
    events.filter(|event| !matches!(event, Event::Checksum(_))).for_each(|event| recorder.add(event));
    recording.close().unwrap();

    let judge = |url: &str, first: u64, last: u64| {
        network.start(&format!("load --judge paused --paused {url}={first}-{last}")).wait()
    };
    assert_eq!(network.start("load --judge paused").wait().code, Some(3));
    let merged = network.start("load --judge record paused").wait();
    assert!(merged.json["problems"].to_string().contains("spent 45000 ms"), "{}", merged.json["problems"]);
    let excused = judge(network.api(1), slow - 1, slow);
    assert_eq!(
        (excused.code, count(&excused.json["over_budget_explained"])),
        (Some(0), 1),
        "{}",
        excused.stderr
    );
    assert!(excused.json["notes"].to_string().contains("was paused"));
    assert_eq!(judge(network.api(2), slow - 1, slow).code, Some(3));
    assert_eq!(judge(network.api(1), slow + 1, slow + 9).code, Some(3));
    assert_eq!(judge("http://127.0.0.1:1", slow, slow).code, Some(1));
    assert_eq!(judge(network.api(1), slow, slow - 1).code, Some(2));
}

#[test]
fn a_script_that_is_stopped_fails_and_keys_of_no_member_are_refused() {
    let network = Network::up(50);
    let query = |at| format!("{{\"at\": {at}, \"query\": {{\"account\": {{\"account\": \"a\"}}}}}}\n");
    fs::write(network.path().join("script"), query(0) + &query(86_400)).unwrap();
    let mut load = network.start("load --dir net --script script --record record");
    load.wait_for("Every request and answer is in");
    assert!(signal(load.0.id().into(), "TERM"));
    for ended in [load.wait(), network.start("load --judge record").wait()] {
        assert!(
            ended.json["problems"].to_string().contains("before the end of its script"),
            "{}",
            ended.json
        );
    }
    let cut = network.start("load --dir net --script script --duration 1s").wait();
    assert!(
        cut.code == Some(1) && cut.stderr.contains("ends before 1 of the script's lines"),
        "{}",
        cut.stderr
    );
    network.run("keys new --count 1 --out strangers");
    let ended = network.start("load --dir net --keys strangers --duration 1s").wait();
    assert!(ended.code == Some(1) && ended.json.to_string().contains("none of the keys"), "{}", ended.json);
}

#[test]
fn a_second_signal_ends_the_wait_and_leaves_a_record_that_can_be_judged() {
    let network = Network::up(200);
    let mut load =
        network.start("load --dir net --snapshot genesis --rate 100 --duration 1h --record record");
    load.wait_for("block ");
    // With no quorum, what it has sent cannot end.
    assert!(signal(network.pid(0), "KILL") && signal(network.pid(1), "KILL"));
    signal(load.0.id().into(), "INT");
    load.wait_for("Waiting for the last transactions");
    signal(load.0.id().into(), "INT");
    let (ended, judged) = (load.wait(), network.start("load --judge record").wait());
    assert_eq!(ended.code, Some(3), "{}", ended.stderr);
    assert!(ended.json["problems"].to_string().contains("a second signal"), "{}", ended.json["problems"]);
    assert_eq!(judged.json["writes"], ended.json["writes"]);
    assert_eq!([&judged.json["writes"]["wrong"], &judged.json["writes"]["unchecked"]], [0, 0]);
}
