//! The traffic that a module describes for itself, in place of Marrow's.

use super::{small_amount, zipf};
use crate::{Error, ledger::reader::Logic};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::HashMap;
use stepwise_engine::State;
use stepwise_inspect::Schema;
use stepwise_state::Range;
use stepwise_types::PublicKey;

/// A section of its own, since earlier releases refuse a schema with a field that they do not know.
const SECTION: &str = "stepwise-traffic";

/// The most accounts that take part.
const ACCOUNTS: u64 = 200_000;

/// A module's `traffic.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Typical {
    /// The fields in which the two accounts of a call agree.
    #[serde(default)]
    alike: Vec<String>,
    /// Where an account's money shows.
    pub funds: Funds,
    calls: Vec<Kind>,
}

/// The money that an account can spend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Funds {
    /// Its field in the account's row.
    pub field: String,
    /// Its bucket in postings.
    pub bucket: String,
    /// Its asset, if an account has several in that bucket.
    pub asset: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kind {
    share: u32,
    call: String,
}

/// A part of a call's text.
enum Piece {
    Text(String),
    /// A field of the first or the second account, by its place in [`Party::fields`].
    Field(usize, usize),
    Amount,
    Unique,
}

impl Typical {
    /// The name of the file, beside a runtime's `Cargo.toml`.
    pub const FILE: &str = "traffic.toml";

    /// Reads that file's text, and checks it against the module's calls and queries.
    pub fn parse(text: &str, schema: &Schema) -> Result<Self, String> {
        let typical: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        typical.pieces()?;
        for Kind { call, .. } in &typical.calls {
            let json: Value =
                serde_json::from_str(call).map_err(|error| format!("{call} is not JSON: {error}"))?;
            let name = json.as_object().and_then(|it| it.keys().next()).map(String::as_str).or(json.as_str());
            if !name.is_some_and(|name| schema.calls.contains_key(name)) {
                return Err(format!("the module has no call such as {call}"));
            }
        }
        match schema.queries.contains_key("account.account") {
            true => Ok(typical),
            false => {
                Err(r#"traffic reads rows by {"account": {"account": ID}}, and the module lacks that query"#
                    .into())
            }
        }
    }

    /// Appends it to a module.
    pub fn embed(&self, code: &mut Vec<u8>) {
        stepwise_inspect::append_section(code, SECTION, &serde_json::to_vec(self).expect("it is JSON"));
    }

    /// What the module that runs in `state` says, if anything.
    pub fn of(state: &State) -> Result<Option<Self>, Error> {
        let code = state.code(&state.system().code_hash)?.unwrap_or_default();
        let section = stepwise_inspect::sections(&code, SECTION).next();
        section.map(serde_json::from_slice).transpose().map_err(unusable)
    }

    /// The pieces of each call, and the fields that they name.
    fn pieces(&self) -> Result<(Vec<Vec<Piece>>, Vec<&str>), String> {
        if self.calls.iter().all(|kind| kind.share == 0) {
            return Err("no call has a share above 0".to_owned());
        }
        let (mut calls, mut fields) = (Vec::new(), Vec::new());
        for Kind { call, .. } in &self.calls {
            let (mut pieces, mut rest) = (Vec::new(), call.as_str());
            while let Some((text, after)) = rest.split_once("\"$") {
                let word;
                (word, rest) = after.split_once('"').unwrap_or((after, ""));
                pieces.push(Piece::Text(text.to_owned()));
                pieces.push(match word.split_once('.') {
                    None if word == "amount" => Piece::Amount,
                    None if word == "unique" => Piece::Unique,
                    Some((party @ ("from" | "to"), field)) => {
                        fields.push(field);
                        Piece::Field(usize::from(party == "to"), fields.len() - 1)
                    }
                    _ => {
                        return Err(format!(
                            "${word} is none of $from.FIELD, $to.FIELD, $amount and $unique"
                        ));
                    }
                });
            }
            pieces.push(Piece::Text(rest.to_owned()));
            calls.push(pieces);
        }
        Ok((calls, fields))
    }

    /// An account by its row, with the values that it must share with the other account of a call.
    fn party(&self, row: &str, fields: &[&str]) -> Result<(Vec<String>, Party), Error> {
        let row: Value = serde_json::from_str(row).map_err(unusable)?;
        let lacks = |name: &str| unusable(format!("an account's row has no usable `{name}`: {row}"));
        let json = |name: &str| row.get(name).map(Value::to_string).ok_or_else(|| lacks(name));
        let funds =
            json(&self.funds.field)?.trim_matches('"').parse().map_err(|_| lacks(&self.funds.field))?;
        let party = Party {
            id: row["account"].as_str().ok_or_else(|| lacks("account"))?.to_owned(),
            owner: row["owner"].as_str().and_then(|it| it.parse().ok()).ok_or_else(|| lacks("owner"))?,
            funds,
            fields: fields.iter().map(|name| json(name)).collect::<Result<_, _>>()?,
            group: 0,
        };
        Ok((self.alike.iter().map(|name| json(name)).collect::<Result<_, _>>()?, party))
    }
}

