import { createIdLink, createNotice, createSection } from "./elements.js";
import { formatLedger, formatLedgers, formatQuantity } from "./names.js";
import { createTable } from "./tables.js";

export const UNREPLACED_METAL = "Metal that a retired ledger issued is not replaced.";

/** @type {Record<RetiredShare["status"], string>} */
const SHARE_STATUSES = {
  replaced: "Replaced",
  issuer_retired: "Not replaced: its issuer is retired",
  not_replaced: "Not replaced so far",
  unknown: "Unknown whether replaced",
};

/** Says which issuers' metal a retirement has replaced. @param {Receipt} receipt @returns {Content} */
export function createSharesSection({ shares = [] }) {
  if (shares.length === 0) return "";
  const rows = shares.map(({ issuer, quantity, kind, status, replacement }) => [
    formatLedger(issuer),
    formatQuantity(quantity, kind),
    SHARE_STATUSES[status],
    replacement ? createIdLink("receipt", replacement) : "",
  ]);
  return createSection("After the retirement", createTable(["Issuer", "Quantity", "Result", "New receipt"], rows));
}

/** @param {number[]} retired @returns {Content} */
export function createRetiredHoldingsNotice(retired = []) {
  if (retired.length === 0) return "";
  return createNotice(
    `Retired: ${formatLedgers(retired)}.`,
    "warning",
    `The other issuers replace their metal that was there. ${UNREPLACED_METAL}`,
  );
}
