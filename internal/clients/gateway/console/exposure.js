import { fetchResource } from "./api.js";
import { createCopyLink, createElement, createHint, createSection, groupBadges } from "./elements.js";
import { createFailureNotice, listFailures } from "./errors.js";
import { areOutagesKnown, listFaultyLedgers } from "./faults.js";
import { formatLedger, formatOwner, formatQuantity, formatReceiptCount } from "./names.js";
import { createPagedTable, createTable, describeEmptyList } from "./tables.js";
import { createTermsBadges } from "./terms.js";
import { createCountBadge, createTotals, renderListTotals } from "./totals.js";

/** Whether an endorsement can clean each class of receipts. @type {Record<string, string>} */
const CLASS_DESCRIPTIONS = {
  endorsable: "Yes",
  unconfirmed: "Only if its issuers confirm it",
  controlled: "Not while it is at that ledger",
  issued: "No: that ledger issued it",
};

/** @param {string} ledger @returns {Promise<ExposurePage>} */
function fetchExposure(ledger, cursor = "") {
  return fetchResource(["ledgers", ledger, "exposure"], { cursor });
}

/** @param {Total[]} classTotals @returns {Total[]} */
function sumByKind(classTotals) {
  return [...new Set(classTotals.map((total) => total.kind))].sort().map((kind) => {
    const parts = classTotals.filter((total) => total.kind === kind);
    return {
      kind,
      receipt_count: parts.reduce((sum, part) => sum + part.receipt_count, 0),
      quantity: String(parts.reduce((sum, part) => sum + BigInt(part.quantity), 0n)),
    };
  });
}

/** @param {ExposurePage} page @returns {Content[][]} */
function createRows(page) {
  return page.receipts.map((receipt) => [
    groupBadges(createCopyLink(receipt, listFaultyLedgers().includes(page.ledger)), ...createTermsBadges(receipt)),
    formatQuantity(receipt.quantity, receipt.kind),
    receipt.kind,
    formatOwner(receipt.owner_address),
    formatLedger(receipt.controller),
    CLASS_DESCRIPTIONS[receipt.class] ?? receipt.class,
  ]);
}

/** @param {ExposurePage} page @returns {Content[]} */
function renderTotals({ totals_by_kind: totals = [] }) {
  const classRows = totals.map((total) => [
    total.kind,
    formatQuantity(total.quantity, total.kind),
    formatReceiptCount(total.receipt_count),
    CLASS_DESCRIPTIONS[total.class] ?? total.class,
  ]);
  return [
    createTotals(sumByKind(totals), () => ""),
    classRows.length > 0 ? createSection("What can be endorsed", createTable(["Kind", "Quantity", "Count", "Endorsable"], classRows)) : "",
  ];
}

/** @param {string} ledger a number or an operator name @param {ExposurePage} firstPage @returns {Content[]} */
function renderExposure(ledger, firstPage) {
  const name = formatLedger(firstPage.ledger);
  const failures = listFailures(firstPage);
  const table = createPagedTable({
    columns: ["Receipt", "Quantity", "Kind", "Owner", "Controller", "Endorsable"],
    firstPage,
    emptyText: describeEmptyList(failures),
    fetchPage: (cursor) => fetchExposure(ledger, cursor),
    createRows,
  });
  return [
    createElement("h1", {}, `Exposure to ${name}`, createCountBadge(firstPage)),
    createHint(`The live receipts whose holders must trust ${name}. An endorsement by a receipt's controller can end that need.`),
    createFailureNotice(failures),
    ...renderListTotals({
      firstPage,
      segments: ["ledgers", ledger, "exposure"],
      render: renderTotals,
    }),
    createSection("Receipts", table),
  ];
}

/** @param {string} ledger @returns {Promise<View>} */
export async function loadExposure(ledger) {
  const firstPage = await fetchExposure(ledger);
  const failures = listFailures(firstPage);
  const state = [firstPage.totals_by_kind, firstPage.receipts, failures.map((failure) => failure.ledger)];
  return { state, isSnapshot: areOutagesKnown(failures), render: () => renderExposure(ledger, firstPage) };
}
