// Open motions with the commands that sign them, and the latest decisions.

import { NODE } from "./api.js";
import { element, facts, fill, hash, prose, tag } from "./dom.js";
import { difference, modulePicker } from "./schema.js";
import { capital, count } from "./words.js";

/** Only the browser knows the URL by which its reader reaches the node. */
const NODE_OPTION = `--node '${NODE.slice(0, -1).replaceAll("'", "%27")}'`;

function commandLine(command) {
  const [text, copy] = [element("code", `${command} ${NODE_OPTION}`), element("button", "Copy")];
  copy.onclick = () => {
    // A page that is served without TLS from another machine has no clipboard, and can only select the text.
    getSelection().selectAllChildren(text);
    navigator.clipboard?.writeText(text.textContent);
  };
  return element("div.command", text, copy);
}

function motion({ hash: id, summary, warnings, sequence, expires, needed, signed, not_signed, code_hash, schema, command, proposal }) {
  const file = { download: `proposal-${id.slice(0, 8)}.json`, href: `data:application/json,${encodeURIComponent(proposal)}` };
  return element("li", { "data-key": id },
    element("div.title", prose(capital(summary)), " ", tag("idle", `${signed.length} of ${needed} approvals`)),
    element("div", warnings.map((warning) => element("p.setback", `${capital(warning)}. Sign only if that is meant.`))),
    element("dl", facts([
      ["Hash", hash(id)],
      ["Sequence", `${sequence}, to be decided by height ${count(expires)}`],
      ["Signed", prose(signed.join(", "))],
      ["Not signed", prose(not_signed.join(", "))],
    ])),
    code_hash && (schema ? difference(schema) : modulePicker(code_hash)),
    commandLine(command),
    element("p.faint", "To sign offline, give ", element("a", file, "its proposal file"), " to ", element("code", "stepwise upgrade approve --out"), "."));
}

export const showMotions = ({ motions }) => fill("motion-list", motions.map(motion));

export function showDecisions({ decisions }) {
  fill("decision-list", decisions.map(({ number, height, summary, setback }) => element("li", { "data-key": number },
    element("span.faint", `Decision ${number}, at height ${count(height)}: `), prose(summary), setback && element("div.setback", capital(setback)))));
}
