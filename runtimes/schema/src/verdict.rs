//! Names a difference between two modules, and says whether it was declared. The review of a module, `rehearse`,
//! `verify` and the validators' trial all judge by these.

use crate::example::paths;
use crate::{Description, Item, Problem, TRAPPED};

const OUT_OF_GAS: &str = "the runtime ran out of gas";

/// Ends the kind of a field that calls write differently.
const DIVERGES: &str = "-diverges";

/// Whether the code broke down, and gave no reason of its own.
pub fn is_trap(error: &str) -> bool {
    error.starts_with(TRAPPED) || error.starts_with(OUT_OF_GAS)
}

/// Whether the host failed a call for an [`Imbalance`](stepwise_abi::Imbalance) in an asset.
pub(crate) fn is_imbalance(error: &str) -> bool {
    error.starts_with("the call would ") && error.ends_with(", and does not declare it")
}

/// An error's text is all that tells a client the cause. A trap's has line numbers, which every build may move, and that
/// for an unknown name lists the known ones, which every version may add to.
pub fn is_same_error(was: &str, is: &str) -> bool {
    let [was, is] = [was, is].map(|text| text.split_once(", expected one of: ").map_or(text, |it| it.0));
    was == is || is_trap(was) && is_trap(is)
}

/// A call's change from success to failure, back, or to another error. Each side is its error, if it has one.
pub fn changed_outcome(was: Option<&str>, is: Option<&str>) -> Option<Problem> {
    let (kind, reason) = match (was, is) {
        (None, Some(is)) => (format!("fails: {is}"), format!("succeeded, and now fails: {is}")),
        (Some(was), None) => (format!("no longer fails: {was}"), format!("now succeeds, and failed: {was}")),
        (Some(was), Some(is)) if !is_same_error(was, is) => {
            (format!("error: {was} -> {is}"), format!("failed with {was:?}, and now with {is:?}"))
        }
        _ => return None,
    };
    Some(Problem::new(kind, reason))
}

/// Whether a kind is among the `accepted` ones, in which `{}` stands for any text. An error may quote what a member
/// chose, and no author could list every such text.
pub fn accepts(accepted: &[String], kind: &str) -> bool {
    accepted.iter().any(|pattern| {
        let Some((start, rest)) = pattern.split_once("{}") else { return pattern == kind };
        let (middle, end) = rest.rsplit_once("{}").unwrap_or(("", rest));
        let inner = kind.strip_prefix(start).and_then(|it| it.strip_suffix(end));
        inner.is_some_and(|inner| crate::coverage::fits(inner, middle))
    })
}

/// The same for a difference in one call. It is also declared if that call may write the field differently, or if the
/// call or an argument that it gives is declared to go.
pub fn accepts_in_call(accepted: &[String], call: &str, kind: &str) -> bool {
    let declares = |path: &String| match kind.strip_suffix(DIVERGES) {
        Some(field) => accepts(accepted, &format!("{path}.writes.{field}")),
        None => {
            kind.starts_with("fails: ") | kind.starts_with("error: ")
                && accepts(accepted, &format!("{path}-gone"))
        }
    };
    // A declared refusal may come before an older one. The call writes nothing either way.
    let is_declared_refusal =
        |(at, arrow): (usize, &str)| accepts(accepted, &format!("fails: {}", &kind[at + arrow.len()..]));
    accepts(accepted, kind)
        || kind.starts_with("error: ") && kind.match_indices(" -> ").any(is_declared_refusal)
        || paths("call", &serde_json::from_str(call).unwrap_or_default(), true).iter().any(declares)
}

impl Description {
    /// The fields in which an account differs if it is converted `later` than some calls, and if it is converted `first`.
    pub fn diverging(&self, account: &str, later: &[Item], first: &[Item]) -> Vec<Problem> {
        let named = |Problem { kind, key, reason }| Problem {
            kind: kind + DIVERGES,
            key,
            reason: format!("with the calls before the upgrade and with them after it, {reason}"),
        };
        let differing = if later == first { Vec::new() } else { self.differing(account, later, first) };
        differing.into_iter().map(named).collect()
    }
}
