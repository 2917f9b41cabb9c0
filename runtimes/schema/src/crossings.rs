//! Histories that combine two examples, or that vary how one sets up its ledger.
//!
//! Each example shows one feature, and a mistake may need two at once, such as a hold with both an expiry and another
//! currency. Changing a stored value seldom makes such a ledger, since the invariants tie values together. So the
//! running module makes it by its own calls, and whatever it leaves is a ledger that a chain can have.

use crate::example::{Made, SCHEDULE, accounts};
use crate::expectations::Step;
use crate::probes::{with_other_numbers, with_request};
use crate::{Records, Subject};
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
use stepwise_abi::Block;

/// The ledgers that the histories pass through, each with the requests that are made in it.
pub(crate) fn crossings(subject: Subject, examples: &[&[Made]]) -> Vec<(Records, Vec<(Block, Step)>)> {
    let mut histories = Histories { subject, ledgers: BTreeMap::new() };
    // Each of these is the rest of an example, from a call that succeeds.
    let tails = examples.iter().flat_map(|steps| (0..steps.len()).map(|start| &steps[start..]));
    let tails = Vec::from_iter(tails.filter(|tail| sets_up(tail[0].2)));
    for host in &tails {
        let (before, block, call) = &host[0];
        histories.follow_varied(before, host.iter().map(|(_, block, step)| (*block, Step::clone(step))));
        let Some(after) = histories.make(before, *block, Step::clone(call)) else { continue };
        for tail in &tails {
            let graft = Graft::new(subject, [&tail[0], &host[0]]);
            let grafted = tail.iter().map(|(_, block, step)| (*block, graft.applied(step)));
            histories.follow(&after, tail.iter().map(|(_, block, step)| (*block, Step::clone(step))));
            histories.follow(&after, grafted.clone());
            // Two calls of one kind also make one call, which has the optional arguments of both.
            if tail[0].2.kind() == call.kind() {
                histories.follow(before, grafted.clone());
                histories.follow_varied(before, grafted);
            }
        }
    }
    let requests = |made: BTreeMap<_, (_, _)>| made.into_values().map(|(request, _)| request).collect();
    histories.ledgers.into_iter().map(|(ledger, made)| (ledger, requests(made))).collect()
}

fn sets_up(step: &Step) -> bool {
    step.call.is_some() && step.error.is_none()
}

/// A request, and the ledger that it left if it succeeded.
type Tried = ((Block, Step), Option<Records>);

struct Histories<'a> {
    subject: Subject<'a>,
    ledgers: BTreeMap<Records, BTreeMap<(String, u64, u64), Tried>>,
}

impl Histories<'_> {
    /// Makes the requests in turn, until one fails on which the later ones would build.
    fn follow(&mut self, ledger: &Records, requests: impl Iterator<Item = (Block, Step)>) {
        let mut ledger = ledger.clone();
        for (block, step) in requests {
            let is_needed = sets_up(&step);
            match self.make(&ledger, block, step) {
                Some(after) => ledger = after,
                None if is_needed => return,
                None => {}
            }
        }
    }

    /// The same with each other number in the first request.
    fn follow_varied(&mut self, ledger: &Records, mut requests: impl Iterator<Item = (Block, Step)> + Clone) {
        let Some((block, first)) = requests.next() else { return };
        for variant in with_other_numbers(self.subject.description, ledger, &first) {
            self.follow(ledger, [(block, variant)].into_iter().chain(requests.clone()));
        }
    }

    fn make(&mut self, ledger: &Records, block: Block, step: Step) -> Option<Records> {
        let made = self.ledgers.entry(ledger.clone()).or_default();
        let (_, after) = made.entry((step.in_words(), block.height, block.time_ms)).or_insert_with(|| {
            let mut after = ledger.clone();
            let succeeds = step.make(self.subject.module, &mut after, block).is_ok();
            ((block, step), succeeds.then_some(after))
        });
        after.clone()
    }
}

/// Makes one example's steps speak of what another example's call, the host, speaks of.
struct Graft<'a> {
    subject: Subject<'a>,
    /// The arguments of the first step, and of the host.
    arguments: [Map<String, Json>; 2],
    /// The accounts that change places, in any argument.
    accounts: Option<[Json; 2]>,
    /// The members who change places with them.
    signers: Option<[&'a str; 2]>,
}

impl<'a> Graft<'a> {
    fn new(subject: Subject<'a>, calls: [&'a Made; 2]) -> Self {
        let arguments = calls.map(|(.., step)| parts(step).map(|(_, it)| it).unwrap_or_default());
        let named = [0, 1].map(|side| {
            let (ids, signer) = (accounts(&calls[side].0), calls[side].2.signer.as_deref());
            let named =
                arguments[side].values().filter(|it| it.as_str().is_some_and(|id| ids.contains_key(id)));
            named.min_by_key(|id| id.as_str() != signer).cloned()
        });
        let [own, host] =
            calls.map(|(.., step)| step.signer.as_deref().filter(|it| !["operators", SCHEDULE].contains(it)));
        let accounts = named[0].clone().zip(named[1].clone()).map(Into::into);
        Self { subject, arguments, accounts, signers: own.zip(host).map(Into::into) }
    }

    /// An argument gets the host's value where it has the first step's, or where the step leaves it out.
    fn applied(&self, step: &Step) -> Step {
        let Some((name, was)) = parts(step) else { return step.clone() };
        let ([first, host], mut arguments) = (&self.arguments, was.clone());
        arguments.values_mut().for_each(|value| *value = swapped(value.take(), self.accounts.clone()));
        for (argument, value) in host {
            let is_taken = match was.get(argument) {
                Some(own) => first.get(argument) == Some(own),
                None => self.subject.description.schema.has_request(&format!("{}.{argument}", step.kind())),
            };
            if is_taken {
                arguments.insert(argument.clone(), value.clone());
            }
        }
        let signer = step.signer.as_deref().map(|signer| swapped(signer, self.signers).to_owned());
        Step { signer, ..with_request(step, &Json::from_iter([(name, arguments)]).to_string()) }
    }
}

fn swapped<T: PartialEq>(value: T, pair: Option<[T; 2]>) -> T {
    match pair {
        Some([one, other] | [other, one]) if one == value => other,
        _ => value,
    }
}

/// A request's name and arguments.
fn parts(step: &Step) -> Option<(String, Map<String, Json>)> {
    serde_json::from_str::<BTreeMap<_, _>>(step.request()).ok()?.pop_first()
}
