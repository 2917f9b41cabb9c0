//! A user's own traffic: JSON Lines of calls, queries and waits.

use super::{Action, Step};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use std::{collections::HashMap, io::Read, time::Duration};
use stepwise_client::files::Lines;
use stepwise_engine::State;
use stepwise_offline::{look_up, traffic::account_query};
use stepwise_types::{PublicKey, limits::MAX_CALL_BYTES};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    call: Option<Box<RawValue>>,
    query: Option<Box<RawValue>>,
    wait: Option<Wait>,
    /// Seconds from the start.
    at: Option<f64>,
    signer: Option<PublicKey>,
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

/// Reads a whole script before anything is sent. Lines without a time follow each other at `rate` a
/// second. A call without a signer is signed by the owner of its account, or else by the first of `keys`.
pub fn read(
    text: impl Read + Send,
    keys: &[PublicKey],
    rate: u64,
    owner: impl Fn(&str) -> Option<PublicKey>,
) -> Result<Vec<Step>> {
    let gap = Duration::from_secs_f64(1.0 / rate.max(1) as f64);
    let mut reader = Reader {
        keys,
        owner: &owner,
        opened: HashMap::new(),
        gap,
        next: Duration::ZERO,
        last_at: Duration::ZERO,
    };
    let (mut lines, mut steps) = (Lines::new(text, 2 * MAX_CALL_BYTES).context("the script")?, Vec::new());
    while let Some(line) = lines.next_line().context("the script")? {
        steps.extend(reader.step(&line.text).with_context(|| format!("line {} of the script", line.number))?);
    }
    ensure!(!steps.is_empty(), "the script is empty");
    Ok(steps)
}

struct Reader<'a> {
    keys: &'a [PublicKey],
    owner: &'a dyn Fn(&str) -> Option<PublicKey>,
    opened: HashMap<String, PublicKey>,
    gap: Duration,
    /// When a line without a time is due.
    next: Duration,
    last_at: Duration,
}

impl Reader<'_> {
    fn step(&mut self, line: &str) -> Result<Option<Step>> {
        let line = line.trim_start_matches('\u{feff}').trim();
        if line.is_empty() {
            return Ok(None);
        }
        let line: Line = serde_json::from_str(line)?;
        if let Some(seconds) = line.at {
            let at = Duration::try_from_secs_f64(seconds).context("`at` is not a time")?;
            ensure!(at >= self.last_at, "`at` goes back in time");
            (self.next, self.last_at) = (at, at);
        }
        let after = self.next;
        self.next = after.saturating_add(self.gap);
        Ok(Some(Step { after, action: self.action(line)? }))
    }

    fn action(&mut self, line: Line) -> Result<Action> {
        let call = match (line.call, line.query, line.wait) {
            (Some(call), None, None) => call.get().to_owned(),
            (None, Some(query), None) => return Ok(Action::Read(query.get().to_owned())),
            (None, None, Some(Wait::Final)) => return Ok(Action::Settle),
            _ => bail!("a line has exactly one of `call`, `query` and `wait`"),
        };
        ensure!(call.len() <= MAX_CALL_BYTES, "the call is longer than the limit of {MAX_CALL_BYTES} bytes");
        let value: Value = serde_json::from_str(&call)?;
        let (name, fields) =
            value.as_object().and_then(|call| call.iter().next()).context("a call is an object")?;
        let account = fields["from"].as_str().or(fields["account"].as_str());
        let owner = account.filter(|_| name != "open");
        let owner = owner.and_then(|account| (self.owner)(account).or(self.opened.get(account).copied()));
        let signer = line.signer.or(owner).or(self.keys.first().copied()).context("a call needs --keys")?;
        ensure!(self.keys.contains(&signer), "the private key of {signer} was not given");
        if let ("open", Some(account)) = (name.as_str(), account) {
            self.opened.entry(account.to_owned()).or_insert(signer);
        }
        Ok(Action::Call { signer, call })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    fn steps(text: &str) -> Result<Vec<Step>> {
        let owners = |account: &str| {
            [("a", KEYS[1]), ("theirs", PublicKey([3; 32]))].into_iter().find(|it| it.0 == account)
        };
        read(text.as_bytes(), &KEYS, 10, |account| Some(owners(account)?.1))
    }

    #[test]
    fn owners_sign_and_lines_follow_each_other() {
        let (transfer, open) = (r#"{"transfer": {"from": "a"}}"#, r#"{"open": {"account": "b"}}"#);
        let text =
            format!("{{\"call\": {transfer}}}\r\n\n{{\"call\": {open}}}\n{{\"wait\": \"final\", \"at\": 3}}");
        let step = |ms, action| Step { after: Duration::from_millis(ms), action };
        let expected = [
            step(0, Action::Call { signer: KEYS[1], call: transfer.into() }),
            step(100, Action::Call { signer: KEYS[0], call: open.into() }),
            step(3000, Action::Settle),
        ];
        assert_eq!(steps(&text).unwrap(), expected);
    }

    #[test]
    fn a_bad_line_is_named() {
        for (bad, why) in [
            (r#"{"cal": {}}"#, "unknown field"),
            (r#"{"call": {}, "query": {}}"#, "exactly one"),
            (r#"{"query": {}, "at": -1}"#, "not a time"),
            (r#"{"query": {}, "at": 1}"#, "back in time"),
            (r#"{"call": {"transfer": {"from": "theirs"}}}"#, "was not given"),
        ] {
            let error =
                format!("{:#}", steps(&format!("{{\"query\": {{}}, \"at\": 5}}\n{bad}")).unwrap_err());
            assert!(error.starts_with("line 2") && error.contains(why), "{error}");
        }
    }
}
