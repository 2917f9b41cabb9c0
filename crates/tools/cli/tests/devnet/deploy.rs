//! A network on several hosts, which are loopback addresses here, with load from two of them.

use crate::harness::{BLOCK_TIME, count, eventually, run, start};
use serde_json::{Value, json};
use std::{fs, net::Ipv4Addr, path::Path, process};

/// Loopback addresses that no other test has, since they hold this process's id.
fn hosts() -> [Ipv4Addr; 3] {
    [0, 1, 2].map(|host| Ipv4Addr::from(127 << 24 | process::id() << 2 | host))
}

struct Stop<'a>(&'a Path);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        drop(hosts().map(|host| start(self.0, &format!("deploy down --dir hosts/{host}")).wait()));
    }
}

#[test]
fn hosts_make_their_own_state_and_their_records_and_digests_are_judged_together() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let _stop = Stop(dir);
    let [first, second, third] = hosts();
    fs::write(dir.join("hosts.txt"), format!("{first} 2\n{second} 2\n{third}\n")).unwrap();
    run(dir, "genesis generate --profile standin --accounts 300 --seed 4 --out genesis");
    run(dir, "keys new --count 2 --out operators");
    let founded = run(
        dir,
        &format!(
            "deploy init --hosts hosts.txt --genesis genesis --operators operators/public.txt --out hosts \
             --block-time {BLOCK_TIME} --api 127.0.0.1:6100 --peer-port 6200"
        ),
    );
    let urls: Vec<&str> =
        founded["urls"].as_array().unwrap().iter().map(|url| url.as_str().unwrap()).collect();

    let wrong_seed = start(dir, &format!("deploy up --dir hosts/{first} --accounts 300 --seed 5")).wait();
    assert_eq!(wrong_seed.code, Some(1), "{}", wrong_seed.stderr);
    run(dir, &format!("deploy up --dir hosts/{first} --accounts 300 --seed 4"));
    run(dir, &format!("deploy up --dir hosts/{second} --genesis genesis"));
    let synced = run(dir, &format!("deploy up --dir hosts/{third}"));
    assert_eq!(run(dir, &format!("deploy up --dir hosts/{third} --genesis genesis")), synced);
    for url in &urls {
        let status = || start(dir, &format!("status --node {url}")).wait().json;
        eventually("three blocks", || (status()["height"].as_u64() >= Some(3)).then_some(()));
    }

    let load = |urls: &[&str], record| {
        let nodes = urls.join(",");
        let line = format!("load --node {nodes} --keys genesis --snapshot genesis --rate 50 --duration 3s");
        start(dir, &format!("{line} --record {record}"))
    };
    let reports = [load(&urls[..3], "a"), load(&urls[2..], "b")].map(|load| load.wait().sound_report());
    let merged = start(dir, "load --judge a b").wait().sound_report();
    for field in ["/writes/final", "/reads/checked"] {
        let total: u64 = reports.iter().map(|report| count(report.pointer(field).unwrap())).sum();
        assert_eq!(count(merged.pointer(field).unwrap()), total);
    }
    assert_eq!((merged["nodes"].as_array().unwrap().len(), count(&merged["foreign_transactions"])), (5, 0));
    let record = fs::read_to_string(dir.join("b")).unwrap();
    let unfinished: String = record.split_inclusive('\n').filter(|it| !it.starts_with("{\"end\"")).collect();
    fs::write(dir.join("unfinished"), unfinished).unwrap();
    assert_eq!(start(dir, "load --judge a unfinished").wait().json["problems"][0]["check"], "coverage");

    let mut digests: Vec<Value> = urls.iter().map(|url| run(dir, &format!("digest --node {url}"))).collect();
    let compare = |digests: &[Value]| {
        fs::write(dir.join("digests"), digests.iter().map(|it| format!("{it}\n")).collect::<String>())
            .unwrap();
        start(dir, "digest --compare digests --expect 5").wait()
    };
    assert_eq!(compare(&digests).code, Some(0));
    assert_eq!(compare(&digests[1..]).code, Some(3), "a node is missing");
    digests[1][0]["blocks"][2][0] = "0000000000000000".into();
    let split = compare(&digests);
    assert_eq!((split.code, &split.json["disagreements"]), (Some(3), &json!([3])));
}
