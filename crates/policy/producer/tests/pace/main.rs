//! The pace's cases, as scripts on modelled machines. `cases/README.md` explains the commands.

mod crowd;
mod model;

use model::{BUDGET, Block, Network, Role};
use std::{fs, ops::RangeInclusive, path::Path};

/// Runs a script, and gives it back with the output of each `run`, and of each `expect` that does not hold.
fn play(script: &str) -> String {
    play_under(script, true)
}

/// The same under the newest protocol, whose blocks name where their steps end, or under one before 6.
fn play_under(script: &str, names_ends: bool) -> String {
    let (mut network, mut blocks, mut played) =
        (Network::new([100; 4].into_iter(), names_ends), Vec::new(), String::new());
    for line in script.lines().filter(|line| !line.starts_with('>')) {
        played += &format!("{line}\n");
        match line.split('#').next().unwrap().split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            ["machines", ref slowness @ ..] => {
                network = Network::new(slowness.iter().flat_map(|it| machines(it)), names_ends)
            }
            ["set", which, ref settings @ ..] => {
                for (index, setting) in
                    chosen(which, &network).flat_map(|it| settings.iter().map(move |s| (it, s)))
                {
                    set(&mut network.machines[index], setting);
                }
            }
            ["restart", which] => chosen(which, &network).for_each(|index| network.machines[index].restart()),
            ["minimum", slowness] => network.minimum = number(slowness),
            ["limit", calls] => network.limit = Some(number(calls)),
            ["leader", index] => network.lead(number(index) as usize),
            ["withhold"] => network.is_withheld = true,
            ["failed", count] => network.failed = number(count),
            ["lag", blocks] => network.lag = number(blocks).into(),
            ["enact"] => network.is_enactment = true,
            ["notice", steps] if names_ends => network.give_notice(number(steps)),
            ["ledger", steps] => network.ledger = Some(number(steps)),
            ["turns", steps] => network.turns = number(steps),
            ["await"] => network.is_awaited = true,
            [command @ ("run" | "warm"), count, waiting] => {
                blocks = Vec::from_iter((0..number(count)).map(|_| network.block(number(waiting))));
                if command == "run" {
                    played += &describe(&blocks);
                }
            }
            ["expect", ref bounds @ ..] => {
                for (name, range) in bounds.iter().map(|bound| bound.split_once('=').unwrap()) {
                    let holds = match name {
                        "all_steps" => span(range).contains(&blocks.iter().map(|it| it.steps).sum::<u32>()),
                        "mean_steps" => span(range)
                            .contains(&(blocks.iter().map(|it| it.steps).sum::<u32>() / blocks.len() as u32)),
                        _ => blocks.iter().all(|block| span(range).contains(&measure(block, name))),
                    };
                    if !holds {
                        played += &format!("> BROKEN: {name}={range}, in {}", describe(&blocks));
                    }
                }
            }
            _ => panic!("cannot read: {line}"),
        }
    }
    played
}

fn set(machine: &mut model::Machine, setting: &str) {
    let Some((name, value)) = setting.split_once('=') else {
        machine.role = match setting {
            "honest" => Role::Honest,
            "late" => Role::Late,
            "away" => Role::Away,
            "lying-behind" => Role::LyingBehind,
            "lying-low" => Role::LyingLow,
            "lying-high" => Role::LyingHigh,
            _ => panic!("no such role: {setting}"),
        };
        return;
    };
    if let ("hard", [from, ms, mib]) = (name, &Vec::from_iter(value.split(',').map(number))[..]) {
        return machine.hard = Some((*from, *ms, *mib));
    }
    *match name {
        "slowness" => &mut machine.slowness,
        "noise" => &mut machine.noise,
        "call_us" => &mut machine.call_us,
        "admission_us" => &mut machine.admission_us,
        "call_bytes" => &mut machine.call_bytes,
        "step_ms" => &mut machine.step_ms,
        "step_mib" => &mut machine.step_mib,
        "adopt_us" => &mut machine.adopt_us,
        "level_us" => &mut machine.level_us,
        "link_us" => &mut machine.link_us,
        "disk_mib_s" => &mut machine.disk_mib_s,
        "sync_ms" => &mut machine.sync_ms,
        "pause_ms" => &mut machine.pause_ms,
        "stall_ms" => &mut machine.stall_ms,
        _ => panic!("no such setting: {name}"),
    } = number(value);
}

