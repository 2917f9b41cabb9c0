// The node gives every verdict, and this only lays them out.
// Text from the chain reaches the page only as text nodes, never as markup.

const REFRESH_MS = 1000;
const SHOWN_PARKED = 50;
const SHOWN_VALIDATORS = 100;
const PARTS = ["sweep", "signatures", "execution", "commit"];
const UNREACHED = { kind: "no-answer", headline: "No answer", detail: "This page cannot reach its node." };
const BUSY = { kind: "busy", headline: "Busy", detail: "The node has too many requests, and refuses this page's. What it shows may be old." };
const STAGES = { authorized: "Authorized", "code-stored": "Code stored", ready: "Ready", "locked-in": "Locked in", enacted: "Enacted" };
// Each state of readiness, in the order in which they are listed, with its look and its label.
const READINESS = { blocked: ["blocked", "not ready"], down: ["blocked", "down"], silent: ["", "no report"], ready: ["ready", "ready"] };

const byId = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en");
const several = (number, plural) => `${count(number)} ${number === 1 ? plural.slice(0, -1) : plural}`;

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS(byId("plot").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** Replaces children only if they changed, so that a hash can be selected and copied. */
function fill(id, children) {
  const parent = byId(id);
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

function facts(id, rows) {
  const known = rows.filter(([, value]) => value !== null && value !== undefined);
  fill(id, known.map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value))));
}

const hash = (text) => text && element("code", "", text);

