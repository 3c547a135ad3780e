import { fetchCsv, fetchResource } from "./api.js";
import { createActionButton, saveFile } from "./buttons.js";
import { createBadge, createElement, createHint, createIdLink, createLink, createNotice, createSection, groupBadges } from "./elements.js";
import { listRemainingLedgers } from "./faults.js";
import { formatLedger, formatLedgers, formatOwner, formatQuantity, formatReceiptCount } from "./names.js";
import { createRetiredHoldingsNotice } from "./retirement.js";
import { createTable } from "./tables.js";
import { createTotals } from "./totals.js";

const MAX_ROW_COUNT = 1000;

/** @type {Record<string, string>} */
const MISSING_REASONS = {
  unavailable: "is down or cannot read its history",
  not_committed: "has not reached that time yet",
  pruned: "has pruned that history",
  retired: "was retired later",
};

/** The location has Unix milliseconds, or nothing for the present. @param {string} time @returns {Record<string, string>} */
function buildParameters(time) {
  if (time === "") return {};
  const date = new Date(Number(time));
  return { as_of: Number.isNaN(date.getTime()) ? time : date.toISOString() };
}

/** @param {StatementScope} statement @param {(time: number) => string} formatTarget */
function createTimeForm(statement, formatTarget) {
  const value = new Date(statement.as_of).toISOString().slice(0, 19);
  const input = createElement("input", { type: "datetime-local", step: "1", required: true, value });
  const button = createElement("button", { type: "submit" }, "Show");
  const form = createElement("form", { className: "action" }, createElement("label", {}, "As of (UTC) ", input), " ", button);
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatTarget(Date.parse(`${input.value}Z`));
  };
  return form;
}

/** @param {StatementScope} statement @returns {Content[]} */
function renderNotices({ missing, retired_ledgers: retired, earlier_times: earlierTimes = {} }) {
  const causes = missing.map(({ ledger, code }) => `${formatLedger(ledger)} ${MISSING_REASONS[code]}.`);
  return [
    causes.length > 0 ? createNotice("This statement is incomplete.", "warning", causes.join(" ")) : "",
    createRetiredHoldingsNotice(retired),
    ...Object.entries(earlierTimes).map(([ledger, time]) =>
      createHint(`The clock of ${formatLedger(Number(ledger))} was behind another, so its part ends at ${time}.`),
    ),
  ];
}

/** @param {string} name @param {string[]} segments @param {Record<string, string>} parameters */
function createCsvButton(name, segments, parameters) {
  return createActionButton("Download CSV", async () => saveFile(`${name}.csv`, await fetchCsv(segments, parameters)));
}

/** @param {StatementReceipt} receipt @returns {Content[]} */
function createReceiptCells(receipt) {
  const badges = [createBadge(receipt.status)];
  if (receipt.lock) badges.push(createBadge("locked", "warning"));
  if (receipt.freeze) badges.push(createBadge("frozen", "bad"));
  if (receipt.indivisible) badges.push(createBadge("indivisible"));
  const quantity = formatQuantity(receipt.quantity, receipt.kind);
  return [createIdLink("receipt", receipt.id), groupBadges(...badges), receipt.kind, quantity, formatLedger(receipt.controller)];
}

/** @param {string} owner @param {string} time @returns {Promise<View>} */
export async function loadHoldingsStatement(owner, time) {
  const [segments, parameters] = [["owners", owner, "holdings"], buildParameters(time || String(Date.now() - 1000))];
  /** @type {HoldingsStatement} */
  const statement = await fetchResource(segments, { ...parameters, max_rows: String(MAX_ROW_COUNT) });
  const unlisted = listRemainingLedgers().filter((ledger) => !statement.ledgers.includes(ledger));
  const rows = statement.receipts;
  const render = () => [
    createElement("h1", {}, `Statement of ${formatOwner(owner)}`, createBadge(formatReceiptCount(statement.receipt_count))),
    createHint(createLink("holdings", owner, "Show what it holds now")),
    createTimeForm(statement, (selected) => `#/statement/${selected}/${encodeURIComponent(owner)}`),
    unlisted.length > 0 ? createNotice(`Your role cannot list ${formatLedgers(unlisted)}.`, "warning") : "",
    ...renderNotices(statement),
    createTotals(statement.totals_by_kind, () => ""),
    createSection(
      "Receipts at that time",
      rows.length < statement.receipt_count ? createHint(`These are the first ${formatReceiptCount(rows.length)}. The CSV has all.`) : "",
      createTable(["Receipt", "Status", "Kind", "Quantity", "Controller"], rows.map(createReceiptCells)),
      createCsvButton("holdings", segments, parameters),
    ),
  ];
  return { isSnapshot: true, render };
}

/** @param {string} time @returns {Promise<View>} */
export async function loadStock(time) {
  /** @type {Stock} */
  const stock = await fetchResource(["stock"], buildParameters(time));
  const rows = stock.rows.map((row) => [
    formatLedger(row.issuer),
    row.kind,
    ...[row.quantity, row.locked, row.frozen].map((quantity) => formatQuantity(quantity, row.kind)),
  ]);
  const render = () => [
    createElement("h1", {}, "Stock"),
    createTimeForm(stock, (selected) => `#/stock/${selected}`),
    ...renderNotices(stock),
    createSection(
      "Issued less redeemed",
      createTable(["Issuer", "Kind", "Quantity", "Locked", "Frozen"], rows),
      createCsvButton("stock", ["stock"], buildParameters(time)),
    ),
  ];
  return { isSnapshot: true, render };
}
