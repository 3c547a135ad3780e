import { createElement } from "./elements.js";
import { formatQuantity, formatReceiptCount } from "./names.js";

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
      createElement("strong", {}, formatQuantity(total.quantity)),
      createElement("span", { className: "muted" }, formatReceiptCount(total.receipt_count)),
      createDetail(total),
    ),
  );
  return createElement("ul", { className: "totals", ariaLabel: "Totals" }, ...tiles);
}
