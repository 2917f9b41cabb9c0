// Looks up a payment or an account. It uses the routes that any client does, so the node decides what the reader sees.

import { ask, failure } from "./api.js";
import { byId, element, facts, fill, hash, prose, tag } from "./dom.js";
import { table } from "./list.js";
import { capital, clock, count } from "./words.js";

/** One search reads at most so many pages of the feed, since each may cost a validator 20,000 calls. */
const FEED_PAGES = 12;
const SHOWN_CALLS = 20;
const TONES = { succeeded: "good", failed: "bad", expired: "bad", pending: "idle" };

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

function payment(call) {
  return element("article", element("h3", "Payment"), element("dl", facts([
    ["Id", hash(call.id)],
    ["Outcome", outcome(call)],
    ["Block", call.height && [count(call.height), call.time_ms && `, ${clock(call.time_ms)}`]],
    ["Signed by", hash(call.signer)],
    [call.excerpt ? "Excerpt" : "Call", call.call && prose(call.call)],
    ["Changes", call.postings?.length > 0 && call.postings.map(posting)],
  ])));
}

// Each look-up gives what it has `found`, or a `note` that says why it has found nothing.

async function asPayment(id) {
  if (!/^[0-9a-f]{64}$/.test(id)) return { note: "It is not a payment's id, which has 64 hex digits." };
  const { answer, problem } = await ask(`v1/transactions/${id}`);
  if (!answer) return { note: `The search for a payment failed. ${failure(problem)}.` };
  if (answer.status === "unknown") {
    const { found } = await inIndex({ id });
    return { found, note: "This node knows of no such payment that you may see. It may have run long ago, or wait on another node." };
  }
  const { calls } = answer.height ? await readBlocks(answer.height, answer.height, {}, { pages: FEED_PAGES }) : {};
  return { found: payment(calls?.find((call) => call.id === id) ?? answer) };
}

async function inIndex(wanted) {
  const { answer, problem } = await get("v1/payments", { ...wanted, limit: SHOWN_CALLS });
  if (!answer) return { note: `Old payments and references were not searched: ${problem?.detail ?? failure()}.` };
  if (answer.calls.length) return { found: [answer.calls.map(payment), answer.next && element("p.faint", "There may be more, which GET /v1/payments lists.")] };
  return { note: answer.next ? "The search for a reference is unfinished. GET /v1/payments can go on with it." : "No payment that you may see has this reference." };
}

async function asAccount(account) {
  const { answer, problem } = await ask("v1/query", JSON.stringify({ account: { account } }));
  if (problem?.status === 403) return { note: "Your certificate shows no account with this id." };
  if (!answer) return { note: `The search for an account failed. ${failure(problem)}.` };
  if (answer.result === null) return { note: `No account has this id at height ${count(answer.height)}.` };
  const fields = Object.entries(answer.result).map(([name, value]) => [capital(name), verbatim(value)]);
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
  const results = await Promise.all([asPayment(text.trim().toLowerCase()), ...accounts.map(asAccount), inIndex({ reference: text })]);
  if (latest !== event) return;
  const found = results.flatMap((result) => result.found ?? []);
  const notes = [...new Set(results.map((result) => result.note))].map((note) => element("p.faint", note));
  const units = element("p.faint", "Amounts are in each asset's smallest unit, such as cents.");
  byId("results").replaceChildren(element("div", found.length ? [found, units] : [element("h3", "Nothing to show for ", verbatim(text)), notes]));
};

byId("close-search").onclick = () => (byId("found").hidden = true);
