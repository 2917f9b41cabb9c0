//! The access log: who read or was refused what.
//!
//! A request only adds to a table in memory. Once a second, each row of that becomes a line, so a thousand reads by one
//! client make one line. Each kind of request has files and a bound of its own, so a flood of one pushes out no other.

mod lines;
mod subject;

use super::{Peer, Viewer};
use axum::{
    body::Body,
    extract::Request,
    http::{Method, StatusCode, Uri},
};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde_json::json;
use std::{
    collections::{BTreeSet, HashMap},
    fs, io, mem,
    net::IpAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};
use stepwise_types::Hash;
use subject::{Kind, READ_BODY_BYTES};

const PERIOD: Duration = Duration::from_secs(1);

/// The most rows of one kind in a period, the most subjects in one row, and the most in all of them.
const ROWS: usize = 2048;
const ROW_SUBJECTS: usize = 8192;
const SUBJECTS: usize = 8 * ROW_SUBJECTS;

/// Each kind's name, and its eighths of the room.
const FILES: [(&str, u64); 3] = [("reads", 6), ("refusals", 1), ("governance", 1)];

/// A node's access log.
pub struct AccessLog {
    folder: PathBuf,
    max_bytes: u64,
    tables: [Mutex<Table>; 3],
    /// Held while lines are written.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Table {
    rows: HashMap<(Asker, Option<StatusCode>), Row>,
    subjects: usize,
    /// The requests that found no row, or whose lines could not be written.
    unlisted: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Asker {
    viewer: Viewer,
    certificate: Option<Hash>,
    address: IpAddr,
    method: Method,
    route: String,
}

#[derive(Default)]
struct Row {
    count: u64,
    subjects: BTreeSet<String>,
    /// The requests whose subject found no place.
    unlisted: u64,
}

/// A request under way. It is logged when this is dropped, so also if its client hangs up.
pub struct Visit<'a> {
    log: &'a AccessLog,
    asker: Option<Asker>,
    uri: Uri,
    body: Option<Arc<Mutex<Vec<u8>>>>,
    /// That of its answer.
    pub status: Option<StatusCode>,
}

impl AccessLog {
    /// A log in `folder` whose files take about `max_bytes` at most. With none, nothing is logged.
    pub fn new(folder: PathBuf, max_bytes: u64) -> Arc<Self> {
        Arc::new(Self { folder, max_bytes, tables: Default::default(), writing: Mutex::default() })
    }

    /// Begins to follow a request for `route`.
    pub(crate) fn visit(
        &self,
        request: &mut Request,
        route: &str,
        (viewer, address): (Viewer, IpAddr),
    ) -> Visit<'_> {
        let certificate = request.extensions().get::<Arc<Peer>>().map(|peer| peer.fingerprint);
        // A client may make up a method of any length.
        let method =
            Some(request.method()).filter(|it| it.as_str().len() <= 8).cloned().unwrap_or(Method::TRACE);
        let asker = (self.max_bytes > 0).then(|| Asker {
            viewer,
            certificate,
            address,
            method,
            route: route.to_owned(),
        });
        let body = (asker.is_some() && subject::is_in_body(route)).then(Arc::<Mutex<Vec<u8>>>::default);
        if let Some(copy) = body.as_ref().map(Arc::downgrade) {
            *request.body_mut() = Body::new(mem::take(request.body_mut()).inspect_frame(move |frame| {
                if let Some((copy, data)) = copy.upgrade().zip(frame.data_ref()) {
                    let mut copy = copy.lock();
                    let room = READ_BODY_BYTES - copy.len();
                    copy.extend_from_slice(&data[..data.len().min(room)]);
                }
            }));
        }
        Visit { log: self, asker, uri: request.uri().clone(), body, status: None }
    }

    /// Writes the log for ever.
    pub(crate) async fn follow(self: Arc<Self>) {
        let mut has_failed = false;
        loop {
            tokio::time::sleep(PERIOD).await;
            let log = self.clone();
            let error = tokio::task::spawn_blocking(move || log.flush().err()).await.ok().flatten();
            if let Some(error) = error.as_ref().filter(|_| !has_failed) {
                tracing::error!(%error, "cannot write the access log, so requests go unrecorded");
            }
            has_failed = error.is_some();
        }
    }

    /// Writes what has gathered. What it cannot write is counted in the next lines that it can.
    pub fn flush(&self) -> io::Result<()> {
        let (_writing, time) = (self.writing.lock(), humantime::format_rfc3339_seconds(SystemTime::now()));
        let write = |(table, (name, eighths)): (&Mutex<Table>, (&str, u64))| {
            let gathered = mem::take(&mut *table.lock());
            let requests = gathered.requests();
            self.append(name, &gathered.lines(&time.to_string()), self.max_bytes / 8 * eighths)
                .inspect_err(|_| table.lock().unlisted += requests)
        };
        Vec::from_iter(self.tables.iter().zip(FILES).map(write)).into_iter().collect()
    }

    /// A file that would outgrow half of the `room` replaces the one before it.
    fn append(&self, name: &str, lines: &str, room: u64) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let path = self.folder.join(format!("{name}.jsonl"));
        match fs::metadata(&path) {
            Ok(file) if file.len() + lines.len() as u64 > room / 2 => {
                lines::append(&path, "")?;
                fs::rename(&path, self.folder.join(format!("{name}.1.jsonl")))?;
            }
            Err(_) if !self.folder.exists() => fs::create_dir(&self.folder)?,
            _ => {}
        }
        lines::append(&path, lines)
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let Some(asker) = self.asker.take() else { return };
        let body = self.body.take().map(|body| mem::take(&mut *body.lock())).unwrap_or_default();
        let (kind, subject) = subject::of(&asker.method, &asker.route, &self.uri, &body);
        let is_refused = matches!(self.status, Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN));
        if let Some(kind) = if is_refused { Some(Kind::Refusal) } else { kind } {
            self.log.tables[kind as usize].lock().add((asker, self.status), subject);
        }
    }
}