fn unusable(cause: impl std::fmt::Display) -> Error {
    Error::Refused(format!("the running module's {} cannot be played: {cause}", Typical::FILE))
}

struct Party {
    id: String,
    owner: PublicKey,
    funds: u128,
    /// As JSON.
    fields: Vec<String>,
    group: usize,
}

/// An endless stream of a module's typical calls. Like standard traffic, it depends on no answer.
pub struct OwnTraffic {
    /// The busiest first.
    accounts: Vec<Party>,
    /// The accounts that are alike, in that order.
    groups: Vec<Vec<usize>>,
    /// Each with the sum of the shares up to its own.
    kinds: Vec<(u64, Vec<Piece>)>,
    calls: ChaCha8Rng,
    reads: ChaCha8Rng,
}

impl OwnTraffic {
    /// Traffic among the accounts of `state` whose owner is `usable`, if there are any. Empty ones take part only if all are.
    pub fn over(
        state: &State,
        typical: &Typical,
        seed: u64,
        usable: &(dyn Fn(&PublicKey) -> bool + Sync),
    ) -> Result<Option<Self>, Error> {
        let ((pieces, fields), logic) = (typical.pieces().map_err(unusable)?, Logic::of(state)?);
        let (tree, total) = (state.tree(), state.tree().totals(Range::Headers).items);
        let places = Vec::from_iter((0..total).step_by(total.div_ceil(ACCOUNTS).max(1) as usize));
        let read = |places: &[u64]| {
            let (mut reader, mut found) = (logic.reader(tree)?, Vec::new());
            for &place in places {
                let Some((key, _)) = tree.nth(Range::Headers, place)? else { continue };
                let value = tree.get(Range::Headers, &key)?.expect("a tree never changes");
                let row = reader.row(Range::Headers, &key, &value)?;
                if !row.is_empty() {
                    let (alike, party) = typical.party(&row, &fields)?;
                    // The end of a key has nothing to do with a sweep's order.
                    found
                        .extend(usable(&party.owner).then(|| (key.last_chunk::<8>().copied(), alike, party)));
                }
            }
            Ok(found)
        };
        let found = places.par_chunks(1024).map(read).collect::<Result<Vec<_>, Error>>()?;
        let mut found = Vec::from_iter(found.into_iter().flatten());
        if found.iter().any(|(.., party)| party.funds > 0) {
            found.retain(|(.., party)| party.funds > 0);
        }
        found.sort_by_key(|(rank, ..)| *rank);
        let (mut accounts, mut groups, mut numbers) = (Vec::new(), Vec::<Vec<usize>>::new(), HashMap::new());
        for (_, alike, party) in found {
            let group = *numbers.entry(alike).or_insert(groups.len());
            groups.resize_with(numbers.len(), Vec::new);
            groups[group].push(accounts.len());
            accounts.push(Party { group, ..party });
        }
        let ends = typical.calls.iter().scan(0, |sum, kind| {
            *sum += u64::from(kind.share);
            Some(*sum)
        });
        let [calls, reads] = [seed, !seed].map(ChaCha8Rng::seed_from_u64);
        let kinds = ends.zip(pieces).collect();
        Ok((!accounts.is_empty()).then_some(Self { accounts, groups, kinds, calls, reads }))
    }

    /// The id of the account that is drawn most often.
    pub fn busiest(&self) -> &str {
        &self.accounts[0].id
    }

    /// The next call, and who signs it.
    pub fn next_call(&mut self) -> (PublicKey, String) {
        let random = &mut self.calls;
        let group = &self.groups[self.accounts[zipf(random, self.accounts.len())].group];
        // Both are drawn alike, so that no balance drifts.
        let pair = loop {
            let pair = [(); 2].map(|()| group[zipf(random, group.len())]);
            if pair[0] != pair[1] || group.len() == 1 {
                break pair.map(|index| &self.accounts[index]);
            }
        };
        let pick = random.random_range(0..self.kinds.last().map_or(1, |(all, _)| *all));
        let (_, pieces) = &self.kinds[self.kinds.partition_point(|(end, _)| *end <= pick)];
        let (amount, unique) =
            (small_amount(random, pair[0].funds.min(pair[1].funds)), random.random_range(0..1u64 << 63));
        let mut call = String::with_capacity(128);
        for piece in pieces {
            match piece {
                Piece::Text(text) => call += text,
                Piece::Field(party, field) => call += &pair[*party].fields[*field],
                Piece::Amount => call += &format!("\"{amount}\""),
                Piece::Unique => call += &format!("\"{unique}\""),
            }
        }
        (pair[0].owner, call)
    }

    /// The next query.
    pub fn next_read(&mut self) -> String {
        super::account_query(&self.accounts[zipf(&mut self.reads, self.accounts.len())].id)
    }
}
