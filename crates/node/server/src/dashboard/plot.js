// The plot of this node's work on each recent block, against the budget.

import { byId, element, fill } from "./dom.js";
import { count } from "./words.js";

const PARTS = ["sweep", "signatures", "execution", "commit"];

export function showWork(blocks, budget) {
  const { clientWidth: right, clientHeight: height } = byId("plot");
  const [left, bottom] = [64, height - 18];
  const top = 1.08 * Math.max(budget, ...blocks.map((block) => block.work?.total_ms ?? 0));
  const y = (ms) => bottom * (1 - ms / top);
  const slot = Math.max(right - left, 1) / Math.max(blocks.length, 40);
  const rules = [0, budget].map((ms) => [
    element("line", { x1: left, x2: right, y1: y(ms), y2: y(ms), class: ms === budget ? "budget" : "" }),
    element("text", { x: left - 6, y: y(ms) + 4, "text-anchor": "end" }, `${count(Math.round(ms))} ms`),
  ]);
  const every = 10 * Math.ceil(7 / slot);
  const columns = blocks.map(({ height: number, work }, index) => {
    const x = left + index * slot;
    const column = element("g", { class: work?.catching_up ? "behind" : "" });
    if (number % every === 0) column.append(element("text", { x: x + slot, y: height - 4, "text-anchor": "end" }, count(number)));
    if (!work) return column;
    column.append(element("title", `Block ${count(number)}: ${work.total_ms.toFixed(1)} ms, and ${work.staging_ms.toFixed(1)} ms of staging beside it`));
    let sum = 0;
    for (const part of PARTS) {
      const ms = work[`${part}_ms`];
      sum += ms;
      column.append(element("rect", { class: part, x, y: y(sum), width: slot * 0.8, height: bottom - y(ms) }));
    }
    return column;
  });
  fill("legend", [...PARTS, "budget"].map((part) => element(`span.${part}`, part)));
  fill("plot", columns, rules);
}
