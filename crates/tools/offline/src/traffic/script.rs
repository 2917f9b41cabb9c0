//! A user's own traffic, for `load` and `rehearse`: JSON Lines of calls, queries and waits.

use super::account_query;
use crate::{Error, look_up};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use std::{collections::HashMap, fmt::Display, io::Read, time::Duration};
use stepwise_client::files::Lines;
use stepwise_engine::State;
use stepwise_types::{PublicKey, limits::MAX_CALL_BYTES};

/// One line of a script.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// Counted from 1.
    pub line: u64,
    /// From the start, leaving out the time spent settling.
    pub after: Duration,
    /// What to do.
    pub action: Action,
}

/// What a line does. Each text is JSON.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A call, with the member who signs it.
    Call(PublicKey, String),
    /// A call of the operators, which on a chain takes a motion.
    OperatorsCall(String),
    /// A query.
    Read(String),
    /// Waits until every call so far has ended.
    Settle,
}

/// Why a line of a script cannot be played.
pub fn refusal(line: u64, cause: impl Display) -> Error {
    Error::Refused(format!("line {line} of the script: {cause}"))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    call: Option<Box<RawValue>>,
    query: Option<Box<RawValue>>,
    wait: Option<Wait>,
    /// Seconds from the start.
    at: Option<f64>,
    /// A key, or `operators`.
    signer: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Wait {
    Final,
}

/// The owner of an account in `state`, if it exists there.
pub fn owner_in(state: &State, account: &str) -> Option<PublicKey> {
    let row = look_up(state, &account_query(account)).ok()??;
    serde_json::from_str::<Value>(&row).ok()?["owner"].as_str()?.parse().ok()
}

/// The account that a call or a query is about.
pub(crate) fn account_in(request: &Value) -> Option<&str> {
    let fields = request.as_object()?.values().next()?;
    fields["from"].as_str().or(fields["account"].as_str())
}

/// Reads a whole script before anything is sent. Lines without a time follow each other at `rate` a
/// second. A call without a signer is signed by the owner of its account, or else by `anyone`.
pub fn read(
    text: impl Read + Send,
    anyone: Option<PublicKey>,
    rate: u64,
    owner: impl Fn(&str) -> Option<PublicKey>,
) -> Result<Vec<Step>, Error> {
    let gap = Duration::from_secs_f64(1.0 / rate.max(1) as f64);
    let mut reader = Reader {
        anyone,
        owner: &owner,
        opened: HashMap::new(),
        gap,
        next: Duration::ZERO,
        last_at: Duration::ZERO,
    };
    let unread = |error| Error::Refused(format!("the script: {error}"));
    let (mut lines, mut steps) = (Lines::new(text, 2 * MAX_CALL_BYTES).map_err(unread)?, Vec::new());
    while let Some(line) = lines.next_line().map_err(unread)? {
        let text = line.text.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            steps.push(reader.step(line.number, text).map_err(|cause| refusal(line.number, cause))?);
        }
    }
    if steps.is_empty() { Err(Error::Refused("the script is empty".to_owned())) } else { Ok(steps) }
}

struct Reader<'a> {
    anyone: Option<PublicKey>,
    owner: &'a dyn Fn(&str) -> Option<PublicKey>,
    opened: HashMap<String, PublicKey>,
    gap: Duration,
    /// When a line without a time is due.
    next: Duration,
    last_at: Duration,
}

impl Reader<'_> {
    fn step(&mut self, number: u64, line: &str) -> Result<Step, Box<dyn std::error::Error>> {
        let line: Line = serde_json::from_str(line)?;
        if let Some(seconds) = line.at {
            let at = Duration::try_from_secs_f64(seconds).map_err(|_| "`at` is not a time")?;
            if at < self.last_at {
                return Err("`at` goes back in time".into());
            }
            (self.next, self.last_at) = (at, at);
        }
        let after = self.next;
        self.next = after.saturating_add(self.gap);
        Ok(Step { line: number, after, action: self.action(line)? })
    }

    fn action(&mut self, line: Line) -> Result<Action, Box<dyn std::error::Error>> {
        let call = match (line.call, line.query, line.wait) {
            (Some(call), None, None) => call.get().to_owned(),
            (None, Some(query), None) => return Ok(Action::Read(query.get().to_owned())),
            (None, None, Some(Wait::Final)) => return Ok(Action::Settle),
            _ => return Err("a line has exactly one of `call`, `query` and `wait`".into()),
        };
        if call.len() > MAX_CALL_BYTES {
            return Err(format!("the call is longer than the limit of {MAX_CALL_BYTES} bytes").into());
        }
        let value: Value = serde_json::from_str(&call)?;
        let (name, _) = value.as_object().and_then(|call| call.iter().next()).ok_or("a call is an object")?;
        let named = match line.signer.as_deref() {
            Some("operators") => return Ok(Action::OperatorsCall(call)),
            key => {
                key.map(str::parse).transpose().map_err(|_| "`signer` is 64 hex digits, or `operators`")?
            }
        };
        let account = account_in(&value);
        let owner = account.filter(|_| name != "open");
        let owner = owner.and_then(|account| (self.owner)(account).or(self.opened.get(account).copied()));
        let signer = named.or(owner).or(self.anyone).ok_or("a call needs --keys")?;
        if let ("open", Some(account)) = (name.as_str(), account) {
            self.opened.entry(account.to_owned()).or_insert(signer);
        }
        Ok(Action::Call(signer, call))
    }
}
