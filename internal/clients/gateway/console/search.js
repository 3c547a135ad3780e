import { fetchResource } from "./api.js";
import {
  createBadge,
  createElement,
  createFailureNotice,
  createIdLink,
  createLink,
  createNotice,
  createPagedTable,
  createSection,
  createTable,
} from "./elements.js";
import { formatLedger, formatOwner, keyNames } from "./names.js";
import { createReceiptRow, RECEIPT_COLUMNS } from "./receipt.js";

/** Returns the page that shows the result for text. @param {string} text */
export function selectSearchPage(text) {
  if (/^tessera1[0-9a-z]{58}$/i.test(text)) return "holdings";
  if (/^[0-9a-f]{32}$/i.test(text)) return "receipt";
  return /^[0-9a-f]{64}$/i.test(text) ? "order" : "warrant";
}

/** @param {string} id @returns {Promise<Content[]>} */
export async function renderOrder(id) {
  /** @type {Outcome} */
  const { outcome, reason, receipts } = await fetchResource(["orders", id]);
  const severity = { SAVED: "good", REFUSED: "bad", PENDING: "warning" }[outcome];
  return [
    createElement("h1", {}, "Order ", createBadge(outcome, severity), createElement("code", {}, id)),
    outcome === "SAVED"
      ? createSection("Outputs when saved", createTable(RECEIPT_COLUMNS, receipts.map(createReceiptRow)))
      : createNotice(reason || "The outcome is not known yet. The order can still be saved.", severity),
  ];
}

/** @param {string} number @returns {Promise<Content[]>} */
export async function renderWarrant(number) {
  /** @type {{events: Required<LedgerEvent>[], failures: Failure[]}} */
  const { events, failures } = await fetchResource(["warrants"], { number });
  const rows = events.map((event) => [
    createIdLink("receipt", event.receipts[0].id),
    formatLedger(event.ledger),
    event.description,
    event.time,
  ]);
  return [
    createElement("h1", {}, `Warrant ${number}`),
    createFailureNotice(failures),
    createSection("Issued receipts", createTable(["Receipt", "Issuer", "Details", "Time"], rows)),
  ];
}

/** @param {string} owner @returns {Promise<Content[]>} */
export async function renderHoldings(owner) {
  if (owner === "") {
    const rows = [...keyNames].map(([address, name]) => [createLink("holdings", address, name), createElement("code", {}, address)]);
    return [createElement("h1", {}, "Holdings"), createSection("Keys of this gateway", createTable(["Name", "Address"], rows))];
  }
  const table = createPagedTable(RECEIPT_COLUMNS, async (cursor) => {
    /** @type {Page & {receipts: Receipt[]}} */
    const page = await fetchResource(["owners", owner, "holdings"], { cursor });
    return { ...page, rows: page.receipts.map(createReceiptRow) };
  });
  return [createElement("h1", {}, `Holdings of ${formatOwner(owner)}`), createSection("Live receipts", table)];
}
