import { fetchResource } from "./api.js";
import { createActionButton } from "./buttons.js";
import { createBadge, createElement, createNotice } from "./elements.js";
import { formatQuantity, formatReceiptCount } from "./names.js";

/** The gateway's longest timeout. */
const TOTALS_TIMEOUT_SECONDS = 300;

/** @param {{receipt_count?: number}} firstPage */
export function createCountBadge(firstPage) {
  return createBadge(firstPage.receipt_count === undefined ? "long list" : formatReceiptCount(firstPage.receipt_count));
}

/**
 * Returns the totals of a list. Those of a long one are read on request.
 * @template {{receipt_count?: number}} ListPage
 * @param {{firstPage: ListPage, segments: string[], parameters?: Record<string, string>,
 *   render: (page: ListPage) => Content[]}} list
 * @returns {Content[]}
 */
export function renderListTotals({ firstPage, segments, parameters, render }) {
  if (firstPage.receipt_count !== undefined) return render(firstPage);
  const container = createElement("div", {}, createNotice("This list is too long to add up at once.", "warning"));
  const button = createActionButton("Read the whole list", async () => {
    const query = { ...parameters, totals: "true", limit: "1", timeout: `${TOTALS_TIMEOUT_SECONDS}s` };
    container.replaceChildren(...render(await fetchResource(segments, query, (TOTALS_TIMEOUT_SECONDS + 5) * 1000)));
  });
  container.append(button);
  return [container];
}

/**
 * Returns a tile for each of totals.
 * @template {Total} Item
 * @param {Item[]} totals @param {(total: Item) => Content} createDetail
 */
export function createTotals(totals, createDetail) {
  const tiles = totals.map((total) =>
    createElement(
      "li",
      {},
      createElement("span", {}, total.kind),
      createElement("strong", {}, formatQuantity(total.quantity, total.kind)),
      createElement("span", { className: "muted" }, formatReceiptCount(total.receipt_count)),
      createDetail(total),
    ),
  );
  return createElement("ul", { className: "totals", ariaLabel: "Totals" }, ...tiles);
}