fn number(text: &str) -> u32 {
    text.parse().unwrap_or_else(|_| panic!("not a number: {text}"))
}

/// `7`, `3..7`, `3..` or `..7`, ends included.
fn span(text: &str) -> RangeInclusive<u32> {
    let (least, most) = text.split_once("..").unwrap_or((text, text));
    let end = |text: &str, open| if text.is_empty() { open } else { number(text) };
    end(least, 0)..=end(most, u32::MAX)
}

fn chosen(which: &str, network: &Network) -> impl Iterator<Item = usize> + use<> {
    let span = span(if which == "all" { ".." } else { which });
    (0..network.machines.len()).filter(move |&index| span.contains(&(index as u32)))
}

/// `150` is one machine, and `60x100..200` sixty that are spread evenly.
fn machines(text: &str) -> impl Iterator<Item = u32> + use<> {
    let (count, range) =
        text.split_once('x').map_or_else(|| (1, span(text)), |(count, range)| (number(count), span(range)));
    (0..count).map(move |index| range.start() + (range.end() - range.start()) * index / (count - 1).max(1))
}

fn measure(block: &Block, name: &str) -> u32 {
    match name {
        "steps" => block.steps,
        "calls" => block.calls,
        "replay_percent" => (block.slowest_replay.as_millis() * 120 / BUDGET.as_millis()) as u32,
        "percent_when_back" => (block.longest_wait.as_millis() * 100 / BUDGET.as_millis()) as u32,
        "behind" => block.behind as u32,
        "named" => block.held_by.is_some().into(),
        "percent" => (block.slowest.as_millis() * 100 / BUDGET.as_millis()) as u32,
        "percent_if_full" => measure(block, "percent") * u32::from(block.is_full),
        _ => panic!("no such measure: {name}"),
    }
}

fn describe(blocks: &[Block]) -> String {
    let measures = ["steps", "calls", "percent"].map(|name| {
        let values = blocks.iter().map(|block| measure(block, name));
        let (least, most) = (values.clone().min().unwrap(), values.clone().max().unwrap());
        match blocks.len() {
            _ if least == most => format!("{name} {least}"),
            ..=6 => format!("{name} {}", Vec::from_iter(values.map(|it| it.to_string())).join(" ")),
            _ => format!("{name} {least}..{most}"),
        }
    });
    let held_by = blocks.last().and_then(|block| block.held_by).map(|index| format!(", held by {index}"));
    format!("> {}{}\n", measures.join(", "), held_by.unwrap_or_default())
}

fn check(script: &str) {
    for names_ends in [true, false] {
        let played = play_under(script, names_ends);
        assert!(!played.contains("BROKEN"), "with names_ends = {names_ends}:\n{played}");
    }
}

#[test]
fn every_script_holds_and_gives_its_output() {
    let mut failed = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/pace/cases")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "txt") {
            let script = fs::read_to_string(&path).unwrap();
            let played = play(&script);
            if played != script || played.contains("BROKEN") {
                println!("{path:?} gives:\n{played}");
                failed.push(path.clone());
            }
            // Only from protocol 6 on is anything converted in a notice.
            let older = (!script.contains("\nnotice")).then(|| play_under(&script, false));
            if let Some(older) = older.filter(|it| it.contains("BROKEN")) {
                println!("{path:?} gives before protocol 6:\n{older}");
                failed.push(path.clone());
            }
            if std::env::var_os("REWRITE").is_some() {
                fs::write(&path, &played).unwrap();
            }
        }
    }
    assert!(failed.is_empty(), "{failed:?}");
}

#[test]
fn block_h_keeps_the_budget_whatever_calls_cost_under_the_new_code() {
    for (leader, call_us) in (0..4).flat_map(|leader| (10..60).map(move |call_us| (leader, call_us))) {
        let least = if call_us > 10 { "percent=40.." } else { "calls=18000" };
        check(&format!(
            "machines 200 300 400 500 \n leader {leader} \n set all call_us=10 step_ms=10 \n warm 12 18000
            set all call_us={call_us} \n enact \n warm 1 18000 \n expect percent=..94 {least}"
        ));
    }
}

