//! A user's script, as far as the given keys can play it.

use super::{Action, Step};
use anyhow::Result;
use std::io::Read;
use stepwise_offline::traffic::script;
use stepwise_types::PublicKey;

pub use script::owner_in;

/// Reads a whole script. A call that has neither a signer nor an owner is signed by the first of `keys`.
pub fn read(
    text: impl Read + Send,
    keys: &[PublicKey],
    rate: u64,
    owner: impl Fn(&str) -> Option<PublicKey>,
) -> Result<Vec<Step>> {
    let playable = |script::Step { line, after, action }| {
        let refuse = |cause: &str| Err(script::refusal(line, cause).into());
        let action = match action {
            script::Action::Call(signer, call) if keys.contains(&signer) => Action::Call { signer, call },
            script::Action::Call(signer, _) => {
                return refuse(&format!("the private key of {signer} was not given"));
            }
            script::Action::OperatorsCall(_) => return refuse("only `rehearse` plays the operators' calls"),
            script::Action::Read(query) => Action::Read(query),
            script::Action::Settle => Action::Settle,
        };
        Ok(Step { after, action })
    };
    script::read(text, keys.first().copied(), rate, owner)?.into_iter().map(playable).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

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
