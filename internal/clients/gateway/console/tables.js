import { createActionButton } from "./buttons.js";
import { createElement, createHint } from "./elements.js";

/** Each cell carries its column's name, which a narrow screen shows beside it. @param {string[]} columns @param {Content[]} cells */
function createRow(columns, cells) {
  const elements = cells.map((content, index) => {
    const cell = createElement("td", {}, content);
    cell.dataset.column = columns[index];
    return cell;
  });
  return createElement("tr", {}, ...elements);
}

/** @param {string[]} columns @param {Content[][]} rows */
export function createTable(columns, rows, emptyText = "None.") {
  if (rows.length === 0) return createHint(emptyText);
  const header = createElement("tr", {}, ...columns.map((column) => createElement("th", { scope: "col" }, column)));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow(columns, cells)));
  return createElement("table", {}, createElement("thead", {}, header), body);
}

/** Says that a list is empty, without a claim about the ledgers of failures. @param {Failure[]} failures */
export function describeEmptyList(failures) {
  return failures.length === 0 ? "None." : "Nothing at the ledgers that could be checked.";
}

/**
 * Returns a table that shows firstPage, and loads further pages on request.
 * @template {Page} ListPage
 * @param {{columns: string[], firstPage: ListPage, emptyText: string,
 *   fetchPage: (cursor: string) => Promise<ListPage>, createRows: (page: ListPage) => Content[][]}} list
 */
export function createPagedTable({ columns, firstPage, emptyText, fetchPage, createRows }) {
  const table = createTable(columns, createRows(firstPage), emptyText);
  const notice = createElement("p", { role: "status" });
  /** @param {ListPage} page */
  function showInexactness(page) {
    if ("inexact" in page && page.inexact) {
      notice.textContent =
        "Receipts changed while this list was read. Its rows can show both the inputs and the outputs of a merge or split, or neither.";
    }
  }
  showInexactness(firstPage);
  /** @param {string | null} cursor @returns {Content} */
  function createNextButton(cursor) {
    if (!cursor) return "";
    const button = createActionButton("Show more", async () => {
      const page = await fetchPage(cursor);
      table.querySelector("tbody")?.append(...createRows(page).map((cells) => createRow(columns, cells)));
      showInexactness(page);
      button.replaceWith(createNextButton(page.next_cursor));
    });
    return button;
  }
  return createElement("div", {}, table, notice, createNextButton(firstPage.next_cursor));
}
