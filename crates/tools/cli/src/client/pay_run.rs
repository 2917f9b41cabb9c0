//! `tx send --file` and `tx status --payment-id`: many payments under one id.

use super::transaction::in_words;
use crate::{
    arguments::Connection,
    output::{Exit, Output, note, request, text},
};
use anyhow::{Context, anyhow, bail};
use serde::Serialize;
use serde_json::{Value, json};
use std::{cell::Cell, collections::BTreeMap, fmt, path::Path};
use stepwise_client::{
    Client, Error, Nodes, Tip,
    pay_run::PayRun,
    payment::MemberKey,
    payment_ids::{Stop, check_payment_id},
};
use stepwise_offline::{Meter, PaymentOptions, Payments, read_payments};
use stepwise_types::{
    Hash, PublicKey,
    api::{Cause, Fate, TransactionStatus},
};

const REPEAT: &str = "Run the same command again, which pays nothing twice";

const BEGUN_IN_DOUBT: &str = "This file has begun with those amounts, so no more of it is sent. If they are wrong, correct \
    what it has paid. Once its last copies have expired, send what has not run under a new id";

/// A file of payments, and who sends it.
pub struct Sending<'a> {
    pub file: &'a Path,
    pub options: &'a PaymentOptions,
    pub payment_id: &'a str,
    pub keys: &'a Path,
    pub member: Option<PublicKey>,
    pub chain_id: Option<Hash>,
}

/// What is known of each call under a payment id.
#[derive(Serialize)]
struct Report<'a> {
    payment_id: &'a str,
    member: PublicKey,
    succeeded: usize,
    failed: usize,
    unknown: usize,
    rows: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    /// In the file, or else the call's place from 1.
    line: u64,
    #[serde(flatten)]
    outcome: Known,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Known {
    Ran(TransactionStatus),
    Not { status: Fate },
}

impl Sending<'_> {
    pub async fn run(self, connection: &Connection, output: Output) -> anyhow::Result<()> {
        let Self { file, options, payment_id, keys, member, chain_id } = self;
        let unsent = || format!("nothing of {} was sent this time", file.display());
        let mut payments = read_payments(file, options).with_context(unsent)?;
        let nodes = connection.for_reading()?;
        let prepared = async {
            let tip = nodes.tip(|served| chain_id.is_none_or(|named| named == *served)).await?;
            let key = MemberKey::find(&nodes.renewed(), tip, keys, member, &payments.calls[0]).await?;
            check_payment_id(payment_id)?;
            match payments.verbatim() {
                Some(calls) if PayRun::new(&key, payment_id, &calls)?.has_begun(&nodes, tip).await? => {
                    Ok((tip, key, Some(calls)))
                }
                _ => anyhow::Ok((tip, key, None)),
            }
        };
        let stopped = |error: anyhow::Error| -> anyhow::Error {
            match is_inconclusive(&error) {
                true => Exit::Retryable(text::plain(&format!("{}: {error:#}. {REPEAT}", unsent()))).into(),
                false => error.context(unsent()),
            }
        };
        let prepared = prepared.await;
        if !matches!(prepared, Ok((_, _, Some(_)))) {
            payments.check_cells().with_context(unsent)?;
        }
        let (tip, key, begun) = prepared.map_err(stopped)?;
        if let Some(calls) = begun {
            payments.calls = calls;
        }
        let mut run = PayRun::new(&key, payment_id, &payments.calls).with_context(unsent)?;
        let decimals = ledgers_decimals(&nodes, tip, &payments).await.map_err(|it| stopped(it.into()))?;
        if let Err(doubt) = payments.check_decimals(&decimals) {
            if !run.has_begun(&nodes, tip).await.map_err(|it| stopped(it.into()))? {
                return Err(anyhow!(doubt).context(unsent()));
            }
            note(format_args!("{}", text::plain(&doubt.to_string())));
            let advice = format!(". {BEGUN_IN_DOUBT}");
            return Report::of(payment_id, key.member, payments.lines, run.outcomes).show(output, &advice);
        }
        let totals =
            payments.totals().map(|totals| format!(", which add up to {totals} in the smallest unit"));
        note(format_args!(
            "sending {} payments{}",
            payments.calls.len(),
            totals.as_deref().unwrap_or_default()
        ));

        let meter = Meter::new("paying", payments.calls.len() as u64, "payments");
        let ended = run.finish(&connection.for_writing()?, tip.chain_id, |done| meter.set(done as u64)).await;
        drop(meter);
        let advice = match ended {
            Ok(()) => String::new(),
            Err(Stop::Refused(place, problem)) => {
                let line = place.map(|it| format!("line {}: ", payments.lines[it])).unwrap_or_default();
                let advice = totals
                    .and(place)
                    .map(|_| ". Each column is a field of `transfer`, unless --map ignores it");
                let cause = text::plain(&format!("{line}{problem}{}", advice.unwrap_or_default()));
                return Err(anyhow!(cause).context(unsent()));
            }
            Err(reused @ Stop::Reused(_)) => bail!(
                "{reused}. If this file has changed since it was first sent, send the first one again to finish it and \
                 see what it paid, which `tx status --payment-id` shows too. Then send only the rest, under a new id"
            ),
            Err(Stop::Unsafe(cause)) => return Err(anyhow!(cause).context(unsent())),
            Err(Stop::Stuck(cause)) => format!(": {cause}"),
            Err(Stop::Unknown(error)) => format!(" ({}). {REPEAT}", text::plain(&format!("{error:#}"))),
        };
        Report::of(payment_id, key.member, payments.lines, run.outcomes).show(output, &advice)
    }
}

