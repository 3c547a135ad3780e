import { fetchResource } from "./api.js";
import { createBadge, createElement, createHint, createLink, createNotice, createSection, groupBadges } from "./elements.js";
import { createFailureNotice, listFailures } from "./errors.js";
import { areOutagesKnown, listRemainingLedgers } from "./faults.js";
import { formatOwner, formatQuantity, formatReceiptCount, keyNames } from "./names.js";
import { createReceiptRow } from "./receipt_row.js";
import { createRetiredHoldingsNotice } from "./retirement.js";
import { createPagedTable, createTable, describeEmptyList } from "./tables.js";
import { createCountBadge, createTotals, renderListTotals } from "./totals.js";

const COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Controller", "Must trust"];
const HOLDER_COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Owner", "Controller", "Must trust"];

/** @returns {Content[]} */
function renderKeys() {
  const rows = [...keyNames].map(([address, name]) => [createLink("holdings", address, name), createElement("code", {}, address)]);
  const hint = createHint("Choose an owner, or search for an address.");
  return [createElement("h1", {}, "Holdings"), createSection("Keys of this gateway", hint, createTable(["Name", "Address"], rows))];
}

/** @param {string} owner @param {boolean} asHolder @returns {Promise<HoldingsPage>} */
function fetchHoldings(owner, asHolder, cursor = "") {
  return fetchResource(["owners", owner, "holdings"], { cursor, suspect_first: "true", as_holder: String(asHolder) });
}

/** @param {KindTotal} total */
function createTotalBadges(total) {
  const parts = [
    [total.suspect_quantity, "tainted or disputed", "bad"],
    [total.frozen_quantity, "frozen", "bad"],
    [total.locked_quantity, "locked", "warning"],
  ].filter(([quantity]) => quantity !== "0");
  return groupBadges(...parts.map(([quantity, text, severity]) => createBadge(`${formatQuantity(quantity)} ${text}`, severity)));
}

/** @param {string[]} columns @param {HoldingsPage} page @returns {Content[]} */
function renderTotals(columns, { totals_by_kind: totals = [], first_suspect_receipts: suspects = [] }) {
  const suspectCount = totals.reduce((sum, total) => sum + total.suspect_count, 0);
  const suspectRows = suspects.map((receipt) => createReceiptRow(columns, receipt));
  const advice = "Such receipts are listed first. Open one to see what you can do.";
  return [
    suspectCount > 0 ? createNotice(`Tainted or disputed: ${formatReceiptCount(suspectCount)}.`, "bad", advice) : "",
    createTotals(totals, createTotalBadges),
    suspects.length > 0 ? createSection("The first tainted or disputed receipts", createTable(columns, suspectRows)) : "",
  ];
}

/** @param {string} owner @param {boolean} asHolder @param {HoldingsPage} firstPage @returns {Content[]} */
function renderHoldings(owner, asHolder, firstPage) {
  const [columns, name] = [asHolder ? HOLDER_COLUMNS : COLUMNS, formatOwner(owner)];
  // An operator without the owner's key lists only its own ledger.
  const unlisted = listRemainingLedgers().filter((ledger) => !firstPage.ledgers.includes(ledger));
  const failures = [...listFailures(firstPage), ...unlisted.map((ledger) => ({ ledger, code: "permission_denied" }))];
  const table = createPagedTable({
    columns,
    firstPage,
    emptyText: describeEmptyList(failures),
    fetchPage: (cursor) => fetchHoldings(owner, asHolder, cursor),
    createRows: (page) => page.receipts.map((receipt) => createReceiptRow(columns, receipt)),
  });
  return [
    createElement("h1", {}, `${asHolder ? "Locked to" : "Holdings of"} ${name}`, createCountBadge(firstPage)),
    createHint(
      asHolder ? createLink("holdings", owner, "Show what it owns") : createLink("holdings/holder", owner, "Show what is locked to it"),
    ),
    createFailureNotice(failures),
    createRetiredHoldingsNotice(firstPage.retired_ledgers),
    firstPage.taint_unverified ? createNotice("The taint is unverified: a ledger did not answer.", "warning") : "",
    ...renderListTotals({
      firstPage,
      segments: ["owners", owner, "holdings"],
      parameters: { as_holder: String(asHolder) },
      notice: "Tainted and disputed receipts can be on any page.",
      render: (page) => renderTotals(columns, page),
    }),
    createSection("Live receipts", table),
  ];
}

/** @param {string} owner @param {string} scope "holder" selects the receipts that are locked to owner @returns {Promise<View>} */
export async function loadHoldings(owner, scope) {
  if (owner === "") return { isSnapshot: true, render: renderKeys };
  const asHolder = scope === "holder";
  const firstPage = await fetchHoldings(owner, asHolder);
  const failures = listFailures(firstPage);
  const state = [firstPage.totals_by_kind, firstPage.receipts, firstPage.taint_unverified, failures.map((failure) => failure.ledger)];
  return { state, isSnapshot: areOutagesKnown(failures), render: () => renderHoldings(owner, asHolder, firstPage) };
}
