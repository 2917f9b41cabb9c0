// How a proposed module changes the schema, as the node has worked it out.

import { ask, failure } from "./api.js";
import { element, fill } from "./dom.js";

const MARKS = { "+": "ins", "-": "del" };

/** Why the node did not take the file that was last chosen for a module, by the module's hash. */
const refusals = new Map();

export function difference({ summary, lines }) {
  if (!lines.length) return element("p.schema", summary);
  return element("details.schema", element("summary", summary), element("pre", lines.map((line) => element(MARKS[line[0]] ?? "span", line))));
}

/** The chain has a module only once its motion is decided. Until then, somebody must show it to the node. */
export function modulePicker(codeHash) {
  const picker = element("label.picker", { "data-key": codeHash },
    "To see how it changes the schema, choose its module: ",
    element("input", { type: "file", accept: ".wasm" }),
    element("output", refusals.get(codeHash)));
  picker.onchange = async ({ target }) => {
    if (!target.files.length) return;
    const { answer, problem } = await ask("v1/briefing/module", target.files[0]);
    refusals.set(codeHash, answer ? null : failure(problem));
    fill(picker.querySelector("output"), refusals.get(codeHash));
    target.value = "";
  };
  return picker;
}
