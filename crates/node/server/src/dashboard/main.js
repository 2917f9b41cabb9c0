// Connects each section of the page to the route that feeds it. The node gives every verdict, and the page lays them out.

import { failure, watch } from "./api.js";
import { byId, element, fill } from "./dom.js";
import { showChain, showHead, showNode, showPayments } from "./health.js";
import { showMigration, showParked } from "./migration.js";
import { showDecisions, showMotions } from "./motions.js";
import { showNotices } from "./notices.js";
import { showWork } from "./plot.js";
import "./search.js";
import { showAnnouncement, showChanges, showUpgrade } from "./upgrade.js";
import { showValidators } from "./validators.js";
import { clock } from "./words.js";

/** Shows a source's last answer in a section, and says so if that is out of date. */
function section(id, source, isShown, show) {
  const card = byId(id);
  card.hidden = !isShown;
  card.classList.toggle("stale", source.hasFailed);
  const note = card.querySelector("h2 small") ?? card.querySelector("h2").appendChild(element("small"));
  const age = source.answer ? `Last known, from ${clock(source.time)}` : "Not known";
  fill(note, source.hasFailed && `${age}. ${source.problem?.title ?? failure()}.`);
  if (isShown && source.answer) show(source.answer);
}

/** What the node says of itself. A refusal of the status has that too. */
const node = { answer: null, time: null, hasFailed: false, problem: null };
const isOperator = () => node.answer && !node.answer.abridged;
const hasChain = () => isOperator() && status.answer;

const status = watch("v1/status", () => true, ({ answer, hasFailed, problem }) => {
  const latest = hasFailed ? problem?.node : answer.node;
  Object.assign(node, { hasFailed: !latest, problem }, latest && { answer: latest, time: Date.now() });
  showNotices(status, node);
  byId("head").classList.toggle("stale", node.hasFailed);
  if (latest) showHead(latest);
  section("node", node, node.answer, showNode);
  section("chain", status, answer, showChain);
  section("payments", status, answer?.payments, showPayments);
  section("migration", status, answer && answer.migration.phase !== "none", showMigration);
  if (!answer?.migration.parked) byId("parked").hidden = true;
  if (!isOperator()) section("upgrade", status, answer?.upgrade, showAnnouncement);
});

watch("v1/briefing", hasChain, (source) => {
  const { answer } = source;
  section("upgrade", source, answer?.timeline || source.hasFailed, () => answer.timeline && showUpgrade(answer));
  section("changes", source, answer?.changes.length, showChanges);
  section("motions", source, answer?.motions.length, showMotions);
  section("decisions", source, answer?.decisions.length, showDecisions);
});

watch("v1/validators", isOperator, (source) => section("validators", source, true, (table) => showValidators(table, node.answer)));

watch("v1/blocks", hasChain, (source) => section("work", source, true, (blocks) => showWork(blocks, status.answer.budget_ms)));

const parked = () => hasChain() && status.answer.migration.parked;
watch("v1/parked", parked, (source) => section("parked", source, parked(), (list) => showParked(list, parked())));
