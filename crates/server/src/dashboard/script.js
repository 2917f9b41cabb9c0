// Text from the chain reaches the page only as text nodes, never as markup.

const REFRESH_MS = 1000;
const PACE_BLOCKS = 10;
const SHOWN_PARKED = 50;
const SHOWN_VALIDATORS = 100;
const PARTS = ["sweep", "signatures", "execution", "commit"];
const STAGES = { authorized: "Authorized", "code-stored": "Code stored", ready: "Ready", "locked-in": "Locked in", enacted: "Enacted" };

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
  fill(id, known.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));
}

const hash = (text) => text && element("code", "", text);

function duration(seconds) {
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** Gives the look, the headline and the reason. */
function diagnose(node, status, blocks) {
  if (!node) return ["away", "No answer", "This page cannot reach its node."];
  if (node.condition === "halted") return ["halted", "Halted", node.reason];
  if (node.condition === "stale") return ["stale", "Stale", "No recent block: the node is cut off, or the network has no quorum."];
  if (!status) return ["away", "Syncing", `It has block ${count(node.applied_height)} and knows of ${count(node.lag_blocks)} more.`];

  const { phase, parked, paused_because, ceiling, items_per_block, converting } = status.migration;
  if (phase === "paused") return ["paused", "Paused", `The sweep stands still because ${paused_because}. Payments go on.`];
  if (phase === "needs-repair") return ["stuck", "Needs repair", `Items left in the old layout: ${count(parked)}. All others are served.`];
  const latest = blocks.slice(-PACE_BLOCKS);
  const isStill = latest.length === PACE_BLOCKS && latest.every((block) => block.migration.phase === "migrating");
  if (isStill && items_per_block === 0 && !converting.length) return ["stuck", "Stuck", `No item was converted in ${PACE_BLOCKS} blocks, and nobody paused the sweep.`];
  const late = latest.filter(({ work }) => work && !work.catching_up && work.total_ms > status.budget_ms).length;
  if (late) return ["slow", "Slow", `${late} of the last ${latest.length} blocks took this node longer than the budget.`];
  if (node.since_last_block_ms > 3 * status.block_time_ms + REFRESH_MS) return ["slow", "Slow", `The last block came ${duration(node.since_last_block_ms / 1000)} ago.`];
  if (phase !== "migrating") return ["serving", "Serving", phase === "finished" ? "The last migration has finished." : "No migration is open."];
  const isHeld = ceiling.items !== null || ceiling.steps !== null;
  return ["migrating", "Migrating", `Payments go on${isHeld ? ", and the operators have set a ceiling on the pace" : ""}.`];
}

function showMigration(migration) {
  const { total, swept, on_access, deleted, parked, remaining, seconds_left, finish_height, ceiling } = migration;
  const done = swept + on_access + deleted;
  // Rounded down, so that 100% always means done.
  const percent = total ? Math.floor((1000 * done) / total) / 10 : 100;
  byId("percent").textContent = `${percent.toFixed(1)}%`;
  byId("done").textContent = `${count(done)} of ${count(total)} items`;
  byId("left").textContent = finish_height !== null ? `finished at height ${count(finish_height)}`
    : seconds_left !== null ? `about ${duration(seconds_left)} left` : "time left unknown";
  byId("bar").ariaValueNow = percent;
  byId("bar-done").style.width = `${percent}%`;
  byId("bar-parked").style.width = parked ? `max(3px, ${(100 * parked) / total}%)` : 0;
  const limits = Object.entries(ceiling ?? {}).filter(([, limit]) => limit !== null);
  facts("counters", [
    ["Enacted at", count(migration.enactment_height)],
    ["Swept", count(swept)],
    ["On access", count(on_access)],
    ["Deleted", count(deleted)],
    ["Parked", count(parked)],
    ["Remaining", count(remaining)],
    ["Items a block", migration.items_per_block?.toLocaleString("en")],
    ["Ceiling", limits.map(([unit, limit]) => several(limit, unit)).join(", ") || null],
    ["Cursor", hash(migration.cursor?.slice(0, 20))],
  ]);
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
    column.append(shape("title", {}, `Block ${count(number)}: ${work.total_ms.toFixed(1)} ms`));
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
    ["Layout", status.layout],
    ["Block time", `${count(status.block_time_ms)} ms, with a budget of ${count(status.budget_ms)} ms`],
    ["Chain id", hash(status.chain_id)],
  ]);
}

