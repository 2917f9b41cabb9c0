//! The file of a correction, and sending its calls to a chain.
//!
//! The file has one call on each line. Its last line holds the terms, so a file that is cut short or changed
//! does not open.

use crate::{
    Client, Nodes,
    files::Lines,
    governance::{
        Failure,
        pursuit::{Finding, pursue},
    },
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};
use stepwise_types::{
    Hash, Height,
    api::{Cause, Governance},
    correction::{CallTree, Correcting, Correction, Leaves, WINDOW},
    encode,
    governance::{Decision, Message},
    limits::MAX_CALL_BYTES,
    reason::{Reason, in_words},
};
use tempfile::NamedTempFile;

/// A call that has not run after this many blocks is sent again.
const RESEND_BLOCKS: u64 = 4;

/// The file's last line.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Ending {
    #[serde(flatten)]
    terms: Correction,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    follows: Option<Hash>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seen: Option<Seen>,
}

/// The snapshot up to which every rewritten record has a mark in the calls, or is on the chain's list. One that a later
/// call leaves with its wrong bytes would be taken for untouched, unless that call is listed too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seen {
    /// Its block.
    pub block: Hash,
    /// The number of its decisions.
    pub decisions: u64,
    /// Its [last decision](Self::name), if all calls were held or listed in it. A branch without that one has
    /// another ledger.
    pub held_after: Option<Hash>,
    /// The first block of its list of writes, if it had one. The calls have no marks for that block or later ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed_from: Option<Height>,
}

impl Seen {
    /// What tells a decision from the one with its number on another branch.
    pub fn name(decision: &Decision) -> Hash {
        Hash::of(&encode(&(&decision.motion, decision.height)))
    }

    /// The number of the first decision that [`Self::check`] needs.
    pub fn since(seen: Option<Self>) -> u64 {
        seen.map_or(u64::MAX, |seen| seen.decisions.saturating_sub(1))
    }

    /// Fails unless every later call was held, or is on the list that began at block `listed_from`. `since` has the
    /// decisions [since](Self::since), and may have others.
    pub fn check(seen: Option<Self>, since: &[Decision], listed_from: Option<Height>) -> Result<(), String> {
        let cause = match seen {
            None => "the file may miss records that calls have rewritten".to_owned(),
            Some(Self { held_after: None, .. }) => {
                "the file's snapshot did not suspend all calls or list their writes".to_owned()
            }
            Some(Self { held_after: Some(last), .. }) if since.iter().all(|it| Self::name(it) != last) => {
                "the file's snapshot is of another branch, and calls may have run on this one".to_owned()
            }
            Some(Self { listed_from: Some(from), .. }) if listed_from == Some(from) => return Ok(()),
            Some(Self { listed_from: Some(_), .. }) => {
                "the list of writes has ended since the file's snapshot".to_owned()
            }
            Some(Self { decisions, .. }) => {
                let later = since.iter().filter(|it| it.number >= decisions && it.refusal.is_none());
                let opening = later.filter(|it| it.motion.action.gets_past_hold()).map(|it| it.height).min();
                let unlisted = opening.filter(|height| listed_from.is_none_or(|from| *height < from));
                let Some(height) = unlisted else { return Ok(()) };
                format!("calls have been able to run since the file's snapshot, from height {height}")
            }
        };
        Err(format!(
            "{cause}, so the correction could overwrite what they wrote. Pass `correction begin` or hold all \
             calls, and run `correction prepare` on a new snapshot"
        ))
    }
}

