// Tables that stay usable at any length, and on a phone.

import { byId, element, fill } from "./dom.js";
import { count } from "./words.js";

const PAGE_ROWS = 20;

/** Each column is a title and a function from an item to its cell. A column whose cells are all null is left out. */
export function table(columns, items, all = items) {
  const used = columns.filter(([, cell]) => all.some((item) => (cell(item) ?? null) !== null));
  const row = (item) => element("tr", used.map(([title, cell]) => element("td", { "data-title": title }, element("div", cell(item)))));
  return element("table.list", element("thead", element("tr", used.map(([title]) => element("th", title)))), element("tbody", items.map(row)));
}

/** Adds a table with pages and a filter on `textOf` an item to a section. Gives the function that shows items in it. */
export function pagedTable(section, placeholder, columns, textOf) {
  const filter = element("input", { type: "search", placeholder, "aria-label": placeholder });
  const [range, back, forth, rows] = [element("span.range"), element("button", "Previous"), element("button", "Next"), element("div")];
  const tools = element("div.tools", filter, range, back, forth);
  byId(section).append(tools, rows);
  let [items, page] = [[], 0];

  function show(wantedPage) {
    const wanted = filter.value.trim().toLowerCase();
    const matching = items.filter((item) => textOf(item).toLowerCase().includes(wanted));
    page = Math.max(0, Math.min(wantedPage, Math.ceil(matching.length / PAGE_ROWS) - 1));
    const [first, end] = [page * PAGE_ROWS, Math.min((page + 1) * PAGE_ROWS, matching.length)];
    tools.hidden = items.length <= PAGE_ROWS && !filter.value;
    [back.disabled, forth.disabled] = [page === 0, end === matching.length];
    fill(range, end ? `${count(first + 1)} to ${count(end)} of ${count(matching.length)}` : "No match");
    fill(rows, table(columns, matching.slice(first, end), items));
  }

  filter.oninput = () => show(0);
  back.onclick = () => show(page - 1);
  forth.onclick = () => show(page + 1);
  return (latest) => {
    items = latest;
    show(page);
  };
}
