//! Compares an account's list of holds, whose order and end no row shows.

use super::{Comparison, differences::Differences, questions::hold_in, records::Side};
use crate::{Error, Finding};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

const LIST: &str = "list of holds";

/// An answer to the `holds` query.
#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    holds: Vec<&'a RawValue>,
    next: Option<Value>,
}

impl<'a> Page<'a> {
    fn of(answer: &'a super::Answer) -> Option<Self> {
        serde_json::from_str(answer.as_ref()?.as_deref().ok()?).ok()
    }
}

/// The hold after which the list goes on, if this answer is a page that says so.
pub fn next_after(answer: &str) -> Option<Value> {
    // Reading a page costs about as much as writing it.
    let is_last = answer.ends_with(r#","next":null}"#);
    (!is_last).then(|| serde_json::from_str::<Page>(answer).ok()?.next).flatten()
}

/// Asks for the page of an account's holds that follows hold `after`.
pub fn request(account: &str, after: Option<&Value>) -> String {
    let account = serde_json::to_string(account).expect("it is text");
    match after {
        Some(after) => format!(r#"{{"holds":{{"account":{account},"after":{after}}}}}"#),
        None => format!(r#"{{"holds":{{"account":{account}}}}}"#),
    }
}

impl Comparison<'_> {
    /// Reads up to `pages` of both lists in step, until they differ. Pages may end at different holds.
    pub(super) fn same_list(
        &mut self,
        account: &str,
        [was, is]: [&mut Side; 2],
        pages: usize,
    ) -> Result<(), Error> {
        let mut after = None;
        for page in 1..=pages {
            let request = request(account, after.as_ref());
            let answers = (was.ask(&request)?, is.ask(&request)?);
            if let Some(Ok(same)) = answers.0.as_ref().filter(|_| answers.0 == answers.1) {
                self.checked += 1;
                after = (page < pages).then(|| next_after(same)).flatten();
                if after.is_some() { continue } else { break }
            }
            let (Some(old), Some(new)) = (Page::of(&answers.0), Page::of(&answers.1)) else {
                if let (Some(Ok(_)), Some(_)) = answers {
                    self.judge("holds", account, || LIST.to_owned(), answers.0, answers.1);
                }
                return Ok(());
            };
            self.checked += 1;
            if let Some(reason) = self.same_page(&old, &new) {
                self.answers.push(Finding { account: account.to_owned(), item: LIST.to_owned(), reason });
                return Ok(());
            }
            after = if old.holds.len() <= new.holds.len() { old.next } else { new.next };
            if after.is_none() {
                break;
            }
        }
        Ok(())
    }

    fn same_page(&mut self, old: &Page, new: &Page) -> Option<String> {
        let id = |row: &RawValue| hold_in(row.get()).map(str::to_owned);
        let other_holds = |reason| Differences::whole(".holds", reason);
        for (was, is) in old.holds.iter().zip(&new.holds).filter(|(was, is)| was.get() != is.get()) {
            if let (Some(old), new) = (id(was), id(is).unwrap_or_default())
                && old != new
            {
                let [was, is] = self.direction.in_time([old, new]);
                return self.unaccepted("holds", other_holds(format!("has hold {is} where it had {was}")));
            }
            // Whoever accepts a change of a hold's field accepts it in the list too.
            let mut breaking = Differences::between(was.get(), is.get(), self.direction).breaking;
            breaking.retain(|difference| {
                !stepwise_inspect::accepts(self.accepted, &format!("hold{}", difference.suffix))
            });
            if let Some(reason) = self.unaccepted("holds", Differences { breaking, ..Differences::default() })
            {
                return Some(reason);
            }
        }
        let common = old.holds.len().min(new.holds.len());
        let reason = match self
            .direction
            .in_time([old, new])
            .map(|page| page.holds.len() > common || page.next.is_some())
        {
            [true, false] => "ends sooner than it did",
            [false, true] => "goes on where it ended",
            _ => return None,
        };
        self.unaccepted("holds", other_holds(reason.to_owned()))
    }
}