/// Writes the file. It appears only once it is finished.
pub struct CorrectionWriter {
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl CorrectionWriter {
    /// Refuses a path that exists.
    pub fn create(path: &Path) -> io::Result<Self> {
        if path.exists() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let file = NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
        Ok(Self { file: BufWriter::new(file), path: path.to_owned() })
    }

    /// Adds the next call.
    pub fn push(&mut self, call: &str) -> io::Result<()> {
        writeln!(self.file, "{call}")
    }

    /// Ends the file with its terms, the mark of the correction that it follows, and how far it has seen.
    pub fn finish(mut self, terms: &Correction, follows: Option<Hash>, seen: Option<Seen>) -> io::Result<()> {
        self.push(&serde_json::to_string(&Ending { terms: *terms, follows, seen })?)?;
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        Ok(file.persist_noclobber(&self.path).map(drop)?)
    }
}

/// A file whose calls match its terms.
pub struct CorrectionFile {
    /// What the operators authorize.
    pub terms: Correction,
    /// The [mark](Correcting::mark) of the migration's previous correction, if it had one.
    pub follows: Option<Hash>,
    /// Absent if a record needs a mark that the calls lack, and in a file of 0.5.0.
    pub seen: Option<Seen>,
    tree: CallTree,
    path: PathBuf,
}

impl CorrectionFile {
    /// Reads and checks all of it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let read = || {
            let (mut leaves, mut last) = (Leaves::default(), None::<String>);
            for line in lines(path)? {
                last.replace(line?).inspect(|call| leaves.push(call));
            }
            let Ending { terms, follows, seen } = serde_json::from_str(&last.unwrap_or_default())
                .map_err(|_| io::Error::other("it is no correction, or is cut short"))?;
            let tree = leaves.finish().following(follows);
            if (terms.root, terms.calls) != (tree.root(), tree.calls()) {
                return Err(io::Error::other("its calls have changed since it was prepared"));
            }
            Ok(Self { terms, follows, seen, tree, path: path.to_owned() })
        };
        read().map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))
    }

    /// Whether it may be authorized on a chain that has this latest correction and runs this code.
    pub fn check_fit(&self, latest: Option<&Correcting>, code_hash: Hash) -> Result<(), String> {
        let latest = latest.filter(|it| it.terms.enactment_height == self.terms.enactment_height);
        if latest.is_some_and(|it| it.terms.root == self.terms.root) {
            Ok(())
        } else if let Some(open) = latest.filter(|it| !it.is_settled()) {
            Err(in_words(Reason::CorrectionOpen.with(&[&open.done(), &open.terms.calls])))
        } else if latest.map(Correcting::mark) != self.follows {
            Err("the file does not take the chain's latest correction into account, so it could correct records \
                 twice; run `correction prepare` again on a new snapshot"
                .to_owned())
        } else if code_hash != self.terms.code_hash {
            Err(format!(
                "the chain does not run module {}, which the correction was prepared for; enact it first",
                self.terms.code_hash
            ))
        } else {
            Ok(())
        }
    }

    /// Each call in order, as the message that proves it.
    pub fn messages(&self) -> io::Result<impl Iterator<Item = io::Result<Message>> + Send> {
        let calls = lines(&self.path)?.zip(0..self.terms.calls);
        Ok(calls.map(|(call, index)| Ok(Message::Correction(self.tree.prove(index, call?)))))
    }

    /// Sends every call that has not run, and returns once all have. It is safe to repeat. The nodes' patience
    /// starts again whenever a call has run, so that it bounds only a standstill.
    pub async fn send(&self, nodes: &Nodes, show: impl Fn(&Correcting)) -> Result<Correcting, Failure> {
        let unreadable = |error: io::Error| Failure::RuledOut(format!("cannot read the calls: {error}"));
        let mut rest = self.messages().map_err(unreadable)?.zip(0..);
        // The calls that the chain would accept now and that have not run, each with the height at which it was
        // last sent, and to which node.
        let mut window = BTreeMap::<u64, (Message, Option<(Height, String)>)>::new();
        let since = Seen::since(self.seen);
        let first = |chain: &Governance| self.finding(chain, None);
        let (mut read, mut correcting) = (0, pursue(nodes, since, first, async |_, _| Ok(())).await?);
        loop {
            show(&correcting);
            if correcting.is_finished() {
                return Ok(correcting);
            }
            window.retain(|index, _| !correcting.has_run(*index));
            let reach = correcting.next + WINDOW;
            for (message, index) in rest.by_ref().take(reach.saturating_sub(read) as usize) {
                if !correcting.has_run(index) {
                    window.insert(index, (message.map_err(unreadable)?, None));
                }
            }
            read = read.max(reach);
            let window = &futures::lock::Mutex::new(&mut window);
            let done = correcting.done();
            let send = async |client: Client, Governance { height, .. }| {
                // The node that had a call may drop it again, so the others get their turn first.
                let is_due = |sent: &Option<(Height, String)>| {
                    sent.as_ref().is_none_or(|(sent, url)| {
                        height >= sent + RESEND_BLOCKS * if url == client.url() { 2 } else { 1 }
                    })
                };
                let mut window = window.lock().await;
                for (message, sent) in window.values_mut().filter(|(_, sent)| is_due(sent)) {
                    match client.govern(message).await {
                        // The next look at the chain tells why.
                        Err(error) if error.is(Cause::Superseded) || error.is(Cause::BadMessage) => {}
                        other => drop(other?),
                    }
                    *sent = Some((height, client.url().to_owned()));
                }
                Ok(())
            };
            correcting =
                pursue(&nodes.renewed(), since, |chain| self.finding(chain, Some(done)), send).await?;
        }
    }

    /// Whether more calls than `done` have run.
    fn finding(&self, chain: &Governance, done: Option<u64>) -> Finding<Correcting> {
        let is_safe = |now: &Correcting| match now.is_finished() {
            true => Ok(()),
            // The operators may have signed another file with this root, and under protocol 2 a leader can let the
            // hold be lifted.
            false => Seen::check(self.seen, &chain.decisions, chain.writes_listed_from),
        };
        match self.standing(chain).and_then(|now| is_safe(&now).map(|()| now)) {
            Ok(now) if Some(now.done()) > done => Finding::Lasting(now),
            Ok(_) => {
                Finding::Open("no further call has run; one may need an account that is parked".to_owned())
            }
            ruled_out => Finding::ForNow(ruled_out),
        }
    }

    /// How far this correction has come, or why it cannot go on.
    fn standing(&self, chain: &Governance) -> Result<Correcting, String> {
        match chain.correction.clone().filter(|latest| latest.terms.root == self.terms.root) {
            None => Err("the operators have not authorized this correction".to_owned()),
            Some(latest) if latest.is_stopped => Err("the operators have stopped the correction".to_owned()),
            Some(Correcting { failure: Some(failure), .. }) if failure.code_hash == chain.code_hash => {
                Err(format!(
                    "call {} fails: {}. Enact a module that handles its records, and send again",
                    failure.index, failure.reason
                ))
            }
            Some(latest) => Ok(latest),
        }
    }
}

