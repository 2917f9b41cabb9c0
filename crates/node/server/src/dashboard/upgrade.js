// The upgrade's timeline and its go or no-go, and the other pending changes.

import { ask } from "./api.js";
import { advice, byId, element, fill, prose } from "./dom.js";
import { difference } from "./schema.js";
import { capital, clock, count, expected } from "./words.js";

const STEP_MARKS = { done: "✓", current: "", ahead: "", skipped: "–", failed: "!" };
const SIGNALS = { go: ["good", "✓"], caution: ["warn", "!"], "no-go": ["bad", "✕"] };

/** Past blocks' timestamps. It holds null while one is asked for, and for a block that the node has pruned. */
const timestamps = new Map();

function timeOf(height) {
  if (!timestamps.has(height)) {
    timestamps.set(height, null);
    ask(`v1/blocks/${height}`).then(({ answer, problem }) => {
      if (answer) timestamps.set(height, answer.time_ms);
      else if (problem?.status !== 410) setTimeout(() => timestamps.delete(height), 5000);
    });
  }
  return timestamps.get(height) && clock(timestamps.get(height));
}

function step({ name, state, detail, height, due_in_ms }, latestMs) {
  const times = due_in_ms === null ? [height && timeOf(height)] : expected(latestMs, due_in_ms);
  return element("li", { "data-step": state },
    element("i", { role: "img", "aria-label": state }, STEP_MARKS[state]),
    element("strong", name),
    element("span.when", height && element("span", `Height ${count(height)}`), times.map((time) => time && element("span", time))),
    element("span.faint", detail));
}

function judgement({ signal, headline, outlook, reasons }) {
  const reason = ({ signal, detail, next_step }) => {
    const [tone, mark] = SIGNALS[signal];
    return element(`li.${tone}`, element("i", { role: "img", "aria-label": signal }, mark), element("div", prose(detail), advice(next_step)));
  };
  return element(`div.${SIGNALS[signal][0]}`, element("div", element("strong", headline), element("p", outlook)), element("ul", reasons.map(reason)));
}

export function showUpgrade({ timeline, verdict, trial, schema, time_ms }) {
  byId("upgrade").classList.toggle("past", timeline.is_over);
  fill("terms", prose(capital(timeline.summary)), timeline.setback && element("div.setback", prose(capital(timeline.setback))));
  fill("timeline", timeline.steps.map((it) => step(it, time_ms)));
  fill("verdict", verdict && judgement(verdict));
  const findings = trial?.findings.map(({ kind, place, reason }) => element("li", prose(`${place}: ${reason}`), element("div.faint", "Kind: ", element("code", kind))));
  fill("evidence", schema && difference(schema), findings?.length > 0 && [element("h3", "What this node's trial has found"), element("ul.entries", findings)]);
}

/** A member's status has the pending upgrade's terms, and nothing of who is ready. */
export function showAnnouncement({ upgrade }) {
  fill("terms", prose(capital(upgrade.summary)), element("p.faint", `Ready: ${upgrade.readiness}. Its lock height is ${count(upgrade.lock_height)}.`));
}

export function showChanges({ changes, time_ms }) {
  fill("change-list", changes.map(({ summary, due_in_ms, lock_height, ready, needed }) => element("li",
    element("div.title", prose(capital(summary))),
    element("p.faint", `Due at ${expected(time_ms, due_in_ms).join(", ")}. Ready validators: ${count(ready)}, with ${count(needed)} needed at height ${count(lock_height)}.`))));
}
