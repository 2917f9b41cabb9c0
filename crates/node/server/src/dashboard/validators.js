// Every validator in one table. The node names each one's problem, and puts those with the gravest first.

import { advice, element, facts, fill, prose, tag } from "./dom.js";
import { pagedTable } from "./list.js";
import { count, several } from "./words.js";

const REPORTS = { ready: ["good", "ready"], down: ["bad", "down"], blocked: ["bad", "not ready"], silent: ["idle", "no report"] };

const name = ({ name, identity, is_this_node }) => [element("bdi.title", { title: identity }, name), is_this_node && element("span.faint", " (this node)")];

function reports({ reports }) {
  const report = ({ change, state }) => element("div", tag(...REPORTS[state]), change !== "upgrade" && element("span.faint", ` ${change.replace("_", " ")}`));
  return reports.length ? reports.map(report) : null;
}

function tried({ trial }) {
  return trial && `${trial.complete ? "all" : `${count(trial.items)} of ${count(trial.total_items)}`} items, ${several(trial.calls, "calls")}`;
}

function problem({ problem, reports }) {
  const obstacles = reports.map(({ obstacle }) => obstacle && element("div", prose(obstacle)));
  return problem && [element("strong.problem", problem.headline), obstacles, advice(problem.next_step)];
}

const showRows = pagedTable("validators", "Filter by name, key or problem", [
  ["Validator", name],
  ["Votes", ({ voting }) => (voting === null ? null : voting ? tag("good", "yes") : tag("bad", "no"))],
  ["Blocks behind", ({ lag_blocks }) => lag_blocks && count(lag_blocks)],
  ["Has protocol", ({ newest_protocol }) => newest_protocol],
  ["Readiness", reports],
  ["Tried on", tried],
  ["Carries, a second", ({ carries }) => carries && count(carries)],
  ["Staged steps", ({ staged_steps }) => staged_steps],
  ["Problem", problem],
], ({ name, identity, problem, reports }) => [name, identity, problem?.headline, ...reports.map((it) => it.obstacle)].join(" "));

export function showValidators({ validators }, { voters, identity }) {
  const problems = validators.flatMap(({ problem }) => problem?.headline ?? []);
  fill("voters", facts([
    ["Validators", count(validators.length)],
    ["Voting", voters ? count(voters.voting) : "unknown"],
    ["Needed", voters && count(voters.quorum)],
    ["May still fail", voters && count(voters.spare)],
    ["Known problems", count(problems.length)],
  ]));
  const kinds = [...new Set(problems)].map((kind) => [tag("warn", `${kind}: ${count(problems.filter((it) => it === kind).length)}`), " "]);
  fill("problems", kinds, !identity && "A follower hears no votes. Open a validator's page to see who is up.");
  showRows(validators);
}
