// Looks up a payment, a payment id or an account. It uses the routes that any client does, so the node decides what the reader sees.

import { ask, failure } from "./api.js";
import { byId, element, facts, fill, hash, prose, tag } from "./dom.js";
import { table } from "./list.js";
import { capital, clock, count } from "./words.js";

/** One search reads at most so many pages of the feed, since each may cost a validator 20,000 calls. */
const FEED_PAGES = 12;
const SHOWN_CALLS = 20;
const PAYMENT_ID_BYTES = 64;
const TONES = { succeeded: "good", failed: "bad", expired: "bad", pending: "idle", unknown: "idle" };
const PENDING_MS = 1000;
const WAITS = {
  backlog: "for room in a block",
  queued: "for its member's turn",
  held: "for the operators to lift their suspension",
  converting: "for a large account's conversion",
  parked: "for the repair of a parked item",
};

const get = (route, parameters) => ask(`${route}?${new URLSearchParams(parameters)}`);
const verbatim = (value) => element("bdi.verbatim", typeof value === "string" ? value : JSON.stringify(value));
const outcome = ({ status, error }) => [tag(TONES[status], status), error && [" ", prose(error)]];

function posting({ account, asset, bucket, before, after, entry }) {
  const change = BigInt(after) - BigInt(before);
  return element("div", verbatim(account), `: ${change > 0 ? "+" : ""}${count(change)} `, verbatim(`${asset} ${bucket}`), entry && " (in an entry, which may itemize another line)");
}

/** The calls of the blocks `first` to `last`, or why they cannot be had. It counts its requests off `budget.pages`. */
async function readBlocks(first, last, filter, budget) {
  const calls = [];
  for (let from = first; budget.pages-- > 0; ) {
    const { answer, problem } = await get("v1/feed", { from, limit: 10_000, ...filter });
    if (!answer) return { trouble: failure(problem) };
    calls.push(...answer.calls.filter((call) => call.height <= last));
    if (answer.complete_height >= last) return { calls };
    from = answer.next;
  }
  return {};
}

/** Adds an account's calls from before the block `history.from`, in ever longer strides. */
async function lookBack(account, history) {
  const [budget, enough] = [{ pages: FEED_PAGES }, history.shown + SHOWN_CALLS];
  for (let blocks = 1; history.from > 1 && history.calls.length < enough; blocks = Math.min(4 * blocks, 1000)) {
    const first = Math.max(1, history.from - blocks);
    const { calls, trouble } = await readBlocks(first, history.from - 1, { account }, budget);
    history.trouble = trouble;
    if (!calls) break;
    Object.assign(history, { from: first, calls: history.calls.concat(calls.reverse()) });
  }
  history.shown = Math.min(enough, history.calls.length);
}

async function recentPayments(account, height) {
  const [view, history] = [element("div.history"), { from: height + 1, calls: [], shown: 0 }];
  const more = element("button", "Look further back");
  more.onclick = async () => {
    more.disabled = true;
    await lookBack(account, history);
    const { from, calls, shown, trouble } = history;
    [more.disabled, more.hidden] = [false, from <= 1 && shown === calls.length];
    fill(view,
      from <= height && element("h3", `Payments in blocks ${count(from)} to ${count(height)}: ${count(calls.length)}`, shown < calls.length && `, of which the latest ${shown}`),
      element("p.faint", "Failed payments are left out. Search for one by its id."),
      shown > 0 && table([
        ["Block", (call) => `${count(call.height)}, ${clock(call.time_ms)}`],
        ["Change", (call) => call.postings.map(posting)],
        ["Call", (call) => [prose(call.call), element("div.faint", hash(call.id))]],
      ], calls.slice(0, shown)),
      trouble && element("p.setback", `Payments before block ${count(from)} cannot be listed. ${trouble}.`));
  };
  await more.onclick();
  return [view, more];
}

const payment = (call) => element("article", paymentFacts(call));

function paymentFacts(call) {
  return [element("h3", "Payment"), element("dl", facts([
    ["Id", hash(call.id)],
    ["Outcome", outcome(call)],
    ["Repeat", call.isRepeat && "This copy did not run. It has the outcome of the copy that did, which has another id."],
    ["Block", call.height && [count(call.height), call.time_ms && `, ${clock(call.time_ms)}`]],
    ["Signed by", hash(call.signer)],
    [call.excerpt ? "Excerpt" : "Call", call.call && prose(call.call)],
    ["Changes", call.postings?.length > 0 && call.postings.map(posting)],
    ["Waits", call.status === "pending" && [WAITS[call.reason] ?? "for a block", call.expected_height && `, probably until block ${count(call.expected_height)}`]],
  ]))];
}

/** A payment's status, with its call if it has run. A repeat has an outcome, and is in no block. */
async function withCall(status) {
  const { calls } = status.height ? await readBlocks(status.height, status.height, {}, { pages: FEED_PAGES }) : {};
  return calls?.find((call) => call.id === status.id) ?? { ...status, isRepeat: Boolean(calls) };
}

/** Keeps a pending payment up to date, while its search is the latest. */
async function follow(id, view, search) {
  while (latest === search && !byId("found").hidden) {
    await new Promise((resolve) => setTimeout(resolve, PENDING_MS));
    const { answer } = await ask(`v1/transactions/${id}`);
    if (!answer) continue;
    fill(view, paymentFacts(await withCall(answer)));
    if (!["pending", "unknown"].includes(answer.status)) return;
  }
}

