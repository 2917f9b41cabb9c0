// The migration's progress, and the items that it has parked.

import { byId, element, facts, fill, hash } from "./dom.js";
import { pagedTable } from "./list.js";
import { count, duration, several } from "./words.js";

function outlook({ phase, finish_height, paused_because, time_left }) {
  if (finish_height !== null) return `finished at height ${count(finish_height)}`;
  if (phase === "paused") return paused_because ? `paused: ${paused_because}` : "paused";
  if (phase === "needs-repair") return "waits for a repair";
  if (!time_left) return "no estimate until the sweep has advanced for a few blocks";
  const [min, max] = [time_left.min_seconds, time_left.max_seconds].map(duration);
  return min === max ? `about ${max} left` : `${min} to ${max} left`;
}

export function showMigration({ migration }) {
  const { total, swept, on_access, deleted, parked, remaining, ceiling } = migration;
  const percent = migration.permille_done / 10;
  byId("migration").classList.toggle("past", migration.finish_height !== null);
  fill("percent", `${percent.toFixed(1)}%`);
  fill("done", `${count(swept + on_access + deleted)} of ${count(total)} items`);
  fill("left", outlook(migration));
  byId("bar").ariaValueNow = percent;
  byId("bar").dataset.phase = migration.phase;
  byId("bar-done").style.width = `${percent}%`;
  byId("bar-parked").style.width = parked ? `max(3px, ${(100 * parked) / total}%)` : 0;
  const limits = Object.entries(ceiling ?? {}).filter(([, limit]) => limit !== null);
  fill("counters", facts([
    [migration.is_return ? "Returned at" : "Enacted at", count(migration.enactment_height)],
    ["Swept", count(swept)],
    ["On access", count(on_access)],
    ["Deleted", count(deleted)],
    ["Parked", count(parked)],
    ["Remaining", count(remaining)],
    ["Sweep and calls, a block", migration.items_per_block !== null && several(migration.items_per_block, "items")],
    ["Ceiling of the sweep", limits.map(([unit, limit]) => several(limit, unit)).join(", ") || null],
    ["Large accounts", ceiling?.items ? "A fold converts one over many blocks, and counts all its items in the last. A small one counts once against the ceiling" : null],
    ["Pace limited by", migration.held_by_name ?? migration.limited_by],
    ["Cursor", hash(migration.cursor?.slice(0, 20))],
  ]));
}

const verbatim = (field) => (item) => element("bdi.verbatim", item[field]);
const showItems = pagedTable("parked", "Filter by account, item or reason",
  [["Account", verbatim("account")], ["Item", verbatim("item")], ["Why its conversion failed", verbatim("reason")]],
  ({ account, item, reason }) => `${account} ${item} ${reason}`);

export function showParked({ items }, total) {
  fill("parked-count", `${several(total, "items")} failed to convert, and ${total === 1 ? "is" : "are"} intact in the old layout.`,
    total > items.length && ` The first ${count(items.length)} are listed.`);
  showItems(items);
}
