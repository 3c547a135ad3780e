import { createBadge, createCopyLink, groupBadges } from "./elements.js";
import { isSuspect, listTaintingLedgers } from "./faults.js";
import { formatLedger, formatOwner, formatQuantity, summarizeLedgers } from "./names.js";
import { createTermsBadges, isRestricted } from "./terms.js";

/** A tainted, disputed, locked or frozen receipt gets no green badge, whatever its issuers confirmed. @param {Receipt} receipt */
export function createStatusBadges(receipt) {
  const problems = [];
  if (listTaintingLedgers(receipt).length > 0) problems.push(createBadge("tainted", "bad"));
  if (receipt.disputed_by.length > 0) problems.push(createBadge("disputed", "bad"));
  if (receipt.controller_unverified) problems.push(createBadge("unverified", "warning"));
  if (receipt.taint_unverified) problems.push(createBadge("taint unverified", "warning"));
  const confirmation = receipt.confirmed
    ? createBadge("confirmed", problems.length === 0 && !isRestricted(receipt) ? "good" : "")
    : createBadge("not confirmed", "warning");
  const terms = createTermsBadges(receipt, receipt.warrant?.number);
  return groupBadges(createBadge(receipt.status), ...problems, ...terms, receipt.controller === null ? "" : confirmation);
}

/** The columns that need the receipt's state. @type {Record<string, (state: Receipt) => string>} */
const STATE_FORMATTERS = {
  Kind: (state) => state.kind,
  Quantity: (state) => formatQuantity(state.quantity, state.kind),
  Owner: (state) => formatOwner(state.owner_address),
  Controller: (state) => (state.controller === null ? "" : formatLedger(state.controller)),
  "Must trust": (state) => (state.controller === null ? "" : summarizeLedgers(state.label.ledgers)),
};

/**
 * @param {string[]} columns "Receipt", "Status" and keys of STATE_FORMATTERS
 * @param {Receipt} receipt
 * @returns {Content[]}
 */
export function createReceiptRow(columns, receipt) {
  return columns.map((column) => {
    if (column === "Receipt") return createCopyLink(receipt, isSuspect(receipt));
    if (column === "Status") return createStatusBadges(receipt);
    return receipt.kind === "" ? "" : STATE_FORMATTERS[column](receipt);
  });
}