function showNode(node) {
  const role = node.identity ? `Validator ${node.identity.slice(0, 8)}, ${node.voting ? "voting" : "not voting"}` : "Follower";
  const age = node.since_last_block_ms === null ? "" : `, applied ${duration(node.since_last_block_ms / 1000)} ago`;
  facts("node-facts", [
    ["Role", `${role}, ${several(node.peers, "peers")}`],
    ["Blocks behind", count(node.lag_blocks)],
    ["Last block", `${count(node.applied_height)}${age}`],
    ["Blocks over budget", `${count(node.over_budget_blocks)} since it started`],
    ["Pool", several(node.pool_transactions, "transactions")],
    ["Disk", `${size(node.disk_bytes)} used, ${size(node.free_bytes)} free`],
    ["Peak memory", node.peak_rss_bytes && size(node.peak_rss_bytes)],
    ["Version", node.version],
  ]);
}

function showUpgrade({ height, pending, ended, motions, threshold, decisions }, status) {
  const upgrade = pending ?? ended?.upgrade;
  const reached = Object.keys(STAGES).indexOf(!pending && ended?.ending === "enacted" ? "enacted" : upgrade?.stage);
  const stages = Object.values(STAGES).map((name, index) => element("li", index <= reached ? "reached" : "", name));
  fill("stages", upgrade ? stages : []);
  const approvals = decisions.find(({ motion }) => motion.sequence === upgrade?.sequence)?.approvals;
  const wait = pending && duration(((pending.terms.height - height) * status.block_time_ms) / 1000);
  facts("upgrade-facts", [
    ["Code", hash(upgrade?.terms.code_hash)],
    ["Height", pending && `${count(pending.terms.height)}, in about ${wait}; locks in or lapses at ${count(pending.lock_height)}`],
    ["Approved", approvals && `by ${approvals.length} operators in motion ${upgrade.sequence}; ${threshold} needed`],
    ["Outcome", !pending && ended ? `${ended.ending} at height ${count(ended.height)}${ended.reason ? `: ${ended.reason}` : ""}` : null],
    ["Ready", upgrade && `${upgrade.ready} of ${upgrade.validators.length} validators; ${upgrade.needed} needed`],
    ...motions.map((open) => ["Open motion", `${open.approved_by.length} of ${threshold} approvals for ${JSON.stringify(open.motion.action)}`]),
  ]);
  showValidators(upgrade?.validators ?? [], status.node.identity);
}

/** This node comes first, and then those that are not ready. */
function showValidators(validators, own) {
  const rank = ({ identity, ready, obstacle }) => (identity === own ? 0 : ready ? 3 : obstacle === null ? 2 : 1);
  const shown = validators.toSorted((one, other) => rank(one) - rank(other)).slice(0, SHOWN_VALIDATORS);
  const items = shown.map(({ identity, ready, obstacle }) => {
    const [look, words] = ready ? ["ready", "ready"] : obstacle === null ? ["", "no report"] : ["blocked", `not ready: ${obstacle}`];
    return element("li", look, hash(identity.slice(0, 8)), identity === own ? " (this node) " : " ", element("bdi", "", words));
  });
  const hidden = validators.length - shown.length;
  fill("validators", hidden ? [...items, element("li", "", `and ${count(hidden)} more`)] : items);
}

function showParked(items, total) {
  byId("parked-title").textContent = `Parked items: ${count(total)}${total > SHOWN_PARKED ? `, of which the first ${SHOWN_PARKED}` : ""}`;
  fill("parked-rows", items.slice(0, SHOWN_PARKED).map(({ account, entry, reason }) =>
    element("tr", "", ...[account, entry === null ? "header" : `entry ${entry}`, reason].map((text) => element("td", "", text)))));
}

/** Gives null for a refusal or a failure, which hides what it would have filled. */
async function get(path) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(4000) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

function section(id, isShown, show) {
  byId(id).hidden = !isShown;
  if (isShown) show();
}

async function refresh() {
  const [node, status, blocks, governance] = await Promise.all(["v1/node", "v1/status", "v1/blocks", "v1/upgrade"].map(get));
  const parked = status?.migration.parked ? await get("v1/parked") : null;
  const [look, headline, reason] = diagnose(node, status, blocks ?? []);
  document.body.dataset.state = look;
  document.title = `${headline} · Stepwise`;
  byId("state").textContent = headline;
  byId("why").textContent = reason;
  section("migration", status && status.migration.phase !== "none", () => showMigration(status.migration));
  section("work", status && blocks, () => showWork(blocks, status.budget_ms));
  section("chain", status, () => showChain(status));
  section("node", node, () => showNode(node));
  section("upgrade", status && (governance?.pending || governance?.ended || governance?.motions.length), () => showUpgrade(governance, status));
  section("parked", parked, () => showParked(parked.items, status.migration.parked));
}

const poll = () => refresh().finally(() => setTimeout(poll, REFRESH_MS));
poll();
