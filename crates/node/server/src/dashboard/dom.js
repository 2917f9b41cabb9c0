// Builds and updates elements. Text reaches the page only as text nodes, never as markup.

import { count } from "./words.js";

/** Longer text is folded, so that one motion cannot push the rest off the screen. */
const FOLDED_AFTER = 400;

export const byId = (id) => document.getElementById(id);

/** Spells out the characters that would hide or reorder text, as the commands do. */
const visible = (text) => text.replace(/[^\P{Cc}\n]|\p{Bidi_Control}/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);

/** Children may be nested in lists. Those that are null, undefined or false are left out. */
function nodes(children) {
  const given = children.flat(Infinity).filter((child) => (child ?? false) !== false);
  return given.map((child) => (child instanceof Node ? child : new Text(visible(String(child)))));
}

/** `name` is a tag with any classes, such as `p.faint`. A plain object before the children gives attributes. */
export function element(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const isShape = ["g", "line", "rect", "text", "title"].includes(tag);
  const node = isShape ? document.createElementNS(byId("plot").namespaceURI, tag) : document.createElement(tag);
  if (classes.length) node.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [attribute, value] of Object.entries(attributes)) node.setAttribute(attribute, value);
  node.append(...nodes(children));
  return node;
}

/** Changes only what differs, so that selections, focus and opened parts outlast a refresh. */
export function fill(target, ...children) {
  const parent = target instanceof Node ? target : byId(target);
  const wanted = nodes(children);
  wanted.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(child);
    else if (old.nodeName !== child.nodeName || old.dataset?.key !== child.dataset?.key) old.replaceWith(child);
    else if (!old.isEqualNode(child)) update(old, child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(old, wanted) {
  if (old instanceof Text) return void (old.data = wanted.data);
  for (const name of old.getAttributeNames()) if (name !== "open" && !wanted.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of wanted.attributes) old.setAttribute(name, value);
  fill(old, [...wanted.childNodes]);
}

/** The children of a `dl`, from pairs of a name and a value. A pair without a value is left out. */
export function facts(rows) {
  const known = rows.filter(([, value]) => (value ?? false) !== false);
  return known.map(([name, value]) => element("div", element("dt", name), element("dd", value)));
}

export const hash = (text) => text && element("code", text);

/** `tone` is good, warn, bad or idle. */
export const tag = (tone, text) => element(`span.tag.${tone}`, text);

/** Text from the chain, with its hashes and keys set apart. */
export function prose(text) {
  const marked = (part) => part.split(/\b([0-9a-f]{64})\b/).map((piece, index) => (index % 2 ? hash(piece) : piece));
  if (text.length <= FOLDED_AFTER) return element("bdi", marked(text));
  const start = element("bdi", marked(text.slice(0, FOLDED_AFTER / 2)), "… ");
  return element("details.folded", element("summary", start, element("u", `all ${count(text.length)} characters`)), element("bdi", marked(text)));
}

/** A next step, which names commands between backticks. */
export function advice(text) {
  return text && element("p.next", element("b", "Next: "), text.split("`").map((part, index) => (index % 2 ? element("code", part) : part)));
}