#[test]
fn a_validator_half_as_fast_stays_in_budget_at_every_load() {
    let steps = [
        "step_ms=10",
        "step_mib=1",
        "step_ms=100 step_mib=1",
        "step_mib=1 \n await",
        "adopt_us=1500 admission_us=20",
    ];
    for (step, waiting) in steps.iter().flat_map(|step| (0..72_000).step_by(3000).map(move |it| (step, it))) {
        // In the first block, the faster machines' floor of awaited steps is short, since their disks are unproven.
        let first = if step.ends_with("await") { 90 } else { 80 };
        check(&format!(
            "machines 100 100 100 200 \n set all step_ms=1000 \n warm 10 18000 \n set all step_ms=30 {step}
            warm 1 {waiting} \n expect steps=1.. percent=..92 percent_if_full=..{first}
            warm 9 {waiting} \n expect steps=1.. percent=..92 percent_if_full=..80"
        ));
    }
}

/// The figures are those of 28,000 holds beside 18,000 transfers, whose commit took 830 ms.
#[test]
fn a_burst_of_calls_that_write_more_keeps_the_budget() {
    for settings in ["call_us=28", "call_us=28 call_bytes=7200"] {
        check(&format!("warm 12 18000 \n set all {settings} \n warm 1 46000 \n expect percent=..100"));
    }
}

/// No clock of the leader shows it. Blocks fill again once they have shown what such calls cost.
#[test]
fn calls_that_write_more_keep_the_budget_of_a_validator_with_a_slow_disk() {
    for (call_bytes, waiting) in
        [2000, 4000, 12_000, 30_000].into_iter().flat_map(|it| [(it, 18_000), (it, 90_000)])
    {
        check(&format!(
            "set all disk_mib_s=200 \n set 3 disk_mib_s=100 \n warm 12 18000 \n set all call_bytes={call_bytes}
            warm 4 {waiting} \n expect percent=..92 \n warm 2 90000 \n expect percent=50..92"
        ));
    }
}

/// A call takes 10 µs. It then takes twice that for one block, or one machine has 30% of the speed for good.
#[test]
fn full_blocks_of_fast_machines_have_a_factor_of_two_to_spare() {
    let before = "set all step_ms=1 \n leader 0 \n warm 16 900000";
    check(&format!(
        "machines 4x50 \n {before} \n set 1..3 slowness=100 \n warm 1 900000 \n expect calls=60000.. percent=..100"
    ));
    check(&format!("machines 50 50 50 167 \n {before} \n warm 9 900000 \n expect percent=..100"));
}

/// So few show little of what many would cost.
#[test]
fn a_trickle_of_calls_that_write_more_does_not_let_a_burst_of_them_through() {
    check("warm 12 18000 \n set all call_bytes=12000 \n warm 12 400 \n warm 3 90000 \n expect percent=..92");
}

/// The fold makes all of a call 1.7 times as dear, and each part of a block takes up to a tenth more or less.
#[test]
fn a_validator_half_as_fast_keeps_the_budget_in_a_full_block_h() {
    let starts = |settings| {
        String::from_iter((12..32).map(|blocks| {
            format!(
                "machines 100 100 100 200 \n set all noise=10 step_ms=10 \n warm {blocks} 48000
                set all {settings} \n enact \n warm 1 48000 \n expect percent=..100 \n"
            )
        }))
    };
    check(&starts(""));
    check(&starts("call_us=34 call_bytes=2550"));
}

/// The slow validator's calls get a quarter dearer again than the leader's.
#[test]
fn the_first_block_of_a_fold_allows_for_calls_that_get_dearer_on_some_machines() {
    for call_us in (24..80).step_by(4) {
        check(&format!(
            "machines 100 100 100 200 \n set all step_ms=10 \n warm 12 48000 \n set all call_us={call_us}
            set 3 slowness=250 \n enact \n warm 1 48000 \n expect percent=..95"
        ));
    }
}

