//! Records as files: their format, their wholeness, and several as one.

use super::*;
use crate::record::Recorder;
use std::ops::Range;

/// The text of the honest run's record, as `edit` leaves its events.
fn written(edit: impl FnOnce(&mut Start, &mut Vec<Event>)) -> String {
    let (mut start, mut events) = Run::honest().record();
    let rows = openings(&Judge::read(start.clone(), as_record(&start, &events)).unwrap());
    start.began = Some(0);
    edit(&mut start, &mut events);
    events.insert(0, Event::Start(Box::new(start)));
    let file = tempfile::NamedTempFile::new().unwrap();
    for part in [events, rows] {
        let (recorder, recording) = Recorder::start(file.as_file().try_clone().unwrap());
        part.into_iter().for_each(|event| recorder.add(event));
        recording.close().unwrap();
    }
    std::fs::read_to_string(file).unwrap()
}

fn judge_texts(texts: impl IntoIterator<Item = String>) -> Report {
    let folder = tempfile::tempdir().unwrap();
    let write = |(index, text): (usize, String)| {
        let path = folder.path().join(index.to_string());
        std::fs::write(&path, text).unwrap();
        path
    };
    crate::load::judge_records(
        &Vec::from_iter(texts.into_iter().enumerate().map(write)),
        &[],
        &[],
        None,
        false,
    )
    .unwrap()
}

fn judge_files(count: usize, edit: impl Fn(usize, &mut Start, &mut Vec<Event>)) -> Report {
    judge_texts((0..count).map(|index| written(|start, events| edit(index, start, events))))
}

#[test]
fn a_record_that_is_cut_inside_a_line_is_judged_and_fails() {
    let text = written(|_, _| {});
    assert!(judge_texts([text.clone()]).passed);
    for cut in 2..40 {
        let report = judge_texts([text[..text.len() - cut].to_owned()]);
        assert_eq!(caught(report, Check::Coverage, "is cut off").writes.finalized, 6);
    }
}

#[test]
fn a_record_fails_if_any_line_is_removed_repeated_or_moved() {
    let text = written(|_, _| {});
    let whole = judge_texts([text.clone()]);
    assert!(whole.passed && whole.notes.is_empty(), "{whole}");
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    for at in 1..lines.len() {
        let (before, line, after) = (lines[..at].concat(), lines[at], lines[at + 1..].concat());
        let mut moved = lines.clone();
        moved.swap(at, if at == 1 { 2 } else { 1 });
        for changed in [format!("{before}{after}"), format!("{before}{line}{line}{after}"), moved.concat()] {
            let report = judge_texts([text.clone(), changed]);
            assert!(
                !report.passed && report.to_string().contains("the record is not whole"),
                "{line}{report}"
            );
        }
    }
}

#[test]
fn a_record_of_an_earlier_release_is_judged_with_a_word_on_what_it_cannot_show() {
    let without_checksums = |format| {
        let text = written(|start, _| start.format = format);
        String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains("checksum")))
    };
    let report = judge_texts([written(|_, _| {}), without_checksums(1)]);
    assert!(report.passed && report.notes[0].contains("nothing shows whether reads"), "{report}");
    caught(judge_texts([without_checksums(2)]), Check::Coverage, "does not end with a checksum");
}

#[test]
fn one_machines_word_that_a_node_is_down_does_not_excuse_anothers() {
    let down_in = |records: Range<usize>| {
        judge_files(2, |index, _, events| {
            for event in events.iter_mut() {
                if let Event::Block { node: 1, answer, .. } = event {
                    *answer = Answer::Silent("gone".into());
                }
            }
            events.extend(records.contains(&index).then_some(Event::Down { node: 1 }));
        })
    };
    assert!(down_in(0..2).passed);
    for records in [0..1, 1..2] {
        caught(down_in(records), Check::Coverage, "give --down two");
    }
}

#[test]
fn a_node_that_sticks_fails_merged_records_as_it_fails_its_own() {
    // The last record's second node shows no block after 3. The first record has another node there, or the same URL.
    let stuck = |url: &str, end| {
        judge_files(2, |index, start, events| match index {
            0 => start.nodes[1] = url.to_owned(),
            _ => {
                events.retain(|event| {
                    !matches!(event, Event::Block { node: 1, height: 4.., .. } | Event::End { .. })
                });
                events.push(Event::End { at: 0, height: end });
            }
        })
    };
    for url in ["other", "two"] {
        caught(stuck(url, 5), Check::Budget, "told no time on 2 blocks from 4 on");
        assert!(stuck(url, 3).passed, "that machine had ended its run");
    }
    let unfinished = judge_files(2, |index, _, events| {
        events.retain(|event| index > 0 || !matches!(event, Event::End { .. }))
    });
    caught(unfinished, Check::Coverage, "ends before");
}

#[test]
fn the_format_of_a_record_is_pinned() {
    let mut run = Run::honest();
    run.blocks[1].results[0].1 = Some("");
    run.extra.extend([
        Event::Status { at: 1, node: 0, floor: 1, id: CHAIN, answer: Answer::Given(Status::Succeeded(1)) },
        Event::Block { at: 1, node: 0, floor: 1, height: 1, answer: Answer::Silent("gone".into()) },
        Event::Parked { accounts: vec!["a".into()] },
        Event::Usage { node: 0, peak_rss_bytes: Some(1), disk_bytes: 2 },
        Event::Opening { request: "{}".into(), row: Value::Null },
    ]);
    let (start, events) = run.record();
    let added = [Event::Down { node: 1 }, Event::Checksum(V1)];
    assert_eq!(
        json!([start.format, added]),
        json!([2, [{"down": {"node": 1}}, {"checksum": "01".repeat(32)}]])
    );
    let later = [Event::Sound { reads: vec![("a".into(), 7)] }, Event::OwnRules];
    assert_eq!(json!(later), json!([{"sound": {"reads": [["a", 7]]}}, "own_rules"]));
    let text = serde_json::to_string(&(Start { format: 1, ..start }, events)).unwrap();
    assert_eq!(
        Hash::of(text.as_bytes()).to_string(),
        "e2eddb6a91d4e3df51da7942173a9e9f2351055f4d05d20c8f920d3e8aad763a"
    );
}