function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function timeLeft({ min_seconds, max_seconds }) {
  const [min, max] = [min_seconds, max_seconds].map(duration);
  return min === max ? `about ${max} left` : `${min} to ${max} left`;
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** A notice's next step names commands between backticks. */
const advice = (text) => (text ?? "").split("`").map((part, index) => element(index % 2 ? "code" : "span", "", part));

/** The node decides what matters. Its first notice is the banner. */
function showNotices([first, ...others]) {
  Object.assign(document.body.dataset, { state: first.kind, level: first.level });
  document.title = `${first.headline} · Stepwise`;
  byId("state").textContent = first.headline;
  byId("why").textContent = first.detail;
  fill("next", advice(first.next_step));
  fill("notices", others.map(({ kind, level, headline, detail, next_step }) => {
    const item = element("li", "", element("strong", "", headline), " ", element("bdi", "", detail), " ", ...advice(next_step));
    Object.assign(item.dataset, { state: kind, level });
    return item;
  }));
}

function showMigration(migration) {
  const { total, swept, on_access, deleted, parked, remaining, time_left, finish_height, ceiling } = migration;
  const done = swept + on_access + deleted;
  const percent = migration.permille_done / 10;
  byId("percent").textContent = `${percent.toFixed(1)}%`;
  byId("done").textContent = `${count(done)} of ${count(total)} items`;
  byId("left").textContent = finish_height !== null ? `finished at height ${count(finish_height)}`
    : time_left ? timeLeft(time_left) : "time left unknown";
  byId("bar").ariaValueNow = percent;
  byId("bar-done").style.width = `${percent}%`;
  byId("bar-parked").style.width = parked ? `max(3px, ${(100 * parked) / total}%)` : 0;
  const limits = Object.entries(ceiling ?? {}).filter(([, limit]) => limit !== null);
  facts("counters", [
    [migration.is_return ? "Returned at" : "Enacted at", count(migration.enactment_height)],
    ["Swept", count(swept)],
    ["On access", count(on_access)],
    ["Deleted", count(deleted)],
    ["Parked", count(parked)],
    ["Remaining", count(remaining)],
    ["Items a block", migration.items_per_block?.toLocaleString("en")],
    ["Ceiling", limits.map(([unit, limit]) => several(limit, unit)).join(", ") || null],
    ["Pace limited by", migration.held_by_name ?? migration.limited_by],
    ["Cursor", hash(migration.cursor?.slice(0, 20))],
  ]);
  const most = Math.max(1, ...migration.staged.map(({ steps }) => steps));
  section("staging", migration.staged.length, () => fill("staged", migration.staged.map(({ identity, name, steps }) => {
    const item = element("li", identity === migration.held_by ? "limits" : "", element("bdi", "", name), element("span", "", count(steps)));
    item.style.setProperty("--share", `${(100 * steps) / most}%`);
    return item;
  })));
}

function showPayments({ now, before }) {
  const mean = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
  const rows = [
    ["Calls a block", "calls_per_block", mean],
    ["Of those, failed", "failed_per_block", mean],
    ["Median wait here", "wait_ms", (ms) => `${(ms / 1000).toFixed(1)} s`],
    ["Refused here, a block", "refused_per_block", mean],
    ["Held back here", "held_back", count],
  ];
  const flows = before ? [now, before] : [now];
  fill("periods", ["", "Last 10 blocks", "Before the upgrade"].slice(0, flows.length + 1).map((text) => element("th", "", text)));
  fill("flows", rows.map(([name, field, words]) =>
    element("tr", "", element("th", "", name), ...flows.map((flow) => element("td", "", flow[field] === null ? "–" : words(flow[field]))))));
}

function showVoters({ validators, quorum, voting, spare, not_voting }, { may_stop, reason }) {
  facts("voter-facts", [
    ["Voting", `${count(voting)} of ${count(validators)}; ${count(quorum)} needed`],
    ["May still fail", count(spare)],
    ["May this one stop?", `${may_stop ? "Yes, once stepwise node may-stop has reserved it" : "No"}: ${reason}`],
  ]);
  fill("absent", not_voting.map(({ name }) => element("li", "blocked", element("bdi", "", name), " is not voting")));
}

function showMotions({ motions, threshold, operators, names }) {
  const list = (keys) => keys.map((key) => names[key] ?? key.slice(0, 8)).join(", ");
  fill("motion-list", motions.map(({ summary, motion, approved_by }) => element("li", "",
    element("strong", "", element("bdi", "", summary)),
    element("p", "", `${approved_by.length} of ${threshold} approvals, open until height ${count(motion.expires)}`),
    element("p", "", `Signed: ${list(approved_by)}`),
    element("p", "", `Not signed: ${list(operators.filter((key) => !approved_by.includes(key)))}`))));
}

function showWork(blocks, budget) {
  const { clientWidth: right, clientHeight: height } = byId("plot");
  const [left, bottom] = [64, height - 18];
  const top = 1.08 * Math.max(budget, ...blocks.map((block) => block.work?.total_ms ?? 0));
  const y = (ms) => bottom * (1 - ms / top);
  const slot = (right - left) / Math.max(blocks.length, 40);
  const rules = [0, budget / 2, budget].flatMap((ms) => [
    shape("line", { x1: left, x2: right, y1: y(ms), y2: y(ms), class: ms === budget ? "budget" : "" }),
    shape("text", { x: left - 6, y: y(ms) + 4, "text-anchor": "end" }, `${count(Math.round(ms))} ms`),
  ]);
  const label = shape("text", { x: right, y: y(budget) + 14, "text-anchor": "end" }, "budget");
  const every = 10 * Math.ceil(5 / slot);
  const columns = blocks.map(({ height: number, work }, index) => {
    const x = left + index * slot;
    const column = shape("g", { class: work?.catching_up ? "behind" : "" });
    if (number % every === 0) column.append(shape("text", { x: x + slot * 0.4, y: height - 4, "text-anchor": "middle" }, count(number)));
    if (!work) return column;
    column.append(shape("title", {}, `Block ${count(number)}: ${work.total_ms.toFixed(1)} ms, and ${work.staging_ms.toFixed(1)} ms of staging beside it`));
    let sum = 0;
    for (const part of PARTS) {
      const ms = work[`${part}_ms`];
      sum += ms;
      column.append(shape("rect", { class: part, x, y: y(sum), width: slot * 0.8, height: bottom - y(ms) }));
    }
    return column;
  });
  fill("legend", PARTS.map((part) => element("span", part, part)));
  fill("plot", [...rules, label, ...columns]);
}

function showChain(status) {
  facts("chain-facts", [
    ["Height", count(status.height)],
    ["State root", hash(status.state_root)],
    ["Ledger root", hash(status.ledger_root)],
    ["Code", hash(status.code_hash)],
    ["Layout", status.provisional ? `${status.layout}, provisional` : status.layout],
    ["Protocol", status.protocol],
    ["Block time", `${count(status.block_time_ms)} ms, with a budget of ${count(status.budget_ms)} ms`],
    ["Chain id", hash(status.chain_id)],
  ]);
}

function showNode(node) {
  const role = node.identity ? `Validator ${node.name}, ${node.voting ? "voting" : "not voting"}` : "Follower";
  const age = node.since_last_block_ms === null ? "" : `, applied ${duration(node.since_last_block_ms / 1000)} ago`;
  facts("node-facts", [
    ["Role", role],
    ["Blocks behind", count(node.lag_blocks)],
    ["Last block", `${count(node.applied_height)}${age}`],
    ["Blocks over budget", `${count(node.over_budget_blocks)} since it started`],
    ["Pool", several(node.pool_transactions, "transactions")],
    ["Disk", `${size(node.disk_bytes)} used, ${size(node.free_bytes)} free`],
    ["Peak memory", node.peak_rss_bytes && size(node.peak_rss_bytes)],
    ["Version", node.version],
  ]);
}

function showUpgrade({ height, pending, ended, threshold }, status) {
  const upgrade = pending ?? ended?.upgrade;
  const reached = Object.keys(STAGES).indexOf(!pending && ended?.ending === "enacted" ? "enacted" : upgrade?.stage);
  const stages = Object.values(STAGES).map((name, index) => element("li", index <= reached ? "reached" : "", name));
  fill("stages", upgrade ? stages : []);
  const wait = pending && duration(((pending.terms.height - height) * status.block_time_ms) / 1000);
  facts("upgrade-facts", [
    ["Code", hash(upgrade?.terms.code_hash)],
    ["Terms", upgrade?.summary],
    ["Height", pending && `${count(pending.terms.height)}, in about ${wait}; locks in or lapses at ${count(pending.lock_height)}`],
    ["Approved", upgrade?.approvals && `by ${upgrade.approvals} operators in decision ${upgrade.sequence}; ${threshold} needed`],
    ["Outcome", !pending && ended ? `${ended.ending} at height ${count(ended.height)}${ended.reason ? `: ${ended.reason}` : ""}` : null],
    ["Ready", upgrade?.readiness],
    ["Tried here on", upgrade?.trial?.summary],
    ...(upgrade?.trial?.findings ?? []).map(({ place, reason }, index) => [`Finding ${index + 1}`, `${place}: ${reason}`]),
  ]);
  showValidators(upgrade?.validators ?? [], status.node.identity);
}

/** This node comes first, and then those that are not ready. */
function showValidators(validators, own) {
  const rank = ({ identity, state }) => (identity === own ? -1 : Object.keys(READINESS).indexOf(state));
  const shown = validators.toSorted((one, other) => rank(one) - rank(other)).slice(0, SHOWN_VALIDATORS);
  const items = shown.map(({ identity, name, state, obstacle, tried }) => {
    const [look, label] = READINESS[state];
    const words = (obstacle === null ? label : `${label}: ${obstacle}`) + (tried && state !== "down" ? ` (tried ${tried})` : "");
    return element("li", look, element("bdi", "", name), identity === own ? " (this node) " : " ", element("bdi", "", words));
  });
  const hidden = validators.length - shown.length;
  fill("validators", hidden ? [...items, element("li", "", `and ${count(hidden)} more`)] : items);
}

function showParked(items, total) {
  byId("parked-title").textContent = `Parked items: ${count(total)}${total > SHOWN_PARKED ? `, of which the first ${SHOWN_PARKED}` : ""}`;
  fill("parked-rows", items.slice(0, SHOWN_PARKED).map(({ account, item, reason }) =>
    element("tr", "", ...[account, item, reason].map((text) => element("td", "", text)))));
}

/** Gives the body of an answer or of a refusal, and which it is. */
async function ask(path) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(4000) });
    return response.status === 429 ? { isBusy: true } : { [response.ok ? "answer" : "problem"]: await response.json() };
  } catch {
    return {};
  }
}

