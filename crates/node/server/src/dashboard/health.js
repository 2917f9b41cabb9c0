// The figures of the chain, its payments and this node.

import { element, facts, fill, hash, tag } from "./dom.js";
import { clock, count, several, size } from "./words.js";

const hasState = (node) => node.applied_time_ms !== null;

export function showHead(node) {
  fill("head", facts([
    ["Node", node.name ?? (node.identity ? "validator" : "follower")],
    ["Height", hasState(node) && count(node.applied_height)],
    ["Voting", node.voters && `${count(node.voters.voting)} of ${count(node.voters.validators)}`],
  ]));
}

export function showPayments({ payments: { now, before } }) {
  const mean = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
  const rows = [
    ["Calls a block", "calls_per_block", mean],
    ["Of those, failed", "failed_per_block", mean],
    ["Median wait here", "wait_ms", (ms) => `${(ms / 1000).toFixed(1)} s`],
    ["Refused here, a block", "refused_per_block", mean],
    ["Held back here", "held_back", count],
  ];
  const flows = before ? [now, before] : [now];
  fill("periods", ["", "Last 10 blocks", "Before the upgrade"].slice(0, flows.length + 1).map((text) => element("th", text)));
  fill("flows", rows.map(([name, field, words]) =>
    element("tr", element("th", name), flows.map((flow) => element("td", flow[field] === null ? "–" : words(flow[field]))))));
}

function machines({ measured, could_carry, below_minimum }) {
  const slow = below_minimum.map(({ name, carries }) => `${name} carries ${count(carries)}`);
  return slow.length ? tag("warn", `Below the minimum: ${slow.join(", ")}`) : `The slowest of ${count(measured)} measured carries ${count(could_carry)}`;
}

function convertedAhead({ items, saved_items, total_items, bytes }) {
  return `${count(items)} of ${several(total_items, "items")}, in ${size(bytes)}. A restart would keep ${count(saved_items)}`;
}

export function showChain(status) {
  const held = status.held_calls;
  const weight = status.payments?.weight;
  fill("chain-facts", facts([
    ["Height", count(status.height)],
    ["State root", hash(status.state_root)],
    ["Ledger root", hash(status.ledger_root)],
    ["Code", hash(status.code_hash)],
    ["Layout", status.provisional ? `${status.layout}, provisional` : status.layout],
    ["Protocol", status.protocol],
    ["Block time", `${count(status.block_time_ms)} ms, with a budget of ${count(status.budget_ms)} ms`],
    ["Capacity", status.capacity && `${count(status.capacity)} transfers a second`],
    ["For its own calls", weight && `${count(weight.capacity)} a second, at ${(weight.per_call / 100_000).toFixed(1)} transfers each`],
    ["Machines", status.machines && machines(status.machines)],
    ["Chain id", hash(status.chain_id)],
    ["Calls suspended", held && `${held.all ? "all" : held.kinds.join(", ")}, since height ${count(held.since)}`],
  ]));
}

export function showNode(node) {
  const { leave } = node;
  const forOperators = () => [
    ["May it stop?", node.identity && `${leave.may_stop ? "Yes, once stepwise node may-stop has reserved it" : "No"}: ${leave.reason}`],
    ["Over budget", `${several(node.over_budget_blocks, "blocks")} since it started`],
    ["Stopped at the fuse", `${several(node.blown_fuses, "blocks")} since it started`],
    ["Converted ahead", node.staging && convertedAhead(node.staging)],
    ["Pool", several(node.pool_transactions, "transactions")],
    ["Disk", `${size(node.disk_bytes)} used, ${size(node.free_bytes)} free`],
    ["Peak memory", node.peak_rss_bytes && size(node.peak_rss_bytes)],
  ];
  fill("node-facts", facts([
    ["Role", node.identity ? "Validator" : "Follower"],
    ["Release", node.version],
    ["Last block", hasState(node) ? [count(node.applied_height), node.applied_height > 0 && `, of ${clock(node.applied_time_ms)}`] : "not opened yet"],
    ["Blocks behind", hasState(node) && count(node.lag_blocks)],
    ...(node.abridged ? [] : forOperators()),
  ]));
}