fn lines(path: &Path) -> io::Result<impl Iterator<Item = io::Result<String>> + Send + use<>> {
    let mut lines = Lines::new(File::open(path)?, MAX_CALL_BYTES).map_err(io::Error::other)?;
    let texts = std::iter::from_fn(move || lines.next_line().map_err(io::Error::other).transpose());
    Ok(texts
        .map(|line| Ok(line?.text))
        .filter(|text: &io::Result<String>| !text.as_ref().is_ok_and(String::is_empty)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_is_pinned() {
        let (dir, mut leaves) = (tempfile::tempdir().unwrap(), Leaves::default());
        let path = dir.path().join("calls");
        let mut writer = CorrectionWriter::create(&path).unwrap();
        for call in ["a", "b"] {
            leaves.push(call);
            writer.push(call).unwrap();
        }
        let (code_hash, root) = (Hash([1; 32]), leaves.finish().root());
        let terms = Correction { enactment_height: 7, code_hash, root, calls: 2 };
        let seen = Some(Seen { block: root, decisions: 3, held_after: Some(code_hash), listed_from: None });
        writer.finish(&terms, None, seen).unwrap();
        let fields = format!(r#""enactment_height":7,"code_hash":"{code_hash}","root":"{root}","calls":2"#);
        let last =
            format!(r#"{{{fields},"seen":{{"block":"{root}","decisions":3,"held_after":"{code_hash}"}}}}"#);
        assert_eq!(std::fs::read_to_string(&path).unwrap(), format!("a\nb\n{last}\n"));
        let opened = || CorrectionFile::open(&path).map(|file| (file.terms, file.seen)).unwrap();
        assert_eq!(opened(), (terms, seen));

        std::fs::write(&path, format!("a\nb\n{{{fields}}}\n")).unwrap();
        assert_eq!(opened(), (terms, None), "as 0.5.0 wrote it");
    }
}
