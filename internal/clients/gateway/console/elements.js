// Every string becomes a text node, so no ledger's or user's text is parsed as HTML.
import { fetchResource } from "./api.js";
import { formatLedgers } from "./names.js";

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} title @param {Content[]} children */
export function createSection(title, ...children) {
  return createElement("section", { ariaLabel: title }, createElement("h2", {}, title), ...children);
}

/** @param {string} text @param {string} severity */
export function createBadge(text, severity = "") {
  return createElement("span", { className: `badge ${severity}` }, text);
}

/** @param {string} text @param {string} severity */
export function createNotice(text, severity) {
  return createElement("p", { className: `notice ${severity}` }, text);
}

/** @param {unknown} error */
export function createErrorNotice(error) {
  return createNotice(error instanceof Error ? error.message : String(error), "bad");
}

/** @param {Failure[]} failures @returns {Content} */
export function createFailureNotice(failures) {
  if (failures.length === 0) return "";
  const prefixes = {
    unavailable: "no answer from",
    permission_denied: "permission denied by",
    certificate_refused: "client certificate refused by",
  };
  const causes = Object.entries(prefixes).flatMap(([code, prefix]) => {
    const ledgers = failures.filter((failure) => (failure.code ?? "unavailable") === code).map((failure) => failure.ledger);
    return ledgers.length === 0 ? [] : [`${prefix} ${formatLedgers(ledgers)}`];
  });
  return createNotice(`Incomplete: ${causes.join("; ")}.\n${failures[0].error}`, "warning");
}

/** @param {string} page @param {string} argument @param {Content} content */
export function createLink(page, argument, content) {
  return createElement("a", { href: `#/${page}/${encodeURIComponent(argument)}` }, content);
}

/** @param {"receipt" | "order"} page @param {string} id */
export function createIdLink(page, id) {
  return createLink(page, id, createElement("code", { title: id }, `…${id.slice(-8)}`));
}

/** @param {Content[]} cells */
function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {string[]} columns @param {Content[][]} rows */
export function createTable(columns, rows) {
  if (rows.length === 0) return createElement("p", { className: "muted" }, "None.");
  const header = createElement("tr", {}, ...columns.map((column) => createElement("th", {}, column)));
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, ...rows.map(createRow)));
}

/** @param {string} text @param {() => Promise<void>} action */
function createActionButton(text, action) {
  const button = createElement("button", { type: "button" }, text);
  button.onclick = async () => {
    button.disabled = true;
    await action().catch((error) => button.after(createErrorNotice(error)));
    button.disabled = false;
  };
  return button;
}

/**
 * Returns a table that loads its first page now and further ones on request.
 * @param {string[]} columns
 * @param {(cursor: string) => Promise<Page & {rows: Content[][]}>} fetchPage
 */
export function createPagedTable(columns, fetchPage) {
  const container = createElement("div", {}, "Loading…");
  /** @type {Content[][]} */
  const rows = [];
  /** @type {Failure[]} */
  const failures = [];
  /** @param {string} cursor @returns {Promise<void>} */
  async function appendPage(cursor) {
    const page = await fetchPage(cursor);
    const { rows: newRows, next_cursor: nextCursor, unavailable_ledgers: unavailable = [] } = page;
    failures.push(...unavailable.map((ledger) => ({ ledger, error: "" })));
    if (newRows.length === 0 && nextCursor) return appendPage(nextCursor);
    rows.push(...newRows);
    container.replaceChildren(
      createFailureNotice(failures),
      page.taint_unverified ? createNotice("The taint is unverified: only the controller answered.", "warning") : "",
      createTable(columns, rows),
      nextCursor ? createActionButton("Show more", () => appendPage(nextCursor)) : "",
    );
  }
  appendPage("").catch((error) => container.replaceChildren(createErrorNotice(error)));
  return container;
}

/** @param {string} text @param {string[]} segments @param {string} fileName */
export function createDownloadButton(text, segments, fileName) {
  return createActionButton(text, async () => {
    const url = URL.createObjectURL(new Blob([JSON.stringify(await fetchResource(segments), null, 2)]));
    createElement("a", { href: url, download: fileName }).click();
    URL.revokeObjectURL(url);
  });
}
