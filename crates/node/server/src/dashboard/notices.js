// The banner and the notices below it. The node gives and orders them. The page adds only those about its own requests.

import { failure } from "./api.js";
import { advice, byId, element, fill } from "./dom.js";
import { clock, count } from "./words.js";

/** What the page says when it has no notice from the node. `known` is the node's last description of itself. */
function ownNotice({ answer, hasFailed, problem }, known) {
  const notice = (kind, level, headline, detail, next_step) => ({ kind, level, headline, detail, next_step });
  const held = !hasFailed && answer.held_calls;
  if (held) {
    return notice("calls-held", "warning", "Calls suspended",
      `Since height ${count(held.since)}, the operators suspend ${held.all ? "all calls" : `calls of kind ${held.kinds.join(", ")}`}.`,
      "Ask the operators when they will lift the suspension. Reads still work.");
  }
  if (!hasFailed) return notice("serving", "info", "Serving", "This node is caught up. Only operators see its notices, the validators and the motions.");
  const last = known.answer ? ` It last answered at ${clock(known.time)}, with block ${count(known.answer.applied_height)}.` : "";
  if (!problem) {
    return notice("no-answer", "critical", "No answer", `This page cannot reach ${known.answer?.name ?? "its node"}.${last}`,
      "Check that the node runs and that your connection to it is up, or open another node's page. This one keeps trying.");
  }
  if (problem.status === 429) {
    return notice("busy", "warning", "Busy", `The node has too many requests, and refuses this page's.${last}`,
      "Close other copies of this page, or look for a client that floods the node. This page keeps trying.");
  }
  return problem.status < 500
    ? notice("refused", "critical", "Access refused", `${failure(problem)}.${last}`, "Load the page again with a valid token or certificate.")
    : notice("unavailable", "critical", "Not serving", `${problem.title}.${last}`, "Use another node, and tell this one's operator if it lasts.");
}

export function showNotices(status, known) {
  const given = known.answer?.notices ?? [];
  const [first, ...others] = known.hasFailed || !given.length ? [ownNotice(status, known), ...given] : given;
  Object.assign(byId("banner").dataset, { state: first.kind, level: first.level });
  document.title = [first.headline, known.answer?.name, "Stepwise"].filter(Boolean).join(" · ");
  fill("state", first.headline);
  fill("why", first.detail);
  fill("next", advice(first.next_step));
  byId("notices").classList.toggle("stale", known.hasFailed);
  // Motions have a section of their own, and good news that may be out of date is none.
  const listed = others.filter(({ kind }) => kind !== "motion-open" && kind !== "serving");
  fill("notices", listed.map(({ kind, level, headline, detail, next_step }) =>
    element("li", { "data-state": kind, "data-level": level }, element("strong", headline), " ", element("bdi", detail), advice(next_step))));
}