#[test]
fn an_absent_validator_costs_no_payments_however_slow_it_was() {
    for slowness in [100, 200, 400] {
        check(&format!(
            "warm 16 90000 \n set 3 slowness={slowness} \n warm 3 90000 \n set 3 away \n warm 1 90000
            warm 200 90000 \n expect calls=42000.. percent=..80"
        ));
    }
}

#[test]
fn full_blocks_fit_a_validator_that_replays_them_if_one_as_slow_was_present() {
    for machines in ["4x100", "100 100 200 200"] {
        check(&format!(
            "machines {machines} \n set all adopt_us=1500 \n warm 16 90000 \n set 3 away \n warm 200 90000
            expect replay_percent=60..100"
        ));
    }
}

#[test]
fn full_blocks_fit_a_slow_validator_that_has_been_away_for_long() {
    check(
        "machines 100 100 100 200 \n warm 16 90000 \n set 3 away \n warm 200 90000 \n expect replay_percent=..100",
    );
}

/// Twice the usual 20,000 calls for 20 blocks need blocks of 28,000, or some are still waiting 50 blocks after the first.
/// This is whether they keep the budget, if a call takes the median machine so long.
fn drains_within_the_budget(call_us: u32) -> bool {
    let script = format!(
        "machines 59x70..130 200 \n limit 28000 \n set all call_us={call_us} step_ms=1 noise=20 \n warm 14 20000
        warm 4 20000 \n expect calls=20000 \n warm 10 400000 \n expect calls=28000.."
    );
    check(&script);
    !play(&format!("{script} percent=..100")).contains("BROKEN")
}

#[test]
fn a_backlog_drains_beside_the_minimum_machine() {
    assert!(drains_within_the_budget(16));
}

/// Those calls take the slowest machine 1.74 s, where the minimum machine takes 1 s. No order of them changes that.
#[test]
#[should_panic(expected = "known issue: payday-backlog")]
fn known_issue_a_backlog_drains_beside_a_validator_at_half_speed() {
    assert!(drains_within_the_budget(31), "known issue: payday-backlog");
}

/// Adopting a step that builds an index takes 8 ms, so such steps could fill all of a block's planned time.
#[test]
fn a_stall_that_other_migrations_absorb_fits_the_budget_while_an_index_is_built() {
    let stalled = |adopt_us| {
        format!(
            "set all step_ms=30 adopt_us={adopt_us} \n warm 12 18000 \n set 3 stall_ms=700
            warm 1 18000 \n expect percent=..100"
        )
    };
    check(&stalled(1500));
    check(&stalled(8000));
}

#[test]
fn a_validator_that_has_just_caught_up_keeps_its_budget() {
    let before = "machines 4x100 \n set all step_ms=30 adopt_us=1500 admission_us=20 \n warm 4 18000
        set 3 away \n warm 8 18000 \n expect percent=..75";
    check(before);
    check(&format!("{before} \n set 3 honest \n warm 17 18000 \n expect percent=..75"));
}

#[test]
fn a_migration_keeps_half_the_pace_after_a_short_restart() {
    let script = |fault| {
        format!(
            "set all step_ms=30 adopt_us=1500 \n warm 12 18000 \n restart all \n enact \n {fault}
            warm 10 18000 \n expect mean_steps=88.."
        )
    };
    check(&script("warm 2 18000"));
    check(&script("set 3 away \n warm 2 18000 \n restart 3 \n set 3 honest"));
}

#[test]
fn a_restarted_leaders_full_blocks_fit_the_minimum_machine_whoever_is_present() {
    for slowness in [100, 200] {
        check(&format!(
            "machines 100 100 {slowness} 200 \n warm 16 90000 \n set 3 away \n leader 0
            warm 50 90000 \n expect percent=..100 replay_percent=..100 calls=22857"
        ));
    }
}

/// The script's last blocks hold so many `calls`, if the operators have chosen that.
fn keeps_the_capacity(machines: &str, script: &str, calls: u32) {
    check(&format!(
        "machines {machines} \n limit {calls} \n {script} \n expect calls={calls}.. percent=..80"
    ));
}

#[test]
fn full_blocks_hold_55_000_calls_beside_an_absent_validator() {
    let script =
        "warm 19 90000 \n set 3 away \n warm 1 90000 \n warm 200 90000 \n expect replay_percent=..100";
    keeps_the_capacity("4x100", script, 55_000);
}