impl Table {
    fn add(&mut self, key: (Asker, Option<StatusCode>), subject: Option<String>) {
        if self.rows.len() >= ROWS && !self.rows.contains_key(&key) {
            self.unlisted += 1;
            return;
        }
        let row = self.rows.entry(key).or_default();
        row.count += 1;
        let Some(subject) = subject else { return };
        if row.subjects.len() < ROW_SUBJECTS && self.subjects < SUBJECTS {
            self.subjects += usize::from(row.subjects.insert(subject));
        } else {
            row.unlisted += u64::from(!row.subjects.contains(&subject));
        }
    }

    fn requests(&self) -> u64 {
        self.rows.values().map(|row| row.count).sum::<u64>() + self.unlisted
    }

    fn lines(self, time: &str) -> String {
        let rows = self.rows.into_iter().map(|((asker, status), Row { count, subjects, unlisted })| {
            let mut line = json!({
                "time": time,
                "who": role(asker.viewer),
                "address": asker.address,
                "certificate": asker.certificate,
                "request": format!("{} {}", asker.method, asker.route),
                "status": status.map(|it| it.as_u16()),
                "count": count,
                "subjects": subjects,
            });
            if unlisted > 0 {
                line["unlisted"] = unlisted.into();
            }
            line
        });
        let rest = (self.unlisted > 0).then(|| json!({ "time": time, "unlisted": self.unlisted }));
        rows.chain(rest).map(|line| format!("{line}\n")).collect()
    }
}

fn role(viewer: Viewer) -> String {
    match viewer {
        Viewer::Operator => "operator".to_owned(),
        Viewer::Monitor => "monitor".to_owned(),
        Viewer::Member(id) => format!("member:{id}"),
        Viewer::Stranger | Viewer::Barred(_) | Viewer::Unnamed => "unknown".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::Value;

    fn ask(log: &AccessLog, (route, uri): (&str, &str), address: u32, status: u16) {
        let mut request = Request::get(uri).body(Body::empty()).unwrap();
        let asker = (Viewer::Operator, std::net::Ipv4Addr::from(address).into());
        log.visit(&mut request, route, asker).status = StatusCode::from_u16(status).ok();
    }

    fn lines(log: &AccessLog, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(log.folder.join(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn a_flood_of_reads_keeps_the_bound_and_pushes_out_no_refusal() {
        let home = tempfile::tempdir().unwrap();
        let log = AccessLog::new(home.path().join("access"), 64 << 10);
        ask(&log, ("/v1/balance", "/v1/balance?account=ann"), 1, 403);
        for round in 0..200 {
            for number in 0..100 {
                ask(&log, ("/v1/balance", &format!("/v1/balance?account={round}-{}", number / 2)), 1, 200);
            }
            log.flush().unwrap();
        }
        let sizes = fs::read_dir(&log.folder).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!((24 << 10..64 << 10).contains(&sizes.sum::<u64>()));
        assert_eq!(lines(&log, "refusals.jsonl")[0]["subjects"], json!(["account=ann"]));
        let last = lines(&log, "reads.jsonl").pop().unwrap();
        assert_eq!((&last["count"], last["subjects"].as_array().unwrap().len()), (&json!(100), 50));
    }

    #[test]
    fn a_torn_line_is_cut_off_before_the_next_is_written() {
        for (whole, torn) in
            [("", "{\"ti".to_owned()), ("{}\n", "{\"ti".to_owned()), ("{}\n", "\0".repeat(200_000))]
        {
            let home = tempfile::tempdir().unwrap();
            let log = AccessLog::new(home.path().into(), 64 << 20);
            fs::write(home.path().join("reads.jsonl"), [whole, &torn].concat()).unwrap();
            ask(&log, ("/v1/balance", "/v1/balance?account=ann"), 1, 200);
            log.flush().unwrap();
            let lines = lines(&log, "reads.jsonl");
            assert_eq!(lines.len(), whole.lines().count() + 1);
            assert_eq!(lines.last().unwrap()["subjects"], json!(["account=ann"]));
        }
    }

    #[test]
    fn what_could_not_be_written_is_counted_afterwards() {
        let home = tempfile::tempdir().unwrap();
        let log = AccessLog::new(home.path().into(), 64 << 20);
        let obstacle = home.path().join("reads.jsonl");
        fs::create_dir(&obstacle).unwrap();
        for _ in 0..2 {
            (0..3).for_each(|_| ask(&log, ("/v1/status", "/v1/status"), 1, 200));
            log.flush().unwrap_err();
        }
        fs::remove_dir(&obstacle).unwrap();
        log.flush().unwrap();
        assert_eq!(lines(&log, "reads.jsonl")[0]["unlisted"], 6);
    }

    #[test]
    fn what_finds_no_place_is_counted() {
        let home = tempfile::tempdir().unwrap();
        let log = AccessLog::new(home.path().join("access"), 64 << 20);
        (0..ROW_SUBJECTS + 3)
            .for_each(|it| ask(&log, ("/v1/feed", &format!("/v1/feed?account={it}")), 0, 200));
        (1..ROWS as u32 + 5).for_each(|address| ask(&log, ("/v1/status", "/v1/status"), address, 200));
        log.flush().unwrap();
        let lines = lines(&log, "reads.jsonl");
        assert_eq!(Vec::from_iter(lines.iter().filter_map(|it| it["unlisted"].as_u64())), [3, 5]);
        assert_eq!(lines.len(), ROWS + 1);
    }
}
