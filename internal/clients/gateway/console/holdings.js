import { createAccountBadge, createMemberSection } from "./accounts.js";
import { fetchResource } from "./api.js";
import { createBadge, createElement, createHint, createLink, createNotice, createSection, groupBadges } from "./elements.js";
import { createErrorNotice, createFailureNotice, listFailures } from "./errors.js";
import { areOutagesKnown, isSuspect, listRemainingLedgers } from "./faults.js";
import { formatOwner, formatQuantity, formatReceiptCount, keyNames } from "./names.js";
import { createReceiptRow } from "./receipt_row.js";
import { createRetiredHoldingsNotice } from "./retirement.js";
import { createPagedTable, createTable, describeEmptyList } from "./tables.js";
import { createCountBadge, createTotals, renderListTotals } from "./totals.js";

const COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Controller", "Must trust"];
const HOLDER_COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Owner", "Controller", "Must trust"];
const SUSPECT_ADVICE = "Such receipts are listed first. Open one to see what you can do.";

/** @returns {Content[]} */
function renderKeys() {
  const rows = [...keyNames].map(([address, name]) => [
    createElement("span", {}, createLink("holdings", address, name), " ", createAccountBadge(address)),
    createElement("code", {}, address),
  ]);
  const hint = createHint("Choose an owner, or search for an address.");
  return [createElement("h1", {}, "Holdings"), createSection("Keys of this gateway", hint, createTable(["Name", "Address"], rows))];
}

/**
 * Returns the first page from cursor on that is not empty, or the last one. A cursor keeps its list's order.
 * @param {string} owner @param {boolean} asHolder @param {{cursor?: string, suspect_first?: string}} [position]
 * @returns {Promise<HoldingsPage>}
 */
async function fetchHoldings(owner, asHolder, position) {
  /** @type {HoldingsPage} */
  const page = await fetchResource(["owners", owner, "holdings"], { ...position, as_holder: String(asHolder) });
  return page.receipts.length === 0 && page.next_cursor ? fetchHoldings(owner, asHolder, { cursor: page.next_cursor }) : page;
}

/** @param {KindTotal} total */
function createTotalBadges(total) {
  const parts = [
    [total.suspect_quantity, "tainted or disputed", "bad"],
    [total.frozen_quantity, "frozen", "bad"],
    [total.locked_quantity, "locked", "warning"],
  ].filter(([quantity]) => quantity !== "0");
  return groupBadges(
    ...parts.map(([quantity, text, severity]) => createBadge(`${formatQuantity(quantity, total.kind)} ${text}`, severity)),
  );
}

/** @param {HoldingsPage} page */
function countSuspects({ totals_by_kind: totals = [] }) {
  return totals.reduce((sum, total) => sum + total.suspect_count, 0);
}

/** @param {HoldingsPage} page @returns {Content[]} */
function renderTotals(page) {
  const suspectCount = countSuspects(page);
  return [
    suspectCount > 0 ? createNotice(`Tainted or disputed: ${formatReceiptCount(suspectCount)}.`, "bad", SUSPECT_ADVICE) : "",
    createTotals(page.totals_by_kind ?? [], createTotalBadges),
  ];
}

/** @param {HoldingsPage} page @returns {Failure[]} */
function listMissingLedgers(page) {
  // An operator without the owner's key lists only its own ledger.
  const unlisted = listRemainingLedgers().filter((ledger) => !page.ledgers.includes(ledger));
  return [...listFailures(page), ...unlisted.map((ledger) => ({ ledger, code: "permission_denied" }))];
}

/** @param {HoldingsPage} page @returns {Content[]} */
function renderNotices(page) {
  return [
    createFailureNotice(listMissingLedgers(page)),
    createRetiredHoldingsNotice(page.retired_ledgers),
    page.taint_unverified ? createNotice("The taint is unverified: a ledger did not answer.", "warning") : "",
  ];
}

/** @param {string} owner @param {boolean} asHolder @param {HoldingsPage} firstPage */
function createHoldingsTable(owner, asHolder, firstPage) {
  const columns = asHolder ? HOLDER_COLUMNS : COLUMNS;
  return createPagedTable({
    columns,
    firstPage,
    emptyText: describeEmptyList(listMissingLedgers(firstPage)),
    fetchPage: (cursor) => fetchHoldings(owner, asHolder, { cursor }),
    createRows: (page) => page.receipts.map((receipt) => createReceiptRow(columns, receipt)),
  });
}

/**
 * A long list first shows its lowest IDs. This replaces its notices and its table once the gateway has searched all of it.
 * @param {string} owner @param {boolean} asHolder @param {HTMLElement} notices @param {HTMLElement} table
 */
async function showSuspectsFirst(owner, asHolder, notices, table) {
  const progress = createNotice("Searching this long list for tainted and disputed receipts…", "warning");
  notices.append(progress);
  try {
    const page = await fetchHoldings(owner, asHolder, { suspect_first: "true" });
    const result = page.receipts.some(isSuspect)
      ? createNotice("This list has tainted or disputed receipts.", "bad", SUSPECT_ADVICE)
      : createHint("The search found no tainted or disputed receipt.");
    notices.replaceChildren(...renderNotices(page), result);
    table.replaceWith(createHoldingsTable(owner, asHolder, page));
  } catch (error) {
    progress.replaceWith(createNotice("Tainted and disputed receipts can be on any page.", "warning"), createErrorNotice(error));
  }
}

/** @param {string} owner @param {boolean} asHolder @param {HoldingsPage} firstPage @returns {Content[]} */
function renderHoldings(owner, asHolder, firstPage) {
  const [notices, table] = [createElement("div", {}, ...renderNotices(firstPage)), createHoldingsTable(owner, asHolder, firstPage)];
  if (firstPage.receipt_count === undefined) showSuspectsFirst(owner, asHolder, notices, table);
  return [
    createElement("h1", {}, `${asHolder ? "Locked to" : "Holdings of"} ${formatOwner(owner)}`, createCountBadge(firstPage)),
    createHint(
      asHolder ? createLink("holdings", owner, "Show what it owns") : createLink("holdings/holder", owner, "Show what is locked to it"),
      " · ",
      createLink("statement", owner, "Show a past time"),
    ),
    notices,
    ...renderListTotals({
      firstPage,
      segments: ["owners", owner, "holdings"],
      parameters: { as_holder: String(asHolder) },
      render: renderTotals,
    }),
    createSection("Live receipts", table),
    createMemberSection(owner),
  ];
}

/** @param {string} owner @param {string} scope "holder" selects the receipts that are locked to owner @returns {Promise<View>} */
export async function loadHoldings(owner, scope) {
  if (owner === "") return { isSnapshot: true, render: renderKeys };
  const asHolder = scope === "holder";
  const unordered = await fetchHoldings(owner, asHolder);
  const firstPage = countSuspects(unordered) > 0 ? await fetchHoldings(owner, asHolder, { suspect_first: "true" }) : unordered;
  const failures = listFailures(firstPage);
  const state = [firstPage.totals_by_kind, firstPage.receipts, firstPage.taint_unverified, failures.map((failure) => failure.ledger)];
  return { state, isSnapshot: areOutagesKnown(failures), render: () => renderHoldings(owner, asHolder, firstPage) };
}