/// The absent machine has half the others' speed. It keeps its budget if it is the minimum for so many calls, and at 200
/// they take it 2.4 s however blocks are made.
#[test]
fn a_restarted_leaders_full_blocks_hold_55_000_calls() {
    for (machines, replay) in [("3x36 72", "..80"), ("100 100 100 200", "140..160")] {
        let script = "warm 16 90000 \n set 3 away \n leader 0 \n warm 50 90000";
        keeps_the_capacity(machines, &format!("{script} \n expect replay_percent={replay}"), 55_000);
    }
}

#[test]
fn full_blocks_hold_29_000_calls_beside_a_liar() {
    let script = "warm 11 18000 \n warm 1 900000 \n set 3 lying-low \n warm 1 18000 \n warm 1 900000";
    keeps_the_capacity("4x100", script, 29_000);
}

#[test]
fn full_blocks_fit_a_slow_validator_that_their_leader_needs_and_has_not_heard() {
    check(
        "machines 100 100 100 200 \n warm 16 90000 \n set 2..3 late \n leader 0 \n warm 1 90000 \n expect percent=..100",
    );
}

/// A step takes a sixth of the budget.
#[test]
fn a_silent_liar_leaves_a_migration_of_very_dear_steps_one_in_every_block() {
    check(
        "set all step_ms=380 adopt_us=15000 \n warm 8 10 \n warm 4 10 \n expect steps=8..
        set 3 lying-low \n warm 1 10 \n set 3 away \n warm 1 10 \n warm 20 10 \n expect steps=1.. percent_when_back=..50",
    );
}

/// The machines are equal, and nothing but blocks takes their time, so the one that returns has no advantage. It never
/// fetches the state. The longest absence is over three hours.
#[test]
fn a_returning_validator_catches_up_within_its_absence_and_ten_blocks() {
    let starts = [0, 6, 40].into_iter().flat_map(|it| [(it, 0), (it, 18_000), (it, 36_000), (it, 900_000)]);
    let short = starts.flat_map(|start| [1, 2, 3, 5, 8, 12, 40].map(|absence| (absence, start)));
    for (absence, (before, calls)) in short.chain([(2000, (0, 18_000))]) {
        check(&format!(
                "set all step_ms=120 adopt_us=6000 \n warm 12 {calls} \n restart all \n enact \n warm {before} {calls}
                set 3 away \n warm {absence} {calls} \n restart 3 \n set 3 honest \n warm {} {calls}
                expect steps=1.. \n warm 5 {calls} \n expect behind=0 percent=..90",
                absence + 9
            ));
    }
}

#[test]
fn none_of_four_equal_machines_is_named_and_one_at_half_speed_soon_is() {
    let start = "set all step_ms=60 adopt_us=1500 noise=30 \n warm 12 18000 \n restart all \n enact";
    check(&format!("machines 100 100 100 108 \n {start} \n warm 100 18000 \n expect named=0"));
    check(&format!(
        "machines 100 100 100 200 \n {start} \n warm 2 18000 \n warm 100 18000 \n expect named=1"
    ));
}

#[test]
fn behind_a_backlog_blocks_hold_the_traffic_that_they_carried_before() {
    let blocks = |waiting| {
        format!(
            "machines 100 100 100 200 \n limit 34000 \n set all step_ms=10 \n warm 20 34000
            warm 20 {waiting} \n expect calls=34000.. percent=..100"
        )
    };
    check(&blocks(34_000));
    check(&blocks(30 * 34_000));
}

/// What those blocks lack adds to the outage, and the oldest payments then run out of time.
#[test]
fn soon_after_an_outage_blocks_hold_the_traffic_that_they_carried_before() {
    let before = "machines 100 100 100 200 \n limit 34000 \n set all step_ms=10 \n warm 20 34000 \n warm 4 34000 \n expect calls=34000..";
    check(before);
    let after = "restart all \n leader 0 \n warm 3 1000000 \n run 6 1000000 \n expect calls=34000..";
    check(&format!("{before} \n {after} percent=..90"));
}
