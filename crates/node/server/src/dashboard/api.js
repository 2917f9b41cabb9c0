// Asks the node, and remembers each route's last good answer.

const TIMEOUT_MS = 8000;
const REFRESH_MS = 1000;
/** A large answer is asked for less often, so that no route costs more than this. */
const CHARACTERS_PER_MS = 100;

/** The node's URL. It leaves out any password in the page's own, which `fetch` would refuse. */
export const NODE = new URL(".", location.origin + location.pathname).href;

/** Gives the `answer`, or the node's `problem`, or neither if no node answered. */
export async function ask(path, body) {
  try {
    const headers = { "X-Requested-With": "dashboard" };
    const response = await fetch(NODE + path, { method: body ? "POST" : "GET", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) });
    const text = await response.text();
    const json = JSON.parse(text);
    if (response.ok) return { answer: json, length: text.length };
    return json.type.startsWith("urn:stepwise:") ? { problem: json } : {};
  } catch {
    return {};
  }
}

export const failure = (problem) => (problem ? `${problem.title}: ${problem.detail}` : "The node did not answer");

/** Polls a route while it is wanted. After a failure, the source keeps its last `answer` and the `time` of that. */
export function watch(path, isWanted, onChange) {
  const source = { answer: null, time: null, hasFailed: false, problem: null };
  async function poll() {
    const { answer, problem, length = 0 } = isWanted() ? await ask(path) : { answer: null };
    const hasFailed = answer === undefined;
    Object.assign(source, { hasFailed, problem }, hasFailed ? {} : { answer, time: Date.now() });
    setTimeout(poll, answer === null ? REFRESH_MS / 10 : REFRESH_MS + length / CHARACTERS_PER_MS);
    if (answer !== null) onChange(source);
  }
  setTimeout(poll);
  return source;
}