/// Whether an error rests on what some nodes have said at some height. It then shows nothing about an earlier try.
pub fn is_inconclusive(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Stop::Unknown(_)))
        || request(error).is_some_and(|error| !matches!(error, Error::Address(_)))
}

/// The decimals of those of a file's currencies that the ledger describes.
async fn ledgers_decimals(
    nodes: &Nodes,
    tip: Tip,
    payments: &Payments,
) -> Result<BTreeMap<String, u8>, Error> {
    let mut known = BTreeMap::new();
    for currency in payments.scaled_currencies() {
        let request = json!({ "currency": { "currency": currency } }).to_string();
        // Nodes that all forbid the query say nothing, but one may be alone in having withdrawn the certificate.
        let was_forbidden = Cell::new(false);
        let agreed = async |forbidden_is_silent: bool| {
            let ask = async |client: Client| match client.query(&request, tip.height).await {
                Ok(answer) => {
                    let row: Value = serde_json::from_str(answer.result.get()).unwrap_or_default();
                    Ok(row["decimals"].as_u64().and_then(|it| u8::try_from(it).ok()))
                }
                Err(error) if error.is(Cause::BadQuery) => Ok(None),
                Err(error) if error.is(Cause::Forbidden) && forbidden_is_silent => {
                    was_forbidden.set(true);
                    Ok(None)
                }
                Err(error) => Err(error),
            };
            nodes.renewed().deciding(async |nodes: Nodes| nodes.agree(&ask).await).await
        };
        let decimals = match agreed(true).await {
            Err(_) if was_forbidden.get() => agreed(false).await?,
            decimals => decimals?,
        };
        known.extend(decimals.map(|decimals| (currency.to_owned(), decimals)));
    }
    Ok(known)
}

/// Shows what has run under a payment id, which may be a whole file's.
pub async fn status(
    connection: &Connection,
    member: PublicKey,
    payment_id: &str,
    wait: std::time::Duration,
    output: Output,
) -> anyhow::Result<()> {
    check_payment_id(payment_id)?;
    let (nodes, began) = (connection.for_reading()?, std::time::Instant::now());
    let outcomes = loop {
        let nodes = nodes.renewed();
        let asked = async {
            let tip = nodes.deciding(async |nodes: Nodes| nodes.tip(|_| true).await).await?;
            nodes.paid(tip, member, payment_id).await
        };
        let unknown =
            |error: Error| Exit::Retryable(format!("outcome unknown ({})", text::plain(&error.to_string())));
        let outcomes = asked.await.map_err(unknown)?;
        if outcomes.iter().all(Option::is_some) || began.elapsed() >= wait {
            break outcomes;
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    };
    Report::of(payment_id, member, 1.., outcomes)
        .show(output, ", where an envelope of which nothing has run counts as one")
}

impl<'a> Report<'a> {
    fn of(
        payment_id: &'a str,
        member: PublicKey,
        lines: impl IntoIterator<Item = u64>,
        outcomes: Vec<Option<TransactionStatus>>,
    ) -> Self {
        let count = |fate| outcomes.iter().flatten().filter(|it| it.status == fate).count();
        let (succeeded, failed) = (count(Fate::Succeeded), count(Fate::Failed));
        let unknown = outcomes.len() - succeeded - failed;
        let row = |(line, ran): (u64, Option<_>)| Row {
            line,
            outcome: ran.map_or(Known::Not { status: Fate::Unknown }, Known::Ran),
        };
        Self {
            payment_id,
            member,
            succeeded,
            failed,
            unknown,
            rows: lines.into_iter().zip(outcomes).map(row).collect(),
        }
    }

    fn show(&self, output: Output, advice: &str) -> anyhow::Result<()> {
        output.announce(self, fmt::from_fn(|f| f.write_str(&self.text())));
        match (self.unknown, self.failed) {
            (0, 0) => Ok(()),
            (0, failed) => bail!(Exit::CheckFailed(format!(
                "{failed} of the payments failed, and changed nothing. To try those again, send them under a new id"
            ))),
            (unknown, _) => {
                bail!(Exit::Retryable(format!("the outcome of {unknown} of the payments is unknown{advice}")))
            }
        }
    }

    /// In one piece, since stdout would write each of a million lines by itself.
    fn text(&self) -> String {
        let Self { succeeded, failed, unknown, rows, .. } = self;
        let line = |Row { line, outcome }: &Row| match outcome {
            Known::Ran(status) => format!("{line}: {} {}\n", status.id, in_words(status)),
            Known::Not { .. } => format!("{line}: has not been seen to run\n"),
        };
        rows.iter()
            .map(line)
            .chain([format!("{succeeded} succeeded, {failed} failed, {unknown} unknown")])
            .collect()
    }
}