// Each look-up gives what it has `found`, or a `note` that says why it has found nothing.

async function asPayment(id, search) {
  if (!/^[0-9a-f]{64}$/.test(id)) return { note: "It is not a payment's id, which has 64 hex digits." };
  const { answer, problem } = await ask(`v1/transactions/${id}`);
  if (!answer) return { hasFailed: true, note: `The search for a payment failed. ${failure(problem)}.` };
  if (answer.status === "unknown") {
    const { found } = await inIndex({ id });
    return { found, note: "This node knows of no such payment that you may see. It may have run long ago, or wait on another node." };
  }
  const found = payment(await withCall(answer));
  if (answer.status === "pending") follow(id, found, search);
  return { found };
}

function paymentId({ member, height, record, summary: { envelopes, succeeded, failed, unknown } }) {
  const verdict = unknown ? tag("idle", "unfinished") : tag(failed ? "bad" : "good", failed ? "some failed" : "all succeeded");
  return element("article", element("h3", `Payment id at height ${count(height)}`), element("dl", facts([
    ["Member", hash(member)],
    ["Outcome", [verdict, ` ${count(succeeded)} succeeded, ${count(failed)} failed, ${count(unknown)} unknown`]],
    ["Envelopes", envelopes > 1 && `${count(envelopes)}. One of which nothing has run counts as one unknown payment.`],
  ])),
  table([
    ["Payment", (call) => (call ? hash(call.id) : null)],
    ["Outcome", (call) => (call ? [outcome(call), ` in block ${count(call.height)}`] : "Has not been seen to run")],
  ], record.calls.slice(0, SHOWN_CALLS)),
  record.calls.length > SHOWN_CALLS && element("p.faint", "These are the first. The command tx status --payment-id lists them all."));
}

/** Each member has its own payment ids. An operator who names none is told which have used this one. */
async function asPaymentId(id) {
  if (new TextEncoder().encode(id).length > PAYMENT_ID_BYTES || [".", ".."].includes(id)) return { note: "It cannot be a member's payment id." };
  const route = `v1/payment-ids/${encodeURIComponent(id)}`;
  const own = await ask(route);
  const users = /These have used it: \[(.*)\]/.exec(own.problem?.detail ?? "")?.[1].split(", ").filter(Boolean);
  const asked = users ? await Promise.all(users.map((member) => get(route, { member }))) : [own];
  const failed = asked.find((it) => !it.answer);
  if (failed) return { hasFailed: failed.problem?.status !== 403, note: `The search for a payment id failed. ${failure(failed.problem)}.` };
  const found = asked.filter((it) => it.answer.record).map((it) => paymentId(it.answer));
  return { found: found.length ? found : null, note: "No payment id that you may see has a record under this name. Its calls may be waiting, or have run over three days ago." };
}

async function inIndex(wanted) {
  const { answer, problem } = await get("v1/payments", { ...wanted, limit: SHOWN_CALLS });
  if (!answer) return { note: `Old payments and references were not searched: ${problem?.detail ?? failure()}.` };
  if (answer.calls.length) return { found: [answer.calls.map(payment), answer.next && element("p.faint", "There may be more, which GET /v1/payments lists.")] };
  return { note: answer.next ? "The search for a reference is unfinished. GET /v1/payments can go on with it." : "No payment that you may see has this reference." };
}

/** A field of an account's row. A list of objects, such as its currencies, is a table. */
function field(value) {
  if (!Array.isArray(value) || !value.length || !value.every((row) => row?.constructor === Object)) return verbatim(value);
  const names = [...new Set(value.flatMap(Object.keys))];
  return table(names.map((name) => [capital(name), (row) => (name in row ? verbatim(row[name]) : null)]), value);
}

async function asAccount(account) {
  const { answer, problem } = await ask("v1/query", JSON.stringify({ account: { account } }));
  if (problem?.status === 403) return { note: "Your certificate shows no account with this id." };
  if (!answer) return { hasFailed: !(problem?.status < 500), note: `The search for an account failed. ${failure(problem)}.` };
  if (answer.result === null) return { note: `No account has this id at height ${count(answer.height)}.` };
  const fields = Object.entries(answer.result).map(([name, value]) => [capital(name), field(value)]);
  return {
    found: element("article", element("h3", `Account at height ${count(answer.height)}`), element("dl", facts(fields)), await recentPayments(account, answer.height)),
  };
}

let latest;

byId("search").onsubmit = async (event) => {
  event.preventDefault();
  latest = event;
  const text = byId("wanted").value;
  byId("found").hidden = false;
  byId("results").replaceChildren("Searching…");
  // An account's id may begin or end with a space, but a pasted one more often has it by mistake.
  const accounts = [...new Set([text, text.trim()])].filter(Boolean);
  const results = await Promise.all([asPayment(text.trim().toLowerCase(), event), ...accounts.map(asPaymentId), ...accounts.map(asAccount), inIndex({ reference: text })]);
  if (latest !== event) return;
  const found = results.flatMap((result) => result.found ?? []);
  const notes = [...new Set(results.map((result) => result.note))].map((note) => element("p.faint", note));
  const heading = results.some((result) => result.hasFailed) ? "The node could not search for " : "Nothing to show for ";
  const units = element("p.faint", "Amounts are in each asset's smallest unit, such as cents.");
  byId("results").replaceChildren(element("div", found.length ? [found, units] : [element("h3", heading, verbatim(text)), notes]));
};

byId("close-search").onclick = () => (byId("found").hidden = true);