function section(id, isShown, show) {
  byId(id).hidden = !isShown;
  if (isShown) show();
}

/** Fills sections from a route. While the node is too busy to answer, they stay as they are. */
async function follow(path, isWanted, show) {
  const { answer, isBusy } = isWanted ? await ask(path) : {};
  if (!isBusy) show(answer);
}

async function refresh() {
  const { answer: status, problem, isBusy } = await ask("v1/status");
  if (isBusy) return showNotices([BUSY]);
  const node = status?.node ?? problem?.node;
  showNotices(node?.notices ?? [UNREACHED]);
  section("migration", status && status.migration.phase !== "none", () => showMigration(status.migration));
  section("payments", status, () => showPayments(status.payments));
  section("voters", node?.voters, () => showVoters(node.voters, node.leave));
  section("chain", status, () => showChain(status));
  section("node", node, () => showNode(node));
  await Promise.all([
    follow("v1/blocks", status, (blocks) => section("work", blocks, () => showWork(blocks, status.budget_ms))),
    follow("v1/parked", status?.migration.parked, (parked) => section("parked", parked, () => showParked(parked.items, status.migration.parked))),
    follow("v1/upgrade", status, (chain) => {
      section("upgrade", chain?.pending || chain?.ended, () => showUpgrade(chain, status));
      section("motions", chain?.motions.length, () => showMotions(chain));
    }),
  ]);
}

const poll = () => refresh().finally(() => setTimeout(poll, REFRESH_MS));
poll();
